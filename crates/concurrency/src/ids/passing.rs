//! Lets a near client's transaction commit before a distant one's that has drawn its ids earlier.
//!
//! It would otherwise wait for all that one's round trips, and keep its locks meanwhile. So a *slow* transaction's
//! block starts above a *gap*, which is as wide as *quick* ones have lately needed while a slow one was open. A quick
//! one takes its place just ahead of a slow one, and reserves blocks in the gaps of all tables that it may come to.
//!
//! See `journal/passing-slow-clients.md`.

use std::ops::Bound::{Excluded, Unbounded};

use super::{Block, Ids, Table};
use crate::order::Place;
use crate::{Shape, Tree};

/// A quick one tries the gaps of so many slow ones.
const TRIES_MAX: usize = 16;

/// What quick transactions have asked of one table.
#[derive(Default)]
pub struct Rush {
    /// The ids that they have wanted so far.
    pub total: i64,
    /// The most that they have lately wanted while one slow block was open.
    usual: i64,
}

impl Rush {
    /// Half of the `credit` stays for other blocks.
    pub fn gap(&self, credit: i64) -> i64 {
        self.usual.min(credit / 2).max(0)
    }
}

impl Table {
    pub(super) fn block_after(&self, place: Place) -> Option<&Block> {
        self.blocks.range((Excluded(place), Unbounded)).next().map(|it| it.1)
    }
}

impl Ids {
    /// Its blocks get gaps from now on.
    pub fn note_slow(&mut self, place: Place) {
        self.slow.insert(place);
    }

    /// It is about to commit, so nobody else goes into its gaps.
    pub fn close_gaps(&mut self, place: Place) {
        if !self.slow.remove(&place) {
            return;
        }
        for Table { blocks, rush, .. } in self.tables.values_mut() {
            let Some(block) = blocks.get(&place) else { continue };
            rush.usual = (rush.total - block.rush_before).max(rush.usual * 7 / 8);
        }
    }

    /// Finds the first slow place `after` that one, ahead of which a quick transaction has room. It is about to draw
    /// in `first`. `join` must give it the place just ahead of that.
    pub fn pass(
        &mut self,
        program: Shape,
        first: Tree,
        after: Place,
        join: impl FnOnce(Place) -> Place,
    ) -> Option<Place> {
        let sizes = self.demands.get(program)?.sizes_in_gaps(first)?;
        for (tree, size) in &sizes {
            self.tables.entry(*tree).or_default().rush.total += size;
        }
        let mut tries = self.slow.range(after..).take(TRIES_MAX);
        let (slow, blocks) = tries.find_map(|it| Some((*it, self.fit(*it, &sizes)?)))?;
        let place = join(slow);
        for (tree, block) in blocks {
            self.tables.entry(tree).or_default().blocks.insert(place, block);
        }
        Some(place)
    }

    /// The blocks for a place just ahead of `slow`. In a table that has none behind it, it draws as any other does.
    fn fit(&self, slow: Place, sizes: &[(Tree, i64)]) -> Option<Vec<(Tree, Block)>> {
        let mut blocks = Vec::new();
        for (tree, size) in sizes {
            let table = &self.tables[tree];
            // One that waits for a block may need all ahead of it to commit, which passers could put off for ever.
            if table.wanted.range(slow..).next().is_some() {
                return None;
            }
            let Some((owner, above)) = table.blocks.range(slow..).next() else { continue };
            let below = table.blocks.range(..slow).next_back().map(|(_, it)| match it.sent {
                Some(_) => it.next,
                None => it.next.max(it.end),
            });
            let start =
                below.into_iter().chain(table.floor.map(|it| it.0)).fold(above.gap, i64::max);
            if !self.slow.contains(owner) || above.start - start < *size {
                return None;
            }
            blocks.push((*tree, Block { end: start + size, ..Block::at(start) }));
        }
        Some(blocks)
    }
}
