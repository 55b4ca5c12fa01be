//! Decides how many lanes there are, which shards each carries, and where each runs.
//!
//! A plan affects speed and cost alone. Manifests decide whether a move takes place.

use std::collections::BTreeMap;

use fencepost_core::{Lane, Shard};

/// Lanes are added when their mean load passes their aim by this factor.
const GROW_AT: f64 = 1.25;
/// Lanes are dropped when, with one fewer, their mean load would be under this share of the aim.
const SHRINK_AT: f64 = 0.8;
/// Shards are spread again when one lane has this many times both the aim and the mean.
const SKEW_AT: f64 = 1.6;
/// How many looks in a row must agree before lanes are added. Moving pauses a shard briefly.
const GROW_LOOKS: u32 = 2;
/// The same when only bytes or rationing call for them, as in a bulk load that may soon be over.
const HEAVY_LOOKS: u32 = 5;
/// The same for changes that only save money or even things out.
const SETTLE_LOOKS: u32 = 12;
/// A lane that rations is taken to be this many times as busy.
const RATIONING_FACTOR: f64 = 4.0;
/// Rationing alone calls for no more lanes than this. If so many do not end it, the whole cluster is
/// slow, and each further lane would only cost every node a link.
const RATIONING_LANES_MAX: f64 = 6.0;
/// No lane is dropped for this many looks after one rationed: the load that they show is low
/// for as long as the cluster is recovering.
const RATIONING_LOOKS: u32 = 30;

/// One lane as the planner sees it.
#[derive(Clone, Debug)]
pub struct LaneLoad {
    /// The lane.
    pub lane: Lane,
    /// The address of its sequencer.
    pub node: String,
    /// Its shards, with their loads.
    pub shards: Vec<(Shard, f32)>,
    /// The commits that it accepts.
    pub commits_per_s: f64,
    /// See [`Load::is_rationing`](crate::Load::is_rationing).
    pub is_rationing: bool,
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

/// Looks at the cluster about once a second.
pub struct Planner {
    aim_per_lane: f64,
    lanes_min: usize,
    looks_over: u32,
    looks_wasteful: u32,
    looks_since_rationing: u32,
}

impl Planner {
    /// A planner that aims at this many commits a second for each lane.
    pub fn new(aim_per_lane: f64) -> Self {
        Self {
            aim_per_lane,
            lanes_min: 1,
            looks_over: 0,
            looks_wasteful: 0,
            looks_since_rationing: RATIONING_LOOKS,
        }
    }

    /// Keeps at least this many lanes, however low the load.
    pub fn with_lanes_min(self, lanes_min: usize) -> Self {
        Self { lanes_min: lanes_min.clamp(1, Shard::COUNT), ..self }
    }

    /// The next change, given every lane in order and the nodes that may run one.
    pub fn look(&mut self, lanes: &[LaneLoad], nodes: &[String]) -> Option<Plan> {
        let loads = lanes.iter().map(|lane| sum(&lane.shards) / self.aim_per_lane);
        let (total, busiest) = (loads.clone().sum::<f64>(), loads.fold(0.0, f64::max));
        let count = lanes.len() as f64;
        let by_count = lanes.iter().map(|lane| lane.commits_per_s).sum::<f64>() / self.aim_per_lane;
        let demand = self.weighed_demand(lanes, nodes.len()).max(by_count);
        let is_rationing = lanes.iter().any(|lane| lane.is_rationing);
        self.looks_since_rationing =
            if is_rationing { 0 } else { self.looks_since_rationing.saturating_add(1) };
        let wanted = (demand.ceil() as usize).clamp(self.lanes_min, Shard::COUNT);
        let is_short = |demand| demand > count * GROW_AT || lanes.len() < self.lanes_min;
        let over = is_short(demand) && wanted > lanes.len();
        let grow_looks = if is_short(by_count) { GROW_LOOKS } else { HEAVY_LOOKS };
        let is_calm = self.looks_since_rationing >= RATIONING_LOOKS;
        let under = is_calm && demand < (count - 1.0) * SHRINK_AT && wanted < lanes.len();
        let skewed = busiest > SKEW_AT * (total / count).max(1.0);
        self.looks_over = if over { self.looks_over + 1 } else { 0 };
        self.looks_wasteful = if under || skewed { self.looks_wasteful + 1 } else { 0 };
        if nodes.is_empty() {
            return None;
        }
        if self.looks_over >= grow_looks || self.looks_wasteful >= SETTLE_LOOKS {
            (self.looks_over, self.looks_wasteful) = (0, 0);
            return spread(lanes, nodes, if over || under { wanted } else { lanes.len() });
        }
        let counts = lane_counts(lanes, nodes);
        let (idlest, fewest) = counts.iter().min_by_key(|(_, count)| **count)?;
        let held = |lane: &&LaneLoad| counts.get(lane.node.as_str()).copied().unwrap_or(0);
        let crowded = lanes.iter().max_by_key(held).filter(|lane| held(lane) > fewest + 1)?;
        Some(Plan::HandOver(crowded.lane, idlest.to_string()))
    }

    /// How many lanes bytes and rationing call for. They are a node's limits, so it is never more
    /// than there are nodes.
    fn weighed_demand(&self, lanes: &[LaneLoad], nodes: usize) -> f64 {
        let in_lanes =
            |load: fn(&LaneLoad) -> f64| lanes.iter().map(load).sum::<f64>() / self.aim_per_lane;
        let hidden = in_lanes(|lane| {
            sum(&lane.shards) * if lane.is_rationing { RATIONING_FACTOR } else { 1.0 }
        });
        let weighed = in_lanes(|lane| sum(&lane.shards)).max(hidden.min(RATIONING_LANES_MAX));
        weighed.min(nodes as f64)
    }
}

/// Evens the shards out over `wanted` lanes, moving few.
fn spread(lanes: &[LaneLoad], nodes: &[String], wanted: usize) -> Option<Plan> {
    let kept = &lanes[..wanted.min(lanes.len())];
    let mut counts = lane_counts(kept, nodes);
    let unused = Lane::all().filter(|lane| lanes.iter().all(|used| used.lane != *lane));
    let mut open = Vec::new();
    for lane in unused.take(wanted - kept.len()) {
        let (node, count) = counts.iter_mut().min_by_key(|(_, count)| **count)?;
        *count += 1;
        open.push((lane, node.to_string()));
    }
    let mean = lanes.iter().map(|lane| sum(&lane.shards)).sum::<f64>() / wanted as f64;
    let mut loads: BTreeMap<_, _> = open.iter().map(|(lane, _)| (*lane, 0.0)).collect();
    let mut loose = Vec::new();
    for (index, lane) in lanes.iter().enumerate() {
        let mut load = 0.0;
        // A kept lane keeps its busiest shard, which would be as busy anywhere else. So the first
        // lane always has one.
        let mut shards = lane.shards.clone();
        shards.sort_by(|a, b| b.1.total_cmp(&a.1));
        for (place, (shard, weight)) in shards.into_iter().enumerate() {
            if index < wanted && (place == 0 || load + weigh(weight) <= mean) {
                load += weigh(weight);
            } else {
                loose.push((weigh(weight), shard, lane.lane));
            }
        }
        if index < wanted {
            loads.insert(lane.lane, load);
        }
    }
    loose.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut moves = BTreeMap::<_, Vec<_>>::new();
    for (weight, shard, from) in loose {
        let (to, load) = loads.iter_mut().min_by(|a, b| a.1.total_cmp(b.1))?;
        *load += weight;
        if *to != from {
            moves.entry(from).or_default().push((shard, *to));
        }
    }
    open.retain(|(lane, _)| moves.values().flatten().any(|(_, to)| to == lane));
    (!moves.is_empty()).then_some(Plan::Move { open, moves })
}

fn lane_counts<'a>(lanes: &[LaneLoad], nodes: &'a [String]) -> BTreeMap<&'a str, usize> {
    let count = |node: &String| lanes.iter().filter(|lane| lane.node == *node).count();
    nodes.iter().map(|node| (node.as_str(), count(node))).collect()
}

/// An idle shard weighs a little, so that idle ones spread too.
fn weigh(load: f32) -> f64 {
    f64::from(load) + 0.001
}

fn sum(shards: &[(Shard, f32)]) -> f64 {
    shards.iter().map(|(_, load)| weigh(*load)).sum()
}
