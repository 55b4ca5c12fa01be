//! What it takes to copy a shard's history elsewhere, as whole objects.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use fencepost_core::{Bulk, Commit, Error, Fork, Head, Result, Shard, Tenure};
use fencepost_core::{VolumeCommit, VolumeName};
use fencepost_wire::segments::Segment;
use futures::future::try_join;
use xxhash_rust::xxh3::xxh3_64;

use crate::fetch::Requester;
use crate::format::{
    Extent, Layout, Leaf, LogBlock, ObjectId, Role, Root, Row, RowBlock, Section, frame,
};
use crate::write::{build_segment, few_at_once};
use crate::{History, Pin, ShardHistory};

/// What a part of a segment is taken to hold if its index does not say: a compressed step of a merge.
const PART_BYTES: usize = 32 << 20;
const UPLOAD_PART_BYTES: usize = 8 << 20;
/// A search for uploads reads this many of a part's blocks at a time.
const WAVE_BLOCKS: usize = 128;

/// One object that a history needs.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub(crate) object: ObjectId,
    /// The end of the last frame that the history refers to, if that is known.
    end: Option<u64>,
}

impl Part {
    /// Its key.
    pub fn key(&self) -> String {
        self.object.key()
    }

    /// `None` unless Fencepost could have made this key under `shards/`.
    pub fn parse(key: &str) -> Option<ObjectId> {
        ObjectId::parse(Shard::all().nth(key.split('/').nth(1)?.parse().ok()?)?, key)
    }

    /// Whether it could.
    pub fn is_key(key: &str) -> bool {
        Self::parse(key).is_some()
    }

    /// Its size, or a guess.
    pub fn size_bytes(&self) -> usize {
        let guess = if self.is_upload() { UPLOAD_PART_BYTES } else { PART_BYTES };
        self.end.map_or(guess, |end| end as usize)
    }

    /// Whether a merge will delete it within minutes.
    pub fn is_young(&self) -> bool {
        self.object.role == Role::Young
    }

    pub(crate) fn is_upload(&self) -> bool {
        matches!(self.object.role, Role::Upload(_))
    }

    pub(crate) fn unmeasured(object: ObjectId) -> Self {
        Self { object, end: None }
    }

    /// A segment's own objects, in order.
    pub(crate) fn all_of(segment: &Segment, root: &Root) -> Vec<Self> {
        let earlier = root.leaves.iter().map(|leaf| leaf.object).filter(|it| *it != segment.id());
        earlier.map(Self::unmeasured).chain([Self::last_of(segment)]).collect()
    }

    /// An upload's objects, in order.
    pub(crate) fn of_upload(volume: &VolumeName, bulk: &Bulk) -> Result<Vec<Self>> {
        let blocks = Layout::of(volume, bulk)?.into_blocks();
        let parts = BTreeMap::from_iter(blocks.map(|it| (it.object, Self::ending_with(it))));
        Ok(parts.into_values().collect())
    }

    fn ending_with(last: Extent) -> Self {
        Self { object: last.object, end: Some(last.range().end) }
    }

    fn last_of(segment: &Segment) -> Self {
        Self::ending_with(segment.ledger.unwrap_or(segment.heads))
    }

    /// Checksums alone would pass an object that is cut short between two frames.
    fn check(&self, bytes: &[u8]) -> Result<()> {
        let Self { object, end } = *self;
        frame::check_all(object, bytes)?;
        let size = bytes.len() as u64;
        let is_whole = match (end, object.role) {
            (Some(end), Role::Upload(_)) => size >= end,
            (Some(end), _) => size == end,
            (None, Role::Young | Role::Old) => {
                let at = Extent::start_of(object).next(frame::size(bytes).unwrap_or_default());
                frame::open::<Leaf>(at, &bytes[..at.len as usize])?.last.range().end <= size
            }
            (None, _) => true,
        };
        is_whole.then_some(()).ok_or_else(|| object.damaged("its size is wrong"))
    }
}

/// The commits that follow a shard's segments, in a quarantine or in the log.
#[derive(Default)]
pub struct Tail {
    /// The heads that the segments lead to.
    compacted: BTreeMap<VolumeName, Head>,
    pub(crate) runs: BTreeMap<VolumeName, Vec<Arc<Commit>>>,
}

/// A [`Tail`] as one more segment, which is in no bucket yet.
pub struct SealedTail {
    /// The segment's one object.
    pub part: Part,
    /// Its content.
    pub bytes: Bytes,
    /// The uploads that it refers to.
    pub uploads: Vec<Part>,
}

impl Tail {
    /// The heads after it.
    pub fn heads(&self) -> BTreeMap<VolumeName, Head> {
        let last = |(volume, run): (&VolumeName, &Vec<Arc<Commit>>)| {
            Some((volume.clone(), run.last()?.head))
        };
        self.compacted.clone().into_iter().chain(self.runs.iter().filter_map(last)).collect()
    }

    /// The forks among its commits, with their pins.
    pub fn forks(&self) -> Vec<(Pin, Fork)> {
        let commits = self.runs.iter().flat_map(|(name, run)| run.iter().map(move |it| (name, it)));
        let forks = commits.filter_map(|(name, it)| Some((name, it.lsn(), it.changes.fork()?)));
        forks.map(|(child, lsn, fork)| (Pin::of(child, lsn, fork), fork.clone())).collect()
    }
}

impl History {
    /// The objects of a history's segments and unfinished merges. A segment is left out if its
    /// last object's key `is_known`.
    pub async fn needed_parts<'a>(
        &'a self,
        history: &'a ShardHistory,
        is_known: impl Fn(&str) -> bool,
    ) -> Result<Vec<Part>> {
        let unfinished = history.merges.iter().map(|merge| &merge.output);
        let all = history.segments.iter().chain(unfinished);
        let segments = Vec::from_iter(all.filter(|segment| !is_known(&segment.id().key())));
        let read = |it: &&'a Segment| try_join(self.root(it, Requester::LIVE), self.ledger(it));
        let reads = few_at_once(segments.iter().map(read).collect()).await?;
        let mut parts = BTreeMap::new();
        for (segment, (root, ledger)) in segments.into_iter().zip(reads) {
            let uploads = ledger.uploads.iter().copied().map(Part::unmeasured);
            parts.extend(uploads.chain(Part::all_of(segment, &root)).map(|it| (it.object, it)));
        }
        Ok(parts.into_values().collect())
    }

    /// Finds out how long the uploads among `parts` must be. An upload has no index of its own.
    pub async fn measure_uploads(&self, history: &ShardHistory, parts: &mut [Part]) -> Result<()> {
        let uploads = parts.iter_mut().filter(|part| part.is_upload());
        let mut uploads = BTreeMap::from_iter(uploads.map(|part| (part.object, &mut part.end)));
        for segment in &history.segments {
            let ledger = self.ledger(segment).await?;
            if !ledger.uploads.iter().any(|it| uploads.contains_key(it)) {
                continue;
            }
            let root = self.root(segment, Requester::LIVE).await?;
            let reads = root.leaves.iter().map(|leaf| self.uploaded_ends(*leaf, false));
            let mut ends = few_at_once(reads.collect()).await?;
            let receipts = ledger.receipts.values().flatten().map(|run| run.extent);
            ends.push(receipts.map(|at| (at.object, at.range().end)).collect());
            let is_unmeasured =
                |it| uploads.contains_key(it) && !ends.iter().any(|of| of.contains_key(it));
            if ledger.uploads.iter().any(is_unmeasured) {
                for leaf in &root.leaves {
                    ends.push(self.uploaded_ends(*leaf, true).await?);
                }
            }
            for (object, found) in ends.into_iter().flatten() {
                if let Some(end) = uploads.get_mut(&object) {
                    **end = Some(found).max(**end);
                }
            }
        }
        Ok(())
    }

    /// How far a part refers into each upload. Its shortcuts tell that of whole pages, unless they were
    /// too many to store. So a search that `is_thorough` reads all its rows and its log.
    async fn uploaded_ends(
        &self,
        leaf: Extent,
        is_thorough: bool,
    ) -> Result<BTreeMap<ObjectId, u64>> {
        let (leaf, mut ends) =
            (self.loader.one::<Leaf>(leaf, Requester::LIVE).await?, BTreeMap::new());
        let mut note = |block: Extent| {
            let end = ends.entry(block.object).or_default();
            *end = block.range().end.max(*end);
        };
        leaf.shortcuts.blocks().for_each(&mut note);
        let runs = leaf.runs()?;
        let entries = runs.iter().flat_map(|run| run.blocks.iter().map(move |it| (run, it)));
        let entries =
            Vec::from_iter(entries.filter(|(_, it)| is_thorough || it.about.refers_to_patches));
        for wave in entries.chunks(WAVE_BLOCKS) {
            let frames =
                self.loader.source.frames_once(wave.iter().map(|it| it.1.extent).collect()).await?;
            for (run, entry) in wave {
                let (at, bytes) = (entry.extent, &frames[&entry.extent]);
                match run.section {
                    Section::Pages => {
                        let rows = frame::open::<RowBlock>(at, bytes)?.rows;
                        rows.iter().filter_map(Row::upload).for_each(&mut note);
                    }
                    Section::Log => {
                        let log = frame::open::<LogBlock>(at, bytes)?.0;
                        for bulk in log.iter().filter_map(|it| it.commit.changes.bulk()) {
                            Layout::of(&run.volume, bulk)?.into_blocks().for_each(&mut note);
                        }
                    }
                    Section::Cuts => {}
                }
            }
        }
        Ok(ends)
    }

    /// Reads a whole object, and checks it. A young one stays in the cache.
    pub async fn read_part(&self, part: Part) -> Result<Bytes> {
        let bytes = self.read_checked(part).await?;
        self.loader.remember(part.object, bytes.clone()).await;
        Ok(bytes)
    }

    pub(crate) async fn read_checked(&self, part: Part) -> Result<Bytes> {
        let found = self.store().get_large(&part.key(), part.size_bytes()).await?;
        let bytes = found.ok_or_else(|| part.object.missing())?.bytes;
        part.check(&bytes).map(|()| bytes)
    }

    /// Picks what follows the segments from the quarantine and from `logged`, in which each commit
    /// has the key of its slot.
    pub async fn tail(
        &self,
        history: &ShardHistory,
        logged: Vec<(String, VolumeCommit)>,
    ) -> Result<Tail> {
        let (heads, quarantined) =
            try_join(self.heads(&history.segments), self.quarantined(history)).await?;
        let mut tail = Tail { compacted: heads.0, runs: BTreeMap::new() };
        for (key, (volume, commit)) in quarantined.into_iter().chain(logged) {
            let last = tail.runs.get(&volume).and_then(|run| run.last()).map(|last| &last.head);
            let head = last.or(tail.compacted.get(&volume)).copied().unwrap_or_default();
            if commit.follows(&head) {
                tail.runs.entry(volume).or_default().push(commit);
            } else if commit.lsn() > head.lsn {
                let reason =
                    format!("LSN {} of {volume} does not follow {}", commit.lsn(), head.lsn);
                return Err(Error::damaged(key, reason));
            }
        }
        Ok(tail)
    }

    /// The first volume of which `history` and its tail lack the state in `heads`, where `earlier`
    /// has led. A state that retention has dropped cannot be compared, and passes unless the caller
    /// `is_wary`.
    pub async fn first_lost(
        &self,
        (earlier, heads): (&ShardHistory, &BTreeMap<VolumeName, Head>),
        (history, tail): (&ShardHistory, &Tail),
        is_wary: bool,
    ) -> Result<Option<(VolumeName, Head)>> {
        let shared = BTreeSet::from_iter(earlier.segments.iter().map(Segment::id));
        let new = history.segments.iter().filter(|segment| !shared.contains(&segment.id()));
        let new = &ShardHistory { segments: new.cloned().collect(), ..ShardHistory::default() };
        let check = |(volume, old): (&VolumeName, &Head)| {
            let (volume, old) = (volume.clone(), *old);
            async move {
                let compacted = tail.compacted.get(&volume).copied().unwrap_or_default();
                let is_kept = if old.lsn < compacted.lsn && is_wary {
                    match self.head(history, &volume, old.lsn).await {
                        Err(Error::Expired { .. }) => false,
                        head => head?.is_same(&old),
                    }
                } else if old.lsn < compacted.lsn {
                    let found = self.reader(&volume, crate::Priority::Live).head(new, old.lsn);
                    found.await?.is_none_or(|head| head.is_same(&old))
                } else {
                    let run = tail.runs.get(&volume).into_iter().flatten();
                    run.map(|commit| commit.head).chain([compacted]).any(|head| head.is_same(&old))
                };
                Ok((!is_kept).then_some((volume, old)))
            }
        };
        Ok(few_at_once(heads.iter().map(check).collect()).await?.into_iter().flatten().next())
    }

    /// Gives a history that has the tail's commits as its last segment, and neither a quarantine
    /// nor a doubt. Equal segments with one `salt` get equal keys, in a tenure that no sequencer has.
    pub async fn seal_tail(
        &self,
        (shard, moves, salt): (Shard, u32, u64),
        history: &ShardHistory,
        tail: Tail,
    ) -> Result<(ShardHistory, Option<SealedTail>)> {
        let mut history = ShardHistory { quarantine: Vec::new(), doubt: None, ..history.clone() };
        if tail.runs.is_empty() {
            return Ok((history, None));
        }
        let mut uploads = Vec::new();
        for (volume, run) in &tail.runs {
            for bulk in run.iter().filter_map(|commit| commit.changes.bulk()) {
                uploads.extend(Part::of_upload(volume, bulk)?);
            }
        }
        let tenure = Tenure { moves, epoch: 0 };
        let unnamed = ObjectId { shard, tenure, nonce: salt, role: Role::Young };
        let (time, runs, tuning) = (history.time(), Vec::from_iter(tail.runs), self.tuning);
        let build = move || {
            let (blocks, mut draft) = build_segment(time, &runs, tuning)?;
            let nonce = xxh3_64(&blocks.finish(unnamed, &mut draft.clone()).0);
            Result::Ok(blocks.finish(ObjectId { nonce, ..unnamed }, &mut draft))
        };
        let (bytes, segment) = self.store().host().compute(build).await?;
        let part = Part::last_of(&segment);
        history.segments.push(segment);
        Ok((history, Some(SealedTail { part, bytes, uploads })))
    }
}
