//! The rule for overload. It does no I/O, and reads no clock.
//!
//! Work that has yet to start waits in a queue, and is refused only there. A client that waits costs
//! nothing and sends nothing, whereas one that is refused comes back. So all work may wait as long
//! as a burst lasts. Once new work has waited in vain, its queue takes only what will start in time,
//! as a refusal on arrival costs least.
//!
//! Work on which something has been spent has a queue of its own, which gets most of each round.
//! So has the *crowd* of a volume that sends far more than others, which gets mainly what they leave.

use std::{collections::VecDeque, mem, time::Duration};

use fencepost_core::limits::BURST_TIME_MAX;
use rustc_hash::FxHashMap;

/// The places of a request over HTTP. A start in a session takes one: it costs that much less, but
/// only if a round has enough of them to share its reads and writes.
pub const REQUEST_PLACES: usize = 8;
/// New work is sure of one in this many of a round's places, and so are crowds. The same goes for
/// the room for waiters.
const NEW_SHARE: usize = 4;
/// A volume's waiters are a crowd if they are so many, and over one in so many of all.
const CROWD_MIN: usize = 32;
const CROWD_SHARE: usize = 8;
/// In an overload, new work is taken only if it seems sure to start within this.
const OVERLOAD_WAIT: Duration = Duration::from_millis(1500);

/// Stands for the volume that some work is for, if that is known.
pub type Owner = Option<u64>;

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
    crowds: Queue<T>,
    /// How many wait for each owner, in all queues.
    owners: FxHashMap<u64, usize>,
    new_max: usize,
    /// The places that are left in this round.
    places: usize,
}

struct Queue<T> {
    waiters: VecDeque<Waiter<T>>,
    /// How many it has started in all.
    started: usize,
    /// How many it starts in an [`OVERLOAD_WAIT`]. It is set from a refusal until the queue is empty.
    in_time: Option<usize>,
}

struct Waiter<T> {
    work: T,
    owner: Owner,
    places: usize,
    came_at: Duration,
    /// The queue's count when it came.
    started_before: usize,
}

impl Priority {
    fn places(self) -> usize {
        if let Self::InSession = self { 1 } else { REQUEST_PLACES }
    }
}

impl<T> Admission<T> {
    /// At most `new_max` pieces of new work wait.
    pub fn new(new_max: usize) -> Self {
        let queue = || Queue { waiters: VecDeque::new(), started: 0, in_time: None };
        let owners = FxHashMap::default();
        Self { new: queue(), preferred: queue(), crowds: queue(), owners, new_max, places: 0 }
    }

    /// Takes a place, if this round has one left.
    pub fn try_start(&mut self, priority: Priority) -> bool {
        let left = self.places.saturating_sub(priority.places());
        mem::replace(&mut self.places, left) > 0
    }

    /// Has work that found no place wait for a later round. It is given back if it is refused.
    pub fn push(
        &mut self,
        now: Duration,
        priority: Priority,
        owner: Owner,
        work: T,
    ) -> Result<(), T> {
        let queue = match priority {
            _ if self.has_crowd(owner) && !self.is_full(owner) => &mut self.crowds,
            _ if self.has_crowd(owner) => return Err(work),
            Priority::New if self.is_full(owner) => return Err(work),
            Priority::New => &mut self.new,
            Priority::PassedOn | Priority::InSession => &mut self.preferred,
        };
        let (places, started_before) = (priority.places(), queue.started);
        queue.waiters.push_back(Waiter { work, owner, places, came_at: now, started_before });
        owner.into_iter().for_each(|it| *self.owners.entry(it).or_default() += 1);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn len(&self) -> usize {
        self.new.waiters.len() + self.preferred.waiters.len() + self.crowds.waiters.len()
    }

    fn has_crowd(&self, owner: Owner) -> bool {
        let waiting = owner.and_then(|it| self.owners.get(&it));
        waiting.is_some_and(|it| *it >= CROWD_MIN && it * CROWD_SHARE > self.len())
    }

    /// Whether new work would be refused.
    pub fn is_full(&self, owner: Owner) -> bool {
        let share = self.new_max / NEW_SHARE;
        let (queue, waiting_max) = match self.has_crowd(owner) {
            true => (
                &self.crowds,
                (self.new_max - share).saturating_sub(self.new.waiters.len()).max(share),
            ),
            false => (&self.new, self.new_max.saturating_sub(self.crowds.waiters.len())),
        };
        queue.waiters.len() >= queue.in_time.unwrap_or(usize::MAX).min(waiting_max)
    }

    /// Begins a round with so many `places`, and gives the work that leaves the queues.
    pub fn begin_round(&mut self, now: Duration, places: usize) -> Vec<(T, Verdict)> {
        let (reserved, mut verdicts) = (places / NEW_SHARE, Vec::new());
        let left = self.crowds.serve(now, reserved, &mut verdicts);
        let left = self.preferred.serve(now, left + places - 2 * reserved, &mut verdicts);
        let left = self.new.serve(now, left + reserved, &mut verdicts);
        let left = self.preferred.serve(now, left, &mut verdicts);
        self.places = self.crowds.serve(now, left, &mut verdicts);
        for owner in verdicts.iter().filter_map(|(waiter, _)| waiter.owner) {
            let waiting = self.owners.remove(&owner).expect("each waiter is counted");
            self.owners.extend((waiting > 1).then_some((owner, waiting - 1)));
        }
        verdicts.into_iter().map(|(waiter, verdict)| (waiter.work, verdict)).collect()
    }
}

impl<T> Queue<T> {
    /// Gives how many of the places are `left` afterwards.
    fn serve(
        &mut self,
        now: Duration,
        mut left: usize,
        verdicts: &mut Vec<(Waiter<T>, Verdict)>,
    ) -> usize {
        while left > 0
            && let Some(waiter) = self.waiters.pop_front()
        {
            let Waiter { places, came_at, started_before, .. } = waiter;
            // No refusal leaves a place unused.
            let waited = now - came_at;
            let is_refused = waited > BURST_TIME_MAX && places * self.waiters.len() > left;
            self.started += usize::from(!is_refused);
            if is_refused || self.in_time.is_some() {
                let started = (self.started - started_before).max(1) as f64;
                self.in_time =
                    Some((started * OVERLOAD_WAIT.div_duration_f64(waited)).ceil() as usize);
            }
            left = left.saturating_sub(if is_refused { 0 } else { places });
            verdicts.push((waiter, if is_refused { Verdict::Refuse } else { Verdict::Start }));
        }
        self.in_time.take_if(|_| self.waiters.is_empty());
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
                } else if let Err(work) = admission.push(now, priority, None, (ms, is_new)) {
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
    fn a_queue_that_is_too_long_for_a_slow_node_soon_refuses_on_arrival_too() {
        let mut admission = Admission::new(NEW_MAX);
        let (mut late_refusals, mut starts) = (0, 0);
        for now in (0..2000).map(|round| Duration::from_millis(round * ROUND_MS)) {
            (0..6).for_each(|_| _ = admission.push(now, Priority::New, None, ()));
            for ((), verdict) in admission.begin_round(now, 2 * REQUEST_PLACES) {
                starts += usize::from(verdict == Verdict::Start);
                late_refusals += usize::from(verdict == Verdict::Refuse && now.as_secs() >= 6);
            }
        }
        assert_eq!((starts, late_refusals), (4000, 0));
    }

    /// For the one owner of the first load and for the many of the second, the starts and the longest wait.
    fn beside_a_crowd(priority: Priority, loads: [usize; 2]) -> [(usize, Duration); 2] {
        let (mut admission, mut fates) = (Admission::new(NEW_MAX), [(0, Duration::ZERO); 2]);
        for round in 0..1000 {
            let now = Duration::from_millis(round * ROUND_MS);
            for place in 0..loads[0] + loads[1] {
                let side = usize::from(place >= loads[0]);
                let owner = (side * place) as u64 * (1 + round % 50);
                _ = admission.push(now, priority, Some(owner), (side, now));
            }
            for ((side, came_at), verdict) in admission.begin_round(now, PLACES * REQUEST_PLACES) {
                let (starts, longest) = &mut fates[side];
                *starts += usize::from(verdict == Verdict::Start);
                *longest = (now - came_at).max(*longest);
            }
        }
        while !admission.is_empty() {
            admission.begin_round(Duration::from_secs(10), PLACES * REQUEST_PLACES);
        }
        assert!(admission.owners.is_empty());
        fates
    }

    #[test]
    fn one_volumes_crowd_gets_what_others_leave_and_does_not_delay_them() {
        for priority in [Priority::New, Priority::PassedOn] {
            let [crowd, others] = beside_a_crowd(priority, [3 * PLACES, PLACES / 2]);
            assert_eq!((crowd.0, others.0), (500 * PLACES, 500 * PLACES));
            assert!(others.1 <= Duration::from_millis(5 * ROUND_MS), "{others:?}");
        }
    }

    #[test]
    fn a_crowd_keeps_its_share_of_a_node_that_others_overload() {
        let [crowd, others] = beside_a_crowd(Priority::New, [PLACES, 2 * PLACES]);
        assert_eq!(crowd.0 + others.0, 1000 * PLACES);
        assert!(crowd.0 >= 990 * PLACES / NEW_SHARE, "{crowd:?}");
        assert!(crowd.1.max(others.1) < 2 * BURST_TIME_MAX);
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
