//! Keeps `PRAGMA locking_mode = EXCLUSIVE` from a volume that is attached to another kind of
//! database.
//!
//! SQLite tells only the main database's VFS of that pragma. If it comes while the volume is locked,
//! SQLite never unlocks, and serves the first page from its cache with no call that could fail. Only
//! an authorizer hears of it in time.
//!
//! A connection has one authorizer, and no call tells whether it is set. So the extension sets its
//! own only as a connection opens, when it cannot displace the application's.

use std::{
    collections::BTreeSet,
    ffi::{c_char, c_int, c_void},
    sync::Mutex,
};

use libsqlite3_sys as sys;

use super::{Connection, api, report, text};
use crate::{pragma, process::lock};

/// The addresses of connections that were given the authorizer, until it hears them attach. Every
/// later connection is given it too, so an address that is used again needs no removing.
static UNHEARD: Mutex<BTreeSet<usize>> = Mutex::new(BTreeSet::new());

pub(super) unsafe fn install(db: *mut sys::sqlite3) {
    unsafe { (api().sqlite3_set_authorizer)(db, authorize, db.cast()) };
    lock(&UNHEARD).insert(db.addr());
}

/// Of a connection that has attached a database: whether it had set its own authorizer by then.
pub(super) fn was_replaced(db: *mut sys::sqlite3) -> bool {
    lock(&UNHEARD).contains(&db.addr())
}

unsafe extern "C" fn authorize(
    db: *mut c_void,
    action: c_int,
    name: *const c_char,
    value: *const c_char,
    schema: *const c_char,
    _: *const c_char,
) -> c_int {
    if action == sys::SQLITE_ATTACH {
        lock(&UNHEARD).remove(&db.addr());
    }
    let is = |word, wanted| unsafe { text(word) }.is_some_and(|it| it.eq_ignore_ascii_case(wanted));
    let db = db.cast();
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
