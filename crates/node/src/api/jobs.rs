//! Work that can outlast its request. Asking again joins it, so every answer still comes in time.

use std::{collections::HashMap, hash::Hash, sync::Arc, time::Duration};

use fencepost_core::{Error, Result};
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

impl<K: Clone + Eq + Hash + Send + Sync + 'static, T: Clone + Send + Sync + 'static> Jobs<K, T> {
    /// The result of the job with this key. If there is none, `work` becomes it.
    ///
    /// A job that is under way may have read its volume's head before this request came. So if it
    /// fails with that head, or because its own token has ended, the next job answers.
    pub async fn join<F>(&self, key: K, work: impl FnOnce(Clients) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let mut work = Some(work);
        let mut next = || {
            let start = || self.start(key.clone(), work.take().expect("its own job is its last"));
            let (job, clients) = self.0.lock().entry(key.clone()).or_insert_with(start).clone();
            let (is_own, waiting) = (work.is_none(), clients.0.subscribe());
            job.map(move |result| (result, is_own, waiting))
        };
        match next().await {
            (Err(error), false, _) if is_only_for_its_own(&error) => next().await.0,
            (result, ..) => result,
        }
    }

    /// A job that fails leaves the table before anybody has its result.
    fn start<F>(&self, key: K, work: impl FnOnce(Clients) -> F) -> Job<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (clients, jobs, began) = (Clients::default(), self.0.clone(), Instant::now());
        let job = work(clients.clone()).inspect(move |result| {
            let remove = move || drop(jobs.lock().remove(&key));
            match result.is_ok() && began.elapsed() > DEADLINE / 2 {
                true => drop(tokio::spawn(sleep(KEEP).map(move |()| remove()))),
                false => remove(),
            }
        });
        let job = job.boxed().shared();
        tokio::spawn(job.clone());
        (job, clients)
    }
}

fn is_only_for_its_own(error: &Error) -> bool {
    use Error::{NoSuchLsn, NoSuchVolume, Unauthenticated};
    error.is_conflict()
        || matches!(error, NoSuchLsn { .. } | NoSuchVolume { .. } | Unauthenticated(_))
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

#[cfg(test)]
mod tests {
    use fencepost_core::Lsn;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_later_request_shares_a_result_but_no_head_from_before_it_came() {
        let conflict = |head| Err(Error::Conflict { head: Lsn(head) });
        let jobs = Jobs::default();
        let ask = async |after_ms, result: Result<u8>| {
            sleep(Duration::from_millis(after_ms)).await;
            jobs.join((), |_| sleep(Duration::from_secs(1)).map(|()| result)).await
        };
        assert_eq!(tokio::join!(ask(0, Ok(1)), ask(10, Ok(2))), (Ok(1), Ok(1)));
        let heads = tokio::join!(ask(0, conflict(3)), ask(10, conflict(4)), ask(20, conflict(4)));
        assert_eq!(heads, (conflict(3), conflict(4), conflict(4)));
        let ended = || Err(Error::Unauthenticated("revoked".into()));
        assert_eq!(tokio::join!(ask(0, ended()), ask(10, Ok(2))), (ended(), Ok(2)));
    }
}
