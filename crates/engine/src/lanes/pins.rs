//! Frees the states that retention has kept for forks which are gone, or were never made.

use std::collections::{BTreeMap, BTreeSet};
use std::{mem, sync::Arc, time::Duration};

use fencepost_core::{Head, Result, Shard};
use fencepost_history::{Horizon, Periods, Pin, ShardHistory};
use fencepost_log::read_histories;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{env::Env, waiting::wait_for};

/// A dry run's fork goes after this many of retention's looks without a commit, which is a day.
const DRY_RUN_LOOKS: u32 = 1440;

pub struct Pins {
    env: Arc<Env>,
    /// The shards that seem to keep a state which has no pin.
    unpinned: Mutex<BTreeSet<Shard>>,
    abandoned: Mutex<BTreeSet<Pin>>,
    found_abandoned: Notify,
}

impl Pins {
    pub fn new(env: Arc<Env>) -> Self {
        let (unpinned, abandoned, found_abandoned) = Default::default();
        Self { env, unpinned, abandoned, found_abandoned }
    }

    /// The pins on a shard's volumes, once those that no fork needs have been deleted. Also gives those
    /// among them whose forks have not been seen.
    pub(super) async fn needed(&self, shard: Shard) -> Result<(BTreeSet<Pin>, BTreeSet<Pin>)> {
        let Env { history, store, .. } = &*self.env;
        let (mut pins, mut unmade) = (history.pins(Some(shard)).await?, BTreeSet::new());
        if !pins.is_empty() {
            match async { history.release(&mut pins, &read_histories(store).await?).await }.await {
                Ok(found) => unmade = found,
                Err(error) => warn(&error),
            }
        }
        Ok((pins, unmade))
    }

    /// Looks whether the expired states that `history` keeps are still needed. Says if it keeps any.
    pub(super) async fn review(&self, shard: Shard, history: &ShardHistory) -> bool {
        let review = async {
            let mut kept = self.env.history.pinned_states(history).await?;
            if kept.is_empty() {
                return Ok(false);
            }
            let (pins, mut unmade) = self.needed(shard).await?;
            pins.difference(&unmade).for_each(|pin| _ = kept.remove(&pin.state()));
            // A fence shows in its volume's history, so it is only for a pin that is in the way.
            unmade.retain(|pin| kept.contains(&pin.state()));
            unmade.iter().for_each(|pin| _ = kept.remove(&pin.state()));
            if !kept.is_empty() {
                self.unpinned.lock().insert(shard);
            }
            self.abandoned.lock().append(&mut unmade);
            self.found_abandoned.notify_waiters();
            Ok(true)
        };
        review.await.inspect_err(warn).unwrap_or(true)
    }

    /// Looks for forks in `history` whose dry runs were killed.
    pub(super) async fn review_dry_runs(&self, history: &ShardHistory) -> Result<()> {
        let mut forks = self.env.history.forks(history).await?;
        forks.retain(|pin, _| is_of_a_dry_run(pin));
        if !forks.is_empty() {
            let heads = BTreeMap::from_iter(self.env.history.catalog(history).await?);
            let is_left = |pin: &Pin| {
                heads.get(&pin.child).is_some_and(|it| self.is_left_by_a_dry_run(pin, it))
            };
            self.abandoned.lock().extend(forks.into_keys().filter(is_left));
            self.found_abandoned.notify_waiters();
        }
        Ok(())
    }

    /// `head` is the fork's. A dry run that still lives notices a deletion, and starts again.
    pub fn is_left_by_a_dry_run(&self, pin: &Pin, head: &Head) -> bool {
        let idle = Duration::from_micros(self.env.host.now().0.saturating_sub(head.time.0));
        let patience = self.env.config.tuning.retention_gap.saturating_mul(DRY_RUN_LOOKS);
        is_of_a_dry_run(pin) && head.exists() && idle > patience
    }

    /// The horizon of a pass that only drops states without a pin, if a review has called for one.
    pub(super) async fn horizon(
        &self,
        shard: Shard,
        history: &ShardHistory,
    ) -> Option<Arc<Horizon>> {
        let mut horizon = Horizon { only_unpins: true, ..Horizon::default() };
        let is_next = history.merges.iter().all(|merge| merge.output.trim.is_none())
            && self.env.history.would_trim(history, &horizon);
        if !is_next || !self.unpinned.lock().remove(&shard) {
            return None;
        }
        horizon.pins = self.env.history.pins(Some(shard)).await.inspect_err(warn).ok()?;
        let kept = self.env.history.pinned_states(history).await.inspect_err(warn).ok()?;
        (!kept.is_subset(&horizon.pins.iter().map(Pin::state).collect())).then(|| horizon.into())
    }

    /// Waits for pins that keep an expired state, though their forks seem never to have been made,
    /// and for those of killed dry runs.
    pub async fn abandoned(&self) -> BTreeSet<Pin> {
        let take = || Some(mem::take(&mut *self.abandoned.lock())).filter(|it| !it.is_empty());
        wait_for(&self.found_abandoned, take).await
    }
}

fn is_of_a_dry_run(pin: &Pin) -> bool {
    pin.child.as_str() == Periods::dry_runs_fork(&pin.parent)
}

fn warn(error: &fencepost_core::Error) {
    tracing::warn!("the states of former forks stay for now: {error}");
}
