//! A run's histograms and counts, in a form that the parts of one run can be added up in.

use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, path::Path};

use anyhow::{Context, Result, ensure};
use fencepost_cluster::{Delay, Latency, Stats};
use fencepost_core::PAGE_BYTES;
use serde::{Deserialize, Serialize};

use crate::checks::Checks;
use crate::clock::{self, Micros};
use crate::latencies::Latencies;
use crate::load::Sample;
use crate::network::Traffic;
use crate::phases::Phases;
use crate::rig::Rig;
use crate::seconds::{Group, Seconds};
use crate::traffic::{Heat, Part, Volume};
use crate::usage::{Machine, Used};
use crate::{Options, Report, options};

/// A generator that starts sales later than this, at p99, is a limit of the measurement.
const LATENESS_MS_MAX: f64 = 5.0;
/// The same for a store whose puts take this much longer than it was told.
const STORE_EXCESS_MS_MAX: f64 = 10.0;
/// The same for threads or cores that are this busy.
const BUSY_SHARE_MAX: f64 = 0.85;
/// The same for a host that withholds this much of its virtual machine's CPU.
const WITHHELD_SHARE_MAX: f64 = 0.02;

#[derive(Debug, Serialize, Deserialize)]
pub struct Measured {
    pub setting: Setting,
    /// The parts that this is the sum of.
    pub parts: BTreeSet<usize>,
    pub volumes: usize,
    /// Those of parts that were to be merged, and left no file.
    pub missing_volumes: usize,
    pub subscribers: usize,
    pub lanes: Option<usize>,
    /// In the timed part.
    pub takeovers: Option<u32>,
    /// In the timed part.
    pub shards_moved: Option<usize>,
    /// Of the sales that were due in the timed part, by kind, and of other calls.
    pub waits: BTreeMap<String, Latencies>,
    pub each_second: Seconds,
    pub phases: Phases,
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
    /// The same for those that were due in the timed part.
    pub timed_errors: BTreeMap<String, u64>,
    /// Counts of the sales in SQL that were sent again, the warm-up's included.
    pub resendings: BTreeMap<String, u64>,
    pub store: Option<StoreUse>,
    pub network: Option<Traffic>,
    pub used: BTreeMap<String, Used>,
    pub machine: Machine,
    pub threads: usize,
    pub cores: usize,
    pub checks: Checks,
    /// How long the audit took, in the slowest part.
    pub audit_s: f64,
}

/// What all parts of a run have in common.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Setting {
    seed: u64,
    scale: f64,
    timed: Micros,
    nodes: usize,
    parts: usize,
    volumes: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StoreUse {
    during: Stats,
    seconds: f64,
    /// The bytes put in each minute, and the puts' p99 in milliseconds.
    minutes: Vec<(u64, f64)>,
    /// The p99 that the store was told to have, if its times are even.
    told_ms: Option<u32>,
}

impl StoreUse {
    pub fn between(
        (began, start): &(Micros, Stats),
        minute_ends: &[Stats],
        (ended, end): &(Micros, Stats),
        options: &Options,
    ) -> Self {
        let told_ms = match options.own.delay() {
            Delay { latency: Latency::Even { max_ms, .. }, tail: false, spells: false } => {
                Some(max_ms)
            }
            _ => None,
        };
        let marks = Vec::from_iter([start].into_iter().chain(minute_ends).chain([end]));
        let minutes = marks.windows(2).map(|ends| ends[1].since(ends[0]));
        let minutes = minutes.map(|minute| (minute.put_bytes, minute.put_ms(0.99))).collect();
        Self { during: end.since(start), seconds: clock::seconds(ended - began), minutes, told_ms }
    }
}

impl Measured {
    /// All that follows from the sales alone.
    pub fn of_sales(rig: &Rig, timed: &Range<Micros>, volumes: &[(Volume, Vec<Sample>)]) -> Self {
        let Part { index: part, count: parts } = rig.options.part();
        let (seed, scale, length) = (rig.seed, rig.options.scale(), timed.end - timed.start);
        let loaded_bytes: u64 = volumes.iter().map(|(volume, _)| volume.bytes()).sum();
        let (nodes, all) = (rig.urls.len(), rig.options.census().volumes());
        let mut measured = Self {
            setting: Setting { seed, scale, timed: length, nodes, parts, volumes: all },
            parts: [part].into(),
            volumes: volumes.len(),
            missing_volumes: 0,
            subscribers: 0,
            lanes: None,
            takeovers: None,
            shards_moved: None,
            waits: BTreeMap::new(),
            each_second: Seconds::new(length),
            phases: Phases::default(),
            worst: BTreeMap::new(),
            commits: 0,
            attempts: 0,
            pages_written: 0,
            loaded_bytes_min: loaded_bytes / rig.options.content().ratio_max(),
            commits_min: BTreeMap::new(),
            errors: BTreeMap::new(),
            timed_errors: BTreeMap::new(),
            resendings: BTreeMap::new(),
            store: None,
            network: None,
            used: BTreeMap::new(),
            machine: Machine::default(),
            threads: rig.threads(),
            cores: options::cores(),
            checks: Checks::default(),
            audit_s: 0.0,
        };
        let failing = BTreeSet::from_iter(rig.options.running.failing.iter().copied());
        for (volume, samples) in volumes {
            measured.add_volume(timed, volume, samples, &failing);
        }
        if !failing.is_empty() {
            let samples = volumes.iter().flat_map(|(_, samples)| samples);
            for sample in samples.filter(|sample| timed.contains(&sample.due)) {
                let class = if failing.contains(&sample.node) { "failing" } else { "healthy" };
                measured.waits(&format!("{class}_commit")).add(sample.wait);
                measured.waits(&format!("{class}_commit_at_till")).add(sample.at_till);
            }
        }
        measured
    }

    fn add_volume(
        &mut self,
        timed: &Range<Micros>,
        volume: &Volume,
        samples: &[Sample],
        failing: &BTreeSet<u16>,
    ) {
        let group = |sample: &Sample| match volume.heat {
            _ if failing.contains(&sample.node) => Group::Failing,
            Heat::Contended => Group::Contended,
            Heat::Ordinary | Heat::Hot => Group::Uncontended,
        };
        let due = || samples.iter().filter(|sample| timed.contains(&sample.due));
        for sample in due() {
            self.each_second.add_wait(group(sample), sample.due - timed.start, sample.wait);
            self.phases.add(volume.heat, sample);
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
        let at_till: Latencies = due().map(|sample| sample.at_till).collect();
        for class in classes {
            self.waits(&format!("{class}commit")).absorb(&waits);
            self.waits(&format!("{class}commit_at_till")).absorb(&at_till);
        }
        self.rank("worst_volume", volume.name.as_str(), &waits);

        let in_time =
            |sample: &&Sample| sample.acknowledged().is_some_and(|at| timed.contains(&at));
        let before = self.commits;
        for sample in samples.iter().filter(in_time) {
            self.commits += 1;
            self.each_second.add_commit(group(sample), sample.due + sample.wait - timed.start);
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

    /// With `--save`, writes the file.
    pub fn save(&self, options: &Options) -> Result<()> {
        let Some(file) = &options.running.save else { return Ok(()) };
        std::fs::write(file, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", file.display()))
    }

    /// Gives `None` for the empty file of a part that died before its sales had ended.
    pub fn read(file: &Path) -> Result<Option<Self>> {
        let name = file.display();
        let bytes = std::fs::read(file).with_context(|| format!("cannot read {name}"))?;
        let read = (!bytes.is_empty()).then(|| serde_json::from_slice(&bytes)).transpose();
        read.with_context(|| format!("{name} is not a file that this release's --save wrote"))
    }

    /// Adds up the parts of one run. The volumes of those that are missing count as unchecked.
    pub fn merge(mut parts: impl Iterator<Item = Result<Self>>) -> Result<Self> {
        let mut whole = parts.next().context("no part saved anything")??;
        for part in parts {
            let part = part?;
            let (ours, theirs) = (&whole.setting, &part.setting);
            ensure!(ours == theirs, "the files are of different runs: {ours:?} and {theirs:?}");
            ensure!(whole.parts.is_disjoint(&part.parts), "two files hold part {:?}", part.parts);
            whole.absorb(part);
        }
        whole.missing_volumes = whole.setting.volumes.saturating_sub(whole.volumes);
        whole.checks.unchecked += whole.missing_volumes;
        Ok(whole)
    }

    fn absorb(&mut self, part: Self) {
        self.volumes += part.volumes;
        self.subscribers += part.subscribers;
        self.lanes = self.lanes.max(part.lanes);
        self.takeovers = self.takeovers.max(part.takeovers);
        self.shards_moved = self.shards_moved.max(part.shards_moved);
        part.waits.iter().for_each(|(kind, waits)| self.waits(kind).absorb(waits));
        self.each_second.absorb(&part.each_second);
        self.phases.absorb(&part.phases);
        part.worst.iter().for_each(|(list, (volume, waits))| self.rank(list, volume, waits));
        self.commits += part.commits;
        self.attempts += part.attempts;
        self.pages_written += part.pages_written;
        self.loaded_bytes_min += part.loaded_bytes_min;
        part.commits_min.iter().for_each(|(class, commits)| self.note_commits(class, *commits));
        let counts = [
            (&mut self.errors, part.errors),
            (&mut self.timed_errors, part.timed_errors),
            (&mut self.resendings, part.resendings),
        ];
        for (ours, theirs) in counts {
            theirs.into_iter().for_each(|(code, count)| *ours.entry(code).or_default() += count);
        }
        // Each part that watched the store counted all of it.
        self.store = self.store.take().or(part.store);
        if let Some(theirs) = &part.network {
            self.network.get_or_insert_default().absorb(theirs);
        }
        for (group, theirs) in part.used {
            self.used.entry(group).or_default().absorb(&theirs);
        }
        self.machine = self.machine.join(part.machine, u64::saturating_add);
        self.threads += part.threads;
        self.cores += part.cores;
        self.checks.verdict.absorb(format!("part {:?}", part.parts), part.checks.verdict);
        self.checks.unchecked += part.checks.unchecked;
        self.audit_s = self.audit_s.max(part.audit_s);
        self.parts.extend(part.parts);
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
        self.report_missing(report);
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
        for (code, count) in &self.timed_errors {
            report.put(format!("failed_with_{code}"), *count);
        }
        self.resendings.iter().for_each(|(name, count)| report.put(name, *count));
        report.figure("attempts_per_commit", self.attempts as f64 / commits);
        self.waits.iter().for_each(|(kind, waits)| report.percentiles(kind, waits));
        report.figure("commit_worst_ms", sales.ms(1.0));
        if let Some(healthy) = self.waits.get("healthy_commit") {
            report.figure("healthy_commit_worst_ms", healthy.ms(1.0));
        }
        for (list, (volume, waits)) in &self.worst {
            report.put(list, volume.as_str());
            report.put(format!("{list}_sales"), waits.count());
            report.percentiles(list, waits);
        }
        self.phases.report(nodes, report);
        self.each_second.report(report);
        self.report_minutes(report);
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
        report.figure("machine_busy_percent", 100.0 * self.machine.busy_share());
        report.figure("machine_withheld_percent", 100.0 * self.machine.withheld_share());
        report.put("limits", self.limits(seconds));
        report.figure("audit_s", self.audit_s);
        report.checks(self.checks.clone());
    }

    fn report_minutes(&self, report: &mut Report) {
        let (p99_ms, commits): (Vec<_>, Vec<_>) = self.each_second.minutes().into_iter().unzip();
        let commits = || commits.iter().map(|commits| *commits as f64);
        report.series("each_minute_p99_ms", p99_ms.into_iter());
        report.series("each_minute_commits", commits());
        for (group, used) in &self.used {
            let minutes = used.cpu_seconds_by_minute.iter().zip(commits());
            let micros = minutes.map(|(seconds, commits)| 1e6 * seconds / commits);
            report.series(&format!("each_minute_{group}_cpu_us_per_commit"), micros);
        }
        if let Some(store) = &self.store {
            let minutes = || store.minutes.iter().zip(commits());
            let bytes = minutes().map(|((bytes, _), commits)| *bytes as f64 / commits);
            report.series("each_minute_store_put_bytes_per_commit", bytes);
            report.series("each_minute_store_put_p99_ms", minutes().map(|((_, ms), _)| *ms));
        }
    }

    fn report_missing(&self, report: &mut Report) {
        if self.missing_volumes > 0 {
            let count = self.setting.parts;
            let missing: Vec<_> = (0..count).filter(|part| !self.parts.contains(part)).collect();
            report.put("missing_parts", missing.len());
            report.missing =
                Some(format!("the run has {count} parts, and {missing:?} are missing"));
        }
    }

    fn report_store(&self, commits_per_s: f64, report: &mut Report) {
        let Some(StoreUse { during, seconds, .. }) = &self.store else { return };
        let writes_per_s = during.writes as f64 / seconds;
        report.figure("store_writes_per_s", writes_per_s);
        report.figure("store_reads_per_s", during.reads as f64 / seconds);
        report.figure("store_put_p99_ms", during.put_ms(0.99));
        report.mib("store_put_mib_per_s", (during.put_bytes as f64 / seconds) as u64);
        report.figure(
            "store_put_bytes_per_commit",
            during.put_bytes as f64 / seconds / commits_per_s,
        );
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
        } else if self.machine.busy_share() > BUSY_SHARE_MAX {
            limits.push("machine: other programs kept it busy".into());
        }
        if self.machine.withheld_share() > WITHHELD_SHARE_MAX {
            let percent = 100.0 * self.machine.withheld_share();
            limits.push(format!("machine: its host withheld {percent:.1}% of the CPU"));
        }
        limits
    }
}
