//! A node gets a busy volume's commits from another follower, which fails it.

use std::{cell::Cell, rc::Rc};

use fencepost_core::Lane;
use fencepost_core::{Lsn, PageNo};
use fencepost_engine::{Config, FanOut};
use fencepost_log::Manifest;
use fencepost_service::{At, FeedItem, Follow, Service};
use fencepost_sim::world::{Process, ms, spawn, trace};
use fencepost_sim::{Clients, Follower, STARTED_AFRESH, Setup, script};
use futures::{FutureExt, StreamExt, future::join_all};
use tokio::time::sleep;

use crate::stage::*;

/// Three followers are many here, and a few commits in a row are a rush.
fn relay_quickly(config: &mut Config) {
    config.tuning.fan_out = FanOut { followers: 2, commits: 5 };
    config.tuning.link_window_bytes = Some(1 << 20);
}

fn quick_to_relay() -> Setup {
    three_nodes().configured(|_, config| relay_quickly(config))
}

struct Roles {
    sequencer: usize,
    relay: usize,
    follower: usize,
}

/// Opens the shop, and sells until one of the nodes with no lane is the other's relay.
async fn relayed(clients: &Rc<Clients>) -> Roles {
    let (sequencer, others) = open_shop(clients).await;
    rush(clients, sequencer, &others).await
}

async fn rush(clients: &Clients, sequencer: usize, others: &[usize]) -> Roles {
    for node in clients.cluster.numbers() {
        clients.read(&clients.cluster.node(node), &shop(), At::Head, &[0]).await.unwrap().unwrap();
    }
    let named = Rc::new(Cell::new(None));
    let heard = named.clone();
    trace::listen(move |_, message, fields| {
        if message == "took a relay" {
            heard.set((0..3).find(|node| fields.contains(&format!("relay=\"n{node}\""))));
        }
    });
    sell_until(clients, sequencer, "a relay is named", || named.get().is_some()).await;
    sleep(ms(50)).await;
    let relay = named.get().unwrap();
    Roles { sequencer, relay, follower: *others.iter().find(|node| **node != relay).unwrap() }
}

async fn subscribe(clients: &Clients, node: usize) -> Follower {
    let mut subscriber = Follower::of([(shop(), Some(Lsn::EMPTY))]);
    subscriber.connect(clients, clients.cluster.node(node)).await.expect("the feed starts");
    subscriber
}

/// Takes every acknowledged commit. The feed must not end, nor call itself current before that.
async fn catch_up(clients: &Clients, subscriber: &mut Follower) {
    while !subscriber.is_caught_up(clients, &[shop()]) {
        let item = subscriber.next(clients).await.expect("the feed goes on");
        assert!(!matches!(item, FeedItem::Heartbeat), "the heartbeat is stale");
    }
}

async fn outlives_the_relay(clients: &Clients, roles: Roles, within_ms: u64) {
    let mut subscriber = subscribe(clients, roles.follower).await;
    sell_many(clients, roles.sequencer, 2).await;
    let ((), took) = timed(catch_up(clients, &mut subscriber)).await;
    assert!(took < ms(within_ms), "the subscriber waited {took:?}");
    assert!(trace::counted("left a relay") > 0);

    sell(clients, roles.sequencer).await;
    let ((), took) = timed(catch_up(clients, &mut subscriber)).await;
    assert!(took < ms(50), "the next commit took {took:?}");
    subscriber.record(clients, true);
}

#[test]
fn a_subscriber_gets_its_commits_through_a_sound_relay_which_is_kept() {
    script(quick_to_relay, async |clients| {
        let Roles { sequencer, follower, .. } = relayed(&clients).await;
        let mut subscriber = subscribe(&clients, follower).await;
        for _ in 0..10 {
            sell(&clients, sequencer).await;
            let ((), took) = timed(catch_up(&clients, &mut subscriber)).await;
            assert!(took < ms(50), "a commit took {took:?}");
            while !matches!(subscriber.next(&clients).await.unwrap(), FeedItem::Heartbeat) {}
        }
        assert_eq!(trace::counted("left a relay") + trace::counted("pulled commits"), 0);
        subscriber.record(&clients, true);
    });
}

/// A [quiet](crate::quiet) feed hears of a commit only once, and its replica may then not know of it yet.
#[test]
fn a_volume_does_not_rest_while_its_relay_owes_a_commit() {
    let setup = || {
        three_nodes().configured(|_, config| {
            relay_quickly(config);
            config.tuning.quiet_past = Some(0);
        })
    };
    for pause_ms in (0..700).step_by(100) {
        script(setup, async move |clients| {
            let Roles { sequencer, relay, follower } = relayed(&clients).await;
            let mut subscriber = Follower::of_prefix("", true);
            subscriber.connect(&clients, clients.cluster.node(follower)).await.unwrap();
            sleep(ms(pause_ms)).await;
            clients.cluster.cut(&[relay], &[follower]);
            sell(&clients, sequencer).await;
            catch_up(&clients, &mut subscriber).await;
            subscriber.record(&clients, true);
        });
    }
}

#[test]
fn a_killed_relay_is_left_at_once() {
    script(quick_to_relay, async |clients| {
        let roles = relayed(&clients).await;
        clients.cluster.kill(roles.relay);
        outlives_the_relay(&clients, roles, 50).await;
    });
}

#[test]
fn a_frozen_relay_is_left_once_a_proof_shows_that_it_is_late() {
    script(quick_to_relay, async |clients| {
        let roles = relayed(&clients).await;
        let relay = clients.cluster.process(roles.relay);
        relay.pause();
        outlives_the_relay(&clients, roles, 2000).await;
        relay.resume();
    });
}

#[test]
fn a_frozen_relay_is_left_also_after_the_round_trip_has_grown() {
    script(quick_to_relay, async |clients| {
        let Roles { sequencer, relay, follower } = relayed(&clients).await;
        let mut subscriber = subscribe(&clients, follower).await;
        clients.cluster.wires.set_latency(80..81);
        sleep(ms(3000)).await;
        clients.cluster.process(relay).pause();
        sell(&clients, sequencer).await;
        let ((), took) = timed(catch_up(&clients, &mut subscriber)).await;
        assert!(took < ms(3000), "the subscriber waited {took:?}");
        subscriber.record(&clients, true);
        clients.cluster.process(relay).resume();
    });
}

#[test]
fn a_relay_that_cannot_be_dialled_is_left() {
    script(quick_to_relay, async |clients| {
        let (sequencer, others) = open_shop(&clients).await;
        clients.cluster.cut(&others[..1], &others[1..]);
        outlives_the_relay(&clients, rush(&clients, sequencer, &others).await, 2000).await;
        clients.cluster.mend(&others[..1], &others[1..]);
    });
}

/// The relay sends the first of several large commits, says that it has more, and freezes.
async fn freeze_with_a_backlog(clients: &Clients, Roles { sequencer, relay, follower }: &Roles) {
    let (cluster, process) = (&clients.cluster, clients.cluster.process(*relay));
    process.pause();
    let (node, large) = (cluster.node(*sequencer), |n: PageNo| n * 20..n * 20 + 20);
    let large = Vec::from_iter((0..4).map(|n| blind(whole_pages(clients, large(n)))));
    join_all(large.iter().map(|proposal| clients.commit(&node, proposal))).await;
    cluster.wires.cut(*follower, *relay);
    process.resume();
    sleep(ms(20)).await;
    process.pause();
    cluster.wires.mend(*follower, *relay);
}

#[test]
fn a_relay_that_freezes_with_a_backlog_is_left_as_soon_as_any_other() {
    script(quick_to_relay, async |clients| {
        let roles = relayed(&clients).await;
        let relay = clients.cluster.process(roles.relay);
        freeze_with_a_backlog(&clients, &roles).await;
        outlives_the_relay(&clients, roles, 2000).await;
        relay.resume();
    });
}

#[test]
fn no_heartbeat_vouches_for_commits_that_a_frozen_relay_holds_back() {
    // The follower waits for its relay through several heartbeats.
    let patient = || {
        three_nodes().configured(|_, config| {
            relay_quickly(config);
            config.tuning.relay_patience = ms(5000);
        })
    };
    script(patient, async |clients| {
        let roles = relayed(&clients).await;
        freeze_with_a_backlog(&clients, &roles).await;
        let mut subscriber = subscribe(&clients, roles.follower).await;
        let ((), took) = timed(catch_up(&clients, &mut subscriber)).await;
        assert!(trace::counted("feed: catching up") > 0, "no heartbeat fell due");
        assert!(took < ms(5500), "the subscriber waited {took:?}");
        while !matches!(subscriber.next(&clients).await.unwrap(), FeedItem::Heartbeat) {}
        subscriber.record(&clients, true);
        clients.cluster.process(roles.relay).resume();
    });
}

#[test]
fn a_fresh_read_does_not_wait_for_a_frozen_relay() {
    script(quick_to_relay, async |clients| {
        let Roles { sequencer, relay, follower } = relayed(&clients).await;
        let (node, shop) = (clients.cluster.node(follower), shop());
        clients.cluster.process(relay).pause();
        let sold = sell(&clients, sequencer).await;

        let (read, took) = timed(clients.read(&node, &shop, At::Head, &[0])).await;
        assert_eq!(read.unwrap().unwrap().0.lsn, sold);
        assert!(took < ms(20), "it took {took:?}, as if it had gone to the bucket");
        assert_eq!((trace::counted("pulled commits"), trace::counted("left a relay")), (1, 0));
        clients.cluster.process(relay).resume();
    });
}

#[test]
fn an_attempt_on_an_excerpt_sees_the_tip_in_its_own_pages_and_in_all_others() {
    script(quick_to_relay, async |clients| {
        let Roles { sequencer, relay, follower } = relayed(&clients).await;
        let (cluster, shop) = (&clients.cluster, shop());
        let (node, hub) = (cluster.node(follower), cluster.node(sequencer));
        cluster.process(relay).pause();
        // Pages 1 and 2 change in a commit that the relay has, and 3 and 4 in one that is queued.
        let [durable, queued] = [1..3, 3..5].map(|pages| blind(whole_pages(&clients, pages)));
        let [early, late] =
            [&durable, &queued].map(|p| p.changes.inline_shared().next().unwrap().data);
        clients.commit(&hub, &durable).await.unwrap().unwrap();
        let (trap, seller) = (Trap::hold(cluster, puts_commits), clients.clone());
        let saved = spawn(async move { seller.commit(&hub, &queued).await });
        trap.sprung().await;

        let attempts = async {
            let first = node.engine.begin(&shop, None, &[]).await.unwrap();
            let second = lose(first, &[1, 3]).await;
            assert_eq!(trace::counted("was granted an excerpt"), 1);
            assert_eq!(second.read(&[1, 3]).await.unwrap(), [early.clone(), late.clone()]);
            assert_eq!(trace::counted("an excerpt was not enough"), 0);
            assert_eq!(second.read(&[2, 3, 4]).await.unwrap(), [early, late.clone(), late]);
            assert_eq!(trace::counted("an excerpt was not enough"), 1);
        };
        node.wait(attempts).await.unwrap();
        trap.release().await;
        saved.await.unwrap().unwrap();
        cluster.process(relay).resume();
    });
}

#[test]
fn a_turn_on_the_whole_volume_takes_its_node_off_the_relay() {
    script(quick_to_relay, async |clients| {
        let Roles { sequencer, relay, follower } = relayed(&clients).await;
        let (node, shop) = (clients.cluster.node(follower), shop());
        let mut subscriber = subscribe(&clients, follower).await;
        clients.cluster.process(relay).pause();
        let sold = sell(&clients, sequencer).await;

        let in_turn = (Some(ms(500)), None);
        let saved = clients.transact(&node, &shop, (&[0, 1], &[0]), in_turn, ms(0)).await;
        assert_eq!(saved, Some(sold.next()));
        for _ in 0..20 {
            sell(&clients, sequencer).await;
            let ((), took) = timed(catch_up(&clients, &mut subscriber)).await;
            assert!(took < ms(50), "a commit took {took:?}");
        }
        assert_eq!(trace::counted("was granted an excerpt"), 0);
        subscriber.record(&clients, true);
        clients.cluster.process(relay).resume();
    });
}

/// Node 0 keeps no commit in its windows, so its feeds read them all from the archive.
fn without_a_window_on_node_0() -> Setup {
    three_nodes().configured(|node, config| {
        relay_quickly(config);
        if node == 0 {
            config.window_bytes = 0;
        }
    })
}

/// The sequencer's own edge follows through a relay, and is paused. It wakes to its successor's
/// commit, loses the relay, and asks itself for what follows. A feed is about to fetch that commit.
/// One that `is_misled` finds its own manifest in the bucket, until its replica has started afresh.
async fn overtake_a_paused_sequencer(clients: &Rc<Clients>, pause: fn(&Process), is_misled: bool) {
    let cluster = &clients.cluster;
    cluster.start(0).await.unwrap();
    sell(clients, 0).await;
    let Roles { sequencer: old, relay, follower } = relayed(clients).await;
    assert_eq!((old, trace::counted("took a relay")), (0, 2));
    let (node, cursors) = (cluster.node(old), vec![(shop(), None)]);
    let feed = node.wait(node.engine.follow(Follow { cursors, ..Follow::default() })).await;
    let mut feed = feed.unwrap().unwrap();

    pause(&node.process);
    let key = Manifest::key(Lane::FIRST);
    let its_own = cluster.store.read(&key);
    let sold = sell(clients, relay).await;
    sleep(ms(50)).await;
    // It must not learn of its successor yet.
    let trap = Trap::hold(cluster, move |request| {
        (request.node == old) != (is_misled && request.key.ends_with("manifest"))
    });
    let right = cluster.store.read(&key);
    if is_misled {
        cluster.store.tamper(&key, its_own);
    }
    [relay, follower].into_iter().for_each(|peer| cluster.wires.cut(old, peer));
    node.process.resume();
    sleep(ms(5)).await;
    while let Some(item) = node.process.run(feed.next()).now_or_never() {
        assert!(!matches!(item.flatten().unwrap().unwrap(), FeedItem::Commits(..)));
    }
    let left = trace::counted("left a relay");
    cluster.wires.reset(old);
    sleep(ms(20)).await;
    assert!(trace::counted("left a relay") > left);
    if is_misled {
        sleep(ms(250)).await;
        cluster.store.tamper(&key, right);
    }

    let next_commit = async {
        loop {
            if let FeedItem::Commits(_, commits) = feed.next().await.unwrap().unwrap() {
                return commits[0].lsn();
            }
        }
    };
    [relay, follower].into_iter().for_each(|peer| cluster.wires.mend(old, peer));
    let (fed, ()) = futures::join!(node.wait(next_commit), trap.release());
    assert_eq!(fed, Some(sold));
}

#[test]
fn a_replica_that_is_ahead_of_a_deposed_sequencer_is_kept() {
    for pause in [Process::pause, Process::pause_with_its_clock] {
        script(without_a_window_on_node_0, async move |clients| {
            overtake_a_paused_sequencer(&clients, pause, false).await;
            assert_eq!(trace::counted(STARTED_AFRESH), 0);
        });
    }
}

#[test]
fn a_feed_that_is_behind_outlives_a_replica_that_starts_afresh() {
    script(without_a_window_on_node_0, async |clients| {
        // The sequencer takes the later commit for a lost one.
        overtake_a_paused_sequencer(&clients, Process::pause_with_its_clock, true).await;
        assert_eq!(trace::counted(STARTED_AFRESH), 1);
    });
}
