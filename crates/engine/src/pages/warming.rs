//! Brings in the whole of a volume that clients are using, one *chunk* of pages at a time.
//!
//! A transaction learns each page number from the page before, so its misses come one after
//! another while the volume's other writers wait. A chunk costs little more than one page.
//!
//! A volume is *wanted* whole once its misses have cost what fetching it would, or its writers queue.
//! Until then a miss fetches only its own pages.
//!
//! A *pass* over the volume then has its chunks loaded in the background. A miss joins the load of
//! its chunk, or has it loaded first. The pass then goes on around it.
//!
//! A volume that the caches cannot hold gets no pass, which would fill them with its past. Its misses
//! bring their chunks only while the caches are half empty.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use fencepost_core::{Head, Lsn, PAGE_BYTES, PageNo, Result};
use fencepost_history::Need;
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use tokio::time::Instant;

use super::Pages;
use crate::replicas::Replica;

/// One statement may have this many misses, so each counts only for its request to the bucket. A
/// later one also counts for its client's wait, which is worth this many more requests.
const FIRST_MISSES: u32 = 32;
const LATER_MISS_REQUESTS: u32 = 7;
/// This many misses that a sibling answers cost what one does that the bucket answers.
const COPIES_PER_MISS: u32 = 8;
/// See [`Pages::has_few_chunks`].
const FEW_CHUNKS: u32 = 4;
/// A pass ends when no client has used its volume for this many seconds.
const IDLE_SECONDS_MAX: u32 = 10;
/// After a pass that failed or ran out of room, the next waits this long.
const REST: Duration = Duration::from_secs(5);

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
}

impl Warmth {
    pub fn has_pass(&self) -> bool {
        self.has_pass
    }
}

impl Pages {
    /// Has all of a volume wanted here, as its standby home does. So do writers that queue: each miss
    /// holds up all of them, and those on other nodes cannot even miss until their turn comes.
    pub fn keep_warm(self: &Arc<Self>, replica: &Arc<Replica>) {
        self.volume(replica).warmth.lock().is_wanted = true;
        self.start_pass(replica);
    }

    /// Whether a pass has brought all of a volume.
    pub fn is_warm(&self, replica: &Replica) -> bool {
        let has_no_gaps = replica.head().is_some() && replica.head_with_gaps().is_none();
        has_no_gaps && !self.volume(replica).warmth.lock().has_pass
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
        let is_crowded = Arc::strong_count(&self.volume(replica).lone_reads) > 1;
        self.volume(replica).warmth.lock().is_wanted |=
            (is_scan || is_crowded) && self.has_few_chunks(head);
        let request = self.env.config.tuning.small_pages;
        let is_early = self.volume(replica).warmth.lock().spent_pages < FIRST_MISSES * request;
        let requests = chunks.len() as u32 + if is_early { 0 } else { LATER_MISS_REQUESTS };
        self.spend(replica, if is_scan { pages.len() as u32 } else { requests * request });
        self.volume(replica).warmth.lock().focus = chunks[0];
    }

    /// Notes that a writer lacks a page. Its next few misses would cost as much as a volume of one chunk,
    /// and come one after another, so the first brings all of that.
    pub(super) fn count_cold_writer(&self, replica: &Replica, head: Head) {
        self.volume(replica).warmth.lock().is_wanted |= self.chunk_count(head) == 1;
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

    /// Whether memory and the disk together could hold all of a volume.
    fn fits(&self, head: Head) -> bool {
        u64::from(head.page_count) * PAGE_BYTES as u64 <= self.room_bytes()
    }

    fn is_half_empty(&self) -> bool {
        self.replicas.budget.used_bytes() as u64 + self.disk_bytes() < self.room_bytes() / 2
    }

    fn room_bytes(&self) -> u64 {
        let disk_bytes = self.disk.as_ref().map_or(0, |disk| disk.limit_bytes);
        self.replicas.budget.limit_bytes as u64 + disk_bytes
    }

    /// Whether a volume is modest enough to be warmed by its first scan or by two misses at once, and
    /// to be copied from a sibling.
    pub(super) fn has_few_chunks(&self, head: Head) -> bool {
        self.chunk_count(head) <= FEW_CHUNKS
    }

    /// Starts a pass if the volume is wanted and may lack pages.
    pub fn start_pass(self: &Arc<Self>, replica: &Arc<Replica>) {
        let is_for_a_pass = |head: &Head| !self.is_small(*head) && self.fits(*head);
        let Some(head) = replica.head_with_gaps().filter(is_for_a_pass) else { return };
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
        self.copy_the_rest(replica).await;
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
            if flights.len() >= self.env.history.queue().capacity_bytes() / self.chunk_bytes() {
                is_done &= flights.next().await.is_none_or(|outcome| outcome == Ok(true));
            }
            is_done &= self.has_room_to_warm() && replica.idle_seconds() <= IDLE_SECONDS_MAX;
            if is_done {
                flights.push(self.want(replica, chunk, Need::ReadAhead, Lsn(u64::MAX)));
            }
        }
        flights.fold(is_done, async |is_done, outcome| is_done && outcome == Ok(true)).await
    }

    /// Waits for the chunks that have these pages, if the volume is to be warmed.
    pub(super) async fn await_chunks(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        at: Lsn,
        pages: &[PageNo],
        is_scan: bool,
    ) -> Result<()> {
        let Some((head, mut chunks)) = self.chunks_lacking(replica, pages) else { return Ok(()) };
        let is_wanted = self.volume(replica).warmth.lock().is_wanted;
        let is_affordable = self.fits(head) || self.is_half_empty();
        if !(is_wanted && is_affordable && self.has_room_to_warm()) {
            chunks.retain(|chunk| self.is_coming(replica, *chunk));
        }
        let need = if is_scan { Need::ReadAhead } else { Need::Miss };
        let waits = chunks.into_iter().map(|chunk| self.await_chunk(replica, chunk, need, at));
        try_join_all(waits).await.map(drop)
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

    pub(super) fn chunk_bytes(&self) -> usize {
        self.env.config.tuning.chunk_pages as usize * PAGE_BYTES
    }

    fn chunk_count(&self, head: Head) -> u32 {
        head.page_count.div_ceil(self.env.config.tuning.chunk_pages)
    }

    pub(super) fn pages_of(&self, chunk: u32, head: Head) -> Range<PageNo> {
        let size = self.env.config.tuning.chunk_pages;
        chunk * size..head.page_count.min((chunk + 1) * size)
    }
}
