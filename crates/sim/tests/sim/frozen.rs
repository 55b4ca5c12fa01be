//! Some keys of the store hang, for every node. The lane goes on selling where it is.

use std::{collections::BTreeSet, sync::OnceLock, time::Duration};

use fencepost_core::Lane;
use fencepost_log::Manifest;
use fencepost_sim::world::{Fate, Kind, Request, dice, ms, now};
use fencepost_sim::{Clients, outcomes, script};
use tokio::time::sleep;

use crate::stage::*;
use crate::throttling::keeps_its_lane;

async fn freeze(
    clients: &Clients,
    length_ms: u64,
    fits: impl Fn(Request<'_>) -> bool + Send + 'static,
) {
    let trap = Trap::hold(&clients.cluster, fits);
    trap.sprung().await;
    sleep(ms(length_ms)).await;
    trap.release().await;
}

fn slot_of(request: Request<'_>) -> Option<u64> {
    request.key.strip_prefix("lanes/")?.split('/').nth(2)?.parse().ok()
}

/// Three slots in every four.
fn is_a_frozen_slot(request: Request<'_>) -> bool {
    slot_of(request).is_some_and(|slot| !slot.is_multiple_of(4))
}

const LONG_FREEZE_MS: u64 = 20_000;

/// The longest time without a saved sale, through a freeze. Sales must soon go on once it has ended.
async fn longest_stall(
    clients: &Clients,
    node: usize,
    fits: impl Fn(Request<'_>) -> bool + Send + 'static,
) -> Duration {
    let sales = async {
        let (node, began) = (clients.cluster.node(node), now());
        let (mut saved_at, mut longest) = (began, ms(0));
        while saved_at - began < ms(LONG_FREEZE_MS + 5000) {
            let sold = clients.sell(&node, &shop()).await.unwrap();
            longest = longest.max(now() - saved_at);
            assert!(longest < ms(LONG_FREEZE_MS + 3000), "the stall outlasts the freeze");
            match sold {
                Ok(_) => saved_at = now(),
                Err(_) => sleep(ms(50)).await,
            }
        }
        longest
    };
    futures::join!(freeze(clients, LONG_FREEZE_MS, fits), sales).1
}

#[test]
#[should_panic(expected = "the known stall")]
fn a_lane_sells_past_eight_frozen_slots_in_a_row() {
    let stalls = outcomes(three_nodes, async |clients| {
        let ((_, others), first) = (open_shop(&clients).await, OnceLock::new());
        let epoch = format!("/{}/", manifest(&clients.cluster).await.epoch);
        let is_in_the_run = move |request: Request<'_>| {
            let slot = slot_of(request).filter(|_| request.key.contains(&epoch));
            slot.is_some_and(|slot| slot.wrapping_sub(*first.get_or_init(|| slot)) < 8)
        };
        longest_stall(&clients, others[0], is_in_the_run).await
    });
    assert!(stalls.iter().all(|stall| *stall < ms(8000)), "the known stall: {stalls:?}");
}

#[test]
#[should_panic(expected = "the known stall")]
fn a_lane_is_taken_while_its_manifest_is_frozen() {
    let stalls = outcomes(three_nodes, async |clients| {
        let ((old, others), key) = (open_shop(&clients).await, Manifest::key(Lane::FIRST));
        clients.cluster.kill(old);
        longest_stall(&clients, others[0], move |request| request.key == key).await
    });
    assert!(stalls.iter().all(|stall| *stall < ms(8000)), "the known stall: {stalls:?}");
}

#[test]
fn runs_of_frozen_slots_cost_little() {
    script(three_nodes, async |clients| {
        keeps_its_lane(&clients, 900, freeze(&clients, 10_000, is_a_frozen_slot)).await;
    });
}

#[test]
fn an_idle_lane_outlasts_a_frozen_next_slot() {
    script(three_nodes, async |clients| {
        open_shop(&clients).await;
        let (epoch, next) = (manifest(&clients.cluster).await.epoch, OnceLock::new());
        let is_next = move |request: Request<'_>| {
            let is_slot =
                request.key.rsplit_once('/').unwrap_or_default().0.ends_with(&epoch.to_string());
            is_slot && next.get_or_init(|| request.key.to_owned()) == request.key
        };
        freeze(&clients, 10_000, is_next).await;
        sell(&clients, 0).await;
        assert_eq!(manifest(&clients.cluster).await.epoch, epoch);
    });
}

#[test]
fn a_lane_sells_while_its_manifest_is_frozen_and_compacts_afterwards() {
    script(
        || brisk(3),
        async |clients| {
            let (cluster, key) = (&clients.cluster, Manifest::key(Lane::FIRST));
            let fault = async {
                // The first write may have landed, unknown to its sender.
                let first = dice::pick(&[Fate::Lost, Fate::ReplyLost, Fate::Late(ms(9000))]);
                let fate =
                    move |_: &_, before| Some(if before == 0 { first.clone() } else { Fate::Lost });
                let trap = Trap::new(cluster, move |r| r.kind == Kind::Put && r.key == key, fate);
                sleep(ms(25_000)).await;
                let floor = manifest(cluster).await.floor;
                trap.release().await;
                sleep(ms(10_000)).await;
                assert!(manifest(cluster).await.floor.slot > floor.slot);
            };
            keeps_its_lane(&clients, 500, fault).await;
            verify(cluster).await;
        },
    );
}

#[test]
fn segments_that_hang_do_not_hold_up_those_of_other_shards() {
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
        let trap = Trap::hold(cluster, |request| touches_a_segment(Kind::Put, request));
        let (node, tills) = (cluster.node(others[0]), (0..60).map(|n| format!("till-{n}")));
        let mut shards = BTreeSet::new();
        let sales =
            tills.map(|name| name.parse::<fencepost_core::VolumeName>().unwrap()).map(|name| {
                shards.insert(name.shard());
                let (clients, node) = (&clients, &node);
                async move { clients.sell(node, &name).await }
            });
        futures::future::join_all(Vec::from_iter(sales)).await;
        trap.sprung().await;
        sleep(ms(1000)).await;
        let folder = |key: &String| key.split('/').nth(1).map(str::to_owned);
        assert!(BTreeSet::from_iter(trap.keys().iter().map(folder)).len() >= shards.len());
        trap.release().await;
    });
}

#[test]
fn a_segment_whose_key_hangs_is_stored_under_another_and_leaves_nothing_behind() {
    script(
        || brisk(3),
        async |clients| {
            let (cluster, first) = (&clients.cluster, OnceLock::new());
            open_shop(&clients).await;
            let floor = manifest(cluster).await.floor;
            let trap = Trap::hold(cluster, move |request| {
                touches_a_segment(Kind::Put, request)
                    && first.get_or_init(|| request.key.to_owned()) == request.key
            });
            sell(&clients, 0).await;
            let key = trap.sprung().await;
            sleep(ms(2000)).await;
            assert!(manifest(cluster).await.floor.slot > floor.slot);
            trap.release().await;
            sleep(ms(1000)).await;
            assert_eq!(cluster.store.read(&key), None);
            verify(cluster).await;
        },
    );
}
