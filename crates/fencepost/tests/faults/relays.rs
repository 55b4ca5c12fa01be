//! So many nodes follow a busy volume that one passes its commits on to the others.

use std::collections::BTreeMap;

use fencepost_check::Span;
use fencepost_cluster::{Cluster, Disk, Options};

use crate::rig::{ANSWER_TIME_MAX, Rig, options};
use crate::waiting::eventually;

/// One more than a sequencer serves by itself.
const NODES: usize = 11;
const KILLS_MAX: usize = 3;

/// The lines of all nodes' logs that have `event` and name this node as the relay.
fn mentions(cluster: &Cluster, event: &str, relay: usize) -> usize {
    let address = format!("{}\"", cluster.node(relay).advertised());
    let logs = String::from_iter(cluster.nodes().iter().map(|node| node.process().log()));
    logs.lines().filter(|line| line.contains(event) && line.ends_with(&address)).count()
}

/// How many volumes other nodes now follow through this one, by the last line on each in their logs.
pub fn served(cluster: &Cluster, relay: usize) -> usize {
    let address = format!("{}\"", cluster.node(relay).advertised());
    let of_node = |log: String| {
        let since_start = log.rsplit(" serving ").next().unwrap();
        let is_change = |line: &&str| line.contains(" a relay ") || line.contains(" directly ");
        let last_lines: BTreeMap<_, _> = (since_start.lines().filter(is_change))
            .map(|line| (line.split(' ').find(|word| word.starts_with("volume=")), line))
            .collect();
        last_lines.values().filter(|line| line.contains("took") && line.ends_with(&address)).count()
    };
    cluster.nodes().iter().map(|node| of_node(node.process().log())).sum()
}

/// Enough nodes for relays to form, with the logs that show them.
pub fn logging_relays() -> Options {
    let mut options = Options { nodes: NODES, ..options() };
    options
        .node_env
        .push(("FENCEPOST_LOG".into(), "fencepost_engine::replicas::relay=debug".into()));
    options
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_relay_costs_its_followers_no_error_and_no_commit() {
    let mut rig = Rig::on(Cluster::start(logging_relays()).await.unwrap(), 2).await;
    let mut kills = Vec::new();
    // Followers also leave a relay that works, and all may do so just before it is killed.
    loop {
        let served = |node: &usize| served(&rig.cluster, *node);
        eventually("relays form", async || (0..NODES).any(|node| served(&node) > 0)).await;
        let victim = (0..NODES).max_by_key(served).unwrap();
        let (span, has_lost_followers) = kill_and_restart(&mut rig, victim).await;
        kills.push((victim, span));
        if has_lost_followers {
            break;
        }
        assert!(kills.len() < KILLS_MAX, "no follower gave up a killed relay");
    }

    let (calls, _cluster) = rig.finish().await;
    for (victim, span) in kills {
        let healthy = calls.overlapping(&span).except(victim);
        healthy.assert_none_failed();
        healthy.single_commits().assert_within(ANSWER_TIME_MAX);
    }
}

/// Gives the time that it took, and whether any follower had to give the relay up.
async fn kill_and_restart(rig: &mut Rig, victim: usize) -> (Span, bool) {
    let given_up = |rig: &Rig| mentions(&rig.cluster, "left a relay", victim);
    let (before, began) = (given_up(rig), rig.now());
    rig.cluster.kill(victim);
    eventually("all have left the relay", async || served(&rig.cluster, victim) == 0).await;
    let has_lost_followers = given_up(rig) > before;
    rig.serve(&rig.others(victim)).await;
    rig.cluster.restart(victim, Disk::Empty).await.unwrap();
    rig.all_serve().await;
    (began..rig.now(), has_lost_followers)
}
