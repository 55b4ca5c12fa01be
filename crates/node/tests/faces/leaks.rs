//! Clients that open attempts and feeds, and forget them.

use std::{sync::Arc, time::Duration};

use fencepost_node::Budgets;
use fencepost_proto::{self as proto, answer, call::Kind, fencepost_client::FencepostClient};
use futures::channel::mpsc;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::{Streaming, transport::Channel};

use crate::{Node, eventually};

struct Session {
    calls: mpsc::UnboundedSender<proto::Calls>,
    answers: Streaming<proto::Answers>,
    last_number: u64,
}

impl Session {
    async fn open(mut rpc: FencepostClient<Channel>) -> Option<Self> {
        let (calls, sent) = mpsc::unbounded();
        Some(Self { calls, answers: rpc.session(sent).await.ok()?.into_inner(), last_number: 0 })
    }

    /// Makes a call `count` times, and gives the codes of those that fail.
    async fn failures(&mut self, count: usize, kind: Kind) -> Vec<String> {
        let numbers = (self.last_number + 1..).take(count);
        let calls = numbers.map(|number| proto::Call { number, kind: Some(kind.clone()) });
        self.calls.unbounded_send(proto::Calls { calls: calls.collect() }).unwrap();
        self.last_number += count as u64;
        let mut answers = Vec::new();
        while answers.len() < count {
            answers.extend(self.answers.message().await.unwrap().unwrap().answers);
        }
        let code = |answer: proto::Answer| match answer.kind {
            Some(answer::Kind::Failure(failure)) => Some(failure.code),
            _ => None,
        };
        answers.into_iter().filter_map(code).collect()
    }
}

fn begin() -> Kind {
    Kind::Begin(proto::Begin { volume: "v".into(), ..Default::default() })
}

fn read_in(attempt: u64) -> Kind {
    Kind::AttemptRead(proto::AttemptRead { attempt, pages: vec![0] })
}

fn open_attempts(node: &Node) -> usize {
    Arc::strong_count(&node.engine.attempts) - 1
}

#[tokio::test]
async fn an_attempt_expires_unless_it_is_used() {
    let node = Node::start("");
    let mut session = Session::open(node.grpc().await).await.unwrap();
    assert!(session.failures(2, begin()).await.is_empty());
    for minute in 1..=11 {
        assert_eq!(open_attempts(&node), 2, "in minute {minute}");
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(61)).await;
        tokio::time::resume();
        // These round trips also answer the node's ping before the clock jumps again.
        for _ in 0..5 {
            assert!(session.failures(1, read_in(2)).await.is_empty());
        }
    }
    assert_eq!(open_attempts(&node), 1);
    assert_eq!(session.failures(1, read_in(1)).await, ["unavailable"]);
    assert_eq!(session.failures(1, read_in(1000)).await, ["invalid"]);
}

#[tokio::test]
async fn leaked_attempts_give_way_to_another_client() {
    let (node, mut leaks) = (Node::within(Budgets::LEAST, None, ""), Vec::new());
    // On three connections, so that none has even half of the room.
    let connections = [node.grpc().await, node.grpc().await, node.grpc().await];
    for rpc in connections.iter().cycle() {
        let Some(mut session) = Session::open(rpc.clone()).await else { break };
        session.failures(2000, begin()).await;
        leaks.push(session);
    }
    let leaked = open_attempts(&node);
    assert!((60_000..65_536).contains(&leaked), "{leaked}");
    let newcomer = async {
        let mut other = Session::open(node.grpc().await).await.unwrap();
        assert!(other.failures(100, begin()).await.is_empty());
        eventually("one connection is closed", async || open_attempts(&node) < leaked * 3 / 4)
            .await;
    };
    // The node shares this thread, so this sees how much it frees before others get a turn.
    let neighbour = async {
        loop {
            let before = open_attempts(&node);
            tokio::task::yield_now().await;
            let freed = before.saturating_sub(open_attempts(&node));
            assert!(freed < leaked / 6, "{freed} attempts were freed at once");
        }
    };
    tokio::select! {
        biased;
        () = neighbour => unreachable!(),
        () = newcomer => {}
    }
    assert!(open_attempts(&node) > leaked / 2);
}

#[tokio::test]
async fn the_commits_that_open_attempts_keep_are_counted() {
    let node = Node::within(Budgets::LEAST, None, "");
    let mut session = Session::open(node.grpc().await).await.unwrap();
    let begin = Kind::Begin(proto::Begin { volume: "queued".into(), ..Default::default() });
    assert_eq!(session.failures(100, begin).await, ["overloaded"; 37]);
    assert_eq!(open_attempts(&node), 63);
    drop(session);
    eventually("the room comes back", async || node.server.counted_bytes() < 1 << 20).await;
}

#[tokio::test]
async fn commits_that_attempts_share_are_counted_once() {
    let (node, mut tills) = (Node::within(Budgets::LEAST, None, ""), Vec::new());
    let begin = Kind::Begin(proto::Begin { volume: "crowded".into(), ..Default::default() });
    for _ in 0..100 {
        let mut till = Session::open(node.grpc().await).await.unwrap();
        assert_eq!(till.failures(1, begin.clone()).await, [""; 0]);
        tills.push(till);
    }
    tills.drain(..99);
    eventually("the others end", async || open_attempts(&node) == 1).await;
    eventually("their room comes back", async || node.server.counted_bytes() < 1200 << 10).await;
    assert!(node.server.counted_bytes() > 1 << 20, "the last till still keeps the commits");
    drop(tills);
    eventually("all room comes back", async || node.server.counted_bytes() == 0).await;
}

#[tokio::test]
async fn shared_commits_still_count_when_the_client_that_had_them_first_is_closed() {
    let node = Node::within(Budgets::LEAST, None, "");
    let open = async || Session::open(node.grpc().await).await.unwrap();
    let begin =
        |name: &str| Kind::Begin(proto::Begin { volume: name.into(), ..Default::default() });
    let (mut leaker, mut till, mut newcomer) = (open().await, open().await, open().await);
    assert!(leaker.failures(1, begin("crowded")).await.is_empty());
    assert!(till.failures(1, begin("crowded")).await.is_empty());
    assert!(!leaker.failures(100, begin("queued")).await.is_empty());
    assert!(newcomer.failures(1, begin("queued")).await.is_empty());
    eventually("the leaker is closed", async || open_attempts(&node) == 2).await;
    drop(newcomer);
    eventually("the newcomer leaves", async || open_attempts(&node) == 1).await;
    assert!(node.server.counted_bytes() > 1 << 20, "the till's commits do not count");
}

#[tokio::test]
async fn leaked_feeds_give_way_to_another_client() {
    let (node, mut leaks) = (Node::within(Budgets::LEAST, None, ""), Vec::new());
    let cursor = |n| proto::Cursor { volume: format!("v{n}"), ..Default::default() };
    let quiet = proto::Cursor { volume: "quiet".into(), ..Default::default() };
    let feed = |others| proto::FollowRequest {
        cursors: [quiet.clone()].into_iter().chain((0..others).map(cursor)).collect(),
        ..Default::default()
    };
    let mut leaker = node.grpc().await;
    for others in [10_000, 0] {
        while let Ok(open) = leaker.follow(feed(others)).await {
            leaks.push(open);
            assert!(leaks.len() < 200);
        }
    }
    assert!(leaks.len() > 25, "{}", leaks.len());
    assert_eq!(node.get("quiet/feed?after=0").await.status(), 200);
}

#[tokio::test]
async fn a_request_that_a_small_node_can_never_take_is_too_large() {
    let node = Node::within(Budgets::LEAST, None, "");
    let body = format!(r#"{{"base": 0}}{}"#, " ".repeat(50 << 20));
    let post = node.http(reqwest::Method::POST, "v/commits").body(body);
    let answer = post.send().await.unwrap();
    assert_eq!(answer.status(), 413);
    assert!(answer.text().await.unwrap().contains("more memory"));
}

#[tokio::test]
async fn calls_that_pile_up_behind_unread_feeds_count_as_a_slow_clients() {
    let node = Node::within(Budgets::LEAST, None, "");
    let call = |number, kind| proto::FeedCall { number, kind: Some(kind) };
    let cursors = vec![proto::Cursor { volume: "v".into(), after: Some(0), ..Default::default() }];
    let detail = proto::Detail::Changes.into();
    let open = proto::feed_call::Kind::Open(proto::FollowRequest {
        cursors,
        detail,
        ..Default::default()
    });
    let mut streams = Vec::new();
    for _ in 0..12 {
        let (calls, sent) = mpsc::unbounded();
        calls.unbounded_send(call(1, open.clone())).unwrap();
        streams.push((calls, node.grpc().await.follow_many(sent).await.unwrap()));
    }
    eventually("no client was closed", async || {
        let credits = || (0..100).map(|_| call(1, proto::feed_call::Kind::Credit(u32::MAX)));
        streams.iter().any(|(calls, _)| credits().any(|call| calls.unbounded_send(call).is_err()))
    })
    .await;
}

#[tokio::test]
async fn a_crowd_of_begins_starts_in_rounds_and_counts_as_reached_only_then() {
    // More than a round has places for, but few enough for the session to take them all at once.
    const BEGINS: u64 = 200;
    let node = Node::start("");
    let Session { calls, mut answers, .. } = Session::open(node.grpc().await).await.unwrap();
    let begins = (1..=BEGINS).map(|number| proto::Call { number, kind: Some(begin()) });
    calls.unbounded_send(proto::Calls { calls: begins.collect() }).unwrap();
    let (mut answered, mut reached) = (0, Vec::new());
    while answered < BEGINS {
        let message = answers.message().await.unwrap().unwrap();
        answered += message.answers.len() as u64;
        assert!(answered <= message.begun);
        reached.push(message.begun);
    }
    assert!(reached[0] < BEGINS && reached.last() == Some(&BEGINS), "{reached:?}");
}

#[tokio::test]
async fn idle_connections_buffers_give_way_to_a_request_that_is_arriving() {
    let (node, mut tills) = (Node::within(Budgets::LEAST, None, ""), Vec::new());
    let body = format!(r#"{{"base": 0}}{}"#, " ".repeat(240_000));
    let head = format!("HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}", body.len());
    let request = format!("POST /v1/volumes/v/commits {head}\r\n\r\n{body}");
    for till in 0..400 {
        let (mut socket, mut start) = (TcpStream::connect(&node.address).await.unwrap(), [0; 12]);
        _ = socket.write_all(request.as_bytes()).await;
        _ = socket.read_exact(&mut start).await;
        assert_eq!(&start, b"HTTP/1.1 200", "till {till}");
        tills.push(socket);
    }
}

fn quiet() -> proto::FollowRequest {
    let cursors = vec![proto::Cursor { volume: "quiet".into(), ..Default::default() }];
    proto::FollowRequest { cursors, ..Default::default() }
}

/// As many as the node takes, each on a connection of its own. They leave room for 307 busy ones.
async fn quiet_feeds(node: &Node) -> Vec<impl Sized + use<>> {
    fencepost_bucket::raise_open_file_limit();
    let mut feeds = Vec::new();
    while let Ok(feed) = node.grpc().await.follow(quiet()).await {
        feeds.push(feed);
    }
    feeds
}

#[tokio::test]
async fn idle_sessions_and_streams_without_feeds_leave_room_for_sales() {
    let (node, mut sessions, mut streams) =
        (Node::within(Budgets::LEAST, None, ""), vec![], vec![]);
    let _feeds = quiet_feeds(&node).await;
    for _ in 0..310 {
        streams.extend(node.grpc().await.follow_many(futures::stream::pending()).await);
    }
    for _ in 0..310 {
        sessions.push(Session::open(node.grpc().await).await.expect("it was refused"));
    }
    let mut failures = Vec::new();
    for session in &mut sessions {
        failures.extend(session.failures(1, begin()).await);
    }
    assert_eq!(failures, ["overloaded"; 3], "an open attempt keeps a connection busy");
}

#[tokio::test]
async fn a_feed_keeps_its_connection_busy_after_a_session_there_is_cancelled() {
    let node = Node::within(Budgets::LEAST, None, "");
    let mut till = node.grpc().await;
    let _feed = till.follow(quiet()).await.unwrap();
    let without_session = node.server.counted_bytes();
    drop(Session::open(till.clone()).await.unwrap());
    eventually("it ends", async || node.server.counted_bytes() <= without_session).await;
    assert_eq!(quiet_feeds(&node).await.len(), 920);
}
