//! Turns what a transaction's statements read and wrote into claims.

use std::hash::BuildHasher;

use fencepost_concurrency::{Claims, Habits, Item, MEMBERS, Question, Shape, Take};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::latches::Latches;
use super::stamps::Stamps;
use super::touches::{DEFINITIONS, Touches, take_of};
use crate::hrana::Row;
use crate::sqlite::Statement;
use crate::sqlite::observer::{Access, What};
use crate::transcript::digest_of_rows;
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
    /// What earlier requests have read while it seemed to be a mere reader.
    unlocked: Claims,
    /// Whether it locks nothing until it writes.
    pub is_reader: bool,
    /// The first of its queries that has led to writes.
    question: Option<(Shape, Question)>,
    lessons: FxHashMap<Shape, Lesson>,
    writes: Claims,
    latches: Latches,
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
    is_replayed: bool,
    /// Whether it writes, and can neither give rows nor `RAISE`.
    is_silent: bool,
    /// Whether its transaction holds SQLite's lock for writing.
    is_in_writer: bool,
    /// `None` if it tells its client nothing that needs a lock.
    touches: Option<Touches>,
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

    pub fn write(&mut self, item: Item, columns: u64) {
        self.writes.write(item, columns);
        // To lock it only for the commit would let others read it meanwhile, and then wait behind its place.
        if self.running.touches.is_some() {
            self.fresh.write(item, columns);
        }
    }

    pub fn is_in_writer(&self) -> bool {
        self.running.is_in_writer
    }

    /// Whether the running statement's time is [loose](super::stamps), given that it `may` be.
    pub fn has_loose_time(&mut self, may: bool) -> bool {
        self.stamps.is_loose(may && self.running.is_silent)
    }

    pub fn is_replaying(&self) -> bool {
        self.running.is_replayed
    }

    /// Roughly the memory that it takes, with the scheduler's copies of its locks.
    pub fn bytes(&self) -> usize {
        let of_lesson = |it: &Lesson| 3 * it.told.bytes() + it.blind.bytes() + it.derived.bytes();
        let takes = self.takes.capacity() * size_of::<(Item, Take)>();
        let lessons: usize = self.lessons.values().map(of_lesson).sum();
        lessons + self.unlocked.bytes() + self.writes.bytes() + self.latches.bytes() + 3 * takes
    }

    /// A run that `is_from_start` begins with the transaction's first statement.
    pub fn start_run(&mut self, is_from_start: bool) {
        self.fresh = Claims::default();
        self.latches.start_run();
        self.first.take_if(|_| !self.is_first_answered);
        if is_from_start {
            (self.takes, self.writes) = Default::default();
            self.stamps.rewind();
        }
    }

    pub fn note_answer(&mut self) {
        self.is_first_answered = self.first.is_some();
        self.latches.note_answer();
    }

    /// Whether it has just come to write something that it has latched.
    pub fn become_firm(&mut self) -> bool {
        self.latches.become_firm(&self.writes)
    }

    /// Gives the statement's shape, if it is the first that `tells` its client anything.
    pub fn start_statement(
        &mut self,
        statement: &Statement,
        (tells, is_replayed): (bool, bool),
        is_in_writer: bool,
    ) -> Option<Shape> {
        let (shape, writes) = (statement.shape(), statement.writes());
        let touches = shape.filter(|_| tells).map(|_| Touches::of(statement));
        if writes && shape.is_some() && !tells && !is_replayed && !changes_rows(&statement.sql()) {
            self.writes.write(Item::Schema, DEFINITIONS);
        }
        let is_silent = writes && statement.column_count() == 0 && !statement.can_raise();
        self.running = Running { shape, writes, is_replayed, is_silent, is_in_writer, touches };
        shape.filter(|_| tells && self.first.is_none()).inspect(|shape| self.first = Some(*shape))
    }

    pub fn note(&mut self, access: Access) {
        let tree = access.tree;
        match access.what {
            What::Changed { row, columns } => self.write(Item::Row(tree, row), columns),
            What::AddedOrRemoved { key: Some(key) } => self.write(Item::Key(tree, key), MEMBERS),
            What::AddedOrRemoved { key: None } => self.write(Item::Tree(tree), MEMBERS),
            What::Cleared => self.write(Item::Tree(tree), u64::MAX),
            _ => {}
        }
        if let Some((margin, Take { amount, left })) = take_of(access)
            && self.takes.len() < TAKES_MAX
        {
            let (sum, is_new) =
                self.takes.entry(margin).or_insert((Take { amount: 0.0, left }, false));
            *sum = Take { amount: sum.amount + amount, left: sum.left.min(left) };
            *is_new |= !self.running.is_replayed;
        }
        self.stamps.note(access);
        self.running.touches.iter_mut().for_each(|touches| touches.note(access));
    }

    /// `habit` says whether a shape locks exclusively, in a transaction that writes or in another, and what it asks.
    pub fn end_statement(
        &mut self,
        outcome: Outcome,
        rows: &[Row],
        habit: impl FnOnce(Shape, bool) -> (bool, Option<Question>),
    ) {
        let mut touches = self.running.touches.take();
        touches.iter_mut().for_each(|it| it.decide(outcome == Outcome::Failed));
        self.stamps.end_statement(touches.as_ref());
        let Some(touches) = touches else { return };
        let Touches { mut told, found, blind, derived, updated, counts_changes, .. } = touches;
        if self.running.writes || !told.is_empty() {
            self.latches.note_statement(&updated, &mut self.fresh);
        }
        // What an earlier statement has written blindly tells of that one's reads.
        for lesson in self.lessons.values().filter(|it| !it.blind.is_empty()) {
            if counts_changes || told.clash(&lesson.derived) {
                told.extend(&lesson.blind);
            }
        }
        // To find a job leads to other things than to find none.
        let shape = FxBuildHasher.hash_one((self.running.shape, outcome));
        let (is_exclusive, question) =
            if told.is_empty() { (false, None) } else { habit(shape, self.running.is_in_writer) };
        if let Some(question) = question.filter(|_| !self.running.writes)
            && self.question.is_none_or(|(asker, _)| asker == shape)
        {
            self.fresh.ask(self.question.get_or_insert((shape, question)).1);
        }
        told.iter().for_each(|(item, claim)| self.fresh.read(item, claim.read, is_exclusive));
        for (item, claim) in told.iter().chain(found.iter()) {
            let is_written = self.writes.of(item).write & claim.read != 0;
            self.fresh.read(item, claim.read, is_written);
        }
        // To look for a key before it adds that is no reason to keep others from all else that it reads.
        let is_own_key =
            |item| matches!(item, Item::Key(..)) && self.running.writes && self.writes.has(item);
        let asked = || told.iter().filter(|it| !is_own_key(it.0)).map(|it| (it.0, it.1.read));
        if self.running.is_in_writer && !is_exclusive {
            let answer = FxBuildHasher.hash_one((shape, digest_of_rows(rows)));
            self.latches.note_reads(asked(), answer, &mut self.fresh);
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
        let will_write =
            !self.is_reader && self.fresh.iter().any(|(_, claim)| claim.exclusive != 0);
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

    /// Its commit is sent. Says whether the locks of some statement have just become shared.
    pub fn teach(&mut self, habits: &mut Habits) -> bool {
        self.first.filter(|_| !self.writes.is_empty()).inspect(|first| habits.note_writer(*first));
        let (mut has_relaxed, mut locks_rows) = (false, false);
        for (shape, lesson) in self.lessons.drain().filter(|(_, it)| !it.told.is_empty()) {
            let was_exclusive = habits.is_exclusive(shape, true);
            habits.note_commit(shape, Question::of(&lesson.told, &self.writes));
            let is_exclusive = habits.is_exclusive(shape, true);
            has_relaxed |= was_exclusive && !is_exclusive;
            locks_rows |=
                is_exclusive && lesson.told.iter().any(|it| !matches!(it.0, Item::Key(..)));
        }
        self.first.filter(|_| has_relaxed).inspect(|first| habits.note_relaxed(*first, locks_rows));
        has_relaxed
    }
}
