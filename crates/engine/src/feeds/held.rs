//! Bounds the replicas that feeds keep in memory.
//!
//! A feed keeps a replica of each of its volumes, however quiet. Feeds share them, so a replica counts
//! once for the node, and not in each feed's own budget. It takes its room from the cache of pages.

use std::{collections::BTreeMap, sync::Arc};

use fencepost_core::{Error, Result, VolumeName};
use parking_lot::Mutex;

use crate::cache::{Budget, Charge};

/// A replica without commits or pages, with what its sequencer keeps for it.
const REPLICA_BYTES: usize = 3 << 10;
/// So many fit in what a node takes anyway, however small its cache is.
const FREE_VOLUMES: usize = 1 << 14;

pub struct Held {
    /// Pages keep at least half of the cache.
    pub volumes_max: usize,
    state: Mutex<State>,
}

struct State {
    /// How many feeds have each volume.
    feeds: BTreeMap<VolumeName, usize>,
    charge: Charge,
}

impl Held {
    pub fn new(cache: Arc<Budget>) -> Self {
        let volumes_max = FREE_VOLUMES + cache.limit_bytes / 2 / REPLICA_BYTES;
        Self {
            volumes_max,
            state: State { feeds: BTreeMap::new(), charge: Charge::new(cache) }.into(),
        }
    }

    /// Adds all of these volumes, or none, to a feed that has `own` others.
    pub fn add<'a>(
        &self,
        volumes: impl ExactSizeIterator<Item = &'a VolumeName> + Clone,
        own: usize,
    ) -> Result<()> {
        let why = || {
            format!(
                "the feeds of this node can follow {} different volumes; divide them among nodes, \
                 as workers do, or raise --cache-size",
                self.volumes_max
            )
        };
        if own + volumes.len() > self.volumes_max {
            return Err(Error::TooLarge(why()));
        }
        let state = &mut *self.state.lock();
        let new = volumes.clone().filter(|volume| !state.feeds.contains_key(*volume));
        if state.feeds.len() + new.count() > self.volumes_max {
            return Err(Error::Overloaded(why()));
        }
        volumes.for_each(|volume| *state.feeds.entry(volume.clone()).or_default() += 1);
        state.account();
        Ok(())
    }

    /// For a feed that has ended.
    pub fn remove<'a>(&self, volumes: impl Iterator<Item = &'a VolumeName>) {
        let state = &mut *self.state.lock();
        for volume in volumes {
            match state.feeds.get_mut(volume) {
                Some(feeds @ 2..) => *feeds -= 1,
                _ => _ = state.feeds.remove(volume),
            }
        }
        state.account();
    }
}

impl State {
    fn account(&mut self) {
        self.charge.set(self.feeds.len().saturating_sub(FREE_VOLUMES) * REPLICA_BYTES, 0);
    }
}
