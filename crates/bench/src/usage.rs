//! The processor time and memory of the nodes, the store and the generator.

use std::collections::BTreeMap;

use fencepost_cluster::{Cluster, Process, Usage};
use serde::{Deserialize, Serialize};

/// What a group of processes used.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Used {
    pub cpu_seconds: f64,
    /// The most that all held together when they were sampled.
    pub peak_rss_bytes: u64,
    /// The most that one held.
    pub peak_process_rss_bytes: u64,
}

/// Adds up samples, across restarts of the processes.
#[derive(Default)]
pub struct Meter {
    cpu_seconds_by_pid: BTreeMap<u32, f64>,
    /// The processes of real stores' tills.
    pub tills: Vec<u32>,
    pub groups: BTreeMap<String, Used>,
}

impl Meter {
    /// Takes a sample, and gives the processor seconds of each group since the last one.
    pub fn sample(&mut self, cluster: Option<&Cluster>) -> Vec<(&'static str, f64)> {
        let mut groups = vec![("generator", vec![std::process::id()])];
        if let Some(cluster) = cluster {
            groups
                .push(("nodes", cluster.nodes().iter().map(|node| node.process().pid()).collect()));
            groups.push(("store", cluster.store().processes().iter().map(Process::pid).collect()));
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
        used.cpu_seconds += cpu_seconds;
        used.peak_rss_bytes = used.peak_rss_bytes.max(rss_bytes);
        cpu_seconds
    }
}
