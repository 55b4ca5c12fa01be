//! Follows rows to the uploads that they refer to.

use std::{collections::BTreeMap, sync::Arc};

use fencepost_core::{Bulk, Commit, Lsn, PageSet, Result, VolumeName, Write};

use super::Reader;
use crate::fetch::Packed;
use crate::format::{Extent, Layout, Row, RowBlock};
use crate::{History, Priority};

/// Blocks of uploads, loaded.
#[derive(Default)]
pub struct Uploaded(BTreeMap<Extent, Arc<RowBlock>>);

/// The blocks that `rows` refer to, in their order.
pub fn uploads_of<'r>(rows: impl IntoIterator<Item = &'r Row>) -> Vec<Extent> {
    let mut extents: Vec<_> = rows.into_iter().filter_map(Row::upload).collect();
    extents.dedup();
    extents
}

impl Uploaded {
    /// Decodes the blocks at `extents`.
    pub fn open(extents: &[Extent], blocks: &[Arc<Packed>]) -> Result<Self> {
        let open =
            |(extent, block): (&Extent, &Arc<Packed>)| Ok((*extent, Arc::new(block.open()?)));
        extents.iter().zip(blocks).map(open).collect::<Result<_>>().map(Self)
    }

    /// The rows that carry the bytes of `row`: itself, or those of its upload, which have no LSN.
    pub fn resolve<'a>(&'a self, row: &'a Row) -> Result<&'a [Row]> {
        let Some(extent) = row.upload() else { return Ok(std::slice::from_ref(row)) };
        let rows = self.0.get(&extent).map_or(&[][..], |block| block.rows_of(row.page));
        if rows.is_empty() || rows.iter().any(|row| row.upload().is_some()) {
            return Err(extent.object.damaged(format!("it lacks page {}", row.page)));
        }
        Ok(rows)
    }

    /// The writes that `row` stands for.
    pub fn writes<'a>(&'a self, row: &'a Row) -> Result<impl Iterator<Item = Write> + 'a> {
        Ok(self.resolve(row)?.iter().filter_map(Row::to_write))
    }
}

impl History {
    /// An upload's writes to `pages`, by page and offset.
    pub async fn bulk_writes(
        &self,
        volume: &VolumeName,
        bulk: &Bulk,
        pages: &PageSet,
    ) -> Result<Vec<Write>> {
        let layout = Layout::of(volume, bulk)?;
        let below_end = pages.iter().take_while(|page| *page < bulk.pages.end());
        let written = below_end.filter(|page| bulk.pages.contains(*page));
        let rows: Vec<_> = written.map(|page| layout.row(page, Lsn::EMPTY)).collect();
        let reader = self.reader(volume, Priority::CatchUp);
        let extents = uploads_of(&rows);
        // A feed reads an upload from end to end, so the start of each part says what comes next.
        if let Some(&start) = extents.iter().find(|extent| extent.offset == 0) {
            let count = self.loader.ahead_bytes() / self.tuning.long_block_bytes();
            let ahead: Vec<_> = layout.blocks_from(start).take(count).collect();
            self.loader.prefetch::<Packed>(&ahead, reader.claim);
        }
        let uploaded = reader.uploaded_in_passing(extents).await?;
        let mut writes = Vec::with_capacity(rows.len());
        for row in &rows {
            writes.extend(uploaded.writes(row)?);
        }
        Ok(writes)
    }

    /// Starts to fetch the first of what these commits uploaded, for a feed that will reach them.
    pub fn read_uploads_ahead(&self, volume: &VolumeName, commits: &[Arc<Commit>]) {
        let bulks = commits.iter().filter_map(|commit| commit.changes.bulk());
        // The read that needs an upload reports any error.
        let blocks = bulks.flat_map(|bulk| Layout::of(volume, bulk)).flat_map(Layout::into_blocks);
        let mut bytes = 0;
        let fits = |block: &Extent| {
            bytes += block.len as usize;
            bytes <= self.loader.ahead_bytes() / 2
        };
        let claim = self.reader(volume, Priority::CatchUp).claim;
        self.loader.prefetch::<Packed>(&Vec::from_iter(blocks.take_while(fits)), claim);
    }
}

impl Reader<'_> {
    pub async fn uploaded(self, mut extents: Vec<Extent>) -> Result<Uploaded> {
        extents.dedup();
        if self.claim.is_solitary && !extents.is_empty() {
            return self.uploaded_in_passing(extents).await;
        }
        let blocks = self.load(&extents).await?;
        Ok(Uploaded(extents.into_iter().zip(blocks).collect()))
    }

    /// The same, and no decoded block stays in the cache.
    async fn uploaded_in_passing(self, extents: Vec<Extent>) -> Result<Uploaded> {
        let blocks = self.load(&extents).await?;
        self.compute(move || Uploaded::open(&extents, &blocks)).await
    }
}
