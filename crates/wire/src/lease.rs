//! The times on which a sequencer and its successor agree.

use std::time::Duration;

/// For this long after it sent a request that showed it unfenced, a sequencer may call its heads
/// fresh.
pub const LEASE: Duration = Duration::from_millis(300);
/// No running clock is faster than another by this factor.
pub const CLOCK_RATIO_MAX: f64 = 1.1;
/// After this long by a successor's clock, a lease is out by its holder's.
pub const LEASE_WAIT: Duration =
    Duration::from_millis((LEASE.as_millis() as f64 * CLOCK_RATIO_MAX).ceil() as u64);
