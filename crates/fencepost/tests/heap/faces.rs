//! The same for SQL, feeds of rows, frames and TLS.

use fencepost_proto::{self as proto, call::Kind, frames};
use futures::{StreamExt, future::join_all, stream};
use serde_json::json;
use tokio::{io::AsyncWriteExt, net::TcpStream};

use crate::rig::{MIB, Node, http2, read_past, skip, upgrade, with_node};
use crate::{LATE_FEEDS_BYTES, inline, page};

// The budgets of the smallest node.
const SQL_BYTES: usize = (96 + 16) * MIB;
const DECODERS_BYTES: usize = 16 * MIB;

async fn run(node: &Node, shop: usize, sql: String) -> TcpStream {
    let requests = [json!({"type": "execute", "stmt": {"sql": sql}}), json!({"type": "close"})];
    let line = format!("POST /v1/volumes/shop-{shop}/sql/v3/pipeline");
    let mut socket = node.insist(line, &json!({"requests": requests}).to_string()).await;
    read_past(&mut socket, "cols").await;
    socket
}

fn numbers(count: usize, column: &str) -> String {
    let each = format!("SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {count}");
    format!("WITH n(i) AS ({each}) SELECT {column} FROM n")
}

#[test]
fn sql_in_more_shops_than_it_can_keep_open() {
    with_node(async |node| {
        let make = async |shop| drop(run(node, shop, "CREATE TABLE t(x)".into()).await);
        node.stays_within(SQL_BYTES, stream::iter(0..1500).for_each_concurrent(100, make)).await;
    });
}

#[test]
fn answers_of_sql_that_nobody_reads() {
    with_node(async |node| {
        let ask = |shop| run(node, shop, numbers(100_000, "i"));
        node.stays_within(SQL_BYTES, join_all((0..16).map(ask))).await;
    });
}

#[test]
fn feeds_of_rows_that_stop_reading() {
    with_node(async |node| {
        let fill = async |shop| {
            run(node, shop, "CREATE TABLE t(x)".into()).await;
            for _ in 0..4 {
                run(node, shop, format!("INSERT INTO t {}", numbers(10_000, "i"))).await;
            }
        };
        stream::iter(0..40).for_each_concurrent(8, fill).await;
        let follow = async |shop| {
            let path = format!("/v1/volumes/shop-{shop}/feed?after=1&rows=true");
            let mut socket = node.send(&http2(&path, "")).await;
            read_past(&mut socket, "insert").await;
            socket
        };
        node.stays_within(DECODERS_BYTES + LATE_FEEDS_BYTES, join_all((0..40).map(follow))).await;
    });
}

#[test]
fn sessions_in_frames_that_have_read_much() {
    with_node(async |node| {
        node.commit("shop", inline((0..64).map(page))).await;
        let (pages, mut call) = ((0..64).collect(), Vec::new());
        let read = proto::ReadRequest { volume: "shop".into(), pages, ..Default::default() };
        frames::put_call(&mut call, &proto::Call { number: 1, kind: Some(Kind::Read(read)) });
        let open = async |_| {
            let mut socket = node.send(&upgrade(frames::SESSION)).await;
            read_past(&mut socket, "GMT\r\n").await;
            socket.write_all(&call).await.unwrap();
            skip(&mut socket, 256 << 10).await;
            socket
        };
        node.stays_within(0, stream::iter(0..400).map(open).buffered(4).collect::<Vec<_>>()).await;
    });
}

#[test]
fn encrypted_connections_that_have_read_much() {
    with_node(async |node| {
        node.commit("shop", inline((0..64).map(page))).await;
        let path = "/v1/volumes/shop/pages?page=0,1,2,3,4,5,6,7,8,9,10";
        let old = format!("GET {path} HTTP/1.1\r\nhost: localhost\r\n\r\n").into_bytes();
        let mut open = Vec::new();
        for request in [old, http2(path, "")] {
            let all = stream::iter(0..800).map(|_| node.send_encrypted(&request, 44 << 10));
            open.push(node.stays_within(0, all.buffered(8).collect::<Vec<_>>()).await);
        }
    });
}
