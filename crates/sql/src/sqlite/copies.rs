//! Keeps `drizzle-kit push` from dropping the sales that came in the middle of a table's rebuild.
//!
//! It sends each statement in a request of its own: it copies the table to `__new_NAME`, drops the
//! table, and renames the copy. So the copy must still have the table's rows at that `DROP`.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use fencepost_dbfile::words::quoted;

use super::{Connection, scrub::text};
use crate::failure::{Failure, Stop};
use crate::hrana::Value;

/// Gives the name under which a table is rebuilt.
pub fn copy_of(table: &str) -> String {
    format!("__new_{table}")
}

impl Connection {
    /// Fails if the table has a copy that differs from it, in the columns that they share.
    pub fn check_copy(&mut self, table: &str) -> Result<(), Stop> {
        let copy = copy_of(table);
        let [old_name, new_name] = [table, &copy].map(|name| name.replace('\'', "''"));
        let both = format!(
            "SELECT 1 FROM main.sqlite_schema WHERE type = 'table'
            AND name COLLATE NOCASE IN ('{old_name}', '{new_name}') LIMIT 1 OFFSET 1"
        );
        if self.first_value(&both)?.is_none() {
            return Ok(());
        }
        let (old, new) = (quoted(table), quoted(&copy));
        let kept = self.column_types(&new)?;
        let mut terms = vec!["x''".to_owned()];
        for (name, old_type) in self.column_types(&old)? {
            let Some(new_type) = kept.get(&name) else { continue };
            let mut value = quoted(&name);
            // A change of the column's type may have converted between numbers and text.
            if affinity(new_type) != affinity(&old_type) {
                value = format!(
                    "iif(CAST({value} AS NUMERIC) = {value}, CAST({value} AS REAL), {value})"
                );
            }
            terms.push(format!("CAST({value} AS BLOB)"));
        }
        let [old, new] = [old, new].map(|it| format!("SELECT {} FROM main.{it}", terms.join(", ")));
        if self.digest(&old)? != self.digest(&new)? {
            return Err(Failure::copy_differs(table, &copy).into());
        }
        Ok(())
    }

    /// Of a query's rows of blobs, in any order. Sorting a large table would pass a request's memory.
    fn digest(&mut self, query: &str) -> Result<u64, Stop> {
        let (Some(mut query), mut sum) = (self.prepare(query)?.0, 0u64) else { return Ok(0) };
        while self.step(&mut query)? {
            let mut row = DefaultHasher::new();
            for column in 0..query.column_count() {
                match query.value(column)? {
                    Value::Blob { value } => Some(value),
                    _ => None,
                }
                .hash(&mut row);
            }
            sum = sum.wrapping_add(row.finish());
        }
        Ok(sum)
    }

    fn column_types(&mut self, quoted_table: &str) -> Result<BTreeMap<String, String>, Stop> {
        let columns: Vec<[Value; 3]> =
            self.rows(&format!("PRAGMA main.table_info({quoted_table})"))?;
        let plain = |value| text(value).to_ascii_lowercase();
        Ok(columns.iter().map(|[_, name, kind]| (plain(name), plain(kind))).collect())
    }
}

/// How SQLite converts what is stored in a column of this type, given in lower case.
fn affinity(declared: &str) -> &'static str {
    let has = |parts: &[&str]| parts.iter().any(|part| declared.contains(part));
    match () {
        () if has(&["int"]) => "numeric",
        () if has(&["char", "clob", "text"]) => "text",
        () if has(&["blob"]) || declared.is_empty() => "none",
        () if has(&["real", "floa", "doub"]) => "real",
        () => "numeric",
    }
}
