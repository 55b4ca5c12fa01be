//! Fetches the whole of a volume that clients are using, and lets their misses share that read.

use std::sync::Arc;

use fencepost_core::{Lsn, PAGE_BYTES, Page, PageNo};
use fencepost_history::Priority;
use futures::{FutureExt, channel::oneshot, future::Shared};

use super::{Edge, in_time, replica::Replica};

/// A volume this small is fetched whole at its first miss: that costs about as much as one page.
const SMALL_PAGES: u32 = 256;
/// A volume up to this size is fetched whole once it has missed this often.
pub const MEDIUM_PAGES: u32 = 8192;
const MEDIUM_MISSES: u32 = 3;
/// Warmed pages enter the cache this many at a time, and other work goes on in between.
const ADMIT_PAGES: usize = 128;

/// How far one replica is from being warmed.
#[derive(Default)]
pub struct Warmth {
    /// Reads that missed since it was last warmed.
    misses: u32,
    under_way: Option<Arc<Warming>>,
}

/// A read of all the pages that a replica lacks.
struct Warming {
    at: Lsn,
    /// Ascending.
    pages: Vec<PageNo>,
    contents: Shared<oneshot::Receiver<Arc<[Page]>>>,
}

impl Edge {
    /// Counts a miss, and gives its pages if a warming brings them. Each miss would otherwise ask
    /// the sequencer and decode the same blocks again.
    pub(super) async fn warm_and_read(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        at: Lsn,
        pages: &[PageNo],
    ) -> Option<Vec<Page>> {
        let warming = self.warming_for(replica, at).filter(|warming| warming.at <= at)?;
        let places = pages.iter().map(|page| warming.pages.binary_search(page).ok());
        let places: Vec<_> = places.collect::<Option<_>>()?;
        let contents = warming.contents.clone().await.ok()?;
        let images = places.into_iter().map(|place| contents[place].clone()).collect();
        self.roll_on(replica, warming.at..=at, pages, images).await
    }

    /// The warming that is under way, or a new one if this miss makes it worthwhile.
    fn warming_for(self: &Arc<Self>, replica: &Arc<Replica>, at: Lsn) -> Option<Arc<Warming>> {
        let warmth = &mut *replica.warmth.lock();
        if warmth.under_way.is_none() && self.replicas.may_warm() {
            let page_count = replica.state_at(at)?.page_count;
            warmth.misses = warmth.misses.saturating_add(1);
            if page_count <= if warmth.misses < MEDIUM_MISSES { SMALL_PAGES } else { MEDIUM_PAGES }
            {
                *warmth = Warmth { misses: 0, under_way: self.start_warming(replica, at) };
            }
        }
        warmth.under_way.clone()
    }

    fn start_warming(self: &Arc<Self>, replica: &Arc<Replica>, at: Lsn) -> Option<Arc<Warming>> {
        let pages = Some(replica.uncached(usize::MAX)).filter(|pages| !pages.is_empty())?;
        let (done, contents) = oneshot::channel();
        let warming = Arc::new(Warming { at, pages, contents: contents.shared() });
        let (edge, replica, own) = (self.clone(), replica.clone(), warming.clone());
        self.env.host.detach(async move {
            edge.warm(&replica, &own, done).await;
            replica.warmth.lock().under_way = None;
        });
        Some(warming)
    }

    async fn warm(
        self: &Arc<Self>,
        replica: &Replica,
        Warming { at, pages, .. }: &Warming,
        done: oneshot::Sender<Arc<[Page]>>,
    ) {
        let is_small = pages.len() <= SMALL_PAGES as usize;
        let queue = if is_small { &self.warming_small } else { &self.warming_larger };
        let _permit = queue.acquire().await;
        let Some(state) = replica.state_at(*at).filter(|_| self.replicas.may_warm()) else {
            return;
        };
        let fetch = in_time(self.archived_pages(&replica.volume, *at, pages, Priority::Live));
        let Ok(contents) = fetch.await.map(Arc::<[Page]>::from) else { return };
        drop(done.send(contents.clone()));
        for (pages, contents) in pages.chunks(ADMIT_PAGES).zip(contents.chunks(ADMIT_PAGES)) {
            self.env.history.reclaim(pages.len() * PAGE_BYTES);
            replica.admit(state, pages, contents);
            tokio::task::yield_now().await;
        }
    }
}
