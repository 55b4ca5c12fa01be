//! Deletes the slots and letters that their lanes have missed. The first lane does it for all, since a
//! lane without shards has no node.

use std::collections::{BTreeMap, BTreeSet};
use std::{mem, sync::Arc, time::Duration};

use fencepost_bucket::Store;
use fencepost_core::{Lane, Result};
use fencepost_log::{LogSetting, Manifest, Position, Takeover};
use fencepost_log::{collect_lingering, list_traffic, slots_among};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::env::Env;

/// The time between two listings of all lanes. A running lane without shards retires sooner.
const LINGER_GAP: Duration = Duration::from_secs(30);
/// A log bucket that takes longer to list is passed over, so that it holds up no other.
const LOG_LISTING_PATIENCE: Duration = Duration::from_secs(10);

/// The keys that two listings in a row have found in one bucket.
type Lingering = (Store, BTreeSet<String>);

struct Sweeper {
    env: Arc<Env>,
    /// The last listing of each log bucket, and of the main one.
    listed: BTreeMap<Option<String>, BTreeSet<String>>,
    /// The counter of each dropped lane's manifest at the last look.
    counters: BTreeMap<Lane, u64>,
}

pub async fn sweep_lanes(env: Arc<Env>) {
    let mut sweeper = Sweeper { env, listed: BTreeMap::new(), counters: BTreeMap::new() };
    loop {
        sleep(LINGER_GAP).await;
        let setting = LogSetting::load_for_lanes(&sweeper.env.store).await.unwrap_or_default();
        let lingering = sweeper.list(&setting).await;
        for lane in Lane::all() {
            if let Err(error) = sweeper.sweep(lane, &setting, &lingering).await {
                tracing::warn!("cannot delete the leftovers of lane {lane}: {error}");
            }
        }
    }
}

impl Sweeper {
    /// Leaves out the buckets that cannot be listed.
    async fn list(&mut self, setting: &LogSetting) -> Vec<Lingering> {
        let main = &self.env.store;
        let list = async |location: Option<String>| {
            let (store, keys) = match &location {
                Some(location) => {
                    let log = main.elsewhere(location).ok()?;
                    let keys = timeout(LOG_LISTING_PATIENCE, setting.list_traffic(&log)).await;
                    (log, keys.ok()?.ok()?)
                }
                None => (main.clone(), list_traffic(main).await.ok()?),
            };
            Some((location, store, keys))
        };
        let locations = Vec::from_iter(setting.locations().cloned().map(Some).chain([None]));
        let mut lingering = Vec::new();
        for (location, store, keys) in
            join_all(locations.into_iter().map(list)).await.into_iter().flatten()
        {
            let earlier = mem::replace(self.listed.entry(location).or_default(), keys.clone());
            lingering.push((store, &keys & &earlier));
        }
        lingering
    }

    async fn sweep(
        &mut self,
        lane: Lane,
        setting: &LogSetting,
        lingering: &[Lingering],
    ) -> Result<()> {
        let (Env { store: main, history, .. }, folder) = (&*self.env, format!("lanes/{lane}/"));
        let has_any = |(_, keys): &Lingering| keys.iter().any(|key| key.starts_with(&folder));
        if !lingering.iter().any(has_any) && setting.locations().next().is_none() {
            return Ok(());
        }
        let mut manifest = Manifest::load(main, lane).await?;
        if needs_vacating(&manifest, lingering) {
            // A node that the manifest names may be about to adopt shards, and gets the time for that.
            let is_unchanged =
                self.counters.insert(lane, manifest.counter) == Some(manifest.counter);
            if manifest.sequencer.is_none() || is_unchanged {
                Takeover::audited(main, history, manifest).await?.vacate().await?;
                manifest = Manifest::load(main, lane).await?;
            }
        }
        let collect = |(store, keys): &'_ Lingering| {
            let (store, keys, manifest) = (store.clone(), keys.clone(), &manifest);
            async move { collect_lingering(&store, manifest, &keys).await }
        };
        join_all(lingering.iter().filter(|it| has_any(it)).map(collect)).await.into_iter().collect()
    }
}

/// No flush raises the floor of a lane without shards. Its slots would hold up every erasure, and
/// its log would be lost with buckets that nothing else needs.
fn needs_vacating(manifest: &Manifest, lingering: &[Lingering]) -> bool {
    let order = |it: Position| (it.epoch.number, it.slot);
    let mut slots = lingering.iter().flat_map(|(_, keys)| slots_among(keys, manifest.lane));
    manifest.held().next().is_none()
        && (!manifest.layout.is_empty() || slots.any(|it| order(it) >= order(manifest.floor)))
}
