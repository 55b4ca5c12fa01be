//! A lane leaves a hub that cannot carry it.

use std::{collections::VecDeque, time::Duration};

use fencepost_consumers::LanePlan;
use fencepost_sim::world::{Capacity, Way, dice, ms};

use crate::chain::*;

const LANES: u8 = 5;

const NO_IDLE_HUB: Shape = Shape {
    nodes: 10,
    sequencers: LANES as usize,
    hot: Shops { count: 1, sales_per_s: 20.0, nodes: 4 },
    ordinary: Shops { count: 200, sales_per_s: 3.0, nodes: 8 },
    sale_bytes: 4000,
    ..SMALL
};

/// Spreads the shards over [`LANES`] lanes, which the planner is then free to change.
async fn open_lanes(chain: &Chain) {
    let store = chain.cluster.operator();
    LanePlan::update(&store, |plan| plan.min_lanes = LANES.try_into().ok()).await.unwrap();
    while chain.cluster.lanes_seen_by(0).len() < LANES.into() {
        chain.pass(1).await;
    }
    LanePlan::update(&store, |plan| plan.min_lanes = None).await.unwrap();
    chain.pass(4).await;
}

/// One hub's link shrinks to a third of what the busiest sends. Gives for how long sales fail.
fn refusals_last(shape: Shape) -> Duration {
    shape.run(async |chain| {
        open_lanes(chain).await;
        let usual = chain.pass(4).await;
        let lanes = chain.cluster.lanes_seen_by(0);
        let (weak, bytes_per_s) =
            (lanes[lanes.len() - 1].0, chain.busiest(&usual, Way::Out).0 / 3.0);
        let capacity = Capacity { bytes_per_s, packets_per_s: 1e9, buffer: ms(250) };
        chain.cluster.interfaces.limit(weak, Way::Out, Some(capacity));
        let during = chain.pass(25).await;
        chain.cluster.interfaces.limit(weak, Way::Out, None);
        chain.close().await;
        let failed = chain.trade.receipts(&during, |it| !it.is_saved && it.node != weak);
        let last = failed.0.iter().map(|receipt| receipt.span.0).max();
        let time = last.map_or(Duration::ZERO, |last| last - during.start);
        println!("{} sales failed, the last of them after {time:?}", failed.0.len());
        assert!(chain.cluster.lanes_seen_by(0).iter().all(|(hub, _)| *hub != weak));
        time
    })
}

#[test]
fn without_an_idle_hub_the_other_lanes_take_its_shards() {
    assert!(refusals_last(NO_IDLE_HUB) < ms(20_000));
}

#[test]
fn a_lane_leaves_a_slow_hub_before_a_sale_fails() {
    let time = refusals_last(Shape { sequencers: 8, ..NO_IDLE_HUB });
    assert!(time.is_zero(), "sales failed for {time:?}");
}

/// As on a host that withholds much of its CPU, a hub is late with its tasks and its packets, whatever its load.
fn set_starved(chain: &Chain, hub: usize, is_starved: bool) {
    let (wait, jitter) = if is_starved { (ms(60), ms(20)) } else { Default::default() };
    chain.cluster.process(hub).processor.keep_waiting(wait);
    chain.cluster.interfaces.jitter(hub, jitter);
}

/// Every 12 s another hub with a lane is starved, for 24 s. In all, that is more hubs than may be shunned.
#[test]
fn no_sale_fails_while_slow_spells_go_round_the_hubs() {
    let ordinary = Shops { sales_per_s: 6.0, ..NO_IDLE_HUB.ordinary };
    Shape { nodes: 16, sequencers: 10, ordinary, ..NO_IDLE_HUB }.run(async |chain| {
        chain.cluster.numbers().for_each(|node| chain.cluster.process(node).processor.limit(2.0));
        open_lanes(chain).await;
        let (mut starved, mut spans) = (VecDeque::new(), Vec::new());
        for _ in 0..6 {
            let hubs = chain.cluster.lanes_seen_by(15).into_iter().map(|(hub, _)| hub);
            let mut sound = Vec::from_iter(hubs.filter(|hub| !starved.contains(hub)));
            dice::shuffle(&mut sound);
            starved.push_back(sound[0]);
            set_starved(chain, sound[0], true);
            if starved.len() > 2 {
                set_starved(chain, starved.pop_front().unwrap(), false);
            }
            spans.push(chain.pass(12).await);
        }
        starved.into_iter().for_each(|hub| set_starved(chain, hub, false));
        chain.close().await;
        let during = spans[0].start..spans[spans.len() - 1].end;
        let at_edges = chain.trade.receipts(&during, |it| it.node >= chain.shape.sequencers);
        let [p90, p99] = [0.9, 0.99].map(|share| at_edges.percentile(share));
        println!("p90 {p90:?}; p99 {p99:?}; {} moves", chain.counted("took the lane", &during));
        assert_eq!(at_edges.0.iter().filter(|it| !it.is_saved).count(), 0);
    });
}

/// Four hubs run two lanes, so only one may be shunned as a rule. Every 16 s another lane's hub is starved.
#[test]
fn lanes_leave_starved_hubs_in_turn_although_the_hubs_are_few() {
    let ordinary = Shops { count: 40, sales_per_s: 6.0, nodes: 4 };
    Shape { nodes: 8, sequencers: 4, ordinary, ..NO_IDLE_HUB }.run(async |chain| {
        chain.cluster.numbers().for_each(|node| chain.cluster.process(node).processor.limit(2.0));
        let store = chain.cluster.operator();
        LanePlan::update(&store, |plan| plan.min_lanes = 2.try_into().ok()).await.unwrap();
        chain.pass(18).await;
        let (mut spans, mut stays) = (Vec::new(), 0);
        for spell in 0..4 {
            let hub = || chain.cluster.lanes_seen_by(7)[spell % 2].0;
            let starved = hub();
            set_starved(chain, starved, true);
            spans.push(chain.pass(16).await);
            stays += usize::from(hub() == starved);
            set_starved(chain, starved, false);
        }
        chain.close().await;
        let during = spans[0].start..spans[spans.len() - 1].end;
        let at_edges = chain.trade.receipts(&during, |it| it.node >= chain.shape.sequencers);
        let [p90, p99] = [0.9, 0.99].map(|share| at_edges.percentile(share));
        println!("p90 {p90:?}; p99 {p99:?}; {} sales", at_edges.0.len());
        let failed = at_edges.0.iter().filter(|it| !it.is_saved).count();
        assert_eq!((stays, failed), (0, 0), "spells in which the lane stayed, and failed sales");
    });
}
