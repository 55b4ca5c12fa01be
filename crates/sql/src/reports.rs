//! Lets a read that is too long or too large for a request's limits run again as a *report*.
//!
//! A report has minutes, and spills its sorts to disk. It runs on the node that its
//! client has reached, which alone can tell when that leaves.
//!
//! Its SQL has a thread of the lowest priority. On a full machine that may stand still at any
//! instruction, so it must hold no lock that a sale needs. It therefore has a connection of its own, and
//! gets its pages from a second, ordinary thread.

use std::sync::{Arc, LazyLock, OnceLock, mpsc};
use std::{cell::RefCell, path::PathBuf, thread, time::Duration};

use fencepost_core::limits::REQUEST_TIME_MAX;
use fencepost_core::{Author, Error, Head, Page, PageNo, VolumeName};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::limits::{REPORTS_WAITING_MAX, cache_bytes_max, node_bytes_max};
use crate::source::Remote;
use crate::sqlite::{Watchdog, memory};
use crate::{Failure, Request};

const NICENESS: i32 = 19;

static TIME_MAX: OnceLock<Duration> = OnceLock::new();
/// One for each core, and together they usually take half of the memory for SQL.
static PLACES: LazyLock<Semaphore> = LazyLock::new(|| {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    Semaphore::new((node_bytes_max() / 2 / (3 * cache_bytes_max())).clamp(1, cores))
});
/// One more, for the first report of a subject while others have all places. So one token's endless
/// queries do not keep everybody else out.
static SPARE_PLACE: Semaphore = Semaphore::const_new(1);
/// The subject of each report that waits.
static WAITING: Mutex<Vec<Option<Author>>> = Mutex::new(Vec::new());
static RUNNING: Mutex<Vec<Arc<Running>>> = Mutex::new(Vec::new());

/// Lets reports run for so long, with their files in `folder`.
pub fn allow(time_max: Duration, folder: PathBuf) {
    crate::spill::keep_in(folder);
    TIME_MAX.get_or_init(|| time_max);
}

/// `None` if this node runs no reports.
pub fn time_max() -> Option<Duration> {
    TIME_MAX.get().copied()
}

/// Ends the reports on volumes whose history has been erased, and waits until their files are gone.
pub async fn end_erased(volumes: &[VolumeName]) {
    let mut affected = RUNNING.lock().clone();
    affected.retain(|report| volumes.contains(&report.volume));
    affected.iter().for_each(|report| report.watchdog.halt());
    for report in affected {
        report.ended.cancelled().await;
    }
}

pub(crate) fn count() -> usize {
    RUNNING.lock().len()
}

/// Whether a request may be a report. The node that its client has reached decides.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum AsReport {
    /// It fails at a request's limits.
    #[default]
    Never,
    /// If it only reads, it [says so](Failure::needs_report) when it comes near them.
    IfNeeded,
    /// It has said so.
    Now,
}

struct Running {
    volume: VolumeName,
    subject: Option<Author>,
    watchdog: Watchdog,
    ended: CancellationToken,
}

/// The right to run one report.
pub(crate) struct Report {
    running: Arc<Running>,
    _place: SemaphorePermit<'static>,
}

/// What a report's SQL has in place of the node.
struct Line {
    watchdog: Watchdog,
    asks: mpsc::Sender<(Head, Vec<PageNo>)>,
    answers: mpsc::Receiver<Result<Vec<Page>, Error>>,
}

thread_local! {
    static LINE: RefCell<Option<Line>> = const { RefCell::new(None) };
}

/// Runs its function when it is dropped.
struct Finally<F: FnMut()>(F);

impl<F: FnMut()> Drop for Finally<F> {
    fn drop(&mut self) {
        self.0();
    }
}

impl Report {
    /// Must come before its snapshot is taken, or an erasure could miss it.
    pub async fn wait_for_place(request: &Request) -> Result<Self, Error> {
        let (volume, subject) = (request.volume.clone(), &request.author);
        let is_first = join_queue(subject)?;
        let _waiting = Finally(|| leave_queue(subject));
        let place = tokio::select! {
            biased;
            place = PLACES.acquire() => place,
            place = SPARE_PLACE.acquire(), if is_first => place,
        };
        let (_place, ended) = (place.expect("it is never closed"), CancellationToken::new());
        let (subject, watchdog) = (subject.clone(), Watchdog::lasting());
        let running = Arc::new(Running { volume, subject, watchdog, ended });
        RUNNING.lock().push(running.clone());
        Ok(Self { running, _place })
    }

    /// Runs `work` on an ordinary thread. Its statements stop if the future is dropped.
    pub async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce(Self) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let (watchdog, (done, result)) = (self.running.watchdog.clone(), oneshot::channel());
        let (_halt, runtime) = (Finally(|| watchdog.halt()), Handle::current());
        let builder = thread::Builder::new().name("sql-report".into());
        drop(builder.stack_size(memory::STACK_BYTES).spawn(move || {
            let _entered = runtime.enter();
            drop(done.send(work(self)));
        }));
        let outcome = result.await.map_err(|_| no_thread())?;
        if watchdog.is_halted() {
            let why = "the volume's history was erased during this long read; run it again";
            return Err(Error::Unavailable(why.into()).into());
        }
        outcome
    }

    /// Runs `sql` at the lowest priority, while this thread fetches its pages.
    pub fn on_spare_cpu<T: Send>(
        &self,
        remote: &Remote,
        sql: impl FnOnce() -> T + Send,
    ) -> Result<T, Error> {
        let ((asks, asked), (answer, answers)) = (mpsc::channel(), mpsc::channel());
        let (watchdog, runtime) = (self.running.watchdog.clone(), Handle::current());
        let run = || {
            lower_priority();
            LINE.set(Some(Line { watchdog, asks, answers }));
            let _held = (runtime.enter(), Finally(|| drop(LINE.take())));
            sql()
        };
        thread::scope(|scope| {
            let builder = thread::Builder::new().name("sql-report-low".into());
            let running = builder.stack_size(memory::STACK_BYTES).spawn_scoped(scope, run);
            let running = running.map_err(|_| no_thread())?;
            for (state, pages) in asked {
                let read = async { timeout(REQUEST_TIME_MAX, remote.read_at(state, &pages)).await };
                let late = || Error::Unavailable("the volume's pages did not come in time".into());
                drop(answer.send(runtime.block_on(read).unwrap_or_else(|_| Err(late()))));
            }
            running.join().map_err(|_| no_thread())
        })
    }
}

impl Drop for Report {
    fn drop(&mut self) {
        RUNNING.lock().retain(|other| !Arc::ptr_eq(other, &self.running));
        self.running.ended.cancel();
    }
}

/// Says whether the subject has no other report here. One that has none waiting finds room even when
/// others have filled the queue.
fn join_queue(subject: &Option<Author>) -> Result<bool, Error> {
    let mut waiting = WAITING.lock();
    let waits = waiting.contains(subject);
    if waiting.len() >= REPORTS_WAITING_MAX + usize::from(!waits) {
        return Err(Error::Overloaded("too many long reads wait on this node".into()));
    }
    waiting.push(subject.clone());
    Ok(!waits && RUNNING.lock().iter().all(|it| it.subject != *subject))
}

fn leave_queue(subject: &Option<Author>) {
    let mut waiting = WAITING.lock();
    let place = waiting.iter().position(|it| it == subject).expect("it has joined");
    waiting.swap_remove(place);
}

/// Only on Linux is a priority a thread's own.
fn lower_priority() {
    if cfg!(target_os = "linux") {
        // A node that may not lower it runs its reports all the same.
        let _ = rustix::process::nice(NICENESS);
    }
}

fn no_thread() -> Error {
    Error::Overloaded("this node has no thread for a long read".into())
}

/// Whether this thread runs a report's SQL.
pub(crate) fn is_here() -> bool {
    LINE.with_borrow(Option::is_some)
}

/// That of the report which this thread runs, if any.
pub(crate) fn watchdog() -> Option<Watchdog> {
    LINE.with_borrow(|line| Some(line.as_ref()?.watchdog.clone()))
}

/// For steps that SQLite does not interrupt, such as `count(*)` or the merge of a sort.
pub(crate) fn check_time() -> Result<(), Failure> {
    let is_halted =
        LINE.with_borrow(|line| line.as_ref().is_some_and(|it| it.watchdog.is_halted()));
    if is_halted || memory::is_late() { Err(Failure::too_slow()) } else { Ok(()) }
}

/// Pages of a durable state, if this thread runs a report.
pub(crate) fn read(state: Head, pages: &[PageNo]) -> Option<Result<Vec<Page>, Failure>> {
    let ask = |line: &Line| {
        check_time()?;
        drop(line.asks.send((state, pages.to_vec())));
        Ok(line.answers.recv().map_err(|_| Failure::late())??)
    };
    LINE.with_borrow(|line| line.as_ref().map(ask))
}
