//! A bucket in memory that never fails, for tests to build on.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::{collections::BTreeMap, ops::Range};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::Timestamp;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Bucket, BucketError, Condition, Listed, Object, Pace, Version};

/// As in S3, an object's version is a hash of its content. Its clock is Tokio's, and starts at 0.
pub struct MemoryBucket(Mutex<BTreeMap<String, Object>>, Instant);

impl Default for MemoryBucket {
    fn default() -> Self {
        Self(Mutex::default(), Instant::now())
    }
}

#[async_trait]
impl Bucket for MemoryBucket {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        let Some(mut object) = self.0.lock().get(key).cloned() else { return Ok(None) };
        if let Some(range) = range {
            let end = object.bytes.len().min(range.end as usize);
            object.bytes = object.bytes.slice(end.min(range.start as usize)..end);
        }
        Ok(Some(object))
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
        _pace: Pace,
    ) -> Result<Version, BucketError> {
        let mut objects = self.0.lock();
        let found =
            objects.get(key).map_or(Condition::Absent, |o| Condition::Is(o.version.clone()));
        if found != condition {
            return Err(BucketError::Condition);
        }
        let version = BuildHasherDefault::<DefaultHasher>::new().hash_one(&bytes).to_string();
        let modified = Timestamp(self.1.elapsed().as_micros() as u64);
        objects.insert(key.into(), Object { bytes, version: version.clone(), modified });
        Ok(version)
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        let objects = self.0.lock();
        let inside = objects.range(folder.to_owned()..).take_while(|(k, _)| k.starts_with(folder));
        Ok(inside
            .map(|(k, o)| Listed {
                key: k.clone(),
                size_bytes: o.bytes.len() as u64,
                version: Some(o.version.clone()),
            })
            .collect())
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        let mut objects = self.0.lock();
        keys.iter().for_each(|key| drop(objects.remove(key)));
        Ok(())
    }
}
