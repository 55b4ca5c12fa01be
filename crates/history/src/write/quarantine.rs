//! Keeps the commits of a damaged shard, so that its lane can delete the slots that held them.
//!
//! A segment must follow on from the shard's heads, which damage hides. So these commits are stored
//! as they are, and whoever carries the shard next tries again to replay them.

use fencepost_bucket::Pace;
use fencepost_core::{Commit, Result, Shard, Tenure, VolumeCommit, VolumeName};
use fencepost_wire::segments::Change;

use crate::format::{Layout, QuarantineBlock, Role, frame};
use crate::{Edit, History, ShardHistory};

impl History {
    /// Adds commits to the shard's quarantine, after those that it has.
    pub async fn quarantine(
        &self,
        shard: Shard,
        tenure: Tenure,
        mut commits: &[VolumeCommit],
    ) -> Result<Edit> {
        let mut blocks = Vec::new();
        while !commits.is_empty() {
            let mut weight_bytes = 0;
            let has_room = |(_, commit): &&VolumeCommit| {
                let has_room = weight_bytes < self.tuning.part_bytes;
                weight_bytes += commit.weight_bytes();
                has_room
            };
            let block: Vec<_> = commits.iter().take_while(has_room).cloned().collect();
            commits = &commits[block.len()..];
            let object = self.new_object(shard, tenure, Role::Quarantine);
            let seal = move || {
                let (frame, mut bytes) = (frame::seal::<QuarantineBlock>(&block, []), Vec::new());
                (frame::append(&mut bytes, &frame, object, false), bytes)
            };
            let (extent, bytes) = self.store().host().compute(seal).await;
            blocks.push(extent);
            self.put(object, bytes.into(), Pace::default()).await?;
        }
        Ok(Edit { change: Change::Quarantine(blocks), garbage: Vec::new() })
    }

    /// The commits in quarantine, oldest first, each with the key of its object.
    pub async fn quarantined(&self, shard: &ShardHistory) -> Result<Vec<(String, VolumeCommit)>> {
        let mut commits = Vec::new();
        for &at in &shard.quarantine {
            let frames = self.loader.source.frames_once(vec![at]).await?;
            let QuarantineBlock(block) = frame::open(at, &frames[&at])?;
            commits.extend(block.into_iter().map(|commit| (at.object.key(), commit)));
        }
        Ok(commits)
    }

    /// Fails with the damage that [`History::flush`] would meet in this commit.
    pub fn check_flushable(volume: &VolumeName, commit: &Commit) -> Result<()> {
        commit.changes.bulk().map_or(Ok(()), |bulk| Layout::of(volume, bulk).map(drop))
    }
}
