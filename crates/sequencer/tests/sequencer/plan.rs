//! The planner, on a cluster that does as it is told.

use std::collections::BTreeMap;

use fencepost_core::{Lane, Shard};
use fencepost_sequencer::{LaneLoad, Plan, Planner};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const AIM: f32 = 1000.0;
/// More than any change waits for.
const LOOKS: usize = 100;

struct Cluster {
    planner: Planner,
    nodes: Vec<String>,
    homes: BTreeMap<Lane, String>,
    /// Each shard's lane.
    lanes: [Lane; Shard::COUNT],
    /// What each commit counts as.
    weight: f64,
    is_rationing: bool,
}

impl Cluster {
    fn new(nodes: usize) -> Self {
        let nodes: Vec<_> = (0..nodes).map(|node| format!("n{node}")).collect();
        let homes = [(Lane::FIRST, nodes[0].clone())].into();
        Self {
            planner: Planner::new(AIM.into()),
            nodes,
            homes,
            lanes: [Lane::FIRST; _],
            weight: 1.0,
            is_rationing: false,
        }
    }

    fn loads(&self, loads: &[f32]) -> Vec<LaneLoad> {
        let lane = |(&lane, node): (&Lane, &String)| {
            let shards = Shard::all().filter(|shard| self.lanes[shard.index()] == lane);
            let shards: Vec<_> = shards.map(|shard| (shard, loads[shard.index()])).collect();
            let commits_per_s =
                shards.iter().map(|(_, load)| f64::from(*load)).sum::<f64>() / self.weight;
            LaneLoad {
                lane,
                node: node.clone(),
                shards,
                commits_per_s,
                is_rationing: self.is_rationing,
            }
        };
        self.homes.iter().map(lane).collect()
    }

    /// Looks once, and says whether anything changed.
    fn look(&mut self, loads: &[f32]) -> bool {
        match self.planner.look(&self.loads(loads), &self.nodes) {
            None => return false,
            Some(Plan::HandOver(lane, node)) => drop(self.homes.insert(lane, node)),
            Some(Plan::Move { open, moves }) => {
                for (lane, node) in &open {
                    assert_eq!(self.homes.insert(*lane, node.clone()), None, "it runs already");
                }
                for (from, gifts) in moves {
                    for (shard, to) in gifts {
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
            let load: f32 = lane.shards.iter().map(|(_, load)| load).sum();
            prop_assert!(load <= 2.0 * AIM + hottest, "{lane:?}");
        }
        let count = |node| cluster.homes.values().filter(|home| *home == node).count();
        let counts: Vec<_> = cluster.nodes.iter().map(count).collect();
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
            _ => 15.0 + ((shard * 31 + look * 17) % 7) as f32,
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
    cluster.planner = Planner::new(AIM.into()).with_lanes_min(4);
    assert_eq!(cluster.changes(&[0.0; Shard::COUNT]), 1);
    assert_eq!(cluster.homes.len(), 4);
    cluster.changes(&[AIM / 4.0; Shard::COUNT]);
    assert!(cluster.homes.len() > 8);
    cluster.changes(&[0.0; Shard::COUNT]);
    assert_eq!(cluster.homes.len(), 4);
}

#[test]
fn a_lane_that_rations_splits_although_it_accepts_little_and_stays_split_for_a_while() {
    let (mut cluster, loads) = (Cluster::new(8), [AIM * 0.7 / Shard::COUNT as f32; Shard::COUNT]);
    assert_eq!(cluster.changes(&loads), 0);
    cluster.is_rationing = true;
    cluster.changes(&loads);
    assert_eq!(cluster.homes.len(), 3);
    cluster.is_rationing = false;
    assert!((0..30).all(|_| !cluster.look(&loads)));
    cluster.changes(&loads);
    assert_eq!(cluster.homes.len(), 1);
}

#[test]
fn large_commits_get_no_more_lanes_than_there_are_nodes() {
    let mut cluster = Cluster { weight: 100.0, ..Cluster::new(4) };
    cluster.changes(&[AIM; Shard::COUNT]);
    assert_eq!(cluster.homes.len(), 4);
}

#[test]
fn a_cluster_that_is_slow_everywhere_does_not_split_without_end() {
    let mut cluster = Cluster { is_rationing: true, ..Cluster::new(400) };
    cluster.changes(&[AIM * 4.0 / Shard::COUNT as f32; Shard::COUNT]);
    assert_eq!(cluster.homes.len(), 6);
}

#[test]
fn a_short_bulk_load_adds_no_lane_but_as_short_a_rush_of_commits_does() {
    let lanes_after_three_looks = |weight| {
        let mut cluster = Cluster { weight, ..Cluster::new(4) };
        (0..3).for_each(|_| _ = cluster.look(&[AIM / 16.5; Shard::COUNT]));
        cluster.homes.len()
    };
    assert_eq!([100.0, 1.0].map(lanes_after_three_looks), [1, 4]);
}
