//! What happens around each statement of a concurrent transaction: it gets its pins, and its footprint is locked.

use fencepost_concurrency::{Kind, Need, Refusal};
use fencepost_core::Lsn;
use fencepost_outcome::stream::Verb;

use super::footprint::{Outcome, Role};
use super::{Concurrent, Stage, State};
use crate::Failure;
use crate::session::Session;
use crate::sqlite::observer::{Access, Observer, What};
use crate::sqlite::{Statement, out_of_memory};
use crate::words::{sets_foreign_keys, verb};

impl Concurrent {
    /// Must come before each statement runs.
    pub fn start_statement(&self, statement: &Statement, session: &Session) -> Result<(), Failure> {
        let state = &mut *self.state.lock();
        state.durable = session.durable;
        self.admit_statement(state, statement, session)?;
        let is_writing = session.connection.is_writing() || statement.writes();
        let role = self.role(state.stage, session);
        (state.is_writing, state.has_written) = (is_writing, state.has_written || is_writing);
        if role.is_on_snapshot() {
            state.read_on.get_or_insert(session.durable);
            if !session.has_run && !state.has_written && statement.shape().is_none() {
                state.forget_if_ended_by(&statement.sql());
            }
        }
        if !(session.connection.is_autocommit() && sets_foreign_keys(&statement.sql())) {
            state.pins.start_statement(statement.shape());
        }
        let first = state.footprint.start_statement(statement, role);
        if is_writing && role.is_on_snapshot() && first.is_none() {
            self.enter_gate_late(state)?;
        }
        if is_writing && !state.stage.is_unordered() {
            self.order_times(state)?;
        }
        first.map_or(Ok(()), |first| self.enter_gate(state, first))
    }

    fn role(&self, stage: Stage, session: &Session) -> Role {
        match stage {
            _ if session.is_replaying => Role::Replayed,
            Stage::OnSnapshot if session.connection.is_autocommit() => Role::Free,
            Stage::OnSnapshot if self.kind == Kind::Immediate => Role::Held,
            Stage::OnSnapshot => Role::Locked,
            Stage::InTurn => Role::Committed,
            Stage::Alone | Stage::Serial => Role::Free,
        }
    }

    /// Its client may write a time that it has read before its first write. So that time must have a place, and
    /// if a later one is out already, the transaction goes on only if its results do not show it.
    fn order_times(&self, state: &mut State) -> Result<(), Failure> {
        let State { number, footprint, pins, floor, .. } = state;
        let Some((times, snapshot)) = pins.unordered_times() else { return Ok(()) };
        let is_ordered = self.volume.concurrency.with(|it| {
            it.scheduler.has_place(*number)
                || (*floor <= snapshot
                    && it.scheduler.adopt_times(*number, footprint.program(), times, snapshot))
        });
        if is_ordered {
            return Ok(());
        }
        pins.forget_times();
        Err(Failure::blocked())
    }

    /// Must come after each statement has run, also if it failed.
    pub fn end_statement(&self, outcome: Outcome) -> Result<(), Failure> {
        let (state, shared) = (&mut *self.state.lock(), &self.volume.concurrency);
        let State { number, footprint, rowids, stage, .. } = state;
        footprint.end_statement(outcome, |shape, told, locks| {
            shared.with(|it| {
                it.habits.exclude(shape, told, self.kind == Kind::Deferred, locks);
                it.habits.question(shape)
            })
        });
        if footprint.stamps.must_start_again() && !stage.is_unordered() {
            return Err(Failure::blocked());
        }
        // A replay is judged by its results, and a serial transaction can neither wait nor start again.
        let may_refuse = !footprint.is_replaying() && !stage.is_unordered();
        if may_refuse {
            rowids.hold_named(|table, id| {
                shared.with(|it| {
                    let is_in_the_way = it.scheduler.is_in_the_way(table, id);
                    let program = footprint.program();
                    is_in_the_way
                        .then(|| it.scheduler.draw_ids_by_name(*number, program, table, id))
                })
            });
        }
        let mut refusal = rowids.refusal.take().filter(|_| may_refuse);
        let is_dropped = refusal.is_some();
        for (table, used, is_refused) in rowids.end_statement() {
            shared.with(|it| match is_refused {
                true if is_dropped => it.scheduler.want_ids(*number, table, used.rows),
                true => {}
                false => {
                    refusal = refusal.or(it.scheduler.note_ids(*number, table, used, false).err())
                }
            });
        }
        match refusal.filter(|_| may_refuse) {
            None => Ok(()),
            Some(Refusal::NoBlock(table)) => {
                // This wait changes nothing that it reads, so its connection's pages stay good.
                let snapshot = state.snapshot;
                _ = self.ask(state, Need::Block(table));
                state.snapshot = snapshot;
                Err(Failure::blocked())
            }
            Some(Refusal::NotAlone) => {
                state.snapshot = None;
                self.ask(state, Need::volume()).and(Err(Failure::blocked()))
            }
            Some(Refusal::NoRoom) if self.start_afresh(state) => Err(Failure::blocked()),
            Some(Refusal::NoRoom) => {
                let why = "it added more rows than the ids that were kept for it";
                self.fall_back(state, "no_ids", why).and(Err(Failure::blocked()))
            }
        }
    }

    /// Must come before a run's results leave, if that was on `snapshot`.
    pub(super) fn lock_reads(
        &self,
        state: &mut State,
        is_writing: bool,
        snapshot: Lsn,
    ) -> Result<(), Failure> {
        if let Some(reads) = state.footprint.reads_to_lock(is_writing) {
            self.admit_on(state, snapshot)?;
            self.enter_gate_late(state)?;
            self.ask(state, Need::Locks(reads.clone()))?;
            if self.volume.concurrency.with(|it| it.scheduler.is_outdated(&reads, snapshot)) {
                state.snapshot = None;
                return Err(Failure::blocked());
            }
            state.footprint.note_locked();
        }
        self.take_margins(state, Some(snapshot))?;
        let bytes = state.footprint.bytes() + state.pins.bytes();
        let grown = bytes.saturating_sub(state.charged);
        state.charged += grown;
        if grown == 0 || state.charge.add(grown) { Ok(()) } else { Err(out_of_memory()) }
    }

    /// Must come before a run's results or its commit leave. Without a `snapshot` it was on the tip.
    pub(super) fn take_margins(
        &self,
        state: &mut State,
        snapshot: Option<Lsn>,
    ) -> Result<(), Failure> {
        let takes = state.footprint.new_takes();
        if takes.is_empty() {
            return Ok(());
        }
        let taken =
            self.volume.concurrency.with(|it| it.scheduler.take(state.number, &takes, snapshot));
        taken.or_else(|need| {
            state.snapshot = None;
            self.ask(state, need).and(Err(Failure::blocked()))
        })
    }
}

impl State {
    /// A reader's results rest on its snapshot. So if its request ends it and then needs a turn, they are not
    /// replayed there.
    fn forget_if_ended_by(&mut self, sql: &str) {
        let earlier = self.earlier.as_mut().filter(|it| it.steps.len() > 1);
        if let Some(earlier) =
            earlier.filter(|_| matches!(verb(sql), Verb::Commit | Verb::Rollback))
        {
            earlier.steps.truncate(1);
            self.pins = Default::default();
        }
    }
}

/// A serial transaction gets no pins. If it gives way and runs again, others may have committed later
/// times and higher ids meanwhile.
impl Observer for Concurrent {
    fn now(&self, clock: i64) -> i64 {
        let State { number, stage, pins, footprint, durable, is_writing, .. } =
            &mut *self.state.lock();
        let shared = &self.volume.concurrency;
        match stage {
            Stage::Alone | Stage::Serial => {
                shared.with(|it| it.scheduler.time_at_front(*number, clock))
            }
            _ if footprint.has_loose_time(!self.is_batch()) => match stage {
                Stage::OnSnapshot => clock,
                _ => shared
                    .with(|it| it.scheduler.stamp(*number, footprint.program(), clock, *durable)),
            },
            _ if *is_writing || shared.with(|it| it.scheduler.has_place(*number)) => {
                pins.time(|| {
                    shared.with(|it| {
                        it.scheduler.draw_time(*number, footprint.program(), clock, *durable)
                    })
                })
            }
            _ => pins.unordered_time(clock, *durable),
        }
    }

    fn random(&self, bytes: &mut [u8]) {
        let state = &mut *self.state.lock();
        if !state.stage.is_unordered() {
            state.pins.random(bytes);
        }
    }

    fn new_rowid(&self, table: u32, least: i64, is_autoincrement: bool) -> i64 {
        let State { number, stage, rowids, footprint, durable, .. } = &mut *self.state.lock();
        let shared = &self.volume.concurrency;
        if stage.is_unordered() && !shared.with(|it| it.scheduler.has_place(*number)) {
            return least;
        }
        // SQLite cannot wait here, so a statement that is refused runs to its end and is then dropped.
        let id = rowids.draw(table, least, footprint.is_replaying(), |is_by_name| {
            shared.with(|it| match is_by_name && !stage.is_unordered() {
                true => it.scheduler.draw_ids_by_name(*number, footprint.program(), table, least),
                false => {
                    it.scheduler.draw_ids(*number, footprint.program(), table, (least, *durable))
                }
            })
        });
        if is_autoincrement {
            rowids.note_used(table, id);
            footprint.write_sequences();
        }
        id
    }

    fn access(&self, access: Access) {
        let state = &mut *self.state.lock();
        if let What::NewRow { rowid } = access.what {
            state.rowids.note_used(access.tree, rowid);
        }
        state.footprint.note(access);
    }
}
