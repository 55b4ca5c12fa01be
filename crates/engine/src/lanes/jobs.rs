//! A compactor's work in the background: merging segments, and deleting what is no longer listed.

use std::collections::BTreeMap;
use std::{mem, sync::Arc};

use fencepost_bucket::Task;
use fencepost_core::{Result, Shard, Tenure};
use fencepost_history::{Edit, ShardHistory};
use fencepost_log::{Position, collect_epoch};
use futures::future::join;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep};

use super::{Retention, Running, pacers::Pacers, sweeps::Swept};

/// Garbage is gathered for this many collection delays. A busy lane then nearly fills a bulk delete.
const GATHER_DELAYS: u32 = 2;

/// A shard that the lane carries.
pub struct Holding {
    pub shard: Shard,
    pub tenure: Tenure,
    pub history: Arc<ShardHistory>,
}

/// What a job came to.
pub enum Done {
    Merge(Shard, Tenure, Result<Option<Box<Edit>>>),
    /// The epoch that this fence ended is deleted.
    Collected(Position),
    Swept(Swept),
    /// A history that was in doubt has been compared with its folder.
    Settled(Shard, Tenure, Result<Box<Edit>>),
}

pub struct Jobs {
    lane: Arc<Running>,
    retention: Arc<Retention>,
    /// Each with when it began.
    merges: BTreeMap<Shard, (Instant, Task)>,
    pacers: Arc<Pacers>,
    collecting: Vec<Position>,
    /// The keys for the next bulk delete.
    garbage: Arc<parking_lot::Mutex<Vec<String>>>,
    report: UnboundedSender<Done>,
    reports: UnboundedReceiver<Done>,
}

impl Jobs {
    pub fn new(lane: Arc<Running>, retention: Arc<Retention>, pacers: Arc<Pacers>) -> Self {
        let (report, reports) = unbounded_channel();
        Self {
            lane,
            retention,
            merges: BTreeMap::new(),
            pacers,
            collecting: Vec::new(),
            garbage: Arc::default(),
            report,
            reports,
        }
    }

    pub async fn next_done(&mut self) -> Option<Done> {
        self.reports.recv().await
    }

    /// Deletes objects a little later, together with those of the next few flushes. The store
    /// repeats a delete that fails, and what a crash leaves is found by a later listing.
    pub fn delete(&self, keys: Vec<String>) {
        let mut gathered = self.garbage.lock();
        let is_first = gathered.is_empty() && !keys.is_empty();
        gathered.extend(keys);
        if is_first {
            let (env, garbage) = (self.lane.env.clone(), self.garbage.clone());
            let slots = self.lane.slots.clone();
            self.lane.env.host.detach(async move {
                let delay = env.config.tuning.collect_delay;
                sleep(delay * GATHER_DELAYS).await;
                let is_on_log_buckets =
                    |key: &String| !slots.is_main() && key.starts_with("lanes/");
                let keys = mem::take(&mut *garbage.lock());
                let (in_log, in_main): (Vec<_>, Vec<_>) =
                    keys.into_iter().partition(is_on_log_buckets);
                sleep(delay).await;
                drop(join(slots.delete(&in_log), env.store.delete(&in_main)).await);
            });
        }
    }

    /// Deletes the epochs that these fences ended. A stored manifest's floor must be past them.
    pub fn collect_epochs(&mut self, fences: &[Position]) {
        for &fence in fences.iter().filter(|fence| !self.collecting.contains(fence)) {
            let (lane, report) = (self.lane.clone(), self.report.clone());
            self.lane.spawn(async move {
                // Epoch 0 has nothing but its fence.
                while fence.epoch.number > 0
                    && let Err(error) = collect_epoch(&lane.env.store, lane.lane, fence).await
                {
                    if !error.is_transient() {
                        return tracing::error!(lane = %lane.lane, "an epoch is kept: {error}");
                    }
                    sleep(lane.env.config.tuning.collect_delay).await;
                }
                drop(report.send(Done::Collected(fence)));
            });
        }
        self.collecting = fences.to_vec();
    }

    /// Starts a merge, unless the shard has one that [`Jobs::end_merge`] has not ended.
    pub fn merge(&mut self, Holding { shard, tenure, history }: Holding) {
        self.merges.entry(shard).or_insert_with(|| {
            let (retention, report) = (self.retention.clone(), self.report.clone());
            let (lane, pacers) = (self.lane.clone(), self.pacers.clone());
            let merge = async move {
                let merged = retention.merge(&lane, shard, tenure, &history, &pacers.merges).await;
                drop(report.send(Done::Merge(shard, tenure, merged.map(|e| e.map(Box::new)))));
            };
            (Instant::now(), self.lane.env.host.start(merge))
        });
    }

    pub fn merge_began(&self, shard: Shard) -> Option<Instant> {
        self.merges.get(&shard).map(|(began, _)| *began)
    }

    pub fn end_merge(&mut self, shard: Shard) {
        self.merges.remove(&shard);
    }

    /// Runs a job of the compactor's own.
    pub fn start(&self, job: impl Future<Output = Done> + Send + 'static) {
        let report = self.report.clone();
        self.lane.spawn(async move { drop(report.send(job.await)) });
    }
}
