//! Runs a plan's statements on a sketch.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use fencepost_client::{Op, Value};
use fencepost_dbfile::words::quoted;
use rusqlite::{Connection, ffi::SQLITE_CONSTRAINT_UNIQUE};

use super::change::Change;
use super::plan::Plan;
use super::schema::{Schema, Trigger};
use super::table::{Table, arguments, first_row, list};
use super::ties::Ties;

/// A change that goes back: its place, itself, and the places of its columns.
type Due<'a> = (usize, &'a Change, &'a [usize]);

/// Gives the places of the changes whose statement a trigger has ignored.
///
/// Deletions come first, to free unique values. Children are deleted before their parents, and come
/// back after them, so that triggers find the parents.
pub fn apply(db: &Connection, schema: &Schema, plan: &Plan, ties: &Ties) -> Result<Vec<usize>> {
    let mut by_table = BTreeMap::<&str, Vec<Due>>::new();
    plan.due().for_each(|due| by_table.entry(&due.1.table.name).or_default().push(due));
    let mut writers = Vec::new();
    for (name, due) in by_table {
        writers.push((Writer::new(db, schema, name)?, due));
    }
    writers.sort_by_cached_key(|(writer, _)| Reverse(schema.descendants(&writer.table.name)));
    let mut ignored = Vec::new();
    for (writer, due) in writers.iter().rev() {
        writer.run_triggers(|_| true)?;
        for (at, change, _) in due.iter().filter(|it| it.1.op() == Op::Insert) {
            ignored.extend((writer.delete(change)? == 0).then_some(at));
        }
    }
    for (writer, due) in &writers {
        ignored.extend(writer.update_all(due.iter().filter(|it| it.1.op() == Op::Update))?);
        for (at, change, _) in due.iter().filter(|it| it.1.op() == Op::Delete) {
            ignored.extend((writer.insert_again(change, ties.rowids.get(at))? == 0).then_some(at));
        }
    }
    Ok(ignored)
}

/// Writes one table, as it is defined now.
struct Writer<'a> {
    db: &'a Connection,
    table: &'a Table,
    name: String,
    /// Those of its triggers that an undo runs.
    triggers: Vec<&'a Trigger>,
}

impl<'a> Writer<'a> {
    fn new(db: &'a Connection, schema: &'a Schema, name: &'a str) -> Result<Self> {
        let (triggers, others): (Vec<_>, Vec<_>) =
            schema.triggers_on(name).partition(|it| schema.runs(it));
        for Trigger { name, writes, .. } in others {
            ensure!(
                !writes.iter().any(|it| schema.virtual_tables.contains_key(it)),
                "the trigger {name} writes both a virtual table and another; split it in two"
            );
        }
        Ok(Self { db, table: schema.table(name)?, name: quoted(name), triggers })
    }

    /// The connection runs only temporary triggers, so copies of the wanted ones leave the schema alone.
    fn run_triggers(&self, is_wanted: impl Fn(&Trigger) -> bool) -> Result<()> {
        for trigger in &self.triggers {
            self.db
                .execute_batch(&format!("DROP TRIGGER IF EXISTS temp.{}", quoted(&trigger.name)))?;
            if is_wanted(trigger) {
                self.db.execute_batch(&trigger.temporary())?;
            }
        }
        Ok(())
    }

    fn execute<'b>(&self, sql: &str, values: impl IntoIterator<Item = &'b Value>) -> Result<usize> {
        Ok(self.db.prepare_cached(sql)?.execute(arguments(values))?)
    }

    fn delete(&self, change: &Change) -> Result<usize> {
        let (matches, key) = self.table.matches("t", &change.id)?;
        self.execute(&format!("DELETE FROM {} AS t WHERE {matches}", self.name), key)
    }

    fn insert<T: AsRef<str>>(&self, columns: &[T], values: &[Value]) -> Result<usize> {
        let (or_abort, marks) = (self.table.or_abort, vec!["?"; values.len()].join(", "));
        let sql =
            format!("INSERT {or_abort} INTO {}({}) VALUES ({marks})", self.name, list(columns));
        self.execute(&sql, values)
    }

    /// The row gets its old hidden rowid if that is free, as a full-text index may go by it.
    fn insert_again(&self, change: &Change, rowid: Option<&Value>) -> Result<usize> {
        let mut columns = Vec::from_iter(change.table.columns.iter().map(String::as_str));
        let mut values = change.before.clone().expect("the row was deleted");
        if let Some((name, rowid)) = self.table.hidden_rowid.zip(rowid) {
            let sql = format!("SELECT 1 FROM {} WHERE {name} = ?", self.name);
            if first_row(self.db, &sql, std::slice::from_ref(rowid))?.is_none() {
                columns.push(name);
                values.push(rowid.clone());
            }
        }
        self.insert(&columns, &values)
    }

    fn update(&self, (_, change, columns): &Due) -> Result<usize> {
        let (matches, key) = self.table.matches("t", &change.id)?;
        let set = |(at, number): (&usize, _)| {
            format!("{} = ?{number}", quoted(&change.table.columns[*at]))
        };
        let set = Vec::from_iter(columns.iter().zip(key.len() + 1..).map(set)).join(", ");
        let sql =
            format!("UPDATE {} {} AS t SET {set} WHERE {matches}", self.table.or_abort, self.name);
        let before = change.before.as_ref().expect("the row was updated");
        self.execute(&sql, key.iter().chain(columns.iter().map(|at| &before[*at])))
    }

    /// SQLite checks a unique index at each row, and so cannot swap two values. Rows that meet such an
    /// obstacle are all taken out of the table, updated there one at a time, and put in again. Triggers
    /// see only the updates.
    fn update_all<'b>(&self, all: impl Iterator<Item = &'b Due<'b>>) -> Result<Vec<usize>> {
        let is_duplicate = |error: &anyhow::Error| {
            let error = error.downcast_ref().and_then(rusqlite::Error::sqlite_error);
            error.is_some_and(|it| it.extended_code.get() == SQLITE_CONSTRAINT_UNIQUE)
        };
        let (mut ignored, mut blocked) = (Vec::new(), Vec::new());
        for due in all {
            match self.update(due) {
                Err(error) if is_duplicate(&error) => blocked.push(due),
                updated => ignored.extend((updated? == 0).then_some(due.0)),
            }
        }
        if blocked.is_empty() {
            return Ok(ignored);
        }
        let columns = self.table.columns.iter().map(String::as_str).chain(self.table.hidden_rowid);
        let columns = Vec::from_iter(columns);
        let take_out = |change: &Change| {
            let values = self.table.select(self.db, &change.id, &columns)?;
            self.delete(change).and(values.context("a row that it updated is missing"))
        };
        self.run_triggers(Trigger::is_on_update)?;
        let mut rows = Result::<Vec<_>>::from_iter(blocked.iter().map(|due| take_out(due.1)))?;
        for (due, values) in blocked.iter().zip(&mut rows) {
            self.insert(&columns, values)?;
            ignored.extend((self.update(due)? == 0).then_some(due.0));
            *values = take_out(due.1)?;
        }
        if ignored.is_empty() {
            rows.iter().try_for_each(|values| self.insert(&columns, values).map(drop))?;
        }
        self.run_triggers(|_| true).map(|()| ignored)
    }
}
