//! Bounds the sales that are under way over HTTP, as an application's pool of connections does.
//!
//! Each has connections of its own. Without a bound, a surge takes all of the generator's processor
//! and open files, and the run measures that in place of the cluster.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};

/// The sales that may be under way through one node.
const ON_A_NODE: usize = 256;
/// The same on one volume. It is less, so that a volume's backlog leaves room for the others.
const ON_A_VOLUME: usize = ON_A_NODE / 2;
/// A sale waits for its place as long as the Rust client lets a start wait.
const WAIT_MAX: Duration = Duration::from_secs(2);

pub struct Places {
    nodes: Vec<Semaphore>,
    volumes: Vec<Semaphore>,
}

impl Places {
    pub fn new(nodes: usize, volumes: usize) -> Self {
        let each = |count, places| (0..count).map(|_| Semaphore::new(places)).collect();
        Self { nodes: each(nodes, ON_A_NODE), volumes: each(volumes, ON_A_VOLUME) }
    }

    /// `None` if no place came in time.
    pub async fn take(&self, node: usize, volume: usize) -> Option<[SemaphorePermit<'_>; 2]> {
        let both = async {
            Some([
                self.volumes[volume].acquire().await.ok()?,
                self.nodes[node].acquire().await.ok()?,
            ])
        };
        tokio::time::timeout(WAIT_MAX, both).await.ok()?
    }
}
