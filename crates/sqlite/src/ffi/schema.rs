//! For the answers that SQLite gives from its copy of the schema, with no lock on the volume.

use std::cell::Cell;
use std::ffi::{CString, c_uint};
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use libsqlite3_sys as sys;

use super::{Connection, api, effects::words, methods};
use crate::fault::Result;

/// A number in the temporary database that no program has a use for.
const NUMBER: &str = "PRAGMA temp.application_id";

/// Tells a transaction from the next, of which a volume without a lock hears nothing. It is a change
/// of [`NUMBER`], which a rollback undoes. A commit changes the version.
#[derive(Clone)]
pub struct Mark {
    number: String,
    version: c_uint,
}

thread_local! {
    static FORBIDS_LOCKS: Cell<bool> = const { Cell::new(false) };
}

/// Whether a volume is borrowed, and the statement that is being prepared must load no schema.
pub(super) fn forbids_locks() -> bool {
    FORBIDS_LOCKS.get()
}

impl Connection {
    /// The cookie of SQLite's copy of the volume's schema, if it has one. If an authorizer hides it,
    /// this is the cookie that one failed change would leave after the `last`.
    pub fn parsed_cookie(&self, last: u32) -> Option<u32> {
        let name = self.name().filter(|_| !self.is_loading_schema())?;
        let name = name.to_string_lossy().replace('"', "\"\"");
        let query = CString::new(format!("EXPLAIN SELECT 1 FROM \"{name}\".sqlite_master")).ok()?;
        FORBIDS_LOCKS.set(true);
        let prepared = self.prepare(&query);
        FORBIDS_LOCKS.set(false);
        let cookie = |opcode: &str, [.., cookie]: [&str; 3]| {
            cookie.parse().ok().filter(|_| opcode == "Transaction").map(i32::cast_unsigned)
        };
        match prepared {
            Ok(program) => unsafe { words(program, cookie) }.ok()?.pop(),
            Err(code) => (code == sys::SQLITE_AUTH).then_some(last.wrapping_add(1)),
        }
    }

    /// `None` if the connection may not write, as with `query_only`.
    pub fn mark_transaction(&self) -> Option<Mark> {
        // No number comes twice, or another volume's mark could pass for one that was undone.
        static NEXT: AtomicI32 = AtomicI32::new(1);
        let number = NEXT.fetch_add(1, Relaxed).to_string();
        self.column(&format!("{NUMBER} = {number}")).ok()?;
        Some(Mark { number, version: self.temporary_version() })
    }

    /// Whether that transaction is still open. SQLite takes no schema's name while it loads one, but
    /// then locks again before it answers.
    pub fn has_mark(&self, mark: &Mark) -> bool {
        self.state(c"temp") == sys::SQLITE_TXN_WRITE
            && self.temporary_version() == mark.version
            && (self.is_loading_schema() || self.column(NUMBER) == Ok(Some(mark.number.clone())))
    }

    fn temporary_version(&self) -> c_uint {
        let (mut version, which): (c_uint, _) = (0, sys::SQLITE_FCNTL_DATA_VERSION);
        let out = (&raw mut version).cast();
        unsafe { (api().sqlite3_file_control)(self.db(), c"temp".as_ptr(), which, out) };
        version
    }

    /// Brings SQLite's copy of each volume's schema up to date. No volume may be borrowed.
    pub(super) fn read_schemas(&self) -> Result<()> {
        for name in self.names() {
            let file = self.pointer(&name, sys::SQLITE_FCNTL_FILE_POINTER);
            if unsafe { methods::is_database(file) }
                && self.state(&name) == sys::SQLITE_TXN_NONE
                && self.is_idle()
            {
                let name = name.to_string_lossy().replace('"', "\"\"");
                self.try_column(&format!("SELECT 1 FROM \"{name}\".sqlite_master LIMIT 1"))?;
            }
        }
        Ok(())
    }
}
