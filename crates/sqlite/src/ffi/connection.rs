//! What the connection that calls the VFS is doing, and how it is set up.

use std::{
    ffi::{CStr, CString, c_int, c_void},
    ptr::{null, null_mut},
    time::Duration,
};

use libsqlite3_sys as sys;

use super::{api, text};
use crate::statement::{self, Kind};

/// How SQLite calls the connection's busy handler.
#[repr(C)]
pub struct BusyHandler(unsafe extern "C" fn(*mut c_void) -> c_int, *mut c_void);

/// The connection that owns a volume's file. SQLite hands its pointers over after opening the file.
#[derive(Default)]
pub struct Connection {
    pub(super) db: *const *mut sys::sqlite3,
    pub(super) file: *mut sys::sqlite3_file,
    pub(super) busy_handler: *const BusyHandler,
    /// Whether a second connection has opened the file, through SQLite's shared cache.
    pub is_shared: bool,
    /// Whether the application has run `PRAGMA busy_timeout = ...`.
    pub(super) chose_timeout: bool,
    /// The names of the databases, in a SQLite that has no call for them.
    pub(super) listed: Option<Vec<CString>>,
}

impl Connection {
    pub fn id(&self) -> usize {
        self.db().addr()
    }

    /// Whether it is between BEGIN and COMMIT.
    pub fn is_in_transaction(&self) -> bool {
        unsafe { (api().sqlite3_get_autocommit)(self.db()) == 0 }
    }

    /// Whether a running statement is likely to write to some database. BEGIN IMMEDIATE counts.
    pub fn is_writing(&self) -> bool {
        // Outside a transaction a wrong guess costs only a second run of the statement.
        let may_be_idle = |statement| kind(statement) == Kind::IfNeeded && self.can_rerun();
        self.running().any(|statement| writes(statement) && !may_be_idle(statement))
    }

    pub fn is_running(&self, wanted: Kind) -> bool {
        self.running().any(|statement| kind(statement) == wanted)
    }

    /// Whether the transaction is one statement that SQLite can run again, and that returns no rows,
    /// so that the application cannot have seen any of it.
    pub fn can_rerun(&self) -> bool {
        let mut running = self.running();
        let (Some(statement), None) = (running.next(), running.next()) else { return false };
        !self.is_in_transaction()
            && writes(statement)
            && !matches!(kind(statement), Kind::Blob | Kind::Vacuum)
            && unsafe { (api().sqlite3_column_count)(statement) } == 0
    }

    /// Whether `sqlite3_interrupt` has been called. SQLite's tokenizer checks that at any space.
    pub fn is_interrupted(&self) -> bool {
        self.prepare(c" ") == Err(sys::SQLITE_INTERRUPT)
    }

    /// Ends a running `integrity_check` or `quick_check` with `SQLITE_INTERRUPT`. It would take a page
    /// that could not be fetched for a damaged one, whatever the error, and report that as its result.
    pub fn stop_check(&self) {
        if self.is_running(Kind::Check) {
            unsafe { (api().sqlite3_interrupt)(self.db()) }
        }
    }

    /// The busy timeout, if the application has set one.
    pub fn busy_timeout(&self) -> Option<Duration> {
        /// The drivers of Python, Rust, Go and Node set this unasked.
        const DRIVERS_DEFAULT_MS: u64 = 5000;
        let ms = self.pragma("busy_timeout", 0).pop()?.parse().ok()?;
        let is_set = ms > 0 && (ms != DRIVERS_DEFAULT_MS || self.chose_timeout);
        is_set.then(|| Duration::from_millis(ms))
    }

    /// Keeps SQLite from waiting out `timeout` a second time when it is told `SQLITE_BUSY`.
    ///
    /// SQLite calls no busy handler for the rest of a step once one has given up. So a stand-in
    /// gives up here, and puts the application's timeout back as it does.
    pub fn spend_busy_timeout(&self, timeout: Duration) {
        unsafe extern "C" fn give_up(setting: *mut c_void, _: c_int) -> c_int {
            unsafe {
                let (db, ms) = *setting.cast::<(*mut sys::sqlite3, c_int)>();
                (api().sqlite3_busy_timeout)(db, ms);
            }
            0
        }
        let mut setting = (self.db(), timeout.as_millis() as c_int);
        unsafe {
            if let Some(BusyHandler(invoke, argument)) = self.busy_handler.as_ref() {
                (api().sqlite3_busy_handler)(self.db(), give_up, (&raw mut setting).cast());
                invoke(*argument);
            }
        }
    }

    /// One column of a pragma's rows. There are none if the application's authorizer refuses.
    ///
    /// It runs in the middle of another statement, so the pragma must not read any database.
    pub(super) fn pragma(&self, pragma: &str, column: c_int) -> Vec<String> {
        let sql = CString::new(format!("PRAGMA {pragma}")).unwrap_or_default();
        let Ok(statement) = self.prepare(&sql) else { return Vec::new() };
        let mut values = Vec::new();
        unsafe {
            while (api().sqlite3_step)(statement) == sys::SQLITE_ROW {
                let value = (api().sqlite3_column_text)(statement, column);
                values.extend(text(value.cast()).map(String::from));
            }
            (api().sqlite3_finalize)(statement);
        }
        values
    }

    fn prepare(&self, sql: &CStr) -> Result<*mut sys::sqlite3_stmt, c_int> {
        let (prepare, mut statement) = (api().sqlite3_prepare_v2, null_mut());
        match unsafe { prepare(self.db(), sql.as_ptr(), -1, &mut statement, &mut null()) } {
            sys::SQLITE_OK => Ok(statement),
            failed => Err(failed),
        }
    }

    fn running(&self) -> impl Iterator<Item = *mut sys::sqlite3_stmt> {
        let mut statement = null_mut();
        let all = std::iter::from_fn(move || {
            statement = unsafe { (api().sqlite3_next_stmt)(self.db(), statement) };
            (!statement.is_null()).then_some(statement)
        });
        all.fuse().filter(|statement| unsafe { (api().sqlite3_stmt_busy)(*statement) } != 0)
    }

    pub(super) fn db(&self) -> *mut sys::sqlite3 {
        *unsafe { self.db.as_ref() }.expect("SQLite names the connection before it takes a lock")
    }
}

fn writes(statement: *mut sys::sqlite3_stmt) -> bool {
    unsafe { (api().sqlite3_stmt_readonly)(statement) == 0 }
}

fn kind(statement: *mut sys::sqlite3_stmt) -> Kind {
    unsafe { text((api().sqlite3_sql)(statement)) }.map_or(Kind::Blob, |sql| statement::kind(&sql))
}
