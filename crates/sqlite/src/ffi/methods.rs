//! The methods of an open database or journal.

use std::ffi::{c_char, c_int, c_void};

use fencepost_dbfile::file::{Reporting, call, file, methods};
use libsqlite3_sys as sys;

use super::{api, effects, give, report, schema, text};
use crate::{database::Database, fault::Fault, journal::Journal, pragma, statement::Kind};

impl Reporting for Journal {
    fn fail(&mut self, fault: Fault) -> c_int {
        report("the journal's temporary file", &fault)
    }
}

impl Reporting for Database {
    fn fail(&mut self, fault: Fault) -> c_int {
        if fault.code == sys::SQLITE_SCHEMA {
            return fault.code;
        }
        self.note_told(&fault);
        self.note_failure(&fault);
        let code = if self.should_rerun(&fault) {
            // SQLite answers this code by rolling back and running the statement again.
            sys::SQLITE_SCHEMA
        } else {
            report(self.name(), &fault)
        };
        if (code == sys::SQLITE_BUSY_SNAPSHOT && self.connection.is_running(Kind::Vacuum))
            || (code == sys::SQLITE_IOERR_COMMIT_ATOMIC && self.connection.is_ending_changeset())
        {
            self.connection.lend_codes();
        }
        self.last_error = Some(fault.message);
        code
    }
}

pub static JOURNAL: sys::sqlite3_io_methods = methods::<Journal>();

pub static DATABASE: sys::sqlite3_io_methods = sys::sqlite3_io_methods {
    iVersion: 3,
    xFetch: Some(fetch),
    xUnfetch: Some(unfetch),
    xLock: Some(lock),
    xUnlock: Some(unlock),
    xFileControl: Some(control),
    ..methods::<Database>()
};

/// The volume behind a handle, if it is one.
pub unsafe fn database<'a>(handle: *mut sys::sqlite3_file) -> Option<&'a mut Database> {
    unsafe { is_database(handle).then(|| file(handle)) }
}

pub unsafe fn is_database(handle: *mut sys::sqlite3_file) -> bool {
    unsafe { handle.as_ref() }.is_some_and(|handle| std::ptr::eq(handle.pMethods, &DATABASE))
}

unsafe extern "C" fn lock(handle: *mut sys::sqlite3_file, level: c_int) -> c_int {
    let lock = match level {
        sys::SQLITE_LOCK_SHARED => return unsafe { lock_to_read(handle) },
        sys::SQLITE_LOCK_RESERVED => Database::lock_to_write,
        _ => Database::lock_to_commit,
    };
    unsafe { call(handle, |db: &mut Database| db.check_autocommit().and_then(|()| lock(db))) }
}

unsafe fn lock_to_read(handle: *mut sys::sqlite3_file) -> c_int {
    if schema::forbids_locks() {
        return sys::SQLITE_LOCKED;
    }
    unsafe { file::<Database>(handle) }.connection.restore_codes();
    unsafe { call(handle, Database::lock_to_read) }
}

unsafe extern "C" fn unlock(handle: *mut sys::sqlite3_file, level: c_int) -> c_int {
    // SQLite unlocks after a lock that has failed, too.
    if schema::forbids_locks() {
        return sys::SQLITE_OK;
    }
    let database = unsafe { file::<Database>(handle) };
    if level == sys::SQLITE_LOCK_SHARED {
        database.unlock_writing()
    } else {
        database.connection.restore_codes();
        database.unlock()
    }
    sys::SQLITE_OK
}

/// No page is mapped, so SQLite goes on to its cache and to `xRead`.
unsafe extern "C" fn fetch(
    handle: *mut sys::sqlite3_file,
    offset: i64,
    _: c_int,
    page: *mut *mut c_void,
) -> c_int {
    unsafe {
        *page = std::ptr::null_mut();
        call(handle, |db: &mut Database| db.will_use(offset as u64))
    }
}

unsafe extern "C" fn unfetch(_: *mut sys::sqlite3_file, _: i64, _: *mut c_void) -> c_int {
    sys::SQLITE_OK
}

unsafe extern "C" fn control(
    handle: *mut sys::sqlite3_file,
    operation: c_int,
    argument: *mut c_void,
) -> c_int {
    unsafe {
        match operation {
            sys::SQLITE_FCNTL_PDB => {
                let connection = &mut file::<Database>(handle).connection;
                connection.is_shared = !connection.db.is_null();
                (connection.db, connection.file) = (argument.cast(), handle);
                sys::SQLITE_OK
            }
            sys::SQLITE_FCNTL_BUSYHANDLER => {
                file::<Database>(handle).connection.busy_handler = argument.cast();
                sys::SQLITE_OK
            }
            // Unlike xSync it comes whatever `synchronous` says. Its argument names a super-journal.
            sys::SQLITE_FCNTL_SYNC => call(handle, |db: &mut Database| {
                db.sync(!argument.is_null()).map_err(|fault| db.commit_failed(fault))
            }),
            sys::SQLITE_FCNTL_COMMIT_PHASETWO => call(handle, |db: &mut Database| {
                db.finish_commit().map_err(|fault| db.commit_failed(fault))
            }),
            sys::SQLITE_FCNTL_PRAGMA => answer_pragma(handle, argument.cast()),
            sys::SQLITE_FCNTL_VFSNAME => {
                *argument.cast() = give("fencepost");
                sys::SQLITE_OK
            }
            _ => sys::SQLITE_NOTFOUND,
        }
    }
}

/// `words` has room for the answer, then the pragma's name and its value.
unsafe fn answer_pragma(handle: *mut sys::sqlite3_file, words: *mut *mut c_char) -> c_int {
    unsafe {
        let name = text(*words.add(1)).unwrap_or_default().to_lowercase();
        if name == "fencepost_error" {
            *words = give(file::<Database>(handle).last_error.as_deref().unwrap_or_default());
            return sys::SQLITE_OK;
        }
        if !pragma::OWN.contains(&name.as_str()) {
            file::<Database>(handle).connection.clone().end_leftover_lock();
        }
        let outcome = match (name.as_str(), text(*words.add(2))) {
            ("fencepost_effects", Some(sql)) => {
                let connection = file::<Database>(handle).connection.clone();
                return reply(words, connection.effects(&sql).map(Some));
            }
            // These act as they are parsed.
            ("fencepost_confirm" | "fencepost_resume", _) if effects::is_explaining() => Ok(None),
            ("fencepost_resume", _) => {
                file::<Database>(handle).resume();
                Ok(Some("ok"))
            }
            ("fencepost_confirms_blobs", _) => {
                file::<Database>(handle).allow_lone_blobs();
                Ok(Some("ok"))
            }
            ("fencepost_check_lone_write", _) => {
                file::<Database>(handle).check_lone_write().map(|()| Some("ok"))
            }
            ("fencepost_confirm", _) => confirm(file(handle)).map(|()| Some("ok")),
            ("page_count", _) => file::<Database>(handle).prepare_page_count().map(|()| None),
            ("integrity_check" | "quick_check", _) if api().checks_virtual_tables() => {
                file::<Database>(handle).connection.clone().refresh_full_text().map(|()| None)
            }
            ("index_list" | "index_info" | "index_xinfo" | "foreign_key_list", Some(_))
            | ("foreign_key_check", _)
                if !effects::is_explaining() =>
            {
                file::<Database>(handle).connection.clone().read_schemas().map(|()| None)
            }
            (_, None) => Ok(None),
            (_, Some(value)) => {
                if name == "busy_timeout" {
                    file::<Database>(handle).connection.chose_timeout = true;
                }
                if name == "writable_schema" {
                    file::<Database>(handle).expect_schema_edits();
                }
                pragma::intercept(&name, &value)
            }
        };
        reply(words, outcome)
    }
}

unsafe fn reply(words: *mut *mut c_char, outcome: Result<Option<impl AsRef<str>>, Fault>) -> c_int {
    unsafe {
        let (code, answer) = match outcome {
            Ok(None) => return sys::SQLITE_NOTFOUND,
            Ok(Some(answer)) => (sys::SQLITE_OK, give(answer.as_ref())),
            // Programs know this failure by SQLite's words for it.
            Err(fault) if fault.is_lost() => {
                (fault.code, give(&format!("database is locked: {}", fault.message)))
            }
            Err(fault) => (fault.code, give(&fault.message)),
        };
        *words = answer;
        code
    }
}

/// SQLite tells only one database of a pragma, so that one asks the others.
fn confirm(database: &mut Database) -> Result<(), Fault> {
    database.confirm_all()?;
    database.connection.other_volumes().try_for_each(Database::confirm_all)
}
