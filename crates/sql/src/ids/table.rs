//! One volume's ids, in 12 bytes each.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use fencepost_core::{Head, Lsn, Timestamp};

use crate::limits::ID_COMMITS_KEPT;

/// The commits whose ids are sorted and dropped together.
const RUN_COMMITS: u64 = 4096;

/// Stands for an id. A new one has the key of one that is kept once in 10¹⁹ times.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key([u16; 5]);

impl Key {
    pub fn of(id: &str) -> Self {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        let halves = [0u8, 1].map(|half| HASHER.hash_one((half, id)));
        Self(std::array::from_fn(|at| (halves[at / 4] >> (at % 4 * 16)) as u16))
    }
}

struct Run {
    first: Lsn,
    /// Its last commit with an id.
    last: Head,
    /// Sorted. Each has the distance of its commit from `first`.
    keys: Vec<(Key, u16)>,
}

/// Oldest first.
#[derive(Default)]
pub struct Table(VecDeque<Run>);

impl Table {
    /// `head` must be later than all before it.
    pub fn insert(&mut self, key: Key, head: Head) {
        if self.0.back().is_none_or(|run| head.lsn.since(run.first) >= RUN_COMMITS) {
            self.0.back_mut().into_iter().for_each(|full| full.keys.shrink_to_fit());
            self.0.push_back(Run { first: head.lsn, last: head, keys: Vec::new() });
        }
        let run = self.0.back_mut().expect("there is one by now");
        let at = run.keys.partition_point(|(other, _)| *other < key);
        run.keys.insert(at, (key, head.lsn.since(run.first) as u16));
        run.last = head;
    }

    /// The last commit with the key. A node that had forgotten an id may have saved it again.
    pub fn find(&self, key: Key) -> Option<Lsn> {
        self.0.iter().rev().find_map(|run| {
            let (found, distance) = run.keys.get(run.keys.partition_point(|it| it.0 < key))?;
            (*found == key).then(|| Lsn(run.first.0 + u64::from(*distance)))
        })
    }

    /// Drops the ids that are too far behind `head`, and gives the time of the last.
    pub fn trim(&mut self, head: Lsn) -> Option<Timestamp> {
        let is_old = |run: &mut Run| head.since(run.last.lsn) >= ID_COMMITS_KEPT;
        std::iter::from_fn(|| self.0.pop_front_if(is_old)).map(|run| run.last.time).max()
    }

    pub fn bytes(&self) -> usize {
        let keys: usize = self.0.iter().map(|run| run.keys.capacity()).sum();
        self.0.capacity() * size_of::<Run>() + keys * size_of::<(Key, u16)>()
    }
}

#[cfg(test)]
impl Table {
    pub fn reserve(&mut self, bytes: usize) {
        self.0.reserve_exact(bytes / size_of::<Run>());
    }
}
