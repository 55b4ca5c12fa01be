//! Which rows a transaction that writes keeps to itself, beyond what its replay needs.
//!
//! Programs use `BEGIN IMMEDIATE` as a lock around what they do elsewhere, such as charging a card. So they latch
//! what they read even by a statement that has been harmless so far. Others begin with an `UPDATE` of one row,
//! in the place of `SELECT ... FOR UPDATE`. So the rows of a first statement are latched too, as a *mutex*.
//!
//! A crowd can come to share a row, whose answer may then change with the time or with a parameter. So each
//! statement also latches its *answer*, which is shared only once that very answer has been given in vain.

use std::hash::BuildHasher;

use fencepost_concurrency::{Claims, Item};
use rustc_hash::FxBuildHasher;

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

    /// `answer` is the hash of the statement and its rows.
    pub fn note_reads(
        &mut self,
        reads: impl Iterator<Item = (Item, u64)>,
        mut answer: u64,
        wanted: &mut Claims,
    ) {
        let mut last_tree = None;
        for (item, columns) in reads.take(LATCHES_MAX) {
            if let Some(latch @ Item::Latch(tree, _)) = item.latch() {
                wanted.read(latch, columns, true);
                // Tills that are told the same of different rows must pass each other.
                answer = answer.wrapping_add(FxBuildHasher.hash_one(latch));
                last_tree = last_tree.max(Some(tree));
            }
            self.reads.read(item, columns, false);
        }
        last_tree.inspect(|tree| wanted.read(Item::Latch(*tree, answer), 1, true));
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
