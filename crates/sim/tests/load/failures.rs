//! A failure under load is felt only by those who need what failed, and only while it lasts.

use fencepost_sim::world::{Fate, ms, spawn};

use crate::chain::*;

const FOUR_LANES: Shape = Shape { sequencers: 6, lanes_min: 4, sale_bytes: 400, ..SMALL };

/// Does something to the busiest sequencer, and looks at the sales of the other nodes.
fn fail_the_sequencer(fail: impl Fn(&Chain, usize) + 'static) {
    FOUR_LANES.run(async move |chain| {
        chain.pass(4).await;
        let usual = chain.pass(4).await;
        let (failed, lanes) = (chain.sequencer(), chain.cluster.lanes_seen_by(0));
        let its_lanes = lanes.iter().filter(|(node, _)| *node == failed);
        let its_shards: Vec<_> = its_lanes.flat_map(|(_, lane)| &lane.shard_numbers).collect();
        fail(chain, failed);
        let during = chain.pass(6).await;
        chain.cluster.kill(failed);
        chain.close().await;

        let sales = |span, on_its_lanes| {
            chain.trade.receipts(span, |receipt| {
                let shard = chain.trade.shops[receipt.shop].volume.shard();
                receipt.node != failed && its_shards.contains(&&shard) == on_its_lanes
            })
        };
        let longest = sales(&during, true).percentile(1.0);
        println!("the longest sale on its lanes: {longest:?}");
        assert_usual(&sales(&during, false), &sales(&usual, false), "of other lanes");
        assert!(longest < ms(2500), "{longest:?}");
    });
}

#[test]
fn a_killed_sequencer() {
    fail_the_sequencer(|chain, node| chain.cluster.kill(node));
}

#[test]
fn a_frozen_sequencer() {
    fail_the_sequencer(|chain, node| chain.cluster.process(node).pause());
}

#[test]
fn a_sequencer_that_is_cut_off() {
    fail_the_sequencer(|chain, node| {
        let others = Vec::from_iter(chain.cluster.numbers().filter(|other| *other != node));
        chain.cluster.cut(&[node], &others);
    });
}

#[test]
fn a_stopped_sequencer() {
    fail_the_sequencer(|chain, node| {
        let cluster = chain.cluster.clone();
        spawn(async move { cluster.stop(node).await }).forget();
    });
}

/// Every call must also be answered within 10 s, or the simulator reports it.
#[test]
fn the_store_hangs_for_30_s() {
    FOUR_LANES.run(async |chain| {
        chain.pass(4).await;
        let usual = chain.pass(4).await;
        let hang = chain.cluster.store.intercept(|_| Some(Fate::Lost));
        chain.pass(30).await;
        hang.cancel();
        chain.pass(3).await;
        let after = chain.pass(4).await;
        chain.close().await;
        assert_usual(&chain.all(&after), &chain.all(&usual), "3 s after");
    });
}
