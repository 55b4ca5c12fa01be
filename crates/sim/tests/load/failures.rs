//! A failure under load is felt only by those who need what failed, and only while it lasts.

use fencepost_sim::world::{Fate, ms, spawn};
use tokio_util::sync::CancellationToken;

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

#[test]
fn nodes_that_come_back_ask_their_peers_for_the_lanes_and_not_the_bucket() {
    let hot = Shops { count: 1, sales_per_s: 20.0, nodes: 1 };
    let ordinary = Shops { count: 4, sales_per_s: 5.0, nodes: 1 };
    let shape = Shape { nodes: 40, sequencers: 12, lanes_min: 10, hot, ordinary, ..SMALL };
    shape.run(async move |chain| {
        chain.pass(4).await;
        let usual = chain.pass(10).await;
        let (failed, all) = (Vec::from_iter(24..40), Vec::from_iter(chain.cluster.numbers()));
        chain.cluster.cut(&failed, &all);
        let store_cut = CancellationToken::new();
        let held = Fate::Held(store_cut.clone());
        chain.cluster.store.intercept(move |it| (it.node >= 24).then(|| held.clone()));
        chain.pass(14).await;
        // The requests of these seconds all arrive with the healing.
        let before = chain.pass(6).await;
        chain.cluster.mend(&failed, &all);
        store_cut.cancel();
        let healing = before.start..chain.pass(4).await.end;
        assert!(failed.iter().all(|node| chain.cluster.lanes_seen_by(*node).len() == 10));
        chain.close().await;

        let [usual, reads] = [usual, healing].map(|span| chain.counted("store: read", &span));
        println!("{reads} reads; usually {usual}");
        // One look for each lane would read its manifest and the bucket's identity.
        assert!(reads < usual + 2 * 10 * failed.len() as u64);
    });
}
