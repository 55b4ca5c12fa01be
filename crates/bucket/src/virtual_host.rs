//! A host on Tokio's clock with seeded randomness, for tests to build on.

use std::time::Duration;

use fencepost_core::Timestamp;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use crate::Host;

/// On a paused runtime of one thread, a seed always gives the same run.
pub struct VirtualHost {
    began: Instant,
    random: Mutex<StdRng>,
}

impl VirtualHost {
    /// The time of day at which every such host starts.
    pub const START: Timestamp = Timestamp(1_800_000_000_000_000);

    /// A host that starts now.
    pub fn new(seed: u64) -> Self {
        Self { began: Instant::now(), random: StdRng::seed_from_u64(seed).into() }
    }
}

impl Host for VirtualHost {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        #[allow(clippy::disallowed_methods, reason = "the test's runtime is the host")]
        tokio::spawn(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    fn uptime(&self) -> Duration {
        self.began.elapsed()
    }

    fn now(&self) -> Timestamp {
        Timestamp(Self::START.0 + self.uptime().as_micros() as u64)
    }

    fn random(&self) -> u64 {
        self.random.lock().random()
    }
}
