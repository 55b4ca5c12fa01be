//! How much longer a command waits than a node, as it may run far from the bucket.
//!
//! Sockets and proxies take megabytes of a put at once, and then show no progress until the answer.
//! A copy that is sent meanwhile halves the speed of both.

use std::time::Duration;

use crate::transfers::STEP_BYTES;

/// What a link is taken to carry until a put has shown otherwise: 1 Mbit/s.
const BYTES_PER_S: f64 = 125e3;
/// The most of a put that moves unseen. It is Linux's largest buffer for a socket.
const UNSEEN_BYTES_MAX: usize = 4 << 20;

/// Half the speed of the last large put, unless that failed.
#[derive(Default)]
pub(crate) struct ThinLink(Option<f64>);

impl ThinLink {
    /// For how long a put may move with no sign of it.
    pub fn put_unseen_for(&self, body_bytes: usize) -> Duration {
        let bytes = body_bytes.min(UNSEEN_BYTES_MAX);
        Duration::from_secs_f64(bytes as f64 / self.0.unwrap_or(BYTES_PER_S))
    }

    /// The same for a get.
    pub fn get_unseen_for(body_bytes: usize) -> Duration {
        Duration::from_secs_f64(body_bytes.min(2 * STEP_BYTES) as f64 / BYTES_PER_S)
    }

    /// A put has succeeded after this time, or has failed.
    pub fn record(&mut self, body_bytes: usize, took: Option<Duration>) {
        if body_bytes > STEP_BYTES {
            self.0 = took.map(|took| BYTES_PER_S.max(body_bytes as f64 / took.as_secs_f64() / 2.0));
        }
    }
}
