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
//! A transaction is concurrent if the volume's [mode](crate::modes) allows it, and its writers queue.
//! Other writers ignore its locks and ids, so the node's [reservation](crate::reservation) keeps them
//! out. See `journal/concurrent-transactions.md`.

mod footprint;
mod gate;
mod membership;
mod observing;
mod origins;
mod pins;
mod rowids;
mod sending;
mod shared;
mod stamps;
mod touches;

use std::sync::Arc;

use fencepost_concurrency::{Kind, Need, Standing, Tip, TransactionNo, Verdict};
use fencepost_core::{Head, Lsn};
use fencepost_outcome::stream::Verb;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Duration, Instant};

use crate::limits::{READING_TIME_MAX, RUN_TIME_MAX};
use crate::meters::METERS;
use crate::modes::allow_concurrent;
use crate::reservation::Reservation;
use crate::session::{Ending, Session};
use crate::source::{Remote, Turn};
use crate::sqlite::memory::Charge;
use crate::streams::Stream;
use crate::transcript::Transcript;
use crate::volumes::Volume;
use crate::words::{
    begin_immediate, count_statements, end_before_writing, last_statement, leave_open,
    run_no_query, verb,
};
use crate::{Failure, Request, Terms};
use footprint::Footprint;
pub use footprint::Outcome;
use membership::Membership;
use pins::Pins;
use rowids::Rowids;
pub use shared::Concurrency;

/// A commit is replayed after this many lost tips at most. One that was recalled is refused each
/// time, and must not keep its place until its deadline.
const LOSSES_MAX: u8 = 4;

/// An interactive transaction, or a batch that keeps the order beside those. Dropping it frees its
/// locks and its place.
pub struct Concurrent {
    volume: Arc<Volume>,
    kind: Kind,
    reservation: Arc<Reservation>,
    /// Its first number, by which the reservation knows it.
    member: TransactionNo,
    state: Mutex<State>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    OnSnapshot,
    /// Its running request needs a turn.
    InTurn,
    /// Its running request needs a turn, but no pins and no locks, as it waits until all the others have finished.
    Alone,
    /// An earlier request has left it open in a turn, so it can neither wait nor start again.
    Serial,
}

impl Stage {
    fn is_unordered(self) -> bool {
        matches!(self, Self::Alone | Self::Serial)
    }
}

struct State {
    number: TransactionNo,
    stage: Stage,
    membership: Membership,
    /// What it had run before the running request, and the snapshot that it had read.
    earlier: Option<Transcript>,
    snapshot: Option<Head>,
    /// The last LSN that was saved in the state which the running statement sees.
    durable: Lsn,
    /// The same for the running request's first statement inside the transaction, on a snapshot.
    read_on: Option<Lsn>,
    /// That of the last reservation to which it was admitted.
    floor: Lsn,
    pins: Pins,
    footprint: Footprint,
    rowids: Rowids,
    /// Counts those as the node's memory.
    charge: Charge,
    charged: usize,
    /// Whether it has come to a statement that writes.
    has_written: bool,
    /// The same in the present run.
    is_writing: bool,
    /// Whether it has only read, and must come to the gate before its next lock.
    is_before_gate: bool,
    /// How long after `began` it was first answered under a lock.
    locked_after: Option<Duration>,
    /// Whether its running request ends with its COMMIT.
    is_committing: bool,
    /// Whether it has no other statement.
    only_commits: bool,
    /// Whether it must be the only one that is open, as it goes on in a turn.
    needs_volume: bool,
    /// The snapshot of its last answer.
    answered_on: Option<Head>,
    answered_at: Instant,
    wait: Option<oneshot::Receiver<Verdict>>,
    /// When its first request with a lock began, moved on by the time of its waits.
    began: Instant,
    is_sent: bool,
    losses: u8,
    saved: Option<Lsn>,
}

impl Concurrent {
    /// The transaction that a request begins, unless that is an ordinary one.
    pub async fn begin(
        request: &Request,
        remote: &Remote,
        volume: &Arc<Volume>,
        stream: &Stream,
    ) -> Option<Arc<Self>> {
        let is_plain = request.may_write.is_ok()
            && stream.expired.is_none()
            && stream.settings.state.shows_autocommit()
            && !matches!(request.terms, Terms::Replay(_));
        let is_under_way = volume.reservation.get().is_some_and(|it| it.takes_batches());
        let is_wanted = || {
            (is_under_way || volume.do_writers_queue(stream.writer.as_ref()))
                && !request.shows_unsaved
                && remote.service.homes().is_some()
        };
        let kind = match is_plain.then(|| leave_open(&request.requests))? {
            false if request.will_write && is_under_way => Kind::Batch,
            true if let Some(is_immediate) = begin_immediate(&request.requests)
                && is_wanted()
                && allow_concurrent(&request.volume).await =>
            {
                if is_immediate {
                    Kind::Immediate
                } else {
                    Kind::Deferred
                }
            }
            _ => return None,
        };
        let member = volume.concurrency.begin(kind);
        let state = State {
            number: member,
            stage: if kind == Kind::Batch { Stage::InTurn } else { Stage::OnSnapshot },
            membership: Membership::None,
            earlier: None,
            snapshot: None,
            durable: Lsn::EMPTY,
            read_on: None,
            floor: Lsn::EMPTY,
            pins: Pins::default(),
            footprint: Footprint::default(),
            rowids: Rowids::default(),
            charge: Charge::default(),
            charged: 0,
            has_written: false,
            is_writing: false,
            is_before_gate: false,
            locked_after: None,
            is_committing: false,
            only_commits: false,
            needs_volume: false,
            answered_on: None,
            answered_at: Instant::now(),
            wait: None,
            began: Instant::now(),
            is_sent: false,
            losses: 0,
            saved: None,
        };
        let reservation = volume.reservation.get_or_init(|| Reservation::new(remote.clone()));
        let (volume, reservation) = (volume.clone(), reservation.clone());
        Some(Arc::new(Self { volume, reservation, member, kind, state: state.into() }))
    }

    /// The transaction that a request goes on with, unless that is an ordinary one. If it must start
    /// again, its connection is taken away.
    pub fn resume(
        request: &Request,
        open: &mut Option<Box<Session>>,
    ) -> Result<Option<Arc<Self>>, Failure> {
        let Some(session) = open else { return Ok(None) };
        let Some(this) = session.transaction.concurrent.clone() else { return Ok(None) };
        let state = &mut *this.state.lock();
        // A replay in the turn of its later writes would take its reads from their snapshot.
        if request.will_write && !state.has_written && end_before_writing(&request.requests) {
            session.transaction.concurrent = None;
            return Ok(None);
        }
        state.is_committing = last_statement(&request.requests).map(verb) == Some(Verb::Commit);
        state.only_commits = state.is_committing
            && (count_statements(&request.requests) == 1 || run_no_query(&request.requests));
        if state.reads_until().is_some_and(|until| until <= Instant::now()) {
            state.footprint.become_reader();
            state.is_before_gate = true;
        }
        if state.membership == Membership::None {
            state.began = Instant::now();
        }
        if !this.volume.concurrency.resume(state.number, state.answered_at)
            && !request.intent.only_rolls_back
        {
            return Err(rival("evicted", "it kept others waiting for over 5 s"));
        }
        match state.stage {
            Stage::OnSnapshot => state.earlier = session.transaction.transcript.clone(),
            _ => (state.stage, state.earlier) = (Stage::Serial, None),
        }
        Ok(Some(this.clone()))
    }

    pub fn number(&self) -> TransactionNo {
        self.state.lock().number
    }

    /// Those for whose locks or places it waits.
    pub fn blockers(&self) -> Vec<TransactionNo> {
        let state = self.state.lock();
        self.volume.concurrency.with(|it| it.scheduler.blockers(state.number))
    }

    pub fn is_batch(&self) -> bool {
        self.kind == Kind::Batch
    }

    pub fn is_on_snapshot(&self) -> bool {
        self.state.lock().stage == Stage::OnSnapshot
    }

    /// Whether its running request is known to wait for a turn, given whether that `writes`.
    pub fn needs_turn(&self, writes: bool) -> bool {
        let state = self.state.lock();
        match state.stage {
            Stage::OnSnapshot => state.is_committing && (writes || state.has_written),
            _ => writes,
        }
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
            self.await_admission().await?;
            let (wait, since) = (self.state.lock().wait.take(), Instant::now());
            let verdict =
                OptionFuture::from(wait.map(|it| self.volume.concurrency.verdict(it))).await;
            let state = &mut *self.state.lock();
            state.began += since.elapsed();
            if verdict == Some(Verdict::Deadlock)
                && !self.start_afresh(state)
                && !state.goes_on_reading()
            {
                self.fall_back(state, "deadlock", "it and another each waited for the other")?;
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
            return self.is_batch()
                || (was_sent && state.losses <= LOSSES_MAX)
                || state.goes_on_reading();
        }
        let runs_again = failure.is_blocked() || failure.is_for_want_of_turn();
        if failure.is_for_want_of_turn() {
            state.stage = Stage::InTurn;
            if state.only_commits {
                self.volume.concurrency.with(|it| it.scheduler.note_committing(state.number));
            }
        }
        runs_again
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
        state.footprint.start_run(!has_open);
        state.read_on = None;
        if has_open {
            return Ok(None);
        }
        state.pins.rewind();
        state
            .rowids
            .rewind(self.volume.concurrency.with(|it| it.scheduler.has_place(state.number)));
        Ok(state.earlier.clone())
    }

    /// Must come after a request's last statement, and before its results or its commit leave.
    pub fn end_run(&self, session: &mut Session) -> Result<(), Failure> {
        let state = &mut *self.state.lock();
        let (is_writing, stage) = (session.connection.is_writing(), state.stage);
        let has_ended = session.connection.is_autocommit();
        match stage {
            Stage::Alone | Stage::Serial => {}
            // It would go on as a serial one, past the locks and places of those who are open.
            Stage::InTurn if !has_ended && self.go_alone(state) => {
                return Err(Failure::blocked());
            }
            Stage::InTurn => {
                let source = session.connection.disk().source.as_ref();
                self.check_order(state, source.and_then(|it| it.turn.as_ref()))?;
                self.ask(state, Need::Locks(state.footprint.writes().clone()))?;
                self.take_margins(state, None)?;
            }
            Stage::OnSnapshot
                if has_ended
                    || session.transaction.transcript.is_none()
                    || state.pins.is_full() =>
            {
                if is_writing {
                    self.volume.concurrency.with(|it| it.scheduler.outgrow(state.number));
                    state.needs_volume = state.membership.has_told();
                    return Err(Failure::for_want_of_turn());
                }
                // It has ended, or goes on as an ordinary reader. An error that has rolled it back is a result too.
                if let Some(snapshot) = state.read_on.filter(|_| state.has_written) {
                    self.lock_reads(state, true, snapshot)?;
                }
                if has_ended && state.has_written {
                    session.drop_note();
                }
                session.transaction.concurrent = None;
            }
            Stage::OnSnapshot => {
                let snapshot = session.connection.disk().shown();
                self.lock_reads(state, is_writing, snapshot.lsn)?;
                state.snapshot = session.connection.is_locked().then_some(snapshot);
                state.answered_on = state.snapshot;
            }
        }
        Ok(())
    }

    /// Lets those behind it go on, if the run's `ending` is its commit, which has `made` this state.
    pub fn note_ending(&self, ending: &Ending, made: Head) {
        let (Ending::Commit(turn, _) | Ending::Confirm(turn)) = ending else { return };
        let state = &mut *self.state.lock();
        state.is_sent = true;
        state.pins.note_told(state.has_written);
        self.reservation.note_sent(self.member);
        self.volume.concurrency.with(|it| {
            state.footprint.teach(&mut it.habits);
            for (table, used) in state.rowids.used() {
                // It has its ids, whatever becomes of those behind it.
                _ = it.scheduler.note_ids(state.number, table, used, true);
            }
            it.scheduler.note_sent(state.number, Tip { tenure: turn.tenure(), state: made });
        });
    }

    /// Its client is about to be answered. `saved` is the commit that the request has made. It `is_between_turns`
    /// if it stays open and holds none.
    pub fn note_answer(&self, saved: Option<Lsn>, is_between_turns: bool) {
        let state = &mut *self.state.lock();
        (state.saved, state.earlier, state.answered_at) = (saved, None, Instant::now());
        // Its next turn comes after all who are admitted, so none of them may wait for it.
        if is_between_turns && state.stage != Stage::OnSnapshot {
            self.step_out(state);
        }
        state.footprint.note_answer();
        state.pins.note_told(state.has_written);
        let until = state.began + RUN_TIME_MAX;
        if state.membership != Membership::None {
            state.locked_after.get_or_insert_with(|| state.began.elapsed());
        }
        let until = state.reads_until().map_or(until, |it| it.min(until));
        self.volume.concurrency.note_silent(state.number, until);
        self.note_silent(state, until);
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
        if state.needs_volume {
            self.ask(state, Need::volume())?;
        }
        self.ask(state, Need::Front)?;
        self.ask(state, Need::Locks(state.footprint.writes().clone()))
    }

    fn check_order(&self, state: &mut State, turn: Option<&Turn>) -> Result<(), Failure> {
        let Some(turn) = turn else { return Ok(()) };
        let tip = Tip { tenure: turn.tenure(), state: turn.state };
        match self.volume.concurrency.with(|it| it.scheduler.standing_on(state.number, tip)) {
            _ if state.stage.is_unordered() => Ok(()),
            Standing::Next => Ok(()),
            Standing::Behind => Err(Failure::blocked()),
            Standing::Overtaken if self.start_afresh(state) => Err(Failure::blocked()),
            Standing::Overtaken => {
                let why = "another writer has committed since it was told the time";
                self.fall_back(state, "overtaken", why).and(Err(Failure::blocked()))
            }
        }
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
        (state.pins, state.rowids, state.footprint, state.snapshot) = Default::default();
        true
    }
}

impl State {
    /// When it loses the locks that it took in case it would write, unless it has written.
    fn reads_until(&self) -> Option<Instant> {
        let locked_after = self.locked_after.filter(|_| !self.has_written)?;
        Some(self.began + locked_after + READING_TIME_MAX)
    }

    /// One that has only read must not fail for the locks that it took in case it would write. So it goes
    /// back to its snapshot, and takes no more. Says whether so.
    fn goes_on_reading(&mut self) -> bool {
        let may = !self.has_written && self.stage == Stage::OnSnapshot;
        let goes_on = may && self.answered_on.is_some() && self.footprint.become_reader();
        if goes_on {
            self.snapshot = self.answered_on;
        }
        goes_on
    }
}

impl Drop for Concurrent {
    fn drop(&mut self) {
        let State { number, saved, .. } = self.state.get_mut();
        self.volume.concurrency.end(*number, self.kind, *saved);
        self.reservation.leave(self.member);
    }
}

/// Counts a transaction that fails for another's sake, and says why to its client.
fn rival(cause: &'static str, why: &str) -> Failure {
    METERS.count_rival(cause);
    let message = format!("the transaction is rolled back, as {why}; run it again");
    Failure { message, ..Failure::lost(Lsn::EMPTY) }
}
