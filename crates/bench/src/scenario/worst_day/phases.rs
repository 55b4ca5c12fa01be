//! The figures of each phase of the worst day, with the hot shops apart.

use std::ops::Range;

use anyhow::Result;

use crate::Report;
use crate::clock::{self, Micros};
use crate::latencies::{Latencies, NEVER};
use crate::load::{Load, Run, Sample};
use crate::rig::{Rig, ZONES};
use crate::traffic::Heat;

/// The groups of processes whose cores are reported.
const GROUPS: [&str; 3] = ["nodes", "generator", "store"];

#[derive(Default)]
pub struct Phases(Vec<Start>);

/// When a phase began, and what had been used until then.
struct Start {
    name: &'static str,
    time: Micros,
    store_reads: u64,
    cpu_seconds: [f64; GROUPS.len()],
}

impl Phases {
    pub async fn begin(&mut self, name: &'static str, rig: &Rig, load: &Load) -> Result<()> {
        eprintln!("phase: {name}");
        let store_reads = rig.counts().await?.reads;
        let cpu_seconds = GROUPS.map(|group| load.cpu_seconds(group));
        self.0.push(Start { name, time: clock::now(), store_reads, cpu_seconds });
        Ok(())
    }

    /// A sale belongs to the phase in which it was due. The last phase only ends the one before.
    pub fn report(&self, run: &Run, lost_zone: usize, report: &mut Report) {
        let is_healthy = |sale: &&Sample| usize::from(sale.node) % ZONES != lost_zone;
        for (start, end) in self.0.iter().zip(&self.0[1..]) {
            let (name, due) = (start.name, start.time..end.time);
            let seconds = clock::seconds(end.time - start.time);
            report.figure(format!("{name}_s"), seconds);
            report_waits(name, sales(run, &due, |_| true), report);
            let hot = || sales(run, &due, |heat| heat != Heat::Ordinary);
            report_waits(&format!("{name}_hot"), hot(), report);
            report_steps(&format!("{name}_hot"), hot(), report);
            let ordinary = sales(run, &due, |heat| heat == Heat::Ordinary);
            report_waits(&format!("{name}_ordinary"), ordinary, report);
            if name == "cut" {
                report_waits("cut_healthy", sales(run, &due, |_| true).filter(is_healthy), report);
            }
            let reads = (end.store_reads - start.store_reads) as f64;
            report.figure(format!("{name}_store_reads_per_s"), reads / seconds);
            for (place, group) in GROUPS.iter().enumerate() {
                let used = end.cpu_seconds[place] - start.cpu_seconds[place];
                report.figure(format!("{name}_{group}_cores"), used / seconds);
            }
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
fn report_waits<'a>(name: &str, sales: impl Iterator<Item = &'a Sample>, report: &mut Report) {
    let waits = Vec::from_iter(sales.map(|sale| sale.wait));
    let longest = waits.iter().filter(|wait| **wait != NEVER).max();
    let longest_ms = longest.map_or(f64::NAN, |wait| 1000.0 * clock::seconds(*wait));
    let waits = Latencies::from_iter(waits);
    report.figure(format!("{name}_p50_ms"), waits.ms(0.5));
    report.figure(format!("{name}_p99_ms"), waits.ms(0.99));
    report.figure(format!("{name}_longest_ms"), longest_ms);
    report.put(format!("{name}_failed"), waits.never());
}

/// A saved sale's mean time in the queue for a till, then up to its last request, and in that.
fn report_steps<'a>(name: &str, sales: impl Iterator<Item = &'a Sample>, report: &mut Report) {
    let saved = Vec::from_iter(sales.filter(|sale| sale.wait != NEVER));
    let mean_ms = |time: fn(&Sample) -> Micros| {
        1000.0 * clock::seconds(saved.iter().copied().map(time).sum()) / saved.len() as f64
    };
    let (till, commit) = (mean_ms(|sale| sale.sent[0].into()), mean_ms(|sale| sale.sent[1].into()));
    report.figure(format!("{name}_queue_ms"), till);
    report.figure(format!("{name}_statements_ms"), commit - till);
    report.figure(format!("{name}_commit_ms"), mean_ms(|sale| sale.at_till) - commit);
}
