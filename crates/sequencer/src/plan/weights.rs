//! Turns the lanes' reports into loads.
//!
//! A sequencer runs out of processor, packets or bytes, and the cluster's load is the highest of the
//! three. The aims are a third to a half of what an ordinary machine carries. [`relief`](super::relief)
//! deals with weaker ones.

use std::time::Duration;

use fencepost_core::Shard;

use super::LaneLoad;
use crate::Demand;

/// A lane's packets and bytes, for each commit of its rate. With 8,000 commits a second they are
/// 10,000 packets and 40 MB, which is about 28 MB on the wire.
const PACKETS_PER_COMMIT: f64 = 1.25;
const BYTES_PER_COMMIT: f64 = 5000.0;
/// A lane makes some 75 writes a second however few its commits, and part of its packets go to
/// every node however few its shards. So packets call for no lane with less than this share of the
/// rate, which is 36 commits a write.
const RATE_SHARE_MIN: f64 = 2750.0 / 8000.0;
/// Commits that are this large on average are a bulk load, which may soon be over. It gets no lane
/// at first, and only half of the hubs until it has lasted.
const BULK_COMMIT_BYTES: f64 = 64.0 * 1024.0;
const BULK_WAIT: Duration = Duration::from_secs(3);
const BULK_LASTS: Duration = Duration::from_secs(120);
/// The weight of one look in a shard's running mean.
const SMOOTHING: f64 = 0.3;

/// A number for each shard.
pub(super) type ByShard = [f64; Shard::COUNT];

/// A [`Demand`] in lanes.
#[derive(Clone, Copy, Default)]
struct Cost {
    commits: f64,
    packets: f64,
    bytes: f64,
}

impl Cost {
    fn of(demand: Demand, lane_rate: f64) -> Self {
        Self {
            commits: f64::from(demand.commits) / lane_rate,
            packets: f64::from(demand.packets) / lane_rate / PACKETS_PER_COMMIT,
            bytes: f64::from(demand.bytes) / lane_rate / BYTES_PER_COMMIT,
        }
    }

    /// Adds `other`, which counts `times` over.
    fn plus(self, other: Self, times: f64) -> Self {
        Self {
            commits: self.commits + other.commits * times,
            packets: self.packets + other.packets * times,
            bytes: self.bytes + other.bytes * times,
        }
    }

    fn load(self) -> f64 {
        self.commits.max(self.bytes).max(self.packets.min(self.commits / RATE_SHARE_MIN))
    }
}

/// What a lane is offered, in lanes.
pub(super) fn load_of(lane: &LaneLoad, lane_rate: f64) -> f64 {
    let add =
        |sum: Cost, &(_, demand): &(Shard, Demand)| sum.plus(Cost::of(demand, lane_rate), 1.0);
    lane.load.shards.iter().fold(Cost::default(), add).load()
}

pub(super) struct Weights {
    /// Each shard's running mean, of its three costs together.
    means: ByShard,
    bulk_since: Option<Duration>,
}

impl Default for Weights {
    fn default() -> Self {
        Self { means: [0.0; _], bulk_since: None }
    }
}

impl Weights {
    /// How many lanes the cluster needs. Packets and bytes are a node's limits, so they call for no
    /// more than `hubs`.
    pub fn look(
        &mut self,
        lane_rate: f64,
        lanes: &[LaneLoad],
        hubs: usize,
        strains: &ByShard,
        counts_refusals: bool,
    ) -> f64 {
        let (mut strained, mut commits) = (Cost::default(), 0.0);
        for lane in lanes {
            let share = if counts_refusals { 1.0 } else { 1.0 / lane.load.shortfall() };
            // What a full lane accepts says little about how its shards compare with others.
            let weight = if lane.load.is_full && !counts_refusals { 0.0 } else { SMOOTHING };
            for (shard, demand) in &lane.load.shards {
                let cost = Cost::default().plus(Cost::of(*demand, lane_rate), share);
                let mean = &mut self.means[shard.index()];
                *mean += (cost.commits + cost.packets + cost.bytes - *mean) * weight;
                strained = strained.plus(cost, strains[shard.index()]);
                commits += cost.commits;
            }
        }
        strained.load().min(hubs as f64).max(commits)
    }

    /// Each shard's part of the cluster's load. An idle one has a little, so that those spread too.
    pub fn shards(&self, load: f64, strains: &ByShard) -> ByShard {
        let weights: ByShard =
            std::array::from_fn(|shard| self.means[shard] * strains[shard] + 1e-6);
        let sum: f64 = weights.iter().sum();
        weights.map(|weight| weight / sum * load + 1e-9)
    }

    /// How many hubs a bulk load may have, if that is what the load is and it is still young.
    pub fn hubs_for_bulk(
        &mut self,
        now: Duration,
        lanes: &[LaneLoad],
        hubs: usize,
    ) -> Option<usize> {
        let commits: f64 = lanes.iter().map(|lane| lane.load.commits_per_s).sum();
        let bytes: f64 = lanes.iter().map(|lane| lane.load.commit_bytes_per_s).sum();
        let is_bulk = bytes > commits * BULK_COMMIT_BYTES;
        self.bulk_since = is_bulk.then(|| self.bulk_since.unwrap_or(now));
        let lasted = Some(now - self.bulk_since?).filter(|lasted| *lasted < BULK_LASTS)?;
        Some(if lasted < BULK_WAIT { 1 } else { hubs.div_ceil(2) })
    }
}
