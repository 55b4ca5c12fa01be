//! What a link's pings say about it.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// A link is in doubt after this many pings with nothing arriving. Counting pings, not time, keeps a
/// node that was paused itself from blaming others.
const SILENT_PINGS: u32 = 4;
/// The same when things arrive but no pong does, as when only one direction is cut.
const UNANSWERED_PINGS: u32 = 8;
/// It is given up when pongs are this far behind. Every answer then comes too late, and the
/// sequencer's queue for the link would grow without end.
const OUTSTANDING_PINGS: usize = 128;
/// A node vouches for a sequencer while at most this many pings have passed in silence.
const VOUCH_PINGS: u32 = 2;
/// A link that was slow before it fell silent is more likely full than dead. It gets one more ping
/// for each this much delay, up to a limit.
const DELAY_PER_PING: Duration = Duration::from_millis(20);
const SLACK_PINGS_MAX: u32 = 24;

/// A link is slow when its pings take this much longer than its quickest did.
const SLOW: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Pings {
    /// When those were sent that have no pong yet.
    out: VecDeque<Instant>,
    last_sent_at: Option<Instant>,
    since_anything: u32,
    since_pong: u32,
    quickest: Option<Duration>,
    /// The time that the last took.
    latest: Duration,
    /// A running mean of the time that pings took beyond the quickest.
    delay: Duration,
}

impl Pings {
    pub fn sent(&mut self) {
        self.out.push_back(Instant::now());
        self.last_sent_at = self.out.back().copied();
        self.since_anything += 1;
        self.since_pong += 1;
    }

    pub fn heard(&mut self) {
        self.since_anything = 0;
    }

    pub fn answered(&mut self) {
        let took = self.out.pop_front().map(|sent_at| sent_at.elapsed()).unwrap_or_default();
        let quickest = self.quickest.map_or(took, |quickest| quickest.min(took));
        (self.quickest, self.latest, self.since_pong) = (Some(quickest), took, 0);
        self.delay = (self.delay * 3 + (took - quickest)) / 4;
    }

    pub fn is_silent(&self, tolerance: u32) -> bool {
        self.since_anything >= SILENT_PINGS * tolerance + self.slack()
            || self.since_pong >= UNANSWERED_PINGS * tolerance + self.slack()
    }

    pub fn is_hopeless(&self) -> bool {
        self.out.len() >= OUTSTANDING_PINGS
    }

    /// The time since the last ping, if every ping has its pong.
    pub fn idle_for(&self) -> Option<Duration> {
        self.last_sent_at.filter(|_| self.out.is_empty()).map(|at| at.elapsed())
    }

    fn slack(&self) -> u32 {
        let slack = self.delay.saturating_sub(SLOW).div_duration_f64(DELAY_PER_PING);
        (slack as u32).min(SLACK_PINGS_MAX)
    }

    /// How much longer than the quickest the last ping took, or the next has taken so far.
    pub fn wait(&self) -> Duration {
        let so_far = self.out.front().map(Instant::elapsed).unwrap_or_default();
        self.quickest.map_or(Duration::ZERO, |quickest| so_far.max(self.latest) - quickest)
    }

    pub fn is_lively(&self) -> bool {
        self.since_anything <= VOUCH_PINGS + self.slack()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many pings a link breaks that answers one for each `gap` that are sent.
    fn breaks_after(gap: usize) -> Option<usize> {
        let mut pings = Pings::default();
        (1..10_000).find(|sent| {
            pings.sent();
            pings.heard();
            if sent % gap == 0 {
                pings.answered();
            }
            pings.is_silent(1) || pings.is_hopeless()
        })
    }

    #[test]
    fn a_link_that_falls_ever_further_behind_is_broken() {
        assert_eq!(breaks_after(1), None);
        assert!(breaks_after(2).is_some_and(|pings| pings < 300));
    }

    #[test]
    fn a_link_that_was_slow_may_be_silent_for_longer() {
        let silent_after = |delay_ms| {
            let mut pings = Pings { delay: Duration::from_millis(delay_ms), ..Pings::default() };
            (1..).find(|_| {
                pings.sent();
                pings.is_silent(1)
            })
        };
        assert_eq!([0, 40, 250, 60_000].map(silent_after), [4, 4, 15, 28].map(Some));
    }
}
