//! Learns how many bytes a second the hubs' links carry, if that is less than the aim assumes.
//!
//! Nothing shows a link's limit until a queue stands in it. When that happens to many lanes that are
//! not overloaded, what they send meanwhile is taken for the capacity of every hub. It is taken back
//! if the queues go on standing in the smaller lanes, which refuse nothing.

use std::collections::BTreeMap;

use fencepost_core::Lane;

use super::weights::{Aim, load_of};
use super::{GROW_RISING_AT, Hub, LaneLoad, median};

/// A lane is full while its links have had a queue for more than this many looks, in sum. The sum
/// fades slowly enough for a queue at every flush to add up, and is forgotten at a small share of that.
const FULL_LOOKS: f64 = 1.0;
const FULL_LOOKS_MAX: f64 = 1.5;
const FULL_LOOKS_KEPT: f64 = 0.92;
const FORGOTTEN_LOOKS: f64 = 0.15;
/// A hub that runs late reads its receipts late, and then has a backlog to send. So this many times
/// its share of late time says nothing about its link.
const LATE_FACTOR: f64 = 2.0;
/// With less load than this, it is not the load that makes a queue.
const FULL_LOAD_MIN: f64 = 0.1;
/// Nor is it, if lanes that send at most this share of what filled them have a queue for that share
/// of the time, and are offered no more than so many times what they accept.
const RELIEVED_SHARE: f64 = 2.0 / 3.0;
const STANDING_SHARE: f64 = 0.9;
const SHORTFALL_NONE: f64 = 1.05;

/// One lane's recent queues.
#[derive(Clone, Copy)]
struct Queue {
    looks: f64,
    /// The lane's load when they began.
    first_load: f64,
    /// The most that it has sent in a second since.
    bytes_per_s: f64,
}

#[derive(Default)]
pub(super) struct Queues(BTreeMap<Lane, Queue>);

impl Queues {
    /// Takes the reports of one look.
    pub fn look(&mut self, aim: Aim, lanes: &[LaneLoad], hubs: &[Hub]) {
        let next = |lane: &LaneLoad| {
            let (first_load, known) = (load_of(lane, aim), self.0.get(&lane.lane).copied());
            let mut queue = known.unwrap_or(Queue { looks: 0.0, first_load, bytes_per_s: 0.0 });
            let hub = hubs.iter().find(|hub| hub.address == lane.node);
            let excused = hub.map_or(0.0, |hub| hub.late_share * LATE_FACTOR);
            let queued = (lane.load.queued_share - excused).max(0.0);
            let queued = if first_load < FULL_LOAD_MIN { 0.0 } else { queued };
            queue.looks = (queue.looks * FULL_LOOKS_KEPT + queued).min(FULL_LOOKS_MAX);
            queue.bytes_per_s = queue.bytes_per_s.max(lane.load.sent_bytes_per_s);
            (queue.looks > FORGOTTEN_LOOKS).then_some((lane.lane, queue))
        };
        self.0 = lanes.iter().filter_map(next).collect();
    }

    /// Whether over a quarter of the lanes are full, and one has a queue even now.
    pub fn are_many_full(&self, lanes: &[LaneLoad]) -> bool {
        let full = Vec::from_iter(lanes.iter().filter(|lane| self.is_full(lane.lane)));
        full.len() * 4 > lanes.len() && full.iter().any(|lane| lane.load.queued_share > 0.0)
    }

    /// Whether at most a quarter of so many lanes have had a queue of late.
    pub fn are_few(&self, count: usize) -> bool {
        self.0.values().filter(|queue| queue.looks > FULL_LOOKS / 3.0).count() * 4 <= count
    }

    pub fn is_full(&self, lane: Lane) -> bool {
        self.0.get(&lane).is_some_and(|queue| queue.looks > FULL_LOOKS)
    }

    /// What the full lanes' links carry, unless those lanes were simply too few for their load.
    pub fn capacity(&self) -> Option<f64> {
        let full = || self.0.values().filter(|queue| queue.looks > FULL_LOOKS);
        let were_overloaded = median(full().map(|queue| queue.first_load))? > GROW_RISING_AT;
        median(full().map(|queue| queue.bytes_per_s)).filter(|_| !were_overloaded)
    }
}

/// A capacity that has been learned from queues which have not gone yet.
pub(super) struct Trial {
    /// What was known before it.
    pub before: Option<f64>,
    found: f64,
    has_failed: bool,
}

impl Trial {
    pub fn new(before: Option<f64>, found: f64) -> Self {
        Self { before, found, has_failed: false }
    }

    /// Takes the reports of lanes that are still full, and says whether their queues have another cause.
    pub fn fails(&mut self, lanes: &[LaneLoad]) -> bool {
        let is_in_vain = |lane: &&LaneLoad| {
            lane.load.queued_share > STANDING_SHARE
                && lane.load.sent_bytes_per_s < self.found * RELIEVED_SHARE
        };
        let is_refuted = lanes.iter().filter(is_in_vain).count() * 2 > lanes.len();
        let refuse_nothing = lanes.iter().all(|lane| lane.load.shortfall() < SHORTFALL_NONE);
        self.has_failed = refuse_nothing && (self.has_failed || is_refuted);
        self.has_failed
    }
}
