//! Which rows a transaction that writes keeps to itself, beyond what its replay needs.
//!
//! Programs use `BEGIN IMMEDIATE` as a lock around what they do elsewhere, such as charging a card. So they latch
//! what they read even by a statement that has been harmless so far. Others begin with an `UPDATE` of one row,
//! in the place of `SELECT ... FOR UPDATE`. So the rows of a first statement are latched too, as a *mutex*.

use fencepost_concurrency::{Claims, Item};

use super::touches::LATCHES_MAX;

/// The column of a latch that stands for a mutex. It is that of a table's 63rd column too.
const MUTEX: u64 = 1 << 62;

#[derive(Default)]
pub struct Latches {
    /// The reads that it has latched.
    reads: Claims,
    has_mutex: bool,
    is_firm: bool,
    /// Whether it has touched any table, and whether it had by its last answer.
    has_touched: bool,
    had_touched: bool,
}

impl Latches {
    pub fn start_run(&mut self) {
        self.has_touched = self.had_touched;
    }

    pub fn note_answer(&mut self) {
        self.had_touched = self.has_touched;
    }

    /// A statement has touched some table, and has `updated` these rows.
    pub fn note_statement(&mut self, updated: &[Item], wanted: &mut Claims) {
        if !std::mem::replace(&mut self.has_touched, true) {
            updated.iter().flat_map(|row| row.latch()).for_each(|it| wanted.read(it, MUTEX, true));
            self.has_mutex |= !updated.is_empty();
        }
    }

    pub fn note_reads(&mut self, reads: impl Iterator<Item = (Item, u64)>, wanted: &mut Claims) {
        for (item, columns) in reads.take(LATCHES_MAX) {
            item.latch().inspect(|latch| wanted.read(*latch, columns, true));
            self.reads.read(item, columns, false);
        }
    }

    /// Whether these `writes` are the first to change anything that it has latched.
    pub fn become_firm(&mut self, writes: &Claims) -> bool {
        let is_news = !self.is_firm && (self.has_mutex || self.reads.clash(writes));
        self.is_firm |= is_news;
        is_news
    }

    pub fn bytes(&self) -> usize {
        3 * self.reads.bytes()
    }
}
