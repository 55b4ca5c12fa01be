//! The planner, on a cluster that does as it is told.

use std::{collections::BTreeMap, time::Duration};

use fencepost_core::{Lane, Shard};
use fencepost_sequencer::{Aims, Demand, Hub, LaneLoad, Load, Plan, Planner};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const AIM: f32 = 8000.0;
const SHRINK_LOOKS: usize = 30;
/// More than any change waits for.
const LOOKS: usize = 100;

struct Cluster {
    planner: Planner,
    aims: Aims,
    now: Duration,
    hubs: Vec<String>,
    members: usize,
    homes: BTreeMap<Lane, String>,
    /// Each shard's lane.
    lanes: [Lane; Shard::COUNT],
    /// What each commit costs.
    packets: f32,
    commit_bytes: f32,
    /// The commits a second with which a hub is full.
    capacity: Box<dyn Fn(&str) -> f32>,
    /// Whether every lane rations with a queue in its links, whatever its load.
    is_slow: bool,
    /// For what share of the time a hub's tasks cannot run.
    lateness: Box<dyn Fn(&str) -> f64>,
    /// The share of round trips that are late because of the nodes at their other ends.
    late_trips_share_min: f64,
}

impl Cluster {
    fn new(hubs: usize) -> Self {
        let names: Vec<_> = (0..hubs).map(|hub| format!("n{hub}")).collect();
        let shrink_delay = Duration::from_secs(SHRINK_LOOKS as u64);
        Self {
            planner: Planner::default(),
            aims: Aims { lane_rate: AIM.into(), hub_bytes_per_s: None, lanes_min: 1, shrink_delay },
            now: Duration::ZERO,
            homes: [(Lane::FIRST, names[0].clone())].into(),
            hubs: names,
            members: hubs,
            lanes: [Lane::FIRST; _],
            packets: 1.0,
            commit_bytes: 1000.0,
            capacity: Box::new(|_| f32::MAX),
            is_slow: false,
            lateness: Box::new(|_| 0.02),
            late_trips_share_min: 0.0,
        }
    }

    /// Four hundred nodes, where few messages share a packet. Their sales are the benchmark's.
    fn large() -> Self {
        Self { members: 400, packets: 5.0, commit_bytes: 10e3, ..Self::new(32) }
    }

    /// Sixteen hubs whose links carry so many commits a second, as the planner has been told.
    fn thin(capacity: f32) -> Self {
        let mut cluster =
            Self { capacity: Box::new(move |_| capacity), commit_bytes: 10e3, ..Self::new(16) };
        cluster.aims.hub_bytes_per_s = Some(f64::from(capacity) * 10e3);
        cluster
    }

    fn starve(&mut self, hubs: &[String]) {
        let hubs = hubs.to_vec();
        self.lateness = Box::new(move |hub| if hubs.contains(&hub.into()) { 0.2 } else { 0.02 });
    }

    fn uses_any(&self, hubs: &[String]) -> bool {
        self.homes.values().any(|home| hubs.contains(home))
    }

    /// Each lane's report, given each shard's commits a second.
    fn loads(&self, rates: &[f32]) -> Vec<LaneLoad> {
        let demand = |shard: Shard| {
            let commits = rates[shard.index()];
            let (packets, bytes) = (commits * self.packets, commits * self.commit_bytes);
            (shard, Demand { commits, packets, bytes })
        };
        let lane = |(&lane, node): (&Lane, &String)| {
            let shards = Shard::all().filter(|shard| self.lanes[shard.index()] == lane);
            let shards: Vec<_> = shards.map(demand).collect();
            let commits: f32 = shards.iter().map(|(_, demand)| demand.commits).sum();
            let saved = commits.min((self.capacity)(node));
            let is_full = saved < commits || self.is_slow;
            let late_trips_share = (self.lateness)(node).max(self.late_trips_share_min);
            let load = Load {
                commits_per_s: saved.into(),
                is_full,
                late_trips_share: if is_full { 1.0 } else { late_trips_share },
                shards,
                ..Load::default()
            };
            LaneLoad { lane, node: node.clone(), members: self.members, load }
        };
        self.homes.iter().map(lane).collect()
    }

    fn is_any_full(&self, rates: &[f32]) -> bool {
        self.loads(rates).iter().any(|lane| lane.load.is_full)
    }

    /// Looks once, and says whether anything changed.
    fn look(&mut self, loads: &[f32]) -> bool {
        self.now += Duration::from_secs(1);
        let hub = |hub: &String| Hub {
            address: hub.clone(),
            zone: Default::default(),
            late_share: (self.lateness)(hub),
        };
        let hubs = Vec::from_iter(self.hubs.iter().map(hub));
        match self.planner.look(self.now, self.aims, &self.loads(loads), &hubs) {
            None => return false,
            Some(Plan::HandOver(homes)) => self.homes.extend(homes),
            Some(Plan::Move { open, moves }) => {
                for (lane, node) in &open {
                    assert_eq!(self.homes.insert(*lane, node.clone()), None, "it runs already");
                }
                for (from, transfers) in moves {
                    for (shard, to) in transfers {
                        assert_eq!(self.lanes[shard.index()], from);
                        assert!(to != from && self.homes.contains_key(&to));
                        self.lanes[shard.index()] = to;
                    }
                }
                assert!(open.iter().all(|(lane, _)| self.lanes.contains(lane)), "it got nothing");
                self.homes.retain(|lane, _| self.lanes.contains(lane));
            }
        }
        assert!(self.lanes.contains(&Lane::FIRST), "the first lane keeps a shard");
        true
    }

    fn changes(&mut self, loads: &[f32]) -> usize {
        (0..LOOKS).filter(|_| self.look(loads)).count()
    }
}

fn loads() -> impl Strategy<Value = Vec<f32>> {
    let shard = prop_oneof![30 => 0.0..1.0f32, 1 => 0.0..30.0f32];
    (prop::collection::vec(shard, Shard::COUNT), 0.0..AIM / 3.0)
        .prop_map(|(shares, scale)| shares.iter().map(|share| share * scale).collect())
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 200,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn lanes_follow_the_load_and_then_rest(nodes in 1..9usize, before in loads(), loads in loads()) {
        let mut cluster = Cluster::new(nodes);
        cluster.changes(&before);
        cluster.changes(&loads);
        prop_assert_eq!(cluster.changes(&loads), 0);

        // A shard cannot be split, so each lane may be over by one of them.
        let hottest = loads.iter().copied().fold(0.0, f32::max);
        for lane in cluster.loads(&loads) {
            let load = lane.load.commits_per_s as f32;
            prop_assert!(load <= 2.0 * AIM + hottest, "{lane:?}");
        }
        let count = |node| cluster.homes.values().filter(|home| *home == node).count();
        let counts: Vec<_> = cluster.hubs.iter().map(count).collect();
        prop_assert!(counts.iter().all(|one| counts.iter().all(|other| *one <= other + 1)));

        cluster.changes(&[0.0; Shard::COUNT]);
        prop_assert_eq!(cluster.homes.len(), 1);
    }
}

#[test]
fn a_shard_that_is_too_hot_for_any_lane_is_left_in_peace() {
    let mut cluster = Cluster::new(4);
    cluster.changes(&[AIM / 16.0; Shard::COUNT]);
    // The other shards' loads waver, so the lightest lane keeps changing.
    let loads = |look: usize| -> [f32; Shard::COUNT] {
        std::array::from_fn(|shard| match shard {
            40 => 3.0 * AIM,
            _ => 120.0 + 8.0 * ((shard * 31 + look * 17) % 7) as f32,
        })
    };
    let mut changes =
        |looks: std::ops::Range<_>| looks.filter(|n| cluster.look(&loads(*n))).count();
    changes(0..LOOKS);
    assert_eq!(changes(LOOKS..10 * LOOKS), 0);
}

#[test]
fn a_quiet_cluster_keeps_the_fewest_lanes_asked_for() {
    let mut cluster = Cluster::new(5);
    cluster.aims.lanes_min = 4;
    assert_eq!(cluster.changes(&[0.0; Shard::COUNT]), 1);
    assert_eq!(cluster.homes.len(), 4);
    cluster.changes(&[AIM / 4.0; Shard::COUNT]);
    assert!(cluster.homes.len() > 8);
    cluster.changes(&[0.0; Shard::COUNT]);
    assert_eq!(cluster.homes.len(), 4);
}

/// So many commits a second, of which a quarter are on 50 hot volumes in unequal shards.
fn trade(commits: f32) -> [f32; Shard::COUNT] {
    let hot = |shard: usize| [0, 1, 0, 2, 1, 0, 0, 1, 3, 0, 1, 0, 2, 1, 0, 0][shard % 16] as f32;
    std::array::from_fn(|shard| commits * (0.75 / 64.0 + 0.25 * hot(shard) / 48.0))
}

#[test]
fn the_morning_rush_gets_even_lanes_in_two_steps_which_stay_for_minutes() {
    let mut cluster = Cluster::large();
    cluster.changes(&trade(0.0));
    assert_eq!(cluster.homes.len(), 6);
    let mut steps = 0;
    for second in 1..=25 {
        let rates = trade(3000.0 * second.min(20) as f32);
        steps += usize::from(cluster.look(&rates));
        assert!(cluster.loads(&rates).iter().all(|lane| lane.load.commits_per_s < 4500.0));
    }
    assert!(steps == 2 && (20..=22).contains(&cluster.homes.len()));
    let peak = trade(60_000.0);
    assert!(cluster.loads(&peak).iter().all(|lane| lane.load.commits_per_s < 3300.0));
    assert_eq!(cluster.changes(&peak), 0);
    assert!((0..SHRINK_LOOKS).all(|_| !cluster.look(&trade(0.0))));
    assert_eq!((cluster.changes(&trade(0.0)), cluster.homes.len()), (1, 6));
}

#[test]
fn the_backlog_after_a_fault_adds_no_lane_but_a_lasting_rise_does() {
    let mut cluster = Cluster::large();
    cluster.changes(&trade(60_000.0));
    for (commits, looks) in [(45_000.0, 5), (75_000.0, 8), (60_000.0, 5)] {
        assert!((0..looks).all(|_| !cluster.look(&trade(commits))));
    }
    assert_eq!((cluster.changes(&trade(75_000.0)), cluster.homes.len()), (1, 25));
}

#[test]
fn a_few_nodes_get_a_lane_for_each_rate() {
    for (commits, lanes) in [(3000.0, 1), (15_000.0, 2), (60_000.0, 8)] {
        let mut cluster = Cluster::new(8);
        cluster.changes(&trade(commits));
        assert_eq!(cluster.homes.len(), lanes);
    }
}

#[test]
fn hubs_that_are_all_short_of_cpu_get_a_lane_each_and_no_further_move() {
    let mut cluster = Cluster { lateness: Box::new(|_| 0.5), ..Cluster::new(4) };
    cluster.changes(&trade(30_000.0));
    assert_eq!((cluster.changes(&trade(60_000.0)), cluster.homes.len()), (0, 4));
}

#[test]
fn weak_hubs_get_relief_up_to_all_of_them_and_keep_it() {
    // The trade is 150 MB a second, and a lane is planned for a third of 30 MB, or of 12.
    for (capacity, lanes) in [(3000.0, 15), (1200.0, 16)] {
        let mut cluster = Cluster::thin(capacity);
        (0..20).for_each(|_| _ = cluster.look(&trade(15_000.0)));
        assert_eq!(cluster.homes.len(), lanes);
        assert!(!cluster.is_any_full(&trade(15_000.0)));
        assert_eq!(cluster.changes(&trade(15_000.0)), 0);
        cluster.changes(&trade(0.0));
        assert_eq!(cluster.homes.len(), 1);
    }
}

#[test]
fn lanes_are_planned_for_the_hubs_bandwidth() {
    let mut cluster = Cluster::thin(f32::MAX);
    // The trade is 150 MB a second. A lane is planned for a third of a link, and for 40 MB at most.
    for (link, lanes) in [(Some(12e6), 16), (Some(48e6), 10), (None, 4), (Some(192e6), 4)] {
        cluster.aims.hub_bytes_per_s = link;
        cluster.changes(&trade(15_000.0));
        assert_eq!(cluster.homes.len(), lanes);
    }
    // With small commits, only their number counts.
    cluster.commit_bytes = 1000.0;
    cluster.changes(&trade(15_000.0));
    assert_eq!(cluster.homes.len(), 2);
}

#[test]
fn lanes_that_refuse_commits_get_relief_although_the_bandwidth_is_not_set() {
    let mut cluster = Cluster::thin(3000.0);
    cluster.aims.hub_bytes_per_s = None;
    (0..10).for_each(|_| _ = cluster.look(&trade(15_000.0)));
    assert!(!cluster.is_any_full(&trade(15_000.0)));
    assert_eq!(cluster.homes.len(), 10);
}

#[test]
fn weak_hubs_keep_their_relief_although_the_bandwidth_is_not_set() {
    for capacity in [3000.0, 1200.0] {
        let mut cluster = Cluster::thin(capacity);
        cluster.aims.hub_bytes_per_s = None;
        (0..20).for_each(|_| _ = cluster.look(&trade(15_000.0)));
        assert!(!cluster.is_any_full(&trade(15_000.0)));
        assert_eq!(cluster.changes(&trade(15_000.0)), 0, "the lanes do not rest");
        cluster.changes(&trade(5000.0));
        assert!(!cluster.is_any_full(&trade(5000.0)));
        cluster.changes(&trade(0.0));
        assert_eq!(cluster.homes.len(), 1);
    }
}

#[test]
#[should_panic(expected = "too few lanes")]
fn links_that_are_full_only_at_times_get_relief_too() {
    let mut cluster = Cluster::thin(f32::MAX);
    cluster.aims.hub_bytes_per_s = None;
    for second in 0..30 {
        cluster.is_slow = second % 8 == 7;
        cluster.look(&trade(15_000.0));
    }
    assert!(cluster.homes.len() >= 12, "too few lanes: {}", cluster.homes.len());
}

#[test]
fn lanes_that_are_too_few_for_a_sudden_load_get_what_it_needs_and_no_more() {
    let mut cluster = Cluster { capacity: Box::new(|_| 6000.0), ..Cluster::large() };
    cluster.changes(&trade(0.0));
    cluster.changes(&trade(60_000.0));
    assert_eq!(cluster.homes.len(), 20);
}

#[test]
fn a_full_lane_among_many_leaves_its_hub() {
    let (mut cluster, peak) = (Cluster::large(), trade(60_000.0));
    cluster.changes(&peak);
    let weak = cluster.homes[&Lane(3)].clone();
    cluster.capacity = Box::new(move |hub| if hub == weak { 2000.0 } else { f32::MAX });
    assert_eq!((0..10).filter(|_| cluster.look(&peak)).count(), 1);
    assert!(cluster.homes.len() == 20 && !cluster.is_any_full(&peak));
    assert_eq!(cluster.changes(&peak), 0);
}

#[test]
fn so_it_does_while_half_of_the_other_lanes_round_trips_are_late() {
    let (mut cluster, peak) = (Cluster::large(), trade(60_000.0));
    cluster.changes(&peak);
    let weak = cluster.homes[&Lane(3)].clone();
    cluster.capacity = Box::new(move |hub| if hub == weak { 500.0 } else { f32::MAX });
    cluster.late_trips_share_min = 0.5;
    assert_eq!((0..4).filter(|_| cluster.look(&peak)).count(), 1);
    assert!(cluster.homes.len() == 20 && !cluster.is_any_full(&peak));
}

#[test]
fn a_full_lane_whose_next_hub_is_no_better_leaves_its_shards_to_the_others() {
    for lane in [Lane::FIRST, Lane(3), Lane(19)] {
        let (mut cluster, peak) = (Cluster::large(), trade(60_000.0));
        cluster.changes(&peak);
        let mut strong = cluster.homes.clone();
        strong.remove(&lane);
        let is_strong = move |hub: &str| strong.values().any(|home| home == hub);
        cluster.capacity = Box::new(move |hub| if is_strong(hub) { f32::MAX } else { 2000.0 });
        (0..20).for_each(|_| _ = cluster.look(&peak));
        assert!(!cluster.is_any_full(&peak), "{lane:?}");
        assert_eq!((cluster.homes.len(), cluster.changes(&peak)), (19, 0));
    }
}

#[test]
fn late_round_trips_shun_a_hub_only_while_its_links_are_busy() {
    for (commits, shunned) in [(0.0, 0), (4000.0, 0), (6000.0, 1)] {
        let mut cluster = Cluster::large();
        cluster.aims.lanes_min = 6;
        cluster.changes(&trade(commits));
        let mut lanes = cluster.loads(&trade(commits));
        lanes[1].load.late_trips_share = 0.4;
        let hub = |address: &String| Hub {
            address: address.clone(),
            zone: Default::default(),
            late_share: 0.02,
        };
        let hubs = Vec::from_iter(cluster.hubs.iter().map(hub));
        (0..10).for_each(|_| _ = cluster.planner.look(cluster.now, cluster.aims, &lanes, &hubs));
        assert_eq!(cluster.planner.shunned.len(), shunned, "at {commits}");
    }
}

#[test]
fn lanes_that_one_hub_has_taken_spread_in_one_step() {
    let (mut cluster, load) = (Cluster::new(8), trade(60_000.0));
    cluster.changes(&load);
    cluster.homes.values_mut().for_each(|home| *home = "n3".into());
    assert_eq!(cluster.changes(&load), 1);
    assert!(cluster.hubs.chunks(1).all(|hub| cluster.uses_any(hub)));
}

#[test]
fn lanes_leave_starved_hubs_and_do_not_come_back() {
    let (mut cluster, peak) = (Cluster::large(), trade(60_000.0));
    cluster.changes(&peak);
    let starved = Vec::from_iter(cluster.homes.values().step_by(3).cloned());
    cluster.starve(&starved);
    assert_eq!(cluster.changes(&peak), 1);
    assert!(cluster.homes.len() == 20 && !cluster.uses_any(&starved));
    // Without a lane they look as good as any.
    cluster.starve(&[]);
    cluster.changes(&trade(0.0));
    cluster.changes(&peak);
    assert!(cluster.homes.len() == 20 && !cluster.uses_any(&starved));
}

#[test]
fn lanes_leave_starved_hubs_although_most_lanes_are_on_those() {
    let (mut cluster, load) = (Cluster::new(10), trade(1000.0));
    cluster.aims.lanes_min = 4;
    cluster.changes(&load);
    let starved = Vec::from_iter(cluster.homes.values().take(3).cloned());
    cluster.starve(&starved);
    cluster.changes(&load);
    assert!(cluster.homes.len() == 4 && !cluster.uses_any(&starved));
}

#[test]
fn with_no_idle_hub_the_others_take_on_the_shards_of_a_starved_one() {
    for lane in [Lane::FIRST, Lane(5), Lane(15)] {
        let mut cluster = Cluster::thin(2000.0);
        cluster.changes(&trade(15_000.0));
        let starved = [cluster.homes[&lane].clone()];
        cluster.starve(&starved);
        cluster.changes(&trade(15_000.0));
        assert!(cluster.homes.len() == 15 && !cluster.uses_any(&starved));
        assert_eq!(cluster.changes(&trade(15_000.0)), 0);
    }
}

#[test]
fn a_load_that_needs_every_hub_does_without_few_of_them() {
    let mut cluster = Cluster::thin(2000.0);
    cluster.changes(&trade(15_000.0));
    cluster.starve(&cluster.hubs.clone()[..5]);
    cluster.changes(&trade(15_000.0));
    assert_eq!((cluster.homes.len(), cluster.changes(&trade(15_000.0))), (14, 0));
}

#[test]
fn slow_spells_that_go_round_the_hubs_soon_move_no_lane() {
    let (mut cluster, peak) = (Cluster::large(), trade(60_000.0));
    cluster.changes(&peak);
    let moves = (0..10).map(|lane| {
        cluster.starve(&[cluster.homes[&Lane(lane)].clone()]);
        (0..15).filter(|_| cluster.look(&peak)).count()
    });
    assert_eq!(Vec::from_iter(moves), [1, 1, 1, 0, 0, 0, 0, 0, 0, 0]);
}

#[test]
fn a_lane_that_refuses_commits_leaves_its_hub_as_soon_however_many_are_shunned() {
    let (mut cluster, peak) = (Cluster::large(), trade(60_000.0));
    cluster.changes(&peak);
    let looks = (0..7).map(|lane| {
        let weak = cluster.homes[&Lane(lane)].clone();
        cluster.capacity = Box::new(move |hub| if hub == weak { 1000.0 } else { f32::MAX });
        (1..LOOKS).find(|_| cluster.look(&peak) && !cluster.is_any_full(&peak))
    });
    assert_eq!(Vec::from_iter(looks), [Some(3); 7]);
}

#[test]
fn a_lane_that_refuses_commits_leaves_its_hub_although_the_load_wants_every_hub() {
    let (mut cluster, load) = (Cluster::large(), trade(120_000.0));
    cluster.planner.shunned = cluster.hubs[1..5].to_vec();
    cluster.changes(&load);
    assert_eq!(cluster.homes.len(), 28);
    let weak = cluster.homes[&Lane(20)].clone();
    cluster.capacity = Box::new(move |hub| if hub == weak { 2500.0 } else { f32::MAX });
    assert_eq!(Vec::from_iter((1..=10).filter(|_| cluster.look(&load))), [3]);
    assert!(!cluster.is_any_full(&load));
    assert_eq!((cluster.changes(&load), cluster.homes.len()), (0, 27));
}

#[test]
fn a_lane_leaves_a_hub_that_is_always_late_as_soon_however_many_are_shunned() {
    let (mut cluster, peak) = (Cluster::large(), trade(60_000.0));
    cluster.changes(&peak);
    let looks = (0..7).map(|lane| {
        let late = cluster.homes[&Lane(lane)].clone();
        cluster.lateness = Box::new(move |hub| if hub == late { 0.95 } else { 0.02 });
        (1..LOOKS).find(|_| cluster.look(&peak))
    });
    assert_eq!(Vec::from_iter(looks), [Some(8); 7]);
}

/// Makes the hub of a lane too weak for it. Tells whether the lane has left it after some looks.
fn leaves_weak_hub(cluster: &mut Cluster, lane: Lane, load: &[f32]) -> bool {
    let weak = cluster.homes[&lane].clone();
    cluster.capacity = Box::new(move |hub| if hub == weak { 1000.0 } else { f32::MAX });
    (0..12).for_each(|_| _ = cluster.look(load));
    !cluster.is_any_full(load)
}

#[test]
fn hubs_that_have_recovered_make_room_for_weak_ones() {
    let (mut cluster, peak) = (Cluster::large(), trade(60_000.0));
    cluster.changes(&peak);
    assert!((0..16).all(|lane| leaves_weak_hub(&mut cluster, Lane(lane), &peak)));
    assert_eq!((cluster.homes.len(), cluster.planner.shunned.len()), (20, 10));
}

#[test]
fn a_lane_that_rations_on_any_hub_stops_touring_them() {
    let (mut cluster, peak) = (Cluster::large(), trade(60_000.0));
    cluster.aims.lanes_min = 20;
    cluster.changes(&peak);
    let mut look = || {
        let weak = cluster.homes[&Lane::FIRST].clone();
        cluster.capacity = Box::new(move |hub| if hub == weak { 1000.0 } else { f32::MAX });
        cluster.look(&peak)
    };
    let changes = [3 * LOOKS, 2 * LOOKS].map(|looks| (0..looks).filter(|_| look()).count());
    assert!(changes[0] > 10 && changes[1] == 0, "{changes:?}");
}

/// Leaves these hubs with hardly any CPU, and the others with enough.
fn starve_badly(cluster: &mut Cluster, hubs: &[String]) {
    let [late, weak] = [hubs.to_vec(), hubs.to_vec()];
    cluster.lateness = Box::new(move |hub| if late.contains(&hub.into()) { 0.7 } else { 0.02 });
    cluster.capacity = Box::new(move |hub| if weak.contains(&hub.into()) { 100.0 } else { 1e9 });
}

fn few_hubs(hubs: usize, lanes: usize, load: &[f32]) -> Cluster {
    let mut cluster = Cluster::new(hubs);
    cluster.aims.lanes_min = lanes;
    cluster.changes(load);
    cluster
}

#[test]
fn a_lane_leaves_each_starved_hub_for_an_idle_one_however_few_the_hubs() {
    for (hubs, lanes) in [(2, 1), (3, 1), (3, 2), (4, 2), (5, 4)] {
        let load = trade(2400.0);
        let mut cluster = few_hubs(hubs, lanes, &load);
        for spell in 0..12 {
            let starved = [cluster.homes[&Lane((spell % lanes) as u8)].clone()];
            starve_badly(&mut cluster, &starved);
            let changes = Vec::from_iter((1..=12).filter(|_| cluster.look(&load)));
            assert_eq!(changes, [3], "spell {spell} of {lanes} lanes on {hubs} hubs");
            assert!(!cluster.uses_any(&starved) && cluster.planner.shunned == starved);
        }
    }
}

#[test]
fn so_it_does_while_the_shunned_hub_is_still_starved() {
    let load = trade(2400.0);
    let (mut cluster, mut starved) = (few_hubs(5, 1, &load), Vec::new());
    for _ in 0..2 {
        starved.push(cluster.homes[&Lane::FIRST].clone());
        starve_badly(&mut cluster, &starved);
        assert!(cluster.changes(&load) == 1 && !cluster.uses_any(&starved));
    }
}

#[test]
fn so_it_does_without_rationing_and_under_a_planner_that_has_just_begun() {
    let load = trade(2400.0);
    let mut cluster = few_hubs(4, 2, &load);
    let starved = [cluster.homes[&Lane(1)].clone()];
    let idle = cluster.hubs.chunks(1).find(|hub| !cluster.uses_any(hub)).unwrap().to_vec();
    cluster.planner = Planner::default();
    cluster.planner.shunned = idle;
    starve_badly(&mut cluster, &starved);
    cluster.capacity = Box::new(|_| f32::MAX);
    assert_eq!(Vec::from_iter((1..=30).filter(|_| cluster.look(&load))), [8]);
    assert!(!cluster.uses_any(&starved));
}

#[test]
fn a_lane_that_stalls_on_a_starved_hub_leaves_it_as_soon_as_one_that_rations() {
    let mut cluster = few_hubs(4, 2, &trade(2400.0));
    let starved = [cluster.homes[&Lane(1)].clone()];
    starve_badly(&mut cluster, &starved);
    cluster.capacity = Box::new(|_| f32::MAX);
    assert_eq!(Vec::from_iter((1..=30).filter(|_| cluster.look(&trade(800.0)))), [3]);
}

#[test]
fn a_starved_hub_is_not_cleared_by_the_looks_that_its_reports_miss() {
    let load = trade(2400.0);
    let mut cluster = few_hubs(4, 2, &load);
    let (all, starved) = (cluster.hubs.clone(), [cluster.homes[&Lane(1)].clone()]);
    starve_badly(&mut cluster, &starved);
    for look in 1..=4 {
        cluster.hubs = all.clone();
        cluster.hubs.retain(|hub| look != 3 || *hub != starved[0]);
        cluster.look(&load);
    }
    assert!(!cluster.uses_any(&starved));
}

#[test]
fn a_lane_that_starves_any_of_few_hubs_stops_touring_them() {
    let load = trade(2400.0);
    let mut cluster = few_hubs(4, 2, &load);
    let mut look = || {
        let starved = [cluster.homes[&Lane(1)].clone()];
        starve_badly(&mut cluster, &starved);
        cluster.look(&load)
    };
    let changes = [LOOKS, 4 * LOOKS].map(|looks| (0..looks).filter(|_| look()).count());
    assert!(changes[0] > 0 && changes[1] == 0, "{changes:?}");
}

#[test]
fn a_hub_that_is_still_late_is_not_pardoned() {
    let (mut cluster, peak) = (Cluster::large(), trade(60_000.0));
    let late = cluster.hubs[22..].to_vec();
    cluster.starve(&late);
    cluster.planner.shunned = late.clone();
    cluster.changes(&peak);
    leaves_weak_hub(&mut cluster, Lane(3), &peak);
    assert_eq!(cluster.planner.shunned, late);
}

#[test]
fn new_lanes_go_to_the_hubs_that_are_least_late() {
    let mut cluster = Cluster::large();
    let later = cluster.hubs[1..12].to_vec();
    let is_later = later.clone();
    cluster.lateness =
        Box::new(move |hub| if is_later.contains(&hub.into()) { 0.04 } else { 0.01 });
    cluster.changes(&trade(60_000.0));
    assert!(cluster.homes.len() == 20 && !cluster.uses_any(&later));
}

#[test]
fn a_lane_that_rations_leaves_a_shunned_hub_before_lanes_are_added() {
    let mut cluster = Cluster::large();
    cluster.changes(&trade(0.0));
    let (lanes, weak) = (cluster.homes.len(), cluster.homes[&Lane(1)].clone());
    cluster.planner.shunned = vec![weak.clone()];
    cluster.aims.lanes_min = lanes + 1;
    cluster.capacity = Box::new(move |hub| if hub == weak { 100.0 } else { f32::MAX });
    assert!(cluster.look(&trade(3000.0)));
    assert!(cluster.homes.len() == lanes && !cluster.is_any_full(&trade(3000.0)));
}

#[test]
fn a_lost_zone_and_its_return_cost_one_change_each() {
    let (mut cluster, peak) = (Cluster::large(), trade(60_000.0));
    cluster.changes(&peak);
    let all = cluster.hubs.clone();
    let idle =
        Vec::from_iter(all.chunks(1).filter(|hub| !cluster.uses_any(hub)).flatten().cloned());
    // Heirs are the idle hubs, shunned or not, and one of them gets two lanes.
    cluster.planner.shunned = idle[..4].to_vec();
    let heirs = [0, 1, 2, 4, 4, 5, 6, 3].map(|hub| idle[hub].clone());
    let lost = (12..).zip(heirs).filter_map(|(lane, heir)| cluster.homes.insert(Lane(lane), heir));
    let lost = Vec::from_iter(lost.chain(idle[9..].iter().cloned()));
    cluster.hubs.retain(|hub| !lost.contains(hub));
    assert_eq!(Vec::from_iter((0..30).filter(|_| cluster.look(&peak))), [0]);
    cluster.hubs = all;
    assert_eq!(cluster.changes(&peak), 1);
    assert!(cluster.homes.len() == 20 && !cluster.uses_any(&idle[..4]));
}

#[test]
fn a_burst_after_a_fault_adds_no_lane_even_if_the_planner_is_new() {
    for is_new in [false, true] {
        let mut cluster = Cluster::large();
        cluster.changes(&trade(60_000.0));
        if is_new {
            cluster.planner = Planner::default();
        }
        for commits in [60_000.0, 60_000.0, 95_000.0, 75_000.0, 60_000.0] {
            assert!(!cluster.look(&trade(commits)), "{is_new}");
        }
    }
}

#[test]
fn no_hub_is_left_for_a_short_stall_or_when_all_are_late() {
    let (mut cluster, peak) = (Cluster::large(), trade(60_000.0));
    cluster.changes(&peak);
    for second in 0..100 {
        cluster.starve(&cluster.hubs.clone()[..usize::from(second % 12 < 5)]);
        assert!(!cluster.look(&peak));
    }
    cluster.starve(&Vec::from_iter(cluster.homes.values().cloned()));
    assert_eq!(cluster.changes(&peak), 0);
}

#[test]
fn a_lane_that_makes_any_hub_late_does_not_tour_them_all() {
    let mut cluster = Cluster::new(9);
    let mut look = || {
        cluster.starve(&[cluster.homes[&Lane::FIRST].clone()]);
        cluster.look(&trade(3000.0))
    };
    assert_eq!((0..3 * LOOKS).filter(|_| look()).count(), 3);
}

#[test]
fn a_cluster_that_is_slow_everywhere_does_not_split_without_end() {
    for (hubs, commit_bytes) in [(400, 1000.0), (400, 5000.0), (8, 5000.0)] {
        let mut cluster = Cluster { is_slow: true, members: 8, commit_bytes, ..Cluster::new(hubs) };
        let loads = [AIM * 4.0 / Shard::COUNT as f32; Shard::COUNT];
        cluster.changes(&loads);
        assert_eq!(cluster.homes.len(), 4);
        assert_eq!(cluster.changes(&loads), 0);
    }
}

#[test]
fn hosts_that_are_busy_now_and_then_add_no_lane_even_as_the_load_rises() {
    let mut cluster = Cluster::large();
    cluster.changes(&trade(0.0));
    let mut late_changes = 0;
    for second in 0..200 {
        // Another hub stalls in each two seconds, and the sales that it refuses are repeated.
        let busy = cluster
            .homes
            .values()
            .nth(second / 2 % cluster.homes.len())
            .cloned()
            .filter(|_| second > 7);
        cluster.capacity =
            Box::new(move |hub| if busy.as_deref() == Some(hub) { 500.0 } else { f32::MAX });
        let has_changed = cluster.look(&trade(3000.0 * second.min(20) as f32));
        late_changes += usize::from(has_changed && second > 30);
    }
    assert!(cluster.homes.len() <= 22 && late_changes == 0, "{}", cluster.homes.len());
}

#[test]
fn nothing_changes_when_all_hubs_are_slow_at_once_unless_that_lasts() {
    let mut cluster = Cluster::large();
    cluster.changes(&trade(60_000.0));
    // Commits fall off before any lane rations.
    cluster.look(&trade(40_000.0));
    cluster.capacity = Box::new(|_| 1500.0);
    // Refused sales are repeated.
    assert!((0..35).all(|_| !cluster.look(&trade(90_000.0))));
    cluster.capacity = Box::new(|_| f32::MAX);
    assert_eq!(cluster.changes(&trade(60_000.0)), 0);
    // Each further lane then saves more.
    cluster.capacity = Box::new(|_| 1500.0);
    cluster.changes(&trade(60_000.0));
    assert_eq!(cluster.homes.len(), 32);
}

#[test]
fn a_fault_under_a_light_load_adds_no_lane() {
    let mut cluster = Cluster::large();
    cluster.changes(&trade(8000.0));
    cluster.capacity = Box::new(|_| 500.0);
    assert!((0..30).all(|_| !cluster.look(&trade(8000.0))));
}

#[test]
fn lanes_that_a_bulk_load_has_left_uneven_are_evened_out_before_the_trade_fills_one() {
    let mut cluster = Cluster { commit_bytes: 500e3, ..Cluster::new(16) };
    cluster.aims.lanes_min = 16;
    cluster.changes(&[&[50.0; 11][..], &[0.0; Shard::COUNT - 11]].concat());
    cluster.commit_bytes = 10e3;
    cluster.capacity = Box::new(|_| 2500.0);
    for second in 1..=30 {
        let rates = trade(750.0 * second.min(20) as f32);
        cluster.look(&rates);
        assert!(!cluster.is_any_full(&rates), "in second {second}");
    }
    let lanes = cluster.loads(&trade(15_000.0));
    assert!(lanes.iter().all(|lane| lane.load.commits_per_s < 1600.0));
}

#[test]
fn a_tenth_of_the_peak_gets_no_lane_that_it_does_not_need_after_a_bulk_load_or_in_a_rise() {
    for (bulk_seconds, packets, lanes) in [(1, 1.0, 1), (1, 5.0, 2), (5, 5.0, 2)] {
        let mut cluster = Cluster { commit_bytes: 500e3, packets, ..Cluster::new(40) };
        // It comes as fast as one lane takes it.
        (0..bulk_seconds).for_each(|_| _ = cluster.look(&trade(300.0)));
        cluster.commit_bytes = 5000.0;
        for second in 1..60 {
            let burst = if second % 5 == 0 { 2.0 } else { 1.0 };
            cluster.look(&trade(1000.0 * second.min(6) as f32 * burst));
        }
        assert_eq!(cluster.homes.len(), lanes);
    }
}

#[test]
fn a_bulk_load_that_lasts_gets_lanes_while_they_make_it_faster() {
    for (source_mb_s, lanes) in [(60.0, 1), (300.0, 4), (2000.0, 8)] {
        let mut cluster = Cluster { commit_bytes: 1e6, ..Cluster::new(8) };
        cluster.changes(&trade(0.0));
        for second in 0..20 {
            // Lanes take more in one second than in the next, as they wait for their flushes.
            let mean = f32::min(source_mb_s, 150.0 * cluster.homes.len() as f32);
            cluster.look(&trade(mean * [1.5, 0.5][second % 2]));
        }
        assert_eq!(cluster.homes.len(), lanes);
    }
}

#[test]
fn a_hand_over_that_keeps_failing_does_not_keep_lanes_from_being_added() {
    let mut cluster = Cluster::new(8);
    let homes = cluster.homes.clone();
    cluster.planner.shunned = homes.values().cloned().collect();
    let is_split = (0..5).any(|_| {
        cluster.homes = homes.clone();
        cluster.look(&trade(15_000.0)) && cluster.homes.len() > 1
    });
    assert!(is_split);
}

#[test]
fn a_lone_lane_that_rations_is_split_before_it_refuses_anything() {
    let mut cluster = Cluster { is_slow: true, ..Cluster::new(8) };
    assert!((0..3).any(|_| cluster.look(&trade(2400.0))));
    assert!((1..SHRINK_LOOKS).all(|_| !cluster.look(&trade(2400.0))));
    assert_eq!(cluster.homes.len(), 2);
}
