//! The way on once two log buckets have lost their slots, or for a copy of the main bucket.
//!
//! No majority can say where such a log ended, so commits that were acknowledged may be missing. Only
//! an operator starts this, and only while no node runs.

mod slots;

use std::collections::{BTreeMap, BTreeSet};

use fencepost_bucket::Store;
use fencepost_core::{Error, Head, Lane, Result, Shard, VolumeCommit, VolumeName};
use fencepost_history::{History, Leftover, MIXED_TIMES, Pin};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use self::slots::read_remains;
use crate::survey::{Depth, Logs, View};
use crate::{Batch, Content, Epoch, LogSetting, Manifest, PackedBatch, Save, Slot};
use crate::{TWO_LOST, Watermark, audit::Audit, setting::has_lost_two};

const SLOTS_AT_ONCE: usize = 64;
const CACHE_BYTES: usize = 256 << 20;
/// Commits from segments are put in slots of about this size.
const BATCH_BYTES: usize = 2 << 20;

/// The heads of each shard whose segments can be read.
type Heads = BTreeMap<Shard, BTreeMap<VolumeName, Head>>;

type Leftovers = BTreeMap<Shard, Vec<Leftover>>;

/// Why some lane cannot be taken in the usual way, which loses nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// Two of its log buckets are lost.
    Buckets,
    /// The log does not fit the main bucket. That is so once the main bucket has been put back, but also
    /// in an exact copy whose original has gone on.
    Mismatch,
}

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
    /// The keys of the segments that no manifest lists, and that have commits which are not kept.
    given_up: Vec<String>,
    /// Those of the forks that are kept. A copy lacks the ones that its original has made since.
    pins: Vec<Pin>,
}

/// What is left of one lane's log.
pub struct SalvagedLane {
    manifest: Manifest,
    batches: Vec<Vec<VolumeCommit>>,
    /// How many commits of each volume were found, but rest on something that is lost.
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

    fn is_rewritten(&self) -> bool {
        !self.manifest.layout.is_empty() || !self.dropped.is_empty()
    }

    /// Whether it has had a new epoch from a salvage, and no node has taken it since.
    fn was_rewritten(&self) -> bool {
        self.manifest.sequencer.is_none() && self.manifest.floor == self.manifest.epoch.slot(0)
    }

    /// Takes in commits from outside the slots, and puts those of their volumes in order.
    fn add(&mut self, commits: Vec<VolumeCommit>) {
        let volumes = BTreeSet::from_iter(commits.iter().map(|(volume, _)| volume.clone()));
        let mut all = commits;
        for batch in &mut self.batches {
            all.extend(batch.extract_if(.., |(volume, _)| volumes.contains(volume)));
        }
        let all = all.into_iter().map(|it| ((it.0.clone(), it.1.lsn()), it));
        let mut room_bytes = 0;
        for commit in BTreeMap::from_iter(all).into_values() {
            if commit.1.weight_bytes() >= room_bytes {
                self.batches.push(Vec::new());
                room_bytes = BATCH_BYTES;
            }
            room_bytes = room_bytes.saturating_sub(commit.1.weight_bytes());
            self.batches.last_mut().expect("one was just begun").push(commit);
        }
    }

    /// Ends each volume's commits before the first that does not follow, or that the main bucket cannot
    /// take. A copy lacks the uploads and the moves of shards that its original has had since.
    ///
    /// Those of a shard whose segments are damaged all stay, and a node puts them in quarantine.
    async fn cut_at_gaps(&mut self, history: &History, heads: &Heads) -> Result<()> {
        let (mut heads, mut verdicts) = (heads.clone(), Vec::new());
        for (volume, commit) in self.batches.iter().flatten() {
            let is_carried =
                self.manifest.check_carries(volume.shard(), self.manifest.floor).is_ok();
            let Some(heads) = heads.get_mut(&volume.shard()).filter(|_| is_carried) else {
                verdicts.push(is_carried);
                continue;
            };
            let head = heads.entry(volume.clone()).or_default();
            let has_upload = async || match commit.changes.bulk() {
                Some(bulk) => unless_damaged(history.verify_upload(volume, bulk).await),
                None => Ok(Some(())),
            };
            if commit.follows(head) && has_upload().await?.is_some() {
                *head = commit.head;
            }
            verdicts.push(commit.lsn() <= head.lsn);
        }
        let mut verdicts = verdicts.into_iter();
        self.drop_unless(|_| verdicts.next() == Some(true));
        Ok(())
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
    /// What calls for a salvage, if anything does. It fails if too few log buckets can be read to tell.
    pub async fn loss(main: &Store, setting: &LogSetting, lost: &[String]) -> Result<Option<Loss>> {
        // The audit lists the setting's buckets even if no lane is there, as after a salvage that was
        // cut short.
        if !LogSetting::damaged_lanes(main, lost).await?.is_empty()
            || (!setting.buckets.is_empty() && has_lost_two(main, &setting.buckets, lost).await)
        {
            return Ok(Some(Loss::Buckets));
        }
        match Self::audit(main).await {
            Err(Error::Damaged { reason, .. }) if reason.starts_with(TWO_LOST) => {
                Ok(Some(Loss::Buckets))
            }
            Err(Error::Damaged { .. }) => Ok(Some(Loss::Mismatch)),
            audited => audited.map(|()| None),
        }
    }

    /// Fails with whatever would keep a node from taking some lane.
    pub async fn audit(main: &Store) -> Result<()> {
        let history = History::new(main.clone(), CACHE_BYTES, None);
        Logs::read(main, &history, Depth::Thorough).await.map(drop)
    }

    /// It does not read the log buckets at the `lost` locations, and fails if it cannot read any other.
    /// It also fails for damage that no salvage mends, such as a manifest that was put back alone.
    pub async fn plan(main: &Store, setting: &LogSetting, lost: &[String]) -> Result<Self> {
        let view = View::load(main).await?;
        let history = History::new(main.clone(), CACHE_BYTES, None);
        let (audit, mut lanes) = (Audit::begin(main, &history).await?, Vec::new());
        for manifest in view.manifests.iter().filter(|it| it.is_stored()) {
            audit.check_manifest(manifest).await?;
            if manifest.counter < Watermark::load(main, manifest.lane).await.acted_on {
                let reason = format!("it is older than {}", Watermark::key(manifest.lane));
                return Err(mixed_times(Manifest::key(manifest.lane), &reason));
            }
            let batches = read_remains(main, setting, manifest, lost).await?;
            let (manifest, dropped) = (manifest.clone(), BTreeMap::new());
            lanes.push(SalvagedLane { manifest, batches, dropped });
        }
        let (heads, leftovers) = read_segments(&history, &view).await?;
        for lane in &mut lanes {
            let shards = lane.manifest.held().filter(|_| !lane.manifest.layout.is_empty());
            let own = shards.filter_map(|(shard, ..)| leftovers.get(&shard)).flatten();
            let commits = own.flat_map(|it| it.commits.iter().cloned()).collect();
            lane.add(commits);
            lane.cut_at_gaps(&history, &heads).await?;
        }
        let (orphans, given_up, pins) = Default::default();
        let mut this = Self { lanes, orphans, given_up, pins };
        while this.drop_orphans(&history, &view).await? {}
        this.give_up(heads, leftovers)?;
        this.lanes.retain(SalvagedLane::is_rewritten);
        Ok(this)
    }

    /// Gives each of its lanes the new epoch. It writes to no log bucket.
    pub async fn carry_out(self, main: &Store) -> Result<()> {
        let history = History::new(main.clone(), CACHE_BYTES, None);
        let pins = stream::iter(&self.pins).map(Ok);
        pins.try_for_each_concurrent(SLOTS_AT_ONCE, |pin| history.pin(pin)).await?;
        for SalvagedLane { manifest, mut batches, .. } in self.lanes {
            batches.retain(|batch| !batch.is_empty());
            rewrite(main, manifest, batches).await?;
        }
        // Until now, these may have had the only copy of commits that are kept.
        main.delete(&self.given_up).await
    }

    /// Finds the leftovers that have more than is kept. A node would take those for damage.
    fn give_up(&mut self, mut heads: Heads, leftovers: Leftovers) -> Result<()> {
        for (volume, commit) in self.lanes.iter().flat_map(|lane| lane.batches.iter().flatten()) {
            let head = heads.entry(volume.shard()).or_default().entry(volume.clone()).or_default();
            if commit.lsn() > head.lsn {
                *head = commit.head;
            }
        }
        for (shard, leftovers) in leftovers {
            let mut lanes = self.lanes.iter().filter(|it| it.is_rewritten() || it.was_rewritten());
            let is_rewritten = lanes.any(|lane| lane.manifest.held().any(|it| it.0 == shard));
            for Leftover { key, is_young, .. } in
                leftovers.into_iter().filter(|it| it.passes(&heads[&shard]))
            {
                if !(is_young && is_rewritten) {
                    return Err(mixed_times(key, "it has commits that no manifest leads to"));
                }
                self.given_up.push(key);
            }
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
        self.pins = shards.values().flat_map(|(_, tail, _)| tail.forks()).map(|it| it.0).collect();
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

/// Each shard's compacted heads, and the segments past those that its manifest never came to list.
async fn read_segments(history: &History, view: &View) -> Result<(Heads, Leftovers)> {
    let read = async |shard| {
        let tail = async { history.tail(view.claim(shard)?.1, Vec::new()).await };
        let Some(heads) = unless_damaged(tail.await)?.map(|it| it.heads()) else { return Ok(None) };
        let leftovers = history.leftovers(shard, view.claim(shard)?.1, &heads).await?;
        Ok::<_, Error>(Some(((shard, heads), (shard, leftovers))))
    };
    Ok(try_join_all(Shard::all().map(read)).await?.into_iter().flatten().unzip())
}

fn mixed_times(key: String, reason: &str) -> Error {
    Error::damaged(key, format!("{reason}, {MIXED_TIMES}"))
}

fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    if let Err(Error::Damaged { .. }) = read { Ok(None) } else { read.map(Some) }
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
