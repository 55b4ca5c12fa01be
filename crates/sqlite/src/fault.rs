//! Failures, as a SQLite result code and a message.

use std::ffi::c_int;

use fencepost_client::{Error, ErrorKind};
use libsqlite3_sys as sys;

pub type Result<T, E = Fault> = std::result::Result<T, E>;

/// SQLite passes only the code on to the application.
#[derive(Clone, Debug)]
pub struct Fault {
    pub code: c_int,
    pub message: String,
    /// Whether applications expect this code, so that standard error need not hear of it.
    pub is_routine: bool,
    /// Whether the nodes were away or too busy.
    pub may_pass: bool,
}

impl Fault {
    pub fn new(code: c_int, message: impl Into<String>) -> Self {
        let is_routine = [sys::SQLITE_BUSY, sys::SQLITE_INTERRUPT].contains(&(code & 0xff));
        Self { code, message: message.into(), is_routine, may_pass: false }
    }

    /// Something that a volume cannot do.
    pub fn refused(message: impl Into<String>) -> Self {
        Self::new(sys::SQLITE_ERROR, message)
    }

    /// The transaction is not saved, and may succeed if it runs again.
    ///
    /// The code is not plain `SQLITE_BUSY`, after which SQLite would keep the transaction open.
    pub fn lost(reason: &str) -> Self {
        let message = format!("{reason}; nothing was saved, so run the transaction again");
        Self::new(sys::SQLITE_BUSY_SNAPSHOT, message)
    }

    /// SQLite is to run a statement again that has done nothing yet.
    pub fn again() -> Self {
        Self::new(sys::SQLITE_SCHEMA, "")
    }

    pub fn is_lost(&self) -> bool {
        self.code == sys::SQLITE_BUSY_SNAPSHOT
    }

    /// An error met while holding a turn, which does not outlive its node.
    pub fn in_turn(error: Error) -> Self {
        match error.kind() {
            ErrorKind::Conflict { .. } => Self::lost("the turn ended before the transaction did"),
            ErrorKind::Unavailable(reason) | ErrorKind::Overloaded(reason) => Self::lost(reason),
            _ => error.into(),
        }
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        let code = match error.kind() {
            ErrorKind::OutcomeUnknown { id } => {
                let message = format!(
                    "the commit may or may not be saved; look for its id, {id}, in `fencepost log` \
                     before running the transaction again"
                );
                return Self::new(sys::SQLITE_IOERR_COMMIT_ATOMIC, message);
            }
            ErrorKind::Unauthenticated(_) | ErrorKind::Forbidden(_) => sys::SQLITE_PERM,
            ErrorKind::TooLarge(_) => sys::SQLITE_FULL,
            _ => sys::SQLITE_IOERR,
        };
        let may_pass = matches!(error.kind(), ErrorKind::Unavailable(_) | ErrorKind::Overloaded(_));
        Self { may_pass, ..Self::new(code, error.to_string()) }
    }
}

impl From<std::io::Error> for Fault {
    fn from(error: std::io::Error) -> Self {
        Self::new(sys::SQLITE_IOERR, error.to_string())
    }
}
