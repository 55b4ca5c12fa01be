//! Failures that SQLite or a driver would drop, and how the application hears of them all the same.

use fencepost_dbfile::header::{self, TEXT_ENCODING, number};
use libsqlite3_sys as sys;

use super::{Database, Phase};
use crate::{
    fault::{Fault, Result},
    ffi::{Progress, report},
    state::State,
    statement::Kind,
};

#[derive(Default)]
pub struct Unreported {
    /// For the next lock, or for `PRAGMA fencepost_confirm`.
    fault: Option<Fault>,
    /// If set, the fault has been told unless this statement was reset where it stood.
    statement: Option<Progress>,
    /// Why the last lock failed, which showed a decoy and did not say so.
    deferred: Option<Fault>,
    /// Whether an I/O error has been told since the last lock began.
    is_in_outage: bool,
    /// Whether the program has promised to run `PRAGMA fencepost_confirm` after it closes a blob.
    confirms_blobs: bool,
}

impl Database {
    /// Fails unless all that the connection has returned so far is durable.
    pub fn confirm_all(&mut self) -> Result<()> {
        self.take_unreported()?;
        self.confirm_tip()
    }

    /// Fails unless the state that the open transaction began from is durable.
    pub fn confirm_tip(&mut self) -> Result<()> {
        match &self.phase {
            Phase::Failed(fault) if self.claim.is_some() => Err(fault.clone()),
            _ => self.await_tip().map_err(|fault| self.fail(fault)),
        }
    }

    pub(super) fn tell_unreported(&mut self) -> Result<()> {
        self.take_unreported().map_err(|fault| Fault::new(sys::SQLITE_IOERR_UNLOCK, fault.message))
    }

    fn take_unreported(&mut self) -> Result<()> {
        let (fault, statement) = (self.unreported.fault.take(), self.unreported.statement.take());
        fault.filter(|_| statement.is_none_or(|at| self.connection.is_at(at))).map_or(Ok(()), Err)
    }

    /// SQLite ignores what a rollback returns.
    pub(super) fn rollback_failed(&mut self, fault: &Fault) {
        let what = "what the last transaction read before it failed or rolled back could not be \
                    confirmed, so do not rely on it";
        self.keep_unreported(what, fault);
    }

    /// Refuses the write lock to a lone statement that would return rows before it commits. No
    /// setting allows one, since nothing here can tell whether the program will read them all.
    pub(super) fn check_returning(&self) -> Result<()> {
        if self.connection.is_in_transaction() || !self.connection.runs_returning() {
            return Ok(());
        }
        Err(Fault::refused(
            "a lone write with RETURNING, or under PRAGMA count_changes, gives its rows before it \
             commits, and some drivers hide that the commit failed; put it between BEGIN and \
             COMMIT, or in Python and Django use factory=fencepost.Connection, which does that",
        ))
    }

    /// Refuses it to a blob outside a transaction, which commits as it is closed.
    pub(super) fn check_blob(&self) -> Result<()> {
        let connection = &self.connection;
        if self.unreported.confirms_blobs
            || connection.is_in_transaction()
            || !connection.is_writing_blob()
        {
            return Ok(());
        }
        Err(Fault::refused(
            "a blob that is written outside a transaction commits as it is closed, and some drivers \
             hide that the commit failed; open and close it between BEGIN and COMMIT",
        ))
    }

    /// The promise holds for all volumes of the connection.
    pub fn allow_lone_blobs(&mut self) {
        self.unreported.confirms_blobs = true;
        self.connection.other_volumes().for_each(|other| other.unreported.confirms_blobs = true);
    }

    /// A statement that has returned rows commits when it is reset, and a blob when it is closed.
    /// Some drivers drop the code of both calls. A backup's driver may take any busy code for its end.
    pub fn commit_failed(&mut self, fault: Fault) -> Fault {
        if self.connection.is_idle() && fault.is_lost() {
            return Fault::new(sys::SQLITE_IOERR, fault.message);
        }
        if self.connection.is_writing_blob() {
            self.keep_unreported("the commit of a blob failed", &fault);
        } else if let Some(statement) = self.connection.returning_write() {
            self.keep_unreported(
                "the commit of a statement failed after it had returned rows",
                &fault,
            );
            self.unreported.statement = Some(statement);
        }
        fault
    }

    pub(super) fn read_failed(&mut self, fault: &Fault) {
        self.connection.stop_check();
        if self.unreported.fault.is_none() && self.connection.is_running(Kind::Serialize) {
            self.keep_unreported("a page could not be serialized, so do not use that copy", fault);
        }
    }

    fn keep_unreported(&mut self, what: &str, cause: &Fault) {
        let fault = Fault::new(cause.code, format!("{what}: {}", cause.message));
        self.warn(fault.message.clone());
        (self.unreported.fault, self.unreported.statement) = (Some(fault), None);
    }

    /// Before SQLite says "no such table" it checks the schema cookie, and ignores a lock that fails.
    /// So that lock succeeds, on a decoy with another cookie, and loading the schema fails in its place.
    pub(super) fn defer(&mut self, fault: Fault) -> Result<()> {
        if !self.has_locked || !self.connection.is_idle() || self.connection.is_loading_schema() {
            return Err(fault);
        }
        (self.sqlite_has_pages, self.sqlite_is_mistaken) = (Some(true), false);
        // With an empty volume in between, SQLite would take its cache for that of the last decoy.
        self.sqlite_is_stale = true;
        (self.unreported.deferred, self.phase) = (Some(fault.clone()), Phase::Failed(fault));
        Ok(())
    }

    /// A failure is on its way to the application, so nothing need be deferred.
    pub fn note_told(&mut self, fault: &Fault) {
        self.unreported.deferred = None;
        self.unreported.is_in_outage = fault.code & 0xff == sys::SQLITE_IOERR;
    }

    pub(super) fn shows_decoy(&self) -> bool {
        self.unreported.deferred.is_some()
    }

    pub(super) fn tell_deferred(&mut self) -> Result<()> {
        let fault = self.unreported.deferred.take();
        fault.filter(|_| self.connection.is_loading_schema()).map_or(Ok(()), Err)
    }

    /// Until it has seen a table, a newer SQLite loads the schema even for `SELECT fencepost_error()`.
    /// So after an I/O error it gets the last one again if that is empty, as if it had kept it. Any
    /// statement that uses or misses a table still checks it under a lock of its own.
    pub(super) fn reloads_empty_schema(&mut self) -> bool {
        std::mem::take(&mut self.unreported.is_in_outage)
            && self.durable.state.first.as_deref().is_none_or(header::has_no_schema)
            && self.connection.is_idle()
            && self.connection.is_loading_schema()
    }

    /// SQLite's own error blames attached databases.
    pub(super) fn warn_of_encoding(&mut self, next: &State) {
        let encoding =
            |state: &State| state.first.as_deref().map_or(0, |first| number(first, TEXT_ENCODING));
        if self.has_locked && encoding(next) > 0 && encoding(next) != encoding(&self.shown).max(1) {
            let message = "the volume's text encoding has changed, and SQLite never changes a \
                           connection's; open it again";
            self.warn(message.into());
        }
    }

    fn warn(&mut self, message: String) {
        let fault = Fault::new(sys::SQLITE_WARNING, message);
        report(self.name(), &fault);
        self.last_error = Some(fault.message);
    }
}
