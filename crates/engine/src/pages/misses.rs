//! Finds pages: in memory, and else in the first of these places that has them.
//!
//! 1. The local disk.
//! 2. A sibling's cache.
//! 3. An older cache that is catching up, as after a restart.
//! 4. The chunk that warming brings from the bucket, which the miss starts if it is not under way.
//! 5. The bucket, for just these pages.
//!
//! A state far behind the head gets from memory the pages that have not changed since, and the rest
//! from the bucket. Such a read changes no cache, and holds the volume's lock for no longer than one
//! at the head.

use std::{sync::Arc, time::Duration};

use fencepost_core::{Error, Head, Lsn, Page, PageNo, Result, VolumeName, zero_page};
use fencepost_history::Priority;
use futures::{FutureExt, future::select};
use tokio::time::{sleep, timeout};

use super::{Pages, archived::Read};
use crate::{cache::hash, replicas::Replica};

/// A read of this many pages is part of a scan: it waits its turn, and does not fill the cache.
const SCAN_PAGES: usize = 256;
/// A miss waits this long for an older cache to catch up. The bucket would take about as long.
const RECOVERY_PATIENCE: Duration = Duration::from_millis(250);
/// Well within the second for which a replica remembers a read.
const REMINDER_GAP: Duration = Duration::from_millis(500);

/// A read, and what has been found of it so far.
struct Miss {
    pages: Vec<PageNo>,
    found: Vec<Option<Page>>,
}

impl Miss {
    /// The pages that have not been found, if there are any.
    fn lacking(&self) -> Option<Vec<PageNo>> {
        let lacking = self.pages.iter().zip(&self.found).filter(|(_, found)| found.is_none());
        Some(Vec::from_iter(lacking.map(|(page, _)| *page))).filter(|pages| !pages.is_empty())
    }

    /// Takes what a place has for each page of [`Miss::lacking`].
    fn fill(&mut self, contents: impl IntoIterator<Item = Option<Page>>) {
        let gaps = self.found.iter_mut().filter(|found| found.is_none());
        gaps.zip(contents).for_each(|(gap, content)| *gap = content);
    }
}

fn is_near(replica: &Replica, at: Lsn) -> bool {
    replica.with_cache(|cache, window| cache.images.reaches(window, at)).unwrap_or(true)
}

/// Tells the replica again and again that `at` is being read. It would otherwise forget how to undo
/// the commits since, and the chunk that a miss has waited for would be of no use to it. Never ends.
async fn keep_readable<T>(replica: Arc<Replica>, at: Lsn) -> T {
    loop {
        sleep(REMINDER_GAP).await;
        if is_near(&replica, at) {
            replica.read(at, &[]);
        }
    }
}

impl Pages {
    /// Pages as of `at`, which must be durable. Those past the end are zeros.
    pub async fn pages(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        at: Lsn,
        pages: &[PageNo],
    ) -> Result<Vec<Page>> {
        let mut found = self.pages_in_memory(replica, at, pages).await?;
        if found.iter().any(Option::is_none) {
            let miss = Miss { pages: pages.to_vec(), found };
            // All calls of a session share one task, and would wait for this one's work.
            let fetch = Box::pin(self.clone().fetch(replica.clone(), at, miss));
            let kept = Box::pin(keep_readable(replica.clone(), at));
            let fetch = select(fetch, kept).map(|ended| ended.factor_first().0);
            found = self.env.host.run(fetch).await?.found;
        }
        Ok(found.into_iter().map(|page| page.expect("every page was found")).collect())
    }

    /// The same, if memory and the disk have them all. Otherwise a writer has found the volume cold.
    pub async fn pages_at_hand(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        at: Head,
        pages: &[PageNo],
    ) -> Result<Option<Vec<Page>>> {
        let mut found = self.pages_in_memory(replica, at.lsn, pages).await?;
        if found.iter().any(Option::is_none) && is_near(replica, at.lsn) {
            let mut miss = Miss { pages: pages.to_vec(), found };
            Box::pin(self.look_locally(replica, at, &mut miss, pages.len() >= SCAN_PAGES)).await;
            miss.lacking().inspect(|_| self.count_cold_writer(replica, at));
            found = miss.found;
        }
        Ok(found.into_iter().collect())
    }

    /// See [`Service::read_now`](fencepost_service::Service::read_now).
    pub fn read_now(&self, volume: &VolumeName, at: Head, pages: &[PageNo]) -> Option<Vec<Page>> {
        let replica = self.replicas.get(volume).filter(|it| it.used().is_some())?;
        let is_known = replica.state_at(at.lsn)?.is_same(&at);
        is_known.then(|| replica.read_all(at, pages))?
    }

    async fn pages_in_memory(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        at: Lsn,
        pages: &[PageNo],
    ) -> Result<Vec<Option<Page>>> {
        if replica.source.lock().is_relayed() && replica.head().is_some_and(|head| head.lsn < at) {
            Box::pin(self.replicas.pull(replica, at)).await?;
        }
        let mut found = match is_near(replica, at) {
            true => replica.read(at, pages),
            false => replica.peek(at, pages),
        };
        if found.iter().any(Option::is_none) {
            let end = replica.state_at(at).map_or(PageNo::MAX, |state| state.page_count);
            let past_the_end = pages.iter().zip(&mut found).filter(|(page, _)| **page >= end);
            past_the_end.for_each(|(_, found)| *found = Some(zero_page()));
        }
        Ok(found)
    }

    async fn fetch(
        self: Arc<Self>,
        replica: Arc<Replica>,
        at: Lsn,
        mut miss: Miss,
    ) -> Result<Miss> {
        let state = replica.state_at(at).filter(|_| is_near(&replica, at));
        let is_scan = miss.pages.len() >= SCAN_PAGES;
        if let Some(state) = state {
            let recovery = self.recover(&replica);
            self.look_locally(&replica, state, &mut miss, is_scan).await;
            let is_on_its_way = self.is_small(state) && self.is_coming(&replica, 0);
            if let Some(lacking) = miss.lacking().filter(|_| !is_scan && !is_on_its_way) {
                let copies = self.copy_from_siblings(&replica, at, &lacking).await;
                copies.iter().for_each(|_| self.count_copy(&replica));
                miss.fill(copies.into_iter().flatten().map(Some));
            }
            miss.lacking().inspect(|lacking| self.count_miss(&replica, lacking, is_scan));
            if let Some(recovery) = recovery.filter(|_| miss.lacking().is_some()) {
                drop(timeout(RECOVERY_PATIENCE, recovery).await);
                self.look_locally(&replica, state, &mut miss, is_scan).await;
            }
            if let Some(lacking) = miss.lacking() {
                self.await_chunks(&replica, at, &lacking, is_scan).await?;
                self.look_locally(&replica, state, &mut miss, is_scan).await;
            }
        }
        if let Some(lacking) = miss.lacking() {
            tracing::debug!(pages = lacking.len(), "read pages from the bucket alone");
            let _lone = state.map(|_| self.volume(&replica).lone_reads.clone());
            let contents = self.read_alone(&replica, at, &lacking).await?;
            if let Some(state) = state.filter(|_| !is_scan) {
                self.admit(&replica, state, lacking.into_iter().zip(contents.clone()).collect());
            }
            miss.fill(contents.into_iter().map(Some));
        }
        Ok(miss)
    }

    /// Reads just these pages from the bucket.
    async fn read_alone(
        self: &Arc<Self>,
        replica: &Replica,
        at: Lsn,
        pages: &[PageNo],
    ) -> Result<Vec<Page>> {
        let read = |at, priority| self.read_archive(Read { replica, at, pages }, priority);
        if pages.len() >= SCAN_PAGES {
            return read(at, Priority::CatchUp).await;
        }
        let earlier = replica.unchanged_since(pages, at);
        match read(earlier, Priority::Live).await {
            Err(Error::Expired { .. }) if earlier < at => read(at, Priority::Live).await,
            read => read,
        }
    }

    /// Looks in memory, and then on disk.
    async fn look_locally(&self, replica: &Replica, at: Head, miss: &mut Miss, is_scan: bool) {
        let Some(lacking) = miss.lacking() else { return };
        miss.fill(replica.peek(at.lsn, &lacking));
        let Some(lacking) = miss.lacking() else { return };
        let stored = self.read_stored(replica, at, &lacking).await;
        self.note_growth();
        if !is_scan && self.has_room_for_stored_pages() {
            let found =
                lacking.iter().zip(&stored).filter_map(|(n, page)| Some((*n, page.clone()?)));
            self.admit(replica, at, found.collect());
        }
        miss.fill(stored);
    }

    /// What memory and the disk have of the pages, for another node. Neither cache changes.
    pub(super) async fn local_pages(
        &self,
        replica: &Replica,
        at: Head,
        pages: &[PageNo],
    ) -> Vec<Option<Page>> {
        let mut miss = Miss { pages: pages.to_vec(), found: vec![None; pages.len()] };
        self.look_locally(replica, at, &mut miss, true).await;
        miss.found
    }

    /// Puts pages of the state `at` into memory.
    pub(super) fn admit(&self, replica: &Replica, at: Head, pages: Vec<(PageNo, Page)>) {
        if !pages.is_empty() {
            replica.change_cache(at, |cache, window| cache.images.admit(window, at.lsn, pages));
            self.note_growth();
        }
    }

    /// The pages as of `at`, from the disk. `None` for those that it lacks.
    pub(super) async fn read_stored(
        &self,
        replica: &Replica,
        at: Head,
        pages: &[PageNo],
    ) -> Vec<Option<Page>> {
        let mut found = vec![None; pages.len()];
        let recipes = replica.with_cache(|cache, window| {
            let is_covered = window.state_at(at.lsn) == Some(at);
            is_covered.then(|| cache.stored.recipes(window, at.lsn, pages))
        });
        let recipes = recipes.flatten().unwrap_or_default().into_iter().enumerate();
        let recipes: Vec<_> =
            recipes.filter_map(|(place, recipe)| Some((place, recipe?))).collect();
        let Some(disk) = self.disk.as_ref().filter(|_| !recipes.is_empty()) else { return found };
        let numbers = recipes.iter().map(|(place, _)| pages[*place]).collect();
        let images = disk.read_pages(&replica.volume, numbers).await.unwrap_or_default();
        for ((place, recipe), image) in recipes.into_iter().zip(images) {
            found[place] = recipe.apply(pages[place], image);
            if found[place].is_none() {
                tracing::debug!("a page on disk is not what was written");
                replica.with_cache(|cache, _| cache.stored.distrust(pages[place], recipe.hash));
            }
        }
        found
    }

    /// Writes pages of the state `at` to disk, as far as it has room, and gives their hashes.
    pub(super) async fn store_pages(
        &self,
        replica: &Replica,
        at: Head,
        mut pages: Vec<(PageNo, Page)>,
    ) -> Vec<(PageNo, u64)> {
        let Some(disk) = self.disk.as_ref().filter(|_| !pages.is_empty()) else {
            return Vec::new();
        };
        let (Ok(_access), Ok(())) =
            (disk.access.try_read(), self.reads.refuse_erased(&replica.volume, at.lsn))
        else {
            return Vec::new();
        };
        let new = replica.with_cache(|cache, _| {
            let new = pages.iter().filter(|(page, _)| !cache.stored.has_room_for(*page)).count();
            if disk.has_room(new) {
                return new;
            }
            pages.retain(|(page, _)| cache.stored.has_room_for(*page));
            0
        });
        let Some(new) = new.filter(|_| !pages.is_empty()) else { return Vec::new() };
        pages.sort_unstable_by_key(|(page, _)| *page);
        let hashes: Vec<_> =
            pages.iter().map(|(page, image)| (*page, hash(*page, image))).collect();
        if !disk.write_pages(&replica.volume, pages, new).await {
            return Vec::new();
        }
        replica.change_cache(at, |cache, window| cache.stored.record(window, at.lsn, &hashes));
        hashes
    }
}
