//! Follows rows to the uploads that they refer to.

use std::sync::Arc;

use fencepost_core::{
    Bulk, Commit, Lsn, PageNo, PageSet, Result, Shard, Tenure, VolumeName, Write,
};
use itertools::Itertools;

use super::Reader;
use crate::fetch::Packed;
use crate::format::{Extent, Layout, Row, RowBlock};
use crate::{History, Priority};

/// A read that needs more blocks of uploads than this keeps them compressed, and decodes one at a
/// time. A block of tiny writes takes up to 400 KiB once decoded.
pub const DECODED_BLOCKS_MAX: usize = 32;

/// Takes the writes of one row, with the number that the caller gave that row.
pub type Visit<S> = fn(&mut S, usize, &[Row]);

/// The blocks that `rows` refer to, in their order.
pub fn uploads_of<'r>(rows: impl IntoIterator<Item = &'r Row>) -> Vec<Extent> {
    rows.into_iter().filter_map(Row::upload).dedup().collect()
}

/// An upload's pages, in stretches of `blocks` blocks. A block's writes take at most 300 KiB,
/// while a number of pages says little of their size.
pub fn upload_stretches(
    volume: &VolumeName,
    bulk: &Bulk,
    blocks: usize,
) -> impl Iterator<Item = Vec<PageNo>> + use<> {
    // The read of a stretch reports a layout that is wrong.
    let layout = Layout::of(volume, bulk).ok();
    let mut pages = Vec::from(bulk.pages.runs()).into_iter().flatten().peekable();
    std::iter::from_fn(move || {
        let block_of = |page: &PageNo| layout.as_ref().map(|layout| layout.block_of(*page).0);
        let mut stretch = Vec::new();
        for _ in 0..blocks {
            let block = pages.peek().map(block_of);
            stretch.extend(pages.peeking_take_while(|page| Some(block_of(page)) == block));
        }
        (!stretch.is_empty()).then_some(stretch)
    })
}

/// A node keeps the layouts of this many large uploads, each of up to 5 MiB. A feed reads an upload a
/// stretch at a time, so to decode its layout for each would take time by the square of its size.
pub const LAYOUTS: usize = 8;
/// A shorter layout is as quickly decoded again.
const KEPT_LAYOUT_BYTES_MIN: usize = 4 << 10;
/// By the upload's shard, tenure and nonce.
pub type Layouts = crate::fetch::Memo<(Shard, Tenure, u64), Arc<Layout>>;

impl History {
    pub(super) fn layout(&self, volume: &VolumeName, bulk: &Bulk) -> Result<Arc<Layout>> {
        let decode = || Layout::of(volume, bulk).map(Arc::new);
        if bulk.layout.len() < KEPT_LAYOUT_BYTES_MIN {
            return decode();
        }
        self.layouts.get_or_insert_with(&(volume.shard(), bulk.tenure, bulk.nonce), decode)
    }

    /// An upload's writes to `pages`, by page and offset. See [`upload_stretches`] for their size.
    pub async fn bulk_writes(
        &self,
        volume: &VolumeName,
        bulk: &Bulk,
        pages: &PageSet,
    ) -> Result<Vec<Write>> {
        let layout = self.layout(volume, bulk)?;
        let below_end = pages.iter().take_while(|page| *page < bulk.pages.end());
        let written = below_end.filter(|page| bulk.pages.contains(*page));
        let rows: Vec<_> = written.map(|page| Row::uploaded(&layout, page, Lsn::EMPTY)).collect();
        let reader = self.reader(volume, Priority::CatchUp);
        let extents = uploads_of(&rows);
        // A feed reads an upload from end to end, so the start of each part says what comes next.
        if let Some(&start) = extents.iter().find(|extent| extent.offset == 0) {
            let count = self.loader.ahead_bytes() / self.tuning.long_block_bytes();
            let ahead: Vec<_> = layout.blocks_from(start).take(count).collect();
            self.loader.prefetch::<Packed>(&ahead, reader.requester);
        }
        let add: Visit<Vec<Write>> =
            |writes, _, rows| writes.extend(rows.iter().filter_map(Row::to_write));
        reader.visit_in_passing(rows.into_iter().enumerate().collect(), Vec::new(), add).await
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
        let requester = self.reader(volume, Priority::CatchUp).requester;
        self.loader.prefetch::<Packed>(&Vec::from_iter(blocks.take_while(fits)), requester);
    }
}

impl Reader<'_> {
    /// Calls `visit` for each of the numbered rows in turn, with the row itself or with the
    /// uploaded writes that it refers to. Rows of one block should come together.
    pub async fn visit<S: Send + 'static>(
        self,
        rows: Vec<(usize, Row)>,
        mut state: S,
        visit: Visit<S>,
    ) -> Result<S> {
        let extents = uploads_of(rows.iter().map(|(_, row)| row));
        if extents.len() > if self.requester.is_solitary { 0 } else { DECODED_BLOCKS_MAX } {
            return self.visit_in_passing(rows, state, visit).await;
        }
        let blocks = self.load::<RowBlock>(&extents).await?;
        visit_rows(&rows, blocks.into_iter().map(Ok), &mut state, visit).map(|()| state)
    }

    /// The same, and no decoded block stays in the cache. However many blocks there are, it holds
    /// one of them decoded and a few MiB of them compressed.
    pub async fn visit_in_passing<S: Send + 'static>(
        self,
        rows: Vec<(usize, Row)>,
        mut state: S,
        visit: Visit<S>,
    ) -> Result<S> {
        let mut rows = rows.into_iter().peekable();
        while rows.peek().is_some() {
            let (mut wave, mut extents, mut bytes) = (Vec::new(), Vec::new(), 0);
            let bytes_max = 2 * self.history.tuning.decoded_bytes();
            while let Some(numbered) = rows.next_if(|_| bytes <= bytes_max) {
                if let Some(extent) = numbered.1.upload().filter(|at| extents.last() != Some(at)) {
                    bytes += extent.len as usize;
                    extents.push(extent);
                }
                wave.push(numbered);
            }
            let blocks = self.load::<Packed>(&extents).await?;
            let decoded = blocks.into_iter().map(|block| block.open().map(Arc::new));
            let work = move || visit_rows(&wave, decoded, &mut state, visit).map(|()| state);
            state = self.compute(work).await?;
        }
        Ok(state)
    }
}

/// `blocks` are the [`uploads_of`] the rows.
fn visit_rows<S>(
    rows: &[(usize, Row)],
    mut blocks: impl Iterator<Item = Result<Arc<RowBlock>>>,
    state: &mut S,
    visit: Visit<S>,
) -> Result<()> {
    let mut open: Option<(Extent, Arc<RowBlock>)> = None;
    for (number, row) in rows {
        let Some(extent) = row.upload() else {
            visit(state, *number, std::slice::from_ref(row));
            continue;
        };
        let (_, block) = match &open {
            Some(open) if open.0 == extent => open,
            _ => open.insert((extent, blocks.next().expect("each upload has its block")?)),
        };
        visit(state, *number, block.uploaded(extent, row.page)?);
    }
    Ok(())
}
