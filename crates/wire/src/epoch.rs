//! Where a slot is in its lane.

use std::fmt;

use fencepost_core::Lane;
use serde::{Deserialize, Serialize};

/// One sequencer's run of slots. Epoch 0 has no sequencer: a lane's first one fences it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// Its predecessor's number plus one.
    pub number: u32,
    /// Known to one process start only, so that nobody else writes the epoch's data.
    pub nonce: u64,
}

impl Epoch {
    /// The epoch that follows this one under `nonce`.
    pub fn next(self, nonce: u64) -> Self {
        Self { number: self.number.saturating_add(1), nonce }
    }

    /// The epoch that is displayed as `text`.
    pub fn parse(text: &str) -> Option<Self> {
        let (number, nonce) = text.split_once('-')?;
        Some(Self { number: number.parse().ok()?, nonce: u64::from_str_radix(nonce, 16).ok()? })
    }

    /// One of this epoch's slots.
    pub fn slot(self, slot: u64) -> Position {
        Position { epoch: self, slot }
    }

    /// The folder of everything that belongs to this epoch.
    pub fn folder(self, lane: Lane) -> String {
        format!("lanes/{lane}/{self}/")
    }

    /// The key of an entry of this epoch's inbox.
    pub fn inbox_key(self, lane: Lane, entry: u64) -> String {
        format!("{}inbox/{entry:012}", self.folder(lane))
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08}-{:016x}", self.number, self.nonce)
    }
}

/// Where a slot is in its lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The epoch.
    pub epoch: Epoch,
    /// The slot's number in it, from 0.
    pub slot: u64,
}

impl Position {
    /// The slot's key.
    pub fn key(self, lane: Lane) -> String {
        format!("{}{:012}", self.epoch.folder(lane), self.slot)
    }

    /// The key under which a successor copies the slot from a log bucket to the main bucket.
    pub fn copy_key(self, lane: Lane) -> String {
        format!("{}kept/{:012}", self.epoch.folder(lane), self.slot)
    }

    /// The position `slots` later in the same epoch.
    pub fn ahead(self, slots: u64) -> Self {
        self.epoch.slot(self.slot.saturating_add(slots))
    }
}
