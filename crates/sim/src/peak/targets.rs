//! What each scenario must achieve.

use std::{fmt::Display, time::Duration};

use super::report::{Figures, Time};
use super::{Layout, Options, Report, Scenario};
use crate::world::ms;

/// A p99 counts as the usual one up to this factor.
const USUAL_FACTOR: f64 = 1.25;

#[derive(Default)]
struct Targets(Vec<(String, bool)>);

pub fn judge(options: &Options, report: &Report) -> Vec<(String, bool)> {
    let (mut targets, usual) = (Targets::default(), &report.usual);
    let during = report.during.as_ref().unwrap_or(usual);
    match options.scenario {
        Scenario::Steady => targets.steady(usual, options.layout),
        Scenario::Rush => {
            targets.at_most("sales that failed", during.all.failed(), 0);
            targets.within(
                "the worst second's p99",
                worst(report.seconds_in(during.span.clone()), 0.99),
                1000,
            );
        }
        Scenario::CutOff | Scenario::Partition | Scenario::PowerLoss => {
            let met_it = report.seconds_in(usual.span.end..during.span.end);
            targets.within("the longest sale on a healthy node", worst(met_it, 1.0), 2500);
            let reads = |phase: &Figures| phase.reads_per_s.round();
            targets.at_most("store reads a second", reads(during), 5.0 * reads(usual));
        }
        Scenario::Zone => {
            let met_it = report.seconds_in(usual.span.end..during.span.end);
            targets.within("the longest sale on a healthy node", worst(met_it, 1.0), 3000);
            let settled = report.seconds_in(during.span.start + ms(5000)..during.span.end);
            targets.within("the worst second's p99 from 5 s on", worst(settled, 0.99), 250);
            let reads = |phase: &Figures| phase.reads_per_s.round();
            targets.at_most("store reads a second", reads(during), 10.0 * reads(usual));
        }
        Scenario::Stampede => {
            targets.at_most("sales that failed", during.all.failed(), 0);
            targets.within("the longest sale", during.all.percentile(1.0), 10_000);
        }
        Scenario::FrozenStore => targets.within("p99 meanwhile", during.all.percentile(0.99), 500),
        Scenario::CappedHubs => {
            targets.at_least("% of all sales saved", during.all.percent_saved().floor(), 45.0);
            targets.at_least(
                "% saved on the slowest hot volume",
                during.slowest_hot_percent.floor(),
                45.0,
            );
            let since = report.seconds_in(during.span.start..Duration::MAX);
            targets.at_most("takeovers", since.map(|second| second.takeovers).sum(), 0);
        }
    }
    if let Some(after) = &report.after {
        // Otherwise a cluster that is always overloaded would seem to have recovered.
        targets.at_most("sales that failed before the fault", usual.all.failed(), 0);
        let limit = match options.scenario {
            // Caches are still filling, so this asks only that no backlog is left.
            Scenario::Stampede => ms(500),
            _ => usual.all.percentile(0.99).0.min(ms(10_000)).mul_f64(USUAL_FACTOR),
        };
        targets.at_most("p99 afterwards", after.all.percentile(0.99), Time(limit));
    }
    targets.0
}

/// The highest of some seconds' percentiles.
fn worst<'a>(seconds: impl Iterator<Item = &'a Figures>, share: f64) -> Time {
    Time(seconds.map(|second| second.all.percentile(share).0).max().unwrap_or_default())
}

impl Targets {
    fn steady(&mut self, usual: &Figures, layout: Layout) {
        let is_whole_peak = layout >= Layout::Large;
        let p99_ms = if is_whole_peak { 100 } else { 150 };
        self.at_most("sales that failed", usual.all.failed(), 0);
        self.within("p99 of ordinary volumes", usual.ordinary.percentile(0.99), p99_ms);
        self.within("p99 of hot volumes", usual.hot.percentile(0.99), p99_ms);
        if is_whole_peak {
            let Figures { sent, received, .. } = usual;
            self.within("p99 of contended volumes", usual.contended.percentile(0.99), 400);
            self.at_least("commits a write", usual.commits_a_write().floor(), 35.0);
            self.at_most("the busiest node's MB/s", (sent.0.max(received.0) / 1e6).ceil(), 35.0);
            self.at_most("its packets a second", sent.1.max(received.1).ceil(), 12_000.0);
        }
    }

    fn within(&mut self, what: &str, time: Time, limit_ms: u64) {
        self.at_most(what, time, Time(ms(limit_ms)));
    }

    fn at_most<T: PartialOrd + Display>(&mut self, what: &str, figure: T, limit: T) {
        self.0.push((format!("{what}: {figure} (at most {limit})"), figure <= limit));
    }

    fn at_least<T: PartialOrd + Display>(&mut self, what: &str, figure: T, limit: T) {
        self.0.push((format!("{what}: {figure} (at least {limit})"), figure >= limit));
    }
}
