//! Finds all pages of the indexes and of the tables that are not wanted, without reading a leaf.
//!
//! A reader otherwise reads each such page once, when a commit first writes it, only to learn that it
//! is of no interest. Inner pages name their children, and are about one page in a hundred.

use fencepost_core::{Head, PageNo, Result};
use fencepost_dbfile::btree::Node;

use crate::bitmap::Bitmap;
use crate::pages::{READ_AHEAD_PAGES_MAX, Source};
use crate::schema::Schema;

/// A survey reads about one page in this many.
pub const SURVEYED_SHARE: usize = 128;

/// One level of one tree.
struct Level {
    pages: Vec<PageNo>,
    is_wanted: bool,
}

struct Survey<'a> {
    source: &'a dyn Source,
    state: Head,
    usable: usize,
}

/// The pages of trees outside the wanted tables. None if the trees are garbled: the wanted ones are
/// surveyed too, so that a damaged index cannot claim their pages.
pub async fn survey(source: &dyn Source, state: Head, schema: &Schema) -> Result<Vec<PageNo>> {
    let survey = Survey { source, state, usable: schema.format.usable };
    let wanted = schema.tables.values().map(|table| (table.root, true));
    let roots = wanted.chain(schema.other_roots.iter().map(|root| (*root, false)));
    let mut levels =
        Vec::from_iter(roots.map(|(root, is_wanted)| Level { pages: vec![root], is_wanted }));
    let (mut seen, mut outside) = (Bitmap::default(), Vec::new());
    while !levels.is_empty() {
        for Level { pages, is_wanted } in &levels {
            if !pages.iter().all(|page| *page < state.page_count && seen.insert(*page)) {
                return Ok(Vec::new());
            }
            outside.extend(pages.iter().filter(|_| !is_wanted));
        }
        // All leaves of a tree are on one level, so its first page tells whether it is the last.
        let firsts = survey.below(&levels, 1).await?;
        let mut has_children = firsts.iter().map(|children| !children.is_empty());
        levels.retain(|_| has_children.next() == Some(true));
        let below = survey.below(&levels, usize::MAX).await?;
        levels.iter_mut().zip(below).for_each(|(level, children)| level.pages = children);
        levels.retain(|level| !level.pages.is_empty());
    }
    Ok(outside)
}

impl Survey<'_> {
    /// For each level, the children of its first `count` pages.
    async fn below(&self, levels: &[Level], count: usize) -> Result<Vec<Vec<PageNo>>> {
        let mut parents = Vec::new();
        for (tree, level) in levels.iter().enumerate() {
            parents.extend(level.pages.iter().take(count).map(|page| (tree, *page)));
        }
        let (mut below, mut found) = (vec![Vec::new(); levels.len()], 0);
        for chunk in parents.chunks(READ_AHEAD_PAGES_MAX) {
            let pages = Vec::from_iter(chunk.iter().map(|(_, page)| *page));
            let images = self.source.read(self.state.lsn, &pages).await?;
            for (&(tree, page), image) in chunk.iter().zip(images) {
                let Some(node) = Node::parse(page, image, self.usable) else { continue };
                // With more children than the volume has pages, the trees are known to be garbled.
                if !node.is_leaf && found <= self.state.page_count as usize {
                    below[tree].extend((0..=node.cells).filter_map(|index| node.child(index)));
                    found += node.cells + 1;
                }
            }
        }
        Ok(below)
    }
}
