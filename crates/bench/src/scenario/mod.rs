//! One module for each kind of measurement.

mod chores;
mod failover;
mod history;
mod idle;
mod large_shop;
mod late;
mod lose_log;
mod many_shops;
mod overload;
mod restart;
mod stampede;
mod stores;
mod thin;
mod transfer;
mod worst_day;

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use fencepost_cluster::Link;

use crate::clock::{Micros, SECOND};
use crate::latencies::Latencies;
use crate::load::{Load, Run, Sample, Shape};
use crate::rig::{Needs, Rig};
use crate::traffic::{Census, Placement};
use crate::{Options, Report, Scenario};
use failover::Failure;

/// Runs the benchmark. Progress goes to standard error.
pub async fn run(options: &Options) -> Result<Report> {
    let mut report = Report::default();
    let name = options.scenario.to_possible_value().expect("every scenario has a name");
    report.put("scenario", name.get_name());
    if options.has_stores() {
        crate::stores::extension(options)?;
        ensure!(!options.traffic.http, "--http is not for real stores: give --sql-over-http");
    }
    ensure!(options.has_stores() || !options.stores.flat_out, "--flat-out is for real stores");
    ensure!(options.has_stores() || !options.stores.at_home, "--at-home is for real stores");
    let may_interact = options.has_stores() && options.sends_sql();
    ensure!(
        may_interact || !options.is_interactive(),
        "--interactive is for real stores with --sql-over-http"
    );
    ensure!(options.is_interactive() || !options.stores.deferred, "--deferred needs --interactive");
    if let Some(path) = &options.running.save {
        let mergeable = [Scenario::Steady, Scenario::Stores, Scenario::Overload, Scenario::Stalled];
        ensure!(
            mergeable.contains(&options.scenario),
            "--save is for steady, stores, overload and stalled"
        );
        std::fs::File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
    }
    let run = match options.scenario {
        Scenario::Steady => steady(options, false).await?,
        Scenario::Stores => stores::run(options, &mut report).await?,
        Scenario::Chores => chores::run(options, &mut report).await?,
        Scenario::Late => late::run(options, &mut report).await?,
        Scenario::Restart => restart::run(options, &mut report).await?,
        Scenario::Stalled => steady(options, true).await?,
        Scenario::Contended => contended(options, &mut report).await?,
        Scenario::Overload => overload::run(options, &mut report).await?,
        Scenario::Thin => thin::run(options, &mut report).await?,
        Scenario::Kill => failover::run(options, Failure::Kill, &mut report).await?,
        Scenario::Freeze => failover::run(options, Failure::Freeze, &mut report).await?,
        Scenario::Cut => failover::run(options, Failure::Cut, &mut report).await?,
        Scenario::Stop => failover::run(options, Failure::Stop, &mut report).await?,
        Scenario::LoseLog => lose_log::run(options, &mut report).await?,
        Scenario::Stampede => stampede::run(options, &mut report).await?,
        Scenario::WorstDay => worst_day::run(options, &mut report).await?,
        Scenario::Idle => idle::run(options, &mut report).await?,
        Scenario::History => return history::run(options, &mut report).await.map(|()| report),
        Scenario::ManyShops => return many_shops::run(options, &mut report).await.map(|()| report),
        Scenario::LargeShop => return large_shop::run(options, &mut report).await.map(|()| report),
        Scenario::Transfer => return transfer::run(options, &mut report).await.map(|()| report),
    };
    run.measured.report(&mut report);
    Ok(report)
}

async fn steady(options: &Options, stalling: bool) -> Result<Run> {
    let mut rig = Rig::any(options).await?;
    let shape = Shape { stalling, ..Shape::usual(&rig) };
    Load::start(&mut rig, shape).await?.complete(&rig).await
}

/// One contended volume. Its writers' nodes carry no lanes, and one more node does.
async fn contended(options: &Options, report: &mut Report) -> Result<Run> {
    let (edges, round_trip_ms) = (usize::from(options.own.nodes), options.round_trip_ms());
    let needs = Needs { sequencers: Some(1), edges, proxies: round_trip_ms > 0.0 };
    let mut rig = Rig::own(options, needs).await?;
    if needs.proxies {
        let one_way = Duration::from_secs_f64(round_trip_ms / 2000.0);
        rig.cluster_mut().links().all(Link::Delay(one_way));
    }
    report.put("round_trip_ms", round_trip_ms);
    let shape = Shape {
        census: Census { hot: 1, others: 0, ..options.census() },
        placement: Placement { writers: 1..edges + 1, subscribers: 1..edges + 1 },
        ..Shape::usual(&rig)
    };
    Load::start(&mut rig, shape).await?.complete(&rig).await
}

/// The waits of the sales that were due in each second of a span of time.
fn waits_by_second<'a>(
    samples: impl Iterator<Item = &'a Sample>,
    span: &Range<Micros>,
) -> Vec<Latencies> {
    let mut seconds = vec![Latencies::default(); (span.end - span.start).div_ceil(SECOND) as usize];
    for sample in samples.filter(|sample| span.contains(&sample.due)) {
        seconds[((sample.due - span.start) / SECOND) as usize].add(sample.wait);
    }
    seconds
}

/// After how many seconds no p99 is above `usual_ms_max`. It is infinite if the last one is, or
/// if the usual was no healthy state to return to.
fn recovery_s(seconds: &[Latencies], usual_ms_max: f64) -> f64 {
    let slow = seconds.iter().rposition(|second| second.ms(0.99) > usual_ms_max);
    let recovery_s = slow.map_or(0, |last| last + 1);
    if recovery_s < seconds.len() && usual_ms_max.is_finite() {
        recovery_s as f64
    } else {
        f64::INFINITY
    }
}

impl Run {
    fn samples(&self) -> impl Iterator<Item = &Sample> {
        self.volumes.iter().flat_map(|(_, samples)| samples)
    }

    /// The waits in each second of the timed part, from the one that holds `time`.
    fn seconds_from(&self, time: Micros) -> Vec<Latencies> {
        let first = time - (time - self.timed.start) % SECOND;
        waits_by_second(self.samples(), &(first..self.timed.end))
    }

    /// The waits of the sales that were due in a span of time.
    fn waits(&self, due: Range<Micros>) -> Latencies {
        self.samples()
            .filter(|sample| due.contains(&sample.due))
            .map(|sample| sample.wait)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_ends_with_the_last_slow_second() {
        let seconds = [900, 100, 900, 100, 100].map(|wait| Latencies::from_iter([wait]));
        assert_eq!(recovery_s(&seconds, 0.5), 3.0);
        assert_eq!(recovery_s(&seconds[..3], 0.5), f64::INFINITY);
        assert_eq!(recovery_s(&seconds, f64::INFINITY), f64::INFINITY);
    }
}
