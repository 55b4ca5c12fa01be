//! How long a session's queue of starts may get.
//!
//! The queue may hold what the session sends in a given time at its best recent rate. To that comes
//! whatever has piled up only because the node was slower than that rate. So an outage, a restart or
//! a cold cache fills no queue at the usual load, and a load above the best rate soon does.
//!
//! That lets a short surge pass. One that has filled the queue and goes on gains nothing by a long
//! queue, which then holds only [`TIME_IN_OVERLOAD`] at the present rate.
//!
//! `journal/bounded-queue.md` has the rules that lost.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// Rates are counted over periods of this length.
const PERIOD: Duration = Duration::from_secs(1);
/// The best rate is that of so many periods. Those in which nothing was sent do not count.
const PERIODS_KEPT: usize = 25;
/// A new session begins as if it had sent so many in a period, which is what one core of a node carries.
/// It may have replaced a session whose node has restarted, and has yet to see that node warm.
const FIRST_RATE: usize = 10_000;
/// The excuse loses this share in each period at the best rate. Most periods fall a little short of the best,
/// and in a lasting overload that would add up without end.
const FADING: f64 = 0.02;
/// What the queue holds in a lasting overload. It is enough to keep the node busy.
const TIME_IN_OVERLOAD: Duration = Duration::from_millis(400);

pub struct Bound {
    /// The starts that were sent in each recent period, and the most of them.
    rates: VecDeque<usize>,
    best_rate: usize,
    /// When the present period began, and the starts that it has sent.
    began: Option<Instant>,
    sent: usize,
    /// The starts that have come in that period, refused ones too.
    arrived: usize,
    /// Whether more came in the last period than the best has sent.
    is_outrun: bool,
    /// The starts that would no longer wait if the node had always worked at the best rate.
    excused: f64,
}

impl Default for Bound {
    fn default() -> Self {
        let (rates, best_rate) = ([FIRST_RATE].into(), FIRST_RATE);
        let (began, sent, arrived, is_outrun, excused) = Default::default();
        Self { rates, best_rate, began, sent, arrived, is_outrun, excused }
    }
}

impl Bound {
    /// Notes that a start is sent while `queued` others wait.
    pub fn sent(&mut self, queued: usize, now: Instant) {
        self.end_period(queued, now);
        self.sent += 1;
    }

    /// Notes a start that is offered or refused.
    pub fn arrived(&mut self) {
        self.arrived += 1;
    }

    /// Notes a start that an outage has held back before it reached the queue.
    pub fn excuse(&mut self) {
        self.excused += 1.0;
    }

    /// Whether so many starts are more than may wait, if they are to be sent within `time`.
    pub fn is_passed(&mut self, queued: usize, time: Duration, now: Instant) -> bool {
        self.end_period(queued, now);
        queued as f64 >= self.excused + self.best_rate as f64 * time.div_duration_f64(PERIOD)
    }

    /// The same for a queue that has just been full, if the overload goes on.
    pub fn is_passed_in_overload(&self, queued: usize) -> bool {
        let rate = self.rates.back().copied().unwrap_or(0);
        self.is_outrun && queued as f64 >= rate as f64 * TIME_IN_OVERLOAD.div_duration_f64(PERIOD)
    }

    fn end_period(&mut self, queued: usize, now: Instant) {
        let age = now - *self.began.get_or_insert(now);
        if age < PERIOD {
            return;
        }
        let sent = std::mem::take(&mut self.sent);
        if sent > 0 {
            self.rates.push_back(sent);
            self.rates.drain(..self.rates.len().saturating_sub(PERIODS_KEPT));
            self.best_rate = self.rates.iter().copied().max().unwrap_or(sent);
        }
        let at_best = self.best_rate as f64 * age.div_duration_f64(PERIOD);
        self.is_outrun = std::mem::take(&mut self.arrived) as f64 > at_best;
        let shortfall = at_best - sent as f64;
        let kept = 1.0 - FADING * sent as f64 / self.best_rate as f64;
        self.excused = (kept * self.excused + shortfall).min(queued as f64);
        self.began = Some(now);
    }
}
