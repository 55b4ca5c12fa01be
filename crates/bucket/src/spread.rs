//! One bucket over several servers, each with the keys that hash to it.
//!
//! It lets a benchmark outgrow one process of the stand-in. Every client must list the same servers
//! in the same order.

use std::{ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::Result;
use futures::future::{join_all, try_join_all};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Bucket, BucketError, Condition, Listed, Object, Pace, Progress, S3Bucket, S3Options,
    TransferId, Version,
};

/// The bucket that the options name, spread over their endpoints if they list several.
pub fn open_bucket(options: &S3Options) -> Result<Arc<dyn Bucket>> {
    let endpoints = options.endpoints()?;
    if endpoints.len() < 2 {
        return Ok(Arc::new(S3Bucket::new(options)?));
    }
    let servers = endpoints.iter().map(|endpoint| S3Bucket::at(options, Some(endpoint)));
    Ok(Arc::new(Spread { servers: servers.collect::<Result<_>>()? }))
}

/// Which of so many servers has a key.
pub fn server_of(key: &str, servers: usize) -> usize {
    (xxh3_64(key.as_bytes()) % servers as u64) as usize
}

struct Spread {
    servers: Vec<S3Bucket>,
}

impl Spread {
    fn place(&self, key: &str) -> usize {
        server_of(key, self.servers.len())
    }
}

#[async_trait]
impl Bucket for Spread {
    fn address(&self) -> String {
        self.servers[0].address()
    }

    fn has_shown_versions(&self) -> bool {
        self.servers.iter().any(|server| server.has_shown_versions())
    }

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
        self.servers[self.place(key)].put_paced(key, bytes, condition, pace).await
    }

    async fn keeps_damaged(&self, key: &str, bytes: Bytes) -> Result<bool, BucketError> {
        self.servers[self.place(key)].keeps_damaged(key, bytes).await
    }

    fn progress(&self, transfer: TransferId) -> Option<Progress> {
        self.servers.iter().find_map(|server| server.progress(transfer))
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        Ok(try_join_all(self.servers.iter().map(|server| server.list(folder))).await?.concat())
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        let deletes = self.servers.iter().enumerate().map(|(place, server)| async move {
            let own = keys.iter().filter(|key| self.place(key) == place);
            server.delete(&Vec::from_iter(own.cloned())).await
        });
        let (mut left, mut first_cause) = (Vec::new(), None);
        for answer in join_all(deletes).await {
            match answer {
                Err(BucketError::Partly { left: own, cause }) => {
                    left.extend(own);
                    first_cause.get_or_insert(cause);
                }
                whole => whole?,
            }
        }
        first_cause.map_or(Ok(()), |cause| Err(BucketError::Partly { left, cause }))
    }
}
