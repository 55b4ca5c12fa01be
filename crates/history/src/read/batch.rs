//! Reads many pages at once, of one volume or of many: for scans, and to fill a node's cache.
//!
//! All volumes of a read share one pass over the shard's segments, so blocks that lie near each other
//! come in one request. They stay packed until a background thread paints their rows onto the pages,
//! and are dropped at once. So a read holds little more than its pages, however many patches they
//! have had.

use std::{cmp::Reverse, ops::Range, slice::from_ref, sync::Arc};

use fencepost_core::{Lsn, PAGE_BYTES, Page, PageNo, Result, VolumeName, Write};
use fencepost_wire::segments::Segment;
use futures::future::{try_join, try_join_all, try_join3};

use super::forks::{Search, beside};
use super::{Reader, Visit, canvas::Canvas, uploaded::uploads_of};
use crate::fetch::Packed;
use crate::format::{Cuts, Entry, Extent, Row, RowBlock};
use crate::{History, Priority, ShardHistory};

/// Segments are read together, newest first, until their packed blocks have this much for each page.
const WAVE_BYTES_PER_PAGE: usize = 2 * PAGE_BYTES;
const WAVE_BYTES_MIN: usize = 256 << 10;
/// So much of one volume in one segment is worth a request to the bucket, which spares the node
/// that reads for all.
const SOLITARY_BYTES: usize = 512 << 10;

/// Some pages of one volume.
pub struct Wanted {
    /// The volume.
    pub volume: VolumeName,
    /// The state, which must be compacted.
    pub at: Lsn,
    /// Ascending, and each only once.
    pub pages: Vec<PageNo>,
}

/// Where one segment has the rows for one volume's read.
struct Located {
    cuts: Vec<Entry>,
    /// Each block, with the positions of the pages that it may have rows of.
    rows: Vec<(Entry, Range<usize>)>,
}

/// Those blocks.
struct Layer {
    cuts: Cuts,
    rows: Vec<(Arc<Packed>, Range<usize>)>,
}

/// One volume's read, as far as it has come.
struct Draft {
    at: Lsn,
    /// Oldest first.
    unread: Vec<Located>,
    canvases: Vec<Canvas>,
}

impl History {
    /// The pages of many volumes of one shard, for a caller that keeps them and does its own reading
    /// ahead. Their blocks do not stay in the cache.
    pub async fn load(
        &self,
        shard: &ShardHistory,
        wanted: &[Wanted],
        priority: Priority,
    ) -> Result<Vec<Vec<Page>>> {
        let reader = |volume| Reader { discards: true, ..self.reader(volume, priority) };
        let Some(first) = wanted.first() else { return Ok(Vec::new()) };
        let drafts = wanted.iter().map(|Wanted { volume, at, pages }| {
            let reader = reader(volume);
            reader.unless_dropped(shard, *at, reader.draft(&shard.segments, *at, pages))
        });
        let origins = Vec::from_iter(
            wanted.iter().map(|it| reader(&it.volume).origin(&shard.segments, it.at)),
        );
        let drafts = try_join_all(drafts);
        let drafts =
            beside(&origins, async { reader(&first.volume).paint(drafts.await?).await }).await?;
        let finished = wanted.iter().zip(drafts).zip(origins);
        try_join_all(
            finished
                .map(|((it, draft), origin)| reader(&it.volume).solitary().finish(draft, origin)),
        )
        .await
    }
}

impl Reader<'_> {
    /// The pages as `segments` leave them at `at`.
    pub async fn batch(self, segments: &[Segment], at: Lsn, pages: &[PageNo]) -> Result<Vec<Page>> {
        let mut sorted = pages.to_vec();
        sorted.sort_unstable();
        sorted.dedup();
        let painted = async { self.paint(vec![self.draft(segments, at, &sorted).await?]).await };
        let origin = self.origin(segments, at);
        let draft = beside(from_ref(&origin), painted).await?.remove(0);
        let images = self.finish(draft, origin).await?;
        Ok(pages.iter().map(|page| images[sorted.partition_point(|p| p < page)].clone()).collect())
    }

    /// Starts to fetch what one segment has for ascending pages that a scan will soon read.
    pub async fn prefetch(self, segment: &Segment, at: Lsn, pages: &[PageNo]) -> Result<()> {
        let (located, loader) = (self.locate_many(segment, at, pages).await?, &self.history.loader);
        let room_bytes = pages.len() * PAGE_BYTES;
        let weights = located.rows.iter().map(|(entry, _)| entry.about.weight_bytes as usize);
        // Only rows say which uploads are needed, and heavy ones are not worth decoding twice.
        if segment.ledger.is_some() && weights.sum::<usize>() <= room_bytes {
            let draft = self.paint(vec![Draft::new(at, vec![located], pages)]).await?.remove(0);
            let waiting = draft.canvases.iter().flat_map(|canvas| &canvas.waiting);
            loader.prefetch::<Packed>(&uploads_of(waiting), self.requester);
        } else if located.packed_bytes() <= 2 * room_bytes {
            loader.prefetch::<Packed>(&Vec::from_iter(located.extents()), self.requester);
        }
        Ok(())
    }

    /// Whether a read is quicker done on its own task than by waiting for a background thread.
    fn is_light(self, draft: &Draft) -> bool {
        let has_few_pages = draft.canvases.len() <= self.history.tuning.few_pages;
        has_few_pages && self.requester.priority == Priority::Live
    }

    fn solitary(mut self) -> Self {
        self.requester.is_solitary = true;
        self
    }

    async fn draft(self, segments: &[Segment], at: Lsn, pages: &[PageNo]) -> Result<Draft> {
        let unread = segments.iter().map(|segment| self.locate_many(segment, at, pages));
        Ok(Draft::new(at, try_join_all(unread).await?, pages))
    }

    async fn locate_many(self, segment: &Segment, at: Lsn, pages: &[PageNo]) -> Result<Located> {
        let rows = self.row_entries(segment, at, pages);
        let (cuts, rows) = try_join(self.cut_entries(segment, at), rows).await?;
        Ok(Located { cuts, rows })
    }

    /// Paints all that the segments have onto the drafts, which may be of other volumes too.
    async fn paint(self, mut drafts: Vec<Draft>) -> Result<Vec<Draft>> {
        loop {
            let waves = Vec::from_iter(drafts.iter_mut().map(Draft::next_wave));
            if waves.iter().all(Vec::is_empty) {
                return Ok(drafts);
            }
            let paint = async |(mut draft, layers): (Draft, Vec<Layer>)| {
                let is_light = self.is_light(&draft);
                let work = move || {
                    layers.into_iter().try_for_each(|layer| draft.underlay(&layer)).map(|()| draft)
                };
                if is_light { work() } else { self.compute(work).await }
            };
            let layers = self.layers(waves).await?;
            drafts = try_join_all(drafts.into_iter().zip(layers).map(paint)).await?;
        }
    }

    async fn layers(self, waves: Vec<Vec<Located>>) -> Result<Vec<Vec<Layer>>> {
        let is_large = |located: &Located| located.packed_bytes() >= SOLITARY_BYTES;
        let [mut cuts, mut small, mut large] = [const { Vec::new() }; 3];
        for located in waves.iter().flatten() {
            cuts.extend(located.cuts.iter().map(|entry| entry.extent));
            if is_large(located) { &mut large } else { &mut small }.extend(located.extents());
        }
        let (cuts, small, large) =
            try_join3(self.load(&cuts), self.load(&small), self.solitary().load(&large)).await?;
        let (mut cuts, mut blocks) = (cuts.into_iter(), [small, large].map(Vec::into_iter));
        let mut layer = |located: Located| {
            let blocks = &mut blocks[usize::from(is_large(&located))];
            let rows = located.rows.into_iter().zip(blocks).map(|((_, at), block)| (block, at));
            let cuts = Vec::from_iter(cuts.by_ref().take(located.cuts.len()));
            Layer { cuts: Cuts::join(&cuts), rows: rows.collect() }
        };
        Ok(waves.into_iter().map(|wave| wave.into_iter().map(&mut layer).collect()).collect())
    }

    async fn finish(
        self,
        Draft { mut canvases, .. }: Draft,
        origin: Search<'_>,
    ) -> Result<Vec<Page>> {
        let mut waiting = Vec::new();
        for (position, canvas) in canvases.iter_mut().enumerate() {
            waiting.extend(canvas.waiting.drain(..).map(|row| (position, row)));
        }
        // Commit by commit, so that each block of an upload is needed once.
        waiting.sort_by_key(|(_, row)| Reverse(row.lsn));
        let paint: Visit<Vec<Canvas>> =
            |canvases, position, rows| rows.iter().for_each(|row| canvases[position].paint(row));
        let open = canvases.iter().zip(0..).filter(|(canvas, _)| !canvas.has_image);
        let inherited = self.inherited(origin, open.map(|(it, n)| (it.page, n)).collect());
        let (mut canvases, inherited) =
            try_join(self.visit_in_passing(waiting, canvases, paint), inherited).await?;
        for (position, image) in inherited {
            let canvas = &mut canvases[position];
            canvas.paint(&Row::new(Lsn::EMPTY, Write::whole(canvas.page, image)));
        }
        Ok(canvases.into_iter().map(Canvas::finish).collect())
    }
}

impl Located {
    fn extents(&self) -> impl Iterator<Item = Extent> {
        self.rows.iter().map(|(entry, _)| entry.extent)
    }

    fn packed_bytes(&self) -> usize {
        self.extents().map(|extent| extent.len as usize).sum()
    }
}

impl Draft {
    fn new(at: Lsn, mut unread: Vec<Located>, pages: &[PageNo]) -> Self {
        unread.retain(|located| !(located.cuts.is_empty() && located.rows.is_empty()));
        Self { at, unread, canvases: pages.iter().copied().map(Canvas::new).collect() }
    }

    /// Takes the newest segments, without their blocks for pages that are decided.
    fn next_wave(&mut self) -> Vec<Located> {
        let is_open = |canvases: &[Canvas]| canvases.iter().any(|canvas| !canvas.is_complete);
        let (mut wave, mut bytes) = (Vec::new(), 0);
        while bytes < WAVE_BYTES_MIN.max(self.canvases.len() * WAVE_BYTES_PER_PAGE)
            && is_open(&self.canvases)
            && let Some(mut located) = self.unread.pop()
        {
            located.rows.retain(|(_, positions)| is_open(&self.canvases[positions.clone()]));
            bytes += located.packed_bytes();
            wave.push(located);
        }
        wave
    }

    fn underlay(&mut self, layer: &Layer) -> Result<()> {
        let stairs = layer.cuts.between(Lsn::EMPTY, self.at);
        for (block, positions) in &layer.rows {
            let canvases = &mut self.canvases[positions.clone()];
            if canvases.iter().any(|canvas| !canvas.is_complete) {
                let block: RowBlock = block.open()?;
                for canvas in canvases.iter_mut().filter(|canvas| !canvas.is_complete) {
                    let page = canvas.page;
                    canvas.underlay(block.chain(page, self.at).rev(), stairs.last_cut(page));
                }
            }
        }
        // A cut also decides the pages that the segment has no rows of.
        for canvas in &mut self.canvases {
            canvas.is_complete |= stairs.last_cut(canvas.page).is_some();
        }
        Ok(())
    }
}
