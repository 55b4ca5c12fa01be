//! Decides when each of a session's transactions may start. No I/O.
//!
//! A transaction that waits at the node has read its pages. They go stale, it runs again, and a backlog
//! feeds itself. So only a few calls of each volume are in flight, and only a few starts are sent ahead
//! of those that the node has reached. The rest wait here, where that costs nothing.
//!
//! They wait until their callers' deadlines, unless the node keeps saving commits and the queue still
//! does not shrink. That is a lasting overload, in which waiting would not help.

use std::{collections::VecDeque, time::Duration};

use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::VolumeName;

/// The starts that may be on their way, and as many again for each [`AHEAD_TIME`] of round trip.
const AHEAD: usize = 64;
const AHEAD_TIME: Duration = Duration::from_millis(4);
/// The calls that a volume may always have in flight. Its window grows with each commit that is saved
/// while starts wait, and shrinks with each attempt that waited long at the node.
const WINDOW_MIN: usize = 24;
/// No sale should wait this long. In an overload it bounds the queue, which so clears at once when the
/// load falls.
const LONG_WAIT: Duration = Duration::from_millis(250);
/// The queue is judged over periods of this length.
const PERIOD: Duration = Duration::from_secs(1);
/// A queue that loses so many in a row is overloaded. A cold node takes fewer to load its volumes.
const LOST_PERIODS_MAX: u32 = 5;

/// What becomes of a start that has waited.
pub enum Next<T> {
    /// It goes to the node.
    Send(T),
    /// Its caller is told `overloaded`.
    Refuse(T),
}

/// How a call of a volume has ended.
#[derive(Clone, Copy)]
pub enum Ending {
    /// With an LSN.
    Saved,
    /// With an attempt to run, or with a failure, after this long.
    Unsaved(Duration),
}

/// The starts of one session.
pub struct Starts<T> {
    volumes: FxHashMap<VolumeName, Volume<T>>,
    /// The volumes that have starts waiting and had room for one, the next to be served first.
    rotation: VecDeque<VolumeName>,
    /// When those were sent that the node has not reached.
    ahead: VecDeque<Instant>,
    reached: u64,
    quickest: Option<Duration>,
    trend: Trend,
}

struct Volume<T> {
    waiting: VecDeque<(Instant, T)>,
    in_flight: usize,
    window: usize,
    is_in_rotation: bool,
}

/// Tells a lasting overload from an outage, and from the backlog that one leaves.
#[derive(Default)]
struct Trend {
    lost_periods: u32,
    /// The rest is about the period that began then.
    began: Option<Instant>,
    /// The starts that came, less those that were sent.
    growth: isize,
    /// Whether a start was refused, or had waited for a whole period.
    was_late: bool,
    has_saved: bool,
}

impl<T> Default for Starts<T> {
    fn default() -> Self {
        let (volumes, rotation, ahead, reached, quickest, trend) = Default::default();
        Self { volumes, rotation, ahead, reached, quickest, trend }
    }
}

impl<T> Starts<T> {
    /// Returns the start if it is to be sent at once. Each that is sent must be [ended](Self::ended).
    pub fn offer(&mut self, name: &VolumeName, start: T, now: Instant) -> Option<T> {
        let has_room = self.rotation.is_empty() && self.has_room();
        let volume = self.volume(name);
        if has_room && volume.has_room() {
            volume.in_flight += 1;
            self.ahead.push_back(now);
            return Some(start);
        }
        volume.waiting.push_back((now, start));
        self.trend.growth += 1;
        self.update(name, |_| ());
        None
    }

    /// Notes a start that was sent without being offered, as it reads nothing until it has a turn.
    pub fn passed(&mut self, now: Instant) {
        self.ahead.push_back(now);
    }

    /// Notes that an attempt's commit was sent. It must be [ended](Self::ended) too.
    pub fn committing(&mut self, name: &VolumeName) {
        self.volume(name).in_flight += 1;
    }

    /// Notes that a call is no longer in flight.
    pub fn ended(&mut self, name: &VolumeName, ending: Ending) {
        self.trend.has_saved |= matches!(ending, Ending::Saved);
        self.update(name, |volume| {
            volume.in_flight -= 1;
            volume.window = match ending {
                Ending::Saved if !volume.waiting.is_empty() => volume.window + 1,
                Ending::Unsaved(took) if took > LONG_WAIT => WINDOW_MIN.max(volume.window - 2),
                _ => volume.window,
            };
        });
    }

    /// Takes back a start whose caller has stopped waiting, unless it has been sent.
    pub fn withdraw(&mut self, name: &VolumeName, is_it: impl Fn(&T) -> bool) {
        self.update(name, |Volume { waiting, .. }| {
            waiting.iter().position(|(_, start)| is_it(start)).map(|place| waiting.remove(place));
        });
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
        let is_overloaded = self.trend.is_overloaded(now);
        loop {
            let (name, has_room) = (self.rotation.front()?.clone(), self.has_room());
            let volume = self.volumes.get_mut(&name).expect("it stays while it is in the rotation");
            // The starts of a volume whose calls are stuck are not refused for the others' overload.
            let first = volume.waiting.front().filter(|_| volume.has_room());
            let start = match first.map(|(since, _)| now - *since) {
                // A refusal does not use up the volume's go.
                Some(waited) if is_overloaded && waited > LONG_WAIT => {
                    self.trend.was_late = true;
                    return volume.waiting.pop_front().map(|(_, start)| Next::Refuse(start));
                }
                Some(_) if !has_room => return None,
                Some(waited) => {
                    volume.in_flight += 1;
                    self.ahead.push_back(now);
                    self.trend.growth -= 1;
                    self.trend.was_late |= waited > PERIOD;
                    volume.waiting.pop_front()
                }
                None => None,
            };
            self.rotation.pop_front();
            self.update(&name, |volume| volume.is_in_rotation = false);
            if let Some((_, start)) = start {
                return Some(Next::Send(start));
            }
        }
    }

    fn has_room(&self) -> bool {
        let round_trip = self.quickest.unwrap_or_default().div_duration_f64(AHEAD_TIME);
        self.ahead.len() < AHEAD + (AHEAD as f64 * round_trip) as usize
    }

    fn volume(&mut self, name: &VolumeName) -> &mut Volume<T> {
        let (waiting, in_flight, is_in_rotation) = Default::default();
        let idle = Volume { waiting, in_flight, window: WINDOW_MIN, is_in_rotation };
        self.volumes.entry(name.clone()).or_insert(idle)
    }

    /// Changes a volume. It then joins the rotation if it can start one, and is forgotten if it is idle.
    fn update(&mut self, name: &VolumeName, change: impl FnOnce(&mut Volume<T>)) {
        let Some(volume) = self.volumes.get_mut(name) else { return };
        change(volume);
        if volume.is_in_rotation {
            return;
        }
        if !volume.waiting.is_empty() && volume.has_room() {
            volume.is_in_rotation = true;
            self.rotation.push_back(name.clone());
        } else if volume.in_flight == 0 {
            self.volumes.remove(name);
        }
    }
}

impl<T> Volume<T> {
    fn has_room(&self) -> bool {
        self.in_flight < self.window
    }
}

impl Trend {
    fn is_overloaded(&mut self, now: Instant) -> bool {
        let age = now - *self.began.get_or_insert(now);
        if age >= PERIOD {
            // A period ends late only if the node was silent.
            let is_lost = self.has_saved && self.was_late && self.growth > 0 && age < 2 * PERIOD;
            let lost_periods = if is_lost { self.lost_periods + 1 } else { 0 };
            *self = Self { lost_periods, began: Some(now), ..Self::default() };
        }
        self.lost_periods >= LOST_PERIODS_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(50);

    fn name(volume: char) -> VolumeName {
        volume.to_string().parse().unwrap()
    }

    fn offer(starts: &mut Starts<char>, volume: char, count: usize, now: Instant) -> usize {
        (0..count).filter_map(|_| starts.offer(&name(volume), volume, now)).count()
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

    /// A volume with 200 sales a second that each wait at the node, beside one whose calls never end.
    struct Shop {
        starts: Starts<char>,
        now: Instant,
        in_flight: usize,
    }

    impl Shop {
        fn new() -> Self {
            let (mut starts, now) = (Starts::default(), Instant::now());
            offer(&mut starts, 'z', 100, now);
            Self { starts, now, in_flight: 0 }
        }

        /// Sells while the node saves so many a second. Gives the refusals, and the queue at the end.
        fn run(&mut self, seconds: usize, saved_per_s: usize) -> (usize, usize) {
            let mut refused = String::new();
            for _ in 0..20 * seconds {
                self.now += TICK;
                self.in_flight += offer(&mut self.starts, 'a', 10, self.now);
                for _ in 0..saved_per_s / 20 {
                    let Some(left) = self.in_flight.checked_sub(1) else { break };
                    self.starts.ended(&name('a'), Ending::Unsaved(2 * LONG_WAIT));
                    self.starts.committing(&name('a'));
                    self.starts.ended(&name('a'), Ending::Saved);
                    self.starts.reached(u64::MAX, self.now);
                    let polled = poll(&mut self.starts, self.now);
                    self.in_flight = left + polled.0.len();
                    refused += &polled.1;
                }
            }
            assert!(!refused.contains('z'));
            (refused.len(), self.starts.volumes.get(&name('a')).map_or(0, |it| it.waiting.len()))
        }
    }

    #[test]
    fn an_outage_a_slow_recovery_and_their_backlog_refuse_nothing() {
        let mut shop = Shop::new();
        assert_eq!(shop.run(20, 0), (0, 4000 - WINDOW_MIN));
        assert_eq!(shop.run(4, 40).0, 0);
        assert_eq!(shop.run(50, 300), (0, 0));
    }

    #[test]
    fn a_lasting_overload_is_refused_early_until_it_ends() {
        let mut shop = Shop::new();
        shop.run(10, 100);
        let (refused, queue) = shop.run(10, 100);
        assert!(refused == 1000 && queue <= 60, "{refused} and {queue}");
        assert_eq!(shop.run(2, 400).1, 0);
        assert_eq!((shop.run(3, 100).0, shop.run(3, 400)), (0, (0, 0)));
    }

    #[test]
    fn a_volumes_window_grows_while_it_commits_and_shrinks_when_attempts_wait() {
        let (mut starts, now) = (Starts::default(), Instant::now());
        assert_eq!(offer(&mut starts, 'a', 1000, now), WINDOW_MIN);
        let mut end = |count, ending| {
            (0..count).for_each(|_| starts.ended(&name('a'), ending));
            starts.reached(u64::MAX, now);
            poll(&mut starts, now).0.len()
        };
        assert_eq!(end(WINDOW_MIN, Ending::Saved), 2 * WINDOW_MIN);
        assert_eq!(end(2 * WINDOW_MIN, Ending::Unsaved(TICK)), 2 * WINDOW_MIN);
        assert_eq!(end(2 * WINDOW_MIN, Ending::Unsaved(2 * LONG_WAIT)), WINDOW_MIN);
    }

    #[test]
    fn a_flood_on_some_volumes_does_not_hold_up_another() {
        let (mut starts, now) = (Starts::default(), Instant::now());
        let sent = ['a', 'b', 'c', 'd'].map(|volume| offer(&mut starts, volume, 1000, now));
        assert_eq!((sent, offer(&mut starts, 'e', 1, now)), ([24, 24, 16, 0], 0));
        assert_eq!(poll(&mut starts, now).0, "");
        starts.reached(6, now);
        assert_eq!(poll(&mut starts, now).0, "cdecdc");
    }

    #[test]
    fn more_are_sent_ahead_to_a_distant_node() {
        let (mut starts, now) = (Starts::default(), Instant::now());
        starts.passed(now);
        starts.reached(u64::MAX, now + 3 * AHEAD_TIME);
        let sent = ('a'..='z').map(|volume| offer(&mut starts, volume, 1000, now));
        assert_eq!(sent.sum::<usize>(), 4 * AHEAD);
    }
}
