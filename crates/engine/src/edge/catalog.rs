//! Finds new volumes once for all the feeds that follow a prefix.
//!
//! A node learns only that some volume was made, and has to list the prefix to see which. With a
//! listing for each feed, a few new volumes a second would keep every sequencer busy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak, atomic::Ordering::Relaxed};

use fencepost_core::{Result, VolumeName};
use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;

use super::{Edge, in_time};

/// The prefixes that feeds of this node follow.
#[derive(Default)]
pub struct Catalogs(Mutex<BTreeMap<String, Weak<Catalog>>>);

struct Catalog {
    prefix: String,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Volumes made before this [version](crate::links::Routes::catalog_version) are in `names`, or
    /// in the listing with which each feed started.
    version: u64,
    /// In the order in which they were found, so that a feed need only look at the last.
    names: Vec<VolumeName>,
    known: BTreeSet<VolumeName>,
    /// Any feed that waits for it drives it, so one that is not being read holds nobody up.
    listing: Option<Shared<BoxFuture<'static, Result<()>>>>,
}

/// One feed's place in a catalog.
pub struct Discovery {
    catalog: Arc<Catalog>,
    seen: usize,
}

impl Catalogs {
    /// The feed must list the prefix itself after this, for the volumes that exist already.
    pub fn join(&self, edge: &Edge, prefix: &str) -> Discovery {
        let mut catalogs = self.0.lock();
        let catalog = catalogs.get(prefix).and_then(Weak::upgrade).unwrap_or_else(|| {
            let version = edge.routes.catalog_version.load(Relaxed);
            let state = Mutex::new(State { version, ..State::default() });
            let catalog = Arc::new(Catalog { prefix: prefix.into(), state });
            catalogs.retain(|_, catalog| catalog.strong_count() > 0);
            catalogs.insert(prefix.into(), Arc::downgrade(&catalog));
            catalog
        });
        let seen = catalog.state.lock().names.len();
        Discovery { catalog, seen }
    }
}

impl Discovery {
    /// The volumes that were made since the last call, and perhaps some that the feed has already.
    pub async fn new_volumes(&mut self, edge: &Arc<Edge>) -> Result<Vec<VolumeName>> {
        let wanted = edge.routes.catalog_version.load(Relaxed);
        loop {
            let listing = {
                let mut state = self.catalog.state.lock();
                if state.version >= wanted {
                    let seen = std::mem::replace(&mut self.seen, state.names.len());
                    return Ok(state.names[seen..].to_vec());
                }
                let start = || list(edge.clone(), &self.catalog).boxed().shared();
                state.listing.get_or_insert_with(start).clone()
            };
            listing.await?;
        }
    }
}

fn list(edge: Arc<Edge>, catalog: &Arc<Catalog>) -> impl Future<Output = Result<()>> + use<> {
    let (prefix, catalog) = (catalog.prefix.clone(), Arc::downgrade(catalog));
    async move {
        let version = edge.routes.catalog_version.load(Relaxed);
        // Deleted volumes count: their commits are history too.
        let listed = in_time(edge.list(&prefix, "", usize::MAX, true)).await;
        let Some(catalog) = catalog.upgrade() else { return Ok(()) };
        let state = &mut *catalog.state.lock();
        state.listing = None;
        let names = listed?.into_iter().map(|(name, _)| name);
        state.names.extend(names.filter(|name| state.known.insert(name.clone())));
        state.version = version;
        Ok(())
    }
}
