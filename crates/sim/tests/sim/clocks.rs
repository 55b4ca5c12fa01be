//! Nodes whose clocks are wrong. Retention still drops nothing that is younger than the setting.

use std::time::Duration;

use fencepost_consumers::set_retention;
use fencepost_core::Lsn;
use fencepost_service::{At, Service};
use fencepost_sim::world::{Kind, ms};
use fencepost_sim::{Clients, Setup, compact_briskly, outcomes, sale, script};
use tokio::time::sleep;

use crate::stage::*;

const HOUR_US: i64 = 3_600_000_000;
const KEEP: Duration = Duration::from_secs(60);

fn one_node() -> Setup {
    Setup::nodes(1).configured(|_, config| {
        compact_briskly(config);
        config.tuning.retention_gap = ms(1000);
    })
}

async fn commit_five(clients: &Clients) {
    let node = clients.cluster.node(0);
    for base in 0..5 {
        let commit = node.engine.commit(sale(&"ledger".parse().unwrap(), Lsn(base)));
        node.wait(commit).await.unwrap().unwrap();
    }
}

/// Whether the bucket still has the first of those.
async fn is_kept(clients: &Clients) -> bool {
    clients.cluster.restart_cold().await;
    let (node, ledger) = (clients.cluster.node(0), "ledger".parse().unwrap());
    node.wait(node.engine.commits(&ledger, Lsn(0), 1)).await.unwrap().is_ok()
}

fn outlives_a_wrong_clock(at_commit_us: i64, afterwards_us: i64) {
    script(one_node, async move |clients| {
        let cluster = &clients.cluster;
        cluster.start_all().await;
        set_retention(&cluster.operator(), Some(KEEP)).await.unwrap();
        cluster.process(0).skew_clock(at_commit_us);
        commit_five(&clients).await;
        cluster.process(0).skew_clock(afterwards_us);
        sleep(KEEP / 2).await;
        assert!(is_kept(&clients).await);
        sleep(KEEP).await;
        assert!(!is_kept(&clients).await);
    });
}

#[test]
fn a_clock_that_is_ahead_drops_nothing_early() {
    outlives_a_wrong_clock(0, HOUR_US);
}

#[test]
fn commits_from_a_clock_that_was_behind_do_not_go_early() {
    outlives_a_wrong_clock(-HOUR_US, 0);
}

#[test]
fn nor_do_any_when_the_buckets_clock_jumps_ahead_with_the_nodes() {
    script(one_node, async move |clients| {
        let cluster = &clients.cluster;
        cluster.start_all().await;
        set_retention(&cluster.operator(), Some(KEEP)).await.unwrap();
        commit_five(&clients).await;
        sleep(KEEP / 4).await;
        cluster.store.jump_clock(Duration::from_hours(1));
        cluster.process(0).skew_clock(HOUR_US);
        sleep(KEEP / 2).await;
        // A node that starts afterwards has nothing to tell the jump by.
        set_retention(&cluster.operator(), None).await.unwrap();
        assert!(is_kept(&clients).await);
    });
}

#[test]
#[should_panic(expected = "fresh history is dropped")]
fn nor_when_the_node_restarts_after_that_jump() {
    script(one_node, async move |clients| {
        let cluster = &clients.cluster;
        cluster.start_all().await;
        set_retention(&cluster.operator(), Some(KEEP)).await.unwrap();
        commit_five(&clients).await;
        sleep(KEEP / 4).await;
        cluster.store.jump_clock(Duration::from_hours(1));
        cluster.restart_cold().await;
        cluster.process(0).skew_clock(HOUR_US);
        sleep(KEEP / 2).await;
        assert!(is_kept(&clients).await, "fresh history is dropped");
    });
}

#[test]
fn a_longer_retention_stops_a_pass_that_is_writing_or_concluding() {
    for (folder, puts_before) in [(SEGMENTS, 0), ("expiry/", 1)] {
        script(one_node, async move |clients| {
            let cluster = &clients.cluster;
            cluster.start_all().await;
            commit_five(&clients).await;
            sleep(ms(30_000)).await;
            let hold = move |token: &tokio_util::sync::CancellationToken, before| {
                (before >= puts_before).then(|| fencepost_sim::world::Fate::Held(token.clone()))
            };
            let trap = Trap::new(
                cluster,
                move |put| put.node == 0 && put.kind == Kind::Put && put.key.starts_with(folder),
                hold,
            );
            set_retention(&cluster.operator(), Some(ms(100))).await.unwrap();
            while trap.keys().len() <= puts_before {
                sleep(ms(1)).await;
            }
            set_retention(&cluster.operator(), Some(KEEP * 60)).await.unwrap();
            trap.release().await;
            sleep(ms(10_000)).await;
            assert!(is_kept(&clients).await);
        });
    }
}

/// No time has passed for the sequencer, so it still trusts its lease.
#[test]
fn a_deposed_sequencer_whose_clock_stood_still_gives_no_old_head() {
    let are_old = outcomes(three_nodes, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
        cluster.process(old).pause_with_its_clock();
        let sold = sell(&clients, others[0]).await;
        // Its peers would otherwise tell it of its successor.
        others.iter().for_each(|peer| cluster.wires.cut(old, *peer));
        cluster.process(old).resume();
        let node = cluster.node(old);
        let head = node.wait(node.engine.head(&shop(), At::Head)).await.unwrap();
        let is_old = head.is_ok_and(|head| head.lsn < sold);
        others.iter().for_each(|peer| cluster.wires.mend(old, *peer));
        // The audit judges this one: the known miss lasts 300 ms at most.
        sleep(ms(400)).await;
        clients.head(&node, &shop(), At::Head).await.unwrap().unwrap();
        is_old
    });
    assert!(!are_old.contains(&true), "an old head passes for the current one");
}

#[test]
fn with_peers_a_fresh_head_waits_for_no_request_to_the_bucket() {
    script(three_nodes, async |clients| {
        open_shop(&clients).await;
        for turn in 0..30 {
            let node = clients.cluster.node(turn % 3);
            let (_, took) = timed(clients.head(&node, &shop(), At::Head)).await;
            assert!(took < ms(20), "{took:?}");
            sleep(ms(370)).await;
        }
    });
}
