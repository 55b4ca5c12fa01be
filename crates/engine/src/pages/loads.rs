//! Brings *chunks* of pages from the bucket into the caches, a shard at a time.
//!
//! A chunk that is wanted joins its shard's line, and the line waits for a turn in the node's queue
//! of fetches. A *load* then takes what has gathered in the line, and reads it in one pass over the
//! shard's segments. So a lone chunk starts at once, and the colder a node is, the more each load
//! brings.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use fencepost_core::{Error, Head, Lsn, PAGE_BYTES, Page, PageNo, Result, Shard};
use fencepost_history::{Need, Priority};
use futures::future::{Shared, join_all};
use futures::{FutureExt, channel::oneshot};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::timeout};

use super::{Pages, archived::Read};
use crate::{deadline::in_time, replicas::Replica};

/// A load has at most one part in this many of the queue's room, unless it is a single chunk.
const LOAD_SHARE: usize = 8;
/// Loads of one shard's small volumes at once. Further volumes gather for the next.
const SMALL_LOADS_MAX: usize = 2;
/// A miss whose load has not begun by then is refused, if other loads have ended meanwhile.
const QUEUED_MAX: Duration = Duration::from_secs(5);

/// Work that many can wait for. It says whether it succeeded.
pub type Flight = Shared<oneshot::Receiver<bool>>;

/// A replica's chunks that are in a line or in a load, by number.
#[derive(Default)]
pub struct Coming(BTreeMap<u32, Pending>);

struct Pending {
    flight: Flight,
    need: Need,
    /// The oldest state that a miss wants. Pages that are loaded as of a later one would not serve it.
    at: Lsn,
    /// Until a load takes it. A chunk that was read ahead and then missed stands in two lines.
    done: Option<oneshot::Sender<bool>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    shard: Shard,
    need: Need,
    /// A load takes as long as its slowest chunk, so small volumes keep to themselves.
    is_small: bool,
}

/// Each line that is here has a task, which starts its loads.
pub struct Loads {
    /// By shard.
    small_loads: [Arc<Semaphore>; Shard::COUNT],
    lines: Mutex<BTreeMap<Line, Waiting>>,
    /// How many chunks have arrived.
    loaded: AtomicUsize,
}

type Waiting = VecDeque<(Arc<Replica>, u32)>;

/// A chunk that a load has taken.
struct Chunk {
    replica: Arc<Replica>,
    number: u32,
    done: oneshot::Sender<bool>,
    state: Head,
    missing: Vec<PageNo>,
}

impl Pages {
    /// Has a chunk loaded as of `at` or the head, whichever is earlier, unless that is under way.
    pub(super) fn want(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        number: u32,
        need: Need,
        at: Lsn,
    ) -> Flight {
        let is_small = replica.head().is_some_and(|head| self.is_small(head));
        let volume = self.volume(replica);
        let Coming(coming) = &mut *volume.coming.lock();
        coming.entry(number).and_modify(|pending| pending.at = pending.at.min(at));
        if let Some(pending) = coming.get(&number).filter(|it| it.done.is_none() || it.need <= need)
        {
            return pending.flight.clone();
        }
        let line = Line { shard: replica.volume.shard(), need, is_small };
        let open = || {
            self.env.host.detach(self.clone().serve(line));
            Waiting::new()
        };
        self.loads
            .lines
            .lock()
            .entry(line)
            .or_insert_with(open)
            .push_back((replica.clone(), number));
        let pending =
            coming.entry(number).and_modify(|pending| pending.need = need).or_insert_with(|| {
                let (done, flight) = oneshot::channel();
                Pending { flight: flight.shared(), need, at, done: Some(done) }
            });
        pending.flight.clone()
    }

    /// Whether the chunk is in a line or in a load.
    pub(super) fn is_coming(&self, replica: &Replica, number: u32) -> bool {
        self.volume(replica).coming.lock().0.contains_key(&number)
    }

    /// Waits until a chunk has been loaded, or that has failed.
    pub(super) async fn await_chunk(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        number: u32,
        need: Need,
        at: Lsn,
    ) -> Result<()> {
        let (flight, loaded) =
            (self.want(replica, number, need, at), self.loads.loaded.load(Relaxed));
        let is_in_line =
            |Coming(coming): &Coming| coming.get(&number).is_some_and(|it| it.done.is_some());
        if timeout(QUEUED_MAX, flight.clone()).await.is_err()
            && is_in_line(&self.volume(replica).coming.lock())
            && self.loads.loaded.load(Relaxed) > loaded
        {
            // `unavailable` would send the client to another node, which would have to fetch the same.
            let why = "this node has too many volumes to fetch; wait, then try again";
            return Err(Error::Overloaded(why.into()));
        }
        _ = flight.await;
        Ok(())
    }

    /// Starts loads until the line is empty.
    async fn serve(self: Arc<Self>, line: Line) {
        let queue = self.env.history.queue();
        let key = 2 * line.shard.index() as u64 + u64::from(line.is_small);
        let mut is_empty = false;
        while !is_empty {
            let small_loads = self.loads.small_loads[line.shard.index()].clone();
            let place = small_loads.acquire_many_owned(line.is_small.into()).await;
            // A shard that has no sequencer must not hold a turn.
            let link = in_time(self.routes.link(line.shard)).await;
            // While commits queue on the network, the node reads ahead by one chunk at a time.
            let is_alone =
                line.need != Need::Miss && link.as_ref().is_ok_and(|link| link.is_slow());
            let room_bytes = queue.capacity_bytes() / if is_alone { 1 } else { LOAD_SHARE };
            let chunk_bytes = self.chunk_bytes();
            let turn = queue.turn(line.need, key, room_bytes.max(chunk_bytes)).await;
            let (mut chunks, mut bytes) = (Vec::new(), 0);
            while !is_empty && (bytes == 0 || bytes + chunk_bytes <= room_bytes) {
                let (replica, number);
                (replica, number, is_empty) = self.loads.leave(line);
                if let Some(chunk) = self.take(replica, number, link.is_ok()) {
                    bytes += if is_alone { room_bytes } else { chunk.missing.len() * PAGE_BYTES };
                    chunks.push(chunk);
                }
            }
            turn.shrink_to(bytes);
            self.env
                .host
                .detach(self.clone().load(chunks, line.need).map(|()| drop((turn, place))));
        }
    }

    /// `None` if another load has the chunk, or it is not to be fetched after all.
    fn take(&self, replica: Arc<Replica>, number: u32, can_load: bool) -> Option<Chunk> {
        let taken = |pending: &mut Pending| Some((pending.done.take()?, pending.at));
        let (done, at) = taken(self.volume(&replica).coming.lock().0.get_mut(&number)?)?;
        let missing = replica.with_cache(|cache, window| {
            let state = cache.images.admissible(window, at);
            (state, Vec::from_iter(cache.missing(self.pages_of(number, state))))
        });
        let (state, missing) = missing.unwrap_or_default();
        let (is_whole, chunk) =
            (missing.is_empty(), Chunk { replica, number, done, state, missing });
        if is_whole || !can_load || !self.has_room_to_warm() {
            self.end(chunk, is_whole);
            return None;
        }
        Some(chunk)
    }

    async fn load(self: Arc<Self>, chunks: Vec<Chunk>, need: Need) {
        let priority = if need == Need::Miss { Priority::Live } else { Priority::CatchUp };
        let reads = Vec::from_iter(chunks.iter().map(Chunk::read));
        let read = in_time(self.read_archive_together(&reads, priority).map(Ok)).await;
        let mut contents = read.unwrap_or_default().into_iter();
        let kept = chunks.into_iter().map(|it| self.keep(it, contents.next().and_then(Result::ok)));
        join_all(kept).await;
    }

    async fn keep(&self, chunk: Chunk, contents: Option<Vec<Page>>) {
        let Some(contents) = contents else { return self.end(chunk, false) };
        tracing::debug!("fetched a chunk");
        let pages = Vec::from_iter(chunk.missing.iter().copied().zip(contents));
        self.keep_warmed(&chunk.replica, chunk.state, pages).await;
        self.loads.loaded.fetch_add(1, Relaxed);
        self.end(chunk, true);
    }

    /// Puts pages into memory, or onto the disk if memory is full.
    pub(super) async fn keep_warmed(
        &self,
        replica: &Replica,
        at: Head,
        pages: Vec<(PageNo, Page)>,
    ) {
        if self.has_room_in_memory()
            || self.store_pages(replica, at, pages.clone()).await.is_empty()
        {
            self.env.history.reclaim(pages.len() * PAGE_BYTES);
            self.admit(replica, at, pages);
        }
    }

    fn end(&self, chunk: Chunk, is_loaded: bool) {
        self.volume(&chunk.replica).coming.lock().0.remove(&chunk.number);
        _ = chunk.done.send(is_loaded);
    }
}

impl Loads {
    pub fn new() -> Self {
        let small_loads = std::array::from_fn(|_| Arc::new(Semaphore::new(SMALL_LOADS_MAX)));
        Self { small_loads, lines: Mutex::default(), loaded: 0.into() }
    }

    /// Takes the first chunk of a line, and says whether it was the last. The line then goes too.
    fn leave(&self, line: Line) -> (Arc<Replica>, u32, bool) {
        let mut lines = self.lines.lock();
        let mut waiting = lines.remove(&line).unwrap_or_default();
        let (replica, number) = waiting.pop_front().expect("a line that has a task is not empty");
        let is_last = waiting.is_empty();
        lines.extend((!is_last).then_some((line, waiting)));
        (replica, number, is_last)
    }
}

impl Chunk {
    fn read(&self) -> Read<'_> {
        Read { replica: &self.replica, at: self.state.lsn, pages: &self.missing }
    }
}
