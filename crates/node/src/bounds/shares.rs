//! A budget that the requests of some volumes cannot fill.
//!
//! Writers queue behind a slow transaction, and each holds its request meanwhile. So a volume must
//! leave as much free as it takes, up to a quarter of the budget. One that has little then finds
//! room, however long the others' queues are.

use std::sync::Arc;

use fencepost_core::{Error, Result, VolumeName};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::budget::{Account, Ticket};

/// A request need leave no more than this many times its own size. So a queue of large ones does not
/// shut out the COMMIT that it waits for.
const LEAVE_TIMES_MAX: usize = 64;

/// Memory that the requests of all volumes may hold.
pub struct Shares(Arc<Ledger>);

struct Ledger {
    limit_bytes: usize,
    taken: Mutex<Taken>,
}

#[derive(Default)]
struct Taken {
    bytes: usize,
    by_volume: FxHashMap<VolumeName, usize>,
}

struct Share {
    ledger: Arc<Ledger>,
    volume: VolumeName,
}

impl Shares {
    pub fn new(limit_bytes: usize) -> Self {
        Self(Arc::new(Ledger { limit_bytes, taken: Mutex::default() }))
    }

    pub fn is_empty(&self) -> bool {
        self.0.taken.lock().bytes == 0
    }

    /// Never waits.
    pub fn admit(&self, volume: &VolumeName, bytes: usize) -> Result<Ticket> {
        Ticket::new(Arc::new(Share { ledger: self.0.clone(), volume: volume.clone() }), bytes)
    }
}

impl Account for Share {
    fn limit_bytes(&self) -> usize {
        self.ledger.limit_bytes
    }

    fn take(&self, bytes: usize) -> Result<()> {
        let (limit, taken) = (self.limit_bytes(), &mut *self.ledger.taken.lock());
        let share = taken.by_volume.get(&self.volume).unwrap_or(&0) + bytes;
        // A request that is nearly as large as the budget must fit too.
        let to_leave = share.min(limit / 4).min(LEAVE_TIMES_MAX * bytes).min((limit - bytes) / 2);
        if taken.bytes + bytes + to_leave > limit {
            let why = "too many requests are in flight; wait, then try again";
            return Err(Error::Overloaded(why.into()));
        }
        taken.bytes += bytes;
        taken.by_volume.insert(self.volume.clone(), share);
        Ok(())
    }

    fn give_back(&self, bytes: usize) {
        let taken = &mut *self.ledger.taken.lock();
        taken.bytes -= bytes;
        match taken.by_volume.get_mut(&self.volume) {
            Some(share) if *share > bytes => *share -= bytes,
            _ => _ = taken.by_volume.remove(&self.volume),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn long_queues_on_some_volumes_leave_room_for_another() {
        let shares = Shares::new(16 * MIB);
        let admit = |volume: &str, bytes| shares.admit(&volume.parse().unwrap(), bytes).ok();
        let queue = |(volume, bytes)| Vec::from_iter(std::iter::from_fn(|| admit(volume, bytes)));
        let queues = [("a", MIB), ("b", 100), ("c", 100_000), ("d", 100), ("e", 100)].map(queue);
        assert_eq!(queues[0].len(), 11);
        assert!(admit("a", 100).is_none() && admit("till", 10_000).is_some());
        drop(queues);
        assert!(shares.0.taken.lock().by_volume.is_empty());
        assert!(admit("a", 15 * MIB).is_some());
    }
}
