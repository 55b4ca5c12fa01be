//! Which thread runs a request's SQL.
//!
//! Waking another thread, and being woken by it, costs as much as a sale's SQL. So a request that
//! can start again first runs *briefly*, on the thread that has read it. There it may not wait for a
//! page, nor take more than a few milliseconds. If it needs to, that run is dropped, and it starts
//! again *apart*, on a thread of its own.
//!
//! That first thread is the node's loop while it has time, if the volume's last runs were short. Every
//! commit waits for the loop, so a run gets less time there.
//!
//! Each [`Kind`] of run has a number of places on those threads, so that no kind keeps another
//! waiting. A volume gets a share of each. A run that must [wait](super::waiting) gives up its place.
//!
//! All these threads have the usual priority, as they take locks that the node's loop needs too.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use fencepost_bucket::{leave_loop, set_near_loop, yield_loop};
use fencepost_core::Error;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, Semaphore, oneshot};
use tokio::time::Instant;

use super::pool::{Pool, THREAD_BYTES};
use super::waiting::Berths;
use crate::limits::node_bytes_max;

/// The places for each kind of reader, and of writer.
const READERS_MAX: usize = 64;
const WRITERS_MAX: usize = 512;
/// The berths that a kind has even while memory is short. Every prefetch run needs one.
const BERTHS_SURE: usize = 8;
const PREFETCH_BERTHS_SURE: usize = 16;
/// A thread that has had no work for this long ends, and gives its memory back.
const IDLE_MAX: Duration = Duration::from_secs(10);
/// A volume takes at most one in this many of a kind's places.
const VOLUME_SHARE: usize = 8;
/// After a long run, its volume's requests run apart until this many in a row were not long.
const PROBATION_RUNS: u8 = 4;
/// After a dropped run, all volumes' do for this many times its length, which bounds such waste.
const NODE_BACKOFF_TIMES: u32 = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// It has a turn, or what stands in for one.
    Writing,
    /// It writes only to have its pages fetched.
    Prefetching,
    /// It [reads no rows](crate::words::run_no_query), and comes from a writer.
    Framing,
    Reading,
    /// Its token only reads.
    OnlyReading,
    /// It is of a [concurrent](crate::concurrent) transaction, on a snapshot.
    Concurrent,
}

const KINDS: [Kind; 6] = [
    Kind::Writing,
    Kind::Prefetching,
    Kind::Framing,
    Kind::Reading,
    Kind::OnlyReading,
    Kind::Concurrent,
];

pub struct Threads {
    /// While memory is short a pool has few threads, which long reads must not take from writers.
    writers: Pool,
    readers: Pool,
    places: [Semaphore; KINDS.len()],
    berths: [Berths; KINDS.len()],
    apart_until: [Mutex<Instant>; KINDS.len()],
}

/// One volume's part of the [`Threads`].
pub struct Share {
    places: [Arc<Semaphore>; KINDS.len()],
    probation: [AtomicU8; KINDS.len()],
    /// The short runs that it must have before one may be on the loop.
    off_loop: AtomicU8,
    /// It is set once a prefetch run has ended.
    pub first_prefetch: OnceCell<()>,
}

impl Kind {
    pub fn only_reads(self) -> bool {
        matches!(self, Self::Reading | Self::OnlyReading)
    }

    fn places(self) -> usize {
        match self {
            Self::Writing | Self::Prefetching => WRITERS_MAX.min(node_bytes_max() / THREAD_BYTES),
            Self::Framing | Self::Reading | Self::OnlyReading | Self::Concurrent => READERS_MAX,
        }
    }

    fn berths(self) -> Berths {
        let sure = if self == Self::Prefetching { PREFETCH_BERTHS_SURE } else { BERTHS_SURE };
        Berths::new(sure, Self::Writing.places().saturating_sub(sure))
    }
}

impl Threads {
    pub fn start() -> Self {
        let threads_max = KINDS.map(Kind::places).iter().sum::<usize>() + KINDS.len() * WRITERS_MAX;
        Self {
            writers: Pool::new("sql-writer", threads_max, IDLE_MAX),
            readers: Pool::new("sql-reader", threads_max, IDLE_MAX),
            berths: KINDS.map(Kind::berths),
            places: KINDS.map(|kind| Semaphore::new(kind.places())),
            apart_until: KINDS.map(|_| Instant::now().into()),
        }
    }

    /// Whether a volume's next run should try to be brief.
    pub fn expects_brief(&self, kind: Kind, share: &Share) -> bool {
        share.probation[kind as usize].load(Relaxed) == 0
            && Instant::now() >= *self.apart_until[kind as usize].lock()
    }

    /// Notes a brief run that was dropped after this long.
    pub fn note_waste(&self, kind: Kind, wasted: Duration) {
        let until = &mut *self.apart_until[kind as usize].lock();
        *until = (Instant::now() + NODE_BACKOFF_TIMES * wasted).max(*until);
    }

    /// Once there is a place, runs the work that `prepare` gives. That may block, also on calls into
    /// the caller's runtime. If the result is dropped it goes on, and keeps only its volume's place:
    /// SQLite cannot interrupt every step, and one volume must not collect threads.
    ///
    /// Work that `will_wait` first waits for a berth.
    pub async fn run<T: Send + 'static, W: FnOnce() -> T + Send + 'static>(
        &self,
        kind: Kind,
        share: &Share,
        will_wait: bool,
        prepare: impl Future<Output = Result<W, Error>>,
    ) -> Result<T, Error> {
        leave_loop().await;
        let of_volume = share.places[kind as usize].clone().acquire_owned().await;
        let berths = self.berths[kind as usize].clone();
        // A turn would keep its volume's other writers waiting too.
        let berth = OptionFuture::from((will_wait && kind != Kind::Writing).then(|| berths.take()));
        // Preparing may wait for the bucket too.
        let (berth, work, caller) = (berth.await, prepare.await?, Handle::current());
        let of_node = self.places[kind as usize].acquire().await;
        let keeps_writers_waiting =
            matches!(kind, Kind::Writing | Kind::Prefetching | Kind::Concurrent);
        let pool = if keeps_writers_waiting { &self.writers } else { &self.readers };
        let (place, left) = oneshot::channel();
        let run = pool.run(move || {
            let _held = (caller.enter(), of_volume);
            berths.serve(berth, place, work)
        });
        _ = left.await;
        drop(of_node);
        run.await.map_err(|_| Error::Unavailable("the thread of this SQL has failed".into()))
    }
}

impl Default for Share {
    fn default() -> Self {
        let places = KINDS.map(|kind| Semaphore::new(kind.places().div_ceil(VOLUME_SHARE)).into());
        // Its first run opens a connection, and parses the schema.
        Self {
            places,
            probation: Default::default(),
            off_loop: 1.into(),
            first_prefetch: OnceCell::new(),
        }
    }
}

impl Share {
    /// Must come just before a brief run.
    pub async fn choose_thread(&self) {
        if self.off_loop.load(Relaxed) > 0 {
            set_near_loop(false);
        }
        yield_loop().await;
    }

    pub fn note_run(&self, kind: Kind, was_long: bool, was_unfit_for_loop: bool) {
        let count = |runs: &AtomicU8, has_failed| {
            let left = runs.load(Relaxed).saturating_sub(1);
            runs.store(if has_failed { PROBATION_RUNS } else { left }, Relaxed);
        };
        count(&self.probation[kind as usize], was_long);
        count(&self.off_loop, was_long || was_unfit_for_loop);
    }
}
