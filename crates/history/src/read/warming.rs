//! Reads of whole volumes that are under way, so that a miss can wait for one.

use std::{collections::BTreeMap, sync::Arc};

use fencepost_core::{Lsn, Page, PageNo, VolumeName};
use futures::{FutureExt, channel::oneshot, future::Shared};
use parking_lot::Mutex;

/// A read of many pages of one volume.
pub struct Warming {
    /// The LSN as of which it reads.
    pub at: Lsn,
    /// Ascending.
    pub pages: Vec<PageNo>,
    contents: Shared<oneshot::Receiver<Arc<[Page]>>>,
}

impl Warming {
    /// Waits for some of its pages. `None` if it fails, and at once if it does not read them all.
    pub async fn contents_of(&self, pages: &[PageNo]) -> Option<Vec<Page>> {
        let places = pages.iter().map(|page| self.pages.binary_search(page).ok());
        let places: Vec<_> = places.collect::<Option<_>>()?;
        let contents = self.contents.clone().await.ok()?;
        Some(places.into_iter().map(|place| contents[place].clone()).collect())
    }
}

/// At most one for each volume.
#[derive(Default)]
pub struct Warmings(Mutex<BTreeMap<VolumeName, Arc<Warming>>>);

impl Warmings {
    /// Announces a read, and gives the sender for its contents. [`Warmings::end`] must follow.
    pub fn begin(
        &self,
        volume: &VolumeName,
        at: Lsn,
        pages: Vec<PageNo>,
    ) -> (Arc<Warming>, oneshot::Sender<Arc<[Page]>>) {
        let (done, contents) = oneshot::channel();
        let warming = Arc::new(Warming { at, pages, contents: contents.shared() });
        self.0.lock().insert(volume.clone(), warming.clone());
        (warming, done)
    }

    /// The volume's, if it has one.
    pub fn of(&self, volume: &VolumeName) -> Option<Arc<Warming>> {
        self.0.lock().get(volume).cloned()
    }

    /// Forgets the volume's.
    pub fn end(&self, volume: &VolumeName) {
        self.0.lock().remove(volume);
    }
}
