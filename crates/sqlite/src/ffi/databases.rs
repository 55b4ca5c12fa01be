//! The volume's place among its connection's databases.
//!
//! SQLite tells only the main database's VFS of a pragma that names no database, yet applies some
//! to all. And it tells no VFS that a transaction spans several files, unless all of them use a
//! super-journal. So the volume asks.

use std::{
    ffi::{CStr, CString, c_int},
    ptr::null_mut,
};

use libsqlite3_sys as sys;

use super::{Connection, api};

impl Connection {
    /// Whether SQLite would keep its first lock on this attached volume for good.
    pub fn never_unlocks(&self) -> bool {
        !self.is_main() && self.pragma("locking_mode", 0) == ["exclusive"]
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
            let state = unsafe { (api().sqlite3_txn_state)(self.db(), name.as_ptr()) };
            state == sys::SQLITE_TXN_WRITE && self.is_file(name) && !self.is_volume(name)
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

    /// Takes the volume out of an exclusive mode that began while it was locked.
    pub fn allow_unlocking(&self) {
        if self.never_unlocks() {
            self.set("locking_mode = NORMAL");
        }
    }

    fn set(&self, setting: &str) {
        if let Some(name) = self.name() {
            let name = name.to_string_lossy().replace('"', "\"\"");
            self.pragma(&format!("\"{name}\".{setting}"), 0);
        }
    }

    /// Before 3.39 only a pragma names the databases, and it loads their schemas. That is safe at
    /// the first lock of an attached volume alone, when ATTACH is loading them already.
    pub fn list_databases(&mut self) {
        if self.listed.is_none() && api().sqlite3_db_name.is_none() {
            let names =
                if self.is_main() { vec!["main".into()] } else { self.pragma("database_list", 1) };
            self.listed =
                Some(names.into_iter().filter_map(|name| CString::new(name).ok()).collect());
        }
    }

    /// In the order in which they commit.
    fn names(&self) -> Vec<CString> {
        let Some(db_name) = api().sqlite3_db_name else {
            return self.listed.clone().unwrap_or_default();
        };
        let names = (0..).map(|index| unsafe { db_name(self.db(), index) });
        let names = names.take_while(|name| !name.is_null());
        names.map(|name| unsafe { CStr::from_ptr(name) }.into()).collect()
    }

    fn name(&self) -> Option<CString> {
        self.names().into_iter().find(|name| self.is_volume(name))
    }

    fn is_main(&self) -> bool {
        self.is_volume(c"main")
    }

    fn is_volume(&self, name: &CStr) -> bool {
        self.pointer(name, sys::SQLITE_FCNTL_FILE_POINTER) == self.file
    }

    fn is_file(&self, name: &CStr) -> bool {
        let path = unsafe { (api().sqlite3_db_filename)(self.db(), name.as_ptr()).as_ref() };
        path.is_some_and(|first| *first != 0)
    }

    fn pointer(&self, name: &CStr, which: c_int) -> *mut sys::sqlite3_file {
        let mut file: *mut sys::sqlite3_file = null_mut();
        let out = (&raw mut file).cast();
        unsafe { (api().sqlite3_file_control)(self.db(), name.as_ptr(), which, out) };
        file
    }
}
