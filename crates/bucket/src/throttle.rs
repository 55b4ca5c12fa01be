//! One budget for the retries of all requests that the store has throttled.

use std::time::Duration;

use tokio::time::Instant;

/// Each request that succeeds pays for one prompt retry, and this many are saved up at most. So
/// scattered 503s cost little time, and a store that refuses everything gets no storm of retries.
const RETRIES_MAX: u32 = 32;

pub(crate) struct Throttle {
    retries: u32,
    throttled_at: Option<Instant>,
}

impl Default for Throttle {
    fn default() -> Self {
        Self { retries: RETRIES_MAX, throttled_at: None }
    }
}

impl Throttle {
    pub fn succeeded(&mut self) {
        self.retries = RETRIES_MAX.min(self.retries + 1);
    }

    /// Notes a throttled request, and says whether the budget allows a prompt retry.
    pub fn throttled(&mut self) -> bool {
        self.throttled_at = Some(Instant::now());
        self.retries.checked_sub(1).map(|left| self.retries = left).is_some()
    }

    pub fn was_within(&self, time: Duration) -> bool {
        self.throttled_at.is_some_and(|at| at.elapsed() <= time)
    }
}
