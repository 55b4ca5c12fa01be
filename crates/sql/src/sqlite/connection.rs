//! A connection to one [`Disk`], with its prepared statements.

use std::ffi::{CStr, CString, c_int};
use std::ptr::{null, null_mut};
use std::{rc::Rc, sync::Arc};

use fencepost_core::Error;
use fencepost_dbfile::catalog;
use fencepost_dbfile::file::file;
use fencepost_dbfile::words::starts_with;
use libsqlite3_sys as sys;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::guard::{self, Guard};
use super::naming::{self, Naming};
use super::observer::{self, Observer};
use super::{Statement, codes, lengths, memory, searches, text, vfs, watchdog::Watchdog};
use crate::disk::Disk;
use crate::failure::{Failure, Stop};
use crate::hrana::Value;
use crate::limits::{VALUE_BYTES_MAX, cache_bytes_max, connection_bytes_max, node_bytes_max};
use crate::words::changes_schema;
use crate::{reports, spill};

/// Nothing leaves memory before a commit, and a malformed page is noticed when it is read.
const SETUP: &CStr = c"PRAGMA journal_mode = MEMORY; PRAGMA temp_store = MEMORY;
    PRAGMA cache_spill = OFF; PRAGMA cell_size_check = ON";
/// The clock is read after this many of SQLite's instructions.
const INSTRUCTIONS_PER_LOOK: c_int = 200;
/// With this many statements kept, all are dropped.
const KEPT_MAX: usize = 256;
/// A longer text probably has its values written out, and will not come again.
const KEPT_TEXT_BYTES_MAX: usize = 4096;
/// The pages that SQLite keeps between the requests of a volume that is not busy. It is enough for
/// those that every sale uses. The node's own cache has the rest.
const RESTING_PAGES: c_int = 64;

unsafe extern "C" {
    /// Frees all but the last used `pages`. `sqlite-build` adds this to SQLite.
    fn fencepost_trim_cache(db: *mut sys::sqlite3, pages: c_int);
    /// So it does this.
    fn fencepost_set_changes(db: *mut sys::sqlite3, last: i64, total: i64);
}

pub struct Connection {
    db: *mut sys::sqlite3,
    handle: *mut sys::sqlite3_file,
    /// Not a box, since SQLite points to it too. It is never cloned.
    guard: Rc<Guard>,
    watchdog: Watchdog,
    kept: FxHashMap<String, Statement>,
    /// Whether SQLite may have forgotten that the open transaction changed the schema.
    doubts_schema: bool,
}

// SAFETY: SQLite lets a connection and its statements move between threads, and they move together.
unsafe impl Send for Connection {}

impl Connection {
    pub fn open(disk: Disk) -> Result<Self, Failure> {
        let watchdog = reports::watchdog().unwrap_or_else(Watchdog::new);
        vfs::OPENING.set(Some(disk));
        let (guard, kept, doubts_schema) = (Rc::new(Guard::new()), FxHashMap::default(), false);
        let mut this =
            Self { db: null_mut(), handle: null_mut(), guard, watchdog, kept, doubts_schema };
        let flags = sys::SQLITE_OPEN_READWRITE | sys::SQLITE_OPEN_NOMUTEX;
        unsafe {
            let code =
                sys::sqlite3_open_v2(c"volume".as_ptr(), &mut this.db, flags, vfs::NAME.as_ptr());
            vfs::OPENING.take();
            if code != sys::SQLITE_OK {
                return Err(out_of_memory());
            }
            let (db, handle) = (this.db, (&raw mut this.handle).cast());
            sys::sqlite3_file_control(db, null(), sys::SQLITE_FCNTL_FILE_POINTER, handle);
            let cache = CString::new(format!("PRAGMA cache_size = -{}", cache_bytes_max() >> 10));
            let spills = if reports::is_here() { c"PRAGMA temp_store = FILE" } else { c"" };
            for sql in [SETUP, &cache.expect("a number has no NUL"), spills] {
                this.run_own(sql).map_err(|_| out_of_memory())?;
            }
            this.configure(sys::SQLITE_DBCONFIG_DEFENSIVE, 1);
            this.limit_values(VALUE_BYTES_MAX);
            sys::sqlite3_limit(db, sys::SQLITE_LIMIT_SQL_LENGTH, VALUE_BYTES_MAX as c_int);
            let guard = Rc::as_ptr(&this.guard).cast_mut().cast();
            sys::sqlite3_set_authorizer(db, Some(guard::authorize), guard);
            sys::sqlite3_progress_handler(db, INSTRUCTIONS_PER_LOOK, Some(guard::is_late), guard);
            let naming = naming::install(db, &this.guard.naming);
            if searches::install(db).chain([naming]).any(|code| code != sys::SQLITE_OK) {
                return Err(out_of_memory());
            }
        }
        Ok(this)
    }

    pub fn disk(&mut self) -> &mut Disk {
        // SQLite borrows it only during calls that also need `self`.
        unsafe { file(self.handle) }
    }

    /// Interrupts whatever is running then.
    pub fn set_deadline(&mut self, deadline: Instant) {
        self.disk().deadline = deadline;
        memory::set_deadline(deadline);
        unsafe { self.watchdog.watch(self.db, deadline) };
    }

    pub fn is_autocommit(&self) -> bool {
        unsafe { sys::sqlite3_get_autocommit(self.db) != 0 }
    }

    /// Whether an open transaction has read or written, and so depends on the disk's state.
    pub fn is_locked(&self) -> bool {
        self.transaction_state() != sys::SQLITE_TXN_NONE
    }

    pub fn is_writing(&self) -> bool {
        self.transaction_state() == sys::SQLITE_TXN_WRITE
    }

    /// A transaction that has an id will write at least that.
    fn transaction_state(&self) -> c_int {
        if self.guard.naming.id.borrow().is_some() {
            return sys::SQLITE_TXN_WRITE;
        }
        unsafe { sys::sqlite3_txn_state(self.db, c"main".as_ptr()) }
    }

    /// Replaces the observer of its statements. Without one, SQLite runs as usual.
    pub fn observe(&mut self, observer: Option<Arc<dyn Observer>>) {
        self.guard.naming.hooks.replace(unsafe { observer::install(self.db, observer) });
    }

    pub fn naming(&self) -> &Naming {
        &self.guard.naming
    }

    /// The rows that the last INSERT, UPDATE or DELETE changed, and those that all have.
    pub fn changes(&self) -> (u64, u64) {
        unsafe {
            (sys::sqlite3_changes64(self.db) as u64, sys::sqlite3_total_changes64(self.db) as u64)
        }
    }

    pub fn set_changes(&mut self, (last, total): (u64, u64)) {
        unsafe { fencepost_set_changes(self.db, last as i64, total as i64) }
    }

    /// Roughly how many it has run.
    pub fn instructions(&self) -> u64 {
        self.guard.looks.get() * INSTRUCTIONS_PER_LOOK as u64
    }

    pub fn last_insert_rowid(&self) -> i64 {
        unsafe { sys::sqlite3_last_insert_rowid(self.db) }
    }

    pub fn set_last_insert_rowid(&mut self, rowid: i64) {
        unsafe { sys::sqlite3_set_last_insert_rowid(self.db, rowid) }
    }

    /// Sets whether foreign keys are enforced, if told, and says whether they are.
    pub fn foreign_keys(&mut self, enforce: Option<bool>) -> bool {
        self.configure(sys::SQLITE_DBCONFIG_ENABLE_FKEY, enforce.map_or(-1, Into::into))
    }

    fn configure(&mut self, option: c_int, value: c_int) -> bool {
        let mut now: c_int = 0;
        unsafe { sys::sqlite3_db_config(self.db, option, value, &raw mut now) };
        now != 0
    }

    /// Undoes the one setting that a client can leave behind, `defer_foreign_keys`, and says whether
    /// it was on. No transaction may be open.
    pub fn tidy(&mut self) -> Result<bool, Failure> {
        if !self.guard.saw_pragma.get() {
            return Ok(false);
        }
        let was_on = self.defers_keys().map_err(Stop::into_failure)?;
        self.guard.saw_pragma.set(false);
        self.run_own(c"PRAGMA defer_foreign_keys = OFF").map(|()| was_on)
    }

    fn defers_keys(&mut self) -> Result<bool, Stop> {
        let Some(mut query) = self.compile("PRAGMA defer_foreign_keys")?.0 else {
            return Ok(false);
        };
        Ok(self.step(&mut query)? && matches!(query.value(0)?, Value::Integer { value: 1 }))
    }

    /// Outside a transaction, each read ends a deferral that waits for the next. That must not hold
    /// for the reads that only this connection needs, as of a schema that it has not parsed yet.
    fn keeping_deferral<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> Result<T, Failure> {
        let is_on = |this: &mut Self| this.defers_keys().map_err(Stop::into_failure);
        let was_on = self.guard.saw_pragma.get() && self.is_autocommit() && is_on(self)?;
        let result = work(self);
        if was_on && !is_on(self)? {
            self.defer_keys()?;
        }
        Ok(result)
    }

    /// Turns `defer_foreign_keys` on, until the next transaction ends.
    pub fn defer_keys(&mut self) -> Result<(), Failure> {
        self.guard.saw_pragma.set(true);
        self.run_own(c"PRAGMA defer_foreign_keys = ON")
    }

    /// Frees what only makes later statements quicker.
    pub fn drop_caches(&mut self) {
        self.kept.clear();
        self.drop_pages();
    }

    /// Makes it small enough to keep until its volume's next request.
    pub fn rest(&mut self) {
        if !self.disk().is_busy {
            unsafe { fencepost_trim_cache(self.db, RESTING_PAGES) };
        }
    }

    /// Outside a transaction, SQLite must then ask the disk for every page.
    pub fn drop_pages(&mut self) {
        unsafe { sys::sqlite3_db_release_memory(self.db) };
    }

    /// Whether the open transaction may have run a pragma.
    pub fn saw_pragma(&self) -> bool {
        self.guard.saw_pragma.get()
    }

    pub fn begin(&mut self) -> Result<(), Failure> {
        self.run_own(c"BEGIN")
    }

    pub fn roll_back(&mut self) -> Result<(), Failure> {
        self.run_own(c"ROLLBACK")?;
        self.mend_schema(true)
    }

    /// SQLite keeps what it has parsed of a change of the schema that fails inside a transaction. Or
    /// it parses all again, and then keeps the transaction's earlier changes through a rollback.
    fn mend_schema(&mut self, has_undone: bool) -> Result<(), Failure> {
        let is_due = self.doubts_schema && (has_undone || self.is_autocommit());
        if is_due { self.forget_schema() } else { Ok(()) }
    }

    fn forget_schema(&mut self) -> Result<(), Failure> {
        self.kept.clear();
        self.doubts_schema = self.is_writing();
        self.run_own(c"PRAGMA writable_schema = RESET")
    }

    /// Has SQLite read the header now, and parse the schema again whatever its cookie says.
    ///
    /// A transaction takes the database for empty if it was so at the connection's last look. If
    /// that is out of date, `ROLLBACK TO` its outermost savepoint empties the database.
    pub fn look_afresh(&mut self) -> Result<(), Failure> {
        self.forget_schema()?;
        // A damaged header is for the client's own statement to report.
        if !self.keeping_deferral(|this| this.try_own(c"PRAGMA schema_version"))?? {
            self.disk().distrust_schema();
        }
        Ok(())
    }

    /// SQLite keeps its read lock when it rolls back a write to an R-tree, until the next read ends.
    pub fn end_leftover_lock(&mut self) -> Result<(), Failure> {
        if self.is_autocommit() && self.transaction_state() == sys::SQLITE_TXN_READ {
            self.run_own(c"PRAGMA schema_version")?;
        }
        Ok(())
    }

    /// Ties an open transaction to its state. SQLite takes no lock to say "no such table", though that
    /// tells of the state too.
    pub fn count_as_read(&mut self) -> Result<(), Failure> {
        if !self.is_autocommit() && !self.is_locked() {
            self.try_own(c"PRAGMA schema_version")?;
        }
        Ok(())
    }

    /// Runs a statement that writes to `sqlite_schema`, which no client's may.
    pub(super) fn edit_schema(&mut self, edit: &str) -> Result<(), Failure> {
        let script = CString::new(format!("PRAGMA writable_schema = ON; {edit}"));
        let script = script.map_err(|_| Error::Invalid("the schema has a NUL character".into()))?;
        self.configure(sys::SQLITE_DBCONFIG_DEFENSIVE, 0);
        let edited = self.run_own(&script);
        self.configure(sys::SQLITE_DBCONFIG_DEFENSIVE, 1);
        edited.and_then(|()| self.look_afresh())
    }

    /// Has each FTS5 table drop what it has kept of an earlier state. It does that for a query, but
    /// not for an integrity check.
    pub fn refresh_full_text(&mut self) -> Result<(), Stop> {
        let list = r#"SELECT format('SELECT 1 FROM main."%w" WHERE rowid = 0', name)
            FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0 AND sql LIKE '%fts5%'"#;
        let Some(mut list) = self.prepare(list)?.0 else { return Ok(()) };
        while self.step(&mut list)? {
            if let Ok(Value::Text { value }) = list.value(0)
                && let Ok(query) = CString::new(value.as_bytes())
            {
                // What is wrong with the table is for the check to report.
                self.try_own(&query)?;
            }
        }
        Ok(())
    }

    fn run_own(&mut self, sql: &CStr) -> Result<(), Failure> {
        self.exec(sql).map_err(Stop::into_failure)
    }

    /// Says whether it succeeded, unless the request must end.
    fn try_own(&mut self, sql: &CStr) -> Result<bool, Failure> {
        match self.exec(sql) {
            Err(Stop::Request(failure)) => Err(failure),
            outcome => Ok(outcome.is_ok()),
        }
    }

    fn exec(&mut self, sql: &CStr) -> Result<(), Stop> {
        self.guard.is_off.set(true);
        let code =
            unsafe { sys::sqlite3_exec(self.db, sql.as_ptr(), None, null_mut(), null_mut()) };
        self.guard.is_off.set(false);
        self.check(code)
    }

    /// The first statement of the text, unless there is none, and the text after it. SQLite first
    /// copies all of a text that does not end with a NUL.
    pub fn prepare<'a>(&mut self, sql: &'a str) -> Result<(Option<Statement>, &'a str), Stop> {
        self.keeping_deferral(|this| this.compile(sql))?
    }

    fn compile<'a>(&mut self, sql: &'a str) -> Result<(Option<Statement>, &'a str), Stop> {
        let (mut raw, mut tail, start) = (null_mut(), null(), sql.as_ptr().cast());
        let saw_pragma = self.guard.saw_pragma.take();
        self.guard.drops.take();
        self.guard.traits.take();
        let code = unsafe {
            sys::sqlite3_prepare_v2(self.db, start, sql.len() as c_int, &mut raw, &mut tail)
        };
        let is_pragma = self.guard.saw_pragma.get();
        self.guard.saw_pragma.set(saw_pragma || is_pragma);
        // With IF EXISTS or its opposite, their traits depend on the schema.
        let is_of_schema = starts_with(sql, &["CREATE"]) || starts_with(sql, &["DROP"]);
        let is_reusable = !is_pragma && !is_of_schema;
        let cascades_from = self.guard.drops.take();
        let (traits, begins_read_only) = (self.guard.traits.take(), false);
        let mut statement = (!raw.is_null()).then(|| Statement {
            raw,
            is_reusable,
            cascades_from,
            traits,
            begins_read_only,
            value_bytes_max: VALUE_BYTES_MAX,
            shape: Default::default(),
        });
        self.check(code)?;
        if let Some(statement) = &mut statement {
            self.check(unsafe { lengths::fit(statement) })?;
        }
        Ok((statement, sql.get(tail.addr().wrapping_sub(start.addr())..).unwrap_or_default()))
    }

    /// The statement that was [kept](Self::keep) for this text, and the text to keep it under again.
    pub fn take_kept(&mut self, sql: &str) -> Option<(String, Statement)> {
        self.kept.remove_entry(sql)
    }

    pub fn keep(&mut self, sql: String, statement: Statement) {
        if self.kept.len() >= KEPT_MAX {
            self.kept.clear();
        }
        // SQLite does not compile an EXPLAIN again after a change, so it would read freed tables.
        if statement.is_reusable && !statement.is_explain() && sql.len() <= KEPT_TEXT_BYTES_MAX {
            unsafe { sys::sqlite3_clear_bindings(statement.raw) };
            self.kept.insert(sql, statement);
        }
    }

    pub fn bind(&mut self, to: &mut Statement, index: usize, value: &Value) -> Result<(), Stop> {
        self.check(to.bind(index, value))
    }

    /// Says whether there is a row. If not, the statement is ready to run again.
    pub fn step(&mut self, statement: &mut Statement) -> Result<bool, Stop> {
        if statement.traits.sets && !statement.is_explain() {
            let sql = unsafe { CStr::from_ptr(sys::sqlite3_sql(statement.raw)) };
            return self.exec(sql).map(|()| false);
        }
        self.check_stored_values(statement)?;
        self.guard.is_stepping.set(true);
        self.disk().is_dropping = statement.traits.drops;
        vfs::COMMITTED_AT.set(self.disk().shown().time);
        vfs::HAS_READ_CLOCK.set(false);
        self.limit_values(statement.value_bytes_max);
        let code = unsafe { sys::sqlite3_step(statement.raw) };
        self.limit_values(VALUE_BYTES_MAX);
        self.guard.is_stepping.set(false);
        // The first step compiles it again if the schema has changed.
        statement.cascades_from = self.guard.drops.take().or(statement.cascades_from.take());
        if code == sys::SQLITE_ROW {
            self.check(sys::SQLITE_OK)?;
            // Its client may write that time, which must not be saved after another's later one.
            if vfs::HAS_READ_CLOCK.get() {
                self.count_as_read()?;
            }
            return Ok(true);
        }
        let ended = self.check(if code == sys::SQLITE_DONE { sys::SQLITE_OK } else { code });
        let ended = ended.map_err(|stop| lengths::explain(stop, statement));
        unsafe { sys::sqlite3_reset(statement.raw) };
        if self.is_autocommit() {
            self.guard.naming.drop_savepoints();
        } else if let Some(change) = &statement.traits.savepoint
            && ended.is_ok()
            && !statement.is_explain()
        {
            change.apply(&self.guard.naming);
        }
        match ended {
            Err(Stop::Request(_)) => {}
            Err(_) if changes_schema(&statement.sql()) => self.forget_schema()?,
            _ if self.doubts_schema => {
                self.mend_schema(ended.is_ok() && starts_with(&statement.sql(), &["ROLLBACK"]))?;
            }
            _ => {}
        }
        ended.map(|()| false)
    }

    /// Refuses an index on values of another SQLite, which a node's next update would change behind it.
    fn check_stored_values(&mut self, statement: &Statement) -> Result<(), Stop> {
        let Some(name) = &statement.traits.indexed else { return Ok(()) };
        if statement.is_explain() || !self.disk().catalog.has_unlisted_stored() {
            return Ok(());
        }
        // This transaction may have renamed the table, or copied the rows into a new one.
        let Some(Value::Text { value: table }) =
            self.first_value(&catalog::query_of_table(name))?
        else {
            return Ok(());
        };
        let sql = unsafe { text(sys::sqlite3_sql(statement.raw)) }.unwrap_or_default();
        let Some(rewrite) = catalog::rewrite_for(name, &table, &sql) else { return Ok(()) };
        if self.first_value(&rewrite.query)?.is_none() {
            return Ok(());
        }
        let message = format!(
            "another SQLite has given a STORED column other values than a node does, so this index \
             would miss rows; first run: {}",
            rewrite.update
        );
        Err(Stop::statement("SQLITE_ERROR", message))
    }

    pub(super) fn first_value(&mut self, query: &str) -> Result<Option<Value>, Stop> {
        let Some(mut query) = self.prepare(query)?.0 else { return Ok(None) };
        Ok(self.step(&mut query)?.then(|| query.value(0).ok()).flatten())
    }

    fn limit_values(&mut self, bytes: usize) {
        unsafe { sys::sqlite3_limit(self.db, sys::SQLITE_LIMIT_LENGTH, bytes as c_int) };
    }

    fn check(&mut self, code: c_int) -> Result<(), Stop> {
        // Some statements, such as `integrity_check`, go on after a read has failed.
        if let Some(failure) = self.disk().failure.take() {
            return Err(failure.into());
        }
        let refusal = self.guard.refusal.take();
        if code == sys::SQLITE_OK {
            return Ok(());
        }
        if let Some(failure) = spill::take_failure() {
            return Err(failure.into());
        }
        let message = unsafe { text(sys::sqlite3_errmsg(self.db)) }.unwrap_or_default();
        let damaged = "the database is malformed; `fencepost restore` brings back an earlier state";
        let name = codes::name(unsafe { sys::sqlite3_extended_errcode(self.db) });
        let (code, message) = match (code & 0xff, refusal) {
            _ if memory::is_late() => return Err(Failure::too_slow().into()),
            (sys::SQLITE_NOMEM, _) => return Err(out_of_memory().into()),
            (_, Some(refusal)) => ("SQLITE_AUTH", refusal.into()),
            (sys::SQLITE_CORRUPT, _) if fencepost_dbfile::is_other_dialect(&message) => (
                name,
                format!("{message}: its program speaks another dialect than a node's SQLite"),
            ),
            (sys::SQLITE_CORRUPT | sys::SQLITE_NOTADB, _) => {
                (name, format!("{message}: {damaged}"))
            }
            (sys::SQLITE_TOOBIG, _) => {
                let mib = VALUE_BYTES_MAX >> 20;
                (name, format!("{message}: a statement, value or row is at most {mib} MiB"))
            }
            _ => (name, message.into()),
        };
        Err(Stop::statement(code, message))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.kept.clear();
        self.watchdog.stop();
        unsafe {
            // Closing rolls back, which must not wait for the node: this may be any thread.
            if !self.handle.is_null() {
                self.disk().close();
            }
            sys::sqlite3_close(self.db);
        }
    }
}

/// Tells a full node from a greedy request, whose memory may have been freed already.
pub fn out_of_memory() -> Failure {
    if memory::node_bytes() + connection_bytes_max() > node_bytes_max() {
        return Failure::node_full();
    }
    let mib = connection_bytes_max() >> 20;
    let what = format!("the SQL needs more than {mib} MiB of memory, or is nested too deeply");
    Failure { code: "SQLITE_NOMEM".into(), ..Failure::too_large(what) }
}
