//! Subscribers return with a backlog, to nodes whose processors have little to spare.

use std::time::Duration;

use fencepost_core::Lsn;
use fencepost_service::{FeedItem, Follow, Service};
use fencepost_sim::world::{Cost, ms, now, spawn};
use futures::{StreamExt, future::join_all};

use crate::chain::*;

const BUSY: Shape = Shape {
    nodes: 2,
    sequencers: 1,
    hot: Shops { count: 1, sales_per_s: 10.0, nodes: 2 },
    ordinary: Shops { count: 60, sales_per_s: 3.0, nodes: 2 },
    sale_bytes: 120,
    has_long_window: false,
    ..SMALL
};

/// Has so many subscribers follow each shop from its start. Gives the time until all are level.
async fn catch_up(chain: &Chain, subscribers: usize) -> Duration {
    let (node, began) = (chain.cluster.node(0), now());
    let follow = |_| {
        let (node, shops) = (node.clone(), chain.trade.shops.iter());
        let cursors = shops.map(|shop| (shop.volume.clone(), Some(Lsn(1).into()))).collect();
        spawn(async move {
            let request = node.engine.follow(Follow { cursors, ..Follow::default() });
            let mut feed = node.wait(request).await.unwrap().unwrap();
            loop {
                match node.wait(feed.next()).await.unwrap().unwrap().unwrap() {
                    FeedItem::Commits(_, commits) => {
                        node.process.processor.spend(Cost::EVENT * commits.len() as u32);
                    }
                    FeedItem::Heartbeat => return,
                    _ => assert!(now() - began < ms(120_000), "a subscriber starves"),
                }
            }
        })
    };
    join_all((0..subscribers).map(follow)).await;
    now() - began
}

/// The longest sale while 100 subscribers catch up on 30 s, at a node with a quarter of a core.
fn longest_sale(shape: Shape) -> Duration {
    shape.run(async |chain| {
        chain.pass(30).await;
        chain.cluster.process(0).processor.limit(0.25);
        let (began, took) = (now(), catch_up(chain, 100).await);
        chain.close().await;
        let longest = chain.all(&(began..began + took)).percentile(1.0);
        println!("level after {took:?}; the longest sale took {longest:?}");
        longest
    })
}

#[test]
fn subscribers_that_catch_up_hold_up_no_sale() {
    let longest = longest_sale(BUSY);
    assert!(longest < ms(1500), "the known miss: a sale took {longest:?}");
}

#[test]
fn subscribers_catch_up_although_their_node_is_always_late() {
    BUSY.run(async |chain| {
        chain.pass(10).await;
        chain.cluster.process(0).processor.keep_waiting(ms(10));
        let took = catch_up(chain, 100).await;
        chain.close().await;
        println!("level after {took:?}");
        assert!(took < ms(40_000), "they took {took:?}");
    });
}
