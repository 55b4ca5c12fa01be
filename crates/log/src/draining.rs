//! Makes sure, through the bucket alone, that no commit which a lane has accepted is saved later.
//!
//! A put that the bucket holds back may land at any time, and a paused sequencer may send one. So
//! each lane gets a *knock*, an entry of its inbox that announces no mailbox. Its sequencer goes past
//! that once all its batches are durable, and its manifest says how far it has read. A lane that does
//! not is fenced, as by a successor, and left free for any node.

use std::time::Duration;

use fencepost_bucket::{Race, Store};
use fencepost_core::{Error, Lane, Result};
use fencepost_history::History;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::{Manifest, Takeover};

const KNOCK: &str = "A command waits until this lane's commits are saved.\n";
/// Longer than nodes take to replace a sequencer, or a busy one to write its manifest.
const PATIENCE: Duration = Duration::from_secs(10);
const LOOK_GAP: Duration = Duration::from_millis(250);
/// A sequencer or a rival that is at work can foil a takeover.
const TRIES_MAX: usize = 3;
const CACHE_BYTES: usize = 64 << 20;

/// Returns once each commit that was accepted before the call is in the log, or never will be.
pub async fn drain_lanes(store: &Store) -> Result<()> {
    let history = History::new(store.clone(), CACHE_BYTES, None);
    join_all(Lane::all().map(|lane| drain(store, &history, lane))).await.into_iter().collect()
}

async fn drain(store: &Store, history: &History, lane: Lane) -> Result<()> {
    let mut manifest = Manifest::load(store, lane).await?;
    // A lane is drained before it is left, and before it gives a shard away.
    if manifest.sequencer.is_none() || manifest.held().next().is_none() {
        return Ok(());
    }
    let (epoch, mut entry) = (manifest.epoch, manifest.inbox);
    // A put of the same bytes counts as won, and an earlier knock may have been passed long ago.
    let knock = format!("{KNOCK}{:016x}\n", store.host().random());
    while let Race::Lost(_) =
        store.create(&epoch.inbox_key(lane, entry), knock.clone().into()).await?
    {
        entry += 1;
    }
    let (mut began, mut tries) = (Instant::now(), 0);
    while manifest.epoch.number <= epoch.number
        && manifest.inbox <= entry
        && manifest.sequencer.is_some()
    {
        if began.elapsed() > PATIENCE {
            if tries == TRIES_MAX {
                let why = format!("lane {lane} neither saves its commits nor can be fenced");
                return Err(Error::Unavailable(why));
            }
            Takeover::audited(store, history, manifest).await?.vacate().await?;
            (began, tries) = (Instant::now(), tries + 1);
        }
        sleep(LOOK_GAP).await;
        manifest = Manifest::load(store, lane).await?;
    }
    Ok(())
}
