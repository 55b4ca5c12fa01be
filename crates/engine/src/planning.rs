//! Carries out the planner's decisions, on the node that runs the first lane.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use fencepost_core::{Lane, Shard};
use fencepost_sequencer::{Aims, LaneLoad, Plan, Planner};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::transport::{Call, Order, ToLane, call};
use crate::{config::Env, lanes::Lanes, links::Routes};

const OPEN_PATIENCE: Duration = Duration::from_secs(3);
/// After a change, loads are measured this many times before they are believed again.
const SETTLE_GAPS: u32 = 2;
/// A node that cannot be dialled, as behind NAT or a firewall, is left out of plans for this long.
const LEFT_OUT_FOR: Duration = Duration::from_secs(60);

pub async fn run(env: Arc<Env>, lanes: Arc<Lanes>, routes: Arc<Routes>) {
    let tuning = &env.config.tuning;
    let aims = Aims {
        lane_rate: tuning.lane_aim,
        lanes_min: env.config.lanes_min,
        shrink_delay: tuning.shrink_delay,
    };
    let mut planner = Planner::default();
    let mut unreachable = BTreeMap::<String, Instant>::new();
    loop {
        sleep(tuning.plan_gap).await;
        let first = lanes.running().into_iter().find(|running| running.lane == Lane::FIRST);
        let Some((mut nodes, loads)) = first.map(|first| first.candidates()).zip(loads(&routes))
        else {
            continue;
        };
        unreachable.retain(|_, since| since.elapsed() < LEFT_OUT_FOR);
        nodes.retain(|node| !unreachable.contains_key(node));
        let Some(plan) = planner.look(env.host.uptime(), aims, &loads, &nodes) else { continue };
        tracing::debug!(?plan, "planned");
        if !carry_out(&env, &routes, plan).await {
            // All are tried, or it would take one failed plan for each of them.
            let answers = join_all(nodes.iter().map(|node| answers(&env, node))).await;
            for (node, _) in nodes.into_iter().zip(answers).filter(|(_, answers)| !answers) {
                tracing::warn!(
                    node,
                    "a node cannot be dialled, and is given no lane; check its --advertise, or \
                     start it with --no-lanes"
                );
                unreachable.insert(node, Instant::now());
            }
        }
        sleep(tuning.plan_gap * SETTLE_GAPS).await;
    }
}

async fn answers(env: &Env, node: &str) -> bool {
    let ask = call::<Option<String>>(env, node, Call::Hears(Lane::FIRST));
    node == env.config.address || matches!(timeout(OPEN_PATIENCE, ask).await, Ok(Some(_)))
}

/// Every lane's load, unless a shard is on its way somewhere.
fn loads(routes: &Routes) -> Option<Vec<LaneLoad>> {
    let load = |lane| {
        let report = routes.link_of(lane)?.report();
        let is_current = report.load.shards.iter().map(|(shard, _)| shard).eq(&report.serving);
        let (node, members) = (report.sequencer.clone(), report.members);
        is_current.then(|| LaneLoad { lane, node, members, load: report.load.clone() })
    };
    let loads: Vec<_> = routes.lanes().into_iter().map(load).collect::<Option<_>>()?;
    (loads.iter().map(|lane| lane.load.shards.len()).sum::<usize>() == Shard::COUNT)
        .then_some(loads)
}

/// Tells whether the nodes that the plan needs have answered.
async fn carry_out(env: &Env, routes: &Routes, plan: Plan) -> bool {
    let order = |lane, order| routes.link_of(lane).inspect(|link| link.send(ToLane::Order(order)));
    match plan {
        Plan::HandOver(_, node) if !answers(env, &node).await => return false,
        Plan::HandOver(lane, node) => drop(order(lane, Order::HandOver(node))),
        Plan::Move { open, moves } => {
            let open_one = |(lane, node): (Lane, String)| async move {
                timeout(OPEN_PATIENCE, call(env, &node, Call::Open(lane))).await == Ok(Some(true))
            };
            if join_all(open.into_iter().map(open_one)).await.contains(&false) {
                return false;
            }
            moves.into_iter().for_each(|(lane, shards)| drop(order(lane, Order::Give(shards))));
        }
    }
    true
}
