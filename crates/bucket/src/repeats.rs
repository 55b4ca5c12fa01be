//! The one budget for a node's repeats, of requests that are late, have failed or were throttled.
//!
//! A repeat that brings the answer has cost nothing, so a store with scattered faults gets all that
//! it needs. Repeats in vain use the budget up, so a part of the store that is slow is not kept slow.

use tokio::time::Instant;

/// So many are saved up at most.
const SAVED_MAX: f64 = 32.0;
/// Each call that succeeds earns this much of a repeat.
const EARNED_BY_SUCCESS: f64 = 0.05;
/// Time earns a few too, so that the end of an outage is noticed.
const EARNED_PER_S: f64 = 4.0;
/// A repeat counts once more for each this many bytes that it may send in vain.
const BYTES_PER_REPEAT: usize = 128 << 10;
/// Its first bytes cost more, or a link that has just filled would get a copy of every slot in flight.
const FIRST_BYTES_PER_REPEAT: usize = 6 << 10;
const FIRST_REPEATS_MAX: usize = 7;

pub(crate) struct RepeatBudget {
    saved: f64,
    counted_at: Option<Instant>,
}

impl Default for RepeatBudget {
    fn default() -> Self {
        Self { saved: SAVED_MAX, counted_at: None }
    }
}

impl RepeatBudget {
    /// Pays for a repeat and gives its price, if the budget allows it.
    pub fn spend(&mut self, body_bytes: usize) -> Option<f64> {
        let since = self.counted_at.replace(Instant::now());
        self.earn(since.map_or(0.0, |since| since.elapsed().as_secs_f64() * EARNED_PER_S));
        let first = FIRST_REPEATS_MAX.min(body_bytes / FIRST_BYTES_PER_REPEAT);
        let price = (1 + first.max(body_bytes / BYTES_PER_REPEAT)) as f64;
        (self.saved >= price).then(|| self.saved -= price).map(|()| price)
    }

    /// The first copy of a request has succeeded.
    pub fn succeeded(&mut self) {
        self.earn(EARNED_BY_SUCCESS);
    }

    /// A repeat has succeeded. Its call gets back what it spent and one more, so that after an
    /// outage the repeats double with each round trip.
    pub fn helped(&mut self, spent: f64) {
        self.earn(spent + 1.0);
    }

    fn earn(&mut self, repeats: f64) {
        self.saved = SAVED_MAX.min(self.saved + repeats);
    }
}
