//! Asks the program's SQLite how it reads JSON. Its version does not tell: 3.42 from conda-forge
//! misreads a latitude now and then, and 3.40 from Debian does not.

use std::{ptr::null_mut, sync::LazyLock};

use fencepost_dbfile::Decimals;
use libsqlite3_sys as sys;

use super::{Connection, api};

/// The division is exact to the last bit. Reading the decimal in extended precision rounds twice.
const IS_EXACT: &str = "SELECT json_extract('[8766.206142]', '$[0]') = 8766206142 / 1000000.0";

pub fn decimals() -> Decimals {
    static ANSWER: LazyLock<Option<String>> = LazyLock::new(|| unsafe {
        let mut db = null_mut();
        let is_open = (api().sqlite3_open)(c":memory:".as_ptr(), &mut db) == sys::SQLITE_OK;
        let answer = is_open.then(|| Connection::of(&db).column(IS_EXACT));
        (api().sqlite3_close)(db);
        answer?.ok()?
    });
    if ANSWER.as_deref() == Some("1") { Decimals::Exact } else { Decimals::Inexact }
}
