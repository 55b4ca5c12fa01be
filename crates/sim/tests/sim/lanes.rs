//! The lanes' settings, and moves of shards.

use std::time::Duration;

use fencepost_consumers::LanePlan;
use fencepost_core::Lane;
use fencepost_log::Takeover;
use fencepost_sim::world::{Fate, Kind, Request, Weather, ms, now, trace};
use fencepost_sim::{Cluster, Setup, address, script, trial};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::stage::*;

/// Time to read the settings, to shrink, and to move.
async fn lanes_after_a_while(cluster: &Cluster, node: usize) -> usize {
    sleep(ms(20_000)).await;
    cluster.lanes_seen_by(node).len()
}

#[test]
fn the_buckets_setting_wins_over_the_nodes_and_outlives_the_planner() {
    let setup = || {
        Setup::nodes(5).configured(|_, config| {
            (config.lanes_min, config.tuning.shrink_delay) = (2, ms(1000));
        })
    };
    script(setup, async |clients| {
        let cluster = &clients.cluster;
        let (planner, others) = open_shop(&clients).await;
        assert_eq!(lanes_after_a_while(cluster, others[0]).await, 2);
        set_min_lanes(cluster, 4).await;
        assert_eq!(lanes_after_a_while(cluster, others[0]).await, 4);

        cluster.kill(planner);
        let transfers = trace::counted("gave shards to other lanes");
        assert_eq!(lanes_after_a_while(cluster, others[0]).await, 4);
        assert_eq!(trace::counted("gave shards to other lanes"), transfers);

        // Damage leaves the last setting in force, and with none the nodes' own applies.
        cluster.store.tamper("plan", Some("rubbish".into()));
        assert_eq!(lanes_after_a_while(cluster, others[0]).await, 4);
        cluster.store.tamper("plan", None);
        assert_eq!(lanes_after_a_while(cluster, others[0]).await, 2);
        sell(&clients, others[0]).await;
    });
}

#[test]
fn a_move_pauses_a_shop_for_five_round_trips_and_edges_read_no_manifest_for_it() {
    const NODES: usize = 12;
    const HUBS: usize = 8;
    /// Long enough that the time to compress is small beside it.
    const ROUND_TRIP_MS: u64 = 200;
    let setup = || Setup::nodes(NODES).configured(|node, config| config.sequences = node < HUBS);
    script(setup, async |clients| {
        let (cluster, edge) = (&clients.cluster, HUBS);
        open_shop(&clients).await;
        let latency_ms = ROUND_TRIP_MS..ROUND_TRIP_MS + 1;
        cluster.store.set_weather(Weather { latency_ms, ..Weather::default() });
        let reads = Trap::watch(cluster, |request| {
            (HUBS..NODES).contains(&request.node)
                && request.kind == Kind::Get
                && request.key.ends_with("/manifest")
        });
        set_min_lanes(cluster, HUBS as u8).await;
        // The first lane keeps its busiest shard, so it takes two for one to move.
        let (node, shops) = (cluster.node(edge), [shop(), "depot".parse().unwrap()]);
        let longest_sale = async |shop| {
            let mut longest = ms(0);
            for _ in 0..150 {
                let (sold, took) = timed(clients.sell(&node, shop)).await;
                sold.unwrap().unwrap();
                longest = longest.max(took);
            }
            longest
        };
        let longest = join_all(shops.iter().map(longest_sale)).await.into_iter().max().unwrap();
        let first = manifest(cluster).await;
        assert!(shops.iter().any(|shop| first.shards[&shop.shard()].lane != Lane::FIRST));
        // The last slot is that of the sale before, and this sale's own put takes its place.
        assert!(longest < ms(ROUND_TRIP_MS * 5 + 50), "{longest:?}");
        assert_eq!(reads.keys(), [""; 0]);
    });
}

async fn shun(cluster: &Cluster, hub: usize) {
    let store = cluster.operator();
    let shun = |plan: &mut LanePlan| plan.shunned = vec![(address(hub), store.host().now())];
    LanePlan::update(&store, shun).await.unwrap();
}

#[test]
fn a_lane_leaves_a_shunned_hub_although_its_log_takes_seconds_to_read() {
    script(three_nodes, async |clients| {
        let (cluster, (slow, others)) = (&clients.cluster, open_shop(&clients).await);
        let reads_the_lane = move |request: Request<'_>| {
            request.node != slow
                && request.kind == Kind::Get
                && request.key.starts_with("lanes/")
                && !request.key.ends_with("/manifest")
        };
        // Each try begins with a trial put. No read of the log, and no repeat of one, is answered soon.
        let read_at = Mutex::new(now());
        cluster.store.intercept(move |request| {
            if request.body.starts_with(b"A trial.") {
                *read_at.lock() = now() + ms(2400);
            }
            let left = read_at.lock().checked_sub(now());
            let delay = left.filter(|_| reads_the_lane(request))?;
            if delay > ms(2000) {
                trace::count("a read of the log is seconds late");
            }
            Some(Fate::ReplyLate(delay))
        });
        shun(cluster, slow).await;
        let has_left = || trace::counted("left the lane: handed over") > 0;
        sell_until(&clients, others[0], "the lane was handed over", has_left).await;
        assert!(trace::counted("a read of the log is seconds late") > 0);
        assert!(timed(sell(&clients, others[0])).await.1 < ms(1000));
        assert_ne!(sequencer(cluster).await, slow);
    });
}

#[test]
fn a_stopping_node_hands_over_to_its_standby_although_another_offer_is_open() {
    script(three_nodes, async |clients| {
        let (cluster, (slow, others)) = (&clients.cluster, open_shop(&clients).await);
        let reads_the_log = |request: Request<'_>| request.key.starts_with("lanes/");
        let trap = Trap::freeze(cluster, others[0], reads_the_log);
        shun(cluster, slow).await;
        trap.sprung().await;
        while standby(cluster, slow) != others[1] {
            sleep(ms(100)).await;
        }
        let (_, took) = timed(cluster.stop(slow)).await;
        assert_eq!(trace::counted("left the lane: handed over"), 1, "it stopped in {took:?}");
        assert!(timed(sell(&clients, others[1])).await.1 < ms(400));
        trap.release().await;
        cluster.process(others[0]).resume();
    });
}

#[test]
fn a_probe_that_finds_the_lanes_own_fence_is_no_sign_of_a_successor() {
    script(three_nodes, async |clients| {
        let (cluster, (old, _)) = (&clients.cluster, open_shop(&clients).await);
        let own_fence = move |request: Request<'_>| request.node == old && puts_a_fence(request);
        let late = Trap::new(cluster, own_fence, |_, _| Some(Fate::ReplyLate(ms(400))));
        cluster.stop(old).await;
        assert!(!late.keys().is_empty());
        assert_eq!(trace::counted("left the lane: handed over"), 1);
    });
}

/// The hubs of two lanes die, and their heirs' fences hang. Gives the time until the first lane's
/// heir goes for the second too, if it loses the race for the first after `loses_after`.
fn time_until_the_other_heir_steps_in(loses_after: Option<Duration>) -> Duration {
    let setup = Setup::nodes(4).configured(|_, config| config.lanes_min = 2);
    trial(0, setup, async move |clients| {
        let cluster = &clients.cluster;
        cluster.store.set_weather(Weather { latency_ms: 5..6, ..Weather::default() });
        cluster.start_all().await;
        sleep(ms(20_000)).await;
        let [(first, _), (second, _)] = cluster.lanes_seen_by(0)[..] else {
            panic!("no two lanes")
        };
        let heir = standby(cluster, 0);
        let is_fence = |lane, it: Request<'_>| it.key.starts_with(lane) && puts_a_fence(it);
        let own = Trap::hold(cluster, move |it| it.node == heir && is_fence("lanes/00/", it));
        let others = Trap::hold(cluster, move |it| it.node != heir && is_fence("lanes/01/", it));
        let step = Trap::watch(cluster, move |it| it.node == heir && is_fence("lanes/01/", it));
        cluster.kill(second);
        let began = Instant::now();
        let race = async {
            sleep(ms(3000)).await;
            cluster.kill(first);
            let Some(time) = loses_after else { return };
            sleep_until(began + time).await;
            let rival = Takeover::begin(&cluster.operator(), manifest(cluster).await).await;
            assert!(rival.unwrap().finish(&address(first)).await.unwrap().is_some());
            own.release().await;
        };
        let ((_, took), ()) = futures::join!(timed(step.sprung()), race);
        assert!(!own.keys().is_empty() && !others.keys().is_empty(), "there was no race");
        futures::join!(own.release(), others.release());
        took
    })
}

#[test]
fn a_node_that_has_lost_the_race_for_one_lane_no_longer_leaves_another_to_idle_nodes() {
    let while_busy = time_until_the_other_heir_steps_in(None);
    let once_idle = time_until_the_other_heir_steps_in(Some(while_busy - ms(650)));
    assert!(once_idle < while_busy - ms(300), "{once_idle:?} against {while_busy:?}");
}
