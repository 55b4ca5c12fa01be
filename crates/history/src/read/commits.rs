//! Reads the log: commits after an LSN, and heads by LSN or time.

use std::{ops::RangeInclusive, sync::Arc};

use fencepost_core::{
    Attributes, Changes, Commit, Error, Head, Lsn, Result, Timestamp, VolumeName, Write, Writes,
};
use fencepost_wire::segments::Segment;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};

use super::Reader;
use crate::format::{Entry, LogBlock, Logged, Point, Row, RowBlock, Section};
use crate::{History, Priority, ShardHistory};

/// One call returns about this much, and always at least one commit.
const ANSWER_BYTES: usize = 2 << 20;
/// More than [`ANSWER_BYTES`] can hold, so that a huge limit does not load a huge index.
const ANSWER_COMMITS_MAX: usize = 16 << 10;
/// Catch-up looks for its cursor in this many young segments at a time, newest first.
const WAVE_SEGMENTS: usize = 3;
/// Commits whose whole pages are fetched side by side.
const PAGED_AT_ONCE: usize = 32;

impl History {
    /// The commits that follow `after`: at most `limit`, and at least one if there are any.
    pub async fn commits(
        &self,
        shard: &ShardHistory,
        volume: &VolumeName,
        after: Lsn,
        limit: usize,
        priority: Priority,
    ) -> Result<Vec<Arc<Commit>>> {
        let commits = self.reader(volume, priority).commits_after(shard, after, limit).await?;
        self.read_log_ahead(shard, volume, &commits);
        Ok(commits)
    }

    /// The same for a feed that waits long between its reads, as many take turns. Nothing is read
    /// ahead, and young blocks are kept only briefly: they would be gone again before its next turn.
    pub async fn commits_in_a_crowd(
        &self,
        shard: &ShardHistory,
        volume: &VolumeName,
        after: Lsn,
        limit: usize,
    ) -> Result<Vec<Arc<Commit>>> {
        let mut reader = self.reader(volume, Priority::CatchUp);
        reader.requester.is_in_a_crowd = true;
        reader.commits_after(shard, after, limit).await
    }

    /// The same commits' heads and attributes, or their receipts'. It reads no pages that lie outside the log.
    pub async fn attributes(
        &self,
        shard: &ShardHistory,
        volume: &VolumeName,
        after: Lsn,
        upto: Lsn,
    ) -> Result<Vec<(Head, Attributes)>> {
        // A sale waits for these, to learn whether its id is saved.
        let reader = self.reader(volume, Priority::Live);
        let read = reader.logged(shard, after.next()..=upto);
        let logged = match reader.unless_expired(shard, after, read).await {
            Err(expired @ Error::Expired { .. }) => {
                let receipts = self.receipts(shard, volume, after).await?.into_iter();
                let found = Vec::from_iter(
                    receipts.take(upto.since(after) as usize).map(|it| (it.head, it.attributes)),
                );
                return if found.is_empty() { Err(expired) } else { Ok(found) };
            }
            logged => logged?,
        };
        Ok(logged.iter().map(|(_, it)| (it.commit.head, it.commit.attributes.clone())).collect())
    }

    /// The volume as of `at`.
    pub async fn head(&self, shard: &ShardHistory, volume: &VolumeName, at: Lsn) -> Result<Head> {
        if at == Lsn::EMPTY {
            return Ok(Head::default());
        }
        let reader = self.reader(volume, Priority::Live);
        let (oldest, found) = try_join(reader.oldest(shard), reader.head(shard, at)).await?;
        match found {
            Some(head) => Ok(head),
            None if at == oldest.lsn => Ok(oldest),
            None if at < oldest.lsn => Err(Error::Expired { oldest: oldest.lsn }),
            None => {
                let head = self.heads(&shard.segments).await?.0.remove(volume).unwrap_or_default();
                Err(Error::NoSuchLsn { lsn: at, head: head.lsn })
            }
        }
    }

    /// The volume as of its last compacted commit at or before `time`, or the empty state.
    pub async fn head_at_time(
        &self,
        shard: &ShardHistory,
        volume: &VolumeName,
        time: Timestamp,
    ) -> Result<Head> {
        let reader = self.reader(volume, Priority::Live);
        let target = [Point { place: time.0, lsn: Lsn(u64::MAX) }];
        let search = |segment| reader.entries_at(segment, Section::Log, &target);
        let found = try_join_all(shard.segments.iter().map(search));
        let (oldest, found) = try_join(reader.oldest(shard), found).await?;
        let latest = found.into_iter().flatten().flatten().next_back();
        let blocks = reader.blocks::<LogBlock>(latest.as_slice()).await?;
        let heads = blocks.iter().flat_map(|block| &block.0).map(|logged| logged.commit.head);
        let earlier = std::iter::once(oldest).chain(heads).take_while(|head| head.time <= time);
        earlier.last().ok_or(Error::Expired { oldest: oldest.lsn })
    }

    fn read_log_ahead(&self, shard: &ShardHistory, volume: &VolumeName, commits: &[Arc<Commit>]) {
        let (Some(first), Some(last)) = (commits.first(), commits.last()) else { return };
        let item_bytes = commits.iter().map(|c| c.weight_bytes()).sum::<usize>() / commits.len();
        let read = first.lsn().0..last.lsn().next().0;
        let Some(ahead) = self.follow_scan(volume, Section::Log, read, item_bytes).ahead else {
            return;
        };
        let bytes_max = 2 * item_bytes * (ahead.end - ahead.start) as usize;
        let (history, shard, volume) = (self.clone(), shard.clone(), volume.clone());
        self.store().host().detach(async move {
            let reader = history.reader(&volume, Priority::CatchUp);
            let lsns = Lsn(ahead.start)..=Lsn(ahead.end - 1);
            // The read that needs these blocks reports any error.
            let entries = reader.log_entries(&shard, lsns, bytes_max).await.unwrap_or_default();
            let extents: Vec<_> = entries.iter().map(|(_, entry)| entry.extent).collect();
            history.loader.prefetch::<LogBlock>(&extents, reader.requester);
        });
    }
}

impl Reader<'_> {
    /// The head of the commit at `at`, if the log has that.
    pub async fn head(self, shard: &ShardHistory, at: Lsn) -> Result<Option<Head>> {
        let point_of = |segment| async move {
            let entries = self.entries_in(segment, Section::Log, at..=at).await?;
            let blocks = self.blocks::<LogBlock>(&entries).await?;
            let mut heads = blocks.iter().flat_map(|block| &block.0).map(|l| l.commit.head);
            Result::Ok(heads.find(|head| head.lsn == at))
        };
        Ok(try_join_all(shard.segments.iter().map(point_of)).await?.into_iter().flatten().next())
    }

    /// The first records of the log that meet `lsns`.
    pub async fn logged(
        self,
        shard: &ShardHistory,
        lsns: RangeInclusive<Lsn>,
    ) -> Result<Vec<(&Segment, Logged)>> {
        let found = self.log_entries(shard, lsns.clone(), ANSWER_BYTES).await?;
        let (segments, entries): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        let blocks = self.blocks::<LogBlock>(&entries).await?;
        let logged = segments.iter().zip(&blocks).flat_map(|(segment, block)| {
            let wanted = block.0.iter().filter(|logged| lsns.contains(&logged.commit.lsn()));
            wanted.map(move |logged| (*segment, logged))
        });
        let mut records = Vec::new();
        for (expected, (segment, logged)) in (lsns.start().0..=u64::MAX).zip(logged) {
            if logged.commit.lsn() != Lsn(expected) {
                return Err(segment.id().damaged(format!("{} has no LSN {expected}", self.volume)));
            }
            records.push((segment, logged.clone()));
        }
        Ok(records)
    }

    async fn commits_after(
        self,
        shard: &ShardHistory,
        after: Lsn,
        limit: usize,
    ) -> Result<Vec<Arc<Commit>>> {
        let last = Lsn(after.0.saturating_add(limit.clamp(1, ANSWER_COMMITS_MAX) as u64));
        self.unless_expired(shard, after, self.commits(shard, after.next()..=last)).await
    }

    async fn commits(
        self,
        shard: &ShardHistory,
        lsns: RangeInclusive<Lsn>,
    ) -> Result<Vec<Arc<Commit>>> {
        let (mut reads, mut weight_bytes) = (self.logged(shard, lsns).await?, 0);
        reads.retain(|(_, logged)| {
            let fits = weight_bytes < ANSWER_BYTES;
            weight_bytes += logged.full_weight_bytes();
            fits
        });
        // Whole pages lie outside the log, and each commit that has some may cost a round trip.
        let paged = reads.iter().filter(|(_, logged)| logged.paged.is_some());
        let paged: Vec<_> =
            paged.map(|(segment, logged)| self.with_writes(segment, logged)).collect();
        let mut paged = stream::iter(paged).buffered(PAGED_AT_ONCE);
        let mut commits = Vec::with_capacity(reads.len());
        for (_, logged) in &reads {
            match logged.paged {
                Some(_) => match paged.try_next().await {
                    // The newest segments are read last and merged away first, so a long read that
                    // started over might never end. The next one meets any real damage at once.
                    Err(Error::Damaged { .. }) if !commits.is_empty() => break,
                    commit => commits.extend(commit?),
                },
                None => commits.push(logged.commit.clone()),
            }
        }
        Ok(commits)
    }

    /// The first blocks that meet `lsns`, until they pass `bytes_max`.
    async fn log_entries(
        self,
        shard: &ShardHistory,
        lsns: RangeInclusive<Lsn>,
        bytes_max: usize,
    ) -> Result<Vec<(&Segment, Entry)>> {
        let old_count = shard.segments.partition_point(|segment| !segment.is_young());
        let (old, young) = shard.segments.split_at(old_count);
        // Most subscribers are only a little behind, and need not load the older indexes.
        let wave =
            if self.requester.priority == Priority::Live { usize::MAX } else { WAVE_SEGMENTS };
        let mut found: Vec<(_, Entry)> = Vec::new();
        for segments in young.rchunks(wave).chain([old]) {
            if found.first().is_none_or(|(_, entry)| entry.about.first.lsn > *lsns.start()) {
                found.splice(..0, self.log_entries_of(segments, &lsns).await?);
            }
        }
        let mut weight_bytes = 0;
        found.retain(|(_, entry)| {
            let fits = weight_bytes < bytes_max;
            weight_bytes += entry.about.weight_bytes as usize;
            fits
        });
        Ok(found)
    }

    async fn log_entries_of<'s>(
        self,
        segments: &'s [Segment],
        lsns: &RangeInclusive<Lsn>,
    ) -> Result<Vec<(&'s Segment, Entry)>> {
        let search = |segment| self.entries_in(segment, Section::Log, lsns.clone());
        let found = segments.iter().zip(try_join_all(segments.iter().map(search)).await?);
        Ok(found.flat_map(|(segment, all)| all.into_iter().map(move |e| (segment, e))).collect())
    }

    /// The commit as it was flushed, with any writes that the log left out.
    pub async fn with_writes(self, segment: &Segment, logged: &Logged) -> Result<Arc<Commit>> {
        let Some(paged) = &logged.paged else { return Ok(logged.commit.clone()) };
        let lsn = logged.commit.lsn();
        let points: Vec<_> = paged.pages.iter().map(|p| Point { place: p.into(), lsn }).collect();
        let entries = self.entries_at(segment, Section::Pages, &points).await?;
        let mut entries: Vec<_> = entries.into_iter().flatten().collect();
        entries.dedup_by_key(|entry| entry.extent);
        // Each page may lie in a block full of other commits' rows, so blocks come in waves.
        let (mut writes, mut rest) = (Vec::new(), &entries[..]);
        while !rest.is_empty() {
            let mut bytes = 0;
            let overflows = |entry: &Entry| {
                let is_full = bytes > 2 * self.history.tuning.decoded_bytes();
                bytes += entry.about.weight_bytes as usize;
                is_full
            };
            let (wave, later) =
                rest.split_at(rest.iter().position(overflows).unwrap_or(rest.len()));
            let blocks = self.blocks::<RowBlock>(wave).await?;
            let rows = blocks.iter().flat_map(|block| &block.rows).filter(|row| row.lsn == lsn);
            // A slice would keep its whole block alive.
            let own = |write: Write| Write { data: write.data.to_vec().into(), ..write };
            writes.extend(rows.filter_map(Row::to_write).map(own));
            rest = later;
        }
        let Some(changes) = Writes::pack(writes.iter().map(Write::borrowed))
            .map(Changes::Inline)
            .ok()
            .filter(|it| it.content() == paged.content)
        else {
            let reason = format!("the writes of {} at LSN {lsn} are wrong", self.volume);
            return Err(segment.id().damaged(reason));
        };
        Ok(Arc::new(Commit { changes, ..Commit::clone(&logged.commit) }))
    }
}
