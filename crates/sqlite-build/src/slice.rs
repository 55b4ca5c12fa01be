//! The time of brief work.
//!
//! It is the thread's CPU time that counts. By the wall clock, a machine that is short of cores would
//! have every sale run twice. But that clock costs a system call, so a sale is done before it is read.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

use crate::Pace;

/// The work is not timed until it has taken this long.
const UNTIMED: Duration = Duration::from_millis(1);
/// It then gets this much of the thread's time. On a virtual machine, a sale's first touch of new
/// memory can take a few milliseconds.
const CPU_TIME_MAX: Duration = Duration::from_millis(7);
/// On the loop, it gets this much in all.
pub const LOOP_TIME_MAX: Duration = Duration::from_millis(2);

pub struct Slice {
    /// It cannot be over before then.
    look_at: Instant,
    /// By the thread's clock.
    end: Option<Duration>,
    timed: Duration,
}

impl Slice {
    pub fn new(now: Instant, pace: Pace) -> Self {
        let timed = if pace == Pace::OnLoop { LOOP_TIME_MAX - UNTIMED } else { CPU_TIME_MAX };
        Self { look_at: now + UNTIMED, end: None, timed }
    }

    /// For work that is not looked at until it has ended.
    pub fn timed_from_now() -> Self {
        let timed = CPU_TIME_MAX;
        Self { look_at: Instant::now() + timed, end: Some(thread_time() + timed), timed }
    }

    /// Whether the work so far would have had its time on the loop.
    pub fn has_outlasted_loop(&self) -> bool {
        self.end.is_some_and(|end| thread_time() + self.timed > end + LOOP_TIME_MAX - UNTIMED)
    }

    pub fn is_over(&mut self, now: Instant) -> bool {
        if now < self.look_at {
            return false;
        }
        let used = thread_time();
        let left = self.end.get_or_insert(self.timed + used).saturating_sub(used);
        self.look_at = now + left;
        left.is_zero()
    }
}

/// The CPU time that this thread has had.
pub fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it starts at 0")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_for_a_core_does_not_make_work_unfit_for_the_loop() {
        let mut slice = Slice::new(Instant::now(), Pace::Brief);
        for _ in 0..2 {
            std::thread::sleep(LOOP_TIME_MAX);
            assert!(!slice.is_over(Instant::now()));
        }
        let (is_unfit, so_far) = (slice.has_outlasted_loop(), thread_time());
        // A host that takes the core away may have that counted as the thread's time.
        let used = so_far + slice.timed - slice.end.unwrap();
        assert!(!is_unfit || used > LOOP_TIME_MAX - UNTIMED);
        while thread_time() < so_far + LOOP_TIME_MAX {}
        assert!(slice.has_outlasted_loop());
    }
}
