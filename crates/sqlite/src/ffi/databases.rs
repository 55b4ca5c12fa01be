//! The volume's place among its connection's databases.
//!
//! SQLite tells only the main database's VFS of a pragma that names no database, yet applies some
//! to all. And it tells no VFS that a transaction spans several files, unless all of them use a
//! super-journal. So the volume asks.

use std::{
    ffi::{CStr, CString, c_char, c_int, c_void},
    ptr::{null, null_mut},
};

use libsqlite3_sys as sys;

use super::{Connection, api, methods};
use crate::{
    database::Database,
    fault::{Fault, Result},
};

/// How `struct sqlite3` starts in 3.34 to 3.38, which have no call for the databases' names.
#[repr(C)]
struct OldConnection {
    before: [*const c_void; 4],
    databases: *const OldDatabase,
    count: c_int,
}

/// `struct Db` in those releases.
#[repr(C)]
struct OldDatabase {
    name: *const c_char,
    tree: *const c_void,
    flags: [u8; 2],
    schema: *const c_void,
}

impl Connection {
    /// If so, the extension hears of every pragma that names no database.
    pub fn main_is_a_volume(&self) -> bool {
        unsafe { methods::is_database(self.pointer(c"main", sys::SQLITE_FCNTL_FILE_POINTER)) }
    }

    /// Whether SQLite is writing without a journal, in memory or in a file.
    pub fn lacks_journal(&self) -> bool {
        let journal =
            self.name().map(|name| self.pointer(&name, sys::SQLITE_FCNTL_JOURNAL_POINTER));
        journal.is_some_and(|journal| unsafe { (*journal).pMethods.is_null() })
    }

    /// Whether the transaction has a write lock on another file. Temporary databases and those in
    /// memory do not count, as they can roll back until the volume's commit is saved.
    pub fn writes_another_file(&self) -> bool {
        self.names().iter().any(|name| {
            self.state(name) == sys::SQLITE_TXN_WRITE && self.is_file(name) && !self.is_volume(name)
        })
    }

    /// Whether a writable file comes before the volume, and so would commit first.
    pub fn follows_a_file(&self) -> bool {
        self.names().iter().take_while(|name| !self.is_volume(name)).any(|name| {
            self.is_file(name)
                && unsafe { (api().sqlite3_db_readonly)(self.db(), name.as_ptr()) } == 0
        })
    }

    /// Makes SQLite keep the volume's changed pages in its own cache until COMMIT.
    pub fn forbid_spilling(&self) {
        self.set(&format!("cache_spill = {}", i32::MAX));
    }

    /// Makes SQLite offer to map each page before it uses it, even one that it has cached.
    pub fn announce_pages(&self) {
        self.set("mmap_size = 1");
    }

    /// Whether no other database is open, not even the temporary one.
    pub fn is_alone(&self) -> bool {
        self.other_files().is_empty()
    }

    /// SQLite calls one file at a time, so none of these is borrowed. They last for this call.
    pub fn other_volumes(&self) -> impl Iterator<Item = &mut Database> {
        self.other_files().into_iter().filter_map(|(_, file)| unsafe { methods::database(file) })
    }

    /// Writes out the changed pages of temporary databases that have outgrown their caches. SQLite
    /// would do that after the volume's commit, and report a full disk as if nothing were saved.
    ///
    /// The volume itself must have no changed page left in SQLite's cache.
    pub fn flush_temporary_files(&self) -> Result<()> {
        let has_spilled = |(name, file): &(CString, *mut sys::sqlite3_file)| {
            self.state(name) == sys::SQLITE_TXN_WRITE
                && !self.is_file(name)
                && unsafe { !(**file).pMethods.is_null() }
        };
        if !self.other_files().iter().any(has_spilled) {
            return Ok(());
        }
        match unsafe { (api().sqlite3_db_cacheflush)(self.db()) } {
            sys::SQLITE_OK => Ok(()),
            code => {
                Err(Fault::new(code, "a temporary file could not be written; nothing was saved"))
            }
        }
    }

    /// Has SQLite take the volume's write lock, by the one statement that needs no table and keeps
    /// running queries alive. With `auto_vacuum=INCREMENTAL` it may also drop one free page.
    ///
    /// It calls the volume, so no volume may be borrowed.
    pub fn take_write_lock(&self) -> Result<()> {
        let name = self.name().unwrap_or_default().to_string_lossy().replace('"', "\"\"");
        self.try_column(&format!("PRAGMA \"{name}\".incremental_vacuum(1)")).map(drop)
    }

    /// Has each FTS5 table of the databases that are locked drop what it has kept of an earlier
    /// state. A query does that, and an integrity check does not. No volume may be borrowed.
    pub fn refresh_full_text(&self) -> Result<()> {
        for name in self.names().iter().filter(|name| self.state(name) > sys::SQLITE_TXN_NONE) {
            let name = name.to_string_lossy().replace('"', "\"\"");
            for row in 0.. {
                let table = self.try_column(&format!(
                    "SELECT printf('%w', name) FROM \"{name}\".sqlite_master WHERE type = 'table' \
                     AND rootpage = 0 AND sql LIKE '%fts5%' LIMIT 1 OFFSET {row}"
                ))?;
                let Some(table) = table else { break };
                self.try_column(&format!("SELECT 1 FROM \"{name}\".\"{table}\" WHERE rowid = 0"))?;
            }
        }
        Ok(())
    }

    /// `None` also if the statement is refused or meets damage. Other errors may have ended the
    /// transaction, so the application must hear of them.
    pub(super) fn try_column(&self, sql: &str) -> Result<Option<String>> {
        const HARMLESS: [c_int; 4] =
            [sys::SQLITE_ERROR, sys::SQLITE_AUTH, sys::SQLITE_READONLY, sys::SQLITE_CORRUPT];
        self.column(sql).or_else(|code| match HARMLESS.contains(&(code & 0xff)) {
            true => Ok(None),
            // Programs know this failure by SQLite's words for it.
            false if code & 0xff == sys::SQLITE_BUSY => Err(Fault::new(
                unsafe { (api().sqlite3_extended_errcode)(self.db()) },
                "database is locked",
            )),
            false => Err(Fault::new(code, "the database could not be read; roll back")),
        })
    }

    pub(super) fn state(&self, name: &CStr) -> c_int {
        unsafe { (api().sqlite3_txn_state)(self.db(), name.as_ptr()) }
    }

    fn other_files(&self) -> Vec<(CString, *mut sys::sqlite3_file)> {
        let with_file = |name: CString| {
            let file = self.pointer(&name, sys::SQLITE_FCNTL_FILE_POINTER);
            (!file.is_null() && file != self.file).then_some((name, file))
        };
        self.names().into_iter().filter_map(with_file).collect()
    }

    fn set(&self, setting: &str) {
        if let Some(name) = self.name() {
            let name = name.to_string_lossy().replace('"', "\"\"");
            _ = self.column(&format!("PRAGMA \"{name}\".{setting}"));
        }
    }

    /// In the order in which they commit.
    pub(super) fn names(&self) -> Vec<CString> {
        let names = (0..).map(|index| unsafe {
            let old = self.db().cast::<OldConnection>();
            match api().sqlite3_db_name {
                Some(db_name) => db_name(self.db(), index),
                None if index < (*old).count => (*(*old).databases.add(index as usize)).name,
                None => null(),
            }
        });
        let names = names.take_while(|name| !name.is_null());
        names.map(|name| unsafe { CStr::from_ptr(name) }.into()).collect()
    }

    pub(super) fn name(&self) -> Option<CString> {
        self.names().into_iter().find(|name| self.is_volume(name))
    }

    pub fn is_main(&self) -> bool {
        self.is_volume(c"main")
    }

    fn is_volume(&self, name: &CStr) -> bool {
        self.pointer(name, sys::SQLITE_FCNTL_FILE_POINTER) == self.file
    }

    fn is_file(&self, name: &CStr) -> bool {
        let path = unsafe { (api().sqlite3_db_filename)(self.db(), name.as_ptr()).as_ref() };
        path.is_some_and(|first| *first != 0)
    }

    pub(super) fn pointer(&self, name: &CStr, which: c_int) -> *mut sys::sqlite3_file {
        let mut file: *mut sys::sqlite3_file = null_mut();
        let out = (&raw mut file).cast();
        unsafe { (api().sqlite3_file_control)(self.db(), name.as_ptr(), which, out) };
        file
    }
}
