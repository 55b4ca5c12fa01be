//! Reads a running cluster's consumers, logs and settings, so that they fit together.

use std::collections::{BTreeMap, BTreeSet};

use fencepost_bucket::Store;
use fencepost_consumers::Oldest;
use fencepost_core::{Error, Result, Shard, Timestamp};
use fencepost_history::History;
use fencepost_log::{Depth, ShardState, read_shards};

use crate::settings::{AFTER_LOGS, BEFORE_LOGS, Settings, Versions};

/// How often a round reads the source, if retention overtakes what it has read.
const READINGS_MAX: usize = 8;

/// What a round has read of the source, beside the settings.
pub struct Reading {
    /// It has every commit and every save of cursors that was acknowledged before this time.
    pub as_of: Timestamp,
    /// It has no later change of a consumer.
    pub began: Timestamp,
    pub shards: BTreeMap<Shard, Result<ShardState>>,
    pub damage: Vec<Error>,
}

/// Reads the consumers, the logs and the other settings, in that order.
///
/// A consumer may move on meanwhile, and retention or an erasure may follow it. Its copy would then
/// need history that the generation lacks, so all is read again. One that turns out not to have
/// changed is just as far behind in the source. Retention may pass the heads that were read, too.
pub async fn read_source(
    (source, history): (&Store, &History),
    settings: &mut Settings,
    versions: &mut Versions,
    (cluster, depth): (u128, Depth),
) -> Result<Reading> {
    let mut suspects = BTreeMap::new();
    for _ in 0..READINGS_MAX {
        let as_of = source.host().now();
        let mut damage = settings.update(source, (BEFORE_LOGS, cluster), versions).await?;
        let (began, earlier) = (source.host().now(), settings.clone());
        // A damaged lane must not keep a revocation out of the backup.
        let shards = read_shards(source, history, depth).await;
        let shards = shards.map_err(|fault| damage.push(fault)).unwrap_or_default();
        damage.extend(settings.update(source, (AFTER_LOGS, cluster), versions).await?);
        let expired = settings.expired_since(&earlier);
        let overtaken = settings.consumers_behind(&expired);
        if overtaken.iter().all(|(key, object)| suspects.get(key) == Some(object))
            && !passes_a_head(history, expired, &shards).await
        {
            return Ok(Reading { as_of, began, shards, damage });
        }
        suspects.extend(overtaken);
    }
    let why = "history expires faster than the cluster can be read; use a longer retention";
    Err(Error::Unavailable(why.into()))
}

/// A shard that cannot be read is not copied either.
async fn passes_a_head(
    source: &History,
    mut expired: Oldest,
    shards: &BTreeMap<Shard, Result<ShardState>>,
) -> bool {
    for shard in BTreeSet::from_iter(expired.keys().map(|volume| volume.shard())) {
        let Some(Ok(ShardState { history, logged, .. })) = shards.get(&shard) else { continue };
        let Ok(stored) = source.catalog(history).await else { continue };
        let logged = logged.iter().map(|(_, (volume, commit))| (volume, commit.head));
        for (volume, head) in stored.iter().map(|(volume, head)| (volume, *head)).chain(logged) {
            if expired.get(volume).is_some_and(|oldest| *oldest <= head.lsn) {
                expired.remove(volume);
            }
        }
        if expired.keys().any(|volume| volume.shard() == shard) {
            return true;
        }
    }
    false
}
