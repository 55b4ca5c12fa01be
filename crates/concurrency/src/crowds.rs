//! The rows that have proved to be mere data, such as a best seller's price, and so need no [latch](Item::Latch).
//!
//! That a statement has been harmless so far says little about its next row: an ORM loads an order with
//! one statement to show it, and to pay it. So a row is shared only once it has itself been read in vain, and
//! only until it changes. Even that is no proof, so a table shares none until a *crowd* has queued for its rows.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::recent::Recent;
use crate::{Claims, Item, Tree};

/// So many wait at once for a tree's latches. Fewer lose little by taking turns.
const CROWD_LEAST: usize = 8;
const ROWS_MAX: usize = 8192;

#[derive(Default)]
pub struct Crowds {
    trees: FxHashSet<Tree>,
    /// The columns that are shared, by the hash of their latch.
    rows: Recent<u64, ROWS_MAX>,
}

impl Crowds {
    pub fn is_shared(&mut self, item: Item, columns: u64) -> bool {
        self.key(item).and_then(|key| self.rows.touch(key)).is_some_and(|it| columns & !*it == 0)
    }

    /// A holder has left these columns as they were. `waiters` counts those who wait for a tree's latches.
    pub fn note_harmless(
        &mut self,
        latch: Item,
        columns: u64,
        waiters: impl FnOnce(Tree) -> usize,
    ) {
        if let Item::Latch(tree, _) = latch
            && (self.trees.contains(&tree) || waiters(tree) >= CROWD_LEAST)
        {
            self.trees.insert(tree);
            *self.rows.entry(FxBuildHasher.hash_one(latch)) |= columns;
        }
    }

    pub fn note_commit(&mut self, claims: &Claims) {
        for (item, claim) in claims.iter().filter(|(_, claim)| claim.write != 0) {
            let shared =
                item.latch().and_then(|it| self.key(it)).and_then(|it| self.rows.touch(it));
            shared.into_iter().for_each(|columns| *columns &= !claim.write);
        }
    }

    /// Any row may have changed.
    pub fn forget_rows(&mut self) {
        self.rows = Recent::default();
    }

    fn key(&self, item: Item) -> Option<u64> {
        let is_crowded = matches!(item, Item::Latch(tree, _) if self.trees.contains(&tree));
        is_crowded.then(|| FxBuildHasher.hash_one(item))
    }
}
