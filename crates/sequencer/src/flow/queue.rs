//! The sequencer's picture of the starts that wait at one gate, on all nodes together.

use std::time::Duration;

use fencepost_core::limits::{BURST_TIME_MAX, WAIT_IN_OVERLOAD};

use super::{Gate, TICK};

/// A backlog is let in at up to this many times the rate at which it came.
const SPEED_MAX: f64 = 4.0;
/// How fast the clock runs from the longest wait to that of an overload.
const SPEED_SHEDDING: f64 = 2.0;

#[derive(Clone, Copy)]
pub(super) struct Queue {
    pub gate: Gate,
    /// Set by the first refusal, until nothing waits.
    is_shedding: bool,
}

impl Default for Queue {
    fn default() -> Self {
        Self { gate: Gate::OPEN, is_shedding: false }
    }
}

impl Queue {
    /// Follows the nodes' clocks through a tick.
    pub fn advance(&mut self, time: Duration) {
        let wait = self.gate.wait_after(time).min(BURST_TIME_MAX);
        // Whole milliseconds, so that rounding leaves no backlog behind.
        self.gate.wait = Duration::from_millis(wait.as_millis() as u64);
        self.is_shedding &= !self.gate.wait.is_zero();
    }

    /// How many times the offered rate would clear the backlog.
    pub fn wanted(&self) -> f64 {
        self.speed_to(Duration::ZERO).min(SPEED_MAX)
    }

    /// Lets starts go on at this many times the rate at which they come.
    pub fn admit(&mut self, rate: f64) {
        self.is_shedding |= rate < self.speed_to(BURST_TIME_MAX);
        let speed = match self.is_shedding {
            true => rate.max(self.speed_to(WAIT_IN_OVERLOAD).min(SPEED_SHEDDING)),
            false => rate,
        };
        self.gate.speed = speed as f32;
        self.gate.share = if rate < speed { (rate / speed) as f32 } else { 1.0 };
    }

    /// The speed that brings the wait there in one tick.
    fn speed_to(&self, wait: Duration) -> f64 {
        1.0 + (self.gate.wait.as_secs_f64() - wait.as_secs_f64()) / TICK.as_secs_f64()
    }
}
