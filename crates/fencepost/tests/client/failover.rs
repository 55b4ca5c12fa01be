//! Unknown outcomes, and nodes that fail.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use fencepost::{Commit, Error, Follow, Options, VolumeName};
use fencepost_cluster::{Disk, Fault, FaultKind};
use futures::future::join_all;

use super::wire::{State, Wire};
use super::*;

on_both_stores!(a_timed_out_commit_that_landed_is_sent_again, sales_apply_once_while_nodes_fail);

async fn a_timed_out_commit_that_landed_is_sent_again(store: StoreKind) {
    let cluster = start(store, 2).await;
    let other = client(&cluster, 1);
    let mut head = bump(&other, "shop", 10).await;
    for writes_a_page in [true, false] {
        let wire = Wire::to(cluster.node(0)).await;
        let till = Client::new(&format!("{},{}", wire.url, cluster.node(1).url())).unwrap();
        till.head("shop").await.unwrap();
        let runs = AtomicU32::new(0);
        let sale = till.transact("shop", async |tx| {
            runs.fetch_add(1, Relaxed);
            tx.read(0).await?;
            if writes_a_page {
                add(tx, 0, -1).await?;
            }
            tx.note("sale");
            wire.set(State::Deaf);
            Ok::<_, Error>(())
        });
        let overwrite = async {
            until(async || other.head("shop").await.unwrap().lsn > head).await;
            bump(&other, "shop", 100).await
        };
        let (sale, overwritten) = patiently(async { tokio::join!(sale, overwrite) }).await;
        assert_eq!((sale.unwrap().lsn, runs.into_inner()), (head.next(), 1));
        head = overwritten;
    }
    assert_eq!((stock(&other, "shop").await, head), (209, Lsn(5)));
}

#[tokio::test]
async fn a_commit_that_never_arrived_conflicts_before_the_closure_runs_again() {
    let cluster = start(StoreKind::Memory, 2).await;
    let other = client(&cluster, 1);
    bump(&other, "shop", 10).await;
    let wire = Wire::to(cluster.node(0)).await;
    let till = Client::new(&format!("{},{}", wire.url, cluster.node(1).url())).unwrap();
    till.head("shop").await.unwrap();
    let first_run = AtomicBool::new(true);
    let sale = till.transact("shop", async |tx| {
        let left = add(tx, 0, -1).await;
        if first_run.swap(false, Relaxed) {
            wire.set(State::Frozen);
            bump(&other, "shop", 100).await;
        }
        left
    });
    let sale = patiently(sale).await.unwrap();
    assert_eq!((sale.value, sale.lsn, sale.attempts), (109, Lsn(3), 2));
}

#[tokio::test]
async fn a_sale_is_saved_although_its_node_was_lost_with_most_of_its_spares() {
    let cluster = start(StoreKind::Memory, 1).await;
    let wires = join_all((0..6).map(|_| Wire::to(cluster.node(0)))).await;
    let urls = Vec::from_iter(wires.iter().map(|wire| &*wire.url)).join(",");
    let options = Options { timeout: Duration::from_secs(12), ..Options::default() };
    let till = Client::with_options(&urls, options).unwrap();
    bump(&till, "shop", 10).await;
    let last_spare = 1 + ("shop".parse::<VolumeName>().unwrap().shard().index() + 4) % 5;
    (0..6).filter(|node| *node != last_spare).for_each(|node| wires[node].set(State::Frozen));
    assert_eq!(bump(&till, "shop", -1).await, Lsn(2));
}

#[tokio::test]
async fn a_feed_goes_on_although_its_node_was_lost_with_most_of_its_spares() {
    let cluster = start(StoreKind::Memory, 1).await;
    let wires = join_all((0..6).map(|_| Wire::to(cluster.node(0)))).await;
    let urls = Vec::from_iter(wires.iter().map(|wire| &*wire.url)).join(",");
    let options = Options { timeout: Duration::from_secs(12), ..Options::default() };
    let (till, reader) = (client(&cluster, 0), Client::with_options(&urls, options).unwrap());
    bump(&till, "shop", 10).await;
    let mut feed = reader.follow(Follow::new().volume("shop", None)).await.unwrap();
    let last_spare = 1 + ("shop".parse::<VolumeName>().unwrap().shard().index() + 4) % 5;
    (1..6).filter(|node| *node != last_spare).for_each(|node| wires[node].set(State::Frozen));
    wires[0].set(State::Cut);
    assert_eq!(bump(&till, "shop", -1).await, next(&mut feed).await.head.lsn);
}

#[tokio::test]
async fn a_refusal_after_an_unknown_outcome_is_still_unknown() {
    let cluster = start(StoreKind::Memory, 1).await;
    let direct = client(&cluster, 0);
    let wire = Wire::to(cluster.node(0)).await;
    let till = impatient(&wire.url);
    bump(&till, "shop", 10).await;
    let sale = till.transact("shop", async |tx| {
        let left = add(tx, 0, -1).await;
        wire.set(State::Deaf);
        left
    });
    let cut = async {
        until(async || stock(&direct, "shop").await == 9).await;
        wire.set(State::Cut);
    };
    let unknown = tokio::join!(sale, cut).0.unwrap_err();
    assert_eq!(unknown.code(), "outcome_unknown");

    // It survives being saved, and stays unknown for as long as no node answers.
    let saved = serde_json::to_string(unknown.unsettled().unwrap()).unwrap();
    let commit = || serde_json::from_str::<Commit>(&saved).unwrap();
    assert_eq!(till.settle(commit()).await.unwrap_err().code(), "outcome_unknown");
    let unsent = till.commit(Commit::new("shop", Lsn(2)).unwrap()).await.unwrap_err();
    assert_eq!(unsent.code(), "unavailable");
    bump(&direct, "shop", 100).await;
    assert_eq!(direct.settle(commit()).await.unwrap(), Lsn(2));
    assert_eq!(stock(&direct, "shop").await, 109);
}

#[tokio::test]
async fn a_commit_during_a_store_outage_settles_afterwards() {
    let cluster = start(StoreKind::Memory, 1).await;
    let (till, patient) = (impatient(&cluster.node(0).url()), client(&cluster, 0));
    let base = bump(&patient, "shop", 10).await;
    cluster.control().set_faults(&[Fault::new(FaultKind::Hang)]).await.unwrap();
    let failed =
        till.commit(Commit::new("shop", base).unwrap().write(1, filled(1))).await.unwrap_err();
    cluster.control().heal().await.unwrap();
    let saved = match failed.unsettled() {
        Some(commit) => patient.settle(commit.clone()).await.unwrap(),
        None => base,
    };
    assert_eq!(bump(&patient, "shop", 1).await, saved.next());
}

#[tokio::test]
async fn an_import_whose_answer_is_lost_finds_its_lsn() {
    let cluster = start(StoreKind::Memory, 1).await;
    let direct = client(&cluster, 0);
    let wire = Wire::to(cluster.node(0)).await;
    let importer = Client::new(&format!("{},{}", wire.url, cluster.node(0).url())).unwrap();
    let page = futures::stream::repeat_with(|| {
        wire.set(State::Deaf);
        std::io::Result::Ok(filled(5))
    });
    let import = importer.import("v", 2, tokio_util::io::StreamReader::new(page));
    let cut = async {
        until(async || direct.head("v").await.is_ok()).await;
        wire.set(State::Cut);
    };
    assert_eq!(tokio::join!(import, cut).0.unwrap(), Lsn(1));
}

#[tokio::test]
async fn an_import_whose_refusal_is_lost_conflicts_with_the_current_head() {
    let cluster = start(StoreKind::Memory, 1).await;
    let direct = client(&cluster, 0);
    let before = direct.latest("v").await.unwrap();
    bump(&direct, "v", 1).await;
    let head = bump(&direct, "v", 1).await;
    let wire = Wire::to(cluster.node(0)).await;
    let importer = Client::new(&format!("{},{}", wire.url, cluster.node(0).url())).unwrap();
    let page = futures::stream::repeat_with(|| {
        wire.set(State::Deaf);
        std::io::Result::Ok(filled(5))
    });
    let import = importer.import_on("v", before, 2, tokio_util::io::StreamReader::new(page));
    let cut = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        wire.set(State::Cut);
    };
    let refusal = tokio::join!(import, cut).0.unwrap_err();
    assert_eq!(refusal.kind(), &fencepost::ErrorKind::Conflict { head });
}

#[tokio::test]
async fn a_client_leaves_a_frozen_node_and_returns_to_it() {
    let cluster = start(StoreKind::Memory, 2).await;
    let (early, urls) = (client(&cluster, 0), cluster.urls());
    bump(&early, "shop", 1).await;
    cluster.node(0).process().pause();
    let late = client(&cluster, 0);
    tokio::join!(bump(&early, "shop", 1), bump(&late, "shop", 1));
    assert_eq!([early.node(), late.node()], [&urls[1], &urls[1]]);
    cluster.node(0).process().resume();
    until(async || early.node() == urls[0]).await;
    assert_eq!(stock(&early, "shop").await, 3);
}

#[tokio::test]
async fn a_session_that_has_gone_mute_is_replaced() {
    let cluster = start(StoreKind::Memory, 1).await;
    let wire = Wire::to(cluster.node(0)).await;
    // Shorter than a ping takes to fail, so only the unanswered call can tell.
    let options = fencepost::Options { timeout: Duration::from_secs(1), ..Default::default() };
    let till = Client::with_options(&wire.url, options).unwrap();
    until(async || till.latest("shop").await.is_ok()).await;
    let connections = wire.connections();
    wire.set(State::Deaf);
    assert_eq!(till.latest("shop").await.unwrap_err().code(), "unavailable");
    wire.set(State::Open);
    until(async || till.latest("shop").await.is_ok()).await;
    assert!(wire.connections() > connections);
}

#[tokio::test]
async fn a_wrong_address_is_named_without_waiting_for_the_timeout() {
    let cluster = start(StoreKind::Memory, 1).await;
    cluster.kill(0);
    let options = fencepost::Options { timeout: Duration::MAX, ..Default::default() };
    for url in [cluster.node(0).url(), cluster.store().endpoint().to_string()] {
        let client = Client::with_options(&url, options.clone()).unwrap();
        let error = patiently(client.commit(Commit::new("v", Lsn(0)).unwrap())).await.unwrap_err();
        assert!(error.code() == "unavailable" && error.to_string().contains(&url), "{error:?}");
    }
}

async fn sales_apply_once_while_nodes_fail(store: StoreKind) {
    let mut cluster = start(store, 3).await;
    let clients = [0, 1, 2].map(|node| client(&cluster, node));
    let mut feed = clients[0].follow(Follow::new().prefix("shop")).await.unwrap();
    let (done, sold) = (&AtomicBool::new(false), &AtomicU32::new(0));
    let tills = (0..24).map(async |till: usize| {
        let (shop, mut receipts) = (format!("shop-{}", till % 4), Vec::new());
        while !done.load(Relaxed) {
            let sell = async |tx: &mut Transaction| {
                Ok::<_, Error>((add(tx, 0, 1).await?, tx.id().to_string()))
            };
            let sale = clients[till % 3].transact(&shop, sell).await.unwrap();
            assert_eq!(sale.value.0, sale.lsn.0 as i64, "a sale was lost or applied twice");
            receipts.push((shop.clone(), sale.lsn, sale.value.1));
            sold.fetch_add(1, Relaxed);
        }
        receipts
    });
    let more_sales = async || {
        let goal = sold.load(Relaxed) + 100;
        until(async || sold.load(Relaxed) > goal).await;
    };
    let faults = async {
        for node in 0..3 {
            more_sales().await;
            cluster.kill(node);
            more_sales().await;
            cluster.restart(node, Disk::Empty).await.unwrap();
        }
        cluster.node(0).process().pause();
        tokio::time::sleep(Duration::from_secs(4)).await;
        more_sales().await;
        cluster.node(0).process().resume();
        cluster.node(1).process().terminate(PATIENCE).await.unwrap();
        more_sales().await;
        done.store(true, Relaxed);
    };
    let receipts = BTreeSet::from_iter(tokio::join!(join_all(tills), faults).0.concat());
    let mut followed = BTreeSet::new();
    for _ in 0..receipts.len() {
        let event = next(&mut feed).await;
        followed.insert((event.volume.to_string(), event.head.lsn, event.id));
    }
    assert_eq!(followed, receipts);
    let heads = clients[2].list("shop").await.unwrap();
    assert_eq!(
        heads.iter().map(|(_, head)| head.lsn.0).sum::<u64>(),
        u64::from(sold.load(Relaxed))
    );
}
