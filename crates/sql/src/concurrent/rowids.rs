//! A transaction's blocks of ids. SQLite counts up from a block's start, so a replay needs only that.

use fencepost_concurrency::{Refusal, Tree, Used};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Rowids {
    tables: FxHashMap<Tree, Table>,
    /// Why a row of the running statement got no id of its own.
    pub refusal: Option<Refusal>,
}

#[derive(Default)]
struct Table {
    start: Option<i64>,
    /// The highest id that it has given to a row by name, if its block must hold that.
    held: Option<i64>,
    /// The last id that it has drawn.
    drawn: Option<i64>,
    used: Used,
    /// What the scheduler has said to the running statement.
    answer: Option<Result<(), Refusal>>,
    /// The highest id that the running statement has named.
    named: Option<i64>,
    /// The same of the present run.
    named_max: Option<i64>,
}

impl Table {
    fn used(&self) -> Used {
        Used { last: self.used.last.max(self.held), ..self.used }
    }
}

impl Rowids {
    /// The next run starts at the transaction's first statement. Its blocks went with its place, if it has none.
    pub fn rewind(&mut self, has_place: bool) {
        self.refusal = None;
        self.tables.retain(|_, it| {
            *it = Table { start: it.start, held: it.held, ..Table::default() };
            has_place
        });
    }

    /// `ask` gives the block's start, and hears whether `least` follows an id that the transaction has named.
    /// A statement that `is_replayed` has had its ids already.
    pub fn draw(
        &mut self,
        tree: Tree,
        least: i64,
        is_replayed: bool,
        ask: impl FnOnce(bool) -> Result<i64, Refusal>,
    ) -> i64 {
        let table = self.tables.entry(tree).or_default();
        if table.answer.is_none() && !(is_replayed && table.start.is_some()) {
            let is_by_name = table.start.is_none() && table.named_max == Some(least - 1);
            table.answer = Some(ask(is_by_name).map(|start| table.start = Some(start)));
        }
        *table.drawn.insert(table.start.map_or(least, |start| start.max(least)))
    }

    /// A row has got this id, or `AUTOINCREMENT` has used it up. Until then a refusal does not matter, as
    /// with an upsert that finds its row.
    pub fn note_used(&mut self, tree: Tree, id: i64) {
        let Table { drawn, used, named, named_max, answer, .. } =
            self.tables.entry(tree).or_default();
        if *drawn != Some(id) {
            (*named, *named_max) = (Some(id).max(*named), Some(id).max(*named_max));
            return;
        }
        self.refusal = self.refusal.or(answer.and_then(Result::err));
        // An id comes again after its row was deleted or rolled back.
        let again = used.last.map_or(0, |last| last.saturating_sub(id).saturating_add(1).max(0));
        *used = Used { rows: (used.rows - again).max(0) + 1, last: Some(id) };
    }

    /// Has its blocks hold the ids that the running statement has named, above those that it has drawn.
    /// `ask` gives `None` for one that need not.
    pub fn hold_named(&mut self, mut ask: impl FnMut(Tree, i64) -> Option<Result<i64, Refusal>>) {
        for (tree, table) in &mut self.tables {
            let named = table.named.filter(|id| Some(*id) > table.used.last);
            let Some(answer) = named.and_then(|id| ask(*tree, id)) else { continue };
            self.refusal = self.refusal.or(answer.err());
            (table.answer, table.held) = (Some(answer.map(drop)), table.named.max(table.held));
        }
    }

    /// Each table in which the running statement has drawn, what it has used there, and whether it was refused.
    pub fn end_statement(&mut self) -> Vec<(Tree, Used, bool)> {
        let drawn = self.tables.iter_mut().filter_map(|(tree, table)| {
            table.named = None;
            table.answer.take().map(|answer| (*tree, table.used(), answer.is_err()))
        });
        drawn.collect()
    }

    /// What it has used of all its blocks.
    pub fn used(&self) -> impl Iterator<Item = (Tree, Used)> {
        self.tables.iter().map(|(tree, table)| (*tree, table.used()))
    }
}
