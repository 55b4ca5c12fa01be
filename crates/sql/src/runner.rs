//! Takes a request through its turn, its run and its commit.

use std::sync::Arc;

use fencepost_core::{CommitId, Error, Lsn, PageSet, VolumeName};
use fencepost_service::{Outcome, Service};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::hrana::{StreamRequest, StreamResult};
use crate::limits::ANSWER_TIME_MAX;
use crate::pipeline::Pipeline;
use crate::session::{Ending, Session};
use crate::source::{Remote, Source};
use crate::sqlite::memory::{self, Charge};
use crate::streams::{Baton, Stream, Streams};
use crate::volumes::{Volume, Volumes};
use crate::{Failure, may_write};

/// Threads that run SQL. Many may be waiting for pages.
const THREADS_MAX: usize = 256;
/// Readers take at most this many of them, so that writers always find one.
const READERS_MAX: usize = 64;
/// SQL gives way to the node's own threads, which must answer pings on time.
const NICENESS: i32 = 5;

/// One pipeline.
pub struct Request {
    /// The database.
    pub volume: VolumeName,
    /// Whether its token may commit there. It must be allowed to read.
    pub may_write: Result<(), Error>,
    /// The id of its commit, if it makes one.
    pub id: CommitId,
    /// Its stream.
    pub baton: Baton,
    /// What to run, in order.
    pub requests: Vec<StreamRequest>,
}

/// The answer to a [`Request`].
pub struct Reply {
    /// `None` once the stream is closed.
    pub baton: Option<Baton>,
    /// One for each request.
    pub results: Vec<StreamResult>,
    /// Its commit, or the durable state that it read. `None` inside a transaction that writes.
    pub lsn: Option<Lsn>,
    /// Whether it made the commit at `lsn`.
    pub has_committed: bool,
    charge: Charge,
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
    /// Only its pool of blocking threads is used.
    threads: Option<Runtime>,
    readers: Arc<Semaphore>,
    volumes: Volumes,
    streams: Streams,
}

/// A request whose SQL has run.
struct Ran {
    session: Session,
    stream: Stream,
    results: Vec<StreamResult>,
    charge: Charge,
    ending: Ending,
}

impl Runner {
    /// Must be called on the runtime of `service`, and before the process first uses SQLite.
    pub fn new(service: Arc<dyn Service>) -> Self {
        crate::sqlite::initialize();
        let threads = Builder::new_current_thread()
            .max_blocking_threads(THREADS_MAX)
            .thread_name("sql")
            .thread_stack_size(memory::STACK_BYTES)
            .on_thread_start(give_way)
            .build();
        Self {
            service,
            threads: Some(threads.expect("a runtime without drivers needs nothing of the system")),
            readers: Semaphore::new(READERS_MAX).into(),
            volumes: Volumes::start(),
            streams: Streams::default(),
        }
    }

    /// Whether other nodes write the volume so often that all had better send their SQL to one.
    pub fn is_busy(&self, volume: &VolumeName) -> bool {
        self.volumes.get(volume).is_busy()
    }

    /// Notes a commit that a client of this node has made, wherever it ran.
    pub fn note_commit(&self, volume: &VolumeName, lsn: Lsn) {
        self.volumes.get(volume).note_commit(lsn);
    }

    /// Answers within [`ANSWER_TIME_MAX`] of `began`. It may be dropped at any point.
    pub async fn run(&self, request: Request, began: Instant) -> Result<Reply, Failure> {
        let (request, deadline) = (Arc::new(request), began + ANSWER_TIME_MAX);
        let (stream, open) = self.streams.resume(&request)?;
        if open.is_some() {
            // Its client has seen some results already, and must decide afresh if it is lost.
            return self.attempt(&request, stream, open, deadline).await;
        }
        loop {
            match self.attempt(&request, stream.clone(), None, deadline).await {
                Err(failure) if failure.error.is_conflict() && Instant::now() < deadline => {}
                outcome => return outcome,
            }
        }
    }

    async fn attempt(
        &self,
        request: &Arc<Request>,
        stream: Stream,
        open: Option<Session>,
        deadline: Instant,
    ) -> Result<Reply, Failure> {
        let volume = self.volumes.get(&request.volume);
        let run = timeout_at(deadline, self.run_sql(request, &volume, stream, open, deadline));
        let Ran { session, stream, results, charge, ending } = run.await.map_err(|_| late())??;
        let is_open = !session.connection.is_autocommit();
        let texts = self.streams.check_room(&stream, is_open)?;
        let has_committed = matches!(ending, Ending::Commit(..));
        // Before the turn ends, so that the next writer finds this connection.
        let open = if is_open {
            Some(session)
        } else {
            volume.keep_session(session, !matches!(ending, Ending::Read(_)));
            None
        };
        let lsn = match timeout_at(deadline, settle(ending)).await {
            Ok(lsn) => lsn?,
            Err(_) if has_committed => return Err(Failure::unknown(request.id.clone())),
            Err(_) => return Err(late()),
        };
        let baton = self.streams.suspend(&request.volume, stream, open, texts);
        Ok(Reply { baton, results, lsn, has_committed, charge })
    }

    async fn run_sql(
        &self,
        request: &Arc<Request>,
        volume: &Volume,
        mut stream: Stream,
        mut open: Option<Session>,
        deadline: Instant,
    ) -> Result<Ran, Failure> {
        let remote = Remote { service: self.service.clone(), volume: request.volume.clone() };
        let holds_turn = open.as_mut().and_then(Session::turn_ends_at).is_some();
        let has_source = open.as_ref().is_some_and(|session| session.connection.is_locked());
        let writes = holds_turn
            || (!has_source && request.may_write.is_ok() && may_write(&request.requests));
        let permits = if writes { None } else { Some(self.admit_reader(volume).await) };
        let source: Option<Source> = match writes {
            _ if has_source => None,
            true => Some(remote.turn().await?),
            false => Some(remote.snapshot().await?),
        };
        let session = open.or_else(|| volume.take_session(writes));
        let (request, runtime) = (request.clone(), Handle::current());
        let run = move || {
            let _permits = permits;
            let (mut bytes, mut charge) =
                (session.as_ref().map_or(0, |s| s.bytes), Charge::default());
            let (mut session, results, ending) = memory::metered(&mut bytes, || {
                let mut session = session.map_or_else(|| Session::open(remote, runtime), Ok)?;
                session.start(source, deadline)?;
                let (stream, may_write, charge) = (&mut stream, &request.may_write, &mut charge);
                let mut pipeline = Pipeline { session: &mut session, stream, may_write, charge };
                let results = pipeline.run(&request.requests)?;
                session.finish(&request.id).map(|ending| (session, results, ending))
            })?;
            session.bytes = bytes;
            Ok(Ran { session, stream, results, charge, ending })
        };
        let threads = self.threads.as_ref().expect("it is taken only when dropped");
        threads.spawn_blocking(run).await.map_err(|why| Error::Unavailable(why.to_string()))?
    }

    async fn admit_reader(&self, volume: &Volume) -> [OwnedSemaphorePermit; 2] {
        let of_volume = volume.readers.clone().acquire_owned().await;
        [of_volume, self.readers.clone().acquire_owned().await]
            .map(|permit| permit.expect("never closed"))
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        self.threads.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Waits until all that a request saw and wrote is durable. Its turn ends as the question is sent.
async fn settle(ending: Ending) -> Result<Option<Lsn>, Error> {
    let outcome = match ending {
        Ending::Read(head) => return Ok(Some(head.lsn)),
        Ending::Nothing => return Ok(None),
        Ending::Confirm(turn) => turn.transaction.confirm(PageSet::all(), None).await?,
        Ending::Commit(turn, proposal) => turn.transaction.commit(*proposal, None).await?,
    };
    match outcome {
        Outcome::Done(lsn) => Ok(Some(lsn)),
        Outcome::Again(_) => unreachable!("no retry was asked for"),
    }
}

fn late() -> Failure {
    let message =
        "the request did not get its turn and finish in time; nothing was saved, so try again";
    Error::Unavailable(message.into()).into()
}

/// Only on Linux is a priority a thread's own.
fn give_way() {
    if cfg!(target_os = "linux") {
        // A node that may not lower it runs its SQL all the same.
        let _ = rustix::process::nice(NICENESS);
    }
}
