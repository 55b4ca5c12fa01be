//! Keeps `PRAGMA locking_mode = EXCLUSIVE` from a volume that is attached to another kind of
//! database.
//!
//! SQLite tells only the main database's VFS of that pragma. If it comes while the volume is locked,
//! SQLite never unlocks, and serves the first page from its cache with no call that could fail. Only
//! an authorizer hears of it in time.
//!
//! A connection has one authorizer, and no call tells whether it is set. So the extension sets its
//! own only as a connection opens, when it cannot displace the application's. Where the pragma
//! gets past, `database/uncached.rs` refuses the next read.
//!
//! It is also the first to hear of the statement after a [lock that is left over](super::leftover),
//! and the only one to hear what follows a [failed `RELEASE`](super::released).

use std::ffi::{c_char, c_int, c_void};

use libsqlite3_sys as sys;

use super::{Connection, api, report, text};
use crate::pragma;

pub(super) unsafe fn install(db: *mut sys::sqlite3) {
    unsafe { (api().sqlite3_set_authorizer)(db, authorize, db.cast()) };
}

pub(super) unsafe extern "C" fn authorize(
    db: *mut c_void,
    action: c_int,
    name: *const c_char,
    value: *const c_char,
    schema: *const c_char,
    _: *const c_char,
) -> c_int {
    let is = |word, wanted| unsafe { text(word) }.is_some_and(|it| it.eq_ignore_ascii_case(wanted));
    let db = db.cast();
    // A pragma may be the extension's own, in the middle of a call to a volume.
    if action != sys::SQLITE_PRAGMA {
        Connection::of(&db).end_leftover_lock();
    }
    if [sys::SQLITE_TRANSACTION, sys::SQLITE_SAVEPOINT].contains(&action) {
        let verb = unsafe { text(name) }.unwrap_or_default();
        Connection::of(&db).hear_control(&verb, action == sys::SQLITE_SAVEPOINT);
    }
    if action == sys::SQLITE_PRAGMA
        && schema.is_null()
        && is(name, "locking_mode")
        && is(value, "exclusive")
        && Connection::of(&db).has_unguarded_volume()
    {
        report("PRAGMA locking_mode", &pragma::exclusive_locking());
        return sys::SQLITE_DENY;
    }
    sys::SQLITE_OK
}
