//! What to do about lanes that are full although their load is under the aim.
//!
//! - **A few are full.** Their hosts are to blame, so such a lane tries an idle hub. That costs no
//!   further lane. Only if it is full there too is it split.
//! - **Many are full.** The hubs are weak. The full lanes' shards get a *strain*, a factor by which
//!   they count for more, so that they spread and stay spread. If the cluster then saves no more
//!   than before, the strains are taken back.
//! - **Many have turned full under a steady load.** The machines or the store have become slow.
//!   Moves would only add work, so there are none until that has lasted.

use std::{collections::BTreeMap, time::Duration};

use fencepost_core::Lane;

use super::LaneLoad;
use super::weights::{ByShard, load_of};

/// A lane needs relief when it has been full in so many looks, or in twice as many if few others
/// are: a busy host causes one or two. A link that is nearly full is full only now and then, so each
/// other look takes only a little off the count.
const FULL_LOOKS: f64 = 2.0;
const FULL_LOOKS_FADE: f64 = 0.25;
/// With less load than this, it is not the load that makes a lane slow.
const FULL_LOAD_MIN: f64 = 0.1;
/// A lane tries another hub at most once in this time, and the hub that it left is chosen last.
const SENT_AWAY_FOR: Duration = Duration::from_secs(600);
/// A strained lane's shards count as so many lanes, if many are full and if few are.
const SPLIT_MANY: f64 = 3.0;
const SPLIT_FEW: f64 = 2.0;
const STRAIN_MAX: f64 = 16.0;
/// Machines get better, and a bad day should not cost writes for good.
const STRAIN_HALF_LIFE: Duration = Duration::from_secs(24 * 3600);
/// Relief has helped if the cluster saves this many times the commits.
const HELPED_AT: f64 = 1.05;
/// Refusals are repeated, so the load is the same as before while it is under this many times that.
const SAME_LOAD_MAX: f64 = 2.0;
const SLOW_LASTS: Duration = Duration::from_secs(45);
/// A load is steady when it has stayed within this factor for so many looks in a row, with few lanes
/// full. That is longer than the gap between flushes, which fill a link that has little room.
const STEADY_FACTOR: f64 = 1.25;
const STEADY_LOOKS: usize = 10;

/// What one look comes to.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Verdict {
    /// Few lanes are full, or more lanes would not help. Refusals say nothing of the load then.
    Rest,
    /// Nothing should move.
    Hold,
    /// This lane should try an idle hub.
    SendAway(Lane),
    /// Many lanes are full.
    Short,
    /// Some shards have just been strained, and should be spread.
    Strained,
}

/// How things were before the last strains.
struct Trial {
    strains: ByShard,
    saved_per_s: f64,
    offered_per_s: f64,
    has_failed: bool,
}

pub(super) struct Relief {
    pub strains: ByShard,
    full_looks: BTreeMap<Lane, f64>,
    /// The lanes that were sent to another hub of late, with when and from where.
    sent_away: BTreeMap<Lane, (Duration, String)>,
    /// The commits a second at the last looks in a row in which few lanes were full.
    calm: Vec<f64>,
    /// When the load was last steady, and its commits a second.
    steady: Option<(Duration, f64)>,
    trial: Option<Trial>,
}

impl Default for Relief {
    fn default() -> Self {
        Self {
            strains: [1.0; _],
            full_looks: BTreeMap::new(),
            sent_away: BTreeMap::new(),
            calm: Vec::new(),
            steady: None,
            trial: None,
        }
    }
}

impl Relief {
    /// `has_idle_hub` says whether relief can be given.
    pub fn look(
        &mut self,
        now: Duration,
        lane_rate: f64,
        lanes: &[LaneLoad],
        has_idle_hub: bool,
    ) -> Verdict {
        let is_few = |count: usize| count * 4 <= lanes.len();
        let saved_per_s: f64 = lanes.iter().map(|lane| lane.load.commits_per_s).sum();
        let offered_per_s: f64 = lanes.iter().map(|lane| lane.load.offered_per_s()).sum();
        let are_few = is_few(self.count_full(lanes));
        let looks = if are_few { 2.0 * FULL_LOOKS } else { FULL_LOOKS };
        let is_needy = |lane: &&LaneLoad| {
            let is_full = lane.load.is_full && self.full_looks[&lane.lane] >= looks;
            is_full && load_of(lane, lane_rate) >= FULL_LOAD_MIN
        };
        let needy = Vec::from_iter(lanes.iter().filter(is_needy));
        if are_few && is_few(lanes.iter().filter(|lane| lane.load.is_full).count()) {
            self.note_calm(now, saved_per_s);
        } else {
            self.calm.clear();
        }
        if are_few {
            let needy = needy.first().filter(|_| has_idle_hub);
            return needy.map_or(Verdict::Rest, |lane| self.relieve_one(now, lane, lane_rate));
        }
        if self.steady(now).is_some_and(|was| offered_per_s < was * SAME_LOAD_MAX) {
            return Verdict::Hold;
        }
        if let Some(trial) = &mut self.trial {
            if !trial.has_failed && !needy.is_empty() && saved_per_s < trial.saved_per_s * HELPED_AT
            {
                (self.strains, trial.has_failed) = (trial.strains, true);
            }
            if trial.has_failed && offered_per_s < trial.offered_per_s * SAME_LOAD_MAX {
                return Verdict::Rest;
            }
        }
        let strains = self.strains;
        if !(has_idle_hub && self.strain(&needy, lane_rate, SPLIT_MANY)) {
            return Verdict::Short;
        }
        self.trial = Some(Trial { strains, saved_per_s, offered_per_s, has_failed: false });
        Verdict::Strained
    }

    /// Lanes that were full get a fresh start with their new shards.
    pub fn lanes_changed(&mut self) {
        self.full_looks.clear();
        self.calm.clear();
        self.steady = None;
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

    /// Takes strains in percent from `age` ago. A shard that they leave out has none.
    pub fn set_strains(&mut self, percents: &[u16], age: Duration) {
        let faded = 0.5_f64.powf(age.div_duration_f64(STRAIN_HALF_LIFE));
        let strain = |percent: &u16| (f64::from(*percent) / 100.0 * faded).clamp(1.0, STRAIN_MAX);
        self.strains = std::array::from_fn(|shard| percents.get(shard).map_or(1.0, strain));
    }

    /// The first lane is never sent away: the planner would go with it, and forget that it has tried.
    fn relieve_one(&mut self, now: Duration, lane: &LaneLoad, lane_rate: f64) -> Verdict {
        self.sent_away.retain(|_, (at, _)| now < *at + SENT_AWAY_FOR);
        if lane.lane != Lane::FIRST && !self.sent_away.contains_key(&lane.lane) {
            return Verdict::SendAway(lane.lane);
        }
        // Under a load that is still rising, a strain would later count for many lanes.
        let is_split = self.steady(now).is_some() && self.strain(&[lane], lane_rate, SPLIT_FEW);
        if is_split { Verdict::Strained } else { Verdict::Rest }
    }

    /// How many lanes have been full of late, in more than one look.
    fn count_full(&mut self, lanes: &[LaneLoad]) -> usize {
        let count = |lane: &LaneLoad| {
            let looks = self.full_looks.get(&lane.lane).copied().unwrap_or(0.0);
            let looks = if lane.load.is_full { looks + 1.0 } else { looks - FULL_LOOKS_FADE };
            (lane.lane, looks.clamp(0.0, 2.0 * FULL_LOOKS))
        };
        self.full_looks = lanes.iter().map(count).collect();
        self.full_looks
            .values()
            .filter(|looks| **looks > FULL_LOOKS - 2.0 * FULL_LOOKS_FADE)
            .count()
    }

    fn note_calm(&mut self, now: Duration, saved_per_s: f64) {
        self.calm.insert(0, saved_per_s);
        self.calm.truncate(STEADY_LOOKS);
        if self.calm.len() == STEADY_LOOKS {
            let least = self.calm.iter().copied().fold(f64::MAX, f64::min);
            let is_level = self.calm.iter().all(|rate| *rate <= least * STEADY_FACTOR);
            // A dip may be the start of the slowness, before any lane has begun to ration.
            let dipped_from = self.steady.filter(|(_, rate)| saved_per_s < *rate);
            (self.steady, self.trial) = (is_level.then_some((now, least)).or(dipped_from), None);
        }
    }

    /// The commits a second that these lanes have carried steadily, unless that is long ago.
    fn steady(&self, now: Duration) -> Option<f64> {
        self.steady.filter(|(at, _)| now < *at + SLOW_LASTS).map(|(_, rate)| rate)
    }

    /// Has each lane's shards count as `split` lanes. Says whether any lane has shards to give.
    fn strain(&mut self, lanes: &[&LaneLoad], lane_rate: f64, split: f64) -> bool {
        let divisible = Vec::from_iter(lanes.iter().filter(|lane| lane.load.shards.len() > 1));
        for lane in &divisible {
            let factor = split / load_of(lane, lane_rate);
            for (shard, _) in &lane.load.shards {
                let strain = &mut self.strains[shard.index()];
                *strain = strain.max(factor).min(STRAIN_MAX);
            }
        }
        !divisible.is_empty()
    }
}
