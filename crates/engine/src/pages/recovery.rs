//! Lets a volume's cache outlast a restart of the node, or a gap in its commits.
//!
//! A *checkpoint* writes the pages that only memory has, and then an index of all that is on disk.
//! *Recovery* takes such an index, or the cache from before a gap, and applies the commits that it
//! has missed. Their checksums prove that it is of this volume's history. The log is the bucket's,
//! so nothing on disk has to be flushed.

use std::{cmp::Reverse, mem, sync::Arc, time::Duration};

use fencepost_core::{Error, Lsn, PAGE_BYTES};
use fencepost_history::Need;
use futures::{FutureExt, StreamExt, channel::oneshot, future::OptionFuture, stream};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::eviction::IDLE_SECONDS_MAX;
use super::{Pages, disk::DiskCache, loads::Flight};
use crate::cache::{Behind, Index, Listing};
use crate::deadline::in_time;
use crate::replicas::{After, Rejoined, Replica};

const TICK: Duration = Duration::from_secs(1);
/// A checkpoint lists and writes this many pages at a time.
const STEP_PAGES: u32 = 256;
/// Checkpoints fill new room on disk at the first rate, in bytes a second. They write over old
/// pages at the second, so a busy node makes them less often.
const FILL_RATE: f64 = (128 << 20) as f64;
const REWRITE_RATE: f64 = (8 << 20) as f64;
/// A node that starts recovers the volumes written this recently, without waiting for a client.
const RECENT_MICROS: u64 = 600_000_000;
/// It recovers so many at a time, as each holds its index and its missed commits meanwhile.
const RECOVERIES_MAX: usize = 32;
/// A commit costs about as much to fetch as a page. So a cache is given up if it has missed more
/// commits than the volume has pages, and more than this many.
const MISSED_COMMITS_MIN: u64 = 256;
/// Missed commits are applied in steps of this size, and only the last few under the replica's lock.
const STEP_BYTES: usize = 4 << 20;
const REJOIN_COMMITS_MAX: u64 = 256;
/// A cache that has not caught up by then is given up.
const RECOVERY_TIME_MAX: Duration = Duration::from_secs(30);
/// When a zone returns, every cache on each of its nodes is behind, and each recovery reads the bucket. So
/// of those that no client has asked for, one in so many starts in a tick, or at least a few.
const REFILL_PARTS: usize = 16;
const REFILLS_MIN: usize = 2;

/// Where one replica stands with the cache that it had before.
#[derive(Default)]
pub struct Recovery {
    has_looked_on_disk: bool,
    under_way: Option<Flight>,
    checkpointed_at: Option<Instant>,
}

impl Recovery {
    pub fn is_under_way(&self) -> bool {
        self.under_way.is_some()
    }
}

impl Pages {
    /// The recovery that is under way. It starts now if there is an older cache.
    pub(super) fn recover(self: &Arc<Self>, replica: &Arc<Replica>) -> Option<Flight> {
        let volume = self.volume(replica);
        let recovery = &mut *volume.recovery.lock();
        if recovery.under_way.is_some() || replica.head().is_none() {
            return recovery.under_way.clone();
        }
        let behind = replica.take_behind();
        let is_first = !mem::replace(&mut recovery.has_looked_on_disk, true);
        if behind.is_none() && !(is_first && self.disk.as_ref()?.has(&replica.volume)) {
            return None;
        }
        let (done, flight) = oneshot::channel();
        let (this, replica) = (self.clone(), replica.clone());
        self.env.host.detach(async move {
            let is_recovered = this.bring_back(&replica, behind).await.is_some();
            if is_recovered {
                tracing::debug!(volume = %replica.volume, "recovered a cache");
            } else if let Some(disk) = &this.disk {
                disk.remove(&replica.volume).await;
            }
            this.volume(&replica).recovery.lock().under_way = None;
            _ = done.send(is_recovered);
        });
        Some(recovery.under_way.insert(flight.shared()).clone())
    }

    async fn bring_back(self: &Arc<Self>, replica: &Replica, behind: Option<Behind>) -> Option<()> {
        let mut behind = match behind {
            Some(behind) => behind,
            None => self.read_index(self.disk.as_ref()?, replica).await?,
        };
        let head = replica.head()?;
        if head.lsn.since(behind.at.lsn) > MISSED_COMMITS_MIN.max(head.page_count.into()) {
            return None;
        }
        let deadline = Instant::now() + RECOVERY_TIME_MAX;
        while Instant::now() < deadline {
            behind = match replica.rejoin(behind, REJOIN_COMMITS_MAX) {
                Rejoined::Yes => return Some(()),
                Rejoined::Never => return None,
                Rejoined::NotYet(behind) => *behind,
            };
            let after = behind.at.lsn;
            let commits = match replica.after(after, usize::MAX, STEP_BYTES) {
                After::Commits(commits, _) => commits,
                After::Gap(upto) => {
                    match in_time(self.reads.archived_log(&replica.volume, after, upto)).await {
                        Ok(commits) => commits,
                        Err(Error::Unavailable(_)) => sleep(TICK).map(|()| Vec::new()).await,
                        Err(_) => return None,
                    }
                }
            };
            behind = self.env.host.compute(move || behind.catch_up(&commits)).await?;
        }
        None
    }

    async fn read_index(&self, disk: &DiskCache, replica: &Replica) -> Option<Behind> {
        let (bytes, owner) = (disk.read_index(&replica.volume).await?, disk.owner(&replica.volume));
        let budget = self.replicas.budget.clone();
        let open = move || Some(Behind::of_index(&budget, Index::decode(&bytes, &owner)?));
        self.env.host.compute(open).await
    }

    /// Recovers the volumes that were in use when the last process ended, from the newest, and no
    /// more than a node is sure to keep.
    pub(super) async fn recover_recent_volumes(self: Arc<Self>) {
        let Some(disk) = &self.disk else { return };
        self.make_room_on(disk).await;
        let since = self.env.host.now().0.saturating_sub(RECENT_MICROS);
        let recent = disk.volumes().into_iter().filter(|(_, files)| files.written.0 > since);
        let mut recent =
            Vec::from_iter(recent.map(|(volume, files)| (Reverse(files.written.0), volume)));
        recent.sort_unstable();
        recent.truncate(self.env.config.tuning.replicas_min);
        let this = &self;
        let recover = |(_, volume)| async move {
            if let Ok((replica, _)) = in_time(this.reads.replica(&volume)).await {
                OptionFuture::from(this.recover(&replica)).await;
            }
        };
        stream::iter(recent).for_each_concurrent(RECOVERIES_MAX, recover).await;
    }

    /// Starts the recoveries and passes that no client has asked for yet, as after a large commit.
    pub(super) async fn run_refills(self: Arc<Self>) {
        loop {
            sleep(TICK).await;
            self.forget_dropped_replicas();
            let replicas = self.replicas.in_upkeep();
            let mut behind = Vec::from_iter(replicas.iter().filter(|it| it.has_behind()));
            behind.sort_by_cached_key(|replica| replica.idle_seconds());
            behind.truncate(REFILLS_MIN.max(behind.len() / REFILL_PARTS));
            behind.into_iter().for_each(|replica| drop(self.recover(replica)));
            // A pass would begin with the recovery.
            replicas.iter().filter(|it| !it.has_behind()).for_each(|it| self.start_pass(it));
        }
    }

    pub(super) async fn run_checkpoints(self: Arc<Self>) {
        let (Some(disk), gap) = (&self.disk, self.env.config.tuning.checkpoint_gap) else { return };
        loop {
            sleep(TICK.min(gap)).await;
            let is_due = |replica: &Arc<Replica>| {
                let last = self.volume(replica).recovery.lock().checkpointed_at;
                last.is_none_or(|last| last.elapsed() >= gap)
                    && !self.volume(replica).warmth.lock().has_pass()
            };
            for replica in Vec::from_iter(self.unsaved(self.replicas.in_upkeep()).filter(is_due)) {
                drop(timeout(TICK, self.env.history.queue().turn(Need::Merge, 0, 0)).await);
                self.checkpoint(disk, &replica, true).await;
            }
        }
    }

    /// Makes a checkpoint of each volume at full speed, for a node that is stopping.
    pub async fn checkpoint_all(&self) {
        for replica in self.unsaved(self.replicas.all()) {
            let Some(disk) = &self.disk else { return };
            self.checkpoint(disk, &replica, false).await;
        }
    }

    /// The replicas that have changed since their last checkpoint, and are worth another. A small
    /// volume that fits in memory is as quickly fetched as recovered.
    fn unsaved(&self, replicas: Vec<Arc<Replica>>) -> impl Iterator<Item = Arc<Replica>> {
        replicas.into_iter().filter(|replica| {
            let is_worth = replica.with_cache(|cache, window| {
                cache.is_used() && !(cache.stored.is_unused() && self.is_small(window.end()))
            });
            is_worth == Some(true)
                && replica.is_unsaved()
                && replica.idle_seconds() <= IDLE_SECONDS_MAX
                && self.volume(replica).recovery.lock().under_way.is_none()
        })
    }

    async fn checkpoint(&self, disk: &DiskCache, replica: &Replica, is_paced: bool) -> Option<()> {
        let (from, restarts) = replica.begin_checkpoint()?;
        let (mut listing, mut pace) = (Listing::default(), Instant::now());
        let starts = replica.with_cache(|cache, _| cache.used_steps(STEP_PAGES))?;
        for start in starts.into_iter().take_while(|start| *start < from.page_count) {
            let pages = start..from.page_count.min(start + STEP_PAGES);
            let (head, unstored, new) = replica.with_cache(|cache, window| {
                cache.stored.list_into(pages.clone(), &mut listing);
                let unstored = cache.unstored(pages);
                let new = unstored.iter().filter(|(page, _)| !cache.stored.has_room_for(*page));
                (window.end(), unstored.clone(), new.count())
            })?;
            let written = self.store_pages(replica, head, unstored).await;
            written.iter().for_each(|(page, hash)| listing.add(*page, *hash));
            let [new, old] = [new.min(written.len()), written.len().saturating_sub(new)]
                .map(|pages| (pages * PAGE_BYTES) as f64);
            pace += Duration::from_secs_f64(new / FILL_RATE + old / REWRITE_RATE);
            match is_paced {
                true => sleep_until(pace).await,
                false => tokio::task::consume_budget().await,
            }
        }
        let until = replica.head_unless_restarted(restarts).filter(|head| head.lsn > Lsn::EMPTY)?;
        let (index, owner) = (Index { from, until, listing }, disk.owner(&replica.volume));
        let index = self.env.host.compute(move || index.encode(&owner)).await;
        pace += Duration::from_secs_f64(index.len() as f64 / REWRITE_RATE);
        // An erasure may have come meanwhile, and the index has patches from before it.
        if let Ok(_access) = disk.access.try_read()
            && replica.head_unless_restarted(restarts).is_some()
            && disk.write_index(&replica.volume, index).await
        {
            tracing::debug!(volume = %replica.volume, "made a checkpoint");
        }
        self.volume(replica).recovery.lock().checkpointed_at = Some(Instant::now());
        if is_paced {
            sleep_until(pace).await;
        }
        Some(())
    }
}
