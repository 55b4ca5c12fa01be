//! One run of a request's SQL, on whichever thread calls it.

use std::{sync::Arc, time::Duration};

use fencepost_core::{Error, Lsn};
use futures::future::{BoxFuture, FutureExt};
use tokio::time::Instant;

use super::cores::{self, Claim};
use super::{Attach, Request, settling::settle, threads::Kind, waiting};
use crate::Failure;
use crate::concurrent::Concurrent;
use crate::erased;
use crate::hrana::StreamResult;
use crate::limits::{RUN_TIME_MAX, cache_bytes_max, connection_bytes_max};
use crate::meters::METERS;
use crate::pipeline::Pipeline;
use crate::reports::{AsReport, Report};
use crate::session::{Ending, Session};
use crate::source::{Remote, Source};
use crate::sqlite::memory::{self, AnswerCharge, Charge, Metered, Overdraft, Pace, Refusal};
use crate::sqlite::out_of_memory;
use crate::streams::{Baton, Share, Stream, Streams};
use crate::volumes::Volume;
use crate::words::{close, leave_open, run_statements, will_write_with};

/// A brief run that neither loops nor allocates is stopped at the watchdog's first look after this.
pub const BRIEF_TIME_MAX: Duration = Duration::from_millis(100);
/// A request that runs out of memory gets a new connection, if its first came with more than this.
const INHERITED_BYTES_MAX: usize = 1 << 20;

/// Until it is answered, a commit is held as its proposal and as what is sent to the bucket.
const COMMIT_COPIES: usize = 2;

/// A read that runs out of time after so many waits for pages is a cold scan, and no outage.
const SCAN_WAITS_MIN: u32 = 16;

pub struct Attempt {
    pub request: Arc<Request>,
    pub remote: Remote,
    pub attach: Arc<Attach>,
    pub volume: Arc<Volume>,
    pub streams: Streams,
    pub stream: Stream,
    /// The connection with the stream's open transaction.
    pub open: Option<Box<Session>>,
    pub deadline: Instant,
    pub misses: Misses,
    /// Whether it may use an idle connection.
    pub may_inherit: bool,
    /// Whether it neither finds nor seems to leave a transaction open.
    pub is_batch: bool,
    /// Whether it can start again, and is not known to be long.
    pub may_be_brief: bool,
    /// Whether it may do without a turn, if it is brief.
    pub may_be_optimistic: bool,
    /// Whether its last run was dropped for want of a [berth](waiting).
    pub will_wait: bool,
    /// Set if it has waited for a core.
    pub claim: Option<Claim>,
    pub concurrent: Option<Arc<Concurrent>>,
    /// Set once a report has its place.
    pub report: Option<Report>,
}

/// What a run does about a page that the node lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Misses {
    Wait,
    /// If it is in a turn, it fails as [cold](Failure::cold).
    GiveWay,
    /// It waits, and its turn is only pretended.
    Prefetch,
}

/// A request whose SQL has run.
pub struct Ran {
    pub stream: Stream,
    pub open: Option<Box<Session>>,
    pub share: Share,
    pub results: Vec<StreamResult>,
    pub charge: AnswerCharge,
    pub overdraft: Option<Overdraft>,
    pub commits: bool,
    /// See [`settle`]. Nothing is sent until it is polled.
    pub durable: BoxFuture<'static, Result<Option<Lsn>, Failure>>,
}

impl Attempt {
    /// A request that waits for its turn before it runs takes no thread and no reader's place.
    pub fn wants_turn(&mut self, writes: bool) -> bool {
        if let Some(concurrent) = self.concurrent.as_ref().filter(|it| it.can_replay()) {
            return !concurrent.is_on_snapshot();
        }
        let Some(session) = &mut self.open else { return writes };
        let (Request { requests, may_write, .. }, texts) = (&*self.request, &self.stream.texts);
        let by_stored = || !texts.is_empty() && will_write_with(requests, texts);
        may_write.is_ok()
            && session.turn_ends_at().is_none()
            && session.wants_turn(writes || by_stored(), run_statements(requests))
    }

    pub fn is_on_snapshot(&self) -> bool {
        self.concurrent.as_ref().is_some_and(|it| it.is_on_snapshot())
    }

    fn may_become_report(&self) -> bool {
        let Request { as_report, baton, will_write, .. } = *self.request;
        let is_alone =
            self.is_batch && matches!(baton, Baton::Free(_)) && self.concurrent.is_none();
        as_report == AsReport::IfNeeded && is_alone && !will_write
    }

    /// Whether its open transaction has read or written, and so keeps its state.
    pub fn has_source(&self) -> bool {
        self.open.as_ref().is_some_and(|it| it.connection.is_locked())
    }

    /// The state for a run without a turn. `None` if the open transaction has one.
    pub fn snapshot(&self) -> impl Future<Output = Result<Option<Source>, Error>> + use<> {
        let has_source = self.has_source();
        let (remote, kept) =
            (self.remote.clone(), self.concurrent.as_ref().and_then(|it| it.snapshot()));
        async move {
            match kept {
                _ if has_source => Ok(None),
                Some(head) => Ok(Some(Source { head, turn: None })),
                None => remote.snapshot().await.map(Some),
            }
        }
    }

    /// Runs it on a thread of its own.
    pub fn run_apart(mut self, source: Option<Source>, kind: Kind) -> Result<Ran, Failure> {
        let (writes, claim) =
            (matches!(kind, Kind::Writing | Kind::Prefetching), self.claim.take());
        let can_start_again = self.open.is_none();
        if !writes && (can_start_again || self.is_on_snapshot()) {
            waiting::allow_restart();
        }
        // The pages of a prefetch run are of use to others too.
        let asker = (kind != Kind::Prefetching).then(|| self.stream.asker.clone());
        match cores::watching(writes, claim, can_start_again, asker, || {
            self.run(source, kind, Pace::Apart)
        }) {
            (Err(failure), true) if failure.is_too_slow() || failure.is_late() => {
                Err(Failure::crowded())
            }
            (ran, _) => ran,
        }
    }

    /// A `source` is given unless the open transaction has one.
    pub fn run(self, source: Option<Source>, kind: Kind, pace: Pace) -> Result<Ran, Failure> {
        let (is_on_snapshot, may_become_report) = (self.is_on_snapshot(), self.may_become_report());
        let may_become_report = may_become_report && pace == Pace::Apart && kind.only_reads();
        // It goes last, when the connection and its files have.
        let report = self.report;
        let Self { request, remote, volume, streams, mut stream, open, .. } = self;
        let Self { deadline, misses, may_inherit, concurrent, .. } = self;
        let turn = source.as_ref().and_then(|source| source.turn.as_ref());
        let owed = concurrent.as_ref().map_or(Ok(None), |it| it.start_run(open.is_some(), turn))?;
        // A prefetch run leaves the writers' connection to them.
        let is_real = misses != Misses::Prefetch;
        let in_turn = is_real && source.as_ref().is_some_and(|source| source.turn.is_some());
        let (was_open, began) = (open.is_some(), Instant::now());
        let session = open.or_else(|| may_inherit.then(|| volume.take_session(in_turn))?);
        let (mut bytes, mut charge) =
            (session.as_ref().map_or(0, |s| s.bytes), AnswerCharge::default());
        let is_burdened = !was_open && bytes > INHERITED_BYTES_MAX;
        let (is_brief, mut undone, mut refused_in) = (pace != Pace::Apart, None, None);
        let deadline = if is_brief { deadline.min(began + BRIEF_TIME_MAX) } else { deadline };
        let (mut waits, mut on_its_way) = (0, Charge::default());
        let (outcome, Metered { overdraft, refusal, was_long, was_unfit_for_loop, waited }) =
            metered(report.as_ref().map(|it| (it, &remote)), &mut bytes, pace, || {
                if may_become_report {
                    memory::restrict(2 * cache_bytes_max());
                }
                let mut session = session.map_or_else(|| Session::open(remote.clone()), Ok)?;
                session.connection.disk().gives_way = misses == Misses::GiveWay;
                session.connection.disk().remote.past = request.past;
                session.connection.disk().waits.take();
                session.shows_unsaved = request.shows_unsaved;
                if !was_open {
                    let needs_no_count = request.shows_unsaved || concurrent.is_some();
                    session.count_reads(!needs_no_count && leave_open(&request.requests));
                    session.transaction.concurrent = concurrent.clone().filter(|it| !it.is_batch());
                }
                session.is_on_snapshot = is_on_snapshot;
                session.connection.observe(concurrent.clone().map(|it| it as _));
                session.is_prefetch = !is_real;
                // Its baton names that turn's state, so its ROLLBACK will tell whether that is saved.
                let rollback_tells = request.shows_unsaved && session.turn_ends_at().is_some();
                let ran = session.start(source, deadline).and_then(|()| {
                    owed.into_iter().for_each(|transcript| session.take_over(transcript));
                    erased::refuse(&mut session, &request)?;
                    let mut pipeline = Pipeline {
                        session: &mut session,
                        stream: &mut stream,
                        may_write: &request.may_write,
                        stands_alone: close(&request.requests) && !was_open,
                        may_drop_stream: request.may_drop_stream,
                        charge: &mut charge,
                        concurrent: concurrent.as_deref(),
                    };
                    let results = pipeline.run(&request.requests)?;
                    erased::refuse(&mut session, &request)?;
                    concurrent.as_ref().map_or(Ok(()), |it| it.end_run(&mut session))?;
                    let ending = session.finish(&request.id)?;
                    keep_locks(&mut session, &ending, concurrent.as_ref())?;
                    Ok((results, ending))
                });
                session.connection.observe(None);
                waits = session.connection.disk().waits.take();
                let (results, mut ending) = match ran {
                    // Tills send sales again at any time, which must not cost a shop its cache.
                    // Neither must a concurrent transaction that starts again.
                    Err(failure)
                        if (!was_open && matches!(failure.error, Error::Identical { .. }))
                            || failure.is_blocked()
                            || failure.is_for_want_of_turn() =>
                    {
                        undone = session.undone();
                        return Err(failure);
                    }
                    Err(failure) if failure.may_tell_of_data() && !rollback_tells => {
                        refused_in = session.take_turn();
                        return Err(failure);
                    }
                    ran => ran?,
                };
                if let Ending::Commit(_, proposal) = &mut ending {
                    proposal.attributes.set_author(request.author.as_ref());
                    if !on_its_way.draw(COMMIT_COPIES * proposal.changes.inline().data_bytes()) {
                        return Err(out_of_memory());
                    }
                }
                if session.connection.is_autocommit() {
                    session.connection.rest();
                }
                // What earlier requests have left must not count against an idle transaction.
                if is_burdened
                    && !is_on_snapshot
                    && !session.connection.is_autocommit()
                    && session.expires_at().is_none()
                {
                    session.connection.drop_caches();
                }
                Ok::<_, Failure>((session, results, ending))
            })?;
        METERS.ran(began);
        // A full node says nothing about the size of this run.
        let (was_refused, is_too_large) = (refusal.is_some(), refusal == Some(Refusal::TooLarge));
        if let Some(mut session) = undone.filter(|_| !was_refused) {
            session.bytes = bytes;
            volume.keep_session(session, in_turn);
        }
        let has_met_limit = |failure: &Failure| failure.is_too_slow() || failure.is_out_of_memory();
        let is_dropped = is_brief && (was_refused || outcome.as_ref().is_err_and(has_met_limit));
        volume.threads.note_run(kind, is_dropped || was_long, was_unfit_for_loop);
        if is_dropped {
            // A cold volume is no reason for other volumes' runs to go apart.
            return Err(if waits > 0 { Failure::must_wait() } else { Failure::long() });
        }
        // Time that went into waiting for a turn, a thread or pages is no fault of the SQL's.
        let has_run_little = began.elapsed() < waited + RUN_TIME_MAX / 2;
        let lacked_time = !was_open && (has_run_little || Instant::now() >= self.deadline);
        let is_out_of_time = outcome.as_ref().is_err_and(|failure| {
            failure.is_too_slow() || matches!(failure.error, Error::Unavailable(_))
        });
        let has_made_headway = !has_run_little || waits >= SCAN_WAITS_MIN;
        if may_become_report && if is_out_of_time { has_made_headway } else { is_too_large } {
            return Err(Failure::for_report());
        }
        let (mut session, results, ending) = match outcome {
            Err(failure) if is_burdened && failure.is_out_of_memory() => Err(Failure::worn()),
            Err(failure) if failure.is_too_slow() && lacked_time => Err(Failure::late()),
            // It holds only if the state that it came from is saved.
            Err(failure) if let Some(turn) = refused_in => {
                let saved = settle(Ending::Confirm(turn), remote, self.attach, was_open, None);
                let durable = saved.map(|saved| saved.and(Err(failure))).boxed();
                let (open, share, results, charge, overdraft, commits) = Default::default();
                return Ok(Ran {
                    stream,
                    open,
                    share,
                    results,
                    charge,
                    overdraft,
                    commits,
                    durable,
                });
            }
            outcome => outcome,
        }?;
        let grown = bytes.saturating_sub(std::mem::replace(&mut session.bytes, bytes));
        let (is_open, made) =
            (!session.connection.is_autocommit(), session.connection.disk().shown());
        // The overdraft ends with the answer, and an open transaction's memory does not.
        if is_open && overdraft.is_some() && !memory::has_room_to_keep(grown) {
            return Err(out_of_memory());
        }
        if is_open && report.is_some() {
            return Err(Failure::too_slow());
        }
        let share = streams.check_room(&stream, is_open.then_some(&mut *session))?;
        let open = if is_open {
            Some(session)
        } else if report.is_some() {
            None
        } else {
            // Before the turn ends, so that the next writer finds this connection.
            let had_turn = matches!(ending, Ending::Commit(..) | Ending::Confirm(_));
            volume.keep_session(session, had_turn && is_real);
            None
        };
        let commits = match &ending {
            Ending::Commit(turn, _) => request.terms.check(turn).map(|()| true)?,
            _ => false,
        };
        concurrent.inspect(|it| it.note_ending(&ending, made));
        let durable = settle(ending, remote, self.attach, was_open, stream.ticket);
        let durable = durable.inspect(move |_| drop(on_its_way)).boxed();
        Ok(Ran { stream, open, share, results, charge, overdraft, commits, durable })
    }
}

/// For a request that has ended one transaction and begun another, which needs the locks that it has run under.
fn keep_locks(
    session: &mut Session,
    ending: &Ending,
    concurrent: Option<&Arc<Concurrent>>,
) -> Result<(), Failure> {
    if matches!(ending, Ending::Commit(..)) && session.transaction.needs_lock {
        let message = "this request commits, which gives up the write lock, and then leaves a \
                       transaction open that has written, or has read under BEGIN IMMEDIATE; \
                       nothing was saved, so start a new request at that BEGIN";
        return Err(Error::Invalid(message.into()).into());
    }
    if let Some(concurrent) = concurrent.filter(|it| !it.is_batch() && it.is_member())
        && session.turn_ends_at().is_some()
        && session.transaction.concurrent.is_none()
    {
        concurrent.restart_time();
        session.transaction.concurrent = Some(concurrent.clone());
    }
    Ok(())
}

/// [`memory::metered`], on spare CPU if the work is a report's.
fn metered<T: Send>(
    report: Option<(&Report, &Remote)>,
    bytes: &mut usize,
    pace: Pace,
    work: impl FnOnce() -> T + Send,
) -> Result<(T, Metered), Error> {
    let Some((report, remote)) = report else { return Ok(memory::metered(bytes, pace, work)) };
    // It would keep the overdraft from all others for minutes.
    let restricted = || {
        memory::restrict(connection_bytes_max());
        work()
    };
    report.on_spare_cpu(remote, || memory::metered(bytes, pace, restricted))
}
