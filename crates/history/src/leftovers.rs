//! Reads the segments that a sequencer stored, and did not live to list in its manifest.
//!
//! The log has the same commits, so only a salvage of a log that is lost needs these.

use std::collections::BTreeMap;

use fencepost_core::{Head, Lsn, Result, Shard, Timestamp, VolumeCommit, VolumeName};
use fencepost_wire::segments::{Index, Segment};

use crate::format::{Extent, Leaf, ObjectId, Role, frame};
use crate::{History, Priority, ShardHistory, unlisted::unless_damaged};

/// An object with commits that its shard's history lacks.
pub struct Leftover {
    /// Its key.
    pub key: String,
    /// Whether it is of the last minutes. No other can be ahead of the manifest that was stored last.
    pub is_young: bool,
    /// The LSNs that it reaches.
    pub ends: Vec<(VolumeName, Lsn)>,
    /// Those of its commits that can be read. Some may have their pages in a part that was never stored.
    pub commits: Vec<VolumeCommit>,
}

impl Leftover {
    /// Whether it has a commit past these heads.
    pub fn passes(&self, heads: &BTreeMap<VolumeName, Head>) -> bool {
        self.ends.iter().any(|(volume, lsn)| *lsn > head_of(heads, volume))
    }
}

impl History {
    /// The objects in a shard's folder that have commits past `heads`, which are those of `history`.
    pub async fn leftovers(
        &self,
        shard: Shard,
        history: &ShardHistory,
        heads: &BTreeMap<VolumeName, Head>,
    ) -> Result<Vec<Leftover>> {
        let mut found = Vec::new();
        for object in self.unlisted(shard, &self.list(shard).await?, history).await? {
            let ends = unless_damaged(self.lsns_in(object).await)?.unwrap_or_default();
            let (key, is_young) = (object.key(), object.role == Role::Young);
            let mut leftover = Leftover { key, is_young, ends, commits: Vec::new() };
            if leftover.passes(heads) && !self.is_of_another_recovery(object).await? {
                if is_young {
                    let commits = unless_damaged(self.commits_in(object, heads).await)?;
                    leftover.commits = commits.unwrap_or_default();
                }
                found.push(leftover);
            }
        }
        Ok(found)
    }

    /// Each part ends as if it were its segment's last, so it leads to itself and the parts before it.
    async fn commits_in(
        &self,
        part: ObjectId,
        heads: &BTreeMap<VolumeName, Head>,
    ) -> Result<Vec<VolumeCommit>> {
        let (at, bytes) = self.frame_after(Extent::start_of(part)).await?;
        let leaf = frame::open::<Leaf>(at, &bytes)?;
        let (root, (own_heads, _)) = self.root_and_heads(&leaf).await?;
        let segment = Segment {
            level: 0,
            time: Timestamp(0),
            weight_bytes: 0,
            index: root.map_or(Index::Leaf(at), Index::Root),
            has_cuts: true,
            heads: own_heads,
            ledger: None,
            trim: None,
        };
        let alone = ShardHistory { segments: vec![segment], ..ShardHistory::default() };
        let mut firsts = BTreeMap::new();
        for run in leaf.runs()? {
            for lsn in run.blocks.iter().map(|entry| entry.about.earliest) {
                let first = firsts.entry(run.volume.clone()).or_insert(lsn);
                *first = lsn.min(*first);
            }
        }
        let mut commits = Vec::new();
        for (volume, first) in firsts {
            let mut after = head_of(heads, &volume).max(Lsn(first.0.saturating_sub(1)));
            loop {
                let read = self.commits(&alone, &volume, after, usize::MAX, Priority::CatchUp);
                let more = unless_damaged(read.await)?.unwrap_or_default();
                let Some(last) = more.last() else { break };
                after = last.lsn();
                commits.extend(more.into_iter().map(|commit| (volume.clone(), commit)));
            }
        }
        Ok(commits)
    }
}

fn head_of(heads: &BTreeMap<VolumeName, Head>, volume: &VolumeName) -> Lsn {
    heads.get(volume).map_or(Lsn::EMPTY, |head| head.lsn)
}
