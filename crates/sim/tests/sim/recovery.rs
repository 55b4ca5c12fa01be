//! Failures cost little time, and clients of healthy nodes see no error.

use std::{cell::Cell, sync::Arc, time::Duration};

use fencepost_core::{Error, VolumeName};
use fencepost_service::{At, Service};
use fencepost_sim::world::{Fate, dice, ms, now};
use fencepost_sim::{Clients, sale, script};
use futures::future::join_all;
use tokio::time::sleep;

use crate::stage::*;

/// Has four tills on each of `nodes` sell all through a fault and for 8 s after it. Every commit
/// must succeed. Gives each node's slowest.
pub async fn slowest_commits(
    clients: &Clients,
    nodes: &[usize],
    fault: impl Future<Output = ()>,
) -> Vec<Duration> {
    let end = Cell::new(Duration::MAX);
    let till = async |node: usize, number: usize| {
        let volume: VolumeName = format!("till-{node}-{number}").parse().unwrap();
        let (node, mut slowest) = (clients.cluster.node(node), ms(0));
        while now() < end.get() {
            let (sold, took) = timed(clients.sell(&node, &volume)).await;
            assert!(matches!(sold, Some(Ok(_))), "{volume}: {sold:?}");
            slowest = slowest.max(took);
        }
        slowest
    };
    let tills =
        async |&node: &usize| join_all((0..4).map(|n| till(node, n))).await.into_iter().max();
    let strike = async {
        sleep(ms(dice::within(1000..3000))).await;
        fault.await;
        end.set(now() + ms(8000));
    };
    futures::join!(join_all(nodes.iter().map(tills)), strike).0.into_iter().flatten().collect()
}

pub fn assert_within(slowest: &[Duration], limit_ms: u64) {
    assert!(slowest.iter().all(|took| *took <= ms(limit_ms)), "{slowest:?} > {limit_ms} ms");
}

#[test]
fn a_sequencer_that_is_cut_off_from_the_store_hands_its_lane_on() {
    script(three_nodes, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
        let fate = dice::pick(&[Fate::Refused, Fate::Lost]);
        let cut = async {
            Trap::new(cluster, move |request| request.node == old, move |_, _| Some(fate.clone()));
        };
        assert_within(&slowest_commits(&clients, &others, cut).await, 2000);
        assert_ne!(sequencer(cluster).await, old);
        cluster.kill(old);
    });
}

async fn commits_without_a_duel(clients: &std::rc::Rc<Clients>, from_all_peers: bool) {
    let (cluster, (holder, mut others)) = (&clients.cluster, open_shop(clients).await);
    let epoch = manifest(cluster).await.epoch;
    dice::shuffle(&mut others);
    let unreachable = if from_all_peers { vec![holder, others[1]] } else { vec![holder] };
    let cut = async { cluster.cut(&others[..1], &unreachable) };
    let slowest = slowest_commits(clients, &[others[0], others[1], holder], cut).await;
    assert_within(&slowest[..1], 2000);
    assert_within(&slowest[1..], 200);
    assert_eq!(manifest(cluster).await.epoch, epoch);
    cluster.mend(&others[..1], &unreachable);
}

#[test]
fn a_node_that_is_cut_off_from_its_sequencer_commits_and_starts_no_duel() {
    script(three_nodes, async |clients| commits_without_a_duel(&clients, false).await);
}

#[test]
fn a_node_that_is_cut_off_from_all_peers_commits_and_starts_no_duel() {
    script(three_nodes, async |clients| commits_without_a_duel(&clients, true).await);
}

#[test]
fn commits_in_flight_when_a_sequencer_is_killed_are_settled_within_a_second() {
    script(three_nodes, async |clients| {
        let (old, others) = open_shop(&clients).await;
        let kill = async { clients.cluster.kill(old) };
        assert_within(&slowest_commits(&clients, &others, kill).await, 1000);
    });
}

#[test]
fn commits_in_flight_when_a_sequencer_freezes_are_settled_within_two_seconds() {
    script(three_nodes, async |clients| {
        let (old, others) = open_shop(&clients).await;
        let freeze = async { clients.cluster.process(old).pause() };
        assert_within(&slowest_commits(&clients, &others, freeze).await, 2000);
        clients.cluster.process(old).resume();
    });
}

#[test]
fn a_clean_stop_hands_the_lane_over_within_400_ms() {
    script(three_nodes, async |clients| {
        let (old, others) = open_shop(&clients).await;
        assert_within(&slowest_commits(&clients, &others, clients.cluster.stop(old)).await, 400);
    });
}

#[test]
fn with_the_store_unreachable_no_commit_is_acknowledged() {
    script(three_nodes, async |clients| {
        let cluster = &clients.cluster;
        open_shop(&clients).await;
        let fate = dice::pick(&[Fate::Refused, Fate::Lost]);
        let outage = Trap::new(cluster, |_| true, move |_, _| Some(fate.clone()));
        let head = clients.acknowledged(&shop());
        for node in cluster.numbers().map(|node| cluster.node(node)) {
            let answer = clients.commit(&node, &sale(&shop(), head)).await.unwrap();
            assert!(answer.as_ref().is_err_and(Error::is_transient), "{answer:?}");
            let answer = clients.head(&node, &shop(), At::Head).await.unwrap();
            assert!(matches!(answer, Err(Error::Unavailable(_))), "{answer:?}");
        }
        outage.release().await;
        sell(&clients, 0).await;
    });
}

#[test]
fn a_node_that_has_lost_a_lane_frees_its_commits() {
    script(
        || three_nodes().configured(|_, config| config.window_bytes = 0),
        async |clients| {
            let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
            let (node, before) = (cluster.node(old), sell(&clients, old).await.previous());
            // With no window, the node answers with its sequencer's own copy.
            let commits = node.call("read", node.engine.commits(&shop(), before, 1)).await;
            let commit = Arc::downgrade(&commits.unwrap().unwrap()[0]);
            assert!(commit.strong_count() > 0);

            cluster.process(old).pause();
            sell(&clients, others[0]).await;
            cluster.process(old).resume();
            sleep(ms(3000)).await;
            assert_ne!(sequencer(cluster).await, old);
            assert_eq!(commit.strong_count(), 0);
        },
    );
}
