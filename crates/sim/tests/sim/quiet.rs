//! Feeds by prefix that keep no replica of a quiet volume.

use std::rc::Rc;

use fencepost_core::{Checksum, Cursor, Error, Lsn, VolumeName};
use fencepost_service::{Feed, FeedItem, Follow, Service};
use fencepost_sim::world::ms;
use fencepost_sim::{Clients, Follower, Setup, script};
use futures::{StreamExt, future::join_all};
use tokio::time::sleep;

use crate::stage::*;

const TILLS: usize = 300;
const AWAKE_MAX: usize = 8;

/// Only the last node follows, and it carries no lane.
fn setup() -> Setup {
    Setup::nodes(3).configured(|node, config| {
        config.sequences = node < 2;
        (config.tuning.quiet_past, config.tuning.replica_idle) = (Some(AWAKE_MAX), ms(0));
    })
}

fn tills(numbers: std::ops::Range<usize>) -> Vec<VolumeName> {
    numbers.map(|number| format!("till-{number}").parse().unwrap()).collect()
}

async fn sell_in(clients: &Clients, node: usize, volumes: &[VolumeName]) {
    let sell = async |volume| clients.sell(&clients.cluster.node(node), volume).await;
    for sold in join_all(volumes.iter().map(sell)).await {
        sold.unwrap().unwrap();
    }
}

/// Gives the sequencer's node.
async fn open_tills(clients: &Rc<Clients>) -> usize {
    let (sequencer, _) = open_shop(clients).await;
    sell_in(clients, sequencer, &tills(0..TILLS)).await;
    sequencer
}

/// Reads up to a heartbeat. The audit holds that against what was acknowledged before.
async fn level(clients: &Clients, follower: &mut Follower) {
    while !matches!(follower.next(clients).await.expect("it goes on"), FeedItem::Heartbeat) {}
}

fn replicas(clients: &Clients) -> usize {
    clients.cluster.node(2).engine.status().volumes_followed
}

#[test]
fn only_volumes_that_move_have_replicas() {
    script(setup, async |clients| {
        let (sequencer, all) = (open_tills(&clients).await, tills(0..TILLS + 2));
        let mut follower = Follower::of_prefix("till-", true);
        follower.connect(&clients, clients.cluster.node(2)).await.unwrap();
        level(&clients, &mut follower).await;
        assert!(replicas(&clients) <= 1);
        for moving in [&all[TILLS - 2..], &all[..]] {
            sell_in(&clients, sequencer, moving).await;
            level(&clients, &mut follower).await;
            level(&clients, &mut follower).await;
            assert!(follower.is_caught_up(&clients, &all[..TILLS + 2]));
        }
        for _ in 0..10 {
            level(&clients, &mut follower).await;
        }
        assert!(replicas(&clients) <= 1, "{}", replicas(&clients));
        follower.record(&clients, true);
    });
}

#[test]
fn what_moves_while_nobody_asks_or_before_a_takeover_is_found() {
    for is_killed in [false, true] {
        script(setup, async move |clients| {
            let (sequencer, all) = (open_tills(&clients).await, tills(0..TILLS));
            let mut follower = Follower::of_prefix("till-", true);
            follower.connect(&clients, clients.cluster.node(2)).await.unwrap();
            level(&clients, &mut follower).await;
            sleep(ms(if is_killed { 100 } else { 70_000 })).await;
            sell_in(&clients, sequencer, &all[..40]).await;
            if is_killed {
                clients.cluster.stop(sequencer).await;
                sell_in(&clients, 1 - sequencer, &all[40..41]).await;
                sleep(ms(1000)).await;
            }
            level(&clients, &mut follower).await;
            assert!(follower.is_caught_up(&clients, &all));
            follower.record(&clients, true);
        });
    }
}

#[test]
fn a_wrong_cursor_is_refused_as_in_any_feed() {
    script(setup, async |clients| {
        open_tills(&clients).await;
        let node = clients.cluster.node(2);
        let other = Cursor { lsn: Lsn(1), checksum: Some(Checksum([7; 16])) };
        for (name, cursor, code) in [
            ("till-7", other, "diverged"),
            ("till-7", Lsn(2).into(), "no_such_lsn"),
            ("till-x", Lsn(1).into(), "no_such_volume"),
        ] {
            let (cursors, prefix) =
                (vec![(name.parse().unwrap(), Some(cursor))], Some("till-".into()));
            let started = node.engine.follow(Follow { cursors, prefix, ..Follow::default() });
            let refusal: Option<Error> = node.wait(started).await.unwrap().err();
            assert_eq!(refusal.map(|it| it.code()), Some(code));
        }
    });
}

/// A reader of rows keeps the portion of a volume that it cannot decode.
#[test]
fn volumes_in_trouble_hold_up_no_others() {
    script(setup, async |clients| {
        open_tills(&clients).await;
        let node = clients.cluster.node(2);
        let follow =
            Follow { prefix: Some("till-".into()), in_portions: true, ..Follow::default() };
        let mut feed: Feed = node.wait(node.engine.follow(follow)).await.unwrap().unwrap();
        let (mut stuck, mut count) = (Vec::new(), 0);
        while count < TILLS {
            if let FeedItem::Portion(portion) =
                node.wait(feed.next()).await.unwrap().unwrap().unwrap()
            {
                count += 1;
                if stuck.len() < 3 * AWAKE_MAX {
                    portion.brake.lighten();
                    stuck.push(portion);
                }
            }
        }
    });
}

#[test]
fn busy_volumes_that_a_slow_reader_never_gets_level_give_way_to_others() {
    script(setup, async |clients| {
        let (sequencer, all) = (open_tills(&clients).await, tills(0..TILLS));
        let (busy, quiet) = (&all[..2 * AWAKE_MAX], &all[TILLS - 20..]);
        let mut follower = Follower::of_prefix("till-", true);
        follower.connect(&clients, clients.cluster.node(2)).await.unwrap();
        level(&clients, &mut follower).await;
        for round in 0..200 {
            sell_in(&clients, sequencer, busy).await;
            if round == 20 {
                sell_in(&clients, sequencer, quiet).await;
            }
            follower.next(&clients).await.expect("it goes on");
        }
        assert!(follower.is_caught_up(&clients, quiet));
        level(&clients, &mut follower).await;
        follower.record(&clients, true);
    });
}
