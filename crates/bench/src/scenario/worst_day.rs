//! A chain's worst day: a push of prices, the return of all subscribers, and a lost zone, in turn.

use std::ops::Range;

use anyhow::{Result, ensure};
use fencepost_cluster::{Fault, FaultKind, Link};
use futures::future::try_join_all;

use super::failover::busiest;
use super::stampede::bring_subscribers_back;
use crate::clock::{self, Micros};
use crate::latencies::{Latencies, NEVER};
use crate::load::{Load, Run, Sample, Shape};
use crate::rig::{Needs, Rig, ZONES};
use crate::traffic::Heat;
use crate::{Options, Report};

/// The nodes' caches in memory hold this share of the shops, all together.
const CACHED_SHARE: f64 = 0.75;
/// A small run's caches are no smaller than this, and so hold more.
const CACHE_MIB_MIN: f64 = 64.0;
/// The phase of the cut begins this early, so that it has the sales that the cut finds under way.
const CUT_LEAD_S: f64 = 1.0;
/// Whether two nodes share a zone, as their metrics say it.
const PEER_ZONES: [&str; 2] = ["same", "other"];

/// Each phase's name, with the time at which it began and the bucket's reads until then.
#[derive(Default)]
struct Phases(Vec<(&'static str, Micros, u64)>);

pub async fn run(options: &Options, report: &mut Report) -> Result<Run> {
    let nodes = usize::from(options.own.nodes);
    ensure!(nodes >= ZONES, "worst-day needs a node in each of {ZONES} zones: raise --nodes");
    let needs = Needs { proxies: true, ..Needs::default() };
    let mut rig = Rig::own(&with_small_caches(options), needs).await?;
    let shape = Shape::usual(&rig);
    let mut load = Load::start(&mut rig, shape).await?;
    let (stores, mut phases) = (load.stores().expect("it has real stores"), Phases::default());

    let (before, began) = (peer_bytes(&rig).await?, clock::now());
    phases.begin("usual", &rig).await?;
    load.watch(&rig, options.seconds).await;
    let (after, seconds) = (peer_bytes(&rig).await?, clock::seconds(clock::now() - began));
    for (place, zone) in PEER_ZONES.iter().enumerate() {
        let mib = (after[place] - before[place]) / f64::from(1 << 20);
        report.figure(format!("usual_{zone}_zone_mib_per_s"), mib / seconds);
    }

    phases.begin("push", &rig).await?;
    let pushes = load.watch_while(&rig, stores.push_prices(&rig)).await?;

    phases.begin("away", &rig).await?;
    load.subscribers.leave().await;
    load.watch(&rig, options.knobs.behind).await;

    phases.begin("return", &rig).await?;
    let missed = load.subscribers.owed(Micros::MAX);
    let caught_up = bring_subscribers_back(&mut load, &rig).await;

    let lost = busiest(&mut rig).await?.0 % ZONES;
    phases.begin("cut", &rig).await?;
    load.watch(&rig, CUT_LEAD_S).await;
    cut_off(&mut rig, lost).await?;
    load.watch(&rig, options.knobs.cut_for).await;

    phases.begin("heal", &rig).await?;
    rig.cluster_mut().links().heal();
    rig.cluster_mut().control().heal().await?;
    load.watch_while(&rig, rig.cluster().expect("it is its own").wait_for_all()).await?;
    stores.recall_tills();
    load.watch(&rig, options.seconds).await;

    phases.begin("audit", &rig).await?;
    let run = load.finish(&rig).await?;
    report.mib("stores_mib", run.volumes.iter().map(|(volume, _)| volume.bytes()).sum());
    report.put("interactive", options.is_interactive());
    report.put("price_updates_failed", pushes.never());
    report.percentiles("price_update", &pushes);
    report.put("missed_events", missed);
    report.put("subscribers_caught_up", caught_up);
    phases.report(&run, lost, report);
    Ok(run)
}

/// The bytes that nodes have exchanged so far, by [`PEER_ZONES`].
async fn peer_bytes(rig: &Rig) -> Result<[f64; 2]> {
    let series = PEER_ZONES.map(|zone| format!("fencepost_peer_bytes_total{{zone=\"{zone}\"}}"));
    let of_nodes = try_join_all(rig.urls.iter().map(|url| rig.http.metrics(url, &series))).await?;
    Ok([0, 1].map(|place| of_nodes.iter().map(|values| values[place]).sum()))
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

impl Phases {
    async fn begin(&mut self, name: &'static str, rig: &Rig) -> Result<()> {
        eprintln!("phase: {name}");
        let reads = rig.counts().await?.reads;
        self.0.push((name, clock::now(), reads));
        Ok(())
    }

    /// A sale belongs to the phase in which it was due. The last phase only ends the one before.
    fn report(&self, run: &Run, lost_zone: usize, report: &mut Report) {
        let is_healthy = |sale: &Sample| usize::from(sale.node) % ZONES != lost_zone;
        for ((name, began, reads), (_, ended, reads_after)) in self.0.iter().zip(&self.0[1..]) {
            let (due, seconds) = (*began..*ended, clock::seconds(ended - began));
            report.figure(format!("{name}_s"), seconds);
            report_sales(name, sales(run, &due, |_| true), report);
            let hot: Latencies =
                sales(run, &due, |heat| heat != Heat::Ordinary).map(|sale| sale.wait).collect();
            report.figure(format!("{name}_hot_p99_ms"), hot.ms(0.99));
            if *name == "cut" {
                let healthy = sales(run, &due, |_| true).filter(|sale| is_healthy(sale));
                report_sales("cut_healthy", healthy, report);
            }
            let reads_per_s = (reads_after - reads) as f64 / seconds;
            report.figure(format!("{name}_store_reads_per_s"), reads_per_s);
        }
    }
}

fn sales<'a>(
    run: &'a Run,
    due: &'a Range<Micros>,
    takes: fn(Heat) -> bool,
) -> impl Iterator<Item = &'a Sample> {
    let volumes = run.volumes.iter().filter(move |(volume, _)| takes(volume.heat));
    volumes.flat_map(|(_, sales)| sales).filter(|sale| due.contains(&sale.due))
}

/// The longest wait is that of a sale that did not fail.
fn report_sales<'a>(name: &str, sales: impl Iterator<Item = &'a Sample>, report: &mut Report) {
    let waits = Vec::from_iter(sales.map(|sale| sale.wait));
    let longest = waits.iter().filter(|wait| **wait != NEVER).max();
    let longest_ms = longest.map_or(f64::NAN, |wait| 1000.0 * clock::seconds(*wait));
    let waits = Latencies::from_iter(waits);
    report.figure(format!("{name}_p99_ms"), waits.ms(0.99));
    report.figure(format!("{name}_longest_ms"), longest_ms);
    report.put(format!("{name}_failed"), waits.never());
}
