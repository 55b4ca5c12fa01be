//! Hears of statements for which SQLite calls no volume: the one after a
//! [lock that is left over](super::leftover), and those after a [failed `RELEASE`](super::released).
//! It also tells a program's `PRAGMA page_count` from that of `sqlite3_serialize`, and hears whether the
//! program uses [savepoints](super::savepoints). It refuses only what would give a wrong answer, and
//! what no volume could refuse.
//!
//! A connection has one authorizer, so the extension sets its own only as a connection opens, when
//! it cannot displace the application's.

use std::{
    cell::Cell,
    ffi::{c_char, c_int, c_void},
};

use libsqlite3_sys as sys;

use super::{Connection, api, methods, report, text};
use crate::pragma;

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
    value: *const c_char,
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
        let savepoint = unsafe { text(value) };
        if let Err(fault) = Connection::of(&db).hear_control(&verb, savepoint.as_deref()) {
            report(&verb, &fault);
            return sys::SQLITE_DENY;
        }
    }
    let main = || unsafe {
        methods::database(Connection::of(&db).pointer(c"main", sys::SQLITE_FCNTL_FILE_POINTER))
    };
    if action == sys::SQLITE_SAVEPOINT
        && let Some(volume) = main()
    {
        volume.uses_savepoints = true;
    }
    let is = |word, wanted| unsafe { text(word) }.is_some_and(|it| it.eq_ignore_ascii_case(wanted));
    let is_bare_pragma = action == sys::SQLITE_PRAGMA && schema.is_null();
    if is_bare_pragma
        && is(name, "page_count")
        && let Some(volume) = main()
    {
        volume.expect_bare_page_count();
    }
    // `sqlite3_deserialize` may have replaced the main volume since an attached one took its lock.
    if is_bare_pragma
        && is(name, "locking_mode")
        && is(value, "exclusive")
        && !Connection::of(&db).main_is_a_volume()
        && Connection::of(&db).other_volumes().any(|volume| volume.is_live())
    {
        report("PRAGMA locking_mode", &pragma::exclusive_locking());
        return sys::SQLITE_DENY;
    }
    sys::SQLITE_OK
}
