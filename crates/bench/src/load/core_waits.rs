//! How long each kind of thread runs, and how long it waits for a core, by Linux's own count.

use std::{collections::BTreeMap, fs, path::PathBuf};

use crate::rig::Rig;

/// Seconds on a core, and seconds in a queue for one.
type Times = [f64; 2];

/// What each thread had used at the last sample.
#[derive(Default)]
pub struct CoreWaits(BTreeMap<PathBuf, Times>);

impl CoreWaits {
    /// The times since the last sample, by the threads' names, of the generator and its own nodes.
    pub fn sample(&mut self, rig: &Rig) -> BTreeMap<String, Times> {
        let nodes = rig.cluster().into_iter().flat_map(|cluster| cluster.nodes());
        let nodes = nodes.map(|node| ("node", node.process().pid()));
        let (before, mut groups) = (std::mem::take(&mut self.0), BTreeMap::<_, Times>::new());
        for (owner, pid) in nodes.chain([("generator", std::process::id())]) {
            let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
            for thread in threads.map(|entry| entry.path()) {
                // A thread may end at any moment.
                let Some((name, times)) = read(&thread) else { continue };
                let earlier = before.get(&thread).copied().unwrap_or_default();
                let sums = groups.entry(format!("{owner}:{name}")).or_default();
                (0..2).for_each(|kind| sums[kind] += times[kind] - earlier[kind]);
                self.0.insert(thread, times);
            }
        }
        groups
    }
}

fn read(thread: &std::path::Path) -> Option<(String, Times)> {
    let [name, counts] = ["comm", "schedstat"].map(|file| fs::read_to_string(thread.join(file)));
    let counts = counts.ok()?;
    let mut seconds = counts.split(' ').map(|nanos| Some(nanos.parse::<f64>().ok()? / 1e9));
    Some((name.ok()?.trim().into(), [seconds.next()??, seconds.next()??]))
}
