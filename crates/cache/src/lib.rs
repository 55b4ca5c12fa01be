//! The pages that a client keeps between transactions. Nothing here does I/O.
//!
//! For each volume the [`PageCache`] holds a *copy*: some pages of one durable state, which is named
//! by its LSN and checksum. A client tells its node that name when it starts a transaction, and is
//! sent the commits since. It patches its pages instead of fetching them again.
//!
//! A transaction reads through a [`View`]: the copy with those commits on top. Provisional commits
//! stay in the view, and reach the copy only once they are known to be durable. A copy is never
//! trusted by itself: if the node does not find its name in the history, it is dropped.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod ahead;
mod copies;
mod trees;
mod view;

use std::sync::Arc;

use fencepost_core::{Have, Head, PAGE_BYTES, PageNo, Update, VolumeName};
use parking_lot::RwLock;

pub use ahead::Allowance;
use copies::{Copies, CopyId, Key};
pub use trees::{Children, Trees};
pub use view::View;

/// A copy of few pages is still worth this many commits, as those are small.
const BEHIND_MIN: u64 = 16;

/// A client's pages of all volumes, within one budget. Clones share it.
#[derive(Clone)]
pub struct PageCache {
    copies: Arc<RwLock<Copies>>,
    cluster: u64,
}

/// What the cache had of a volume when a request was made.
#[derive(Clone, Debug, Default)]
pub struct Held {
    /// What to tell the node.
    pub have: Have,
    /// Those of the pages asked about that are cached.
    pub pages: Vec<PageNo>,
    id: Option<CopyId>,
}

impl PageCache {
    /// A cache that holds up to `bytes` of pages, with those that are on their way to it.
    pub fn new(bytes: u64) -> Self {
        Self { copies: Arc::new(RwLock::new(Copies::new(bytes / PAGE_BYTES as u64))), cluster: 0 }
    }

    /// A cache within the same budget, whose volumes have nothing to do with this one's.
    #[must_use]
    pub fn for_another_cluster(&self) -> Self {
        Self { copies: self.copies.clone(), cluster: self.copies.write().new_id().0 }
    }

    /// Changes the budget, and evicts what no longer fits.
    pub fn resize(&self, bytes: u64) {
        self.copies.write().resize(bytes / PAGE_BYTES as u64);
    }

    fn key(&self, volume: &VolumeName) -> Key {
        (self.cluster, volume.clone())
    }

    /// The state that is cached of a volume, and which of `pages` are.
    pub fn held(&self, volume: &VolumeName, pages: &[PageNo]) -> Held {
        let copies = self.copies.read();
        let Some(copy) = copies.get(&self.key(volume)) else { return Held::default() };
        let pages = pages.iter().copied().filter(|page| copies.has(copy.id, *page)).collect();
        // A commit costs about as much to send as a page.
        let behind_max = copy.pages_kept.min(copies.capacity()).max(BEHIND_MIN);
        Held { have: Have { state: copy.state, behind_max }, pages, id: Some(copy.id) }
    }

    /// Takes in a node's answer to `held`, and gives the state at its end.
    pub fn update(&self, volume: &VolumeName, held: &Held, update: Update) -> View {
        // Another transaction may have moved the copy past this update since the request.
        let (from, known) =
            (update.from, held.id.filter(|_| held.have.state.is_same(&update.from)));
        let volume = &self.key(volume);
        View::new(self, volume, update, |copies| {
            // The answer condemns only the copy that was asked about, and not what others have made
            // of it since.
            let is_newer = copies.get(volume).is_some_and(|copy| {
                Some(copy.id) != held.id || !copy.state.is_same(&held.have.state)
            });
            match known {
                Some(known) => known,
                None if is_newer => copies.new_id(),
                None => copies.restart(volume, from),
            }
        })
    }

    /// The same for one of several answers to a request. `earlier` is what the others have made.
    pub fn update_again(
        &self,
        volume: &VolumeName,
        held: &Held,
        earlier: Option<View>,
        update: Update,
    ) -> View {
        let Some(mut view) = earlier else { return self.update(volume, held, update) };
        view.extend(update).map_or(view, |update| self.update(volume, held, update))
    }

    /// A view of a durable state. Unless that is the copy's, it caches pages for itself alone.
    pub fn view_at(&self, volume: &VolumeName, state: Head) -> View {
        let update = Update { from: state, changes: Vec::new(), durable: state.lsn };
        View::new(self, &self.key(volume), update, Copies::new_id)
    }

    /// Up to `limit` pages that are worth fetching ahead of need: first those that other writers
    /// have changed since the last call, and with `whole` then the rest, if the volume fits.
    pub fn wanted(&self, volume: &VolumeName, limit: usize, whole: bool) -> Vec<PageNo> {
        self.copies.write().wanted(&self.key(volume), limit, whole)
    }
}
