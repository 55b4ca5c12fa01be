//! When each of a volume's pages last changed, whether it is cached or not.
//!
//! A read of the bucket fetches a block from every segment that the volume has rows in. Read as of
//! its last change, a page needs none from the later segments, and those are most of them.

use std::sync::Arc;

use fencepost_core::{Commit, Lsn, PageNo, PageSet};

use super::budget::{Budget, Charge};
use super::by_page;

pub struct Ages {
    charge: Charge,
    /// Every commit after this one has been seen.
    since: Lsn,
    /// By page, how many commits after `since` it last changed. Pages past the end have not.
    changed: Vec<u32>,
}

impl Ages {
    pub fn new(budget: Arc<Budget>, since: Lsn) -> Self {
        Self { charge: Charge::new(budget), since, changed: Vec::new() }
    }

    /// Takes in the next commit.
    pub fn advance(&mut self, commit: &Commit) {
        let count = u32::try_from(commit.lsn().since(self.since)).unwrap_or(u32::MAX);
        let uncarried = commit.changes.uncarried().into_iter().flat_map(PageSet::runs);
        let written = by_page(commit).map(|(page, _)| page..page + 1);
        for run in written.chain(uncarried.cloned()).chain([commit.cut()]).filter(|r| !r.is_empty())
        {
            if self.changed.len() < run.end as usize {
                self.changed.resize(run.end as usize, 0);
                self.charge.set(self.changed.capacity() * size_of::<u32>(), 0);
            }
            self.changed[run.start as usize..run.end as usize].fill(count);
        }
    }

    /// An LSN, as early as is known, at which the pages were as they are at `at`. The last commit
    /// taken in must be at or after `at`.
    pub fn unchanged_since(&self, pages: &[PageNo], at: Lsn) -> Lsn {
        match pages.iter().filter_map(|page| self.changed.get(*page as usize)).max() {
            Some(&u32::MAX) => at,
            latest => at.min(Lsn(self.since.0 + latest.map_or(0, |count| u64::from(*count)))),
        }
    }
}
