//! Checks a whole bucket.
//!
//! Nodes may be at work meanwhile. Commits only go from slots to segments, so the logs are read
//! first, and then the histories. Each commit that was saved before the start is in one or the other.

use std::collections::{BTreeMap, btree_map::Entry};
use std::{sync::Arc, time::Duration};

use fencepost_bucket::{Listed, Store};
use fencepost_core::{Error, Head, Lane, Result, Shard, VolumeCommit, VolumeName};
use fencepost_history::{History, ShardHistory, Verified, upload_stretches};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::Serialize;

use crate::{Epoch, Manifest, Position, audit::Audit, walk::Walk};

/// Shards checked at once.
const SHARDS_AT_ONCE: usize = 8;
/// Blocks of an upload whose writes are held at once.
const UPLOADED_BLOCKS_MAX: usize = 64;
const CACHE_BYTES: usize = 256 << 20;
/// How often running nodes may overtake one step of the check.
const TRIES_MAX: usize = 32;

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

/// A commit that is not compacted yet, and its slot.
type Logged = (Lane, Position, VolumeCommit);

/// Reads every history from its start to its head. The error names the first damaged object.
pub async fn verify(store: &Store) -> Result<Report> {
    let history = &History::new(store.clone(), CACHE_BYTES, None);
    let (mut report, mut logged) = (Report::default(), BTreeMap::<Shard, Vec<Logged>>::new());
    let walks = verify_lanes(store, history).await?;
    if !walks[&Lane::FIRST].manifest.is_stored() {
        let why = "no node has taken a lane under this prefix, so there is no history to check; if \
                   it is a copy, it lacks lanes/ and shards/";
        return Err(Error::Invalid(why.into()));
    }
    for (lane, walk) in walks {
        report.lanes += usize::from(walk.manifest.held().next().is_some());
        report.slots += walk.path.len();
        for (slot, commit) in walk.commits() {
            logged.entry(commit.0.shard()).or_default().push((lane, slot, commit.clone()));
        }
    }
    let view = View::load(store).await?;
    let check = |shard| {
        verify_shard(history, view.clone(), shard, logged.remove(&shard).unwrap_or_default())
    };
    let mut shards = stream::iter(Vec::from_iter(Shard::all().map(check))).buffered(SHARDS_AT_ONCE);
    while let Some(heads) = shards.try_next().await? {
        report.heads.extend(heads);
    }
    Ok(report)
}

/// The manifests that one step of the check goes by. It tells damage from the work of running nodes.
#[derive(Clone)]
struct View<'a> {
    store: &'a Store,
    manifests: Arc<[Manifest]>,
    /// What the step has failed with under earlier manifests.
    failures: Vec<Error>,
}

impl<'a> View<'a> {
    async fn load(store: &'a Store) -> Result<Self> {
        let manifests = try_join_all(Lane::all().map(|lane| Manifest::load(store, lane))).await?;
        Ok(Self { store, manifests: manifests.into(), failures: Vec::new() })
    }

    /// Moves on to the newest manifests, for another try. Damage is real, and is given back, if no
    /// manifest has changed, or if later ones have led to it again.
    async fn renew(&mut self, failure: Error) -> Result<()> {
        let is_damage = matches!(failure, Error::Damaged { .. });
        if failure != overtaken() && (!is_damage || self.failures.contains(&failure)) {
            return Err(failure);
        }
        let newest = Self::load(self.store).await?.manifests;
        if newest == self.manifests {
            return Err(failure);
        }
        self.manifests = newest;
        self.failures.push(failure);
        if self.failures.len() < TRIES_MAX { Ok(()) } else { Err(overtaken()) }
    }
}

fn overtaken() -> Error {
    let why = "running nodes change the bucket faster than it can be checked from here; stop them, \
               or verify over a faster link";
    Error::Unavailable(why.into())
}

/// Audits every lane, and gives its log.
async fn verify_lanes(store: &Store, history: &History) -> Result<BTreeMap<Lane, Walk>> {
    let (mut view, mut walks) = (View::load(store).await?, BTreeMap::new());
    loop {
        let (audit, mut failure) = (Audit::begin(store, history).await?, None);
        if let Some((_, error)) = audit.unread.first() {
            return Err(error.clone());
        }
        for manifest in view.manifests.iter() {
            if let Entry::Vacant(place) = walks.entry(manifest.lane) {
                match verify_lane(store, &audit, manifest).await {
                    Ok(walk) => drop(place.insert(walk)),
                    Err(error @ Error::Damaged { .. }) => failure = failure.or(Some(error)),
                    Err(error) if error == overtaken() => failure = failure.or(Some(error)),
                    Err(error) => return Err(error),
                }
            }
        }
        let Some(failure) = failure else { return Ok(walks) };
        view.renew(failure).await?;
    }
}

async fn verify_lane(store: &Store, audit: &Audit<'_>, manifest: &Manifest) -> Result<Walk> {
    let folders = audit.list(manifest, Duration::MAX).await;
    let walk = read_log(store, manifest).await?;
    let places = |of: &Manifest| {
        Vec::from_iter(of.shards.iter().map(|(shard, claim)| (*shard, claim.moves, claim.lane)))
    };
    if places(&walk.manifest) != places(manifest) {
        return Err(overtaken());
    }
    let unchecked = audit.verdict(&walk.manifest, &folders, &walk).await?;
    unchecked.into_values().next().map_or(Ok(walk), Err)
}

/// A walk also ends at a slot that was collected, so it counts only if the floor is still on its path.
async fn read_log(store: &Store, manifest: &Manifest) -> Result<Walk> {
    let mut walk = Walk::new(manifest.clone());
    if !manifest.is_stored() {
        return Ok(walk);
    }
    // A busy log may grow as fast as it is read, and what comes after this listing need not be checked.
    let listed = store.list(&format!("lanes/{}/", manifest.lane)).await?;
    let slot = |object: &Listed| {
        let mut names = object.key.rsplit('/');
        let slot: u64 = names.next()?.parse().ok()?;
        Some((Epoch::parse(names.next()?)?.number, slot.saturating_add(1)))
    };
    let end = listed.iter().filter_map(slot).max();
    for _ in 0..TRIES_MAX {
        walk.advance(store, None, |next| Some((next.epoch.number, next.slot)) > end).await?;
        if walk.rebase(Manifest::load(store, manifest.lane).await?) {
            return Ok(walk);
        }
    }
    Err(overtaken())
}

/// `logged` was read before `view`.
async fn verify_shard(
    history: &History,
    mut view: View<'_>,
    shard: Shard,
    logged: Vec<Logged>,
) -> Result<BTreeMap<VolumeName, Head>> {
    let mut done = Verified::default();
    loop {
        let heads = async {
            let compacted =
                history.verify_rest(segments(&view.manifests, shard)?, &mut done).await?;
            verify_log(history, compacted.into_iter().collect(), &logged).await
        };
        match heads.await {
            Err(failure) => view.renew(failure).await?,
            heads => return heads,
        }
    }
}

fn segments(manifests: &[Manifest], shard: Shard) -> Result<&ShardHistory> {
    let claims = manifests.iter().filter_map(|of| Some((of.lane, of.shards.get(&shard)?)));
    // A receiver's claim outranks the giver's with the same moves.
    match claims.max_by_key(|(of, claim)| (claim.moves, *of == claim.lane)) {
        Some((_, claim)) if let Some(segments) = &claim.history => Ok(segments),
        last => {
            let key = Manifest::key(last.map_or(Lane::FIRST, |(_, claim)| claim.lane));
            Err(Error::damaged(key, format!("it does not list shard {shard}")))
        }
    }
}

/// Gives the heads after the commits that follow the compacted ones.
async fn verify_log(
    history: &History,
    compacted: BTreeMap<VolumeName, Head>,
    logged: &[Logged],
) -> Result<BTreeMap<VolumeName, Head>> {
    let mut heads = compacted.clone();
    for (lane, slot, (volume, commit)) in logged {
        if compacted.get(volume).is_some_and(|head| commit.lsn() <= head.lsn) {
            continue;
        }
        let head = heads.entry(volume.clone()).or_default();
        if !commit.follows(head) {
            let reason = format!("LSN {} of {volume} does not follow {}", commit.lsn(), head.lsn);
            return Err(Error::damaged(slot.key(*lane), reason));
        }
        *head = commit.head;
        if let Some(bulk) = commit.changes.bulk() {
            for pages in upload_stretches(volume, bulk, UPLOADED_BLOCKS_MAX) {
                history.bulk_writes(volume, bulk, &pages.into_iter().collect()).await?;
            }
        }
    }
    Ok(heads)
}
