//! How near a transaction has come to a deadlock.
//!
//! Transactions that all take their locks in one order, and their places last, cannot deadlock. Any order
//! will do. This one has trees as they were first locked, and each tree's rows by their keys.

use std::cell::LazyCell;

use rustc_hash::{FxHashMap, FxHashSet};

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
    /// It came to a hold out of the order. Its program seldom tries again, so even a rare deadlock is too much.
    Held,
}

/// Where a lock stands in the order.
pub type Position = (usize, i64);

/// That of a place.
pub const LAST: Position = (usize::MAX, i64::MAX);

#[derive(Default)]
pub struct LockOrder {
    ranks: FxHashMap<Tree, usize>,
    /// The trees in which anybody has asked for a hold.
    held: FxHashSet<Tree>,
}

impl LockOrder {
    /// The first and the last of the locks for reading rows, keys and trees, unless there are none.
    pub fn span(&mut self, claims: &Claims) -> Option<(Position, Position)> {
        if self.ranks.len() >= RANKS_MAX {
            *self = Self::default();
        }
        let reads = claims.iter().filter(|it| it.1.read != 0 && !it.0.is_hold());
        let positions = reads.filter_map(|(item, _)| self.position(item));
        positions.map(|it| (it, it)).reduce(|one, two| (one.0.min(two.0), one.1.max(two.1)))
    }

    /// The first of the holds that may make it wait. For one that holds rows, that includes those which it only heeds.
    pub fn first_hold(&mut self, wanted: &Claims, own: &Claims) -> Option<Position> {
        let (mut first, holds_any) = (None, LazyCell::new(|| own.holds_any()));
        for (item, claim) in wanted.iter() {
            let tree = match item {
                Item::Hold(tree, _) if own.of(item).read == 0 => tree,
                Item::Holds(tree) if claim.exclusive != 0 => tree,
                _ => continue,
            };
            self.held.extend((claim.read != 0).then_some(tree));
            if claim.read != 0 || (self.held.contains(&tree) && *holds_any) {
                first = first.into_iter().chain(self.position(item)).min();
            }
        }
        first
    }

    fn position(&mut self, item: Item) -> Option<Position> {
        let (tree, key) = match item {
            Item::Row(tree, key) | Item::Key(tree, key) | Item::Hold(tree, key) => {
                (tree, key as i64)
            }
            Item::Tree(tree) | Item::Holds(tree) => (tree, i64::MIN),
            _ => return None,
        };
        let next = self.ranks.len();
        Some((*self.ranks.entry(tree).or_insert(next), key))
    }
}
