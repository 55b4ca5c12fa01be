//! Reads through the page cache.

mod coming;

use fencepost_cache as cache;
use fencepost_core::limits::READ_PAGES_MAX;
use fencepost_proto::{self as proto, SyncRequest, call};

use crate::snapshot::{SESSION_READ_PAGES_MAX, check_pages};
use crate::{Client, Head, Page, PageNo, Result, Snapshot, VolumeName};
use crate::{error::Fault, session::Reply};
pub(crate) use coming::Coming;

/// A client that is still behind after this many updates starts afresh: its volume changes faster
/// than its link can tell it.
const UPDATES_MAX: usize = 256;

/// A durable state of a volume, whose pages come from the client's cache when they can.
pub struct View {
    snapshot: Snapshot,
    pages: cache::View,
    coming: Coming,
}

impl Client {
    /// A view of a fresh head. The first 512 of `pages` are cached in the same round trip.
    pub async fn view(&self, volume: &str, pages: &[PageNo]) -> Result<View> {
        let volume = volume.parse()?;
        let pages = self.sync(&volume, &pages[..pages.len().min(READ_PAGES_MAX)]).await?;
        Ok(self.view_of(volume, pages))
    }

    /// A view of a state that is known to be durable. It makes no request until it is read.
    pub fn view_at(&self, volume: &VolumeName, state: Head) -> View {
        self.view_of(volume.clone(), self.cache.view_at(volume, state))
    }

    pub(crate) fn view_of(&self, volume: VolumeName, pages: cache::View) -> View {
        let snapshot = Snapshot::of(self.clone(), volume, pages.head());
        View { snapshot, pages, coming: Coming::default() }
    }

    /// Brings the volume's cached pages up to a fresh head, and adds `pages` to them.
    pub(crate) async fn sync(&self, volume: &VolumeName, pages: &[PageNo]) -> Result<cache::View> {
        let mut updates = 0;
        loop {
            let mut held = self.cache.held(volume, pages);
            updates += 1;
            if updates > UPDATES_MAX {
                held.have.behind_max = 0;
            }
            let lacking = pages.iter().copied().filter(|page| !held.pages.contains(page));
            let request = &SyncRequest {
                volume: volume.as_str().into(),
                have: Some(proto::Have::new(held.have, Vec::new())),
                pages: lacking.collect(),
            };
            let reply = self.nodes.ask_within(self.nodes.tries_on(volume), |this| async move {
                let request = request.clone();
                if request.pages.len() > SESSION_READ_PAGES_MAX {
                    return this.node.call(this.by, async |mut rpc| rpc.sync(request).await).await;
                }
                match this.session_call(call::Kind::Sync(request)).await? {
                    Reply::Synced(reply) => Ok(reply),
                    _ => Err(Fault::misfit()),
                }
            });
            let proto::SyncReply { update, pages, behind } = reply.await?;
            let mut view = self.cache.update(volume, &held, update.unwrap_or_default().try_into()?);
            if !behind {
                let contents = check_pages(pages, request.pages.len()).map_err(Fault::into_kind)?;
                request.pages.iter().zip(contents).for_each(|(page, data)| view.keep(*page, &data));
                self.upkeep.note_current(volume, &held);
                return Ok(view);
            }
        }
    }
}

impl View {
    /// The state's LSN, size and checksum.
    pub fn head(&self) -> Head {
        self.pages.head()
    }

    /// The page, if that costs no request.
    pub fn cached(&self, page: PageNo) -> Option<Page> {
        self.pages.page(page)
    }

    /// Pages in the order asked for. Those past the end are zeros.
    pub async fn read(&mut self, pages: &[PageNo]) -> Result<Vec<Page>> {
        self.coming.receive(&mut self.pages, pages).await?;
        let snapshot = &self.snapshot;
        fill(&mut self.pages, pages, async |missing| snapshot.read_many(&missing).await).await
    }

    /// Starts to fetch pages that are about to be read in this order. A scan calls it again with its
    /// next pages whenever it comes to one that is not cached.
    pub fn read_ahead(&mut self, pages: &[PageNo]) {
        self.coming.request(&mut self.pages, pages, |pages| {
            let snapshot = self.snapshot.clone();
            async move { snapshot.read_many(&pages).await }
        });
    }

    /// Gives up what [`View::read_ahead`] has not brought yet, which leaves more for other scans.
    pub fn end_read_ahead(&mut self) {
        self.coming.end(&mut self.pages);
    }
}

/// Fetches and caches those of `pages` that the view lacks.
pub(crate) async fn fill<F: Future<Output = Result<Vec<Page>>>>(
    view: &mut cache::View,
    pages: &[PageNo],
    fetch: impl FnOnce(Vec<PageNo>) -> F,
) -> Result<Vec<Page>> {
    let found: Vec<_> = pages.iter().map(|page| view.page(*page)).collect();
    let missing = pages.iter().zip(&found).filter(|(_, found)| found.is_none());
    let missing: Vec<_> = missing.map(|(page, _)| *page).collect();
    let fetched = match missing.is_empty() {
        true => Vec::new(),
        false => Box::pin(fetch(missing.clone())).await?,
    };
    missing.iter().zip(&fetched).for_each(|(page, content)| view.keep(*page, content));
    let mut fetched = fetched.into_iter();
    Ok(found.into_iter().filter_map(|found| found.or_else(|| fetched.next())).collect())
}
