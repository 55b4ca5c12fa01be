//! Checks that each fork has its pin, and its parent's state in another shard.

use std::collections::{BTreeMap, BTreeSet};

use fencepost_bucket::Store;
use fencepost_core::{Error, Result};
use fencepost_history::{History, Pin};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Depth, ShardState, read_shards};

const AT_ONCE: usize = 16;
/// Shards are not read at one moment. A fork that one look has seen has its parent in the second,
/// unless both have expired since, and then the third does not see the fork.
const LOOKS: usize = 3;
/// Running nodes may merge the segments that a look reads from.
const FAILURES_MAX: usize = 8;

pub async fn verify_forks(store: &Store, history: &History) -> Result<()> {
    let (mut flaws, mut looks, mut failures) = (BTreeMap::new(), 0, 0);
    while looks == 0 || (looks < LOOKS && !flaws.is_empty()) {
        match look(store, history).await {
            Ok(mut found) => {
                found.retain(|pin, _| looks == 0 || flaws.contains_key(pin));
                (flaws, looks) = (found, looks + 1);
            }
            Err(Error::Damaged { .. }) if failures < FAILURES_MAX => failures += 1,
            Err(error) => return Err(error),
        }
    }
    flaws.pop_first().map_or(Ok(()), |(pin, reason)| Err(Error::damaged(pin.key(), reason)))
}

async fn look(store: &Store, history: &History) -> Result<BTreeMap<Pin, String>> {
    let mut reads = Vec::new();
    for (shard, state) in read_shards(store, history, Depth::Thorough).await? {
        reads.push(async move {
            let ShardState { history: segments, logged, .. } = state?;
            let tail = history.tail(&segments, logged).await?;
            let mut forks = history.forks(&segments).await?;
            forks.extend(tail.forks());
            Ok::<_, Error>((shard, (segments, tail, forks)))
        });
    }
    let shards: BTreeMap<_, _> = stream::iter(reads).buffered(AT_ONCE).try_collect().await?;
    let pins: &BTreeSet<Pin> = &history.pins(None).await?;
    let mut checks = Vec::new();
    for (pin, fork) in shards.values().flat_map(|(.., forks)| forks) {
        let ((segments, tail, _), Pin { parent, at, child, .. }) =
            (&shards[&pin.parent.shard()], pin);
        checks.push(async move {
            let reason = if !history.has_parent(segments, tail, fork).await? {
                format!("{parent} lacks the state at LSN {at} that its fork {child} rests on")
            } else if !pins.contains(pin) {
                format!("it is missing, so retention may drop pages of {child}; any text will do")
            } else {
                return Ok(None);
            };
            Ok::<_, Error>(Some((pin.clone(), reason)))
        });
    }
    let flaws: Vec<_> = stream::iter(checks).buffered(AT_ONCE).try_collect().await?;
    Ok(flaws.into_iter().flatten().collect())
}
