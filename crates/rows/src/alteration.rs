//! Says how a table was altered, so that its rows need not.
//!
//! The old rows are read as if they had the new table's name and columns, and only those that still
//! differ are changes. Which old column a new one comes from is a guess from the two statements. A
//! wrong guess costs rows, never exactness: the consumer is told the same guess that is used here.

use std::sync::Arc;

use fencepost_core::rows::{Column, SchemaChange, Value};

use crate::pages::Pages;
use crate::schema::{Schema, Table};

/// A table before and after a commit. The old one is as the consumer has it after the schema's change.
pub type Pair = [Option<Table>; 2];

/// Each table that either schema has, those that are gone first, and the changes that lead there.
pub fn compare(
    old: &Schema,
    new: &Schema,
    pages: &Pages<'_>,
    restates: bool,
) -> (Vec<Pair>, Vec<SchemaChange>) {
    let gone = old.tables.values().filter(|old| !new.tables.contains_key(&old.name));
    let mut gone = Vec::from_iter(gone);
    let mut kept = Vec::new();
    for new in new.tables.values() {
        let renamed = || {
            let place = gone.iter().position(|old| !restates && is_renamed(old, new, pages))?;
            Some(gone.remove(place))
        };
        kept.push([old.tables.get(&new.name).or_else(renamed), Some(new)]);
    }
    let (mut pairs, mut changes) = (Vec::new(), Vec::new());
    for [old, new] in gone.into_iter().map(|old| [Some(old), None]).chain(kept) {
        let mut pair = [old.cloned(), new.cloned()];
        let [before, after] = [old, new].map(|table| table.map(|table| &table.sql));
        if before != after {
            let table = new.or(old).expect("a pair has a table").name.to_string();
            let [before, after] = [before, after].map(|sql| sql.map(|sql| sql.to_string()));
            let mut change = SchemaChange { table, before, after, ..SchemaChange::default() };
            if let Some((altered, told)) = old.zip(new).and_then(|(a, b)| alter(a, b, &change))
                && (!restates || only_adds_nulls(&told))
            {
                (pair[0], change) = (Some(altered), told);
            }
            changes.push(change);
        }
        pairs.push(pair);
    }
    (pairs, changes)
}

/// A new table may have been given the root of one that was dropped, but is then written there.
fn is_renamed(old: &Table, new: &Table, pages: &Pages<'_>) -> bool {
    let columns = [old, new].map(|table| table.layout.columns());
    old.root == new.root
        && (!pages.written.contains(new.root) || columns[1].starts_with(columns[0]))
        && old.sql != new.sql
        && alter(old, new, &SchemaChange::default()).is_some()
}

/// Whether a table that was not wanted has been given a wanted name.
///
/// A new table may have the root of one that was dropped, but is then written there. SQLite always
/// quotes the name when it renames a table.
pub fn brings_a_table(old: &Schema, new: &Schema, pages: &Pages<'_>) -> bool {
    let mut added = new.tables.values().filter(|table| !old.tables.contains_key(&table.name));
    added.any(|table| {
        (!pages.written.contains(table.root) || table.sql.starts_with("CREATE TABLE \""))
            && old.other_roots.contains(&table.root)
    })
}

fn only_adds_nulls(change: &SchemaChange) -> bool {
    change.renamed_columns.is_empty()
        && change.dropped_columns.is_empty()
        && change.added_columns.values().all(|value| *value == Value::Null)
}

/// The old table in the new one's shape, and `change` with the steps to that. `None` if the key differs.
fn alter(old: &Table, new: &Table, change: &SchemaChange) -> Option<(Table, SchemaChange)> {
    let (before, after) = (old.layout.columns(), new.layout.columns());
    let sources = sources(before, after);
    let layout = old.layout.reshaped(&new.layout, &sources, new.was_cut)?;
    let mut change = change.clone();
    change.renamed_from = (old.name != new.name).then(|| old.name.to_string());
    for (number, (Column { name, .. }, source)) in after.iter().zip(&sources).enumerate() {
        match source.map(|source| &before[source].name) {
            Some(former) if former == name => {}
            Some(former) => _ = change.renamed_columns.insert(former.clone(), name.clone()),
            None => _ = change.added_columns.insert(name.clone(), new.layout.default(number)),
        }
    }
    let dropped = (0..before.len()).filter(|column| !sources.contains(&Some(*column)));
    change.dropped_columns = dropped.map(|column| before[column].name.clone()).collect();
    Some((Table { name: Arc::clone(&new.name), layout, ..old.clone() }, change))
}

/// For each new column, the old one with its name, or else one with its place and type that is gone.
fn sources(before: &[Column], after: &[Column]) -> Vec<Option<usize>> {
    let find = |among: &[Column], name: &str| among.iter().position(|column| column.name == name);
    let (mut sources, mut next) = (Vec::new(), 0);
    for column in after {
        let is_renamed = |old: &Column| {
            old.declared_type == column.declared_type
                && find(after, &old.name).is_none()
                && !sources.contains(&Some(next))
        };
        let source =
            find(before, &column.name).or(before.get(next).is_some_and(is_renamed).then_some(next));
        next = source.map_or(next, |source| source + 1);
        sources.push(source);
    }
    sources
}
