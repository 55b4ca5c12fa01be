//! Takes a request through its turn, its run and its commit.
//!
//! A writer runs without a turn in two cases.
//!
//! - If the volume's head is this node's own last commit, there is no sign of a rival. A brief writer
//!   then runs *optimistically*: its commit is its only message to the sequencer. Unless that is saved,
//!   it runs again in a turn.
//! - In a turn it reads only what the node has. At the first page that it lacks, it gives up its seat
//!   and makes a *prefetch run*, which waits for each page. All that it wrote and answered there is
//!   dropped, and it queues again.

mod attempt;
mod commit;
pub mod cores;
mod pool;
mod runs;
mod scouts;
mod seats;
mod settling;
pub mod threads;
pub mod waiting;
mod write_queue;

use std::sync::Arc;

use fencepost_core::{Author, CommitId, Error, Head, Lsn, Proposal, VolumeName};
use fencepost_outcome::stream::Intent;
use fencepost_service::{Service, Transaction};
use futures::FutureExt;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, timeout, timeout_at};

use crate::Failure;
use crate::concurrent::Concurrent;
use crate::hrana::{StreamRequest, StreamResult};
use crate::ids::Ids;
use crate::lease::confirm_locks;
use crate::limits::{ANSWER_TIME_MAX, RUN_TIME_MAX};
use crate::meters::METERS;
use crate::open::{Ended, OpenTransaction, TurnState};
use crate::overview::{Blocked, Overview};
use crate::pauses::Pauses;
use crate::recovery::Terms;
use crate::reports::{self, AsReport, Report};
use crate::session::Session;
use crate::source::{Remote, Source};
use crate::sqlite::memory::{AnswerCharge, Overdraft, Pace};
use crate::sqlite::stop_late_statements;
use crate::streams::{Baton, Number, Stream, Streams, gone};
use crate::volumes::{Volume, Volumes};
use crate::words::{leave_open, run_no_query};
use attempt::{Attempt, BRIEF_TIME_MAX, Ran};
use commit::Commit;
pub use pool::set_spare_memory;
use runs::Runs;
pub use seats::{Seat, Seats};
use threads::{Kind, Threads};
pub use write_queue::WriteQueue;

/// One pipeline.
pub struct Request {
    /// The database.
    pub volume: VolumeName,
    /// Whether its token may commit there. It must be allowed to read.
    pub may_write: Result<(), Error>,
    /// The state to read in the place of the head. It then may not write.
    pub past: Option<Lsn>,
    /// The subject of its token, for what it commits.
    pub author: Option<Author>,
    /// Whether it may commit, and [`will_write`](crate::will_write).
    pub will_write: bool,
    /// Whether its open transaction is answered at once, even from commits that may yet be lost.
    pub shows_unsaved: bool,
    /// Whether its client may start a new stream unasked, whenever no transaction is open.
    pub may_drop_stream: bool,
    /// Whether it may pass the usual limits.
    pub as_report: AsReport,
    /// The id of its commit, if it makes one.
    pub id: CommitId,
    /// Its stream.
    pub baton: Baton,
    /// What to run, in order.
    pub requests: Vec<StreamRequest>,
    /// What their [words](crate::intent) show.
    pub intent: Intent,
    /// Where it may start, if it will write.
    pub terms: Terms,
}

/// The answer to a [`Request`].
pub struct Reply {
    /// `None` once the stream is closed.
    pub baton: Option<Baton>,
    /// One for each request.
    pub results: Vec<StreamResult>,
    /// Its commit, or the durable state that it read. `None` inside a transaction that writes.
    pub lsn: Option<Lsn>,
    /// Whether `lsn` is a commit that it made.
    pub has_saved: bool,
    charge: AnswerCharge,
    _overdraft: Option<Overdraft>,
}

impl Reply {
    /// Roughly the size of its results.
    pub fn bytes(&self) -> usize {
        self.charge.bytes()
    }
}

/// Gets each proposal before it is sent, with the attempt that made it and the state that it builds on.
pub type Attach = dyn Fn(&dyn Transaction, Head, &mut Proposal) + Send + Sync;

/// A node's SQL.
pub struct Runner {
    service: Arc<dyn Service>,
    attach: Arc<Attach>,
    threads: Threads,
    volumes: Volumes,
    ids: Ids,
    streams: Streams,
    pauses: Pauses,
}

impl Runner {
    /// Must be called on the runtime of `service`, and before the process first uses SQLite.
    pub fn new(service: Arc<dyn Service>, attach: Arc<Attach>) -> Self {
        crate::sqlite::initialize();
        Self {
            service,
            attach,
            threads: Threads::start(),
            volumes: Volumes::start(),
            ids: Ids::start(),
            streams: Streams::start(),
            pauses: Pauses::start(stop_late_statements),
        }
    }

    /// Ends a stream that this node holds.
    pub fn end(&self, volume: &VolumeName, baton: Baton) {
        if let Baton::Held { number, .. } = baton {
            self.streams.end(volume, number);
        }
    }

    /// `waiting` counts those on this node that wait for a volume's turn.
    pub fn overview(&self, waiting: impl Fn(&VolumeName) -> usize) -> Overview {
        let blocked = self.volumes.at_work().into_iter().map(|volume| {
            let (for_turn, open) = (waiting(&volume), self.open_transactions(&volume));
            Blocked::new(volume, for_turn, open)
        });
        Overview::of_node(crate::costs::longest(), blocked.collect())
    }

    /// The volume's transactions that are open on this node, from the oldest.
    pub fn open_transactions(&self, volume: &VolumeName) -> Vec<OpenTransaction> {
        self.volumes.peek(volume).map(|it| it.open.list()).unwrap_or_default()
    }

    /// Rolls one of those back. With `None` there is no such transaction here.
    pub fn end_transaction(&self, volume: &VolumeName, id: &str) -> Option<Ended> {
        Some(self.streams.end_for_operator(volume, &self.volumes.peek(volume)?.open.find(id)?))
    }

    /// Sees to it that a transaction which another node holds can never commit, and says whether
    /// that is done. The work goes on if the result is dropped.
    pub fn forbid(
        &self,
        volume: &VolumeName,
        number: Number,
    ) -> impl Future<Output = bool> + use<> {
        let remote = self.remote(volume);
        let recall =
            fencepost_bucket::spawn_off_loop(async move { gone::cancel(number, &remote).await });
        recall.map(|recalled| matches!(recalled, Ok(Ok(_))))
    }

    /// Answers within [`ANSWER_TIME_MAX`] of `began`, unless it is a report. It may be dropped at any point.
    pub async fn run(self: &Arc<Self>, request: Request, began: Instant) -> Result<Reply, Failure> {
        let of_report = reports::time_max().filter(|_| request.as_report == AsReport::Now);
        let (request, deadline) = (Arc::new(request), began + of_report.unwrap_or(ANSWER_TIME_MAX));
        let outcome = self.run_until(&request, deadline).await.map_err(|failure| {
            if let Some(time_max) = of_report.filter(|_| Instant::now() >= deadline) {
                return Failure::report_too_slow(time_max);
            }
            let was_paused = failure.is_too_slow() && self.pauses.any_within(RUN_TIME_MAX);
            if was_paused { Failure::late() } else { failure }
        });
        let outcome = match (outcome, &request.terms) {
            (
                Ok(Reply { has_saved: false, .. }) | Err(Failure { error: Error::Invalid(_), .. }),
                Terms::Replay(commit),
            ) => Err(Failure::replay_differs(commit)),
            (Err(_), Terms::Replay(commit)) => Err(Failure::results_lost(commit)),
            (outcome, _) => outcome,
        };
        match outcome.as_ref().err() {
            Some(failure) if failure.needs_report() => METERS.count_rerun("report"),
            failure => METERS.count_request(&request, failure),
        }
        outcome
    }

    async fn run_until(
        self: &Arc<Self>,
        request: &Arc<Request>,
        deadline: Instant,
    ) -> Result<Reply, Failure> {
        let remote = Remote { past: request.past, ..self.remote(&request.volume) };
        let (mut stream, open) = self.streams.resume(request, &remote, deadline).await?;
        let asker = Arc::new(());
        stream.asker = Arc::downgrade(&asker);
        let outcome = self.run_on(request, remote, &mut stream, open, deadline).await;
        outcome.map_err(|failure| self.streams.note_failure(&stream, failure))
    }

    async fn run_on(
        self: &Arc<Self>,
        request: &Arc<Request>,
        remote: Remote,
        stream: &mut Stream,
        mut open: Option<Box<Session>>,
        deadline: Instant,
    ) -> Result<Reply, Failure> {
        let is_in_turn = open.as_deref_mut().and_then(Session::turn_ends_at).is_some();
        let volume = self.volumes.get(&request.volume);
        let will_queue = request.will_write && request.may_write.is_ok() && !is_in_turn;
        if will_queue && stream.writer.is_none() {
            stream.writer = Some(volume.note_writer());
        }
        let concurrent = match open {
            Some(_) => Concurrent::resume(request, &mut open)?,
            None => {
                let begun = Concurrent::begin(request, &remote, &volume, stream).await;
                if let Some(begun) = &begun {
                    let admitted = timeout_at(deadline, self.service.admit(&request.volume));
                    admitted.await.map_err(|_| Failure::late())??;
                    begun.restart_time();
                }
                begun
            }
        };
        if stream.entry.is_none() && leave_open(&request.requests) {
            stream.entry = Some(volume.open.add());
        }
        stream.entry.as_ref().inspect(|it| it.note_request(request, concurrent.as_ref()));
        // This costs a round trip to the sequencer, so statements that stay on a snapshot do without.
        let needs_turn = concurrent.as_ref().map_or(will_queue, |it| it.needs_turn(will_queue));
        if let Some(concurrent) = concurrent.clone()
            && open.as_deref().is_some_and(|open| self.commits_at_once(request, &volume, open))
        {
            let (request, stream) = (request.clone(), stream.clone());
            let commit = Commit { request, remote, volume, stream, concurrent, deadline };
            return Box::pin(commit.run(self.clone(), open.expect("it was looked at"))).await;
        }
        if let Some(ticket) = stream.ticket.as_mut().filter(|_| needs_turn) {
            timeout_at(deadline, ticket.renew(&remote)).await.map_err(|_| Failure::late())??;
        }
        Runs { runner: self, request, remote, volume, stream, concurrent, deadline }.run(open).await
    }

    /// Fails only if the request is not worth a turn. Other failures are for its real run to find.
    async fn prefetch(&self, attempt: Attempt) -> Result<(), Failure> {
        let (volume, remote) = (attempt.volume.clone(), attempt.remote.clone());
        let kind = Kind::Prefetching;
        let prepare = async {
            let source = Source::in_turn(attempt.remote.latest().await?).await?;
            // The commit is sent only by polling `durable`, which is dropped here.
            Ok(move || attempt.run_apart(Some(source), kind).map(|ran| ran.open.is_some()))
        };
        match self.threads.run(kind, &volume.threads, true, prepare).await? {
            // Its next statements are not known yet, and will run in its turn.
            Ok(true) => volume.likely.fetch(&remote).await,
            Err(failure) if failure.is_too_slow() || failure.is_crowded() => return Err(failure),
            Ok(false) | Err(_) => {}
        }
        Ok(())
    }

    fn remote(&self, volume: &VolumeName) -> Remote {
        Remote {
            service: self.service.clone(),
            volume: volume.clone(),
            ids: self.ids.clone(),
            past: None,
            is_reserved: false,
        }
    }

    async fn attempt(
        self: &Arc<Self>,
        mut attempt: Attempt,
        writes: bool,
    ) -> Result<Reply, Failure> {
        let (volume, in_new_turn) = (attempt.volume.clone(), attempt.wants_turn(writes));
        match in_new_turn.then(|| volume.first_in_line.try_acquire()).transpose() {
            Ok(first_in_line) => self.run_and_settle(attempt, in_new_turn, first_in_line).await,
            Err(_) => {
                let this = self.clone();
                let work = async move { this.run_and_settle(attempt, true, None).await };
                volume.write_queue.run(work).await
            }
        }
    }

    async fn run_and_settle(
        &self,
        attempt: Attempt,
        in_new_turn: bool,
        first_in_line: Option<SemaphorePermit<'_>>,
    ) -> Result<Reply, Failure> {
        let (request, deadline) = (attempt.request.clone(), attempt.deadline);
        let (volume, concurrent) = (attempt.volume.clone(), attempt.concurrent.clone());
        let remote = concurrent.is_some().then(|| attempt.remote.clone());
        if first_in_line.is_some() {
            volume.threads.choose_thread().await;
        }
        let optimistic = if first_in_line.is_some() { self.optimistic(&attempt) } else { None };
        let is_optimistic = optimistic.is_some();
        let ran = match optimistic {
            Some(source) => doubt(self.run_briefly(attempt, Some(source), Kind::Writing)),
            None => {
                let run = Box::pin(timeout_at(deadline, self.run_sql(attempt, in_new_turn)));
                run.await.map_err(|_| Failure::late())?
            }
        };
        let Ran { mut stream, mut open, share, results, charge, overdraft, commits, durable } =
            ran?;
        drop(first_in_line);
        if open.is_none() {
            stream.note_end();
        }
        let durable = match concurrent.clone().zip(remote).filter(|_| commits) {
            Some((concurrent, remote)) => concurrent.see_through(durable, remote),
            None => durable,
        };
        let lsn = match timeout_at(deadline, durable).await {
            Ok(Err(failure)) if is_optimistic && failure.is_lost() => {
                return Err(Failure::for_want_of_turn());
            }
            Ok(lsn) => lsn?,
            Err(_) if commits => return Err(Failure::unknown(request.id.clone())),
            Err(_) => return Err(Failure::late()),
        };
        if open.is_some() || concurrent.is_some() {
            let confirmed = confirm_locks(open.as_deref_mut(), concurrent.as_deref());
            Box::pin(timeout_at(deadline, confirmed)).await.map_err(|_| Failure::late())??;
        }
        lsn.inspect(|lsn| volume.note_saved(*lsn));
        let is_between_turns =
            !commits && open.as_mut().is_some_and(|it| it.turn_ends_at().is_none());
        concurrent.inspect(|it| it.note_answer(lsn.filter(|_| commits), is_between_turns));
        // The later it is, the fewer commits must look for a ban.
        let permit = || {
            let asked = self.service.homes().map(|homes| homes.last_permit(&request.volume));
            volume.permit().max(asked.unwrap_or_default())
        };
        list(&request, &volume, &mut stream, open.as_deref_mut());
        let baton = self.streams.suspend(&request.volume, stream, open, share, permit);
        Ok(Reply { baton, results, lsn, has_saved: commits, charge, _overdraft: overdraft })
    }

    /// What stands in for a turn, if the attempt should do without one.
    fn optimistic(&self, attempt: &Attempt) -> Option<Source> {
        let Attempt { request, remote, volume, may_be_optimistic, .. } = attempt;
        let may = *may_be_optimistic && self.threads.expects_brief(Kind::Writing, &volume.threads);
        let own = may.then(|| volume.last_written())??;
        request.terms.optimistic(remote).filter(|source| source.head.is_same(&own))
    }

    async fn run_sql(&self, mut attempt: Attempt, in_new_turn: bool) -> Result<Ran, Failure> {
        if attempt.request.as_report == AsReport::Now {
            return Box::pin(run_report(attempt)).await;
        }
        let (volume, mut source) = (attempt.volume.clone(), None);
        if in_new_turn {
            source = Some(turn(&mut attempt).await?);
        }
        let is_in_turn = attempt.open.as_deref_mut().and_then(Session::turn_ends_at).is_some();
        let kind = match &*attempt.request {
            _ if in_new_turn || is_in_turn => Kind::Writing,
            _ if attempt.is_on_snapshot() => Kind::Concurrent,
            Request { may_write: Err(_), .. } => Kind::OnlyReading,
            Request { requests, .. } if run_no_query(requests) => Kind::Framing,
            _ => Kind::Reading,
        };
        let may_be_brief = attempt.may_be_brief;
        let is_brief = || may_be_brief && self.threads.expects_brief(kind, &volume.threads);
        if source.is_none() && is_brief() {
            source = attempt.snapshot().await?;
        }
        volume.threads.choose_thread().await;
        match source {
            _ if (source.is_some() || attempt.has_source()) && is_brief() => {
                self.run_briefly(attempt, source, kind)
            }
            source => self.run_apart(attempt, source.filter(|_| in_new_turn), kind).await,
        }
    }

    fn run_briefly(
        &self,
        attempt: Attempt,
        source: Option<Source>,
        kind: Kind,
    ) -> Result<Ran, Failure> {
        let pace = if fencepost_bucket::is_on_loop() { Pace::OnLoop } else { Pace::Brief };
        METERS.loop_runs.inc_by((pace == Pace::OnLoop).into());
        let (began, ran) = (Instant::now(), attempt.run(source, kind, pace));
        if ran.as_ref().is_err_and(Failure::is_long) {
            self.threads.note_waste(kind, began.elapsed().min(BRIEF_TIME_MAX));
        }
        ran
    }

    /// A reader takes its snapshot only once it has its place.
    async fn run_apart(
        &self,
        attempt: Attempt,
        mut source: Option<Source>,
        kind: Kind,
    ) -> Result<Ran, Failure> {
        let (volume, will_wait) = (attempt.volume.clone(), attempt.will_wait);
        let prepare = async move {
            if source.is_none() {
                source = attempt.snapshot().await?;
            }
            Ok(move || attempt.run_apart(source, kind))
        };
        Box::pin(self.threads.run(kind, &volume.threads, will_wait, prepare)).await?
    }
}

async fn run_report(attempt: Attempt) -> Result<Ran, Failure> {
    let report = Report::wait_for_place(&attempt.request).await?;
    let source =
        timeout(ANSWER_TIME_MAX, attempt.snapshot()).await.map_err(|_| Failure::late())??;
    let run = move |report| {
        Attempt { report: Some(report), ..attempt }.run(source, Kind::Reading, Pace::Apart)
    };
    report.run(run).await
}

async fn turn(attempt: &mut Attempt) -> Result<Source, Failure> {
    let Attempt { request, remote, volume, stream, is_batch, .. } = attempt;
    let seats = volume
        .reservation
        .get()
        .filter(|_| remote.is_reserved)
        .map_or(&volume.seats, |it| &it.seats);
    let (asked_at, mut has_booked) = (Instant::now(), false);
    let seat = || {
        // An open transaction's results leave before the sequencer has checked its state.
        if !*is_batch {
            seats.give_up();
            let remote = remote.clone();
            return async move { remote.begin().await }.boxed();
        }
        let seat;
        (seat, has_booked) = seats.take(|| seats::queue(remote.clone()));
        seat
    };
    stream.note_turn(TurnState::Awaited);
    let source = request.terms.turn(remote, seat).await?;
    stream.note_turn(TurnState::None);
    METERS.got_turn(asked_at);
    let turn = source.turn.as_ref().expect("it is in one");
    volume.note_turn(turn);
    // Its rival may be on another node, where it is alone too.
    if !*is_batch && !turn.unsaved.is_empty() {
        volume.note_queue();
    }
    if has_booked {
        seats.note_unsaved(if volume.has_written(&source) { turn.unsaved.len() } else { 0 });
    }
    Ok(if *is_batch { source } else { source.known_current() })
}

/// Has the stream's entry stand for the transaction that a request has left `open`, if there is one.
fn list(request: &Request, volume: &Volume, stream: &mut Stream, open: Option<&mut Session>) {
    let Some(open) = open else { return stream.entry = None };
    let is_new = !open.goes_on && request.baton.state().is_held_open();
    let entry = stream.entry.take().filter(|_| !is_new).unwrap_or_else(|| {
        let entry = volume.open.add();
        entry.note_request(request, None);
        entry
    });
    entry.note_answer(open.turn_ends_at().is_some());
    stream.entry = Some(entry);
}

/// Counts an optimistic run as lost, unless it commits or runs again anyway. Only a commit proves that
/// its state was the tip: a check of its reads would pass over a commit with an id and no writes.
fn doubt(ran: Result<Ran, Failure>) -> Result<Ran, Failure> {
    match ran {
        Ok(Ran { commits: true, open: None, .. }) => ran,
        Err(ref failure) if failure.is_long() || failure.is_cold() || failure.is_worn() => ran,
        _ => Err(Failure::for_want_of_turn()),
    }
}
