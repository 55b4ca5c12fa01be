//! How long puts wait in a queue on their way to the store.
//!
//! The longer a batch takes to be durable, the more slots carry it, so a queue would feed itself.
//! The pipeline therefore adds this wait to the gap between slots: fewer slots, with fewer copies.

use std::{collections::VecDeque, time::Duration};

/// The median is of this many puts, so that a few late ones do not move it.
const SAMPLES: usize = 15;
/// A median up to this many times the usual one, plus a margin for stores that answer at once, is chance.
const CHANCE_FACTOR: f64 = 1.4;
const CHANCE_MARGIN: Duration = Duration::from_millis(5);
/// With each put, the usual median moves by these shares of its distance from the present one. It
/// rises slowly, so that a growing queue is not taken for a slower store.
const USUAL_FALLS: f64 = 1.0 / 128.0;
const USUAL_RISES: f64 = 1.0 / 512.0;

#[derive(Default)]
pub(crate) struct PutQueue {
    put_times: VecDeque<Duration>,
    usual: Option<Duration>,
    wait: Duration,
}

impl PutQueue {
    pub fn wait(&self) -> Duration {
        self.wait
    }

    pub fn put_took(&mut self, took: Duration) {
        self.put_times.push_back(took);
        if self.put_times.len() < SAMPLES {
            return;
        }
        let mut times = Vec::from(self.put_times.clone());
        self.put_times.pop_front();
        let median = *times.select_nth_unstable(SAMPLES / 2).1;
        let usual = self.usual.unwrap_or(median);
        self.wait = median.saturating_sub(usual.mul_f64(CHANCE_FACTOR) + CHANCE_MARGIN);
        let share = if median < usual { USUAL_FALLS } else { USUAL_RISES };
        self.usual = Some(usual.mul_f64(1.0 - share) + median.mul_f64(share));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_ms_after(queue: &mut PutQueue, puts: usize, put_ms: u64) -> u128 {
        (0..puts).for_each(|_| queue.put_took(Duration::from_millis(put_ms)));
        queue.wait().as_millis()
    }

    #[test]
    fn slow_puts_are_a_queue_until_they_prove_to_be_the_stores_own_pace() {
        let mut queue = PutQueue::default();
        assert_eq!(wait_ms_after(&mut queue, 50, 50), 0);
        assert_eq!(wait_ms_after(&mut queue, 3, 800), 0);
        assert_eq!(wait_ms_after(&mut queue, 20, 50), 0);
        assert_eq!(wait_ms_after(&mut queue, 8, 150), 75);
        assert!(wait_ms_after(&mut queue, 100, 150) > 40);
        assert_eq!(wait_ms_after(&mut queue, 400, 150), 0);
    }
}
