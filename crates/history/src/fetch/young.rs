//! A node's copy of young objects: those that it reads for all nodes, and those that it will merge.
//!
//! A miss reads a large *chunk*, since others will want the rest of it. The copy is kept in small
//! *slices*, so that what nobody wants leaves first. If the copy is too small for a crowd, a chunk
//! is not read again: only the slices that were lost are.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use fencepost_bucket::Store;
use fencepost_core::Result;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

use super::cache::{self, ByteCache, Memo};
use super::{Budget, Priority, Requester, get};
use crate::format::{Extent, ObjectId};

pub const CHUNK_BYTES: u32 = 16 * SLICE_BYTES;
/// A young segment of this size comes whole with its index, which saves the request for its blocks.
pub const SMALL_OBJECT_BYTES: u32 = 64 << 10;
/// Chunks on their way into the copy. This bounds live reads too, as a cold cluster wants hundreds.
const CHUNKS_MAX: usize = 40;
/// With the allocator's header, it fills four of its units.
const SLICE_BYTES: u32 = 252 << 10;
/// A lone live read fetches just its own bytes: of one segment, a leaf and a block each of the log,
/// the cuts and the rows. Past this many misses, the chunk is worth having.
const LONE_READS_MAX: u32 = 4;
/// With more live misses than this in a rush, on any chunks, the cluster is cold and no read is lone.
const RUSH_MISSES: u32 = 128;
const RUSH_TIME: Duration = Duration::from_secs(5);
/// Misses on a chunk belong to one crowd for this long.
const CROWD_TIME: Duration = Duration::from_secs(30);
const CROWDS_MAX: usize = 8192;

/// The recent misses on one chunk.
#[derive(Default)]
struct Crowd {
    began: Duration,
    live_misses: AtomicU32,
    read: OnceCell<()>,
}

/// Memory that the copy may not use while this lives.
pub struct Aside(Arc<AtomicU64>, u64);

impl Drop for Aside {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

pub struct Young {
    store: Store,
    budget: Arc<Budget>,
    slices: ByteCache,
    own_bytes_max: u64,
    lent_bytes: AtomicU64,
    /// The part of the loan that the node needs for other things just now.
    aside_bytes: Arc<AtomicU64>,
    chunks: Semaphore,
    crowds: Memo<Extent, Arc<Crowd>>,
    /// When the count of live misses began, and the count.
    rush: Mutex<(Duration, u32)>,
}

impl Young {
    pub fn new(store: Store, budget: Arc<Budget>, bytes: usize) -> Self {
        Self {
            store,
            budget,
            slices: cache::of_bytes(bytes),
            own_bytes_max: bytes as u64,
            lent_bytes: 0.into(),
            aside_bytes: Arc::default(),
            chunks: Semaphore::new(CHUNKS_MAX),
            crowds: cache::memo(CROWDS_MAX),
            rush: Mutex::default(),
        }
    }

    /// The memory that it takes beyond what was lent to it.
    pub fn own_bytes(&self) -> u64 {
        self.slices.weight().saturating_sub(self.usable_loan_bytes())
    }

    pub fn lent_bytes(&self) -> u64 {
        self.lent_bytes.load(Relaxed)
    }

    pub fn lend(&self, bytes: u64) {
        self.lent_bytes.store(bytes, Relaxed);
        self.resize();
    }

    pub fn set_aside(&self, bytes: u64) -> Aside {
        self.aside_bytes.fetch_add(bytes, Relaxed);
        self.resize();
        Aside(self.aside_bytes.clone(), bytes)
    }

    fn usable_loan_bytes(&self) -> u64 {
        self.lent_bytes().saturating_sub(self.aside_bytes.load(Relaxed))
    }

    fn resize(&self) {
        self.slices.set_capacity(self.own_bytes_max + self.usable_loan_bytes());
    }

    /// Keeps bytes that start at a slice's boundary. Copying them into new memory is slow.
    pub async fn keep(&self, object: ObjectId, offset: u32, bytes: Bytes, priority: Priority) {
        let whole = Extent { object, offset, len: bytes.len() as u32 };
        let copy = move || bytes.chunks(SLICE_BYTES as usize).map(Bytes::copy_from_slice).collect();
        let copies: Vec<_> = match priority {
            Priority::Live => self.store.host().compute_urgently(copy).await,
            Priority::CatchUp => self.store.host().compute(copy).await,
        };
        aligned(whole, SLICE_BYTES).zip(copies).for_each(|(at, copy)| self.slices.insert(at, copy));
    }

    /// Keeps all of a small object, for this node's own reads.
    pub fn keep_small(&self, object: ObjectId, bytes: &[u8]) {
        let whole = Extent { object, offset: 0, len: SMALL_OBJECT_BYTES };
        self.slices.insert(whole, Bytes::copy_from_slice(bytes));
    }

    pub fn of_small(&self, extent: Extent) -> Option<Bytes> {
        let whole = Extent { offset: 0, len: SMALL_OBJECT_BYTES, ..extent };
        let (start, end) = (extent.offset as usize, extent.range().end as usize);
        self.slices.get(&whole).filter(|all| end <= all.len()).map(|all| all.slice(start..end))
    }

    /// Frees the memory of the object that ends with `last`.
    pub fn forget(&self, last: Extent) {
        let whole = Extent { offset: 0, len: last.offset.saturating_add(last.len), ..last };
        aligned(whole, SLICE_BYTES).for_each(|slice| drop(self.slices.remove(&slice)));
    }

    pub fn cached(&self, extent: Extent) -> Option<Bytes> {
        let slices = aligned(extent, SLICE_BYTES).map(|slice| self.slices.get(&slice));
        Some(cut(extent, slices.collect::<Option<_>>()?))
    }

    /// As much of `extent` as its object has. `None` for a lone read, which its asker should make:
    /// ranges that are answered together would each wait for the slowest.
    pub async fn read(&self, extent: Extent, priority: Priority) -> Result<Option<Bytes>> {
        if let Some(bytes) = self.cached(extent) {
            return Ok(Some(bytes));
        }
        let lone = |chunk| self.crowd(chunk).live_misses.fetch_add(1, Relaxed) < LONE_READS_MAX;
        if priority == Priority::Live
            && !self.joins_rush()
            && aligned(extent, CHUNK_BYTES).all(lone)
        {
            return Ok(None);
        }
        let slices = aligned(extent, SLICE_BYTES).map(|slice| self.slice(slice, priority));
        Ok(Some(cut(extent, try_join_all(slices).await?)))
    }

    /// A read becomes the one that others wait for only once it has left the budget's queue.
    async fn slice(&self, slice: Extent, priority: Priority) -> Result<Bytes> {
        let chunk =
            Extent { offset: slice.offset / CHUNK_BYTES * CHUNK_BYTES, len: CHUNK_BYTES, ..slice };
        let crowd = self.crowd(chunk);
        if !crowd.read.initialized() && !self.slices.contains_key(&slice) {
            let read = crowd.read.get_or_try_init(|| async {
                let _turn = self.chunks.acquire().await;
                let bytes = get(&self.store, chunk, priority).await?;
                self.keep(chunk.object, chunk.offset, bytes, priority).await;
                Result::Ok(())
            });
            self.budget.reads.run_alone(Requester::new(priority, &chunk), chunk, read).await?;
        }
        if let Some(bytes) = self.slices.get(&slice) {
            return Ok(bytes);
        }
        let read = self.slices.get_or_insert_async(&slice, async {
            // The client's buffer may be larger than its content, and would escape the budget.
            get(&self.store, slice, priority).await.map(|bytes| Bytes::copy_from_slice(&bytes))
        });
        self.budget.reads.run(Requester::new(priority, &slice), slice, read).await
    }

    /// Counts a live miss, and says whether it is one of very many.
    fn joins_rush(&self) -> bool {
        let (now, (began, misses)) = (self.store.host().uptime(), &mut *self.rush.lock());
        if now > *began + RUSH_TIME {
            (*began, *misses) = (now, 0);
        }
        *misses += 1;
        *misses > RUSH_MISSES
    }

    fn crowd(&self, chunk: Extent) -> Arc<Crowd> {
        let now = self.store.host().uptime();
        self.crowds.remove_if(&chunk, |crowd| now > crowd.began + CROWD_TIME);
        let fresh = || Arc::new(Crowd { began: now, ..Crowd::default() });
        self.crowds.get_or_insert_with(&chunk, || Ok::<_, ()>(fresh())).unwrap_or_else(|()| fresh())
    }
}

/// The extents of `len` bytes, at multiples of it, that cover `extent`.
fn aligned(extent: Extent, len: u32) -> impl Iterator<Item = Extent> {
    let numbers = extent.offset / len..extent.offset.saturating_add(extent.len).div_ceil(len);
    numbers.map(move |number| Extent { offset: number * len, len, ..extent })
}

/// The part of `extent` that its slices have.
fn cut(extent: Extent, slices: Vec<Bytes>) -> Bytes {
    let range = extent.range();
    let part = |(slice, bytes): (Extent, Bytes)| {
        let within = |at: u64| bytes.len().min(at.saturating_sub(slice.offset.into()) as usize);
        bytes.slice(within(range.start)..within(range.end))
    };
    match &aligned(extent, SLICE_BYTES).zip(slices).map(part).collect::<Vec<_>>()[..] {
        [only] => only.clone(),
        several => several.concat().into(),
    }
}
