//! The one deadline that all steps of a call share: its start, its commit and any settling.

use std::time::Duration;

use fencepost_core::limits::REQUEST_TIME_MAX;
use tokio::time::Instant;

use crate::node::ANSWER_TIME_MAX;

/// No try begins in the last tenth of a call's time, up to this much. Otherwise a commit could end in
/// doubt only for being sent late. A call with a shorter timeout gets this long for its answer.
const LAST_TRY_TIME: Duration = Duration::from_secs(1);
/// The shortest turn to ask for. It is given up as soon as the commit is sent.
const TURN_MIN: Duration = Duration::from_millis(100);
/// The time of this many runs does not count against the timeout, so a slow closure gets its turns.
const FREE_RUNS_MAX: u32 = 6;
/// Nor does that of this many broken transfers, so that one which takes longer than it outlives a node.
pub const FREE_TRANSFERS_MAX: u32 = 2;
/// The slowest link that a commit is given time for.
const LINK_BYTES_PER_S_MIN: usize = 16 << 10;
/// In a lasting overload, a start waits for one part in this many of its timeout, or a little more.
const QUEUE_SHARE: u32 = 6;
const FOREVER: Duration = Duration::from_secs(1 << 32);

/// When a call must end.
#[derive(Clone, Copy)]
pub struct Deadline {
    began: Instant,
    last_try_at: Instant,
    ends_at: Instant,
}

impl Deadline {
    /// For a call that begins now.
    pub fn after(timeout: Duration) -> Self {
        let (now, timeout) = (Instant::now(), timeout.min(FOREVER));
        let last_try_at = now + timeout - LAST_TRY_TIME.min(timeout / 10);
        Self { began: now, last_try_at, ends_at: now + timeout.max(LAST_TRY_TIME) }
    }

    /// A transaction does not start in the last third of its time, up to what a node may take over a
    /// commit. A backlog is served from its oldest sale, so otherwise most of it would end in doubt.
    pub fn of_transaction(timeout: Duration) -> Self {
        let last_try_in = timeout.min(FOREVER) - REQUEST_TIME_MAX.min(timeout / 3);
        Self { last_try_at: Instant::now() + last_try_in, ..Self::after(timeout) }
    }

    /// By when a try that is sent now must be answered.
    pub fn answer_by(self) -> Instant {
        self.answer_to_upload_by(0)
    }

    /// The same for a call whose bytes must first cross the link. A dead node is left no later for
    /// that, since its session ends when its heartbeats do.
    pub fn answer_to_upload_by(self, bytes: usize) -> Instant {
        let on_the_link = Duration::from_secs((bytes / LINK_BYTES_PER_S_MIN) as u64);
        self.ends_at.min(Instant::now() + on_the_link + ANSWER_TIME_MAX)
    }

    /// The same for a transaction's start, which leaves time for its commit.
    pub fn start_by(self) -> Instant {
        self.answer_by().min(self.last_run_at())
    }

    /// The same for a start that has yet to leave the client's queue. A backlog is served from its oldest
    /// sale, and one that left with no time for its answer would only take the node from the others.
    pub fn leave_queue_by(self) -> Instant {
        self.start_by().min(self.last_try_at + LAST_TRY_TIME)
    }

    /// A start is refused if the queue ahead of it would take longer than this at its best.
    pub fn queue_time(self) -> Duration {
        (self.ends_at - self.began) / QUEUE_SHARE
    }

    /// Well after the last try, so that a transaction which has only just started survives conflicts.
    fn last_run_at(self) -> Instant {
        self.last_try_at + (self.ends_at - self.last_try_at) / 2
    }

    /// When the call began, or later by the time that does not count.
    pub fn began(self) -> Instant {
        self.began
    }

    /// No try after the first begins later than this.
    pub fn last_try_at(self) -> Instant {
        self.last_try_at
    }

    /// Whether that time has come.
    pub fn is_over(self) -> bool {
        Instant::now() >= self.last_try_at
    }

    /// Leaves out time that the caller spent on its own work.
    #[must_use]
    pub fn extended(self, by: Duration) -> Self {
        Self {
            began: self.began + by,
            last_try_at: self.last_try_at + by,
            ends_at: self.ends_at + by,
        }
    }

    /// Notes that run number `runs` of a transaction has ended, after taking `own_time` once it had
    /// started. Gives the turn to ask for if it conflicts. That outlasts the next run, and doubles with
    /// each loss, since a loss within a turn means that the turn was too short.
    pub fn ran(&mut self, runs: u32, own_time: Duration) -> Option<Duration> {
        if runs <= FREE_RUNS_MAX {
            *self = self.extended(own_time);
        }
        (Instant::now() < self.last_run_at())
            .then(|| (TURN_MIN + 2 * own_time) * (1 << (runs - 1).min(6)))
    }
}
