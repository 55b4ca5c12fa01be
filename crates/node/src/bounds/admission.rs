//! The rule for overload. It does no I/O, and reads no clock.
//!
//! Work that has yet to start waits in one queue, and is refused only there. A queue that soon
//! empties is a burst, and all of it runs. One that stands is an overload, in which a long wait helps
//! nobody: the same amount of work gets done, only later. So the wait is then kept short, by refusals.

use std::{collections::VecDeque, mem, time::Duration};

use fencepost_core::limits::{BURST_TIME_MAX, WAIT_IN_OVERLOAD};

/// The places of a request over HTTP. A start in a session takes one: it costs that much less, but
/// only if a round has enough of them to share its reads and writes.
pub const REQUEST_PLACES: usize = 8;

/// Which work is refused last.
#[derive(Clone, Copy)]
pub enum Priority {
    /// Nothing has been spent on it.
    New,
    /// Another node has admitted it, and passed it here.
    PassedOn,
    /// Its client holds further starts back until this one is admitted, so a refusal would bring more.
    InSession,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Start,
    Refuse,
}

/// The queue. Its owner says when there is time for more work, by beginning a *round*.
pub struct Admission<T> {
    waiting: VecDeque<Waiter<T>>,
    /// The places that are left in this round.
    places: usize,
    /// When it was last empty.
    empty_at: Duration,
}

struct Waiter<T> {
    work: T,
    places: usize,
    /// A queue that stands refuses it after this.
    late_at: Duration,
}

impl Priority {
    /// New work that is refused keeps the queue's delay below the patience of the rest.
    fn patience(self) -> Duration {
        match self {
            Self::New => WAIT_IN_OVERLOAD,
            Self::PassedOn | Self::InSession => BURST_TIME_MAX,
        }
    }

    fn places(self) -> usize {
        if let Self::InSession = self { 1 } else { REQUEST_PLACES }
    }
}

impl<T> Default for Admission<T> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), places: 0, empty_at: Duration::ZERO }
    }
}

impl<T> Admission<T> {
    /// Takes a place, if this round has one left.
    pub fn try_start(&mut self, priority: Priority) -> bool {
        let left = self.places.saturating_sub(priority.places());
        mem::replace(&mut self.places, left) > 0
    }

    /// Has work that found no place wait for a later round.
    pub fn push(&mut self, now: Duration, priority: Priority, work: T) {
        if self.waiting.is_empty() {
            self.empty_at = now;
        }
        self.waiting.push_back(Waiter {
            work,
            places: priority.places(),
            late_at: now + priority.patience(),
        });
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Begins a round with so many `places`, and gives the work that leaves the queue.
    pub fn begin_round(&mut self, now: Duration, places: usize) -> Vec<(T, Verdict)> {
        let stands = now > self.empty_at + BURST_TIME_MAX;
        let mut verdicts = Vec::new();
        self.places = places;
        while self.places > 0
            && let Some(Waiter { work, places, late_at }) = self.waiting.pop_front()
        {
            // No refusal leaves a place unused, or makes the queue seem to have ended.
            let is_refused = stands && now > late_at && places * self.waiting.len() > self.places;
            self.places = self.places.saturating_sub(if is_refused { 0 } else { places });
            verdicts.push((work, if is_refused { Verdict::Refuse } else { Verdict::Start }));
        }
        verdicts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLACES: usize = 10;
    const ROUND_MS: u64 = 10;

    struct Fate {
        came_ms: u64,
        waited_ms: u64,
        is_new: bool,
        verdict: Verdict,
    }

    /// Runs for 20 s. `load` gives the new and the passed-on work of the round at each time.
    fn run(load: impl Fn(u64) -> (usize, usize)) -> Vec<Fate> {
        let (mut admission, mut fates) = (Admission::default(), Vec::new());
        for ms in (0..20_000).step_by(ROUND_MS as usize) {
            let (now, (new, passed_on)) = (Duration::from_millis(ms), load(ms));
            let mut verdicts = admission.begin_round(now, PLACES * REQUEST_PLACES);
            for is_new in (0..new + passed_on).map(|place| place < new) {
                let priority = if is_new { Priority::New } else { Priority::PassedOn };
                match admission.try_start(priority) {
                    true => verdicts.push(((ms, is_new), Verdict::Start)),
                    false => admission.push(now, priority, (ms, is_new)),
                }
            }
            for ((came_ms, is_new), verdict) in verdicts {
                fates.push(Fate { came_ms, waited_ms: ms - came_ms, is_new, verdict });
            }
        }
        fates
    }

    #[test]
    fn bursts_are_not_refused() {
        let fates = run(|ms| (if ms % 5000 == 0 { 90 * PLACES } else { PLACES / 2 }, 0));
        assert!(fates.iter().any(|fate| fate.waited_ms > 800));
        assert!(fates.iter().all(|fate| fate.verdict == Verdict::Start));
    }

    #[test]
    fn an_overload_uses_every_place_with_short_waits_and_leaves_no_trace() {
        let fates = run(|ms| if ms < 15_000 { (3 * PLACES, PLACES / 2) } else { (PLACES / 2, 0) });
        let during = || fates.iter().filter(|fate| (3000..13_000).contains(&fate.came_ms));
        let starts = fates.iter().filter(|fate| fate.verdict == Verdict::Start);
        let is_in_overload = |fate: &&Fate| (1..=15_000).contains(&(fate.came_ms + fate.waited_ms));
        assert_eq!(starts.filter(is_in_overload).count(), 1500 * PLACES);
        assert!(during().all(|fate| fate.waited_ms < 300));
        assert!(fates.iter().all(|fate| fate.is_new || fate.verdict == Verdict::Start));
        let mut after = fates.iter().filter(|fate| fate.came_ms > 16_000);
        assert!(after.all(|fate| (fate.waited_ms, fate.verdict) == (0, Verdict::Start)));
    }

    #[test]
    fn work_that_is_passed_on_is_refused_too_if_it_alone_is_too_much() {
        let fates = run(|_| (0, 3 * PLACES));
        assert!(fates.iter().all(|fate| fate.waited_ms <= 2000 + ROUND_MS));
    }
}
