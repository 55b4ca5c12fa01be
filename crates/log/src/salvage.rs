//! The way on once two log buckets have lost their slots, or for a copy of the main bucket.
//!
//! No majority can say where such a log ended, so commits that were acknowledged may be missing. Only
//! an operator starts this, and only while no node runs.

use std::collections::{BTreeMap, BTreeSet};

use fencepost_bucket::{Listed, Store};
use fencepost_core::{Error, Lane, Result, Shard, VolumeCommit, VolumeName};
use fencepost_history::{History, Pin};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Batch, Content, Epoch, LogSetting, Manifest, PackedBatch, Position, Save, Slot};
use crate::{sightings::Sightings, survey::View, walk::Walk};

const SLOTS_AT_ONCE: usize = 64;
const CACHE_BYTES: usize = 256 << 20;

/// What can be kept of all lanes' logs. Nothing is written until [`Salvage::carry_out`].
///
/// Volumes have no order among them, so a gap in a log ends only the histories that had a commit in it.
/// The one tie between volumes is a fork, which goes with its parent's state.
pub struct Salvage {
    /// The lanes that get a new epoch in the main bucket.
    pub lanes: Vec<SalvagedLane>,
    /// Forks that have been compacted, and so stay, though their parents' states are lost. The pages
    /// that they have not written are `damaged`.
    pub orphans: BTreeSet<VolumeName>,
}

/// What is left of one lane's log.
pub struct SalvagedLane {
    manifest: Manifest,
    batches: Vec<Vec<VolumeCommit>>,
    /// How many commits of each volume were found, but rest on one that is lost.
    pub dropped: BTreeMap<VolumeName, usize>,
}

impl SalvagedLane {
    /// Which lane it is.
    pub fn lane(&self) -> Lane {
        self.manifest.lane
    }

    /// How many commits it keeps.
    pub fn kept(&self) -> usize {
        self.batches.iter().map(Vec::len).sum()
    }

    fn drop_unless(&mut self, mut is_kept: impl FnMut(&VolumeCommit) -> bool) {
        for batch in &mut self.batches {
            for (volume, _) in batch.extract_if(.., |commit| !is_kept(commit)) {
                *self.dropped.entry(volume).or_default() += 1;
            }
        }
    }
}

impl Salvage {
    /// Whether some lane cannot be taken in the usual way, which loses nothing.
    pub async fn is_needed(main: &Store, lost: &[String]) -> Result<bool> {
        if !LogSetting::damaged_lanes(main, lost).await?.is_empty() {
            return Ok(true);
        }
        let manifests = View::load(main).await?.manifests;
        let walk = async |it: &Manifest| Walk::new(main, it.clone(), None).advance(|_| false).await;
        let walks = join_all(manifests.iter().filter(|it| !it.layout.is_empty()).map(walk)).await;
        Ok(walks.iter().any(|walk| matches!(walk, Err(Error::Damaged { .. }))))
    }

    /// It does not read the log buckets at the `lost` locations, and fails if it cannot read any other.
    pub async fn plan(main: &Store, lost: &[String]) -> Result<Self> {
        let (view, setting) = (View::load(main).await?, LogSetting::load(main).await?);
        let mut this = Self { lanes: Vec::new(), orphans: BTreeSet::new() };
        for manifest in view.manifests.iter().filter(|it| it.is_stored()) {
            let batches = read_remains(main, &setting, manifest, lost).await?;
            let (manifest, dropped) = (manifest.clone(), BTreeMap::new());
            this.lanes.push(SalvagedLane { manifest, batches, dropped });
        }
        let history = History::new(main.clone(), CACHE_BYTES, None);
        this.cut_at_gaps(&history, &view).await?;
        while this.drop_orphans(&history, &view).await? {}
        this.lanes.retain(|it| !it.manifest.layout.is_empty() || !it.dropped.is_empty());
        Ok(this)
    }

    /// Gives each of its lanes the new epoch. It writes to no log bucket.
    pub async fn carry_out(self, main: &Store) -> Result<()> {
        for SalvagedLane { manifest, mut batches, .. } in self.lanes {
            batches.retain(|batch| !batch.is_empty());
            rewrite(main, manifest, batches).await?;
        }
        Ok(())
    }

    /// Ends each volume's commits before the first that does not follow. Those of a shard whose
    /// segments are damaged all stay, and a node puts them in quarantine.
    async fn cut_at_gaps(&mut self, history: &History, view: &View) -> Result<()> {
        let heads = async |shard| {
            let tail = async { history.tail(view.claim(shard)?.1, Vec::new()).await };
            Ok(unless_damaged(tail.await)?.map(|tail| (shard, tail.heads())))
        };
        let heads: Result<Vec<_>> = try_join_all(Shard::all().map(heads)).await;
        let mut heads = BTreeMap::from_iter(heads?.into_iter().flatten());
        for lane in &mut self.lanes {
            lane.drop_unless(|(volume, commit)| {
                let Some(heads) = heads.get_mut(&volume.shard()) else { return true };
                let head = heads.entry(volume.clone()).or_default();
                if commit.follows(head) {
                    *head = commit.head;
                }
                commit.lsn() <= head.lsn
            });
        }
        Ok(())
    }

    /// Drops each fork whose parent's state is not kept, with its later commits. Says whether there
    /// was one, as it may have had forks in turn.
    async fn drop_orphans(&mut self, history: &History, view: &View) -> Result<bool> {
        let mut logged = BTreeMap::<_, Vec<_>>::new();
        for commit in self.lanes.iter().flat_map(|lane| lane.batches.iter().flatten()) {
            logged.entry(commit.0.shard()).or_default().push((String::new(), commit.clone()));
        }
        let read = |shard| {
            let logged = logged.remove(&shard).unwrap_or_default();
            let read = async move {
                let segments = view.claim(shard)?.1;
                let tail = history.tail(segments, logged).await?;
                Ok((shard, (segments, tail, history.forks(segments).await?)))
            };
            async { unless_damaged(read.await) }
        };
        let shards = try_join_all(Vec::from_iter(Shard::all().map(read))).await?;
        let (shards, mut cuts) = (BTreeMap::from_iter(shards.into_iter().flatten()), Vec::new());
        for (_, tail, compacted) in shards.values() {
            for (pin, fork) in compacted.clone().into_iter().chain(tail.forks()) {
                let Some((segments, tail, _)) = shards.get(&fork.parent.shard()) else { continue };
                match unless_damaged(history.has_parent(segments, tail, &fork).await)? {
                    Some(false) if compacted.contains_key(&pin) => {
                        _ = self.orphans.insert(pin.child)
                    }
                    Some(false) => cuts.push(pin),
                    Some(true) | None => {}
                }
            }
        }
        let kept = |this: &Self| this.lanes.iter().map(SalvagedLane::kept).sum::<usize>();
        let before = kept(self);
        for Pin { child, lsn, .. } in cuts {
            let is_kept = |(volume, commit): &VolumeCommit| *volume != child || commit.lsn() < lsn;
            self.lanes.iter_mut().for_each(|lane| lane.drop_unless(is_kept));
        }
        Ok(kept(self) < before)
    }
}

fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    if let Err(Error::Damaged { .. }) = read { Ok(None) } else { read.map(Some) }
}

/// The batches that any bucket still holds, in order.
async fn read_remains(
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
