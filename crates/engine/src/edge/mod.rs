//! The side of a node that serves clients, from replicas of the volumes that they use.

mod alerts;
mod archive;
mod catalog;
mod commits;
mod disk;
mod eviction;
mod feed;
mod foresight;
mod homes;
mod listings;
mod misses;
mod partial;
mod peeks;
mod portions;
mod preview;
mod reads;
mod recovery;
mod relay;
mod replica;
mod replicas;
mod siblings;
mod table;
mod transaction;
mod turns;
mod view;
mod warming;

use std::sync::Arc;

use fencepost_core::{Error, Result, Shard, limits::REQUEST_TIME_MAX};
use fencepost_sequencer::Answer;
use tokio::sync::Semaphore;

use crate::{config::Env, links::Routes};
pub use disk::{Disk, Files};
pub use homes::Directory;
pub use replicas::Replicas;

/// Calls to siblings at once. Each takes a connection.
const COPYING_MAX: usize = 32;

pub struct Edge {
    env: Arc<Env>,
    routes: Arc<Routes>,
    pub replicas: Arc<Replicas>,
    catalogs: catalog::Catalogs,
    listings: listings::Listings,
    disk: Option<disk::DiskCache>,
    windows: warming::Windows,
    pressure: eviction::Pressure,
    copying: Semaphore,
    /// By shard, the volumes whose sequencer feeds may ask where to start.
    starting: [Semaphore; Shard::COUNT],
    /// What all feeds of portions hold of the archive.
    lent_bytes: Arc<std::sync::atomic::AtomicUsize>,
}

impl Edge {
    pub fn new(env: Arc<Env>, routes: Arc<Routes>, replicas: Arc<Replicas>) -> Arc<Self> {
        let edge = Arc::new(Self {
            catalogs: catalog::Catalogs::default(),
            listings: listings::Listings::default(),
            disk: disk::DiskCache::open(&env),
            windows: warming::Windows::new(&env.config),
            pressure: eviction::Pressure::default(),
            copying: Semaphore::new(COPYING_MAX),
            starting: std::array::from_fn(|_| Semaphore::new(feed::SHARD_STARTS_MAX)),
            lent_bytes: Arc::default(),
            env,
            routes,
            replicas,
        });
        let host = &edge.env.host;
        host.detach(edge.clone().run_eviction());
        host.detach(edge.clone().run_disk_upkeep());
        host.detach(edge.clone().run_refills());
        host.detach(edge.clone().run_checkpoints());
        host.detach(edge.clone().recover_recent_volumes());
        edge
    }

    /// What the cache takes on disk.
    pub fn disk_bytes(&self) -> u64 {
        self.disk.as_ref().map_or(0, disk::DiskCache::used_bytes)
    }
}

/// Gives up on a request that changes nothing, in time to say so.
pub async fn in_time<T>(request: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(REQUEST_TIME_MAX, request).await.unwrap_or_else(|_| Err(out_of_time()))
}

fn out_of_time() -> Error {
    Error::Unavailable(
        "the volume's sequencer or the object store did not answer in time; try again".into(),
    )
}

/// Only a peer of another protocol version, which is not let in, could give such an answer.
fn unexpected(answer: &Answer) -> Error {
    tracing::error!(?answer, "a sequencer gave the wrong kind of answer");
    Error::Unavailable("a sequencer gave the wrong kind of answer".into())
}
