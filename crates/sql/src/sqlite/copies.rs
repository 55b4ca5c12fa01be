//! Keeps `drizzle-kit push` from dropping the sales that came in the middle of a table's rebuild.
//!
//! It sends each statement in a request of its own: it copies the table to `__new_NAME`, drops the
//! table, and renames the copy. So the copy must still have the table's rows at that `DROP`.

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
        let kept = self.column_names(&new)?;
        let mut terms = vec!["1".to_owned()];
        for name in self.column_names(&old)?.iter().filter(|name| kept.contains(name)) {
            // A change of the column's type may have converted between numbers and text.
            let (column, number) = (quoted(name), format!("CAST({} AS NUMERIC)", quoted(name)));
            terms.push(format!("CASE WHEN {number} = {column} THEN {number} ELSE {column} END"));
        }
        let terms = terms.join(", ");
        let differs = format!(
            "SELECT 1 WHERE (SELECT count(*) FROM main.{old}) != (SELECT count(*) FROM main.{new})
            OR EXISTS (SELECT {terms} FROM main.{old} EXCEPT SELECT {terms} FROM main.{new})"
        );
        match self.first_value(&differs)? {
            Some(_) => Err(Failure::copy_differs(table, &copy).into()),
            None => Ok(()),
        }
    }

    fn column_names(&mut self, quoted_table: &str) -> Result<Vec<String>, Stop> {
        let columns: Vec<[Value; 2]> =
            self.rows(&format!("PRAGMA main.table_info({quoted_table})"))?;
        Ok(columns.iter().map(|[_, name]| text(name).to_ascii_lowercase()).collect())
    }
}
