//! Runs a volume's interactive transactions side by side.
//!
//! An open transaction runs on a saved snapshot, with no turn, and SQLite keeps its changed pages in
//! its own cache. The request that commits it starts again as a batch: in a turn it first replays the
//! [transcript](crate::transcript), and goes on only if every result is the same. Serializability
//! rests on that alone. So does a request that changes the schema or outgrows the transcript, after
//! which the transaction is an ordinary serial one.
//!
//! The rest makes the replay succeed. [`pins`] give it the same ids, times and random numbers, and
//! the [`footprint`] is locked so that nobody changes what the client was told. No run waits for a
//! lock: it is dropped as [blocked](Failure::blocked), and its request starts again after the wait,
//! with a replay on a later snapshot.
//!
//! Only a URL that ends in `/sql/concurrent/` begins such transactions. That takes a hot shop from 16
//! sales a second to several hundred. It is off by default because it has had no independent check,
//! and because serial transactions and the extension ignore its locks and ids, and so can fail its
//! sales. Use it where all of a shop's writers do. See `journal/concurrent-transactions.md`.

mod footprint;
mod pins;
mod shared;

use std::sync::Arc;

use fencepost_concurrency::{Claims, Kind, Need, Refusal, Standing, Tip, TransactionNo, Verdict};
use fencepost_core::{Head, Lsn};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::meters::METERS;
use crate::session::{Ending, Session};
use crate::source::Turn;
use crate::sqlite::Statement;
use crate::sqlite::observer::{Access, Observer};
use crate::streams::Stream;
use crate::transcript::Transcript;
use crate::volumes::Volume;
use crate::words::leave_open;
use crate::{Failure, Request, Terms};
use footprint::Footprint;
use pins::Pins;
pub use shared::Concurrency;

/// A commit is replayed after this many lost tips at most. One that was recalled is refused each
/// time, and must not keep its place until its deadline.
const LOSSES_MAX: u8 = 4;

/// An interactive transaction, or a batch that keeps the order beside those. Dropping it frees its
/// locks and its place.
pub struct Concurrent {
    volume: Arc<Volume>,
    kind: Kind,
    /// Whether its own URL asked for this.
    has_opted_in: bool,
    state: Mutex<State>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    OnSnapshot,
    /// Its running request needs a turn.
    InTurn,
    /// An earlier request has left it open in a turn, so it can neither wait nor start again.
    Serial,
}

struct State {
    number: TransactionNo,
    stage: Stage,
    /// What it had run before the running request, and the snapshot that it had read.
    earlier: Option<Transcript>,
    snapshot: Option<Head>,
    /// The last LSN that was saved in the state which the running statement sees.
    durable: Lsn,
    pins: Pins,
    footprint: Footprint,
    /// Why the running statement got no id of its own.
    refusal: Option<Refusal>,
    wait: Option<oneshot::Receiver<Verdict>>,
    /// When it began, moved on by the time of its waits.
    began: Instant,
    is_sent: bool,
    losses: u8,
    saved: Option<Lsn>,
}

impl Concurrent {
    /// The transaction that a request goes on with or begins, unless that is an ordinary one.
    pub fn of(
        request: &Request,
        volume: &Arc<Volume>,
        stream: &Stream,
        open: Option<&Session>,
    ) -> Result<Option<Arc<Self>>, Failure> {
        if let Some(open) = open {
            let Some(this) = open.concurrent.clone() else { return Ok(None) };
            return this.resume(request, open).map(|()| Some(this));
        }
        let is_plain = request.may_write.is_ok()
            && stream.expired.is_none()
            && stream.settings.state.shows_autocommit()
            && !matches!(request.terms, Terms::Replay(_));
        if !is_plain || !(request.is_concurrent || volume.concurrency.is_in_use()) {
            return Ok(None);
        }
        let kind = match leave_open(&request.requests) {
            false if request.will_write => Kind::Batch,
            true if request.is_concurrent && request.intent.starts_with_begin => {
                if request.will_write { Kind::Immediate } else { Kind::Deferred }
            }
            _ => return Ok(None),
        };
        let state = State {
            number: volume.concurrency.begin(kind, request.is_concurrent),
            stage: if kind == Kind::Batch { Stage::InTurn } else { Stage::OnSnapshot },
            earlier: None,
            snapshot: None,
            durable: Lsn::EMPTY,
            pins: Pins::default(),
            footprint: Footprint::default(),
            refusal: None,
            wait: None,
            began: Instant::now(),
            is_sent: false,
            losses: 0,
            saved: None,
        };
        let (volume, has_opted_in) = (volume.clone(), request.is_concurrent);
        Ok(Some(Self { volume, kind, has_opted_in, state: state.into() }.into()))
    }

    fn resume(&self, request: &Request, open: &Session) -> Result<(), Failure> {
        let state = &mut *self.state.lock();
        let has_lost_place = self.volume.concurrency.with(|it| {
            it.scheduler.set_silent(state.number, None);
            it.scheduler.has_lost_place(state.number)
        });
        if has_lost_place && !request.intent.only_rolls_back {
            return Err(rival("evicted", "it kept others waiting while its client was silent"));
        }
        match state.stage {
            Stage::OnSnapshot => state.earlier = open.transcript.clone(),
            _ => (state.stage, state.earlier) = (Stage::Serial, None),
        }
        Ok(())
    }

    pub fn is_batch(&self) -> bool {
        self.kind == Kind::Batch
    }

    pub fn is_on_snapshot(&self) -> bool {
        self.state.lock().stage == Stage::OnSnapshot
    }

    /// Whether its running request can start again.
    pub fn can_replay(&self) -> bool {
        self.state.lock().stage != Stage::Serial
    }

    /// The snapshot on which it must start again, if it has no cause to move to a later one.
    pub fn snapshot(&self) -> Option<Head> {
        self.state.lock().snapshot
    }

    /// Waits for whatever its next run needs.
    pub async fn await_next_run(&self) -> Result<(), Failure> {
        loop {
            let (wait, since) = (self.state.lock().wait.take(), Instant::now());
            let verdict =
                OptionFuture::from(wait.map(|it| self.volume.concurrency.verdict(it))).await;
            let state = &mut *self.state.lock();
            state.began += since.elapsed();
            if verdict == Some(Verdict::Deadlock) && !self.start_afresh(state) {
                return Err(rival("deadlock", "it and another each waited for the other"));
            }
            if state.stage != Stage::InTurn || self.ask_to_commit(state).is_ok() {
                return Ok(());
            }
        }
    }

    /// Says whether its request starts again after a run that has ended with this.
    pub fn runs_again_after(&self, failure: &Failure) -> bool {
        let state = &mut *self.state.lock();
        if failure.is_lost() {
            self.volume.concurrency.with(|it| it.scheduler.note_lost(state.number));
            state.losses = state.losses.saturating_add(1);
            // Unless its commit was sent, its replay has given other results.
            let was_sent = std::mem::take(&mut state.is_sent);
            return self.is_batch() || (was_sent && state.losses <= LOSSES_MAX);
        }
        if failure.is_for_want_of_turn() {
            state.stage = Stage::InTurn;
        }
        failure.is_blocked() || failure.is_for_want_of_turn()
    }

    /// Must come before a run takes a connection. It gives what that must replay first, unless it
    /// `has_open` the transaction's own.
    pub fn start_run(
        &self,
        has_open: bool,
        turn: Option<&Turn>,
    ) -> Result<Option<Transcript>, Failure> {
        let state = &mut *self.state.lock();
        self.check_order(state, turn)?;
        state.refusal = None;
        state.footprint.start_run();
        if has_open {
            return Ok(None);
        }
        state.pins.rewind();
        Ok(state.earlier.clone())
    }

    /// Must come before each statement runs.
    pub fn start_statement(&self, statement: &Statement, session: &Session) -> Result<(), Failure> {
        let state = &mut *self.state.lock();
        state.durable = session.durable;
        let tells = state.stage == Stage::OnSnapshot && !session.is_replaying;
        let is_writing = session.connection.is_writing() || statement.writes();
        let opens_with = state.footprint.start_statement(statement, tells, is_writing);
        let Some(first) = opens_with.filter(|_| is_writing) else { return Ok(()) };
        if self.volume.concurrency.with(|it| it.habits.takes_gate(first)) {
            return self.ask(state, Need::Locks(Claims::gate()));
        }
        self.volume.concurrency.with(|it| it.scheduler.leave_gate(state.number));
        Ok(())
    }

    /// Must come after each statement has run, also if it failed.
    pub fn end_statement(&self) -> Result<(), Failure> {
        let state = &mut *self.state.lock();
        let is_exclusive = |shape, is_writing| {
            self.volume.concurrency.with(|it| it.habits.is_exclusive(shape, is_writing))
        };
        state.footprint.end_statement(is_exclusive);
        match state.refusal.take() {
            None => Ok(()),
            Some(Refusal::NoBlock(table)) => {
                self.ask(state, Need::Block(table)).and(Err(Failure::blocked()))
            }
            Some(Refusal::NoRoom) if self.start_afresh(state) => Err(Failure::blocked()),
            Some(Refusal::NoRoom) => {
                Err(rival("no_ids", "it added more rows than the ids that were kept for it"))
            }
        }
    }

    /// Must come after a request's last statement, and before its results or its commit leave.
    pub fn end_run(&self, session: &mut Session) -> Result<(), Failure> {
        let state = &mut *self.state.lock();
        let is_writing = session.connection.is_writing();
        match state.stage {
            Stage::Serial => {}
            Stage::InTurn => {
                let source = session.connection.disk().source.as_ref();
                self.check_order(state, source.and_then(|it| it.turn.as_ref()))?;
                self.ask(state, Need::Locks(state.footprint.writes().clone()))?;
            }
            Stage::OnSnapshot if session.transcript.is_none() || state.pins.is_full() => {
                if is_writing {
                    return Err(Failure::for_want_of_turn());
                }
                // It has ended, or goes on as an ordinary reader.
                session.concurrent = None;
            }
            Stage::OnSnapshot => {
                let snapshot = session.connection.disk().shown();
                self.lock_reads(state, is_writing, snapshot.lsn)?;
                state.snapshot = session.connection.is_locked().then_some(snapshot);
            }
        }
        Ok(())
    }

    /// Lets those behind it go on, if the run's `ending` is its commit, which has `made` this state.
    pub fn note_ending(&self, ending: &Ending, made: Head) {
        let (Ending::Commit(turn, _) | Ending::Confirm(turn)) = ending else { return };
        let state = &mut *self.state.lock();
        state.is_sent = true;
        self.volume.concurrency.with(|it| {
            state.footprint.teach(&mut it.habits);
            it.scheduler.note_sent(state.number, Tip { tenure: turn.tenure(), state: made });
        });
    }

    /// Its client is about to be answered. `saved` is the commit that the request has made.
    pub fn note_answer(&self, saved: Option<Lsn>) {
        let state = &mut *self.state.lock();
        (state.saved, state.earlier) = (saved, None);
        state.footprint.note_answer();
        self.volume.concurrency.note_silent(state.number, state.began);
    }

    fn ask(&self, state: &mut State, need: Need) -> Result<(), Failure> {
        state.wait = self.volume.concurrency.ask(state.number, need);
        if state.wait.is_none() {
            return Ok(());
        }
        // Whoever it waits for will probably have changed what it reads.
        state.snapshot = None;
        Err(Failure::blocked())
    }

    fn ask_to_commit(&self, state: &mut State) -> Result<(), Failure> {
        self.ask(state, Need::Front)?;
        self.ask(state, Need::Locks(state.footprint.writes().clone()))
    }

    fn check_order(&self, state: &mut State, turn: Option<&Turn>) -> Result<(), Failure> {
        let Some(turn) = turn else { return Ok(()) };
        let tip = Tip { tenure: turn.tenure(), state: turn.state };
        match self.volume.concurrency.with(|it| it.scheduler.standing_on(state.number, tip)) {
            _ if state.stage == Stage::Serial => Ok(()),
            Standing::Next => Ok(()),
            Standing::Behind => Err(Failure::blocked()),
            Standing::Overtaken if self.start_afresh(state) => Err(Failure::blocked()),
            Standing::Overtaken => {
                Err(rival("overtaken", "another writer has committed since it was told the time"))
            }
        }
    }

    fn lock_reads(
        &self,
        state: &mut State,
        is_writing: bool,
        snapshot: Lsn,
    ) -> Result<(), Failure> {
        let Some(reads) = state.footprint.reads_to_lock(is_writing) else { return Ok(()) };
        self.ask(state, Need::Locks(reads.clone()))?;
        if self.volume.concurrency.with(|it| it.scheduler.is_outdated(&reads, snapshot)) {
            state.snapshot = None;
            return Err(Failure::blocked());
        }
        state.footprint.note_locked();
        Ok(())
    }

    /// Has it begin again behind all others, if its client has been told nothing. Says whether so.
    fn start_afresh(&self, state: &mut State) -> bool {
        if state.earlier.as_ref().is_some_and(|it| it.steps.len() > 1) {
            return false;
        }
        state.number = self.volume.concurrency.with(|it| {
            it.scheduler.end(state.number, None);
            it.scheduler.begin(self.kind)
        });
        (state.pins, state.footprint, state.snapshot) = Default::default();
        true
    }
}

/// A serial transaction gets no pins. If it gives way and runs again, others may have committed later
/// times and higher ids meanwhile.
impl Observer for Concurrent {
    fn now(&self, clock: i64) -> i64 {
        let State { number, stage, pins, footprint, durable, .. } = &mut *self.state.lock();
        let shared = &self.volume.concurrency;
        match stage {
            Stage::Serial => shared.with(|it| it.scheduler.time_at_front(clock)),
            _ if footprint.is_statement_writing() => {
                pins.time(|| shared.with(|it| it.scheduler.draw_time(*number, clock, *durable)))
            }
            _ => pins.time(|| clock),
        }
    }

    fn random(&self, bytes: &mut [u8]) {
        let state = &mut *self.state.lock();
        if state.stage != Stage::Serial {
            state.pins.random(bytes);
        }
    }

    fn new_rowid(&self, table: u32, least: i64) -> i64 {
        let State { number, stage, pins, refusal, .. } = &mut *self.state.lock();
        if *stage == Stage::Serial || refusal.is_some() {
            return least;
        }
        let draw =
            || self.volume.concurrency.with(|it| it.scheduler.draw_id(*number, table, least));
        // SQLite cannot wait here, so the statement runs to its end and is then dropped.
        pins.rowid(table, least, draw).inspect_err(|why| *refusal = Some(*why)).unwrap_or(least)
    }

    fn access(&self, access: Access) {
        self.state.lock().footprint.note(access);
    }
}

impl Drop for Concurrent {
    fn drop(&mut self) {
        let State { number, footprint, saved, .. } = self.state.get_mut();
        self.volume.concurrency.end(*number, self.has_opted_in, footprint.first(), *saved);
    }
}

/// Counts a transaction that fails for another's sake, and says why to its client.
fn rival(cause: &'static str, why: &str) -> Failure {
    METERS.count_rival(cause);
    let message = format!("the transaction is rolled back, as {why}; run it again");
    Failure { message, ..Failure::lost(Lsn::EMPTY) }
}
