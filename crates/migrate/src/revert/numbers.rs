//! What a commit can change besides rows: two numbers in the header, and those of `AUTOINCREMENT`.

use std::collections::BTreeMap;

use anyhow::Result;
use rusqlite::Connection;

use super::change::{Commit, Past};
use super::schema::query;
use super::{Cause, Left};

const PRAGMAS: [&str; 2] = ["user_version", "application_id"];

/// Those that the commit changed.
pub struct Numbers {
    /// Each with its values before and after.
    pragmas: Vec<(&'static str, [i64; 2])>,
    /// The sequences that it lowered, with their values before. One that it raised stays, so that no
    /// id is given out twice.
    sequences: BTreeMap<String, i64>,
}

impl Numbers {
    pub fn new(commit: &Commit, Past { before, after }: &Past) -> Result<Self> {
        let mut pragmas = Vec::new();
        for name in PRAGMAS.into_iter().filter(|_| commit.is_whole()) {
            let values = [pragma(&before.db, name)?, pragma(&after.db, name)?];
            pragmas.extend((values[0] != values[1]).then_some((name, values)));
        }
        let (mut sequences, later) = (sequences(&before.db)?, sequences(&after.db)?);
        let tables = commit.changes.tables();
        sequences.retain(|name, last| {
            later.get(name) < Some(last) && (commit.is_whole() || tables.contains_key(&**name))
        });
        Ok(Self { pragmas, sequences })
    }

    /// Forgets those that are back in the state that an earlier undo made.
    pub fn forget_those_in(&mut self, undone: &Connection) -> Result<()> {
        for (name, values) in std::mem::take(&mut self.pragmas) {
            self.pragmas.extend((pragma(undone, name)? != values[0]).then_some((name, values)));
        }
        let now = sequences(undone)?;
        self.sequences.retain(|name, last| now.get(name) < Some(last));
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.pragmas.is_empty() && self.sequences.is_empty()
    }

    /// Gives those that have been changed again since.
    pub fn put_back(&self, db: &Connection) -> Result<Vec<Left>> {
        let mut left = Vec::new();
        for (name, [before, after]) in &self.pragmas {
            match pragma(db, name)? {
                now if now == *after => db.pragma_update(None, name, before)?,
                now if now == *before => {}
                _ => left.push(Left::all_of(&format!("PRAGMA {name}"), Cause::Changed)),
            }
        }
        let now = sequences(db)?;
        for (name, last) in self.sequences.iter().filter(|(name, last)| now.get(*name) < Some(last))
        {
            db.execute("DELETE FROM sqlite_sequence WHERE name = ?", [name])?;
            db.execute("INSERT INTO sqlite_sequence VALUES (?, ?)", (name, last))?;
        }
        Ok(left)
    }
}

fn pragma(db: &Connection, name: &str) -> Result<i64> {
    Ok(db.pragma_query_value(None, name, |row| row.get(0))?)
}

fn sequences(db: &Connection) -> Result<BTreeMap<String, i64>> {
    if !db.table_exists(None, "sqlite_sequence")? {
        return Ok(BTreeMap::new());
    }
    let all = "SELECT name, CAST(seq AS INTEGER) FROM sqlite_sequence WHERE name || seq NOT NULL";
    Ok(query(db, all, [])?.into_iter().collect())
}
