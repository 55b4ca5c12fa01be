//! One state of the whole cluster, as the backup's bucket lists it.

use std::{collections::BTreeMap, sync::Arc};

use fencepost_bucket::envelope::{Decoder, Encoder, Stored};
use fencepost_bucket::{Listed, Race, Store};
use fencepost_core::{Error, Result, Shard, Timestamp};
use fencepost_history::ShardHistory;
use fencepost_wire::encoding::Added;
use serde::{Deserialize, Serialize};

use crate::{origin::Origin, settings::Settings};

const FOLDER: &str = "generations/";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Generation {
    /// From 1. It is 0 until the first is stored.
    pub number: u64,
    /// A put recognises itself by its bytes, so no two writers may send the same.
    pub nonce: u64,
    /// The id in the cluster's identity.
    pub cluster: u128,
    /// Whether its round met no fault, so that nothing in it is left from an earlier one.
    pub is_complete: bool,
    /// A stored generation has every shard.
    pub shards: BTreeMap<Shard, Entry>,
    pub settings: Settings,
    pub making: Making,
    /// The number of the last take-over's generation, or 0.
    pub taken_over_in: u64,
}

/// How a generation came to be. Those from before 0.6 do not say.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Making {
    /// When its round began, by the backup's clock.
    pub began: Option<Timestamp>,
    /// When it was stored, by the bucket's. A tool that moves the backup changes `Last-Modified`.
    pub stored: Option<Timestamp>,
    pub origin: Option<Origin>,
    /// Whether the source was found to lack one of its commits, and has not been sound since.
    pub is_ahead: bool,
}

/// A generation in the bucket.
#[derive(Clone, Copy)]
pub struct Listing {
    pub number: u64,
    pub size_bytes: usize,
}

impl Listing {
    pub async fn load(self, store: &Store) -> Result<Generation> {
        let key = Generation::key(self.number);
        let found = store.get_large(&key, self.size_bytes).await?;
        let bytes = found.ok_or_else(|| Error::damaged(&key, "it is missing"))?.bytes;
        let found = Generation::open(&key, &bytes)?;
        let is_right = found.number == self.number && found.has_every_shard();
        is_right.then_some(found).ok_or_else(|| Error::damaged(key, "it holds another generation"))
    }
}

/// One shard in a generation.
#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    /// It has every commit that was acknowledged before this time, by the backup's clock.
    pub as_of: Timestamp,
    pub moves: u32,
    pub history: Arc<ShardHistory>,
}

impl Stored for Generation {
    const KIND: [u8; 4] = *b"FPBG";

    fn encode(&self, to: &mut Encoder) {
        if to.format >= 6 {
            return to.put(self);
        }
        let Self { number, nonce, cluster, is_complete, shards, settings, making, taken_over_in } =
            self;
        to.put(&(number, nonce, cluster, is_complete, shards, settings));
        to.put(&(Added(making), Added(taken_over_in)));
    }

    fn decode(from: Decoder<'_>) -> Result<Self> {
        if from.format >= 6 {
            return from.take();
        }
        let (first, Added(making), Added(taken_over_in)) = from.take()?;
        let (number, nonce, cluster, is_complete, shards, settings) = first;
        Ok(Self { number, nonce, cluster, is_complete, shards, settings, making, taken_over_in })
    }
}

impl Generation {
    pub fn key(number: u64) -> String {
        format!("{FOLDER}{number:020}")
    }

    /// Those in the bucket, in ascending order.
    pub async fn list(store: &Store) -> Result<Vec<Listing>> {
        let listing = |object: Listed| {
            let number = object.key.strip_prefix(FOLDER)?.parse().ok()?;
            Some(Listing { number, size_bytes: object.size_bytes as usize })
        };
        Ok(store.list(FOLDER).await?.into_iter().filter_map(listing).collect())
    }

    /// That of the newest in the bucket, or 0.
    pub async fn last_number(store: &Store) -> Result<u64> {
        Ok(Self::list(store).await?.last().map_or(0, |newest| newest.number))
    }

    /// Stores this state under the next number. False if another backup has been faster.
    pub async fn publish(&mut self, store: &Store) -> Result<bool> {
        self.making.stored = Some(store.time().await?);
        (self.number, self.nonce) = (self.number + 1, store.host().random());
        let key = Self::key(self.number);
        if let Race::Lost(_) = store.create(&key, self.seal()).await? {
            return Ok(false);
        }
        // After a long pause the key may have been free because its generation has expired.
        let is_newest = Self::last_number(store).await? == self.number;
        if !is_newest {
            store.delete(&[key]).await?;
        }
        Ok(is_newest)
    }

    pub fn has_every_shard(&self) -> bool {
        self.shards.len() == Shard::COUNT
    }

    /// It has every commit that was acknowledged before this time.
    pub fn as_of(&self) -> Timestamp {
        self.shards.values().map(|entry| entry.as_of).min().unwrap_or_default()
    }

    /// When its round began, by the backup's clock.
    pub fn began(&self) -> Timestamp {
        let latest = || self.shards.values().map(|entry| entry.as_of).max();
        self.making.began.or_else(latest).unwrap_or_default()
    }

    /// The time of its latest commit.
    pub fn last_commit(&self) -> Timestamp {
        self.shards.values().map(|entry| entry.history.time()).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use fencepost_bucket::{MemoryBucket, SystemHost};

    use super::*;

    #[tokio::test]
    async fn a_number_is_won_once_even_if_its_generation_has_expired() {
        let store = Store::new(Arc::new(MemoryBucket::default()), SystemHost::shared());
        let mut quick = Generation::default();
        assert!(quick.publish(&store).await.unwrap());
        assert!(!Generation::default().publish(&store).await.unwrap());
        assert!(quick.publish(&store).await.unwrap());
        store.delete(&[Generation::key(1)]).await.unwrap();
        assert!(!Generation::default().publish(&store).await.unwrap());
        let left = Generation::list(&store).await.unwrap();
        assert_eq!(Vec::from_iter(left.iter().map(|it| it.number)), [2]);
    }
}
