//! Learns how long the store usually takes, to tell when a request is late.

use std::time::Duration;

/// How many requests make one estimate.
const SAMPLES: usize = 128;
const LATE_AFTER_MIN: Duration = Duration::from_millis(25);
/// One estimate is at most this many times the last. Requests that spanned a pause of this process
/// would otherwise make a lost one wait for as long as the pause.
const RISE_MAX: u32 = 4;
/// A request is taken to move at least this much a second.
const BYTES_PER_S: f64 = 40e6;

/// The time after which a request of one kind is worth sending again.
pub(crate) struct Lateness {
    samples: Vec<Duration>,
    late_after: Duration,
}

impl Default for Lateness {
    fn default() -> Self {
        Self { samples: Vec::new(), late_after: Duration::from_millis(200) }
    }
}

impl Lateness {
    pub fn record(&mut self, took: Duration, size_bytes: usize) {
        self.samples.push(took.saturating_sub(transfer_time(size_bytes)));
        if self.samples.len() == SAMPLES {
            // The 90th percentile stays clear of the late requests themselves.
            let (_, usual, _) = self.samples.select_nth_unstable(SAMPLES * 9 / 10);
            self.late_after = usual.mul_f64(1.2).clamp(LATE_AFTER_MIN, self.late_after * RISE_MAX);
            self.samples.clear();
        }
    }

    pub fn late_after(&self, size_bytes: usize) -> Duration {
        self.late_after + transfer_time(size_bytes)
    }
}

fn transfer_time(size_bytes: usize) -> Duration {
    Duration::from_secs_f64(size_bytes as f64 / BYTES_PER_S)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_store_is_learned_but_one_pause_is_not() {
        let mut lateness = Lateness::default();
        let mut estimate = |took_ms| {
            (0..SAMPLES).for_each(|_| lateness.record(Duration::from_millis(took_ms), 0));
            lateness.late_after(0).as_millis()
        };
        assert_eq!([100, 140_000, 100].map(&mut estimate), [120, 480, 120]);
        assert_eq!([1000, 1000].map(&mut estimate), [480, 1200]);
    }
}
