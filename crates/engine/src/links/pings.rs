//! When a link needs a ping, and what its pings say about it.
//!
//! One ping is out at a time. Times are those of the failure detector's clock.

use std::{sync::Arc, time::Duration};

use crate::transport::Health;

/// A link is given up when its pong is this late, whatever else arrives.
const HOPELESS: Duration = Duration::from_secs(16);
/// The quickest ping counts for this long, or up to twice that, as a route may grow longer.
const QUICKEST_SPAN: Duration = Duration::from_secs(30);

pub struct Pings {
    health: Arc<Health>,
    /// When the last was sent.
    sent_at: Option<Duration>,
    is_out: bool,
    /// When something last arrived while it was out.
    heard_at: Duration,
    /// Whether an answer has arrived since the last [`Pings::is_due`], and when that last was so.
    is_answered: bool,
    answered_at: Duration,
    quickest: Option<Duration>,
    /// When the current span began, and the quickest since then.
    span: (Duration, Duration),
    /// The time that the last took.
    latest: Duration,
}

/// The least times that must have passed for a ping to be due.
#[derive(Clone, Copy, Default)]
pub struct Gaps {
    pub since_ping: Duration,
    pub since_answer: Duration,
}

impl Pings {
    pub fn new(health: Arc<Health>) -> Self {
        Self {
            span: (health.now(), Duration::MAX),
            health,
            sent_at: None,
            is_out: false,
            heard_at: Duration::ZERO,
            is_answered: false,
            answered_at: Duration::ZERO,
            quickest: None,
            latest: Duration::ZERO,
        }
    }

    pub fn is_due(&mut self, gaps: Gaps) -> bool {
        let now = self.health.now();
        if std::mem::take(&mut self.is_answered) {
            self.answered_at = now;
        }
        let has_passed = |sent_at| {
            now >= sent_at + gaps.since_ping && now >= self.answered_at + gaps.since_answer
        };
        !self.is_out && self.sent_at.is_none_or(has_passed)
    }

    pub fn sent(&mut self) {
        self.health.asked();
        self.heard_at = self.health.now();
        (self.sent_at, self.is_out) = (Some(self.heard_at), true);
    }

    /// Something has arrived. If it is an answer, the link works in both directions.
    pub fn heard(&mut self, is_answer: bool) {
        self.is_answered |= is_answer;
        if self.is_out {
            if is_answer {
                self.health.took(self.silence());
            }
            self.health.heard();
            self.heard_at = self.health.now();
        }
    }

    pub fn answered(&mut self) {
        let took = self.out_for();
        self.health.took(took);
        let (now, (began, of_span)) = (self.health.now(), self.span);
        self.span.1 = of_span.min(took);
        if now >= began + QUICKEST_SPAN {
            (self.quickest, self.span) = (Some(of_span), (now, took));
        }
        let quickest = self.quickest.map_or(took, |quickest| quickest.min(took));
        (self.quickest, self.latest, self.is_out) = (Some(quickest), took, false);
    }

    /// Whether nothing has arrived for too long, or things do but the pong does not, as when only
    /// one direction is cut.
    pub fn is_silent(&self) -> bool {
        self.is_out && self.silence().max(self.out_for() / 2) >= self.health.patience()
    }

    /// Whether this node would vouch for the sequencer. It stops before it suspects it, so that
    /// the first node to suspect it finds the others agreeing.
    pub fn is_lively(&self) -> bool {
        !self.is_out || self.silence() < self.health.patience() * 2 / 3
    }

    pub fn is_hopeless(&self) -> bool {
        self.out_for() >= HOPELESS
    }

    pub fn latest(&self) -> Duration {
        self.latest
    }

    /// What the last ping took, or the next has taken so far. `None` until one has been answered.
    pub fn round_trip(&self) -> Option<Duration> {
        self.quickest.map(|quickest| quickest + self.wait())
    }

    /// How much longer than the quickest the last ping took, or the next has taken so far.
    pub fn wait(&self) -> Duration {
        self.quickest.map_or(Duration::ZERO, |quickest| self.out_for().max(self.latest) - quickest)
    }

    fn silence(&self) -> Duration {
        self.health.now() - self.heard_at
    }

    fn out_for(&self) -> Duration {
        self.sent_at.filter(|_| self.is_out).map_or(Duration::ZERO, |at| self.health.now() - at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A link whose pong is missing, after as long as it takes for `is_over`.
    fn ms_until(is_over: fn(&Pings) -> bool, things_arrive: bool) -> Option<u64> {
        let health = Health::new();
        let mut pings = Pings::new(health.clone());
        pings.sent();
        (100..60_000).step_by(100).find(|_| {
            health.pass(100);
            things_arrive.then(|| pings.heard(false));
            is_over(&pings)
        })
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_that_falls_ever_further_behind_is_broken() {
        assert_eq!(ms_until(|pings| !pings.is_lively(), false), Some(300));
        assert_eq!(ms_until(Pings::is_silent, false), Some(400));
        assert_eq!(ms_until(Pings::is_silent, true), Some(800));
        assert_eq!(ms_until(Pings::is_hopeless, true), Some(16_000));
    }

    #[tokio::test(start_paused = true)]
    async fn a_round_trip_that_has_grown_for_good_is_no_queue() {
        let health = Health::new();
        let mut pings = Pings::new(health.clone());
        let mut wait_ms_after = |count, took_ms| {
            for _ in 0..count {
                pings.sent();
                health.pass(took_ms);
                pings.answered();
            }
            pings.wait().as_millis()
        };
        assert_eq!(wait_ms_after(1, 10), 0);
        assert_eq!(wait_ms_after(100, 200), 190);
        assert_eq!(wait_ms_after(250, 200), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_that_gets_answers_needs_no_ping() {
        let health = Health::new();
        let mut pings = Pings::new(health.clone());
        let gaps = Gaps { since_answer: Duration::from_secs(1), ..Gaps::default() };
        assert!(pings.is_due(gaps));
        pings.sent();
        pings.answered();
        let mut is_due_after = |is_answer| {
            health.pass(600);
            pings.heard(is_answer);
            pings.is_due(gaps)
        };
        let answers = [true, true, true, false, false];
        assert_eq!(answers.map(&mut is_due_after), [false, false, false, false, true]);
    }
}
