//! The log lies on three buckets.

use std::rc::Rc;

use fencepost_consumers::begin_erasing;
use fencepost_core::{Lane, Lsn, VolumeName};
use fencepost_log::{LogSetting, Manifest, Remains, Salvage, list_all_traffic, read_states};
use fencepost_service::{At, ForkRequest, Service};
use fencepost_sim::world::{Fate, Kind, Request, Weather, ms, now, trace};
use fencepost_sim::{Clients, Cluster, Setup, address, sale, script, trial};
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

#[test]
fn puts_do_not_pile_up_at_a_frozen_bucket_which_counts_again_as_soon_as_it_is_needed() {
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_on_log_buckets(&clients).await);
        let frozen = lose(cluster, |request| request.log == Some(0));
        let sent = Trap::watch(cluster, |it| it.log == Some(1) && puts_commits(it));
        sell_many(&clients, others[0], 150).await;
        let slots = |trap: &Trap| std::collections::BTreeSet::from_iter(trap.keys());
        let (piled, all) = ((&slots(&frozen) & &slots(&sent)).len(), slots(&sent).len());
        assert!(piled < all / 2, "{piled} of {all}");
        frozen.release().await;
        let outage = lose(cluster, |request| request.log == Some(1));
        let (_, took) = timed(sell(&clients, others[0])).await;
        assert!(took < ms(250), "{took:?}");
        outage.release().await;
    });
}

#[test]
fn a_bucket_that_is_long_away_gets_a_warning() {
    trial(0, Setup::nodes(1), async |clients| {
        open_on_log_buckets(&clients).await;
        let outage = lose(&clients.cluster, |request| request.log == Some(0));
        for (time, warnings) in [(20_000, 0), (25_000, 1)] {
            sleep(ms(time)).await;
            let warning = "a log bucket is away, so none is to spare; bring it back, or replace it";
            assert_eq!(trace::counted(warning), warnings);
        }
        outage.release().await;
    });
}

#[test]
fn a_bucket_that_ignores_conditions_no_longer_counts() {
    trial(0, three_nodes(), async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_on_log_buckets(&clients).await);
        cluster.logs[0].ignore_conditions();
        let is_noticed = || trace::counted("a log bucket no longer counts") > 0;
        sell_until(&clients, others[0], "the probe fails", is_noticed).await;
        sleep(ms(100)).await;
        let puts = Trap::watch(cluster, |it| it.log == Some(0) && puts_commits(it));
        sell_many(&clients, others[0], 10).await;
        assert_eq!(puts.keys(), [""; 0]);
    });
}

#[test]
fn lanes_follow_a_new_setting_one_at_a_time() {
    script(three_nodes, async |clients| {
        let cluster = &clients.cluster;
        open_on_log_buckets(&clients).await;
        set_min_lanes(cluster, 3).await;
        sleep(ms(60_000)).await;
        let claims =
            Trap::watch(cluster, |it| it.log == Some(3) && it.key.starts_with("probes/lane"));
        cluster.set_log_buckets(&[3, 1, 2]).await.unwrap();
        sleep(ms(15_000)).await;
        let mut lanes = claims.keys();
        lanes.dedup();
        assert!(lanes.len() >= 3 && lanes[..3].is_sorted(), "{lanes:?}");
    });
}

#[test]
fn a_put_that_lands_late_in_a_replaced_bucket_is_seen_by_an_erasure_and_deleted() {
    trial(0, Setup::nodes(2), async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_on_log_buckets(&clients).await);
        let late = Trap::hold(cluster, |it| it.log == Some(0) && puts_commits(it));
        sell(&clients, others[0]).await;
        let slot = late.sprung().await;
        cluster.set_log_buckets(&[3, 1, 2]).await.unwrap();
        sleep(ms(120_000)).await;
        late.release().await;
        sleep(ms(100)).await;
        assert!(list_all_traffic(&cluster.operator()).await.unwrap().contains(&slot));
        sleep(ms(70_000)).await;
        assert!(cluster.logs[0].read(&slot).is_none());
    });
}

#[test]
fn a_fork_that_outlives_its_parents_state_never_reads_the_commit_that_takes_its_place() {
    trial(0, Setup::nodes(1), async |clients| {
        let (cluster, store) = (&clients.cluster, || clients.cluster.operator());
        open_on_log_buckets(&clients).await;
        set_min_lanes(cluster, 2).await;
        sleep(ms(60_000)).await;
        let first = manifest(cluster).await;
        let is_in_first = |it: &VolumeName| first.held().any(|(shard, ..)| shard == it.shard());
        let names = || (0..).map(|number| format!("v{number}").parse().unwrap());
        let (parent, child) =
            (names().find(is_in_first).unwrap(), names().find(|it| !is_in_first(it)).unwrap());
        let sell = async || {
            let node = cluster.node(0);
            node.wait(node.engine.commit(sale(&parent, Lsn::EMPTY))).await.unwrap().unwrap()
        };

        // Only the fork is compacted.
        let folder = format!("shards/{}/", parent.shard());
        let flushes = lose(cluster, move |it| it.kind == Kind::Put && it.key.starts_with(&folder));
        let (volume, base, id) = (child.clone(), Lsn::EMPTY, "fork".parse().unwrap());
        let (at, checksum, author, node) = (At::Lsn(sell().await), None, None, cluster.node(0));
        let fork = ForkRequest { volume, base, id, parent: parent.clone(), at, checksum, author };
        node.wait(node.engine.fork(fork)).await.unwrap().unwrap();
        sleep(ms(30_000)).await;
        cluster.kill(0);
        flushes.release().await;
        cluster.logs.iter().for_each(|log| log.wipe());

        let setting = LogSetting::load(&store()).await.unwrap();
        let salvage = Salvage::plan(&store(), &setting, &[]).await.unwrap();
        assert_eq!(salvage.orphans, [child.clone()].into());
        salvage.carry_out(&store()).await.unwrap();
        cluster.set_log_buckets(&[]).await.unwrap();
        cluster.restart_cold().await;
        sell().await;
        let node = cluster.node(0);
        let read = node.wait(node.engine.read(&child, At::Head, &[0])).await.unwrap();
        assert_eq!(read.unwrap_err().code(), "damaged");
    });
}

#[test]
fn a_bucket_that_answers_reads_and_takes_no_puts_gets_a_warning() {
    trial(0, Setup::nodes(1), async |clients| {
        open_on_log_buckets(&clients).await;
        let full = lose(&clients.cluster, |it| it.log == Some(0) && it.kind == Kind::Put);
        sleep(ms(60_000)).await;
        let warning = "a log bucket is away, so none is to spare; bring it back, or replace it";
        assert!(trace::counted(warning) > 0);
        full.release().await;
    });
}

#[test]
fn a_wiped_bucket_joins_again_though_the_standby_cannot_read_the_log() {
    trial(0, three_nodes(), async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_on_log_buckets(&clients).await);
        sleep(ms(5000)).await;
        let before = manifest(cluster).await;
        let is_standby = |it: &usize| Some(&address(*it)) == before.standby.as_ref();
        let standby = others.iter().copied().find(is_standby).unwrap();
        let outage = lose(cluster, move |it| it.node == standby && it.log == Some(1));
        cluster.logs[0].wipe();
        sleep(ms(45_000)).await;
        assert_ne!(manifest(cluster).await.epoch, before.epoch);
        outage.release().await;
    });
}

#[test]
fn a_node_whose_puts_to_the_log_buckets_fail_is_given_no_lane() {
    trial(0, Setup::nodes(2), async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_on_log_buckets(&clients).await);
        let mute = others[0];
        let outage =
            lose(cluster, move |it| it.node == mute && it.log.is_some() && it.kind == Kind::Put);
        let handed_over = trace::counted("left the lane: handed over");
        // The lane is offered to its standby, which would open an epoch on these.
        cluster.set_log_buckets(&[3, 1, 2]).await.unwrap();
        sleep(ms(30_000)).await;
        assert_eq!(trace::counted("left the lane: handed over"), handed_over);
        assert_eq!(manifest(cluster).await.sequencer, Some(address(old)));
        outage.release().await;
    });
}

#[test]
fn a_sequencer_that_stops_hands_over_on_slow_log_buckets() {
    trial(0, Setup::nodes(2), async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_on_log_buckets(&clients).await);
        for log in &cluster.logs {
            log.set_weather(Weather { latency_ms: 300..301, ..Weather::default() });
        }
        sell_many(&clients, others[0], 15).await;
        let handed_over = || trace::counted("left the lane: handed over");
        let (before, has_stopped) = (handed_over(), std::cell::Cell::new(false));
        let stop = async {
            cluster.stop(old).await;
            has_stopped.set(true);
        };
        let sales = async {
            while !has_stopped.get() {
                is_sold(&clients, others[0]).await;
            }
        };
        futures::join!(stop, sales);
        assert_eq!(handed_over(), before + 1);
    });
}
