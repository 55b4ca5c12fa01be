//! After a failure has ended a transaction, the connection writes nothing outside another.
//!
//! SQLite is then in autocommit mode, and would save each statement by itself. A program that goes
//! on would save half a transaction. So would Python's `autocommit=False`, which begins the next
//! transaction only as it ends one itself.
//!
//! A failed `RELEASE` does the opposite: it leaves a transaction that nobody began.

use libsqlite3_sys as sys;

use super::Database;
use crate::{
    fault::{Fault, Result},
    statement::Kind,
};

impl Database {
    /// Refuses a write that has lost its transaction.
    ///
    /// Every commit asks. So does every write lock, since a statement returns its rows before it
    /// commits.
    pub fn check_autocommit(&mut self) -> Result<()> {
        let connection = &self.connection;
        // A backup runs no statement, and commits by itself.
        if connection.is_in_transaction()
            && !connection.is_idle()
            && connection.take_failed_release()
        {
            // After this code SQLite ends the transaction.
            let message = "a failed RELEASE had left a transaction open, which has now ended; \
                           nothing was saved, so run it again from BEGIN";
            return Err(Fault::new(sys::SQLITE_IOERR, message));
        }
        if connection.is_in_transaction() || !self.has_lost_transaction() {
            return Ok(());
        }
        // A volume does not hear every BEGIN, so the COMMIT shows that there was one.
        if connection.is_running(Kind::Commit) {
            self.resume();
        } else if !connection.is_running(Kind::Begin) && !connection.is_running(Kind::Vacuum) {
            return self.check_lone_write();
        }
        Ok(())
    }

    /// The Python package asks before it puts a lone write in a transaction of its own.
    pub fn check_lone_write(&self) -> Result<()> {
        if !self.has_lost_transaction() {
            return Ok(());
        }
        Err(Fault::refused(
            "a failure has ended a transaction, and this write could be the rest of it; run the \
             transaction again from BEGIN, or PRAGMA fencepost_resume if you give it up",
        ))
    }

    /// SQLite rolls back if a commit fails, and may if a statement fails with one of these codes.
    pub fn note_failure(&mut self, fault: &Fault) {
        const ROLL_BACK: [std::ffi::c_int; 3] =
            [sys::SQLITE_IOERR, sys::SQLITE_FULL, sys::SQLITE_INTERRUPT];
        let connection = &self.connection;
        if !connection.is_known() {
            return;
        }
        if fault.code != sys::SQLITE_BUSY {
            connection.note_failed_release();
        }
        self.has_lost_transaction |= match connection.is_in_transaction() {
            true => ROLL_BACK.contains(&(fault.code & 0xff)),
            false => connection.is_running(Kind::Commit),
        };
    }

    /// The program knows that its transaction has ended.
    pub fn resume(&mut self) {
        self.has_lost_transaction = false;
        self.connection.other_volumes().for_each(|other| other.has_lost_transaction = false);
    }

    /// A transaction spans all volumes of the connection.
    fn has_lost_transaction(&self) -> bool {
        self.has_lost_transaction
            || self.connection.other_volumes().any(|other| other.has_lost_transaction)
    }
}
