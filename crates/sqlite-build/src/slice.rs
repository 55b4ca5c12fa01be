//! The time of brief work.
//!
//! It is the thread's CPU time that counts. By the wall clock, a machine that is short of cores would
//! have every sale run twice. But that clock costs a system call, so a sale is done before it is read.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

/// The work is not timed until it has taken this long.
const UNTIMED: Duration = Duration::from_millis(1);
/// It then gets this much of the thread's time. On a virtual machine, a sale's first touch of new
/// memory can take a few milliseconds.
const CPU_TIME_MAX: Duration = Duration::from_millis(7);

pub struct Slice {
    /// It cannot be over before then.
    look_at: Instant,
    /// By the thread's clock.
    end: Option<Duration>,
}

impl Slice {
    pub fn new(now: Instant) -> Self {
        Self { look_at: now + UNTIMED, end: None }
    }

    /// For work that is not looked at until it has ended.
    pub fn timed_from_now() -> Self {
        Self { look_at: Instant::now() + CPU_TIME_MAX, end: Some(thread_time() + CPU_TIME_MAX) }
    }

    pub fn is_over(&mut self, now: Instant) -> bool {
        if now < self.look_at {
            return false;
        }
        let used = thread_time();
        let left = self.end.get_or_insert(CPU_TIME_MAX + used).saturating_sub(used);
        self.look_at = now + left;
        left.is_zero()
    }
}

/// The CPU time that this thread has had.
pub fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it starts at 0")
}
