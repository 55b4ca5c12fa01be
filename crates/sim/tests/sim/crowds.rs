//! What a large cluster must not do to its sequencers and its store.

use std::{rc::Rc, time::Duration};

use fencepost_core::Lsn;
use fencepost_service::At;
use fencepost_sim::world::{Fate, Kind, ms, trace};
use fencepost_sim::{Cluster, Setup, script, trial};
use tokio::time::{sleep, timeout};

use crate::stage::*;

#[test]
fn a_cluster_of_any_size_shares_its_reads_of_young_segments() {
    for nodes in [64, 65, 130] {
        script(
            || Setup::nodes(nodes),
            async move |clients| {
                let cluster = &clients.cluster;
                cluster.start_all().await;
                sell_many(&clients, 0, 2).await;
                sleep(ms(10_000)).await;
                let sequencer = sequencer(cluster).await;
                let reader = cluster.numbers().rfind(|node| *node != sequencer).unwrap();
                // The first few to miss read the bucket themselves, in a cluster of any size.
                let early_reads = Trap::watch(cluster, move |request| {
                    request.node != sequencer && touches_a_segment(Kind::Get, request)
                });
                for other in cluster.numbers().filter(|node| *node != reader) {
                    let node = cluster.node(other);
                    clients.read(&node, &shop(), At::Lsn(Lsn(1)), &[0]).await.unwrap().unwrap();
                }
                let early = early_reads.keys().len();
                assert!(early <= 20, "{early} early reads by {nodes} nodes");
                let own_reads = Trap::watch(cluster, move |request| {
                    request.node == reader && touches_a_segment(Kind::Get, request)
                });
                let read =
                    clients.read(&cluster.node(reader), &shop(), At::Lsn(Lsn(1)), &[0]).await;
                read.unwrap().unwrap();
                assert!(own_reads.keys().is_empty(), "with {nodes} nodes");
            },
        );
    }
}

#[test]
fn nodes_that_lose_their_peers_together_do_not_storm_the_inbox() {
    const NODES: usize = 40;
    script(
        || Setup::nodes(NODES),
        async |clients| {
            let cluster = &clients.cluster;
            cluster.start_all().await;
            sell(&clients, 0).await;
            sleep(ms(3000)).await;
            let rings = Trap::watch(cluster, |r| r.kind == Kind::Put && r.key.contains("/inbox/"));
            let all = Vec::from_iter(cluster.numbers());
            cluster.cut(&all, &all);
            rings.sprung().await;
            // The first few races have no pause.
            sleep(ms(1000)).await;
            let before = rings.keys().len();
            sleep(ms(1000)).await;
            let puts = rings.keys().len() - before;
            assert!((NODES..5 * NODES).contains(&puts), "{puts} puts in a second");
            sleep(ms(8000)).await;
            sell(&clients, NODES - 1).await;
        },
    );
}

#[test]
fn a_long_queue_at_the_inbox_deposes_nobody() {
    script(
        || Setup::nodes(40),
        async |clients| {
            let cluster = &clients.cluster;
            open_shop(&clients).await;
            let (epoch, all) = (manifest(cluster).await.epoch, Vec::from_iter(cluster.numbers()));
            // The sequencer reads its inbox more slowly than it fills.
            let late = |_: &_, _| Some(Fate::Late(ms(150)));
            let _slow =
                Trap::new(cluster, |r| r.kind == Kind::Get && r.key.contains("/inbox/"), late);
            cluster.cut(&all, &all);
            sleep(ms(15_000)).await;
            assert_eq!(manifest(cluster).await.epoch, epoch);
        },
    );
}

#[test]
fn a_large_cluster_pings_little_and_still_replaces_a_frozen_sequencer() {
    const NODES: u64 = 100;
    script(
        || Setup::nodes(NODES as usize),
        async |clients| {
            let (sequencer, others) = open_shop(&clients).await;
            let frames = trace::counted("network: frame");
            sleep(ms(10_000)).await;
            let each_a_second = (trace::counted("network: frame") - frames) / NODES / 10;
            assert!(each_a_second <= 5, "{each_a_second} frames a second on each link");

            let calls = trace::counted("network: call");
            clients.cluster.process(sequencer).pause();
            let (_, pause) = timed(sell(&clients, others[0])).await;
            assert!(pause < ms(2000), "{pause:?}");
            sleep(ms(3000)).await;
            let calls = trace::counted("network: call") - calls;
            assert!(calls < 15 * NODES, "{calls} calls to witnesses");
            clients.cluster.process(sequencer).resume();
        },
    );
}

const HUBS: usize = 12;

fn four_hundred_nodes(lanes: usize) -> Setup {
    Setup::nodes(400).configured(move |node, config| {
        (config.sequences, config.lanes_min) = (node < HUBS, lanes);
    })
}

/// Starts the cluster, and waits until its lanes have their heirs and every node knows them.
async fn settle(cluster: &Rc<Cluster>, lanes: usize) {
    cluster.start_all().await;
    while cluster.numbers().any(|node| cluster.lanes_known_to(node) < lanes) {
        sleep(ms(500)).await;
    }
    sleep(ms(3000)).await;
}

/// Cuts nodes off from each other, from the rest and from the bucket.
fn isolate(cluster: &Cluster, nodes: &[usize]) -> Trap {
    cluster.cut(nodes, &Vec::from_iter(cluster.numbers()));
    let nodes = nodes.to_vec();
    Trap::new(cluster, move |request| nodes.contains(&request.node), |_, _| Some(Fate::Lost))
}

/// How long it takes until each of `nodes` has links to so many lanes that are not on `lost` nodes.
async fn time_to_link(
    cluster: &Cluster,
    nodes: impl Iterator<Item = usize>,
    lanes: usize,
    lost: &[usize],
) -> Duration {
    let found = |node| cluster.lanes_seen_by(node).into_iter().filter(|(at, _)| !lost.contains(at));
    let link = async {
        for node in nodes {
            while found(node).count() < lanes {
                sleep(ms(20)).await;
            }
        }
    };
    let (linked, took) = timed(timeout(ms(30_000), link)).await;
    linked.expect("every node finds the successor");
    assert!(!took.is_zero(), "no lane was missing");
    took
}

#[test]
fn a_crowd_finds_a_deputy_as_soon_as_a_standby() {
    trial(0, four_hundred_nodes(1), async |clients| {
        let cluster = &clients.cluster;
        settle(cluster, 1).await;
        let lanes = cluster.lanes_seen_by(0);
        let (sequencer, lane) = &lanes[0];
        let lost = [*sequencer, cluster.number_of(lane.standby.as_ref().unwrap()).unwrap()];
        let _cut = isolate(cluster, &lost);
        let took = time_to_link(cluster, HUBS..400, lanes.len(), &lost).await;
        assert!(took < ms(2500), "{took:?}");
    });
}

#[test]
fn a_crowd_that_reaches_no_watcher_hears_of_the_successor_from_another_lane() {
    trial(0, four_hundred_nodes(3), async |clients| {
        let cluster = &clients.cluster;
        settle(cluster, 3).await;
        let (lanes, edges) = (cluster.lanes_seen_by(0), Vec::from_iter(HUBS..400));
        let left = [lanes[0].0, lanes[1].0];
        let lost = Vec::from_iter((0..HUBS).filter(|hub| !left.contains(hub)));
        // The witnesses are edges too.
        cluster.cut(&edges, &edges);
        let _cut = isolate(cluster, &lost);
        time_to_link(cluster, left.into_iter(), lanes.len(), &lost).await;
        let took = time_to_link(cluster, HUBS..400, lanes.len(), &lost).await;
        assert!(took < ms(1500), "{took:?}");
    });
}

#[test]
fn a_lane_that_loses_its_standby_too_goes_to_an_idle_hub() {
    script(
        || Setup::nodes(9).configured(|_, config| config.lanes_min = 5),
        async |clients| {
            let cluster = &clients.cluster;
            settle(cluster, 5).await;
            let lanes = cluster.lanes_seen_by(0);
            let (sequencer, lane) = &lanes[4];
            let lost = [*sequencer, cluster.number_of(lane.standby.as_ref().unwrap()).unwrap()];
            let (_cut, witness) = (isolate(cluster, &lost), lanes[0].0);
            time_to_link(cluster, witness..witness + 1, 5, &lost).await;
            let (successor, _) = cluster.lanes_seen_by(witness).remove(4);
            assert!(lanes.iter().all(|(busy, _)| *busy != successor), "n{successor} had a lane");
        },
    );
}

#[test]
fn whichever_of_six_hubs_is_left_soon_takes_the_lane() {
    for place in 1..6 {
        let setup = Setup::nodes(20).configured(|node, config| config.sequences = node < 6);
        trial(0, setup, async move |clients| {
            let cluster = &clients.cluster;
            settle(cluster, 1).await;
            let left = (sequencer(cluster).await + place) % 6;
            let lost = Vec::from_iter((0..6).filter(|hub| *hub != left));
            let _cut = isolate(cluster, &lost);
            let took = time_to_link(cluster, left..left + 1, 1, &lost).await;
            assert!(took < ms(2500), "{took:?}");
        });
    }
}

/// Some lanes lose most of their watchers too, or their first heirs.
#[test]
fn the_lanes_of_a_lost_zone_are_all_back_within_seconds() {
    let took = [0, 1, 2, 3, 4, 5].map(|seed| {
        let setup = Setup::nodes(72).configured(|node, config| {
            (config.sequences, config.lanes_min) = (node < 30, 18);
        });
        trial(seed, setup, async |clients| {
            let cluster = &clients.cluster;
            settle(cluster, 18).await;
            let (lost, left): (Vec<_>, Vec<_>) = cluster.numbers().partition(|node| node % 3 == 1);
            let _cut = isolate(cluster, &lost);
            time_to_link(cluster, left.into_iter(), 18, &lost).await
        })
    });
    println!("{took:?}");
    assert!(took.iter().all(|took| *took < ms(2500)), "{took:?}");
}

#[test]
fn heirs_do_not_hesitate_when_a_zone_takes_most_sequencers() {
    script(
        || Setup::nodes(30).configured(|_, config| config.lanes_min = 6),
        async |clients| {
            let cluster = &clients.cluster;
            settle(cluster, 6).await;
            let lanes = cluster.lanes_seen_by(0);
            let lost = Vec::from_iter(lanes[2..].iter().flat_map(|(sequencer, lane)| {
                [*sequencer, cluster.number_of(lane.standby.as_ref().unwrap()).unwrap()]
            }));
            let _cut = isolate(cluster, &lost);
            let left = cluster.numbers().filter(|node| !lost.contains(node));
            let took = time_to_link(cluster, left, 6, &lost).await;
            assert!(took < ms(3000), "{took:?}");
        },
    );
}

#[test]
fn heirs_on_the_small_side_of_a_partition_take_no_lane_although_they_reach_the_bucket() {
    script(
        || Setup::nodes(12).configured(|_, config| config.lanes_min = 5),
        async |clients| {
            let cluster = &clients.cluster;
            settle(cluster, 5).await;
            let lanes = cluster.lanes_seen_by(0);
            let standby = cluster.number_of(lanes[0].1.standby.as_ref().unwrap()).unwrap();
            let small = [standby, lanes[1].0, lanes[2].0];
            let epoch = manifest(cluster).await.epoch;
            cluster.cut(&small, &Vec::from_iter(cluster.numbers().filter(|n| !small.contains(n))));
            sleep(ms(6000)).await;
            assert_eq!(manifest(cluster).await.epoch, epoch);
        },
    );
}

#[test]
fn a_link_that_speaks_again_is_kept() {
    script(three_nodes, async |clients| {
        let cluster = &clients.cluster;
        let (sequencer, others) = open_shop(&clients).await;
        let (links, rest) = (trace::counted("linked"), [sequencer, others[1]]);
        rest.iter().for_each(|from| cluster.wires.cut(*from, others[0]));
        while !cluster.lanes_seen_by(others[0]).is_empty() {
            sleep(ms(5)).await;
        }
        rest.iter().for_each(|from| cluster.wires.mend(*from, others[0]));
        sell(&clients, others[0]).await;
        assert_eq!(trace::counted("linked"), links);
    });
}

#[test]
fn a_sequencer_whose_link_is_full_keeps_its_lane() {
    script(three_nodes, async |clients| {
        let cluster = &clients.cluster;
        let (sequencer, others) = open_shop(&clients).await;
        let epoch = manifest(cluster).await.epoch;
        let choke = async |times, for_ms| {
            for _ in 0..times {
                cluster.cut(&[sequencer], &others);
                sleep(ms(for_ms)).await;
                cluster.mend(&[sequencer], &others);
                sleep(ms(5)).await;
            }
        };
        choke(10, 300).await;
        let stuck = Trap::hold(cluster, move |request| request.node == sequencer);
        choke(3, 900).await;
        stuck.release().await;
        sell(&clients, others[0]).await;
        assert_eq!(manifest(cluster).await.epoch, epoch);
    });
}
