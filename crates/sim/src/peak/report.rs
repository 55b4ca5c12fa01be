//! The figures of a run, and how they are printed.

use std::{collections::BTreeMap, fmt, time::Duration};

use fencepost_bench::traffic::{Heat, Plan};

use super::layout::Machines;
use super::{Options, SHARD_MOVED, TAKEOVER, scenario::Phases, shops::Shops, targets};
use crate::world::{Way, trace::Counts};
use crate::{Meters, Receipt, Span, seconds};

/// What one run showed.
#[derive(Default)]
pub struct Report {
    pub(super) title: String,
    pub(super) usual: Figures,
    pub(super) during: Option<Figures>,
    pub(super) after: Option<Figures>,
    /// Each second's figures, with the phase that it is in.
    pub(super) timeline: Vec<(&'static str, Figures)>,
    pub(super) counts: Counts,
    /// Each target, with the figure that it was held against, and whether it was met.
    pub targets: Vec<(String, bool)>,
    /// The promises that were broken.
    pub violations: Vec<String>,
}

/// How long some sales took, in order. One that failed took for ever.
#[derive(Default)]
pub struct Times(Vec<Duration>);

impl Times {
    fn of<'a>(sales: impl Iterator<Item = &'a &'a Receipt>) -> Self {
        let mut times: Vec<_> = sales.map(|sale| sale.took()).collect();
        times.sort_unstable();
        Self(times)
    }

    pub fn percentile(&self, share: f64) -> Time {
        let place = (self.0.len().saturating_sub(1) as f64 * share).ceil() as usize;
        Time(self.0.get(place).copied().unwrap_or_default())
    }

    pub fn failed(&self) -> usize {
        self.0.len() - self.0.partition_point(|time| *time < Duration::MAX)
    }

    pub fn percent_saved(&self) -> f64 {
        100.0 - 100.0 * self.failed() as f64 / self.0.len().max(1) as f64
    }
}

/// Printed in milliseconds.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub struct Time(pub Duration);

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0 == Duration::MAX { f.pad("failed") } else { self.0.as_millis().fmt(f) }
    }
}

/// The sales that were due in a span, and what the machines did in it.
#[derive(Default)]
pub struct Figures {
    pub span: Span,
    pub all: Times,
    pub ordinary: Times,
    pub hot: Times,
    pub contended: Times,
    /// The lowest rate of saved sales on any hot or contended volume.
    pub slowest_hot_per_s: f64,
    /// The lowest share of its sales that any of those volumes saved.
    pub slowest_hot_percent: f64,
    pub saved_per_s: f64,
    pub lanes: usize,
    pub takeovers: u64,
    pub moves: u64,
    pub reads_per_s: f64,
    pub writes_per_s: f64,
    pub bytes_between_zones_per_s: f64,
    pub store_connections: u64,
    pub dials: u64,
    /// The busiest node's bytes and packets a second.
    pub sent: (f64, f64),
    pub received: (f64, f64),
    pub processor: f64,
}

impl Figures {
    fn new(span: &Span, sales: &[&Receipt], plan: &Plan, meters: &Meters) -> Self {
        let due = &sales[sales.partition_point(|sale| sale.span.0 < span.start)
            ..sales.partition_point(|sale| sale.span.0 < span.end)];
        let heat = |sale: &Receipt| plan.volumes[sale.shop].heat;
        let times = |wanted| Times::of(due.iter().filter(|sale| heat(sale) == wanted));
        let mut hot = BTreeMap::<usize, (f64, f64)>::new();
        for sale in due.iter().filter(|sale| heat(sale) != Heat::Ordinary) {
            let (count, saved) = hot.entry(sale.shop).or_default();
            (*count, *saved) = (*count + 1.0, *saved + f64::from(sale.is_saved));
        }
        let slowest = |of: &dyn Fn(&(f64, f64)) -> f64| hot.values().map(of).reduce(f64::min);
        let per_s = |what| meters.counted(what, span) as f64 / seconds(span);
        Self {
            span: span.clone(),
            all: Times::of(due.iter()),
            ordinary: times(Heat::Ordinary),
            hot: times(Heat::Hot),
            contended: times(Heat::Contended),
            slowest_hot_per_s: slowest(&|(_, saved)| saved / seconds(span)).unwrap_or(0.0),
            slowest_hot_percent: slowest(&|(count, saved)| 100.0 * saved / count).unwrap_or(0.0),
            saved_per_s: per_s("sale: saved"),
            lanes: meters.lanes(span),
            takeovers: meters.counted(TAKEOVER, span),
            moves: meters.counted(SHARD_MOVED, span),
            reads_per_s: per_s("servers: read"),
            writes_per_s: per_s("servers: write"),
            bytes_between_zones_per_s: per_s("network: byte between zones"),
            store_connections: meters.counted("servers: connection", span),
            dials: meters.counted("network: dial", span),
            sent: meters.busiest(span, Way::Out),
            received: meters.busiest(span, Way::In),
            processor: meters.busiest_processor(span),
        }
    }

    pub fn commits_a_write(&self) -> f64 {
        self.saved_per_s / self.writes_per_s
    }
}

impl Report {
    pub(super) fn new(options: &Options, shops: &Shops, meters: &Meters, phases: &Phases) -> Self {
        let (Phases { usual, during, after, failed }, receipts) = (phases, shops.receipts.borrow());
        let is_healthy = |sale: &&Receipt| sale.span.1 < usual.end || !failed.contains(&sale.node);
        let machines = Machines::of(options);
        let mut sales: Vec<_> = receipts.iter().filter(is_healthy).collect();
        sales.retain(|sale| !machines.is_starved(sale.node));
        sales.sort_unstable_by_key(|sale| sale.span.0);
        let figures = |span: &Span| Figures::new(span, &sales, &shops.plan, meters);
        let named =
            [("during", during.as_ref()), ("usual", Some(usual)), ("after", after.as_ref())];
        let row = |second: &Span| {
            let phase =
                named.iter().find(|(_, span)| span.is_some_and(|s| s.contains(&second.start)));
            (phase.map_or("", |(name, _)| *name), figures(second))
        };
        let seconds = meters.each_second();
        let Options { scenario, layout, seed, .. } = options;
        let mut report = Self {
            title: format!("{scenario:?} on the {layout:?} layout, seed {seed}").to_lowercase(),
            usual: figures(usual),
            during: during.as_ref().map(figures),
            after: after.as_ref().map(figures),
            timeline: seconds.iter().map(row).filter(|(_, row)| !row.all.0.is_empty()).collect(),
            counts: meters.counts(&(seconds[0].start..seconds[seconds.len() - 1].end)),
            ..Self::default()
        };
        report.targets = targets::judge(options, &report);
        report
    }

    pub(super) fn seconds_in(&self, span: Span) -> impl Iterator<Item = &Figures> {
        self.timeline.iter().map(|(_, row)| row).filter(move |row| span.contains(&row.span.start))
    }

    /// The targets that were missed.
    pub fn misses(&self) -> Vec<&str> {
        self.targets.iter().filter(|(_, is_met)| !is_met).map(|(what, _)| &what[..]).collect()
    }

    /// The share of the whole run's sales that failed.
    pub fn share_failed(&self) -> f64 {
        let sales = || self.timeline.iter().map(|(_, row)| &row.all);
        let all: usize = sales().map(|times| times.0.len()).sum();
        sales().map(Times::failed).sum::<usize>() as f64 / all as f64
    }

    /// How many lanes that had commits were taken without a hand-over, in the whole run.
    pub fn takeovers(&self) -> u64 {
        self.counts.get(TAKEOVER).copied().unwrap_or(0)
    }
}

type Column = (&'static str, fn(&Figures) -> String);

const TIMELINE: [Column; 18] = [
    ("time", |row| row.span.start.as_secs().to_string()),
    ("due", |row| row.all.0.len().to_string()),
    ("saved", |row| format!("{:.0}", row.saved_per_s)),
    ("failed", |row| row.all.failed().to_string()),
    ("p99", |row| row.ordinary.percentile(0.99).to_string()),
    ("hot", |row| row.hot.percentile(0.99).to_string()),
    ("cont.", |row| row.contended.percentile(0.99).to_string()),
    ("lanes", |row| row.lanes.to_string()),
    ("taken", |row| row.takeovers.to_string()),
    ("moves", |row| row.moves.to_string()),
    ("MB/s", |row| format!("{:.1}", row.sent.0 / 1e6)),
    ("pkt/s", |row| format!("{:.0}", row.sent.1)),
    ("in/s", |row| format!("{:.0}", row.received.1)),
    ("CPU %", |row| format!("{:.0}", row.processor * 100.0)),
    ("reads", |row| format!("{:.0}", row.reads_per_s)),
    ("writes", |row| format!("{:.0}", row.writes_per_s)),
    ("conns", |row| row.store_connections.to_string()),
    ("dials", |row| row.dials.to_string()),
];

const SUMMARY: [Column; 14] = [
    ("saved a second", |phase| format!("{:.0}", phase.saved_per_s)),
    ("failed", |phase| format!("{} of {}", phase.all.failed(), phase.all.0.len())),
    ("ordinary: p50; p99; % saved", |phase| spread(&phase.ordinary)),
    ("hot", |phase| spread(&phase.hot)),
    ("contended", |phase| spread(&phase.contended)),
    ("slowest hot volume, a second", |phase| format!("{:.0}", phase.slowest_hot_per_s)),
    ("lanes at the end", |phase| phase.lanes.to_string()),
    ("takeovers; shards moved", |phase| format!("{}; {}", phase.takeovers, phase.moves)),
    ("commits a write", |phase| format!("{:.1}", phase.commits_a_write())),
    ("store reads a second", |phase| format!("{:.0}", phase.reads_per_s)),
    ("MB/s between zones", |phase| format!("{:.1}", phase.bytes_between_zones_per_s / 1e6)),
    ("busiest out: MB/s; packets/s", |phase| traffic(phase.sent)),
    ("busiest in", |phase| traffic(phase.received)),
    ("busiest CPU, %", |phase| format!("{:.0}", phase.processor * 100.0)),
];

fn spread(times: &Times) -> String {
    format!("{}; {}; {:.1}", times.percentile(0.5), times.percentile(0.99), times.percent_saved())
}

fn traffic((bytes, packets): (f64, f64)) -> String {
    format!("{:.1}; {packets:.0}", bytes / 1e6)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        TIMELINE.iter().try_for_each(|(name, _)| write!(f, "{name:>7}"))?;
        for (phase, row) in &self.timeline {
            writeln!(f)?;
            TIMELINE.iter().try_for_each(|(_, cell)| write!(f, "{:>7}", cell(row)))?;
            write!(f, " {phase}")?;
        }
        writeln!(f, "\n")?;
        self.counts.iter().try_for_each(|(what, times)| writeln!(f, "{times:>12}  {what}"))?;
        let phases = [
            ("usual", Some(&self.usual)),
            ("during", self.during.as_ref()),
            ("after", self.after.as_ref()),
        ];
        let phases: Vec<_> =
            phases.iter().filter_map(|(name, phase)| Some((name, (*phase)?))).collect();
        write!(f, "\n{}; times in ms\n{:30}", self.title, "")?;
        phases.iter().try_for_each(|(name, _)| write!(f, "{name:>24}"))?;
        for (name, cell) in SUMMARY {
            write!(f, "\n{name:30}")?;
            phases.iter().try_for_each(|(_, phase)| write!(f, "{:>24}", cell(phase)))?;
        }
        writeln!(f, "\n")?;
        for (what, is_met) in &self.targets {
            writeln!(f, "{:7}{what}", if *is_met { "met" } else { "MISSED" })?;
        }
        self.violations.iter().try_for_each(|what| writeln!(f, "VIOLATION: {what}"))?;
        write!(f, "{} violations.", self.violations.len())
    }
}
