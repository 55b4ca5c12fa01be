//! Lets the reader of a feed take each volume at its own pace.
//!
//! A volume gets its next portion once the last has been dropped. So a volume that is slow to handle
//! has nothing queued for it, and the feed is never left unread for its sake.
//!
//! Portions from a window cost no memory of their own. Those from the archive do, so all feeds of a
//! node share a budget for them. Feeds that are not read can use it up, and then slow the others down
//! to the few portions that each is sure of.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::prefetch::Counted;
use crate::replicas::Alerts;

/// The fetches and fetched portions that a feed may always have, and the most that it may.
const PORTIONS_MIN: usize = 8;
const PORTIONS_MAX: usize = 256;
/// What a fetch counts as until its size is known.
pub const FETCH_BYTES: usize = 2 << 20;

/// What one feed has fetched from the archive, or is fetching.
#[derive(Clone)]
pub struct Lent {
    portions: Arc<AtomicUsize>,
    node_bytes: Arc<AtomicUsize>,
    node_bytes_max: usize,
}

/// One fetch or portion, which counts until this is dropped.
pub struct Charge {
    lent: Lent,
    bytes: usize,
}

/// Keeps a volume's next portion back until it is dropped.
pub struct Brake {
    alerts: Arc<Alerts>,
    number: usize,
    charge: Mutex<Option<Charge>>,
    is_light: AtomicBool,
    _handed_out: Option<Counted>,
}

impl Lent {
    pub fn new(node_bytes: Arc<AtomicUsize>, node_bytes_max: usize) -> Self {
        Self { portions: Arc::default(), node_bytes, node_bytes_max }
    }

    pub fn has_room(&self) -> bool {
        let has_bytes = self.node_bytes.load(Relaxed) < self.node_bytes_max;
        self.portions.load(Relaxed) < if has_bytes { PORTIONS_MAX } else { PORTIONS_MIN }
    }

    pub fn charge(&self, bytes: usize) -> Charge {
        self.portions.fetch_add(1, Relaxed);
        self.node_bytes.fetch_add(bytes, Relaxed);
        Charge { lent: self.clone(), bytes }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.lent.portions.fetch_sub(1, Relaxed);
        self.lent.node_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Brake {
    pub fn new(
        alerts: &Arc<Alerts>,
        number: usize,
        charge: Option<Charge>,
        _handed_out: Option<Counted>,
    ) -> Arc<Self> {
        let (charge, is_light) = (charge.into(), false.into());
        Arc::new(Self { alerts: alerts.clone(), number, charge, is_light, _handed_out })
    }

    /// Whether its reader has said that it may keep it for long.
    pub fn is_light(&self) -> bool {
        self.is_light.load(Relaxed)
    }
}

impl fencepost_service::Brake for Brake {
    fn lighten(&self) {
        self.charge.lock().take();
        self.is_light.store(true, Relaxed);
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
        f.debug_struct("Brake").finish_non_exhaustive()
    }
}
