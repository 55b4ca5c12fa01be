//! Copies missing pages from a *sibling*: another node whose clients write the same volume.
//!
//! When clients move to another node, thousands of volumes are cold there at once. A sibling's
//! image costs one hop and a copy, where building it from segments would decode every patch.

use std::{sync::Arc, time::Duration};

use fencepost_core::limits::READ_PAGES_MAX;
use fencepost_core::{
    Checksum, ContentHasher, Head, Lsn, PAGE_BYTES, Page, PageNo, VolumeName, Write,
};
use fencepost_history::Priority;
use fencepost_sequencer::{Answer, Question};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::Pages;
use crate::readers::{PATIENCE, ask_cache};
use crate::transport::{Call, decode};
use crate::{cache::Cache, replicas::Replica};

/// When no sibling had what was wanted, misses go to the bucket for this long.
const ASK_AGAIN: Duration = Duration::from_secs(5);
/// A new replica knows no state before its first, and a sibling that has a relay reaches that a moment
/// later. So for this long after they are listed, siblings are kept although they are behind.
const LAG_EXCUSED: Duration = Duration::from_secs(1);
/// Other pages of a volume come along: this many at first, and twice as many each time up to a limit.
/// So a volume is warmed at the pace of its use.
const ALONG_FIRST: usize = 8;
const ALONG_MAX: usize = 64;

/// What a sibling has of the pages asked for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Copies {
    /// The state that they are of: at or before the LSN asked for.
    state: Head,
    pages: Vec<Option<Page>>,
    /// Of the pages and their numbers.
    checksum: Checksum,
}

impl Copies {
    fn new(state: Head, asked: &[PageNo], pages: Vec<Option<Page>>) -> Self {
        Self { state, checksum: checksum(asked, &pages), pages }
    }

    /// Whether these are the pages asked for, undamaged, and of a state that the asker has too.
    fn are_sound(&self, asked: &[PageNo], own: Option<Head>) -> bool {
        own == Some(self.state)
            && self.pages.len() == asked.len()
            && self.pages.iter().flatten().all(|page| page.len() == PAGE_BYTES)
            && self.checksum == checksum(asked, &self.pages)
    }
}

fn checksum(numbers: &[PageNo], pages: &[Option<Page>]) -> Checksum {
    let mut hasher = ContentHasher::default();
    for (number, page) in numbers.iter().zip(pages) {
        hasher.add(&Write::whole(*number, page.clone().unwrap_or_default()));
    }
    hasher.finish()
}

/// What came of asking a sibling that has the pages.
enum Copied {
    Pages(Vec<Page>),
    /// They are of a state before any that the asker knows.
    TooOld,
}

/// What a replica knows of its siblings.
#[derive(Default)]
pub struct Siblings {
    /// Those that have not failed yet, the likeliest to have pages first.
    addresses: Vec<String>,
    listed_at: Option<Instant>,
    along: usize,
    /// Held by the one copy that brings other pages along. Others would bring the same.
    bringing: Arc<Mutex<()>>,
}

impl Pages {
    /// The pages as of `at`, if a sibling has them all.
    pub(super) async fn copy_from_siblings(
        &self,
        replica: &Replica,
        at: Lsn,
        pages: &[PageNo],
    ) -> Option<Vec<Page>> {
        for address in self.siblings(replica).await? {
            let is_behind = match self.copy_from(&address, replica, at, pages).await {
                Some(Copied::Pages(copied)) => return Some(copied),
                Some(Copied::TooOld) => true,
                None => false,
            };
            let volume = self.volume(replica);
            let known = &mut *volume.siblings.lock();
            if !(is_behind && known.listed_at.is_some_and(|at| at.elapsed() < LAG_EXCUSED)) {
                known.addresses.retain(|known| *known != address);
            }
        }
        None
    }

    /// Copies what a volume of few chunks lacks, for as long as siblings have it. One small copy is
    /// under way at a time, so commits do not queue behind them.
    pub(super) async fn copy_the_rest(&self, replica: &Replica) -> Option<()> {
        let mut next = 0;
        while self.has_room_to_warm() {
            let head = replica.head().filter(|head| self.has_few_chunks(*head))?;
            let page =
                replica.with_cache(|cache, _| cache.missing(next..head.page_count).next())??;
            self.copy_from_siblings(replica, head.lsn, &[page]).await?;
            next = page + 1;
        }
        None
    }

    /// Answers [`Call::Pages`].
    pub async fn cached_pages(
        &self,
        volume: &VolumeName,
        at: Lsn,
        pages: &[PageNo],
    ) -> Option<Copies> {
        let replica = self.replicas.get(volume).filter(|_| pages.len() <= READ_PAGES_MAX)?;
        // The asker may have heard of a commit a moment sooner.
        let state = replica.state_at(at.min(replica.head()?.lsn))?;
        Some(Copies::new(state, pages, self.local_pages(&replica, state, pages).await))
    }

    async fn siblings(&self, replica: &Replica) -> Option<Vec<String>> {
        {
            let volume = self.volume(replica);
            let known = volume.siblings.lock();
            let is_recent = known.listed_at.is_some_and(|at| at.elapsed() < ASK_AGAIN);
            if is_recent || !known.addresses.is_empty() {
                return Some(known.addresses.clone());
            }
        }
        let link = self.routes.link(replica.volume.shard()).await.ok()?;
        // A node that cannot reach the sequencer probably reaches no sibling either.
        let asked =
            link.hears_directly().then(|| link.ask(Question::Writers(replica.volume.clone())));
        let Answer::Writers(addresses) = asked?.answer().await?.ok()? else { return None };
        let volume = self.volume(replica);
        let known = &mut *volume.siblings.lock();
        (known.listed_at, known.along) = (Some(Instant::now()), ALONG_FIRST);
        // Misses that asked together get different answers, and must not drop each other's siblings.
        if known.addresses.is_empty() {
            known.addresses = addresses;
        }
        Some(known.addresses.clone())
    }

    async fn copy_from(
        &self,
        address: &str,
        replica: &Replica,
        at: Lsn,
        pages: &[PageNo],
    ) -> Option<Copied> {
        let _turn = timeout(PATIENCE, self.copying.acquire()).await.ok()?;
        // The miss before it may have found that this sibling is cold too.
        if !self.volume(replica).siblings.lock().addresses.iter().any(|known| known == address) {
            return None;
        }
        let bringing = self.volume(replica).siblings.lock().bringing.clone().try_lock_owned();
        let along = if bringing.is_ok() { self.pages_along(replica, pages) } else { Vec::new() };
        let asked = [pages, &along].concat();
        let call = Call::Pages(replica.volume.clone(), at, asked.clone());
        let answer = ask_cache(&self.env.detector, address, &call).await?;
        let copies = decode::<Option<Copies>>(&answer)??;
        let own = replica.state_at(copies.state.lsn).filter(|own| own.lsn <= at);
        let has_all = copies.pages.iter().take(pages.len()).all(Option::is_some);
        if own.is_none() && copies.state.lsn < at && has_all {
            return Some(Copied::TooOld);
        }
        let Copies { state, pages: copies, .. } =
            copies.are_sound(&asked, own).then_some(copies)?;
        let found =
            asked.into_iter().zip(&copies).filter_map(|(page, copy)| Some((page, copy.clone()?)));
        let (missed, along) = found.partition(|(page, _)| pages.contains(page));
        self.admit(replica, state, missed);
        self.keep_warmed(replica, state, along).await;
        let mut wanted: Vec<_> = copies.into_iter().take(pages.len()).collect::<Option<_>>()?;
        let (history, since) = (&self.env.history, replica.between(state.lsn, at)?);
        let rolled =
            history.roll_forward(&replica.volume, pages, &mut wanted, &since, Priority::Live);
        rolled.await.ok().map(|()| Copied::Pages(wanted))
    }

    /// A large volume is warmed from the bucket, which spares the sibling's network link.
    fn pages_along(&self, replica: &Replica, wanted: &[PageNo]) -> Vec<PageNo> {
        let Some(head) = replica.head().filter(|head| self.has_few_chunks(*head)) else {
            return Vec::new();
        };
        if !self.has_room_to_warm() {
            return Vec::new();
        }
        let count = {
            let volume = self.volume(replica);
            let along = &mut volume.siblings.lock().along;
            std::mem::replace(along, ALONG_MAX.min(2 * *along))
        };
        let missing =
            |cache: &mut Cache, _: &_| cache.missing(0..head.page_count).take(count).collect();
        let mut pages: Vec<_> = replica.with_cache(missing).unwrap_or_default();
        pages.retain(|page| !wanted.contains(page));
        pages
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_must_be_whole_undamaged_and_of_the_askers_history() {
        let (state, asked) = (Head { lsn: Lsn(3), ..Head::default() }, [4, 7]);
        let page = |filler, bytes| Some(Page::from(vec![filler; bytes]));
        let sound = Copies::new(state, &asked, vec![page(1, PAGE_BYTES), None]);
        assert!(sound.are_sound(&asked, Some(state)));
        assert!(!sound.are_sound(&asked, Some(Head { checksum: Checksum([1; 16]), ..state })));
        assert!(!sound.are_sound(&[5, 7], Some(state)));
        for wrong in [
            Copies { pages: vec![page(2, PAGE_BYTES), None], ..sound.clone() },
            Copies::new(state, &asked, vec![page(1, 100), None]),
            Copies::new(state, &asked, vec![page(1, PAGE_BYTES)]),
        ] {
            assert!(!wrong.are_sound(&asked, Some(state)));
        }
    }
}
