//! Scans of a table or an index.
//!
//! Trees that grew side by side share the file, and an index's pages lie in no order at all. But the
//! interior pages list exactly the pages that a scan will come to.

use std::collections::VecDeque;

use fencepost_client::{Page, PageNo, Result};

use super::{GROWTH, Source};
use crate::descents::{children, is_interior};

/// Interior pages remembered, of each of the two kinds.
const REMEMBERED_MAX: usize = 16;
/// A lone miss takes two places, as it may be the start of a scan in either direction.
const SCANS_MAX: usize = 16;
/// A deeper tree is damaged, and may have a cycle.
const DEPTH_MAX: usize = 20;
/// A scan waits for interior pages, so it fetches this many times those that its window needs.
const INTERIOR_WINDOWS: usize = 4;

/// Each list has its latest first.
#[derive(Default)]
pub struct TreeScans {
    /// Interior pages that SQLite has read.
    parents: Vec<PageNo>,
    /// Those that it read just before another. SQLite reads a root only once in a scan, so the many
    /// parents of leaves must not push it out.
    ancestors: Vec<PageNo>,
    last_was_interior: bool,
    scans: Vec<Scan>,
}

struct Scan {
    /// The pages that it comes to next. A miss within its window of them continues it.
    expected: VecDeque<PageNo>,
    window: usize,
    is_backward: bool,
}

/// A page's place among its parent's children.
pub struct Place {
    pub parent: PageNo,
    siblings: Vec<PageNo>,
    index: usize,
}

impl TreeScans {
    pub fn note(&mut self, page: PageNo, content: &Page) {
        let is_interior = is_interior(page, content);
        if is_interior {
            if self.last_was_interior {
                remember(&mut self.ancestors, self.parents[0]);
            }
            remember(&mut self.parents, page);
        }
        self.last_was_interior = is_interior;
        for scan in &mut self.scans {
            scan.expected.pop_front_if(|next| *next == page);
        }
    }

    pub fn end_scans(&mut self) {
        self.scans.clear();
    }

    /// Whether a miss here continues a scan. If not, it may start one.
    pub fn continues(&mut self, place: &Place) -> bool {
        let page = place.siblings[place.index];
        if let Some(index) = self.scans.iter().position(|scan| scan.leads_to(page)) {
            self.scans[..=index].rotate_right(1);
            return true;
        }
        for is_backward in [true, false] {
            let expected = place.beyond(is_backward).into();
            self.scans.insert(0, Scan { expected, window: 1, is_backward });
        }
        self.scans.truncate(SCANS_MAX);
        false
    }

    /// The next pages of the scan that a miss here has just continued.
    pub async fn advance(
        &mut self,
        source: &mut impl Source,
        place: Place,
        window_max: usize,
    ) -> Result<Vec<PageNo>> {
        let Scan { window, is_backward, .. } = self.scans.remove(0);
        let window = (window * GROWTH).min(window_max);
        let expected = self.following(source, place, window, is_backward).await?;
        let next = expected[..expected.len().min(window - 1)].to_vec();
        self.scans.insert(0, Scan { expected: expected.into(), window, is_backward });
        Ok(next)
    }

    pub fn place_of(&self, source: &impl Source, page: PageNo) -> Option<Place> {
        self.parents.iter().chain(&self.ancestors).find_map(|&parent| {
            let siblings = children(parent, source.cached(parent)?);
            let index = siblings.iter().position(|sibling| *sibling == page)?;
            Some(Place { parent, siblings, index })
        })
    }

    /// The `count` pages that follow on the same level of the tree, or as many as it has.
    async fn following(
        &mut self,
        source: &mut impl Source,
        mut place: Place,
        mut count: usize,
        is_backward: bool,
    ) -> Result<Vec<PageNo>> {
        // Up, to an ancestor with enough children left. Each level notes how many pages it needs.
        let mut levels = vec![(place.beyond(is_backward), count)];
        while let Some(short) = count.checked_sub(levels[levels.len() - 1].0.len())
            && levels.len() < DEPTH_MAX
            && let Some(above) = self.place_of(source, place.parent)
        {
            remember(&mut self.ancestors, above.parent);
            (count, place) = (short / place.siblings.len() + 2, above);
            levels.push((place.beyond(is_backward), count));
        }
        // And down, through the children of those pages.
        let (mut line, mut needed) = levels.pop().expect("the page's own level is there");
        while let Some((mut below, count)) = levels.pop() {
            let is_cached = line.iter().take(needed).all(|page| source.cached(*page).is_some());
            line.truncate(if is_cached { needed } else { needed * INTERIOR_WINDOWS });
            for (page, content) in line.iter().zip(source.read(&line).await?) {
                below.extend(in_order(children(*page, content), is_backward));
            }
            (line, needed) = (below, count);
        }
        line.truncate(needed);
        Ok(line)
    }
}

impl Scan {
    fn leads_to(&self, page: PageNo) -> bool {
        self.expected.iter().take(self.window).any(|next| *next == page)
    }
}

impl Place {
    /// The siblings that a scan comes to after this page.
    pub fn beyond(&self, is_backward: bool) -> Vec<PageNo> {
        let (before, after) = (&self.siblings[..self.index], &self.siblings[self.index + 1..]);
        in_order(if is_backward { before } else { after }.to_vec(), is_backward)
    }
}

fn in_order(mut pages: Vec<PageNo>, is_backward: bool) -> Vec<PageNo> {
    if is_backward {
        pages.reverse();
    }
    pages
}

fn remember(pages: &mut Vec<PageNo>, page: PageNo) {
    pages.retain(|other| *other != page);
    pages.insert(0, page);
    pages.truncate(REMEMBERED_MAX);
}
