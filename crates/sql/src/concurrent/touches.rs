//! Sorts what one statement reads into what its client is told of, and what only its writes rest on.
//!
//! The replay makes the second kind again, as with `count = count - 1`, so that needs no lock. But a
//! statement tells more than its rows: its count and its error do too. So a read is *blind* only in a
//! statement that writes, cannot `RAISE` and does not fail, and there only:
//!
//! - in a trigger, or inside a virtual table that is written; or
//! - in a row that it updates, for neither a `WHERE` nor a `RETURNING`, nor a `CHECK` that has no margin.

use fencepost_concurrency::{Claims, Item, MEMBERS, Take};

use crate::sqlite::Statement;
use crate::sqlite::observer::{Access, Via, What};

/// The columns of [`Item::Schema`].
pub const DEFINITIONS: u64 = 1;
pub const SEQUENCES: u64 = 2;

/// Those of the running statement.
#[derive(Default)]
pub struct Touches {
    writes: bool,
    has_columns: bool,
    can_raise: bool,
    /// Whether it tells how many rows the triggers of earlier statements have changed.
    pub counts_changes: bool,
    pub told: Claims,
    /// The keys that it has found in order to write, as for a foreign key. Every sale of the best
    /// seller finds that one's, so they are shared whatever the statement's habit.
    pub found: Claims,
    pub blind: Claims,
    /// What it has written that may rest on those.
    pub derived: Claims,
    /// Holds for the rows that it has updated or removed itself, and for those that its triggers have.
    updated: [Claims; 2],
    /// Whether it has written anything itself, which a statement on a view has not.
    has_written: bool,
    /// The keys of the rows that it has looked up, perhaps only in an index. `None` unless its rows are held or heeded.
    visited: Option<Claims>,
    /// Blind if their rows are updated.
    undecided: Claims,
}

impl Touches {
    pub fn of(statement: &Statement, needs_rows: bool) -> Self {
        let (writes, has_columns) = (statement.writes(), statement.column_count() > 0);
        let mut this =
            Self { writes, has_columns, can_raise: statement.can_raise(), ..Self::default() };
        this.visited = needs_rows.then(Claims::default);
        let traits = &statement.traits;
        this.counts_changes = traits.counts_changes;
        for (reads, column) in
            [(traits.reads_schema, DEFINITIONS), (traits.names_sequence, SEQUENCES)]
        {
            if reads {
                this.told.read(Item::Schema, column, false);
            }
        }
        this
    }

    pub fn note(&mut self, Access { tree, via, what }: Access) {
        self.has_written |= via == Via::Itself
            && matches!(what, What::Changed { .. } | What::AddedOrRemoved { .. } | What::Cleared);
        let claims = if via == Via::Itself { &mut self.told } else { &mut self.blind };
        match what {
            What::Read { row, column, steers } => {
                let is_undecided =
                    via == Via::Itself && self.writes && !self.has_columns && !steers;
                let claims = if is_undecided { &mut self.undecided } else { claims };
                claims.read(Item::Row(tree, row), 1 << column, false);
            }
            What::Probed { key, found } => {
                // A trigger's search may be that of a constraint.
                let claims = match via {
                    Via::Module => claims,
                    _ if found && self.writes => &mut self.found,
                    _ => &mut self.told,
                };
                claims.read(Item::Key(tree, key), MEMBERS, false);
            }
            What::Visited { row, is_by_key } => {
                let Some(visited) = &mut self.visited else { return };
                let claims = if via == Via::Itself && is_by_key { visited } else { claims };
                claims.read(Item::Key(tree, row), MEMBERS, false);
            }
            What::Scanned | What::Cleared => claims.read(Item::Tree(tree), MEMBERS, false),
            What::Changed { row, columns } => {
                self.derived.write(Item::Row(tree, row), columns);
                self.updated[usize::from(via != Via::Itself)].hold(Item::Row(tree, row));
            }
            What::AddedOrRemoved { key: Some(key) } => {
                let (row, key) = (Item::Row(tree, key), Item::Key(tree, key));
                if via != Via::Itself {
                    self.derived.write(key, MEMBERS);
                }
                // SQLite runs some updates as a deletion and an insertion.
                let is_read =
                    [&self.told, &self.undecided, &self.blind].iter().any(|it| it.has(row));
                if via != Via::Module && (is_read || self.found.has(key)) {
                    self.updated[usize::from(via != Via::Itself)].hold(key);
                }
            }
            What::Checked { row, columns, left } if left.iter().any(|it| !it.is_finite()) => {
                let row = Item::Row(tree, row);
                let read = columns & (self.undecided.of(row).read | self.blind.of(row).read);
                if read != 0 && columns & self.derived.of(row).write != 0 {
                    self.told.read(row, read, false);
                }
            }
            What::Checked { .. } | What::NewRow { .. } | What::AddedOrRemoved { .. } => {}
        }
    }

    /// The statement has ended.
    pub fn decide(&mut self, has_failed: bool) {
        for (item, claim) in std::mem::take(&mut self.undecided).iter() {
            let is_updated = matches!(item, Item::Row(..)) && self.derived.has(item);
            let claims = if is_updated { &mut self.blind } else { &mut self.told };
            claims.read(item, claim.read, false);
        }
        for (item, claim) in self.visited.take().unwrap_or_default().iter() {
            let is_updated =
                matches!(item, Item::Key(tree, row) if self.derived.has(Item::Row(tree, row)));
            let claims =
                if is_updated && !self.has_columns { &mut self.found } else { &mut self.told };
            claims.read(item, claim.read, false);
        }
        if has_failed || self.can_raise {
            self.told.extend(&std::mem::take(&mut self.blind));
        }
    }

    /// The holds that it takes as a transaction's first statement. Programs begin with an `UPDATE` of one row in the
    /// place of `SELECT ... FOR UPDATE`, and perhaps through a view.
    pub fn mutex(&self) -> &Claims {
        &self.updated[usize::from(!self.has_written)]
    }
}

/// The margin of which an access takes, unless it takes of none.
pub fn take_of(Access { tree, what, .. }: Access) -> Option<(Item, Take)> {
    let What::Checked { row, left: [before, left], .. } = what else { return None };
    let amount = before - left;
    (amount > 0.0 && amount.is_finite()).then_some((Item::Margin(tree, row), Take { amount, left }))
}
