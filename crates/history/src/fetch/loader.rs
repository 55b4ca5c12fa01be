//! Blocks, from memory or else through one request for all who miss together.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use fencepost_bucket::Store;
use fencepost_core::{Error, Result};
use futures::future::{Shared, WeakShared, join_all};
use futures::{FutureExt, channel::oneshot};
use itertools::Itertools;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::cache::{self, AnyBlock, BlockCache};
use super::room::{Claim, Room};
use super::source::Source;
use super::span::{Reach, Span};
use super::{Priority, Requester, ShardReader, shard_reader};
use crate::Tuning;
use crate::format::{Block, Extent, LogBlock, ObjectId, Role, frame};

/// A live read decodes up to this much on its own task, rather than wait for a background thread.
const INLINE_BYTES_MAX: usize = 256 << 10;
/// So does a crowd of feeds with this much, which costs less than waking that thread.
const TINY_BYTES_MAX: usize = 16 << 10;
/// Small spans of one read share a flight up to this size, and so one task and one job of decoding.
const FLIGHT_BYTES: u32 = 256 << 10;
/// One part in this many of the budget is for rows in passing.
const PASSING_SHARE: usize = 8;
/// The cache of blocks is resized in steps of this share of the budget.
const RESIZE_STEPS: u64 = 64;
/// Live reads together may gather this many times the cache's size, within the range.
const GATHERED_TIMES: usize = 4;
const GATHERED_BYTES_MIN: usize = 8 << 20;
const GATHERED_BYTES_MAX: usize = 128 << 20;

/// What was to be read ahead is given up after this long. By then its scan has passed it or ended.
const PREFETCH_PATIENCE: Duration = Duration::from_secs(4);

/// A block as it is stored. It takes a third of the memory, and whoever uses it decodes it.
pub struct Packed(Extent, Bytes);

impl Packed {
    pub fn open<B: Block>(&self) -> Result<B> {
        frame::open(self.0, &self.1)
    }
}

/// A form in which blocks are loaded and kept.
pub trait Form: Sized + Send + Sync + 'static {
    /// Tells the forms of one frame apart: a block of the log can be read as rows too.
    const FORM: u8;
    const IS_PACKED: bool = Self::FORM == Packed::FORM;

    /// The block in a checked frame, and the memory that it takes.
    fn of(at: Extent, frame: &Bytes) -> Result<(Self, usize)>;
}

impl<B: Block> Form for B {
    const FORM: u8 = B::KIND;

    fn of(at: Extent, frame: &Bytes) -> Result<(Self, usize)> {
        let block: B = frame::open(at, frame)?;
        let weight_bytes = block.weight_bytes();
        Ok((block, weight_bytes))
    }
}

impl Form for Packed {
    const FORM: u8 = 0;

    fn of(at: Extent, frame: &Bytes) -> Result<(Self, usize)> {
        Ok((Self(at, frame.clone()), frame.len()))
    }
}

/// The read of some spans. It yields their blocks in order, and stops when nobody waits for it.
/// Each block has its own outcome, as whoever joins may want only some.
type Flight = oneshot::Receiver<Arc<[Result<AnyBlock>]>>;

enum Found {
    Cached(AnyBlock),
    /// The block at this position of a flight.
    Coming(Shared<Flight>, usize),
}

/// A live read must not wait for a flight that is queued, so each priority has its own. So has
/// each form.
type Flights = FxHashMap<(Extent, Priority, u8), (WeakShared<Flight>, usize)>;

pub struct Loader {
    pub source: Source,
    blocks: BlockCache,
    /// Packed rows that scans read, and the commits that a crowd of feeds reads, mostly once. Kept apart,
    /// they push nothing else out, and a scan of any length holds no more than this.
    passing: BlockCache,
    cache_bytes: u64,
    flights: Mutex<Flights>,
    gathered: Arc<Room>,
}

impl Loader {
    pub fn new(
        store: Store,
        cache_bytes: usize,
        shard_reader: Option<Arc<dyn ShardReader>>,
    ) -> Self {
        let gathered_bytes_max =
            (GATHERED_TIMES * cache_bytes).clamp(GATHERED_BYTES_MIN, GATHERED_BYTES_MAX);
        Self {
            gathered: Room::new(gathered_bytes_max),
            source: Source::new(store, cache_bytes / 2, shard_reader),
            blocks: cache::of_bytes(cache_bytes),
            passing: cache::of_bytes(cache_bytes / PASSING_SHARE),
            cache_bytes: cache_bytes as u64,
            flights: Mutex::default(),
        }
    }

    /// How much a scan may read ahead, and still find in memory when it gets there.
    pub fn ahead_bytes(&self) -> usize {
        self.passing.capacity() as usize / 2
    }

    /// Keeps a young object that this node has just written, for its merge and for other nodes.
    pub async fn remember(&self, object: ObjectId, bytes: Bytes) {
        if object.role == Role::Young {
            self.source.young.keep(object, 0, bytes, Priority::CatchUp).await;
            self.fit();
        }
    }

    pub async fn answer(&self, question: &[u8]) -> Bytes {
        let answer = shard_reader::answer(&self.source.young, question).await;
        self.fit();
        answer
    }

    pub fn lend(&self, bytes: usize) {
        self.source.young.lend(bytes as u64);
        self.fit();
    }

    /// Gives `blocks` what the other two caches leave of the budget.
    fn fit(&self) {
        let step_bytes = 1 + self.cache_bytes / RESIZE_STEPS;
        let taken_bytes = self.source.young.own_bytes() + self.passing.weight();
        let room_bytes = self.cache_bytes.saturating_sub(taken_bytes) / step_bytes * step_bytes;
        if room_bytes != self.blocks.capacity() {
            self.blocks.set_capacity(room_bytes);
        }
    }

    pub async fn one<B: Form>(
        self: &Arc<Self>,
        extent: Extent,
        requester: Requester,
    ) -> Result<Arc<B>> {
        Ok(self.load(&[extent], requester).await?.swap_remove(0))
    }

    /// The block at each extent. Extents may repeat, and be in any order.
    pub async fn load<B: Form>(
        self: &Arc<Self>,
        extents: &[Extent],
        requester: Requester,
    ) -> Result<Vec<Arc<B>>> {
        let _room = match self.claim::<B>(extents, requester) {
            Some(claim) => Some(self.gathered.take(claim).await),
            None => None,
        };
        let mut blocks = Vec::with_capacity(extents.len());
        for (extent, found) in extents.iter().zip(self.find::<B>(extents, requester)) {
            let block = match found {
                Found::Cached(block) => block,
                Found::Coming(flight, position) => {
                    let stopped = |_| Error::Unavailable("the node is stopping".into());
                    flight.await.map_err(stopped)?[position].clone()?
                }
            };
            let wrong_kind = |_| extent.object.damaged("a block is not what the index says");
            blocks.push(block.downcast().map_err(wrong_kind)?);
        }
        Ok(blocks)
    }

    /// What a read counts as in `gathered`. Catching up has its own caps.
    fn claim<B: Form>(&self, extents: &[Extent], requester: Requester) -> Option<Claim> {
        if requester.priority != Priority::Live || extents.len() < 2 {
            return None;
        }
        let missing = extents.iter().filter(|at| !self.cache::<B>().contains_key(&(**at, B::FORM)));
        let objects = Vec::from_iter(missing.map(|at| at.object).dedup().sorted().dedup());
        if objects.is_empty() {
            return None;
        }
        let usual = Tuning::default();
        let bytes = extents.iter().dedup().map(|at| match at.object.role {
            _ if B::IS_PACKED => at.len as usize,
            Role::Upload(_) => usual.long_block_bytes().max(at.len as usize),
            _ => usual.block_bytes.max(at.len as usize),
        });
        Some(self.gathered.claim(bytes.sum(), objects))
    }

    /// Starts to bring blocks into the cache, if there is room for them.
    pub fn prefetch<B: Form>(self: &Arc<Self>, extents: &[Extent], requester: Requester) {
        let room = self.claim::<B>(extents, requester).map(|claim| self.gathered.try_take(claim));
        if let Some(None) = room {
            return;
        }
        let coming =
            self.find::<B>(extents, requester).into_iter().filter_map(|found| match found {
                Found::Cached(_) => None,
                Found::Coming(flight, _) => Some(flight),
            });
        let flights: Vec<_> = coming.collect();
        if !flights.is_empty() {
            let landed = tokio::time::timeout(PREFETCH_PATIENCE, join_all(flights));
            self.source.store.host().detach(landed.map(|_| drop(room)));
        }
    }

    /// Drops rows that a scan has passed.
    pub fn discard(&self, extent: &Extent) {
        self.passing.remove(&(*extent, Packed::FORM));
    }

    fn find<B: Form>(self: &Arc<Self>, extents: &[Extent], requester: Requester) -> Vec<Found> {
        if let Some(all) = extents.iter().map(|extent| self.cached::<B>(*extent)).collect() {
            return all;
        }
        let mut flights = self.flights.lock();
        let joined = |flights: &Flights, extent: Extent| {
            let flight = |priority| {
                let (flight, position) = flights.get(&(extent, priority, B::FORM))?;
                Some(Found::Coming(flight.upgrade()?, *position))
            };
            flight(Priority::Live).or_else(|| flight(requester.priority))
        };
        let found: Vec<_> = extents
            .iter()
            .map(|&at| self.cached::<B>(at).or_else(|| joined(&flights, at)))
            .collect();
        let missing = extents.iter().zip(&found).filter(|(_, found)| found.is_none());
        let reach = |role| if requester.is_solitary { Reach::BUCKET } else { Reach::of(role) };
        let spans = Span::cover(missing.map(|(extent, _)| *extent).collect(), reach);
        let together = spans.into_iter().peekable().batching(|spans| {
            let mut together = vec![spans.next()?];
            let mut room_bytes = FLIGHT_BYTES.saturating_sub(together[0].whole.len);
            while let Some(span) = spans.next_if(|span| span.whole.len <= room_bytes) {
                room_bytes -= span.whole.len;
                together.push(span);
            }
            Some(together)
        });
        let _held: Vec<_> =
            together.map(|spans| self.launch::<B>(&mut flights, spans, requester)).collect();
        let launched = |at| joined(&flights, at).expect("every missing block has a flight");
        extents
            .iter()
            .zip(found)
            .map(|(at, found)| found.unwrap_or_else(|| launched(*at)))
            .collect()
    }

    fn cache<B: Form>(&self) -> &BlockCache {
        if B::IS_PACKED { &self.passing } else { &self.blocks }
    }

    fn cached<B: Form>(&self, extent: Extent) -> Option<Found> {
        let key = (extent, B::FORM);
        let in_passing = || (B::FORM == LogBlock::FORM).then(|| self.passing.get(&key))?;
        self.cache::<B>().get(&key).or_else(in_passing).map(|(block, _)| Found::Cached(block))
    }

    /// The read runs on a task of its own, so it outlives any one caller who gives up.
    fn launch<B: Form>(
        self: &Arc<Self>,
        flights: &mut Flights,
        spans: Vec<Span>,
        requester: Requester,
    ) -> Shared<Flight> {
        let (mut done, flight) = oneshot::channel();
        let flight = flight.shared();
        let weak = flight.downgrade().expect("it has not been polled");
        for (position, block) in blocks_of(&spans).enumerate() {
            flights.insert((*block, requester.priority, B::FORM), (weak.clone(), position));
        }
        let loader = self.clone();
        self.source.store.host().detach(async move {
            tokio::select! {
                biased;
                // Otherwise callers who time out and try again would lengthen the queue for ever.
                () = done.cancellation() => {}
                blocks = loader.read::<B>(&spans, requester) => {
                    loader.land::<B>(&spans, requester, |_| true);
                    return drop(done.send(blocks));
                }
            }
            // A newer flight may have taken some of its blocks over.
            loader.land::<B>(&spans, requester, |flight| flight.upgrade().is_none());
        });
        flight
    }

    fn land<B: Form>(
        &self,
        spans: &[Span],
        requester: Requester,
        is_over: impl Fn(&WeakShared<Flight>) -> bool,
    ) {
        let mut flights = self.flights.lock();
        for key in blocks_of(spans).map(|block| (*block, requester.priority, B::FORM)) {
            if flights.get(&key).is_some_and(|(flight, _)| is_over(flight)) {
                flights.remove(&key);
            }
        }
    }

    async fn read<B: Form>(&self, spans: &[Span], requester: Requester) -> Arc<[Result<AnyBlock>]> {
        let read_ahead = |at: &Extent| {
            Some(self.passing.get(&(*at, Packed::FORM))?.0.downcast_ref::<Packed>()?.1.clone())
        };
        let frames_of = async |span: &Span| match span.blocks.iter().map(read_ahead).collect() {
            Some(frames) => Ok(frames),
            None => self.source.frames(span, requester).await,
        };
        let mut frames = Vec::new();
        for (span, read) in spans.iter().zip(join_all(spans.iter().map(frames_of)).await) {
            let frame =
                |place: usize| read.as_ref().map(|all| all[place].clone()).map_err(Error::clone);
            frames.extend(span.blocks.iter().enumerate().map(|(place, at)| (*at, frame(place))));
        }
        let bytes = blocks_of(spans).map(|at| at.len as usize).sum::<usize>();
        let inline_bytes_max = match requester {
            _ if B::IS_PACKED => INLINE_BYTES_MAX,
            Requester { priority: Priority::Live, .. } => INLINE_BYTES_MAX,
            Requester { is_in_a_crowd: true, .. } => TINY_BYTES_MAX,
            _ => 0,
        };
        // Only a scan comes back for a packed block. There a slice would keep the whole answer alive.
        let is_kept = !B::IS_PACKED || requester.priority == Priority::CatchUp;
        let own = move |it: Bytes| if is_kept && B::IS_PACKED { it.to_vec().into() } else { it };
        let decode =
            move || Vec::from_iter(frames.into_iter().map(|(at, bytes)| B::of(at, &own(bytes?))));
        let blocks = match bytes <= inline_bytes_max {
            true => decode(),
            false => self.source.budget.compute_for(requester, decode).await,
        };
        self.fit();
        let keep = |(extent, decoded): (&Extent, Result<(B, usize)>)| {
            let (block, weight_bytes) = decoded?;
            let block: AnyBlock = Arc::new(block);
            // A young block can be had again without the bucket.
            let is_passing = requester.is_in_a_crowd
                && (B::FORM, extent.object.role) == (LogBlock::FORM, Role::Young);
            if is_kept {
                let cache = if is_passing { &self.passing } else { self.cache::<B>() };
                cache.insert((*extent, B::FORM), (block.clone(), weight_bytes));
            }
            Ok(block)
        };
        blocks_of(spans).zip(blocks).map(keep).collect()
    }
}

fn blocks_of(spans: &[Span]) -> impl Iterator<Item = &Extent> {
    spans.iter().flat_map(|span| &span.blocks)
}
