//! Starts that wait, in the order in which their transactions began.

use std::collections::{BTreeMap, BTreeSet};

use fencepost_core::Shard;
use tokio::time::Instant;

use crate::VolumeName;

/// Starts by shard, oldest first.
pub struct Line<T> {
    shards: [Queue<T>; Shard::COUNT],
    /// Each shard that has any, by the age of its first.
    pub heads: BTreeSet<(Arrival, Shard)>,
}

/// When a start's transaction began, and a number that breaks ties.
pub type Arrival = (Instant, u64);

pub type Queue<T> = BTreeMap<Arrival, Waiter<T>>;

pub struct Waiter<T> {
    pub volume: VolumeName,
    pub arrival: Arrival,
    pub start: T,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Self { shards: std::array::from_fn(|_| BTreeMap::new()), heads: BTreeSet::new() }
    }
}

impl<T> Line<T> {
    pub fn push(&mut self, waiter: Waiter<T>) {
        let shard = waiter.volume.shard();
        self.head(shard).inspect(|head| _ = self.heads.remove(head));
        self.shards[shard.index()].insert(waiter.arrival, waiter);
        self.heads.extend(self.head(shard));
    }

    pub fn pop_if(
        &mut self,
        shard: Shard,
        is_due: impl FnOnce(&Waiter<T>) -> bool,
    ) -> Option<Waiter<T>> {
        let waiter = pop_if(&mut self.shards[shard.index()], is_due)?;
        self.heads.remove(&(waiter.arrival, shard));
        self.heads.extend(self.head(shard));
        Some(waiter)
    }

    pub fn head(&self, shard: Shard) -> Option<(Arrival, Shard)> {
        self.shards[shard.index()].keys().next().map(|arrival| (*arrival, shard))
    }
}

pub fn pop_if<T>(
    queue: &mut Queue<T>,
    is_due: impl FnOnce(&Waiter<T>) -> bool,
) -> Option<Waiter<T>> {
    queue.first_entry().filter(|first| is_due(first.get())).map(|first| first.remove())
}
