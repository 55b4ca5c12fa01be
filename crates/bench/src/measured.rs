//! A run's histograms and counts, in a form that the parts of one run can be added up in.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use fencepost_cluster::{Delay, Latency, Stats};
use fencepost_core::PAGE_BYTES;
use serde::{Deserialize, Serialize};

use crate::checks::Checks;
use crate::clock::{self, Micros, SECOND};
use crate::latencies::Latencies;
use crate::load::Sample;
use crate::network::Traffic;
use crate::rig::Rig;
use crate::traffic::{Heat, Part, Volume};
use crate::usage::Used;
use crate::{Options, Report, options};

/// A generator that starts sales later than this, at p99, is a limit of the measurement.
const LATENESS_MS_MAX: f64 = 5.0;
/// The same for a store whose puts take this much longer than it was told.
const STORE_EXCESS_MS_MAX: f64 = 10.0;
/// The same for threads or cores that are this busy.
const BUSY_SHARE_MAX: f64 = 0.85;

#[derive(Debug, Serialize, Deserialize)]
pub struct Measured {
    pub setting: Setting,
    pub part: usize,
    pub volumes: usize,
    pub subscribers: usize,
    pub lanes: Option<usize>,
    /// In the timed part.
    pub takeovers: Option<u32>,
    /// In the timed part.
    pub shards_moved: Option<usize>,
    /// Of the sales that were due in the timed part, by kind, and of other calls.
    pub waits: BTreeMap<String, Latencies>,
    /// Of the sales that were due in each second.
    pub each_second: Vec<Latencies>,
    /// Acknowledgements that came in each second.
    pub each_second_commits: Vec<u64>,
    /// The volume with the highest p99: of all, and of the hot ones.
    pub worst: BTreeMap<String, (String, Latencies)>,
    /// Acknowledgements that came in the timed part, whenever their sales were due.
    pub commits: u64,
    pub attempts: u64,
    /// By sales, up to the end of the timed part, the warm-up included.
    pub pages_written: u64,
    /// The pages that were loaded first, at their best compression.
    pub loaded_bytes_min: u64,
    /// The fewest on one volume, in each class of hot volumes.
    pub commits_min: BTreeMap<String, u64>,
    /// Why sales failed, the warm-up's included.
    pub errors: BTreeMap<String, u64>,
    pub store: Option<StoreUse>,
    pub network: Option<Traffic>,
    pub used: BTreeMap<String, Used>,
    pub threads: usize,
    pub cores: usize,
    pub checks: Checks,
}

/// What all parts of a run have in common.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Setting {
    seed: u64,
    scale: f64,
    timed: Micros,
    nodes: usize,
    parts: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StoreUse {
    during: Stats,
    seconds: f64,
    /// The p99 that the store was told to have, if its times are even.
    told_ms: Option<u32>,
}

impl StoreUse {
    pub fn between(
        (began, start): &(Micros, Stats),
        (ended, end): &(Micros, Stats),
        options: &Options,
    ) -> Self {
        let told_ms = match options.own.delay() {
            Delay { latency: Latency::Even { max_ms, .. }, tail: false, spells: false } => {
                Some(max_ms)
            }
            _ => None,
        };
        Self { during: end.since(start), seconds: clock::seconds(ended - began), told_ms }
    }
}

impl Measured {
    /// All that follows from the sales alone.
    pub fn of_sales(rig: &Rig, timed: &Range<Micros>, volumes: &[(Volume, Vec<Sample>)]) -> Self {
        let Part { index: part, count: parts } = rig.options.part();
        let (seed, scale, length) = (rig.seed, rig.options.scale(), timed.end - timed.start);
        let loaded_bytes: u64 = volumes.iter().map(|(volume, _)| volume.bytes()).sum();
        let mut measured = Self {
            setting: Setting { seed, scale, timed: length, nodes: rig.urls.len(), parts },
            part,
            volumes: volumes.len(),
            subscribers: 0,
            lanes: None,
            takeovers: None,
            shards_moved: None,
            waits: BTreeMap::new(),
            each_second: vec![Latencies::default(); length.div_ceil(SECOND) as usize],
            each_second_commits: vec![0; length.div_ceil(SECOND) as usize],
            worst: BTreeMap::new(),
            commits: 0,
            attempts: 0,
            pages_written: 0,
            loaded_bytes_min: loaded_bytes / rig.options.content().ratio_max(),
            commits_min: BTreeMap::new(),
            errors: BTreeMap::new(),
            store: None,
            network: None,
            used: BTreeMap::new(),
            threads: rig.threads(),
            cores: options::cores(),
            checks: Checks::default(),
        };
        volumes.iter().for_each(|(volume, samples)| measured.add_volume(timed, volume, samples));
        let failing = &rig.options.running.failing;
        if !failing.is_empty() {
            let samples = volumes.iter().flat_map(|(_, samples)| samples);
            for sample in samples.filter(|sample| timed.contains(&sample.due)) {
                let class = if failing.contains(&sample.node) { "failing" } else { "healthy" };
                measured.waits(&format!("{class}_commit")).add(sample.wait);
            }
        }
        measured
    }

    fn add_volume(&mut self, timed: &Range<Micros>, volume: &Volume, samples: &[Sample]) {
        let due = || samples.iter().filter(|sample| timed.contains(&sample.due));
        for sample in due() {
            self.each_second[((sample.due - timed.start) / SECOND) as usize].add(sample.wait);
        }
        let lateness = self.waits("generator_lateness");
        due().for_each(|sample| lateness.add(sample.lateness.into()));
        for sample in due().filter(|sample| sample.broadcast) {
            self.waits("broadcast_commit").add(sample.wait);
        }

        let waits: Latencies = due().map(|sample| sample.wait).collect();
        let classes: &[&str] = match volume.heat {
            Heat::Ordinary => &["", "uncontended_", "ordinary_"],
            Heat::Hot => &["", "uncontended_", "hot_", "uncontended_hot_"],
            Heat::Contended => &["", "hot_", "contended_"],
        };
        classes.iter().for_each(|class| self.waits(&format!("{class}commit")).absorb(&waits));
        self.rank("worst_volume", volume.name.as_str(), &waits);

        let in_time =
            |sample: &&Sample| sample.acknowledged().is_some_and(|at| timed.contains(&at));
        let before = self.commits;
        for sample in samples.iter().filter(in_time) {
            self.commits += 1;
            self.each_second_commits
                [((sample.due + sample.wait - timed.start) / SECOND) as usize] += 1;
            self.attempts += u64::from(sample.attempts);
        }
        let saved =
            samples.iter().filter(|sample| sample.acknowledged().is_some_and(|at| at < timed.end));
        self.pages_written += saved.map(|sample| u64::from(sample.pages_written)).sum::<u64>();
        if volume.heat != Heat::Ordinary {
            self.rank("worst_hot_volume", volume.name.as_str(), &waits);
            for class in classes.iter().filter(|class| !["", "uncontended_"].contains(class)) {
                self.note_commits(class, self.commits - before);
            }
        }
    }

    fn waits(&mut self, kind: &str) -> &mut Latencies {
        self.waits.entry(kind.into()).or_default()
    }

    fn note_commits(&mut self, class: &str, commits: u64) {
        let min = self.commits_min.entry(class.into()).or_insert(commits);
        *min = commits.min(*min);
    }

    fn rank(&mut self, list: &str, volume: &str, waits: &Latencies) {
        let worst_ms = self.worst.get(list).map_or(-1.0, |(_, worst)| worst.ms(0.99));
        if waits.ms(0.99) > worst_ms {
            self.worst.insert(list.into(), (volume.into(), waits.clone()));
        }
    }

    /// Adds up all the parts of one run.
    pub fn merge(mut parts: Vec<Self>) -> Result<Self> {
        parts.sort_by_key(|part| part.part);
        let numbers: Vec<_> = parts.iter().map(|part| part.part).collect();
        let mut parts = parts.into_iter();
        let mut whole = parts.next().ok_or_else(|| anyhow::anyhow!("there is no file to merge"))?;
        let count = whole.setting.parts;
        ensure!(
            numbers.iter().copied().eq(0..count),
            "the run has {count} parts, and the files hold {numbers:?}"
        );
        for part in parts {
            let (ours, theirs) = (&whole.setting, &part.setting);
            ensure!(ours == theirs, "the files are of different runs: {ours:?} and {theirs:?}");
            whole.absorb(part);
        }
        Ok(whole)
    }

    fn absorb(&mut self, part: Self) {
        self.volumes += part.volumes;
        self.subscribers += part.subscribers;
        self.lanes = self.lanes.max(part.lanes);
        self.takeovers = self.takeovers.max(part.takeovers);
        self.shards_moved = self.shards_moved.max(part.shards_moved);
        part.waits.iter().for_each(|(kind, waits)| self.waits(kind).absorb(waits));
        self.each_second
            .iter_mut()
            .zip(&part.each_second)
            .for_each(|(ours, theirs)| ours.absorb(theirs));
        let commits = self.each_second_commits.iter_mut().zip(&part.each_second_commits);
        commits.for_each(|(ours, theirs)| *ours += theirs);
        part.worst.iter().for_each(|(list, (volume, waits))| self.rank(list, volume, waits));
        self.commits += part.commits;
        self.attempts += part.attempts;
        self.pages_written += part.pages_written;
        self.loaded_bytes_min += part.loaded_bytes_min;
        part.commits_min.iter().for_each(|(class, commits)| self.note_commits(class, *commits));
        for (code, count) in part.errors {
            *self.errors.entry(code).or_default() += count;
        }
        // Each part that watched the store counted all of it.
        self.store = self.store.take().or(part.store);
        if let Some(theirs) = &part.network {
            self.network.get_or_insert_default().absorb(theirs);
        }
        for (group, theirs) in part.used {
            let ours = self.used.entry(group).or_default();
            ours.cpu_seconds += theirs.cpu_seconds;
            ours.peak_rss_bytes += theirs.peak_rss_bytes;
            ours.peak_process_rss_bytes =
                ours.peak_process_rss_bytes.max(theirs.peak_process_rss_bytes);
        }
        self.threads += part.threads;
        self.cores += part.cores;
        self.checks.verdict.absorb(format!("part {}", part.part), part.checks.verdict);
        self.checks.unchecked += part.checks.unchecked;
    }

    pub fn report(&self, report: &mut Report) {
        let Setting { seed, scale, timed, nodes, .. } = self.setting;
        let (seconds, commits) = (clock::seconds(timed), self.commits as f64);
        let sales = self.waits.get("commit").cloned().unwrap_or_default();
        report.put("seed", seed);
        report.put("scale", scale);
        report.figure("seconds", seconds);
        report.put("nodes", nodes);
        report.put("volumes", self.volumes);
        report.put("subscribers", self.subscribers);
        report.figure("lanes", self.lanes.map_or(f64::NAN, |lanes| lanes as f64));
        report.figure("takeovers", self.takeovers.map_or(f64::NAN, f64::from));
        report.figure("shards_moved", self.shards_moved.map_or(f64::NAN, |shards| shards as f64));
        report.figure("offered_per_s", sales.count() as f64 / seconds);
        report.figure("commits_per_s", commits / seconds);
        for (class, min) in &self.commits_min {
            report.figure(format!("{class}min_commits_per_s"), *min as f64 / seconds);
        }
        for (kind, waits) in &self.waits {
            if let Some(class) = kind.strip_suffix("commit") {
                report.put(format!("{class}failed"), waits.never());
            }
        }
        self.errors.iter().for_each(|(code, count)| report.put(format!("errors_{code}"), *count));
        report.figure("attempts_per_commit", self.attempts as f64 / commits);
        self.waits.iter().for_each(|(kind, waits)| report.percentiles(kind, waits));
        if let Some(healthy) = self.waits.get("healthy_commit") {
            report.figure("healthy_commit_worst_ms", healthy.ms(1.0));
        }
        for (list, (volume, waits)) in &self.worst {
            report.put(list, volume.as_str());
            report.put(format!("{list}_sales"), waits.count());
            report.percentiles(list, waits);
        }
        let p99s = self.each_second.iter().map(|second| second.ms(0.99));
        report.figure("worst_second_p99_ms", p99s.clone().fold(f64::NAN, f64::max));
        report.series("each_second_p99_ms", p99s);
        report.series("each_second_commits", self.each_second_commits.iter().map(|n| *n as f64));
        report.figure(
            "feed_events_per_s",
            self.waits.get("feed").map_or(0, Latencies::count) as f64 / seconds,
        );
        self.report_store(commits / seconds, report);
        if let Some(network) = &self.network {
            network.report(commits, seconds, report);
        }
        for (group, used) in &self.used {
            report.figure(format!("{group}_cores"), used.cpu_seconds / seconds);
            report.figure(
                format!("{group}_cpu_s_per_1000_commits"),
                1000.0 * used.cpu_seconds / commits,
            );
            report.mib(format!("{group}_peak_rss_mib"), used.peak_rss_bytes);
        }
        if let Some(nodes) = self.used.get("nodes") {
            report.mib("one_node_peak_rss_mib", nodes.peak_process_rss_bytes);
        }
        report.put("limits", self.limits(seconds));
        report.checks(self.checks.clone());
    }

    fn report_store(&self, commits_per_s: f64, report: &mut Report) {
        let Some(StoreUse { during, seconds, .. }) = &self.store else { return };
        let writes_per_s = during.writes as f64 / seconds;
        report.figure("store_writes_per_s", writes_per_s);
        report.figure("store_reads_per_s", during.reads as f64 / seconds);
        report.figure("store_put_p99_ms", during.put_ms(0.99));
        report.mib("store_put_mib_per_s", (during.put_bytes as f64 / seconds) as u64);
        report.figure("commits_per_store_write", commits_per_s / writes_per_s);
        report.figure("store_writes_per_commit", writes_per_s / commits_per_s);
        report.figure("store_reads_per_commit", during.reads as f64 / seconds / commits_per_s);
        report.put("pages_written", self.pages_written);
        self.report_bucket("store", during, report);
    }

    /// What the bucket holds. All but the least that the loaded pages can take counts as the
    /// sales' history, objects that await collection included.
    pub fn report_bucket(&self, name: &str, stats: &Stats, report: &mut Report) {
        let Some((objects, bytes)) = stats.objects.zip(stats.stored_bytes) else { return };
        let history = bytes as f64 - self.loaded_bytes_min as f64;
        report.put(format!("{name}_objects"), objects);
        report.mib(format!("{name}_mib"), bytes);
        let written = self.pages_written as f64 * PAGE_BYTES as f64;
        // The pages that SQL writes are not counted.
        if written > 0.0 {
            report.figure(format!("{name}_share_of_pages_written"), history / written);
        }
    }

    /// What held the run back, other than the nodes.
    fn limits(&self, seconds: f64) -> Vec<String> {
        let mut limits = Vec::new();
        let late_ms =
            self.waits.get("generator_lateness").map_or(0.0, |lateness| lateness.ms(0.99));
        if late_ms > LATENESS_MS_MAX {
            limits.push(format!("generator: it started sales {late_ms:.1} ms late at p99"));
        }
        let generator = self.used.get("generator").map_or(0.0, |used| used.cpu_seconds / seconds);
        if generator > BUSY_SHARE_MAX * self.threads as f64 {
            limits.push(format!(
                "generator: {generator:.1} of its {} threads were busy",
                self.threads
            ));
        }
        if let Some(StoreUse { during, told_ms: Some(told_ms), .. }) = &self.store
            && during.put_ms(0.99) > f64::from(*told_ms) + STORE_EXCESS_MS_MAX
        {
            limits
                .push(format!("store: puts took {} ms at p99, not {told_ms}", during.put_ms(0.99)));
        }
        let all = self.used.values().map(|used| used.cpu_seconds / seconds).sum::<f64>();
        if all > BUSY_SHARE_MAX * self.cores as f64 {
            limits.push(format!("machine: {all:.1} of its {} cores were busy", self.cores));
        }
        limits
    }
}
