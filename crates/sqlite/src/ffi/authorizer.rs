//! Hears of statements for which SQLite calls no volume: the one after a
//! [lock that is left over](super::leftover), and those after a [failed `RELEASE`](super::released).
//! It refuses nothing.
//!
//! A connection has one authorizer, so the extension sets its own only as a connection opens, when
//! it cannot displace the application's.

use std::ffi::{c_char, c_int, c_void};

use libsqlite3_sys as sys;

use super::{Connection, api, text};

pub(super) unsafe fn install(db: *mut sys::sqlite3) {
    unsafe { (api().sqlite3_set_authorizer)(db, authorize, db.cast()) };
}

pub(super) unsafe extern "C" fn authorize(
    db: *mut c_void,
    action: c_int,
    name: *const c_char,
    _: *const c_char,
    _: *const c_char,
    _: *const c_char,
) -> c_int {
    let db = db.cast();
    // A pragma may be the extension's own, in the middle of a call to a volume.
    if action != sys::SQLITE_PRAGMA {
        Connection::of(&db).end_leftover_lock();
    }
    if [sys::SQLITE_TRANSACTION, sys::SQLITE_SAVEPOINT].contains(&action) {
        let verb = unsafe { text(name) }.unwrap_or_default();
        Connection::of(&db).hear_control(&verb, action == sys::SQLITE_SAVEPOINT);
    }
    sys::SQLITE_OK
}
