//! Asks the program's SQLite how it reads JSON. Its version does not tell: 3.42 from conda-forge
//! misreads a latitude now and then, and 3.40 from Debian does not.

use std::{cell::OnceCell, ffi::CString, ptr::null_mut, sync::LazyLock};

use fencepost_dbfile::Decimals;
use libsqlite3_sys as sys;

use super::{Connection, api};

/// A database in memory, which is opened at the first question.
#[derive(Default)]
pub struct Probe(OnceCell<*mut sys::sqlite3>);

impl Probe {
    /// Whether it gives the nearest real, as the nodes do.
    pub fn reads_exactly(&self, number: &str) -> bool {
        let db = self.0.get_or_init(|| {
            let mut db = null_mut();
            unsafe { (api().sqlite3_open)(c":memory:".as_ptr(), &mut db) };
            db
        });
        let sql = CString::new(format!("SELECT json_extract('[{number}]', '$[0]')"));
        let connection = Connection::of(db);
        let Ok(statement) = connection.prepare(&sql.unwrap_or_default()) else { return false };
        unsafe {
            // What is no number in JSON, such as 01.23456, stands within a text.
            let is_exact = (api().sqlite3_step)(statement) != sys::SQLITE_ROW
                || number.parse() == Ok((api().sqlite3_column_double)(statement, 0));
            matches!((api().sqlite3_finalize)(statement), sys::SQLITE_OK | sys::SQLITE_ERROR)
                && is_exact
        }
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        if let Some(db) = self.0.get() {
            unsafe { (api().sqlite3_close)(*db) };
        }
    }
}

pub fn decimals() -> Decimals {
    // Reading this one in extended precision rounds twice.
    static IS_EXACT: LazyLock<bool> =
        LazyLock::new(|| Probe::default().reads_exactly("8766.206142"));
    if *IS_EXACT { Decimals::Exact } else { Decimals::Inexact }
}
