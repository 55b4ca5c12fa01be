//! Python's `autocommit=False`, which begins the next transaction only as it ends one itself.
//!
//! Once SQLite has rolled one back for a failure, it would save each statement by itself.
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
                           nothing was saved, so run the write again";
            return Err(Fault::new(sys::SQLITE_IOERR, message));
        }
        if connection.is_in_transaction() || !connection.has_lost_transaction() {
            return Ok(());
        }
        if connection.is_running(Kind::Commit) || !connection.is_autocommit_off() {
            connection.note_lost_transaction(false);
        } else if !connection.is_running(Kind::Begin) && !connection.is_running(Kind::Vacuum) {
            return Err(Fault::refused(
                "a failure has ended the transaction, and with autocommit=False Python begins no \
                 other; set autocommit to False again, or run BEGIN",
            ));
        }
        Ok(())
    }

    /// SQLite rolls back if a commit fails, and may if a statement fails with one of these codes.
    pub fn note_failure(&mut self, fault: &Fault) {
        const ROLL_BACK: [std::ffi::c_int; 3] =
            [sys::SQLITE_IOERR, sys::SQLITE_FULL, sys::SQLITE_INTERRUPT];
        let connection = &self.connection;
        // With `autocommit=False` a program expects a transaction, and commits it.
        if fault.code != sys::SQLITE_BUSY && !connection.is_autocommit_off() {
            connection.note_failed_release();
        }
        let is_lost = connection.is_autocommit_off()
            && match connection.is_in_transaction() {
                true => ROLL_BACK.contains(&(fault.code & 0xff)),
                false => connection.is_running(Kind::Commit),
            };
        if is_lost {
            connection.note_lost_transaction(true);
        }
    }
}
