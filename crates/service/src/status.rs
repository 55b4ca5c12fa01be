//! The cluster as one node sees it.

use fencepost_core::{Shard, VolumeName};
use fencepost_wire::CommitWaits;
pub use fencepost_wire::peers::Member;
use serde::{Deserialize, Serialize};

/// A snapshot for operators. It may be a second old.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// The address that this node advertises.
    pub address: String,
    /// The nodes linked to the first lane.
    pub members: Vec<Member>,
    /// The lanes that carry shards.
    pub lanes: Vec<LaneStatus>,
    /// Volumes that this node follows for its clients.
    pub volumes_followed: usize,
    /// Memory in this node's window.
    pub window_bytes: usize,
    /// Memory in this node's cached pages.
    pub page_cache_bytes: usize,
    /// Disk in this node's cached pages.
    pub disk_cache_bytes: u64,
    /// Lanes that this node has taken since it started.
    pub takeovers: u64,
    /// In the lanes that it has run since then. Only the metrics show them.
    #[serde(skip)]
    pub commit_waits: CommitWaits,
}

/// One lane.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LaneStatus {
    /// The lane's number.
    pub lane: u8,
    /// The address of its sequencer.
    pub sequencer: String,
    /// The node that takes over first.
    pub standby: Option<String>,
    /// The number of the current epoch.
    pub epoch: u32,
    /// How this node reaches the sequencer: `direct`, `relay`, `inbox` or `none`.
    pub route: String,
    /// The damage in the bucket for which it has no sequencer, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub damage: Option<String>,
    /// How many shards it carries.
    pub shards: usize,
    /// Which those are.
    pub shard_numbers: Vec<Shard>,
    /// Those of them that are damaged.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub damaged_shards: Vec<Shard>,
    /// How many volumes its shards hold.
    pub volumes: usize,
    /// Its recent rate.
    pub commits_per_s: f64,
    /// Memory in commits that are not compacted yet.
    pub uncompacted_bytes: usize,
    /// Its busiest volumes, with their commits a second.
    pub hottest: Vec<(VolumeName, f64)>,
    /// Its largest volumes, with their pages. A report has those of all lanes together.
    #[serde(skip)]
    pub fullest: Vec<(VolumeName, u32)>,
}
