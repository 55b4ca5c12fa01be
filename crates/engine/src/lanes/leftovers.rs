//! Deletes the slots and letters that their lanes have missed. The first lane does it for all, since a
//! lane without shards has no node.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use fencepost_core::{Lane, Result};
use fencepost_log::{Takeover, collect_lingering, list_traffic};
use tokio::time::sleep;

use crate::env::Env;

/// The time between two listings of all lanes. A running lane without shards retires sooner.
const LINGER_GAP: Duration = Duration::from_secs(30);

pub async fn sweep_lanes(env: Arc<Env>) {
    let (mut earlier, mut counters) = (BTreeSet::new(), BTreeMap::new());
    loop {
        sleep(LINGER_GAP).await;
        let Ok(listed) = list_traffic(&env.store).await else { continue };
        let lingering = &listed & &earlier;
        for lane in Lane::all() {
            if let Err(error) = sweep_lane(&env, lane, &lingering, &mut counters).await {
                tracing::warn!("cannot delete the leftovers of lane {lane}: {error}");
            }
        }
        earlier = listed;
    }
}

/// `counters` has that of each dropped lane's manifest at the last look.
async fn sweep_lane(
    env: &Env,
    lane: Lane,
    lingering: &BTreeSet<String>,
    counters: &mut BTreeMap<Lane, u64>,
) -> Result<()> {
    let Some(dropped) = collect_lingering(&env.store, lane, lingering).await? else {
        return Ok(());
    };
    // A node that the manifest names may be about to adopt shards, so it gets the time to show that.
    let is_unchanged = counters.insert(lane, dropped.counter) == Some(dropped.counter);
    if dropped.sequencer.is_none() || is_unchanged {
        Takeover::audited(&env.store, &env.history, dropped).await?.vacate().await?;
        collect_lingering(&env.store, lane, lingering).await?;
    }
    Ok(())
}
