//! Consumers that are stored by shard, with feeds that keep no replica of a quiet volume.

use std::collections::BTreeMap;

use fencepost::{Client, Commit, Follow, Lsn, VolumeName};
use fencepost_cluster::{Cluster, Disk, Options};
use futures::{StreamExt, stream};

use crate::{bump, client, next, patiently};

async fn start(node_args: &[&str]) -> Cluster {
    let options = Options::new(env!("CARGO_BIN_EXE_fencepost"), 2);
    let node_args = node_args.iter().map(|it| it.to_string()).collect();
    Cluster::start(Options { node_args, ..options }).await.unwrap()
}

async fn make_shops(client: &Client, count: usize) {
    let create = async |number| {
        client.commit(Commit::new(&format!("shop-{number}"), Lsn(0)).unwrap()).await.unwrap();
    };
    stream::iter(0..count).for_each_concurrent(2000, create).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_consumer_past_the_old_limit_goes_on_where_it_stopped() {
    const SHOPS: usize = fencepost::limits::CURSORS_MAX + 1;
    let mut cluster = start(&["--memory=4GiB", "--cache-size=64MiB"]).await;
    let (first, second) = (client(&cluster, 0), client(&cluster, 1));
    make_shops(&first, SHOPS).await;
    let follow = Follow::new().prefix("shop-").consumer("office").start_at_head();
    let mut feed = first.follow(follow.clone()).await.unwrap();
    for (shop, is_saved) in [("shop-7", true), ("shop-new", true), ("shop-8", false)] {
        bump(&first, shop, 1).await;
        assert_eq!(next(&mut feed).await.volume.as_str(), shop);
        if is_saved {
            feed.save().await.unwrap();
        }
    }
    drop(feed);
    cluster.restart(1, Disk::Empty).await.unwrap();
    let mut feed = second.follow(follow).await.unwrap();
    let moved = feed.cursors().filter(|(_, lsn)| *lsn != Lsn(1));
    assert_eq!(Vec::from_iter(moved.map(|(it, lsn)| (it.as_str(), lsn))), [("shop-7", Lsn(2))]);
    assert_eq!(feed.cursors().count(), SHOPS + 1);
    let event = next(&mut feed).await;
    assert_eq!((event.volume.as_str(), event.head.lsn), ("shop-8", Lsn(2)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn workers_hand_such_a_consumer_over_without_a_gap_or_a_repeat() {
    let cluster = start(&["--many-volumes=4"]).await;
    let (first, second) = (client(&cluster, 0), client(&cluster, 1));
    make_shops(&first, 60).await;
    let follow = Follow::new().prefix("shop-").consumer("office");
    let mut handled = BTreeMap::<VolumeName, Lsn>::new();
    for (client, commits) in [(&first, 45), (&second, 15 + 10), (&first, 10)] {
        let mut worker = client.work(follow.clone()).await.unwrap();
        for _ in 0..commits {
            let event = patiently(worker.next()).await.unwrap();
            let before = handled.insert(event.volume.clone(), event.head.lsn);
            assert_eq!(before.unwrap_or_default().next(), event.head.lsn);
            worker.ack(&event);
        }
        worker.leave().await.unwrap();
        let saved = second.consumer("office").await.unwrap().unwrap().positions;
        let saved = saved.into_iter().filter(|it| it.after > Lsn(0));
        assert_eq!(BTreeMap::from_iter(saved.map(|it| (it.volume, it.after))), handled);
        for number in 55..65 {
            bump(&first, &format!("shop-{number}"), 1).await;
        }
    }
    let store = crate::put_back::bucket(&cluster);
    assert!(store.list("cursors/office/").await.unwrap().len() > 20);
}
