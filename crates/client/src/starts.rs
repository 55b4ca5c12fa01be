//! Decides when each of a session's transactions may start. No I/O.
//!
//! Starts that the node has not reached yet would wait in sockets and run queues, ahead of the
//! commits of those who hold turns. So only a few are sent ahead. The rest wait here, where volumes
//! take turns, and where refusing them costs nothing.

use std::collections::{VecDeque, hash_map::Entry};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::VolumeName;

/// The starts that may be on their way, and as many again for each [`WINDOW_TIME`] of round trip.
const WINDOW: usize = 64;
const WINDOW_TIME: Duration = Duration::from_millis(4);
/// How long a start may wait after a burst or a stall.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// The same once starts are being refused. It keeps the backlog short enough to clear at once
/// when the load falls.
const WAIT_OVERLOADED: Duration = Duration::from_millis(250);

/// What becomes of a start that has waited.
pub enum Next<T> {
    /// It goes to the node.
    Send(T),
    /// Its caller is told `overloaded`.
    Refuse(T),
}

/// The starts of one session.
pub struct Starts<T> {
    waiting: FxHashMap<VolumeName, VecDeque<(Instant, T)>>,
    /// The volumes that have starts waiting, the next to be served first.
    rotation: VecDeque<VolumeName>,
    /// When those were sent that the node has not reached.
    ahead: VecDeque<Instant>,
    reached: u64,
    quickest: Option<Duration>,
    /// Set by a refusal, until nothing waits.
    is_overloaded: bool,
}

impl<T> Default for Starts<T> {
    fn default() -> Self {
        Self {
            waiting: FxHashMap::default(),
            rotation: VecDeque::new(),
            ahead: VecDeque::new(),
            reached: 0,
            quickest: None,
            is_overloaded: false,
        }
    }
}

impl<T> Starts<T> {
    /// Returns the start if it is to be sent at once.
    pub fn offer(&mut self, volume: &VolumeName, start: T, now: Instant) -> Option<T> {
        if self.rotation.is_empty() && self.has_room() {
            self.is_overloaded = false;
            self.ahead.push_back(now);
            return Some(start);
        }
        let queue = self.waiting.entry(volume.clone()).or_default();
        if queue.is_empty() {
            self.rotation.push_back(volume.clone());
        }
        queue.push_back((now, start));
        None
    }

    /// The node has reached this many of the starts that were sent.
    pub fn reached(&mut self, count: u64, now: Instant) {
        let news = count.saturating_sub(self.reached).min(self.ahead.len() as u64);
        self.reached += news;
        let took = self.ahead.drain(..news as usize).next_back().map(|sent_at| now - sent_at);
        self.quickest = self.quickest.into_iter().chain(took).min();
    }

    /// The next start whose wait is over.
    pub fn poll(&mut self, now: Instant) -> Option<Next<T>> {
        let (since, _) = self.waiting[self.rotation.front()?][0];
        let is_late = now - since > if self.is_overloaded { WAIT_OVERLOADED } else { WAIT_MAX };
        let volume = (is_late || self.has_room()).then(|| self.rotation.pop_front())??;
        let Entry::Occupied(mut queue) = self.waiting.entry(volume.clone()) else {
            unreachable!("a volume is in the rotation while it has a queue")
        };
        let (_, start) = queue.get_mut().pop_front().expect("an empty queue is removed");
        match queue.get().is_empty() {
            true => drop(queue.remove()),
            // A refusal does not use up the volume's go.
            false if is_late => self.rotation.push_front(volume),
            false => self.rotation.push_back(volume),
        }
        if is_late {
            self.is_overloaded = true;
            return Some(Next::Refuse(start));
        }
        self.ahead.push_back(now);
        Some(Next::Send(start))
    }

    fn has_room(&self) -> bool {
        let round_trip = self.quickest.unwrap_or_default().div_duration_f64(WINDOW_TIME);
        self.ahead.len() < WINDOW + (WINDOW as f64 * round_trip) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn offer(starts: &mut Starts<char>, volume: char, count: usize, now: Instant) -> usize {
        let name = volume.to_string().parse().unwrap();
        (0..count).filter_map(|_| starts.offer(&name, volume, now)).count()
    }

    /// Those that are sent, and those that are refused.
    fn poll(starts: &mut Starts<char>, now: Instant) -> (String, String) {
        let (mut sent, mut refused) = (String::new(), String::new());
        while let Some(next) = starts.poll(now) {
            match next {
                Next::Send(start) => sent.push(start),
                Next::Refuse(start) => refused.push(start),
            }
        }
        (sent, refused)
    }

    #[test]
    fn a_flood_on_one_volume_does_not_hold_up_another() {
        let (mut starts, now) = (Starts::default(), Instant::now());
        assert_eq!(offer(&mut starts, 'a', 1000, now), WINDOW);
        assert_eq!(offer(&mut starts, 'b', 2, now), 0);
        assert_eq!(poll(&mut starts, now).0, "");
        starts.reached(6, now);
        assert_eq!(poll(&mut starts, now).0, "ababaa");
    }

    #[test]
    fn a_stall_is_waited_out_and_a_lasting_overload_is_refused_early() {
        let (mut starts, began) = (Starts::default(), Instant::now());
        offer(&mut starts, 'a', WINDOW + 3, began);
        starts.reached(1, began);
        assert_eq!(poll(&mut starts, began + WAIT_MAX), ("a".into(), "".into()));

        offer(&mut starts, 'b', 1, began + WAIT_MAX - WAIT_OVERLOADED);
        offer(&mut starts, 'c', 1, began + WAIT_MAX);
        let now = began + WAIT_MAX + MS;
        starts.reached(3, now);
        assert_eq!(poll(&mut starts, now), ("c".into(), "aab".into()));

        assert_eq!(offer(&mut starts, 'd', 2, now), 1);
        starts.reached(4, now);
        assert_eq!(poll(&mut starts, now + WAIT_MAX), ("d".into(), "".into()));
    }

    #[test]
    fn a_late_start_is_refused_although_the_node_reaches_none() {
        let (mut starts, began) = (Starts::default(), Instant::now());
        offer(&mut starts, 'a', WINDOW + 2, began);
        assert_eq!(poll(&mut starts, began + WAIT_MAX + MS), ("".into(), "aa".into()));
    }

    #[test]
    fn more_are_sent_ahead_to_a_distant_node() {
        let (mut starts, now) = (Starts::default(), Instant::now());
        offer(&mut starts, 'a', 1, now);
        starts.reached(u64::MAX, now + 3 * WINDOW_TIME);
        assert_eq!(offer(&mut starts, 'a', 1000, now), 4 * WINDOW);
    }
}
