//! Carries out the planner's decisions, on the node that runs the first lane.

mod stored;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use fencepost_core::{Lane, Shard};
use fencepost_sequencer::{Hub, LaneLoad, Plan};
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};

use crate::lanes::{Lanes, Running};
use crate::transport::{Call, FromLane, Order, Testimony, ToLane, call};
use crate::{env::Env, lateness::Threads, links::Routes};
use stored::StoredPlanner;

const OPEN_PATIENCE: Duration = Duration::from_secs(3);
/// Nodes get this long, for each of them, to link to new lanes before shards start to move.
const LINK_TIME_PER_NODE: Duration = Duration::from_millis(1);
/// A move that is not done after this long has failed, and the planner looks again.
const MOVE_PATIENCE: Duration = Duration::from_secs(10);
const MOVE_POLL_GAP: Duration = Duration::from_millis(50);
/// After a change, loads are measured this many times before they are believed again.
const SETTLE_GAPS: u32 = 2;
/// A node that cannot be dialled, as behind NAT or a firewall, is left out of plans for this long.
const LEFT_OUT_FOR: Duration = Duration::from_secs(60);

pub async fn run(env: Arc<Env>, lanes: Arc<Lanes>, routes: Arc<Routes>) {
    let tuning = &env.config.tuning;
    let measure =
        |env: Arc<Env>, on| async move { env.lateness.measure(on, env.ticks, &env.detector).await };
    env.host.detach(measure(env.clone(), Threads::Pool));
    env.host.spawn_on_loop(Box::pin(measure(env.clone(), Threads::Loop)));
    let mut planner = StoredPlanner::default();
    let mut unreachable = BTreeMap::<String, Instant>::new();
    loop {
        sleep(tuning.plan_gap).await;
        let first = lanes.running().into_iter().find(|running| running.lane == Lane::FIRST);
        let Some(first) = first else {
            planner = StoredPlanner::default();
            continue;
        };
        planner.sync(&env).await;
        let Some(loads) = loads(&routes) else { continue };
        let mut hubs = first.candidates();
        unreachable.retain(|_, since| since.elapsed() < LEFT_OUT_FOR);
        hubs.retain(|hub| !unreachable.contains_key(&hub.address));
        let Some(plan) = planner.look(&env, &loads, &hubs) else { continue };
        log(&plan, &loads, &hubs);
        if !join(carry_out(first, &routes, &loads, plan), planner.sync(&env)).await.0 {
            let nodes = Vec::from_iter(hubs.into_iter().map(|hub| hub.address));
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
        sleep(tuning.plan_gap * (SETTLE_GAPS - 1)).await;
    }
}

/// Tells what a plan was made from, lane by lane.
fn log(plan: &Plan, loads: &[LaneLoad], hubs: &[Hub]) {
    let each = |of: &dyn Fn(&LaneLoad) -> f64| Vec::from_iter(loads.iter().map(|l| of(l) as u64));
    let hub = |lane: &LaneLoad| hubs.iter().find(|hub| hub.address == lane.node);
    tracing::info!(
        commits_per_s = ?each(&|lane| lane.load.commits_per_s),
        offered_percent = ?each(&|lane| lane.load.shortfall() * 100.0),
        late_trips_percent = ?each(&|lane| lane.load.late_trips_share * 100.0),
        late_percent = ?each(&|lane| hub(lane).map_or(0.0, |hub| hub.late_share * 100.0)),
        "the lanes will change"
    );
    tracing::debug!(?plan, "planned");
}

async fn answers(env: &Env, node: &str) -> bool {
    let ask = call::<Testimony>(&*env.network, node, Call::Testify(Lane::FIRST));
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
async fn carry_out(first: Arc<Running>, routes: &Routes, loads: &[LaneLoad], plan: Plan) -> bool {
    let env = first.env.clone();
    let order = |lane, order| routes.link_of(lane).inspect(|link| link.send(ToLane::Order(order)));
    match plan {
        Plan::HandOver(homes) => {
            if join_all(homes.values().map(|node| answers(&env, node))).await.contains(&false) {
                return false;
            }
            drop(first);
            homes.into_iter().for_each(|(lane, node)| drop(order(lane, Order::HandOver(node))));
            sleep(env.config.tuning.plan_gap).await;
        }
        Plan::Move { open, moves } => {
            if !open_lanes(first, &open).await {
                return false;
            }
            let mut homes = BTreeMap::from_iter(open);
            homes.extend(loads.iter().map(|lane| (lane.lane, lane.node.clone())));
            for (giver, transfers) in &moves {
                let homes = transfers.iter().map(|(_, to)| (*to, homes[to].clone())).collect();
                order(*giver, Order::Give { moves: transfers.clone(), homes });
            }
            let has_arrived = |(shard, to): &(Shard, Lane)| {
                routes.link_now(*shard).is_some_and(|link| link.lane == *to)
            };
            let began = Instant::now();
            while began.elapsed() < MOVE_PATIENCE && !moves.values().flatten().all(has_arrived) {
                sleep(MOVE_POLL_GAP).await;
            }
        }
    }
    true
}

/// Starts lanes, and gives all nodes the time to link to them. Tells whether all have started.
async fn open_lanes(first: Arc<Running>, lanes: &[(Lane, String)]) -> bool {
    let open = async |(lane, node): &(Lane, String)| {
        timeout(OPEN_PATIENCE, call(&*first.env.network, node, Call::Open(*lane))).await
            == Ok(Some(true))
    };
    if join_all(lanes.iter().map(open)).await.contains(&false) {
        return false;
    }
    if !lanes.is_empty() {
        let nodes = first.with(|core| {
            core.roster.broadcast(&FromLane::Opened(lanes.to_vec()));
            core.roster.len()
        });
        // A new lane is silent for a lease in any case.
        sleep((LINK_TIME_PER_NODE * nodes as u32).max(fencepost_sequencer::LEASE)).await;
    }
    true
}
