//! The chain's traffic on real stores, and how soon it is held after a cold start.

use anyhow::Result;

use crate::clock::{self, SECOND};
use crate::latencies::NEVER;
use crate::load::{Load, Run, Sample, Shape};
use crate::rig::Rig;
use crate::{Options, Report};

/// The rate is held, and the backlog gone, once no later sale waits longer than this.
const HELD_WAIT_MAX: clock::Micros = SECOND / 2;
/// The shops are level once no later second's p99 is over this.
const LEVEL_P99_MS: f64 = 200.0;

pub async fn run(options: &Options, report: &mut Report) -> Result<Run> {
    let mut rig = Rig::any(options).await?;
    let shape = Shape::usual(&rig);
    let load = Load::start(&mut rig, shape).await?;
    let stores = load.stores().filter(|_| options.takes_rows() && options.part().count == 1);
    let run = load.complete(&rig).await?;
    if let Some(stores) = stores {
        // The first store is a hot one.
        let rate = stores.store(0).rows_per_core_s(&rig.client(0)?).await?;
        report.figure("sales_to_rows_per_core_s", rate);
    }

    let volumes = || run.volumes.iter().map(|(volume, _)| volume);
    let sizes = || volumes().map(|volume| volume.bytes());
    report.put("round_trip_ms", options.round_trip_ms());
    report.put("tills", volumes().map(|volume| volume.writers.len()).sum::<usize>());
    report.mib("stores_mib", sizes().sum());
    report.mib("largest_store_mib", sizes().max().unwrap_or(0));
    if options.untimed_s() == 0.0 {
        let since_start = |time| match time {
            NEVER => f64::INFINITY,
            time => clock::seconds(time - run.timed.start),
        };
        let first = run.samples().filter_map(Sample::acknowledged).min();
        report.figure("first_sale_s", since_start(first.unwrap_or(NEVER)));
        let slow = run.samples().filter(|sample| sample.wait > HELD_WAIT_MAX);
        let held = slow.map(|sample| sample.due.saturating_add(sample.wait)).max();
        let held = held.or(first).filter(|held| *held < run.timed.end);
        report.figure("held_s", since_start(held.unwrap_or(NEVER)));
        let seconds = run.seconds_from(run.timed.start);
        report.figure("level_s", super::recovery_s(&seconds, LEVEL_P99_MS));
    }
    Ok(run)
}
