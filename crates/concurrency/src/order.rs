//! The order in which transactions commit, and the times that they may be told.
//!
//! A transaction keeps its place until its commit is saved, but those behind it go on once that is
//! sent. If the tip is lost, they all line up again as before.
//!
//! Another node or the extension commits without a place, and with its own clock. Whoever was told a
//! time before such a commit is *overtaken*, and must not commit that time after it.

use std::collections::{BTreeMap, VecDeque};

use fencepost_core::{Head, Lsn, Tenure};

use crate::TransactionNo;

/// A tip that falls back further than this many commits is taken for another writer's.
const MADE_STATES_MAX: usize = 1024;

/// A state that includes commits which are still on their way to the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    /// That of the sequencer which granted it.
    pub tenure: Option<Tenure>,
    /// The volume as of its last commit.
    pub state: Head,
}

/// A lower one commits first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place(u64);

#[derive(Default)]
pub struct Order {
    last: Place,
    /// Those whose commit is not sent, or may be lost.
    open: BTreeMap<Place, Entry>,
    /// The others, each with the tip that its commit made.
    sent: BTreeMap<Place, (Entry, Tip)>,
    /// The latest reading of the clock, which may step back.
    clock: i64,
    /// The last tip that another writer has made, and the states that commits from here have made since.
    made: VecDeque<Head>,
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

impl Order {
    pub fn join(&mut self, transaction: TransactionNo) -> Place {
        self.last.0 += 1;
        self.open.insert(self.last, Entry { transaction, time: None, is_overtaken: false });
        self.last
    }

    pub fn leave(&mut self, place: Place) {
        self.open.remove(&place);
        self.sent.remove(&place);
    }

    pub fn front(&self) -> Option<TransactionNo> {
        self.open.first_key_value().map(|(_, entry)| entry.transaction)
    }

    /// Those that must send their commits first, from the front.
    pub fn ahead(&self, place: Place) -> impl DoubleEndedIterator<Item = (Place, TransactionNo)> {
        self.open.range(..place).map(|(place, entry)| (*place, entry.transaction))
    }

    pub fn note_sent(&mut self, place: Place, made: Tip) {
        self.sent.extend(self.open.remove(&place).map(|entry| (place, (entry, made))));
    }

    pub fn note_lost(&mut self, place: Place) {
        self.open.extend(self.sent.remove(&place).map(|(entry, _)| (place, entry)));
    }

    /// Those ahead whose commits `tip` may lack count as lost, until they end or are sent again.
    pub fn doubt_ahead(&mut self, place: Place, tip: Tip) {
        let is_doubtful = |made: &Tip| made.tenure != tip.tenure || made.state.lsn > tip.state.lsn;
        let doubtful = self.sent.extract_if(..place, |_, (_, made)| is_doubtful(made));
        self.open.extend(doubtful.map(|(place, (entry, _))| (place, entry)));
    }

    /// Must come at the start of each turn.
    pub fn note_tip(&mut self, tip: Head) {
        if self.made.iter().rev().any(|made| made.is_same(&tip)) {
            return;
        }
        self.made = [tip].into();
        for entry in self.open.values_mut().chain(self.sent.values_mut().map(|it| &mut it.0)) {
            entry.is_overtaken |= entry.time.is_some_and(|time| time.snapshot < tip.lsn);
        }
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

    /// The clock's time, but none later than a place behind has been told. Whoever commits without a
    /// place is ahead of all.
    pub fn time(&mut self, place: Option<Place>, clock: i64, snapshot: Lsn) -> i64 {
        self.clock = self.clock.max(clock);
        let behind = self.open.range(Place(place.unwrap_or_default().0 + 1)..).map(|it| it.1);
        let told = behind.filter(|entry| !entry.is_overtaken).find_map(|entry| entry.time);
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
        self.open.len() + self.sent.len() + self.made.len()
    }
}
