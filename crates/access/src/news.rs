//! How current a node's knowledge of ended tokens is. All times are uptimes.

use std::time::Duration;

use fencepost_service::Pauses;

use crate::rotation::NOTICE;

/// How often a node notes that it is running.
pub const TICK: Duration = Duration::from_secs(1);
/// News is overdue at this age. That leaves the time to ask a few peers within the [`NOTICE`].
const OVERDUE: Duration = Duration::from_secs(6);

pub struct News {
    /// When the last read of the revoked tokens began that the bucket has answered.
    pub listed_at: Duration,
    /// When the identity was last read.
    pub identified_at: Duration,
    /// The number of the newest secret that a peer has. No peer tells the secret itself.
    pub newest_secret: u32,
    /// A peer has told what it knew of the list and the identity as of then.
    heard_of: Duration,
    pauses: Pauses,
}

impl News {
    pub fn read_at(time: Duration) -> Self {
        Self {
            listed_at: time,
            identified_at: time,
            newest_secret: 0,
            heard_of: time,
            pauses: Pauses::since(time),
        }
    }

    /// A node that hears nothing at all is as good as paused. What it let in would wait for the end of
    /// the outage, and be saved then. One object that cannot be read stops no sale.
    pub fn tick(&mut self, now: Duration) {
        self.pauses.tick(now);
        if now > self.listed_at.max(self.identified_at).max(self.heard_of) + OVERDUE {
            self.pauses.wake(now);
        }
    }

    /// A peer has answered with news of that `age`.
    pub fn hear(&mut self, asked_at: Duration, age: Duration) {
        self.heard_of = self.heard_of.max(asked_at.saturating_sub(age));
    }

    pub fn age(&self, now: Duration) -> Duration {
        now.saturating_sub(self.listed_at.min(self.identified_at).max(self.heard_of))
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        self.age(now) > OVERDUE
    }

    /// Whether a token that it takes for good may have ended on every other node.
    pub fn is_stale(&self, now: Duration) -> bool {
        self.age(now) > NOTICE
    }

    /// Whether that may be only because the node has been paused or cut off.
    pub fn has_overslept(&self, now: Duration) -> bool {
        self.is_stale(now) && self.pauses.is_waking(now)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// The seconds in which it refuses tokens, if it runs in these and never gets the list. It reads
    /// the identity except in an `outage`.
    fn refusing(seconds: impl Iterator<Item = u64>, outage: Range<u64>) -> Vec<u64> {
        let mut news = News::read_at(Duration::ZERO);
        Vec::from_iter(seconds.filter(|second| {
            let now = Duration::from_secs(*second);
            if second % 5 == 0 && !outage.contains(second) {
                news.identified_at = now;
            }
            let refuses = news.has_overslept(now);
            news.tick(now);
            refuses
        }))
    }

    #[test]
    fn a_node_keeps_its_last_list_except_around_a_pause_or_an_outage() {
        assert!(refusing(0..60, 0..0).is_empty());
        assert_eq!(refusing((0..3).chain(20..60), 0..0), Vec::from_iter(20..30));
        assert_eq!(refusing(0..60, 1..30), Vec::from_iter(11..39));
    }

    #[test]
    fn a_peers_news_is_no_fresher_than_its_own_read() {
        let (mut news, now) = (News::read_at(Duration::ZERO), Duration::from_secs(30));
        news.hear(now, Duration::from_secs(25));
        assert!(news.is_stale(now));
        news.hear(now, Duration::from_secs(5));
        assert!(!news.is_overdue(now));
    }
}
