//! Sessions and feeds in plain frames keep the bounds that they have over gRPC.

use std::sync::{Arc, atomic::Ordering::SeqCst};
use std::{future::poll_fn, task::Poll, time::Duration};

use fencepost_core::{Error, limits::REQUEST_BYTES_MAX};
use fencepost_proto::frames::{self, FEEDS, Frame, Route, SESSION, Socket};
use fencepost_proto::{self as proto, answer, call::Kind, feed_call};
use prost::Message;
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use crate::pressure::{STALLED_PAGES_MAX, pages_at_rest, slow_commit};
use crate::{Node, eventually};

/// It sends, heartbeats too, only while it is asked for a frame or told to stall.
struct Client(Socket<reqwest::Upgraded>);

impl Client {
    async fn open(node: &Node, route: Route) -> Self {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = http.get(format!("http://{}{}", node.address, route.path));
        let request = request.header("connection", "upgrade").header("upgrade", frames::PROTOCOL);
        let stream = request.send().await.unwrap().upgrade().await.unwrap();
        Self(Socket::new(stream, 64 << 10, Duration::from_secs(60)))
    }

    fn call(&mut self, number: u64, kind: Kind) {
        frames::put_call(&mut self.0.output, &proto::Call { number, kind: Some(kind) });
    }

    async fn next(&mut self) -> Frame {
        poll_fn(|cx| {
            loop {
                if let Some(frame) = frames::split_frame(&mut self.0.input).unwrap() {
                    return Poll::Ready(frame);
                }
                _ = self.0.poll_write(cx).map(Result::unwrap);
                std::task::ready!(self.0.poll_read(cx)).unwrap();
            }
        })
        .await
    }

    /// The next answer, or why the session has ended.
    async fn answer(&mut self) -> Result<(u64, answer::Kind), Error> {
        loop {
            let mut answers = match self.next().await {
                Frame::Message(message) => proto::Answers::decode(message).unwrap().answers,
                Frame::End(why) => return Err(why),
            };
            if let Some(answer) = answers.pop() {
                assert!(answers.is_empty());
                return Ok((answer.number, answer.kind.unwrap()));
            }
        }
    }

    /// Sends, and reads nothing, until `work` is done.
    async fn stall<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        poll_fn(|cx| (self.0.poll_write(cx).map(Result::unwrap), work.as_mut().poll(cx)).1).await
    }
}

fn begin(pages: u32) -> Kind {
    let pages = (0..pages).collect();
    Kind::Begin(proto::Begin { volume: "v".into(), pages, ..Default::default() })
}

fn code((_, kind): (u64, answer::Kind)) -> String {
    if let answer::Kind::Failure(failure) = kind { failure.code } else { "ok".into() }
}

#[tokio::test]
async fn a_call_past_a_limit_or_with_a_bad_buffer_fails_alone() {
    let node = Node::start("");
    let mut client = Client::open(&node, SESSION).await;
    let commit = |packed: &'static [u8]| {
        let (volume, packed_writes) = ("v".into(), packed.into());
        Kind::Commit(proto::CommitRequest { volume, packed_writes, ..Default::default() })
    };
    for (call, outcome) in [
        (begin(513), "too_large"),
        (commit(b"\x01\0\0\0\0\0\0\0\x02\0\0\0x"), "invalid"),
        (commit(b"\x01\0\0\0\xff\x0f\0\0\x02\0\0\0xy"), "invalid"),
        (commit(b"\x01\0\0\0\xfe\x0f\0\0\x02\0\0\0xy"), "ok"),
        (begin(512), "ok"),
    ] {
        client.call(1, call);
        assert_eq!(code(client.answer().await.unwrap()), outcome);
    }
    client.0.output.push(0);
    client.0.output.extend((REQUEST_BYTES_MAX as u32 + 1).to_be_bytes());
    assert!(client.answer().await.unwrap_err().to_string().contains("at most"));
}

#[tokio::test]
async fn a_garbled_call_gets_an_answer_or_ends_only_its_session() {
    let (node, mut rng) = (Node::start(""), SmallRng::seed_from_u64(1));
    let (mut client, mut ended) = (Client::open(&node, SESSION).await, 0);
    for _ in 0..100 {
        let mut frame = Vec::new();
        frames::put_call(&mut frame, &proto::Call { number: 1, kind: Some(begin(2)) });
        let place = rng.random_range(frames::PREFIX_BYTES..frame.len());
        frame[place] = rng.random();
        client.0.output.extend(frame);
        client.call(1000, begin(1));
        loop {
            match client.answer().await {
                Ok(answer @ (1000, _)) => break assert_eq!(code(answer), "ok"),
                Ok(_) => {}
                Err(why) => {
                    assert_eq!(why.code(), "invalid");
                    break (client, ended) = (Client::open(&node, SESSION).await, ended + 1);
                }
            }
        }
    }
    assert!((10..90).contains(&ended), "{ended}");
}

#[tokio::test]
async fn a_feed_that_is_not_read_stops_and_later_goes_on() {
    let node = Node::start("");
    let mut client = Client::open(&node, FEEDS).await;
    let cursors = vec![proto::Cursor { volume: "v".into(), after: Some(0), ..Default::default() }];
    let detail = proto::Detail::Changes.into();
    let open =
        feed_call::Kind::Open(proto::FollowRequest { cursors, detail, ..Default::default() });
    for kind in [open, feed_call::Kind::Credit(u32::MAX)] {
        frames::put_message(&mut client.0.output, &proto::FeedCall { number: 1, kind: Some(kind) });
    }
    let (stalled_at, mut lsn) = (client.stall(pages_at_rest(&node)).await, 0);
    assert!(stalled_at < STALLED_PAGES_MAX);
    while lsn < 2 * stalled_at as u64 {
        let Frame::Message(batch) = client.next().await else { panic!("the stream has ended") };
        for event in proto::FeedBatch::decode(batch).unwrap().events {
            lsn += 1;
            assert_eq!(proto::Event::decode(event).unwrap().state.unwrap().lsn, lsn);
        }
    }
}

#[tokio::test]
async fn a_client_keeps_its_attempts_only_while_it_sends_heartbeats() {
    let node = Node::start("");
    let attempts = || Arc::strong_count(&node.engine.attempts) - 1;
    let mut clients = [Client::open(&node, SESSION).await, Client::open(&node, SESSION).await];
    for client in &mut clients {
        client.call(1, begin(1));
        client.answer().await.unwrap();
    }
    assert_eq!(attempts(), 2);
    let [alive, _frozen] = &mut clients;
    alive.stall(eventually("the frozen one keeps its attempt", async || attempts() < 2)).await;
    alive.call(2, Kind::AttemptRead(proto::AttemptRead { attempt: 1, pages: vec![0] }));
    assert_eq!(code(alive.answer().await.unwrap()), "ok");
}

#[tokio::test]
async fn a_node_that_stops_first_answers_what_it_has_started() {
    let node = Node::start("");
    let (mut client, engine) = (Client::open(&node, SESSION).await, node.engine.clone());
    client.call(1, slow_commit());
    let has_started = async || engine.commits_started.load(SeqCst) == 1;
    client.stall(eventually("the commit never starts", has_started)).await;
    let stopping = tokio::spawn(node.server.stop());
    client.stall(tokio::time::sleep(Duration::from_millis(200))).await;
    assert!(!stopping.is_finished());
    engine.release.cancel();
    assert_eq!(code(client.answer().await.unwrap()), "ok");
    assert_eq!(client.answer().await.unwrap_err().code(), "unavailable");
    drop(client);
    stopping.await.unwrap();
}
