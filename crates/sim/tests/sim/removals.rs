//! Someone takes the newest objects of a lane away, or puts an older manifest in its place.

use std::rc::Rc;

use fencepost_bucket::envelope::Stored;
use fencepost_consumers::set_retention;
use fencepost_core::{Changes, Error, Lane, Lsn, Proposal, Resize, Result, VolumeName};
use fencepost_log::Manifest;
use fencepost_service::{At, Follow, Service};
use fencepost_sim::world::ms;
use fencepost_sim::{Clients, outcomes, sale, script};
use futures::{StreamExt, TryStreamExt};
use tokio::time::sleep;

use crate::stage::*;

fn ledger() -> VolumeName {
    "ledger".parse().unwrap()
}

async fn head(clients: &Clients, node: usize) -> Result<Lsn> {
    let node = clients.cluster.node(node);
    node.wait(node.engine.head(&ledger(), At::Head)).await.unwrap().map(|head| head.lsn)
}

/// Makes two commits, kills the sequencer and removes the second's slots. Gives a node that saw both.
async fn lose_the_newest_slots(clients: &Rc<Clients>) -> usize {
    let (cluster, (old, others)) = (&clients.cluster, open_shop(clients).await);
    let node = cluster.node(others[0]);
    node.wait(node.engine.commit(sale(&ledger(), Lsn(0)))).await.unwrap().unwrap();
    sleep(ms(15_000)).await;
    let older = cluster.store.keys("lanes/");
    node.wait(node.engine.commit(sale(&ledger(), Lsn(1)))).await.unwrap().unwrap();
    node.wait(node.engine.read(&ledger(), At::Head, &[0])).await.unwrap().unwrap();
    cluster.process(old).pause();
    for key in cluster.store.keys("lanes/").iter().filter(|key| !older.contains(key)) {
        cluster.store.tamper(key, None);
    }
    cluster.kill(old);
    others[0]
}

#[test]
fn a_node_that_saw_the_removed_commits_has_their_shard_refused() {
    script(three_nodes, async |clients| {
        let witness = lose_the_newest_slots(&clients).await;
        sleep(ms(5000)).await;
        let answer = head(&clients, witness).await;
        assert!(matches!(answer, Err(Error::Damaged { .. })), "{answer:?}");
    });
}

#[test]
fn a_feed_ends_when_its_shard_is_refused_under_it() {
    script(three_nodes, async |clients| {
        let (cluster, witness) = (&clients.cluster, lose_the_newest_slots(&clients).await);
        cluster.process(witness).pause();
        sleep(ms(10_000)).await;
        let mut others = cluster.numbers().filter(|node| *node != witness);
        let node = others.find_map(|node| cluster.serving(node)).unwrap();
        let request = Follow { cursors: vec![(ledger(), None)], ..Follow::default() };
        let feed = node.wait(node.engine.follow(request)).await.unwrap().unwrap();
        cluster.process(witness).resume();
        let items = node.wait(feed.take(5).try_collect::<Vec<_>>()).await.unwrap();
        assert!(matches!(items, Err(Error::Damaged { .. })), "{items:?}");
    });
}

/// The bucket is then the same, byte for byte, as one to which the last commit never came.
#[test]
fn removed_slots_that_no_node_outlives_take_no_earlier_commit_along() {
    script(three_nodes, async |clients| {
        let node = lose_the_newest_slots(&clients).await;
        clients.cluster.restart_cold().await;
        assert_ne!(head(&clients, node).await, Ok(Lsn(0)));
    });
}

#[test]
#[should_panic(expected = "a shorter history passes for whole")]
fn removed_slots_are_noticed_although_no_node_outlives_them() {
    let heads = outcomes(three_nodes, async |clients| {
        let node = lose_the_newest_slots(&clients).await;
        clients.cluster.restart_cold().await;
        head(&clients, node).await
    });
    assert!(!heads.contains(&Ok(Lsn(0))), "the commit before is lost too");
    assert!(!heads.contains(&Ok(Lsn(1))), "a shorter history passes for whole");
}

#[test]
fn nodes_call_a_manifest_damaged_that_is_older_than_an_epoch_they_have_seen() {
    script(three_nodes, async |clients| {
        let (cluster, (first, _)) = (&clients.cluster, open_shop(&clients).await);
        let key = Manifest::key(Lane::FIRST);
        let older = cluster.store.read(&key);
        cluster.stop(first).await;
        sleep(ms(5000)).await;
        let second = sequencer(cluster).await;
        let last = cluster.store.read(&key);
        cluster.store.tamper(&key, older);
        cluster.kill(second);
        sleep(ms(5000)).await;

        let node = cluster.numbers().find(|node| ![first, second].contains(node)).unwrap();
        let answer = head(&clients, node).await;
        assert!(
            matches!(&answer, Err(Error::Damaged { object, .. }) if *object == key),
            "{answer:?}"
        );
        cluster.store.tamper(&key, last);
        sleep(ms(10_000)).await;
        sell(&clients, node).await;
    });
}

/// Gives a manifest of the running epoch that lacks three flushed commits, whose slots are gone.
async fn outdate_a_manifest(clients: &Rc<Clients>) -> Manifest {
    let (cluster, (old, _)) = (&clients.cluster, open_shop(clients).await);
    sleep(ms(15_000)).await;
    let older = manifest(cluster).await;
    for base in 0..3 {
        let node = cluster.node(old);
        node.wait(node.engine.commit(sale(&ledger(), Lsn(base)))).await.unwrap().unwrap();
    }
    sleep(ms(40_000)).await;
    older
}

/// Puts a manifest in place as its sequencer dies. Gives a node that lives.
async fn put_back(clients: &Clients, older: Manifest) -> usize {
    let (cluster, old) = (&clients.cluster, sequencer(&clients.cluster).await);
    cluster.store.tamper(&Manifest::key(Lane::FIRST), Some(older.seal()));
    cluster.kill(old);
    sleep(ms(5000)).await;
    cluster.numbers().find(|node| cluster.serving(*node).is_some()).unwrap()
}

#[test]
fn nodes_call_a_manifest_damaged_that_is_older_than_one_of_the_same_epoch() {
    script(three_nodes, async |clients| {
        let older = outdate_a_manifest(&clients).await;
        let (key, last) = (Manifest::key(Lane::FIRST), manifest(&clients.cluster).await);
        let node = put_back(&clients, older).await;
        let answer = head(&clients, node).await;
        assert!(matches!(answer, Err(Error::Damaged { .. })), "{answer:?}");
        clients.cluster.store.tamper(&key, Some(last.seal()));
        sleep(ms(10_000)).await;
        assert_eq!(head(&clients, node).await, Ok(Lsn(3)));
    });
}

/// A put that the store takes although its key has a fence is one whose fence was just removed.
#[test]
#[should_panic(expected = "two commits are acknowledged with one LSN")]
fn one_ignored_condition_loses_no_commit() {
    let answers = outcomes(three_nodes, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
        let sell = async |node| {
            let node = cluster.node(node);
            node.wait(node.engine.commit(sale(&ledger(), Lsn(0)))).await.unwrap()
        };
        let put = Trap::freeze(cluster, old, puts_commits);
        let succeed = async {
            let (key, sold) = (put.sprung().await, sell(others[0]).await);
            let fence = cluster.store.read(&key);
            cluster.store.tamper(&key, None);
            put.release().await;
            cluster.store.tamper(&key, fence);
            cluster.process(old).resume();
            sold
        };
        tokio::join!(sell(old), succeed)
    });
    let twice = (Ok(Lsn(1)), Ok(Lsn(1)));
    assert!(!answers.contains(&twice), "two commits are acknowledged with one LSN");
}

#[test]
fn an_heir_that_was_paused_serves_no_older_manifest() {
    script(three_nodes, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
        sleep(ms(15_000)).await;
        others.iter().for_each(|heir| cluster.process(*heir).pause());
        let (older, node) = (manifest(cluster).await, cluster.node(old));
        node.wait(node.engine.commit(sale(&ledger(), Lsn(0)))).await.unwrap().unwrap();
        sleep(ms(40_000)).await;
        let (key, last) = (Manifest::key(Lane::FIRST), manifest(cluster).await);
        cluster.store.tamper(&key, Some(older.seal()));
        cluster.kill(old);
        others.iter().for_each(|heir| cluster.process(*heir).resume());
        sleep(ms(5000)).await;
        let answer = head(&clients, others[0]).await;
        assert!(matches!(answer, Err(Error::Damaged { .. })), "{answer:?}");
        cluster.store.tamper(&key, Some(last.seal()));
        sleep(ms(10_000)).await;
        assert_eq!(head(&clients, others[0]).await, Ok(Lsn(1)));
    });
}

#[test]
fn a_lane_stops_if_an_older_manifest_is_put_under_it() {
    script(three_nodes, async |clients| {
        let (cluster, older) = (&clients.cluster, outdate_a_manifest(&clients).await);
        let (key, last) = (Manifest::key(Lane::FIRST), manifest(cluster).await);
        cluster.store.tamper(&key, Some(older.seal()));
        sleep(ms(1500)).await;
        let node = cluster.node(sequencer(cluster).await);
        let sold = node.wait(node.engine.commit(sale(&ledger(), Lsn(3)))).await.unwrap();
        assert!(matches!(sold, Err(Error::Damaged { .. })), "{sold:?}");
        cluster.store.tamper(&key, Some(last.seal()));
        sleep(ms(10_000)).await;
        assert_eq!(head(&clients, node.number()).await, Ok(Lsn(3)));
    });
}

#[test]
fn both_manifests_from_before_a_move_are_refused() {
    script(three_nodes, async |clients| {
        let cluster = &clients.cluster;
        open_shop(&clients).await;
        sleep(ms(40_000)).await;
        let notice = Trap::hold(cluster, |request| request.key.contains("/given/"));
        set_min_lanes(cluster, 2).await;
        notice.sprung().await;
        let keys = [Lane::FIRST, Lane(1)].map(Manifest::key);
        let read = || keys.clone().map(|key| (cluster.store.read(&key), key));
        let older = read();
        notice.release().await;
        sleep(ms(3000)).await;

        cluster.numbers().for_each(|node| cluster.kill(node));
        let right = read();
        older.into_iter().for_each(|(bytes, key)| _ = cluster.store.tamper(&key, bytes));
        let verdict = fencepost_log::verify(&cluster.operator()).await;
        assert!(matches!(verdict, Err(Error::Damaged { .. })), "{verdict:?}");
        cluster.launch(0);
        sleep(ms(15_000)).await;
        assert!(head(&clients, 0).await.is_err_and(|error| error.code() == "damaged"));

        right.into_iter().for_each(|(bytes, key)| _ = cluster.store.tamper(&key, bytes));
        cluster.restart_cold().await;
        sell(&clients, 0).await;
        verify(cluster).await;
    });
}

#[test]
fn a_shard_that_a_sweep_has_refused_stays_so_while_the_lost_commits_are_there() {
    script(three_nodes, async |clients| {
        let (cluster, mut older) = (&clients.cluster, outdate_a_manifest(&clients).await);
        let lost = cluster.store.keys(&format!("{SEGMENTS}{}/", ledger().shard()));
        // As it looks to a node that was cut off from the lane since.
        older.counter = manifest(cluster).await.counter;
        let number = put_back(&clients, older).await;
        let node = cluster.node(number);
        for base in 0..4 {
            node.wait(node.engine.commit(sale(&ledger(), Lsn(base)))).await.unwrap().unwrap();
        }
        let is_refused = async |node| {
            sleep(ms(30_000)).await;
            let answer = head(&clients, node).await;
            assert!(matches!(answer, Err(Error::Damaged { .. })), "{answer:?}");
        };
        is_refused(number).await;

        let old = sequencer(cluster).await;
        cluster.kill(old);
        let last = cluster.numbers().find(|node| cluster.serving(*node).is_some()).unwrap();
        is_refused(last).await;
        sell(&clients, last).await;
        cluster.restart_cold().await;
        is_refused(0).await;

        for key in lost {
            assert!(cluster.store.read(&key).is_some(), "{key} was deleted");
            cluster.store.tamper(&key, None);
        }
        cluster.restart_cold().await;
        assert_eq!(head(&clients, 0).await, Ok(Lsn(4)));
        verify(cluster).await;
    });
}

#[test]
fn a_shard_that_could_not_be_listed_is_not_served_from_an_older_manifest() {
    script(three_nodes, async |clients| {
        let (cluster, older) = (&clients.cluster, outdate_a_manifest(&clients).await);
        let folder = format!("{SEGMENTS}{}/", ledger().shard());
        let lost = cluster.store.keys(&folder);
        let listings = Trap::hold(cluster, move |request| request.key == folder);
        cluster.numbers().for_each(|node| cluster.kill(node));
        cluster.store.tamper(&Manifest::key(Lane::FIRST), Some(older.seal()));
        cluster.start_all().await;
        sleep(ms(15_000)).await;

        // A successor makes no audit, and must know of the doubt.
        let old = sequencer(cluster).await;
        cluster.kill(old);
        let node = (old + 1) % 3;
        sell(&clients, node).await;
        assert!(head(&clients, node).await.unwrap_err().is_transient());
        listings.release().await;
        sleep(ms(30_000)).await;
        let answer = head(&clients, node).await;
        assert!(matches!(answer, Err(Error::Damaged { .. })), "{answer:?}");
        assert!(lost.iter().all(|key| cluster.store.read(key).is_some()));
    });
}

#[test]
fn an_older_manifest_is_not_served_once_a_segment_that_it_lacked_is_put_back() {
    script(three_nodes, async |clients| {
        let (cluster, older) = (&clients.cluster, outdate_a_manifest(&clients).await);
        let segments = cluster.store.keys(&format!("{SEGMENTS}{}/", ledger().shard()));
        let (stale, node) = (manifest(cluster).await, cluster.node(0));
        assert!(older.counter < stale.counter);
        node.wait(node.engine.commit(sale(&ledger(), Lsn(3)))).await.unwrap().unwrap();
        sleep(ms(40_000)).await;
        cluster.numbers().for_each(|node| cluster.kill(node));
        cluster.store.tamper(&Manifest::key(Lane::FIRST), Some(stale.seal()));
        let merged_away = cluster.store.read(&segments[0]);
        cluster.store.tamper(&segments[0], None);
        cluster.start_all().await;
        sleep(ms(5000)).await;

        cluster.store.tamper(&segments[0], merged_away);
        let old = sequencer(cluster).await;
        cluster.stop(old).await;
        let answer = head(&clients, (old + 1) % 3).await;
        assert!(matches!(answer, Err(Error::Damaged { .. })), "{answer:?}");
    });
}

#[test]
fn retention_deletes_nothing_of_a_shard_whose_manifest_is_older_than_its_folder() {
    script(three_nodes, async |clients| {
        let (cluster, _) = (&clients.cluster, outdate_a_manifest(&clients).await);
        assert!(clients.consume(None, &[shop()]).await);
        let (stale, node) = (manifest(cluster).await, cluster.node(0));
        node.wait(node.engine.commit(sale(&ledger(), Lsn(3)))).await.unwrap().unwrap();
        sleep(ms(40_000)).await;
        let (key, last) = (Manifest::key(Lane::FIRST), manifest(cluster).await);
        let folder = format!("{SEGMENTS}{}/", ledger().shard());
        let segments = cluster.store.keys(&folder);
        cluster.numbers().for_each(|node| cluster.kill(node));
        assert!(stale.counter < last.counter);
        cluster.store.tamper(&key, Some(stale.seal()));
        set_retention(&cluster.operator(), Some(ms(1000))).await.unwrap();
        let held = folder.clone();
        let listings = Trap::hold(cluster, move |request| request.key == held);
        cluster.start_all().await;
        sleep(ms(15_000)).await;
        listings.release().await;
        sleep(ms(300_000)).await;
        let answer = head(&clients, 0).await;
        assert!(matches!(answer, Err(Error::Damaged { .. })), "{answer:?}");
        assert_eq!(cluster.store.keys(&folder), segments);
    });
}

#[test]
fn an_older_manifest_is_refused_if_it_lacks_only_a_volume_that_was_deleted_and_has_expired() {
    script(three_nodes, async |clients| {
        let (cluster, older) = (&clients.cluster, outdate_a_manifest(&clients).await);
        assert!(clients.consume(None, &[shop()]).await);
        let (node, base) = (cluster.node(0), Lsn(3));
        let deletion = Proposal {
            changes: Changes::default(),
            resize: Resize::Delete,
            ..sale(&ledger(), base)
        };
        node.wait(node.engine.commit(deletion)).await.unwrap().unwrap();
        sleep(ms(20_000)).await;
        set_retention(&cluster.operator(), Some(ms(1000))).await.unwrap();
        sleep(ms(300_000)).await;
        let left = cluster.store.keys(&format!("{SEGMENTS}{}/", ledger().shard()));
        assert!(matches!(&left[..], [only] if only.ends_with(".old")), "{left:?}");
        cluster.numbers().for_each(|node| cluster.kill(node));
        // With today's history for every other shard, this one has the only sign.
        let (key, last) = (Manifest::key(Lane::FIRST), manifest(cluster).await);
        let mut stale = last.clone();
        stale.shards.insert(ledger().shard(), older.shards[&ledger().shard()].clone());
        cluster.store.tamper(&key, Some(stale.seal()));
        cluster.start_all().await;
        let answer = head(&clients, 0).await;
        assert!(matches!(answer, Err(Error::Damaged { .. })), "{answer:?}");
        cluster.store.tamper(&key, Some(last.seal()));
        cluster.restart_cold().await;
        let answer = head(&clients, 0).await;
        assert_eq!(answer, Err(Error::NoSuchVolume { volume: ledger(), head: Lsn(4) }));
    });
}

#[test]
fn a_manifest_from_before_a_move_is_not_served_while_the_receivers_hangs() {
    for stops_all in [false, true] {
        script(three_nodes, async move |clients| {
            let cluster = &clients.cluster;
            open_shop(&clients).await;
            sleep(ms(15_000)).await;
            let older = manifest(cluster).await;
            set_min_lanes(cluster, 2).await;
            sleep(ms(15_000)).await;
            let receiver = Manifest::load(&cluster.operator(), Lane(1)).await.unwrap();
            let (shard, ..) = receiver.held().next().unwrap();
            let mut names = (0..).map(|n| format!("ledger-{n}").parse::<VolumeName>().unwrap());
            let moved = names.find(|name| name.shard() == shard).unwrap();

            // The receiver's node goes on alone, and the others start afresh without it.
            let apart = cluster.number_of(&receiver.sequencer.unwrap()).unwrap();
            let others = Vec::from_iter(cluster.numbers().filter(|node| *node != apart));
            assert_ne!(sequencer(cluster).await, apart);
            others.iter().for_each(|node| cluster.kill(*node));
            let process = cluster.process(apart);
            if stops_all {
                cluster.kill(apart)
            } else {
                process.pause()
            }
            let key = Manifest::key(Lane::FIRST);
            let right = cluster.store.read(&key);
            cluster.store.tamper(&key, Some(older.seal()));
            let trap = Trap::hold(cluster, |request| request.key == "lanes/01/manifest");
            others.iter().for_each(|node| cluster.launch(*node));
            sleep(ms(30_000)).await;
            let node = cluster.node(others[0]);
            let sold = node.wait(node.engine.commit(sale(&moved, Lsn(0)))).await.unwrap();
            assert!(sold.is_err(), "the first lane serves a shard that it has given away");

            cluster.store.tamper(&key, right);
            trap.release().await;
            cluster.restart_cold().await;
            sell(&clients, 0).await;
            verify(cluster).await;
        });
    }
}
