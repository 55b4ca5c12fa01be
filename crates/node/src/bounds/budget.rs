//! A bound on memory that the node gives back by itself, or keeps for as long as a stream is open.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fencepost_core::{Error, Result};

/// What a request counts as before its pages, so that one budget bounds their number too.
pub(super) const REQUEST_BYTES: usize = 8 << 10;

/// Memory that requests may hold.
pub struct Budget {
    free_bytes: Arc<AtomicUsize>,
}

/// A share of a [`Budget`], returned when dropped.
#[must_use]
pub struct Ticket {
    free_bytes: Arc<AtomicUsize>,
    bytes: usize,
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        Self { free_bytes: Arc::new(bytes.into()) }
    }

    /// Never waits: a queue would only turn overload into latency.
    pub fn admit(&self, bytes: usize) -> Result<Ticket> {
        let mut ticket = Ticket { free_bytes: self.free_bytes.clone(), bytes: 0 };
        ticket.grow(REQUEST_BYTES + bytes).map(|()| ticket)
    }
}

impl Ticket {
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        self.free_bytes.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(bytes)).map_err(
            |_| Error::Overloaded("too many requests are in flight; wait, then try again".into()),
        )?;
        self.bytes += bytes;
        Ok(())
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.free_bytes.fetch_add(self.bytes, Relaxed);
    }
}
