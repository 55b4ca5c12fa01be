//! Prints a line for each second of a run, and samples what the processes use.

use std::fmt::Write;
use std::sync::atomic::Ordering::Relaxed;

use fencepost_cluster::Stats;

use super::core_waits::CoreWaits;
use super::writers::Writers;
use crate::clock::{self, MINUTE, Micros, SECOND};
use crate::network::{Network, Traffic};
use crate::rig::Rig;
use crate::usage::Meter;

/// Less than this would be printed as none.
const THREADS_SHOWN_MIN: f64 = 0.05;

pub struct Timeline {
    pub meter: Meter,
    network: Option<Network>,
    core_waits: Option<CoreWaits>,
    origin: Micros,
    last: Micros,
    store: Option<Stats>,
    /// The store's counts as each minute after `origin` ended.
    pub store_minutes: Vec<Stats>,
}

impl Timeline {
    /// Seconds are counted from `origin`.
    pub async fn new(rig: &Rig, origin: Micros, tills: Vec<u32>) -> anyhow::Result<Self> {
        let mut meter = Meter::default();
        meter.tills = tills;
        meter.reset(rig.cluster());
        let mut network = rig.options.network.then(|| Network::new(rig)).transpose()?;
        if let Some(network) = &mut network {
            network.sample().await?;
        }
        let store = rig.store_stats().await.ok().flatten();
        let mut core_waits = rig.options.core_waits.then(CoreWaits::default);
        core_waits.iter_mut().for_each(|waits| drop(waits.sample(rig)));
        let (last, store_minutes) = (clock::now(), Vec::new());
        Ok(Self { meter, network, core_waits, origin, last, store, store_minutes })
    }

    /// With `--network`, what the nodes carried since the last call.
    pub async fn take_traffic(&mut self) -> Option<Traffic> {
        self.sample_network().await;
        self.network.as_mut().map(Network::take)
    }

    /// A sample fails while the watched nodes are down, which is when they carry nothing.
    async fn sample_network(&mut self) {
        if let Some(network) = &mut self.network {
            let _ = network.sample().await;
        }
    }

    /// When the second after the last line's begins.
    pub fn next_tick(&self) -> Micros {
        self.last + SECOND
            - (self.last as i64 - self.origin as i64).rem_euclid(SECOND as i64) as Micros
    }

    /// Prints the next line, if a second has begun since the last.
    pub async fn tick(&mut self, rig: &Rig, writers: &Writers) {
        let now = clock::now();
        let second = |time: Micros| (time as i64 - self.origin as i64).div_euclid(SECOND as i64);
        if second(now) == second(self.last) {
            return;
        }
        let elapsed = clock::seconds(now - self.last);
        let per_s = |count: u64| count as f64 / elapsed;
        let recent = std::mem::take(&mut *writers.recent.lock());
        let mut line = format!(
            "{:>4} s {:>7.0} commits/s  p50 {:>6.1}  p99 {:>7.1} ms  failed {}  waiting {:>5}  cores",
            second(now),
            per_s(recent.count() - recent.never()),
            recent.ms(0.5),
            recent.ms(0.99),
            recent.never(),
            writers.unanswered.load(Relaxed),
        );
        for (group, cpu_seconds) in self.meter.sample(rig.cluster()) {
            let _ = write!(line, " {group} {:.1}", cpu_seconds / elapsed);
        }
        let store = rig.store_stats().await.ok().flatten();
        if let Some(since) =
            store.as_ref().zip(self.store.as_ref()).map(|(now, last)| now.since(last))
        {
            let _ = write!(
                line,
                "  writes/s {:.0}  reads/s {:.0}",
                per_s(since.writes),
                per_s(since.reads)
            );
        }
        for ((heat, code), count) in std::mem::take(&mut *writers.recent_errors.lock()) {
            let _ = write!(line, "  {count} {} {code}", format!("{heat:?}").to_lowercase());
        }
        for (group, times) in self.core_waits.iter_mut().flat_map(|waits| waits.sample(rig)) {
            let [ran, waited] = times.map(|seconds| seconds / elapsed);
            if ran + waited >= THREADS_SHOWN_MIN {
                let _ = write!(line, "  {group} {ran:.1}/{waited:.1}");
            }
        }
        eprintln!("{line}");
        if now >= self.origin + (self.store_minutes.len() as Micros + 1) * MINUTE {
            self.store_minutes.extend(store.clone());
        }
        (self.last, self.store) = (now, store);
        self.sample_network().await;
    }
}
