//! `verify` beside running nodes.

use std::{cell::Cell, rc::Rc, sync::Arc};

use fencepost_bucket::Store;
use fencepost_core::{Error, Lane, Result, VolumeName};
use fencepost_log::{Manifest, Report};
use fencepost_sim::world::{Fate, Kind, Process, Request, ms};
use fencepost_sim::{Clients, Cluster, Setup, script};
use futures::future::{join, join_all, join3};
use tokio::time::{sleep, timeout};

use crate::stage::*;

/// The number of the process that verifies.
const CHECKER: usize = 77;

async fn check(cluster: &Cluster) -> Result<Report> {
    let process = Process::new(CHECKER);
    fencepost_log::verify(&Store::new(cluster.store.bucket(&process), Arc::new(process))).await
}

fn reads_a_slot(request: Request<'_>) -> bool {
    let is_slot = request.key.starts_with("lanes/00/") && request.key.matches('/').count() == 3;
    request.kind == Kind::Get && is_slot
}

/// Holds the checker's requests of one sort back while the shop sells and its lane compacts.
async fn check_overtaken(clients: &Rc<Clients>, fits: fn(Request<'_>) -> bool) {
    let cluster = &clients.cluster;
    open_shop(clients).await;
    let saved = sell(clients, 0).await;
    let trap = Trap::hold(cluster, move |request| request.node == CHECKER && fits(request));
    let (report, ()) = join(check(cluster), async {
        let key = trap.sprung().await;
        sell_until(clients, 0, "it is deleted", || cluster.store.read(&key).is_none()).await;
        sleep(ms(3000)).await;
        trap.release().await;
    })
    .await;
    assert!(report.unwrap().heads[&shop()].lsn >= saved);
}

#[test]
fn commits_whose_slots_are_compacted_under_verify_are_in_its_report() {
    // With the usual merges, so that only slots go.
    let setup = || {
        Setup::nodes(3).configured(|_, config| {
            fencepost_sim::compact_briskly(config);
            config.tuning.history = Default::default();
        })
    };
    script(setup, async |clients| check_overtaken(&clients, reads_a_slot).await);
}

#[test]
fn a_segment_that_is_merged_under_verify_is_no_damage() {
    let reads_a_segment = |request: Request<'_>| touches_a_segment(Kind::Get, request);
    script(|| brisk(3), async move |clients| check_overtaken(&clients, reads_a_segment).await);
}

#[test]
fn verify_finishes_and_is_right_while_shards_and_lanes_move() {
    script(
        || brisk(3),
        async |clients| {
            let cluster = &clients.cluster;
            open_shop(&clients).await;
            let shops = [1, 2, 3, 4].map(|n| format!("shop-{n}").parse::<VolumeName>().unwrap());
            let is_over = Cell::new(false);
            let changes = async {
                for lanes in [2, 4] {
                    set_min_lanes(cluster, lanes).await;
                    let newest =
                        async || Manifest::load(&cluster.operator(), Lane(lanes - 1)).await;
                    while newest().await.unwrap().held().next().is_none() {
                        sleep(ms(100)).await;
                    }
                }
                cluster.kill(sequencer(cluster).await);
                sleep(ms(3000)).await;
                is_over.set(true);
            };
            let sales = shops.iter().map(async |shop| {
                while !is_over.get() {
                    drop(clients.sell(&cluster.any_node().await, shop).await);
                    sleep(ms(100)).await;
                }
            });
            let checks = async {
                while !is_over.get() {
                    let saved = shops.each_ref().map(|shop| (shop, clients.acknowledged(shop)));
                    let heads = check(cluster).await.unwrap().heads;
                    for (shop, saved) in saved {
                        assert!(heads.get(shop).copied().unwrap_or_default().lsn >= saved);
                    }
                }
            };
            join3(changes, join_all(sales), checks).await;
        },
    );
}

#[test]
fn verify_does_not_chase_a_log_that_grows_as_fast_as_it_is_read() {
    script(three_nodes, async |clients| {
        let cluster = &clients.cluster;
        open_shop(&clients).await;
        let is_far = |request: Request<'_>| request.node == CHECKER && reads_a_slot(request);
        let _far = Trap::new(cluster, is_far, |_, _| Some(Fate::Late(ms(1500))));
        let (saved, is_over) = (sell(&clients, 0).await, Cell::new(false));
        let sales = (0..40).map(async |n| {
            let own = format!("shop-{n}").parse().unwrap();
            while !is_over.get() {
                clients.sell(&cluster.node(0), &own).await.unwrap().unwrap();
                sleep(ms(n)).await;
            }
        });
        let (report, _) = join(
            async {
                sleep(ms(1000)).await;
                let report = timeout(ms(40_000), check(cluster)).await;
                is_over.set(true);
                report
            },
            join_all(sales),
        )
        .await;
        assert!(report.expect("it ends").unwrap().heads[&shop()].lsn >= saved);
    });
}

#[test]
fn verify_names_what_a_busy_lane_has_left_over() {
    script(
        || brisk(3),
        async |clients| {
            let cluster = &clients.cluster;
            open_shop(&clients).await;
            let stray = "lanes/00/00000009-0000000000000001/";
            cluster.store.tamper(&format!("{stray}000000000000"), Some("left over".into()));
            let trap =
                Trap::hold(cluster, |request| request.node == CHECKER && reads_a_slot(request));
            let (verdict, ()) = join(check(cluster), async {
                trap.sprung().await;
                sell(&clients, 0).await;
                sleep(ms(3000)).await;
                trap.release().await;
            })
            .await;
            let is_named =
                matches!(&verdict, Err(Error::Damaged { reason, .. }) if reason.contains(stray));
            assert!(is_named, "{verdict:?}");
        },
    );
}
