//! Deletes epochs that a stored manifest's floor has passed.

use fencepost_bucket::Store;
use fencepost_core::{Lane, Result};
use futures::future::try_join_all;

use crate::overlap::{REACH, holders};
use crate::{Position, Slot, audit::check_end};

/// Deletes all of an ended epoch but the run of fences that starts at `end`. Without any one of
/// them, a paused sequencer could create that slot, carry in it the batch that was shut out, and
/// acknowledge commits that nobody will read.
///
/// A slot of commits within that run may go: its sequencer can only send the same bytes again.
/// If one shows that the epoch went on past `end`, that is damage, and nothing is deleted.
pub async fn collect_epoch(store: &Store, lane: Lane, end: Position) -> Result<()> {
    let listed = store.list(&end.epoch.folder(lane)).await?;
    check_end(store, lane, end, &listed).await?;
    let run: Vec<_> = holders(end.slot, REACH).map(|slot| end.epoch.slot(slot).key(lane)).collect();
    let garbage = listed.into_iter().map(async |object| {
        let is_spared = run.contains(&object.key) && !holds_commits(store, &object.key).await?;
        Ok((!is_spared).then_some(object.key))
    });
    let garbage: Result<Vec<_>> = try_join_all(garbage).await;
    store.delete(&Vec::from_iter(garbage?.into_iter().flatten())).await
}

/// An object that cannot be read may be a fence, and blocks its slot all the same.
async fn holds_commits(store: &Store, key: &str) -> Result<bool> {
    let object = store.get(key).await?;
    Ok(object.is_some_and(|object| Slot::holds_commits(key, &object.bytes)))
}
