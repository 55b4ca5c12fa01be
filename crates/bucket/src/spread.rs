//! One bucket over several servers, each with the keys that hash to it.
//!
//! It lets a benchmark outgrow one process of the stand-in. Every client must list the same servers
//! in the same order.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Bucket, BucketError, Condition, Listed, Object, Pace, Version, s3::Server};

/// One prefix of a bucket.
pub struct S3Bucket {
    /// Never empty.
    pub(crate) servers: Vec<Server>,
}

impl S3Bucket {
    /// Which of the servers has a key.
    pub fn place(&self, key: &str) -> usize {
        (xxh3_64(key.as_bytes()) % self.servers.len() as u64) as usize
    }
}

#[async_trait]
impl Bucket for S3Bucket {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        self.servers[self.place(key)].get(key, range).await
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
        pace: Pace,
    ) -> Result<Version, BucketError> {
        self.servers[self.place(key)].put(key, bytes, condition, pace).await
    }

    async fn keeps_damaged(&self, key: &str, bytes: Bytes) -> Result<bool, BucketError> {
        self.servers[self.place(key)].keeps_damaged(key, bytes).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        Ok(try_join_all(self.servers.iter().map(|server| server.list(folder))).await?.concat())
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        let deletes = self.servers.iter().enumerate().map(|(place, server)| {
            server.delete(keys.iter().filter(|key| self.place(key) == place).collect())
        });
        try_join_all(deletes).await.map(drop)
    }
}
