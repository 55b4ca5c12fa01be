//! One volume's ids, in 12 bytes each.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use fencepost_core::Lsn;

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
    last: Lsn,
    /// The index's clock then.
    clock: u64,
    /// Sorted. Each has the distance of its commit from `first`.
    keys: Vec<(Key, u16)>,
}

/// Oldest first.
#[derive(Default)]
pub struct Table(VecDeque<Run>);

impl Table {
    /// `lsn` must be later than all before it.
    pub fn insert(&mut self, key: Key, lsn: Lsn, clock: u64) {
        if self.0.back().is_none_or(|run| lsn.since(run.first) >= RUN_COMMITS) {
            self.0.back_mut().into_iter().for_each(|full| full.keys.shrink_to_fit());
            self.0.push_back(Run { first: lsn, last: lsn, clock, keys: Vec::new() });
        }
        let run = self.0.back_mut().expect("there is one by now");
        let at = run.keys.partition_point(|(other, _)| *other < key);
        run.keys.insert(at, (key, lsn.since(run.first) as u16));
        (run.last, run.clock) = (lsn, clock);
    }

    /// All of `older` must be from before its own.
    pub fn prepend(&mut self, mut older: Self) {
        older.0.iter_mut().for_each(|run| run.keys.shrink_to_fit());
        older.0.append(&mut self.0);
        *self = older;
    }

    /// The last commit with the key. A node that had forgotten an id may have saved it again.
    pub fn find(&self, key: Key) -> Option<Lsn> {
        self.0.iter().rev().find_map(|run| {
            let (found, distance) = run.keys.get(run.keys.partition_point(|it| it.0 < key))?;
            (*found == key).then(|| Lsn(run.first.0 + u64::from(*distance)))
        })
    }

    /// Drops the ids that are too far behind `head`.
    pub fn trim(&mut self, head: Lsn) {
        while self.0.pop_front_if(|run| head.since(run.last) >= ID_COMMITS_KEPT).is_some() {}
    }

    /// Drops ids that came before a reading of the index's clock.
    pub fn drop_before(&mut self, clock: u64) {
        while self.0.pop_front_if(|run| run.clock < clock).is_some() {}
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
