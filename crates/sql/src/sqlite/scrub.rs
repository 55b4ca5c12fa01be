//! Clears the copies of deleted rows that SQLite's `VACUUM` would keep, since erasing relies on it.
//!
//! A full-text index keeps a deleted row's words until its segments are merged, and statistics keep
//! samples of each index. Neither step changes the result of a query.

use fencepost_dbfile::is_full_text;
use fencepost_dbfile::words::{quoted, tokens};

use super::Connection;
use crate::failure::Stop;
use crate::hrana::Value;

const TABLES: &str = "SELECT name, sql FROM main.sqlite_schema WHERE type = 'table'
    AND (rootpage = 0 OR name IN ('sqlite_stat2', 'sqlite_stat3', 'sqlite_stat4')) ORDER BY rootpage";

impl Connection {
    /// Does so if the statement is a `VACUUM` that can run.
    pub fn scrub_before(&mut self, sql: &str) -> Result<(), Stop> {
        let (mut words, is) = (tokens(sql), str::eq_ignore_ascii_case);
        let is_vacuum = words.find(|word| *word != ";").is_some_and(|verb| is(verb, "VACUUM"));
        if !is_vacuum || words.any(|word| is(word, "INTO")) || !self.is_autocommit() {
            return Ok(());
        }
        let (changes, rowid) = (self.changes(), self.last_insert_rowid());
        let scrubbed = self.scrub();
        self.set_changes(changes);
        self.set_last_insert_rowid(rowid);
        scrubbed
    }

    fn scrub(&mut self) -> Result<(), Stop> {
        let (Some(mut list), mut tables) = (self.prepare(TABLES)?.0, Vec::new()) else {
            return Ok(());
        };
        while self.step(&mut list)? {
            if let [Value::Text { value: name }, Value::Text { value: sql }] =
                [list.value(0)?, list.value(1)?]
            {
                tables.push((name, is_full_text(&sql)));
            }
        }
        for (name, is_full_text) in tables {
            if is_full_text {
                self.merge_segments(&name)?;
            } else if name.starts_with("sqlite_stat") {
                self.first_value(&format!("DELETE FROM {}", quoted(&name)))?;
            }
        }
        Ok(())
    }

    fn merge_segments(&mut self, index: &str) -> Result<(), Stop> {
        let merge = format!("INSERT INTO {0}({0}) VALUES ('optimize')", quoted(index));
        self.first_value(&merge).map(drop).map_err(|mut stop| {
            if let Stop::Statement(error) = &mut stop {
                error.message = format!(
                    "the full-text index {index:?} may keep words of deleted rows, and a node cannot \
                     clear them ({}); have its own program run {merge} and VACUUM",
                    error.message
                );
            }
            stop
        })
    }
}
