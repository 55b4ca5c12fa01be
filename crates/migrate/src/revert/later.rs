//! What later commits have done to a commit's rows.
//!
//! Values alone cannot tell. A stock-take may count just what the commit had set, and SQLite gives the
//! id of a deleted row to the next one.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Result, bail};
use fencepost_client::{Client, Event, Follow, Lsn, Op, Row, SchemaChange, VolumeName};

use super::change::{changed, record};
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

pub struct Later<'a> {
    client: &'a Client,
    volume: &'a VolumeName,
    /// It has read the commits up to this.
    lsn: Lsn,
    tables: BTreeSet<&'a str>,
    /// By table and key.
    rows: HashMap<String, Touches>,
}

impl<'a> Later<'a> {
    pub fn new(client: &'a Client, volume: &'a VolumeName, commit: &'a Commit) -> Self {
        let tables = commit.rows.iter().map(|row| &*row.table).collect();
        let rows = commit.rows.iter().map(|row| (name(row), Touches::default())).collect();
        Self { client, volume, lsn: commit.head.lsn, tables, rows }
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
            let follow = self.tables.iter().fold(follow, |it, table| it.table(table));
            rows::read(self.client, follow, head, |part| self.note(&part)).await?;
        }
        Ok(())
    }

    fn note(&mut self, part: &Event) -> Result<()> {
        let (lsn, undone) = (part.head.lsn, undone_by(&part.note));
        if let Some(SchemaChange { table, .. }) = part.rows.schema.iter().find(|it| !only_adds(it))
        {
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
