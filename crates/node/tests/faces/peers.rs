//! The transport between nodes.

use std::sync::Arc;

use bytes::Bytes;
use fencepost_bucket::{MemoryBucket, Store, SystemHost};
use fencepost_node::{Budgets, PeerNetwork, Server};
use fencepost_service::{Network, OTHER_PROTOCOL, Versions};
use futures::{SinkExt, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::engine::{BUCKET, Scripted, member_of};
use crate::{Node, keys};

fn network(store: u8) -> PeerNetwork {
    network_on(store, &open(&BUCKET))
}

fn network_on(store: u8, marks: &Store) -> PeerNetwork {
    let (keys, tls) = keys(store);
    PeerNetwork::new("127.0.0.1:1".into(), keys, tls, member_of(marks))
}

fn open(bucket: &Arc<MemoryBucket>) -> Store {
    Store::new(bucket.clone(), SystemHost::shared())
}

fn node_on(bucket: &Arc<MemoryBucket>) -> Node {
    let server = Server::bind(([127, 0, 0, 1], 0).into(), Budgets::MOST).unwrap();
    let address = server.address().to_string();
    Node { engine: Scripted::behind_on(&server, address.clone(), bucket.clone()), server, address }
}

#[tokio::test]
async fn nodes_of_a_bucket_and_of_a_copy_with_its_marks_refuse_each_other() {
    let (original, copy) = (Arc::default(), Arc::default());
    let (node, network) = (node_on(&original), network_on(1, &open(&original)));
    network.call(&node.address, Bytes::new()).await.unwrap();
    for mark in open(&original).list("").await.unwrap() {
        open(&copy).create(&mark.key, "copied".into()).await.unwrap();
    }
    let (copys_node, copys_network) = (node_on(&copy), network_on(1, &open(&copy)));
    copys_network.call(&copys_node.address, Bytes::new()).await.unwrap();
    for (network, node) in [(&network, &copys_node), (&copys_network, &node)] {
        let refusal = network.call(&node.address, Bytes::new()).await.unwrap_err();
        assert!(refusal.to_string().contains("different copies of one store"), "{refusal}");
        assert!(network.connect(&node.address).await.is_err());
    }
}

#[tokio::test]
async fn nodes_that_share_a_peer_need_no_read_to_trust_each_other() {
    let bucket = Arc::default();
    let (first, second, store) = (node_on(&bucket), node_on(&bucket), open(&bucket));
    let (between, newcomer) = (network_on(1, &open(&bucket)), network_on(1, &store));
    for (network, node) in [(&between, &first), (&between, &second), (&newcomer, &first)] {
        network.call(&node.address, Bytes::new()).await.unwrap();
    }
    newcomer.connect(&second.address).await.unwrap();
    assert_eq!(store.counts().reads, 1);
}

#[tokio::test]
async fn frames_and_calls_arrive_whole_with_and_without_tls() {
    for scheme in ["", "https://"] {
        let (node, network) = (Node::start(scheme), network(1));
        let mut connection = network.connect(&node.address).await.unwrap();
        for size in [0, 1, 70_000, 64 << 20, 3] {
            let message = Bytes::from_iter((0..size).map(|at: u32| (at % 251) as u8));
            connection.sink.send(message.clone()).await.unwrap();
            assert!(connection.stream.next().await.unwrap() == message);
            assert!(network.call(&node.address, message.clone()).await.unwrap() == message);
        }
        let too_large = Bytes::from(vec![0; fencepost_service::FRAME_BYTES_MAX + 1]);
        connection.sink.send(too_large.clone()).await.unwrap_err();
        network.call(&node.address, too_large.slice(..=64 << 20)).await.unwrap_err();
    }
}

#[tokio::test]
async fn a_node_of_another_store_is_refused() {
    let (plain, secure) = (Node::start(""), Node::start("https://"));
    for (address, cause) in [(&plain.address, "another store"), (&secure.address, "certificate")] {
        let refusal = network(2).call(address, Bytes::new()).await.unwrap_err();
        assert!(refusal.to_string().contains(cause), "{refusal}");
        assert!(network(2).connect(address).await.is_err());
    }
    let without_tls = secure.address.trim_start_matches("https://");
    let refusal = network(1).call(without_tls, Bytes::new()).await.unwrap_err();
    assert!(refusal.to_string().contains("demands TLS"), "{refusal}");
}

#[tokio::test]
async fn a_proof_works_at_one_address_and_in_a_shared_version() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move { network(1).call(&address.to_string(), Bytes::new()).await });
    let mut head = Vec::with_capacity(4096);
    listener.accept().await.unwrap().0.read_buf(&mut head).await.unwrap();
    drop(listener);
    let head =
        String::from_utf8(head).unwrap().replace("\r\n\r\n", "\r\nconnection: close\r\n\r\n");
    assert!(head.contains("fencepost-peer-from: 127.0.0.1:1\r\n"), "{head}");

    let answer = async |node: &Node, head: &str| {
        let (mut socket, mut answer) =
            (TcpStream::connect(node.server.address()).await.unwrap(), Vec::with_capacity(4096));
        socket.write_all(head.as_bytes()).await.unwrap();
        // An upgraded connection stays open.
        while socket.read_buf(&mut answer).await.unwrap() > 0
            && !answer.starts_with(b"HTTP/1.1 101")
        {}
        String::from_utf8(answer).unwrap()
    };
    assert!(answer(&Node::start(""), &head).await.starts_with("HTTP/1.1 403"));
    let meant = Node::advertising(Some(address), "");
    let introduction = answer(&meant, &head).await;
    assert!(introduction.starts_with("HTTP/1.1 428"));
    let mark = introduction.split(r#""mark":"#).nth(1).unwrap().split(',').next().unwrap();
    let head = head.replace(r#""found":null"#, &format!(r#""found":{mark}"#));
    let spoken @ Versions { oldest, newest } = Versions::SPOKEN;
    let speaking = |versions: &str| {
        let header = "fencepost-peer-version: ";
        head.replace(&format!("{header}{spoken}\r"), &format!("{header}{versions}\r"))
    };
    for (from, to, agreed) in [(oldest - 1, oldest, oldest), (oldest, newest + 1, newest)] {
        let reply = answer(&meant, &speaking(&format!("{from}-{to}"))).await;
        assert!(reply.starts_with("HTTP/1.1 101"), "{reply}");
        assert!(reply.contains(&format!("Fencepost-Peer-Version: {agreed}\r")), "{reply}");
    }
    for malformed in ["", "5-", "6-5", "five"] {
        assert!(answer(&meant, &speaking(malformed)).await.contains("a version or a range"));
    }
    assert!(answer(&meant, &speaking("4")).await.contains("not 4; upgrade the older node"));
    let refusal = answer(&meant, &speaking("98-99")).await;
    assert!(refusal.contains(&format!("protocol {spoken}, not 98-99; upgrade the older node")));

    // The dialler tells that refusal from others.
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, network) = (listener.local_addr().unwrap().to_string(), network(1));
    let refuse = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.read_buf(&mut Vec::with_capacity(4096)).await.unwrap();
        socket.write_all(refusal.as_bytes()).await.unwrap();
        socket
    };
    let (called, _socket) = tokio::join!(network.call(&address, Bytes::new()), refuse);
    assert_eq!(called.unwrap_err().kind(), OTHER_PROTOCOL);
}
