//! Lets a request run on when nobody waits for it any more.
//!
//! Dropping it would close its connection, and the next request would open another. A server that
//! is merely slow would then get a handshake with each request. So it keeps the patience that
//! its call had, and as many may run on as background work has connections.

use std::{ops::Range, sync::Arc, task::Poll};

use async_trait::async_trait;
use bytes::Bytes;
use futures::poll;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use crate::connections::BACKGROUND_MAX;
use crate::schedule::{PATIENCE, is_small};
use crate::{
    Bucket, BucketError, Condition, Host, Listed, Object, Pace, Progress, TransferId, Version,
};

/// A bucket whose small gets and puts are finished in the background if they are dropped.
pub(crate) struct Stragglers {
    bucket: Arc<dyn Bucket>,
    host: Arc<dyn Host>,
    places: Arc<Semaphore>,
}

impl Stragglers {
    pub fn new(bucket: Arc<dyn Bucket>, host: Arc<dyn Host>) -> Self {
        Self { bucket, host, places: Arc::new(Semaphore::new(BACKGROUND_MAX)) }
    }

    async fn send<T: Send + 'static>(
        &self,
        size_bytes: u64,
        request: impl Future<Output = Result<T, BucketError>> + Send + 'static,
    ) -> Result<T, BucketError> {
        if !is_small(size_bytes as usize) {
            return request.await;
        }
        // It sets out now, and not when its task gets its turn.
        let mut request = Box::pin(request);
        if let Poll::Ready(answer) = poll!(&mut request) {
            return answer;
        }
        let ((mut caller, answer), places) = (oneshot::channel(), self.places.clone());
        self.host.detach(async move {
            tokio::select! {
                biased;
                answer = &mut request => drop(caller.send(answer)),
                () = caller.closed() => if let Ok(_place) = places.try_acquire() {
                    drop(timeout(PATIENCE, request).await);
                },
            }
        });
        answer.await.unwrap_or_else(|_| Err(BucketError::Failed("the process is stopping".into())))
    }
}

#[async_trait]
impl Bucket for Stragglers {
    fn address(&self) -> String {
        self.bucket.address()
    }

    fn has_shown_versions(&self) -> bool {
        self.bucket.has_shown_versions()
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        let size_bytes = range.as_ref().map_or(0, |range| range.end.saturating_sub(range.start));
        let (bucket, key) = (self.bucket.clone(), key.to_owned());
        self.send(size_bytes, async move { bucket.get(&key, range).await }).await
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
        pace: Pace,
    ) -> Result<Version, BucketError> {
        let (bucket, key) = (self.bucket.clone(), key.to_owned());
        self.send(bytes.len() as u64, async move {
            bucket.put_paced(&key, bytes, condition, pace).await
        })
        .await
    }

    async fn keeps_damaged(&self, key: &str, bytes: Bytes) -> Result<bool, BucketError> {
        self.bucket.keeps_damaged(key, bytes).await
    }

    fn progress(&self, transfer: TransferId) -> Option<Progress> {
        self.bucket.progress(transfer)
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        self.bucket.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.bucket.delete(keys).await
    }
}
