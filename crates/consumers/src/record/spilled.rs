//! The cursors that a large consumer has moved out of its record, by shard. No I/O.
//!
//! The record keeps those that have moved lately, and they count in the place of a spill's. So a save
//! writes the record and now and then a shard, and one swap of the record still decides everything.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use fencepost_bucket::envelope::Stored;
use fencepost_core::{Cursor, Lsn, Shard, Share, VolumeName};
use serde::{Deserialize, Serialize};

use super::Record;

/// One shard's cursors, in an object that is never changed. Both lists are in name order.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spill {
    pub cursors: Vec<(VolumeName, Cursor)>,
    /// Each counts while its volume's cursor is at 0.
    snapshots: Vec<(VolumeName, Lsn)>,
}

impl Stored for Spill {
    const KIND: [u8; 4] = *b"FPCS";
}

impl Spill {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.cursors[..]) + size_of_val(&self.snapshots[..])
    }

    fn cursor(&self, volume: &VolumeName) -> Option<Cursor> {
        let place = self.cursors.binary_search_by(|(name, _)| name.cmp(volume)).ok()?;
        Some(self.cursors[place].1)
    }
}

/// Tells a spill from all others of its consumer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpillId {
    /// That of the only record which can be the first to name it.
    pub edition: u64,
    pub nonce: u64,
}

/// The spills that a record names.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Spilled {
    /// Rises with each write that names new ones. It outlasts a removal.
    pub edition: u64,
    pub ids: BTreeMap<Shard, SpillId>,
    /// Those that have been read.
    #[serde(skip)]
    pub loaded: BTreeMap<Shard, Arc<Spill>>,
}

impl PartialEq for Spilled {
    fn eq(&self, other: &Self) -> bool {
        (self.edition, &self.ids) == (other.edition, &other.ids)
    }
}

impl Spilled {
    pub fn get(&self, shard: Shard) -> Option<&Arc<Spill>> {
        let loaded = |_| self.loaded.get(&shard).expect("a spill is loaded before it is used");
        self.ids.get(&shard).map(loaded)
    }

    pub fn all(&self) -> impl Iterator<Item = (Shard, &Arc<Spill>)> {
        Shard::all().filter_map(|shard| Some((shard, self.get(shard)?)))
    }

    pub fn cursor(&self, volume: &VolumeName) -> Option<Cursor> {
        if self.ids.is_empty() {
            return None;
        }
        self.get(volume.shard())?.cursor(volume)
    }
}

impl Record {
    /// Takes these shards' spills back into the record.
    pub(super) fn gather(&mut self, shards: Share) {
        let spills = Vec::from_iter(shards.shards().filter_map(|it| self.spilled.get(it).cloned()));
        if spills.is_empty() {
            return;
        }
        for shard in shards.shards() {
            self.spilled.ids.remove(&shard);
            self.spilled.loaded.remove(&shard);
        }
        let mut cursors = BTreeMap::from_iter(spills.iter().flat_map(|it| &it.cursors).cloned());
        cursors.append(&mut self.cursors);
        self.cursors = cursors;
        let snapshots = spills.iter().flat_map(|spill| &spill.snapshots);
        let due = snapshots.filter(|(volume, _)| !self.has_moved(volume));
        self.snapshots.lsns.append(&mut due.cloned().collect());
    }

    /// Takes out the shards that have most in the record, until it has at most `kept` cursors. The
    /// caller must store and name them.
    pub fn take_fullest(&mut self, kept: usize) -> BTreeMap<Shard, Spill> {
        let mut counts = Vec::from_iter(Shard::all().map(|shard| (0, shard)));
        self.cursors.keys().for_each(|volume| counts[volume.shard().index()].0 += 1);
        counts.sort_by_key(|(count, _)| Reverse(*count));
        let (mut left, mut spills) = (self.cursors.len(), BTreeMap::new());
        for (count, shard) in counts {
            if left > kept {
                left -= count;
                spills.insert(shard, Spill::default());
            }
        }
        self.gather(spills.keys().copied().collect());
        for (volume, cursor) in std::mem::take(&mut self.cursors) {
            match spills.get_mut(&volume.shard()) {
                Some(spill) => spill.cursors.push((volume, cursor)),
                None => _ = self.cursors.insert(volume, cursor),
            }
        }
        self.snapshots.lsns.retain(|volume, lsn| {
            let spill = spills.get_mut(&volume.shard());
            spill.map(|spill| spill.snapshots.push((volume.clone(), *lsn))).is_none()
        });
        spills.values_mut().for_each(|spill| spill.cursors.shrink_to_fit());
        spills
    }
}
