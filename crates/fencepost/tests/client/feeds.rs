//! Feeds, above all across reconnections.

use fencepost::{Commit, Detail, ErrorKind, Follow, Write};
use futures::future::join_all;

use super::wire::{State, Wire};
use super::*;

on_both_stores!(from_now_then_reconnect_skips_nothing, a_named_consumer_goes_on_where_it_saved);

async fn next_at(feed: &mut Feed) -> (String, u64) {
    let event = next(feed).await;
    (event.volume.to_string(), event.head.lsn.0)
}

/// The next events, with each volume's in their order.
async fn take(feed: &mut Feed, count: usize) -> String {
    let mut events = Vec::new();
    for _ in 0..count {
        events.push(next_at(feed).await);
    }
    events.sort_by_key(|(volume, _)| volume.clone());
    events.iter().map(|(volume, lsn)| format!("{volume}@{lsn}")).collect::<Vec<_>>().join(" ")
}

async fn stays_quiet(feed: &mut Feed, seconds: f64) {
    let heard = tokio::time::timeout(Duration::from_secs_f64(seconds), feed.next()).await;
    assert!(heard.is_err(), "{heard:?}");
}

async fn from_now_then_reconnect_skips_nothing(store: StoreKind) {
    let cluster = start(store, 2).await;
    let writer = client(&cluster, 1);
    for volume in ["shop-a", "shop-b", "shop-gone", "other"] {
        bump(&writer, volume, 1).await;
    }
    writer.delete("shop-gone").await.unwrap();
    let wire = Wire::to(cluster.node(0)).await;
    let reader = Client::new(&format!("{},{}", wire.url, cluster.node(1).url())).unwrap();
    let mut one = reader.follow(Follow::new().volume("shop-a", None)).await.unwrap();
    let mut all = reader.follow(Follow::new().prefix_from_now("shop-")).await.unwrap();
    wire.set(State::Cut);
    for volume in ["shop-a", "shop-a", "other", "shop-new", "shop-new", "shop-gone"] {
        bump(&writer, volume, 1).await;
    }
    assert_eq!(take(&mut one, 2).await, "shop-a@2 shop-a@3");
    assert_eq!(take(&mut all, 5).await, "shop-a@2 shop-a@3 shop-gone@3 shop-new@1 shop-new@2");
    stays_quiet(&mut all, 0.3).await;
}

#[tokio::test]
async fn a_heartbeat_never_moves_a_cursor() {
    let cluster = start(StoreKind::Memory, 2).await;
    let writer = client(&cluster, 1);
    bump(&writer, "shop", 1).await;
    let wire = Wire::to(cluster.node(0)).await;
    let reader = Client::new(&format!("{},{}", wire.url, cluster.node(1).url())).unwrap();
    let mut feed = reader.follow(Follow::new().volume("shop", None)).await.unwrap();
    let cursor = |feed: &Feed| feed.cursors().next().unwrap().1;
    // Longer than the silence that ends a connection: only heartbeats keep this one.
    stays_quiet(&mut feed, 8.0).await;
    assert_eq!((cursor(&feed), reader.node(), wire.connections()), (Lsn(1), &wire.url[..], 1));

    // Commits and heartbeats that have arrived, but were not delivered, count for nothing.
    bump(&writer, "shop", 1).await;
    bump(&writer, "shop", 1).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!((next_at(&mut feed).await.1, cursor(&feed)), (2, Lsn(2)));
    wire.set(State::Frozen);
    bump(&writer, "shop", 1).await;
    assert_eq!(take(&mut feed, 2).await, "shop@3 shop@4");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_commit_arrives_once_across_a_reconnection() {
    let cluster = start(StoreKind::Memory, 2).await;
    let content: Vec<u8> = (0..6000).flat_map(|page| filled((page % 250 + 1) as u8)).collect();
    client(&cluster, 1).import("big", 6000, &content[..]).await.unwrap();
    let wire = Wire::to(cluster.node(0)).await;
    let reader = Client::new(&format!("{},{}", wire.url, cluster.node(1).url())).unwrap();
    let follow = Follow::new().volume("big", Some(Lsn(0))).detail(Detail::Pages);
    let mut feed = reader.follow(follow).await.unwrap();
    let (mut received, mut more) = (Vec::new(), true);
    while more {
        assert_eq!(feed.cursors().next().unwrap().1, Lsn(0));
        let part = next(&mut feed).await;
        wire.set(State::Cut);
        part.writes.iter().for_each(|write| received.extend_from_slice(&write.data));
        more = part.more;
    }
    assert!(received == content);
    assert_eq!(
        (feed.cursors().next().unwrap().1, reader.node()),
        (Lsn(1), &cluster.node(1).url()[..])
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_feeds_do_not_stall_others() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    client.import("big", 3000, tokio::io::repeat(1)).await.unwrap();
    bump(&client, "live", 1).await;
    let follow = async |volume, detail| {
        client.follow(Follow::new().volume(volume, Some(Lsn(0))).detail(detail)).await.unwrap()
    };
    let mut stalled = join_all((0..10).map(|_| follow("big", Detail::Pages))).await;
    let mut live = join_all((0..300).map(|_| follow("live", Detail::Numbers))).await;
    for lsn in 1..=10 {
        for feed in &mut live {
            assert_eq!(next_at(feed).await.1, lsn);
        }
        bump(&client, "live", 1).await;
    }
    let mut pages = 0;
    while pages < 3000 {
        pages += next(&mut stalled[0]).await.writes.len();
    }
    assert_eq!(stalled[0].cursors().next().unwrap().1, Lsn(1));
}

#[tokio::test]
async fn each_detail_and_the_end_of_a_deleted_volume() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    let base = client.commit(Commit::new("v", Lsn(0)).unwrap().write(3, filled(7))).await.unwrap();
    client.commit(Commit::new("v", base).unwrap().patch(3, 1, "ab")).await.unwrap();
    let follow = async |volume, after, detail| {
        client.follow(Follow::new().volume(volume, Some(after)).detail(detail)).await
    };
    let mut numbers = follow("v", base, Detail::Numbers).await.unwrap();
    assert_eq!(Vec::from_iter(next(&mut numbers).await.pages.iter()), [3]);
    let changes = next(&mut follow("v", base, Detail::Changes).await.unwrap()).await.writes;
    assert_eq!((changes[0].offset, &changes[0].data[..]), (1, &b"ab"[..]));
    let pages = next(&mut follow("v", base, Detail::Pages).await.unwrap()).await.writes;
    assert!(pages[0].is_whole() && pages[0].data.starts_with(b"\x07ab\x07"));

    assert_eq!(follow("v", Lsn(9), Detail::Numbers).await.err().unwrap().code(), "no_such_lsn");
    assert_eq!(follow("w", Lsn(0), Detail::Numbers).await.err().unwrap().code(), "no_such_volume");
    client.delete("v").await.unwrap();
    assert!(next(&mut numbers).await.head.deleted);
    assert_eq!(patiently(numbers.next()).await.unwrap(), None);
}

#[tokio::test]
async fn a_feed_outlives_a_deleted_volume_and_an_outage() {
    let mut cluster = start(StoreKind::Memory, 1).await;
    let (writer, reader) = (client(&cluster, 0), impatient(&cluster.node(0).url()));
    tokio::join!(bump(&writer, "kept", 1), bump(&writer, "gone", 1));
    let mut feed =
        reader.follow(Follow::new().volume("kept", None).volume("gone", None)).await.unwrap();
    writer.delete("gone").await.unwrap();
    assert_eq!(take(&mut feed, 1).await, "gone@2");
    cluster.node(0).process().terminate(PATIENCE).await.unwrap();
    assert_eq!(patiently(feed.next()).await.unwrap_err().code(), "unavailable");
    cluster.restart(0, fencepost_cluster::Disk::Empty).await.unwrap();
    bump(&writer, "kept", 1).await;
    assert_eq!(take(&mut feed, 1).await, "kept@2");
    writer.delete("kept").await.unwrap();
    assert_eq!(take(&mut feed, 1).await, "kept@3");
    assert_eq!(patiently(feed.next()).await.unwrap(), None);
}

async fn a_named_consumer_goes_on_where_it_saved(store: StoreKind) {
    let cluster = start(store, 2).await;
    let (first, second) = (client(&cluster, 0), client(&cluster, 1));
    let follow = Follow::new().prefix_from_now("shop-").consumer("audit");
    let mut feed = first.follow(follow.clone()).await.unwrap();
    for _ in 0..3 {
        bump(&second, "shop-a", 1).await;
    }
    assert_eq!(take(&mut feed, 2).await, "shop-a@1 shop-a@2");
    feed.save().await.unwrap();
    drop(feed);
    bump(&second, "shop-made-meanwhile", 1).await;
    let position = second.consumers().await.unwrap().remove(0).positions.remove(0);
    assert_eq!((position.after, position.head), (Lsn(2), Lsn(3)));
    let mut feed = second.follow(follow).await.unwrap();
    assert_eq!(take(&mut feed, 2).await, "shop-a@3 shop-made-meanwhile@1");
    assert_eq!(first.remove_consumer("").await.unwrap_err().code(), "invalid");
    first.remove_consumer("audit").await.unwrap();
    assert_eq!(second.consumer("audit").await.unwrap(), None);
}

#[tokio::test]
async fn feeds_share_a_stream_and_its_commits_but_not_their_failures() {
    let cluster = start(StoreKind::Memory, 1).await;
    let (writer, wire) = (client(&cluster, 0), Wire::to(cluster.node(0)).await);
    let reader = Client::new(&wire.url).unwrap();
    bump(&writer, "shop", 1).await;
    let follow = Follow::new().volume("shop", None).detail(Detail::Changes);
    let feeds = join_all((0..200).map(|_| reader.follow(follow.clone()))).await;
    let mut feeds: Vec<_> = feeds.into_iter().map(Result::unwrap).collect();
    for name in ["no name".into(), "x".repeat(5000)] {
        let refusal = reader.follow(Follow::new().volume(&name, None)).await.err().unwrap();
        assert!(matches!(refusal.kind(), ErrorKind::Invalid(_) | ErrorKind::TooLarge(_)));
    }
    feeds.truncate(150);
    let metrics = async || reqwest::get(cluster.node(0).url() + "/metrics").await?.text().await;
    until(async || metrics().await.unwrap().contains("fencepost_subscribers 150\n")).await;
    let before = wire.answered_bytes();
    writer.transact("shop", async |tx| tx.write(1, filled(7))).await.unwrap();
    for feed in &mut feeds {
        assert_eq!(next(feed).await.writes[0].data, filled(7));
    }
    assert!(wire.answered_bytes() - before < 10 * PAGE_BYTES, "{}", wire.answered_bytes() - before);
    assert_eq!(wire.connections(), 1);
}

#[tokio::test]
async fn a_feed_that_is_not_read_is_sent_no_more_than_its_credit() {
    let cluster = start(StoreKind::Memory, 1).await;
    let wire = Wire::to(cluster.node(0)).await;
    client(&cluster, 0).import("big", 3000, tokio::io::repeat(1)).await.unwrap();
    let follow = Follow::new().volume("big", Some(Lsn(0))).detail(Detail::Pages);
    let _stalled = Client::new(&wire.url).unwrap().follow(follow).await.unwrap();
    until(async || wire.answered_bytes() > 3 << 20).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert!(wire.answered_bytes() < 5 << 20, "{}", wire.answered_bytes());
}

#[tokio::test]
async fn a_hung_worker_gives_up_its_share_and_a_dropped_one_too() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    let follow = Follow::new().volume("shop", None).consumer("orders");
    let next = async |worker: &mut fencepost::Worker| {
        tokio::time::timeout(crate::PATIENCE, worker.next()).await.unwrap().unwrap()
    };
    bump(&client, "shop", 1).await;
    let hung = client.work(follow.clone()).await.unwrap();
    let mut hung = hung.hung_after(std::time::Duration::from_secs(1));
    assert_eq!(next(&mut hung).await.head.lsn, Lsn(1));
    let mut healthy = client.work(follow).await.unwrap();
    let event = next(&mut healthy).await;
    assert_eq!(event.head.lsn, Lsn(1));
    bump(&client, "shop", 1).await;
    let event = next(&mut healthy).await;
    healthy.ack(&event);
    drop(healthy);
    bump(&client, "shop", 1).await;
    assert_eq!(next(&mut hung).await.head.lsn, Lsn(3));
}

#[tokio::test]
async fn a_worker_saves_its_marks_before_it_regains_their_volume() {
    let cluster = start(StoreKind::Memory, 1).await;
    let (direct, wire) = (client(&cluster, 0), Wire::to(cluster.node(0)).await);
    bump(&direct, "shop", 1).await;
    bump(&direct, "shop", 1).await;
    let follow = Follow::new().volume("shop", None).consumer("orders");
    let mut worker = Client::new(&wire.url).unwrap().work(follow).await.unwrap();
    let first = patiently(worker.next()).await.unwrap();

    // It counts as hung, and another holds every volume until that one leaves.
    let worker = worker.hung_after(Duration::ZERO);
    let other = direct.join("orders", crate::PATIENCE).await.unwrap();
    while other.take_up().unwrap() != fencepost::Share::ALL {
        patiently(other.changed()).await;
    }
    let mut worker = worker.hung_after(crate::PATIENCE);
    until(async || {
        tokio::time::timeout(Duration::from_millis(500), worker.next()).await.unwrap_err();
        worker.volumes().next().is_none()
    })
    .await;

    // The heartbeat that brings the volume back leaves before the mark is made.
    wire.set(crate::wire::State::Frozen);
    tokio::time::sleep(Duration::from_millis(1500)).await;
    other.leave().await.unwrap();
    worker.ack(&first);
    wire.set(crate::wire::State::Open);
    assert_eq!(patiently(worker.next()).await.unwrap().head.lsn, Lsn(2));
}

/// Feeds that are current share one cursor in the node. Each of these takes its own back at other
/// moments: for its detail, for want of credit, at a large commit and at a deletion.
#[tokio::test]
async fn feeds_that_fall_behind_and_catch_up_again_and_again_each_get_every_commit() {
    const COMMITS: u64 = 200;
    let cluster = start(StoreKind::Memory, 1).await;
    let client = &client(&cluster, 0);
    bump(client, "shop", 1).await;
    let write = async {
        for lsn in 2..=COMMITS {
            let pages = |count| (0..count).map(|page| Write::whole(page, filled(lsn as u8)));
            let commit = Commit::new("shop", Lsn(lsn - 1)).unwrap();
            let saved = match lsn {
                100 => client.delete("shop").await,
                _ if lsn % 40 == 0 => client.commit(commit.writes(pages(300))).await,
                _ if lsn % 2 == 0 => client.commit(commit.writes(pages(30))).await,
                _ => client.commit(commit.patch(0, 9, vec![lsn as u8])).await,
            };
            assert_eq!(saved.unwrap(), Lsn(lsn));
        }
    };
    let read = async |(detail, pauses_at)| {
        let mut feed = client.follow(Follow::new().prefix("shop").detail(detail)).await.unwrap();
        for lsn in 1..=COMMITS {
            if lsn == pauses_at {
                until(async || client.latest("shop").await.unwrap().lsn >= Lsn(lsn + 90)).await;
            }
            let (mut pages, mut more) = (0, true);
            while more {
                let event = next(&mut feed).await;
                assert_eq!((event.head.lsn, event.head.deleted), (Lsn(lsn), lsn == 100));
                let byte = |write: &Write| write.data[9 - usize::from(write.offset)];
                assert!(lsn == 1 || event.writes.iter().all(|write| byte(write) == lsn as u8));
                (pages, more) = (pages + event.writes.len() + event.pages.len(), event.more);
            }
            let sizes = [(lsn == 100, 0), (lsn % 40 == 0, 300), (lsn % 2 == 0, 30), (true, 1)];
            assert_eq!(pages, sizes.iter().find(|(is, _)| *is).unwrap().1, "at LSN {lsn}");
        }
    };
    let details = [Detail::Numbers, Detail::Changes, Detail::Pages];
    let readers = details.into_iter().flat_map(|detail| [0, 5, 105].map(|at| (detail, at)));
    tokio::join!(write, futures::future::join_all(readers.map(read)));
    // The client would hide a gap or a repeat by following anew.
    let metrics = reqwest::Client::builder().no_proxy().build().unwrap();
    let metrics = metrics.get(format!("{}/metrics", cluster.node(0).url())).send().await.unwrap();
    let sent = format!("feed_commits_total {}\n", 9 * COMMITS);
    assert!(metrics.text().await.unwrap().contains(&sent));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn feeds_hold_no_more_volumes_than_their_node_has_memory_for() {
    use futures::{StreamExt, stream};
    let options = Options::new(env!("CARGO_BIN_EXE_fencepost"), 1);
    let node_args = vec!["--cache-size=1MiB".into()];
    let cluster = Cluster::start(Options { node_args, ..options }).await.unwrap();
    let client = &client(&cluster, 0);
    let create = async |number: u32| {
        let name = format!("shop-{}-{number}", number % 2);
        client.commit(Commit::new(&name, Lsn(0)).unwrap()).await.unwrap();
    };
    stream::iter(0..17_000).for_each_concurrent(1000, create).await;
    let follow = async |client: &Client, prefix| client.follow(Follow::new().prefix(prefix)).await;
    let name = |all: Follow, n: u32| all.volume(&format!("shop-{}-{n}", n % 2), None);
    let by_name = client.follow((0..17_000).fold(Follow::new(), name)).await;
    assert_eq!(by_name.err().unwrap().code(), "too_large");
    // By a prefix it needs no replica of a volume that is level, and so takes no room from the others.
    let all = client.follow(Follow::new().prefix_from_now("shop-")).await.unwrap();
    assert_eq!(all.cursors().count(), 17_000);
    let even = [follow(client, "shop-0").await.unwrap(), follow(client, "shop-0").await.unwrap()];
    let odd = follow(&impatient(&cluster.node(0).url()), "shop-1").await;
    assert!(odd.err().unwrap().kind().is_transient());
    drop(even);
    follow(client, "shop-1").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_other_volume_comes_between_the_parts_of_a_commit() {
    let cluster = start(StoreKind::Memory, 2).await;
    let (writer, reader) = (client(&cluster, 0), client(&cluster, 1));
    join_all(["busy", "large"].map(|volume| bump(&writer, volume, 1))).await;
    let follow = Follow::new().volume("busy", None).volume("large", None);
    let mut feed = reader.follow(follow.detail(Detail::Changes)).await.unwrap();
    let sell = async || {
        loop {
            bump(&writer, "busy", 1).await;
        }
    };
    let import = async {
        for byte in 2..=4 {
            writer.import("large", 2000, &vec![byte; 2000 * PAGE_BYTES][..]).await.unwrap();
        }
    };
    let read = async {
        let mut last = next(&mut feed).await;
        while last.more || (last.volume.as_str(), last.head.lsn) != ("large", Lsn(4)) {
            let event = next(&mut feed).await;
            assert!(!last.more || event.volume == last.volume, "{} came between", event.volume);
            last = event;
        }
    };
    tokio::select! {
        _ = join_all([sell(), sell(), sell()]) => unreachable!("tills never stop"),
        _ = futures::future::join(import, read) => {}
    }
}
