//! The task that fills a volume's page cache between transactions. [`upkeep`](crate::upkeep) starts it.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use crate::{
    Client, VolumeName,
    upkeep::{Upkeep, Volume},
};

/// 1 MiB. One such request is in flight at a time, so a commit waits for at most one on a thin link.
const BATCH_PAGES: usize = 256;
/// How often the task asks for changes. A hot volume makes most of one update in this time.
const REFRESH_GAP: Duration = Duration::from_millis(200);
/// An attempt that has missed no page for this long has most likely ended.
const QUIET: Duration = Duration::from_millis(10);
const QUIET_WAITS_MAX: usize = 5;
const FAILURE_GAP: Duration = Duration::from_secs(2);
/// Far from the node, the task ends when its volume has had no transaction for this long.
const IDLE_MAX: Duration = Duration::from_secs(600);

/// It holds the client only while it works, so that it ends with the client's last handle.
pub async fn run(client: Client, volume: VolumeName) {
    let Client { nodes, cache, upkeep, slow_runs, shows_unsaved } = client;
    let handle = Arc::downgrade(&nodes);
    drop(nodes);
    while let Some(nodes) = handle.upgrade() {
        let client = Client {
            nodes,
            cache: cache.clone(),
            upkeep: upkeep.clone(),
            slow_runs: slow_runs.clone(),
            shows_unsaved,
        };
        let Some(pause) = step(&client, &volume).await else { return };
        drop(client);
        if !pause.is_zero() {
            sleep(pause).await;
        }
        give_way(&upkeep, &volume).await;
    }
    // Another client that shares the cache may start it again.
    upkeep.with(&volume, Volume::end_prefetch);
}

/// Waits while an attempt is missing pages. Each of its misses would otherwise wait behind a batch,
/// and all the volume's writers with it. The wait is bounded, as only this task ends the misses.
async fn give_way(upkeep: &Upkeep, name: &VolumeName) {
    let is_missing = |volume: &mut Volume| volume.missed_at.is_some_and(|at| at.elapsed() < QUIET);
    for _ in 0..QUIET_WAITS_MAX {
        if !upkeep.with(name, is_missing) {
            break;
        }
        sleep(QUIET).await;
    }
}

/// Fetches one batch, and gives the pause before the next. `None` if there is to be none.
async fn step(client: &Client, name: &VolumeName) -> Option<Duration> {
    let Client { cache, upkeep, .. } = client;
    let (view, is_far) = (cache.view_at(name, cache.held(name, &[]).have.state), upkeep.is_far());
    let (pages, is_due) = upkeep.with(name, |volume| {
        let mut pages = volume.trees.next_batch(&view, BATCH_PAGES);
        if pages.is_empty() {
            pages = cache.wanted(name, BATCH_PAGES, is_far);
        }
        // Beside the node, catching up before a transaction costs too little to prevent.
        if (pages.is_empty() && !is_far) || volume.used_at.elapsed() > IDLE_MAX {
            volume.end_prefetch();
            return None;
        }
        Some((pages, volume.current_at.elapsed() >= REFRESH_GAP))
    })?;
    drop(view);
    if pages.is_empty() && !is_due {
        return Some(REFRESH_GAP);
    }
    Some(match client.sync(name, &pages).await {
        Ok(_) if pages.is_empty() => REFRESH_GAP,
        Ok(_) => Duration::ZERO,
        // The next transaction meets the same failure, and reports it.
        Err(error) if error.kind().is_transient() => FAILURE_GAP,
        // This client's token may have expired, and another's not.
        Err(_) => {
            upkeep.with(name, Volume::end_prefetch);
            return None;
        }
    })
}
