//! Consecutive commits of one volume, in memory.

use std::{collections::VecDeque, sync::Arc};

use crate::{Commit, Head, Lsn};

/// A volume's state at one LSN, and every commit from there to a later one.
#[derive(Default)]
pub struct Stretch {
    start: Head,
    /// A copy, as the last commit is seldom in the processor's cache.
    end: Head,
    commits: VecDeque<Arc<Commit>>,
}

impl Stretch {
    /// A stretch with no commits yet.
    pub fn new(start: Head) -> Self {
        Self { start, end: start, commits: VecDeque::new() }
    }

    /// The LSN before the first commit.
    pub fn start(&self) -> Lsn {
        self.start.lsn
    }

    /// The state after the last commit.
    pub fn end(&self) -> Head {
        self.end
    }

    /// The state at `lsn`, if that lies from the start to the end.
    pub fn state_at(&self, lsn: Lsn) -> Option<Head> {
        match lsn.0.checked_sub(self.start.lsn.0)? {
            0 => Some(self.start),
            _ if lsn == self.end.lsn => Some(self.end),
            count => self.commits.get(count as usize - 1).map(|commit| commit.head),
        }
    }

    /// Those commits after `after` and up to `upto` that are here.
    pub fn between(
        &self,
        after: Lsn,
        upto: Lsn,
    ) -> impl DoubleEndedIterator<Item = &Arc<Commit>> + Clone {
        let end = upto.since(self.start.lsn).min(self.commits.len() as u64);
        self.commits.range(after.since(self.start.lsn).min(end) as usize..end as usize)
    }

    /// Adds the next commit.
    pub fn push(&mut self, commit: Arc<Commit>) {
        assert_eq!(commit.lsn(), self.end.lsn.next(), "an LSN was skipped or repeated");
        debug_assert!(commit.follows(&self.end), "each commit continues the chain of checksums");
        self.end = commit.head;
        self.commits.push_back(commit);
    }

    /// Drops the commits up to `lsn`.
    pub fn forget_through(&mut self, lsn: Lsn) {
        self.take_through(lsn, drop);
    }

    /// Moves the commits up to `lsn` to `old`, without touching their memory.
    pub fn move_through(&mut self, lsn: Lsn, old: &mut Vec<Arc<Commit>>) {
        self.take_through(lsn, |commit| old.push(commit));
    }

    fn take_through(&mut self, lsn: Lsn, take: impl FnMut(Arc<Commit>)) {
        let count = lsn.since(self.start.lsn).min(self.commits.len() as u64) as usize;
        self.start = count.checked_sub(1).map_or(self.start, |last| self.commits[last].head);
        self.commits.drain(..count).for_each(take);
        // A burst must not cost a quiet volume memory for ever.
        if self.commits.capacity() > 64 + 4 * self.commits.len() {
            self.commits.shrink_to(2 * self.commits.len());
        }
    }
}
