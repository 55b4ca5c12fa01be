//! When one call sends its next copy, and when it gives up.

use std::time::Duration;

use tokio::time::Instant;

use crate::Host;

/// A call fails after this long, plus the time that its bytes need, from when they last moved.
pub(crate) const PATIENCE: Duration = Duration::from_secs(6);
/// The wait after a first failure. It doubles with each further one.
const BACKOFF: Duration = Duration::from_millis(10);
pub(crate) const BACKOFF_MAX: Duration = Duration::from_millis(500);
/// A small request is overdue after this long. It is then sent again, to notice the end of a hang.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);
/// An overdue call asks the budget this often, and whenever a repeat has been repaid.
const ASK_GAP: Duration = Duration::from_millis(250);
/// A third late copy is rarely chance, so it waits until it is overdue.
const EARLY_HEDGES_MAX: usize = 2;
/// A call that has become needless ends after this many usual times. That is long enough for a put
/// to learn who has its key, and short enough that slots which hang take few connections.
const NEEDLESS_AFTER: u32 = 4;
/// What one put is taken to move on a full link. A copy sent sooner would only fill it further.
const FULL_LINK_BYTES_PER_S: f64 = 1e6;

fn crawl(body_bytes: usize) -> Duration {
    Duration::from_secs_f64(body_bytes as f64 / FULL_LINK_BYTES_PER_S)
}

/// Whether even a full link moves so much before a request is overdue.
pub(crate) fn is_small(bytes: usize) -> bool {
    crawl(bytes) <= OVERDUE_AFTER
}

pub(crate) fn overdue_after(late_after: Duration, body_bytes: usize) -> Duration {
    OVERDUE_AFTER.max(late_after * 5) + crawl(body_bytes)
}

pub(crate) struct Schedule {
    began: Instant,
    late_after: Duration,
    overdue_after: Duration,
    needless_at: Instant,
    give_up_at: Instant,
    /// How long after its start the call last made progress.
    moved_after: Duration,
    again_at: Instant,
    /// Whether the next copy is for one that is late, but not overdue.
    is_early: bool,
    /// Whether it is overdue, and waits for the budget.
    is_waiting: bool,
    backoff: Duration,
}

impl Schedule {
    /// For a request that is sent now.
    pub fn new(late_after: Duration, body_bytes: usize) -> Self {
        let began = Instant::now();
        let crawl = crawl(body_bytes);
        Self {
            began,
            late_after,
            overdue_after: overdue_after(late_after, body_bytes),
            needless_at: began + late_after * NEEDLESS_AFTER + crawl,
            give_up_at: began + PATIENCE + late_after * 2 + crawl,
            moved_after: Duration::ZERO,
            again_at: began + late_after,
            is_early: true,
            is_waiting: false,
            backoff: BACKOFF,
        }
    }

    pub fn next_at(&self) -> Instant {
        self.again_at.min(self.give_up_at)
    }

    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn is_over(&self) -> bool {
        Instant::now() >= self.give_up_at
    }

    pub fn is_early(&self) -> bool {
        self.is_early
    }

    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    /// The body came further than ever at this time. All waits count from then, but for the part that
    /// its pace explains, which they allow for already.
    pub fn moved(&mut self, at: Instant, paced_for: Duration) {
        let moved_after = (at - self.began).saturating_sub(paced_for).max(self.moved_after);
        self.give_up_at += moved_after - std::mem::replace(&mut self.moved_after, moved_after);
        let wait = if self.is_early { self.late_after } else { self.overdue_after };
        self.again_at = self.again_at.max(self.began + moved_after + wait);
    }

    /// Keeps progress from putting the next copy off past when the call is overdue by its start.
    pub fn doubt_connection(&mut self) {
        let overdue_at = self.began + self.overdue_after;
        if overdue_at < self.again_at {
            (self.again_at, self.is_early) = (overdue_at, false);
        }
    }

    /// A copy has been sent, and there are now so many beside the call's own.
    pub fn sent(&mut self, hedges: usize) {
        (self.is_early, self.is_waiting) = (hedges < EARLY_HEDGES_MAX, false);
        let wait = if self.is_early { self.late_after } else { self.overdue_after };
        self.again_at = Instant::now() + wait;
    }

    /// A copy has failed. A retry that the budget has not paid for waits the longest time.
    pub fn back_off(&mut self, is_paid: bool, host: &(dyn Host + 'static)) {
        let backoff = if is_paid { self.backoff } else { BACKOFF_MAX };
        self.again_at = Instant::now() + backoff + host.jitter(backoff);
        (self.is_early, self.is_waiting) = (false, false);
        self.backoff = BACKOFF_MAX.min(backoff * 2);
    }

    /// The copy that is due cannot be sent. An overdue one keeps asking.
    pub fn put_off(&mut self) {
        let wait = if self.is_early { self.overdue_after - self.late_after } else { ASK_GAP };
        self.is_waiting = !self.is_early;
        (self.is_early, self.again_at) = (false, Instant::now() + wait);
    }

    /// The only copy was dropped for a new one. That gets longer, in case the store is just slow.
    pub fn be_more_patient(&mut self) {
        self.overdue_after *= 2;
    }

    /// No copy is wanted any more. Says whether those that are out may still answer.
    pub fn wind_down(&mut self) -> bool {
        self.again_at = self.needless_at;
        Instant::now() < self.needless_at
    }
}
