//! Gives out generated ids so that they rise with the order of commits, in every table.
//!
//! A transaction may come to a table after one that is behind it in the order. So whoever draws
//! there first leaves a *block* for each place ahead. The last block has no end. What a block does
//! not use is a gap, which the table pays for with credit that its committed rows have earned.
//! Where no block fits, a transaction draws only at the front of the order.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::Tree;
use crate::order::Place;

/// Ids grow at most this many times as fast as rows, since many programs keep them in 32 bits.
const IDS_PER_ROW_MAX: i64 = 4;
/// The size of blocks follows the last two periods of this many commits.
const PERIOD_COMMITS: i64 = 512;
/// A table has no blocks until this many commits have shown what transactions need of it.
const SAMPLES_LEAST: i64 = 16;

/// Why a transaction gets no id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It must wait for [`Need::Block`](crate::Need::Block) in this table, and then draw again.
    NoBlock(Tree),
    /// Its block is used up, or it was evicted, so it cannot commit. The table then has no
    /// blocks for a while, so that the next try succeeds.
    NoRoom,
}

#[derive(Default)]
pub struct Ids {
    tables: FxHashMap<Tree, Table>,
    /// The commits with a place in this period, and in the last.
    commits: [i64; 2],
}

#[derive(Default)]
struct Table {
    /// The ids below this belong to commits that are sent, which a snapshot may not show yet.
    floor: i64,
    blocks: BTreeMap<Place, Block>,
    /// The ids that may yet become gaps.
    credit: i64,
    /// For this period, and for the last.
    usage: [Usage; 2],
}

#[derive(Clone, Copy, Default)]
struct Usage {
    commits: i64,
    rows: i64,
    /// The most that one transaction wanted.
    rows_max: i64,
}

#[derive(Clone, Copy)]
struct Block {
    next: i64,
    /// It holds only while another block follows.
    end: i64,
    rows: i64,
    /// The credit that it has taken.
    paid: i64,
}

impl Block {
    fn at(next: i64) -> Self {
        Self { next, end: next, rows: 0, paid: 0 }
    }

    /// The same with an end, which leaves room for `size` rows in all.
    fn closed(self, size: i64) -> Self {
        let end = self.end.max(self.next.saturating_add((size - self.rows).max(0)));
        Self { end, paid: self.paid.max(self.rows + (end - self.next)), ..self }
    }
}

impl Table {
    /// `None` if blocks that fit every recent transaction would leave too many gaps.
    fn block_size(&self, all_commits: i64) -> Option<i64> {
        let [now, before] = self.usage;
        let (commits, rows) = (now.commits + before.commits, now.rows + before.rows);
        let rows_max = now.rows_max.max(before.rows_max);
        let affordable = (IDS_PER_ROW_MAX - 1) * rows / all_commits.max(1);
        // A table that always gets as many rows needs no slack, and then has no gaps.
        let wanted = if rows == commits * rows_max { rows_max } else { 2 * rows_max };
        (commits >= SAMPLES_LEAST && rows_max <= affordable).then_some(wanted.min(affordable))
    }

    /// Closes the last block, leaves one for each later place `ahead`, and opens one for `place`.
    /// It gives those blocks and their cost, unless the table cannot afford them.
    fn plan_blocks(
        &self,
        place: Place,
        ahead: impl Iterator<Item = Place>,
        least: i64,
        all_commits: i64,
    ) -> Option<(Vec<(Place, Block)>, i64)> {
        let last = self.blocks.keys().next_back().copied();
        let (mut next, mut cost, mut blocks) = (least.max(self.floor), 0, Vec::new());
        for earlier in last.into_iter().chain(ahead.filter(|it| Some(*it) > last)) {
            let open = self.blocks.get(&earlier).copied().unwrap_or(Block::at(next));
            let closed = open.closed(self.block_size(all_commits)?);
            (next, cost) = (next.max(closed.end), cost + closed.paid - open.paid);
            blocks.push((earlier, closed));
        }
        blocks.push((place, Block::at(next)));
        if cost > self.credit { None } else { Some((blocks, cost)) }
    }

    fn is_last(&self, place: Place) -> bool {
        self.blocks.last_key_value().is_none_or(|(last, _)| *last <= place)
    }
}

impl Ids {
    /// The next id for `place`, which is `least` or more.
    pub fn draw(
        &mut self,
        tree: Tree,
        place: Place,
        ahead: impl Iterator<Item = Place>,
        least: i64,
    ) -> Result<i64, Refusal> {
        let table = self
            .tables
            .entry(tree)
            .or_insert_with(|| Table { floor: i64::MIN, ..Table::default() });
        if !table.blocks.contains_key(&place) {
            if !table.is_last(place) {
                return Err(Refusal::NoRoom);
            }
            let plan = table.plan_blocks(place, ahead, least, self.commits.iter().sum());
            let (blocks, cost) = plan.ok_or(Refusal::NoBlock(tree))?;
            table.blocks.extend(blocks);
            table.credit -= cost;
        }
        let is_last = table.is_last(place);
        let block = table.blocks.get_mut(&place).expect("it has just been opened");
        let id = block.next.max(least);
        if !is_last && id >= block.end {
            // It may want many more, which only its next try can show.
            let usage = &mut table.usage[0];
            usage.rows_max = usage.rows_max.max(IDS_PER_ROW_MAX * (block.rows + 1));
            return Err(Refusal::NoRoom);
        }
        (block.next, block.rows) = (id.saturating_add(1), block.rows + 1);
        Ok(id)
    }

    /// Whether a draw would no longer be refused with [`Refusal::NoBlock`].
    pub fn has_block(&self, tree: Tree, place: Place, ahead: impl Iterator<Item = Place>) -> bool {
        self.tables.get(&tree).is_some_and(|table| {
            let is_settled = table.blocks.range(place..).next().is_some();
            is_settled || table.plan_blocks(place, ahead, 0, self.commits.iter().sum()).is_some()
        })
    }

    /// Ends the blocks of a place, whose commit `is_sent` or never will be.
    pub fn close(&mut self, place: Place, is_sent: bool) {
        for table in self.tables.values_mut() {
            let Some(block) = table.blocks.remove(&place) else { continue };
            let rows = if is_sent { block.rows } else { 0 };
            // What the last block has not used goes to the next, and is no gap.
            let refund = if table.is_last(place) { block.paid - rows } else { 0 };
            table.credit += IDS_PER_ROW_MAX * rows + refund;
            if rows > 0 {
                table.floor = table.floor.max(block.next);
                let usage = &mut table.usage[0];
                (usage.commits, usage.rows) = (usage.commits + 1, usage.rows + rows);
                usage.rows_max = usage.rows_max.max(rows);
            }
        }
        self.commits[0] += i64::from(is_sent);
        if self.commits[0] == PERIOD_COMMITS {
            self.commits = [0, PERIOD_COMMITS];
            self.tables.retain(|_, table| {
                table.usage = [Usage::default(), table.usage[0]];
                table.usage[1].rows_max > 0 || !table.blocks.is_empty()
            });
        }
    }

    /// No transaction is left, so every later snapshot shows all ids. SQLite's own choice then holds.
    pub fn rest(&mut self) {
        self.tables.values_mut().for_each(|table| table.floor = i64::MIN);
        self.tables.retain(|_, table| table.usage.iter().any(|it| it.rows_max > 0));
    }

    pub fn entries(&self) -> usize {
        self.tables.values().map(|table| table.blocks.len()).sum()
    }
}
