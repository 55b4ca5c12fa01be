//! `PRAGMA fencepost_effects('statement')`, by which the Python package asks what SQLite would lock.
//!
//! Python cannot ask for itself. It keeps what it has prepared, and SQLite never prepares an
//! `EXPLAIN` again, so after a change of the schema that program points into freed memory.

use std::{cell::Cell, ffi::CString};

use libsqlite3_sys as sys;

use super::{Connection, api, text};
use crate::{
    fault::{Fault, Result},
    statement::skip_blanks,
};

thread_local! {
    static IS_EXPLAINING: Cell<bool> = const { Cell::new(false) };
}

/// Whether the statement that is being parsed will not be run.
pub(super) fn is_explaining() -> bool {
    IS_EXPLAINING.get()
}

impl Connection {
    /// Words such as `read:0 write:2 set:user_version`, in which a number is a database's, or
    /// `unknown` for what is no valid statement.
    ///
    /// It may load the schema, so no volume may be borrowed.
    pub(super) fn effects(&self, sql: &str) -> Result<String> {
        let explain = CString::new(format!("EXPLAIN {}", skip_blanks(sql))).unwrap_or_default();
        let before = IS_EXPLAINING.replace(true);
        let prepared = self.prepare(&explain);
        IS_EXPLAINING.set(before);
        match prepared.and_then(|program| unsafe { words(program, word) }) {
            Ok(words) => Ok(words.join(" ")),
            Err(code) if code & 0xff == sys::SQLITE_ERROR => Ok("unknown".into()),
            Err(_) => unsafe {
                let message = text((api().sqlite3_errmsg)(self.db())).unwrap_or_default();
                Err(Fault::new((api().sqlite3_extended_errcode)(self.db()), message))
            },
        }
    }
}

/// Runs an `EXPLAIN`, and finalizes it. `word` gets each opcode with its operands.
pub(super) unsafe fn words<T>(
    program: *mut sys::sqlite3_stmt,
    word: fn(&str, [&str; 3]) -> Option<T>,
) -> std::result::Result<Vec<T>, i32> {
    let mut words = Vec::new();
    unsafe {
        while (api().sqlite3_step)(program) == sys::SQLITE_ROW {
            let [opcode, p1, p2, p3] = [1, 2, 3, 4].map(|column| {
                text((api().sqlite3_column_text)(program, column).cast()).unwrap_or_default()
            });
            words.extend(word(&opcode, [&p1, &p2, &p3]));
        }
        match (api().sqlite3_finalize)(program) {
            sys::SQLITE_OK => Ok(words),
            failed => Err(failed),
        }
    }
}

fn word(opcode: &str, operands: [&str; 3]) -> Option<String> {
    let mark = |cookie| match cookie {
        "6" => Some("user_version"),
        "8" => Some("application_id"),
        _ => None,
    };
    match (opcode, operands) {
        ("Transaction", [database, "0", _]) => Some(format!("read:{database}")),
        ("Transaction", [database, ..]) => Some(format!("write:{database}")),
        // A virtual table may run statements of its own.
        ("VOpen", _) => Some("read:0".into()),
        ("ReadCookie", [.., cookie]) => Some(format!("get:{}", mark(cookie)?)),
        ("SetCookie", [_, cookie, _]) => Some(format!("set:{}", mark(cookie)?)),
        _ => None,
    }
}
