//! Takes a request through its turn, its run and its commit.
//!
//! A brief writer with no sign of a rival first runs *optimistically*: it asks for no turn, so its
//! commit is its only message to the sequencer. Unless that run is saved, it runs again in a turn.

mod prefetch;
mod settling;
mod threads;
mod write_queue;

use std::{sync::Arc, time::Duration};

use fencepost_core::{Author, CommitId, Error, Head, Lsn, Proposal, VolumeName};
use fencepost_service::{Service, Transaction};
use futures::future::{BoxFuture, FutureExt};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use crate::Failure;
use crate::hrana::{StreamRequest, StreamResult};
use crate::ids::Ids;
use crate::limits::{ANSWER_TIME_MAX, RUN_TIME_MAX, node_bytes_max};
use crate::meters::METERS;
use crate::pauses::Pauses;
use crate::pipeline::Pipeline;
use crate::recovery::Terms;
use crate::session::{Ending, Session};
use crate::source::{Remote, Source};
use crate::sqlite::memory::{self, AnswerCharge, Metered, Overdraft, Pace};
use crate::sqlite::{out_of_memory, stop_late_statements};
use crate::streams::{Baton, Number, Share, Stream, Streams, gone};
use crate::volumes::{ByRights, Volume, Volumes};
use crate::words::{close, leave_open, run_no_query, run_statements, will_write_with};
use prefetch::PREFETCH_RUNS_MAX;
pub use prefetch::Prefetching;
use settling::settle;
pub use threads::Backoff;
use threads::{Pool, lower_priority};
pub use write_queue::WriteQueue;

/// The threads of one pool. Many may be waiting for pages.
const THREADS_MAX: usize = 512;
/// What the allocator keeps for a thread that has run SQL.
const THREAD_BYTES: usize = 2 << 20;
/// A brief run that neither loops nor allocates is stopped at the watchdog's first look after this.
const BRIEF_TIME_MAX: Duration = Duration::from_millis(100);
/// After a run that was not brief, its volume's requests of that kind run apart for this long. After
/// an optimistic one that lost, they take turns for as long.
const VOLUME_BACKOFF: Duration = Duration::from_secs(1);
/// And all volumes' do for this many times its length, which bounds the share of such runs.
const NODE_BACKOFF_TIMES: u32 = 10;
/// Readers that run at once. One that has been answered no longer counts, even if its thread is
/// still in a step that SQLite cannot interrupt.
const READERS_MAX: usize = 64;
/// A request that runs out of memory gets a new connection, if its first came with more than this.
const INHERITED_BYTES_MAX: usize = 1 << 20;

/// One pipeline.
pub struct Request {
    /// The database.
    pub volume: VolumeName,
    /// Whether its token may commit there. It must be allowed to read.
    pub may_write: Result<(), Error>,
    /// The subject of its token, for what it commits.
    pub author: Option<Author>,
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

/// Gets each proposal before it is sent, with the attempt that made it and the state that it builds on.
pub type Attach = dyn Fn(&dyn Transaction, Head, &mut Proposal) + Send + Sync;

/// A node's SQL.
pub struct Runner {
    service: Arc<dyn Service>,
    attach: Arc<Attach>,
    writer_threads: Pool,
    readers: ByRights<Readers>,
    prefetch_threads: Pool,
    /// For requests that read, and for those that write.
    backoffs: [Backoff; 2],
    volumes: Volumes,
    ids: Ids,
    streams: Streams,
    pauses: Pauses,
}

struct Readers {
    places: Semaphore,
    threads: Pool,
}

/// One run of a request's SQL.
struct Attempt {
    request: Arc<Request>,
    remote: Remote,
    attach: Arc<Attach>,
    volume: Arc<Volume>,
    streams: Streams,
    stream: Stream,
    /// The connection with the stream's open transaction.
    open: Option<Box<Session>>,
    deadline: Instant,
    misses: Misses,
    /// Whether it may use an idle connection.
    may_inherit: bool,
    /// Whether it can start again, and is not known to be long.
    may_be_brief: bool,
    /// Whether it may do without a turn, if it is brief.
    may_be_optimistic: bool,
}

/// What a run does about a page that the node lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Misses {
    Wait,
    /// If it is in a turn, it fails as [cold](Failure::cold).
    GiveWay,
    /// It waits, and its turn is only pretended.
    Prefetch,
}

/// A request whose SQL has run.
struct Ran {
    stream: Stream,
    open: Option<Box<Session>>,
    share: Share,
    results: Vec<StreamResult>,
    charge: AnswerCharge,
    overdraft: Option<Overdraft>,
    commits: bool,
    /// See [`settle`]. Nothing is sent until it is polled.
    durable: BoxFuture<'static, Result<Option<Lsn>, Failure>>,
}

impl Runner {
    /// Must be called on the runtime of `service`, and before the process first uses SQLite.
    pub fn new(service: Arc<dyn Service>, attach: Arc<Attach>) -> Self {
        crate::sqlite::initialize();
        let threads_max = THREADS_MAX.min(node_bytes_max() / THREAD_BYTES);
        Self {
            service,
            attach,
            writer_threads: Pool::new("sql-writer", threads_max, || {}),
            readers: ByRights::new(|| Readers {
                places: Semaphore::new(READERS_MAX),
                threads: Pool::new("sql-reader", THREADS_MAX, lower_priority),
            }),
            prefetch_threads: Pool::new("sql-prefetch", threads_max, lower_priority),
            backoffs: Default::default(),
            volumes: Volumes::start(),
            ids: Ids::start(),
            streams: Streams::default(),
            pauses: Pauses::start(stop_late_statements),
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
        let recall = tokio::spawn(async move { gone::cancel(number, &remote).await });
        recall.map(|recalled| matches!(recalled, Ok(Ok(_))))
    }

    /// Answers within [`ANSWER_TIME_MAX`] of `began`. It may be dropped at any point.
    pub async fn run(self: &Arc<Self>, request: Request, began: Instant) -> Result<Reply, Failure> {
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

    async fn run_until(
        self: &Arc<Self>,
        request: &Arc<Request>,
        deadline: Instant,
    ) -> Result<Reply, Failure> {
        let remote = self.remote(&request.volume);
        let (mut stream, mut open) = self.streams.resume(request, &remote, deadline).await?;
        let is_in_turn = open.as_deref_mut().and_then(Session::turn_ends_at).is_some();
        let will_queue = request.will_write && request.may_write.is_ok() && !is_in_turn;
        if let Some(ticket) = stream.ticket.as_mut().filter(|_| will_queue) {
            timeout_at(deadline, ticket.renew(&remote)).await.map_err(|_| Failure::late())??;
        }
        let (mut writes, mut prefetch_runs, mut may_inherit) = (request.will_write, 0, true);
        let volume = self.volumes.get(&request.volume);
        let writer = (writes || is_in_turn).then(|| volume.add_writer());
        let next = |open, misses| Attempt {
            request: request.clone(),
            remote: remote.clone(),
            volume: volume.clone(),
            attach: self.attach.clone(),
            streams: self.streams.clone(),
            stream: stream.clone(),
            open,
            deadline,
            misses,
            may_inherit: true,
            may_be_brief: false,
            may_be_optimistic: false,
        };
        if open.is_some() {
            // Its client has seen some results already, and must decide afresh if it is lost.
            return self.attempt(next(open, Misses::Wait), writes).await;
        }
        // An open transaction keeps the pages that it has read, and goes on apart.
        let mut may_be_brief = !leave_open(&request.requests);
        // A held stream must know its commit's tenure, or look for a ban.
        let mut is_alone = stream.ticket.is_none() && writer.as_ref().is_some_and(|it| it.is_alone);
        loop {
            let misses =
                if prefetch_runs < PREFETCH_RUNS_MAX { Misses::GiveWay } else { Misses::Wait };
            let may_be_optimistic = std::mem::take(&mut is_alone) && may_be_brief;
            let attempt =
                Attempt { may_inherit, may_be_brief, may_be_optimistic, ..next(None, misses) };
            match self.attempt(attempt, writes).await {
                Err(failure) if failure.is_long() => {
                    METERS.count_rerun("long");
                    may_be_brief = false;
                }
                Err(failure) if failure.is_worn() => may_inherit = false,
                Err(failure) if failure.is_cold() => {
                    METERS.count_rerun("cold");
                    let prefetch = Box::pin(self.prefetch(next(None, Misses::Prefetch)));
                    timeout_at(deadline, prefetch).await.map_err(|_| Failure::late())??;
                    (writes, prefetch_runs) = (true, prefetch_runs + 1);
                }
                Err(failure) if failure.is_lost() && may_be_optimistic => {
                    METERS.count_rerun("no_turn");
                    volume.contention.start(VOLUME_BACKOFF);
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
        let volume = attempt.volume.clone();
        let run = timeout_at(deadline, self.run_sql(attempt, in_new_turn));
        let Ran { stream, open, share, results, charge, overdraft, commits, durable } =
            run.await.map_err(|_| Failure::late())??;
        drop(first_in_line);
        let lsn = match timeout_at(deadline, durable).await {
            Ok(lsn) => lsn?,
            Err(_) if commits => return Err(Failure::unknown(request.id.clone())),
            Err(_) => return Err(Failure::late()),
        };
        // The later it is, the fewer commits must look for a ban.
        let permit = || {
            let asked = self.service.homes().map(|homes| homes.last_permit(&request.volume));
            volume.permit().max(asked.unwrap_or_default())
        };
        let baton = self.streams.suspend(&request.volume, stream, open, share, permit);
        Ok(Reply { baton, results, lsn, has_saved: commits, charge, _overdraft: overdraft })
    }

    async fn run_sql(&self, attempt: Attempt, in_new_turn: bool) -> Result<Ran, Failure> {
        let (volume, asked_at) = (attempt.volume.clone(), Instant::now());
        let [of_node, of_volume] =
            [&self.backoffs, &volume.backoffs].map(|both| &both[usize::from(in_new_turn)]);
        let is_brief =
            |now| attempt.may_be_brief && of_node.has_ended(now) && of_volume.has_ended(now);
        let mut optimistic = None;
        if attempt.may_be_optimistic && is_brief(asked_at) {
            optimistic = attempt.request.terms.optimistic(&attempt.remote).await;
        }
        let is_optimistic = optimistic.is_some();
        let source = if is_optimistic {
            optimistic
        } else if in_new_turn {
            let turn = attempt.request.terms.turn(&attempt.remote).await?;
            METERS.got_turn(asked_at);
            turn.turn.iter().for_each(|turn| volume.note_turn(turn));
            Some(turn)
        } else if is_brief(asked_at) {
            Some(attempt.remote.snapshot().await?)
        } else {
            None
        };
        let began = Instant::now();
        if is_optimistic || (source.is_some() && is_brief(began)) {
            let ran = attempt.run(source, Pace::Brief);
            if ran.as_ref().is_err_and(Failure::is_long) {
                of_node.start(NODE_BACKOFF_TIMES * began.elapsed().min(BRIEF_TIME_MAX));
                of_volume.start(VOLUME_BACKOFF);
            }
            if is_optimistic { doubt(ran) } else { ran }
        } else if in_new_turn {
            Box::pin(self.writer_threads.run(|| attempt.run(source, Pace::Apart))).await?
        } else {
            Box::pin(self.apart(attempt)).await
        }
    }

    /// Runs a reader, or the next part of an open transaction, on a thread of its own.
    async fn apart(&self, mut attempt: Attempt) -> Result<Ran, Failure> {
        // The thread keeps its volume's permit, so that one volume cannot collect threads.
        let (mut permit, mut _until_answered) = (None, None);
        let is_in_turn = attempt.open.as_deref_mut().and_then(Session::turn_ends_at).is_some();
        let Request { may_write, requests, .. } = &*attempt.request;
        let readers = self.readers.of(may_write.is_ok());
        if !is_in_turn && may_write.is_ok() && run_no_query(requests) {
            permit = Some(attempt.volume.framers.clone().acquire_owned().await);
        } else if !is_in_turn {
            permit =
                Some(attempt.volume.readers.of(may_write.is_ok()).clone().acquire_owned().await);
            _until_answered = Some(readers.places.acquire().await);
        }
        let has_source =
            attempt.open.as_ref().is_some_and(|session| session.connection.is_locked());
        let snapshot = if has_source { None } else { Some(attempt.remote.snapshot().await?) };
        let writes = is_in_turn || attempt.request.will_write;
        let threads = if writes { &self.writer_threads } else { &readers.threads };
        threads.run(move || (attempt.run(snapshot, Pace::Apart), permit).0).await?
    }
}

/// Counts an optimistic run as lost, unless it commits or runs again anyway. Only a commit proves that
/// its state was the tip: a check of its reads would pass over a commit with an id and no writes.
fn doubt(ran: Result<Ran, Failure>) -> Result<Ran, Failure> {
    match ran {
        Ok(Ran { commits: true, open: None, .. }) => ran,
        Err(ref failure) if failure.is_long() || failure.is_cold() || failure.is_worn() => ran,
        _ => Err(Failure::lost(Lsn::EMPTY)),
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

    /// A `source` is given unless the open transaction has one.
    fn run(self, source: Option<Source>, pace: Pace) -> Result<Ran, Failure> {
        let Self { request, remote, volume, streams, mut stream, open, .. } = self;
        let Self { deadline, misses, may_inherit, .. } = self;
        // A prefetch run leaves the writers' connection to them.
        let is_real = misses != Misses::Prefetch;
        let in_turn = is_real && source.as_ref().is_some_and(|source| source.turn.is_some());
        let (was_open, began) = (open.is_some(), Instant::now());
        let session = open.or_else(|| may_inherit.then(|| volume.take_session(in_turn))?);
        let (mut bytes, mut charge) =
            (session.as_ref().map_or(0, |s| s.bytes), AnswerCharge::default());
        let is_burdened = !was_open && bytes > INHERITED_BYTES_MAX;
        let is_brief = pace == Pace::Brief;
        let deadline = if is_brief { deadline.min(began + BRIEF_TIME_MAX) } else { deadline };
        let (outcome, Metered { overdraft, was_refused }) =
            memory::metered(&mut bytes, pace, || {
                let mut session = session.map_or_else(|| Session::open(remote.clone()), Ok)?;
                session.connection.disk().gives_way = misses == Misses::GiveWay;
                session.shows_unsaved = request.shows_unsaved;
                if !was_open {
                    session.count_reads(!request.shows_unsaved && leave_open(&request.requests));
                }
                session.is_prefetch = !is_real;
                session.start(source, deadline)?;
                let (stream, may_write, charge) = (&mut stream, &request.may_write, &mut charge);
                let stands_alone = close(&request.requests) && !was_open;
                let mut pipeline =
                    Pipeline { session: &mut session, stream, may_write, stands_alone, charge };
                let results = pipeline.run(&request.requests)?;
                let mut ending = session.finish(&request.id)?;
                if let Ending::Commit(_, proposal) = &mut ending {
                    proposal.attributes.set_author(request.author.as_ref());
                }
                if session.connection.is_autocommit() {
                    session.connection.rest();
                }
                // What earlier requests have left must not count against an idle transaction.
                if is_burdened
                    && !session.connection.is_autocommit()
                    && session.expires_at().is_none()
                {
                    session.connection.drop_caches();
                }
                Ok::<_, Failure>((session, results, ending))
            });
        METERS.ran(began);
        let has_met_limit = |failure: &Failure| failure.is_too_slow() || failure.is_out_of_memory();
        if is_brief && (was_refused || outcome.as_ref().is_err_and(has_met_limit)) {
            return Err(Failure::long());
        }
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
        let share = streams.check_room(&request, &stream, is_open.then_some(&mut *session))?;
        let open = if is_open {
            if session.expires_at().is_some() {
                _ = volume.prefetching.fetch_likely(&remote);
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
        let durable = settle(ending, remote, self.attach, was_open, stream.ticket).boxed();
        Ok(Ran { stream, open, share, results, charge, overdraft, commits, durable })
    }
}
