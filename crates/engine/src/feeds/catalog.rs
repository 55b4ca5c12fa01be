//! Finds new volumes once for all the feeds that follow a prefix.
//!
//! Sequencers name each new volume to every node. When they are too many, or a link was down, the
//! node has to list the prefix. With a listing for each feed, that would keep every sequencer busy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use fencepost_core::{Result, Share, VolumeName};
use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;

use super::Feeds;
use crate::deadline::in_time;

/// The prefixes that feeds of this node follow, for each share. No other shard is listed.
#[derive(Default)]
pub struct Catalogs(Mutex<BTreeMap<(String, u64), Weak<Catalog>>>);

struct Catalog {
    prefix: String,
    share: Share,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Volumes made up to this version of the node's new volumes are in `names`, or in the listing
    /// with which each feed started.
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
    pub fn join(&self, feeds: &Feeds, prefix: &str, share: Share) -> Discovery {
        let (mut catalogs, key) = (self.0.lock(), (prefix.to_owned(), share.0));
        let catalog = catalogs.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let version = feeds.routes.new_volumes.lock().version();
            let state = Mutex::new(State { version, ..State::default() });
            let catalog = Arc::new(Catalog { prefix: prefix.into(), share, state });
            catalogs.retain(|_, catalog| catalog.strong_count() > 0);
            catalogs.insert(key, Arc::downgrade(&catalog));
            catalog
        });
        let seen = catalog.state.lock().names.len();
        Discovery { catalog, seen }
    }
}

impl Discovery {
    /// The volumes that were made since the last call, and perhaps some that the feed has already.
    pub async fn new_volumes(&mut self, feeds: &Arc<Feeds>) -> Result<Vec<VolumeName>> {
        let wanted = feeds.routes.new_volumes.lock().version();
        loop {
            let listing = {
                let mut state = self.catalog.state.lock();
                state.take_named(feeds, &self.catalog);
                if state.version >= wanted {
                    let seen = std::mem::replace(&mut self.seen, state.names.len());
                    return Ok(state.names[seen..].to_vec());
                }
                let start = || list(feeds.clone(), &self.catalog).boxed().shared();
                state.listing.get_or_insert_with(start).clone()
            };
            listing.await?;
        }
    }
}

impl State {
    /// Catches up without a listing, if all new volumes were named.
    fn take_named(&mut self, feeds: &Feeds, Catalog { prefix, share, .. }: &Catalog) {
        let new_volumes = feeds.routes.new_volumes.lock();
        if let Some(names) = new_volumes.since(self.version) {
            let own = names.filter(|name| name.as_str().starts_with(prefix) && share.covers(name));
            self.add(own.cloned(), new_volumes.version());
        }
    }

    fn add(&mut self, names: impl Iterator<Item = VolumeName>, version: u64) {
        self.names.extend(names.filter(|name| self.known.insert(name.clone())));
        self.version = self.version.max(version);
    }
}

fn list(feeds: Arc<Feeds>, catalog: &Arc<Catalog>) -> impl Future<Output = Result<()>> + use<> {
    let (prefix, share, catalog) = (catalog.prefix.clone(), catalog.share, Arc::downgrade(catalog));
    async move {
        let version = feeds.routes.new_volumes.lock().version();
        // Deleted volumes count: their commits are history too.
        let host = feeds.env.host.clone();
        let list = async move { feeds.reads.list(share, &prefix, "", usize::MAX, true).await };
        // On a task of its own, or a pause of the feeds would use up its time.
        let listed = host.run(in_time(list)).await;
        let Some(catalog) = catalog.upgrade() else { return Ok(()) };
        let state = &mut *catalog.state.lock();
        state.listing = None;
        state.add(listed?.into_iter().map(|(name, _)| name), version);
        Ok(())
    }
}
