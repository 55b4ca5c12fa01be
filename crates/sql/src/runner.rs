//! Takes a request through its turn, its run and its commit.

mod rehearsal;
mod settling;

use std::{pin::Pin, sync::Arc};

use fencepost_core::{CommitId, Error, Lsn, VolumeName};
use fencepost_service::Service;
use futures::future::{BoxFuture, FutureExt, MaybeDone, maybe_done};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::Failure;
use crate::desk::Late;
use crate::hrana::{StreamRequest, StreamResult};
use crate::ids::Ids;
use crate::limits::{ANSWER_TIME_MAX, RUN_TIME_MAX};
use crate::meters::METERS;
use crate::pauses::Pauses;
use crate::pipeline::Pipeline;
use crate::recovery::Terms;
use crate::session::{Ending, Session};
use crate::source::{Remote, Source};
use crate::sqlite::memory::{self, AnswerCharge, Overdraft};
use crate::sqlite::out_of_memory;
use crate::streams::{Baton, Number, Share, Stream, Streams, gone};
use crate::volumes::{ByRights, Volume, Volumes};
use crate::words::{leave_open, run_no_query, run_statements, will_write_with};
use rehearsal::REHEARSALS_MAX;
pub use rehearsal::Stage;
use settling::settle;

/// Threads that run writers' SQL, and those for readers'. Many may be waiting for pages or turns.
const THREADS_MAX: usize = 512;
/// Readers that run at once. One that has been answered no longer counts, even if its thread is
/// still in a step that SQLite cannot interrupt.
const READERS_MAX: usize = 64;
/// Readers give way to the node's own threads, and to writers, for whom other writers wait.
const NICENESS: i32 = 5;
/// A request that runs out of memory gets a new connection, if its first came with more than this.
const INHERITED_BYTES_MAX: usize = 1 << 20;

/// One pipeline.
pub struct Request {
    /// The database.
    pub volume: VolumeName,
    /// Whether its token may commit there. It must be allowed to read.
    pub may_write: Result<(), Error>,
    /// Whether it may commit, and [`will_write`](crate::will_write).
    pub will_write: bool,
    /// Whether its open transaction is answered at once, even from commits that may yet be lost.
    pub shows_unsaved: bool,
    /// The id of its commit, if it makes one.
    pub id: CommitId,
    /// Its stream.
    pub baton: Baton,
    /// What to run, in order.
    pub requests: Vec<StreamRequest>,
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

/// A node's SQL.
pub struct Runner {
    service: Arc<dyn Service>,
    writer_threads: Threads,
    readers: ByRights<Readers>,
    rehearsal_threads: Threads,
    volumes: Volumes,
    ids: Ids,
    streams: Streams,
    pauses: Pauses,
}

struct Readers {
    places: Semaphore,
    threads: Threads,
}

/// A runtime of which only the pool of blocking threads is used.
struct Threads(Option<Runtime>);

/// One run of a request's SQL.
struct Attempt {
    request: Arc<Request>,
    remote: Remote,
    runtime: Handle,
    volume: Arc<Volume>,
    streams: Streams,
    stream: Stream,
    /// The connection with the stream's open transaction.
    open: Option<Session>,
    deadline: Instant,
    misses: Misses,
    /// Whether it may use an idle connection.
    may_inherit: bool,
}

/// What a run does about a page that the node lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Misses {
    Wait,
    /// If it is in a turn, it fails as [cold](Failure::cold).
    GiveWay,
    /// It waits, and its turn is only pretended.
    Rehearse,
}

/// A request whose SQL has run.
struct Ran {
    stream: Stream,
    open: Option<Session>,
    share: Share,
    results: Vec<StreamResult>,
    charge: AnswerCharge,
    overdraft: Option<Overdraft>,
    commits: bool,
    /// See [`settle`]. Nothing is sent until it is polled.
    durable: MaybeDone<BoxFuture<'static, Result<Option<Lsn>, Failure>>>,
}

impl Runner {
    /// Must be called on the runtime of `service`, and before the process first uses SQLite.
    pub fn new(service: Arc<dyn Service>) -> Self {
        crate::sqlite::initialize();
        Self {
            service,
            writer_threads: Threads::new("sql-writer", || {}),
            readers: ByRights::new(|| Readers {
                places: Semaphore::new(READERS_MAX),
                threads: Threads::new("sql-reader", give_way),
            }),
            rehearsal_threads: Threads::new("sql-rehearsal", give_way),
            volumes: Volumes::start(),
            ids: Ids::start(),
            streams: Streams::default(),
            pauses: Pauses::start(),
        }
    }

    /// Ends a stream that this node holds.
    pub fn end(&self, volume: &VolumeName, baton: Baton) {
        if let Baton::Held { number, .. } = baton {
            self.streams.end(volume, number);
        }
    }

    /// Sees to it that a transaction which another node holds can never commit, and says whether
    /// that is done. The work goes on if the result is dropped.
    pub fn forbid(
        &self,
        volume: &VolumeName,
        number: Number,
    ) -> impl Future<Output = bool> + use<> {
        let remote = self.remote(volume);
        let recall = tokio::spawn(async move { gone::recall(number, &remote).await });
        recall.map(|recalled| matches!(recalled, Ok(Ok(_))))
    }

    /// Answers within [`ANSWER_TIME_MAX`] of `began`. It may be dropped at any point.
    pub async fn run(&self, request: Request, began: Instant) -> Result<Reply, Failure> {
        let (request, deadline) = (Arc::new(request), began + ANSWER_TIME_MAX);
        let outcome = self.run_until(&request, deadline).await.map_err(|failure| {
            let was_paused = failure.is_too_slow() && self.pauses.any_within(RUN_TIME_MAX);
            if was_paused { Failure::late() } else { failure }
        });
        METERS.count_request(&request, outcome.as_ref().err());
        match (outcome, &request.terms) {
            (
                Ok(Reply { has_saved: false, .. }) | Err(Failure { error: Error::Invalid(_), .. }),
                Terms::Replay(commit),
            ) => Err(Failure::replay_differs(commit)),
            (Err(_), Terms::Replay(commit)) => Err(Failure::results_lost(commit)),
            (outcome, _) => outcome,
        }
    }

    async fn run_until(&self, request: &Arc<Request>, deadline: Instant) -> Result<Reply, Failure> {
        let remote = self.remote(&request.volume);
        let (mut stream, mut open) = self.streams.resume(request, &remote, deadline).await?;
        let is_in_turn = open.as_mut().and_then(Session::turn_ends_at).is_some();
        let will_queue = request.will_write && request.may_write.is_ok() && !is_in_turn;
        if let Some(ticket) = stream.ticket.as_mut().filter(|_| will_queue) {
            timeout_at(deadline, ticket.renew(&remote)).await.map_err(|_| Failure::late())??;
        }
        let (mut writes, mut rehearsals, mut may_inherit) = (request.will_write, 0, true);
        let next = |open, misses| Attempt {
            request: request.clone(),
            remote: remote.clone(),
            runtime: Handle::current(),
            volume: self.volumes.get(&request.volume),
            streams: self.streams.clone(),
            stream: stream.clone(),
            open,
            deadline,
            misses,
            may_inherit: true,
        };
        if open.is_some() {
            // Its client has seen some results already, and must decide afresh if it is lost.
            return self.attempt(next(open, Misses::Wait), writes).await;
        }
        loop {
            let misses = if rehearsals < REHEARSALS_MAX { Misses::GiveWay } else { Misses::Wait };
            match self.attempt(Attempt { may_inherit, ..next(None, misses) }, writes).await {
                Err(failure) if failure.is_worn() => may_inherit = false,
                Err(failure) if failure.is_cold() => {
                    METERS.count_rerun("cold");
                    let rehearsal = self.rehearse(next(None, Misses::Rehearse));
                    timeout_at(deadline, rehearsal).await.map_err(|_| Failure::late())??;
                    (writes, rehearsals) = (true, rehearsals + 1);
                }
                Err(failure) if failure.is_lost() && Instant::now() < deadline => {
                    METERS.count_rerun(if writes { "conflict" } else { "unforeseen_write" });
                    // Its sender may have recalled it, and then every run would be refused.
                    if writes && matches!(request.terms, Terms::Within(_)) {
                        return Err(Failure::declined());
                    }
                    // Only writers conflict.
                    writes = true;
                }
                outcome => return outcome,
            }
        }
    }

    fn remote(&self, volume: &VolumeName) -> Remote {
        Remote { service: self.service.clone(), volume: volume.clone(), ids: self.ids.clone() }
    }

    async fn attempt(&self, mut attempt: Attempt, writes: bool) -> Result<Reply, Failure> {
        let (request, deadline) = (attempt.request.clone(), attempt.deadline);
        let volume = attempt.volume.clone();
        let has_source =
            attempt.open.as_ref().is_some_and(|session| session.connection.is_locked());
        let Ran { stream, open, share, results, charge, overdraft, commits, mut durable } =
            match attempt.wants_turn(writes) {
                true => self.in_new_turn(attempt).await?,
                false => timeout_at(deadline, self.apart(attempt, has_source))
                    .await
                    .map_err(|_| Failure::late())??,
            };
        drop(timeout_at(deadline, &mut durable).await);
        let lsn = match Pin::new(&mut durable).take_output() {
            Some(lsn) => lsn?,
            None if commits => return Err(Failure::unknown(request.id.clone())),
            None => return Err(Failure::late()),
        };
        // The later it is, the fewer commits must look for a ban.
        let permit = || {
            let asked = self.service.homes().map(|homes| homes.last_permit(&request.volume));
            volume.permit().max(asked.unwrap_or_default())
        };
        let baton = self.streams.suspend(&request.volume, stream, open, share, permit);
        Ok(Reply { baton, results, lsn, has_saved: commits, charge, _overdraft: overdraft })
    }

    /// Runs a writer at its volume's desk.
    async fn in_new_turn(&self, attempt: Attempt) -> Result<Ran, Failure> {
        let (volume, request) = (attempt.volume.clone(), attempt.request.clone());
        let asked_at = Instant::now();
        let run = volume.desk.run(self.writer_threads.handle(), attempt.deadline, async move {
            let turn = attempt.request.terms.turn(&attempt.remote).await?;
            METERS.got_turn(asked_at);
            turn.turn.iter().for_each(|turn| attempt.volume.note_turn(turn));
            let mut ran = attempt.run(Some(turn))?;
            // This sends the commit and seats the next writer. The request's own task waits.
            let _ = futures::poll!(&mut ran.durable);
            Ok(ran)
        });
        run.await.unwrap_or_else(|why| match why {
            Late::Withdrawn => Err(Failure::late()),
            Late::Running => Err(Failure::unknown(request.id.clone())),
        })
    }

    /// Runs a reader, or the next part of an open transaction, on a thread of its own.
    async fn apart(&self, mut attempt: Attempt, has_source: bool) -> Result<Ran, Failure> {
        // The thread keeps its volume's permit, so that one volume cannot collect threads.
        let (mut permit, mut _until_answered) = (None, None);
        let is_in_turn = attempt.open.as_mut().and_then(Session::turn_ends_at).is_some();
        let Request { may_write, requests, .. } = &*attempt.request;
        let readers = self.readers.of(may_write.is_ok());
        if !is_in_turn && may_write.is_ok() && run_no_query(requests) {
            permit = Some(attempt.volume.framers.clone().acquire_owned().await);
        } else if !is_in_turn {
            permit =
                Some(attempt.volume.readers.of(may_write.is_ok()).clone().acquire_owned().await);
            _until_answered = Some(readers.places.acquire().await);
        }
        let snapshot = if has_source { None } else { Some(attempt.remote.snapshot().await?) };
        let writes = is_in_turn || attempt.request.will_write;
        let threads = if writes { &self.writer_threads } else { &readers.threads };
        let run = threads.handle().spawn_blocking(move || (attempt.run(snapshot), permit).0);
        run.await.map_err(|why| Error::Unavailable(why.to_string()))?
    }
}

impl Attempt {
    /// A request that waits for its turn before it runs takes no thread and no reader's place.
    fn wants_turn(&mut self, writes: bool) -> bool {
        let Some(session) = &mut self.open else { return writes };
        let (Request { requests, may_write, .. }, texts) = (&*self.request, &self.stream.texts);
        let by_stored = || !texts.is_empty() && will_write_with(requests, texts);
        may_write.is_ok()
            && session.turn_ends_at().is_none()
            && session.wants_turn(writes || by_stored(), run_statements(requests))
    }

    /// It blocks. A `source` is given unless the open transaction has one.
    fn run(self, source: Option<Source>) -> Result<Ran, Failure> {
        let Self { request, remote, runtime, volume, streams, mut stream, open, .. } = self;
        let Self { deadline, misses, may_inherit, .. } = self;
        // A rehearsal leaves the writers' connection to them.
        let is_real = misses != Misses::Rehearse;
        let in_turn = is_real && source.as_ref().is_some_and(|source| source.turn.is_some());
        let (was_open, began) = (open.is_some(), Instant::now());
        let session = open.or_else(|| may_inherit.then(|| volume.take_session(in_turn))?);
        let (mut bytes, mut charge) =
            (session.as_ref().map_or(0, |s| s.bytes), AnswerCharge::default());
        let is_burdened = !was_open && bytes > INHERITED_BYTES_MAX;
        let (outcome, overdraft) = memory::metered(&mut bytes, || {
            let mut session = session.map_or_else(|| Session::open(remote.clone(), runtime), Ok)?;
            session.connection.disk().gives_way = misses == Misses::GiveWay;
            session.shows_unsaved = request.shows_unsaved;
            if !was_open {
                session.count_reads(!request.shows_unsaved && leave_open(&request.requests));
            }
            session.is_rehearsal = !is_real;
            session.start(source, deadline)?;
            let (stream, may_write, charge) = (&mut stream, &request.may_write, &mut charge);
            let mut pipeline = Pipeline { session: &mut session, stream, may_write, charge };
            let results = pipeline.run(&request.requests)?;
            let ending = session.finish(&request.id)?;
            // What earlier requests have left must not count against an idle transaction.
            if is_burdened && !session.connection.is_autocommit() && session.expires_at().is_none()
            {
                session.connection.drop_caches();
            }
            Ok::<_, Failure>((session, results, ending))
        });
        METERS.ran(began);
        let (mut session, results, ending) = match outcome {
            Err(failure) if is_burdened && failure.is_out_of_memory() => Err(Failure::worn()),
            outcome => outcome,
        }?;
        let grown = bytes.saturating_sub(std::mem::replace(&mut session.bytes, bytes));
        let is_open = !session.connection.is_autocommit();
        // The overdraft ends with the answer, and an open transaction's memory does not.
        if is_open && overdraft.is_some() && !memory::has_room_to_keep(grown) {
            return Err(out_of_memory());
        }
        let share = streams.check_room(&request, &stream, is_open.then_some(&mut session))?;
        let open = if is_open {
            if session.expires_at().is_some() {
                _ = volume.stage.fetch_likely(&remote, &session.connection.disk().runtime);
            }
            Some(session)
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
        let durable = maybe_done(settle(ending, remote, was_open, stream.ticket).boxed());
        Ok(Ran { stream, open, share, results, charge, overdraft, commits, durable })
    }
}

impl Threads {
    fn new(name: &str, on_start: fn()) -> Self {
        let mut builder = Builder::new_current_thread();
        builder
            .max_blocking_threads(THREADS_MAX)
            .thread_name(name)
            .thread_stack_size(memory::STACK_BYTES)
            .on_thread_start(on_start);
        let threads = fencepost_bucket::with_lasting_threads(&mut builder);
        Self(Some(threads.expect("a runtime without drivers needs nothing of the system")))
    }

    fn handle(&self) -> &Handle {
        self.0.as_ref().expect("it is taken only when dropped").handle()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Only on Linux is a priority a thread's own.
fn give_way() {
    if cfg!(target_os = "linux") {
        // A node that may not lower it runs its SQL all the same.
        let _ = rustix::process::nice(NICENESS);
    }
}
