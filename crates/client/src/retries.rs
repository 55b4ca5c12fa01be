//! Decides whether a call is tried again, and when. No I/O.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

use crate::{ErrorKind, node::ANSWER_TIME_MAX};

/// A transaction that is told `overloaded` this often gives up, which takes about 2 s. If all went
/// on until their timeouts, their backlog would long outlast its cause.
const OVERLOADS_MAX: usize = 8;
/// The pause once every node has failed. It doubles from round to round.
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// Even the last try gets this long, or a commit could end in doubt only for being sent late.
const ANSWER_TIME_MIN: Duration = Duration::from_secs(1);
/// The shortest turn to ask for. It is given up as soon as the commit is sent.
const TURN_MIN: Duration = Duration::from_millis(100);
/// The time of this many runs does not count against the timeout, so a slow closure gets its turns.
const FREE_RUNS_MAX: u32 = 6;
/// So many first tries earn one retry.
const TRIES_FOR_A_RETRY: u32 = 5;
/// The retries that can be saved up, which is enough for the backlog of a lane's takeover.
const SAVED_MAX: u32 = 4096;

/// The deadline of one call, and the pauses between its tries.
pub struct Backoff {
    deadline: Instant,
    failures: usize,
    /// `None` for a call that is no transaction, and goes on until its deadline.
    overloads_left: Option<usize>,
}

impl Backoff {
    /// For a call that begins now.
    pub fn new(timeout: Duration) -> Self {
        const FOREVER: Duration = Duration::from_secs(1 << 32);
        Self { deadline: Instant::now() + timeout.min(FOREVER), failures: 0, overloads_left: None }
    }

    /// The same for a transaction, which gives up sooner in an overload.
    pub fn of_transaction(timeout: Duration) -> Self {
        Self { overloads_left: Some(OVERLOADS_MAX), ..Self::new(timeout) }
    }

    /// By when a try that is sent now must be answered.
    pub fn answer_by(&self) -> Instant {
        let now = Instant::now();
        self.deadline.clamp(now + ANSWER_TIME_MIN, now + ANSWER_TIME_MAX)
    }

    /// Whether the deadline has passed.
    pub fn is_over(&self) -> bool {
        Instant::now() >= self.deadline
    }

    /// Leaves out time that the caller spent on its own work.
    pub fn extend(&mut self, by: Duration) {
        self.deadline += by;
    }

    /// Notes that run number `runs` of a transaction has ended, and gives the turn to ask for if it
    /// conflicts. That outlasts the next run, and doubles with each loss, since a loss within a turn
    /// means that the turn was too short.
    pub fn ran(&mut self, runs: u32, run: Run, has_read: bool) -> Option<Duration> {
        if has_read && runs <= FREE_RUNS_MAX {
            self.extend(run.took);
        }
        let turn =
            (TURN_MIN + 2 * run.took.saturating_sub(run.start_took)) * (1 << (runs - 1).min(6));
        (!self.is_over()).then_some(turn)
    }

    /// When the try after a failed one is due, if there is to be one. `jitter` is from 0 to 1.
    pub fn next_try_at(
        &mut self,
        error: &ErrorKind,
        client: Reach<'_>,
        jitter: f64,
    ) -> Option<Instant> {
        self.failures += 1;
        if let (ErrorKind::Overloaded(_), Some(left)) = (error, &mut self.overloads_left) {
            *left -= 1;
            if *left == 0 || !client.retries.take() {
                return None;
            }
        }
        let rounds = match error {
            ErrorKind::Overloaded(_) => self.failures,
            _ => self.failures / client.nodes,
        };
        // Nodes that have never answered are more likely mistyped than restarting.
        if !error.is_transient() || (rounds > 0 && !client.has_had_answer) {
            return None;
        }
        let pause = match rounds {
            0 => Duration::ZERO,
            _ => PAUSE_MAX.min(PAUSE_MIN * (1 << (rounds - 1).min(8))),
        };
        let due = Instant::now() + pause.mul_f64(0.5 + jitter / 2.0);
        (due < self.deadline).then_some(due)
    }
}

/// The times of one run of a transaction.
pub struct Run {
    /// From its first step to its last.
    pub took: Duration,
    /// The part until its node let it start. In an overload that is a wait, which no turn repeats.
    pub start_took: Duration,
}

/// What all of a client's calls have in common.
pub struct Reach<'a> {
    /// How many nodes it knows.
    pub nodes: usize,
    /// Whether any of them has ever answered.
    pub has_had_answer: bool,
    /// Its budget.
    pub retries: &'a RetryBudget,
}

/// One budget for all of a client's transactions that are told `overloaded` and would try again.
///
/// A retry gets a transaction through a burst. In a lasting overload it only multiplies the
/// requests, and keeps the caller waiting for a refusal. So retries are earned by first tries. The
/// number is of those that are still owed for past retries.
#[derive(Default)]
pub struct RetryBudget(AtomicU32);

impl RetryBudget {
    /// Earns a part of a retry.
    pub fn note_first_try(&self) {
        _ = self.0.fetch_update(Relaxed, Relaxed, |owed| owed.checked_sub(1));
    }

    /// Whether one more retry may be made. If so, it is counted.
    pub fn take(&self) -> bool {
        let spend =
            |owed| (owed < SAVED_MAX * TRIES_FOR_A_RETRY).then_some(owed + TRIES_FOR_A_RETRY);
        self.0.fetch_update(Relaxed, Relaxed, spend).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_for_a_start_does_not_lengthen_the_turn() {
        let (second, own) = (Duration::from_secs(1), Duration::from_millis(5));
        let run = Run { took: second + own, start_took: second };
        assert_eq!(Backoff::new(second).ran(1, run, true), Some(TURN_MIN + 2 * own));
    }

    #[test]
    fn a_burst_is_retried_and_a_lasting_overload_one_time_in_five() {
        let budget = RetryBudget::default();
        assert_eq!((0..10_000).filter(|_| budget.take()).count(), 4096);
        let refused_and_retried = |_: &u32| (budget.note_first_try(), budget.take()).1;
        assert_eq!((0..1000).filter(refused_and_retried).count(), 200);
    }
}
