//! Turns a sequencer's recent commits into a segment of level 0.

use std::sync::Arc;

use bytes::Bytes;
use fencepost_bucket::Pace;
use fencepost_core::{
    Changes, Commit, Result, Shard, Tenure, Timestamp, VolumeCommits, VolumeName,
};
use fencepost_wire::segments::{Change, Segment};
use itertools::Itertools;
use tokio::time::Instant;

use super::part::{Draft, PartWriter};
use crate::format::{Cut, Cuts, Layout, LogBlock, Logged, ObjectId, Role, Row, Section};
use crate::{Edit, History, ShardHistory, Tuning};

/// So few commits are packed at once. A move waits for them, and merges may hold every thread.
const INLINE_BYTES_MAX: usize = 16 << 10;

impl History {
    /// Writes `commits` with no read, and one put for each part. Volumes must be sorted by name, and
    /// the commits of each must follow on from `history`.
    pub async fn flush(
        &self,
        shard: Shard,
        tenure: Tenure,
        history: &ShardHistory,
        commits: Vec<VolumeCommits>,
    ) -> Result<Edit> {
        self.flush_paced(shard, tenure, history, commits, Pace::default()).await
    }

    /// [`History::flush`], whose bytes leave at a `pace`.
    pub async fn flush_paced(
        &self,
        shard: Shard,
        tenure: Tenure,
        history: &ShardHistory,
        mut commits: Vec<VolumeCommits>,
        pace: Pace,
    ) -> Result<Edit> {
        commits.retain(|(_, commits)| !commits.is_empty());
        if commits.is_empty() {
            return Ok(Edit { change: Change::Nothing, garbage: Vec::new() });
        }
        let time = history.time();
        let weights = commits.iter().flat_map(|(_, run)| run).map(|commit| commit.weight_bytes());
        let is_small = weights.sum::<usize>() <= INLINE_BYTES_MAX;
        let tuning = self.tuning;
        let (blocks, mut draft) =
            self.pack(is_small, move || build_segment(time, &commits, tuning)).await?;
        let parts = blocks.split(tuning.part_bytes);
        let (pace, mut stored) = (pace / parts.len() as u32, Vec::new());
        for part in parts.into_iter().map(Arc::new) {
            let seal = async |mut draft: Draft| {
                let (part, object) = (part.clone(), self.new_object(shard, tenure, Role::Young));
                self.pack(is_small, move || (part.finish(object, &mut draft), draft)).await
            };
            let first = Instant::now();
            loop {
                let ((bytes, segment), longer) = seal(draft.clone()).await;
                match self.put_unless_hung(segment.id(), bytes, pace, first).await {
                    None => continue,
                    Some(Ok(())) => stored.push(segment),
                    Some(Err(error)) => {
                        self.delete_later(stored.iter().map(Segment::id).collect());
                        return Err(error);
                    }
                }
                draft = longer;
                break;
            }
        }
        let segment = stored.pop().expect("a flush has a part");
        Ok(Edit { change: Change::Append(segment), garbage: Vec::new() })
    }

    async fn pack<T: Send + 'static>(
        &self,
        is_small: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        // A lane starts no commits while its flushes are behind.
        if is_small { work() } else { self.store().host().compute_urgently(work).await }
    }

    /// `None` if the part should get a new key, which may be on another machine of the store. Until
    /// it is stored, the log cannot be collected and the shard cannot move.
    async fn put_unless_hung(
        &self,
        object: ObjectId,
        bytes: Bytes,
        pace: Pace,
        first: Instant,
    ) -> Option<Result<()>> {
        let (hangs, history) = (self.store().key_hangs(bytes.len(), pace, first), self.clone());
        let mut put = Box::pin(async move { history.put(object, bytes, pace).await });
        tokio::select! {
            biased;
            stored = &mut put => return Some(stored),
            () = hangs => {}
        }
        // A delete that went first could leave the object behind.
        let history = self.clone();
        self.store().host().detach(async move {
            if put.await.is_ok() {
                history.delete_later(vec![object]);
            }
        });
        None
    }
}

/// The blocks of a segment. `time` is that of the history's latest commit.
pub(crate) fn build_segment(
    time: Timestamp,
    all: &[VolumeCommits],
    tuning: Tuning,
) -> Result<(PartWriter, Draft)> {
    assert!(all.is_sorted_by(|a, b| a.0 < b.0), "a flush's volumes are sorted");
    let (mut writer, mut draft) = (PartWriter::new(tuning), Draft { time, ..Draft::default() });
    let mut rows_in_log = Vec::with_capacity(all.len());
    for (volume, commits) in all {
        assert!(commits.is_sorted_by(|a, b| a.lsn().next() == b.lsn()), "a flush skips an LSN");
        let logged: Vec<_> =
            commits.iter().map(|c| Logged::new(c, tuning.long_block_bytes())).collect();
        let about = LogBlock::about_rows(&logged).filter(|_| is_stored_once(&logged, tuning));
        match about {
            Some(_) => writer.block(Section::Log, volume, LogBlock::seal(volume, &logged)),
            None => writer.log(volume, &logged)?,
        }
        rows_in_log.push(about);
        let head = commits[commits.len() - 1].head;
        draft.heads.0.insert(volume.clone(), head);
        draft.time = draft.time.max(head.time);
    }
    let cuts_of =
        |commits: &[Arc<Commit>]| Cuts(commits.iter().filter_map(|c| Cut::of(c)).collect());
    for (volume, commits) in all {
        writer.cuts(volume, &cuts_of(commits).0);
    }
    for ((volume, commits), about) in all.iter().zip(rows_in_log) {
        if let Some(about) = about {
            writer.rows_in_log(volume, about);
            continue;
        }
        let cuts = cuts_of(commits);
        let mut blocks = writer.rows(volume, Vec::new(), &cuts);
        rows(volume, commits)?.for_each(|row| blocks.push(row));
        blocks.finish();
    }
    Ok((writer, draft))
}

/// Whether a volume's commits are so few that one block of the log can stand for their rows too.
fn is_stored_once(commits: &[Logged], tuning: Tuning) -> bool {
    commits.iter().all(|it| it.paged.is_none() && it.commit.changes.uncarried().is_none())
        && commits.iter().map(Logged::weight_bytes).sum::<usize>() <= tuning.once_bytes()
}

/// The commits' rows, by page and LSN. Those of uploads are made as they are taken, because a small
/// commit can stand for half a million of them.
fn rows(volume: &VolumeName, commits: &[Arc<Commit>]) -> Result<impl Iterator<Item = Row>> {
    let (mut inline, mut uploads) = (Vec::new(), Vec::new());
    for commit in commits {
        let lsn = commit.lsn();
        match &commit.changes {
            Changes::Inline(writes) => {
                writes.iter().for_each(|patch| inline.extend(Row::of(lsn, writes, patch)));
            }
            Changes::Bulk(bulk) => {
                let layout = Layout::of(volume, bulk)?;
                uploads.push(bulk.pages.iter().map(move |page| Row::uploaded(&layout, page, lsn)));
            }
            Changes::Fork(_) => {}
        }
    }
    inline.sort_by_key(|row| row.page);
    let precedes = |a: &Row, b: &Row| a.point() < b.point();
    Ok(inline.into_iter().merge_by(uploads.into_iter().kmerge_by(precedes), precedes))
}
