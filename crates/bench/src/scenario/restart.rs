//! One node is killed under load, and starts again at once with its disk.

use std::ops::Range;

use anyhow::{Context, Result};
use fencepost_cluster::Disk;

use super::{recovery_s, waits_by_second};
use crate::clock::{self, Micros};
use crate::latencies::Latencies;
use crate::load::{Load, Run, Sample, Shape};
use crate::rig::{Needs, Rig};
use crate::{Options, Report};

/// The time before the first restart, which gives each node's usual latency.
const USUAL_S: f64 = 10.0;
/// The time after each. A client takes 14 s to bring all its volumes back to its node.
const AFTER_S: f64 = 20.0;
/// Tighter than after an overload, as one read from the store adds about a half to a sale.
const RECOVERED_FACTOR: f64 = 1.25;

struct Trial {
    node: usize,
    after: Range<Micros>,
    serving_s: f64,
    store_reads: u64,
}

pub async fn run(options: &Options, report: &mut Report) -> Result<Run> {
    let mut rig = Rig::own(options, Needs::default()).await?;
    let shape = Shape::usual(&rig);
    let mut load = Load::start(&mut rig, shape).await?;
    load.watch(&rig, USUAL_S).await;
    let mut trials = Vec::new();
    for number in 1..=options.knobs.trials {
        let node = without_lanes(&mut rig, number.into()).await?;
        eprintln!("trial {number}: node {node} restarts");
        let (before, began) = (rig.counts().await?, clock::now());
        rig.cluster_mut().restart(node, Disk::Old).await?;
        let serving_s = clock::seconds(clock::now() - began);
        load.watch(&rig, AFTER_S).await;
        let counts = rig.counts().await?.since(&before).by_client;
        let store_reads =
            counts.get(rig.cluster_mut().node(node).name()).map_or(0, |its| its.reads);
        trials.push(Trial {
            node,
            after: began..began + clock::micros(AFTER_S),
            serving_s,
            store_reads,
        });
    }
    let run = load.finish(&rig).await?;

    let (mut usual, mut restarted, mut recoveries) =
        (Latencies::default(), Latencies::default(), Vec::new());
    let before = run.timed.start..trials[0].after.start - clock::SECOND;
    for (number, Trial { node, after, .. }) in (1..).zip(&trials) {
        let its = || run.samples().filter(|sample| usize::from(sample.node) == *node);
        let is_usual = |sample: &&Sample| before.contains(&sample.due);
        let its_usual: Latencies = its().filter(is_usual).map(|sample| sample.wait).collect();
        let seconds = waits_by_second(its(), after);
        recoveries.push(recovery_s(&seconds, RECOVERED_FACTOR * its_usual.ms(0.99)));
        let p99s = seconds.iter().map(|second| second.ms(0.99));
        report.series(&format!("trial_{number}_each_second_p99_ms"), p99s);
        seconds.iter().for_each(|second| restarted.absorb(second));
        usual.absorb(&its_usual);
    }
    recoveries.sort_by(f64::total_cmp);
    report.figure("recovery_median_s", recoveries[recoveries.len() / 2]);
    report.figure("recovery_worst_s", recoveries[recoveries.len() - 1]);
    report
        .figure("serving_worst_s", trials.iter().map(|trial| trial.serving_s).fold(0.0, f64::max));
    report.percentiles("usual_commit", &usual);
    report.percentiles("its_writers_commit", &restarted);
    let reads: u64 = trials.iter().map(|trial| trial.store_reads).sum();
    report.figure("its_store_reads_per_commit", reads as f64 / restarted.count() as f64);
    Ok(run)
}

/// The next node from `first` on that carries no lane, as a takeover is another scenario.
async fn without_lanes(rig: &mut Rig, first: usize) -> Result<usize> {
    let (lanes, count) = (rig.lanes().await?, rig.urls.len());
    let mut nodes = (first..first + count).map(|node| node % count);
    let is_free = |node: &usize| {
        let address = rig.cluster_mut().node(*node).advertised().to_string();
        !lanes.iter().any(|lane| lane.sequencer.ends_with(&address))
    };
    nodes.find(is_free).context("every node carries a lane: give more --nodes")
}
