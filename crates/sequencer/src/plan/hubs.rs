//! Finds the hubs that are lastingly slower than the others.
//!
//! A hub is slow while its timers are late, as on a host that withholds its processor, or while the
//! round trips on its lane's links are, although the lane is no busier than the rest. Round trips
//! also show a slow network, and timers also show a hub that has no lane.

use std::collections::BTreeMap;

use fencepost_core::Lane;

use super::{FEW_LANES, Hub, LATE_SHARE, LaneLoad, SKEW_AT, median, spread, weights::ByShard};

/// A hub stands out if it is slow for this share of the time, and so many times the usual share.
const SLOW_SHARE_MIN: f64 = 0.06;
const SLOW_FACTOR: f64 = 3.0;
/// It is shunned after so many more looks in which it did than in which it did not.
const SLOW_LOOKS: u32 = 8;
/// Past this many shunned hubs, each further one takes as many looks more. Slow spells are then probably
/// going round, and a move only adds its pause.
const SHUNNED_READILY: usize = 3;
/// But a hub that is slow for this share of the time costs its lane more than any move.
const ALWAYS_SLOW_SHARE: f64 = 0.9;
/// While its lane rations, each look counts this many times. Sales then wait for longer than a move takes,
/// and in two seconds they are refused.
const RATIONING_LOOKS: u32 = 3;
/// A starved hub may not get round to rationing. Its lane counts as doing so while it saves less than this
/// share of what it did when it last ran well.
const STALLED_SHARE: f64 = 0.5;
/// At most one hub in so many is shunned. Otherwise a lane that makes any hub slow would tour them all.
const HUBS_PER_SHUNNED: usize = 3;
/// But a hub whose lane rations may take the place of a shunned one that has been idle and on time for
/// so many looks.
const PARDON_LOOKS: u32 = 10;
/// And no hub is pardoned in so many looks after it has been once.
const PARDON_GAP_LOOKS: u64 = 600;
/// None of those limits keeps a lane on a starved hub on which it has first run well for so many looks.
/// It is then not the lane that makes hubs slow.
const WELL_LOOKS: u32 = 4;
/// Those looks are forgotten if the hub is slow while its lane saves this many times what it did in them.
/// The load is then the likely cause, and it would follow the lane.
const SURGE_FACTOR: f64 = 1.5;
/// On quieter links the round trips are mostly those of upkeep, which can be late on a sound hub.
const LINK_COMMITS_PER_S_MIN: f64 = 2.0;

#[derive(Default)]
pub(super) struct Suspects {
    /// In how many more looks each has stood out than not.
    evidence: BTreeMap<String, u32>,
    /// For how many looks in a row each shunned hub has been idle and on time.
    recovered: BTreeMap<String, u32>,
    /// In how many looks each has run a lane well since it was idle, and its commits a second in the last.
    ran_well: BTreeMap<String, (u32, f64)>,
    /// The look in which each was last pardoned.
    pardoned: BTreeMap<String, u64>,
    looks: u64,
}

impl Suspects {
    /// Takes the reports of one look, and changes `shunned`.
    pub fn look(
        &mut self,
        hubs: &[Hub],
        lanes: &[LaneLoad],
        shards: &ByShard,
        shunned: &mut Vec<String>,
    ) {
        if self.looks == 0 {
            // A new planner has come with the first lane. It cannot know that any other has moved.
            let others = lanes.iter().filter(|lane| lane.lane != Lane::FIRST);
            let well = |lane: &LaneLoad| (lane.node.clone(), (WELL_LOOKS, lane.load.commits_per_s));
            self.ran_well = others.map(well).collect();
        }
        self.note_recoveries(hubs, lanes, shunned);
        self.ran_well.retain(|hub, _| lanes.iter().any(|lane| lane.node == *hub));
        // One lane's links have nothing to be compared with. And where no hub is idle, fewer lanes
        // would only make the other links fuller.
        let is_idle = |hub: &Hub| !hub.runs_any(lanes) && !shunned.contains(&hub.address);
        let trips_count = lanes.len() > 1 && hubs.iter().any(is_idle) && are_links_busy(lanes);
        let trips = |hub| if trips_count { late_trips_share(hub, lanes, shards) } else { 0.0 };
        let share = |hub| if is_weak(hub, lanes) { 1.0 } else { hub.late_share.max(trips(hub)) };
        let slow = Vec::from_iter(hubs.iter().map(|hub| (hub, share(hub))));
        let good = Vec::from_iter(slow.iter().filter(|(hub, _)| !shunned.contains(&hub.address)));
        let mut room = (slow.len() / HUBS_PER_SHUNNED).saturating_sub(slow.len() - good.len());
        let looks_max =
            SLOW_LOOKS * (1 + (slow.len() - good.len() + 1).saturating_sub(SHUNNED_READILY) as u32);
        // A starved hub is often too late with its report to be in a look. That does not clear it.
        let mut suspects = self.evidence.clone();
        let is_missing = |address: &String| hubs.iter().all(|hub| hub.address != *address);
        suspects.retain(|hub, _| is_missing(hub) && self.ran_well.contains_key(hub));
        for (hub, share) in good {
            let others = || slow.iter().filter(|(other, _)| other.address != hub.address);
            // A hub with a lane is later than an idle one, and most hubs may be idle.
            let busy = others().filter(|(other, _)| other.runs_any(lanes));
            let usual = [median(others().map(|other| other.1)), quick(busy.map(|other| other.1))];
            let usual = usual.into_iter().flatten().fold(0.0, f64::max);
            let looks = self.evidence.get(&hub.address).copied().unwrap_or(0);
            // Where all round trips are late, no share can be far above the usual one.
            let stands_out =
                *share > SLOW_SHARE_MIN.max(usual * SLOW_FACTOR) || is_weak(hub, lanes);
            let own = || lanes.iter().filter(|lane| lane.node == hub.address);
            let commits_per_s: f64 = own().map(|lane| lane.load.commits_per_s).sum();
            let well = self.ran_well.remove(&hub.address);
            let well = well.filter(|(_, then)| !stands_out || commits_per_s <= then * SURGE_FACTOR);
            let (well_looks, well_commits_per_s) = well.unwrap_or_default();
            let is_starved = hub.late_share >= LATE_SHARE;
            let is_stalled = is_starved && commits_per_s < well_commits_per_s * STALLED_SHARE;
            let rations = stands_out && (is_stalled || own().any(|lane| lane.load.is_full));
            let is_pressing = rations || *share >= ALWAYS_SLOW_SHARE;
            let looks_max = if is_pressing { SLOW_LOOKS } else { looks_max };
            let step = if rations { RATIONING_LOOKS } else { 1 };
            let looks = if stands_out { looks + step } else { looks.saturating_sub(1) };
            let is_well = hub.runs_any(lanes) && !stands_out && hub.late_share < SLOW_SHARE_MIN;
            let well = is_well.then_some((well_looks + 1, commits_per_s)).or(well);
            self.ran_well.extend(well.map(|well| (hub.address.clone(), well)));
            if looks >= looks_max && room == 0 {
                let may_flee = (rations || is_starved) && well_looks >= WELL_LOOKS;
                room += usize::from(
                    (may_flee && find_refuge(hub, hubs, lanes, shunned))
                        || (rations && self.pardon_one(shunned)),
                );
            }
            if looks >= looks_max && room > 0 {
                shunned.push(hub.address.clone());
                room -= 1;
            } else if looks > 0 {
                suspects.insert(hub.address.clone(), looks.min(looks_max));
            }
        }
        self.evidence = suspects;
    }

    fn note_recoveries(&mut self, hubs: &[Hub], lanes: &[LaneLoad], shunned: &[String]) {
        self.looks += 1;
        self.pardoned.retain(|_, look| self.looks < *look + PARDON_GAP_LOOKS);
        let is_well = |hub: &&Hub| {
            shunned.contains(&hub.address)
                && !hub.runs_any(lanes)
                && hub.late_share < SLOW_SHARE_MIN
        };
        let looks = |hub: &Hub| self.recovered.get(&hub.address).map_or(1, |looks| looks + 1);
        self.recovered =
            hubs.iter().filter(is_well).map(|hub| (hub.address.clone(), looks(hub))).collect();
    }

    /// Takes the hub that has been well for longest off the list, if any may be.
    fn pardon_one(&mut self, shunned: &mut Vec<String>) -> bool {
        let may = |(hub, looks): &(&String, &u32)| {
            **looks >= PARDON_LOOKS && !self.pardoned.contains_key(*hub)
        };
        let Some((hub, _)) = self.recovered.iter().filter(may).max_by_key(|(_, looks)| **looks)
        else {
            return false;
        };
        shunned.retain(|other| other != hub);
        self.pardoned.insert(hub.clone(), self.looks);
        true
    }

    pub fn has(&self, address: &str) -> bool {
        self.evidence.contains_key(address)
    }
}

/// Whether an idle hub is far less late than a `starved` one. If a shunned hub is so, the least late of
/// those is pardoned.
fn find_refuge(starved: &Hub, hubs: &[Hub], lanes: &[LaneLoad], shunned: &mut Vec<String>) -> bool {
    let is_refuge = |hub: &&Hub| {
        !hub.runs_any(lanes)
            && starved.late_share > SLOW_SHARE_MIN.max(hub.late_share * SLOW_FACTOR)
    };
    let refuges = Vec::from_iter(hubs.iter().filter(is_refuge));
    let pardonable = refuges.iter().filter(|hub| shunned.contains(&hub.address));
    if let Some(best) = pardonable.min_by(|a, b| a.late_share.total_cmp(&b.late_share)) {
        shunned.retain(|other| *other != best.address);
    }
    !refuges.is_empty()
}

/// The share that a third of these hubs keep to, as most of the few with lanes may be slow ones.
fn quick(shares: impl Iterator<Item = f64>) -> Option<f64> {
    let mut shares = Vec::from_iter(shares);
    shares.sort_by(f64::total_cmp);
    shares.get(shares.len().checked_sub(1)? / 3).copied()
}

/// Whether its lane refuses commits, although most others accept more and few are full.
fn is_weak(hub: &Hub, lanes: &[LaneLoad]) -> bool {
    let own = || lanes.iter().filter(|lane| lane.node == hub.address);
    let accepted = |lane: &LaneLoad| lane.load.commits_per_s;
    own().any(LaneLoad::refuses)
        && Some(own().map(accepted).sum()) < median(lanes.iter().map(accepted))
        && lanes.iter().filter(|lane| lane.load.is_full).count() * FEW_LANES <= lanes.len()
}

fn are_links_busy(lanes: &[LaneLoad]) -> bool {
    let links: usize = lanes.iter().map(|lane| lane.members).sum();
    let commits: f64 = lanes.iter().map(|lane| lane.load.commits_per_s).sum();
    commits >= links as f64 * LINK_COMMITS_PER_S_MIN
}

fn late_trips_share(hub: &Hub, lanes: &[LaneLoad], shards: &ByShard) -> f64 {
    // A busier lane might be late on any hub.
    let most = SKEW_AT * shards.iter().sum::<f64>() / lanes.len() as f64;
    let is_own = |lane: &&LaneLoad| lane.node == hub.address && spread::share(lane, shards) <= most;
    lanes.iter().filter(is_own).map(|lane| lane.load.late_trips_share).fold(0.0, f64::max)
}
