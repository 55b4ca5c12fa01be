//! Ways in which feeds of such systems have skipped commits or gone stale.

use fencepost_core::{Changes, Lsn, Proposal, Resize, VolumeName};
use fencepost_service::{At, Feed, FeedItem, Follow, Service};
use fencepost_sim::world::{Kind, ms, now, trace};
use fencepost_sim::{Clients, Follower, Setup, sale, script};
use futures::{FutureExt, StreamExt, future::join_all};
use tokio::time::sleep;

use crate::stage::*;

async fn follow(clients: &Clients, node: usize, after: Option<Lsn>) -> Follower {
    let mut follower = Follower::of([(shop(), after)]);
    follower.connect(clients, clients.cluster.node(node)).await.expect("the feed starts");
    follower
}

/// Takes every acknowledged commit, and leaves it to the audit to compare them with the history.
async fn drain(clients: &Clients, mut follower: Follower) {
    while !follower.is_caught_up(clients, &[shop()]) {
        follower.next(clients).await.expect("the feed goes on");
    }
    follower.record(clients, false);
}

#[test]
fn only_a_delivered_commit_moves_a_cursor() {
    script(
        || brisk(3),
        async |clients| {
            open_shop(&clients).await;
            let mut follower = follow(&clients, 0, Some(Lsn::EMPTY)).await;
            for round in 0..4 {
                // Both commits and a heartbeat fall due while the subscriber is not reading.
                sell_many(&clients, 1, 10).await;
                sleep(ms(20_000)).await;
                while !matches!(follower.next(&clients).await.unwrap(), FeedItem::Heartbeat) {}
                assert_eq!(follower.cursor(&shop()), Some(clients.acknowledged(&shop())));
                follower.connect(&clients, clients.cluster.node(round % 3)).await.unwrap();
            }
            follower.record(&clients, true);
        },
    );
}

#[test]
fn a_subscriber_from_now_that_got_nothing_skips_nothing() {
    script(three_nodes, async |clients| {
        open_shop(&clients).await;
        let head = sell(&clients, 1).await;
        let mut follower = follow(&clients, 0, None).await;
        assert_eq!(follower.cursor(&shop()), Some(head));
        follower.disconnect();

        sell_many(&clients, 1, 5).await;
        follower.connect(&clients, clients.cluster.node(2)).await.unwrap();
        drain(&clients, follower).await;
    });
}

#[test]
fn a_cursor_inside_a_merged_segment_goes_on_from_the_next_commit() {
    script(
        || brisk(2),
        async |clients| {
            open_shop(&clients).await;
            let first = clients.cluster.store.keys(SEGMENTS);
            let merged = || first.iter().all(|key| clients.cluster.store.read(key).is_none());
            assert!(!merged());
            sell_until(&clients, 0, "the first segments are merged", merged).await;
            sleep(ms(3000)).await;
            clients.cluster.restart_cold().await;
            for cursor in (0..clients.acknowledged(&shop()).0).rev() {
                drain(&clients, follow(&clients, 1, Some(Lsn(cursor))).await).await;
            }
        },
    );
}

#[test]
fn reads_after_a_restart_grow_with_objects_and_not_with_subscribers() {
    script(
        || Setup::nodes(1),
        async |clients| {
            open_shop(&clients).await;
            sell_many(&clients, 0, 100).await;
            sleep(ms(20_000)).await;
            let mut reads = Vec::new();
            for subscribers in [1, 200] {
                clients.cluster.restart_cold().await;
                clients.head(&clients.cluster.node(0), &shop(), At::Head).await.unwrap().unwrap();
                let gets =
                    Trap::watch(&clients.cluster, |request| touches_a_segment(Kind::Get, request));
                let catch_up = async |n: u64| {
                    drain(&clients, follow(&clients, 0, Some(Lsn(n % 50))).await).await
                };
                join_all((0..subscribers).map(catch_up)).await;
                reads.push(gets.keys().len());
            }
            assert!(reads[0] > 0 && reads[1] <= 2 * reads[0], "reads for 1 and for 200: {reads:?}");
        },
    );
}

#[test]
fn a_deposed_idle_sequencer_sends_no_stale_heartbeat() {
    script(three_nodes, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
        let mut follower = follow(&clients, old, None).await;
        cluster.cut(&[old], &others);
        cluster.process(old).pause();
        let missed = sell(&clients, others[0]).await;
        cluster.process(old).resume();

        let (resumed, errors) = (now(), trace::counted("feed: unavailable"));
        match follower.next(&clients).await {
            Some(FeedItem::Commits(..)) => assert_eq!(follower.cursor(&shop()), Some(missed)),
            Some(stale) => panic!("the deposed sequencer sent {stale:?}"),
            None => assert_eq!(trace::counted("feed: unavailable"), errors + 1),
        }
        assert!(now() - resumed < ms(15_000));
        follower.record(&clients, false);
        cluster.mend(&[old], &others);
    });
}

/// Reads a feed up to a commit of this volume.
async fn reach(feed: &mut Feed, volume: &str) {
    while !matches!(
        feed.next().await.unwrap().unwrap(),
        FeedItem::Commits(name, _) if name.as_str() == volume
    ) {}
}

#[test]
fn prefix_feeds_find_new_volumes_without_a_listing_each() {
    script(three_nodes, async |clients| {
        let (sequencer, others) = open_shop(&clients).await;
        let make = async |name: String| {
            let sold = clients.sell(&clients.cluster.node(sequencer), &name.parse().unwrap()).await;
            sold.unwrap().unwrap();
        };
        join_all((0..300).map(|number| make(format!("till-{number}")))).await;
        sleep(ms(1000)).await;
        let node = clients.cluster.node(others[0]);
        let open = async |_| {
            let prefix = Some("till-".into());
            let follow = Follow { prefix, prefix_from_head: true, ..Follow::default() };
            node.wait(node.engine.follow(follow)).await.unwrap().unwrap()
        };
        let mut feeds = join_all((0..50).map(open)).await;
        // One listing of the tills takes about 12 KB. One new volume needs none, and a crowd that is
        // too large to name needs one for all feeds. The last feed is not read in the first round.
        for (name, crowd, read, bytes_max) in [("till-a", 0, 49, 8000), ("till-b", 200, 50, 60_000)]
        {
            let before = trace::counted("network: byte");
            let crowd = (0..crowd).map(|number| format!("depot-{number}"));
            join_all(crowd.chain([name.into()]).map(&make)).await;
            let all = join_all(feeds[..read].iter_mut().map(|feed| reach(feed, name)));
            node.wait(all).await.expect("every feed that is read gets the new volume");
            let bytes = trace::counted("network: byte") - before;
            assert!(bytes < bytes_max, "{bytes} bytes for {name}");
        }
    });
}

async fn delete(clients: &Clients, node: usize, volume: &VolumeName) -> Lsn {
    let deletion = Proposal {
        changes: Changes::default(),
        resize: Resize::Delete,
        ..sale(volume, clients.acknowledged(volume))
    };
    clients.commit(&clients.cluster.node(node), &deletion).await.unwrap().unwrap()
}

async fn reopen(clients: &Clients, node: usize, volume: &VolumeName) {
    let first = sale(volume, clients.acknowledged(volume));
    clients.commit(&clients.cluster.node(node), &first).await.unwrap().unwrap();
}

#[test]
fn a_feed_goes_on_if_one_volume_is_back_before_the_other_is_deleted() {
    script(
        || Setup::nodes(1),
        async |clients| {
            open_shop(&clients).await;
            let (node, depot) = (clients.cluster.node(0), "depot".parse().unwrap());
            clients.sell(&node, &depot).await.unwrap().unwrap();
            let deleted = delete(&clients, 0, &shop()).await;
            let mut follower = Follower::of([(shop(), Some(deleted)), (depot.clone(), None)]);
            follower.connect(&clients, node.clone()).await.unwrap();
            follower.next(&clients).await.unwrap();
            // The depot is first in the feed's queue.
            clients.sell(&node, &depot).await.unwrap().unwrap();
            sleep(ms(100)).await;
            reopen(&clients, 0, &shop()).await;
            delete(&clients, 0, &depot).await;
            sleep(ms(100)).await;
            drain(&clients, follower).await;
        },
    );
}

#[test]
fn a_node_that_missed_a_new_volume_does_not_end_its_feed_at_the_old_deletion() {
    script(three_nodes, async |clients| {
        let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
        let node = cluster.node(others[0]);
        clients.read(&node, &shop(), At::Head, &[0]).await.unwrap().unwrap();
        let deleted = delete(&clients, sequencer, &shop()).await;
        sleep(ms(100)).await;
        cluster.cut(&[others[0]], &[sequencer, others[1]]);
        reopen(&clients, sequencer, &shop()).await;
        let request = Follow { cursors: vec![(shop(), Some(deleted.into()))], ..Follow::default() };
        let mut feed = node.wait(node.engine.follow(request)).await.unwrap().unwrap().skip(1);
        assert!(node.wait(feed.next()).await.unwrap().is_some(), "the feed ended");
        cluster.mend(&[others[0]], &[sequencer, others[1]]);
    });
}

#[test]
fn a_deleted_volume_among_several_starts_at_its_deletion() {
    script(
        || Setup::nodes(1),
        async |clients| {
            open_shop(&clients).await;
            let (node, depot) = (clients.cluster.node(0), "depot".parse().unwrap());
            clients.sell(&node, &depot).await.unwrap().unwrap();
            let deleted = delete(&clients, 0, &shop()).await;
            let start = async |cursors| {
                let request = Follow { cursors, ..Follow::default() };
                let mut feed = node.wait(node.engine.follow(request)).await.unwrap()?;
                feed.next().await.unwrap()
            };
            let both = start(vec![(shop(), None), (depot, None)]).await;
            assert!(matches!(both, Ok(FeedItem::Started(at)) if at[0].1.lsn == deleted));
            assert_eq!(start(vec![(shop(), None)]).await.unwrap_err().code(), "no_such_volume");
        },
    );
}

#[test]
fn a_subscriber_may_pause_for_minutes_while_its_feed_reads_the_bucket() {
    script(
        || brisk(1),
        async |clients| {
            open_shop(&clients).await;
            let depot: VolumeName = "depot".parse().unwrap();
            clients.sell(&clients.cluster.node(0), &depot).await.unwrap().unwrap();
            sleep(ms(20_000)).await;
            clients.cluster.restart_cold().await;
            let node = clients.cluster.node(0);
            let cursors = [shop(), depot].map(|name| (name, Some(Lsn::EMPTY.into()))).into();
            let request = Follow { cursors, ..Follow::default() };
            let mut feed = node.wait(node.engine.follow(request)).await.unwrap().unwrap();
            feed.next().await.unwrap().unwrap();
            assert!(feed.next().now_or_never().is_none(), "it has begun to read the bucket");
            sleep(ms(120_000)).await;
            node.wait(reach(&mut feed, "shop")).await.unwrap();
        },
    );
}
