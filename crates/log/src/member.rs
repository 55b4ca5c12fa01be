//! One of the buckets that hold an epoch's slots, and whether its answers count.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use fencepost_bucket::Store;
use fencepost_core::{Error, Result};
use tokio::sync::Mutex;

use crate::{LogBucket, identity::read_identity};

/// A log bucket that owes so many answers is lagging. One that works owes about ten.
const UNANSWERED_MAX: usize = 32;

#[derive(Clone)]
pub(crate) struct Member {
    /// It is an error if this process has no access.
    store: Result<Store>,
    /// The main bucket has none. Its loss is outside the assumptions, and is noticed elsewhere.
    log: Option<Arc<Log>>,
}

struct Log {
    bucket: LogBucket,
    /// Numbers those who ask for its identity.
    asked: AtomicU64,
    /// How many had asked when the last read began that found the identity.
    confirmed: Mutex<u64>,
    was_seen: AtomicBool,
    is_wiped: AtomicBool,
    unanswered: AtomicUsize,
}

/// Counts a sequencer's request while it is under way.
pub(crate) struct Owed(Arc<Log>);

impl Drop for Owed {
    fn drop(&mut self) {
        self.0.unanswered.fetch_sub(1, Relaxed);
    }
}

impl Member {
    pub fn main(main: &Store) -> Self {
        Self { store: Ok(main.clone()), log: None }
    }

    pub fn log(main: &Store, bucket: &LogBucket) -> Self {
        let (asked, confirmed, was_seen, is_wiped, unanswered) = Default::default();
        let log = Log { bucket: bucket.clone(), asked, confirmed, was_seen, is_wiped, unanswered };
        Self { store: main.elsewhere(&bucket.location), log: Some(Arc::new(log)) }
    }

    /// The main bucket is none.
    pub fn bucket(&self) -> Option<&LogBucket> {
        self.log.as_ref().map(|log| &log.bucket)
    }

    /// Its store, whatever is known of that.
    pub fn reached(&self) -> Option<&Store> {
        self.store.as_ref().ok()
    }

    /// Its store, unless that is known to be of no use.
    pub fn store(&self) -> Result<&Store> {
        if self.is_wiped() {
            return Err(Error::Unavailable("it has lost its objects".into()));
        }
        let store = self.store.as_ref().map_err(Error::clone)?;
        store.health().check_fit().map(|()| store)
    }

    /// The same, once it has shown its identity. Until then it may be another cluster's bucket, in
    /// which nothing may be written.
    pub async fn known_store(&self) -> Result<Store> {
        if self.log.as_ref().is_some_and(|log| !log.was_seen.load(Relaxed)) {
            self.read_identity_unless(|log| log.was_seen.load(Relaxed)).await?;
        }
        self.store().cloned()
    }

    /// Makes a request that only reads, and gives its answer only if the bucket has its identity
    /// afterwards.
    pub async fn ask<T, F>(&self, request: impl FnOnce(Store) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let answer = request(self.store()?.clone()).await?;
        self.confirm().await.map(|()| answer)
    }

    /// The same for one that writes.
    pub async fn write<T, F>(&self, request: impl FnOnce(Store) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.known_store().await?;
        self.ask(request).await
    }

    /// Succeeds if a read that began after this call has found the identity. Callers share reads.
    pub async fn confirm(&self) -> Result<()> {
        self.read_identity_unless(|_| false).await
    }

    async fn read_identity_unless(&self, is_needless: impl Fn(&Log) -> bool) -> Result<()> {
        let Some(log) = &self.log else { return Ok(()) };
        let number = log.asked.fetch_add(1, Relaxed);
        let mut confirmed = log.confirmed.lock().await;
        if *confirmed <= number && !is_needless(log) {
            let asked = log.asked.load(Relaxed);
            if read_identity(self.store()?).await? != Some(log.bucket.identity) {
                log.is_wiped.store(true, Relaxed);
                return self.store().map(drop);
            }
            *confirmed = asked;
            log.was_seen.store(true, Relaxed);
        }
        Ok(())
    }

    pub fn is_wiped(&self) -> bool {
        self.log.as_ref().is_some_and(|log| log.is_wiped.load(Relaxed))
    }

    pub fn is_lagging(&self) -> bool {
        self.log.as_ref().is_some_and(|log| log.unanswered.load(Relaxed) >= UNANSWERED_MAX)
    }

    pub fn owe(&self) -> Option<Owed> {
        let log = self.log.clone()?;
        log.unanswered.fetch_add(1, Relaxed);
        Some(Owed(log))
    }
}
