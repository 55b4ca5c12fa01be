//! A compactor's work in the background: merging segments, and deleting what is no longer listed.

use std::collections::BTreeMap;
use std::{mem, sync::Arc, time::Duration};

use fencepost_bucket::Task;
use fencepost_core::{Error, Result, Shard, Tenure};
use fencepost_history::{Edit, Reach, ShardHistory, doubt_after_sweep};
use fencepost_log::{Position, collect_epoch};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::sleep;

use super::{Retention, Running, pacers::Pacers, start::condemn};

/// No tenure before this one has written anything.
const FIRST_TENURE: Tenure = Tenure { moves: 0, epoch: 1 };
/// Garbage is gathered for this many collection delays. A busy lane then nearly fills a bulk delete.
const GATHER_DELAYS: u32 = 2;
/// A sweep lists a whole shard, and nothing waits for it.
const SWEEP_RETRY_GAP: Duration = Duration::from_secs(60);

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
    /// A sweep has found commits that the shard's history lacks.
    Lost(Shard, Box<Edit>),
    /// A sweep of this history has failed for good.
    Unswept(Holding, Reach, Error),
    /// A history that was in doubt has been compared with its folder.
    Settled(Shard, Tenure, Result<Box<Edit>>),
}

pub struct Jobs {
    lane: Arc<Running>,
    retention: Arc<Retention>,
    merges: BTreeMap<Shard, Task>,
    pacers: Arc<Pacers>,
    /// The shards that may have leftovers of earlier tenures, each as this tenure found it.
    unswept: BTreeMap<Shard, Reach>,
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
            unswept: BTreeMap::new(),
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
    /// repeats a delete that fails, and what a crash leaves is found by a later epoch or tenure.
    pub fn delete(&self, keys: Vec<String>) {
        let mut gathered = self.garbage.lock();
        let is_first = gathered.is_empty() && !keys.is_empty();
        gathered.extend(keys);
        if is_first {
            let (env, garbage) = (self.lane.env.clone(), self.garbage.clone());
            self.lane.env.host.detach(async move {
                let delay = env.config.tuning.collect_delay;
                sleep(delay * GATHER_DELAYS).await;
                let keys = mem::take(&mut *garbage.lock());
                sleep(delay).await;
                drop(env.store.delete(&keys).await);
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
            let pacers = self.pacers.clone();
            self.lane.env.host.start(async move {
                let merged = retention.merge(shard, tenure, &history, &pacers.merges).await;
                drop(report.send(Done::Merge(shard, tenure, merged.map(|e| e.map(Box::new)))));
            })
        });
    }

    pub fn end_merge(&mut self, shard: Shard) {
        self.merges.remove(&shard);
    }

    /// Runs a job of the compactor's own.
    pub fn start(&self, job: impl Future<Output = Done> + Send + 'static) {
        let report = self.report.clone();
        self.lane.spawn(async move { drop(report.send(job.await)) });
    }

    /// Notes how far a shard's volumes had come when it got here.
    pub fn inherit(&mut self, shard: Shard, reach: Reach) {
        self.unswept.insert(shard, reach);
    }

    /// Deletes what earlier tenures left, once. The history must be as stored, and the log must
    /// hold no upload of theirs.
    pub fn sweep(&mut self, Holding { shard, tenure, history }: Holding) {
        let Some(reach) = self.unswept.remove(&shard).filter(|_| tenure > FIRST_TENURE) else {
            return;
        };
        let (lane, env, report) = (self.lane.clone(), self.lane.env.clone(), self.report.clone());
        self.lane.spawn(async move {
            let delay = env.config.tuning.collect_delay;
            sleep(delay + env.host.jitter(delay)).await;
            while let Err(error) = env.history.sweep(shard, tenure, &history, &[], &reach).await {
                if let Some(edit) = doubt_after_sweep(shard, &error) {
                    drop(report.send(Done::Lost(shard, Box::new(edit))));
                    return lane.with(|core| condemn(&mut core.sequencer, shard, error));
                }
                if !error.is_transient() {
                    let swept = Holding { shard, tenure, history };
                    return drop(report.send(Done::Unswept(swept, reach, error)));
                }
                warn_unswept(shard, &error);
                sleep(SWEEP_RETRY_GAP + env.host.jitter(SWEEP_RETRY_GAP)).await;
            }
        });
    }

    /// A merge may have deleted segments of the history that was swept, so a later one gets a try.
    pub fn end_sweep(&mut self, swept: Holding, held: Holding, reach: Reach, error: &Error) {
        if swept.history == held.history {
            warn_unswept(held.shard, error);
        } else {
            self.inherit(held.shard, reach);
        }
    }

    /// The shard has left the lane.
    pub fn forget(&mut self, shard: Shard) {
        self.end_merge(shard);
        self.unswept.remove(&shard);
    }
}

fn warn_unswept(shard: Shard, error: &Error) {
    tracing::warn!("cannot delete the leftovers of shard {shard}: {error}");
}
