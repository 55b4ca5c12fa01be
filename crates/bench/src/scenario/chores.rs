//! A price update, an index build, a report and more, on volumes and then on local files.

use anyhow::Result;

use crate::clock::{self, Micros};
use crate::latencies::Latencies;
use crate::load::{Load, Run, Shape};
use crate::rig::Rig;
use crate::stores::Shift;
use crate::{Options, Report};

pub async fn run(options: &Options, report: &mut Report) -> Result<Run> {
    let mut rig = Rig::any(options).await?;
    let shape = Shape::usual(&rig);
    let mut load = Load::start(&mut rig, shape).await?;
    let stores = load.stores().expect("this scenario has real stores");
    let shift = load.watch_while(&rig, stores.chores(&rig)).await?;
    let mut run = load.finish(&rig).await?;

    eprintln!("the same on local files");
    let (volume, samples) = &run.volumes[0];
    let (local, local_sales) = stores.local_chores(&rig, volume).await?;
    let sales: Vec<_> = samples.iter().map(|sample| (sample.due, sample.wait)).collect();
    figures("", &shift, &sales, report);
    figures("local_", &local, &local_sales, report);
    run.measured.checks.verdict.absorb("the chores", shift.check(&local));
    Ok(run)
}

/// `sales` has when each of the busy store's sales was due, and its wait.
fn figures(place: &str, shift: &Shift, sales: &[(Micros, Micros)], report: &mut Report) {
    report.figure(format!("{place}one_sale_p50_ms"), shift.visits.ms(0.5));
    report.figure(format!("{place}one_sale_worst_ms"), shift.visits.ms(1.0));
    for chore in &shift.chores {
        let (name, took_s) = (chore.name, clock::seconds(chore.span.end - chore.span.start));
        let took_s = if chore.answer.is_some() { took_s } else { f64::INFINITY };
        report.figure(format!("{place}{name}_s"), took_s);
        let beside = sales.iter().filter(|(due, _)| chore.began_calm && chore.span.contains(due));
        let waits: Latencies = beside.map(|(_, wait)| *wait).collect();
        report.figure(format!("{place}{name}_sales_p99_ms"), waits.ms(0.99));
        report.figure(format!("{place}{name}_sales_worst_ms"), waits.ms(1.0));
    }
}
