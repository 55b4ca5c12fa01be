//! The store's clock, as a check on the node's.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use fencepost_core::{Error, Result, Timestamp};
use tokio::time::{Instant, sleep};

use crate::{Store, trial::PROBE_TEXT};

/// How far ahead of the store's a node's clock may be. The store gives whole seconds.
const LEAD_MAX: Duration = Duration::from_secs(5);
/// How often the store's clock is read, and how often while the node's is too far ahead of it.
const READ_GAP: Duration = Duration::from_secs(3600);
const READ_GAP_AHEAD: Duration = Duration::from_secs(60);
const LOOK_GAP: Duration = Duration::from_secs(1);

/// The latest time of day to believe, less the uptime, in microseconds.
pub(crate) struct Ceiling(AtomicU64);

impl Default for Ceiling {
    fn default() -> Self {
        Self(u64::MAX.into())
    }
}

impl Store {
    /// The time by the store's own clock, rounded down. It writes an object to learn that.
    pub async fn time(&self) -> Result<Timestamp> {
        let key = format!("probes/{:016x}", self.host().random());
        let written = async {
            self.create(&key, PROBE_TEXT.into()).await?;
            self.modified(&key).await
        };
        let (written, store) = (written.await, self.clone());
        self.host().detach(async move { drop(store.delete(&[key]).await) });
        written?.ok_or(Error::Unavailable("the object store lost an object just written".into()))
    }

    /// The time of day to give a commit at this uptime. A volume's time never goes back, so one that
    /// is in the future would date all later commits. See [`Store::read_clock`].
    pub fn date(&self, uptime: Duration) -> Timestamp {
        let latest = self.ceiling().0.load(Relaxed).saturating_add(uptime.as_micros() as u64);
        self.host().now().min(Timestamp(latest))
    }

    /// Keeps [`Store::date`] from running far ahead of the store's clock.
    pub async fn read_clock(&self) -> Result<()> {
        let (asked_at, time) = (self.host().uptime(), self.time().await?);
        // A store that gives no times has none to go by.
        let ceiling = time.0.checked_sub(asked_at.as_micros() as u64).unwrap_or(u64::MAX);
        self.ceiling().0.store(ceiling.saturating_add(LEAD_MAX.as_micros() as u64), Relaxed);
        if let Some(lead) = self.lead() {
            tracing::warn!(
                "this machine's clock is {} s ahead of the object store's, so commits are dated \
                 by the store's; set whichever is wrong",
                lead.as_secs()
            );
        }
        Ok(())
    }

    /// Reads the clock again and again, and soon after the node's has jumped ahead of it.
    pub async fn follow_clock(self) {
        loop {
            let began = Instant::now();
            let gap = if self.lead().is_some() { READ_GAP_AHEAD } else { Duration::ZERO };
            sleep(gap.max(LOOK_GAP)).await;
            while self.lead().is_none() && began.elapsed() < READ_GAP {
                sleep(LOOK_GAP).await;
            }
            drop(self.read_clock().await);
        }
    }

    fn lead(&self) -> Option<Duration> {
        let (now, date) = (self.host().now(), self.date(self.host().uptime()));
        (now > date).then(|| LEAD_MAX + Duration::from_micros(now.0 - date.0))
    }
}
