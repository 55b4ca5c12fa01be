//! Bounds the work that a query can do between two of SQLite's looks for an interruption.
//!
//! SQLite looks only when it loops. In between it runs each instruction at most once, and most take
//! time in proportion to a value's length. So the more instructions a query has, the shorter must its
//! values be.

use std::ffi::{CStr, c_int};

use libsqlite3_sys as sys;

use super::Statement;
use crate::failure::Stop;
use crate::limits::{ROW_WORK_MAX, VALUE_BYTES_MAX};

/// No instruction takes less memory.
const INSTRUCTION_BYTES: usize = 24;
/// Long lists for `IN` and `VALUES` are made of these. They look at no value, or else they allocate,
/// which fails after the deadline.
const HARMLESS: [&CStr; 13] = [
    c"Integer",
    c"Int64",
    c"Real",
    c"String8",
    c"Blob",
    c"Null",
    c"Variable",
    c"Column",
    c"SCopy",
    c"MakeRecord",
    c"IdxInsert",
    c"FilterAdd",
    c"Yield",
];

/// Sets the limit of a statement that has not run yet. Gives `SQLITE_OK` unless it fails.
pub unsafe fn fit(statement: &mut Statement) -> c_int {
    let raw = statement.raw;
    unsafe {
        let bytes = sys::sqlite3_stmt_status(raw, sys::SQLITE_STMTSTATUS_MEMUSED, 0) as usize;
        let is_short = bytes / INSTRUCTION_BYTES <= ROW_WORK_MAX / VALUE_BYTES_MAX;
        if is_short || !statement.is_read_only() || statement.is_explain() {
            return sys::SQLITE_OK;
        }
        let (code, mut count) = (sys::sqlite3_stmt_explain(raw, 1), 1);
        if code != sys::SQLITE_OK {
            return code;
        }
        while sys::sqlite3_step(raw) == sys::SQLITE_ROW {
            let name = sys::sqlite3_column_text(raw, 1);
            count +=
                usize::from(name.is_null() || !HARMLESS.contains(&CStr::from_ptr(name.cast())));
        }
        statement.value_bytes_max = VALUE_BYTES_MAX.min(ROW_WORK_MAX / count);
        match sys::sqlite3_reset(raw) {
            sys::SQLITE_OK => sys::sqlite3_stmt_explain(raw, 0),
            code => code,
        }
    }
}

/// Names the statement's own limit, if that is what it has met.
pub fn explain(stop: Stop, statement: &Statement) -> Stop {
    let bytes = statement.value_bytes_max;
    match stop {
        Stop::Statement(error) if error.code == "SQLITE_TOOBIG" && bytes < VALUE_BYTES_MAX => {
            let message = format!(
                "a query with so many operations takes values of at most {bytes} bytes; divide it"
            );
            Stop::statement(&error.code, message)
        }
        stop => stop,
    }
}
