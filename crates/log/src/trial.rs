//! Finds out whether a log bucket can take slots. One that answers reads may still be full, refuse a
//! process's puts, or ignore their conditions.

use std::time::Duration;

use fencepost_bucket::{Condition, Race, Store, probe_conditions, prove_conditions};
use fencepost_core::{Error, Lane, Result};
use futures::future::{join_all, try_join};
use tokio::time::{Instant, sleep, timeout};

use crate::{LogBucket, LogSetting, SlotStore, member::Member};

/// A lane tries a put this often in a log bucket that took the last one.
const PUT_GAP: Duration = Duration::from_secs(10);
const PUT_TIME_MAX: Duration = Duration::from_secs(8);
/// The key on which a command makes its trials.
const COMMAND_KEY: &str = "probes/log-buckets";

/// The key that a lane replaces to try a bucket.
fn put_key(lane: Lane) -> String {
    format!("probes/put-{lane}")
}

/// Succeeds if the bucket stores new bytes. A full one can still answer a put that it refuses.
async fn try_storing(log: &Store, key: &str) -> Result<()> {
    let replace = async {
        let before = log.version(key).await?;
        let text = format!("A trial, number {:016x}.\n", log.host().random());
        let condition = before.clone().map_or(Condition::Absent, Condition::Is);
        Ok::<_, Error>(match log.put(key, text.into(), condition).await? {
            Race::Won(_) => true,
            Race::Lost(other) => Some(other.version) != before,
        })
    };
    let why = match timeout(PUT_TIME_MAX, replace).await {
        Ok(Ok(true)) => return Ok(()),
        Ok(Ok(false)) => "it was refused".into(),
        Ok(Err(error)) => error.to_string(),
        Err(_) => "no answer".into(),
    };
    Err(Error::Unavailable(format!("a put has failed: {why}")))
}

impl LogBucket {
    /// Fails unless the bucket takes puts and honours their conditions. It must have been seen to be whole.
    pub async fn try_puts(&self, main: &Store) -> Result<()> {
        let (log, key) = (main.elsewhere(&self.location)?, format!("{COMMAND_KEY}.conditions"));
        let late = |_| Err(Error::Unavailable("a put got no answer".into()));
        let conditions = async {
            timeout(PUT_TIME_MAX, probe_conditions(&log, &key)).await.unwrap_or_else(late)
        };
        try_join(try_storing(&log, COMMAND_KEY), conditions).await.map(drop)
    }
}

impl SlotStore {
    /// Succeeds if a majority takes this process's puts.
    pub async fn try_puts(&self, lane: Lane) -> Result<()> {
        let put = |number: usize, _| async move {
            try_storing(&self.members()[number].known_store().await?, &put_key(lane)).await
        };
        self.ask_each(lane, Duration::ZERO, put).await.map(drop)
    }

    /// Reads the identities for ever, each at its own pace, tries a put now and then, and notes each
    /// bucket's health. After each look it calls `looked` with the bucket, its store, and whether it
    /// lacks its identity.
    pub async fn watch<F: Future<Output = ()>>(
        &self,
        lane: Lane,
        gap: Duration,
        looked: impl Fn(LogBucket, Store, bool) -> F,
    ) {
        let (looked, key) = (&looked, &put_key(lane));
        let watch = |member: Member| async move {
            let Some((bucket, store)) = member.bucket().zip(member.reached()) else { return };
            let (_watching, mut stored_at) = (store.health().watch(), None::<Instant>);
            loop {
                let look = async {
                    member.confirm().await?;
                    // Otherwise this look would hide that another lane's put has failed.
                    let is_failing = store.health().away().is_some();
                    if is_failing || stored_at.is_none_or(|at| at.elapsed() >= PUT_GAP) {
                        try_storing(store, key).await?;
                        stored_at = Some(Instant::now());
                    }
                    Ok(())
                };
                drop(store.health().look(look).await);
                looked(bucket.clone(), store.clone(), member.is_wiped()).await;
                sleep(gap).await;
            }
        };
        join_all(self.members().iter().cloned().map(watch)).await;
    }

    /// Tries for ever whether each log bucket honours conditions, at first and whenever `progress` has
    /// changed. One that does not would let a deposed sequencer overwrite its fences, so none of its
    /// answers counts in this process until it passes a whole trial.
    pub async fn probe(&self, key: &str, gap: Duration, progress: impl Fn() -> u64) {
        let progress = &progress;
        let probe = |member: Member| async move {
            let Some((bucket, store)) = member.bucket().zip(member.reached()) else { return };
            let (location, health, mut probed_at) = (&bucket.location, store.health(), None);
            loop {
                let (pause, now) = (sleep(gap), Some(progress()));
                if std::mem::replace(&mut probed_at, now) != now
                    && member.known_store().await.is_ok()
                    && let Ok(Err(fault)) = timeout(gap, probe_conditions(store, key)).await
                    && health.check_fit().is_ok()
                {
                    tracing::error!(location, %fault, "a log bucket no longer counts");
                    health.note_trial(Err(fault));
                    let (main, log) = (self.main().clone(), store.clone());
                    store.host().detach(await_mending(main, log, location.clone(), gap));
                }
                pause.await;
            }
        };
        join_all(self.members().iter().cloned().map(probe)).await;
    }
}

/// Repeats the trial until the bucket passes it, or is no longer the cluster's. This outlives the lane,
/// which may not be able to run without the bucket.
async fn await_mending(main: Store, log: Store, location: String, gap: Duration) {
    let is_forgotten = |setting: LogSetting| setting.locations().all(|it| *it != location);
    loop {
        sleep(gap).await;
        if LogSetting::load(&main).await.is_ok_and(is_forgotten) {
            return;
        }
        if prove_conditions(&log).await.is_ok() {
            tracing::warn!(location, "a log bucket has passed its trial again");
            return log.health().note_trial(Ok(()));
        }
    }
}
