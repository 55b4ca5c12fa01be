//! Decides how many lanes there are, which shards each carries, and where each runs.
//!
//! A *hub* is a node that may run lanes. Loads are in lanes: 1.0 is what one lane should carry.
//!
//! - [`weights`] turns the lanes' reports into a load for each shard and for the cluster.
//! - [`relief`] deals with lanes that are full although their load is under the aim.
//! - This module picks the number of lanes. It grows in few large steps, and shrinks only after
//!   minutes.
//! - [`spread`] deals the shards out, and moves few.
//!
//! A plan affects speed and cost alone. Manifests decide whether a move takes place.

mod relief;
mod spread;
mod weights;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use fencepost_core::{Lane, Shard};

use crate::Load;
use relief::{Relief, Verdict};
use weights::Weights;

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
/// Shards are spread again when one lane has this many times both its aim and the mean, for so
/// many looks in a row.
const SKEW_AT: f64 = 1.3;
const SKEW_LOOKS: u32 = 5;
/// Once lanes have been left alone under load for so many looks, a small change must be called for
/// in as many. The backlog after a fault is over by then.
const ESTABLISHED_LOOKS: u32 = 15;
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
    weights: Weights,
    relief: Relief,
    /// The cluster's load at the last few looks since a change.
    trend: VecDeque<f64>,
    /// Since when far fewer lanes would have done, and the most that were wanted in that time.
    surplus: Option<(Duration, usize)>,
    skewed_looks: u32,
    /// In how many looks in a row the load has passed the lanes.
    short_looks: u32,
    /// In how many looks since the last move it has nearly filled them, and not risen.
    fitting_looks: u32,
}

impl Planner {
    /// The next change, given every lane in order and the hubs.
    pub fn look(
        &mut self,
        now: Duration,
        aims: Aims,
        lanes: &[LaneLoad],
        hubs: &[String],
    ) -> Option<Plan> {
        if hubs.is_empty() {
            return None;
        }
        let (count, bulk_hubs) = (lanes.len(), self.weights.hubs_for_bulk(now, lanes, hubs.len()));
        let verdict = match bulk_hubs {
            Some(_) => Verdict::Short,
            None => self.relief.look(now, aims.lane_rate, lanes, count < hubs.len()),
        };
        let (strains, usable) = (&self.relief.strains, bulk_hubs.unwrap_or(hubs.len()));
        let counts_refusals = matches!(verdict, Verdict::Short | Verdict::Strained);
        let load = self.weights.look(aims.lane_rate, lanes, usable, strains, counts_refusals);
        let shards = self.weights.shards(load, strains);
        if self.trend.len() == TREND_LOOKS {
            self.trend.pop_front();
        }
        self.trend.push_back(load);
        let is_short = load > count as f64 * GROW_AT + GROW_MARGIN;
        self.short_looks = if is_short { self.short_looks + 1 } else { 0 };
        let fits = !is_short && !self.is_rising() && load > count as f64 * SHRINK_AT;
        self.fitting_looks = self.fitting_looks.saturating_add(fits.into());
        let fewest = fewest(aims, lanes, hubs.len());
        let needed = lanes_for(load).max(fewest);
        let relieved = if verdict == Verdict::Strained { needed.max(count + 1) } else { fewest };
        let grown = self.growth(count, hubs.len()).max(relieved).min(Shard::COUNT);
        let shrunk = self.shrinkage(now, aims.shrink_delay, count, needed);
        let is_skewed = spread::busiest(lanes, &shards) > SKEW_AT * (load / count as f64).max(1.0);
        self.skewed_looks = if is_skewed && !self.is_rising() { self.skewed_looks + 1 } else { 0 };
        let hubs = &self.relief.best_first(hubs);
        let wanted = match (verdict, shrunk) {
            (Verdict::Hold, _) if count >= fewest => return None,
            _ if grown > count => grown,
            (Verdict::SendAway(lane), _) => return self.send_away(now, lane, lanes, hubs),
            (_, Some(shrunk)) => shrunk,
            _ if self.skewed_looks >= self.patience(SKEW_LOOKS) => count,
            _ => return spread::uncrowd(lanes, hubs),
        };
        let plan = spread::spread(lanes, &shards, hubs, wanted);
        self.skewed_looks = 0;
        if plan.is_some() {
            self.surplus = self.surplus.filter(|_| wanted == count);
            // A move holds commits back, and their burst would look like a rise.
            self.trend.clear();
            (self.short_looks, self.fitting_looks) = (0, 0);
            self.relief.lanes_changed();
        }
        plan
    }

    /// By shard, how many times over its load counts since its lane was full, in percent.
    pub fn strains(&self) -> Vec<u16> {
        self.relief.strains.iter().map(|strain| (strain * 100.0) as u16).collect()
    }

    /// Takes [`Planner::strains`] as they were `age` ago, and lets them fade by that.
    pub fn set_strains(&mut self, percents: &[u16], age: Duration) {
        self.relief.set_strains(percents, age);
    }

    fn send_away(
        &mut self,
        now: Duration,
        lane: Lane,
        lanes: &[LaneLoad],
        hubs: &[String],
    ) -> Option<Plan> {
        let idle = hubs.iter().find(|hub| lanes.iter().all(|lane| lane.node != **hub))?;
        self.relief.send_away(now, lanes.iter().find(|known| known.lane == lane)?);
        // As after a move, a burst follows.
        self.trend.clear();
        Some(Plan::HandOver(lane, idle.clone()))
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
        if self.fitting_looks >= ESTABLISHED_LOOKS { ESTABLISHED_LOOKS } else { usual }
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

fn lanes_for(load: f64) -> usize {
    (load - GROW_MARGIN).ceil() as usize
}
