//! Two nodes move a consumer's cursors out of its record, while sweeps delete the objects that held them
//! before, and a reader such as retention or a backup puts the cursors together.
//!
//! Process 0 saves twice and 1 once, 2 sweeps and 3 reads. There is one shard, and a set of saves
//! stands for the cursors. Every request may land at any later time, and a delete more than once.

use crate::{Protocol, Rules, Steps};

const SWEEPER: usize = 2;
const READER: usize = 3;
const SAVES_EACH: u8 = 2;

/// What keeps a saved cursor.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A record names an object only once that is stored.
    StoresFirst,
    /// A new object has all that the one before it had.
    MergesTheOldObject,
    /// The record is replaced only if it is the one that was read.
    SwapsTheRecord,
    /// A sweep spares objects of a later edition than the record's, which may yet be named.
    SparesLaterEditions,
    /// No key is used twice, not even by two spills of one edition.
    KeysAreNew,
    /// An object that is missing is damage only if the record still names it afterwards.
    ReadsAgainAfterAMiss,
}

/// An edition, and who wrote the object for it.
type Key = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    version: u8,
    edition: u8,
    recent: u8,
    names: Option<Key>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Idle,
    Read(Record),
    Missed(Key),
    /// With the saves in its object.
    Loaded(Record, u8),
    Stored(Record, Key),
}

/// One consumer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Spills {
    record: Record,
    /// In order.
    objects: Vec<(Key, u8)>,
    deletes: Vec<Key>,
    stages: [Stage; 4],
    saves_done: [u8; 2],
    acknowledged: u8,
    /// What was acknowledged when the reader began.
    owed: u8,
    has_read_too_little: bool,
    has_cried_damage: bool,
}

impl Spills {
    fn object(&self, key: Key) -> Option<u8> {
        self.objects.iter().find(|(it, _)| *it == key).map(|(_, saves)| *saves)
    }

    fn load(&self, me: usize, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        match self.stages[me] {
            Stage::Idle => steps.add(me, "reads the record", |next| {
                next.stages[me] = Stage::Read(self.record);
                next.owed = if me == READER { self.acknowledged } else { self.owed };
            }),
            Stage::Read(record) => steps.add(me, "reads the object", |next| {
                next.stages[me] = match record.names.map(|key| self.object(key).ok_or(key)) {
                    Some(Err(key)) => Stage::Missed(key),
                    found => Stage::Loaded(record, found.map_or(0, Result::unwrap_or_default)),
                };
            }),
            Stage::Missed(key) => steps.add(me, "reads the record again", |next| {
                next.has_cried_damage |=
                    self.record.names == Some(key) || rules.lack(Rule::ReadsAgainAfterAMiss);
                next.stages[me] = Stage::Read(self.record);
            }),
            Stage::Loaded(..) | Stage::Stored(..) => {}
        }
    }

    fn save(&self, me: usize, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let save = 1 << (me as u8 * SAVES_EACH + self.saves_done[me]);
        let swap = |next: &mut Self, read: Record, new: Record| {
            if read.version == self.record.version || rules.lack(Rule::SwapsTheRecord) {
                next.record = Record { version: self.record.version + 1, ..new };
                next.acknowledged |= save;
                next.saves_done[me] += 1;
            }
            next.stages[me] = Stage::Idle;
        };
        match self.stages[me] {
            Stage::Loaded(read, old) => {
                steps.add(me, "saves in the record", |next| {
                    swap(next, read, Record { recent: read.recent | save, ..read });
                });
                let nonce = me as u8 * 8 + read.version;
                let key = (read.edition + 1, if rules.keep(Rule::KeysAreNew) { nonce } else { 0 });
                let old = if rules.keep(Rule::MergesTheOldObject) { old } else { 0 };
                steps.add(me, "stores an object", |next| {
                    if rules.keep(Rule::StoresFirst) && self.object(key).is_none() {
                        next.objects.push((key, old | read.recent | save));
                    }
                    next.stages[me] = Stage::Stored(read, key);
                });
            }
            Stage::Stored(read, key) => steps.add(me, "names its object", |next| {
                swap(next, read, Record { edition: key.0, recent: 0, names: Some(key), ..read });
            }),
            _ => self.load(me, rules, steps),
        }
    }

    /// It may go by any record that it has ever read.
    fn sweep(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        steps.add(SWEEPER, "reads the record", |next| {
            next.stages[SWEEPER] = Stage::Read(Record { version: 0, recent: 0, ..self.record });
        });
        if let Stage::Read(Record { edition, names, .. }) = self.stages[SWEEPER] {
            let is_past = |key: &Key| key.0 <= edition || rules.lack(Rule::SparesLaterEditions);
            let listed = self.objects.iter().map(|(key, _)| *key);
            steps.add(SWEEPER, "lists, and sends deletes", |next| {
                next.deletes.extend(listed.filter(|key| is_past(key) && Some(*key) != names));
            });
        }
        for key in &self.deletes {
            steps.add(SWEEPER, "has a delete land", |next| next.objects.retain(|it| it.0 != *key));
        }
    }
}

impl Protocol for Spills {
    type Rule = Rule;

    fn starts() -> Vec<Self> {
        vec![Self { saves_done: [0, 1], ..Self::default() }]
    }

    fn steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let savers = (0..2).filter(|me| self.saves_done[*me] < SAVES_EACH);
        savers.for_each(|me| self.save(me, rules, steps));
        self.sweep(rules, steps);
        self.load(READER, rules, steps);
        if let Stage::Loaded(record, old) = self.stages[READER] {
            steps.add(READER, "answers", |next| {
                next.has_read_too_little |= self.owed & !(record.recent | old) != 0;
                (next.stages[READER], next.owed) = (Stage::Idle, 0);
            });
        }
    }

    fn canonicalize(&mut self) {
        self.objects.sort_unstable();
        self.deletes.sort_unstable();
        self.deletes.dedup();
    }

    fn broken(&self) -> Option<&'static str> {
        if self.has_read_too_little {
            Some("a reader gets every save that was acknowledged before it began")
        } else {
            self.has_cried_damage.then_some("a consumer is never found damaged")
        }
    }

    fn is_goal(&self) -> bool {
        self.record.edition == 3 && self.objects.len() == 1 && self.deletes.len() > 2
    }
}
