//! Finds how many bytes a second a lane may spend, from how long links delay their messages.
//!
//! This is a congestion controller, and borrows from TCP's. The rate is that of a window which goes
//! round once in [`CYCLE`] plus the delay, so it gives way to a queue at once. The window falls when
//! the delay is over its aim, but only once in each cycle, since a cut takes that long to show.
//! Otherwise it rises: slowly while there is any queue, and quickly when there is none, the more so far
//! from the size at which it last had to fall. So it soon recovers when the link has become wider.

use std::time::Duration;

/// About the time from a change of the terms until it shows in the links' delay.
const CYCLE: Duration = Duration::from_millis(200);
/// Enough of a queue to keep the way out busy.
const DELAY_AIM: Duration = Duration::from_millis(40);
/// A lighter load starts no rationing, and no cut goes lower. It is not the commits that make links
/// slow then, but perhaps machines that are busy with other work.
pub(super) const RATE_MIN: f64 = 1.5e6;
/// A cut leaves at least this share.
const CUT_MIN: f64 = 0.7;
/// What one tick adds, as shares of the limit: at least this for each second since the last cut, and
/// between these two while there is no queue at all.
const RISE_MIN: f64 = 0.002;
const RISE_FREE: f64 = 0.15;
const RISE_MAX: f64 = 0.5;
/// Cuts that are closer than this make one run.
const RUN_GAP: Duration = Duration::from_secs(2);
/// A run that has lasted this long, and has left less than this share, would have drained a queue.
const LONG_RUN: Duration = Duration::from_secs(4);
const LONG_RUN_SHARE: f64 = 0.7;

pub(super) struct Limit {
    /// The rate while links delay nothing.
    free_rate: f64,
    /// A running mean of what that was before each run of cuts.
    too_high: f64,
    delay: Duration,
    has_risen: bool,
    cut_at: Duration,
    /// When the latest run of cuts began, and the free rate before it.
    run: (Duration, f64),
}

impl Limit {
    /// A limit for links that have just proved slow at this rate. There is no cut yet: if the delay
    /// is gone within a cycle, the backlog is let in at once.
    pub fn new(rate: f64, delay: Duration, now: Duration) -> Self {
        let too_high = RATE_MIN.max(rate);
        let free_rate = too_high * (CYCLE + DELAY_AIM).div_duration_f64(CYCLE);
        Self { free_rate, too_high, delay, has_risen: false, cut_at: now, run: (now, free_rate) }
    }

    pub fn rate(&self) -> f64 {
        self.free_rate * CYCLE.div_duration_f64(CYCLE + self.delay)
    }

    /// Takes one tick's delay. A limit that has held nothing back has not been put to the test, and
    /// does not rise.
    pub fn adjust(&mut self, now: Duration, delay: Duration, was_reached: bool) {
        let is_draining = delay < std::mem::replace(&mut self.delay, delay);
        if delay <= DELAY_AIM && was_reached {
            let distance = (self.free_rate - self.too_high).abs() / self.too_high;
            // A short buffer loses packets long before the delay reaches its aim.
            let caution = (1.0 - delay.div_duration_f64(DELAY_AIM)).powi(16);
            let least = RISE_MIN * (now - self.cut_at).as_secs_f64();
            self.free_rate *= 1.0 + least.max((RISE_FREE + distance) * caution).min(RISE_MAX);
            self.has_risen = true;
        } else if delay > DELAY_AIM && !is_draining && now >= self.cut_at + CYCLE + delay {
            // What would have kept the delay at its aim.
            let share = (CYCLE + DELAY_AIM).div_duration_f64(CYCLE + delay);
            if std::mem::take(&mut self.has_risen) {
                self.too_high = self.too_high.midpoint(self.free_rate);
            }
            if now > self.cut_at + RUN_GAP {
                self.begin_run(now);
            }
            self.cut_at = now;
            self.free_rate = RATE_MIN.max(self.free_rate * share.max(CUT_MIN));
        }
    }

    /// Whether the delay has just called for another cut, after many that should have ended it.
    pub fn cuts_in_vain(&self, now: Duration) -> bool {
        let (began, before) = self.run;
        self.cut_at == now && now >= began + LONG_RUN && self.free_rate < before * LONG_RUN_SHARE
    }

    /// Forgets the cuts so far, but keeps the rate.
    pub fn begin_run(&mut self, now: Duration) {
        self.run = (now, self.free_rate);
    }

    pub fn is_at_minimum(&self) -> bool {
        self.free_rate == RATE_MIN
    }
}
