//! Keeps a statement from searching an index that another version of SQLite has rounded otherwise.
//!
//! No new index may [round](fencepost_dbfile::rounding), but an import or an earlier release may have
//! brought one. SQLite cannot be told to keep an index up and never read it, so it is checked first.

use std::collections::{BTreeSet, HashMap};
use std::ffi::c_int;

use fencepost_core::PageNo;
use fencepost_dbfile::words::starts_with;
use libsqlite3_sys as sys;

use super::{Connection, Statement, text};
use crate::failure::Stop;
use crate::hrana::Value;

/// SQLite's check of one table stops after so many faults.
const FAULTS_MAX: usize = 100;
/// The instructions that look for entries with the cursor in their first operand.
const SEARCHES: [&str; 10] = [
    "SeekGE",
    "SeekGT",
    "SeekLE",
    "SeekLT",
    "Rewind",
    "Last",
    "Found",
    "NotFound",
    "NoConflict",
    "IfNoHope",
];

impl Connection {
    /// Must come between a statement's values and its first step.
    pub fn check_rounding(&mut self, statement: &mut Statement) -> Result<(), Stop> {
        if self.disk().rounding.is_empty() || statement.is_explain() {
            return Ok(());
        }
        // Pragmas, `DROP TABLE` and `ANALYZE` look after the shop.
        let sql = unsafe { text(sys::sqlite3_sql(statement.raw)) }.unwrap_or_default();
        if !statement.is_reusable || starts_with(&sql, &["ANALYZE"]) {
            return Ok(());
        }
        let mut searched = BTreeSet::new();
        self.check(unsafe { find_searches(statement.raw, &mut searched) })?;
        self.keeping_deferral(|this| {
            searched.into_iter().try_for_each(|root| this.check_tree(root))
        })?
    }

    fn check_tree(&mut self, root: PageNo) -> Result<(), Stop> {
        if self.disk().sound.contains(&root) {
            return Ok(());
        }
        let list = format!(
            "SELECT name, quote(tbl_name) FROM main.sqlite_schema \
             WHERE type = 'index' AND rootpage = {root} + 1"
        );
        if let [name, table] = &self.texts(&list)?[..]
            && self.disk().rounding.iter().any(|index| index.is(name, root))
        {
            let mut check = self.texts(&format!("PRAGMA main.integrity_check({table})"));
            if let Err(Stop::Request(failure)) = &mut check
                && failure.is_too_slow()
            {
                failure.message = format!(
                    "SQLite's versions differ on the values in the index {name}, and its table is \
                     too large to check first; nothing was saved, so drop the index, and index a \
                     stored value"
                );
            }
            let (faults, own) = (check?, format!("index {name} "));
            // A check that stops early may not have come to this index.
            if faults.iter().flat_map(|text| text.lines()).count() >= FAULTS_MAX
                || faults.iter().any(|fault| format!("{fault} ").contains(&own))
            {
                let message = format!(
                    "the index {name} rounds or respells values, and its table is not sound for this \
                     SQLite, so the statement could miss rows; drop the index, and index a stored value"
                );
                return Err(Stop::statement("SQLITE_CORRUPT_INDEX", message));
            }
        }
        self.disk().sound.push(root);
        Ok(())
    }

    /// All texts in a query's rows.
    fn texts(&mut self, sql: &str) -> Result<Vec<String>, Stop> {
        let mut texts = Vec::new();
        let Some(mut query) = self.prepare(sql)?.0 else { return Ok(texts) };
        while self.step(&mut query)? {
            for column in 0..query.column_count() {
                if let Ok(Value::Text { value }) = query.value(column) {
                    texts.push(value.to_string());
                }
            }
        }
        Ok(texts)
    }
}

/// Adds the roots of the trees that a statement or its triggers search. Gives SQLite's result code.
unsafe fn find_searches(raw: *mut sys::sqlite3_stmt, roots: &mut BTreeSet<PageNo>) -> c_int {
    let mut cursors = HashMap::new();
    unsafe {
        let code = sys::sqlite3_stmt_explain(raw, 1);
        if code != sys::SQLITE_OK {
            return code;
        }
        while sys::sqlite3_step(raw) == sys::SQLITE_ROW {
            let [cursor, root] = [2, 3].map(|column| sys::sqlite3_column_int(raw, column) as u32);
            match &*text(sys::sqlite3_column_text(raw, 1).cast()).unwrap_or_default() {
                "OpenRead" | "OpenWrite" | "ReopenIdx" => {
                    cursors.insert(cursor, root.saturating_sub(1));
                }
                name if SEARCHES.contains(&name) => roots.extend(cursors.get(&cursor)),
                _ => {}
            }
        }
        match sys::sqlite3_reset(raw) {
            sys::SQLITE_OK => sys::sqlite3_stmt_explain(raw, 0),
            code => code,
        }
    }
}
