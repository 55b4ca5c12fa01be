//! Keeps the open transaction's [transcript](crate::transcript), and runs it again.

use fencepost_outcome::stream::Verb;

use super::Pipeline;
use crate::failure::{Failure, Stop};
use crate::meters::METERS;
use crate::mixing::Counts;
use crate::session::LeftOpen;
use crate::transcript::{Step, Told, Transcript};
use crate::words::{sets_foreign_keys, verb};

/// How things stood before a statement.
pub struct Before {
    is_autocommit: bool,
    has_savepoints: bool,
    work: u64,
    changes: (u64, u64),
    counts: Counts,
}

impl Pipeline<'_> {
    /// Must come before each of the client's statements is prepared.
    pub(super) fn before_statement(&mut self) -> Result<Before, Failure> {
        self.session.refresh()?;
        let (work, connection) = (self.work(), &mut self.session.connection);
        Ok(Before {
            is_autocommit: connection.is_autocommit(),
            has_savepoints: connection.naming().has_savepoints(),
            work,
            changes: connection.changes(),
            counts: connection.disk().counts(),
        })
    }

    /// Must come after each of the client's statements, also if it failed.
    pub(super) fn after_statement(
        &mut self,
        before: Before,
        sql: &str,
        step: impl FnOnce() -> Step,
        told: Told,
    ) -> Result<(), Failure> {
        let verb = verb(sql);
        self.note_end(verb, told.is_ok());
        let (work, session) = (self.work() - before.work, &mut *self.session);
        let connection = &mut session.connection;
        let changed = connection.changes().1.wrapping_sub(before.changes.1);
        session.mixing.note_statement(sql, changed > 0);
        if connection.is_autocommit() {
            let has_triggered = changed > connection.changes().0;
            session.mixing.note_end(sql, has_triggered, before.counts, connection.disk().counts());
        }
        session.left_open = match told {
            _ if connection.is_autocommit() => None,
            Ok(_) if before.is_autocommit => Some(LeftOpen::ByItsBegin),
            // Drivers do not know that a savepoint opens a transaction, whatever work follows it.
            Ok(_) if before.has_savepoints => session.left_open.take(),
            Err(error) if verb == Verb::Commit && session.goes_on => {
                Some(LeftOpen::ByFailedCommit(error.clone()))
            }
            _ => None,
        };
        let is_first = !session.has_run;
        if !(is_first && before.is_autocommit && sets_foreign_keys(sql)) {
            session.forget_ended_transaction();
            session.has_run = true;
        }
        let transcript = match session.transaction.transcript.take() {
            _ if session.connection.is_autocommit() || session.transaction.is_read_only => None,
            // Earlier statements would leave it things that a rollback clears.
            _ if before.is_autocommit && is_first && !self.stands_alone => {
                let defers_keys = self.stream.settings.defers_keys;
                Some(Transcript::new(
                    session.connection.last_insert_rowid(),
                    before.changes,
                    defers_keys,
                ))
            }
            transcript => transcript,
        };
        session.transaction.transcript =
            transcript.and_then(|so_far| so_far.and(step(), told, work));
        self.check_rights()?;
        self.track_functions()
    }

    /// A statement that SQLite calls read-only may take the write lock, as `pragma_optimize` does.
    /// And a token that only reads may come with a writer's baton.
    pub(super) fn check_rights(&mut self) -> Result<(), Failure> {
        let is_writing = self.session.connection.is_writing();
        if is_writing && self.session.transaction.is_read_only {
            return Err(Stop::read_only().into_failure());
        }
        if is_writing || self.session.has_given_way() {
            self.may_write.clone()?;
        }
        Ok(())
    }

    /// SQLite's instructions, and one for each byte of the answer.
    fn work(&self) -> u64 {
        self.session.connection.instructions() + self.charge.bytes() as u64
    }

    /// Acts on the statement's calls of `fencepost_note` and `fencepost_id`.
    fn track_functions(&mut self) -> Result<(), Failure> {
        self.session.track_note()?;
        let Some(id) = self.session.asked_id()? else { return Ok(()) };
        self.may_write.clone()?;
        if !self.session.is_on_snapshot {
            self.enter_turn()?;
        }
        self.session.take_id(id)
    }

    pub(super) fn enter_turn(&mut self) -> Result<(), Failure> {
        self.may_write.clone()?;
        self.session.enter_turn()?;
        self.replay_if_owed()
    }

    /// Runs the open transaction again, if it was rolled back in order to move to a later state.
    pub(super) fn replay_if_owed(&mut self) -> Result<(), Failure> {
        let Some(transcript) = self.session.owed.take() else { return Ok(()) };
        transcript.state.map_or(Ok(()), |it| self.session.refuse_if_deleted_since(it))?;
        let has_told = self.session.has_told;
        self.session.connection.set_last_insert_rowid(transcript.last_insert_rowid);
        self.session.connection.set_changes(transcript.changes);
        if transcript.defers_keys {
            self.session.connection.defer_keys()?;
        }
        self.session.is_replaying = true;
        for (step, digest) in &transcript.steps {
            // These results are no part of the answer.
            let answer = std::mem::take(self.charge);
            let outcome = match &**step {
                Step::Execute(stmt) => {
                    self.run_statement(stmt.sql.as_deref().unwrap_or_default(), stmt).map(Some)
                }
                Step::Script(sql) => self.run_first(sql).map(|_| None),
            };
            *self.charge = answer;
            if transcript.digest(told(&outcome, Option::as_ref)?) != *digest {
                METERS.count_replay("changed");
                return Err(self.session.lost());
            }
            self.track_functions()?;
        }
        (self.session.has_told, self.session.is_replaying) = (has_told, false);
        // A concurrent transaction is replayed on another connection than the one that it began on.
        let has_changed = self.session.connection.changes().1 != transcript.changes.1;
        self.session.mixing.note_replay(has_changed && self.concurrent.is_some());
        METERS.count_replay("same");
        self.session.transaction.transcript = Some(transcript);
        Ok(())
    }
}

/// What an outcome tells the client, unless it ends the request.
pub fn told<'a, T>(
    outcome: &'a Result<T, Stop>,
    result: impl FnOnce(&'a T) -> Option<&'a crate::hrana::StmtResult>,
) -> Result<Told<'a>, Failure> {
    match outcome {
        Ok(value) => Ok(Ok(result(value))),
        Err(Stop::Statement(error)) => Ok(Err(error)),
        Err(Stop::Request(failure)) => Err(failure.clone()),
    }
}
