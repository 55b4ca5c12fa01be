//! Lets a lane be taken while another lane's manifest cannot be read.
//!
//! That manifest could show that one of the lane's shards has moved on. A [notice](crate::giving)
//! shows that too, but a partial copy of a bucket may lack it. If the shard has commits there, they
//! are in its folder, which the audit lists, or in that lane's slots. If it has none, either lane
//! may serve it, but not both. So one of any two lanes must read the other's manifest, and a lane
//! that *passes* another *by* leaves a note in that one's folder, which binds it to do so.

use std::collections::BTreeSet;

use fencepost_bucket::{Listed, Store};
use fencepost_core::{Error, Lane, Result, Shard};
use fencepost_history::MIXED_TIMES;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

use crate::{Epoch, LogSetting, Manifest, Slot, SlotStore};

const NOTE: &str = "A lane was taken while this lane's manifest could not be read.\n";
const SLOTS_AT_ONCE: usize = 64;

/// Fails if a lane that passed `giver` by still holds a shard that has moved on.
pub async fn check_passers_by(store: &Store, giver: &Manifest) -> Result<()> {
    let listed = store.list_soon(&folder(giver.lane)).await?;
    let lanes = BTreeSet::from_iter(notes(giver.lane, &listed).map(|(by, _)| by));
    let others = try_join_all(lanes.into_iter().map(|lane| Manifest::load(store, lane))).await?;
    check_no_earlier_holder(giver, &others)
}

/// A giver's manifest is stored before the receiver's. `others` must have been read after `own`.
pub(crate) fn check_no_earlier_holder(own: &Manifest, others: &[Manifest]) -> Result<()> {
    for other in others.iter().filter(|other| other.lane != own.lane) {
        let has_moved = |(shard, moves, _): &(Shard, u32, _)| {
            own.shards.get(shard).is_some_and(|claim| claim.moves > *moves)
        };
        if let Some((shard, ..)) = other.held().find(has_moved) {
            let later = Manifest::key(own.lane);
            let reason = format!("{later} has a later claim to its shard {shard}, {MIXED_TIMES}");
            return Err(Error::damaged(Manifest::key(other.lane), reason));
        }
    }
    Ok(())
}

/// Whether `lane`, with these shards, may go on without the manifest of `other`. `listed` is all
/// under `lanes/`.
pub(crate) async fn pass_by(
    store: &Store,
    setting: &LogSetting,
    (lane, shards): (Lane, &BTreeSet<Shard>),
    other: Lane,
    listed: &[Listed],
) -> Result<bool> {
    let has_note = |of, by, listed: &[Listed]| notes(of, listed).any(|(lane, _)| lane == by);
    if has_note(lane, other, listed)
        || may_have_commits(store, setting, other, shards, listed).await?
    {
        return Ok(false);
    }
    if !has_note(other, lane, listed) {
        let key = format!("{}{lane}-{:016x}", folder(other), store.host().random());
        drop(store.create(&key, NOTE.into()).await?);
    }
    // Each writes before it looks, so of two that pass each other by at once, one sees the other.
    Ok(!has_note(lane, other, &store.list_soon(&folder(lane)).await?))
}

/// The notes in a lane's folder, each with the lane that left it.
pub(crate) fn notes(of: Lane, listed: &[Listed]) -> impl Iterator<Item = (Lane, &String)> {
    let folder = folder(of);
    listed.iter().filter_map(move |Listed { key, .. }| {
        let (by, _) = key.strip_prefix(&folder)?.split_once('-')?;
        Some((Lane::all().find(|lane| lane.to_string() == by)?, key))
    })
}

fn folder(of: Lane) -> String {
    format!("lanes/{of}/passed/")
}

/// Whether any slot of `lane` has a commit of one of `shards`, or is too damaged to tell. Without the
/// lane's manifest, only the setting says which log buckets it may have used.
pub(crate) async fn may_have_commits(
    store: &Store,
    setting: &LogSetting,
    lane: Lane,
    shards: &BTreeSet<Shard>,
    listed: &[Listed],
) -> Result<bool> {
    if !setting.former.is_empty() || has_commits(store, lane, shards, listed).await? {
        return Ok(true);
    }
    if !setting.buckets.is_empty() {
        for (log, listed) in SlotStore::new(store, &setting.buckets).list(lane).await? {
            if has_commits(&log, lane, shards, &listed).await? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

async fn has_commits(
    store: &Store,
    lane: Lane,
    shards: &BTreeSet<Shard>,
    listed: &[Listed],
) -> Result<bool> {
    let folder = format!("lanes/{lane}/");
    let positions = listed.iter().filter_map(|object| {
        let (epoch, slot) = object.key.strip_prefix(&folder)?.split_once('/')?;
        Some(Epoch::parse(epoch)?.slot(slot.parse().ok()?))
    });
    let look = |position| async move {
        let slot = Slot::load(store, lane, position).await;
        match slot.and_then(|slot| slot.map_or(Ok(Vec::new()), |slot| slot.commits(lane))) {
            Err(Error::Damaged { .. }) => Ok(true),
            commits => Ok(commits?.iter().any(|(volume, _)| shards.contains(&volume.shard()))),
        }
    };
    let looks = stream::iter(Vec::from_iter(positions.map(look))).buffer_unordered(SLOTS_AT_ONCE);
    looks.try_any(|has_some| async move { has_some }).await
}
