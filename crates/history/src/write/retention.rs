//! Retention is a merge of the oldest segments that drops what has expired.
//!
//! Whole segments expire, so a commit may outlive the horizon, but never the reverse.

use std::{collections::BTreeMap, time::Duration};

use fencepost_core::{Lsn, Result, Timestamp, VolumeName};
use fencepost_wire::segments::{Change, Segment, Trim};

use crate::format::{Heads, Ledger};
use crate::{Edit, History, ShardHistory, Tuning};

/// A pass rewrites every live page, so it waits for this share of that, or of the retention.
const WORTHWHILE_SHARE: u64 = 4;

/// What retention may drop. The default keeps everything.
#[derive(Clone, Debug, Default)]
pub struct Horizon {
    /// Commits older than this may go. Each volume's state at that time stays.
    pub before: Option<Timestamp>,
    /// The retention from which that follows.
    pub keep: Duration,
    /// Cursors. The state at each, and all later commits, stay whatever their age.
    pub keep_after: BTreeMap<VolumeName, Lsn>,
}

impl Horizon {
    /// How many of `segments`, from the first, are due to be trimmed.
    pub(super) fn trim_count(
        &self,
        segments: &[Segment],
        now: Timestamp,
        tuning: &Tuning,
    ) -> Option<usize> {
        let before = self.before?;
        let expired = &segments[..segments.partition_point(|segment| segment.time < before)];
        let (first, newly) = expired.split_first()?;
        let Some(last_pass) = first.trim else { return Some(expired.len()) };
        let newly_bytes: u64 = newly.iter().map(|segment| segment.weight_bytes).sum();
        let gap = now.0.saturating_sub(before.0) / WORTHWHILE_SHARE;
        let gap = gap.max(tuning.trim_gap.as_micros() as u64);
        let waited = before.0.saturating_sub(last_pass.before.0) > gap;
        let due = match newly {
            [] => last_pass.held && waited,
            _ => waited || newly_bytes >= first.weight_bytes / WORTHWHILE_SHARE,
        };
        due.then_some(expired.len())
    }

    /// Whether a pass that has begun may still take effect. `kept` is what is readable now.
    pub(super) fn allows(&self, pass: &Segment, planned: &Ledger, kept: &Ledger) -> bool {
        let passes = |(volume, cursor): (&VolumeName, &Lsn)| {
            planned.oldest(volume).lsn > kept.oldest(volume).lsn.max(*cursor)
        };
        self.before.is_some_and(|before| pass.time < before) && !self.keep_after.iter().any(passes)
    }
}

impl History {
    /// The horizon's time, or that of an earlier segment that the bucket has not held for the retention.
    /// `store_time` is a past time by the bucket's clock.
    ///
    /// A segment is younger than its commits. So these never go early, however wrong the clock that
    /// dated them or the one that gave the horizon.
    pub async fn confirm(
        &self,
        shard: &ShardHistory,
        horizon: &Horizon,
        store_time: Timestamp,
    ) -> Result<Option<Timestamp>> {
        let is_due = |segment: &&Segment| Some(segment.time) < horizon.before;
        // A trimmed segment has no commits left to drop, unless a cursor held some back.
        let has_commits = |segment: &&Segment| segment.trim.is_none_or(|pass| pass.held);
        for segment in shard.segments.iter().take_while(is_due).filter(has_commits) {
            let object = segment.id();
            let stored = self.store().modified(&object.key()).await?;
            let age = store_time.0.saturating_sub(stored.ok_or_else(|| object.missing())?.0);
            if Duration::from_micros(age) <= horizon.keep {
                return Ok(Some(segment.time));
            }
        }
        Ok(horizon.before)
    }

    /// The volumes whose oldest LSN an edit of `shard` raises, each with the new one.
    pub async fn expiring(
        &self,
        shard: &ShardHistory,
        edit: &Edit,
    ) -> Result<BTreeMap<VolumeName, Lsn>> {
        let Change::Replace(_, output @ Segment { trim: Some(_), .. }) = &edit.change else {
            return Ok(BTreeMap::new());
        };
        let (planned, kept) = (self.ledger(output).await?, self.ledger(&shard.segments[0]).await?);
        let oldest = planned.oldest.0.iter().map(|(volume, head)| (volume.clone(), head.lsn));
        Ok(oldest.filter(|(volume, lsn)| *lsn > kept.oldest(volume).lsn).collect())
    }

    /// Deletes what the last step of a merge wrote, when its edit will never be applied.
    pub fn withdraw(&self, edit: Edit) {
        if let Change::Replace(_, output) = edit.change {
            self.delete_later(vec![output.id()]);
        }
    }

    /// The oldest state to keep of each volume, when the first `count` segments are trimmed.
    pub(super) async fn plan_trim(
        &self,
        shard: &ShardHistory,
        count: usize,
        horizon: &Horizon,
    ) -> Result<(Trim, Heads)> {
        let mut oldest = self.heads(&shard.segments[..count]).await?;
        let kept = self.ledger(&shard.segments[0]).await?;
        let held = horizon.keep_after.iter().filter(|(volume, cursor)| {
            oldest.0.get(*volume).is_some_and(|head| **cursor < head.lsn)
        });
        let state = |(volume, cursor): (&VolumeName, &Lsn)| {
            let (at, volume) = (kept.oldest(volume).lsn.max(*cursor), volume.clone());
            async move { self.head(shard, &volume, at).await.map(|head| (volume, head)) }
        };
        let states: Vec<_> = held.map(state).collect();
        let trim = Trim { before: horizon.before.unwrap_or_default(), held: !states.is_empty() };
        oldest.0.extend(super::few_at_once(states).await?);
        Ok((trim, oldest))
    }
}
