//! Keeps the caches within their sizes.
//!
//! Memory and the disk follow one rule: when either has refused pages, idle volumes leave it, the
//! longest idle first. Among the volumes in use, pages move from memory to disk by their own use, and
//! patches are folded into the images there.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{cmp::Reverse, time::Duration};

use fencepost_core::{PAGE_BYTES, Page, PageNo};
use futures::{StreamExt, stream};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::{Pages, disk::DiskCache};
use crate::cache::{Images, Listing, Queue, Stored};
use crate::replicas::Replica;

const TICK: Duration = Duration::from_secs(1);
/// Past the first share of memory, pages are evicted down to the second.
const EVICT_FROM: f64 = 0.97;
const EVICT_TO: f64 = 0.92;
/// Pages from the disk enter memory only below this share. The rest is for those that have no other
/// place yet, such as new ones. Without room, the next sale would have to ask the bucket for them.
const REREAD_BELOW: f64 = 0.98;
/// Probation is emptied first while it has more than one image in this many.
const PROBATION_SHARE: usize = 10;
/// A round of eviction looks at one image in this many of every volume, so that all age alike.
const ROUND_SHARE: usize = 64;
/// The volumes whose pages are being written at once. One after another, each would wait for a thread
/// to wake, and with a thousand volumes on a busy node memory would fill faster than it is emptied.
const VOLUMES_AT_ONCE: usize = 64;
/// Pages that are evicted or folded under one hold of a replica's lock, and in one write.
const STEP_PAGES: usize = 256;
/// Warming fills memory up to this share.
const WARM_BELOW: f64 = 0.9;
/// Idle volumes make room down to this share, as after clients have moved between nodes.
const MAKE_ROOM_TO: f64 = 0.7;
/// A volume is idle after this many seconds for each MiB that it would take to fetch again, and
/// always after the most.
const IDLE_SECONDS_PER_MIB: u32 = 8;
pub const IDLE_SECONDS_MAX: u32 = 600;
/// What pages leave unused of this share is lent to young segments. The rest is for pages to grow
/// into until the next tick.
const LEND_BELOW: f64 = 0.85;
/// When patches pass their share of memory, the longest lists are folded down to this much of it.
const FOLD_TO: f64 = 0.9;

/// What asks eviction to act.
#[derive(Default)]
pub struct Pressure {
    is_full: Notify,
    wants_room: AtomicBool,
}

impl Pages {
    /// Wakes eviction if memory is nearly full.
    pub(super) fn note_growth(&self) {
        if self.replicas.budget.fill() > EVICT_FROM {
            self.pressure.is_full.notify_one();
        }
    }

    pub(super) fn has_room_in_memory(&self) -> bool {
        self.replicas.budget.fill() < WARM_BELOW
    }

    pub(super) fn has_room_for_stored_pages(&self) -> bool {
        self.replicas.budget.fill() < REREAD_BELOW
    }

    /// Whether memory or the disk has room for a chunk. If not, some may be made soon.
    pub(super) fn has_room_to_warm(&self) -> bool {
        let chunk_pages = self.env.config.tuning.chunk_pages as usize;
        let has_room = self.has_room_in_memory()
            || self.disk.as_ref().is_some_and(|disk| disk.has_room(chunk_pages));
        self.pressure.wants_room.fetch_or(!has_room, Relaxed);
        has_room
    }

    pub(super) async fn run_eviction(self: Arc<Self>) {
        let budget = &self.replicas.budget;
        loop {
            _ = timeout(TICK, self.pressure.is_full.notified()).await;
            if self.pressure.wants_room.swap(false, Relaxed) {
                self.evict_idle_volumes().await;
            }
            if budget.fill() > EVICT_FROM {
                while budget.fill() > EVICT_TO && self.evict_a_round().await {}
            }
            let lendable_bytes = (budget.limit_bytes as f64 * LEND_BELOW) as usize;
            self.env.history.lend(lendable_bytes.saturating_sub(budget.used_bytes()));
        }
    }

    /// Says whether memory had any images.
    async fn evict_a_round(&self) -> bool {
        let replicas = self.replicas.all();
        let total = |queue| replicas.iter().map(|replica| queued(replica, queue)).sum::<usize>();
        let (probation, main) = (total(Queue::Probation), total(Queue::Main));
        let is_long = probation * PROBATION_SHARE > probation + main;
        let queue = if is_long { Queue::Probation } else { Queue::Main };
        let evict = |replica: Arc<Replica>| async move {
            self.evict(&replica, queue, queued(&replica, queue).div_ceil(ROUND_SHARE)).await;
        };
        stream::iter(replicas).for_each_concurrent(VOLUMES_AT_ONCE, evict).await;
        probation + main > 0
    }

    async fn evict_idle_volumes(&self) {
        for replica in longest_idle(self.replicas.all(), |replica| Some(replica.clone())) {
            for queue in [Queue::Probation, Queue::Main] {
                while self.replicas.budget.fill() > MAKE_ROOM_TO && queued(&replica, queue) > 0 {
                    self.evict(&replica, queue, queued(&replica, queue).div_ceil(ROUND_SHARE))
                        .await;
                }
            }
        }
    }

    /// Looks at the first `count` images of a queue. Those that leave go to disk, unless it has them.
    async fn evict(&self, replica: &Replica, queue: Queue, count: usize) {
        for done in (0..count).step_by(STEP_PAGES) {
            let step = STEP_PAGES.min(count - done);
            // They stay until they are written, or a sale would meanwhile ask the bucket for them.
            self.store_if_unstored(replica, |images| images.leaving(queue, step)).await;
            self.store_if_unstored(replica, |images| images.evict(queue, step)).await;
            tokio::task::consume_budget().await;
        }
    }

    async fn store_if_unstored(
        &self,
        replica: &Replica,
        choose: impl FnOnce(&mut Images) -> Vec<(PageNo, Page)>,
    ) {
        let unstored = replica.with_cache(|cache, window| {
            let mut pages = choose(&mut cache.images);
            pages.retain(|(page, _)| !cache.stored.has(*page));
            (window.end(), pages)
        });
        if let Some((head, pages)) = unstored {
            self.store_pages(replica, head, pages).await;
        }
    }

    pub(super) async fn run_disk_upkeep(self: Arc<Self>) {
        let (Some(disk), budget) = (&self.disk, &self.replicas.budget) else { return };
        loop {
            sleep(TICK).await;
            self.make_room_on(disk).await;
            let mut bytes = PAGE_BYTES;
            self.fold_patches(bytes, || true).await;
            if budget.patch_fill() > 1.0 {
                while budget.patch_fill() > FOLD_TO && bytes > 0 {
                    bytes /= 2;
                    self.fold_patches(bytes, || budget.patch_fill() > FOLD_TO).await;
                }
            }
        }
    }

    /// Writes the pages with more than `bytes` of patches again, for as long as that `is_needed`.
    async fn fold_patches(&self, bytes: usize, is_needed: impl Fn() -> bool) {
        let is_needed = &is_needed;
        let fold = |replica: Arc<Replica>| async move {
            let overgrown = replica.with_cache(|cache, _| cache.stored.overgrown(bytes));
            for pages in overgrown.unwrap_or_default().chunks(STEP_PAGES) {
                let Some(head) = replica.head().filter(|_| is_needed()) else { break };
                let images = pages.iter().zip(self.read_stored(&replica, head, pages).await);
                let images = images.filter_map(|(page, image)| Some((*page, image?))).collect();
                if !self.store_pages(&replica, head, images).await.is_empty() {
                    tracing::debug!("folded patches into pages on disk");
                }
            }
        };
        let replicas = self.replicas.in_upkeep().into_iter().take_while(|_| is_needed());
        stream::iter(replicas).for_each_concurrent(VOLUMES_AT_ONCE, fold).await;
    }

    /// If the disk has refused pages, drops the files of volumes that are not in use.
    pub(super) async fn make_room_on(&self, disk: &DiskCache) {
        if !disk.was_cramped() {
            return;
        }
        for (volume, _) in longest_idle(disk.volumes(), |(volume, _)| self.replicas.get(volume)) {
            if disk.fill() <= MAKE_ROOM_TO {
                return;
            }
            if let Some(replica) = self.replicas.get(&volume) {
                let empty = Stored::new(self.replicas.budget.clone(), Listing::default());
                replica.with_cache(|cache, _| cache.stored = empty);
            }
            disk.remove(&volume).await;
        }
    }
}

/// Those of `volumes` that are idle, in the order in which they are to leave a cache.
fn longest_idle<T>(volumes: Vec<T>, replica_of: impl Fn(&T) -> Option<Arc<Replica>>) -> Vec<T> {
    let idle_seconds = |volume: &T| {
        let Some(replica) = replica_of(volume) else { return Some(u32::MAX) };
        let bytes = replica.head().map_or(0, |head| head.page_count as usize * PAGE_BYTES);
        let least = IDLE_SECONDS_MAX.min(IDLE_SECONDS_PER_MIB * bytes.div_ceil(1 << 20) as u32);
        Some(replica.idle_seconds()).filter(|seconds| *seconds >= least)
    };
    let mut idle =
        Vec::from_iter(volumes.into_iter().filter_map(|it| Some((idle_seconds(&it)?, it))));
    idle.sort_by_key(|(seconds, _)| Reverse(*seconds));
    idle.into_iter().map(|(_, volume)| volume).collect()
}

fn queued(replica: &Replica, queue: Queue) -> usize {
    replica.with_cache(|cache, _| cache.images.queued(queue)).unwrap_or(0)
}
