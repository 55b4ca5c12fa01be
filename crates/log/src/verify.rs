//! Checks a whole bucket, with no node running.

use std::{collections::BTreeMap, time::Duration};

use fencepost_bucket::Store;
use fencepost_core::{Error, Head, Lane, Result, Shard, VolumeName};
use fencepost_history::{History, upload_stretches};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::Serialize;

use crate::{Manifest, audit::Audit, walk::Walk};

/// Shards checked at once.
const SHARDS_AT_ONCE: usize = 8;
/// Blocks of an upload whose writes are held at once.
const UPLOADED_BLOCKS_MAX: usize = 64;
const CACHE_BYTES: usize = 256 << 20;

/// What a bucket holds, all of it whole.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Lanes that carry shards.
    pub lanes: usize,
    /// Slots that are not compacted yet.
    pub slots: usize,
    /// The head of every volume, deleted ones included.
    pub heads: BTreeMap<VolumeName, Head>,
}

/// Reads every history from its start to its head. The error names the first damaged object.
pub async fn verify(store: &Store) -> Result<Report> {
    let manifests = try_join_all(Lane::all().map(|lane| Manifest::load(store, lane))).await?;
    let history = History::new(store.clone(), CACHE_BYTES, None);
    let mut report = Report::default();
    let checks: Vec<_> =
        Shard::all().map(|shard| verify_shard(&history, &manifests, shard)).collect();
    let mut shards = stream::iter(checks).buffered(SHARDS_AT_ONCE);
    while let Some(heads) = shards.try_next().await? {
        report.heads.extend(heads);
    }
    let audit = Audit::begin(store, &history).await?;
    if let Some((_, error)) = audit.unread.first() {
        return Err(error.clone());
    }
    for manifest in &manifests {
        let folders = audit.list(manifest, Duration::MAX).await;
        let mut walk = Walk::new(manifest.clone());
        if manifest.is_stored() {
            report.lanes += usize::from(manifest.held().next().is_some());
            walk.advance(store, None).await?;
        }
        if let Some((_, error)) = audit.check(manifest, &folders, &walk).await?.pop_first() {
            return Err(error);
        }
        verify_log(&history, &walk, &mut report).await?;
    }
    if !manifests[0].is_stored() {
        let why = "no node has taken a lane under this prefix, so there is no history to check; if \
                   it is a copy, it lacks lanes/ and shards/";
        return Err(Error::Invalid(why.into()));
    }
    Ok(report)
}

async fn verify_shard(
    history: &History,
    manifests: &[Manifest],
    shard: Shard,
) -> Result<Vec<(VolumeName, Head)>> {
    let claims = manifests.iter().filter_map(|of| Some((of.lane, of.shards.get(&shard)?)));
    // A receiver's claim outranks the giver's with the same moves.
    match claims.max_by_key(|(of, claim)| (claim.moves, *of == claim.lane)) {
        Some((_, claim)) if let Some(segments) = &claim.history => history.verify(segments).await,
        last => {
            let key = Manifest::key(last.map_or(Lane::FIRST, |(_, claim)| claim.lane));
            Err(Error::damaged(key, format!("it does not list shard {shard}")))
        }
    }
}

async fn verify_log(history: &History, walk: &Walk, report: &mut Report) -> Result<()> {
    let lane = walk.manifest.lane;
    report.slots += walk.path.len();
    let compacted = report.heads.clone();
    for (slot, (volume, commit)) in walk.commits() {
        if compacted.get(volume).is_some_and(|head| commit.lsn() <= head.lsn) {
            continue;
        }
        let head = report.heads.entry(volume.clone()).or_default();
        if !commit.follows(head) {
            let reason = format!("LSN {} of {volume} does not follow {}", commit.lsn(), head.lsn);
            return Err(Error::damaged(slot.key(lane), reason));
        }
        *head = commit.head;
        if let Some(bulk) = commit.changes.bulk() {
            for pages in upload_stretches(volume, bulk, UPLOADED_BLOCKS_MAX) {
                history.bulk_writes(volume, bulk, &pages.into_iter().collect()).await?;
            }
        }
    }
    Ok(())
}
