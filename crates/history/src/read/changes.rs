//! Finds the next commit that changed some pages, without reading the log up to it.

use fencepost_core::{Head, Lsn, PageNo, PageSet, Result, VolumeName};
use fencepost_wire::segments::Segment;
use futures::{StreamExt, TryStreamExt, future::try_join, stream};

use super::Reader;
use crate::format::{Cuts, Entry, Point, RowBlock, Section};
use crate::{History, Priority, ShardHistory};

/// Segments that are searched side by side. The first that has a change ends the search.
const SEGMENTS_AT_ONCE: usize = 8;

impl History {
    /// The first compacted commit after the state `after` that wrote any of `pages`, or that cut
    /// the volume to fewer pages than `cuts_below`.
    ///
    /// It reads at most one block for each page and segment, however many commits there are.
    pub async fn first_change(
        &self,
        shard: &ShardHistory,
        volume: &VolumeName,
        after: Head,
        pages: &PageSet,
        cuts_below: PageNo,
    ) -> Result<Option<Lsn>> {
        let reader = self.reader(volume, Priority::CatchUp);
        let search = |segment| async move {
            let write = reader.first_write(segment, after.lsn, pages);
            let (write, cut) =
                try_join(write, reader.first_cut(segment, after.lsn, cuts_below)).await?;
            Ok(write.into_iter().chain(cut).min())
        };
        // A volume's times never go backwards, so earlier segments have none of its later commits.
        let later = shard.segments.iter().filter(|segment| segment.time >= after.time);
        let searches: Vec<_> = later.map(search).collect();
        let found = stream::iter(searches).buffered(SEGMENTS_AT_ONCE);
        let mut found = found.try_filter_map(|lsn| std::future::ready(Ok(lsn)));
        reader.unless_expired(shard, after.lsn, found.try_next()).await
    }
}

impl Reader<'_> {
    async fn first_write(
        self,
        segment: &Segment,
        after: Lsn,
        pages: &PageSet,
    ) -> Result<Option<Lsn>> {
        let targets: Vec<_> = pages.iter().map(|p| Point { place: p.into(), lsn: after }).collect();
        // A page's next row is in the block that spans its target, or else starts the next block.
        let (spanning, next_starts) = try_join(
            self.entries_at(segment, Section::Pages, &targets),
            self.starts_after(segment, Section::Pages, &targets),
        )
        .await?;
        let spanning = pages.iter().zip(&targets).zip(spanning);
        let (spanned, entries): (Vec<PageNo>, Vec<Entry>) = spanning
            .filter_map(|((page, target), e)| Some((page, e.filter(|e| e.about.last > *target)?)))
            .unzip();
        let blocks = self.blocks::<RowBlock>(&entries).await?;
        let rows = spanned.iter().zip(&blocks).flat_map(|(page, block)| block.rows_of(*page));
        let starts = next_starts.into_iter().zip(&targets);
        let starts = starts.filter_map(|(start, target)| start.filter(|s| s.place == target.place));
        let lsns = rows.map(|row| row.lsn).chain(starts.map(|start| start.lsn));
        Ok(lsns.filter(|lsn| *lsn > after).min())
    }

    async fn first_cut(self, segment: &Segment, after: Lsn, below: PageNo) -> Result<Option<Lsn>> {
        if !segment.has_cuts || below == 0 {
            return Ok(None);
        }
        let entries = self.entries_in(segment, Section::Cuts, after.next()..=Lsn(u64::MAX)).await?;
        let blocks = self.blocks::<Cuts>(&entries).await?;
        let mut cuts = blocks.iter().flat_map(|block| &block.0);
        Ok(cuts.find(|cut| cut.lsn > after && cut.page_count < below).map(|cut| cut.lsn))
    }
}
