//! A link that cannot carry the load carries what it can, and is as quick as ever afterwards.

use std::time::Duration;

use fencepost_core::Error;
use fencepost_service::Service;
use fencepost_sim::world::{Capacity, Way, ms};
use futures::future::join_all;

use crate::chain::*;

const BY_DELAY: Duration = ms(60_000);
const BY_LOSS: Duration = ms(20);

/// What the sequencer's link is limited to, as multiples of what the usual trade sends.
#[derive(Clone, Copy)]
struct Limit {
    bytes: f64,
    packets: f64,
    buffer: Duration,
}

/// Limits the sequencer's link for 12 s, in which the trade is multiplied by `factor`. Of the share
/// of the usual trade that the link could carry, `kept_min` must get through.
fn squeeze(shape: Shape, limit: Limit, factor: f64, kept_min: f64) {
    squeeze_shops(shape, limit, factor, kept_min, 0.99);
}

/// The same, where over `ordinary_min` of the ordinary shops' sales must be saved.
fn squeeze_shops(shape: Shape, limit: Limit, factor: f64, kept_min: f64, ordinary_min: f64) {
    let (kept, ordinary_saved) = shares_under(shape, limit, factor);
    assert!(kept >= kept_min, "{kept:.2} of what the link can carry got through");
    assert!(ordinary_saved > ordinary_min, "hot shops crowded the others out");
}

/// The two shares that [`squeeze_shops`] judges. All else must be right.
fn shares_under(shape: Shape, limit: Limit, factor: f64) -> (f64, f64) {
    shape.run(async move |chain| {
        chain.pass(4).await;
        let usual = chain.pass(8).await;
        let (sequencer, (bytes, packets)) = (chain.sequencer(), chain.busiest(&usual, Way::Out));
        let capacity = Capacity {
            bytes_per_s: bytes * limit.bytes,
            packets_per_s: packets * limit.packets,
            buffer: limit.buffer,
        };
        chain.cluster.interfaces.limit(sequencer, Way::Out, Some(capacity));
        chain.trade.factor.set(factor);
        let squeezed = chain.pass(12).await;
        chain.cluster.interfaces.limit(sequencer, Way::Out, None);
        chain.trade.factor.set(1.0);
        chain.pass(2).await;
        let after = chain.pass(4).await;
        chain.close().await;

        let could_carry = chain.goodput(&usual) * limit.bytes.min(limit.packets);
        let kept = chain.goodput(&squeezed) / could_carry;
        let (all, ordinary) = (chain.all(&squeezed), chain.ordinary(&squeezed));
        let late_refusals = all.0.iter().filter(|receipt| receipt.was_refused_late).count();
        let takeovers = chain.counted("took the lane", &(squeezed.start..after.end));
        let ordinary_saved = ordinary.saved() as f64 / ordinary.0.len() as f64;
        println!("kept {kept:.2}; {takeovers} takeovers; {late_refusals} refused after reading");
        println!("ordinary shops: {ordinary_saved:.3} saved, p50 {:?}", ordinary.percentile(0.5));
        assert_usual(&chain.all(&after), &chain.all(&usual), "2 s after");
        assert_eq!((takeovers, late_refusals), (0, 0));
        (kept, ordinary_saved)
    })
}

#[test]
fn half_the_bytes_by_delay() {
    squeeze(SMALL, Limit { bytes: 0.5, packets: 1e3, buffer: BY_DELAY }, 1.0, 0.8);
}

#[test]
fn half_the_bytes_by_loss() {
    squeeze(SMALL, Limit { bytes: 0.5, packets: 1e3, buffer: BY_LOSS }, 1.0, 0.8);
}

#[test]
fn half_the_packets_by_delay() {
    squeeze(SMALL, Limit { bytes: 1e3, packets: 0.5, buffer: BY_DELAY }, 1.0, 0.8);
}

#[test]
fn half_the_packets_by_loss() {
    squeeze(SMALL, Limit { bytes: 1e3, packets: 0.5, buffer: BY_LOSS }, 1.0, 0.8);
}

#[test]
fn three_times_what_the_link_carries() {
    let shape = Shape { has_relays: false, ..SMALL };
    squeeze(shape, Limit { bytes: 1.0, packets: 1e3, buffer: BY_DELAY }, 3.0, 0.9);
}

/// With relays the ordinary shops alone would take about seven eighths of the link. A lane keeps half
/// of it for them, which is 57% of their sales. To save them all it would have to starve the hot ones.
#[test]
fn three_times_what_the_link_carries_with_relays() {
    squeeze_shops(SMALL, Limit { bytes: 1.0, packets: 1e3, buffer: BY_DELAY }, 3.0, 0.9, 0.6);
}

/// A concurrent transaction of SQL asks for its turn last, when its shop's other sales wait for it.
#[test]
fn a_full_lane_holds_a_transaction_back_at_its_start_and_not_at_its_reserved_turn() {
    Shape { has_relays: false, ..SMALL }.run(async |chain| {
        let usual = chain.pass(4).await;
        let (bytes_per_s, _) = chain.busiest(&usual, Way::Out);
        let capacity = Capacity { bytes_per_s, packets_per_s: 1e9, buffer: BY_DELAY };
        chain.cluster.interfaces.limit(chain.sequencer(), Way::Out, Some(capacity));
        chain.trade.factor.set(3.0);
        chain.pass(5).await;
        let shop = &chain.trade.shops[0];
        let node = chain.cluster.node(shop.nodes[0]);
        let starts =
            node.wait(join_all((0..20).map(|_| node.engine.admit(&shop.volume)))).await.unwrap();
        assert!(starts.iter().any(|start| matches!(start, Err(Error::Overloaded(_)))));
        for _ in 0..5 {
            let turn = async { node.engine.begin_reserved(&shop.volume, ms(500)).await.map(drop) };
            node.wait(turn).await.unwrap().unwrap();
        }
        chain.cluster.interfaces.limit(chain.sequencer(), Way::Out, None);
        chain.trade.factor.set(1.0);
        chain.close().await;
    });
}

/// The test that collapsed on separate machines: one lane at 2,400 sales a second.
const CROWD: Shape = Shape {
    nodes: 400,
    hot: Shops { count: 4, sales_per_s: 150.0, nodes: 58 },
    ordinary: Shops { count: 560, sales_per_s: 3.2, nodes: 3 },
    sale_bytes: 400,
    ..SMALL
};

#[test]
#[ignore = "it takes minutes"]
#[should_panic(expected = "the known miss")]
fn half_the_bytes_by_loss_on_400_nodes() {
    let limit = Limit { bytes: 0.5, packets: 1e3, buffer: BY_LOSS };
    let (kept, ordinary_saved) = shares_under(CROWD, limit, 1.0);
    assert!(kept >= 0.8 && ordinary_saved > 0.8, "{kept:.2}, {ordinary_saved:.3}");
    assert!(ordinary_saved > 0.99, "the known miss: hot shops crowded the others out");
}

#[test]
#[ignore = "it takes minutes"]
#[should_panic(expected = "the known miss")]
fn half_the_packets_by_delay_on_400_nodes() {
    let limit = Limit { bytes: 1e3, packets: 0.5, buffer: BY_DELAY };
    let (kept, ordinary_saved) = shares_under(CROWD, limit, 1.0);
    assert!(kept >= 0.55 && ordinary_saved > 0.93, "{kept:.2}, {ordinary_saved:.3}");
    // Which of the two misses depends on the schedule.
    assert!(kept >= 0.8 && ordinary_saved > 0.99, "the known miss: {kept:.2}, {ordinary_saved:.3}");
}

#[test]
fn an_edge_with_a_thin_link_slows_nobody_else_and_keeps_its_own_shops() {
    thin_edge(SMALL);
}

#[test]
fn so_does_a_thin_edge_that_follows_without_relays() {
    thin_edge(Shape { has_relays: false, ..SMALL });
}

fn thin_edge(shape: Shape) {
    shape.run(async |chain| {
        chain.pass(4).await;
        let usual = chain.pass(4).await;
        let shops = &chain.trade.shops;
        let follows_all =
            |node: &usize| shops[..SMALL.hot.count].iter().all(|s| s.nodes.contains(node));
        let thin = (SMALL.sequencers..SMALL.nodes).find(follows_all).unwrap();
        // Half of what the hot shops' commits alone need.
        let bytes_per_s = (SMALL.hot.count * SMALL.sale_bytes) as f64 * SMALL.hot.sales_per_s / 2.0;
        let capacity = Capacity { bytes_per_s, packets_per_s: 1e9, buffer: BY_DELAY };
        chain.cluster.interfaces.limit(thin, Way::In, Some(capacity));
        let squeezed = chain.pass(20).await;
        chain.cluster.interfaces.limit(thin, Way::In, None);
        chain.pass(2).await;
        let after = chain.pass(4).await;
        chain.close().await;

        let ordinary = |span, is_thin| {
            chain.trade.receipts(span, |r| r.shop >= SMALL.hot.count && (r.node == thin) == is_thin)
        };
        let own = ordinary(&squeezed, true);
        let saved = own.saved() as f64 / own.0.len() as f64;
        println!(
            "ordinary shops on the thin edge: {saved:.3} saved, p50 {:?}, p90 {:?}",
            own.percentile(0.5),
            own.percentile(0.9)
        );
        assert_usual(&chain.all(&after), &chain.all(&usual), "2 s after");
        assert_usual(&ordinary(&squeezed, false), &ordinary(&usual, false), "on other nodes");
        assert!(saved > 0.95, "the hot shops' commits crowded its own out");
        assert!(own.percentile(0.9) < ms(3000));
    });
}
