//! Rebuilds a sequencer from a lane that was just taken.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use fencepost_core::{Error, Head, Result, Shard, Tenure, VolumeCommit, VolumeName};
use fencepost_history::{History, Reach, ShardHistory};
use fencepost_log::Taken;
use fencepost_sequencer::Sequencer;
use fencepost_wire::lease::LEASE_WAIT;
use futures::future::{join_all, try_join};

use super::{Retention, Running, compactor::Compactor, doubts::close_if_in_doubt};
use crate::env::Env;

/// The lane's damaged shards, each with those of its commits that only slots hold.
pub type DamagedShards = BTreeMap<Shard, Vec<VolumeCommit>>;

/// A shard with the heads in its segments, or why they could not be read.
#[derive(Clone)]
pub struct Arrival {
    pub shard: Shard,
    pub moves: u32,
    pub history: Arc<ShardHistory>,
    catalog: Result<Vec<(VolumeName, Head)>>,
    /// The commits in its quarantine, each with the key of its object.
    quarantined: Vec<(String, VolumeCommit)>,
}

impl Arrival {
    pub async fn load(env: &Env, shard: Shard, moves: u32, history: Arc<ShardHistory>) -> Self {
        let loaded = try_join(env.history.catalog(&history), env.history.quarantined(&history));
        let (catalog, quarantined) = match loaded.await {
            Ok((catalog, quarantined)) => (Ok(catalog), quarantined),
            Err(error) => (Err(error), Vec::new()),
        };
        Self { shard, moves, history, catalog, quarantined }
    }

    pub async fn load_all(env: &Env, claims: Vec<(Shard, u32, &Arc<ShardHistory>)>) -> Vec<Self> {
        let load = |(shard, moves, history): (_, _, &Arc<ShardHistory>)| {
            Self::load(env, shard, moves, history.clone())
        };
        join_all(Vec::from_iter(claims.into_iter().map(load))).await
    }

    /// The same, with those of `early` that still match their claims.
    pub async fn load_rest(
        env: &Env,
        mut claims: Vec<(Shard, u32, &Arc<ShardHistory>)>,
        mut early: Vec<Self>,
    ) -> Vec<Self> {
        early.retain(|arrival| {
            let claim = claims.iter().position(|claim| arrival.is_of(*claim));
            claim.filter(|_| arrival.catalog.is_ok()).map(|claim| claims.remove(claim)).is_some()
        });
        early.extend(Self::load_all(env, claims).await);
        early
    }

    /// Why the heads are missing, unless that is damage.
    pub fn unread(&self) -> Option<Error> {
        self.catalog.as_ref().err().filter(|error| !matches!(error, Error::Damaged { .. })).cloned()
    }

    fn is_of(&self, claim: (Shard, u32, &Arc<ShardHistory>)) -> bool {
        (self.shard, self.moves, &self.history) == claim
    }

    /// How far its volumes have come, unless damage hides that.
    pub fn reach(&self) -> Option<(Shard, Reach)> {
        Some((self.shard, Reach::of(self.catalog.as_ref().ok()?, &self.quarantined)))
    }

    /// Has the sequencer carry the shard, with what it can replay of the quarantine.
    pub fn join(self, sequencer: &mut Sequencer, epoch: u32, damaged: &mut DamagedShards) {
        let Self { shard, moves, history, catalog, quarantined } = self;
        let hidden = catalog.as_ref().err().cloned();
        sequencer.carry(shard, Tenure { moves, epoch }, history, catalog);
        let mut replays =
            quarantined.into_iter().map(|(key, commit)| replay(sequencer, &commit, || key));
        if let Some(damage) = hidden.or_else(|| replays.find_map(Result::err)) {
            sequencer.condemn(shard, damage);
            damaged.insert(shard, Vec::new());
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
    sequencer.set_least_window(env.config.tuning.link_window_bytes);
    sequencer.set_put_budget(env.config.lane_puts);
    sequencer.set_fan_out(env.config.tuning.fan_out);
    let (mut damaged, mut inherited) = (DamagedShards::new(), BTreeMap::new());
    let arrivals = Arrival::load_rest(&env, manifest.held().collect(), early).await;
    let unread = Vec::from_iter(arrivals.iter().filter(|it| it.unread().is_some()).cloned());
    for arrival in arrivals {
        inherited.extend(arrival.reach());
        arrival.join(&mut sequencer, epoch.number, &mut damaged);
    }
    // Their volumes wait, as for a lane that is away, and the other shards are served.
    unread.iter().for_each(|arrival| sequencer.close(arrival.shard));
    for (slot, commit) in commits {
        let shard = commit.0.shard();
        manifest.check_carries(shard, slot)?;
        inherited.entry(shard).and_modify(|reach| reach.add(&commit));
        if !damaged.contains_key(&shard)
            && let Err(damage) = replay(&mut sequencer, &commit, || slot.key(lane))
        {
            sequencer.condemn(shard, damage);
            damaged.insert(shard, Vec::new());
        }
        if let Some(unrecovered) = damaged.get_mut(&shard) {
            unrecovered.push(commit);
        }
    }
    let inherited = Vec::from_iter(inherited);
    close_if_in_doubt(&mut sequencer, &inherited, &manifest);
    let speaks_at = leases_began_before.map_or(Duration::ZERO, |at| at + LEASE_WAIT);
    let handed_over = leases_began_before.is_none();
    tracing::info!(%lane, epoch = epoch.number, recovered, handed_over, "took the lane");
    let (running, orders) = Running::start(env, &manifest, sequencer, speaks_at);
    let mut compactor =
        Compactor::new(running.clone(), retention, manifest, fences, damaged, orders);
    compactor.inherit(inherited);
    compactor.await_unread(unread);
    running.spawn(compactor.run());
    Ok(running)
}
