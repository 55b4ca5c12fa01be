//! Four hundred nodes. They take minutes, so run them by name with `--ignored`.

use fencepost_sim::world::{Fate, Way, ms};

use crate::chain::*;

/// A twentieth of the peak, on lanes that are planned for a twentieth of the usual load.
const CHAIN: Shape = Shape {
    nodes: 400,
    sequencers: 32,
    lanes_min: 10,
    lane_aim: 400.0,
    hot: Shops { count: 5, sales_per_s: 150.0, nodes: 58 },
    ordinary: Shops { count: 700, sales_per_s: 3.2, nodes: 3 },
    sale_bytes: 400,
    has_relays: true,
    has_long_window: true,
};

/// What one of eight lanes has to carry at the peak.
#[test]
#[ignore = "it takes minutes"]
fn one_lane_at_the_peak() {
    let hot = Shops { count: 6, sales_per_s: 300.0, nodes: 58 };
    let ordinary = Shops { count: 1750, sales_per_s: 3.2, nodes: 3 };
    Shape { sequencers: 2, lanes_min: 1, lane_aim: 1e9, hot, ordinary, ..CHAIN }.run(
        async |chain| {
            chain.pass(2).await;
            let usual = chain.pass(2).await;
            chain.close().await;
            let (sent, received) =
                (chain.busiest(&usual, Way::Out), chain.busiest(&usual, Way::In));
            println!("bytes and packets a second: {sent:.0?} out, {received:.0?} in");
        },
    );
}

/// Fails four sequencers and 36 edges for 12 s, and looks at the sales of the other nodes.
/// Gives the bucket's reads meanwhile, as a multiple of the usual ones.
fn fail_a_tenth(are_cut_from_the_store: bool) -> f64 {
    CHAIN.run(async move |chain| {
        chain.pass(4).await;
        let usual = chain.pass(8).await;
        let sequencers = chain.cluster.lanes_seen_by(0).into_iter().map(|(node, _)| node);
        let failed = Vec::from_iter(sequencers.take(4).chain(100..136));
        let healthy = Vec::from_iter(chain.cluster.numbers().filter(|n| !failed.contains(n)));
        chain.cluster.cut(&failed, &healthy);
        let cut_off = failed.clone();
        let store_cut = chain.cluster.store.intercept(move |request| {
            (are_cut_from_the_store && cut_off.contains(&request.node)).then_some(Fate::Lost)
        });
        let during = chain.pass(12).await;
        chain.cluster.mend(&failed, &healthy);
        store_cut.cancel();
        chain.pass(2).await;
        let after = chain.pass(4).await;
        chain.close().await;

        let on_healthy = |span| chain.trade.receipts(span, |r| !failed.contains(&r.node));
        let longest = on_healthy(&during).percentile(1.0);
        let reads = |span| chain.counted("store: read", span) as f64 / seconds(span);
        let (usual_reads, reads) = (reads(&usual), reads(&during));
        println!("the longest sale on a healthy node: {longest:?}; {} dials", chain.dials(&during));
        println!("store reads a second: {reads:.0}; usually {usual_reads:.0}");
        let on_failed = chain.trade.receipts(&during, |r| failed.contains(&r.node));
        let (saved, p50) = (on_failed.saved(), on_failed.percentile(0.5));
        println!("on the failed nodes, {saved} of {} were saved; p50 {p50:?}", on_failed.0.len());
        assert_usual(&on_healthy(&after), &on_healthy(&usual), "2 s after");
        assert!(longest < ms(2500), "{longest:?}");
        reads / usual_reads
    })
}

#[test]
#[ignore = "it takes minutes"]
fn a_tenth_is_cut_off_from_everything() {
    assert!(fail_a_tenth(true) < 5.0);
}

#[test]
#[ignore = "it takes minutes"]
#[should_panic(expected = "the known miss")]
fn a_tenth_is_cut_off_from_its_peers() {
    let reads = fail_a_tenth(false);
    assert!(reads < 42.0, "{reads:.0} times the usual reads");
    assert!(reads < 5.0, "the known miss: {reads:.0} times the usual reads");
}
