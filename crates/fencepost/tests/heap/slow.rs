//! A crowd of late subscribers on slow links is served within the budgets, and none is closed.

use std::time::Duration;

use fencepost_core::{Changes, Write};
use fencepost_proto::{self as proto, feed_call::Kind, frames};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};
use tokio::{io::AsyncWriteExt, net::TcpStream};

use crate::rig::{Node, read_past, skip, upgrade, with_node};
use crate::{LATE_FEEDS_BYTES, inline, page};

const SUBSCRIBERS: usize = 300;
/// After this long, a large read may have a slow client closed.
const PATIENCE: Duration = Duration::from_secs(1);

/// They read by turns, so each stands still most of the time. Each sends `heartbeat` meanwhile,
/// which also resets a connection that the node has closed.
async fn all_catch_up(
    node: &Node,
    writes: fn(u32) -> Changes,
    heartbeat: &[u8],
    follow: impl AsyncFn() -> TcpStream,
) {
    let commit = async |number| node.commit("shop", writes(number)).await;
    stream::iter(0..200).for_each_concurrent(100, commit).await;
    let load = async {
        let (mut feeds, mut sent_at) = (Vec::new(), Instant::now());
        for turn in 0..3 * SUBSCRIBERS {
            if turn < SUBSCRIBERS {
                feeds.push(follow().await);
            } else if turn == SUBSCRIBERS {
                sleep(PATIENCE).await;
            }
            skip(&mut feeds[turn % SUBSCRIBERS], 48 << 10).await;
            if sent_at.elapsed() > Duration::from_millis(500) {
                sent_at = Instant::now();
                for feed in &mut feeds {
                    feed.write_all(heartbeat).await.unwrap();
                }
            }
        }
        feeds
    };
    node.stays_within(LATE_FEEDS_BYTES, load).await;
}

fn all_catch_up_by_events(detail: &str, writes: fn(u32) -> Changes) {
    let path = format!("/v1/volumes/shop/feed?after=0&{detail}=true");
    let request = format!("GET {path} HTTP/1.1\r\nhost: localhost\r\n\r\n");
    with_node(async |node| {
        let follow = async || node.send_narrowly(request.as_bytes()).await;
        all_catch_up(node, writes, b"\r\n", follow).await;
    });
}

fn one_page(number: u32) -> Changes {
    inline([page(number)])
}

#[test]
fn slow_subscribers_of_events_are_all_served() {
    all_catch_up_by_events("changes", one_page);
}

#[test]
fn slow_subscribers_of_pages_that_must_be_loaded_are_all_served() {
    all_catch_up_by_events("pages", |number| {
        inline((3 * number..).take(3).map(|page| Write { page, offset: 0, data: "tea".into() }))
    });
}

#[test]
fn slow_subscribers_in_frames_are_all_served() {
    let call = |kind| {
        let mut bytes = Vec::new();
        frames::put_message(&mut bytes, &proto::FeedCall { number: 1, kind: Some(kind) });
        bytes
    };
    let open = call(Kind::Open(proto::FollowRequest {
        cursors: vec![proto::Cursor {
            volume: "shop".into(),
            after: Some(0),
            ..Default::default()
        }],
        detail: proto::Detail::Changes.into(),
        ..Default::default()
    }));
    let credit = call(Kind::Credit(1 << 20));
    with_node(async |node| {
        let follow = async || {
            let mut socket = node.send_narrowly(&upgrade(frames::FEEDS)).await;
            read_past(&mut socket, "GMT\r\n").await;
            socket.write_all(&[&open[..], &credit].concat()).await.unwrap();
            socket
        };
        all_catch_up(node, one_page, &credit, follow).await;
    });
}
