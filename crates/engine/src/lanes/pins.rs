//! Frees the states that retention has kept for forks which are gone, or were never made.

use std::{collections::BTreeSet, mem, sync::Arc};

use fencepost_core::{Error, Result, Shard};
use fencepost_history::{Horizon, Pin, ShardHistory};
use fencepost_log::read_histories;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Running;
use crate::{env::Env, waiting::wait_for};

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
    pub(super) async fn needed(
        &self,
        lane: &Arc<Running>,
        shard: Shard,
    ) -> Result<(BTreeSet<Pin>, BTreeSet<Pin>)> {
        let Env { history, store, .. } = &*self.env;
        let (mut pins, mut unmade) = (history.pins(Some(shard)).await?, BTreeSet::new());
        if !pins.is_empty() {
            match async { history.release(&mut pins, &read_histories(store).await?).await }.await {
                Ok(found) => unmade = found,
                Err(error) => warn(lane, error),
            }
        }
        Ok((pins, unmade))
    }

    /// Looks whether the expired states that `history` keeps are still needed. Says if it keeps any.
    pub(super) async fn review(
        &self,
        lane: &Arc<Running>,
        shard: Shard,
        history: &ShardHistory,
    ) -> bool {
        let review = async {
            let mut kept = self.env.history.pinned_states(history).await?;
            if kept.is_empty() {
                return Ok(false);
            }
            let (pins, mut unmade) = self.needed(lane, shard).await?;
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
        review.await.map_err(|error| warn(lane, error)).unwrap_or(true)
    }

    /// The horizon of a pass that only drops states without a pin, if a review has called for one.
    pub(super) async fn horizon(
        &self,
        lane: &Arc<Running>,
        shard: Shard,
        history: &ShardHistory,
    ) -> Option<Arc<Horizon>> {
        let mut horizon = Horizon { only_unpins: true, ..Horizon::default() };
        let is_next = history.merges.iter().all(|merge| merge.output.trim.is_none())
            && self.env.history.would_trim(history, &horizon);
        if !is_next || !self.unpinned.lock().remove(&shard) {
            return None;
        }
        horizon.pins =
            self.env.history.pins(Some(shard)).await.map_err(|error| warn(lane, error)).ok()?;
        let kept = self
            .env
            .history
            .pinned_states(history)
            .await
            .map_err(|error| warn(lane, error))
            .ok()?;
        (!kept.is_subset(&horizon.pins.iter().map(Pin::state).collect())).then(|| horizon.into())
    }

    /// Waits for pins that keep an expired state, though their forks seem never to have been made.
    pub async fn abandoned(&self) -> BTreeSet<Pin> {
        let take = || Some(mem::take(&mut *self.abandoned.lock())).filter(|it| !it.is_empty());
        wait_for(&self.found_abandoned, take).await
    }
}

fn warn(lane: &Arc<Running>, error: Error) {
    let log = |error| tracing::warn!("the states of former forks stay for now: {error}");
    lane.log_as_owner(error, log);
}
