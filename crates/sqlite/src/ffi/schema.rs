//! For the answers that SQLite gives from its copy of the schema, with no lock on the volume.

use std::cell::Cell;
use std::ffi::{CString, c_int, c_uint};
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use libsqlite3_sys as sys;

use super::{Connection, api, effects::words, methods};
use crate::fault::Result;

/// A number in the temporary database that no program has a use for.
const NUMBER: &str = "PRAGMA temp.application_id";
/// It has no space, at which an interrupt could keep SQLite from turning it on again.
const QUERY_ONLY: &str = "PRAGMA\"temp\".query_only";

/// Where a journal's header has the random number that its checksums start from.
const NONCE_OFFSET: i64 = 12;

/// Tells a transaction from the next, of which a volume without a lock hears nothing. It is a change
/// of [`NUMBER`], which a rollback undoes. A commit changes the version.
///
/// `ROLLBACK TO` undoes that change too, and another volume's mark replaces it. But the change has
/// begun a journal, which lasts as long as the transaction.
#[derive(Clone)]
pub struct Mark {
    number: String,
    version: c_uint,
    nonce: Option<[u8; 4]>,
}

thread_local! {
    static FORBIDS_LOCKS: Cell<bool> = const { Cell::new(false) };
}

/// Whether a volume is borrowed, and the statement that is being prepared must load no schema.
pub(super) fn forbids_locks() -> bool {
    FORBIDS_LOCKS.get()
}

fn without_locks<T>(work: impl FnOnce() -> T) -> T {
    let before = FORBIDS_LOCKS.replace(true);
    let result = work();
    FORBIDS_LOCKS.set(before);
    result
}

impl Connection {
    /// The cookie of SQLite's copy of the volume's schema, if it has one. If an authorizer hides it,
    /// this is the cookie that one failed change would leave after the `last`.
    pub fn parsed_cookie(&self, last: u32) -> Option<u32> {
        let name = self.name().filter(|_| !self.is_loading_schema())?;
        let name = name.to_string_lossy().replace('"', "\"\"");
        let query = CString::new(format!("EXPLAIN SELECT 1 FROM \"{name}\".sqlite_master")).ok()?;
        let prepared = without_locks(|| self.prepare(&query));
        let cookie = |opcode: &str, [.., cookie]: [&str; 3]| {
            cookie.parse().ok().filter(|_| opcode == "Transaction").map(i32::cast_unsigned)
        };
        match prepared {
            Ok(program) => unsafe { words(program, cookie) }.ok()?.pop(),
            Err(code) => (code == sys::SQLITE_AUTH).then_some(last.wrapping_add(1)),
        }
    }

    /// `None` if the program's authorizer refuses. No statement may be running.
    pub fn mark_transaction(&self) -> Option<Mark> {
        // No number comes twice, or another volume's mark could pass for one that was undone.
        static NEXT: AtomicI32 = AtomicI32::new(1);
        let number = NEXT.fetch_add(1, Relaxed).to_string();
        let write = || self.column(&format!("{NUMBER} = {number}"));
        match write() {
            Err(sys::SQLITE_READONLY) if self.column(QUERY_ONLY) == Ok(Some("1".into())) => {
                self.column(&format!("{QUERY_ONLY}=0;")).ok()?;
                let written = write();
                _ = self.column(&format!("{QUERY_ONLY}=1;"));
                written.ok()?
            }
            written => written.ok()?,
        };
        Some(Mark { number, version: self.temporary_version(), nonce: self.temporary_nonce() })
    }

    /// Whether that transaction is still open. SQLite takes no schema's name while it loads one, but
    /// then locks again before it answers.
    pub fn has_mark(&self, mark: &Mark) -> bool {
        self.state(c"temp") == sys::SQLITE_TXN_WRITE
            && self.temporary_version() == mark.version
            && (self.is_loading_schema()
                || self.column(NUMBER) == Ok(Some(mark.number.clone()))
                || self.has_journal_of(mark))
    }

    /// With `journal_mode=MEMORY`, a newer SQLite keeps one nonce for all transactions.
    fn has_journal_of(&self, mark: &Mark) -> bool {
        mark.nonce.is_some_and(|nonce| self.temporary_nonce() == Some(nonce))
            && without_locks(|| self.column("PRAGMA temp.journal_mode"))
                .is_ok_and(|mode| mode.is_some_and(|mode| mode != "memory"))
    }

    fn temporary_nonce(&self) -> Option<[u8; 4]> {
        let (journal, mut nonce) =
            (self.pointer(c"temp", sys::SQLITE_FCNTL_JOURNAL_POINTER), [0; 4]);
        unsafe {
            let read = journal.as_ref()?.pMethods.as_ref()?.xRead?;
            let code = read(journal, nonce.as_mut_ptr().cast(), nonce.len() as c_int, NONCE_OFFSET);
            (code == sys::SQLITE_OK).then_some(nonce)
        }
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
