//! Checks a whole bucket. Nodes may be at work meanwhile: see [`survey`](crate::survey).

use std::collections::BTreeMap;

use fencepost_bucket::Store;
use fencepost_core::{Error, Head, Result, Shard, VolumeCommit, VolumeName};
use fencepost_history::{History, Verified};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::survey::{Depth, Logs, View};

/// Shards checked at once, each on a task of its own and with up to about 100 MiB.
const SHARDS_AT_ONCE: usize = 16;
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

/// Reads every history from its start to its head. The error names a damaged object.
pub async fn verify(store: &Store) -> Result<Report> {
    let history = &History::new(store.clone(), CACHE_BYTES, None);
    let Logs { lanes, slots, mut commits, unchecked } =
        Logs::read(store, history, Depth::Thorough).await?;
    unchecked.into_values().next().map_or(Ok(()), Err)?;
    let mut report = Report { lanes, slots, heads: BTreeMap::new() };
    let view = View::load(store).await?;
    let check = |shard| {
        let logged = commits.remove(&shard).unwrap_or_default();
        store.host().run(verify_shard(history.clone(), view.clone(), shard, logged))
    };
    let checks = stream::iter(Vec::from_iter(Shard::all().map(check)));
    let mut shards = checks.buffer_unordered(SHARDS_AT_ONCE);
    let mut may_have_forks = false;
    while let Some((heads, has_forks)) = shards.try_next().await? {
        report.heads.extend(heads);
        may_have_forks |= has_forks;
    }
    if may_have_forks {
        crate::forks::verify_forks(store, history).await?;
    }
    Ok(report)
}

/// Gives the heads, and whether there may be forks. `logged` was read before `view`.
async fn verify_shard(
    history: History,
    mut view: View,
    shard: Shard,
    logged: Vec<(String, VolumeCommit)>,
) -> Result<(BTreeMap<VolumeName, Head>, bool)> {
    let has_new_forks = logged.iter().any(|(_, (_, commit))| commit.changes.fork().is_some());
    let mut done = Verified::default();
    loop {
        let heads = async {
            let segments = view.claim(shard)?.1;
            let compacted = history.verify_rest(segments, &mut done).await?;
            let has_forks =
                !(segments.quarantine.is_empty() && history.forks(segments).await?.is_empty());
            let heads = verify_log(&history, compacted.into_iter().collect(), &logged).await?;
            Ok((heads, has_forks || has_new_forks))
        };
        match heads.await {
            Err(failure) => view.renew(failure).await?,
            heads => return heads,
        }
    }
}

/// Gives the heads after the commits that follow the compacted ones.
async fn verify_log(
    history: &History,
    compacted: BTreeMap<VolumeName, Head>,
    logged: &[(String, VolumeCommit)],
) -> Result<BTreeMap<VolumeName, Head>> {
    let mut heads = compacted.clone();
    for (key, (volume, commit)) in logged {
        if compacted.get(volume).is_some_and(|head| commit.lsn() <= head.lsn) {
            continue;
        }
        let head = heads.entry(volume.clone()).or_default();
        if !commit.follows(head) {
            let reason = format!("LSN {} of {volume} does not follow {}", commit.lsn(), head.lsn);
            return Err(Error::damaged(key, reason));
        }
        *head = commit.head;
        if let Some(bulk) = commit.changes.bulk() {
            history.verify_upload(volume, bulk).await?;
        }
    }
    Ok(heads)
}
