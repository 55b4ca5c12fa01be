//! The one policy for talking to a bucket: repeat what fails or is late, and give up in time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{ops::Range, time::Duration};

use bytes::Bytes;
use fencepost_core::{Error, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use crate::{Bucket, BucketError, Condition, Host, Listed, Object, Version};
use crate::{envelope::Stored, lateness::Lateness};

/// A call fails after this long, plus the time that its bytes need.
const PATIENCE: Duration = Duration::from_secs(6);
/// The wait after a first failure. It doubles with each further one.
const BACKOFF: Duration = Duration::from_millis(10);
const BACKOFF_MAX: Duration = Duration::from_millis(500);
/// A small request is sent again at least this often, so that the end of a hang is soon noticed.
const LATE_AFTER_MAX: Duration = Duration::from_secs(1);
/// Reads of ranges in flight. Each needs a connection, and a cold node would otherwise use up the
/// ports that its log's puts need.
const RANGES_MAX: usize = 384;
/// What one put is taken to move on a full link. A copy sent sooner would only fill it further.
const FULL_LINK_BYTES_PER_S: f64 = 1e6;
/// S3's limit for one bulk delete.
const DELETE_KEYS_MAX: usize = 1000;
/// A listing has many pages, so it gets the time of a request of this size.
const LISTING_BYTES: usize = 1 << 30;

/// Who holds a key after a conditional put.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Race {
    /// Our bytes are there.
    Won(Version),
    /// Other bytes are there. Ours may have been there before them, if an answer was lost.
    Lost(Object),
}

/// Requests sent since the start.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct RequestCounts {
    /// Gets.
    pub reads: u64,
    /// Puts, listings and bulk deletes.
    pub writes: u64,
    /// Those of either kind that repeated a late or failed request.
    pub repeats: u64,
}

#[derive(Default)]
struct Kind {
    sent: AtomicU64,
    lateness: Mutex<Lateness>,
}

#[derive(Default)]
struct Shared {
    gets: Kind,
    puts: Kind,
    others: Kind,
    repeats: AtomicU64,
}

/// A bucket with retries. Every failure is [`Error::Unavailable`]; a failed put may still land.
#[derive(Clone)]
pub struct Store {
    bucket: Arc<dyn Bucket>,
    host: Arc<dyn Host>,
    shared: Arc<Shared>,
    ranges: Arc<Semaphore>,
}

impl Store {
    /// Wraps a bucket.
    pub fn new(bucket: Arc<dyn Bucket>, host: Arc<dyn Host>) -> Self {
        Self { bucket, host, shared: Arc::default(), ranges: Arc::new(Semaphore::new(RANGES_MAX)) }
    }

    /// The host that this store was made with.
    pub fn host(&self) -> &Arc<dyn Host> {
        &self.host
    }

    pub(crate) fn bucket(&self) -> &dyn Bucket {
        &*self.bucket
    }

    /// Requests sent so far.
    pub fn counts(&self) -> RequestCounts {
        let Shared { gets, puts, others, repeats } = &*self.shared;
        RequestCounts {
            reads: gets.sent.load(Relaxed),
            writes: puts.sent.load(Relaxed) + others.sent.load(Relaxed),
            repeats: repeats.load(Relaxed),
        }
    }

    /// The time within which nearly all small puts finish.
    pub fn usual_put_time(&self) -> Duration {
        self.shared.puts.lateness.lock().late_after(0)
    }

    /// Reads a whole object.
    pub async fn get(&self, key: &str) -> Result<Option<Object>> {
        self.insist(&self.shared.gets, 0, || self.bucket.get(key, None)).await
    }

    /// Reads part of an object.
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let size = range.end.saturating_sub(range.start) as usize;
        let _turn = self.ranges.acquire().await;
        let get = || self.bucket.get(key, Some(range.clone()));
        Ok(self.insist(&self.shared.gets, size, get).await?.map(|object| object.bytes))
    }

    /// Reads and opens a whole object.
    pub async fn load<T: Stored>(&self, key: &str) -> Result<Option<(T, Version)>> {
        let Some(object) = self.get(key).await? else { return Ok(None) };
        Ok(Some((T::open(key, &object.bytes)?, object.version)))
    }

    /// Creates an object if its key is free. See [`Store::put`].
    pub async fn create(&self, key: &str, bytes: Bytes) -> Result<Race> {
        self.put(key, bytes, Condition::Absent).await
    }

    /// Writes an object if `condition` holds.
    ///
    /// A repeat can collide with its own first attempt, and is recognised by its bytes. So where
    /// the winner matters, no two writers may send the same bytes.
    pub async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<Race> {
        let attempt = || async {
            match self.bucket.put(key, bytes.clone(), condition.clone()).await {
                Err(BucketError::Condition) => {}
                other => return other.map(Race::Won),
            }
            self.shared.gets.sent.fetch_add(1, Relaxed);
            match self.bucket.get(key, None).await? {
                Some(found) if found.bytes == bytes => Ok(Race::Won(found.version)),
                Some(found) if condition != Condition::Is(found.version.clone()) => {
                    Ok(Race::Lost(found))
                }
                // A 409 that stored nothing: the race is still open.
                _ => Err(BucketError::Condition),
            }
        };
        self.insist_on_sending(&self.shared.puts, bytes.len(), bytes.len(), attempt).await
    }

    /// Every object under a folder, given with its final slash, sorted by key.
    pub async fn list(&self, folder: &str) -> Result<Vec<Listed>> {
        let list = || self.bucket.list(folder);
        let mut listed = self.insist(&self.shared.others, LISTING_BYTES, list).await?;
        listed.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        Ok(listed)
    }

    /// Deletes objects. A delete may take effect much later, so their keys must not be used again.
    pub async fn delete(&self, keys: &[String]) -> Result<()> {
        for batch in keys.chunks(DELETE_KEYS_MAX) {
            let size = batch.len() << 16;
            self.insist(&self.shared.others, size, || self.bucket.delete(batch)).await?;
        }
        Ok(())
    }

    async fn insist<T, F>(&self, kind: &Kind, size: usize, send: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T, BucketError>>,
    {
        self.insist_on_sending(kind, size, 0, send).await
    }

    /// Sends a request again whenever it fails or is late, and takes the first answer. Each copy
    /// sends `body_bytes` to the end, even if it is abandoned.
    async fn insist_on_sending<T, F>(
        &self,
        kind: &Kind,
        size: usize,
        body_bytes: usize,
        send: impl Fn() -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, BucketError>>,
    {
        let began = Instant::now();
        let late_after = kind.lateness.lock().late_after(size);
        let crawl = Duration::from_secs_f64(body_bytes as f64 / FULL_LINK_BYTES_PER_S);
        let late_after_max = LATE_AFTER_MAX.max(late_after * 5) + crawl;
        let give_up_at = began + PATIENCE + late_after * 2 + crawl;
        let mut in_flight = FuturesUnordered::new();
        let mut backoff = BACKOFF;
        let mut cause = String::from("no answer");
        loop {
            kind.sent.fetch_add(1, Relaxed);
            in_flight.push(send());
            // A third late request is rarely chance: do not pile onto a struggling store.
            let wait = if in_flight.len() < 3 { late_after } else { late_after_max };
            let mut again_at = Instant::now() + wait;
            let mut is_rationed = wait < late_after_max;
            loop {
                tokio::select! {
                    biased;
                    Some(answer) = in_flight.next() => match answer {
                        Ok(value) => {
                            kind.lateness.lock().record(began.elapsed(), size);
                            return Ok(value);
                        }
                        Err(BucketError::Denied(why)) => return Err(unavailable(&why)),
                        Err(error) => {
                            (cause, is_rationed) = (error.to_string(), false);
                            again_at = Instant::now() + backoff + self.host.jitter(backoff);
                            backoff = BACKOFF_MAX.min(backoff * 2);
                        }
                    },
                    () = sleep_until(again_at.min(give_up_at)) => {
                        if !std::mem::take(&mut is_rationed) || kind.lateness.lock().may_repeat(body_bytes) {
                            break;
                        }
                        again_at += late_after_max - wait;
                    }
                }
            }
            if Instant::now() >= give_up_at {
                return Err(unavailable(&cause));
            }
            self.shared.repeats.fetch_add(1, Relaxed);
        }
    }
}

fn unavailable(cause: &str) -> Error {
    Error::Unavailable(format!("the object store cannot be used: {cause}"))
}
