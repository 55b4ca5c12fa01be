//! The names of SQLite's result codes.

use std::ffi::c_int;

use libsqlite3_sys as sys;

macro_rules! named {
    ($($name:ident)*) => { &[$((sys::$name, stringify!($name))),*] };
}

/// Those that a statement on a volume can end with.
const NAMES: &[(c_int, &str)] = named! {
    SQLITE_ABORT SQLITE_AUTH SQLITE_FULL SQLITE_LOCKED SQLITE_MISMATCH SQLITE_NOTADB SQLITE_RANGE
    SQLITE_READONLY SQLITE_TOOBIG SQLITE_ERROR_MISSING_COLLSEQ
    SQLITE_CORRUPT SQLITE_CORRUPT_INDEX SQLITE_CORRUPT_SEQUENCE SQLITE_CORRUPT_VTAB
    SQLITE_CONSTRAINT SQLITE_CONSTRAINT_CHECK SQLITE_CONSTRAINT_DATATYPE
    SQLITE_CONSTRAINT_FOREIGNKEY SQLITE_CONSTRAINT_FUNCTION SQLITE_CONSTRAINT_NOTNULL
    SQLITE_CONSTRAINT_PINNED SQLITE_CONSTRAINT_PRIMARYKEY SQLITE_CONSTRAINT_ROWID
    SQLITE_CONSTRAINT_TRIGGER SQLITE_CONSTRAINT_UNIQUE SQLITE_CONSTRAINT_VTAB
};

/// The name of an extended code, or else of its primary one.
pub fn name(extended: c_int) -> &'static str {
    let find = |wanted| NAMES.iter().find(|(code, _)| *code == wanted);
    find(extended).or_else(|| find(extended & 0xff)).map_or("SQLITE_ERROR", |(_, name)| name)
}
