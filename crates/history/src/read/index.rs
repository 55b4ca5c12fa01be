//! Finds blocks through a segment's index: at most a root, then a leaf.

use std::{cmp::Ordering, ops::Range, ops::RangeInclusive, sync::Arc};

use fencepost_core::{Head, Lsn, PageNo, Result, VolumeName};
use fencepost_wire::segments::{Index, Segment};

use super::Reader;
use crate::fetch::{Form, Requester};
use crate::format::frame::{Block, Owner};
use crate::format::{
    Entry, Extent, Heads, Key, Leaf, Ledger, ObjectId, Point, Root, RowBlock, Section,
};
use crate::{History, ShardHistory};

impl History {
    /// Every volume ever made, at its last compacted commit, by name. It takes one round trip.
    pub async fn catalog(&self, shard: &ShardHistory) -> Result<Vec<(VolumeName, Head)>> {
        Ok(self.heads(&shard.segments).await?.0.into_iter().collect())
    }

    /// The heads after `segments`, which start at the history's start.
    pub(crate) async fn heads(&self, segments: &[Segment]) -> Result<Heads> {
        let complete = segments.iter().rposition(|segment| segment.level > 0).unwrap_or(0);
        let extents = segments[complete..].iter().map(|segment| segment.heads).collect();
        let frames = self.loader.source.frames_once(extents).await?;
        let mut heads = Heads::default();
        for Segment { heads: at, .. } in &segments[complete..] {
            heads.0.extend(crate::format::frame::open::<Heads>(*at, &frames[at])?.0);
        }
        Ok(heads)
    }

    pub(crate) async fn root(&self, segment: &Segment, requester: Requester) -> Result<Arc<Root>> {
        match segment.index {
            Index::Leaf(leaf) => Ok(Arc::new(Root { leaves: vec![leaf], bounds: Vec::new() })),
            Index::Root(root) => self.loader.one(root, requester).await,
        }
    }

    pub(crate) async fn ledger(&self, segment: &Segment) -> Result<Arc<Ledger>> {
        match segment.ledger {
            Some(ledger) => self.loader.one(ledger, Requester::LIVE).await,
            None => Ok(Arc::default()),
        }
    }

    /// The segment's own objects, without uploads.
    pub(crate) async fn parts(&self, segment: &Segment) -> Result<Vec<ObjectId>> {
        let root = self.root(segment, Requester::LIVE).await?;
        let mut parts: Vec<_> = root.leaves.iter().map(|leaf| leaf.object).collect();
        parts.push(segment.id());
        parts.dedup();
        Ok(parts)
    }
}

impl Reader<'_> {
    /// For each target, the last block that starts at or before it.
    pub async fn entries_at(
        self,
        segment: &Segment,
        section: Section,
        targets: &[Point],
    ) -> Result<Vec<Option<Entry>>> {
        let at_or_before =
            |run: &[Entry], _: Option<&Key>, passed: usize| run[..passed].last().copied();
        self.look_up(segment, section, targets, at_or_before).await
    }

    /// For each target, where the volume's first block that starts after it starts.
    pub async fn starts_after(
        self,
        segment: &Segment,
        section: Section,
        targets: &[Point],
    ) -> Result<Vec<Option<Point>>> {
        let is_ours = |key: &&Key| (key.section, &key.volume) == (section, self.volume);
        let start = |run: &[Entry], next_part: Option<&Key>, passed: usize| {
            let in_this_part = run.get(passed).map(|entry| entry.about.first);
            in_this_part.or(next_part.filter(is_ours).map(|key| key.point))
        };
        self.look_up(segment, section, targets, start).await
    }

    /// Finds each target's part. `pick` gets the volume's blocks in that part, the first key of the
    /// next part, and how many of those blocks start at or before the target.
    async fn look_up<T>(
        self,
        segment: &Segment,
        section: Section,
        targets: &[Point],
        pick: impl Fn(&[Entry], Option<&Key>, usize) -> T,
    ) -> Result<Vec<T>> {
        let root = self.history.root(segment, self.requester).await?;
        let part_of = |target: &Point| self.part(&root, section, |point| point <= *target);
        let mut extents: Vec<_> = targets.iter().map(|to| root.leaves[part_of(to)]).collect();
        extents.dedup();
        let leaves = self.leaves(segment, &extents).await?;
        let runs = leaves.iter().map(|leaf| leaf.run(section, self.volume));
        let runs = runs.collect::<Result<Vec<_>>>()?;
        let mut current = 0;
        let found = |target: &Point| {
            let part = part_of(target);
            current += usize::from(extents[current] != root.leaves[part]);
            let run = &runs[current];
            let passed = run.partition_point(|entry| entry.about.first <= *target);
            pick(run, root.bounds.get(part), passed)
        };
        Ok(targets.iter().map(found).collect())
    }

    /// The blocks that may have rows of ascending `pages` at `at`, each with the positions of its
    /// pages. The work grows with the blocks, and not with the pages.
    pub async fn row_entries(
        self,
        segment: &Segment,
        at: Lsn,
        pages: &[PageNo],
    ) -> Result<Vec<(Entry, Range<usize>)>> {
        let root = self.history.root(segment, self.requester).await?;
        let target = |page: PageNo| Point { place: page.into(), lsn: at };
        let part_of = |page| self.part(&root, Section::Pages, |point| point <= target(page));
        let parts = Vec::from_iter(groups(pages, 0..pages.len(), part_of));
        let extents = Vec::from_iter(parts.iter().map(|(part, _)| root.leaves[*part]));
        let mut found = Vec::new();
        for ((_, positions), leaf) in parts.into_iter().zip(self.leaves(segment, &extents).await?) {
            let run = leaf.run(Section::Pages, self.volume)?;
            let passed = |page| run.partition_point(|entry| entry.about.first <= target(page));
            found.extend(groups(pages, positions, passed).filter_map(|(passed, positions)| {
                let (entry, start) = (*run[..passed].last()?, positions.start);
                let is_inside = |page: &PageNo| u64::from(*page) <= entry.about.last.place;
                let count = pages[positions].partition_point(is_inside);
                (count > 0 && entry.about.earliest <= at).then_some((entry, start..start + count))
            }));
        }
        Ok(found)
    }

    /// Starts to fetch the uploaded images that the leaves expect a few pages to have at `at`.
    pub async fn take_shortcuts(self, segment: &Segment, at: Lsn, pages: &[PageNo]) -> Result<()> {
        if segment.ledger.is_none() {
            return Ok(());
        }
        let root = self.history.root(segment, self.requester).await?;
        let leaf_of = |&page: &PageNo| {
            let target = Point { place: page.into(), lsn: at };
            root.leaves[self.part(&root, Section::Pages, |point| point <= target)]
        };
        let leaves = self.leaves(segment, &Vec::from_iter(pages.iter().map(leaf_of))).await?;
        let block = |(leaf, &page): (&Arc<Leaf>, _)| leaf.shortcuts.find(self.volume, page, at);
        let blocks: Vec<_> = leaves.iter().zip(pages).filter_map(block).collect();
        self.history.loader.prefetch::<RowBlock>(&blocks, self.requester);
        Ok(())
    }

    /// The blocks of the log or of the cuts that meet `lsns`.
    pub async fn entries_in(
        self,
        segment: &Segment,
        section: Section,
        lsns: RangeInclusive<Lsn>,
    ) -> Result<Vec<Entry>> {
        let root = self.history.root(segment, self.requester).await?;
        let (start, end) = lsns.into_inner();
        let part = |lsn| self.part(&root, section, |point| point.lsn <= lsn);
        let extents = root.leaves.get(part(start)..=part(end)).unwrap_or_default();
        let leaves = self.leaves(segment, extents).await?;
        let mut meeting = Vec::new();
        for leaf in leaves {
            let run = leaf.run(section, self.volume)?;
            let run = &run[run.partition_point(|entry| entry.about.last.lsn < start)..];
            meeting.extend(run.iter().take_while(|entry| entry.about.first.lsn <= end));
        }
        Ok(meeting)
    }

    /// The blocks of the volume's cuts up to `at`.
    pub async fn cut_entries(self, segment: &Segment, at: Lsn) -> Result<Vec<Entry>> {
        if !segment.has_cuts {
            return Ok(Vec::new());
        }
        self.entries_in(segment, Section::Cuts, Lsn::EMPTY..=at).await
    }

    pub async fn blocks<B: Form + Block>(self, entries: &[Entry]) -> Result<Vec<Arc<B>>> {
        let extents: Vec<_> = entries.iter().map(|entry| entry.extent).collect();
        let blocks = self.load::<B>(&extents).await?;
        for (block, at) in blocks.iter().zip(extents) {
            Owner::check(&**block, self.volume, at)?;
        }
        Ok(blocks)
    }

    async fn leaves(mut self, segment: &Segment, extents: &[Extent]) -> Result<Vec<Arc<Leaf>>> {
        self.requester = self.requester.for_leaves_of(segment);
        self.load(extents).await
    }

    /// The last part that starts before this volume's blocks, or at a point that is `reached`.
    fn part(self, root: &Root, section: Section, reached: impl Fn(Point) -> bool) -> usize {
        let run = (section, self.volume);
        root.bounds.partition_point(|key: &Key| match (key.section, &key.volume).cmp(&run) {
            Ordering::Equal => reached(key.point),
            order => order == Ordering::Less,
        })
    }
}

/// Splits some positions of `pages` into those with one key. Keys must ascend with the pages.
fn groups(
    pages: &[PageNo],
    mut rest: Range<usize>,
    key_of: impl Fn(PageNo) -> usize,
) -> impl Iterator<Item = (usize, Range<usize>)> {
    std::iter::from_fn(move || {
        let (start, key) = (rest.start, key_of(*pages[rest.clone()].first()?));
        rest.start += pages[rest.clone()].partition_point(|page| key_of(*page) <= key).max(1);
        Some((key, start..rest.start))
    })
}
