//! Decides how many lanes there are, which shards each carries, and where each runs.
//!
//! A *hub* is a node that may run lanes. Loads are in lanes: 1.0 is what one lane should carry.
//!
//! - [`weights`] turns the lanes' reports into a load for each shard and for the cluster.
//! - [`hubs`] finds the few hubs that are slower than the others. Lanes leave those.
//! - [`count`] picks the number of lanes.
//! - [`spread`] deals the shards out, and moves few.
//! - [`zones`] keeps the lanes in different zones.
//!
//! A plan affects speed and cost alone. Manifests decide whether a move takes place.

mod count;
mod hubs;
mod spread;
mod weights;
mod zones;

use std::collections::BTreeMap;
use std::time::Duration;

use fencepost_core::{Lane, Shard};
use fencepost_wire::Zone;

use crate::Load;
use count::{LaneCount, is_short, lanes_for};
use hubs::Suspects;
use weights::{Aim, Weights};
use zones::{Balance, Zones};

/// Shards are spread again when one lane has this many times the mean, for so many looks in a row.
/// A rising load will soon move shards anyway, and needs a higher factor.
const SKEW_AT: f64 = 1.3;
const SKEW_RISING_AT: f64 = 2.0;
const SKEW_LOOKS: u32 = 5;
/// Not while that lane is this light, though.
const SKEW_LOAD_MIN: f64 = 0.4;
/// A lane that rations is full if it is offered this many times what it accepts.
const FULL_AT: f64 = 1.1;
/// Up to one full lane in so many more likely has a slow hub than too much load.
const FEW_LANES: usize = 4;
/// If lanes are full with this many times less than their aim, it is not their load that fills them.
const RELIEF_MAX: f64 = 8.0;
/// Nor do more lanes help while most hubs are late for this share of the time.
const LATE_SHARE: f64 = 0.25;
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

impl LaneLoad {
    fn refuses(&self) -> bool {
        self.load.is_full && self.load.shortfall() > FULL_AT
    }
}

/// A node that may run lanes.
#[derive(Clone, Debug)]
pub struct Hub {
    /// Its address.
    pub address: String,
    /// Its zone.
    pub zone: Zone,
    /// For what share of the last seconds its tasks could not run.
    pub late_share: f64,
}

impl Hub {
    fn runs_any(&self, lanes: &[LaneLoad]) -> bool {
        lanes.iter().any(|lane| lane.node == self.address)
    }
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
    /// Have lanes run on other nodes.
    HandOver(BTreeMap<Lane, String>),
}

/// What the planner is told to aim at.
#[derive(Clone, Copy, Debug)]
pub struct Aims {
    /// The commits a second for which one lane is planned. Its packets and bytes scale with it.
    pub lane_rate: f64,
    /// What a hub's link carries, if the operator has said so.
    pub hub_bytes_per_s: Option<f64>,
    /// The fewest lanes, however low the load.
    pub lanes_min: usize,
    /// How long lanes stay after the load that called for them.
    pub shrink_delay: Duration,
}

/// Looks at the cluster about once a second.
#[derive(Default)]
pub struct Planner {
    /// The hubs that have been slower than the others. The caller keeps them for the next planner.
    pub shunned: Vec<String>,
    weights: Weights,
    count: LaneCount,
    /// The lanes that a load was given because fewer were full, for each that its aims call for. They
    /// would otherwise look needless once they had helped. It adds none, as a fault may have been the cause.
    relief_per_load: f64,
    suspects: Suspects,
    balance: Balance,
    /// The hubs that have taken a shunned one's lane since shards last moved.
    second_homes: Vec<String>,
    /// In how many looks in a row the lanes have been uneven, or too many for the good hubs.
    uneven_looks: u32,
    has_looked: bool,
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
        let order = self.best_first(hubs);
        let good = &order[..order.partition_point(|hub| !self.is_shunned(hub))];
        let usable = good.len().max(hubs.len() - hubs.len() / HUBS_PER_SPARED);
        let aim = Aim::new(aims.lane_rate, aims.hub_bytes_per_s);
        let offered = weights::needed(lanes, aim, usable, true);
        let relief = relief(lanes, hubs)
            .map(|lanes| lanes.min(usable as f64).clamp(offered, offered * RELIEF_MAX));
        let counts_refusals = relief.is_some() && offered > count as f64 * REFUSED_AT;
        let load = weights::needed(lanes, aim, usable, counts_refusals);
        self.weights.look(lanes, relief.is_some());
        let shards = self.weights.shards(load, aim);
        self.suspects.look(hubs, lanes, &shards, &mut self.shunned);
        // Lanes that are far too few for their load say nothing of what a hub carries.
        let needed = relief.filter(|_| !counts_refusals).unwrap_or(load);
        // A bulk load may be over at any time, so it at most doubles its lanes.
        let needed = needed.max(self.weights.bulk(aim).min(usable.min(2 * count) as f64));
        let fewest = fewest(aims, lanes, hubs.len());
        if !std::mem::replace(&mut self.has_looked, true) && count > fewest {
            self.count = LaneCount::inherited(count);
        }
        self.count.look(count, load, needed);
        let can_spare = |load| count > fewest && !is_short(load, count - 1);
        let grown = self.count.growth(count, usable).unwrap_or(0).clamp(fewest, Shard::COUNT);
        let enough = lanes_for(needed.max(offered)).max(fewest);
        let kept = enough.max(lanes_for(load * self.relief_per_load).min(usable));
        let shrunk = self.count.shrinkage(now, aims.shrink_delay, count, kept);
        let misplaced = Vec::from_iter(lanes.iter().filter(|lane| self.is_shunned(&lane.node)));
        let lacks_hubs = !misplaced.is_empty() && count > enough.max(usable);
        let skew_at = if self.count.is_rising() { SKEW_RISING_AT } else { SKEW_AT };
        let is_skewed =
            spread::busiest(lanes, &shards) > SKEW_LOAD_MIN.max(skew_at * load / count as f64);
        self.uneven_looks = if is_skewed || lacks_hubs { self.uneven_looks + 1 } else { 0 };
        let zones = Zones::of(hubs);
        let placing = spread::Placing { hubs: &order, shunned: &self.shunned, zones: &zones };
        let (homes, evened) = (placing.better_homes(lanes), self.balance.look(&zones, lanes, good));
        let homes = if homes.is_empty() { evened } else { homes };
        let has_moved_in_vain = misplaced.iter().any(|lane| self.second_homes.contains(&lane.node));
        // A hand-over is quick, where a slow hub takes many seconds to give shards away. One that has
        // been tried holds nothing up.
        let is_untried = |home: &String| !self.second_homes.contains(home);
        let can_flee = !has_moved_in_vain
            && misplaced
                .iter()
                .any(|it| it.load.is_full && homes.get(&it.lane).is_some_and(is_untried));
        let wanted = match shrunk {
            // A move costs CPU, and only a hub without a lane may have any to give.
            None if are_most_late(hubs) && count >= grown.min(usable).max(fewest) => return None,
            _ if grown > count && !can_flee => grown,
            Some(shrunk) => shrunk,
            // The idle hubs may all be as slow, so the other lanes take its shards.
            _ if has_moved_in_vain && can_spare(load) => count - 1,
            _ if !homes.is_empty() => {
                let second_homes = misplaced.iter().filter_map(|lane| homes.get(&lane.lane));
                self.second_homes.extend(second_homes.cloned());
                self.count.forget_trend();
                return Some(Plan::HandOver(homes));
            }
            _ if misplaced.iter().any(|lane| lane.load.is_full) && can_spare(needed) => count - 1,
            _ if self.uneven_looks < self.count.patience(SKEW_LOOKS) => return None,
            _ => count - usize::from(lacks_hubs),
        };
        // The last lanes are dropped, so those on shunned hubs come last, and full ones after those.
        let mut lanes = lanes.to_vec();
        lanes.sort_by_key(|it| {
            (it.lane != Lane::FIRST && self.is_shunned(&it.node)).then_some(it.load.is_full)
        });
        let plan = spread::spread(&lanes, &shards, &placing, wanted);
        self.uneven_looks = 0;
        if plan.is_some() {
            self.count.shards_moved(wanted == count);
            self.second_homes.clear();
            if wanted > count.max(fewest) && relief.is_some() && !counts_refusals {
                self.relief_per_load = (wanted as f64 / load).min(RELIEF_MAX);
            } else if shrunk.is_some_and(|lanes| lanes <= enough) {
                self.relief_per_load = 0.0;
            }
        }
        plan
    }

    fn is_shunned(&self, address: &String) -> bool {
        self.shunned.contains(address)
    }

    fn best_first(&self, hubs: &[Hub]) -> Vec<String> {
        let mut order = Vec::from_iter(hubs);
        order.sort_by_key(|Hub { address, late_share, .. }| {
            let late_percent = (late_share * 100.0).round() as u8;
            (self.is_shunned(address), self.suspects.has(address), late_percent, address)
        });
        order.into_iter().map(|hub| hub.address.clone()).collect()
    }
}

/// If many lanes are full, how many would leave those half full.
fn relief(lanes: &[LaneLoad], hubs: &[Hub]) -> Option<f64> {
    // Clients hold their starts back for seconds before any is refused, and a second lane costs little.
    let is_short = |lane: &&LaneLoad| lane.refuses() || (lane.load.is_full && lanes.len() == 1);
    let refusing = lanes.iter().filter(is_short);
    let full = Vec::from_iter(refusing.map(|lane| lane.load.shortfall()));
    let wanted = 2.0 * full.iter().sum::<f64>() + (lanes.len() - full.len()) as f64;
    (full.len() * FEW_LANES > lanes.len() && !are_most_late(hubs)).then_some(wanted)
}

fn are_most_late(hubs: &[Hub]) -> bool {
    median(hubs.iter().map(|hub| hub.late_share)) >= Some(LATE_SHARE)
}

/// The lanes that stay however low the load.
fn fewest(aims: Aims, lanes: &[LaneLoad], hubs: usize) -> usize {
    let members = lanes.iter().map(|lane| lane.members).max().unwrap_or(0);
    let kept = (members / NODES_PER_KEPT_LANE).min(KEPT_LANES_MAX).min(hubs);
    aims.lanes_min.max(kept).clamp(1, Shard::COUNT)
}

/// Of an even number, the lower of the two in the middle.
pub(crate) fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len().checked_sub(1)? / 2).copied()
}
