//! Python's `autocommit=False`, which begins the next transaction only as it ends one itself.
//!
//! Once SQLite has rolled one back for a failure, it would save each statement by itself. SQLite
//! does not know the mode. But only such a connection is in a transaction at its very first lock,
//! with no `BEGIN` among its statements, and is never outside one but for the driver's `COMMIT`.

use libsqlite3_sys as sys;

use super::Database;
use crate::{
    fault::{Fault, Result},
    ffi::callers,
};

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Autocommit {
    #[default]
    Unknown,
    /// The program may mean to write outside a transaction.
    On,
    Off,
    /// A failure has ended the transaction, and none has been seen since.
    Interrupted,
}

impl Database {
    /// Notes how a lock is asked for, and refuses a write that has lost its transaction.
    pub fn check_autocommit(&mut self, writes: bool) -> Result<()> {
        let connection = &self.connection;
        self.autocommit = match self.autocommit {
            Autocommit::On => return Ok(()),
            Autocommit::Unknown if !callers::has_python_autocommit() || connection.has_begin() => {
                Autocommit::On
            }
            _ if connection.is_in_transaction() => Autocommit::Off,
            Autocommit::Interrupted if writes => {
                return Err(Fault::refused(
                    "a failure has ended the transaction, and with autocommit=False Python begins \
                     no other; set autocommit to False again, or run BEGIN",
                ));
            }
            Autocommit::Interrupted => Autocommit::Interrupted,
            Autocommit::Off if connection.is_running_text("COMMIT") => Autocommit::Off,
            Autocommit::Unknown | Autocommit::Off => Autocommit::On,
        };
        Ok(())
    }

    /// SQLite rolls back if a commit fails, and may if a statement fails with one of these codes.
    pub fn note_failure(&mut self, fault: &Fault) {
        const ROLL_BACK: [std::ffi::c_int; 3] =
            [sys::SQLITE_IOERR, sys::SQLITE_FULL, sys::SQLITE_INTERRUPT];
        if self.autocommit == Autocommit::Off
            && (ROLL_BACK.contains(&(fault.code & 0xff)) || !self.connection.is_in_transaction())
        {
            self.autocommit = Autocommit::Interrupted;
        }
    }
}
