//! Turns the lanes' reports into loads.
//!
//! A sequencer runs out of processor, packets or bytes, and the cluster's load is the highest of the
//! three. The aims are a third to a half of what an ordinary machine carries. A weaker one shows
//! itself by being full below them. Its shards then get a *strain*, a factor by which they count
//! for more, so that they spread and stay spread. But a lane that is full while most are not first
//! tries another hub, since that costs no further lane.

use std::{collections::BTreeMap, time::Duration};

use fencepost_core::{Lane, Shard};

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
/// A lane is strained when it has been full in so many looks, or in one more if the load was steady:
/// a pause shows in one or two. A link that is nearly full is full only now and then, so each other
/// look takes only a little off the count.
const FULL_LOOKS: f64 = 2.0;
const FULL_LOOKS_FADE: f64 = 0.25;
/// With less load than this, it is not the load that makes a lane slow.
const FULL_LOAD_MIN: f64 = 0.1;
/// A lane tries another hub at most once in this time, and the hub that it left is chosen last.
const SENT_AWAY_FOR: Duration = Duration::from_secs(600);
/// A strained lane's shards count as at least so many lanes.
const STRAINED_LOAD: f64 = 3.0;
const STRAIN_MAX: f64 = 16.0;
/// Machines get better, and a bad day should not cost writes for good.
const STRAIN_HALF_LIFE: Duration = Duration::from_secs(24 * 3600);
/// When most lanes are full with less than this many times the commits that they carried steadily,
/// the machines or the store have become slow. Moves would only add work, so there are none until
/// that has lasted.
const SLOW_RISE_MAX: f64 = 2.0;
const SLOW_LASTS: Duration = Duration::from_secs(45);
/// A load is steady when it has stayed within this factor for so many looks, with few lanes full.
const STEADY_FACTOR: f64 = 1.25;
const STEADY_LOOKS: usize = 6;

/// What one look comes to.
pub(super) struct Weighed {
    /// How many lanes the cluster needs.
    pub load: f64,
    /// Whether a lane has just proved too weak for its shards.
    pub is_strained: bool,
    /// A lane that should try an idle hub.
    pub misplaced: Option<Lane>,
    pub is_slow_everywhere: bool,
}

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

pub(super) struct Weights {
    /// Each shard's running mean, of its three costs together.
    means: [f64; Shard::COUNT],
    strains: [f64; Shard::COUNT],
    full_looks: BTreeMap<Lane, f64>,
    /// The lanes that were sent to another hub of late, with when and from where.
    sent_away: BTreeMap<Lane, (Duration, String)>,
    bulk_since: Option<Duration>,
    /// The cluster's load at the last looks in which few lanes were full.
    calm: Vec<Cost>,
    calm_at: Duration,
}

impl Default for Weights {
    fn default() -> Self {
        Self {
            means: [0.0; _],
            strains: [1.0; _],
            full_looks: BTreeMap::new(),
            sent_away: BTreeMap::new(),
            bulk_since: None,
            calm: Vec::new(),
            calm_at: Duration::ZERO,
        }
    }
}

impl Weights {
    pub fn look(&mut self, now: Duration, rate: f64, lanes: &[LaneLoad], hubs: usize) -> Weighed {
        let mut offered = Cost::default();
        for (shard, demand) in lanes.iter().flat_map(|lane| &lane.load.shards) {
            let (cost, mean) = (Cost::of(*demand, rate), &mut self.means[shard.index()]);
            *mean += (cost.commits + cost.packets + cost.bytes - *mean) * SMOOTHING;
            offered = offered.plus(cost, 1.0);
        }
        let hubs_max = self.hubs_for_bulk(now, lanes, hubs);
        let full = self.count_full(lanes);
        self.note_calm(now, full * 4 <= lanes.len(), offered);
        let steady = self.steady(now);
        let slow = steady
            .filter(|was| full * 2 > lanes.len() && offered.commits < was.commits * SLOW_RISE_MAX);
        let patience = FULL_LOOKS + if steady.is_some() { 1.0 } else { 0.0 };
        let may_relieve = slow.is_none() && hubs_max.is_none() && lanes.len() < hubs;
        let needy = Vec::from_iter(
            lanes.iter().filter(|lane| may_relieve && self.is_needy(lane, rate, patience)),
        );
        let is_hub_to_blame = steady.is_some() && full * 4 <= lanes.len();
        let misplaced = self.first_to_send_away(now, &needy).filter(|_| is_hub_to_blame);
        let mut is_strained = false;
        for lane in needy.into_iter().filter(|_| misplaced.is_none()) {
            is_strained |= self.strain(lane, rate);
        }
        // Refusals are repeated, so slow lanes seem to be offered more than before.
        let load = slow.unwrap_or(offered).load() * self.mean_strain(lanes, rate);
        // Packets and bytes are a node's limits, so a second lane on a node does not help them.
        let load = load.min(hubs_max.unwrap_or(hubs) as f64).max(slow.unwrap_or(offered).commits);
        Weighed { load, is_strained, misplaced, is_slow_everywhere: slow.is_some() }
    }

    /// Each shard's part of the cluster's load. An idle one has a little, so that those spread too.
    pub fn shards(&self, load: f64) -> [f64; Shard::COUNT] {
        let weights: [f64; Shard::COUNT] =
            std::array::from_fn(|shard| self.means[shard] * self.strains[shard] + 1e-6);
        let sum: f64 = weights.iter().sum();
        weights.map(|weight| weight / sum * load + 1e-9)
    }

    /// Each shard's strain, in percent.
    pub fn strains(&self) -> Vec<u16> {
        self.strains.iter().map(|strain| (strain * 100.0) as u16).collect()
    }

    /// Takes strains from `age` ago. A shard that they leave out has none.
    pub fn set_strains(&mut self, percents: &[u16], age: Duration) {
        let faded = 0.5_f64.powf(age.div_duration_f64(STRAIN_HALF_LIFE));
        let strain = |percent: &u16| (f64::from(*percent) / 100.0 * faded).clamp(1.0, STRAIN_MAX);
        self.strains = std::array::from_fn(|shard| percents.get(shard).map_or(1.0, strain));
    }

    /// Notes that a lane leaves its hub, and gives it a fresh start.
    pub fn send_away(&mut self, now: Duration, lane: &LaneLoad) {
        self.sent_away.insert(lane.lane, (now, lane.node.clone()));
        self.full_looks.remove(&lane.lane);
    }

    /// The hubs, with those last that a full lane has left.
    pub fn best_first(&self, hubs: &[String]) -> Vec<String> {
        let mut hubs = hubs.to_vec();
        hubs.sort_by_key(|hub| (self.sent_away.values().any(|(_, left)| left == hub), hub.clone()));
        hubs
    }

    /// Lanes that were full get a fresh start with their new shards.
    pub fn lanes_changed(&mut self) {
        self.full_looks.clear();
        self.calm.clear();
    }

    /// How many hubs a bulk load may have, if that is what the load is and it is still young.
    fn hubs_for_bulk(&mut self, now: Duration, lanes: &[LaneLoad], hubs: usize) -> Option<usize> {
        let commits: f64 = lanes.iter().map(|lane| lane.load.commits_per_s).sum();
        let bytes: f64 = lanes.iter().map(|lane| lane.load.commit_bytes_per_s).sum();
        let is_bulk = bytes > commits * BULK_COMMIT_BYTES;
        self.bulk_since = is_bulk.then(|| self.bulk_since.unwrap_or(now));
        let lasted = Some(now - self.bulk_since?).filter(|lasted| *lasted < BULK_LASTS)?;
        Some(if lasted < BULK_WAIT { 1 } else { hubs.div_ceil(2) })
    }

    /// How many lanes have been full of late.
    fn count_full(&mut self, lanes: &[LaneLoad]) -> usize {
        let count = |lane: &LaneLoad| {
            let looks = self.full_looks.get(&lane.lane).copied().unwrap_or(0.0);
            let looks = if lane.load.is_full { looks + 1.0 } else { looks - FULL_LOOKS_FADE };
            (lane.lane, looks.clamp(0.0, FULL_LOOKS + 1.0))
        };
        self.full_looks = lanes.iter().map(count).collect();
        self.full_looks.values().filter(|looks| **looks > 0.0).count()
    }

    fn note_calm(&mut self, now: Duration, is_calm: bool, offered: Cost) {
        if is_calm {
            self.calm.insert(0, offered);
            self.calm.truncate(STEADY_LOOKS);
            self.calm_at = now;
        }
    }

    /// The load that these lanes have carried steadily, unless that is long ago.
    fn steady(&self, now: Duration) -> Option<Cost> {
        let least = self.calm.iter().copied().min_by(|a, b| a.commits.total_cmp(&b.commits))?;
        let is_level = self.calm.iter().all(|cost| cost.commits <= least.commits * STEADY_FACTOR);
        (self.calm.len() == STEADY_LOOKS && is_level && now < self.calm_at + SLOW_LASTS)
            .then_some(least)
    }

    fn is_needy(&self, lane: &LaneLoad, rate: f64, patience: f64) -> bool {
        lane.load.is_full
            && self.full_looks[&lane.lane] >= patience
            && Self::cost(lane, rate, |_| 1.0).load() >= FULL_LOAD_MIN
    }

    /// The first lane never goes: the planner would go with it, and forget that it has tried.
    fn first_to_send_away(&mut self, now: Duration, needy: &[&LaneLoad]) -> Option<Lane> {
        self.sent_away.retain(|_, (at, _)| now < *at + SENT_AWAY_FOR);
        let is_new = |lane: &Lane| *lane != Lane::FIRST && !self.sent_away.contains_key(lane);
        needy.iter().map(|lane| lane.lane).find(is_new)
    }

    /// Has a full lane's shards count for more, and says whether moving some could help it.
    fn strain(&mut self, lane: &LaneLoad, rate: f64) -> bool {
        let load = Self::cost(lane, rate, |_| 1.0).load();
        if lane.load.shards.len() == 1 {
            return false;
        }
        for (shard, _) in &lane.load.shards {
            let strain = &mut self.strains[shard.index()];
            *strain = strain.max(STRAINED_LOAD / load).min(STRAIN_MAX);
        }
        true
    }

    fn mean_strain(&self, lanes: &[LaneLoad], rate: f64) -> f64 {
        let sum = |times: &dyn Fn(Shard) -> f64| -> f64 {
            lanes.iter().map(|lane| Self::cost(lane, rate, times).load()).sum::<f64>() + 1e-9
        };
        sum(&|shard| self.strains[shard.index()]) / sum(&|_| 1.0)
    }

    fn cost(lane: &LaneLoad, rate: f64, times: impl Fn(Shard) -> f64) -> Cost {
        let add = |sum: Cost, &(shard, demand)| sum.plus(Cost::of(demand, rate), times(shard));
        lane.load.shards.iter().fold(Cost::default(), add)
    }
}
