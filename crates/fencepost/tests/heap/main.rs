//! Under each kind of load, a node's heap grows by no more than its budgets count.
//!
//! A slow machine only spreads a load out, which lowers the peak. So it cannot fail a test here.

mod faces;
mod rig;
mod slow;

use std::{future::ready, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use fencepost_consumers::{Consumers, Cursors};
use fencepost_core::{Changes, Lsn, PAGE_BYTES, PageNo, Write, Writes};
use fencepost_service::{Follow, Service};
use futures::{StreamExt, future::join_all, stream};
use rig::{MIB, Node, http2, read_past, with_node};
use serde_json::json;

// What work counts as while it runs, by docs/node-limits.md, on the smallest node.
const REQUEST_BYTES: usize = 8 << 10;
const LOOKUP_BYTES: usize = MIB;
const CURSOR_BYTES: usize = 400;
const SAVES_BYTES: usize = 32 * MIB;
const CENSUS_READS_BYTES: usize = 16 * MIB;
// The same for the least cache.
const COLD_READS_BYTES: usize = 8 * MIB;
const LATE_FEEDS_BYTES: usize = 32 * MIB;
const LANES_BYTES: usize = 192 * MIB;

fn page(number: PageNo) -> Write {
    Write::whole(number, Bytes::from(format!("{number:8}").repeat(PAGE_BYTES / 8)))
}

fn inline(writes: impl IntoIterator<Item = Write>) -> Changes {
    Changes::Inline(Writes::pack(Vec::from_iter(writes).iter().map(Write::borrowed)).unwrap())
}

fn sale() -> Changes {
    inline([Write { page: 0, offset: 0, data: "tea".into() }])
}

async fn make_shops(node: &Node, count: usize) {
    let make = async |shop| node.commit(&format!("shop-{shop}"), sale()).await;
    stream::iter(0..count).for_each_concurrent(500, make).await;
}

/// Through another node.
async fn make_consumers(node: &Node, count: usize, shops: usize) {
    let name = |shop| format!("marrowfield-grocers-store-{shop:05}").parse().unwrap();
    let cursors = Cursors::from_iter((0..shops).map(|shop| (name(shop), Lsn::EMPTY)));
    Consumers::new(node.store.clone()).save("c0", cursors).await.unwrap();
    let first = node.store.get("consumers/c0").await.unwrap().unwrap().bytes;
    let copy =
        async |n| node.store.create(&format!("consumers/c{n}"), first.clone()).await.unwrap();
    join_all((1..count).map(copy)).await;
}

#[test]
fn commits_that_have_read_many_consecutive_pages() {
    with_node(async |node| {
        let commit = async |shop| {
            node.commit_after(&format!("shop-{shop}"), (0..30_000).collect(), sale()).await;
        };
        node.stays_within(200 * REQUEST_BYTES, join_all((0..200).map(commit))).await;
    });
}

#[test]
fn idle_connections() {
    with_node(async |node| {
        let writes = Vec::from_iter(
            (0..8).map(|page| json!({"page": page, "offset": 0, "data": "dGVh".repeat(1365)})),
        );
        let body = json!({"id": "a", "base": 0, "writes": writes}).to_string();
        let request = http2("/v1/volumes/shop/commits", &body);
        let new = async |_| {
            let mut socket = node.send(&request).await;
            read_past(&mut socket, "{\"").await;
            socket
        };
        let _new = node
            .stays_within(0, stream::iter(0..900).map(new).buffered(20).collect::<Vec<_>>())
            .await;
        let old = |_| node.insist("POST /v1/volumes/shop/commits".into(), &body);
        let _old = node
            .stays_within(0, stream::iter(0..100).map(old).buffered(20).collect::<Vec<_>>())
            .await;
        let old = |_| node.insist("GET /healthz".into(), "");
        let _old = node
            .stays_within(0, stream::iter(0..900).map(old).buffered(20).collect::<Vec<_>>())
            .await;
    });
}

#[test]
fn cold_reads_of_an_import() {
    with_node(async |node| {
        let writes = stream::iter(0..512).map(|n| Ok((32 * n..32 * (n + 1)).map(page).collect()));
        let changes = node.engine.upload(&"shop".parse().unwrap(), writes.boxed()).await.unwrap();
        node.commit("shop", changes).await;
        // The import is no longer the head, so the cache does not start to fetch all of it.
        node.commit("shop", inline([page(200_000)])).await;
        let read = |n: u32| {
            let pages = Vec::from_iter((0..14).map(|k| (32 * (36 * k + n)).to_string()));
            node.insist(format!("GET /v1/volumes/shop/pages?page={}", pages.join(",")), "")
        };
        let bytes = COLD_READS_BYTES + 36 * (REQUEST_BYTES + 14 * PAGE_BYTES);
        node.stays_within(bytes, join_all((0..36).map(read))).await;
    });
}

#[test]
fn late_subscribers_that_stop_reading() {
    with_node(async |node| {
        let commit = async |n: u32| {
            let pages = (4 * (n / 8)..4 * (n / 8 + 1)).map(page);
            node.commit(&format!("shop-{}", n % 8), inline(pages)).await;
        };
        stream::iter(0..8 * 64).for_each_concurrent(128, commit).await;
        let request = http2("/v1/feed?prefix=shop-&changes=true", "");
        let follow = async |_| {
            let mut socket = node.send(&request).await;
            read_past(&mut socket, ": commit").await;
            socket
        };
        let feeds = stream::iter(0..24).then(follow).collect::<Vec<_>>();
        node.stays_within(LATE_FEEDS_BYTES, feeds).await;
    });
}

#[test]
fn shops_that_are_made_under_open_feeds() {
    with_node(async |node| {
        let follow = |_| node.insist("GET /v1/feed?prefix=shop-".into(), "");
        let mut feeds = stream::iter(0..200).map(follow).buffered(20).collect::<Vec<_>>().await;
        let load = async {
            let ends = feeds.iter_mut().map(|feed| rig::count_commits(feed, 400));
            tokio::join!(make_shops(node, 400), join_all(ends));
        };
        node.stays_within(0, load).await;
    });
}

#[test]
fn feeds_of_many_shops_that_start_together() {
    with_node(async |node| {
        make_shops(node, 5000).await;
        let follow = |_| node.ask("GET /v1/feed?prefix=shop-&from_head=true", "");
        // The node keeps one replica of each shop for all feeds.
        let _first = node.insist("GET /v1/feed?prefix=shop-&from_head=true".into(), "").await;
        node.stays_within(40 * LOOKUP_BYTES, join_all((0..40).map(follow))).await;
    });
}

/// Each waits for its heads, so here all are under way at once.
#[test]
fn feeds_of_many_shops_that_wait_to_start() {
    const SHOPS: usize = 5000;
    with_node(async |node| {
        make_shops(node, SHOPS).await;
        let follow = async |_| {
            let cursors = (0..SHOPS).map(|shop| (format!("shop-{shop}").parse().unwrap(), None));
            node.engine.follow(Follow { cursors: cursors.collect(), ..Follow::default() }).await
        };
        let _replicas = follow(0).await.unwrap();
        let feeds =
            node.stays_within(16 * SHOPS * CURSOR_BYTES, join_all((0..16).map(follow))).await;
        assert!(feeds.iter().all(Result::is_ok));
    });
}

#[test]
fn saves_of_one_cursor_by_consumers_of_many_shops() {
    with_node(async |node| {
        make_consumers(node, 50, 10_000).await;
        make_shops(node, 1).await;
        let save =
            |n| node.insist(format!("POST /v1/consumers/c{n}"), r#"{"cursors":{"shop-0":1}}"#);
        node.stays_within(SAVES_BYTES, join_all((0..50).map(save))).await;
    });
}

#[test]
fn measuring_the_lag_of_many_consumers() {
    with_node(async |node| {
        make_consumers(node, 150, 4000).await;
        let list = node.insist("GET /v1/consumers".into(), "");
        node.stays_within(CENSUS_READS_BYTES, list).await;
    });
}

#[test]
fn commits_that_wait_for_compaction() {
    rig::with_lanes(4, async |node| {
        make_shops(node, 200).await;
        let lanes = || node.engine.status().lanes;
        while lanes().iter().filter(|lane| lane.volumes >= 25).count() < 3 {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        let commit = async |n: u32| {
            let pages = (1 + 64 * (n / 200)..).take(64);
            let (shop, changes) = (format!("shop-{}", n % 200), inline(pages.map(page)));
            node.engine.commit(rig::proposal(&shop, Default::default(), changes)).await
        };
        let saved = stream::iter(0..1200).map(commit).buffer_unordered(16);
        let until_refused = async {
            node.bucket.takes_no_segments.store(true, Relaxed);
            let is_saved = |saved: &fencepost_core::Result<_>| {
                saved.as_ref().inspect_err(|it| assert_eq!(it.code(), "overloaded")).is_ok()
            };
            saved.take_while(|saved| ready(is_saved(saved))).count().await
        };
        let bytes = LANES_BYTES + 16 * (REQUEST_BYTES + 64 * PAGE_BYTES);
        assert!(node.stays_within(bytes, until_refused).await > 100);
    });
}
