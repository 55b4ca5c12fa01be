//! Hears of statements for which SQLite calls no volume: the one after a
//! [lock that is left over](super::leftover), and those after a [failed `RELEASE`](super::released).
//! It also tells a program's `PRAGMA page_count` from that of `sqlite3_serialize`, and hears whether the
//! program uses [savepoints](super::savepoints). It refuses nothing.
//!
//! A connection has one authorizer, so the extension sets its own only as a connection opens, when
//! it cannot displace the application's.

use std::{
    cell::Cell,
    ffi::{c_char, c_int, c_void},
};

use libsqlite3_sys as sys;

use super::{Connection, api, methods, text};

thread_local! {
    static WAS_CALLED: Cell<bool> = const { Cell::new(false) };
}

impl Connection {
    /// Whether the connection still has the extension's authorizer.
    pub(super) fn has_authorizer(&self) -> bool {
        WAS_CALLED.set(false);
        _ = self.column("PRAGMA temp_store");
        WAS_CALLED.get()
    }
}

pub(super) unsafe fn install(db: *mut sys::sqlite3) {
    unsafe { (api().sqlite3_set_authorizer)(db, authorize, db.cast()) };
}

pub(super) unsafe extern "C" fn authorize(
    db: *mut c_void,
    action: c_int,
    name: *const c_char,
    _: *const c_char,
    schema: *const c_char,
    _: *const c_char,
) -> c_int {
    let db = db.cast();
    WAS_CALLED.set(true);
    // A pragma may be the extension's own, in the middle of a call to a volume.
    if action != sys::SQLITE_PRAGMA {
        Connection::of(&db).end_leftover_lock();
    }
    if [sys::SQLITE_TRANSACTION, sys::SQLITE_SAVEPOINT].contains(&action) {
        let verb = unsafe { text(name) }.unwrap_or_default();
        Connection::of(&db).hear_control(&verb, action == sys::SQLITE_SAVEPOINT);
    }
    let main = || unsafe {
        methods::database(Connection::of(&db).pointer(c"main", sys::SQLITE_FCNTL_FILE_POINTER))
    };
    if action == sys::SQLITE_SAVEPOINT
        && let Some(volume) = main()
    {
        volume.uses_savepoints = true;
    }
    if action == sys::SQLITE_PRAGMA
        && schema.is_null()
        && unsafe { text(name) }.is_some_and(|it| it.eq_ignore_ascii_case("page_count"))
        && let Some(volume) = main()
    {
        volume.expect_bare_page_count();
    }
    sys::SQLITE_OK
}
