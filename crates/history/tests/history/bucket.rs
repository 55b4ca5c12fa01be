//! A bucket in memory that is slow, counts its requests and can fail.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{ops::Range, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::{
    Bucket, BucketError, Condition, Listed, MemoryBucket, Object, Pace, Version,
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};

pub struct SlowBucket {
    pub objects: MemoryBucket,
    /// Each request takes a time drawn from this, in milliseconds.
    pub latency_ms: Mutex<Range<u64>>,
    pub down: AtomicBool,
    /// Reads of these keys are never answered.
    pub hanging: Mutex<Vec<String>>,
    pub body_bytes_max: AtomicU64,
    pub reads: AtomicU64,
    pub read_bytes: AtomicU64,
    pub writes: AtomicU64,
    random: Mutex<StdRng>,
}

impl SlowBucket {
    pub fn new(latency_ms: Range<u64>) -> Self {
        let (objects, down, reads, read_bytes, writes) = Default::default();
        let (latency_ms, random) = (latency_ms.into(), StdRng::seed_from_u64(1).into());
        Self {
            objects,
            latency_ms,
            down,
            hanging: Mutex::default(),
            body_bytes_max: u64::MAX.into(),
            reads,
            read_bytes,
            writes,
            random,
        }
    }

    pub async fn listing(&self) -> Vec<Listed> {
        self.objects.list("").await.unwrap()
    }

    async fn request(&self, counter: &AtomicU64) -> Result<(), BucketError> {
        counter.fetch_add(1, Relaxed);
        let latency_ms = self.random.lock().random_range(self.latency_ms.lock().clone());
        if latency_ms > 0 {
            tokio::time::sleep(Duration::from_millis(latency_ms)).await;
        }
        if self.down.load(Relaxed) { Err(BucketError::Failed("503".into())) } else { Ok(()) }
    }
}

#[async_trait]
impl Bucket for SlowBucket {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        self.request(&self.reads).await?;
        if self.hanging.lock().iter().any(|hanging| hanging == key) {
            return std::future::pending().await;
        }
        let object = self.objects.get(key, range).await?;
        self.read_bytes.fetch_add(object.as_ref().map_or(0, |o| o.bytes.len() as u64), Relaxed);
        Ok(object)
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
        _pace: Pace,
    ) -> Result<Version, BucketError> {
        self.request(&self.writes).await?;
        if bytes.len() as u64 > self.body_bytes_max.load(Relaxed) {
            return Err(BucketError::Denied(BucketError::TOO_LARGE.into()));
        }
        self.objects.put(key, bytes, condition).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        self.request(&self.writes).await?;
        self.objects.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.request(&self.writes).await?;
        self.objects.delete(keys).await
    }
}
