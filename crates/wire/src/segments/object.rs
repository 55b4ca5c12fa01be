//! Names of objects, and places in them.

use std::ops::Range;

use fencepost_core::{Error, Shard, Tenure};
use serde::{Deserialize, Serialize};

/// What an object is part of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    /// A segment of the last minutes. Many nodes want it at once, so one reads it for all.
    Young,
    /// Any other segment.
    Old,
    /// An upload, with the number of the part.
    Upload(u32),
    /// Commits that wait for their shard to be repaired.
    Quarantine,
}

/// An object under `shards/`. No id is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    pub shard: Shard,
    /// Only this tenure can add the object to the history.
    pub tenure: Tenure,
    pub nonce: u64,
    pub role: Role,
}

impl ObjectId {
    pub fn folder(shard: Shard) -> String {
        format!("shards/{shard}/")
    }

    pub fn key(&self) -> String {
        let Tenure { moves, epoch } = self.tenure;
        let stem = format!("{}{moves}-{epoch}-{:016x}", Self::folder(self.shard), self.nonce);
        match self.role {
            Role::Young => format!("{stem}.young"),
            Role::Old => format!("{stem}.old"),
            Role::Upload(part) => format!("{stem}.upload{part}"),
            Role::Quarantine => format!("{stem}.quarantine"),
        }
    }

    /// The inverse of [`ObjectId::key`]. `None` for a key that Fencepost did not make.
    pub fn parse(shard: Shard, key: &str) -> Option<Self> {
        let (stem, suffix) = key.strip_prefix(&Self::folder(shard))?.split_once('.')?;
        let (moves, rest) = stem.split_once('-')?;
        let (epoch, nonce) = rest.split_once('-')?;
        let role = match suffix {
            "young" => Role::Young,
            "old" => Role::Old,
            "quarantine" => Role::Quarantine,
            _ => Role::Upload(suffix.strip_prefix("upload")?.parse().ok()?),
        };
        let tenure = Tenure { moves: moves.parse().ok()?, epoch: epoch.parse().ok()? };
        Some(Self { shard, tenure, nonce: u64::from_str_radix(nonce, 16).ok()?, role })
    }

    pub fn damaged(&self, reason: impl ToString) -> Error {
        Error::damaged(self.key(), reason)
    }

    pub fn missing(&self) -> Error {
        self.damaged("it is missing")
    }
}

/// A range of an object's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub object: ObjectId,
    pub offset: u32,
    pub len: u32,
}

impl Extent {
    /// The empty extent at an object's start.
    pub fn start_of(object: ObjectId) -> Self {
        Self { object, offset: 0, len: 0 }
    }

    pub fn range(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.len)
    }

    /// The `len` bytes that follow this extent.
    pub fn next(&self, len: u32) -> Self {
        Self { object: self.object, offset: self.offset.saturating_add(self.len), len }
    }
}
