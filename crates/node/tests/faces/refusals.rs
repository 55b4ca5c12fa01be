//! Errors that a healthy engine does not give.

use std::time::Duration;

use fencepost_core::Error;
use fencepost_proto::{self as proto, answer, call::Kind, finish};
use futures::{SinkExt, channel::mpsc};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::Node;

#[tokio::test]
async fn rare_errors_have_their_status_and_fields() {
    let node = Node::start("");
    for (code, status, field, value) in [
        ("expired", 410, "oldest", json!(7)),
        ("damaged", 500, "object", json!("segment-9")),
        ("overloaded", 429, "message", json!("wait")),
    ] {
        for route in ["", "/pages/0", "/export", "/commits", "/feed?after=0"] {
            let reply = node.get(&format!("{code}{route}")).await;
            assert_eq!(reply.status(), status);
            assert_eq!(reply.headers().contains_key("retry-after"), status == 429);
            let body: Value = reply.json().await.unwrap();
            assert_eq!((&body["error"], &body[field]), (&json!(code), &value));
        }
    }
}

#[tokio::test]
async fn a_sync_never_gives_the_pages_of_one_history_with_the_head_of_another() {
    let node = Node::start("");
    let sync = async |volume: &str| {
        let request = proto::SyncRequest { volume: volume.into(), have: None, pages: vec![0] };
        let reply = node.grpc().await.sync(request).await;
        reply.map(|reply| reply.into_inner().pages.len()).map_err(|status| status.code())
    };
    assert_eq!(sync("v").await, Ok(1));
    assert_eq!(sync("put-back").await, Err(tonic::Code::Unavailable));
}

#[tokio::test]
async fn when_the_engine_hangs_a_commit_is_unknown_and_a_read_unavailable() {
    let node = Node::start("");
    let ask = async |method, path: &str, body: &'static str| {
        let reply = node.http(method, path).body(body).send().await.unwrap();
        (reply.status().as_u16(), reply.json::<Value>().await.unwrap()["id"].clone())
    };
    let transaction = async {
        let (mut calls, queued) = mpsc::unbounded();
        let mut answers = node.grpc().await.session(queued).await.unwrap().into_inner();
        let commit =
            proto::CommitRequest { volume: "v".into(), id: "d".into(), ..Default::default() };
        let finish = proto::Finish {
            attempt: 1,
            kind: Some(finish::Kind::Commit(commit)),
            ..Default::default()
        };
        let mut last = None;
        let begin = proto::Begin { volume: "v".into(), ..Default::default() };
        for (number, kind) in [(1, Kind::Begin(begin)), (2, Kind::Finish(finish))] {
            calls
                .send(proto::Calls { calls: vec![proto::Call { number, kind: Some(kind) }] })
                .await
                .unwrap();
            last = answers.message().await.unwrap().unwrap().answers.remove(0).kind;
        }
        last
    };
    let (commit, restore, delete, read, feed, finish) = tokio::join!(
        ask(Method::POST, "hang/commits", r#"{"id": "a", "base": 0}"#),
        ask(Method::POST, "hang/restore", r#"{"id": "b", "base": 1, "lsn": 0}"#),
        ask(Method::DELETE, "hang?id=c&base=1", ""),
        ask(Method::GET, "hang/export", ""),
        ask(Method::GET, "hang/feed?after=0", ""),
        transaction,
    );
    assert_eq!([commit, restore, delete], ["a", "b", "c"].map(|id| (504, json!(id))));
    assert_eq!([read.0, feed.0], [503, 503]);
    let unknown = Error::OutcomeUnknown { id: "d".parse().unwrap() };
    assert_eq!(finish, Some(answer::Kind::Failure(unknown.into())));
}

#[tokio::test]
async fn a_stream_that_fails_part_way_cannot_pass_for_whole() {
    let node = Node::start("");
    let feed = node.get("torn/feed?after=0&pages=true").await.text().await.unwrap();
    let [_, torn, error] = feed.split_terminator("\n\n").collect::<Vec<_>>()[..] else { panic!() };
    assert!(torn.starts_with("event: commit\ndata: ") && torn.ends_with("\nevent: aborted\nid: 0"));
    assert!(error.starts_with("event: error\ndata: {\"error\":\"damaged\""), "{error}");
    let export = node.http(Method::GET, "torn/export").send().await;
    assert!(async { export?.bytes().await }.await.is_err());
}

#[tokio::test]
async fn a_client_that_sends_all_before_it_reads_gets_its_refusal() {
    let node = Node::start("");
    let mut socket = tokio::net::TcpStream::connect(&node.address).await.unwrap();
    let body = vec![b' '; 65 << 20];
    let head =
        format!("POST /v1/volumes/v/commits HTTP/1.1\r\ncontent-length: {}\r\n\r\n", body.len());
    socket.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
    let mut status = [0; 12];
    socket.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 413");
}

#[tokio::test]
async fn the_time_that_a_body_takes_counts_towards_its_deadline() {
    let node = Node::start("");
    let (body, began) = (br#"{"base":0}"#, std::time::Instant::now());
    let head = format!(
        "POST /v1/volumes/hang/commits HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
         Content-Length: {}\r\n\r\n",
        body.len()
    );
    let mut socket = tokio::net::TcpStream::connect(&node.address).await.unwrap();
    socket.write_all(head.as_bytes()).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    socket.write_all(body).await.unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).await.unwrap();
    assert!(answer.contains("outcome_unknown") && began.elapsed().as_secs() < 10, "{answer}");
}

#[tokio::test]
async fn a_call_past_a_limit_fails_alone_and_still_counts_as_reached() {
    let node = Node::start("");
    let begin =
        |pages| Kind::Begin(proto::Begin { volume: "v".into(), pages, ..Default::default() });
    let commit = proto::CommitRequest { note: "n".repeat(1025), ..Default::default() };
    let kind = Some(finish::Kind::Commit(commit));
    let finish = Kind::Finish(proto::Finish { attempt: 2, kind, ..Default::default() });
    let read = Kind::AttemptRead(proto::AttemptRead { attempt: 2, pages: vec![0] });
    let (mut calls, queued) = mpsc::unbounded();
    let mut answers = node.grpc().await.session(queued).await.unwrap().into_inner();
    let (mut numbers, mut codes, mut begun) = (1.., std::collections::BTreeMap::new(), 0);
    for batch in [[begin(vec![0; 513]), begin(vec![0; 512])], [finish, read]] {
        let batch =
            batch.map(|kind| proto::Call { number: numbers.next().unwrap(), kind: Some(kind) });
        let answered = codes.len() + batch.len();
        calls.send(proto::Calls { calls: batch.into() }).await.unwrap();
        while codes.len() < answered {
            let message = answers.message().await.unwrap().unwrap();
            begun = message.begun;
            codes.extend(message.answers.into_iter().map(|answer| match answer.kind {
                Some(answer::Kind::Failure(failure)) => (answer.number, failure.code),
                _ => (answer.number, "ok".into()),
            }));
        }
    }
    // The last finds no attempt, as a refused finish ends it.
    assert_eq!(Vec::from_iter(codes.into_values()), ["too_large", "ok", "too_large", "invalid"]);
    assert_eq!(begun, 2);
}

#[tokio::test]
async fn a_finish_that_waits_for_a_read_of_its_attempt_keeps_its_own_deadline() {
    let node = Node::start("");
    let (calls, queued) = mpsc::unbounded();
    let mut answers = node.grpc().await.session(queued).await.unwrap().into_inner();
    let send = |number, kind| {
        let batch = vec![proto::Call { number, kind: Some(kind) }];
        calls.unbounded_send(proto::Calls { calls: batch }).unwrap();
    };
    let commit =
        proto::CommitRequest { volume: "cold".into(), id: "a".into(), ..Default::default() };
    let endings =
        [(1, finish::Kind::Commit(commit)), (4, finish::Kind::Confirm(Default::default()))];
    for (attempt, ending) in endings {
        send(attempt, Kind::Begin(proto::Begin { volume: "cold".into(), ..Default::default() }));
        answers.message().await.unwrap();
        send(attempt + 1, Kind::AttemptRead(proto::AttemptRead { attempt, pages: vec![0] }));
        tokio::time::sleep(Duration::from_millis(100)).await;
        let finish = proto::Finish { attempt, kind: Some(ending), ..Default::default() };
        send(attempt + 2, Kind::Finish(finish));
    }
    let began = tokio::time::Instant::now();
    tokio::time::sleep(Duration::from_secs(7)).await;
    node.engine.release.cancel();
    let mut codes = std::collections::BTreeSet::new();
    while codes.len() < 2 {
        for answer in answers.message().await.unwrap().unwrap().answers {
            if let Some(answer::Kind::Failure(failure)) = answer.kind {
                codes.insert(failure.code);
            }
        }
    }
    assert_eq!(Vec::from_iter(codes), ["outcome_unknown", "unavailable"]);
    // A second deadline would end after 16 s.
    assert!(began.elapsed() < Duration::from_secs(14), "{:?}", began.elapsed());
}

#[tokio::test]
async fn a_job_reads_only_the_batch_again_that_failed() {
    let node = Node::start("");
    let answer = node.get("flaky/diff?from=1&to=5000").await;
    assert_eq!(answer.status(), 200);
    assert!(node.engine.release.is_cancelled(), "no batch failed");
    assert_eq!(node.engine.pages_given.load(std::sync::atomic::Ordering::SeqCst), 2 * 1000);
}

#[tokio::test]
async fn a_restore_that_is_sent_again_gets_its_lsn_although_its_target_has_expired() {
    let node = Node::start("");
    for (id, status) in [("undo", 200), ("another", 410)] {
        let body = format!(r#"{{"id": "{id}", "base": 3, "lsn": 1, "undo_later": true}}"#);
        let answer = node.http(reqwest::Method::POST, "restored/restore").body(body).send().await;
        assert_eq!(answer.unwrap().status(), status);
    }
}
