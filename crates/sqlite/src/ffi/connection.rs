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
#[derive(Clone, Default)]
pub struct Connection {
    pub(super) db: *const *mut sys::sqlite3,
    pub(super) file: *mut sys::sqlite3_file,
    pub(super) busy_handler: *const BusyHandler,
    /// Whether a second connection has opened the file, through SQLite's shared cache.
    pub is_shared: bool,
    /// Whether the application has run `PRAGMA busy_timeout = ...`.
    pub(super) chose_timeout: bool,
    /// Whether extended result codes are on only for one failure.
    has_lent_codes: bool,
}

/// How far a statement had been stepped.
#[derive(Clone, Copy, PartialEq)]
pub struct Progress(*mut sys::sqlite3_stmt, c_int);

impl Connection {
    /// One with no volume of its own, to look at its databases.
    pub(super) fn of(db: &*mut sys::sqlite3) -> Self {
        Self { db, ..Self::default() }
    }

    pub fn id(&self) -> usize {
        self.db().addr()
    }

    /// Whether SQLite has named the connection, which it does just after it opens the file.
    pub fn is_known(&self) -> bool {
        !self.db.is_null()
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

    /// Whether the text of a running statement passes the test. Not of one that waits at a row.
    pub fn runs(&self, test: impl Fn(&str) -> bool) -> bool {
        let working = self.running().filter(|it| unsafe { (api().sqlite3_data_count)(*it) } == 0);
        working.flat_map(|it| unsafe { text((api().sqlite3_sql)(it)) }).any(|sql| test(&sql))
    }

    pub fn is_idle(&self) -> bool {
        self.running().next().is_none()
    }

    /// Whether blobs are all that runs beside the statement that is ending.
    pub fn keeps_lock_only_for_blobs(&self) -> bool {
        self.has_open_blob() && self.running().filter(|it| kind(*it) != Kind::Blob).count() == 1
    }

    /// One that is just being opened does not count.
    pub fn has_open_blob(&self) -> bool {
        let is_blob = |statement| unsafe { (api().sqlite3_sql)(statement) }.is_null();
        self.running().any(|statement| is_blob(statement) && progress(statement).1 > 0)
    }

    pub fn is_writing_blob(&self) -> bool {
        self.running().any(|statement| writes(statement) && kind(statement) == Kind::Blob)
    }

    /// Whether an integrity check is running, in a SQLite that extends it to virtual tables.
    pub fn checks_virtual_tables(&self) -> bool {
        api().checks_virtual_tables() && self.is_running(Kind::Check)
    }

    /// SQLite keeps no text of a statement that is prepared meanwhile.
    pub fn is_loading_schema(&self) -> bool {
        self.prepare(c"PRAGMA temp_store").is_ok_and(|statement| unsafe {
            let has_text = !(api().sqlite3_sql)(statement).is_null();
            (api().sqlite3_finalize)(statement);
            !has_text
        })
    }

    /// A running statement that writes and has result columns.
    pub fn returning_write(&self) -> Option<Progress> {
        self.running().find(|statement| writes(*statement) && has_columns(*statement)).map(progress)
    }

    /// Whether such a statement has yet to give its first row. `ALTER TABLE` can have columns too.
    pub fn runs_returning(&self) -> bool {
        self.running().any(|it| {
            let is_at_row = unsafe { (api().sqlite3_data_count)(it) } > 0;
            writes(it) && has_columns(it) && !is_at_row && changes_rows(it)
        })
    }

    /// Whether the statement is still there, and no step of it has ended since.
    pub fn is_at(&self, before: Progress) -> bool {
        self.statements().any(|statement| progress(statement) == before)
    }

    /// Whether the transaction is one statement that SQLite can run again, and that returns no rows,
    /// so that the application cannot have seen any of it.
    pub fn can_rerun(&self) -> bool {
        let mut running = self.running();
        let (Some(statement), None) = (running.next(), running.next()) else { return false };
        !self.is_in_transaction()
            && writes(statement)
            && !matches!(kind(statement), Kind::Blob | Kind::Vacuum)
            && !has_columns(statement)
    }

    /// Whether a running statement, or a temporary trigger or view, may call `changes()`.
    pub fn may_call_changes(&self, has_write_lock: bool) -> bool {
        let sql = |statement| unsafe { text((api().sqlite3_sql)(statement)) };
        // Otherwise the query might load the volume's schema, in the middle of a call to it.
        let has_schema = has_write_lock && !self.is_running(Kind::Pragma);
        let query = "SELECT group_concat(sql) FROM temp.sqlite_master";
        let temporary = if has_schema && !self.is_alone() { self.column(query) } else { Ok(None) };
        let Ok(temporary) = temporary else { return true };
        let mut texts = self.running().filter_map(sql).chain(temporary.map(Into::into));
        texts.any(|sql| statement::may_call_changes(sql.bytes()))
    }

    pub fn is_ending_changeset(&self) -> bool {
        self.runs(|sql| sql == statement::END_CHANGESET)
    }

    /// VACUUM and changesets run statements of their own, and pass on their errors only as far as
    /// `sqlite3_step` shows them. So a failing one needs extended codes, until [`Self::restore_codes`].
    pub fn lend_codes(&mut self) {
        // No call tells whether they are on, but this error has an extended code.
        match self.prepare(c"SELECT '' = '' COLLATE \"no such collation\"") {
            Ok(statement) => _ = unsafe { (api().sqlite3_finalize)(statement) },
            Err(sys::SQLITE_ERROR) => {
                unsafe { (api().sqlite3_extended_result_codes)(self.db(), 1) };
                self.has_lent_codes = true;
            }
            Err(_) => {}
        }
    }

    /// A VACUUM that fails releases its lock before it returns to the application. A changeset needs
    /// them until later, and so gives them back at the next lock.
    pub fn restore_codes(&mut self) {
        if self.has_lent_codes && !self.is_ending_changeset() {
            self.has_lent_codes = false;
            unsafe { (api().sqlite3_extended_result_codes)(self.db(), 0) };
        }
    }

    pub fn last_rowid(&self) -> i64 {
        unsafe { (api().sqlite3_last_insert_rowid)(self.db()) }
    }

    pub fn set_last_rowid(&self, rowid: i64) {
        unsafe { (api().sqlite3_set_last_insert_rowid)(self.db(), rowid) }
    }

    /// Has SQLite prepare each statement again before it next runs, as any change of a flag does.
    /// One that is reading a database would fail.
    pub fn expire_statements(&self) {
        let (configure, flag) = (api().sqlite3_db_config, sys::SQLITE_DBCONFIG_ENABLE_QPSG);
        let mut setting: c_int = 0;
        unsafe {
            configure(self.db(), flag, -1, &raw mut setting);
            configure(self.db(), flag, 1 - setting, null_mut::<c_int>());
            configure(self.db(), flag, setting, null_mut::<c_int>());
        }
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

    /// Fails every statement until all have ended, if any outlasts the one that is ending.
    pub fn stop_other_statements(&self) {
        if self.running().nth(1).is_some() {
            unsafe { (api().sqlite3_interrupt)(self.db()) }
        }
    }

    /// The busy timeout, if the application has set one.
    pub fn busy_timeout(&self) -> Option<Duration> {
        /// The drivers of Python, Rust, Go and Node set this unasked.
        const DRIVERS_DEFAULT_MS: c_int = 5000;
        let ms = self.busy_timeout_ms();
        let is_set = ms > 0 && (ms != DRIVERS_DEFAULT_MS || self.chose_timeout);
        is_set.then(|| Duration::from_millis(ms as u64))
    }

    /// Keeps SQLite from waiting out the busy timeout when it is told `SQLITE_BUSY`.
    ///
    /// SQLite calls no busy handler for the rest of a step once one has given up.
    pub fn spend_busy_timeout(&self) {
        if let Some(BusyHandler(invoke, argument)) = unsafe { self.busy_handler.as_ref() }
            && self.busy_timeout_ms() > 0
        {
            self.answer_busy_once(false);
            unsafe { invoke(*argument) };
        }
    }

    /// If it is a backup that asks for the write lock, makes SQLite start again after a busy code.
    pub fn start_backup_again(&self) -> bool {
        let is_backup = self.is_idle();
        if is_backup {
            self.answer_busy_once(true);
        }
        is_backup
    }

    /// Installs a busy handler that puts the application's timeout back as it answers.
    fn answer_busy_once(&self, again: bool) {
        type Setting = (*mut sys::sqlite3, c_int, bool);
        unsafe extern "C" fn answer(setting: *mut c_void, _: c_int) -> c_int {
            unsafe {
                let (db, ms, again) = *Box::from_raw(setting.cast::<Setting>());
                (api().sqlite3_busy_timeout)(db, ms);
                again.into()
            }
        }
        let setting: Box<Setting> = Box::new((self.db(), self.busy_timeout_ms(), again));
        unsafe { (api().sqlite3_busy_handler)(self.db(), answer, Box::into_raw(setting).cast()) };
    }

    pub fn busy_timeout_ms(&self) -> c_int {
        self.column("PRAGMA busy_timeout")
            .ok()
            .flatten()
            .and_then(|ms| ms.parse().ok())
            .unwrap_or(0)
    }

    /// The first column of a statement's last row. The application's authorizer may refuse the
    /// statement, or make it give no row.
    ///
    /// It runs in the middle of another statement, so it must not read a volume that is borrowed.
    pub(super) fn column(&self, sql: &str) -> Result<Option<String>, c_int> {
        let (statement, mut value) = (self.prepare(&CString::new(sql).unwrap_or_default())?, None);
        unsafe {
            while (api().sqlite3_step)(statement) == sys::SQLITE_ROW {
                value = text((api().sqlite3_column_text)(statement, 0).cast()).map(String::from);
            }
            match (api().sqlite3_finalize)(statement) {
                sys::SQLITE_OK => Ok(value),
                failed => Err(failed),
            }
        }
    }

    pub(super) fn prepare(&self, sql: &CStr) -> Result<*mut sys::sqlite3_stmt, c_int> {
        let (prepare, mut statement) = (api().sqlite3_prepare_v2, null_mut());
        match unsafe { prepare(self.db(), sql.as_ptr(), -1, &mut statement, &mut null()) } {
            sys::SQLITE_OK => Ok(statement),
            failed => Err(failed),
        }
    }

    fn running(&self) -> impl Iterator<Item = *mut sys::sqlite3_stmt> {
        self.statements().filter(|statement| unsafe { (api().sqlite3_stmt_busy)(*statement) } != 0)
    }

    fn statements(&self) -> impl Iterator<Item = *mut sys::sqlite3_stmt> {
        let mut statement = null_mut();
        let all = std::iter::from_fn(move || {
            statement = unsafe { (api().sqlite3_next_stmt)(self.db(), statement) };
            (!statement.is_null()).then_some(statement)
        });
        all.fuse()
    }

    pub(super) fn db(&self) -> *mut sys::sqlite3 {
        *unsafe { self.db.as_ref() }.expect("SQLite names the connection before it takes a lock")
    }
}

fn writes(statement: *mut sys::sqlite3_stmt) -> bool {
    unsafe { (api().sqlite3_stmt_readonly)(statement) == 0 }
}

fn has_columns(statement: *mut sys::sqlite3_stmt) -> bool {
    unsafe { (api().sqlite3_column_count)(statement) > 0 }
}

/// SQLite adds to the count as a step returns, and not at a reset.
fn progress(statement: *mut sys::sqlite3_stmt) -> Progress {
    let steps =
        unsafe { (api().sqlite3_stmt_status)(statement, sys::SQLITE_STMTSTATUS_VM_STEP, 0) };
    Progress(statement, steps)
}

fn changes_rows(statement: *mut sys::sqlite3_stmt) -> bool {
    let sql = unsafe { text((api().sqlite3_sql)(statement)) };
    sql.is_some_and(|sql| fencepost_dbfile::words::changes_rows(&sql))
}

fn kind(statement: *mut sys::sqlite3_stmt) -> Kind {
    unsafe { text((api().sqlite3_sql)(statement)) }.map_or(Kind::Blob, |sql| statement::kind(&sql))
}
