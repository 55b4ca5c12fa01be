//! Clears the copies of deleted rows that SQLite's `VACUUM` would keep, since erasing relies on it.
//!
//! A full-text index keeps a deleted row's words until its segments are merged, and statistics keep
//! samples of each index. An R-tree keeps old cells. No step changes the result of a query.

use std::collections::HashMap;

use fencepost_dbfile::samples::{Field, query_of_row};
use fencepost_dbfile::words::{quoted, starts_with, tokens};
use fencepost_dbfile::{for_merging, is_full_text, rtree};

use super::Connection;
use crate::failure::{Failure, Stop};
use crate::hrana::Value;

const TABLES: &str = "SELECT name, sql FROM main.sqlite_schema WHERE type = 'table'
    AND (rootpage = 0 OR name IN ('sqlite_stat2', 'sqlite_stat3', 'sqlite_stat4')) ORDER BY rootpage";

impl Connection {
    /// Does so if the statement is a `VACUUM` that can run.
    pub fn scrub_before(&mut self, sql: &str) -> Result<(), Stop> {
        let is_into = || tokens(sql).any(|word| word.eq_ignore_ascii_case("INTO"));
        if !starts_with(sql, &["VACUUM"]) || is_into() || !self.is_autocommit() {
            return Ok(());
        }
        let (changes, rowid) = (self.changes(), self.last_insert_rowid());
        let scrubbed = self.scrub();
        self.set_changes(changes);
        self.set_last_insert_rowid(rowid);
        scrubbed
    }

    fn scrub(&mut self) -> Result<(), Stop> {
        for table in self.rows(TABLES)? {
            let [name, sql] = table.each_ref().map(text);
            if is_full_text(sql) {
                self.merge_segments(name, sql)?;
            } else if let Some(clear) = rtree::clear_unused(name, sql) {
                // Only so may a statement write to a virtual table's own tables.
                self.edit_schema(&clear)?;
            } else if name == "sqlite_stat4" {
                self.drop_samples_of_lost_rows()?;
            } else if name.starts_with("sqlite_stat") {
                // No current SQLite reads these older samples.
                self.first_value(&format!("DELETE FROM {}", quoted(name)))?;
            }
        }
        Ok(())
    }

    /// The others stay, since plans rest on them.
    fn drop_samples_of_lost_rows(&mut self) -> Result<(), Stop> {
        let indexes = self.rows("SELECT name, sql FROM sqlite_schema WHERE type = 'index'")?;
        let indexes: HashMap<_, _> =
            indexes.iter().map(|[name, sql]| (text(name), text(sql))).collect();
        let samples =
            self.rows("SELECT tbl, idx, group_concat(rowid) FROM sqlite_stat4 GROUP BY 1, 2")?;
        for [table, index, rowids] in samples.iter().map(|row| row.each_ref().map(text)) {
            let sql = indexes.get(index).copied().unwrap_or_default();
            match self.drop_samples_of_index(table, index, sql, rowids) {
                // The index may need a function or a collation of its program.
                Err(Stop::Statement(_)) => self.drop_samples(rowids)?,
                outcome => outcome?,
            }
        }
        Ok(())
    }

    fn drop_samples_of_index(
        &mut self,
        table: &str,
        index: &str,
        sql: &str,
        rowids: &str,
    ) -> Result<(), Stop> {
        let fields = self.rows(&format!("PRAGMA index_xinfo({})", quoted(index)))?;
        let layout = Vec::from_iter(fields.iter().map(|[_, number, name]| match number {
            Value::Integer { value } => Field::new(*value, text(name)),
            _ => Field::Expression,
        }));
        let samples =
            format!("SELECT rowid || '', sample FROM sqlite_stat4 WHERE rowid IN ({rowids})");
        for [rowid, sample] in self.rows(&samples)? {
            if let Value::Blob { value } = sample
                && let Some(query) = query_of_row(table, sql, &layout, &value)
                && self.first_value(&query)?.is_some()
            {
                continue;
            }
            self.drop_samples(text(&rowid))?;
        }
        Ok(())
    }

    fn drop_samples(&mut self, rowids: &str) -> Result<(), Stop> {
        self.first_value(&format!("DELETE FROM sqlite_stat4 WHERE rowid IN ({rowids})")).map(drop)
    }

    fn merge_segments(&mut self, index: &str, sql: &str) -> Result<(), Stop> {
        let merge = format!("INSERT INTO {0}({0}) VALUES ('optimize')", quoted(index));
        let merged = match (self.first_value(&merge), for_merging(index, sql)) {
            // It cannot be opened, as with a tokenizer of its program, or without its content.
            (Err(Stop::Statement(_)), Some(bare)) => {
                self.declare(index, &bare)?;
                let merged = self.first_value(&merge);
                self.declare(index, sql)?;
                merged
            }
            (merged, _) => merged,
        };
        merged.map(drop).map_err(|mut stop| {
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

    /// Replaces a table's statement. A failure ends the request, so that no stand-in is saved.
    fn declare(&mut self, table: &str, sql: &str) -> Result<(), Failure> {
        let [table, sql] = [table, sql].map(|text| text.replace('\'', "''"));
        self.edit_schema(&format!(
            "UPDATE sqlite_schema SET sql = '{sql}' WHERE type = 'table' AND name = '{table}'"
        ))
    }

    pub(super) fn rows<const N: usize>(&mut self, query: &str) -> Result<Vec<[Value; N]>, Stop> {
        let (Some(mut query), mut rows) = (self.prepare(query)?.0, Vec::new()) else {
            return Ok(Vec::new());
        };
        while self.step(&mut query)? {
            let mut row = [const { Value::Null }; N];
            for (column, value) in (0..).zip(&mut row) {
                *value = query.value(column)?;
            }
            rows.push(row);
        }
        Ok(rows)
    }
}

pub(super) fn text(value: &Value) -> &str {
    if let Value::Text { value } = value { value } else { "" }
}
