//! Decides when each of a session's transactions may start. No I/O.
//!
//! A transaction that waits at the node has read its pages. They go stale, it runs again, and a backlog
//! feeds itself. So a backlog waits here, where neither waiting nor a refusal costs the node anything.
//!
//! A start needs three places. One is in its volume's window, so that a flood on a volume holds up no
//! other. One is among its shard's unanswered starts, so that a lane that is away does not fill the
//! node's memory. And one is among the few that are sent ahead of those that the node has admitted.
//!
//! Starts wait until their callers' deadlines, unless the node keeps saving commits and the queue still
//! grows. That is a lasting overload, in which waiting would not help.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use fencepost_core::{Shard, limits::WAIT_IN_OVERLOAD};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::VolumeName;

/// The starts that may be on their way, and as many again for each [`AHEAD_TIME`] of round trip.
const AHEAD: usize = 64;
const AHEAD_TIME: Duration = Duration::from_millis(4);
/// Fewer are sent while they wait longer than this, so that the node need refuse none.
const AHEAD_WAIT_MAX: Duration = WAIT_IN_OVERLOAD.checked_div(2).unwrap();
/// So many may always be, as a node need not report fewer.
const AHEAD_MIN: usize = 8;
/// The calls that a volume may have in flight at first. Its window grows with each commit that is saved
/// while only that window holds starts back, and returns to this size with conflicts and long waits.
const WINDOW: usize = 24;
/// The queue is judged over periods of this length.
const PERIOD: Duration = Duration::from_secs(1);
/// A queue that loses so many in a row is overloaded.
const LOST_PERIODS_MAX: u32 = 5;
/// The queue that an outage leaves may grow for so many first, as the nodes may have come back cold.
const RECOVERY_PERIODS: u32 = 20;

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
    /// It was a start, and took this long.
    Started(Duration),
    /// It was a commit, and has an LSN.
    Saved,
    /// It was a commit, and has brought another attempt. That keeps the call's place until it
    /// [leaves the window](Starts::leave_window), or each batch of conflicts would let more rivals in.
    Lost,
    /// It was a commit, and has failed.
    Failed,
}

/// The starts of one session.
pub struct Starts<T> {
    volumes: FxHashMap<VolumeName, Volume<T>>,
    /// The volumes in which a call has ended while starts wait.
    opened: Vec<VolumeName>,
    /// The starts that have their places in their volumes' windows: those that got them at once, and
    /// those that had to wait. In one line a busy volume would get one window for each pass through it.
    lines: [Line<T>; 2],
    /// The lines take turns.
    next_line: usize,
    /// Each shard's unanswered starts. No volume counts for more than [`WINDOW`].
    unanswered: [usize; Shard::COUNT],
    /// When those were sent that the node has not admitted.
    ahead: VecDeque<Instant>,
    ahead_max: usize,
    /// How many fewer are sent ahead, as they wait long at a node that has many clients.
    ahead_cut: usize,
    reached: u64,
    quickest: Option<Duration>,
    trend: Trend,
}

const QUIET: usize = 0;
const BUSY: usize = 1;

/// Starts by shard, oldest first.
struct Line<T> {
    shards: [BTreeMap<Arrival, Waiter<T>>; Shard::COUNT],
    /// Each shard that has any, by the age of its first.
    heads: BTreeSet<(Arrival, Shard)>,
    joined: u64,
}

/// When a start was offered, and a number that breaks ties.
type Arrival = (Instant, u64);

struct Waiter<T> {
    volume: VolumeName,
    since: Instant,
    start: T,
}

struct Volume<T> {
    waiting: VecDeque<Waiter<T>>,
    window: usize,
    /// The calls that have places in the window, and the starts among them that the node has.
    in_flight: usize,
    unanswered: usize,
}

/// Tells a lasting overload from an outage, and from the backlog that one leaves.
#[derive(Default)]
struct Trend {
    lost_periods: u32,
    /// The periods since an outage, or since the session began. A period without a late start ends
    /// the recovery.
    recovered: u32,
    /// The rest is about the period that began then.
    began: Option<Instant>,
    /// The starts that came, less those that were sent.
    growth: isize,
    was_late: bool,
    saved: u32,
}

impl<T> Default for Starts<T> {
    fn default() -> Self {
        let (volumes, opened, lines, next_line, ahead, ahead_cut, reached, quickest, trend) =
            Default::default();
        let (unanswered, ahead_max) = ([0; Shard::COUNT], AHEAD);
        Self {
            volumes,
            opened,
            lines,
            next_line,
            unanswered,
            ahead,
            ahead_max,
            ahead_cut,
            reached,
            quickest,
            trend,
        }
    }
}

impl<T> Starts<T> {
    /// Returns the start if it is to be sent at once. Each that is sent must be [ended](Self::ended).
    /// Its wait counts from `since`, so the sales that an outage has held back go oldest first.
    pub fn offer(
        &mut self,
        name: &VolumeName,
        start: T,
        since: Instant,
        now: Instant,
    ) -> Option<T> {
        self.trend.growth += 1;
        let is_free = self.has_room() && self.has_room_in(name.shard());
        let volume = Self::volume(&mut self.volumes, name);
        let has_place = volume.waiting.is_empty() && volume.has_room();
        volume.in_flight += usize::from(has_place);
        if has_place && is_free {
            self.send(name, now);
            return Some(start);
        }
        let waiter = Waiter { volume: name.clone(), since, start };
        match has_place {
            true => self.lines[QUIET].push(waiter),
            false => volume.waiting.push_back(waiter),
        }
        None
    }

    /// Notes a start that was sent without being offered, as it reads nothing until it has a turn.
    pub fn passed(&mut self, now: Instant) {
        self.ahead.push_back(now);
    }

    /// Notes that an attempt's commit was sent. It must be [ended](Self::ended) too.
    pub fn committing(&mut self, name: &VolumeName) {
        Self::volume(&mut self.volumes, name).in_flight += 1;
    }

    /// Notes that a call is no longer in flight.
    pub fn ended(&mut self, name: &VolumeName, ending: Ending) {
        let has_room = self.has_room() && self.has_room_in(name.shard());
        let volume = self.volumes.get_mut(name).expect("it stays while it has a call");
        if let Ending::Started(_) = ending {
            self.unanswered[name.shard().index()] -= usize::from(volume.unanswered <= WINDOW);
            volume.unanswered -= 1;
        }
        let shrunk = WINDOW.max(volume.window - 2);
        volume.window = match ending {
            Ending::Started(took) if took > WAIT_IN_OVERLOAD => shrunk,
            Ending::Lost => shrunk,
            Ending::Saved if !volume.waiting.is_empty() && has_room => volume.window + 1,
            Ending::Started(_) | Ending::Saved | Ending::Failed => volume.window,
        };
        self.trend.saved += u32::from(matches!(ending, Ending::Saved));
        if !matches!(ending, Ending::Lost) {
            self.leave_window(name);
        }
    }

    /// Notes that a start's caller has stopped waiting. No queue is searched, as a backlog may be very
    /// long: a start that `is_gone` is dropped when it comes to the head.
    pub fn withdraw(&mut self, name: &VolumeName, is_gone: impl Fn(&T) -> bool) {
        if let Some(Volume { waiting, .. }) = self.volumes.get_mut(name) {
            while waiting.pop_front_if(|first| is_gone(&first.start)).is_some() {}
        }
        for line in [QUIET, BUSY] {
            while let Some(gone) = self.lines[line].pop_if(name.shard(), |it| is_gone(&it.start)) {
                self.leave_window(&gone.volume);
            }
        }
    }

    /// The node has admitted or refused this many of the starts that were sent.
    pub fn reached(&mut self, count: u64, now: Instant) {
        let news = count.saturating_sub(self.reached).min(self.ahead.len() as u64);
        self.reached += news;
        let took = self.ahead.drain(..news as usize).next_back().map(|sent_at| now - sent_at);
        self.quickest = self.quickest.into_iter().chain(took).min();
        let round_trip = self.quickest.unwrap_or_default().div_duration_f64(AHEAD_TIME);
        self.ahead_max = AHEAD + (AHEAD as f64 * round_trip) as usize;
        if let Some((took, quickest)) = took.zip(self.quickest) {
            self.ahead_cut = match took - quickest > AHEAD_WAIT_MAX {
                true => (self.ahead_cut + news as usize).min(self.ahead_max - AHEAD_MIN),
                false => {
                    self.ahead_cut.min(self.ahead_max - AHEAD_MIN).saturating_sub(news as usize)
                }
            };
        }
    }

    /// The next start whose wait is over.
    pub fn poll(&mut self, now: Instant, is_gone: impl Fn(&T) -> bool) -> Option<Next<T>> {
        self.trend.look(now);
        if let Some(refused) = self.fill_windows(now) {
            return Some(Next::Refuse(refused));
        }
        let (line, shard) = [self.next_line, 1 - self.next_line].into_iter().find_map(|line| {
            let mut shards = self.lines[line].heads.iter().map(|(_, shard)| *shard);
            Some((line, shards.find(|shard| self.has_room_in(*shard))?))
        })?;
        let (has_room, mut is_refused) = (self.has_room(), false);
        let Waiter { volume, start, .. } = self.lines[line].pop_if(shard, |first| {
            // Each of a busy volume's two waits may take that long.
            let excused = if line == BUSY { WAIT_IN_OVERLOAD } else { Duration::ZERO };
            let waited = (now - first.since).saturating_sub(excused);
            is_refused = self.trend.refuses(waited) || is_gone(&first.start);
            is_refused || has_room
        })?;
        if is_refused {
            self.leave_window(&volume);
            return Some(Next::Refuse(start));
        }
        self.next_line = 1 - self.next_line;
        self.send(&volume, now);
        Some(Next::Send(start))
    }

    /// Gives starts the free places in their windows, until one is to be refused. It never looks at a
    /// volume whose calls are stuck, so its starts are not refused for the others' overload.
    fn fill_windows(&mut self, now: Instant) -> Option<T> {
        while let Some(name) = self.opened.last() {
            if let Some(volume) = self.volumes.get_mut(name)
                && let Some(first) = volume.waiting.front()
                && let is_refused = self.trend.refuses(now - first.since)
                && (is_refused || volume.has_room())
                && let Some(waiter) = volume.waiting.pop_front()
            {
                volume.in_flight += 1;
                if is_refused {
                    self.leave_window(&waiter.volume);
                    return Some(waiter.start);
                }
                self.lines[BUSY].push(waiter);
            } else {
                self.opened.pop();
            }
        }
        None
    }

    fn send(&mut self, name: &VolumeName, now: Instant) {
        let volume = self.volumes.get_mut(name).expect("it stays while it has a call");
        volume.unanswered += 1;
        self.unanswered[name.shard().index()] += usize::from(volume.unanswered <= WINDOW);
        self.ahead.push_back(now);
        self.trend.growth -= 1;
    }

    /// Frees a place in a volume's window. A volume that is idle then is forgotten.
    pub fn leave_window(&mut self, name: &VolumeName) {
        let volume = self.volumes.get_mut(name).expect("it stays while it has a call");
        volume.in_flight -= 1;
        if volume.waiting.is_empty() && volume.in_flight == 0 {
            self.volumes.remove(name);
        } else if !volume.waiting.is_empty() && self.opened.last() != Some(name) {
            self.opened.push(name.clone());
        }
    }

    fn has_room(&self) -> bool {
        self.ahead.len() + self.ahead_cut < self.ahead_max
    }

    fn has_room_in(&self, shard: Shard) -> bool {
        self.unanswered[shard.index()] < self.ahead_max
    }

    fn volume<'a>(
        all: &'a mut FxHashMap<VolumeName, Volume<T>>,
        name: &VolumeName,
    ) -> &'a mut Volume<T> {
        let (waiting, in_flight, unanswered) = Default::default();
        all.entry(name.clone()).or_insert(Volume { waiting, window: WINDOW, in_flight, unanswered })
    }
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Self { shards: std::array::from_fn(|_| BTreeMap::new()), heads: BTreeSet::new(), joined: 0 }
    }
}

impl<T> Line<T> {
    fn push(&mut self, waiter: Waiter<T>) {
        let (shard, arrival) = (waiter.volume.shard(), (waiter.since, self.joined));
        self.joined += 1;
        self.head(shard).inspect(|head| _ = self.heads.remove(head));
        self.shards[shard.index()].insert(arrival, waiter);
        self.heads.extend(self.head(shard));
    }

    fn pop_if(
        &mut self,
        shard: Shard,
        is_due: impl FnOnce(&Waiter<T>) -> bool,
    ) -> Option<Waiter<T>> {
        let first = self.shards[shard.index()].first_entry().filter(|it| is_due(it.get()))?;
        let (arrival, waiter) = first.remove_entry();
        self.heads.remove(&(arrival, shard));
        self.heads.extend(self.head(shard));
        Some(waiter)
    }

    fn head(&self, shard: Shard) -> Option<(Arrival, Shard)> {
        self.shards[shard.index()].keys().next().map(|arrival| (*arrival, shard))
    }
}

impl<T> Volume<T> {
    fn has_room(&self) -> bool {
        self.in_flight < self.window
    }
}

impl Trend {
    /// Ends the period, if it is over.
    fn look(&mut self, now: Instant) {
        let age = now - *self.began.get_or_insert(now);
        if age < PERIOD {
            return;
        }
        let mut next = Self { began: Some(now), ..Self::default() };
        // A period ends late only if the node was silent.
        if self.saved > 0 && age < 2 * PERIOD {
            let has_recovered = self.recovered == RECOVERY_PERIODS || !self.was_late;
            next.recovered = if has_recovered { RECOVERY_PERIODS } else { self.recovered + 1 };
            if has_recovered && self.was_late && self.growth > 0 {
                next.lost_periods = self.lost_periods + 1;
            }
        }
        *self = next;
    }

    /// Notes for how long a start has waited, and says whether that is too long.
    fn refuses(&mut self, waited: Duration) -> bool {
        self.was_late |= waited > WAIT_IN_OVERLOAD;
        waited > WAIT_IN_OVERLOAD && self.lost_periods >= LOST_PERIODS_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(50);

    /// A volume whose callers stop waiting.
    const GONE: char = '0';

    fn name(volume: char) -> VolumeName {
        volume.to_string().parse().unwrap()
    }

    fn offer(starts: &mut Starts<char>, volume: char, count: usize, now: Instant) -> usize {
        (0..count).filter_map(|_| starts.offer(&name(volume), volume, now, now)).count()
    }

    /// Those that are sent, and those that are refused.
    fn poll(starts: &mut Starts<char>, now: Instant) -> (String, String) {
        let (mut sent, mut refused) = (String::new(), String::new());
        while let Some(next) = starts.poll(now, |start| *start == GONE) {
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
            let mut shop = Self { starts, now, in_flight: 0 };
            shop.run(3, 400);
            shop
        }

        /// Sells while the node saves so many a second. Gives the refusals, and the queue at the end.
        fn run(&mut self, seconds: usize, saved_per_s: usize) -> (usize, usize) {
            let mut refused = String::new();
            for _ in 0..20 * seconds {
                self.now += TICK;
                self.in_flight += offer(&mut self.starts, 'a', 10, self.now);
                for _ in 0..saved_per_s / 20 {
                    let Some(left) = self.in_flight.checked_sub(1) else { break };
                    self.starts.ended(&name('a'), Ending::Started(2 * WAIT_IN_OVERLOAD));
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
        assert_eq!(shop.run(20, 0), (0, 4000 - WINDOW));
        assert_eq!(shop.run(4, 40).0, 0);
        assert_eq!(shop.run(50, 300), (0, 0));
    }

    #[test]
    fn a_node_that_comes_back_cold_has_time_to_warm_but_not_for_ever() {
        let mut shop = Shop::new();
        shop.run(3, 0);
        assert_eq!(shop.run(20, 100).0, 0);
        assert!(shop.run(10, 100).0 > 0);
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
    fn a_volumes_window_grows_while_it_commits_and_conflicts_let_no_rivals_in() {
        let (mut starts, now) = (Starts::default(), Instant::now());
        assert_eq!(offer(&mut starts, 'a', 1000, now), WINDOW);
        let mut end = |count, ending| {
            (0..count).for_each(|_| starts.ended(&name('a'), ending));
            starts.reached(u64::MAX, now);
            poll(&mut starts, now).0.len()
        };
        assert_eq!(end(WINDOW, Ending::Saved), 2 * WINDOW);
        assert_eq!(end(2 * WINDOW, Ending::Lost), 0);
        (0..2 * WINDOW).for_each(|_| starts.leave_window(&name('a')));
        assert_eq!(poll(&mut starts, now).0.len(), WINDOW);
    }

    #[test]
    fn a_flood_on_some_volumes_does_not_hold_up_another() {
        let (mut starts, now) = (Starts::default(), Instant::now());
        let sent = ['a', 'b', 'c', 'd'].map(|volume| offer(&mut starts, volume, 1000, now));
        assert_eq!((sent, offer(&mut starts, 'e', 1, now)), ([24, 24, 16, 0], 0));
        assert_eq!(poll(&mut starts, now).0, "");
        starts.reached(33, now);
        assert_eq!(poll(&mut starts, now).0, "c".repeat(8) + &"d".repeat(24) + "e");
    }

    /// The share of a node's 2,000 starts a second that busy volumes get, beside 6,000 of quiet ones.
    fn share_in_overload(busy_volumes: usize) -> f64 {
        let (mut starts, mut now, mut sent) = (Starts::default(), Instant::now(), Vec::new());
        let mut answered = 0;
        for step in 0..100 * (RECOVERY_PERIODS + 15) {
            now += Duration::from_millis(10);
            let busy = (0..10 * busy_volumes).map(|sale| format!("busy-{}", sale / 10));
            for shop in (0..60).map(|sale| format!("quiet-{step}-{sale}")).chain(busy) {
                let shop = shop.parse::<VolumeName>().unwrap();
                sent.extend(starts.offer(&shop, shop.clone(), now, now));
            }
            for shop in &sent[answered..answered + 20] {
                starts.committing(shop);
                starts.ended(shop, Ending::Started(TICK));
                starts.ended(shop, Ending::Saved);
            }
            answered += 20;
            starts.reached(answered as u64, now);
            while let Some(next) = starts.poll(now, |_| false) {
                if let Next::Send(shop) = next {
                    sent.push(shop);
                }
            }
        }
        let last = sent.iter().rev().take(10_000);
        last.filter(|shop| shop.as_str().starts_with("busy")).count() as f64 / 10_000.0
    }

    #[test]
    fn in_an_overload_busy_volumes_get_their_windows_but_no_more_than_half() {
        let shares = [2, 40].map(share_in_overload);
        assert!(shares.iter().all(|share| (0.3..0.51).contains(share)), "{shares:?}");
    }

    #[test]
    fn a_shard_that_answers_nothing_is_sent_little_and_holds_up_no_other() {
        let (mut starts, now) = (Starts::default(), Instant::now());
        let shops = (0..).map(|number| format!("shop-{number}").parse::<VolumeName>().unwrap());
        let away = Vec::from_iter(shops.filter(|it| it.shard() == name('a').shard()).take(200));
        let mut sent = 0;
        for shop in &away {
            sent += starts.offer(shop, 'a', now, now).into_iter().count();
            starts.reached(u64::MAX, now);
            sent += poll(&mut starts, now).0.len();
        }
        assert_eq!((sent, offer(&mut starts, 'a', 1, now)), (AHEAD, 0));
        assert_eq!(offer(&mut starts, 'b', 1, now), 1);
        starts.ended(&away[0], Ending::Started(TICK));
        assert_eq!(poll(&mut starts, now).0, "a");
    }

    #[test]
    fn a_busy_volume_does_not_wait_for_the_backlog_of_a_full_shard() {
        let (mut starts, now) = (Starts::default(), Instant::now());
        let shops = (0..).map(|number| format!("shop-{number}").parse::<VolumeName>().unwrap());
        let quiet = shops.filter(|it| it.shard() == name('a').shard()).take(1000);
        let sales = quiet.flat_map(|shop| [shop, name('a')]);
        let mut sent =
            Vec::from_iter(sales.filter_map(|it| starts.offer(&it, it.clone(), now, now)));
        for answered in 0..600 {
            starts.ended(&sent[answered], Ending::Started(TICK));
            starts.reached(u64::MAX, now);
            while let Some(Next::Send(shop)) = starts.poll(now, |_| false) {
                sent.push(shop);
            }
        }
        let busy = sent.iter().filter(|shop| **shop == name('a')).count();
        assert!((200..=332).contains(&busy), "{busy} of {}", sent.len());
    }

    #[test]
    fn the_oldest_start_goes_first_whenever_it_was_offered() {
        let (mut starts, began) = (Starts::default(), Instant::now());
        let now = began + 9 * PERIOD;
        (0..AHEAD).for_each(|_| starts.passed(now));
        for (volume, start, second) in [('a', '2', 2), ('a', '4', 4), ('b', '3', 3), ('b', '1', 1)]
        {
            starts.offer(&name(volume), start, began + second * PERIOD, now);
        }
        starts.reached(u64::MAX, now);
        assert_eq!(poll(&mut starts, now).0, "1234");
    }

    #[test]
    fn starts_that_nobody_waits_for_are_not_sent_and_leave_no_trace() {
        let (mut starts, now) = (Starts::default(), Instant::now());
        (0..AHEAD).for_each(|_| starts.passed(now));
        offer(&mut starts, GONE, 100, now);
        starts.withdraw(&name(GONE), |_| true);
        starts.reached(u64::MAX, now);
        assert_eq!(poll(&mut starts, now).0, "");
        assert!(starts.volumes.is_empty());
    }

    #[test]
    fn fewer_are_sent_ahead_while_they_wait_at_the_node() {
        let (mut starts, mut now) = (Starts::default(), Instant::now());
        ('a'..='z').for_each(|volume| _ = offer(&mut starts, volume, 1000, now));
        let sent = [0, 150, 0, 0, 0].map(|wait_ms| {
            now += Duration::from_millis(wait_ms);
            starts.reached(u64::MAX, now);
            poll(&mut starts, now).0.len()
        });
        assert_eq!(sent, [64, 8, 16, 32, 64]);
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
