//! Brings in the whole of a volume that clients are using, one *chunk* of pages at a time.
//!
//! A transaction learns each page number from the page before, so its misses come one after
//! another while the volume's other writers wait. A chunk costs little more than one page.
//!
//! A volume is *wanted* whole once its misses have cost what fetching it would, or its writers queue.
//! Until then a miss fetches only its own pages.
//!
//! A *pass* over the volume runs in the background, within a window that all volumes share. A miss
//! joins the read of its chunk, or starts that read at once. The pass then goes on around it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{ops::Range, pin::pin, time::Duration};

use fencepost_core::{Error, Head, PAGE_BYTES, PageNo, Result};
use fencepost_history::Priority;
use futures::future::{Shared, try_join_all};
use futures::{FutureExt, StreamExt, channel::oneshot, stream::FuturesUnordered};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use super::{Pages, archived::Purpose};
use crate::{config::Config, deadline::in_time, replicas::Replica};

/// One statement may have this many misses, so each counts only for its request to the bucket. A
/// later one also counts for its client's wait, which is worth this many more requests.
const FIRST_MISSES: u32 = 32;
const LATER_MISS_REQUESTS: u32 = 7;
/// This many misses that a sibling answers cost what one does that the bucket answers.
const COPIES_PER_MISS: u32 = 8;
/// See [`Pages::has_few_chunks`].
const FEW_CHUNKS: u32 = 4;
/// Chunks in flight in the background, at least and at most. They may take this part of the cache.
const WINDOW: Range<usize> = 2..32;
const WINDOW_SHARE: usize = 8;
/// A chunk that takes longer has met a full network, store or processor, and narrows the window.
const SLOW: Duration = Duration::from_secs(1);
/// Small volumes that misses can be fetching at once. A chunk of a larger one counts as several.
const URGENT_MAX: usize = 48;
/// While those are taken, so many misses of a volume may read alone. Further ones would cost more
/// than its chunks, and wait for a window of this many.
const LONE_MAX: usize = 16;
const CROWDED_MAX: usize = 8;
/// A miss that has waited this long for either window is refused, if the window moves meanwhile.
const QUEUED_MAX: Duration = Duration::from_secs(5);
/// A pass ends when no client has used its volume for this many seconds.
const IDLE_SECONDS_MAX: u32 = 10;
/// After a pass that failed or ran out of room, the next waits this long.
const REST: Duration = Duration::from_secs(5);

/// Work that many can wait for. It says whether it succeeded.
pub type Flight = Shared<oneshot::Receiver<bool>>;

/// How far one replica is from being warm.
#[derive(Default)]
pub struct Warmth {
    /// Whether its clients have shown that it is worth having whole.
    is_wanted: bool,
    /// How many pages warming could have fetched for what its misses have cost.
    spent_pages: u32,
    has_pass: bool,
    rests_until: Option<Instant>,
    /// The pass goes on with the chunks nearest to this one.
    focus: u32,
    flights: BTreeMap<u32, Flight>,
    lone: Lone,
}

/// Counts, by its clones, a volume's misses that read alone for want of room in the window.
#[derive(Clone, Default)]
pub struct Lone(Arc<()>);

impl Warmth {
    pub fn has_pass(&self) -> bool {
        self.has_pass
    }
}

/// A node's limits on chunks in flight.
pub struct Windows {
    background: Arc<Semaphore>,
    /// How many of its permits are withheld, and how many can be.
    withheld: AtomicUsize,
    withheld_max: usize,
    urgent: Arc<Semaphore>,
    crowded: Arc<Semaphore>,
    /// The chunks that have arrived so far.
    fetched: AtomicUsize,
}

impl Windows {
    pub fn new(config: &Config) -> Self {
        let chunk_bytes = config.tuning.chunk_pages as usize * PAGE_BYTES;
        let size =
            (config.cache_bytes / WINDOW_SHARE / chunk_bytes).clamp(WINDOW.start, WINDOW.end);
        let [background, urgent, crowded] =
            [size, URGENT_MAX, CROWDED_MAX].map(|size| Arc::new(Semaphore::new(size)));
        let (withheld, withheld_max, fetched) = (0.into(), size - WINDOW.start, 0.into());
        Self { background, withheld, withheld_max, urgent, crowded, fetched }
    }

    /// `unavailable` would send the client to another node, which would have to fetch the same.
    async fn queue_for(&self, window: &Arc<Semaphore>) -> Result<OwnedSemaphorePermit> {
        let mut permit = pin!(window.clone().acquire_owned());
        loop {
            let fetched = self.fetched.load(Relaxed);
            if let Ok(permit) = timeout(QUEUED_MAX, &mut permit).await {
                return Ok(permit.expect("the semaphore is never closed"));
            }
            if self.fetched.load(Relaxed) > fetched + URGENT_MAX {
                let why = "this node has too many volumes to fetch; wait, then try again";
                return Err(Error::Overloaded(why.into()));
            }
        }
    }

    /// Waits behind the misses that are queued now.
    pub async fn give_way(&self) {
        drop(self.urgent.acquire().await);
        drop(self.crowded.acquire().await);
    }

    async fn background(&self) -> OwnedSemaphorePermit {
        self.background.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Gives a background permit back. A slow chunk narrows the window, and a quick one widens it.
    fn release(&self, permit: OwnedSemaphorePermit, was_slow: bool) {
        let change = |withheld: usize| match was_slow {
            true => Some(withheld + 1).filter(|more| *more <= self.withheld_max),
            false => withheld.checked_sub(1),
        };
        match self.withheld.fetch_update(Relaxed, Relaxed, change) {
            Ok(_) if was_slow => permit.forget(),
            Ok(_) => self.background.add_permits(1),
            Err(_) => {}
        }
    }
}

impl Pages {
    /// Has all of a volume wanted here, as its standby home does. So do writers that queue: each miss
    /// holds up all of them, and those on other nodes cannot even miss until their turn comes.
    pub fn keep_warm(self: &Arc<Self>, replica: &Arc<Replica>) {
        self.volume(replica).warmth.lock().is_wanted = true;
        self.start_pass(replica);
    }

    /// Notes a read that neither the local caches nor a sibling could answer. Its request to the
    /// bucket, in each chunk, costs about what a small volume does.
    pub(super) fn count_miss(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        pages: &[PageNo],
        is_scan: bool,
    ) {
        let Some((head, chunks)) = self.chunks_lacking(replica, pages) else { return };
        self.volume(replica).warmth.lock().is_wanted |= is_scan && self.has_few_chunks(head);
        let request = self.env.config.tuning.small_pages;
        let is_early = self.volume(replica).warmth.lock().spent_pages < FIRST_MISSES * request;
        let requests = chunks.len() as u32 + if is_early { 0 } else { LATER_MISS_REQUESTS };
        self.spend(replica, if is_scan { pages.len() as u32 } else { requests * request });
        self.volume(replica).warmth.lock().focus = chunks[0];
    }

    /// Notes a miss that a sibling has answered.
    pub(super) fn count_copy(self: &Arc<Self>, replica: &Arc<Replica>) {
        self.spend(replica, self.env.config.tuning.small_pages / COPIES_PER_MISS);
    }

    fn spend(self: &Arc<Self>, replica: &Arc<Replica>, pages: u32) {
        let Some(head) = replica.head() else { return };
        replica.note_gaps();
        {
            let volume = self.volume(replica);
            let warmth = &mut *volume.warmth.lock();
            warmth.spent_pages = warmth.spent_pages.saturating_add(pages);
            // Strictly more, so that one export does not warm a large volume.
            warmth.is_wanted |= self.is_small(head) || warmth.spent_pages > head.page_count;
        }
        self.start_pass(replica);
    }

    /// Whether a volume is fetched whole by its first miss that no sibling answers, and needs no
    /// pass. That costs about as much as one page.
    pub fn is_small(&self, head: Head) -> bool {
        head.page_count <= self.env.config.tuning.small_pages
    }

    /// Whether a volume is modest enough to be warmed by its first scan, or copied from a sibling.
    pub(super) fn has_few_chunks(&self, head: Head) -> bool {
        self.chunk_count(head) <= FEW_CHUNKS
    }

    /// Starts a pass if the volume is wanted and may lack pages.
    pub fn start_pass(self: &Arc<Self>, replica: &Arc<Replica>) {
        let Some(head) = replica.head_with_gaps().filter(|head| !self.is_small(*head)) else {
            return;
        };
        let volume = self.volume(replica);
        let warmth = &mut *volume.warmth.lock();
        let rests = warmth.rests_until.is_some_and(|until| Instant::now() < until);
        if !warmth.is_wanted || warmth.has_pass || rests || !self.has_room_to_warm() {
            return;
        }
        // A database grows at its end, so the pass starts there.
        (warmth.has_pass, warmth.focus) = (true, self.chunk_count(head) - 1);
        let (this, replica) = (self.clone(), replica.clone());
        self.env.host.detach(async move {
            let (began, is_done) = (Instant::now(), this.pass(&replica).await);
            tracing::debug!(volume = %replica.volume, is_done, took = ?began.elapsed(), "ended a pass");
            if !is_done {
                replica.note_gaps();
            }
            let volume = this.volume(&replica);
 let warmth = &mut *volume.warmth.lock();
            warmth.has_pass = false;
            warmth.rests_until = (!is_done).then(|| Instant::now() + REST);
            warmth.is_wanted &= replica.idle_seconds() <= IDLE_SECONDS_MAX;
        });
    }

    /// Fetches each chunk that lacks pages, and says whether it got through them all.
    async fn pass(self: &Arc<Self>, replica: &Arc<Replica>) -> bool {
        if let Some(recovery) = self.recover(replica) {
            _ = recovery.await;
        }
        let Some(head) = replica.take_gaps() else { return true };
        let mut unvisited: BTreeSet<_> = (0..self.chunk_count(head)).collect();
        let (mut flights, mut is_done) = (FuturesUnordered::new(), true);
        while is_done {
            let focus = self.volume(replica).warmth.lock().focus;
            let sides = [unvisited.range(focus..).next(), unvisited.range(..focus).next_back()];
            let nearest = sides.into_iter().flatten().min_by_key(|chunk| chunk.abs_diff(focus));
            let Some(&chunk) = nearest else { break };
            unvisited.remove(&chunk);
            let pages = self.pages_of(chunk, head);
            if replica.with_cache(|cache, _| cache.missing(pages).next()).flatten().is_none() {
                tokio::task::consume_budget().await;
                continue;
            }
            let permit = self.windows.background().await;
            while let Some(Some(outcome)) = flights.next().now_or_never() {
                is_done &= outcome == Ok(true);
            }
            is_done &= self.has_room_to_warm() && replica.idle_seconds() <= IDLE_SECONDS_MAX;
            if is_done {
                flights.push(self.fly(replica, chunk, Priority::CatchUp, permit));
            }
        }
        flights.fold(is_done, async |is_done, outcome| is_done && outcome == Ok(true)).await
    }

    /// Waits for the chunks that have these pages, if the volume is to be warmed. What it gives is
    /// to be kept while the miss reads alone.
    pub(super) async fn await_chunks(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        pages: &[PageNo],
        is_scan: bool,
    ) -> Result<Option<Lone>> {
        let Some((head, chunks)) = self.chunks_lacking(replica, pages) else { return Ok(None) };
        let wait = async |chunk| {
            let (joined, is_wanted) = {
                let volume = self.volume(replica);
                let warmth = volume.warmth.lock();
                (warmth.flights.get(&chunk).cloned(), warmth.is_wanted)
            };
            let Windows { urgent, crowded, .. } = &self.windows;
            let flight = match joined {
                Some(flight) => flight,
                None if !is_wanted || !self.has_room_to_warm() => return Ok(None),
                None if is_scan => {
                    self.fly(replica, chunk, Priority::CatchUp, self.windows.background().await)
                }
                None if self.is_small(head) => {
                    self.fly(replica, chunk, Priority::Live, self.windows.queue_for(urgent).await?)
                }
                None => {
                    let tuning = &self.env.config.tuning;
                    let weight = tuning.chunk_pages.div_ceil(tuning.small_pages.max(1));
                    let lone = self.volume(replica).warmth.lock().lone.clone();
                    let permit = match urgent.clone().try_acquire_many_owned(weight) {
                        Ok(permit) => permit,
                        // Rather than queue, a miss fetches only its own pages.
                        Err(_) if Arc::strong_count(&lone.0) <= 1 + LONE_MAX => {
                            return Ok(Some(lone));
                        }
                        Err(_) => {
                            drop(lone);
                            self.windows.queue_for(crowded).await?
                        }
                    };
                    self.fly(replica, chunk, Priority::Live, permit)
                }
            };
            _ = flight.await;
            Result::Ok(None)
        };
        Ok(try_join_all(chunks.into_iter().map(wait)).await?.into_iter().flatten().next())
    }

    /// The head, and the chunks of those of `pages` that no local cache has, if there are any.
    fn chunks_lacking(&self, replica: &Replica, pages: &[PageNo]) -> Option<(Head, Vec<u32>)> {
        let (head, mut chunks) = replica.with_cache(|cache, window| {
            let inside = pages.iter().filter(|page| **page < window.end().page_count);
            let missing = inside.flat_map(|page| cache.missing(*page..*page + 1));
            let chunks = missing.map(|page| page / self.env.config.tuning.chunk_pages);
            (window.end(), Vec::from_iter(chunks))
        })?;
        chunks.sort_unstable();
        chunks.dedup();
        (!chunks.is_empty()).then_some((head, chunks))
    }

    /// The read of a chunk, which starts unless it is under way. The permit is of the window for
    /// its priority.
    fn fly(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        chunk: u32,
        priority: Priority,
        permit: OwnedSemaphorePermit,
    ) -> Flight {
        let volume = self.volume(replica);
        let flights = &mut volume.warmth.lock().flights;
        let start = || {
            let (done, flight) = oneshot::channel();
            let (this, replica, began) = (self.clone(), replica.clone(), Instant::now());
            self.env.host.detach(async move {
                let fetched = in_time(this.fetch_chunk(&replica, chunk, priority)).await;
                this.volume(&replica).warmth.lock().flights.remove(&chunk);
                this.windows.fetched.fetch_add(fetched.is_ok().into(), Relaxed);
                _ = done.send(fetched.is_ok());
                if priority == Priority::CatchUp {
                    let link = this.routes.link_now(replica.volume.shard());
                    let delays_commits =
                        link.is_some_and(|link| link.is_slow() || link.is_rationed());
                    this.windows.release(permit, delays_commits || began.elapsed() > SLOW);
                }
            });
            flight.shared()
        };
        flights.entry(chunk).or_insert_with(start).clone()
    }

    /// Brings a chunk's missing pages into memory, or onto the disk if memory is full.
    async fn fetch_chunk(
        self: &Arc<Self>,
        replica: &Replica,
        chunk: u32,
        priority: Priority,
    ) -> Result<()> {
        let missing = replica.with_cache(|cache, window| {
            (window.end(), Vec::from_iter(cache.missing(self.pages_of(chunk, window.end()))))
        });
        let Some((head, pages)) = missing.filter(|(_, pages)| !pages.is_empty()) else {
            return Ok(());
        };
        let purpose = if self.is_small(head) { Purpose::Miss } else { Purpose::Chunk(priority) };
        let contents = self.archived_pages(replica, head.lsn, &pages, purpose).await?;
        tracing::debug!("fetched a chunk");
        let pages: Vec<_> = pages.into_iter().zip(contents).collect();
        if self.has_room_in_memory()
            || self.store_pages(replica, head, pages.clone()).await.is_empty()
        {
            self.env.history.reclaim(pages.len() * PAGE_BYTES);
            self.admit(replica, head, pages);
        }
        Ok(())
    }

    fn chunk_count(&self, head: Head) -> u32 {
        head.page_count.div_ceil(self.env.config.tuning.chunk_pages)
    }

    fn pages_of(&self, chunk: u32, head: Head) -> Range<PageNo> {
        let size = self.env.config.tuning.chunk_pages;
        chunk * size..head.page_count.min((chunk + 1) * size)
    }
}
