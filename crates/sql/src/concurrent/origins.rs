//! Tells the rows and keys that a transaction has added from those that were there before it.
//!
//! Nobody else can come to the first kind, so it needs no hold. Its writes do not show which is which, since a
//! deletion, a `REPLACE` and an `UPDATE` that SQLite runs as a deletion and an insertion all write the row's key too.

use fencepost_concurrency::{Claims, Item, Tree};
use rustc_hash::FxHashMap;

use crate::sqlite::observer::{Access, What};

/// A transaction that has come to this many rows and keys counts none as its own.
const KEYS_MAX: usize = 4096;

#[derive(Default)]
pub struct Origins {
    /// Whether each was missing when the transaction first came to it. One that it only wrote has no entry.
    was_missing: FxHashMap<(Tree, u64), bool>,
}

impl Origins {
    /// `writes` are those that came before this access.
    pub fn note(&mut self, Access { tree, what, .. }: Access, writes: &Claims) {
        if self.is_full() {
            return;
        }
        let is_written = |key| writes.has(Item::Key(tree, key));
        let (key, was_missing) = match what {
            // It has deleted the key, or rolled its insertion back.
            What::Probed { key, found: false } if is_written(key) => {
                self.was_missing.insert((tree, key), false);
                return;
            }
            // It may have found its own entry in an index. Any row that it then comes to is judged by itself.
            What::Probed { key, .. } if is_written(key) => return,
            What::Probed { key, found } => (key, !found),
            What::NewRow { rowid } => (rowid as u64, !is_written(rowid as u64)),
            What::Visited { row, .. } | What::Read { row, .. } => (row, false),
            _ => return,
        };
        self.was_missing.entry((tree, key)).or_insert(was_missing);
    }

    /// Whether the transaction with these `writes` has added the item itself.
    pub fn is_own(&self, item: Item, writes: &Claims) -> bool {
        let (Item::Row(tree, key) | Item::Key(tree, key)) = item else { return false };
        !self.is_full()
            && writes.has(Item::Key(tree, key))
            && self.was_missing.get(&(tree, key)) != Some(&false)
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.was_missing.capacity() * size_of::<((Tree, u64), bool)>()
    }

    fn is_full(&self) -> bool {
        self.was_missing.len() >= KEYS_MAX
    }
}
