//! Counts a lane's [`Load`].

use std::{cmp::Reverse, mem, time::Duration};

use fencepost_core::{Shard, VolumeCommit, VolumeName};

use super::Sequencer;
use crate::{Load, Request, load::ShardCounts};

/// How many of its busiest volumes a lane names.
const HOTTEST: usize = 5;
/// The same for its largest.
const FULLEST: usize = 10;

impl Sequencer {
    /// Counts frames from a node, whatever is in them.
    pub fn frames_arrived(&mut self, frames: usize) {
        self.counts.frames += frames;
    }

    /// Handles a request, and counts it and its replies for the shard that it is about.
    pub(super) fn handle_counted(
        &mut self,
        request: Request,
        act: impl FnOnce(&mut Self, Request),
    ) {
        let shard = match &request {
            Request::Ask(_, question) => question.shard(),
            Request::Follow(name, ..) | Request::Renew(name, _) | Request::Release(name, _) => {
                name.shard()
            }
            _ => return act(self, request),
        };
        let before = self.replies.len();
        act(self, request);
        if let Some(counts) = self.count_replies(shard, before) {
            counts.messages += 1;
        }
    }

    /// Publishes a commit, and counts it with its fan-out and its writer's answer.
    pub(super) fn publish_counted(&mut self, commit: &VolumeCommit) {
        let before = self.replies.len();
        self.publish(commit.clone());
        if let Some(counts) = self.count_replies(commit.0.shard(), before) {
            counts.messages += 1;
            counts.commits += 1;
            counts.commit_bytes += commit.1.carried_bytes();
        }
    }

    fn count_replies(&mut self, shard: Shard, from: usize) -> Option<&mut ShardCounts> {
        let (counts, replies) = (&mut self.shards.get_mut(&shard)?.counts, &self.replies[from..]);
        counts.messages += replies.len();
        counts.reply_bytes += replies.iter().map(|(_, reply)| reply.size_bytes()).sum::<usize>();
        Some(counts)
    }

    /// Its largest volumes with their pages, as of the last [measurement](Self::measure).
    pub fn fullest(&self) -> Vec<(VolumeName, u32)> {
        let each = self.shards.values().flat_map(|it| it.volumes.sizes.descending().take(FULLEST));
        let mut fullest = Vec::from_iter(each);
        fullest.sort_by_key(|(_, pages)| Reverse(*pages));
        fullest.truncate(FULLEST);
        fullest
    }

    /// The load over the time since the last call, which also sets the gap between puts.
    pub fn measure(&mut self, elapsed: Duration) -> Load {
        let seconds = elapsed.as_secs_f64().max(0.001);
        let mut load = Load {
            uncompacted_bytes: self.uncompacted_bytes,
            is_full: self.is_rationing(),
            late_trips_share: self.counts.late_trips_share(),
            ..Load::default()
        };
        let (mut counts, mut busy) = (Vec::new(), Vec::new());
        for (shard, carried) in &mut self.shards {
            counts.push((*shard, mem::take(&mut carried.counts)));
            load.volumes += carried.volumes.sweep(|name, volume| {
                let accepted = mem::take(&mut volume.accepted);
                busy.extend(
                    (accepted > 0).then(|| (accepted, name.clone(), volume.turns.is_reserved())),
                );
            });
        }
        load.shards = mem::take(&mut self.counts).demands(&counts, seconds);
        load.commits_per_s =
            busy.iter().map(|(count, ..)| f64::from(*count)).sum::<f64>() / seconds;
        busy.sort_unstable_by_key(|(count, ..)| Reverse(*count));
        let rate =
            |(count, name, _): &(u32, VolumeName, _)| (name.clone(), f64::from(*count) / seconds);
        load.hottest = busy.iter().take(HOTTEST).map(rate).collect();
        self.pipeline.group_commit.set_rates(
            busy.iter().map(|(count, _, is_reserved)| (f64::from(*count) / seconds, *is_reserved)),
        );
        load
    }
}
