//! Moments on which a node's timers agree. On a quiet node a wake-up costs more than its work.

use std::time::Duration;

use tokio::time::Instant;

#[derive(Clone, Copy)]
pub struct Ticks(Instant);

impl Default for Ticks {
    fn default() -> Self {
        Self(Instant::now())
    }
}

impl Ticks {
    /// The next moment at which the node has run for a multiple of `gap`.
    pub fn next(self, gap: Duration) -> Instant {
        let now = Instant::now();
        now + gap - Duration::from_nanos(((now - self.0).as_nanos() % gap.as_nanos()) as u64)
    }
}
