//! What later commits have done to a commit's rows.
//!
//! Values alone cannot tell. A stock-take may count just what the commit had set, and SQLite gives the
//! id of a deleted row to the next one.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, bail};
use fencepost_client::{Client, Event, Follow, Lsn, Op, Record, Row};
use fencepost_client::{SchemaChange, Value, VolumeName};

use super::change::{changed, record};
use super::schema::{ForeignKey, Schema};
use super::search::{Commit, undone_by};
use crate::rows;

/// The commits that have touched one row, and are not undone.
#[derive(Default)]
pub struct Touches {
    /// Those that inserted or deleted a row with its key.
    whole: BTreeSet<Lsn>,
    /// Those that updated it, by column.
    columns: HashMap<String, BTreeSet<Lsn>>,
}

impl Touches {
    /// Whether the row that has the key now, if any, is not the one that the commit left.
    pub fn is_replaced(&self) -> bool {
        !self.whole.is_empty()
    }

    pub fn has_column(&self, name: &str) -> bool {
        self.columns.get(name).is_some_and(|commits| !commits.is_empty())
    }

    pub fn has_any_column(&self) -> bool {
        self.columns.values().any(|commits| !commits.is_empty())
    }
}

/// The table and the columns to which a foreign key refers.
type Parent<'a> = (&'a str, &'a [String]);

pub struct Later<'a> {
    client: &'a Client,
    volume: &'a VolumeName,
    /// It has read the commits up to this.
    lsn: Lsn,
    schema: &'a Schema,
    tables: BTreeSet<&'a str>,
    /// By table and key.
    rows: HashMap<String, Touches>,
    /// The rows to which the commit's rows referred before it, by table, columns and [`spelling`].
    /// Each has the commits that have given those values to a row or taken them away, and are not undone.
    parents: BTreeMap<Parent<'a>, HashMap<String, BTreeSet<Lsn>>>,
}

impl<'a> Later<'a> {
    pub fn new(client: &'a Client, volume: &'a VolumeName, commit: &'a Commit) -> Self {
        let tables = commit.rows.iter().map(|row| &*row.table).collect();
        let rows = commit.rows.iter().map(|row| (name(row), Touches::default())).collect();
        let (schema, mut parents) = (&commit.schema, BTreeMap::<_, HashMap<_, _>>::new());
        for row in &commit.rows {
            for (key, values) in references(schema, row, &Vec::from_iter(changed(row))) {
                parents.entry(key).or_default().insert(values, BTreeSet::new());
            }
        }
        Self { client, volume, lsn: commit.head.lsn, schema, tables, rows, parents }
    }

    /// The table of a row that these columns referred to before the commit, and that has been deleted
    /// or lost its key since. Another row may have its key by now.
    pub fn lost_parent(&self, row: &Row, columns: &[usize]) -> Option<&'a str> {
        let mut all = references(self.schema, row, columns).into_iter();
        all.find(|(key, values)| !self.parents[key][values].is_empty()).map(|(key, _)| key.0)
    }

    /// The row must be one of the commit's.
    pub fn of(&self, row: &Row) -> &Touches {
        &self.rows[&name(row)]
    }

    /// Goes on in a fork of the volume, whose first commit is `start`.
    pub fn move_to(&mut self, fork: &'a VolumeName, start: Lsn) {
        (self.volume, self.lsn) = (fork, start);
    }

    /// Reads up to the head. Fails if a table's names no longer mean what they did.
    pub async fn catch_up(&mut self) -> Result<()> {
        let head = self.client.head(self.volume.as_str()).await?.lsn;
        if head > self.lsn && !self.tables.is_empty() {
            let follow = Follow::new().volume(self.volume.as_str(), Some(self.lsn));
            let tables = self.tables.iter().chain(self.parents.keys().map(|(table, _)| table));
            let follow = tables.fold(follow, |it, table| it.table(table));
            rows::read(self.client, follow, head, |part| self.note(&part)).await?;
        }
        Ok(())
    }

    fn note(&mut self, part: &Event) -> Result<()> {
        let (lsn, undone) = (part.head.lsn, undone_by(&part.note));
        let is_own = |it: &&SchemaChange| {
            self.tables.contains(&**it.renamed_from.as_ref().unwrap_or(&it.table))
        };
        let mut changes = part.rows.schema.iter().filter(is_own);
        if let Some(SchemaChange { table, .. }) = changes.find(|it| !only_adds(it)) {
            bail!(
                "LSN {lsn} has since renamed or dropped the table {table}, or one of its columns"
            );
        }
        // A commit and its undo cancel each other.
        let note = |commits: &mut BTreeSet<Lsn>| {
            if !undone.is_some_and(|undone| commits.remove(&undone)) {
                commits.insert(lsn);
            }
        };
        for row in &part.rows.rows {
            let parents = self.parents.iter_mut();
            for ((_, columns), rows) in
                parents.filter(|(it, _)| it.0.eq_ignore_ascii_case(&row.table))
            {
                let [old, new] =
                    [&row.before, &row.after].map(|it| spelling(it.as_ref()?, columns));
                for values in [&old, &new].into_iter().flatten().filter(|_| old != new) {
                    rows.get_mut(values).map(note);
                }
            }
            let Some(touches) = self.rows.get_mut(&name(row)) else { continue };
            if row.op() != Op::Update {
                note(&mut touches.whole);
                continue;
            }
            for column in changed(row).map(|at| &record(row).columns[at].name) {
                note(touches.columns.entry(column.clone()).or_default());
            }
        }
        if !part.more {
            self.lsn = lsn;
        }
        Ok(())
    }
}

/// Each reference that the row had before the commit, by one of these columns.
fn references<'a>(schema: &'a Schema, row: &Row, columns: &[usize]) -> Vec<(Parent<'a>, String)> {
    let Some(before) = &row.before else { return Vec::new() };
    let is_among = |name: &String| {
        columns.iter().any(|&at| before.columns[at].name.eq_ignore_ascii_case(name))
    };
    let keys = schema.keys_of(&row.table).filter(|(_, key)| key.child_columns.iter().any(is_among));
    let reference = |(parent, key): (_, &'a ForeignKey)| {
        Some(((parent, &*key.parent_columns), spelling(before, &key.child_columns)?))
    };
    keys.filter_map(reference).collect()
}

/// The columns' values, spelt alike wherever a foreign key may take them for equal.
fn spelling(record: &Record, columns: &[String]) -> Option<String> {
    let spell = |name: &String| {
        let at = record.columns.iter().position(|it| it.name.eq_ignore_ascii_case(name))?;
        Some(match &record.values[at] {
            Value::Null => return None,
            Value::Integer(number) => number.to_string(),
            Value::Real(number) => number.to_string(),
            Value::Text(text) => text.trim().to_ascii_lowercase(),
            other => format!("{other:?}"),
        })
    };
    Some(Option::<Vec<_>>::from_iter(columns.iter().map(spell))?.join("\0"))
}

fn only_adds(change: &SchemaChange) -> bool {
    let SchemaChange { before, after, renamed_from, dropped_columns, renamed_columns, .. } = change;
    before.is_some()
        && after.is_some()
        && renamed_from.is_none()
        && dropped_columns.is_empty()
        && renamed_columns.is_empty()
}

fn name(row: &Row) -> String {
    format!("{:?}", (&row.table, &row.key.columns[0].name, &row.key.values))
}
