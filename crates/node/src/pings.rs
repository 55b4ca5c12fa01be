//! How long an HTTP/2 client has to answer a ping.
//!
//! On a slow link a ping waits behind all that the node has sent before it. So a client may mark a
//! connection as one for transfers. If it freezes, its turns there last for as long as it asked.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hyper::HeaderMap;
use hyper::rt::{Sleep, Timer};
use hyper_util::rt::TokioTimer;

/// A quiet client is pinged this often. If it does not answer, its attempts end.
pub const PING_GAP: Duration = Duration::from_secs(1);
pub const PING_WAIT_MAX: Duration = Duration::from_secs(4);
/// Enough for 4 MiB in the sockets' buffers at 300 kbit/s.
const BULK_EXTRA_WAIT: Duration = Duration::from_secs(116);
const BULK_HEADER: &str = "fencepost-bulk";

/// Hyper fixes its limits before a connection's first request, so they can change only here.
#[derive(Clone, Default)]
pub struct PingTimer {
    is_bulk: Arc<AtomicBool>,
    tokio: TokioTimer,
}

impl PingTimer {
    pub fn note(&self, request: &HeaderMap) {
        if request.contains_key(BULK_HEADER) {
            self.is_bulk.store(true, Relaxed);
        }
    }
}

impl Timer for PingTimer {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        self.tokio.sleep(duration)
    }

    fn sleep_until(&self, deadline: Instant) -> Pin<Box<dyn Sleep>> {
        self.tokio.sleep_until(deadline)
    }

    fn now(&self) -> Instant {
        self.tokio.now()
    }

    /// One sleep serves in turn for the gap before a ping, and for the longer wait after it.
    fn reset(&self, sleep: &mut Pin<Box<dyn Sleep>>, mut deadline: Instant) {
        if self.is_bulk.load(Relaxed) && deadline > self.now() + PING_GAP {
            deadline += BULK_EXTRA_WAIT;
        }
        self.tokio.reset(sleep, deadline);
    }
}
