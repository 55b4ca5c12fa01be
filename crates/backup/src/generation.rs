//! One state of the whole cluster, as the backup's bucket lists it.

use std::{collections::BTreeMap, sync::Arc};

use fencepost_bucket::{Race, Store, envelope::Stored};
use fencepost_core::{Error, Result, Shard, Timestamp};
use fencepost_history::ShardHistory;
use serde::{Deserialize, Serialize};

use crate::settings::Settings;

const FOLDER: &str = "generations/";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Generation {
    /// From 1. It is 0 until the first is stored.
    pub number: u64,
    /// A put recognises itself by its bytes, so no two writers may send the same.
    nonce: u64,
    /// The id in the cluster's identity.
    pub cluster: u128,
    /// Whether its round met no fault, so that nothing in it is left from an earlier one.
    pub is_complete: bool,
    /// A stored generation has every shard.
    pub shards: BTreeMap<Shard, Entry>,
    pub settings: Settings,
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
}

impl Generation {
    pub fn key(number: u64) -> String {
        format!("{FOLDER}{number:020}")
    }

    /// Those in the bucket, in ascending order.
    pub async fn numbers(store: &Store) -> Result<Vec<u64>> {
        let listed = store.list(FOLDER).await?;
        Ok(listed.iter().filter_map(|it| it.key.strip_prefix(FOLDER)?.parse().ok()).collect())
    }

    pub async fn load(store: &Store, number: u64) -> Result<Self> {
        let key = Self::key(number);
        match store.load::<Self>(&key).await? {
            Some((found, _)) if found.number == number && found.has_every_shard() => Ok(found),
            Some(_) => Err(Error::damaged(key, "it holds another generation")),
            None => Err(Error::damaged(key, "it is missing")),
        }
    }

    /// Stores this state under the next number. False if another backup has been faster.
    pub async fn publish(&mut self, store: &Store) -> Result<bool> {
        (self.number, self.nonce) = (self.number + 1, store.host().random());
        let key = Self::key(self.number);
        if let Race::Lost(_) = store.create(&key, self.seal()).await? {
            return Ok(false);
        }
        // After a long pause the key may have been free because its generation has expired.
        let is_newest = Self::numbers(store).await?.last() == Some(&self.number);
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
        assert_eq!(Generation::numbers(&store).await.unwrap(), [2]);
    }
}
