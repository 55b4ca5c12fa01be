//! The rows that have proved to be mere data, such as a best seller's price, and so need no [latch](Item::Latch).
//!
//! That a statement has been harmless so far says little about its next row: an ORM loads an order with
//! one statement to show it, and to pay it. So a row is shared only once transactions have queued for it
//! in vain, and only until it changes.

use rustc_hash::FxHashMap;

use crate::{Claims, Item};

/// A row is shared once so many have waited for holders that then left it as it was.
const WAITERS_LEAST: usize = 3;
/// With this many rows, the half for which the fewest have waited is forgotten.
const ROWS_MAX: usize = 4096;

/// For each latch, its columns and how many have waited for it.
#[derive(Default)]
pub struct Crowds(FxHashMap<Item, (u64, usize)>);

impl Crowds {
    pub fn is_shared(&self, latch: Item, columns: u64) -> bool {
        self.0.get(&latch).is_some_and(|it| it.1 >= WAITERS_LEAST && columns & !it.0 == 0)
    }

    /// One has waited for a holder that has left these columns as they were.
    pub fn note_waiter(&mut self, latch: Item, columns: u64) {
        if self.0.len() >= ROWS_MAX {
            let mut rows = Vec::from_iter(self.0.drain());
            rows.sort_unstable_by_key(|(_, (_, waiters))| *waiters);
            self.0.extend(rows.drain(ROWS_MAX / 2..));
        }
        let (known, waiters) = self.0.entry(latch).or_default();
        (*known, *waiters) = (*known | columns, *waiters + 1);
    }

    pub fn note_commit(&mut self, claims: &Claims) {
        for (item, claim) in claims.iter().filter(|(_, claim)| claim.write != 0) {
            let is_changed = |it: &Item| self.0.get(it).is_some_and(|it| it.0 & claim.write != 0);
            if let Some(latch) = item.latch().filter(is_changed) {
                self.0.remove(&latch);
            }
        }
    }
}
