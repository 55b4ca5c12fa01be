//! The rule for overload. It does no I/O, and reads no clock.
//!
//! Work that has yet to start waits in a queue, and is refused only there. A client that waits costs
//! nothing and sends nothing, whereas one that is refused comes back. So all work may wait as long
//! as a burst lasts, and new work is refused sooner only if it finds its queue full.
//!
//! Work on which something has been spent has a queue of its own, which gets most of each round.

use std::{collections::VecDeque, mem, time::Duration};

use fencepost_core::limits::BURST_TIME_MAX;

/// The places of a request over HTTP. A start in a session takes one: it costs that much less, but
/// only if a round has enough of them to share its reads and writes.
pub const REQUEST_PLACES: usize = 8;
/// New work is sure of one in this many of a round's places.
const NEW_SHARE: usize = 4;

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

/// The queues. Their owner says when there is time for more work, by beginning a *round*.
pub struct Admission<T> {
    new: Queue<T>,
    /// Other nodes and clients' windows bound this one.
    preferred: Queue<T>,
    new_max: usize,
    /// The places that are left in this round.
    places: usize,
}

struct Queue<T>(VecDeque<Waiter<T>>);

struct Waiter<T> {
    work: T,
    places: usize,
    came_at: Duration,
}

impl Priority {
    fn places(self) -> usize {
        if let Self::InSession = self { 1 } else { REQUEST_PLACES }
    }
}

impl<T> Admission<T> {
    /// At most `new_max` pieces of new work wait.
    pub fn new(new_max: usize) -> Self {
        let (new, preferred) = (Queue(VecDeque::new()), Queue(VecDeque::new()));
        Self { new, preferred, new_max, places: 0 }
    }

    /// Takes a place, if this round has one left.
    pub fn try_start(&mut self, priority: Priority) -> bool {
        let left = self.places.saturating_sub(priority.places());
        mem::replace(&mut self.places, left) > 0
    }

    /// Has work that found no place wait for a later round. It is given back if it is refused.
    pub fn push(&mut self, now: Duration, priority: Priority, work: T) -> Result<(), T> {
        let queue = match priority {
            Priority::New if self.is_full() => return Err(work),
            Priority::New => &mut self.new,
            Priority::PassedOn | Priority::InSession => &mut self.preferred,
        };
        queue.0.push_back(Waiter { work, places: priority.places(), came_at: now });
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.new.0.is_empty() && self.preferred.0.is_empty()
    }

    /// Whether new work would be refused.
    pub fn is_full(&self) -> bool {
        self.new.0.len() >= self.new_max
    }

    /// Begins a round with so many `places`, and gives the work that leaves the queues.
    pub fn begin_round(&mut self, now: Duration, places: usize) -> Vec<(T, Verdict)> {
        let (reserved, mut verdicts) = (places / NEW_SHARE, Vec::new());
        let left = self.preferred.serve(now, places - reserved, &mut verdicts);
        let left = self.new.serve(now, left + reserved, &mut verdicts);
        self.places = self.preferred.serve(now, left, &mut verdicts);
        verdicts
    }
}

impl<T> Queue<T> {
    /// Gives how many of the places are `left` afterwards.
    fn serve(&mut self, now: Duration, mut left: usize, verdicts: &mut Vec<(T, Verdict)>) -> usize {
        while left > 0
            && let Some(Waiter { work, places, came_at }) = self.0.pop_front()
        {
            // No refusal leaves a place unused.
            let is_refused = now > came_at + BURST_TIME_MAX && places * self.0.len() > left;
            left = left.saturating_sub(if is_refused { 0 } else { places });
            verdicts.push((work, if is_refused { Verdict::Refuse } else { Verdict::Start }));
        }
        left
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLACES: usize = 12;
    const ROUND_MS: u64 = 10;
    /// What starts in a second and a half.
    const NEW_MAX: usize = 150 * PLACES;

    struct Fate {
        came_ms: u64,
        waited_ms: u64,
        is_new: bool,
        verdict: Verdict,
    }

    /// Runs for 20 s. `load` gives the new and the passed-on work of the round at each time.
    fn run(load: impl Fn(u64) -> (usize, usize)) -> Vec<Fate> {
        let (mut admission, mut fates) = (Admission::new(NEW_MAX), Vec::new());
        for ms in (0..20_000).step_by(ROUND_MS as usize) {
            let (now, (new, passed_on)) = (Duration::from_millis(ms), load(ms));
            let mut verdicts = admission.begin_round(now, PLACES * REQUEST_PLACES);
            for is_new in (0..new + passed_on).map(|place| place < new) {
                let priority = if is_new { Priority::New } else { Priority::PassedOn };
                if admission.try_start(priority) {
                    verdicts.push(((ms, is_new), Verdict::Start));
                } else if let Err(work) = admission.push(now, priority, (ms, is_new)) {
                    verdicts.push((work, Verdict::Refuse));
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
    fn a_crowd_that_fits_the_queue_is_not_refused_however_long_it_stays() {
        let fates = run(|ms| (if ms == 0 { 100 * PLACES } else { PLACES }, 0));
        assert!(fates.last().unwrap().waited_ms > 900);
        assert!(fates.iter().all(|fate| fate.verdict == Verdict::Start));
    }

    #[test]
    fn an_overload_uses_every_place_is_refused_on_arrival_and_leaves_no_trace() {
        let fates = run(|ms| if ms < 15_000 { (3 * PLACES, PLACES / 6) } else { (PLACES / 2, 0) });
        let (starts, refusals): (Vec<_>, Vec<_>) =
            fates.iter().partition(|fate| fate.verdict == Verdict::Start);
        let is_in_overload =
            |fate: &&&Fate| (1..=15_000).contains(&(fate.came_ms + fate.waited_ms));
        assert_eq!(starts.iter().filter(is_in_overload).count(), 1500 * PLACES);
        assert!(refusals.iter().all(|fate| fate.is_new && fate.waited_ms == 0));
        assert!(fates.iter().all(|fate| fate.is_new || fate.waited_ms <= ROUND_MS));
        let mut after = fates.iter().filter(|fate| fate.came_ms > 18_100);
        assert!(after.all(|fate| (fate.waited_ms, fate.verdict) == (0, Verdict::Start)));
    }

    #[test]
    fn an_overload_of_both_kinds_uses_every_place_and_keeps_nothing_waiting_past_a_burst() {
        let fates = run(|_| (3 * PLACES, PLACES / 2));
        let starts = fates.iter().filter(|fate| fate.verdict == Verdict::Start);
        assert_eq!(starts.count(), 2000 * PLACES);
        assert!(fates.iter().all(|fate| fate.waited_ms <= 2000 + ROUND_MS));
        assert!(fates.iter().all(|fate| fate.is_new || fate.verdict == Verdict::Start));
    }

    #[test]
    fn too_much_work_that_is_passed_on_is_refused_too_and_leaves_new_work_its_share() {
        let fates = run(|_| (PLACES / NEW_SHARE, 3 * PLACES));
        assert!(fates.iter().all(|fate| fate.waited_ms <= 2000 + ROUND_MS));
        assert!(fates.iter().all(|fate| !fate.is_new || fate.waited_ms <= ROUND_MS));
    }
}
