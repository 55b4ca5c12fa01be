//! Calls and feeds travel in plain frames, or over gRPC where a proxy refuses those.

use fencepost::{Commit, Detail, Follow};

use super::{wire::Wire, *};

#[tokio::test]
async fn sales_and_feeds_are_the_same_in_frames_and_behind_a_proxy_that_refuses_them() {
    let cluster = start(StoreKind::Memory, 1).await;
    // A proxy's answer to the upgrade, if it gives its own: in HTTP/1.1, in HTTP/2, or none.
    let refusals: [Option<&[u8]>; 4] = [
        None,
        Some(b"HTTP/1.1 403 Forbidden\r\ncontent-length: 2\r\n\r\nno"),
        Some(b"\0\0\0\x04\0\0\0\0\0"),
        Some(b""),
    ];
    for (number, refusal) in refusals.into_iter().enumerate() {
        let (wire, shop) = (Wire::refusing(cluster.node(0), refusal).await, &format!("s{number}"));
        let client = Client::new(&wire.url).unwrap();
        let follow = Follow::new().prefix(shop).detail(Detail::Changes);
        let mut feed = client.follow(follow).await.unwrap();
        let pages = (0..200).map(|page| fencepost::Write::whole(page, filled(page as u8)));
        client.commit(Commit::new(shop, Lsn(0)).unwrap().writes(pages.clone())).await.unwrap();
        assert_eq!(bump(&client, shop, 7).await, Lsn(2));
        assert_eq!(stock(&client, shop).await, 7);
        assert!(next(&mut feed).await.writes.into_iter().eq(pages));
        assert_eq!(next(&mut feed).await.writes[0].data[0], 7);
        let upgrades = wire.upgrades();
        assert_eq!((upgrades, wire.connections()), (2, if refusal.is_some() { 4 } else { 2 }));
    }
}

#[tokio::test]
async fn a_feed_is_not_silent_while_a_slow_link_carries_one_of_its_messages() {
    let cluster = start(StoreKind::Memory, 1).await;
    let follow = async |shop: &str, refusal| {
        let wire = Wire::refusing(cluster.node(0), refusal).await;
        let far = Client::new(&wire.url).unwrap();
        let mut feed = far.follow(Follow::new().prefix(shop).rows()).await.unwrap();
        let connections = wire.connections();
        wire.set(wire::State::Slow);
        let file = tempfile::NamedTempFile::new().unwrap();
        let fill = "CREATE TABLE t AS SELECT randomblob(400000)";
        rusqlite::Connection::open(file.path()).unwrap().execute_batch(fill).unwrap();
        let content = std::fs::read(file.path()).unwrap();
        let count = (content.len() / PAGE_BYTES) as u32;
        client(&cluster, 0).import(shop, count, &content[..]).await.unwrap();
        while next(&mut feed).await.more {}
        assert_eq!(wire.connections(), connections);
    };
    tokio::join!(follow("in-frames", None), follow("over-grpc", Some(b"")));
}

#[tokio::test]
async fn an_export_asks_for_no_more_than_its_link_carries_in_time() {
    let cluster = start(StoreKind::Memory, 1).await;
    let content = vec![7; 48 << 20];
    let count = content.len() / PAGE_BYTES;
    client(&cluster, 0).import("shop", count as u32, &content[..]).await.unwrap();
    let wire = Wire::to(cluster.node(0)).await;
    wire.set(wire::State::Narrow);
    let state = Client::new(&wire.url).unwrap().snapshot("shop", fencepost::At::Head).await;
    let pages = futures::TryStreamExt::try_concat(state.unwrap().export()).await.unwrap();
    assert_eq!(pages.len(), count);
    assert!(wire.answered_bytes() < content.len() * 5 / 4);
}

#[tokio::test]
async fn a_large_read_that_breaks_after_its_timeout_is_sent_again() {
    let cluster = start(StoreKind::Memory, 1).await;
    client(&cluster, 0).import("shop", 100, &vec![7; 100 * PAGE_BYTES][..]).await.unwrap();
    let wire = Wire::to(cluster.node(0)).await;
    let far = impatient(&format!("{},{}", wire.url, cluster.node(0).url()));
    wire.set(wire::State::Slow);
    // That takes at least 2.5 s.
    let break_it = async {
        until(async || wire.answered_bytes() > 100 << 10).await;
        wire.set(wire::State::Cut);
        std::future::pending().await
    };
    let pages = Vec::from_iter(0..100);
    tokio::select! {
        read = far.read("shop", At::Lsn(Lsn(1)), &pages) => assert_eq!(read.unwrap().1.len(), 100),
        () = break_it => {}
    }
}
