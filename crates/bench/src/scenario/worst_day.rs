//! A chain's worst day: a push of prices, the return of all subscribers, and a lost zone, in turn.

mod phases;

use anyhow::{Result, ensure};
use fencepost_cluster::{Fault, FaultKind, Link};
use futures::future::try_join_all;

use super::failover::busiest;
use super::stampede::bring_subscribers_back;
use crate::clock::{self, Micros};
use crate::load::{Load, Run, Shape};
use crate::rig::{Needs, Rig, ZONES};
use crate::{Options, Report};
use phases::Phases;

/// The nodes' caches in memory hold this share of the shops, all together.
const CACHED_SHARE: f64 = 0.75;
/// A small run's caches are no smaller than this, and so hold more.
const CACHE_MIB_MIN: f64 = 64.0;
/// The phase of the cut begins this early, so that it has the sales that the cut finds under way.
const CUT_LEAD_S: f64 = 1.0;
/// Whether two nodes share a zone, as their metrics say it.
const PEER_ZONES: [&str; 2] = ["same", "other"];
/// What concurrent transactions wait for, as the metrics say it.
const NEEDS: [&str; 4] = ["gate", "locks", "order", "ids"];

pub async fn run(options: &Options, report: &mut Report) -> Result<Run> {
    let nodes = usize::from(options.own.nodes);
    ensure!(nodes >= ZONES, "worst-day needs a node in each of {ZONES} zones: raise --nodes");
    let needs = Needs { proxies: true, ..Needs::default() };
    let mut rig = Rig::own(&with_small_caches(options), needs).await?;
    let shape = Shape::usual(&rig);
    let mut load = Load::start(&mut rig, shape).await?;
    let (stores, mut phases) = (load.stores().expect("it has real stores"), Phases::default());

    let (before, began) = (totals(&rig).await?, clock::now());
    phases.begin("usual", &rig, &load).await?;
    load.watch(&rig, options.seconds).await;
    let (after, seconds) = (totals(&rig).await?, clock::seconds(clock::now() - began));
    for ((name, before), (_, after)) in before.into_iter().zip(after) {
        report.figure(format!("usual_{name}"), (after - before) / seconds);
    }

    phases.begin("push", &rig, &load).await?;
    let pushes = load.watch_while(&rig, stores.push_prices(&rig)).await?;

    phases.begin("away", &rig, &load).await?;
    load.subscribers.leave().await;
    load.watch(&rig, options.knobs.behind).await;

    phases.begin("return", &rig, &load).await?;
    let missed = load.subscribers.owed(Micros::MAX);
    let caught_up = bring_subscribers_back(&mut load, &rig).await;

    let lost = busiest(&mut rig).await?.0 % ZONES;
    phases.begin("cut", &rig, &load).await?;
    load.watch(&rig, CUT_LEAD_S).await;
    cut_off(&mut rig, lost).await?;
    load.watch(&rig, options.knobs.cut_for).await;

    phases.begin("heal", &rig, &load).await?;
    rig.cluster_mut().links().heal();
    rig.cluster_mut().control().heal().await?;
    load.watch_while(&rig, rig.cluster().expect("it is its own").wait_for_all()).await?;
    stores.recall_tills();
    load.watch(&rig, options.seconds).await;

    phases.begin("audit", &rig, &load).await?;
    let run = load.finish(&rig).await?;
    report.mib("stores_mib", run.volumes.iter().map(|(volume, _)| volume.bytes()).sum());
    report.put("interactive", options.is_interactive());
    report.put("deferred", options.stores.deferred);
    report.put("price_updates_failed", pushes.never());
    report.percentiles("price_update", &pushes);
    report.put("missed_events", missed);
    report.put("subscribers_caught_up", caught_up);
    phases.report(&run, lost, report);
    Ok(run)
}

/// What all nodes have counted so far, each under the name of its rate.
async fn totals(rig: &Rig) -> Result<Vec<(String, f64)>> {
    let traffic = PEER_ZONES.map(|zone| {
        let series = format!("fencepost_peer_bytes_total{{zone=\"{zone}\"}}");
        (format!("{zone}_zone_mib_per_s"), series, f64::from(1 << 20))
    });
    let waits = NEEDS.map(|need| {
        let series = format!("fencepost_sql_wait_seconds_sum{{for=\"{need}\"}}");
        (format!("waiting_for_{need}"), series, 1.0)
    });
    let figures = [traffic.as_slice(), &waits].concat();
    let series = Vec::from_iter(figures.iter().map(|(_, series, _)| series.clone()));
    let of_nodes = try_join_all(rig.urls.iter().map(|url| rig.http.metrics(url, &series))).await?;
    let total = |place: usize| of_nodes.iter().map(|values| values[place]).sum::<f64>();
    let totals = figures.into_iter().enumerate();
    Ok(totals.map(|(place, (name, _, unit))| (name, total(place) / unit)).collect())
}

/// Leaves a size that `--node-arg` gives alone.
fn with_small_caches(options: &Options) -> Options {
    let (mut options, census) = (options.clone(), options.census());
    if !options.own.node_arg.iter().any(|arg| arg.starts_with("--cache-size")) {
        let [hot_mib, _, median_mib] = options.stores_mib();
        let all_mib = census.hot as f64 * hot_mib + census.others as f64 * median_mib;
        let each_mib = (CACHED_SHARE * all_mib / f64::from(options.own.nodes)).max(CACHE_MIB_MIN);
        options.own.node_arg.push(format!("--cache-size={each_mib:.0}MiB"));
    }
    options
}

/// The zone's nodes still reach each other, and their clients still reach them.
async fn cut_off(rig: &mut Rig, zone: usize) -> Result<()> {
    let (inside, outside): (Vec<_>, Vec<_>) =
        (0..rig.urls.len()).partition(|node| node % ZONES == zone);
    eprintln!("nodes {inside:?} are cut off");
    let (cluster, mut hangs) = (rig.cluster_mut(), Vec::new());
    for node in inside {
        outside.iter().for_each(|other| cluster.links().between(node, *other, Link::BlackHole));
        hangs.push(Fault::new(FaultKind::Hang).client(cluster.node(node).name()));
    }
    cluster.control().set_faults(&hangs).await
}
