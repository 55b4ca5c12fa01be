//! Rebuilds a sequencer from a lane that was just taken.

use std::{sync::Arc, time::Duration};

use fencepost_core::{Error, Head, Result, Shard, Tenure, VolumeName};
use fencepost_history::ShardHistory;
use fencepost_log::Taken;
use fencepost_sequencer::{LEASE, Sequencer};
use futures::future::try_join_all;

use super::{Retention, Running, keeper::Keeper};
use crate::config::Env;

/// A successor waits this much longer than a lease, for clocks that run at different rates.
const LEASE_MARGIN: f64 = 1.1;

/// A shard with the heads in its segments, or the damage that hides them.
pub struct Arrival {
    pub shard: Shard,
    pub moves: u32,
    pub history: Arc<ShardHistory>,
    catalog: Result<Vec<(VolumeName, Head)>>,
}

impl Arrival {
    pub async fn load_all(
        env: &Env,
        claims: Vec<(Shard, u32, &Arc<ShardHistory>)>,
    ) -> Result<Vec<Self>> {
        let claims =
            claims.into_iter().map(|(shard, moves, history)| (shard, moves, history.clone()));
        let claims: Vec<_> = claims.collect();
        try_join_all(claims.into_iter().map(|(shard, moves, history)| async move {
            match env.history.catalog(&history).await {
                Err(error) if !matches!(error, Error::Damaged { .. }) => Err(error),
                catalog => Ok(Self { shard, moves, history, catalog }),
            }
        }))
        .await
    }

    fn is_of(&self, claim: (Shard, u32, &Arc<ShardHistory>)) -> bool {
        (self.shard, self.moves, &self.history) == claim
    }

    pub fn join(self, sequencer: &mut Sequencer, epoch: u32) {
        if let Err(damage) = &self.catalog {
            tracing::error!(shard = %self.shard, "a shard's volumes cannot be served: {damage}");
        }
        sequencer.carry(
            self.shard,
            Tenure { moves: self.moves, epoch },
            self.history,
            self.catalog,
        );
    }
}

/// `early` are shards that were loaded before the lane was taken, and may be out of date.
pub async fn start(
    env: Arc<Env>,
    retention: Arc<Retention>,
    taken: Taken,
    mut early: Vec<Arrival>,
) -> Result<Arc<Running>> {
    let Taken { manifest, commits, fences, leases_began_before } = taken;
    let (lane, epoch, recovered) = (manifest.lane, manifest.epoch, commits.len());
    let mut sequencer = Sequencer::default();
    early.retain(|arrival| {
        arrival.catalog.is_ok() && manifest.held().any(|claim| arrival.is_of(claim))
    });
    let missing =
        manifest.held().filter(|claim| !early.iter().any(|arrival| arrival.is_of(*claim)));
    let late = Arrival::load_all(&env, missing.collect()).await?;
    for arrival in early.into_iter().chain(late) {
        arrival.join(&mut sequencer, epoch.number);
    }
    let mut keeps_slots = false;
    for (slot, commit) in commits {
        let (volume, lsn) = (commit.0.clone(), commit.1.lsn());
        if !sequencer.recover(commit) {
            let reason = format!("LSN {lsn} of {volume} does not follow the commit before it");
            sequencer.condemn(volume.shard(), Error::damaged(slot.key(lane), reason));
            keeps_slots = true;
        }
    }
    let speaks_at =
        leases_began_before.map_or(Duration::ZERO, |at| at + LEASE.mul_f64(LEASE_MARGIN));
    let handed_over = leases_began_before.is_none();
    tracing::info!(%lane, epoch = epoch.number, recovered, handed_over, "took the lane");
    let (running, orders) = Running::start(env, &manifest, sequencer, speaks_at);
    running
        .spawn(Keeper::new(running.clone(), retention, manifest, fences, keeps_slots).run(orders));
    Ok(running)
}
