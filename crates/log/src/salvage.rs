//! The way on once two log buckets have lost their slots, or for a copy of the main bucket.
//!
//! No majority can say where such a log ended, so commits that were acknowledged may be missing. Only
//! an operator starts this, and only while no node runs.

use fencepost_bucket::{Listed, Store};
use fencepost_core::{Error, Lane, Result, VolumeCommit};
use futures::{StreamExt, TryStreamExt, stream};

use crate::sightings::Sightings;
use crate::{Batch, Content, Epoch, Manifest, PackedBatch, Position, Save, Slot, survey::View};

const SLOTS_AT_ONCE: usize = 64;

/// Moves each lane that has slots on log buckets to a new epoch in the main bucket, with as much of its
/// log as follows on from the floor. Gives those lanes, each with the number of commits that it keeps.
///
/// It writes to no log bucket. It does not read those at the `lost` locations, and fails if it
/// cannot read any other.
pub async fn salvage(main: &Store, lost: &[String]) -> Result<Vec<(Lane, usize)>> {
    let mut remains = Vec::new();
    for manifest in View::load(main).await?.manifests.iter().filter(|it| !it.layout.is_empty()) {
        remains.push((manifest.clone(), read_remains(main, manifest, lost).await?));
    }
    let mut salvaged = Vec::new();
    for (manifest, batches) in remains {
        salvaged.push((manifest.lane, batches.iter().map(Vec::len).sum()));
        rewrite(main, manifest, batches).await?;
    }
    Ok(salvaged)
}

/// The batches with commits, up to the first one that no bucket holds.
async fn read_remains(
    main: &Store,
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
                read_folder(&main.elsewhere(location)?, lane, next, false, &mut seen).await
            };
            read.await.map_err(|error| {
                Error::Unavailable(format!("{location} cannot be read: {error}"))
            })?;
        }
        let end = manifest.layout.end(next.epoch);
        while end.is_none_or(|end| next.slot < end.slot)
            && let Some(holder) = seen.holder(next.slot)
        {
            batches.extend(Some(holder.batch(lane, next.slot)?).filter(|it| !it.is_empty()));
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

async fn rewrite(
    main: &Store,
    mut manifest: Manifest,
    batches: Vec<Vec<VolumeCommit>>,
) -> Result<()> {
    // The number passes those of any epochs that an earlier try, or a failed takeover, has left.
    let listed = main.list(&format!("lanes/{}/", manifest.lane)).await?;
    let epochs = listed.iter().filter_map(|it| Epoch::parse(it.key.split('/').nth(2)?));
    let last = epochs.fold(manifest.epoch, |a, b| if b.number > a.number { b } else { a });
    let (lane, epoch) = (manifest.lane, last.next(main.host().random().max(1)));
    let put = async |(number, commits)| {
        let batches = vec![PackedBatch::of(&Batch::new(commits))];
        let content = Content::Commits { durable: number, batches };
        Slot { position: epoch.slot(number), content }.create(main, lane).await.map(drop)
    };
    stream::iter((0..).zip(batches)).map(Ok).try_for_each_concurrent(SLOTS_AT_ONCE, put).await?;
    (manifest.epoch, manifest.inbox, manifest.sequencer, manifest.standby) = (epoch, 0, None, None);
    manifest.raise_floor(0, []);
    match manifest.save(main).await? {
        Save::Won => Ok(()),
        Save::Lost(_) => {
            Err(Error::Unavailable(format!("a node is at work on lane {lane}; stop it")))
        }
    }
}
