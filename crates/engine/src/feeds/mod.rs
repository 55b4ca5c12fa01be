//! Delivers each volume's commits in order: from its replica's window, or else from segments.
//!
//! [`cursors`] is one feed. [`catalog`] finds the new volumes of a prefix, [`portions`] lets each
//! volume go at its own pace, and [`partial`] leaves damaged shards out. A connection's [`table`] delivers
//! for those of its feeds that are current. [`prefetch`] bounds the commits that all of them hold.
//! [`quiet`] has the volumes of a very large feed while they do not move.
//! [`pace`] has late feeds give way to sales, and [`keepers`] finds the rows of their commits.

mod catalog;
mod cursors;
mod fetch_size;
mod held;
mod keepers;
mod pace;
mod partial;
mod portions;
mod prefetch;
mod quiet;
mod table;

use std::sync::{Arc, atomic::AtomicUsize};

use fencepost_core::Shard;
use fencepost_service::Deferrable;
use tokio::sync::Semaphore;

use crate::{env::Env, links::Routes, reads::Reads, replicas::Replicas};
pub use table::Table;

/// The volumes of one feed that may be asking their sequencers where to start.
const STARTS_AT_ONCE: usize = 1024;
/// The same for all of a node's feeds together, in each shard. Their questions go ahead of commits.
const SHARD_STARTS_MAX: usize = STARTS_AT_ONCE / Shard::COUNT;
/// The prefetch buffer holds one part in this many of the cache's size, and at least so many bytes.
const BUFFER_SHARE: usize = 8;
const BUFFER_BYTES_MIN: usize = 16 << 20;

pub struct Feeds {
    env: Arc<Env>,
    routes: Arc<Routes>,
    replicas: Arc<Replicas>,
    reads: Arc<Reads>,
    catalogs: catalog::Catalogs,
    held: held::Held,
    /// By shard, the volumes whose sequencer feeds may ask where to start.
    starting: [Semaphore; Shard::COUNT],
    /// What all feeds of portions hold of the archive.
    lent_bytes: Arc<AtomicUsize>,
    buffer: prefetch::PrefetchBuffer,
    pace: Arc<pace::Pace>,
    pub keepers: keepers::Keepers,
}

impl Feeds {
    pub fn new(
        env: Arc<Env>,
        routes: Arc<Routes>,
        replicas: Arc<Replicas>,
        reads: Arc<Reads>,
    ) -> Arc<Self> {
        let starting = std::array::from_fn(|_| Semaphore::new(SHARD_STARTS_MAX));
        let (catalogs, lent_bytes) = Default::default();
        let held = held::Held::new(replicas.budget.clone());
        let buffer_bytes = BUFFER_BYTES_MIN.max(env.config.cache_bytes / BUFFER_SHARE);
        let buffer_bytes = buffer_bytes.min(env.config.tuning.fetch_bytes_max / 2);
        let buffer = prefetch::PrefetchBuffer::new(buffer_bytes);
        let pace = pace::Pace::new(env.host.clone());
        let keepers = keepers::Keepers::new(env.clone(), routes.clone());
        Arc::new(Self {
            env,
            routes,
            replicas,
            reads,
            catalogs,
            held,
            starting,
            lent_bytes,
            buffer,
            pace,
            keepers,
        })
    }

    pub async fn await_spare_time(&self, work: Deferrable<'_>) {
        match work {
            Deferrable::Decoding { volume, commits, cold_pages } => {
                let new_per_s = self.replicas.get(volume).map_or(0.0, |it| it.commits_per_s());
                self.pace.turn_to_decode(volume, commits, cold_pages, new_per_s).await;
            }
            Deferrable::Statements(count) => self.pace.turn_to_run(count).await,
        }
    }
}
