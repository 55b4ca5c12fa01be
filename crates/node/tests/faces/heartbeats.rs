//! A feed that waits for its pages.

use std::sync::atomic::Ordering::SeqCst;

use crate::{Node, engine::CHAIN_VOLUMES};

/// Reads the feed until it has said `words`. A client gives up on a silence long before this does.
async fn hear(feed: &mut reqwest::Response, words: &str) -> String {
    let mut text = String::new();
    while !text.contains(words) {
        let chunk = tokio::time::timeout(std::time::Duration::from_secs(30), feed.chunk()).await;
        let chunk = chunk.expect("the feed is silent").unwrap().expect("the feed has ended");
        text += &String::from_utf8_lossy(&chunk);
    }
    text
}

#[tokio::test]
async fn a_feed_whose_pages_are_queued_sends_heartbeats_until_they_come() {
    let node = Node::start("");
    let mut feed = node.get("queued/feed?after=0&pages=true").await;
    hear(&mut feed, ": heartbeat\n\n: heartbeat\n\n").await;
    node.engine.release.cancel();
    hear(&mut feed, "\"lsn\":1").await;
}

#[tokio::test]
async fn a_feed_that_gets_neither_its_pages_nor_a_head_ends_with_the_cause() {
    let node = Node::start("");
    let mut feed = node.get("cut-off/feed?after=0&pages=true").await;
    assert!(!hear(&mut feed, "no answer from the object store").await.contains("heartbeat"));
}

/// A sale's own miss would queue behind all of them.
#[tokio::test]
async fn a_feed_reads_for_only_some_of_its_snapshots_at_once() {
    let (node, client) = (Node::start(""), reqwest::Client::builder().no_proxy().build().unwrap());
    let url = format!("http://{}/v1/feed?prefix=chain-&snapshot=true", node.address);
    let mut feed = client.get(url).send().await.unwrap();
    hear(&mut feed, ": heartbeat\n\n").await;
    let reads = node.engine.chain_reads.load(SeqCst);
    assert!((1..CHAIN_VOLUMES / 2).contains(&reads), "{reads}");
}
