//! Moves a lane to the log buckets that the setting names, watches those, and has a wiped one join again.
//!
//! An epoch stays on the buckets on which it was opened. So either change takes a new epoch.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use fencepost_bucket::Store;
use fencepost_core::Lane;
use fencepost_log::{LogBucket, LogSetting, Manifest};
use futures::future::join;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{Departure, Running, fitness::PROBE_GAP};
use crate::transport::{Order, trial_key};

const SETTING_GAP: Duration = Duration::from_secs(2);
/// A wiped bucket counts for nothing, so until it is noticed the lane has no bucket to spare.
const IDENTITY_GAP: Duration = Duration::from_secs(1);
/// A lane waits so long for those before it to move, and reads the next one's manifest this often.
const TURN_PATIENCE: Duration = Duration::from_secs(10);
const TURN_GAP: Duration = Duration::from_millis(100);
/// An order does nothing while an earlier offer is open, so each heir's turn outlasts one that fails.
const ORDERS_PER_HEIR: usize = 6;
/// A bucket that has been away for this long gets a warning, and again as often.
const WARNING_GAP: Duration = Duration::from_secs(30);

impl Running {
    pub(super) async fn follow_log_setting(self: Arc<Self>) {
        let mut orders = 0;
        loop {
            sleep(SETTING_GAP).await;
            let Ok(setting) = LogSetting::load(&self.env.store).await else { continue };
            if !self.slots.buckets().eq(&setting.buckets) {
                drop(timeout(TURN_PATIENCE, self.await_turn(&setting.buckets)).await);
                // The standby may be the one node that cannot read the log, so the deputies get turns.
                let now = self.env.host.uptime();
                let heirs = self.with(|core| {
                    let standby = core.roster.standby().cloned();
                    Vec::from_iter(standby.into_iter().chain(core.roster.watchers(now).0))
                });
                if heirs.is_empty() {
                    return self.end(Departure::Relocated);
                }
                self.order(Order::HandOver(heirs[orders / ORDERS_PER_HEIR % heirs.len()].clone()));
                orders += 1;
            }
        }
    }

    /// Lanes move one at a time, so that their successors do not all read logs at once.
    async fn await_turn(&self, buckets: &[LogBucket]) {
        let is_behind = |it: Manifest| {
            it.sequencer.is_some()
                && it.held().next().is_some()
                && it.layout.buckets(it.epoch) != buckets
        };
        for lane in Lane::all().take_while(|lane| *lane < self.lane) {
            while Manifest::load(&self.env.store, lane).await.is_ok_and(is_behind) {
                sleep(TURN_GAP).await;
            }
        }
    }

    pub(super) async fn watch_log_buckets(self: Arc<Self>) {
        let (Self { env, lane, slots, .. }, warned_at) = (&*self, &Mutex::new(BTreeMap::new()));
        let looked = |bucket: LogBucket, log: Store, is_wiped| async move {
            let location = &bucket.location;
            let is_due = || {
                let (mut warned_at, key) = (warned_at.lock(), (location.clone(), is_wiped));
                let is_due =
                    warned_at.get(&key).is_none_or(|at: &Instant| at.elapsed() >= WARNING_GAP);
                is_due.then(|| warned_at.insert(key, Instant::now())).is_some()
            };
            if is_wiped {
                match LogSetting::rejoin(&env.store, &bucket).await {
                    _ if !is_due() => {}
                    Ok(()) => {
                        tracing::warn!(%lane, location, "a log bucket has lost its objects, and joins again in the next epoch")
                    }
                    Err(error) => {
                        tracing::warn!(%lane, location, "a log bucket has lost its objects, and cannot join again: {error}")
                    }
                }
            } else if let Some((time, why)) = log.health().away()
                && time >= WARNING_GAP
                && is_due()
            {
                tracing::warn!(%lane, location, seconds = time.as_secs(), why, "a log bucket is away, so none is to spare; bring it back, or replace it");
            }
        };
        let (key, progress) = (trial_key(*lane), || self.core.lock().sequencer.slots_durable());
        join(slots.watch(*lane, IDENTITY_GAP, looked), slots.probe(&key, PROBE_GAP, progress))
            .await;
    }
}
