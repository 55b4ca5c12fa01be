//! The order in which transactions commit, and the times that they may be told.
//!
//! A transaction keeps its place until its commit is saved, but those behind it go on once that is
//! sent. If the tip is lost, they all line up again as before.

use std::collections::BTreeMap;

use fencepost_core::{Lsn, Tenure};

use crate::TransactionNo;

/// A state that includes commits which are still on their way to the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    /// That of the sequencer which granted it.
    pub tenure: Option<Tenure>,
    /// Its last commit.
    pub lsn: Lsn,
}

/// A lower one commits first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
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
}

struct Entry {
    transaction: TransactionNo,
    /// The first time that it was told.
    time: Option<i64>,
}

impl Order {
    pub fn join(&mut self, transaction: TransactionNo) -> Place {
        self.last.0 += 1;
        self.open.insert(self.last, Entry { transaction, time: None });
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
        let is_doubtful = |made: &Tip| made.tenure != tip.tenure || made.lsn > tip.lsn;
        let doubtful = self.sent.extract_if(..place, |_, (_, made)| is_doubtful(made));
        self.open.extend(doubtful.map(|(place, (entry, _))| (place, entry)));
    }

    /// The clock's time, but none later than a place behind has been told. Whoever commits without a
    /// place is ahead of all.
    pub fn time(&mut self, place: Option<Place>, clock: i64) -> i64 {
        self.clock = self.clock.max(clock);
        let mut behind = self.open.range(Place(place.unwrap_or_default().0 + 1)..);
        let time = behind.find_map(|(_, entry)| entry.time).unwrap_or(self.clock);
        if let Some(entry) = place.and_then(|place| self.open.get_mut(&place)) {
            entry.time.get_or_insert(time);
        }
        time
    }

    pub fn entries(&self) -> usize {
        self.open.len() + self.sent.len()
    }
}
