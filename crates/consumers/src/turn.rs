//! The order in which nodes write an object that takes one write a second. No I/O.
//!
//! It matters where they cannot hand their saves to one of them.
//!
//! In an open race, one node can lose many times in a row, and its workers' leases run out. So a node
//! holds back a little, and the more lately it has written, the longer. The nodes then go in a circle.
//! Past seven nodes the circle would outlast a lease, so a node that has waited long writes out of turn.

use std::time::Duration;

use fencepost_bucket::Condition;
use tokio::time::Instant;

/// A node that has not written for this long holds back no more.
const ROUND: Duration = Duration::from_secs(7);
/// For each second short of that. It is more than the times of two nodes' requests usually differ.
const HOLD_PER_S: Duration = Duration::from_millis(80);
/// A node that knows of no rival leaves only the room that a first one needs.
const HOLD_ALONE: Duration = Duration::from_millis(100);
/// Half of a worker's lease.
const WAIT_MAX: Duration = Duration::from_secs(5);
/// For this long after another node's write, it may want to write again.
const RIVAL_FOR: Duration = Duration::from_secs(10);

/// What one node remembers of the writes of one object.
#[derive(Default)]
pub struct Turn {
    /// Its own last one.
    wrote: Option<(Instant, Condition)>,
    /// When it last saw that another node had written since.
    rival_at: Option<Instant>,
    /// When the saves that wait now are written, whatever the object's age.
    overdue_at: Option<Instant>,
}

impl Turn {
    /// Notes that saves wait from now on.
    pub fn begin_waiting(&mut self) {
        self.overdue_at = Some(Instant::now() + WAIT_MAX);
    }

    /// When it writes, if its turn comes `at` this time.
    pub fn unless_overdue(&self, at: Instant) -> Instant {
        self.overdue_at.map_or(at, |overdue_at| overdue_at.min(at))
    }

    /// How long it holds back, if the object is at `version` and may be written at `free_at`.
    pub fn hold(&mut self, version: &Condition, free_at: Instant) -> Duration {
        let Some((wrote_at, own)) = &self.wrote else { return Duration::ZERO };
        if own != version {
            self.rival_at = Some(Instant::now());
        }
        if self.rival_at.is_none_or(|at| at.elapsed() > RIVAL_FOR) {
            return HOLD_ALONE;
        }
        HOLD_PER_S.mul_f64(ROUND.saturating_sub(free_at - *wrote_at).as_secs_f64())
    }

    /// Whether it still matters for the order of writes.
    pub fn is_recent(&self) -> bool {
        self.wrote.as_ref().is_some_and(|(at, _)| at.elapsed() < RIVAL_FOR)
    }

    pub fn note_write(&mut self, version: Condition) {
        self.wrote = Some((Instant::now(), version));
    }
}
