//! So many nodes follow a busy volume that one passes its commits on to the others.

use fencepost_cluster::{Cluster, Disk, Options};

use crate::rig::{ANSWER_TIME_MAX, Rig, options};
use crate::waiting::eventually;

/// One more than a sequencer serves by itself.
const NODES: usize = 11;

/// The lines of all nodes' logs that have `event` and name this node as the relay.
fn mentions(cluster: &Cluster, event: &str, relay: usize) -> usize {
    let address = format!("{}\"", cluster.node(relay).advertised());
    let logs = String::from_iter(cluster.nodes().iter().map(|node| node.process().log()));
    logs.lines().filter(|line| line.contains(event) && line.ends_with(&address)).count()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_relay_costs_its_followers_no_error_and_no_commit() {
    let mut options = Options { nodes: NODES, ..options() };
    options.node_env.push(("FENCEPOST_LOG".into(), "fencepost_engine::edge::relay=debug".into()));
    let mut rig = Rig::on(Cluster::start(options).await.unwrap(), 2).await;
    let left = |rig: &Rig, relay| mentions(&rig.cluster, "left a relay", relay);
    let served = |node: &usize| {
        mentions(&rig.cluster, "took a relay", *node).saturating_sub(left(&rig, *node))
    };
    eventually("relays form", async || (0..NODES).any(|node| served(&node) > 0)).await;

    let victim = (0..NODES).max_by_key(served).unwrap();
    let (left_before, began) = (left(&rig, victim), rig.now());
    rig.cluster.kill(victim);
    eventually("the relay is left", async || left(&rig, victim) > left_before).await;
    rig.serve(&rig.others(victim)).await;
    rig.cluster.restart(victim, Disk::Empty).await.unwrap();
    rig.all_serve().await;

    let span = began..rig.now();
    let (calls, _cluster) = rig.finish().await;
    let healthy = calls.overlapping(&span).except(victim);
    healthy.assert_none_failed();
    healthy.single_commits().assert_within(ANSWER_TIME_MAX);
}
