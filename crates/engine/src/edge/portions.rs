//! Lets the reader of a feed take each volume at its own pace.
//!
//! A volume gets its next portion once the last has been dropped. So a volume that is slow to handle
//! has nothing queued for it, and the feed is never left unread for its sake.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::alerts::Alerts;

/// No more is fetched from the archive while the reader has this much of it.
const FETCHED_BYTES_MAX: usize = 64 << 20;

/// What a feed's reader holds of the archive. Commits from a window cost no memory of their own.
#[derive(Clone, Default)]
pub struct Lent(Arc<AtomicUsize>);

/// Keeps a volume's next portion back until it is dropped.
pub struct Brake {
    alerts: Arc<Alerts>,
    number: usize,
    lent: Lent,
    bytes: AtomicUsize,
}

impl Lent {
    pub fn has_room(&self) -> bool {
        self.0.load(Relaxed) < FETCHED_BYTES_MAX
    }

    pub fn lend(&self, alerts: &Arc<Alerts>, number: usize, bytes: usize) -> Arc<Brake> {
        self.0.fetch_add(bytes, Relaxed);
        Arc::new(Brake { alerts: alerts.clone(), number, lent: self.clone(), bytes: bytes.into() })
    }
}

impl fencepost_service::Brake for Brake {
    fn lighten(&self) {
        self.lent.0.fetch_sub(self.bytes.swap(0, Relaxed), Relaxed);
        self.alerts.raise(self.number);
    }
}

impl Drop for Brake {
    fn drop(&mut self) {
        fencepost_service::Brake::lighten(self);
    }
}

impl std::fmt::Debug for Brake {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Brake").field("bytes", &self.bytes).finish_non_exhaustive()
    }
}
