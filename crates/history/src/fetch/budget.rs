//! The caps on a node's background work. Live reads and flushes pass them all.

use std::{hash::BuildHasher, hash::Hash, sync::Arc};

use fencepost_bucket::Host;
use fencepost_wire::segments::{Index, Segment};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::format::Extent;

/// Catch-up reads in flight from one queue. Further ones wait in order of arrival.
const READS_MAX: usize = 96;
const FEEDS: Limits = Limits { share_reads_max: 24, read_bytes: 1 << 20 };
/// An export makes a small read of every segment for each stretch of pages.
const SCANS: Limits = Limits { share_reads_max: 64, read_bytes: 512 << 10 };
/// A chunk is copied into new memory, and the first reads of a crowd want hundreds. So it counts this
/// many times, or they would take all cores before any pace could notice.
const CHUNK_WEIGHT: u32 = 4;
/// Volumes are hashed to this many shares.
const SHARES: usize = 509;
/// Below the host's number of threads, so that a flush never finds a long queue there.
const COMPUTING_MAX: usize = 6;
/// Steps of merges. A large one holds about one step's bytes, and counts twice.
const MERGES_MAX: usize = 4;
/// Parts of uploads that are being compressed or sent. An uploader past this waits.
const UPLOAD_PARTS_MAX: usize = 6;

/// Who is waiting for a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// A transaction or a snapshot read. It never queues behind catch-up.
    Live,
    /// A feed that is behind, or an export. These share a capped budget, fairly by volume.
    CatchUp,
}

/// On whose account a read is made.
#[derive(Clone, Copy)]
pub struct Requester {
    pub priority: Priority,
    /// Whether it is a large scan, whose bytes nobody else is about to want.
    pub is_solitary: bool,
    /// Whether it is one of many feeds that are behind, whose commits would fill any cache.
    pub is_in_a_crowd: bool,
    /// The size of the object, if it is known and more of it will be wanted.
    pub object_bytes: Option<u32>,
    share: usize,
}

impl Requester {
    pub const LIVE: Self = Self {
        priority: Priority::Live,
        is_solitary: false,
        is_in_a_crowd: false,
        object_bytes: None,
        share: 0,
    };

    pub fn new(priority: Priority, owner: &impl Hash) -> Self {
        let share = (FxBuildHasher.hash_one(owner) % SHARES as u64) as usize;
        Self { priority, share, ..Self::LIVE }
    }

    /// Lets a small young segment come whole with its index.
    pub fn for_leaves_of(mut self, segment: &Segment) -> Self {
        if segment.is_young() && matches!(segment.index, Index::Leaf(_)) {
            let last = segment.ledger.unwrap_or(segment.heads);
            self.object_bytes = last.offset.checked_add(last.len);
        }
        self
    }
}

struct Limits {
    /// The most reads that one volume may hold or queue for, so that volumes take turns.
    share_reads_max: u32,
    /// A large read counts once more for each of these, which bounds the bytes in flight.
    read_bytes: u32,
}

/// Catch-up reads that wait for their turn.
pub struct Gate {
    limits: Limits,
    all: Semaphore,
    shares: Vec<Semaphore>,
}

impl Gate {
    fn new(limits: Limits) -> Self {
        let shares = (0..SHARES).map(|_| Semaphore::new(limits.share_reads_max as usize)).collect();
        Self { limits, all: Semaphore::new(READS_MAX), shares }
    }

    /// Runs a read of `extent` when its turn comes.
    pub async fn run<T>(
        &self,
        requester: Requester,
        extent: Extent,
        read: impl Future<Output = T>,
    ) -> T {
        self.admit(requester, self.cost(extent), self.cost(extent), read).await
    }

    /// Like [`Gate::run`], but one at a time: for reads of a chunk, which the first will make needless.
    pub async fn run_alone<T>(
        &self,
        requester: Requester,
        extent: Extent,
        read: impl Future<Output = T>,
    ) -> T {
        self.admit(requester, self.limits.share_reads_max, CHUNK_WEIGHT * self.cost(extent), read)
            .await
    }

    fn cost(&self, extent: Extent) -> u32 {
        extent.len.div_ceil(self.limits.read_bytes).clamp(1, self.limits.share_reads_max)
    }

    async fn admit<T>(
        &self,
        requester: Requester,
        of_share: u32,
        of_all: u32,
        read: impl Future<Output = T>,
    ) -> T {
        if requester.priority == Priority::Live {
            return read.await;
        }
        let _share = self.shares[requester.share].acquire_many(of_share).await;
        let _turn = self.all.acquire_many(of_all).await;
        read.await
    }
}

pub struct Budget {
    /// Reads of the bucket.
    pub reads: Gate,
    /// The same, for solitary scans.
    pub scans: Gate,
    host: Arc<dyn Host>,
    /// By [`Priority`].
    computing: [Semaphore; 2],
    merges: Semaphore,
    upload_parts: Arc<Semaphore>,
}

impl Budget {
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self {
            reads: Gate::new(FEEDS),
            scans: Gate::new(SCANS),
            host,
            computing: [COMPUTING_MAX; 2].map(Semaphore::new),
            merges: Semaphore::new(MERGES_MAX),
            upload_parts: Arc::new(Semaphore::new(UPLOAD_PARTS_MAX)),
        }
    }

    /// Runs background work that needs much CPU.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.compute_for(Requester { priority: Priority::CatchUp, ..Requester::LIVE }, work).await
    }

    /// The same for a read. A live one passes those that wait.
    pub async fn compute_for<T: Send + 'static>(
        &self,
        requester: Requester,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _turn = self.computing[requester.priority as usize].acquire().await;
        match requester.priority {
            Priority::Live => self.host.compute_urgently(work).await,
            Priority::CatchUp => self.host.compute(work).await,
        }
    }

    /// Runs a step of a merge when its turn comes.
    pub async fn merge<T>(&self, is_large: bool, step: impl Future<Output = T>) -> T {
        let _turn = self.merges.acquire_many(1 + u32::from(is_large)).await;
        step.await
    }

    /// Waits for room to send one more part of an upload.
    pub async fn upload_part(&self) -> OwnedSemaphorePermit {
        self.upload_parts.clone().acquire_owned().await.expect("the semaphore is never closed")
    }
}
