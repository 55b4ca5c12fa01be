//! Asks the program's SQLite how it [converts](fencepost_dbfile::conversion) between text and reals.

use std::{cell::OnceCell, ffi::CStr, ffi::c_int, ptr::null_mut, sync::LazyLock};

use fencepost_dbfile::Decimals;
use fencepost_dbfile::conversion::{self, Probe as _, Reader};
use libsqlite3_sys::{self as sys, sqlite3_stmt};

use super::{Connection, api, text};

const QUESTIONS: [&CStr; 3] = [
    c"SELECT CAST(?1 AS REAL)",
    c"SELECT json_extract('[' || ?1 || ']', '$[0]')",
    c"SELECT CAST(?1 AS TEXT)",
];
const PRINT: usize = 2;

/// A database in memory, which is opened at the first question.
#[derive(Default)]
pub struct Probe {
    db: OnceCell<*mut sys::sqlite3>,
    statements: [OnceCell<Option<*mut sqlite3_stmt>>; QUESTIONS.len()],
}

impl Probe {
    /// Gives SQLite's code if there is no answer.
    fn ask<T>(
        &self,
        question: usize,
        bind: impl FnOnce(*mut sqlite3_stmt) -> c_int,
        answer: impl FnOnce(*mut sqlite3_stmt) -> T,
    ) -> Result<T, c_int> {
        let db = self.db.get_or_init(|| {
            let mut db = null_mut();
            unsafe { (api().sqlite3_open)(c":memory:".as_ptr(), &mut db) };
            db
        });
        let prepare = || Connection::of(db).prepare(QUESTIONS[question]).ok();
        let statement = self.statements[question].get_or_init(prepare).ok_or(sys::SQLITE_MISUSE)?;
        bind(statement);
        let code = unsafe { (api().sqlite3_step)(statement) };
        let answer = (code == sys::SQLITE_ROW).then(|| answer(statement)).ok_or(code);
        unsafe { (api().sqlite3_reset)(statement) };
        answer
    }
}

impl conversion::Probe for Probe {
    fn reads_exactly(&self, reader: Reader, number: &str) -> bool {
        let (start, length) = (number.as_ptr().cast(), number.len() as c_int);
        let read = self.ask(
            usize::from(reader == Reader::Json),
            |it| unsafe {
                (api().sqlite3_bind_text)(it, 1, start, length, sys::SQLITE_TRANSIENT())
            },
            |it| unsafe { (api().sqlite3_column_double)(it, 0) },
        );
        // What is no number in JSON, such as 01.23456, stands in a text that is no document.
        read.map_or_else(|code| code == sys::SQLITE_ERROR, |real| number.parse() == Ok(real))
    }

    fn print(&self, real: f64) -> Option<String> {
        let printed = self.ask(
            PRINT,
            |it| unsafe { (api().sqlite3_bind_double)(it, 1, real) },
            |it| unsafe { text((api().sqlite3_column_text)(it, 0).cast()) }.map(String::from),
        );
        printed.ok()?
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        for statement in self.statements.iter().filter_map(|it| *it.get()?) {
            unsafe { (api().sqlite3_finalize)(statement) };
        }
        if let Some(db) = self.db.get() {
            unsafe { (api().sqlite3_close)(*db) };
        }
    }
}

pub fn decimals() -> Decimals {
    // Reading this one in extended precision rounds twice.
    static IS_EXACT: LazyLock<bool> =
        LazyLock::new(|| Probe::default().reads_exactly(Reader::Json, "8766.206142"));
    if *IS_EXACT { Decimals::Exact } else { Decimals::Inexact }
}
