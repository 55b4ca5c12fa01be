//! Clients that send too much, or stall, against a node under a cap on its memory.
//!
//! Each flood would take 2 GiB or more if nothing bounded it. Another client commits throughout,
//! and must never be refused.

use std::{net::SocketAddr, time::Duration};

use bytes::Bytes;
use fencepost_cluster::Options;
use fencepost_proto::{self as proto, call::Kind};
use h2::client::{ResponseFuture, SendRequest};
use prost::Message;
use serde_json::json;
use tokio::{io::AsyncWriteExt, net::TcpStream, time::sleep};

use crate::site::{BINARY, Site, whole};

/// As a container's limit would, the test ends the node here.
const CAP_BYTES: u64 = 1200 << 20;
const MIB: usize = 1 << 20;

/// Runs `flood` against a node that has the volume `big`, of 32 MiB. What it returns stays open.
async fn survive<T>(flood: impl AsyncFnOnce(SocketAddr, &Site) -> T) {
    // The floods are sized for the largest budgets, whatever machine this is.
    let node_args =
        ["--memory=16GiB", "--cache-size=64MiB", "--feed-window=8MiB"].map(Into::into).into();
    let site = Site::with(Options { node_args, ..Options::new(BINARY, 1) }).await;
    let writes: Vec<_> = (0..512).map(|page| whole(page, 1)).collect();
    site.commit(0, "big", json!({"base": 0, "page_count": 8192, "writes": writes})).await.lsn();
    let node = site.cluster.node(0);
    let watch = async {
        loop {
            let used = node.process().usage().unwrap().rss_bytes;
            assert!(used < CAP_BYTES, "the node takes {} MiB", used >> 20);
            sleep(Duration::from_millis(20)).await;
        }
    };
    let write = async {
        for base in 0.. {
            site.fill("other", base, 0, 7).await;
        }
    };
    let flood = async {
        let _open = flood(node.url().trim_start_matches("http://").parse().unwrap(), &site).await;
        sleep(Duration::from_millis(500)).await;
        site.fill("last", 0, 0, 7).await;
    };
    tokio::select! {
        () = flood => {}
        () = write => unreachable!(),
        () = watch => unreachable!(),
    }
}

/// A connection that sends these bytes and then nothing. The node may close it at any time.
async fn stall(address: SocketAddr, bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let _ = socket.write_all(bytes).await;
    socket
}

/// An HTTP/2 connection that takes this many bytes of each answer until they are read.
async fn connect(address: SocketAddr, window: u32) -> SendRequest<Bytes> {
    let socket = TcpStream::connect(address).await.unwrap();
    let mut builder = h2::client::Builder::new();
    let (sender, connection) = builder.initial_window_size(window).handshake(socket).await.unwrap();
    tokio::spawn(connection);
    sender
}

type Open = (ResponseFuture, h2::SendStream<Bytes>);

/// Starts a gRPC call, and sends `bytes`. `None` if the node ends the call or the connection first.
async fn send(
    link: &SendRequest<Bytes>,
    method: &str,
    mut bytes: Bytes,
    end: bool,
) -> Option<Open> {
    let request = http::Request::post(format!("http://localhost/fencepost.v1.Fencepost/{method}"));
    let request = request.header("content-type", "application/grpc").body(()).unwrap();
    let (response, mut body) =
        link.clone().ready().await.ok()?.send_request(request, false).ok()?;
    while !bytes.is_empty() {
        body.reserve_capacity(bytes.len());
        let room = std::future::poll_fn(|cx| body.poll_capacity(cx)).await?.ok()?;
        let piece = bytes.split_to(room.min(bytes.len()));
        body.send_data(piece, end && bytes.is_empty()).ok()?;
    }
    Some((response, body))
}

fn framed(message: &[u8]) -> Bytes {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat().into()
}

fn large_read() -> proto::ReadRequest {
    proto::ReadRequest { volume: "big".into(), pages: (0..512).collect(), ..Default::default() }
}

#[tokio::test]
async fn slow_bodies_and_heads() {
    fencepost_bucket::raise_open_file_limit();
    survive(async |address, _| {
        let head =
            "POST /v1/volumes/v/commits HTTP/1.1\r\nhost: localhost\r\ncontent-length: 260000";
        let body = format!("{head}\r\n\r\n{}", " ".repeat(250_000));
        let head = format!("{head}\r\nx: {}", "x".repeat(120_000));
        let mut open = Vec::new();
        for bytes in [&body, &body, &body, &head].iter().cycle().take(10_000) {
            open.push(stall(address, bytes.as_bytes()).await);
        }
        open
    })
    .await;
}

#[tokio::test]
async fn half_sent_messages() {
    survive(async |address, _| {
        let (half, mut open) = (framed(&vec![0; 64 * MIB]).slice(..60 * MIB), Vec::new());
        for method in ["Read", "Session", "CommitStream"].iter().cycle().take(36) {
            open.push(send(&connect(address, 0).await, method, half.clone(), false).await);
        }
        open
    })
    .await;
}

#[tokio::test]
async fn answers_that_are_never_read() {
    survive(async |address, _| {
        let (read, mut open) = (framed(&large_read().encode_to_vec()), Vec::new());
        let call = proto::Call { number: 1, kind: Some(Kind::Read(large_read())) };
        let calls = framed(&proto::Calls { calls: vec![call; 4] }.encode_to_vec());
        for _ in 0..20 {
            let link = connect(address, 0).await;
            for _ in 0..25 {
                open.push(send(&link, "Read", read.clone(), true).await);
                open.push(send(&link, "Session", calls.clone(), false).await);
                sleep(Duration::from_millis(2)).await;
            }
        }
        open
    })
    .await;
}

#[tokio::test]
async fn messages_that_grow_when_they_are_decoded() {
    // While this thread makes them it answers no ping, and a node would close its connection.
    let empty = |field: u8| framed(&[field << 3 | 2, 0].repeat(31 * MIB));
    let list = proto::ListRequest { after: "a".repeat(60 * MIB), ..Default::default() };
    let calls = empty(1);
    let reads = |count| format!(r#"{{"base": 0, "reads": [{}0]}}"#, "0,".repeat(count));
    let [most, too_many, enough] = [31 * MIB, MIB, MIB - 1].map(reads);
    let refused = [
        ("List", framed(&list.encode_to_vec()), "invalid"),
        ("Commit", empty(6), "too_large"),
        ("Follow", calls.clone(), "too_large"),
        ("SaveCursors", empty(2), "too_large"),
    ];
    survive(async |address, site| {
        let link = connect(address, 1 << 16).await;
        let session = send(&link, "Session", calls, false).await;
        for (method, message, code) in refused {
            let response = send(&link, method, message, true).await.unwrap().0.await.unwrap();
            let status = tonic::Status::from_header_map(response.headers());
            let status = status.unwrap_or_else(|| panic!("{method}: {response:?}"));
            assert_eq!(proto::error_of(&status).unwrap().code(), code, "{method}");
        }
        site.commit(0, "v", most).await.refused(413, "too_large");
        site.commit(0, "v", too_many).await.refused(413, "too_large");
        site.commit(0, "v", enough).await.lsn();
        site.get(0, &format!("/v1/volumes?after={}", "a".repeat(2000)))
            .await
            .refused(400, "invalid");
        session
    })
    .await;
}

#[tokio::test]
async fn stalled_exports_give_their_room_up_to_a_client_that_needs_it() {
    survive(async |address, site| {
        let (export, mut open) = (b"GET /v1/volumes/big/export HTTP/1.1\r\n\r\n", Vec::new());
        for _ in 0..30 {
            open.push(stall(address, export).await);
        }
        let writes: Vec<_> = (0..2000).map(|page| whole(page, 2)).collect();
        let commit = json!({"id": "large", "base": 0, "writes": writes});
        assert_eq!(site.settle(0, "v", &commit).await.lsn(), 1);
        assert!(site.cluster.node(0).process().log().contains("closing the slowest"));
        open
    })
    .await;
}
