//! What a node keeps for each volume that has had SQL lately, such as idle connections.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use fencepost_core::{Head, Lsn, VolumeName};
use fencepost_service::Permit;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::concurrent::Concurrency;
use crate::likely::Likely;
use crate::limits::{READING_TIME_MAX, node_bytes_max};
use crate::open::Entries;
use crate::reservation::Reservation;
use crate::runner::{Seats, WriteQueue, threads};
use crate::session::{Idle, Session};
use crate::source::{Source, Turn};
use crate::sqlite::memory;

/// The idle connections that a volume keeps, beside its last writer's and one for each concurrent
/// transaction. Those give theirs up while they wait.
const READERS_MAX: usize = 8;
/// A volume without requests is forgotten after this, or after twice this.
const SWEEP_GAP: Duration = Duration::from_secs(15);
/// Writers count as queueing for this long after two were under way at once.
const QUEUE_TIME_KEPT: Duration = Duration::from_secs(2);

/// Counts as one of a volume's writers until its last copy is dropped.
#[derive(Clone)]
pub struct Writer {
    _counted: Arc<Counted>,
}

struct Counted {
    _writers: Arc<()>,
}

pub struct Volumes(Arc<Mutex<FxHashMap<VolumeName, Arc<Volume>>>>);

pub struct Volume {
    pub threads: threads::Share,
    /// For the one writer that waits for a turn on its own task. Others join the `write_queue`.
    pub first_in_line: Semaphore,
    pub write_queue: WriteQueue,
    pub seats: Seats,
    pub likely: Likely,
    pub open: Entries,
    pub concurrency: Concurrency,
    /// It is made for the first concurrent transaction.
    pub reservation: OnceLock<Arc<Reservation>>,
    /// Each [`Writer`] has a reference.
    writers: Arc<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The connection of the last writer, whose cache is likely to be good for the next.
    writer: Option<Box<Idle>>,
    #[expect(clippy::vec_box, reason = "they are boxed in order to be moved cheaply")]
    readers: Vec<Box<Idle>>,
    /// The latest LSN that an answer has shown.
    saved: Lsn,
    is_used: bool,
    permit: Permit,
    queued_until: Option<Instant>,
}

impl Volumes {
    pub fn start() -> Self {
        let volumes = Arc::default();
        tokio::spawn(sweep(Arc::downgrade(&volumes)));
        Self(volumes)
    }

    /// It counts as no use.
    pub fn peek(&self, name: &VolumeName) -> Option<Arc<Volume>> {
        self.0.lock().get(name).cloned()
    }

    /// Those that may have a writer or an open transaction.
    pub fn at_work(&self) -> Vec<VolumeName> {
        let all = self.0.lock();
        let at_work = all.iter().filter(|(_, it)| it.writers() > 0 || !it.open.is_empty());
        at_work.map(|(name, _)| name.clone()).collect()
    }

    pub fn get(&self, name: &VolumeName) -> Arc<Volume> {
        let new = || Volume {
            threads: threads::Share::default(),
            first_in_line: Semaphore::new(1),
            write_queue: WriteQueue::default(),
            seats: Seats::new(),
            likely: Likely::default(),
            open: Entries::default(),
            concurrency: Concurrency::default(),
            reservation: OnceLock::new(),
            writers: Arc::default(),
            state: Mutex::default(),
        };
        let volume = self.0.lock().entry(name.clone()).or_insert_with(|| new().into()).clone();
        volume.state.lock().is_used = true;
        volume
    }
}

async fn sweep(volumes: Weak<Mutex<FxHashMap<VolumeName, Arc<Volume>>>>) {
    while let ((), Some(volumes)) = (sleep(SWEEP_GAP).await, volumes.upgrade()) {
        let is_unused = |_: &VolumeName, volume: &mut Arc<Volume>| {
            !std::mem::take(&mut volume.state.lock().is_used)
                && Arc::strong_count(volume) == 1
                && volume.open.is_empty()
        };
        let unused: Vec<_> = volumes.lock().extract_if(is_unused).collect();
        tokio::task::spawn_blocking(|| drop(unused));
    }
}

impl Volume {
    pub fn note_writer(&self) -> Writer {
        let writer = Writer { _counted: Counted { _writers: self.writers.clone() }.into() };
        if self.writers() > 1 {
            self.note_queue();
        }
        writer
    }

    pub fn note_queue(&self) {
        self.state.lock().queued_until = Some(Instant::now() + QUEUE_TIME_KEPT);
    }

    /// Whether a transaction that begins now is likely to meet another writer. A deferred one that has
    /// just begun may be that, though it has only read so far.
    pub fn do_writers_queue(&self, own: Option<&Writer>) -> bool {
        self.writers() > usize::from(own.is_some())
            || self.open.has_young(READING_TIME_MAX)
            || self.state.lock().queued_until.is_some_and(|until| Instant::now() < until)
    }

    fn writers(&self) -> usize {
        Arc::strong_count(&self.writers) - 1
    }

    /// The state in which this node's last writer left the volume, if that is saved and the next one is
    /// not running.
    pub fn last_written(&self) -> Option<Head> {
        let state = &mut *self.state.lock();
        Some(state.writer.as_mut()?.connection.disk().shown()).filter(|it| it.lsn <= state.saved)
    }

    /// Whether this node's last writer left the volume in this state.
    pub fn has_written(&self, state: &Source) -> bool {
        self.state.lock().writer.as_mut().is_some_and(|it| it.connection.disk().shows(state))
    }

    pub fn note_saved(&self, lsn: Lsn) {
        let state = &mut *self.state.lock();
        state.saved = state.saved.max(lsn);
    }

    /// A permit as of the last turn that this node has had.
    pub fn permit(&self) -> Permit {
        self.state.lock().permit
    }

    pub fn note_turn(&self, turn: &Turn) {
        if let Some(tenure) = turn.tenure() {
            self.state.lock().permit = Permit { tenure, after: turn.durable };
        }
    }

    pub fn take_session(&self, writes: bool) -> Option<Box<Session>> {
        let state = &mut *self.state.lock();
        let idle = writes.then(|| state.writer.take()).flatten().or_else(|| state.readers.pop())?;
        Some(Session::on(*idle))
    }

    /// It must have no open transaction.
    pub fn keep_session(&self, session: Box<Session>, has_written: bool) {
        // Idle connections are kept only while half of the node's memory for SQL is free. A writer
        // is kept for longer, as every other writer waits while it warms up.
        let headroom = node_bytes_max() / if has_written { 4 } else { 2 };
        if memory::node_bytes() + headroom > node_bytes_max() {
            return;
        }
        let idle = session.into_idle();
        let readers_max = READERS_MAX + self.concurrency.transactions();
        let mut state = self.state.lock();
        let spare = if has_written { state.writer.replace(idle) } else { Some(idle) };
        state.readers.extend(spare);
        let excess = state.readers.len().saturating_sub(readers_max);
        let _dropped_outside_the_lock = Vec::from_iter(state.readers.drain(..excess));
        drop(state);
    }
}
