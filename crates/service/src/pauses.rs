//! Notices that a node has not been running, and so may have missed news. All times are uptimes.

use std::time::Duration;

/// A longer gap between two ticks is a pause.
const TICK_GAP_MAX: Duration = Duration::from_secs(4);
/// A node that has had no news this long after a pause is taken to be cut off.
const WAKING_TIME: Duration = Duration::from_secs(10);

/// Its owner must tick about once a second.
pub struct Pauses {
    ticked_at: Duration,
    /// When the node will have had the time to catch up with its last pause.
    awake_at: Duration,
}

impl Pauses {
    /// For a node that is running at `time`.
    pub fn since(time: Duration) -> Self {
        Self { ticked_at: time, awake_at: time }
    }

    /// Notes that it is running.
    pub fn tick(&mut self, now: Duration) {
        if now > std::mem::replace(&mut self.ticked_at, now) + TICK_GAP_MAX {
            self.wake(now);
        }
    }

    /// Takes it that a pause has lasted until `now`.
    pub fn wake(&mut self, now: Duration) {
        self.awake_at = now + WAKING_TIME;
    }

    /// Whether a pause has just ended.
    pub fn is_waking(&self, now: Duration) -> bool {
        now > self.ticked_at + TICK_GAP_MAX || now < self.awake_at
    }
}
