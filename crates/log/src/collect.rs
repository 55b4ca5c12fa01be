//! Deletes the epochs and slots that a stored manifest's floor has passed.

use std::collections::BTreeSet;

use fencepost_bucket::{Listed, Store};
use fencepost_core::{Error, Lane, Result};
use futures::future::{join_all, try_join, try_join_all};

use crate::identity::{is_owned, read_owner};
use crate::overlap::{REACH, holders};
use crate::{Epoch, LogSetting, Manifest, Position, Slot, SlotStore};
use crate::{audit::check_end, ending::fence_run};

/// No fence is larger, and every slot with a commit is.
const FENCE_BYTES_MAX: u64 = 55;

/// The keys of all lanes' letters, and of their slots that may have commits, in the main bucket and in
/// every log bucket that may hold any. It fails if one of those cannot be listed.
pub async fn list_all_traffic(main: &Store) -> Result<BTreeSet<String>> {
    let (mut keys, setting) = try_join(list_traffic(main), LogSetting::load(main)).await?;
    for location in setting.locations() {
        let listed = async { setting.list_traffic(&main.elsewhere(location)?).await }.await;
        keys.extend(listed.map_err(|error| {
            Error::Unavailable(format!(
                "the log bucket {location} may hold commits, and cannot be listed: {error}; if it \
                 is gone for good, tell `fencepost log-buckets --lost`"
            ))
        })?);
    }
    Ok(keys)
}

/// The same for one bucket.
pub async fn list_traffic(store: &Store) -> Result<BTreeSet<String>> {
    let mut listed = store.list("lanes/").await?;
    listed.retain(is_traffic);
    Ok(listed.into_iter().map(|object| object.key).collect())
}

/// Whether an object is a letter, or a slot that may have commits.
pub(crate) fn is_traffic(Listed { key, size_bytes, .. }: &Listed) -> bool {
    is_letter(key) || (position_of(key).is_some() && *size_bytes > FENCE_BYTES_MAX)
}

/// Deletes from one bucket the lane's letters among `keys`, and its slots that are under the floor of a
/// stored manifest. Those have landed late, or their node stopped before it had deleted them. A missing
/// letter only ends its link.
pub async fn collect_lingering(
    store: &Store,
    manifest: &Manifest,
    keys: &BTreeSet<String>,
) -> Result<()> {
    let Manifest { lane, floor, ref ended, .. } = *manifest;
    let folder = format!("lanes/{lane}/");
    let keys = Vec::from_iter(keys.iter().filter(|key| key.starts_with(&folder)));
    let mut garbage = Vec::new();
    for key in &keys {
        let is_garbage = match position_of(key) {
            None => is_letter(key),
            Some(Position { epoch, slot }) if epoch == floor.epoch => slot < floor.slot,
            Some(Position { epoch, .. }) => {
                epoch.number < floor.epoch.number
                    && ended.iter().all(|end| end.epoch != epoch)
                    && holds_commits(store, key).await?
            }
        };
        garbage.extend(is_garbage.then(|| key.to_string()));
    }
    store.delete(&garbage).await?;
    for &end in ended {
        if keys.iter().any(|key| key.starts_with(&end.epoch.folder(lane))) {
            collect_epoch(store, lane, end).await?;
        }
    }
    Ok(())
}

/// The positions of a lane's slots among `keys`, and of its copies of slots.
pub fn slots_among(keys: &BTreeSet<String>, lane: Lane) -> impl Iterator<Item = Position> {
    let folder = format!("lanes/{lane}/");
    keys.iter().filter(move |key| key.starts_with(&folder)).filter_map(|key| position_of(key))
}

/// An object's epoch, and its path in that epoch's folder.
fn place_of(key: &str) -> Option<(Epoch, &str)> {
    let (epoch, path) = key.strip_prefix("lanes/")?.split_once('/')?.1.split_once('/')?;
    Some((Epoch::parse(epoch)?, path))
}

fn position_of(key: &str) -> Option<Position> {
    place_of(key)
        .and_then(|(epoch, path)| Some(epoch.slot(path.trim_start_matches("kept/").parse().ok()?)))
}

fn is_letter(key: &str) -> bool {
    place_of(key).is_some_and(|(_, path)| path.starts_with("mail/"))
}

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

/// The same in an epoch's log buckets, with one try at each. Whatever that leaves is found by a later
/// listing. A bucket that was away first gets the fences that it lacks, and so does one that was wiped
/// and has joined again.
pub async fn collect_from_log_buckets(
    slots: &SlotStore,
    lane: Lane,
    end: Position,
    successor: u64,
) {
    let Ok(owner) = read_owner(slots.main()).await else { return };
    let collect = async |store| {
        if !is_owned(store, owner).await? {
            return Ok(());
        }
        fence_run(store, lane, end, successor).await;
        collect_epoch(store, lane, end).await
    };
    join_all(slots.stores().map(collect)).await;
}

/// An object that cannot be read may be a fence, and blocks its slot all the same.
async fn holds_commits(store: &Store, key: &str) -> Result<bool> {
    let object = store.get(key).await?;
    Ok(object.is_some_and(|object| Slot::holds_commits(key, &object.bytes)))
}

#[cfg(test)]
mod tests {
    use fencepost_bucket::envelope::Stored;

    use super::*;
    use crate::{Content, Fence, FenceKind};

    #[test]
    fn the_largest_fence_has_the_size_that_tells_it_from_commits() {
        let position = Epoch { number: u32::MAX, nonce: u64::MAX }.slot(u64::MAX);
        let content = Content::Fence(Fence { successor: u64::MAX, kind: FenceKind::Run });
        assert_eq!(Slot { position, content }.seal().len() as u64, FENCE_BYTES_MAX);
    }
}
