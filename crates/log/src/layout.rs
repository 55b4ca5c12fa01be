//! The part of a manifest that says which epochs lie on log buckets, and where those ended.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Position};

/// One life of a log bucket. After a wipe, the same location is another log bucket.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogBucket {
    /// Its URL. Each process has its own endpoint and keys for that.
    pub location: String,
    /// What its identity object showed when it joined.
    pub identity: LogIdentity,
}

/// Tells a log bucket from one that has lost its objects.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogIdentity {
    /// The random number in the object.
    pub nonce: u64,
    /// When the object was stored, in microseconds by the bucket's clock. A copy of its put can
    /// land after a wipe, and must not bring the identity back.
    pub stored_at: u64,
}

/// The epochs that lie on log buckets, oldest first. Any other epoch lies in the main bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Layout(Vec<Entry>);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Entry {
    epoch: Epoch,
    buckets: Vec<LogBucket>,
    end: Option<End>,
}

/// Where a successor has ended an epoch on log buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct End {
    /// The first batch that is no part of the epoch.
    pub slot: u64,
    /// The nonce of the next epoch.
    pub successor: u64,
}

impl Layout {
    /// The first stored format that has one.
    pub const FORMAT: u16 = 6;

    /// Whether every epoch lies in the main bucket.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// An epoch's log buckets. There are none if it lies in the main bucket.
    pub fn buckets(&self, epoch: Epoch) -> &[LogBucket] {
        self.entry(epoch).map_or(&[], |entry| &entry.buckets)
    }

    /// The log buckets of each epoch that has any.
    pub fn sets(&self) -> impl Iterator<Item = &[LogBucket]> {
        self.0.iter().map(|entry| &entry.buckets[..])
    }

    /// Where an epoch on log buckets has ended. In the main bucket, the fences say that.
    pub fn end(&self, epoch: Epoch) -> Option<End> {
        self.entry(epoch)?.end
    }

    /// Whether what was read of an epoch under this layout also holds under `newer`.
    pub fn agrees(&self, newer: &Self, epoch: Epoch) -> bool {
        self.entry(epoch) == newer.entry(epoch)
    }

    /// Puts a new epoch on these buckets, or with none in the main bucket.
    pub fn open(&mut self, epoch: Epoch, buckets: Vec<LogBucket>) {
        let is_over = |entry: &Entry| entry.end.is_some() && entry.epoch.number < epoch.number;
        assert!(self.0.iter().all(is_over), "an epoch opens only after all others have ended");
        if !buckets.is_empty() {
            self.0.push(Entry { epoch, buckets, end: None });
        }
    }

    /// Records that an epoch ends before `at`, if it lies on log buckets.
    pub fn close(&mut self, at: Position, successor: u64) {
        if let Some(entry) = self.0.iter_mut().find(|entry| entry.epoch == at.epoch) {
            let end = End { slot: at.slot, successor };
            assert_eq!(*entry.end.get_or_insert(end), end, "an epoch's end never changes");
        }
    }

    /// Drops the epochs that the floor has left.
    pub(crate) fn forget_before(&mut self, floor: Epoch) {
        self.0.retain(|entry| entry.epoch.number >= floor.number);
    }

    fn entry(&self, epoch: Epoch) -> Option<&Entry> {
        self.0.iter().find(|entry| entry.epoch == epoch)
    }
}
