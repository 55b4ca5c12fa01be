//! Reads pages: finds their chains, and applies them.

use std::{ops::Range, slice::from_ref, sync::Arc};

use fencepost_core::limits::FORMAT_PAGES_MAX;
use fencepost_core::{
    Changes, Commit, Lsn, PAGE_BYTES, Page, PageNo, Result, VolumeName, zero_page,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Reader, Visit, forks::beside};
use crate::format::{Row, Section, needed};
use crate::{History, Pin, Priority, ShardHistory};

/// The pages of a large read that are looked up together.
const BATCH_PAGES: usize = 2048;
/// Batches of one call that are read at once.
const BATCHES_MAX: usize = 4;
/// A catch-up read of this many pages, or reading ahead as far, is a scan's own business.
const SOLITARY_PAGES: usize = 256;
/// An export that has gone this far drops blocks behind it, and so leaves the cache as it was.
const LONG_SCAN_PAGES: u64 = 4096;

impl History {
    /// The given pages as of `at`, which must be compacted. A page that was never written, was
    /// cut off or lies past the end is zeros.
    pub async fn pages(
        &self,
        shard: &ShardHistory,
        volume: &VolumeName,
        at: Lsn,
        pages: &[PageNo],
        priority: Priority,
    ) -> Result<Vec<Page>> {
        if at == Lsn::EMPTY {
            return Ok(vec![zero_page(); pages.len()]);
        }
        let mut reader = self.page_reader(volume, priority, pages);
        let consecutive = pages.windows(2).all(|pair| pair[1].checked_sub(pair[0]) == Some(1));
        if let Some(&first) = pages.first().filter(|_| consecutive) {
            let read = u64::from(first)..u64::from(first) + pages.len() as u64;
            let scan = self.follow_scan(volume, Section::Pages, read, PAGE_BYTES);
            reader.discards = priority == Priority::CatchUp && scan.passed >= LONG_SCAN_PAGES;
            self.read_pages_ahead(shard, volume, at, scan.ahead.unwrap_or_default());
        }
        reader.pages(shard, at, pages).await
    }

    /// Applies `commits`, oldest first, to the `images` of `pages`. They need not be consecutive.
    pub async fn roll_forward(
        &self,
        volume: &VolumeName,
        pages: &[PageNo],
        images: &mut [Page],
        commits: &[Arc<Commit>],
        priority: Priority,
    ) -> Result<()> {
        assert_eq!(pages.len(), images.len(), "each page has one image");
        let mut sorted: Vec<(PageNo, usize)> = pages.iter().copied().zip(0..).collect();
        sorted.sort_unstable();
        let among = |range: Range<PageNo>| {
            let start = sorted.partition_point(|(page, _)| *page < range.start);
            sorted[start..].iter().copied().take_while(move |(page, _)| *page < range.end)
        };
        let mut rolled = images.to_vec();
        let mut chains = vec![Vec::new(); pages.len()];
        // The last fork, and how many of its pages no later commit has cut off.
        let (mut forked, mut uncut) = (None, 0);
        for commit in commits {
            uncut = commit.head.page_count.min(uncut);
            for (_, position) in among(commit.cut()) {
                rolled[position] = zero_page();
                chains[position].clear();
            }
            match &commit.changes {
                Changes::Inline(writes) => {
                    // Either may be long, so each leaps to the other's next page.
                    let mut rest = writes.iter();
                    while let Some(written) = rest.pages().next()
                        && let Some((page, _)) = among(written..FORMAT_PAGES_MAX).next()
                    {
                        for (_, position) in among(page..page + 1) {
                            let own = rest.clone().within(page..page + 1);
                            chains[position]
                                .extend(own.flat_map(|it| Row::of(commit.lsn(), writes, it)));
                        }
                        rest = rest.within(page + 1..FORMAT_PAGES_MAX);
                    }
                }
                Changes::Bulk(bulk) => {
                    let layout = self.layout(volume, bulk)?;
                    for &(page, position) in sorted.iter().filter(|(p, _)| bulk.pages.contains(*p))
                    {
                        chains[position].push(Row::uploaded(&layout, page, commit.lsn()));
                    }
                }
                Changes::Fork(fork) => {
                    chains.iter_mut().for_each(Vec::clear);
                    forked = Some((Pin::of(volume, commit.lsn(), fork), &**fork));
                    uncut = commit.head.page_count;
                }
            }
        }
        if let Some(fork) = forked {
            let open = open_pages(pages, &chains).filter(|(page, _)| *page < uncut).collect();
            for (position, image) in self.parents_pages(fork, open, priority).await? {
                rolled[position] = image;
            }
        }
        let mut reader = self.page_reader(volume, priority, pages);
        reader.discards = reader.requester.is_solitary;
        reader.apply(&chains, &mut rolled).await?;
        images.swap_with_slice(&mut rolled);
        Ok(())
    }

    fn page_reader<'a>(
        &'a self,
        volume: &'a VolumeName,
        priority: Priority,
        pages: &[PageNo],
    ) -> Reader<'a> {
        let mut reader = self.reader(volume, priority);
        reader.requester.is_solitary =
            priority == Priority::CatchUp && pages.len() >= SOLITARY_PAGES;
        reader
    }

    fn read_pages_ahead(
        &self,
        shard: &ShardHistory,
        volume: &VolumeName,
        at: Lsn,
        ahead: Range<u64>,
    ) {
        let within = |page: u64| page.min(FORMAT_PAGES_MAX.into()) as PageNo;
        let pages: Vec<_> = (within(ahead.start)..within(ahead.end)).collect();
        if pages.is_empty() {
            return;
        }
        for segment in &shard.segments {
            let (history, segment, volume) = (self.clone(), segment.clone(), volume.clone());
            let pages = pages.clone();
            self.store().host().detach(async move {
                let reader = history.page_reader(&volume, Priority::CatchUp, &pages);
                // The read that needs these pages reports any error.
                drop(reader.prefetch(&segment, at, &pages).await);
            });
        }
    }
}

impl Reader<'_> {
    async fn pages(self, shard: &ShardHistory, at: Lsn, pages: &[PageNo]) -> Result<Vec<Page>> {
        let read = async {
            if pages.len() > self.history.tuning.few_pages {
                let batch = |pages| self.batch(&shard.segments, at, pages);
                let batches: Vec<_> = pages.chunks(BATCH_PAGES).map(batch).collect();
                return stream::iter(batches).buffered(BATCHES_MAX).try_concat().await;
            }
            let origin = self.origin(&shard.segments, at);
            let chains = beside(from_ref(&origin), self.chains(&shard.segments, at, pages)).await?;
            let mut images = vec![zero_page(); pages.len()];
            let open = open_pages(pages, &chains).collect();
            for (position, image) in self.inherited(origin, open).await? {
                images[position] = image;
            }
            self.apply(&chains, &mut images).await.map(|()| images)
        };
        self.unless_dropped(shard, at, read).await
    }

    /// Applies each chain to its image. An image that changes gets a buffer of its own.
    async fn apply(self, chains: &[Vec<Row>], images: &mut [Page]) -> Result<()> {
        let numbered = chains.iter().enumerate().flat_map(|(position, chain)| {
            needed(chain, None).0.iter().map(move |row| (position, row.clone()))
        });
        let mut rows: Vec<_> = numbered.collect();
        if rows.iter().any(|(_, row)| row.upload().is_some()) {
            // Commit by commit, so that each block of an upload is needed once.
            rows.sort_by_key(|(_, row)| (row.lsn, row.page));
        }
        // Buffers are made where the rows are decoded. The first touch of new memory costs more
        // than decoding does, and would hold up the async threads.
        let patch: Visit<Vec<(Page, Vec<u8>)>> = |pages, position, rows| {
            let (image, buffer) = &mut pages[position];
            if buffer.is_empty() {
                *buffer = image.to_vec();
            }
            rows.iter().for_each(|row| row.apply(buffer));
        };
        let pages = images.iter().map(|image| (image.clone(), Vec::new())).collect();
        for ((_, buffer), image) in self.visit(rows, pages, patch).await?.into_iter().zip(images) {
            if !buffer.is_empty() {
                *image = buffer.into();
            }
        }
        Ok(())
    }
}

/// The pages whose chains have no whole page, each with its position.
fn open_pages(pages: &[PageNo], chains: &[Vec<Row>]) -> impl Iterator<Item = (PageNo, usize)> {
    pages
        .iter()
        .copied()
        .zip(0..)
        .filter(|&(_, at): &(_, usize)| !chains[at].iter().any(Row::is_whole))
}
