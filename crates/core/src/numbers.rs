//! Numbers with a meaning of their own.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A commit's position in its volume's history, from 1.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Lsn(pub u64);

impl Lsn {
    /// The head of a volume with no commits.
    pub const EMPTY: Self = Self(0);

    /// The LSN after this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// The LSN before this one, or [`Lsn::EMPTY`].
    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// How many commits lie after `earlier`, up to this one.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One of a fixed number of sets of volumes, by hash of the name.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(try_from = "u8")]
pub struct Shard(u8);

impl Shard {
    /// How many shards a store has. Part of the stored format.
    pub const COUNT: usize = 64;

    /// Every shard, in order.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT as u8).map(Self)
    }

    /// This shard's position, below [`Shard::COUNT`].
    pub fn index(self) -> usize {
        self.0.into()
    }

    pub(crate) fn of_hash(hash: u64) -> Self {
        Self((hash % Self::COUNT as u64) as u8)
    }
}

impl TryFrom<u8> for Shard {
    type Error = &'static str;

    fn try_from(index: u8) -> Result<Self, Self::Error> {
        if usize::from(index) < Self::COUNT { Ok(Self(index)) } else { Err("no such shard") }
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:02}", self.0)
    }
}

/// One log in the bucket, which carries some shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lane(pub u8);

impl Lane {
    /// The lane that carries every shard of a new store, and always keeps one.
    pub const FIRST: Self = Self(0);

    /// Every lane that a store can have: one for each shard.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..Shard::COUNT as u8).map(Self)
    }
}

impl fmt::Display for Lane {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:02}", self.0)
    }
}

/// One sequencer's time in charge of a shard. A shard's tenures only rise, and none recurs.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Tenure {
    /// How often the shard has moved between lanes.
    pub moves: u32,
    /// The number of the epoch, in the lane that carries the shard.
    pub epoch: u32,
}

/// Microseconds since 1970, UTC. Displays as RFC 3339.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let micros = i64::try_from(self.0).unwrap_or(i64::MAX);
        write!(
            f,
            "{:.6}",
            jiff::Timestamp::from_microsecond(micros).unwrap_or(jiff::Timestamp::MAX)
        )
    }
}

impl std::str::FromStr for Timestamp {
    type Err = crate::Error;

    fn from_str(text: &str) -> crate::Result<Self> {
        let time: jiff::Timestamp = text.trim().parse().map_err(|_| {
            crate::Error::Invalid("a time must be RFC 3339, such as 2027-01-05T09:30:00Z".into())
        })?;
        Ok(Self(time.as_microsecond().try_into().unwrap_or(0)))
    }
}

/// A 128-bit hash. Displays as hexadecimal.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Checksum(pub [u8; 16]);

impl std::str::FromStr for Checksum {
    type Err = crate::Error;

    fn from_str(text: &str) -> crate::Result<Self> {
        let bits = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
        bits.map(|bits| Self(bits.to_be_bytes()))
            .ok_or_else(|| crate::Error::Invalid("a checksum has 32 hexadecimal digits".into()))
    }
}

impl TryFrom<&[u8]> for Checksum {
    type Error = crate::Error;

    fn try_from(bytes: &[u8]) -> crate::Result<Self> {
        let wrong_size = |_| crate::Error::Invalid("a checksum has 16 bytes".into());
        bytes.try_into().map(Self).map_err(wrong_size)
    }
}

impl fmt::Display for Checksum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}
