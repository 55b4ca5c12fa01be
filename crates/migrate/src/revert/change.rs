//! What one commit did.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use fencepost_client::{ErrorKind, Event, Lsn, Op, Origin, Record, Row, Value};

use super::history::{Place, Span};
use super::state::{Link, State};
use super::table::{RowId, Table};
use super::{entries::Touched, schema::Schema};
use crate::rows::RECORD;

/// On a busy volume, writers wait while the undo is made.
const VALUES_MAX: usize = 200_000;
const VALUE_BYTES_MAX: usize = 5 << 20;
/// The command holds the whole rows.
const ROW_BYTES_MAX: usize = 256 << 20;
const CHANGED_SCHEMA: &str = "it changed the schema, so write a migration that undoes it";

/// One row's values before and after, by the places of its table's columns.
pub struct Change {
    pub table: Arc<Table>,
    pub id: RowId,
    /// As the feed names it.
    pub key: Record,
    pub before: Option<Vec<Value>>,
    pub after: Option<Vec<Value>>,
}

impl Change {
    pub fn op(&self) -> Op {
        match (&self.before, &self.after) {
            (None, _) => Op::Insert,
            (_, None) => Op::Delete,
            _ => Op::Update,
        }
    }

    /// The places of the columns that got another value. That is all, unless the row was updated.
    pub fn changed(&self) -> Vec<usize> {
        let sides = self.before.as_ref().zip(self.after.as_ref());
        let differs = |at: &usize| sides.is_none_or(|(before, after)| before[*at] != after[*at]);
        (0..self.table.columns.len()).filter(differs).collect()
    }
}

/// A commit's rows, with each key once.
///
/// A feed shows a delete and an insert where only a hidden rowid has changed, as by `REPLACE`.
/// Here those are one update.
#[derive(Default)]
pub struct Changes {
    pub all: Vec<Change>,
    /// The places in `all`.
    pub places: HashMap<RowId, usize>,
    /// Which entries of virtual tables may have changed.
    pub touched: Touched,
    /// By table, how many rows were inserted or updated, also by their equals.
    pub written: HashMap<Arc<str>, usize>,
}

impl Changes {
    pub fn add(&mut self, schema: &Schema, row: Row) -> Result<()> {
        if let Some(owner) = schema.owner_of(&row.table) {
            self.touched.note(owner, &row);
            return Ok(());
        }
        let (table, id) = (schema.table(&row.table)?.clone(), RowId::of(&row));
        *self.written.entry(table.name.clone()).or_default() += usize::from(row.after.is_some());
        let [before, after] = [&row.before, &row.after]
            .map(|side| side.as_ref().map(|it| table.arrange(it).cloned().collect()));
        let at = *self.places.entry(id.clone()).or_insert(self.all.len());
        match self.all.get_mut(at) {
            None => self.all.push(Change { table, id, key: row.key, before, after }),
            Some(half) if before.is_some() => half.before = before,
            Some(half) => half.after = after,
        }
        Ok(())
    }

    /// Drops the rows that were replaced by their equals.
    pub fn finish(&mut self) {
        self.all.retain(|it| it.before != it.after);
        self.places = self.all.iter().map(|it| it.id.clone()).zip(0..).collect();
    }

    pub fn tables(&self) -> BTreeMap<Arc<str>, Arc<Table>> {
        self.all.iter().map(|it| (it.table.name.clone(), it.table.clone())).collect()
    }

    fn is_small(&self) -> bool {
        let bytes = |value: &Value| match value {
            Value::Text(text) => text.len(),
            Value::Blob(bytes) | Value::InvalidText(bytes) => bytes.len(),
            _ => 0,
        };
        let (mut values, mut value_bytes) = (0, 0);
        for change in &self.all {
            let (key, columns) = (&change.key.values, change.changed());
            let sides = change.before.iter().chain(&change.after);
            let changed = sides.flat_map(|side| columns.iter().map(|&at| &side[at]));
            value_bytes += changed.chain(key).map(bytes).sum::<usize>();
            values += key.len() + columns.len();
        }
        values <= VALUES_MAX && value_bytes <= VALUE_BYTES_MAX
    }
}

/// One that is to be undone.
pub struct Commit {
    pub place: Place,
    pub changes: Changes,
    /// The tables of `--table` in lower case, if there are any.
    only: BTreeSet<String>,
    /// Whether it is a migration's, and so the only one with its note.
    pub is_migration: bool,
}

/// The states before and after a commit.
pub struct Past {
    pub before: State,
    pub after: State,
}

impl Past {
    pub fn open(link: &Link, commit: &Place) -> Result<Self> {
        ensure!(commit.lsn > Lsn(1), CHANGED_SCHEMA);
        let is_missing =
            |it: &fencepost_client::Error| matches!(it.kind(), ErrorKind::NoSuchVolume { .. });
        let before = match State::open(link, &commit.previous()) {
            Err(error) if error.downcast_ref().is_some_and(is_missing) => bail!(CHANGED_SCHEMA),
            before => before?,
        };
        Ok(Self { after: before.move_to(commit)?, before })
    }
}

impl Commit {
    /// Fails if it is not a commit that can be undone.
    pub fn read(link: &Link, past: &Past, (note, tables): (&str, &[String])) -> Result<Self> {
        let (place, schema) = (past.after.place.clone(), &past.after.schema);
        ensure!(past.before.schema.declared == schema.declared, CHANGED_SCHEMA);
        let only = BTreeSet::from_iter(tables.iter().map(|it| it.to_ascii_lowercase()));
        for table in tables {
            let is_known = schema.declared.iter().any(|(name, _)| name.eq_ignore_ascii_case(table));
            ensure!(is_known, "there was no table {table}");
        }
        // Triggers may put back the virtual tables that are not named.
        let others = schema.shadows.keys().map(String::as_str).chain([RECORD]);
        let followed = only.iter().map(String::as_str).chain(others.filter(|_| !only.is_empty()));
        let (mut changes, mut row_bytes, mut is_migration) = (Changes::default(), 0, false);
        let too_large = format!(
            "it is too large to undo in one transaction: the limits are {VALUES_MAX} values and \
             keys, {} MiB of those, and rows of {} MiB",
            VALUE_BYTES_MAX >> 20,
            ROW_BYTES_MAX >> 20
        );
        let take = |part: Event| {
            ensure!(
                !matches!(part.rows.origin, Some(Origin::Import | Origin::Restore)),
                "it replaced the whole database, which `fencepost restore` undoes"
            );
            for row in part.rows.rows {
                row_bytes += row.weight_bytes();
                if *row.table == *RECORD {
                    let name = row.after.as_ref().and_then(|it| it.get("name"));
                    is_migration |= matches!(name, Some(Value::Text(name)) if name == note);
                } else {
                    changes.add(schema, row)?;
                }
            }
            ensure!(row_bytes <= ROW_BYTES_MAX, "{too_large}");
            Ok(())
        };
        link.follow(&Span { after: place.previous(), last: place.lsn }, followed, take)?;
        changes.finish();
        ensure!(changes.is_small(), too_large);
        Ok(Self { place, changes, only, is_migration })
    }

    /// Whether no `--table` narrows it.
    pub fn is_whole(&self) -> bool {
        self.only.is_empty()
    }

    /// The virtual tables that it changed, and that must be put back.
    pub fn virtual_tables(&self) -> impl Iterator<Item = &str> {
        self.changes.touched.tables().filter(|it| self.is_whole() || self.only.contains(*it))
    }
}
