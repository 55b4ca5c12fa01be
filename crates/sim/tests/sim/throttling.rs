//! A store that throttles or is slow costs time, and deposes nobody.

use std::{rc::Rc, sync::OnceLock};

use fencepost_sim::world::{Fate, Kind, Weather, dice, ms};
use fencepost_sim::{Clients, script};
use futures::future::join_all;
use tokio::time::sleep;

use crate::recovery::{assert_within, slowest_commits};
use crate::stage::*;

/// Every commit succeeds within `limit_ms` through the fault, and the lane stays where it is.
pub async fn keeps_its_lane(clients: &Rc<Clients>, limit_ms: u64, fault: impl Future<Output = ()>) {
    let (cluster, (_, others)) = (&clients.cluster, open_shop(clients).await);
    let epoch = manifest(cluster).await.epoch;
    assert_within(&slowest_commits(clients, &others, fault).await, limit_ms);
    assert_eq!(manifest(cluster).await.epoch, epoch);
}

async fn burst(clients: &Clients, length_ms: u64) {
    let trap = Trap::new(&clients.cluster, |_| true, |_, _| Some(Fate::Throttled));
    sleep(ms(length_ms)).await;
    trap.release().await;
}

#[test]
fn a_burst_of_503s_deposes_nobody() {
    script(three_nodes, async |clients| {
        keeps_its_lane(&clients, 4600, burst(&clients, 3000)).await;
    });
}

#[test]
fn a_burst_of_503s_does_not_depose_an_idle_sequencer() {
    script(three_nodes, async |clients| {
        open_shop(&clients).await;
        let epoch = manifest(&clients.cluster).await.epoch;
        burst(&clients, 3000).await;
        sell(&clients, 0).await;
        assert_eq!(manifest(&clients.cluster).await.epoch, epoch);
    });
}

#[test]
fn a_store_that_turns_slow_and_throttles_deposes_nobody() {
    script(three_nodes, async |clients| {
        let (store, mishaps) = (&clients.cluster.store, vec![(|| Fate::Throttled) as fn() -> Fate]);
        let weather = Weather { latency_ms: 150..400, mishap_rate: 0.2, mishaps };
        keeps_its_lane(&clients, 5000, async { store.set_weather(weather) }).await;
    });
}

#[test]
fn one_slot_that_is_stuck_among_answered_puts_deposes_nobody() {
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
        let (epoch, node) = (manifest(cluster).await.epoch, cluster.node(others[0]));
        let first = OnceLock::new();
        let stuck = Trap::hold(cluster, move |request| {
            puts_commits(request) && first.get_or_init(|| request.key.to_owned()) == request.key
        });
        let till = async |number: u64| {
            sleep(ms(number * 50)).await;
            let sold = clients.sell(&node, &format!("till-{number}").parse().unwrap()).await;
            assert!(matches!(sold, Some(Ok(_))), "{sold:?}");
        };
        let release = async {
            sleep(ms(2000)).await;
            stuck.release().await;
        };
        futures::join!(join_all((0..40).map(till)), release);
        assert_eq!(manifest(cluster).await.epoch, epoch);
    });
}

#[test]
fn a_sequencer_whose_puts_alone_are_lost_hands_its_lane_on_as_fast_as_ever() {
    script(three_nodes, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
        let fate = dice::pick(&[Fate::Refused, Fate::Lost]);
        let cut = async {
            // Throttling that is over excuses nothing.
            burst(&clients, 100).await;
            sleep(ms(1000)).await;
            let fate = move |_: &_, _| Some(fate.clone());
            Trap::new(cluster, move |r| r.node == old && r.kind == Kind::Put, fate);
        };
        assert_within(&slowest_commits(&clients, &others, cut).await, 2000);
        assert_ne!(sequencer(cluster).await, old);
        cluster.kill(old);
    });
}

#[test]
fn a_sequencer_that_alone_is_throttled_for_good_hands_its_lane_on() {
    script(three_nodes, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
        let throttle = async {
            Trap::new(cluster, move |request| request.node == old, |_, _| Some(Fate::Throttled));
        };
        assert_within(&slowest_commits(&clients, &others, throttle).await, 6000);
        assert_ne!(sequencer(cluster).await, old);
        cluster.kill(old);
    });
}
