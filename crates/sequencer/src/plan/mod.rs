//! Decides how many lanes there are, which shards each carries, and where each runs.
//!
//! A *hub* is a node that may run lanes. Loads are in lanes: 1.0 is what one lane should carry.
//!
//! - [`weights`] turns the lanes' reports into a load for each shard and for the cluster.
//! - [`capacity`] lowers the aim when many lanes' links are full below it.
//! - [`hubs`] finds the few hubs that are slower than the others. Lanes leave those.
//! - This module picks the number of lanes. It grows in few large steps, and shrinks only after
//!   minutes.
//! - [`spread`] deals the shards out, and moves few.
//!
//! A plan affects speed and cost alone. Manifests decide whether a move takes place.

mod capacity;
mod hubs;
mod spread;
mod weights;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use fencepost_core::{Lane, Shard};

use crate::Load;
use capacity::{Queues, Trial};
use hubs::Suspects;
use weights::{Aim, ByShard, Weights};

/// A load that has settled gets more lanes once it passes them by this factor, and by so much more.
const GROW_AT: f64 = 1.1;
const GROW_MARGIN: f64 = 0.15;
/// A rising load may pass them by this factor, so that it gets one large step and not many.
const GROW_RISING_AT: f64 = 1.5;
/// A load rises when it has grown by this factor in two looks.
const RISING_AT: f64 = 1.05;
/// How many looks show a trend.
const TREND_LOOKS: usize = 5;
/// A load that keeps rising is planned for as it will be in so many looks, up to this factor.
const AHEAD_LOOKS: f64 = 10.0;
const AHEAD_FACTOR_MAX: f64 = 4.0;
/// Lanes are dropped when no more than this share of them was wanted for all of the shrink delay.
const SHRINK_AT: f64 = 0.8;
/// Shards are spread again when one lane has this many times the mean, for so many looks in a row.
/// A rising load will soon move shards anyway, and needs a higher factor.
const SKEW_AT: f64 = 1.3;
const SKEW_RISING_AT: f64 = 2.0;
const SKEW_LOOKS: u32 = 5;
/// Not while that lane is this light, though.
const SKEW_LOAD_MIN: f64 = 0.4;
/// Lanes are added when many have been full in so many looks.
const FULL_LOOKS: u32 = 2;
/// Once lanes have carried a load calmly for so many looks, only a far higher one moves shards at once.
/// Any other change must be called for in so many looks: moves add work, and a fault or the backlog
/// after it is over by then.
const ESTABLISHED_LOOKS: u32 = 10;
const ESTABLISHED_PATIENCE: u32 = 40;
/// That load fades by this factor in each look, so that the evening's says nothing of the morning's.
const CALM_LOAD_KEPT: f64 = 0.995;
/// Refusals are repeated, so they show a higher load only if it is this many times the lanes.
const REFUSED_AT: f64 = 2.0;
/// When the load needs every hub, one in so many may still stay idle because it is shunned.
const HUBS_PER_SPARED: usize = 8;
/// A cluster keeps a lane for each so many nodes, up to a few, so that a rush does not begin on one
/// link. A quiet lane costs the bucket only its reads.
const NODES_PER_KEPT_LANE: usize = 64;
const KEPT_LANES_MAX: usize = 6;

/// One lane as the planner sees it.
#[derive(Clone, Debug)]
pub struct LaneLoad {
    /// The lane.
    pub lane: Lane,
    /// The address of its sequencer.
    pub node: String,
    /// How many nodes are linked to it.
    pub members: usize,
    /// What it has measured.
    pub load: Load,
}

/// A node that may run lanes.
#[derive(Clone, Debug)]
pub struct Hub {
    /// Its address.
    pub address: String,
    /// For what share of the last seconds its tasks could not run.
    pub late_share: f64,
}

impl Hub {
    fn runs_any(&self, lanes: &[LaneLoad]) -> bool {
        lanes.iter().any(|lane| lane.node == self.address)
    }
}

/// What the planner has learned. The caller keeps it for the next one, and lets it fade.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Lessons {
    /// The bytes a second, counted as in [`Demand`](crate::Demand), that have filled the hubs' links.
    pub link_bytes_per_s: Option<f64>,
    /// The hubs that have been slower than the others.
    pub shunned: Vec<String>,
}

/// One change to the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Plan {
    /// Start lanes on these nodes, then have lanes give these shards to others.
    Move {
        /// The new lanes, each with its node.
        open: Vec<(Lane, String)>,
        /// For each giver, its shards with their receivers.
        moves: BTreeMap<Lane, Vec<(Shard, Lane)>>,
    },
    /// Have a lane run on another node.
    HandOver(Lane, String),
}

/// What the planner is told to aim at.
#[derive(Clone, Copy, Debug)]
pub struct Aims {
    /// The commits a second for which one lane is planned. Its packets and bytes scale with it.
    pub lane_rate: f64,
    /// The fewest lanes, however low the load.
    pub lanes_min: usize,
    /// How long lanes stay after the load that called for them.
    pub shrink_delay: Duration,
}

/// Looks at the cluster about once a second.
#[derive(Default)]
pub struct Planner {
    /// What it has learned.
    pub lessons: Lessons,
    weights: Weights,
    queues: Queues,
    trial: Option<Trial>,
    suspects: Suspects,
    /// The hubs that have taken a shunned one's lane since shards last moved.
    second_homes: Vec<String>,
    /// The cluster's load at the last few looks since a change.
    trend: VecDeque<f64>,
    /// Since when far fewer lanes would have done, and the most that were wanted in that time.
    surplus: Option<(Duration, usize)>,
    /// In how many looks in a row the lanes have been uneven, and too few for the load.
    skewed_looks: u32,
    short_looks: u32,
    /// In how many looks many have been full, since they last fitted the load.
    full_looks: u32,
    /// The highest recent load that they have carried calmly, and in how many looks since the last
    /// move they have carried one like it.
    calm_load: f64,
    calm_looks: u32,
}

impl Planner {
    /// The next change, given every lane in order and the hubs.
    pub fn look(
        &mut self,
        now: Duration,
        aims: Aims,
        lanes: &[LaneLoad],
        hubs: &[Hub],
    ) -> Option<Plan> {
        if hubs.is_empty() {
            return None;
        }
        let count = lanes.len();
        let bulk_hubs = self.weights.hubs_for_bulk(now, lanes, hubs.len());
        // A bulk load fills any link and any processor, so it teaches nothing.
        let are_full = bulk_hubs.is_none() && self.learn_capacity(aims, lanes, hubs);
        let order = self.best_first(hubs);
        let good = &order[..order.partition_point(|hub| !self.is_shunned(hub))];
        let usable = bulk_hubs.unwrap_or(good.len().max(hubs.len() - hubs.len() / HUBS_PER_SPARED));
        let aim = self.aim(aims);
        let offered = weights::needed(lanes, aim, usable, true);
        let is_due =
            self.full_looks >= self.patience(FULL_LOOKS) || offered > count as f64 * REFUSED_AT;
        let counts_refusals = bulk_hubs.is_some() || (are_full && is_due);
        let load = weights::needed(lanes, aim, usable, counts_refusals);
        self.weights.look(lanes, counts_refusals);
        let shards = self.weights.shards(load, aim);
        if bulk_hubs.is_none() {
            self.suspects.look(hubs, lanes, &shards, &mut self.lessons.shunned);
        }
        self.note_load(lanes, load, &shards);
        if bulk_hubs.is_some() {
            self.calm_load = 0.0;
        }
        let fewest = fewest(aims, lanes, hubs.len());
        let needed = lanes_for(load).max(fewest);
        let at_once = if are_full && is_due { needed } else { fewest };
        let grown = self.growth(count, usable).max(at_once).min(Shard::COUNT);
        let shrunk = self.shrinkage(now, aims.shrink_delay, count, lanes_for(offered).max(fewest));
        let misplaced = lanes.iter().find(|lane| self.is_shunned(&lane.node));
        let idle = good.iter().find(|hub| lanes.iter().all(|lane| lane.node != **hub));
        let can_spare = count > fewest && !is_short(load, count - 1);
        let wanted = match (shrunk, misplaced, idle) {
            _ if grown > count => grown,
            (Some(shrunk), ..) => shrunk,
            // The idle hubs may all be as slow. One lane fewer frees a hub that is not.
            (_, Some(lane), _) if self.second_homes.contains(&lane.node) && can_spare => count - 1,
            (_, Some(lane), Some(idle)) => {
                self.second_homes.push(idle.clone());
                // As after a move, a burst follows.
                self.trend.clear();
                return Some(Plan::HandOver(lane.lane, idle.clone()));
            }
            // That frees a hub, unless the lane that goes is the misplaced one itself.
            (_, Some(_), None) if count > needed.max(usable) && bulk_hubs.is_none() => count - 1,
            _ if self.skewed_looks >= self.patience(SKEW_LOOKS) => count,
            _ => return spread::uncrowd(lanes, &order),
        };
        let plan = spread::spread(lanes, &shards, &order, wanted);
        self.skewed_looks = 0;
        if plan.is_some() {
            self.surplus = self.surplus.filter(|_| wanted == count);
            // A move holds commits back, and their burst would look like a rise.
            self.trend.clear();
            self.second_homes.clear();
            (self.short_looks, self.full_looks, self.calm_looks) = (0, 0, 0);
            (self.queues, self.calm_load) = (Queues::default(), 0.0);
        }
        plan
    }

    fn aim(&self, aims: Aims) -> Aim {
        Aim::new(aims.lane_rate, self.lessons.link_bytes_per_s)
    }

    fn is_shunned(&self, address: &String) -> bool {
        self.lessons.shunned.contains(address)
    }

    fn best_first(&self, hubs: &[Hub]) -> Vec<String> {
        let mut order = Vec::from_iter(hubs.iter().map(|hub| hub.address.clone()));
        order.sort_by_key(|hub| (self.is_shunned(hub), self.suspects.has(hub), hub.clone()));
        order
    }

    /// Says whether many lanes are full. Once that has lasted, it notes what their links carry.
    fn learn_capacity(&mut self, aims: Aims, lanes: &[LaneLoad], hubs: &[Hub]) -> bool {
        self.queues.look(self.aim(aims), lanes, hubs);
        let are_full = self.queues.are_many_full(lanes);
        self.full_looks = self.full_looks.saturating_add(are_full.into());
        self.trial.take_if(|_| self.queues.are_few(lanes.len()));
        let has_room = hubs.iter().any(|hub| !hub.runs_any(lanes));
        if are_full && self.full_looks >= self.patience(FULL_LOOKS) {
            let known = &mut self.lessons.link_bytes_per_s;
            if let Some(trial) = &mut self.trial
                && trial.fails(lanes)
            {
                *known = trial.before;
            } else if let Some(found) = self.queues.capacity().filter(|_| has_room) {
                self.trial.get_or_insert(Trial::new(*known, found));
                *known = Some(known.map_or(found, |known| known.min(found)));
            }
        }
        are_full
    }

    fn note_load(&mut self, lanes: &[LaneLoad], load: f64, shards: &ByShard) {
        let count = lanes.len() as f64;
        if self.trend.len() == TREND_LOOKS {
            self.trend.pop_front();
        }
        self.trend.push_back(load);
        let is_short = is_short(load, lanes.len());
        self.short_looks = if is_short { self.short_looks + 1 } else { 0 };
        if !lanes.iter().any(|lane| self.queues.is_full(lane.lane)) {
            self.full_looks = 0;
        }
        self.calm_load *= CALM_LOAD_KEPT;
        if load > self.calm_load * GROW_RISING_AT {
            self.calm_looks = 0;
        }
        if !is_short && self.queues.are_few(lanes.len()) && !self.is_rising() {
            self.calm_load = self.calm_load.max(load);
            self.calm_looks = self.calm_looks.saturating_add(1);
        }
        let skew_at = if self.is_rising() { SKEW_RISING_AT } else { SKEW_AT };
        let is_skewed = spread::busiest(lanes, shards) > SKEW_LOAD_MIN.max(skew_at * load / count);
        self.skewed_looks = if is_skewed { self.skewed_looks + 1 } else { 0 };
    }

    /// How many lanes the trend calls for, if that is enough more than `count`.
    fn growth(&self, count: usize, hubs: usize) -> usize {
        let (Some(last), Some(before)) = (self.ago(0), self.ago(1)) else { return count };
        let (load, lanes) = (last.min(before), count as f64);
        let ahead = match (self.ago(2), self.ago(4)) {
            (Some(middle), Some(first)) if self.is_rising() && middle > first * RISING_AT => {
                (last + (last - middle) / 2.0 * AHEAD_LOOKS).min(last * AHEAD_FACTOR_MAX)
            }
            _ => 0.0,
        };
        let has_settled = self.ago(2).is_some() && !self.is_rising();
        let is_short =
            load > lanes * GROW_RISING_AT || (has_settled && self.short_looks >= self.patience(2));
        // Nobody knows where a rise will end, and lanes that it does not need cost writes.
        let guessed = ahead.min(hubs.div_ceil(2) as f64);
        if is_short || (guessed >= lanes * GROW_RISING_AT && last > lanes / 2.0) {
            lanes_for(guessed.max(if has_settled { load } else { last }))
        } else {
            count
        }
    }

    /// How many lanes are enough, once far fewer than `count` have been for all of `delay`.
    fn shrinkage(
        &mut self,
        now: Duration,
        delay: Duration,
        count: usize,
        needed: usize,
    ) -> Option<usize> {
        let (since, most) = self.surplus.unwrap_or((now, 0));
        let most = most.max(needed);
        self.surplus = (most as f64 <= count as f64 * SHRINK_AT).then_some((since, most));
        self.surplus.filter(|_| now >= since + delay).map(|_| most)
    }

    /// In how many looks a small change must be called for.
    fn patience(&self, usual: u32) -> u32 {
        if self.calm_looks >= ESTABLISHED_LOOKS { ESTABLISHED_PATIENCE } else { usual }
    }

    fn is_rising(&self) -> bool {
        self.ago(0).zip(self.ago(2)).is_some_and(|(last, before)| last > before * RISING_AT)
    }

    /// The cluster's load so many looks ago.
    fn ago(&self, looks: usize) -> Option<f64> {
        self.trend.iter().rev().nth(looks).copied()
    }
}

/// The lanes that stay however low the load.
fn fewest(aims: Aims, lanes: &[LaneLoad], hubs: usize) -> usize {
    let members = lanes.iter().map(|lane| lane.members).max().unwrap_or(0);
    let kept = (members / NODES_PER_KEPT_LANE).min(KEPT_LANES_MAX).min(hubs);
    aims.lanes_min.max(kept).clamp(1, Shard::COUNT)
}

fn is_short(load: f64, lanes: usize) -> bool {
    load > lanes as f64 * GROW_AT + GROW_MARGIN
}

fn lanes_for(load: f64) -> usize {
    (load - GROW_MARGIN).ceil() as usize
}

/// Of an even number, the lower of the two in the middle.
pub(crate) fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len().checked_sub(1)? / 2).copied()
}
