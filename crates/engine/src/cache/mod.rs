//! One volume's cached pages, in memory and on disk. This module decides, and does no I/O.
//!
//! | module | job |
//! |---|---|
//! | `images` | Pages in memory: at the head, a little behind it, and which to evict. |
//! | `stored` | Pages on disk: the hash of each image there, and the patches since. |
//! | `hashes` | The table of those hashes. |
//! | `index` | Those hashes and patches as a checkpoint writes them. |
//! | `ages` | When each page last changed, which makes a read of the bucket cheaper. |
//! | `budget` | The memory that all volumes share. |
//!
//! Each commit passes through both halves, so both are always right at the head. A commit that cuts
//! pages off, or whose writes were uploaded, *sweeps* those pages: both halves forget them.

mod ages;
mod budget;
mod hashes;
mod images;
mod index;
mod stored;
#[cfg(test)]
mod tests;

use std::{ops::Range, sync::Arc};

use fencepost_core::{Commit, Head, Page, PageNo, WriteRun};
use rustc_hash::FxHashSet;

pub use ages::Ages;
pub use budget::{Budget, Charge};
use hashes::GROUP_PAGES;
pub use images::{Images, Queue};
pub use index::{Index, Owner};
pub use stored::{Listing, Stored, hash};

pub struct Cache {
    pub images: Images,
    pub stored: Stored,
}

impl Cache {
    pub fn new(budget: &Arc<Budget>, listing: Listing) -> Self {
        Self { images: Images::new(budget.clone()), stored: Stored::new(budget.clone(), listing) }
    }

    /// Applies the next commit. With `adopt`, pages that need no earlier content enter memory.
    pub fn advance(&mut self, commit: &Commit, adopt: bool) {
        // A feed of rows reads the header as it starts, and then needs only the rows.
        let serves_rows = commit.has_attachment() && self.images.has_only(0);
        self.images.advance(commit, adopt && !serves_rows);
        self.stored.advance(commit, |page| self.images.has(page));
    }

    /// Whether it has pages in memory, or has written any to disk.
    pub fn is_used(&self) -> bool {
        !self.images.is_empty() || !self.stored.is_unused()
    }

    /// Divides the volume into steps of so many pages, and gives the start of each that has any cached.
    pub fn used_steps(&self, step_pages: u32) -> Vec<PageNo> {
        assert!(step_pages.is_multiple_of(GROUP_PAGES), "a group must lie within one step");
        let pages = self.images.numbers().chain(self.stored.groups());
        let steps = FxHashSet::from_iter(pages.map(|page| page - page % step_pages));
        let mut starts = Vec::from_iter(steps);
        starts.sort_unstable();
        starts
    }

    /// Those of `pages` that are neither in memory nor on disk.
    pub fn missing(&self, pages: Range<PageNo>) -> impl Iterator<Item = PageNo> {
        pages.filter(|page| !self.stored.has(*page) && !self.images.has(*page))
    }

    /// Those of `pages` that are only in memory.
    pub fn unstored(&self, pages: Range<PageNo>) -> Vec<(PageNo, Page)> {
        let unstored = pages.filter(|page| !self.stored.has(*page));
        unstored.filter_map(|page| Some((page, self.images.get(page)?))).collect()
    }

    /// Takes in the pages of an older cache that has caught up.
    pub fn absorb(&mut self, older: Self) {
        self.images.absorb(older.images);
        self.stored.absorb(older.stored);
    }
}

/// A cache that has missed commits: it is from before a restart, or from before a lost link.
pub struct Behind {
    pub cache: Cache,
    /// The last commit applied.
    pub at: Head,
    /// Its pages are right from this state on.
    pub until: Head,
}

impl Behind {
    pub fn of_index(budget: &Arc<Budget>, Index { from, until, listing }: Index) -> Self {
        Self { cache: Cache::new(budget, listing), at: from, until }
    }

    /// Applies the next commits. `None` if they are not of its history.
    pub fn catch_up(mut self, commits: &[Arc<Commit>]) -> Option<Self> {
        for commit in commits {
            let contradicts = commit.lsn() == self.until.lsn && commit.head != self.until;
            if contradicts || !commit.follows(&self.at) {
                return None;
            }
            if commit.lsn() <= self.until.lsn {
                self.cache.stored.give_up(commit.changes.inline().shifted_pages());
            }
            self.cache.advance(commit, true);
            self.cache.images.forget_undos(|_, _| true);
            self.at = commit.head;
        }
        Some(self)
    }
}

/// The pages that a commit's own writes change, each with its writes.
pub fn by_page(commit: &Commit) -> impl Iterator<Item = (PageNo, WriteRun<'_>)> {
    commit.changes.inline().by_page()
}

/// The `images` of `pages` after some more commits. `None` if one of those sweeps one of them.
pub fn roll_forward(
    commits: &[Arc<Commit>],
    pages: &[PageNo],
    mut images: Vec<Page>,
) -> Option<Vec<Page>> {
    for commit in commits {
        for (&page, image) in pages.iter().zip(&mut images) {
            let writes = commit.changes.inline().within(page..page.saturating_add(1));
            if sweeps(commit, page) {
                return None;
            } else if writes.len() > 0 {
                images::edit(image, |bytes| writes.for_each(|write| write.apply(bytes)));
            }
        }
    }
    Some(images)
}

fn is_sweeping(commit: &Commit) -> bool {
    commit.changes.uncarried().is_some() || !commit.cut().is_empty()
}

fn sweeps(commit: &Commit, page: PageNo) -> bool {
    commit.cut().contains(&page)
        || commit.changes.uncarried().is_some_and(|pages| pages.contains(page))
}
