//! A part of all volumes, which one worker of a consumer follows.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Error, Result, Shard, VolumeName};

/// A set of shards, with a bit for each. As text it is up to 16 hex digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share(pub u64);

const _: () = assert!(Shard::COUNT == u64::BITS as usize);

impl Share {
    /// Every shard.
    pub const ALL: Self = Self(u64::MAX);

    /// The shards in the set.
    pub fn shards(self) -> impl Iterator<Item = Shard> {
        Shard::all().filter(move |shard| self.has(*shard))
    }

    /// Whether the shard is in the set.
    pub fn has(self, shard: Shard) -> bool {
        self.0 >> shard.index() & 1 == 1
    }

    /// Whether the volume's shard is in the set.
    pub fn covers(self, volume: &VolumeName) -> bool {
        self.has(volume.shard())
    }
}

impl FromIterator<Shard> for Share {
    fn from_iter<I: IntoIterator<Item = Shard>>(shards: I) -> Self {
        Self(shards.into_iter().fold(0, |bits, shard| bits | 1 << shard.index()))
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Share {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let misfit =
            |_| Error::Invalid("a share is the 16 hex digits that a heartbeat gave".into());
        u64::from_str_radix(text.trim(), 16).map(Self).map_err(misfit)
    }
}
