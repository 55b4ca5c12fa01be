//! The processor time and memory of the nodes, the store and the generator.

use std::collections::BTreeMap;

use fencepost_cluster::{Cluster, Process, Usage};
use serde::{Deserialize, Serialize};

use crate::clock::{self, MINUTE, Micros, SECOND};

/// What a group of processes used.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Used {
    pub cpu_seconds: f64,
    pub cpu_seconds_by_minute: Vec<f64>,
    /// The most that all held together when they were sampled.
    pub peak_rss_bytes: u64,
    /// The most that one held.
    pub peak_process_rss_bytes: u64,
}

impl Used {
    fn add_cpu(&mut self, minute: usize, seconds: f64) {
        let minutes = &mut self.cpu_seconds_by_minute;
        minutes.resize(minutes.len().max(minute + 1), 0.0);
        minutes[minute] += seconds;
        self.cpu_seconds += seconds;
    }

    /// Adds what another part's processes used at the same time.
    pub fn absorb(&mut self, other: &Self) {
        for (minute, seconds) in other.cpu_seconds_by_minute.iter().enumerate() {
            self.add_cpu(minute, *seconds);
        }
        self.peak_rss_bytes += other.peak_rss_bytes;
        self.peak_process_rss_bytes = self.peak_process_rss_bytes.max(other.peak_process_rss_bytes);
    }
}

/// The time of all of a machine's cores, in clock ticks, whoever used it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Machine {
    all: u64,
    idle: u64,
    /// While the host of a virtual machine ran something else, which Linux calls steal.
    withheld: u64,
}

impl Machine {
    fn now() -> Self {
        Self::parse(&std::fs::read_to_string("/proc/stat").unwrap_or_default())
    }

    fn parse(stat: &str) -> Self {
        let mut fields = stat.split_whitespace().skip(1).map(|field| field.parse().unwrap_or(0));
        let ticks: [u64; 8] = std::array::from_fn(|_| fields.next().unwrap_or(0));
        let [_, _, _, idle, awaiting_io, _, _, withheld] = ticks;
        Self { all: ticks.iter().sum(), idle: idle + awaiting_io, withheld }
    }

    pub fn join(self, other: Self, with: fn(u64, u64) -> u64) -> Self {
        let (all, idle) = (with(self.all, other.all), with(self.idle, other.idle));
        Self { all, idle, withheld: with(self.withheld, other.withheld) }
    }

    pub fn busy_share(self) -> f64 {
        self.all.saturating_sub(self.idle + self.withheld) as f64 / self.all as f64
    }

    pub fn withheld_share(self) -> f64 {
        self.withheld as f64 / self.all as f64
    }
}

/// Adds up samples, across restarts of the processes.
#[derive(Default)]
pub struct Meter {
    cpu_seconds_by_pid: BTreeMap<u32, f64>,
    /// The processes of real stores' tills.
    pub tills: Vec<u32>,
    pub groups: BTreeMap<String, Used>,
    /// From the reset to the last sample.
    pub machine: Machine,
    machine_at_reset: Machine,
    reset_at: Micros,
}

impl Meter {
    /// Takes a sample, and gives the processor seconds of each group since the last one.
    pub fn sample(&mut self, cluster: Option<&Cluster>) -> Vec<(&'static str, f64)> {
        self.machine = Machine::now().join(self.machine_at_reset, u64::saturating_sub);
        let mut groups = vec![("generator", vec![std::process::id()])];
        if let Some(cluster) = cluster {
            groups
                .push(("nodes", cluster.nodes().iter().map(|node| node.process().pid()).collect()));
            let stores = cluster.store().logs().iter().chain([cluster.store()]);
            groups
                .push(("store", stores.flat_map(|it| it.processes()).map(Process::pid).collect()));
        }
        if !self.tills.is_empty() {
            groups.push(("tills", self.tills.clone()));
        }
        groups.into_iter().map(|(group, pids)| (group, self.sample_group(group, &pids))).collect()
    }

    /// Takes a sample, and forgets all that was used up to it.
    pub fn reset(&mut self, cluster: Option<&Cluster>) {
        self.sample(cluster);
        self.groups.clear();
        (self.machine_at_reset, self.reset_at) = (Machine::now(), clock::now());
    }

    fn sample_group(&mut self, group: &str, pids: &[u32]) -> f64 {
        let used = self.groups.entry(group.into()).or_default();
        let (mut cpu_seconds, mut rss_bytes) = (0.0, 0);
        for (pid, usage) in pids.iter().filter_map(|&pid| Some((pid, Usage::of(pid).ok()?))) {
            let before = self.cpu_seconds_by_pid.insert(pid, usage.cpu_seconds).unwrap_or(0.0);
            cpu_seconds += usage.cpu_seconds - before;
            rss_bytes += usage.rss_bytes;
            used.peak_process_rss_bytes = used.peak_process_rss_bytes.max(usage.rss_bytes);
        }
        // Samples come as each second ends, so this is the middle of the time that one covers.
        let middle = (clock::now() - self.reset_at).saturating_sub(SECOND / 2);
        used.add_cpu((middle / MINUTE) as usize, cpu_seconds);
        used.peak_rss_bytes = used.peak_rss_bytes.max(rss_bytes);
        cpu_seconds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn withheld_time_is_neither_busy_nor_idle() {
        let before = Machine::parse("cpu  100 0 100 100 0 0 0 100 7 0\ncpu0 1 2 3");
        let after = Machine::parse("cpu  130 5 110 135 5 2 3 110 9 0\ncpu0 1 2 3");
        let between = after.join(before, u64::saturating_sub);
        assert_eq!((between.busy_share(), between.withheld_share()), (0.5, 0.1));
    }
}
