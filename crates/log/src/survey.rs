//! Reads where every shard stands, beside nodes that are at work.
//!
//! Commits only go from slots to segments, so the logs are read first, and then the manifests. Each
//! commit that was saved before the start is in one or the other.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use fencepost_bucket::{Listed, Store};
use fencepost_core::{Error, Lane, Result, Shard, VolumeCommit};
use fencepost_history::{History, ShardHistory};
use futures::future::{join_all, try_join_all};

use crate::audit::{Audit, Folders, Unchecked};
use crate::{Epoch, Manifest, walk::Walk};

/// How often running nodes may overtake one step.
const TRIES_MAX: usize = 32;
/// A skim makes about a hundred reads, so it saves nothing on a shorter log.
const SKIM_SLOTS_MIN: usize = 128;

/// How much is read that no commit depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// Only as many slots as it takes to get every batch.
    Quick,
    /// Every slot. Each shard's folder is also searched for commits that its manifest has lost.
    Thorough,
}

/// All of one shard's commits.
pub struct ShardState {
    /// How often it has moved.
    pub moves: u32,
    /// Its segments.
    pub history: Arc<ShardHistory>,
    /// Its commits in the log, each with the key of its slot. The segments may have some of them.
    pub logged: Vec<(String, VolumeCommit)>,
}

/// Reads every shard's state, and writes nothing. A damaged lane fails them all.
pub async fn read_shards(
    store: &Store,
    history: &History,
    depth: Depth,
) -> Result<BTreeMap<Shard, Result<ShardState>>> {
    let Logs { mut commits, mut unchecked, .. } = Logs::read(store, history, depth).await?;
    let view = View::load(store).await?;
    let mut state = |shard| {
        unchecked.remove(&shard).map_or(Ok(()), Err)?;
        let (moves, history) = view.claim(shard)?;
        if history.is_in_doubt() && depth == Depth::Quick {
            return Err(Error::Unavailable(format!("shard {shard} is in doubt")));
        }
        let logged = commits.remove(&shard).unwrap_or_default();
        Ok(ShardState { moves, history: history.clone(), logged })
    };
    Ok(Shard::all().map(|shard| (shard, state(shard))).collect())
}

/// The segments of each shard that the manifests list.
pub async fn read_histories(store: &Store) -> Result<BTreeMap<Shard, Arc<ShardHistory>>> {
    let view = View::load(store).await?;
    Ok(Shard::all().filter_map(|it| Some((it, view.claim(it).ok()?.1.clone()))).collect())
}

/// What the lanes' logs hold.
#[derive(Default)]
pub(crate) struct Logs {
    /// Lanes that carry shards.
    pub lanes: usize,
    pub slots: usize,
    /// Each with the key of its slot.
    pub commits: BTreeMap<Shard, Vec<(String, VolumeCommit)>>,
    pub unchecked: Unchecked,
}

impl Logs {
    /// Audits every lane, and reads its log.
    pub async fn read(store: &Store, history: &History, depth: Depth) -> Result<Self> {
        let (mut view, mut walks) = (View::load(store).await?, BTreeMap::new());
        loop {
            let (audit, mut failure) = (Audit::begin(store, history).await?, None);
            if let Some((_, error)) = audit.unread.first() {
                return Err(error.clone());
            }
            let open = view.manifests.iter().filter(|it| !walks.contains_key(&it.lane));
            let reads = Vec::from_iter(open.map(|it| audit_lane(store, &audit, it, depth)));
            for read in join_all(reads).await {
                match read {
                    Ok(read) => drop(walks.insert(read.0.manifest.lane, read)),
                    Err(error @ Error::Damaged { .. }) => failure = failure.or(Some(error)),
                    Err(error) if error == overtaken() => failure = failure.or(Some(error)),
                    Err(error) => return Err(error),
                }
            }
            if let Some(failure) = failure {
                view.renew(failure).await?;
                continue;
            }
            // What kept a folder from being checked may be no more than a merge.
            let mut damages = walks.values().flat_map(|(_, unchecked)| unchecked.values());
            let Some(new) = damages.find(|it| !view.failures.contains(it)).cloned() else { break };
            if view.renew(new).await.is_err() {
                break;
            }
            walks.retain(|_, (_, unchecked)| unchecked.is_empty());
        }
        if !walks[&Lane::FIRST].0.manifest.is_stored() {
            let why = "no node has taken a lane under this prefix, so there is no history; if it \
                       is a copy, it lacks lanes/ and shards/";
            return Err(Error::Invalid(why.into()));
        }
        let mut logs = Self::default();
        for (lane, (walk, unchecked)) in walks {
            logs.lanes += usize::from(walk.manifest.held().next().is_some());
            logs.slots += walk.path.len();
            logs.unchecked.extend(unchecked);
            for (slot, commit) in walk.commits() {
                let of_shard = logs.commits.entry(commit.0.shard()).or_default();
                of_shard.push((slot.key(lane), commit.clone()));
            }
        }
        Ok(logs)
    }
}

/// The manifests that one step goes by. It tells damage from the work of running nodes.
#[derive(Clone)]
pub(crate) struct View {
    store: Store,
    pub manifests: Arc<[Manifest]>,
    /// What the step has failed with under earlier manifests.
    failures: Vec<Error>,
}

impl View {
    pub async fn load(store: &Store) -> Result<Self> {
        let manifests = try_join_all(Lane::all().map(|lane| Manifest::load(store, lane))).await?;
        Ok(Self { store: store.clone(), manifests: manifests.into(), failures: Vec::new() })
    }

    /// Moves on to the newest manifests, for another try. Damage is real, and is given back, if no
    /// manifest has changed, or if later ones have led to it again.
    pub async fn renew(&mut self, failure: Error) -> Result<()> {
        let is_damage = matches!(failure, Error::Damaged { .. });
        if failure != overtaken() && (!is_damage || self.failures.contains(&failure)) {
            return Err(failure);
        }
        let newest = Self::load(&self.store).await?.manifests;
        if newest == self.manifests {
            return Err(failure);
        }
        self.manifests = newest;
        self.failures.push(failure);
        if self.failures.len() < TRIES_MAX { Ok(()) } else { Err(overtaken()) }
    }

    /// The moves and the segments of the true claim to a shard.
    pub fn claim(&self, shard: Shard) -> Result<(u32, &Arc<ShardHistory>)> {
        let claims = self.manifests.iter().filter_map(|of| Some((of.lane, of.shards.get(&shard)?)));
        // A receiver's claim outranks the giver's with the same moves.
        match claims.max_by_key(|(of, claim)| (claim.moves, *of == claim.lane)) {
            Some((_, claim)) if let Some(segments) = &claim.history => Ok((claim.moves, segments)),
            last => {
                let key = Manifest::key(last.map_or(Lane::FIRST, |(_, claim)| claim.lane));
                Err(Error::damaged(key, format!("it does not list shard {shard}")))
            }
        }
    }
}

/// Repeats a read that loads the manifests itself. Nodes may merge away the segments that it uses, but
/// later manifests do not name those again. So damage is real only if two reads in a row meet it.
pub(crate) async fn beside_nodes<T>(read: impl AsyncFn() -> Result<T>) -> Result<T> {
    let mut last = None;
    for _ in 0..TRIES_MAX {
        match read().await {
            Err(damage @ Error::Damaged { .. }) if last.as_ref() != Some(&damage) => {
                last = Some(damage);
            }
            found => return found,
        }
    }
    Err(overtaken())
}

fn overtaken() -> Error {
    let why = "running nodes change the bucket faster than it can be read from here; stop them, \
               or use a faster link";
    Error::Unavailable(why.into())
}

async fn audit_lane(
    store: &Store,
    audit: &Audit<'_>,
    manifest: &Manifest,
    depth: Depth,
) -> Result<(Walk, Unchecked)> {
    let folders = audit.list(manifest, (depth == Depth::Thorough).then_some(Duration::MAX)).await?;
    let walk = read_log(store, manifest, &folders, depth).await?;
    let places = |of: &Manifest| {
        Vec::from_iter(of.shards.iter().map(|(shard, claim)| (*shard, claim.moves, claim.lane)))
    };
    if places(&walk.manifest) != places(manifest) {
        return Err(overtaken());
    }
    let unchecked = audit.verdict(&walk.manifest, &folders, &walk).await?;
    Ok((walk, unchecked))
}

/// A walk also ends at a slot that was collected, so it counts only if the floor is still on its path.
async fn read_log(
    store: &Store,
    manifest: &Manifest,
    folders: &Folders,
    depth: Depth,
) -> Result<Walk> {
    let mut walk = Walk::new(store, manifest.clone(), None);
    if !manifest.is_stored() {
        return Ok(walk);
    }
    // A busy log may grow as fast as it is read, and what comes after this listing need not be read.
    let listed = store.list(&format!("lanes/{}/", manifest.lane)).await?;
    let slot = |object: &Listed| {
        let mut names = object.key.rsplit('/');
        let slot: u64 = names.next()?.parse().ok()?;
        Some((Epoch::parse(names.next()?)?.number, slot.saturating_add(1)))
    };
    let listed = listed.iter().chain(folders.log.iter().flat_map(|(_, listed)| listed));
    let ends = BTreeSet::from_iter(listed.filter_map(slot));
    let floor = (manifest.floor.epoch.number, manifest.floor.slot);
    if depth == Depth::Quick && ends.iter().filter(|end| **end > floor).count() >= SKIM_SLOTS_MIN {
        walk.skim().await?;
    }
    let end = ends.into_iter().max();
    for _ in 0..TRIES_MAX {
        walk.advance(|next| Some((next.epoch.number, next.slot)) > end).await?;
        if walk.rebase(Manifest::load(store, manifest.lane).await?) {
            return Ok(walk);
        }
    }
    Err(overtaken())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// The outcome of reads that miss these objects in turn, and then succeed.
    async fn after_missing(keys: impl Iterator<Item = usize> + Clone) -> Result<()> {
        let tries = Cell::new(0);
        let read = async || match keys.clone().nth(tries.replace(tries.get() + 1)) {
            Some(key) => Err(Error::damaged(key.to_string(), "it is missing")),
            None => Ok(()),
        };
        beside_nodes(read).await
    }

    #[tokio::test]
    async fn a_read_that_merges_keep_overtaking_calls_nothing_damaged() {
        assert_eq!(after_missing(0..10).await, Ok(()));
        assert_eq!(after_missing(0..).await, Err(overtaken()));
        let lost = Err(Error::damaged("7", "it is missing"));
        assert_eq!(after_missing([6, 7, 7].into_iter()).await, lost);
    }
}
