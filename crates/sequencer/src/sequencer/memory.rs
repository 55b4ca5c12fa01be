//! What a lane holds in memory, and how much it may.

use super::Sequencer;

/// The bytes of a lane's commits that may wait for compaction. Half as many may wait for the store.
#[derive(Clone, Copy)]
pub struct BacklogLimit(usize);

impl Default for BacklogLimit {
    fn default() -> Self {
        Self(192 << 20)
    }
}

impl BacklogLimit {
    /// For a lane with this much memory. The rest is for commits on their way to the store, those
    /// of the last compaction, and the segments that are being made.
    pub fn within(bytes: usize) -> Self {
        Self(Self::default().0.min(bytes / 3))
    }

    /// With this much to compact, a lane does not wait for its usual time.
    pub fn flush_bytes(self) -> usize {
        self.kept_bytes().min(32 << 20)
    }

    /// What a compaction wrote is kept until the next one, unless it is more than this.
    pub fn kept_bytes(self) -> usize {
        self.0 / 3
    }

    /// With this much to compact, as in a bulk load, commits will soon be refused.
    pub fn urgent_bytes(self) -> usize {
        self.0 / 2
    }
}

impl Sequencer {
    /// Past it, even work that has started is refused.
    pub(super) fn is_out_of_memory(&self) -> bool {
        let BacklogLimit(most) = self.backlog_limit;
        self.uncompacted_bytes > most || self.pipeline.queued_bytes() > most / 2
    }

    /// Whether commits come faster than the store takes them, or than they are compacted. No
    /// transaction starts then.
    pub(super) fn is_backed_up(&self) -> bool {
        self.pipeline.queued_bytes() > self.backlog_limit.0 / 4 || self.is_compaction_behind()
    }

    pub(super) fn is_compaction_behind(&self) -> bool {
        self.uncompacted_bytes > self.backlog_limit.0 / 6 * 5
    }

    /// The memory of its commits. Those that wait for compaction count again, for their segments.
    pub fn commit_bytes(&self) -> usize {
        self.pipeline.queued_bytes() + 2 * self.uncompacted_bytes + self.kept_bytes
    }

    /// The memory of its table of volumes.
    pub fn volume_bytes(&self) -> usize {
        self.shards.values().map(|shard| shard.volumes.bytes()).sum()
    }
}
