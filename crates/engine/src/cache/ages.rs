//! When each of a volume's pages last changed, whether it is cached or not.
//!
//! A read of the bucket fetches a block from every segment that the volume has rows in. Read as of
//! its last change, a page needs none from the later segments, and those are most of them.

use std::sync::Arc;

use fencepost_core::{Commit, Lsn, PageNo};
use rustc_hash::FxHashMap;

use super::budget::{Budget, Charge};
use super::{by_page, is_sweeping};

/// Eviction cannot free these, so with more pages the count starts again.
const PAGES_MAX: usize = 1 << 19;
/// It also does once all volumes' tables have passed their share of the cache. One of up to this many
/// pages waits until they have twice their share, so that large ones make the room.
const FEW_PAGES: usize = 4096;

pub struct Ages {
    charge: Charge,
    /// Any page may have changed up to this commit.
    since: Lsn,
    /// For the pages that have changed later, how many commits after `since` they last did.
    changed: FxHashMap<PageNo, u32>,
}

impl Ages {
    pub fn new(budget: Arc<Budget>, since: Lsn) -> Self {
        Self { charge: Charge::new(budget), since, changed: FxHashMap::default() }
    }

    /// Takes in the next commit.
    pub fn advance(&mut self, commit: &Commit) {
        let fill_max = if self.changed.len() <= FEW_PAGES { 2.0 } else { 1.0 };
        let has_room = self.changed.len() < PAGES_MAX && self.charge.budget.age_fill() <= fill_max;
        match u32::try_from(commit.lsn().since(self.since)) {
            Ok(count) if !is_sweeping(commit) && has_room => {
                by_page(commit).for_each(|(page, _)| _ = self.changed.insert(page, count));
            }
            _ => (self.since, self.changed) = (commit.lsn(), FxHashMap::default()),
        }
        self.charge.set_ages(self.changed.capacity() * (1 + size_of::<(PageNo, u32)>()));
    }

    /// An LSN, as early as is known, at which the pages were as they are at `at`. The last commit
    /// taken in must be at or after `at`.
    pub fn unchanged_since(&self, pages: &[PageNo], at: Lsn) -> Lsn {
        let latest = pages.iter().filter_map(|page| self.changed.get(page)).max();
        at.min(Lsn(self.since.0 + latest.map_or(0, |count| u64::from(*count))))
    }
}
