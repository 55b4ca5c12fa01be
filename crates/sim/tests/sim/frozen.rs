//! Some keys of the store hang, for every node. The lane goes on selling where it is.

use std::{collections::BTreeSet, sync::OnceLock};

use fencepost_core::Lane;
use fencepost_log::Manifest;
use fencepost_sim::world::{Fate, Kind, Request, dice, ms};
use fencepost_sim::{Clients, script};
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

/// Three slots in every four.
fn is_a_frozen_slot(request: Request<'_>) -> bool {
    let name = request.key.strip_prefix("lanes/").and_then(|key| key.split('/').nth(2));
    name.and_then(|name| name.parse().ok()).is_some_and(|slot: u64| !slot.is_multiple_of(4))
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
