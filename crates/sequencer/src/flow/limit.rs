//! Finds how many bytes of credits may be out, from how long links delay their messages.
//!
//! This is a congestion controller, and borrows from TCP's. The limit falls when the delay is over
//! its aim, but only once in each cycle of a credit, since a cut takes that long to show. Otherwise
//! it rises: slowly near the size at which it last had to fall, and quickly far from it, as in CUBIC.
//! So it soon recovers when the queue was not of its own making, or the link has become wider.

use std::time::Duration;

/// Enough of a queue to keep the way out busy.
const DELAY_AIM: Duration = Duration::from_millis(40);
/// The limit never falls below this, so that a light load is not held back when machines are busy
/// with other work. A link of 100 Mbit/s sends it in 80 ms.
const BYTES_MIN: f64 = (1 << 20) as f64;
/// A cut leaves at least this share.
const CUT_MIN: f64 = 0.7;
/// The least and the most that one tick adds, as shares of the limit.
const RISE_MIN: f64 = 0.02;
const RISE_MAX: f64 = 0.3;

pub(super) struct Limit {
    pub bytes: f64,
    /// What it was before the last run of cuts.
    too_many_bytes: f64,
    has_risen: bool,
    cut_at: Duration,
}

impl Limit {
    /// A limit for links that have just proved slow with this much out.
    pub fn new(out_bytes: f64, now: Duration) -> Self {
        let bytes = BYTES_MIN.max(out_bytes * CUT_MIN);
        Self { bytes, too_many_bytes: out_bytes.max(bytes), has_risen: false, cut_at: now }
    }

    /// Takes one tick's delay. `cycle` is how long a credit is usually out. A limit that has held
    /// nothing back has not been put to the test, and does not rise.
    pub fn adjust(&mut self, now: Duration, delay: Duration, cycle: Duration, was_reached: bool) {
        if delay <= DELAY_AIM && was_reached {
            let distance = (self.bytes - self.too_many_bytes).abs() / self.too_many_bytes;
            // A short buffer loses packets long before the delay reaches its aim.
            let caution = (1.0 - delay.div_duration_f64(DELAY_AIM)).powi(4);
            self.bytes *= 1.0 + RISE_MIN.max(distance.min(RISE_MAX) * caution);
            self.has_risen = true;
        } else if delay > DELAY_AIM && now >= self.cut_at + cycle {
            // What would have kept the delay at its aim.
            let share = (cycle + DELAY_AIM).div_duration_f64(cycle + delay);
            if std::mem::take(&mut self.has_risen) {
                self.too_many_bytes = self.bytes;
            }
            self.cut_at = now;
            self.bytes = BYTES_MIN.max(self.bytes * share.max(CUT_MIN));
        }
    }

    pub fn is_at_minimum(&self) -> bool {
        self.bytes == BYTES_MIN
    }
}
