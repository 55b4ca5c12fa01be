//! How many of a topic's partitions a consumer's sinks spread the volumes over.
//!
//! The count has an object of its own, because a node of 0.6 drops what it does not know of a
//! consumer when it saves. The key says how often the consumer's name has been removed. So a removal
//! by any release leaves the count behind, and nothing has to be replaced or deleted.

use std::num::NonZeroU32;

use fencepost_bucket::{Race, Store, envelope::Stored};
use fencepost_core::Result;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Partitions(NonZeroU32);

impl Stored for Partitions {
    const KIND: [u8; 4] = *b"FPPA";
}

/// Stores `offered` unless there is a count, and gives the one that counts.
pub async fn fix(
    store: &Store,
    name: &str,
    removals: u64,
    offered: NonZeroU32,
) -> Result<NonZeroU32> {
    let key = key(name, removals);
    // Every running sink asks every few seconds, and a get costs far less than a put.
    if let Some((Partitions(count), _)) = store.load(&key).await? {
        return Ok(count);
    }
    match store.create(&key, Partitions(offered).seal()).await? {
        Race::Won(_) => Ok(offered),
        Race::Lost(found) => Ok(Partitions::open(&key, &found.bytes)?.0),
    }
}

/// Whether there is a count, even a damaged one.
pub async fn are_fixed(store: &Store, name: &str, removals: u64) -> Result<bool> {
    Ok(store.get(&key(name, removals)).await?.is_some())
}

fn key(name: &str, removals: u64) -> String {
    format!("partitions/{name}/{removals}")
}
