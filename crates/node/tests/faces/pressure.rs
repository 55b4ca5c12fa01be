//! Clients that stall, flood or vanish, and a node that stops.

use std::sync::{Arc, atomic::Ordering::SeqCst};
use std::time::Duration;

use fencepost_proto::{self as proto, answer, call::Kind, fencepost_client::FencepostClient};
use futures::{StreamExt, stream};
use reqwest::Method;
use tokio::net::{TcpListener, TcpStream};
use tonic::{Streaming, transport::Channel};

use crate::{Node, eventually};

/// The node's own buffers, and the kernel's on both sides.
pub const STALLED_PAGES_MAX: usize = (64 << 20) / 4096;

/// A session that sends these calls, in batches, and stays open.
async fn session(
    mut rpc: FencepostClient<Channel>,
    count: u64,
    kind: Kind,
) -> Streaming<proto::Answers> {
    let calls =
        stream::iter(0..count).map(move |number| proto::Call { number, kind: Some(kind.clone()) });
    let batches = calls.chunks(500).map(|calls| proto::Calls { calls });
    rpc.session(batches.chain(stream::pending())).await.unwrap().into_inner()
}

pub fn slow_commit() -> Kind {
    Kind::Commit(proto::CommitRequest { volume: "slow".into(), ..Default::default() })
}

/// Waits until the engine has stopped being asked for pages, and tells how many it gave.
pub async fn pages_at_rest(node: &Node) -> usize {
    let given = || node.engine.pages_given.load(SeqCst);
    eventually("the node reads on for a client that does not", async || {
        let before = given();
        tokio::time::sleep(Duration::from_millis(300)).await;
        before > 0 && given() == before
    })
    .await;
    node.engine.pages_given.swap(0, SeqCst)
}

#[tokio::test]
async fn a_stream_that_is_not_read_stops_and_later_goes_on() {
    let node = Node::start("");
    let _events = node.get("v/feed?after=0&pages=true").await;
    assert!(pages_at_rest(&node).await < STALLED_PAGES_MAX);
    let _export = node.get("v/export").await;
    assert!(pages_at_rest(&node).await < STALLED_PAGES_MAX);

    let cursors = vec![proto::Cursor { volume: "v".into(), after: Some(0), ..Default::default() }];
    let request = proto::FollowRequest {
        cursors,
        detail: proto::Detail::Changes.into(),
        ..Default::default()
    };
    let feed = node.grpc().await.follow(request).await.unwrap().into_inner();
    let stalled_at = pages_at_rest(&node).await;
    assert!(stalled_at < STALLED_PAGES_MAX);
    let events = feed.flat_map(|message| stream::iter(message.unwrap().events));
    let lsns: Vec<_> =
        events.take(2 * stalled_at).map(|event| event.state.unwrap().lsn).collect().await;
    assert!(lsns.into_iter().eq(1..=2 * stalled_at as u64));
}

#[tokio::test]
async fn stalled_exports_leave_room_for_commits() {
    let (node, mut exports) = (Node::start(""), Vec::new());
    while exports.last().is_none_or(|last: &reqwest::Response| last.status() == 200) {
        assert!(exports.len() < 100);
        exports.push(node.get("v/export").await);
    }
    assert_eq!(exports.last().unwrap().status(), 429);
    let commit = node.http(Method::POST, "v/commits").body(r#"{"base": 0}"#).send().await.unwrap();
    assert_eq!(commit.status(), 200);
    drop(exports);
    eventually("the room comes back", async || node.get("v/export").await.status() == 200).await;
}

#[tokio::test]
async fn a_flooding_session_is_refused_early_and_leaves_room_for_others() {
    let node = Node::start("");
    let answers = session(node.grpc().await, 100_000, slow_commit()).await;
    let mut answers = answers.flat_map(|batch| stream::iter(batch.unwrap().answers)).take(100_000);
    let mut saved = 0;
    while let Some(answer) = answers.next().await {
        match answer.kind.unwrap() {
            answer::Kind::Failure(failure) => assert_eq!(failure.code, "overloaded"),
            _ => saved += 1,
        }
        if answer.number == 99_999 {
            assert_eq!(node.get("v").await.status(), 200);
            node.engine.release.cancel();
        }
    }
    assert_eq!(saved, node.engine.commits_started.load(SeqCst));
    assert!((10_000..30_000).contains(&saved), "{saved}");
}

#[tokio::test]
async fn starts_that_wait_for_their_pages_hold_the_next_ones_back() {
    let node = Node::start("");
    let begin = Kind::Begin(proto::Begin {
        volume: "cold".into(),
        pages: vec![0],
        turn_ms: 0,
        ..Default::default()
    });
    let mut answers = session(node.grpc().await, 500, begin).await;
    let mut next = async || answers.message().await.unwrap().unwrap();
    let mut begun = 0;
    while begun == 0 {
        begun = next().await.begun;
    }
    assert!(begun <= 256, "{begun}");
    node.engine.release.cancel();
    while next().await.begun < 500 {}
}

#[tokio::test]
async fn a_frozen_client_loses_its_attempts() {
    let node = Node::start("");
    let wire = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let rpc =
        FencepostClient::connect(format!("http://{}", wire.local_addr().unwrap())).await.unwrap();
    let (mut near, _) = wire.accept().await.unwrap();
    let mut far = TcpStream::connect(&node.address).await.unwrap();
    let begin = Kind::Begin(proto::Begin {
        volume: "v".into(),
        pages: Vec::new(),
        turn_ms: 30_000,
        ..Default::default()
    });
    let _answers = tokio::select! {
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("the connection ended"),
        answers = async {
            let mut answers = session(rpc, 1, begin).await;
            answers.message().await.unwrap();
            answers
        } => answers,
    };
    // Both sockets are still open, but nothing passes between them.
    assert_eq!(Arc::strong_count(&node.engine.attempts), 2);
    eventually("the attempt ends", async || Arc::strong_count(&node.engine.attempts) == 1).await;
}

#[tokio::test]
async fn a_node_that_stops_answers_what_it_has_started() {
    let node = Node::start("");
    let mut answers = session(node.grpc().await, 1, slow_commit()).await;
    let post = tokio::spawn(node.http(Method::POST, "slow/commits").body(r#"{"base": 4}"#).send());
    eventually("both commits start", async || node.engine.commits_started.load(SeqCst) == 2).await;
    let stopped = tokio::spawn(node.server.stop());
    eventually("the port closes", async || TcpStream::connect(&node.address).await.is_err()).await;
    assert!(!stopped.is_finished());
    node.engine.release.cancel();
    assert_eq!(post.await.unwrap().unwrap().text().await.unwrap(), r#"{"lsn":5}"#);
    let answer = answers.message().await.unwrap().unwrap().answers.remove(0);
    assert_eq!(answer.kind, Some(answer::Kind::Commit(proto::CommitReply { lsn: 1 })));
    assert_eq!(
        proto::error_of(&answers.message().await.unwrap_err()).unwrap().code(),
        "unavailable"
    );
    stopped.await.unwrap();
}

/// The node shares this thread, so it finds all requests at once, and the commit last.
#[tokio::test]
async fn a_commit_does_not_wait_for_a_crowd_that_has_yet_to_start() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    const CROWD: usize = 300;
    let (node, mut sockets) = (Node::start(""), Vec::new());
    for _ in 0..=CROWD {
        let mut socket = TcpStream::connect(&node.address).await.unwrap();
        socket.write_all(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
        assert!(socket.read(&mut [0; 1024]).await.unwrap() > 0);
        sockets.push(socket);
    }
    let body = r#"{"id": "a", "base": 0, "writes": [{"page": 0, "offset": 0, "data": "aGk="}]}"#;
    let head = format!("HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}", body.len());
    let read = "GET /v1/volumes/shop/pages/0 HTTP/1.1\r\nHost: localhost\r\n\r\n";
    let commit = format!("POST /v1/volumes/slow/commits {head}\r\n\r\n{body}");
    for (socket, request) in sockets.iter().zip([read; CROWD].into_iter().chain([&commit[..]])) {
        assert_eq!(socket.try_write(request.as_bytes()).unwrap(), request.len());
    }
    let reads = || node.engine.pages_given.load(SeqCst);
    let committing = async {
        while node.engine.commits_started.load(SeqCst) == 0 {
            tokio::task::yield_now().await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), committing).await.unwrap();
    assert!(reads() < CROWD / 2, "{} reads went first", reads());
    eventually("a read is left waiting", async || reads() == CROWD).await;
}
