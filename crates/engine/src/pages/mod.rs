//! Brings pages into the replicas' caches, and keeps those within their sizes.
//!
//! | module | job |
//! |---|---|
//! | `misses` | Tries each source of a page in order. |
//! | `disk`, `siblings`, `archived` | The sources: the local disk, other nodes, and the bucket. |
//! | `warming` | Decides when all of a volume is wanted. |
//! | `loads` | Fetches what is wanted, a shard at a time. |
//! | `eviction` | Moves pages from memory to disk, and off it. |
//! | `recovery` | Lets a cache outlast a restart, or a gap in its commits. |
//! | `erasing` | Takes erased volumes off the disk. |

mod archived;
mod disk;
mod erasing;
mod eviction;
mod loads;
mod misses;
mod parents;
mod recovery;
mod siblings;
mod warming;

use std::sync::Arc;

use fencepost_core::{Error, Head, Lsn, Page, PageNo, Result, VolumeName};
use fencepost_service::At;
use futures::{FutureExt, try_join};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Semaphore;

pub use self::parents::ParentPages;
use crate::replicas::{Replica, Replicas};
use crate::{env::Env, links::Routes, reads::Reads};

/// Calls to siblings at once. Each takes a connection.
const COPYING_MAX: usize = 32;

pub struct Pages {
    env: Arc<Env>,
    routes: Arc<Routes>,
    replicas: Arc<Replicas>,
    reads: Arc<Reads>,
    /// By [`Replica::serial`], so that a volume's next replica starts afresh.
    volumes: Mutex<FxHashMap<u64, Arc<Volume>>>,
    disk: Option<disk::DiskCache>,
    loads: loads::Loads,
    pressure: eviction::Pressure,
    copying: Semaphore,
}

/// How the fetching of one replica's pages stands.
#[derive(Default)]
struct Volume {
    siblings: Mutex<siblings::Siblings>,
    warmth: Mutex<warming::Warmth>,
    coming: Mutex<loads::Coming>,
    recovery: Mutex<recovery::Recovery>,
    /// Each miss near the head has a clone while it reads just its own pages.
    lone_reads: Arc<()>,
}

impl Pages {
    pub fn start(
        env: Arc<Env>,
        routes: Arc<Routes>,
        replicas: Arc<Replicas>,
        reads: Arc<Reads>,
    ) -> Arc<Self> {
        let this = Arc::new(Self {
            volumes: Mutex::default(),
            disk: disk::DiskCache::open(&env, replicas.budget.clone()),
            loads: loads::Loads::new(),
            pressure: eviction::Pressure::default(),
            copying: Semaphore::new(COPYING_MAX),
            env,
            routes,
            replicas,
            reads,
        });
        let host = &this.env.host;
        host.spawn_upkeep(this.clone().run_eviction().boxed());
        host.spawn_upkeep(this.clone().run_disk_upkeep().boxed());
        host.detach(this.clone().run_refills());
        host.detach(this.clone().run_checkpoints());
        host.detach(this.clone().recover_recent_volumes());
        this
    }

    pub async fn read(
        self: &Arc<Self>,
        volume: &VolumeName,
        at: At,
        pages: &[PageNo],
    ) -> Result<(Head, Vec<Page>)> {
        let (head, contents) = if let At::Lsn(lsn) = at
            && let (replica, known) = self.reads.replica(volume).await?
            && Lsn::EMPTY < lsn
            && lsn <= known.lsn
        {
            // Both may need segments, and need not wait for each other.
            try_join!(self.reads.head(volume, at), self.pages(&replica, lsn, pages))?
        } else {
            // Both may need a proof from the bucket.
            let ((replica, _), head) =
                try_join!(self.reads.replica(volume), self.reads.head(volume, at))?;
            (head, self.pages(&replica, head.lsn, pages).await?)
        };
        match pages.iter().find(|page| **page >= head.page_count) {
            Some(&page) => Err(Error::NoSuchPage { page, page_count: head.page_count }),
            None => Ok((head, contents)),
        }
    }

    /// What the cache takes on disk.
    pub fn disk_bytes(&self) -> u64 {
        self.disk.as_ref().map_or(0, disk::DiskCache::used_bytes)
    }

    fn volume(&self, replica: &Replica) -> Arc<Volume> {
        self.volumes.lock().entry(replica.serial).or_default().clone()
    }

    fn forget_dropped_replicas(&self) {
        let mut volumes = self.volumes.lock();
        if volumes.len() > 2 * self.replicas.count() {
            // The list is made under the lock, or the state of a replica that is newer would go too.
            let kept = FxHashSet::from_iter(self.replicas.all().iter().map(|it| it.serial));
            volumes.retain(|serial, _| kept.contains(serial));
        }
    }
}
