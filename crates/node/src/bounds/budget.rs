//! A bound on memory that the node gives back by itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fencepost_core::{Error, Result};

/// What a request counts as before its pages, so that one budget bounds their number too.
pub(super) const REQUEST_BYTES: usize = 8 << 10;

/// Memory that requests may hold.
pub struct Budget(Arc<Free>);

struct Free {
    limit_bytes: usize,
    bytes: AtomicUsize,
}

/// Where a [`Ticket`]'s bytes come from.
pub(super) trait Account: Send + Sync {
    fn limit_bytes(&self) -> usize;
    fn take(&self, bytes: usize) -> Result<()>;
    fn give_back(&self, bytes: usize);
}

/// A share of a budget, returned when dropped.
#[must_use]
pub struct Ticket {
    account: Arc<dyn Account>,
    bytes: usize,
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(Free { limit_bytes: bytes, bytes: bytes.into() }))
    }

    /// Never waits: a queue would only turn overload into latency.
    pub fn admit(&self, bytes: usize) -> Result<Ticket> {
        Ticket::new(self.0.clone(), bytes)
    }
}

impl Account for Free {
    fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    fn take(&self, bytes: usize) -> Result<()> {
        let taken = self.bytes.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(bytes));
        taken.map(drop).map_err(|_| {
            Error::Overloaded("too many requests are in flight; wait, then try again".into())
        })
    }

    fn give_back(&self, bytes: usize) {
        self.bytes.fetch_add(bytes, Relaxed);
    }
}

impl Ticket {
    pub(super) fn new(account: Arc<dyn Account>, bytes: usize) -> Result<Self> {
        let mut ticket = Self { account, bytes: 0 };
        ticket.grow(REQUEST_BYTES + bytes).map(|()| ticket)
    }

    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        check_fits(bytes, self.account.limit_bytes())?;
        self.account.take(bytes)?;
        self.bytes += bytes;
        Ok(())
    }

    pub fn shrink(&mut self, bytes: usize) {
        self.bytes -= bytes;
        self.account.give_back(bytes);
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.account.give_back(self.bytes);
    }
}

/// Refuses a request that is larger than its whole budget, as trying again would not help it.
pub(super) fn check_fits(bytes: usize, limit_bytes: usize) -> Result<()> {
    if bytes <= limit_bytes {
        return Ok(());
    }
    Err(Error::TooLarge(format!(
        "this request needs {} MiB of memory, and this node has {} MiB for its kind; divide it, or \
         use a node with more memory",
        bytes.div_ceil(1 << 20),
        limit_bytes >> 20
    )))
}
