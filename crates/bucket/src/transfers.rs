//! How far large bodies have come, so that a slow link is not taken for a dead one.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Progress counts in steps of this size, so a connection that only trickles is still replaced.
pub(crate) const STEP_BYTES: usize = 64 << 10;

/// What all copies of one get or put have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransferId(u64);

impl TransferId {
    /// That of an object's bytes from `start` on.
    pub(crate) fn of(key: &str, start: u64) -> Self {
        Self(xxh3_64_with_seed(key.as_bytes(), start))
    }
}

/// How many bytes of a body had moved, and when.
pub type Progress = (usize, Instant);

/// The bodies that are on their way.
#[derive(Clone, Default)]
pub(crate) struct Transfers(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    begun: u64,
    moving: BTreeMap<(TransferId, u64), Progress>,
}

/// One body. It counts until this is dropped.
pub(crate) struct Transfer(Transfers, (TransferId, u64));

impl Transfers {
    pub fn begin(&self, id: TransferId) -> Transfer {
        let mut table = self.0.lock();
        table.begun += 1;
        Transfer(self.clone(), (id, table.begun))
    }

    /// That of the copy which has come furthest.
    pub fn progress(&self, id: TransferId) -> Option<Progress> {
        self.0.lock().moving.range((id, 0)..=(id, u64::MAX)).map(|(_, progress)| *progress).max()
    }
}

impl Transfer {
    /// So many bytes have moved in all.
    pub fn reach(&self, bytes: usize) {
        let Self(Transfers(table), name) = self;
        let moving = &mut table.lock().moving;
        if bytes >= moving.get(name).map_or(0, |(before, _)| *before) + STEP_BYTES {
            moving.insert(*name, (bytes, Instant::now()));
        }
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        let Self(Transfers(table), name) = self;
        table.lock().moving.remove(name);
    }
}
