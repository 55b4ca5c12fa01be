//! Turns what a transaction's statements read and wrote into claims.
//!
//! | what a statement does | what it claims |
//! |---|---|
//! | It tells its client of some columns. | Nobody may change those, so that its replay succeeds. |
//! | It does that under `BEGIN IMMEDIATE`. | It also holds their whole rows. |
//! | It changes a row. | Nobody may be told of the changed columns, and it heeds the row's hold. |
//! | It updates a row, or finds and removes one, as its transaction's first. | It also holds that row, as a mutex. |
//! | It tells of a row in the request that commits. | It heeds the row's hold. |

use std::hash::BuildHasher;

use fencepost_concurrency::{Claims, Habits, Item, MEMBERS, Question, Shape, Take};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::origins::Origins;
use super::stamps::Stamps;
use super::touches::{DEFINITIONS, SEQUENCES, Touches, take_of};
use crate::sqlite::Statement;
use crate::sqlite::observer::{Access, What};
use crate::words::changes_rows;

/// A transaction tells this many shapes of its statements apart. Later ones teach nothing.
const LESSONS_MAX: usize = 32;
/// It keeps the margins of this many rows. Beyond those, its replay may fail on a `CHECK`.
const TAKES_MAX: usize = 2048;

#[derive(Default)]
pub struct Footprint {
    /// That of its first statement which does more than frame it.
    first: Option<Shape>,
    /// Whether its client has that statement's answer. Until then it may come as the first again.
    is_first_answered: bool,
    running: Running,
    /// What the present run has read and written.
    fresh: Claims,
    /// Whether one of its statements has ever led to a write of what it read.
    may_write_fresh: bool,
    /// What earlier requests have read while it seemed to be a mere reader.
    unlocked: Claims,
    /// Whether it locks nothing until it writes.
    pub is_reader: bool,
    /// The first of its queries that has led to writes.
    question: Option<(Shape, Question)>,
    lessons: FxHashMap<Shape, Lesson>,
    writes: Claims,
    origins: Origins,
    /// Whether it has touched any table, and whether it had by its last answer.
    has_touched: bool,
    had_touched: bool,
    /// The same for whether it holds any row.
    has_held: bool,
    had_held: bool,
    pub stamps: Stamps,
    /// Each with whether the scheduler has yet to hear of it.
    takes: FxHashMap<Item, (Take, bool)>,
}

/// What the statements of one shape have touched.
#[derive(Default)]
struct Lesson {
    told: Claims,
    blind: Claims,
    derived: Claims,
}

/// The running statement.
#[derive(Default)]
struct Running {
    shape: Option<Shape>,
    writes: bool,
    role: Role,
    /// Whether it writes, and can neither give rows nor `RAISE`.
    is_silent: bool,
    /// `None` if it tells its client nothing that needs a lock.
    touches: Option<Touches>,
}

/// What becomes of a statement's results.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Role {
    /// Its client has had them already.
    Replayed,
    /// They leave while its transaction is open, and are locked for its replay.
    Locked,
    /// The same, and its rows are held.
    Held,
    /// They leave with its commit.
    Committed,
    /// They need no lock, as its transaction has ended or has the volume to itself.
    #[default]
    Free,
}

impl Role {
    pub fn is_on_snapshot(self) -> bool {
        matches!(self, Self::Locked | Self::Held)
    }
}

/// How a statement has ended.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Outcome {
    Failed,
    /// It has neither given nor changed a row.
    Empty,
    Rows,
}

impl Footprint {
    pub fn first(&self) -> Option<Shape> {
        self.first
    }

    /// Its first statement, together with the running one.
    pub fn program(&self) -> Shape {
        FxBuildHasher.hash_one((self.first, self.running.shape))
    }

    pub fn writes(&self) -> &Claims {
        &self.writes
    }

    fn write(&mut self, add: impl Fn(&mut Claims)) {
        add(&mut self.writes);
        // To lock it only for the commit would let others read it meanwhile, and then wait behind its place.
        if self.running.role.is_on_snapshot() {
            add(&mut self.fresh);
        }
    }

    /// It may have changed `sqlite_sequence`.
    pub fn write_sequences(&mut self) {
        self.write(|it| it.write(Item::Schema, SEQUENCES));
    }

    /// Whether its client counts on rows to be its alone.
    pub fn has_told_held_rows(&self) -> bool {
        self.had_held
    }

    /// Whether the running statement's time is [loose](super::stamps), given that it `may` be.
    pub fn has_loose_time(&mut self, may: bool) -> bool {
        self.stamps.is_loose(may && self.running.is_silent)
    }

    pub fn is_replaying(&self) -> bool {
        self.running.role == Role::Replayed
    }

    /// Roughly the memory that it takes, with the scheduler's copies of its locks.
    pub fn bytes(&self) -> usize {
        let of_lesson = |it: &Lesson| 5 * it.told.bytes() + it.blind.bytes() + it.derived.bytes();
        let takes = self.takes.capacity() * size_of::<(Item, Take)>();
        let lessons: usize = self.lessons.values().map(of_lesson).sum();
        lessons + self.unlocked.bytes() + self.writes.bytes() + self.origins.bytes() + 3 * takes
    }

    /// A run that `is_from_start` begins with the transaction's first statement.
    pub fn start_run(&mut self, is_from_start: bool) {
        (self.fresh, self.may_write_fresh) = Default::default();
        (self.has_touched, self.has_held) = (self.had_touched, self.had_held);
        self.first.take_if(|_| !self.is_first_answered);
        if is_from_start {
            (self.takes, self.writes, self.origins) = Default::default();
            self.stamps.rewind();
        }
    }

    pub fn note_answer(&mut self) {
        self.is_first_answered = self.first.is_some();
        (self.had_touched, self.had_held) = (self.has_touched, self.has_held);
    }

    /// Gives the statement's shape, if it is the first that tells its client anything on a snapshot.
    pub fn start_statement(&mut self, statement: &Statement, role: Role) -> Option<Shape> {
        let (shape, writes) = (statement.shape(), statement.writes());
        // A query of one of Fencepost's functions has no shape, but may read a table even without a FROM.
        let tells = (shape.is_some() || statement.column_count() > 0)
            && !matches!(role, Role::Replayed | Role::Free);
        let touches = tells.then(|| Touches::of(statement, role != Role::Locked));
        let is_in_turn = matches!(role, Role::Committed | Role::Free);
        if writes && shape.is_some() && is_in_turn && !changes_rows(&statement.sql()) {
            self.writes.write(Item::Schema, DEFINITIONS);
        }
        let is_silent = writes && statement.column_count() == 0 && !statement.can_raise();
        self.running = Running { shape, writes, role, is_silent, touches };
        if writes && statement.traits.names_sequence {
            self.write_sequences();
        }
        if role == Role::Held && statement.traits.reads_pages {
            self.fresh.read(Item::Volume, 1, true);
        }
        let is_first = role.is_on_snapshot() && self.first.is_none();
        shape.filter(|_| is_first).inspect(|shape| self.first = Some(*shape))
    }

    pub fn note(&mut self, access: Access) {
        let tree = access.tree;
        self.origins.note(access, &self.writes);
        match access.what {
            What::Changed { row, columns } => self.write(|it| {
                it.write(Item::Row(tree, row), columns);
                it.heed(Item::Row(tree, row));
            }),
            // Whoever holds a row has read its key, so a deletion needs no more.
            What::AddedOrRemoved { key } => {
                let item = key.map_or(Item::Tree(tree), |key| Item::Key(tree, key));
                self.write(|it| it.write(item, MEMBERS));
            }
            What::Cleared => self.write(|it| it.write_all(tree)),
            What::NewRow { .. } => return self.write_sequences(),
            _ => {}
        }
        if let Some((margin, Take { amount, left })) = take_of(access)
            && self.takes.len() < TAKES_MAX
        {
            let (sum, is_new) =
                self.takes.entry(margin).or_insert((Take { amount: 0.0, left }, false));
            *sum = Take { amount: sum.amount + amount, left: sum.left.min(left) };
            *is_new |= self.running.role != Role::Replayed;
        }
        self.stamps.note(access);
        self.running.touches.iter_mut().for_each(|touches| touches.note(access));
    }

    /// `habit` takes a shape and what it has read, and adds the locks of its [`Habits`]. It gives what that shape asks.
    pub fn end_statement(
        &mut self,
        outcome: Outcome,
        habit: impl FnOnce(Shape, &Claims, &mut Claims) -> Option<Question>,
    ) {
        let mut touches = self.running.touches.take();
        touches.iter_mut().for_each(|it| it.decide(outcome == Outcome::Failed));
        if self.running.role == Role::Committed {
            let told = touches.take().map(|it| it.told).unwrap_or_default();
            told.iter().for_each(|(item, _)| self.writes.heed(item));
        }
        self.stamps.end_statement(touches.as_ref());
        let Some(touches) = touches else { return };
        if (self.running.writes || !touches.told.is_empty()) && !self.has_touched {
            self.fresh.extend(touches.mutex());
            (self.has_touched, self.has_held) = (true, !touches.mutex().is_empty());
        }
        let Touches { mut told, found, blind, derived, counts_changes, .. } = touches;
        // What an earlier statement has written blindly tells of that one's reads.
        for lesson in self.lessons.values().filter(|it| !it.blind.is_empty()) {
            if counts_changes || told.clash(&lesson.derived) {
                told.extend(&lesson.blind);
            }
        }
        // To find a job leads to other things than to find none.
        let shape = FxBuildHasher.hash_one((self.running.shape, outcome));
        let question = if told.is_empty() { None } else { habit(shape, &told, &mut self.fresh) };
        self.may_write_fresh |= question.is_some();
        if let Some(question) =
            question.filter(|_| self.running.role == Role::Held && !self.running.writes)
            && self.question.is_none_or(|(asker, _)| asker == shape)
        {
            self.fresh.ask(self.question.get_or_insert((shape, question)).1, &told);
        }
        for (item, claim) in told.iter().chain(found.iter()) {
            let is_written = self.writes.of(item).write & claim.read != 0;
            self.fresh.read(item, claim.read, is_written);
        }
        // To look for a key before it adds that is no reason to keep others from all else that it reads.
        let is_own_key =
            |item| matches!(item, Item::Key(..)) && self.running.writes && self.writes.has(item);
        let asked = || told.iter().filter(|it| !is_own_key(it.0)).map(|it| (it.0, it.1.read));
        if self.running.role == Role::Held {
            for (item, _) in told.iter().filter(|it| !self.origins.is_own(it.0, &self.writes)) {
                self.fresh.hold(item);
                self.has_held = true;
            }
        }
        if self.lessons.len() < LESSONS_MAX || self.lessons.contains_key(&shape) {
            let lesson = self.lessons.entry(shape).or_default();
            asked().for_each(|(item, columns)| lesson.told.read(item, columns, false));
            if !blind.is_empty() {
                lesson.blind.extend(&blind);
                lesson.derived.extend(&derived);
            }
        }
    }

    /// What must be locked before the present run's results leave. A transaction locks nothing while it only
    /// reads, so that a report keeps no writer waiting, unless it is of a program that writes what it has just read.
    pub fn reads_to_lock(&mut self, is_writing: bool) -> Option<Claims> {
        let will_write = !self.is_reader
            && (self.may_write_fresh || self.fresh.iter().any(|(_, claim)| claim.exclusive != 0));
        let mut reads = std::mem::take(&mut self.fresh);
        self.unlocked.iter().for_each(|(item, claim)| reads.read(item, claim.read, false));
        if !will_write && !is_writing {
            let stored = reads.iter().filter(|(item, _)| item.is_stored());
            stored.for_each(|(item, claim)| self.unlocked.read(item, claim.read, false));
            return None;
        }
        (!reads.is_empty()).then_some(reads)
    }

    pub fn note_locked(&mut self) {
        self.unlocked = Claims::default();
    }

    /// From now on it locks nothing until it writes. Says whether that is new.
    pub fn become_reader(&mut self) -> bool {
        self.lessons.values().for_each(|it| self.unlocked.extend(&it.told));
        !std::mem::replace(&mut self.is_reader, true)
    }

    /// Those that the present run has added to.
    pub fn new_takes(&mut self) -> Vec<(Item, Take)> {
        let new = self.takes.iter_mut().filter_map(|(margin, (take, is_new))| {
            std::mem::take(is_new).then_some((*margin, *take))
        });
        new.collect()
    }

    /// Its commit is sent.
    pub fn teach(&mut self, habits: &mut Habits) {
        let has_written = self.writes.iter().any(|(item, _)| item.is_stored());
        self.first.filter(|_| has_written).inspect(|first| habits.note_writer(*first));
        for (shape, lesson) in self.lessons.drain().filter(|(_, it)| !it.told.is_empty()) {
            habits.note_commit(shape, &lesson.told, &self.writes);
        }
    }
}
