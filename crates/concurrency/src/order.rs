//! The order in which transactions commit, and the times that they may be told.
//!
//! A transaction that was told a time commits after all places ahead. One that has only drawn ids passes those
//! that have no block in its tables.
//!
//! A transaction keeps its place until its commit is saved, but those behind it go on once that is
//! sent. If the tip is lost, they all line up again as before.
//!
//! Another node or the extension commits without a place, and with its own clock. Whoever was told a
//! time before such a commit is *overtaken*, and must not commit that time after it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeFrom;

use fencepost_core::{Head, Lsn, Tenure};

use crate::TransactionNo;

/// A tip that falls back further than this many commits is taken for another writer's.
const MADE_STATES_MAX: usize = 1024;

/// A statement gets no time that is older than this many milliseconds. No lock lasts longer either.
const BORROWED_AGE_MAX: i64 = 5000;

/// A state that includes commits which are still on their way to the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    /// That of the sequencer which granted it.
    pub tenure: Option<Tenure>,
    /// The volume as of its last commit.
    pub state: Head,
}

impl Tip {
    fn may_lack(self, made: Self) -> bool {
        made.tenure != self.tenure || made.state.lsn > self.state.lsn
    }
}

/// A lower one commits first. One that [passes](Order::pass) another shares its first number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place(u64, u64);

const LAST_OF_ITS_NUMBER: u64 = u64::MAX / 2;

impl Place {
    /// Whoever commits without a place is ahead of all.
    fn behind(place: Option<Self>) -> RangeFrom<Self> {
        let Self(first, second) = place.unwrap_or_default();
        Self(first, second + 1)..
    }
}

#[derive(Default)]
pub struct Order {
    last: u64,
    /// Those whose commit is not sent, or may be lost.
    open: BTreeMap<Place, Entry>,
    /// Those of them whose commit has been sent before.
    lost: BTreeSet<Place>,
    /// The others, each with the tip that its commit made.
    sent: BTreeMap<Place, (Entry, Tip)>,
    /// The latest reading of the clock, which may step back.
    clock: i64,
    /// The last tip that another writer has made, and the states that commits from here have made since.
    made: VecDeque<Head>,
    /// That of the last turn.
    tip: Option<Tip>,
}

struct Entry {
    transaction: TransactionNo,
    /// The first time that it was told.
    time: Option<Time>,
    is_overtaken: bool,
}

#[derive(Clone, Copy)]
struct Time {
    value: i64,
    /// Every commit up to this came before the clock was read.
    snapshot: Lsn,
}

impl Entry {
    /// The time that no commit ahead of it may pass.
    fn told(&self) -> Option<Time> {
        self.time.filter(|_| !self.is_overtaken)
    }
}

impl Time {
    fn is_old(self, clock: i64) -> bool {
        clock - self.value > BORROWED_AGE_MAX
    }
}

impl Order {
    pub fn join(&mut self, transaction: TransactionNo) -> Place {
        self.last += 1;
        self.open_at(Place(self.last, LAST_OF_ITS_NUMBER), transaction)
    }

    /// Gives it the place just ahead of `slow`, which has passed nobody.
    pub fn pass(&mut self, transaction: TransactionNo, slow: Place) -> Place {
        self.last += 1;
        self.open_at(Place(slow.0, self.last), transaction)
    }

    fn open_at(&mut self, place: Place, transaction: TransactionNo) -> Place {
        self.open.insert(place, Entry { transaction, time: None, is_overtaken: false });
        place
    }

    pub fn leave(&mut self, place: Place) {
        self.open.remove(&place);
        self.lost.remove(&place);
        self.sent.remove(&place);
    }

    pub fn front(&self) -> Option<TransactionNo> {
        self.open.first_key_value().map(|(_, entry)| entry.transaction)
    }

    /// Those ahead that have not sent their commits, from the front.
    pub fn ahead(&self, place: Place) -> impl DoubleEndedIterator<Item = (Place, TransactionNo)> {
        self.open.range(..place).map(|(place, entry)| (*place, entry.transaction))
    }

    /// Those ahead that must send their commits again.
    pub fn lost_ahead(&self, place: Place) -> impl Iterator<Item = TransactionNo> {
        self.lost.range(..place).rev().filter_map(|it| self.unsent_at(*it))
    }

    pub fn unsent_at(&self, place: Place) -> Option<TransactionNo> {
        self.open.get(&place).map(|it| it.transaction)
    }

    pub fn has_time(&self, place: Place) -> bool {
        self.open.get(&place).is_some_and(|it| it.time.is_some())
    }

    pub fn note_sent(&mut self, place: Place, made: Tip) {
        self.lost.remove(&place);
        self.sent.extend(self.open.remove(&place).map(|entry| (place, (entry, made))));
    }

    pub fn note_lost(&mut self, place: Place) {
        if let Some((entry, _)) = self.sent.remove(&place) {
            self.open.insert(place, entry);
            self.lost.insert(place);
        }
    }

    /// Those ahead whose commits `tip` may lack count as lost, until they end or are sent again.
    pub fn doubt_ahead(&mut self, place: Place, tip: Tip) {
        let doubtful = self.sent.range(..place).filter(|(_, (_, made))| tip.may_lack(*made));
        Vec::from_iter(doubtful.map(|it| *it.0)).into_iter().for_each(|it| self.note_lost(it));
    }

    /// Whether `tip` may lack any commit that was sent.
    pub fn may_have_lost(&self, tip: Tip) -> bool {
        !self.lost.is_empty() || self.sent.values().any(|(_, made)| tip.may_lack(*made))
    }

    /// Must come at the start of each turn.
    pub fn note_tip(&mut self, tip: Tip) {
        let tip = self.tip.insert(tip).state;
        if self.made.iter().rev().any(|made| made.is_same(&tip)) {
            return;
        }
        self.made = [tip].into();
        for entry in self.open.values_mut().chain(self.sent.values_mut().map(|it| &mut it.0)) {
            entry.is_overtaken |= entry.time.is_some_and(|time| time.snapshot < tip.lsn);
        }
    }

    /// Those with a time whose commits the last tip may or may not have. No time is right for a commit
    /// that passes them.
    fn in_doubt(&mut self) -> impl Iterator<Item = &mut Entry> {
        let tip = self.tip;
        let sent =
            self.sent.values_mut().filter(move |it| tip.is_some_and(|tip| tip.may_lack(it.1)));
        let lost = self.open.iter_mut().filter(|it| self.lost.contains(it.0)).map(|it| it.1);
        sent.map(|it| &mut it.0).chain(lost).filter(|it| it.time.is_some() && !it.is_overtaken)
    }

    pub fn has_doubts(&mut self) -> bool {
        self.in_doubt().next().is_some()
    }

    pub fn overtake_doubtful(&mut self) {
        self.in_doubt().for_each(|entry| entry.is_overtaken = true);
    }

    /// Whether a commit without a place would get too old a time.
    pub fn has_old(&self, clock: i64) -> bool {
        self.open.values().find_map(Entry::told).is_some_and(|it| it.is_old(clock))
    }

    /// Those behind `place` whose times are too old for it to take.
    fn overtake_old(&mut self, place: Option<Place>, clock: i64) {
        for (_, entry) in self.open.range_mut(Place::behind(place)) {
            entry.is_overtaken |= entry.told().is_some_and(|it| it.is_old(clock));
        }
    }

    /// Whether nobody has been given a later time.
    pub fn is_latest(&self, time: i64) -> bool {
        self.clock <= time
    }

    pub fn note_made(&mut self, state: Head) {
        if self.made.len() == MADE_STATES_MAX {
            self.made.pop_front();
        }
        self.made.push_back(state);
    }

    pub fn is_overtaken(&self, place: Place) -> bool {
        self.open.get(&place).is_some_and(|entry| entry.is_overtaken)
    }

    /// The clock's time, but none later than a place behind has been told.
    pub fn time(&mut self, place: Option<Place>, clock: i64, snapshot: Lsn) -> i64 {
        self.clock = self.clock.max(clock);
        self.overtake_old(place, clock);
        let behind = self.open.range(Place::behind(place)).map(|it| it.1);
        // Those that were sent after a commit which is made again are lost with it.
        let lost = place.into_iter().flat_map(|it| self.sent.range(it..)).map(|(_, it)| &it.0);
        let told = behind.filter_map(Entry::told).take(1).chain(lost.filter_map(Entry::told));
        let told = told.min_by_key(|time| time.value);
        let time = told.unwrap_or(Time { value: self.clock, snapshot });
        if let Some(entry) = place.and_then(|place| self.open.get_mut(&place)) {
            let first = entry.time.get_or_insert(time);
            first.snapshot = first.snapshot.min(time.snapshot);
        }
        time.value
    }

    /// No transaction is left.
    pub fn rest(&mut self) {
        self.made = VecDeque::new();
    }

    pub fn entries(&self) -> usize {
        self.open.len() + self.lost.len() + self.sent.len() + self.made.len()
    }
}
