//! Finds the rows that make up pages. Each segment gives at most one block for a page.

use fencepost_core::{Lsn, PageNo, Result};
use fencepost_wire::segments::Segment;
use futures::future::try_join;
use futures::stream::{FuturesOrdered, StreamExt};

use super::Reader;
use super::uploaded::{DECODED_BLOCKS_MAX, uploads_of};
use crate::format::{Cuts, Entry, Point, Row, RowBlock, Section, needed};

/// What is known of one page from some neighbouring segments.
#[derive(Default)]
struct Chain {
    rows: Vec<Row>,
    /// Whether older segments no longer matter.
    complete: bool,
}

/// The blocks that one segment has for a read.
struct Located {
    cuts: Vec<Entry>,
    /// For each page, the block that may have rows of it.
    rows: Vec<Option<Entry>>,
}

impl Reader<'_> {
    /// For each of a few pages, the rows in `segments` that show at `at`.
    ///
    /// No segment waits for another, not even to fetch an uploaded page that a newer one may hide.
    pub async fn chains(
        self,
        segments: &[Segment],
        at: Lsn,
        pages: &[PageNo],
    ) -> Result<Vec<Vec<Row>>> {
        let mut chains: Vec<Chain> = pages.iter().map(|_| Chain::default()).collect();
        let search = |segment| async move {
            let shortcuts = self.take_shortcuts(segment, at, pages);
            let (located, ()) = try_join(self.locate(segment, at, pages), shortcuts).await?;
            let found = self.search(located, at, pages).await;
            let rows = found.iter().flatten().flat_map(|chain| &chain.rows);
            let uploads = uploads_of(rows);
            if uploads.len() <= DECODED_BLOCKS_MAX {
                self.history.loader.prefetch::<RowBlock>(&uploads, self.requester);
            }
            found
        };
        let mut searches: FuturesOrdered<_> = segments.iter().rev().map(search).collect();
        while chains.iter().any(|chain| !chain.complete)
            && let Some(found) = searches.next().await
        {
            prepend(found?, &mut chains);
        }
        Ok(chains.into_iter().map(|chain| chain.rows).collect())
    }

    async fn locate(self, segment: &Segment, at: Lsn, pages: &[PageNo]) -> Result<Located> {
        let points: Vec<_> = pages.iter().map(|&p| Point { place: p.into(), lsn: at }).collect();
        let rows = self.entries_at(segment, Section::Pages, &points);
        let (cuts, mut rows) = try_join(self.cut_entries(segment, at), rows).await?;
        for (entry, point) in rows.iter_mut().zip(&points) {
            entry
                .take_if(|entry| entry.about.last.place < point.place || entry.about.earliest > at);
        }
        Ok(Located { cuts, rows })
    }

    async fn search(self, located: Located, at: Lsn, pages: &[PageNo]) -> Result<Vec<Chain>> {
        let entries: Vec<_> = located.rows.iter().flatten().copied().collect();
        let blocks = self.blocks::<RowBlock>(&entries);
        let (cuts, blocks) = try_join(self.blocks::<Cuts>(&located.cuts), blocks).await?;
        let stairs = Cuts::join(&cuts).between(Lsn::EMPTY, at);
        let mut blocks = blocks.iter();
        let chain = |(&page, entry): (&PageNo, &Option<Entry>)| {
            let block = entry.and_then(|_| blocks.next()).into_iter();
            let rows: Vec<_> = block.flat_map(|block| block.chain(page, at)).cloned().collect();
            let (rows, complete) = needed(&rows, stairs.last_cut(page));
            Chain { rows: rows.to_vec(), complete }
        };
        Ok(pages.iter().zip(&located.rows).map(chain).collect())
    }
}

fn prepend(older: Vec<Chain>, chains: &mut [Chain]) {
    for (mut older, chain) in older.into_iter().zip(chains).filter(|(_, chain)| !chain.complete) {
        older.rows.append(&mut chain.rows);
        *chain = older;
    }
}
