//! Tells the stream's [state](StreamState) of each statement, and does what that says.

use fencepost_outcome::stream::{Event, StreamState, Verb};

use super::Pipeline;
use crate::failure::{Failure, Stop};
use crate::hrana;
use crate::nesting::Nesting;
use crate::sqlite::Statement;
use crate::words::verb;

impl Pipeline<'_> {
    /// Whether the steps have the end of the transaction that the first begins. Drivers also send
    /// BEGIN with a program's first statement, whose error the program may handle.
    pub(super) fn mean_to_commit(&self, steps: &[hrana::BatchStep]) -> bool {
        let mut nesting = Nesting::default();
        steps.iter().any(|hrana::BatchStep { stmt, .. }| {
            let stored = self.stored(&stmt.sql, stmt.sql_id).unwrap_or_default();
            let sql = stmt.sql.as_deref().unwrap_or(&stored);
            if verb(sql) != Verb::Rollback {
                nesting.follow(sql);
            }
            !nesting.is_open()
        })
    }

    /// Rolls back the transaction of a script or batch that has failed. Its client may not know of
    /// that transaction, and would write on into it.
    pub(super) fn abort(&mut self) -> Result<(), Failure> {
        self.execute(&hrana::Stmt::new("ROLLBACK", false)).map_err(Stop::into_failure)?;
        self.stream.settings.step(Event::ScriptFailed);
        Ok(())
    }

    /// Must come before each statement runs.
    pub(super) fn admit(&mut self, statement: &Statement) -> Result<(), Stop> {
        let (state, verb) = (self.stream.settings.state, verb(&statement.sql()));
        if !state.admits(verb, statement.writes()) {
            return Err(if state == StreamState::Aborted {
                let message = "an earlier statement's error has rolled this transaction back; \
                               send ROLLBACK, or BEGIN another";
                Stop::statement("SQLITE_ABORT_ROLLBACK", message)
            } else {
                Failure::never_began().into()
            });
        }
        self.stream.settings.step(Event::Started(verb));
        // The ROLLBACK of a transaction that has failed needs one to end.
        let has_failed = verb == Verb::Rollback && !state.shows_autocommit();
        if has_failed && self.session.connection.is_autocommit() {
            self.session.connection.begin()?;
        }
        Ok(())
    }

    /// Must come after each statement, also if it failed.
    pub(super) fn note_end(&mut self, verb: Verb, is_ok: bool) {
        let is_open = !self.session.connection.is_autocommit();
        self.stream.settings.step(Event::Ended { verb, is_ok, is_open });
    }
}
