//! Gives the extension's [authorizer](super::authorizer) to a connection that lacks it, where
//! nothing else would notice a [lock that is left over](super::leftover), or the end of the
//! transaction that a [failed `RELEASE`](super::released) leaves.
//!
//! No call tells a connection's authorizer, so it is read from the connection's memory, at the place
//! where another connection has ours. The program's own is then called after ours.
//! That is private to SQLite, so it is done only for those cases: see journal/extension-rules.md.

use std::{
    cell::Cell,
    collections::BTreeMap,
    ffi::{CStr, c_char, c_int, c_void},
    ptr::{null_mut, with_exposed_provenance_mut},
    sync::{LazyLock, Mutex},
};

use libsqlite3_sys as sys;

use super::{
    Connection, api,
    authorizer::{authorize, install},
    routines::Authorizer,
};
use crate::process::lock;

/// Two fields of `struct sqlite3`.
#[repr(C)]
struct Fields(Option<Authorizer>, *mut c_void);

/// How many words come before them.
static PLACE: LazyLock<Option<usize>> = LazyLock::new(|| unsafe {
    let mut db = null_mut();
    let is_open = (api().sqlite3_open)(c":memory:".as_ptr(), &mut db) == sys::SQLITE_OK;
    let place = is_open.then(|| {
        install(db);
        let words = (api().sqlite3_msize)(db.cast()) as usize / size_of::<usize>();
        let ours = [(authorize as *const ()).addr(), db.addr()];
        let pair = |at| db.cast::<usize>().add(at).cast::<[usize; 2]>().read_volatile();
        (0..words.saturating_sub(1)).find(|at| pair(*at) == ours)
    });
    (api().sqlite3_close)(db);
    place.flatten()
});

/// The programs' authorizers and their arguments, by their connections.
static THEIRS: Mutex<BTreeMap<usize, (Authorizer, usize)>> = Mutex::new(BTreeMap::new());

thread_local! {
    /// Whether the statement that is being prepared is one of [`Connection::run_unasked`].
    static IS_OWN: Cell<bool> = const { Cell::new(false) };
}

impl Connection {
    /// Runs a statement that gives the program nothing, and that its authorizer need not allow.
    pub(super) fn run_unasked(&self, sql: &CStr) {
        IS_OWN.set(true);
        let prepared = self.prepare(sql);
        IS_OWN.set(false);
        if let Ok(statement) = prepared {
            unsafe {
                (api().sqlite3_step)(statement);
                (api().sqlite3_finalize)(statement);
            }
        }
    }

    pub(super) fn chain_authorizer(&self) {
        if self.has_authorizer() {
            return;
        }
        let (db, Some(place)) = (self.db(), *PLACE) else { return };
        let ours = [authorize as *const (), both as *const ()];
        unsafe {
            match db.cast::<usize>().add(place).cast::<Fields>().read() {
                Fields(Some(theirs), argument) if !ours.contains(&(theirs as *const ())) => {
                    lock(&THEIRS).insert(db.addr(), (theirs, argument.expose_provenance()));
                    (api().sqlite3_set_authorizer)(db, both, db.cast());
                }
                // With an argument, SQLite has only put it aside, as while it resolves a view.
                Fields(None, argument) if argument.is_null() => install(db),
                Fields(..) => {}
            }
        }
    }
}

unsafe extern "C" fn both(
    db: *mut c_void,
    action: c_int,
    name: *const c_char,
    value: *const c_char,
    schema: *const c_char,
    trigger: *const c_char,
) -> c_int {
    let (theirs, argument) = lock(&THEIRS)[&db.addr()];
    let argument = with_exposed_provenance_mut(argument);
    match unsafe { authorize(db, action, name, value, schema, trigger) } {
        sys::SQLITE_OK if !IS_OWN.get() => unsafe {
            theirs(argument, action, name, value, schema, trigger)
        },
        answer => answer,
    }
}
