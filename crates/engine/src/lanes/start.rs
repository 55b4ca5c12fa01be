//! Rebuilds a sequencer from a lane that was just taken.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use fencepost_core::{Error, Head, Result, Shard, Tenure, VolumeCommit, VolumeName};
use fencepost_history::{History, ShardHistory};
use fencepost_log::Taken;
use fencepost_sequencer::{LEASE, Sequencer};
use futures::future::{try_join, try_join_all};

use super::{Retention, Running, keeper::Keeper};
use crate::config::Env;

/// A successor waits this much longer than a lease, for clocks that run at different rates.
const LEASE_MARGIN: f64 = 1.1;

/// The lane's damaged shards, each with those of its commits that only slots hold.
pub type DamagedShards = BTreeMap<Shard, Vec<VolumeCommit>>;

/// A shard with the heads in its segments, or the damage that hides them.
pub struct Arrival {
    pub shard: Shard,
    pub moves: u32,
    pub history: Arc<ShardHistory>,
    catalog: Result<Vec<(VolumeName, Head)>>,
    /// The commits in its quarantine, each with the key of its object.
    quarantined: Vec<(String, VolumeCommit)>,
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
            let loaded = try_join(env.history.catalog(&history), env.history.quarantined(&history));
            let (catalog, quarantined) = match loaded.await {
                Ok((catalog, quarantined)) => (Ok(catalog), quarantined),
                Err(damage @ Error::Damaged { .. }) => (Err(damage), Vec::new()),
                Err(error) => return Err(error),
            };
            Ok(Self { shard, moves, history, catalog, quarantined })
        }))
        .await
    }

    /// The same, with those of `early` that still match their claims.
    pub async fn load_rest(
        env: &Env,
        mut claims: Vec<(Shard, u32, &Arc<ShardHistory>)>,
        mut early: Vec<Self>,
    ) -> Result<Vec<Self>> {
        early.retain(|arrival| {
            let claim = claims.iter().position(|claim| arrival.is_of(*claim));
            claim.filter(|_| arrival.catalog.is_ok()).map(|claim| claims.remove(claim)).is_some()
        });
        early.extend(Self::load_all(env, claims).await?);
        Ok(early)
    }

    fn is_of(&self, claim: (Shard, u32, &Arc<ShardHistory>)) -> bool {
        (self.shard, self.moves, &self.history) == claim
    }

    /// Has the sequencer carry the shard, with what it can replay of the quarantine.
    pub fn join(self, sequencer: &mut Sequencer, epoch: u32, damaged: &mut DamagedShards) {
        let Self { shard, moves, history, catalog, quarantined } = self;
        let hidden = catalog.as_ref().err().cloned();
        sequencer.carry(shard, Tenure { moves, epoch }, history, catalog);
        let mut replays =
            quarantined.into_iter().map(|(key, commit)| replay(sequencer, &commit, || key));
        if let Some(damage) = hidden.or_else(|| replays.find_map(Result::err)) {
            condemn(sequencer, shard, damage, damaged);
        }
    }
}

/// Gives the sequencer a durable commit that was found in the object `key`.
fn replay(
    sequencer: &mut Sequencer,
    (volume, commit): &VolumeCommit,
    key: impl FnOnce() -> String,
) -> Result<()> {
    History::check_flushable(volume, commit)?;
    if sequencer.recover((volume.clone(), commit.clone())) {
        return Ok(());
    }
    let reason = format!("LSN {} of {volume} does not follow the commit before it", commit.lsn());
    Err(Error::damaged(key(), reason))
}

fn condemn(sequencer: &mut Sequencer, shard: Shard, damage: Error, damaged: &mut DamagedShards) {
    tracing::error!(%shard, "a shard's volumes cannot be served: {damage}");
    sequencer.condemn(shard, damage);
    damaged.insert(shard, Vec::new());
}

/// `early` are shards that were loaded before the lane was taken, and may be out of date.
pub async fn start(
    env: Arc<Env>,
    retention: Arc<Retention>,
    taken: Taken,
    early: Vec<Arrival>,
) -> Result<Arc<Running>> {
    let Taken { manifest, commits, fences, leases_began_before } = taken;
    let (lane, epoch, recovered) = (manifest.lane, manifest.epoch, commits.len());
    let mut sequencer = Sequencer::default();
    sequencer.shrink_windows(env.config.tuning.link_window_bytes);
    if leases_began_before.is_some() && !env.detector.hesitation(lane).is_zero() {
        sequencer.start_slowly();
    }
    sequencer.set_fan_out(env.config.tuning.fan_out);
    let mut damaged = DamagedShards::new();
    for arrival in Arrival::load_rest(&env, manifest.held().collect(), early).await? {
        arrival.join(&mut sequencer, epoch.number, &mut damaged);
    }
    for (slot, commit) in commits {
        let shard = commit.0.shard();
        if manifest.shards.get(&shard).is_none_or(|claim| claim.lane != lane) {
            let reason = format!("it has a commit of shard {shard}, which the lane does not carry");
            return Err(Error::damaged(slot.key(lane), reason));
        }
        if !damaged.contains_key(&shard)
            && let Err(damage) = replay(&mut sequencer, &commit, || slot.key(lane))
        {
            condemn(&mut sequencer, shard, damage, &mut damaged);
        }
        if let Some(unrecovered) = damaged.get_mut(&shard) {
            unrecovered.push(commit);
        }
    }
    let speaks_at =
        leases_began_before.map_or(Duration::ZERO, |at| at + LEASE.mul_f64(LEASE_MARGIN));
    let handed_over = leases_began_before.is_none();
    tracing::info!(%lane, epoch = epoch.number, recovered, handed_over, "took the lane");
    let (running, orders) = Running::start(env, &manifest, sequencer, speaks_at);
    running.spawn(Keeper::new(running.clone(), retention, manifest, fences, damaged).run(orders));
    Ok(running)
}
