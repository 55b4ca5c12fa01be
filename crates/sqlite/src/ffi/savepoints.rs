//! Has `ROLLBACK TO` take back a note.
//!
//! SQLite tells only virtual tables of savepoints, and only those that the transaction has written.
//! So a note first deletes from a virtual table that never has a row.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null_mut;

use libsqlite3_sys as sys;

use super::{Connection, api, methods};
use crate::database::Database;
use crate::fault::Result;

const NAME: &CStr = c"fencepost_savepoints";

// SAFETY: a module of zeros has no methods.
const NO_METHODS: sys::sqlite3_module = unsafe { std::mem::zeroed() };
static MODULE: sys::sqlite3_module = sys::sqlite3_module {
    iVersion: 2,
    xConnect: Some(connect),
    xBestIndex: Some(best_index),
    xDisconnect: Some(disconnect),
    xOpen: Some(open),
    xClose: Some(close),
    xFilter: Some(filter),
    xEof: Some(eof),
    xUpdate: Some(update),
    xBegin: Some(begin),
    xSavepoint: Some(savepoint),
    xRollbackTo: Some(roll_back_to),
    ..NO_METHODS
};

#[repr(C)]
struct Table {
    base: sys::sqlite3_vtab,
    db: *mut sys::sqlite3,
}

pub(super) unsafe fn install(db: *mut sys::sqlite3) -> c_int {
    unsafe {
        (api().sqlite3_create_module_v2)(db, NAME.as_ptr(), &raw const MODULE, null_mut(), None)
    }
}

impl Connection {
    /// Makes the open transaction tell of its savepoints. That sets `changes()` to 0, so it is left
    /// out on a connection that is known to have had none. No volume may be borrowed.
    pub(super) fn watch_savepoints(&self) -> Result<()> {
        let main = self.pointer(c"main", sys::SQLITE_FCNTL_FILE_POINTER);
        let has_heard_any = unsafe { methods::database(main) }.is_some_and(|it| it.uses_savepoints);
        // The virtual table is the main database's, whose write lock an attached volume must not take.
        let may_watch = main == self.file && self.is_in_transaction();
        if may_watch && (has_heard_any || !self.has_authorizer()) {
            self.try_column(&format!("DELETE FROM main.{}", NAME.to_string_lossy()))?;
        }
        Ok(())
    }
}

unsafe fn tell(table: *mut sys::sqlite3_vtab, news: impl Fn(&mut Database)) -> c_int {
    let connection = Connection::of(unsafe { &(*table.cast::<Table>()).db });
    for name in connection.names() {
        let file = connection.pointer(&name, sys::SQLITE_FCNTL_FILE_POINTER);
        unsafe { methods::database(file) }.into_iter().for_each(&news);
    }
    sys::SQLITE_OK
}

unsafe extern "C" fn begin(table: *mut sys::sqlite3_vtab) -> c_int {
    unsafe { savepoint(table, -1) }
}

/// Savepoints are numbered from 0. One that began the transaction has the number -1.
unsafe extern "C" fn savepoint(table: *mut sys::sqlite3_vtab, number: c_int) -> c_int {
    unsafe { tell(table, |volume| volume.note.save((number + 1) as usize)) }
}

unsafe extern "C" fn roll_back_to(table: *mut sys::sqlite3_vtab, number: c_int) -> c_int {
    unsafe { tell(table, |volume| volume.note.roll_back_to((number + 1) as usize)) }
}

unsafe extern "C" fn connect(
    db: *mut sys::sqlite3,
    _: *mut c_void,
    _: c_int,
    _: *const *const c_char,
    table: *mut *mut sys::sqlite3_vtab,
    _: *mut *mut c_char,
) -> c_int {
    unsafe {
        let code = (api().sqlite3_declare_vtab)(db, c"CREATE TABLE t(unused)".as_ptr());
        if code == sys::SQLITE_OK {
            *table = Box::into_raw(Box::new(Table { base: std::mem::zeroed(), db })).cast();
        }
        code
    }
}

unsafe extern "C" fn disconnect(table: *mut sys::sqlite3_vtab) -> c_int {
    drop(unsafe { Box::from_raw(table.cast::<Table>()) });
    sys::SQLITE_OK
}

unsafe extern "C" fn open(
    _: *mut sys::sqlite3_vtab,
    cursor: *mut *mut sys::sqlite3_vtab_cursor,
) -> c_int {
    unsafe { *cursor = Box::into_raw(Box::new(std::mem::zeroed())) };
    sys::SQLITE_OK
}

unsafe extern "C" fn close(cursor: *mut sys::sqlite3_vtab_cursor) -> c_int {
    drop(unsafe { Box::from_raw(cursor) });
    sys::SQLITE_OK
}

extern "C" fn best_index(_: *mut sys::sqlite3_vtab, _: *mut sys::sqlite3_index_info) -> c_int {
    sys::SQLITE_OK
}

extern "C" fn filter(
    _: *mut sys::sqlite3_vtab_cursor,
    _: c_int,
    _: *const c_char,
    _: c_int,
    _: *mut *mut sys::sqlite3_value,
) -> c_int {
    sys::SQLITE_OK
}

extern "C" fn eof(_: *mut sys::sqlite3_vtab_cursor) -> c_int {
    1
}

extern "C" fn update(
    _: *mut sys::sqlite3_vtab,
    _: c_int,
    _: *mut *mut sys::sqlite3_value,
    _: *mut i64,
) -> c_int {
    sys::SQLITE_READONLY
}
