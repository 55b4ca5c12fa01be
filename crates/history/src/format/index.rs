//! The blocks that describe a segment: its root, its heads and its ledger.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use fencepost_core::{Fork, Head, Lsn, Timestamp, VolumeName};
use serde::{Deserialize, Serialize};

use super::{Block, Extent, Key, ObjectId, take_if_any};

/// What a volume's name costs in memory, roughly.
const NAME_BYTES: usize = 64;

/// The leaves of a segment's parts, in order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Root {
    pub leaves: Vec<Extent>,
    /// The first key of each part but the first.
    pub bounds: Vec<Key>,
}

impl Block for Root {
    const KIND: u8 = b'R';

    fn decode(plain: &Bytes, _: Extent) -> Option<Self> {
        postcard::from_bytes(plain)
            .ok()
            .filter(|root: &Self| root.leaves.len() == root.bounds.len() + 1)
    }

    fn weight_bytes(&self) -> usize {
        self.leaves.len() * (size_of::<(Extent, Key)>() + NAME_BYTES)
    }
}

/// Volumes, each as of one commit.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Heads(pub BTreeMap<VolumeName, Head>);

impl Block for Heads {
    const KIND: u8 = b'H';

    fn decode(plain: &Bytes, _: Extent) -> Option<Self> {
        postcard::from_bytes(plain).ok()
    }

    fn weight_bytes(&self) -> usize {
        self.0.len() * (size_of::<Head>() + NAME_BYTES)
    }
}

/// What collection and retention need to know of a segment.
#[derive(Clone, Default, Serialize)]
pub struct Ledger {
    /// The uploaded parts that it refers to, and the parts of its inputs whose log it left in place.
    /// No other segment refers to them.
    pub uploads: BTreeSet<ObjectId>,
    /// The oldest state that is kept of each volume that retention has trimmed.
    pub oldest: Heads,
    /// The fork commits that any of its states rests on, also if they have expired.
    pub forks: Forks,
    /// The states before the oldest whose pages are kept for forks, ascending.
    pub pinned: BTreeMap<VolumeName, Vec<Head>>,
    /// For each volume that a longer period has held back, from its oldest state on, ascending.
    pub arrivals: BTreeMap<VolumeName, Vec<Arrival>>,
    /// For each volume that was erased, up to its oldest state, ascending.
    pub receipts: BTreeMap<VolumeName, Vec<super::ReceiptRun>>,
}

/// The bucket had a volume's commits up to an LSN by a time of its own clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Arrival {
    pub lsn: Lsn,
    pub by: Timestamp,
}

/// Fork commits, by their volumes and LSNs.
pub type Forks = BTreeMap<(VolumeName, Lsn), Fork>;

impl Ledger {
    /// The oldest state of a volume that can be read.
    pub fn oldest(&self, volume: &VolumeName) -> Head {
        self.oldest.0.get(volume).copied().unwrap_or_default()
    }

    pub fn pinned(&self, volume: &VolumeName) -> &[Head] {
        self.pinned.get(volume).map_or(&[], Vec::as_slice)
    }

    /// Whether the pages of a state can be read.
    pub fn keeps(&self, volume: &VolumeName, at: Lsn) -> bool {
        at >= self.oldest(volume).lsn || self.pinned(volume).iter().any(|state| state.lsn == at)
    }

    /// The states at which a volume's expired rows are folded: those pinned, and then the oldest.
    pub fn folds(&self, volume: &VolumeName) -> Vec<Lsn> {
        self.pinned(volume).iter().chain([&self.oldest(volume)]).map(|state| state.lsn).collect()
    }

    /// Whether a volume's expired cuts may still hide something: a pinned state's rows, or a parent.
    pub fn needs_cuts(&self, volume: &VolumeName) -> bool {
        let mut forks = self.forks.range((volume.clone(), Lsn::EMPTY)..);
        self.pinned.contains_key(volume) || forks.next().is_some_and(|((of, _), _)| of == volume)
    }

    pub fn is_empty(&self) -> bool {
        self.uploads.is_empty() && self.oldest.0.is_empty() && self.forks.is_empty()
    }
}

impl Block for Ledger {
    const KIND: u8 = b'U';

    fn decode(plain: &Bytes, _: Extent) -> Option<Self> {
        let ((uploads, oldest), rest) = postcard::take_from_bytes(plain).ok()?;
        let ((forks, pinned), rest) = take_if_any(rest)?;
        let (arrivals, rest) = take_if_any(rest)?;
        Some(Self { uploads, oldest, forks, pinned, arrivals, receipts: take_if_any(rest)?.0 })
    }

    fn weight_bytes(&self) -> usize {
        let states = self.forks.len() + self.pinned.values().map(Vec::len).sum::<usize>();
        self.uploads.len() * size_of::<ObjectId>()
            + self.oldest.weight_bytes()
            + states * (size_of::<Fork>() + NAME_BYTES)
    }
}
