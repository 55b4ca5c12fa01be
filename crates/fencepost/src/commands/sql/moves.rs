//! Keeps sales out of a move that is not one transaction: a copy, and then a statement that clears
//! what was copied, such as a `DELETE`, an `UPDATE` that resets a count, or a `DROP COLUMN`.
//!
//! As for [a rebuild](super::rebuilds), the two share a request, or the second is refused.

use std::collections::{HashMap, HashSet};

use fencepost_dbfile::words::{from_token, tokens};

use super::effects::{
    ALL, Clearing, Definitions, assignments, is_word, name_of, names, names_after_from, target,
};

#[derive(Default)]
pub struct Moves {
    pub definitions: Definitions,
    copies: HashMap<Source, Copy>,
    /// The columns that the copies of rows may have read, of whichever table.
    columns: HashSet<String>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Source {
    Table(String),
    /// A table and its column, from which an `UPDATE` has computed another column.
    Values(String, String),
    /// The same for a column that only chose the rows.
    Condition(String, String),
}

struct Copy {
    statement: usize,
    /// Whether its source has been cleared, so that the next copy begins another move.
    is_complete: bool,
}

impl Moves {
    /// Takes a statement that writes what it reads after `FROM`.
    pub fn note_copy(&mut self, sql: &str, statement: usize) {
        let tables = self.definitions.expand(names_after_from(sql));
        self.columns.extend(names_read(sql).into_iter().chain(tables.iter().cloned()));
        self.note(tables.into_iter().map(Source::Table), statement);
    }

    /// Takes an `UPDATE`, which may copy from one column of its table to another.
    pub fn note_update(&mut self, sql: &str, table: &str, statement: usize) {
        let (set, values): (HashSet<_>, Vec<_>) = assignments(sql).into_iter().unzip();
        let condition = tokens(sql).skip_while(|word| !word.eq_ignore_ascii_case("WHERE"));
        let condition = condition.filter(|word| is_word(word)).map(name_of);
        let is_other = |column: &String| !set.contains(column);
        let values = values.into_iter().flatten().filter(is_other);
        self.note(values.map(|it| Source::Values(table.into(), it)), statement);
        self.note(
            condition.filter(is_other).map(|it| Source::Condition(table.into(), it)),
            statement,
        );
    }

    fn note(&mut self, sources: impl Iterator<Item = Source>, statement: usize) {
        for source in sources {
            if self.copies.get(&source).is_none_or(|copy| copy.is_complete) {
                self.copies.insert(source, Copy { statement, is_complete: false });
            }
        }
    }

    /// The sources that lose something by that.
    pub fn sources(&self, table: String, clearing: Clearing) -> Vec<Source> {
        let (column, is_dropped) = match clearing {
            Clearing::Rows => return vec![Source::Table(table)],
            Clearing::Values(column) => (column, false),
            Clearing::Column(column) => (column, true),
        };
        let is_copied =
            column == ALL || self.columns.contains(ALL) || self.columns.contains(&column);
        let sources = [
            is_copied.then(|| Source::Table(table.clone())),
            is_dropped.then(|| Source::Condition(table.clone(), column.clone())),
            Some(Source::Values(table, column)),
        ];
        sources.into_iter().flatten().collect()
    }

    /// The first copy that must share a request with the statement that clears these.
    pub fn note_cleared(&mut self, sources: &[Source]) -> Option<usize> {
        let complete = |source| {
            let copy = self.copies.get_mut(source)?;
            copy.is_complete = true;
            Some(copy.statement)
        };
        sources.iter().filter_map(complete).min()
    }

    pub fn is_empty(&self) -> bool {
        self.copies.is_empty()
    }

    pub fn has_begun_after(&self, statement: usize) -> bool {
        self.copies.values().any(|copy| copy.statement > statement && !copy.is_complete)
    }

    pub fn note_rollback(&mut self) {
        self.copies.values_mut().for_each(|copy| copy.is_complete = false);
    }
}

/// A statement's names, without those that only say where it writes.
fn names_read(sql: &str) -> Vec<String> {
    if !matches!(target(sql), Some(("UPDATE", _))) {
        let select = tokens(sql).find(|word| word.eq_ignore_ascii_case("SELECT"));
        return names(select.map_or(sql, |it| from_token(sql, it))).collect();
    }
    let mut read = Vec::from_iter(names(sql));
    for (column, _) in assignments(sql) {
        if let Some(at) = read.iter().position(|name| *name == column) {
            read.swap_remove(at);
        }
    }
    read
}
