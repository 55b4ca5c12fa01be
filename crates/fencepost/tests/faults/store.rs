//! The object store fails, for one node or for all.

use std::time::Duration;

use fencepost_bucket::server_of;
use fencepost_cluster::{Cluster, Fault, FaultKind, Options, StoreKind};
use fencepost_core::Lane;
use fencepost_log::Manifest;

use crate::record::Kind;
use crate::rig::{ANSWER_TIME_MAX, Rig, options};
use crate::waiting::eventually;

/// Long enough that a node which waits for the store answers too late.
const OUTAGE_SECONDS: f64 = 12.0;

async fn nothing_is_acknowledged_during(kind: FaultKind) {
    let rig = Rig::start().await;
    rig.cluster.control().set_faults(&[Fault::new(kind)]).await.unwrap();
    let down = rig.run_for(OUTAGE_SECONDS).await;
    let (calls, _cluster) = rig.finish().await;
    // A repeat may learn of a commit that was stored before.
    let commits = calls.inside(&down).only(|call| !matches!(call.kind, Kind::Read | Kind::Repost));
    assert!(commits.done().0.is_empty(), "acknowledged: {:?}", commits.done().0[0]);
    let posts = calls.only(|call| matches!(call.kind, Kind::Post | Kind::Repost));
    posts.overlapping(&down).assert_within(ANSWER_TIME_MAX);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_outage_acknowledges_nothing_and_answers_in_time() {
    nothing_is_acknowledged_during(FaultKind::Outage).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hang_acknowledges_nothing_and_answers_in_time() {
    nothing_is_acknowledged_during(FaultKind::Hang).await;
}

async fn a_sequencer_hands_its_lanes_on(kind: FaultKind) {
    let rig = Rig::start().await;
    let victim = rig.sequencer().await;
    let fault = Fault::new(kind).client(rig.cluster.node(victim).name());
    rig.cluster.control().set_faults(&[fault]).await.unwrap();
    let others = rig.others(victim);
    rig.serve(&others).await;
    eventually("its lanes move", async || !rig.sequencers(others[0]).await.contains(&victim)).await;
    rig.run_for(3.0).await;
    let (calls, _cluster) = rig.finish().await;
    calls.except(victim).assert_none_failed();
    calls.only(|call| call.kind == Kind::Post).assert_within(ANSWER_TIME_MAX);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sequencer_that_the_store_refuses_hands_its_lanes_on() {
    a_sequencer_hands_its_lanes_on(FaultKind::Outage).await;
}

/// Its puts land when the hang ends, long after its lanes have moved.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sequencer_whose_requests_hang_hands_its_lanes_on() {
    a_sequencer_hands_its_lanes_on(FaultKind::Hang).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sequencer_that_gets_no_replies_hands_its_lanes_on() {
    a_sequencer_hands_its_lanes_on(FaultKind::LoseReply).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flaky_store_costs_clients_no_error() {
    let rig = Rig::start().await;
    let late = FaultKind::LandLate { after_ms: 3000 };
    let kinds =
        [FaultKind::Outage, FaultKind::LoseReply, FaultKind::Conflict, FaultKind::SlowDown, late];
    let faults = kinds.map(|kind| Fault::new(kind).share(0.04));
    rig.cluster.control().set_faults(&faults).await.unwrap();
    rig.run_for(8.0).await;
    assert!(rig.cluster.control().stats().await.unwrap().faulted >= 20);
    let (calls, _cluster) = rig.finish().await;
    calls.assert_none_failed();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_store_is_killed_and_comes_back() {
    let cluster = Cluster::start(Options { store: StoreKind::Disk, ..options() }).await;
    let mut rig = Rig::on(cluster.unwrap(), 3).await;
    for seconds in [0.1, 3.0] {
        rig.cluster.store().processes()[0].kill();
        rig.run_for(seconds).await;
        rig.cluster.restart_store().await.unwrap();
        rig.all_serve().await;
    }
    rig.finish().await;
}

/// An eighth of all keys hang, for longer than any one call to the store waits.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_frozen_machine_of_the_store_fails_no_commit_and_deposes_nobody() {
    let cluster = Cluster::start(Options { store_processes: 8, ..options() }).await;
    let rig = Rig::on(cluster.unwrap(), 3).await;
    let (manifest, sequencer) = (Manifest::key(Lane::FIRST), rig.sequencer().await);
    let store = rig.cluster.store();
    let holder = server_of(&manifest, 8);
    store.processes()[holder].pause();
    let frozen = rig.run_for(OUTAGE_SECONDS).await;
    store.processes()[holder].resume();
    rig.all_serve().await;
    assert!(!rig.cluster.node(sequencer).process().log().contains("left the lane"));
    let (calls, _cluster) = rig.finish().await;
    let commits = calls.overlapping(&frozen).only(|call| call.kind == Kind::Alone);
    commits.assert_none_failed();
    commits.assert_within(Duration::from_secs(3));
}
