//! Turns what a transaction's statements read and wrote into claims.

use std::hash::BuildHasher;

use fencepost_concurrency::{Claims, Habits, Item, MEMBERS, Shape};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::costs::without_values;
use crate::sqlite::Statement;
use crate::sqlite::observer::{Access, What};
use crate::words::only_frames;

/// A transaction teaches the volume's [`Habits`] about this many of its statements at most.
const LESSONS_MAX: usize = 32;

#[derive(Default)]
pub struct Footprint {
    /// That of its first statement which does more than frame it.
    first: Option<Shape>,
    /// Whether its client has that statement's answer. Until then it may come as the first again.
    is_first_answered: bool,
    running: Running,
    /// What the present run has read.
    fresh: Claims,
    /// What earlier requests have read while it seemed to be a mere reader.
    unlocked: Claims,
    /// What the statements of each shape have read.
    lessons: FxHashMap<Shape, Claims>,
    writes: Claims,
}

/// The running statement.
#[derive(Default)]
struct Running {
    /// `None` if it tells its client nothing that needs a lock.
    shape: Option<Shape>,
    has_columns: bool,
    writes: bool,
    /// Whether its transaction holds SQLite's lock for writing.
    is_in_writer: bool,
    reads: Claims,
    /// The keys that it has found in order to write, as for a foreign key. Every sale of the best
    /// seller finds that one's, so they are shared whatever the statement's habit.
    found: Claims,
}

impl Footprint {
    pub fn first(&self) -> Option<Shape> {
        self.first
    }

    pub fn writes(&self) -> &Claims {
        &self.writes
    }

    pub fn is_statement_writing(&self) -> bool {
        self.running.writes
    }

    pub fn start_run(&mut self) {
        self.fresh = Claims::default();
        self.first.take_if(|_| !self.is_first_answered);
    }

    pub fn note_answer(&mut self) {
        self.is_first_answered = self.first.is_some();
    }

    /// Gives the statement's shape, if it is the transaction's first.
    pub fn start_statement(
        &mut self,
        statement: &Statement,
        tells: bool,
        is_in_writer: bool,
    ) -> Option<Shape> {
        let sql = tells.then(|| statement.sql()).filter(|sql| !only_frames(sql));
        let shape = sql.map(|sql| FxBuildHasher.hash_one(without_values(&sql)));
        let (has_columns, writes) = (statement.column_count() > 0, statement.writes());
        self.running = Running { shape, has_columns, writes, is_in_writer, ..Running::default() };
        shape.filter(|_| self.first.is_none()).inspect(|shape| self.first = Some(*shape))
    }

    pub fn note(&mut self, Access { tree, what }: Access) {
        let Running { shape, has_columns, writes, reads, found, .. } = &mut self.running;
        match what {
            What::Changed { row, columns } => self.writes.write(Item::Row(tree, row), columns),
            What::AddedOrRemoved { key } => {
                self.writes.write(Item::Tree(tree), MEMBERS);
                key.inspect(|key| self.writes.write(Item::Key(tree, *key), MEMBERS));
            }
            What::Cleared => self.writes.write(Item::Tree(tree), u64::MAX),
            _ if shape.is_none() => {}
            // The replay makes any other read again, as that of `count = count - 1`.
            What::Read { row, column, steers } if steers || *has_columns => {
                reads.read(Item::Row(tree, row), 1 << column, false);
            }
            What::Read { .. } => {}
            What::Probed { key, found: is_found } => {
                let claims = if is_found && *writes { found } else { reads };
                claims.read(Item::Key(tree, key), MEMBERS, false);
            }
            What::Scanned => reads.read(Item::Tree(tree), MEMBERS, false),
        }
    }

    /// `is_exclusive` gives the habit of a shape, in a transaction that writes or in another.
    pub fn end_statement(&mut self, is_exclusive: impl FnOnce(Shape, bool) -> bool) {
        let Running { shape, is_in_writer, reads, found, .. } = std::mem::take(&mut self.running);
        let Some(shape) = shape else { return };
        let is_exclusive = !reads.is_empty() && is_exclusive(shape, is_in_writer);
        let mut lesson = (self.lessons.len() < LESSONS_MAX || self.lessons.contains_key(&shape))
            .then(|| self.lessons.entry(shape).or_default());
        for (item, claim) in reads.iter() {
            lesson.iter_mut().for_each(|lesson| lesson.read(item, claim.read, false));
            self.fresh.read(item, claim.read, is_exclusive);
        }
        for (item, claim) in reads.iter().chain(found.iter()) {
            let is_written = self.writes.of(item).write & claim.read != 0;
            self.fresh.read(item, claim.read, is_written);
        }
    }

    /// What must be locked before the present run's results leave. A transaction that seems only to
    /// read locks nothing, so that a report keeps no writer waiting.
    pub fn reads_to_lock(&mut self, is_writing: bool) -> Option<Claims> {
        let will_write = is_writing || self.fresh.iter().any(|(_, claim)| claim.exclusive != 0);
        let mut reads = std::mem::take(&mut self.fresh);
        self.unlocked.iter().for_each(|(item, claim)| reads.read(item, claim.read, false));
        if !will_write {
            self.unlocked = reads;
            return None;
        }
        (!reads.is_empty()).then_some(reads)
    }

    pub fn note_locked(&mut self) {
        self.unlocked = Claims::default();
    }

    /// Its commit is sent.
    pub fn teach(&mut self, habits: &mut Habits) {
        for (shape, reads) in self.lessons.drain() {
            habits.note_commit(shape, reads.clash(&self.writes));
        }
    }
}
