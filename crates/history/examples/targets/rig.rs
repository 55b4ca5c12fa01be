//! The bucket, the nodes on it, and the meters.

use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::{Duration, Instant};

use fencepost_bucket::{Host, Store, SystemHost};
use fencepost_core::{Commit, Result, Shard, Tenure, VolumeName};
use fencepost_history::{History, Horizon, ShardHistory, ShardReader, Tuning};
use rustix::time::{ClockId, clock_gettime};

use crate::bucket::SlowBucket;

pub const MIB: f64 = (1 << 20) as f64;

pub struct Rig {
    pub bucket: Arc<SlowBucket>,
    tuning: Tuning,
    cache_bytes: usize,
}

/// Totals since the start, or over some stretch of time.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub seconds: f64,
    pub cpu_seconds: f64,
    pub reads: u64,
    pub read_mib: f64,
    pub writes: u64,
}

impl Rig {
    pub fn new(tuning: Tuning, cache_bytes: usize) -> Self {
        Self { bucket: Arc::new(SlowBucket::new(20..81)), tuning, cache_bytes }
    }

    /// Turns the latency off while a history is built, which nothing times.
    pub fn set_slow(&self, slow: bool) {
        *self.bucket.latency_ms.lock() = if slow { 20..81 } else { 0..1 };
    }

    /// A node with an empty cache.
    pub fn node(&self, shard_reader: Option<Arc<dyn ShardReader>>) -> History {
        self.node_on(SystemHost::shared(), shard_reader)
    }

    pub fn node_on(
        &self,
        host: Arc<dyn Host>,
        shard_reader: Option<Arc<dyn ShardReader>>,
    ) -> History {
        History::new(Store::new(self.bucket.clone(), host), self.cache_bytes, shard_reader)
            .with_tuning(self.tuning)
    }

    /// Runs `work`, and adds what it cost to `total`.
    pub async fn meter<T>(&self, total: &mut Cost, work: impl Future<Output = T>) -> T {
        let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let SlowBucket { reads, read_bytes, writes, .. } = &*self.bucket;
        let counts = || [reads, read_bytes, writes].map(|counter| counter.load(Relaxed));
        let (began, cpu_before, before) = (Instant::now(), cpu(), counts());
        let result = work.await;
        total.seconds += began.elapsed().as_secs_f64();
        total.cpu_seconds += (cpu() - cpu_before).as_secs_f64();
        total.reads += counts()[0] - before[0];
        total.read_mib += (counts()[1] - before[1]) as f64 / MIB;
        total.writes += counts()[2] - before[2];
        result
    }

    /// How many objects the bucket has, and their bytes.
    pub async fn stored(&self) -> (usize, u64) {
        let listing = self.bucket.listing().await;
        (listing.len(), listing.iter().map(|object| object.size_bytes).sum())
    }

    /// Does what a sequencer does: one flush, then every merge that is due.
    pub async fn compact(
        &self,
        node: &History,
        shard: Shard,
        state: &mut ShardHistory,
        commits: Vec<(VolumeName, Vec<Arc<Commit>>)>,
    ) -> Result<()> {
        use fencepost_bucket::Bucket;
        let (tenure, horizon) = (Tenure::default(), Horizon::default());
        let mut garbage = state.apply(&node.flush(shard, tenure, state, commits).await?);
        while let Some(edit) = node.merge(shard, tenure, state, &horizon).await? {
            garbage.extend(state.apply(&edit));
        }
        if !garbage.is_empty() {
            self.bucket.delete(&garbage).await.expect("the bucket is up");
        }
        Ok(())
    }
}

impl std::fmt::Display for Cost {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { seconds, cpu_seconds, reads, read_mib, writes } = self;
        write!(
            f,
            "{seconds:.2} s, {cpu_seconds:.2} CPU s, {reads} reads of {read_mib:.0} MiB, {writes} writes"
        )
    }
}
