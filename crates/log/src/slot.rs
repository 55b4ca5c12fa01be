//! The numbered objects that make up a lane's log.

use fencepost_bucket::{Race, Store, envelope::Stored};
use fencepost_core::{Error, Lane, Result, VolumeCommit};
use serde::{Deserialize, Serialize};

use crate::overlap::{Holds, REACH};
use crate::{PackedBatch, Position};

/// One object of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// Where it belongs.
    pub position: Position,
    /// What it holds.
    pub content: Content,
}

/// What a slot holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// The slot's own batch, as format 1 stored it.
    Format1 {
        /// As in [`Content::Commits`].
        durable: u64,
        /// In the order in which they were accepted.
        commits: Vec<VolumeCommit>,
    },
    /// A mark that keeps the sequencer out of this slot.
    Fence(Fence),
    /// Commits of many volumes.
    Commits {
        /// How many of the epoch's batches were known to be durable when this slot was sent.
        durable: u64,
        /// The batches that the slot carries, oldest first, and then its own.
        batches: Vec<PackedBatch>,
    },
}

/// If its slot's batch is shut out, it ends the epoch and names the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// The nonce of the next epoch.
    pub successor: u64,
    /// Who wrote it, and so what it takes to end the epoch.
    pub kind: FenceKind,
}

/// The ways in which an epoch is fenced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FenceKind {
    /// By a successor, in an epoch whose slots carry nothing: epoch 0, or one of format 1.
    Single,
    /// By the sequencer itself, which has given up its lease and starts no later slot.
    HandOver,
    /// By a successor, as one of a run: later slots may carry this one's batch.
    Run,
}

impl Stored for Slot {
    const KIND: [u8; 4] = *b"FPSL";
    const COMPRESSES: bool = false;
}

impl Slot {
    /// Reads a slot. Absence proves little: it may be on its way, carried by another, or collected.
    pub async fn load(store: &Store, lane: Lane, position: Position) -> Result<Option<Self>> {
        let object = store.get(&position.key(lane)).await?;
        object.map(|object| Self::open_at(position.key(lane), position, &object.bytes)).transpose()
    }

    /// Reads a successor's copy of a slot from the main bucket.
    pub(crate) async fn load_copy(
        main: &Store,
        lane: Lane,
        position: Position,
    ) -> Result<Option<Self>> {
        let key = position.copy_key(lane);
        main.get(&key).await?.map(|object| Self::open_at(key, position, &object.bytes)).transpose()
    }

    /// Creates this slot, and says whether its key now holds it.
    pub async fn create(&self, store: &Store, lane: Lane) -> Result<bool> {
        let race = store.create(&self.position.key(lane), self.seal()).await?;
        Ok(matches!(race, Race::Won(_)))
    }

    /// Whether an object is a readable slot, and no fence.
    pub fn holds_commits(key: &str, bytes: &[u8]) -> bool {
        Self::open(key, bytes).is_ok_and(|slot| !matches!(slot.content, Content::Fence(_)))
    }

    /// Creates this slot, and gives whichever slot its key now holds.
    pub(crate) async fn contest(self, store: &Store, lane: Lane) -> Result<Self> {
        match store.create(&self.position.key(lane), self.seal()).await? {
            Race::Won(_) => Ok(self),
            Race::Lost(first) => {
                Self::open_at(self.position.key(lane), self.position, &first.bytes)
            }
        }
    }

    pub(crate) fn holds(&self) -> Holds {
        match self.content {
            Content::Fence(fence) => Holds::Fence { stands_alone: fence.kind != FenceKind::Run },
            _ => Holds::BatchesFrom(self.position.slot - self.carried()),
        }
    }

    /// The commits of a batch that this slot holds.
    pub(crate) fn batch(&self, lane: Lane, number: u64) -> Result<Vec<VolumeCommit>> {
        match &self.content {
            Content::Format1 { commits, .. } => Ok(commits.clone()),
            Content::Commits { batches, .. } => {
                let index = self.carried() - (self.position.slot - number);
                batches[index as usize].unpack(&self.position.key(lane))
            }
            Content::Fence(_) => unreachable!("a fence holds no batch"),
        }
    }

    /// The commits of all the batches that it holds.
    pub(crate) fn commits(&self, lane: Lane) -> Result<Vec<VolumeCommit>> {
        let Holds::BatchesFrom(first) = self.holds() else { return Ok(Vec::new()) };
        let batches = (first..=self.position.slot).map(|number| self.batch(lane, number));
        Ok(batches.collect::<Result<Vec<_>>>()?.concat())
    }

    /// How many batches its sequencer knew to be durable when it sent this slot.
    pub(crate) fn durable(&self) -> u64 {
        match self.content {
            Content::Format1 { durable, .. } | Content::Commits { durable, .. } => durable,
            Content::Fence(_) => 0,
        }
    }

    /// How many earlier batches it carries. For a slot with no batch at all, more than any may.
    fn carried(&self) -> u64 {
        match &self.content {
            Content::Commits { batches, .. } => (batches.len() as u64).wrapping_sub(1),
            Content::Format1 { .. } | Content::Fence(_) => 0,
        }
    }

    fn open_at(key: String, position: Position, bytes: &[u8]) -> Result<Self> {
        let slot = Self::open(&key, bytes)?;
        if slot.position != position {
            Err(Error::damaged(key, "it holds another slot"))
        } else if slot.carried() > REACH.min(position.slot) {
            Err(Error::damaged(key, "it has the wrong number of batches"))
        } else {
            Ok(slot)
        }
    }
}
