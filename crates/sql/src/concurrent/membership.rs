//! A transaction's part in the node's [reservation](crate::reservation) of its volume.
//!
//! It must be admitted before it takes a lock or a place. Otherwise those who are admitted could wait
//! for it, while it waits for them to finish.

use fencepost_concurrency::Kind;
use fencepost_core::Lsn;
use fencepost_outcome::stream::Verb;
use tokio::time::Instant;

use super::{Concurrent, Stage, State, rival};
use crate::Failure;
use crate::meters::METERS;
use crate::session::Session;
use crate::sqlite::Statement;
use crate::words::{changes_rows, only_frames, verb};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Membership {
    None,
    /// Its last run was dropped, as it is not admitted yet.
    Waiting {
        has_told: bool,
    },
    /// With `has_told`, its client has had an answer since, which its locks and pins keep true.
    Admitted {
        has_told: bool,
    },
}

impl Membership {
    pub fn has_told(self) -> bool {
        matches!(self, Self::Waiting { has_told: true } | Self::Admitted { has_told: true })
    }
}

impl Concurrent {
    /// Whether it takes its turns inside the reservation.
    pub fn is_member(&self) -> bool {
        self.state.lock().membership != Membership::None
    }

    /// Whether it waits to be admitted.
    pub fn is_kept_out(&self) -> bool {
        self.reservation.is_waiting(self.member)
    }

    /// Whether the reservation under which its run took place is still held. A plain `BEGIN` promises no lock.
    pub async fn holds_its_locks(&self) -> Result<bool, Failure> {
        Ok(self.kind != Kind::Immediate || self.reservation.is_held_for(self.member).await?)
    }

    /// Returns at once unless its next run must be admitted.
    pub(super) async fn await_admission(&self) -> Result<(), Failure> {
        let is_needed = |it: &State| {
            it.stage == Stage::InTurn || matches!(it.membership, Membership::Waiting { .. })
        };
        if !is_needed(&self.state.lock()) {
            return Ok(());
        }
        let since = Instant::now();
        self.reservation.await_admission(self.member, self.kind).await?;
        let state = &mut *self.state.lock();
        state.began += since.elapsed();
        state.membership = Membership::Admitted { has_told: state.membership.has_told() };
        Ok(())
    }

    /// Must come before each statement runs.
    pub(super) fn admit_statement(
        &self,
        state: &mut State,
        statement: &Statement,
        session: &Session,
    ) -> Result<(), Failure> {
        let is_writing = session.connection.is_writing() || statement.writes();
        if !is_writing || state.stage.is_unordered() {
            return Ok(());
        }
        let (sql, stage) = (statement.sql(), state.stage);
        match stage {
            Stage::OnSnapshot if verb(&sql) != Verb::Other => Ok(()),
            Stage::OnSnapshot => self.admit_on(state, session.durable),
            _ if only_frames(&sql) => Ok(()),
            // No lock covers a change of the schema, which may alter any open transaction's results.
            _ if statement.writes() && !changes_rows(&sql) && self.go_alone(state) => {
                Err(Failure::blocked())
            }
            _ => Ok(()),
        }
    }

    /// Drops the run unless it is admitted, and `snapshot` has the commits of all other writers.
    pub(super) fn admit_on(&self, state: &mut State, snapshot: Lsn) -> Result<(), Failure> {
        let has_told = state.membership.has_told();
        let floor = self.reservation.enter(self.member, self.kind);
        state.membership = match floor {
            Some(_) => Membership::Admitted { has_told },
            None => Membership::Waiting { has_told },
        };
        state.floor = state.floor.max(floor.unwrap_or_default());
        if floor.is_some_and(|floor| floor <= snapshot) {
            return Ok(());
        }
        state.snapshot = None;
        Err(Failure::blocked())
    }

    /// Its client is about to be answered, and is waited for `until` then.
    pub(super) fn note_silent(&self, state: &mut State, until: Instant) {
        if let Membership::Admitted { has_told } = &mut state.membership {
            *has_told = true;
            self.reservation.note_silent(self.member, until);
        }
    }

    /// Another transaction of its request goes on under its lock on the volume, and has its own 5 s.
    pub fn restart_time(&self) {
        self.state.lock().began = Instant::now();
    }

    /// Has it wait for all that are open, and says whether it must start again for that. It waits as another
    /// writer, unless it needs its locks for what its client was told.
    pub(super) fn go_alone(&self, state: &mut State) -> bool {
        if state.membership.has_told() {
            return !std::mem::replace(&mut state.needs_volume, true);
        }
        self.step_out(state);
        state.stage = Stage::Alone;
        true
    }

    /// For one that cannot go on beside the others. A program seldom tries `BEGIN IMMEDIATE` again, so
    /// that is replayed alone, and fails only if its results then differ. But one whose client counts on its rows
    /// is told at once.
    pub(super) fn fall_back(
        &self,
        state: &mut State,
        cause: &'static str,
        why: &str,
    ) -> Result<(), Failure> {
        let counts_on_rows = state.footprint.has_told_held_rows() && !state.is_committing;
        if self.kind != Kind::Immediate || counts_on_rows {
            return Err(rival(cause, why));
        }
        METERS.count_rerun(cause);
        self.step_out(state);
        state.stage = Stage::Alone;
        Ok(())
    }

    /// Gives up its locks and its place, and waits for turns as any other writer does.
    pub(super) fn step_out(&self, state: &mut State) {
        state.number = self.volume.concurrency.with(|it| {
            it.scheduler.end(state.number, None);
            it.scheduler.begin(self.kind)
        });
        (state.pins, state.rowids, state.footprint) = Default::default();
        state.membership = Membership::None;
        self.reservation.leave(self.member);
    }
}
