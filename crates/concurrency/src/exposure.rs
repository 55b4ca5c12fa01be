//! How near a transaction has come to a deadlock.
//!
//! Transactions that all take their locks in one order, and their places last, cannot deadlock. Any order
//! will do. This one has trees as they were first locked, and each tree's rows by their keys.

use rustc_hash::FxHashMap;

use crate::{Claims, Item, Tree};

/// A volume's order starts afresh once it has had this many trees.
const RANKS_MAX: usize = 4096;

/// Each is nearer than the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exposure {
    /// It took its exclusive locks on rows and trees in the order, as a sorted basket does.
    #[default]
    None,
    /// It took one out of the order, while no other transaction was there to wait for.
    Untried,
    /// It took one out of the order, but did not have to wait.
    Locked,
    /// It waited for a lock out of the order, or would have but for the gate.
    Waited,
}

/// Where a lock stands in the order.
pub type Position = (usize, i64);

/// That of a place.
pub const LAST: Position = (usize::MAX, i64::MAX);

#[derive(Default)]
pub struct LockOrder {
    ranks: FxHashMap<Tree, usize>,
}

impl LockOrder {
    /// The first and the last of the locks for reading rows, keys and trees, unless there are none.
    pub fn span(&mut self, claims: &Claims) -> Option<(Position, Position)> {
        if self.ranks.len() >= RANKS_MAX {
            self.ranks.clear();
        }
        let positions = claims.iter().filter(|it| it.1.read != 0).filter_map(|(item, _)| {
            let (tree, key) = match item {
                Item::Row(tree, key) | Item::Key(tree, key) => (tree, key as i64),
                Item::Tree(tree) => (tree, i64::MIN),
                _ => return None,
            };
            let next = self.ranks.len();
            Some((*self.ranks.entry(tree).or_insert(next), key))
        });
        positions.map(|it| (it, it)).reduce(|one, two| (one.0.min(two.0), one.1.max(two.1)))
    }
}
