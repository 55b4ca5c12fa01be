//! The busiest sequencer fails under load, again and again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use fencepost_cluster::{Disk, Fault, FaultKind, Link};
use fencepost_core::Shard;

use crate::clock::{self, Micros, SECOND};
use crate::latencies::{Latencies, NEVER};
use crate::load::{Load, Run, Sample, Shape};
use crate::rig::{Needs, Rig};
use crate::{Options, Report};

/// How long each failure lasts.
const FAILED_S: f64 = 6.0;
/// The time before each. That before the first gives the usual latency.
const HEALTHY_S: f64 = 8.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    Kill,
    Freeze,
    Cut,
    Stop,
}

struct Trial {
    node: usize,
    /// The shards of each lane that it carried.
    lanes: Vec<Vec<Shard>>,
    during: Range<Micros>,
}

pub async fn run(options: &Options, failure: Failure, report: &mut Report) -> Result<Run> {
    let needs = Needs { proxies: failure == Failure::Cut, ..Needs::default() };
    let mut rig = Rig::own(options, needs).await?;
    let shape = Shape::usual(&rig);
    let mut load = Load::start(&mut rig, shape).await?;
    let mut trials = Vec::new();
    for number in 1..=options.knobs.trials {
        load.watch(&rig, HEALTHY_S).await;
        let (node, lanes) = busiest(&mut rig).await?;
        eprintln!("trial {number}: node {node} fails, with {} lanes", lanes.len());
        let began = clock::now();
        failure.begin(&mut rig, node).await?;
        load.watch(&rig, FAILED_S).await;
        trials.push(Trial { node, lanes, during: began..clock::now() });
        failure.end(&mut rig, node).await?;
    }
    load.watch(&rig, HEALTHY_S).await;
    let run = load.finish(&rig).await?;

    let pauses: Vec<_> = trials.iter().map(|trial| trial.pause(&run)).collect();
    report.put(
        "pauses_ms",
        pauses.iter().map(|pause| (*pause != NEVER).then_some(pause / 1000)).collect::<Vec<_>>(),
    );
    let pauses = Latencies::from_iter(pauses);
    report.figure("pause_median_ms", pauses.ms(0.5));
    report.figure("pause_worst_ms", pauses.ms(1.0));
    let usual = run.waits(run.timed.start..trials[0].during.start - SECOND);
    let mut waits = BTreeMap::from([("usual_commit", usual)]);
    trials.iter().for_each(|trial| trial.sort_waits(&run, &mut waits));
    waits.iter().for_each(|(kind, waits)| report.percentiles(kind, waits));
    Ok(run)
}

/// The node whose lanes have the most commits, and the shards of each.
pub async fn busiest(rig: &mut Rig) -> Result<(usize, Vec<Vec<Shard>>)> {
    let lanes = rig.lanes().await?;
    let addresses = rig.cluster_mut().nodes().iter().map(|node| node.advertised().to_string());
    let carried = addresses.map(|address| -> Vec<_> {
        lanes.iter().filter(|lane| lane.sequencer.ends_with(&address)).collect()
    });
    let (node, lanes) = (carried.enumerate())
        .filter(|(_, lanes)| lanes.iter().any(|lane| !lane.shard_numbers.is_empty()))
        .max_by_key(|(_, lanes)| lanes.iter().map(|lane| lane.commits_per_s as u64).sum::<u64>())
        .context("the status names no node that carries a shard")?;
    Ok((node, lanes.iter().map(|lane| lane.shard_numbers.clone()).collect()))
}

impl Failure {
    async fn begin(self, rig: &mut Rig, node: usize) -> Result<()> {
        let cluster = rig.cluster_mut();
        let process = cluster.node(node).process();
        match self {
            Self::Kill => cluster.kill(node),
            Self::Freeze => process.pause(),
            // It is given until the end of the trial to exit.
            Self::Stop => drop(process.terminate(Duration::ZERO).await),
            Self::Cut => {
                let hang = Fault::new(FaultKind::Hang).client(cluster.node(node).name());
                cluster.links().around(node, Link::BlackHole);
                cluster.control().set_faults(&[hang]).await?;
            }
        }
        Ok(())
    }

    async fn end(self, rig: &mut Rig, node: usize) -> Result<()> {
        let cluster = rig.cluster_mut();
        match self {
            Self::Kill | Self::Stop => cluster.restart(node, Disk::Old).await?,
            Self::Freeze => cluster.node(node).process().resume(),
            Self::Cut => {
                cluster.links().heal();
                cluster.control().heal().await?;
            }
        }
        Ok(())
    }
}

impl Trial {
    /// The longest gap that began during the failure, in any of the node's lanes.
    fn pause(&self, run: &Run) -> Micros {
        let pause = |shards: &Vec<Shard>| {
            let volumes =
                run.volumes.iter().filter(|(volume, _)| shards.contains(&volume.name.shard()));
            let times = volumes.flat_map(|(_, samples)| samples).filter_map(Sample::acknowledged);
            longest_gap(
                times.filter(|time| *time > self.during.start - SECOND).collect(),
                &self.during,
            )
        };
        self.lanes.iter().filter(|shards| !shards.is_empty()).map(pause).max().unwrap_or(NEVER)
    }

    /// Sorts the sales that were due during the failure by how it touched them.
    fn sort_waits(&self, run: &Run, waits: &mut BTreeMap<&str, Latencies>) {
        let shards = self.lanes.concat();
        for (volume, samples) in &run.volumes {
            let carried = shards.contains(&volume.name.shard());
            for sample in samples.iter().filter(|sample| self.during.contains(&sample.due)) {
                let kind = match (carried, usize::from(sample.node) == self.node) {
                    (_, true) => "its_writers_commit",
                    (true, false) => "its_volumes_commit",
                    (false, false) => "other_volumes_commit",
                };
                waits.entry(kind).or_default().add(sample.wait);
            }
        }
    }
}

fn longest_gap(mut times: Vec<Micros>, during: &Range<Micros>) -> Micros {
    times.sort_unstable();
    if times.last().is_none_or(|last| *last < during.end) {
        return NEVER;
    }
    let first = times[0].saturating_sub(during.start);
    let gaps = times.windows(2).filter(|pair| pair[1] > during.start && pair[0] < during.end);
    gaps.map(|pair| pair[1] - pair[0]).fold(first, Micros::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_the_longest_gap_that_meets_the_failure() {
        assert_eq!(longest_gap(vec![0, 90, 95, 140, 150, 210, 900], &(100..200)), 60);
        assert_eq!(longest_gap(vec![95, 400], &(100..200)), 305);
        assert_eq!(longest_gap(vec![180, 210], &(100..200)), 80);
        assert_eq!(longest_gap(vec![95, 105], &(100..200)), NEVER);
    }
}
