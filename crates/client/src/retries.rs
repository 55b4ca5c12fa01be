//! One budget for all of a client's transactions that are told `overloaded` and would try again.
//!
//! A retry gets a transaction through a burst. In a lasting overload it only multiplies the
//! requests, and keeps the caller waiting for a refusal. So retries are earned by first tries.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// So many first tries earn one retry.
const TRIES_FOR_A_RETRY: u32 = 5;
/// The retries that can be saved up, which is enough for the backlog of a lane's takeover.
const SAVED_MAX: u32 = 4096;

/// Counts the first tries that are still owed for past retries.
#[derive(Default)]
pub struct RetryBudget(AtomicU32);

impl RetryBudget {
    pub fn note_first_try(&self) {
        _ = self.0.fetch_update(Relaxed, Relaxed, |owed| owed.checked_sub(1));
    }

    /// Whether one more retry may be made. If so, it is counted.
    pub fn take(&self) -> bool {
        let spend =
            |owed| (owed < SAVED_MAX * TRIES_FOR_A_RETRY).then_some(owed + TRIES_FOR_A_RETRY);
        self.0.fetch_update(Relaxed, Relaxed, spend).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_retried_and_a_lasting_overload_one_time_in_five() {
        let budget = RetryBudget::default();
        assert_eq!((0..10_000).filter(|_| budget.take()).count(), 4096);
        let refused_and_retried = |_: &u32| (budget.note_first_try(), budget.take()).1;
        assert_eq!((0..1000).filter(refused_and_retried).count(), 200);
    }
}
