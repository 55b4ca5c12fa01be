//! Follows foreign keys between rows.
//!
//! SQLite's own foreign keys are off during an undo, so that no `ON DELETE` or `ON UPDATE` can act.

use anyhow::Result;
use fencepost_client::{Op, Value};
use fencepost_dbfile::words::quoted;
use rusqlite::Connection;

use super::change::{Change, Past};
use super::schema::{ForeignKey, query};
use super::table::{RowId, Table, arguments, each_row, first_row};

impl ForeignKey {
    /// The row to which the child refers, if that exists.
    pub fn parent_of(&self, db: &Connection, child: &RowId) -> Result<Option<RowId>> {
        let (matches, key) = self.child.matches("c", child)?;
        let terms = self.parent.key_terms("p").join(", ");
        let sql = format!("SELECT {terms} FROM {} AND {matches}", self.join_from_child());
        Ok(first_row(db, &sql, key)?.map(|values| self.parent.row_id(values)))
    }

    /// The child's columns of this key, unless one is NULL, and so refers to nothing.
    pub fn reference(&self, db: &Connection, child: &RowId) -> Result<Option<Vec<Value>>> {
        let values = self.child.select(db, child, &self.child_columns)?;
        Ok(values.filter(|values| !values.contains(&Value::Null)))
    }

    /// Whether [`Self::each_child`] can do without reading a whole table.
    pub fn is_indexed(&self, db: &Connection, parent: &RowId) -> Result<bool> {
        let (sql, key) = self.children_of(parent)?;
        Ok(!scans(db, &sql, key)?)
    }

    /// Gives `take` the rows that refer to the parent, for as long as it returns true.
    pub fn each_child(
        &self,
        db: &Connection,
        parent: &RowId,
        mut take: impl FnMut(RowId) -> Result<bool>,
    ) -> Result<()> {
        let (sql, key) = self.children_of(parent)?;
        each_row(db, &sql, key, |values| take(self.child.row_id(values)))
    }

    /// The same for all parents, each of which comes with its child.
    pub fn each_reference(
        &self,
        db: &Connection,
        mut take: impl FnMut(RowId, RowId) -> Result<bool>,
    ) -> Result<()> {
        let (of_parent, of_child) = (self.parent.key_terms("p"), self.child.key_terms("c"));
        let terms = [&of_parent[..], &of_child[..]].concat().join(", ");
        each_row(
            db,
            &format!("SELECT {terms} FROM {}", self.join_from_child()),
            &[],
            |mut values| {
                let child = self.child.row_id(values.split_off(of_parent.len()));
                take(self.parent.row_id(values), child)
            },
        )
    }

    fn children_of<'a>(&self, parent: &'a RowId) -> Result<(String, &'a [Value])> {
        let (matches, key) = self.parent.matches("p", parent)?;
        let terms = self.child.key_terms("c").join(", ");
        Ok((format!("SELECT {terms} FROM {} AND {matches}", self.join_from_parent()), key))
    }

    /// A foreign key compares by the parent's affinity and collation.
    fn join_from_child(&self) -> String {
        let (child, parent) = (quoted(&self.child.name), quoted(&self.parent.name));
        format!(
            "{child} c CROSS JOIN {parent} p WHERE {}",
            self.each_pair(|p, c| format!("{p} = +{c}"))
        )
    }

    /// The same with terms that an index of the child can serve. A number in an untyped column also
    /// refers to its text.
    fn join_from_parent(&self) -> String {
        let (child, parent) = (quoted(&self.child.name), quoted(&self.parent.name));
        let equal = self.each_pair(|p, c| format!("({p} = {c} OR {c} = {p} + 0) AND {p} = +{c}"));
        format!("{parent} p CROSS JOIN {child} c WHERE {equal}")
    }

    fn each_pair(&self, term: impl Fn(String, String) -> String) -> String {
        let pairs = self.parent_columns.iter().zip(&self.child_columns);
        let terms =
            pairs.map(|(p, c)| term(format!("p.{}", quoted(p)), format!("c.{}", quoted(c))));
        Vec::from_iter(terms).join(" AND ")
    }
}

/// Whether the query reads a whole table.
fn scans(db: &Connection, sql: &str, values: &[Value]) -> Result<bool> {
    let plan = format!("EXPLAIN QUERY PLAN {sql}");
    let steps = query::<(i64, i64, i64, String)>(db, &plan, arguments(values))?;
    Ok(steps.iter().any(|(.., step)| step.starts_with("SCAN") || step.contains("AUTOMATIC")))
}

/// The places of the columns, unless one is generated.
pub fn places(table: &Table, columns: &[String]) -> Option<Vec<usize>> {
    columns.iter().map(|name| table.place(name)).collect()
}

/// Whether the commit gave these columns of the row other values.
pub fn has_changed(change: &Change, past: &Past, columns: &[String]) -> Result<bool> {
    let Change { table, id, .. } = change;
    if change.op() != Op::Update {
        return Ok(true);
    }
    if let Some(places) = places(table, columns) {
        return Ok(change.changed().iter().any(|at| places.contains(at)));
    }
    let is_known = |name: &String| table.all_columns.iter().any(|it| it.eq_ignore_ascii_case(name));
    Ok(columns.iter().all(is_known)
        && table.select(&past.before.db, id, columns)?
            != table.select(&past.after.db, id, columns)?)
}
