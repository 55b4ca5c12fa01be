//! Turns a sequencer's recent commits into a segment of level 0.

use std::sync::Arc;

use bytes::Bytes;
use fencepost_bucket::Pace;
use fencepost_core::{
    Changes, Commit, Result, Shard, Tenure, Timestamp, VolumeCommits, VolumeName,
};
use fencepost_wire::segments::{Change, Segment};
use itertools::Itertools;
use tokio::time::timeout;

use super::part::{Draft, PartWriter};
use crate::format::{Cut, Cuts, Layout, Logged, ObjectId, Role, Row};
use crate::{Edit, History, ShardHistory, Tuning};

/// A flush tries at most this many keys.
const KEYS_MAX: u32 = 4;
/// So few commits are packed at once. A move waits for them, and merges may hold every thread.
const INLINE_BYTES_MAX: usize = 16 << 10;

impl History {
    /// Writes `commits` with one put and no read. Volumes must be sorted by name, and the commits
    /// of each must follow on from `history`.
    ///
    /// If the put hangs, the segment is made again under a new key, which may be on another machine
    /// of the store. Until it is stored, the log cannot be collected and the shard cannot move.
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
        let (commits, mut tries) = (Arc::new(commits), 0);
        loop {
            let (object, tuning) = (self.new_object(shard, tenure, Role::Young), self.tuning);
            let commits = commits.clone();
            let work = move || build_segment(object, time, &commits, tuning);
            let (bytes, segment) =
                if is_small { work()? } else { self.store().host().compute(work).await? };
            tries += 1;
            let patience = (self.store().overdue_after(bytes.len()) + pace.time()) * tries;
            let (history, is_last) = (self.clone(), tries == KEYS_MAX);
            let mut put = Box::pin(async move { history.put(object, bytes, pace).await });
            let stored = loop {
                match timeout(patience, &mut put).await {
                    Err(_) if is_last || self.store().is_link_full() => {}
                    outcome => break outcome,
                }
            };
            if let Ok(stored) = stored {
                return stored
                    .map(|()| Edit { change: Change::Append(segment), garbage: Vec::new() });
            }
            // A delete that went first could leave the object behind.
            let history = self.clone();
            self.store().host().detach(async move {
                if put.await.is_ok() {
                    history.delete_later(vec![object]);
                }
            });
        }
    }
}

/// `time` is that of the history's latest commit.
pub(crate) fn build_segment(
    object: ObjectId,
    time: Timestamp,
    all: &[VolumeCommits],
    tuning: Tuning,
) -> Result<(Bytes, Segment)> {
    assert!(all.is_sorted_by(|a, b| a.0 < b.0), "a flush's volumes are sorted");
    let (mut writer, mut draft) = (PartWriter::new(tuning), Draft { time, ..Draft::default() });
    for (volume, commits) in all {
        assert!(commits.is_sorted_by(|a, b| a.lsn().next() == b.lsn()), "a flush skips an LSN");
        let logged: Vec<_> =
            commits.iter().map(|c| Logged::new(c, tuning.long_block_bytes())).collect();
        writer.log(volume, &logged)?;
        let head = commits[commits.len() - 1].head;
        draft.heads.0.insert(volume.clone(), head);
        draft.time = draft.time.max(head.time);
    }
    let cuts_of =
        |commits: &[Arc<Commit>]| Cuts(commits.iter().filter_map(|c| Cut::of(c)).collect());
    for (volume, commits) in all {
        writer.cuts(volume, &cuts_of(commits).0);
    }
    for (volume, commits) in all {
        let cuts = cuts_of(commits);
        let mut blocks = writer.rows(volume, Vec::new(), &cuts);
        rows(volume, commits)?.for_each(|row| blocks.push(row));
        blocks.finish();
    }
    Ok(writer.finish(object, draft))
}

/// The commits' rows, by page and LSN. Those of uploads are made as they are taken, because a small
/// commit can stand for half a million of them.
fn rows(volume: &VolumeName, commits: &[Arc<Commit>]) -> Result<impl Iterator<Item = Row>> {
    let (mut inline, mut uploads) = (Vec::new(), Vec::new());
    for commit in commits {
        let lsn = commit.lsn();
        match &commit.changes {
            Changes::Inline(writes) => {
                inline.extend(writes.shared().map(|write| Row::new(lsn, write)));
            }
            Changes::Bulk(bulk) => {
                let layout = Layout::of(volume, bulk)?;
                uploads.push(bulk.pages.iter().map(move |page| Row::uploaded(&layout, page, lsn)));
            }
        }
    }
    inline.sort_by_key(|row| row.page);
    let precedes = |a: &Row, b: &Row| a.point() < b.point();
    Ok(inline.into_iter().merge_by(uploads.into_iter().kmerge_by(precedes), precedes))
}
