//! A damaged shard costs its own volumes their service, and nothing else.

use std::{cell::Cell, rc::Rc, sync::Arc};

use bytes::Bytes;
use fencepost_bucket::envelope::Stored;
use fencepost_core::{Changes, Commit, Error, Lane, Lsn, Proposal, Share, VolumeName};
use fencepost_log::{Content, Slot};
use fencepost_service::{At, FeedItem, Follow, Service};
use fencepost_sim::world::{Kind, Request, ms};
use fencepost_sim::{Clients, Cluster, Setup, compact_briskly, script};
use futures::StreamExt;
use tokio::time::sleep;

use crate::stage::*;

fn neighbour() -> VolumeName {
    let name: VolumeName = "neighbour".parse().unwrap();
    assert_ne!(name.shard(), shop().shard());
    name
}

fn shop_objects(cluster: &Cluster, suffix: &str) -> Vec<String> {
    let keys = cluster.store.keys(&format!("{SEGMENTS}{}/", shop().shard()));
    keys.into_iter().filter(|key| key.ends_with(suffix)).collect()
}

fn slots_with_commits(cluster: &Cluster) -> Vec<String> {
    let has_commits = |key: &String| {
        matches!(content(key, &cluster.store.read(key).unwrap()), Some(Content::Commits { .. }))
    };
    cluster.store.keys("lanes/").into_iter().filter(has_commits).collect()
}

/// Leaves every node dead, and the shop with a segment and with newer commits that only slots
/// hold. One of those is an upload.
async fn crash_before_a_flush(clients: &Rc<Clients>) {
    let cluster = &clients.cluster;
    open_shop(clients).await;
    sleep(ms(10_000)).await;
    let flushes = Trap::hold(cluster, |request| {
        touches_a_segment(Kind::Put, request) && request.key.ends_with(".young")
    });
    sell_many(clients, 0, 3).await;
    clients.commit(&cluster.node(0), &whole_pages(clients, 0..300)).await.unwrap().unwrap();
    sell(clients, 0).await;
    cluster.numbers().for_each(|node| cluster.kill(node));
    flushes.release().await;
}

/// Removes the shop's objects whose keys end in `suffix`, and gives them for `put_back`.
fn remove(cluster: &Cluster, suffix: &str) -> Vec<(String, Option<Bytes>)> {
    let take = |key: String| {
        let bytes = cluster.store.read(&key);
        cluster.store.tamper(&key, None);
        (key, bytes)
    };
    shop_objects(cluster, suffix).into_iter().map(take).collect()
}

fn put_back(cluster: &Cluster, objects: Vec<(String, Option<Bytes>)>) {
    objects.into_iter().for_each(|(key, bytes)| drop(cluster.store.tamper(&key, bytes)));
}

/// Restarts the cluster. The volume must be refused, its neighbour served, and every slot collected.
async fn assert_suffers_alone(clients: &Clients, volume: &VolumeName) {
    let cluster = &clients.cluster;
    cluster.restart_cold().await;
    let node = cluster.node(0);
    for _ in 0..20 {
        clients.sell(&node, &neighbour()).await.unwrap().unwrap();
    }
    sleep(ms(30_000)).await;
    let head = node.call("head", node.engine.head(volume, At::Head)).await.unwrap();
    assert!(matches!(head, Err(Error::Damaged { .. })), "{head:?}");
    assert_eq!(slots_with_commits(cluster), [""; 0]);
}

/// Restarts the cluster. The shop must have every commit, and its quarantine must go.
async fn assert_the_shop_is_whole(clients: &Clients) {
    let (cluster, acknowledged) = (&clients.cluster, clients.acknowledged(&shop()));
    verify(cluster).await;
    cluster.restart_cold().await;
    let read = clients.read(&cluster.node(0), &shop(), At::Head, &[0, 299]).await;
    assert_eq!(read.unwrap().unwrap().0.lsn, acknowledged);
    assert_eq!(sell(clients, 0).await, acknowledged.next());
    sleep(ms(30_000)).await;
    assert_eq!(shop_objects(cluster, ".quarantine"), [""; 0]);
    verify(cluster).await;
    cluster.restart_cold().await;
}

#[test]
fn a_damaged_shard_lets_its_lane_collect_and_has_every_commit_after_a_repair() {
    script(
        || Setup::nodes(1),
        async |clients| {
            crash_before_a_flush(&clients).await;
            let segments = remove(&clients.cluster, ".young");
            assert_suffers_alone(&clients, &shop()).await;
            assert_suffers_alone(&clients, &shop()).await;
            assert_eq!(shop_objects(&clients.cluster, ".quarantine").len(), 1);

            // Without its quarantine the shop would go back in time, so it stays refused.
            put_back(&clients.cluster, segments);
            let quarantine = remove(&clients.cluster, ".quarantine");
            assert_suffers_alone(&clients, &shop()).await;
            put_back(&clients.cluster, quarantine);
            assert_the_shop_is_whole(&clients).await;
        },
    );
}

#[test]
fn shards_leave_a_lane_that_has_a_damaged_one_and_a_quarantine_moves_along() {
    thread_local!(static SPREADS: Cell<bool> = const { Cell::new(false) });
    let setup = || {
        SPREADS.set(false);
        Setup::nodes(2).configured(|_, config| {
            if SPREADS.get() {
                compact_briskly(config);
                config.lanes_min = 4;
            }
        })
    };
    script(setup, async |clients| {
        let cluster = &clients.cluster;
        crash_before_a_flush(&clients).await;
        let segments = remove(cluster, ".young");
        SPREADS.set(true);
        assert_suffers_alone(&clients, &shop()).await;
        assert_ne!(manifest(cluster).await.shards[&shop().shard()].lane, Lane::FIRST);

        put_back(cluster, segments);
        assert_the_shop_is_whole(&clients).await;
    });
}

#[test]
fn a_shard_that_arrives_during_a_flush_keeps_its_quarantine() {
    let setup = || Setup::nodes(2).configured(|_, config| config.tuning.shrink_delay = ms(0));
    script(setup, async |clients| {
        let cluster = &clients.cluster;
        let lane_of_shop = async || manifest(cluster).await.shards[&shop().shard()].lane;
        crash_before_a_flush(&clients).await;
        let segments = remove(cluster, ".young");
        set_min_lanes(cluster, 4).await;
        assert_suffers_alone(&clients, &shop()).await;
        assert_ne!(lane_of_shop().await, Lane::FIRST);
        put_back(cluster, segments);

        // The first lane's own flush and the shop's way back to it are held, and let go in turn.
        let is_manifest = |request: Request<'_>| request.key.ends_with("/manifest");
        let transfers = Trap::hold(cluster, move |r| {
            is_manifest(r) && r.kind == Kind::Put && !r.key.contains("/00/")
        });
        set_min_lanes(cluster, 1).await;
        transfers.sprung().await;
        let first = manifest(cluster).await;
        let names = (0..).map(|number| format!("depot-{number}").parse::<VolumeName>().unwrap());
        let depot =
            names.into_iter().find(|name| first.shards[&name.shard()].lane == Lane::FIRST).unwrap();
        let flush = Trap::hold(cluster, |request| touches_a_segment(Kind::Put, request));
        clients.sell(&cluster.node(0), &depot).await.unwrap().unwrap();
        flush.sprung().await;
        transfers.release().await;
        sleep(ms(1000)).await;
        assert_eq!(lane_of_shop().await, Lane::FIRST);
        flush.release().await;
        sleep(ms(300)).await;
        assert_ne!(manifest(cluster).await.floor, first.floor);
        assert_the_shop_is_whole(&clients).await;
    });
}

#[test]
fn a_commit_that_no_segment_can_take_is_set_aside() {
    script(
        || Setup::nodes(1),
        async |clients| {
            let cluster = &clients.cluster;
            cluster.start_all().await;
            // The audit reads every volume that the clients wrote, and this one has no repair.
            let (node, upload) = (cluster.node(0), whole_pages(&clients, 0..300));
            let upload = Proposal { volume: "depot".parse().unwrap(), ..upload };
            node.call("commit", node.engine.commit(upload.clone())).await.unwrap().unwrap();
            cluster.kill(0);
            for key in slots_with_commits(cluster) {
                let mut slot = Slot::open(&key, &cluster.store.read(&key).unwrap()).unwrap();
                let Content::Commits { batches, .. } = &mut slot.content else { continue };
                let mut commits = batches[0].unpack(&key).unwrap();
                for (_, commit) in &mut commits {
                    let commit: &mut Commit = Arc::make_mut(commit);
                    if let Changes::Bulk(bulk) = &mut commit.changes {
                        bulk.layout = Bytes::new();
                    }
                }
                batches[0] = fencepost_log::PackedBatch::of(&fencepost_log::Batch::new(commits));
                cluster.store.tamper(&key, Some(slot.seal()));
            }
            assert_suffers_alone(&clients, &upload.volume).await;
        },
    );
}

#[test]
fn a_feed_from_a_copy_that_outlived_its_shard_ends_with_the_damage() {
    script(
        || Setup::nodes(2),
        async |clients| {
            let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
            let node = cluster.node(others[0]);
            clients.read(&node, &shop(), At::Head, &[0]).await.unwrap().unwrap();
            sleep(ms(10_000)).await;
            cluster.kill(sequencer);
            let segments = remove(cluster, ".young");
            sleep(ms(10_000)).await;
            let cursors = vec![(shop(), Some(clients.acknowledged(&shop()).into()))];
            let feed = node.wait(node.engine.follow(Follow { cursors, ..Follow::default() })).await;
            let item = node.wait(feed.unwrap().unwrap().skip(1).next()).await.unwrap();
            assert!(matches!(item, Some(Err(Error::Damaged { .. }))), "{item:?}");
            put_back(cluster, segments);
            cluster.restart_cold().await;
        },
    );
}

#[test]
fn a_damaged_shard_does_not_end_the_feed_of_a_share_without_it() {
    script(
        || Setup::nodes(2),
        async |clients| {
            let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
            let node = cluster.node(others[0]);
            sleep(ms(10_000)).await;
            let share = Some(Share(1 << neighbour().shard().index()));
            let request = Follow { prefix: Some(String::new()), share, ..Follow::default() };
            let feed = node.wait(node.engine.follow(request)).await.unwrap().unwrap();
            cluster.kill(sequencer);
            let segments = remove(cluster, ".young");
            sleep(ms(10_000)).await;
            let item = node.wait(feed.skip(1).next()).await.unwrap();
            assert!(matches!(item, Some(Ok(_))), "{item:?}");
            put_back(cluster, segments);
            cluster.restart_cold().await;
        },
    );
}

#[test]
fn a_damaged_shard_keeps_no_other_shop_from_a_feed_by_prefix() {
    script(
        || Setup::nodes(1),
        async |clients| {
            crash_before_a_flush(&clients).await;
            let segments = remove(&clients.cluster, ".young");
            clients.cluster.restart_cold().await;
            let (node, prefix) = (clients.cluster.node(0), Some(String::new()));
            let follow = async |request| node.wait(node.engine.follow(request)).await.unwrap();
            let cursors = vec![(shop(), Some(Lsn(1).into()))];
            let request = Follow { prefix, cursors, partial: true, ..Follow::default() };
            for refused in [
                Follow { partial: false, ..request.clone() },
                Follow { prefix_from_head: true, ..request.clone() },
                Follow { cursors: vec![(shop(), None)], ..request.clone() },
            ] {
                assert!(matches!(follow(refused).await, Err(Error::Damaged { .. })));
            }
            let mut feed = follow(request).await.unwrap();
            let mut next = async || node.wait(feed.next()).await.unwrap().unwrap().unwrap();
            let started = next().await;
            assert!(matches!(started, FeedItem::Started(at) if at == [(shop(), Lsn(1).into())]));
            assert!(matches!(next().await, FeedItem::Damage(Error::Damaged { .. })));
            for _ in 0..5 {
                assert!(matches!(next().await, FeedItem::CatchingUp));
            }
            let sale = fencepost_sim::sale(&neighbour(), Lsn::EMPTY);
            node.call("commit", node.engine.commit(sale)).await.unwrap().unwrap();
            while !matches!(next().await, FeedItem::Commits(name, _) if name == neighbour()) {}
            put_back(&clients.cluster, segments);
            clients.cluster.restart_cold().await;
        },
    );
}
