//! Reads what is left of a lane's slots, with no regard for majorities.

use fencepost_bucket::{Listed, Store};
use fencepost_core::{Error, Lane, Result, VolumeCommit};
use futures::{StreamExt, TryStreamExt, stream};

use super::SLOTS_AT_ONCE;
use crate::{Content, LogSetting, Manifest, Position, Slot, sightings::Sightings};

/// The batches that any bucket still holds, in order.
pub async fn read_remains(
    main: &Store,
    setting: &LogSetting,
    manifest: &Manifest,
    lost: &[String],
) -> Result<Vec<Vec<VolumeCommit>>> {
    let (lane, mut next, mut batches) = (manifest.lane, manifest.floor, Vec::new());
    loop {
        let buckets = manifest.layout.buckets(next.epoch);
        let mut seen = Sightings::new(1);
        read_folder(main, lane, next, buckets.is_empty(), &mut seen).await?;
        for location in buckets.iter().map(|it| &it.location).filter(|it| !lost.contains(it)) {
            let read = async {
                setting.check_address(main, location).await?;
                read_folder(&main.elsewhere(location)?, lane, next, false, &mut seen).await
            };
            read.await.map_err(|error| {
                Error::Unavailable(format!("{location} cannot be read: {error}"))
            })?;
        }
        let end = manifest.layout.end(next.epoch);
        while next.slot < end.map_or(seen.frontier(), |end| end.slot) {
            match seen.holder(next.slot) {
                Some(holder) => batches.push(holder.batch(lane, next.slot)?),
                // The main bucket has lost nothing, so there the epoch ends.
                None if buckets.is_empty() => break,
                None => {}
            }
            next = next.ahead(1);
        }
        let recorded = end.map(|end| (end.slot, end.successor));
        let fenced = seen.fences(next.slot).next().map(|(slot, fence)| (slot, fence.successor));
        match recorded.or(fenced) {
            Some((slot, successor)) if slot == next.slot => {
                next = next.epoch.next(successor).slot(0)
            }
            _ => return Ok(batches),
        }
    }
}

/// Adds an epoch's slots in one bucket, and successors' copies of them. One that is damaged is left out.
async fn read_folder(
    store: &Store,
    lane: Lane,
    from: Position,
    with_fences: bool,
    seen: &mut Sightings,
) -> Result<()> {
    let load = async |Listed { key, .. }| {
        let number = key.rsplit('/').next().and_then(|name| name.parse().ok());
        let Some(at) = number.filter(|it| *it >= from.slot).map(|it| from.epoch.slot(it)) else {
            return Ok(None);
        };
        let slot = match key {
            _ if key == at.key(lane) => Slot::load(store, lane, at).await,
            _ if key == at.copy_key(lane) => Slot::load_copy(store, lane, at).await,
            _ => Ok(None),
        };
        if let Err(Error::Damaged { .. }) = slot { Ok(None) } else { slot }
    };
    let listed = store.list(&from.epoch.folder(lane)).await?;
    let slots: Vec<_> =
        stream::iter(listed).map(load).buffered(SLOTS_AT_ONCE).try_collect().await?;
    let is_wanted = |slot: &Slot| with_fences || !matches!(slot.content, Content::Fence(_));
    slots.into_iter().flatten().filter(is_wanted).for_each(|slot| seen.add(0, slot));
    Ok(())
}
