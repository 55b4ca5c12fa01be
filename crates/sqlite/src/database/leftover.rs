//! A read lock that outlives its transaction.
//!
//! An R-tree, and FTS5 in older releases, have a blob open while they write. If the statement fails,
//! SQLite rolls back first and keeps the read lock for that blob. Closing it then frees no lock, so the
//! next statement would read the old state, with no call that asks for a new one.
//!
//! So that statement must be prepared again, and as it is, the extension
//! [ends the lock](crate::ffi::Connection::end_leftover_lock).

use libsqlite3_sys as sys;

use super::Database;
use crate::fault::{Fault, Result};

impl Database {
    /// The write lock is ending.
    pub(super) fn watch_for_leftover(&mut self) {
        if self.connection.keeps_lock_only_for_blobs() {
            self.leftover = Some(self.connection.note_leftover_lock());
            self.connection.announce_pages();
            self.connection.expire_statements();
        }
    }

    /// SQLite is about to use a page. If the program has set an authorizer since the failure, no
    /// statement is heard earlier.
    pub(super) fn check_leftover(&mut self) -> Result<()> {
        if self.leftover.is_some()
            && !self.connection.has_open_blob()
            && self.head()? != self.shown.head.lsn
        {
            // After this code SQLite unlocks, even inside a transaction.
            let message = "SQLite has kept an old state since a write failed; try again";
            return Err(Fault::new(sys::SQLITE_IOERR, message));
        }
        self.leftover = None;
        Ok(())
    }
}
