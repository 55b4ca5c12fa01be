//! A lane leaves a hub that cannot carry it.

use std::time::Duration;

use fencepost_consumers::LanePlan;
use fencepost_sim::world::{Capacity, Way, ms};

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

/// One hub's link shrinks to a third of what the busiest sends. Gives for how long sales fail.
fn refusals_last(shape: Shape) -> Duration {
    shape.run(async |chain| {
        let store = chain.cluster.operator();
        LanePlan::update(&store, |plan| plan.min_lanes = LANES.try_into().ok()).await.unwrap();
        while chain.cluster.lanes_seen_by(0).len() < LANES.into() {
            chain.pass(1).await;
        }
        LanePlan::update(&store, |plan| plan.min_lanes = None).await.unwrap();
        chain.pass(4).await;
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
fn a_lane_that_refuses_sales_leaves_for_an_idle_hub() {
    assert!(refusals_last(Shape { sequencers: 8, ..NO_IDLE_HUB }) < ms(20_000));
}

#[test]
fn without_an_idle_hub_the_other_lanes_take_its_shards() {
    assert!(refusals_last(NO_IDLE_HUB) < ms(20_000));
}

#[test]
#[should_panic(expected = "the known miss")]
fn a_lane_leaves_a_slow_hub_before_a_sale_fails() {
    let time = refusals_last(Shape { sequencers: 8, ..NO_IDLE_HUB });
    assert!(time.is_zero(), "the known miss: sales failed for {time:?}");
}
