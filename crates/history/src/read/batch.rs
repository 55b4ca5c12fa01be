//! Reads many pages at once, for scans and warming.
//!
//! Blocks stay packed until a background thread paints their rows onto the pages, and are dropped
//! at once. So a read holds little more than its pages, however many patches they have had.

use std::{cmp::Reverse, sync::Arc};

use fencepost_core::{Lsn, PAGE_BYTES, Page, PageNo, Result};
use fencepost_wire::segments::Segment;
use futures::future::{try_join, try_join_all};

use super::{Reader, Visit, canvas::Canvas, chains::Located, uploaded::uploads_of};
use crate::fetch::Packed;
use crate::format::{Cuts, Entry, Extent, RowBlock};

/// Segments are read together, newest first, until their packed blocks have this much for each page.
const WAVE_BYTES_PER_PAGE: usize = 2 * PAGE_BYTES;

/// What one segment has for a read.
struct Layer {
    cuts: Cuts,
    /// For each page, the position in `blocks` of the one that may have rows of it.
    places: Vec<Option<usize>>,
    blocks: Vec<Arc<Packed>>,
}

impl Reader<'_> {
    /// The pages as `segments` leave them at `at`.
    pub async fn batch(self, segments: &[Segment], at: Lsn, pages: &[PageNo]) -> Result<Vec<Page>> {
        let mut sorted = pages.to_vec();
        sorted.sort_unstable();
        sorted.dedup();
        let locate = |segment| self.locate(segment, at, &sorted);
        let mut unread = try_join_all(segments.iter().map(locate)).await?;
        let mut canvases: Vec<_> = sorted.iter().copied().map(Canvas::new).collect();
        while !unread.is_empty() && canvases.iter().any(|canvas| !canvas.is_complete) {
            let wave = next_wave(&mut unread, &canvases).into_iter();
            let layers = try_join_all(wave.map(|located| self.layer(located))).await?;
            let paint = move || {
                layers.iter().try_for_each(|layer| layer.underlay(&mut canvases, at))?;
                Result::Ok(canvases)
            };
            canvases = self.compute(paint).await?;
        }
        let images = self.finish(canvases).await?;
        Ok(pages.iter().map(|page| images[sorted.partition_point(|p| p < page)].clone()).collect())
    }

    /// Starts to fetch what one segment has for ascending pages that a scan will soon read.
    pub async fn prefetch(self, segment: &Segment, at: Lsn, pages: &[PageNo]) -> Result<()> {
        let (located, loader) = (self.locate(segment, at, pages).await?, &self.history.loader);
        let (entries, room_bytes) = (distinct(&located), pages.len() * PAGE_BYTES);
        let weight_bytes: usize = entries.iter().map(|e| e.about.weight_bytes as usize).sum();
        // Only rows say which uploads are needed, and heavy ones are not worth decoding twice.
        if segment.ledger.is_some() && weight_bytes <= room_bytes {
            let layer = self.layer(located).await?;
            let mut canvases: Vec<_> = pages.iter().copied().map(Canvas::new).collect();
            let uploads = move || layer.underlay(&mut canvases, at).map(|()| awaited(&canvases));
            loader.prefetch::<Packed>(&self.compute(uploads).await?, self.requester);
        } else if packed_bytes(&entries) <= 2 * room_bytes {
            let extents: Vec<_> = entries.iter().map(|entry| entry.extent).collect();
            loader.prefetch::<Packed>(&extents, self.requester);
        }
        Ok(())
    }

    async fn layer(self, located: Located) -> Result<Layer> {
        let entries = distinct(&located);
        let (cuts, blocks) = try_join(self.blocks(&located.cuts), self.blocks(&entries)).await?;
        let mut current = 0;
        let mut place = |entry: Entry| {
            current += usize::from(entries[current].extent != entry.extent);
            current
        };
        let places = located.rows.iter().map(|entry| entry.map(&mut place)).collect();
        Ok(Layer { cuts: Cuts::join(&cuts), places, blocks })
    }

    async fn finish(self, mut canvases: Vec<Canvas>) -> Result<Vec<Page>> {
        let mut waiting = Vec::new();
        for (position, canvas) in canvases.iter_mut().enumerate() {
            waiting.extend(canvas.waiting.drain(..).map(|row| (position, row)));
        }
        // Commit by commit, so that each block of an upload is needed once.
        waiting.sort_by_key(|(_, row)| Reverse(row.lsn));
        let paint: Visit<Vec<Canvas>> =
            |canvases, position, rows| rows.iter().for_each(|row| canvases[position].paint(row));
        let canvases = self.visit_in_passing(waiting, canvases, paint).await?;
        Ok(canvases.into_iter().map(Canvas::finish).collect())
    }
}

impl Layer {
    fn underlay(&self, canvases: &mut [Canvas], at: Lsn) -> Result<()> {
        let stairs = self.cuts.between(Lsn::EMPTY, at);
        let mut open: Option<(usize, RowBlock)> = None;
        for (canvas, place) in canvases.iter_mut().zip(&self.places).filter(|(c, _)| !c.is_complete)
        {
            if let Some(place) = *place
                && open.as_ref().is_none_or(|(opened, _)| *opened != place)
            {
                open = Some((place, self.blocks[place].open()?));
            }
            let page = canvas.page;
            let rows = place.and(open.as_ref()).map(|(_, block)| block.chain(page, at).rev());
            canvas.underlay(rows.into_iter().flatten(), stairs.last_cut(page));
        }
        Ok(())
    }
}

/// Takes the newest segments, without their blocks for pages that are decided.
fn next_wave(unread: &mut Vec<Located>, canvases: &[Canvas]) -> Vec<Located> {
    let (mut wave, mut bytes) = (Vec::new(), 0);
    while bytes < canvases.len() * WAVE_BYTES_PER_PAGE
        && let Some(mut located) = unread.pop()
    {
        let decided = located.rows.iter_mut().zip(canvases).filter(|(_, c)| c.is_complete);
        decided.for_each(|(entry, _)| *entry = None);
        bytes += packed_bytes(&distinct(&located));
        wave.push(located);
    }
    wave
}

fn distinct(located: &Located) -> Vec<Entry> {
    let mut entries: Vec<_> = located.rows.iter().flatten().copied().collect();
    entries.dedup_by_key(|entry| entry.extent);
    entries
}

fn packed_bytes(entries: &[Entry]) -> usize {
    entries.iter().map(|entry| entry.extent.len as usize).sum()
}

/// The blocks of uploads that the pages wait for.
fn awaited(canvases: &[Canvas]) -> Vec<Extent> {
    let mut extents = uploads_of(canvases.iter().flat_map(|canvas| &canvas.waiting));
    extents.sort_unstable();
    extents.dedup();
    extents
}
