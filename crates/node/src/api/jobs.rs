//! Work that can outlast its request. Asking again joins it, so every answer still comes in time.

use std::{collections::HashMap, hash::Hash, sync::Arc, time::Duration};

use fencepost_core::Result;
use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::DEADLINE;

/// How long the result of a job that its first request missed is kept.
const KEEP: Duration = Duration::from_secs(60);

/// How long a job tries one step again, or waits for its client to ask again.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_GAP: Duration = Duration::from_millis(200);

type Job<T> = (Shared<BoxFuture<'static, Result<T>>>, Clients);

pub struct Jobs<K, T>(Arc<Mutex<HashMap<K, Job<T>>>>);

impl<K, T> Default for Jobs<K, T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K: Clone + Eq + Hash + Send + 'static, T: Clone + Send + Sync + 'static> Jobs<K, T> {
    /// The result of the job with this key. If there is none, `work` becomes it.
    pub async fn join<F>(&self, key: K, work: impl FnOnce(Clients) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let start = || {
            let (key, clients) = (key.clone(), Clients::default());
            let job = work(clients.clone()).boxed().shared();
            let (driven, jobs, began) = (job.clone(), self.0.clone(), Instant::now());
            tokio::spawn(async move {
                if driven.await.is_ok() && began.elapsed() > DEADLINE / 2 {
                    sleep(KEEP).await;
                }
                jobs.lock().remove(&key);
            });
            (job, clients)
        };
        let (job, clients) = self.0.lock().entry(key.clone()).or_insert_with(start).clone();
        let _waiting = clients.0.subscribe();
        job.await
    }
}

/// The requests that wait for a job's result. Each holds a receiver.
#[derive(Clone, Default)]
pub struct Clients(watch::Sender<()>);

impl Clients {
    /// Returns as soon as one waits, or with `false` once none has come back in time.
    pub async fn one_waits(&self) -> bool {
        let began = Instant::now();
        while self.0.is_closed() {
            if began.elapsed() > PATIENCE {
                return false;
            }
            sleep(RETRY_GAP).await;
        }
        true
    }
}

/// Tries one step of a job until it has a lasting answer. A job that failed would start afresh.
pub async fn persist<T, F>(step: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let began = Instant::now();
    loop {
        match step().await {
            Err(error) if error.is_transient() && began.elapsed() < PATIENCE => {}
            answer => return answer,
        }
        sleep(RETRY_GAP).await;
    }
}
