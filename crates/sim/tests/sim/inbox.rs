//! A crowd that reaches its sequencer only through the bucket.

use std::collections::BTreeSet;

use fencepost_core::Error;
use fencepost_log::drain_lanes;
use fencepost_service::{At, Service};
use fencepost_sim::world::{Fate, Kind, Request, Weather, ms};
use fencepost_sim::{Setup, sale, script, trial};
use futures::future::{join, join_all};
use tokio::time::sleep;

use crate::stage::*;

fn touches_the_inbox(kind: Kind, request: Request<'_>) -> bool {
    request.kind == kind && request.key.contains("/inbox/")
}

fn entries(trap: &Trap) -> usize {
    BTreeSet::from_iter(trap.keys()).len()
}

#[test]
fn a_node_that_waits_long_behind_other_rings_deposes_nobody() {
    script(
        || Setup::nodes(40),
        async |clients| {
            let cluster = &clients.cluster;
            let (sequencer, others) = open_shop(&clients).await;
            let (epoch, all) = (manifest(cluster).await.epoch, Vec::from_iter(cluster.numbers()));
            let rings = Trap::watch(cluster, |r| touches_the_inbox(Kind::Put, r));
            // Only the sequencer's reads are slow. A node that loses a race for an entry reads it
            // too, and if that were slow, the inbox would fill no faster than it is read.
            let reads = Trap::new(
                cluster,
                move |r| r.node == sequencer && touches_the_inbox(Kind::Get, r),
                |_, _| Some(Fate::Late(ms(200))),
            );
            cluster.cut(&all, &all);
            let mut longest = 0;
            for _ in 0..150 {
                sleep(ms(100)).await;
                longest = longest.max(entries(&rings).saturating_sub(entries(&reads)));
            }
            sell(&clients, others[0]).await;
            assert_eq!(manifest(cluster).await.epoch, epoch);
            // Four entries take a second to read, which is all the patience of a lone ring.
            assert!(longest >= 4, "the queue was only {longest} entries long");
        },
    );
}

#[test]
fn a_crowd_of_edges_is_soon_served_through_the_bucket() {
    let setup = Setup::nodes(41).configured(|node, config| config.sequences = node == 0);
    let took = trial(0, setup, async |clients| {
        let (cluster, (_, edges)) = (&clients.cluster, open_shop(&clients).await);
        cluster.store.set_weather(Weather { latency_ms: 20..80, ..Weather::default() });
        let (epoch, all) = (manifest(cluster).await.epoch, Vec::from_iter(cluster.numbers()));
        cluster.cut(&all, &all);
        let served = async |edge: &usize| {
            let node = cluster.node(*edge);
            while !matches!(clients.head(&node, &shop(), At::Head).await, Some(Ok(_))) {
                sleep(ms(100)).await;
            }
        };
        let (_, took) = timed(join_all(edges.iter().map(served))).await;
        assert_eq!(manifest(cluster).await.epoch, epoch);
        took
    });
    assert!(took < ms(10_000), "the last was served after {took:?}");
}

#[test]
fn the_path_through_the_bucket_keeps_up_when_reads_are_slower_than_letters() {
    script(three_nodes, async |clients| {
        let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
        cluster.store.set_weather(Weather { latency_ms: 50..180, ..Weather::default() });
        cluster.cut(&others[..1], &[sequencer, others[1]]);
        sell(&clients, others[0]).await;
        let node = cluster.node(others[0]);
        // Tills that start at different times fill every letter.
        let till = async |number: u64| {
            let (volume, mut times) = (format!("till-{number}").parse().unwrap(), Vec::new());
            sleep(ms(number * 25)).await;
            for _ in 0..10 {
                let (sold, took) = timed(clients.sell(&node, &volume)).await;
                assert!(matches!(sold, Some(Ok(_))), "{sold:?}");
                times.push(took);
            }
            times
        };
        let mut times = join_all((0..40).map(till)).await.concat();
        times.sort_unstable();
        let median = times[times.len() / 2];
        assert!(median < ms(700), "the median commit took {median:?}");
    });
}

#[test]
fn a_transaction_that_a_cut_has_made_lose_gets_its_turn_with_the_refusal() {
    script(three_nodes, async |clients| {
        let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
        cluster.store.set_weather(Weather { latency_ms: 50..51, ..Weather::default() });
        let node = cluster.node(others[0]);
        let attempt = node.engine.begin(&shop(), None, &[]).await.unwrap();
        let outdated = sale(&shop(), attempt.base().lsn);
        cluster.cut(&others[..1], &[sequencer, others[1]]);
        clients.commit(&cluster.node(sequencer), &whole_pages(&clients, 0..8)).await;

        let (refusal, next) = (clients.commit(&node, &outdated), lose(attempt, &[0]));
        let ((refusal, refused_after), (next, seated_after)) =
            join(timed(refusal), timed(next)).await;
        assert!(matches!(refusal, Some(Err(Error::Conflict { .. }))), "{refusal:?}");
        assert!(next.base().tip.is_some());
        // Another round trip would take at least a put and a read each way.
        assert!(seated_after < refused_after + ms(100), "{seated_after:?}, {refused_after:?}");
    });
}

#[test]
fn a_node_of_another_protocol_takes_the_lane_only_once_its_sequencer_is_gone() {
    script(
        || Setup::nodes(2),
        async |clients| {
            let cluster = &clients.cluster;
            cluster.start(0).await.unwrap();
            sell(&clients, 0).await;
            let epoch = manifest(cluster).await.epoch;
            cluster.wires.estrange(1);
            // Its sequencer reads past such a node's rings, and answers none.
            let _unanswered = Trap::hold(cluster, |r| r.node == 0 && r.key.contains("/mail/"));
            cluster.start(1).await.unwrap();
            sleep(ms(60_000)).await;
            assert_eq!(manifest(cluster).await.epoch, epoch);
            cluster.kill(0);
            sell(&clients, 1).await;
        },
    );
}

/// As when a new release is tried on a copy of a live bucket, whose manifest names the original's node.
#[test]
fn a_sequencer_of_another_protocol_keeps_no_lane_in_a_bucket_that_it_does_not_reach() {
    script(
        || Setup::nodes(2),
        async |clients| {
            let cluster = &clients.cluster;
            cluster.start(0).await.unwrap();
            sell(&clients, 0).await;
            cluster.wires.estrange(1);
            let elsewhere = Trap::hold(cluster, |request| request.node == 0);
            cluster.start(1).await.unwrap();
            sleep(ms(15_000)).await;
            assert_eq!(sequencer(cluster).await, 1);
            cluster.kill(0);
            elsewhere.release().await;
        },
    );
}

#[test]
fn a_knock_is_answered_once_the_lanes_commits_are_saved_and_deposes_nobody() {
    script(three_nodes, async |clients| {
        let (cluster, (sequencer, _)) = (&clients.cluster, open_shop(&clients).await);
        let (epoch, operator) = (manifest(cluster).await.epoch, cluster.operator());
        drain_lanes(&operator).await.unwrap();
        sleep(ms(2000)).await;
        let held = Trap::hold(cluster, puts_commits);
        let knock = async {
            held.sprung().await;
            timed(drain_lanes(&operator)).await
        };
        let release = async {
            held.sprung().await;
            sleep(ms(800)).await;
            held.release().await;
        };
        let (_, (drained, took), ()) = futures::join!(sell(&clients, sequencer), knock, release);
        assert!(drained.is_ok() && took >= ms(800), "{drained:?} after {took:?}");
        assert_eq!(manifest(cluster).await.epoch, epoch);
    });
}

#[test]
fn a_lane_that_answers_no_knock_is_fenced_before_its_held_put_lands() {
    script(
        || Setup::nodes(1),
        async |clients| {
            let cluster = &clients.cluster;
            open_shop(&clients).await;
            let (saved, held) = (sell(&clients, 0).await, Trap::hold(cluster, puts_commits));
            let kill = async {
                held.sprung().await;
                cluster.kill(0);
            };
            join(clients.sell(&cluster.node(0), &shop()), kill).await;
            drain_lanes(&cluster.operator()).await.unwrap();
            held.release().await;
            cluster.start(0).await.unwrap();
            assert_eq!(sell(&clients, 0).await, saved.next());
            verify(cluster).await;
        },
    );
}
