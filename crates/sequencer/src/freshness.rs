//! Decides which questions came before any successor can have acknowledged a commit.
//!
//! The [lease](LEASE) says so for a while after each proof. But a machine can be paused with its
//! clock, and nothing within it then shows that time has passed. So the lease counts for a question
//! only if it also holds by a *second clock*, which another machine read after the question was asked:
//!
//! 1. A node sends its own time behind each such question, which costs no wait.
//! 2. For other questions, as those of the sequencer's own node, a few nodes are asked for their time.
//! 3. If none answers soon, or the lease is out, the manifest is read. That needs no clock at all.
//!
//! Questions are numbered as they arrive, and each of these covers those that came before it began.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub use fencepost_wire::lease::{CLOCK_RATIO_MAX, LEASE};

use crate::LinkId;

/// How long a question waits for other nodes' clocks, before they are asked again and the manifest is read.
const CLOCK_PATIENCE: Duration = Duration::from_millis(20);
/// The least time from one read of the manifest to another that overlaps it.
const READ_GAP: Duration = Duration::from_millis(20);
const READS_MAX: usize = 4;
/// The readings that are kept of a clock are this far apart, and together outlast a lease.
const READING_GAP: Duration = Duration::from_millis(50);
const READINGS_MAX: usize = 8;

/// A question's place among all that the sequencer has had. As a bound, it covers those up to itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Serial(pub u64);

/// What can make an answer fresh, beside a put or a probe that is sent after its question.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Needs {
    /// The lease, or a read of the manifest.
    Lease,
    /// The same, but it can wait for the next probe, so nothing is asked for its sake.
    LeaseInTime,
    /// Only such a read. This is for answers that a successor could prove wrong, and not merely stale.
    Store,
}

#[derive(Clone, Copy)]
struct Reading {
    time: Duration,
    /// By the sequencer's clock.
    arrived_at: Duration,
}

#[derive(Default)]
struct SecondClock {
    readings: VecDeque<Reading>,
    /// It agreed with the lease after these questions of its own node.
    covers: Serial,
}

/// Requests of one kind, each of which serves all who wait when it starts.
#[derive(Default)]
struct Rounds {
    /// The last question that needs one, and since when any has.
    wanted: Option<(Serial, Duration)>,
    /// What the last one covers, and when it started.
    last: (Serial, Duration),
}

impl Rounds {
    fn want(&mut self, question: Serial, from: Duration) {
        let (last, since) = self.wanted.unwrap_or((question, from));
        self.wanted = Some((last.max(question), since.min(from)));
    }

    fn start(&mut self, covers: Serial, now: Duration) -> Serial {
        self.last = (covers, now);
        covers
    }
}

#[derive(Default)]
pub(crate) struct Freshness {
    pub arrived: Serial,
    clocks: BTreeMap<LinkId, SecondClock>,
    /// The questions after which some second clock agreed with the lease.
    leased: Serial,
    /// Those after which the manifest named this sequencer.
    proven: Serial,
    clock_rounds: Rounds,
    awaits_clocks: bool,
    reads: Rounds,
    reads_out: usize,
    has_read_failed: bool,
}

impl Freshness {
    pub fn arrive(&mut self) -> Serial {
        self.arrived.0 += 1;
        self.arrived
    }

    pub fn covers(&self, link: LinkId, question: Serial, needs: Needs) -> bool {
        let own = self.clocks.get(&link).map(|clock| clock.covers).unwrap_or_default();
        question <= self.proven || (needs != Needs::Store && question <= self.leased.max(own))
    }

    /// Notes that a question has been waiting `since` then, until [`Freshness::forget_waiting`].
    pub fn note_waiting(&mut self, question: Serial, needs: Needs, since: Duration, leased: bool) {
        match needs {
            Needs::LeaseInTime => {}
            Needs::Lease if leased && !self.clocks.is_empty() => {
                self.clock_rounds.want(question, since);
                self.reads.want(question, since + CLOCK_PATIENCE);
            }
            Needs::Lease | Needs::Store => self.reads.want(question, since),
        }
    }

    pub fn forget_waiting(&mut self) {
        (self.clock_rounds.wanted, self.reads.wanted) = (None, None);
    }

    pub fn forget_link(&mut self, link: LinkId) {
        self.clocks.remove(&link);
    }

    /// Takes the time of a link's node, which may answer a `round`. Says whether the lease from the
    /// proof at `proven_at` holds by both clocks.
    pub fn read_clock(
        &mut self,
        (link, time, round): (LinkId, Duration, Option<Serial>),
        proven_at: Option<Duration>,
        now: Duration,
    ) -> bool {
        self.awaits_clocks &= round != Some(self.clock_rounds.last.0);
        let clock = self.clocks.entry(link).or_default();
        let holds = proven_at.is_some_and(|at| now < at + LEASE && clock.agrees(time, at));
        clock.keep(Reading { time, arrived_at: now });
        if holds {
            (clock.covers, self.leased) =
                (self.arrived, self.leased.max(round.unwrap_or_default()));
        }
        holds
    }

    pub fn due_at(&self) -> Option<Duration> {
        self.clocks_due_at().into_iter().chain(self.read_due_at()).min()
    }

    pub fn poll_clock_round(&mut self, now: Duration) -> Option<Serial> {
        self.clocks_due_at().filter(|at| *at <= now)?;
        self.awaits_clocks = true;
        Some(self.clock_rounds.start(self.arrived, now))
    }

    pub fn poll_read(&mut self, now: Duration) -> Option<Serial> {
        self.read_due_at().filter(|at| *at <= now)?;
        (self.reads_out, self.has_read_failed) = (self.reads_out + 1, false);
        Some(self.reads.start(self.arrived, now))
    }

    pub fn end_read(&mut self, covers: Serial, is_ours: bool) {
        self.reads_out -= 1;
        match is_ours {
            true => self.proven = self.proven.max(covers),
            false => self.has_read_failed = true,
        }
    }

    fn clocks_due_at(&self) -> Option<Duration> {
        let ((question, since), (covers, sent_at)) =
            (self.clock_rounds.wanted?, self.clock_rounds.last);
        let is_next = question > covers && !self.awaits_clocks;
        Some(if is_next { since } else { sent_at + CLOCK_PATIENCE })
    }

    fn read_due_at(&self) -> Option<Duration> {
        let ((question, since), (covers, sent_at)) = (self.reads.wanted?, self.reads.last);
        let is_needed = (question > covers || self.has_read_failed) && self.reads_out < READS_MAX;
        let is_spaced = self.reads_out > 0 || self.has_read_failed;
        is_needed.then(|| if is_spaced { since.max(sent_at + READ_GAP) } else { since })
    }
}

impl SecondClock {
    /// Whether `time` is within the lease of a proof that was sent at `proven_at`.
    ///
    /// A reading that had arrived by then was taken at least as long before the proof as the sequencer
    /// has counted, since a pause only makes it count less.
    fn agrees(&self, time: Duration, proven_at: Duration) -> bool {
        self.readings.iter().rfind(|it| it.arrived_at < proven_at).is_some_and(|before| {
            time < before.time + (proven_at - before.arrived_at).div_f64(CLOCK_RATIO_MAX) + LEASE
        })
    }

    fn keep(&mut self, reading: Reading) {
        if self.readings.back().is_none_or(|it| reading.arrived_at >= it.arrived_at + READING_GAP) {
            if self.readings.len() == READINGS_MAX {
                self.readings.pop_front();
            }
            self.readings.push_back(reading);
        }
    }
}
