//! The log lies on three buckets.

use std::rc::Rc;

use fencepost_consumers::begin_erasing;
use fencepost_core::{Lane, Lsn, VolumeName};
use fencepost_log::{Manifest, Remains, read_states};
use fencepost_service::Service;
use fencepost_sim::world::{Fate, Request, Weather, ms, now, trace};
use fencepost_sim::{Clients, Cluster, Setup, sale, script, trial};
use tokio::time::sleep;

use crate::stage::*;

/// [`open_shop`], on log buckets that answer in 3 to 8 ms.
async fn open_on_log_buckets(clients: &Rc<Clients>) -> (usize, Vec<usize>) {
    for log in &clients.cluster.logs {
        log.set_weather(Weather { latency_ms: 3..9, ..Weather::default() });
    }
    clients.cluster.set_log_buckets(&[0, 1, 2]).await.unwrap();
    open_shop(clients).await
}

fn lose(cluster: &Cluster, fits: impl Fn(Request<'_>) -> bool + Send + 'static) -> Trap {
    Trap::new(cluster, fits, |_, _| Some(Fate::Lost))
}

async fn is_sold(clients: &Clients, node: usize) -> bool {
    matches!(clients.sell(&clients.cluster.node(node), &shop()).await, Some(Ok(_)))
}

#[test]
fn a_sale_waits_for_no_single_bucket_and_is_never_saved_by_one() {
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_on_log_buckets(&clients).await);
        for away in [None, Some(0), Some(1), Some(2)] {
            let outage = lose(cluster, move |request| request.log == away);
            let end = now() + ms(3000);
            while now() < end {
                let (_, took) = timed(sell(&clients, others[0])).await;
                assert!(took < ms(25), "{took:?} without {away:?}");
            }
            outage.release().await;
        }
        let outage = lose(cluster, |request| matches!(request.log, Some(0 | 1)));
        assert!(!is_sold(&clients, others[0]).await);
        outage.release().await;
        while !is_sold(&clients, others[0]).await {}
    });
}

#[test]
fn a_sequencer_that_wakes_after_a_wipe_of_its_fences_saves_nothing() {
    script(three_nodes, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_on_log_buckets(&clients).await);
        // The old sequencer and its successor share only bucket 0.
        let split = lose(cluster, move |it| it.log == Some(if it.node == old { 1 } else { 2 }));
        let puts = Trap::freeze(cluster, old, puts_commits);
        let meanwhile = async {
            puts.sprung().await;
            cluster.cut(&[old], &others);
            while !is_sold(&clients, others[0]).await {}
            // Nor does it hear of its successor through the main bucket.
            let news = lose(cluster, move |it| it.node == old && it.log.is_none());
            cluster.logs[0].wipe();
            puts.release().await;
            cluster.process(old).resume();
            sleep(ms(500)).await;
            news.release().await;
            split.release().await;
            cluster.mend(&[old], &others);
        };
        // The audit notices if this sale is acknowledged with an LSN that the successor gives out.
        futures::join!(is_sold(&clients, old), meanwhile);
        assert!(cluster.logs[2].read(&puts.keys()[0]).is_some());
        while !is_sold(&clients, others[0]).await {}
    });
}

#[test]
fn a_wiped_bucket_joins_again_without_a_failed_sale() {
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_on_log_buckets(&clients).await);
        for wiped in 0..3 {
            cluster.logs[wiped].wipe();
            let has_moved = || trace::counted("left the lane: handed over") > wiped as u64;
            sell_until(&clients, others[0], "the lane has a new epoch", has_moved).await;
            while manifest(cluster).await.layout.sets().count() > 1 {
                sleep(ms(20)).await;
                sell(&clients, others[0]).await;
            }
        }
        cluster.restart_cold().await;
    });
}

#[test]
fn an_erasure_names_a_bucket_that_is_away_and_ends_once_that_has_dropped_its_slots() {
    let setup = Setup::nodes(2).configured(|_, config| config.tuning.retention_gap = ms(5000));
    trial(0, setup, async |clients| {
        open_on_log_buckets(&clients).await;
        let (cluster, store) = (&clients.cluster, clients.cluster.operator());
        // The audit would miss an erased history, so this volume's commits go unrecorded.
        let (volume, node): (VolumeName, _) = ("customers".parse().unwrap(), cluster.node(0));
        let commit = async |base| node.wait(node.engine.commit(sale(&volume, base))).await.unwrap();
        let puts = Trap::watch(cluster, puts_commits);
        let lsn = commit(commit(Lsn::EMPTY).await.unwrap()).await.unwrap();
        let slot = puts.sprung().await;
        sleep(ms(20)).await;
        let outage = lose(cluster, |request| request.log == Some(2));
        // The node that owes the delete does not live to make it.
        sleep(ms(60_000)).await;
        cluster.restart_cold().await;

        let states = read_states(&store, &[(volume.clone(), None)].into()).await.unwrap();
        begin_erasing(&store, &states).await.unwrap();
        let mut remains = Remains::new(&store, [(volume, lsn)].into());
        let refusal = loop {
            match remains.holder().await {
                Ok(holder) => assert!(holder.is_some(), "bucket 2 was passed over"),
                Err(refusal) => break refusal,
            }
            sleep(ms(5000)).await;
        };
        assert!(refusal.to_string().contains("log-2 may hold commits"), "{refusal}");
        assert!(cluster.logs[2].read(&slot).is_some());
        outage.release().await;
        while remains.holder().await.unwrap().is_some() {
            sleep(ms(5000)).await;
        }
        assert!(cluster.logs.iter().all(|log| log.read(&slot).is_none()));
    });
}

#[test]
fn a_dropped_lane_does_not_depend_on_its_log_buckets() {
    let setup = Setup::nodes(2).configured(|_, config| config.tuning.shrink_delay = ms(1000));
    trial(0, setup, async |clients| {
        let (cluster, second) = (&clients.cluster, Lane::all().nth(1).unwrap());
        open_on_log_buckets(&clients).await;
        for (lanes, is_on_log_buckets) in [(2, true), (1, false), (2, true)] {
            set_min_lanes(cluster, lanes).await;
            sleep(ms(90_000)).await;
            let manifest = Manifest::load(&cluster.operator(), second).await.unwrap();
            assert_eq!(!manifest.layout.is_empty(), is_on_log_buckets);
        }
    });
}
