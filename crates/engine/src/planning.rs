//! Carries out the planner's decisions, on the node that runs the first lane.

use std::{sync::Arc, time::Duration};

use fencepost_core::{Lane, Shard};
use fencepost_sequencer::{LaneLoad, Plan, Planner};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::transport::{Call, Order, ToLane, call};
use crate::{config::Env, lanes::Lanes, links::Routes};

const OPEN_PATIENCE: Duration = Duration::from_secs(3);
/// After a change, loads are measured this many times before they are believed again.
const SETTLE_GAPS: u32 = 2;

pub async fn run(env: Arc<Env>, lanes: Arc<Lanes>, routes: Arc<Routes>) {
    let tuning = &env.config.tuning;
    let mut planner = Planner::new(tuning.lane_aim).with_lanes_min(env.config.lanes_min);
    loop {
        sleep(tuning.plan_gap).await;
        if let Some(first) = lanes.running().into_iter().find(|running| running.lane == Lane::FIRST)
            && let Some(loads) = loads(&routes)
            && let Some(plan) = planner.look(&loads, &first.candidates())
        {
            tracing::debug!(?plan, "planned");
            carry_out(&env, &routes, plan).await;
            sleep(tuning.plan_gap * SETTLE_GAPS).await;
        }
    }
}

/// Every lane's load, unless a shard is on its way somewhere.
fn loads(routes: &Routes) -> Option<Vec<LaneLoad>> {
    let load = |lane| {
        let report = routes.link_of(lane)?.report();
        let shards = report.load.shards.clone();
        let is_current = shards.iter().map(|(shard, _)| shard).eq(&report.serving);
        is_current.then(|| LaneLoad {
            lane,
            node: report.sequencer.clone(),
            shards,
            commits_per_s: report.load.commits_per_s,
            is_strained: report.load.is_strained,
        })
    };
    let loads: Vec<_> = routes.lanes().into_iter().map(load).collect::<Option<_>>()?;
    (loads.iter().map(|lane| lane.shards.len()).sum::<usize>() == Shard::COUNT).then_some(loads)
}

async fn carry_out(env: &Env, routes: &Routes, plan: Plan) {
    let order = |lane, order| routes.link_of(lane).inspect(|link| link.send(ToLane::Order(order)));
    match plan {
        Plan::HandOver(lane, node) => drop(order(lane, Order::HandOver(node))),
        Plan::Move { open, moves } => {
            let open_one = |(lane, node): (Lane, String)| async move {
                timeout(OPEN_PATIENCE, call(env, &node, Call::Open(lane))).await == Ok(Some(true))
            };
            if join_all(open.into_iter().map(open_one)).await.into_iter().all(|opened| opened) {
                moves.into_iter().for_each(|(lane, shards)| drop(order(lane, Order::Give(shards))));
            }
        }
    }
}
