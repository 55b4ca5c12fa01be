//! Decides when each of a session's transactions may start. No I/O.
//!
//! A transaction that waits at the node has read its pages. They go stale, it runs again, and a backlog
//! feeds itself. So a backlog waits here, where neither waiting nor a refusal costs the node anything.
//!
//! A start needs three places. One is in its volume's window, so that a flood on a volume holds up no
//! other. One is among its shard's unanswered starts, so that a lane that is away does not fill the
//! node's memory. And one is among the few that are sent ahead of those that the node has admitted.
//!
//! The oldest start goes first, as it has the least time left. A backlog is [spread out](replay).
//! The queue is [bounded](bound), and refuses a start only as it arrives. One that it has taken in
//! waits until its caller's deadline.

mod bound;
mod line;
mod replay;

use std::collections::VecDeque;
use std::time::Duration;

use fencepost_core::{Shard, limits::WAIT_IN_OVERLOAD};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::{VolumeName, deadline::Deadline};
use bound::Bound;
use line::{Arrival, Line, Queue, Waiter, pop_if};
use replay::Replay;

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
/// It grows up to this with each seat in a chained turn, however long that took to come. A turn costs the
/// same round trips for any number of seats, so the window must fill one while the last is being saved.
const CHAINED_WINDOW: usize = 96;
/// A window does not grow for this long after the node's refusal. Refusals that came again sooner would
/// look like a lasting overload to [`Retries`](crate::retries::Retries).
const GROWTH_PAUSE: Duration = Duration::from_secs(4);
/// With fewer calls than this in flight, a backlog is not spread out.
const FEW_CALLS: usize = 64;
/// The first start is refused only behind one that has waited this long. So a burst of any size gets in, and
/// so does a volume whose starts keep moving beside a flood on another.
const STANDING: Duration = Duration::from_secs(1);

/// While starts are being refused, busy volumes get one after so many of the others', and so a third of all.
/// Their starts pass one window at a time, so they cannot catch up at once when the overload ends.
const QUIET_IN_A_ROW_MAX: usize = 2;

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
    /// The starts of the first line since the last of the second. That gets at most every other start.
    quiet_in_a_row: usize,
    offered: u64,
    /// Each shard's unanswered starts. No volume counts for more than [`WINDOW`].
    unanswered: [usize; Shard::COUNT],
    /// The unanswered starts and commits: each shard's, and all.
    calls: [usize; Shard::COUNT],
    all_calls: usize,
    replays: [Replay; Shard::COUNT],
    /// When those were sent that the node has not admitted.
    ahead: VecDeque<Instant>,
    ahead_max: usize,
    /// How many fewer are sent ahead, as they wait long at a node that has many clients.
    ahead_cut: usize,
    reached: u64,
    quickest: Option<Duration>,
    /// All starts that wait.
    queued: usize,
    bound: Bound,
    /// When a start was last refused: any, and one for the length of its shard's line.
    full_at: Option<Instant>,
    line_full_at: Option<Instant>,
}

const QUIET: usize = 0;
const BUSY: usize = 1;

struct Volume<T> {
    waiting: Queue<T>,
    window: usize,
    /// If that was within [`GROWTH_PAUSE`].
    refused_at: Option<Instant>,
    /// When a start was last refused for the number that wait here.
    full_at: Option<Instant>,
    /// The calls that have places in the window, and the starts among them that the node has.
    in_flight: usize,
    unanswered: usize,
}

impl<T> Default for Starts<T> {
    fn default() -> Self {
        let (volumes, opened, lines, ahead, ahead_cut, reached, quickest, bound) =
            Default::default();
        let (quiet_in_a_row, offered, queued) = (1, 0, 0);
        let (unanswered, ahead_max) = ([0; Shard::COUNT], AHEAD);
        Self {
            volumes,
            opened,
            lines,
            quiet_in_a_row,
            offered,
            unanswered,
            calls: [0; Shard::COUNT],
            all_calls: 0,
            replays: std::array::from_fn(|_| Replay::default()),
            ahead,
            ahead_max,
            ahead_cut,
            reached,
            quickest,
            queued,
            bound,
            full_at: None,
            line_full_at: None,
        }
    }
}

impl<T> Starts<T> {
    /// Whether a start may be [offered](Self::offer). If not, its caller is told `overloaded`.
    pub fn admits(&mut self, name: &VolumeName, deadline: Deadline, now: Instant) -> bool {
        // It has waited elsewhere, for a node or after a refusal, and is no part of the present load.
        if now - deadline.began() >= STANDING {
            self.bound.excuse();
            return true;
        }
        if self.queued == 0 {
            return true;
        }
        let is_long = self.bound.is_passed(self.queued, deadline.queue_time(), now);
        let is_long_for_overload = self.bound.is_passed_in_overload(self.queued);
        if !is_long && !is_long_for_overload {
            return true;
        }
        let is_full = |first: Option<Arrival>, full_at: Option<Instant>| {
            let waited = first.map_or(Duration::ZERO, |(since, _)| now - since);
            (is_long && waited >= STANDING)
                || (is_long_for_overload && waited >= WAIT_IN_OVERLOAD && is_recent(full_at, now))
        };
        let in_shard = self.lines[QUIET].head(name.shard()).map(|(arrival, _)| arrival);
        if is_full(in_shard, self.line_full_at) {
            self.line_full_at = Some(now);
        } else if let Some(volume) = self.volumes.get_mut(name)
            && is_full(volume.waiting.keys().next().copied(), volume.full_at.max(self.line_full_at))
        {
            volume.full_at = Some(now);
        } else {
            return true;
        }
        self.full_at = Some(now);
        self.bound.arrived();
        false
    }

    /// Returns the start if it is to be sent at once. Each that is sent must be [ended](Self::ended).
    /// Its wait counts from `since`, so the sales that an outage has held back go oldest first.
    pub fn offer(
        &mut self,
        name: &VolumeName,
        start: T,
        since: Instant,
        now: Instant,
    ) -> Option<T> {
        self.bound.arrived();
        let shard = name.shard();
        let is_free = self.has_room()
            && self.has_room_in(shard, since, now)
            && self.lines.iter().all(|line| line.head(shard).is_none());
        let volume = Self::volume(&mut self.volumes, name);
        let has_place = volume.waiting.is_empty() && volume.has_room();
        volume.in_flight += usize::from(has_place);
        if has_place && is_free {
            self.send(name, since, now);
            return Some(start);
        }
        self.offered += 1;
        self.queued += 1;
        let waiter = Waiter { volume: name.clone(), arrival: (since, self.offered), start };
        match has_place {
            true => self.lines[QUIET].push(waiter),
            false => drop(volume.waiting.insert(waiter.arrival, waiter)),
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
        self.count_call(name.shard());
    }

    /// Notes that the node had no room for a call, before that is [ended](Self::ended).
    pub fn refused(&mut self, name: &VolumeName, now: Instant) {
        let volume = self.volumes.get_mut(name).expect("it stays while it has a call");
        (volume.window, volume.refused_at) = (WINDOW.max(volume.window / 2), Some(now));
    }

    /// Notes that a call is no longer in flight.
    pub fn ended(&mut self, name: &VolumeName, ending: Ending) {
        self.ended_with(name, ending, false);
    }

    /// The same, and whether it has brought a seat in a chained turn.
    pub fn ended_with(&mut self, name: &VolumeName, ending: Ending, is_chained: bool) {
        let shard = name.shard();
        self.all_calls -= 1;
        self.calls[shard.index()] -= 1;
        if let Ending::Saved = ending {
            self.replays[shard.index()].keep(self.calls[shard.index()]);
        }
        let has_room = self.has_room() && self.lines[BUSY].head(shard).is_none();
        let volume = self.volumes.get_mut(name).expect("it stays while it has a call");
        if let Ending::Started(_) = ending {
            self.unanswered[shard.index()] -= usize::from(volume.unanswered <= WINDOW);
            volume.unanswered -= 1;
        }
        let shrunk = WINDOW.max(volume.window - 2);
        let may_grow = !volume.waiting.is_empty() && volume.refused_at.is_none();
        volume.window = match ending {
            _ if is_chained && volume.window <= CHAINED_WINDOW => {
                CHAINED_WINDOW.min(volume.window + usize::from(may_grow))
            }
            Ending::Started(took) if took > WAIT_IN_OVERLOAD => shrunk,
            Ending::Lost => shrunk,
            Ending::Saved if may_grow && has_room => volume.window + 1,
            Ending::Started(_) | Ending::Saved | Ending::Failed => volume.window,
        };
        if !matches!(ending, Ending::Lost) {
            self.leave_window(name);
        }
    }

    /// Notes that a start's caller has stopped waiting. No queue is searched, as a backlog may be very
    /// long: a start that `is_gone` is dropped when it comes to the head.
    pub fn withdraw(&mut self, name: &VolumeName, is_gone: impl Fn(&T) -> bool) {
        if let Some(Volume { waiting, .. }) = self.volumes.get_mut(name) {
            while pop_if(waiting, |first| is_gone(&first.start)).is_some() {
                self.queued -= 1;
            }
        }
        for line in [QUIET, BUSY] {
            while let Some(gone) = self.lines[line].pop_if(name.shard(), |it| is_gone(&it.start)) {
                self.queued -= 1;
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

    /// The next start to send. Those that are gone are dropped.
    pub fn poll(&mut self, now: Instant, is_gone: impl Fn(&T) -> bool) -> Option<T> {
        loop {
            self.fill_windows(now);
            let ((line, shard), has_room) = (self.next_in_line(now)?, self.has_room());
            let Waiter { volume, start, arrival: (since, _) } =
                self.lines[line].pop_if(shard, |first| has_room || is_gone(&first.start))?;
            self.queued -= 1;
            if !is_gone(&start) {
                self.quiet_in_a_row = if line == BUSY { 0 } else { self.quiet_in_a_row + 1 };
                self.send(&volume, since, now);
                return Some(start);
            }
            self.leave_window(&volume);
        }
    }

    fn next_in_line(&self, now: Instant) -> Option<(usize, Shard)> {
        let is_full = is_recent(self.full_at, now);
        let firsts = [QUIET, BUSY].into_iter().filter_map(|line| {
            let (arrival, shard) = self.lines[line]
                .heads
                .iter()
                .find(|((since, _), shard)| self.has_room_in(*shard, *since, now))?;
            let is_due = line == BUSY && is_full && self.quiet_in_a_row >= QUIET_IN_A_ROW_MAX;
            Some((!is_due, line == BUSY && self.quiet_in_a_row == 0, arrival, line, *shard))
        });
        firsts.min().map(|(.., line, shard)| (line, shard))
    }

    /// Gives starts the free places in their windows.
    fn fill_windows(&mut self, now: Instant) {
        while let Some(name) = self.opened.pop() {
            let Some(volume) = self.volumes.get_mut(&name) else { continue };
            while volume.has_room()
                && let Some((_, waiter)) = volume.waiting.pop_first()
            {
                volume.in_flight += 1;
                volume.refused_at.take_if(|at| now > *at + GROWTH_PAUSE);
                self.lines[BUSY].push(waiter);
            }
        }
    }

    fn send(&mut self, name: &VolumeName, since: Instant, now: Instant) {
        let shard = name.shard();
        self.count_call(shard);
        self.replays[shard.index()].sent(since, now);
        let volume = self.volumes.get_mut(name).expect("it stays while it has a call");
        volume.unanswered += 1;
        self.unanswered[shard.index()] += usize::from(volume.unanswered <= WINDOW);
        self.ahead.push_back(now);
        self.bound.sent(self.queued, now);
    }

    fn count_call(&mut self, shard: Shard) {
        self.calls[shard.index()] += 1;
        self.all_calls += 1;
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

    fn has_room_in(&self, shard: Shard, since: Instant, now: Instant) -> bool {
        self.unanswered[shard.index()] < self.ahead_max
            && (self.all_calls < FEW_CALLS || self.replays[shard.index()].allows(since, now))
    }

    fn volume<'a>(
        all: &'a mut FxHashMap<VolumeName, Volume<T>>,
        name: &VolumeName,
    ) -> &'a mut Volume<T> {
        let (waiting, refused_at, full_at, in_flight, unanswered) = Default::default();
        all.entry(name.clone()).or_insert(Volume {
            waiting,
            window: WINDOW,
            refused_at,
            full_at,
            in_flight,
            unanswered,
        })
    }
}

impl<T> Volume<T> {
    fn has_room(&self) -> bool {
        self.in_flight < self.window
    }
}

fn is_recent(full_at: Option<Instant>, now: Instant) -> bool {
    full_at.is_some_and(|at| now < at + STANDING)
}

#[cfg(test)]
mod tests;
