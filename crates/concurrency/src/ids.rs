//! Gives out generated ids so that they rise with the order of commits, in every table.
//!
//! A transaction's ids in a table are its *block*, and SQLite counts up from the block's start. The last
//! block has no end. So before a transaction opens one, each place ahead must have a block that ends.
//! That keeps room for what its program's [demand](crate::demand) may yet be. Without such a forecast,
//! the transaction waits until the one ahead has drawn its ids, or at the latest until that has committed.
//!
//! A place whose program never comes to the table gets no block there, and nobody waits for it on that account.
//!
//! What a block does not use is a gap, which the table pays for with credit that its rows have earned.

mod passing;

use std::collections::{BTreeMap, BTreeSet};

use fencepost_core::Lsn;
use rustc_hash::FxHashMap;

use crate::demand::{Demand, Drawn, IDS_PER_ROW_MAX};
use crate::order::Place;
use crate::recent::Recent;
use crate::{Kind, Shape, Tree};
use passing::Rush;

/// Why a transaction gets no id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It must wait for [`Need::Block`](crate::Need::Block) in this table, and then draw again.
    NoBlock(Tree),
    /// Its block is used up, or it was evicted, so it cannot commit. Its program then gets no
    /// blocks for a while, so that the next try succeeds.
    NoRoom,
    /// It must wait for [`Need::volume`](crate::Need::volume), and then draw again.
    NotAlone,
}

/// What a transaction has used of its block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Used {
    /// How many ids.
    pub rows: i64,
    /// The highest, unless there is none.
    pub last: Option<i64>,
}

#[derive(Default)]
pub struct Ids {
    tables: FxHashMap<Tree, Table>,
    /// That of each place whose commit has not been sent.
    programs: FxHashMap<Place, Shape>,
    demands: Recent<Demand>,
    /// Those that others may [pass](passing).
    slow: BTreeSet<Place>,
}

#[derive(Default)]
struct Table {
    /// The id after those of the last commit that has ended, and the LSN from which snapshots show it.
    floor: Option<(i64, Lsn)>,
    blocks: BTreeMap<Place, Block>,
    /// The ids that may yet become gaps.
    credit: i64,
    /// How many rows each has come with that must wait. Those behind it then need not wait for it in turn.
    wanted: BTreeMap<Place, i64>,
    rush: Rush,
}

#[derive(Clone, Copy)]
struct Block {
    /// The ids from here to its start are for those who [pass](passing) it.
    gap: i64,
    /// The table's [`Rush::total`] when it was opened.
    rush_before: i64,
    start: i64,
    next: i64,
    /// It holds only while another block follows.
    end: i64,
    /// `None` until its transaction has come to the table.
    drawn: Option<Drawn>,
    /// Whether a statement is still counting up.
    is_drawing: bool,
    /// The credit that it has taken.
    paid: i64,
    /// Its commit, once that is sent.
    sent: Option<Lsn>,
}

impl Block {
    fn at(start: i64) -> Self {
        Self {
            gap: start,
            rush_before: 0,
            start,
            next: start,
            end: start,
            drawn: None,
            is_drawing: false,
            paid: 0,
            sent: None,
        }
    }

    fn rows(&self) -> i64 {
        self.drawn.map_or(0, |it| it.rows)
    }

    /// The same with an end, which leaves room for `more`.
    fn closed(self, more: i64) -> Self {
        let end = self.end.max(self.next.saturating_add(more));
        Self { end, paid: self.paid.max(self.rows() + (end - self.next)), ..self }
    }
}

impl Table {
    fn is_last(&self, place: Place) -> bool {
        self.blocks.last_key_value().is_none_or(|(last, _)| *last <= place)
    }
}

impl Ids {
    pub fn join(&mut self, place: Place, program: Shape, kind: Kind) {
        self.programs.insert(place, program);
        self.demands.entry(program).is_retried = kind == Kind::Deferred;
    }

    /// Closes the last block, leaves one for each later place `ahead`, and opens one for `place`, all from
    /// `least` on. It gives those blocks and their cost, unless `place` must wait.
    fn plan(
        &self,
        tree: Tree,
        place: Place,
        ahead: impl Iterator<Item = Place>,
        least: i64,
    ) -> Option<(Vec<(Place, Block)>, i64)> {
        let table = self.tables.get(&tree)?;
        let demand = |place| self.demands.get(*self.programs.get(&place)?);
        let usual = demand(place).map_or(1, |it| it.most(tree));
        let last = table.blocks.keys().next_back().copied();
        let (mut next, mut cost, mut blocks) = (least, 0, Vec::new());
        let new = |place, next: i64, cost| {
            let gap =
                if self.slow.contains(&place) { table.rush.gap(table.credit - cost) } else { 0 };
            Block {
                gap: next,
                rush_before: table.rush.total,
                ..Block::at(next.saturating_add(gap))
            }
        };
        for earlier in last.into_iter().chain(ahead.filter(|it| Some(*it) > last)) {
            let open =
                table.blocks.get(&earlier).copied().unwrap_or_else(|| new(earlier, next, cost));
            if !self.programs.contains_key(&earlier) {
                next = next.max(open.next);
                continue;
            }
            let wanted = table.wanted.get(&earlier).copied();
            let has_come = wanted.is_some() || Some(earlier) == last;
            if !has_come && demand(earlier).is_some_and(|it| it.stays_out_of(tree)) {
                continue;
            }
            let drawn = open.drawn.or(wanted.map(|rows| Drawn { rows, first_rows: Some(rows) }));
            let more =
                demand(earlier).filter(|_| !open.is_drawing)?.forecast(tree, drawn, usual)?;
            let closed = open.closed(more + wanted.unwrap_or(0));
            let gap = if Some(earlier) == last { 0 } else { open.start - open.gap };
            (next, cost) = (next.max(closed.end), cost + gap + closed.paid - open.paid);
            blocks.push((earlier, closed));
        }
        let own = new(place, next, cost);
        cost += own.start - own.gap;
        blocks.push((place, own));
        if cost > table.credit.max(0) { None } else { Some((blocks, cost)) }
    }

    /// The start of the block of `place`. `least` is SQLite's own choice, on `snapshot`.
    pub fn draw(
        &mut self,
        tree: Tree,
        place: Place,
        ahead: impl Iterator<Item = Place>,
        (least, snapshot): (i64, Lsn),
    ) -> Result<i64, Refusal> {
        let table = self.tables.entry(tree).or_default();
        let (mut blocks, mut cost) = (Vec::new(), 0);
        if !table.blocks.contains_key(&place) {
            if !table.is_last(place) {
                if let Some(program) = self.programs.get(&place) {
                    self.demands.entry(*program).note_outgrown(tree, 1);
                }
                return Err(Refusal::NoRoom);
            }
            // Its snapshot knows better: rows may be gone, or this is another table with the same root.
            table.floor =
                table.floor.map(|it| if it.1 <= snapshot { (it.0.min(least), it.1) } else { it });
            let least = table.floor.map_or(least, |(floor, _)| floor.max(least));
            (blocks, cost) = self.plan(tree, place, ahead, least).ok_or(Refusal::NoBlock(tree))?;
        }
        let table = self.tables.entry(tree).or_default();
        table.blocks.extend(blocks);
        table.credit -= cost;
        table.wanted.remove(&place);
        let block = table.blocks.get_mut(&place).expect("it has just been opened");
        block.is_drawing = self.programs.contains_key(&place);
        Ok(block.start)
    }

    /// A statement has ended. One that runs again may have used fewer so far, which only counts if `is_all`.
    pub fn note_used(
        &mut self,
        tree: Tree,
        place: Place,
        used: Used,
        is_all: bool,
    ) -> Result<(), Refusal> {
        let Some(table) = self.tables.get_mut(&tree) else { return Ok(()) };
        let limit = table.block_after(place).map(|it| it.start);
        let Some(block) = table.blocks.get_mut(&place) else { return Ok(()) };
        let next = used.last.map_or(block.start, |last| last.saturating_add(1).max(block.start));
        let (was_drawing, drawn) = (block.is_drawing, block.drawn.get_or_insert_default());
        drawn.first_rows.get_or_insert(used.rows);
        drawn.rows = if is_all { used.rows } else { drawn.rows.max(used.rows) };
        block.next = if is_all { next } else { block.next.max(next) };
        block.is_drawing = false;
        if was_drawing && limit.is_some_and(|it| next > it) {
            self.demands.entry(self.programs[&place]).note_outgrown(tree, used.rows);
            return Err(Refusal::NoRoom);
        }
        Ok(())
    }

    pub fn note_wanted(&mut self, tree: Tree, place: Place, rows: i64) {
        self.tables.entry(tree).or_default().wanted.insert(place, rows);
    }

    /// Whether a draw would no longer be refused with [`Refusal::NoBlock`].
    pub fn has_block(&self, tree: Tree, place: Place, ahead: impl Iterator<Item = Place>) -> bool {
        self.tables.get(&tree).is_some_and(|it| it.blocks.range(place..).next().is_some())
            || self.plan(tree, place, ahead, 0).is_some()
    }

    /// For each table in which it has a block, the places ahead that have one, from the nearest.
    pub fn ahead(&self, place: Place) -> impl Iterator<Item = impl Iterator<Item = Place>> {
        let own = self.tables.values().filter(move |it| it.blocks.contains_key(&place));
        own.map(move |it| it.blocks.range(..place).rev().map(|it| *it.0))
    }

    /// A bit for each table in which it has a block, or all bits if it might get one anywhere.
    pub fn tables_of(&self, place: Place) -> u64 {
        let demand = self.programs.get(&place).and_then(|it| self.demands.get(*it));
        let own = self.tables.iter().filter(|it| it.1.blocks.contains_key(&place));
        let unknown = if demand.is_some_and(Demand::has_known_tables) { 0 } else { u64::MAX };
        own.fold(unknown, |bits, (tree, _)| bits | 1 << (tree % u64::BITS))
    }

    /// Whether a row that gets this id by name could come to lie above ids that are given out.
    pub fn is_in_the_way(&self, tree: Tree, id: i64) -> bool {
        let first = self.tables.get(&tree).and_then(|table| table.blocks.values().next());
        first.is_some_and(|block| block.gap <= id)
    }

    /// Its blocks stay until it leaves, as no snapshot shows them yet. A commit that was lost is sent again.
    pub fn note_sent(&mut self, place: Place, commit: Lsn) {
        self.close_gaps(place);
        let mut all = Vec::new();
        for (tree, table) in &mut self.tables {
            let (is_last, Some(block)) = (table.is_last(place), table.blocks.get_mut(&place))
            else {
                continue;
            };
            if block.sent.replace(commit).is_none() {
                // What the last block has not used goes to the next, and is no gap. Its rows may yet be lost.
                table.credit += if is_last { block.paid - block.rows() } else { 0 };
                all.extend(block.drawn.map(|drawn| (*tree, drawn)));
            }
        }
        if let Some(program) = self.programs.remove(&place) {
            self.demands.entry(program).note_commit(all.into_iter());
        }
    }

    pub fn leave(&mut self, place: Place, is_saved: bool) {
        self.programs.remove(&place);
        self.slow.remove(&place);
        for table in self.tables.values_mut() {
            table.wanted.remove(&place);
            let Some(block) = table.blocks.remove(&place) else { continue };
            table.credit += if is_saved { IDS_PER_ROW_MAX * block.rows() } else { 0 };
            if let Some(commit) = block.sent.filter(|_| block.next > block.start) {
                let (floor, saved) = table.floor.unwrap_or((block.next, commit));
                table.floor = Some((floor.max(block.next), saved.max(commit)));
            } else if block.sent.is_none() && table.is_last(place) {
                table.credit += block.paid;
            }
        }
    }

    /// No transaction is left, so every later snapshot shows all ids.
    pub fn rest(&mut self) {
        self.tables.values_mut().for_each(|table| table.floor = None);
        self.tables.retain(|_, table| table.credit != 0);
    }

    pub fn entries(&self) -> usize {
        self.programs.len()
            + self.slow.len()
            + self.tables.values().map(|it| it.blocks.len() + it.wanted.len()).sum::<usize>()
    }
}
