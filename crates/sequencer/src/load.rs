//! How busy a lane is.

use fencepost_core::{Shard, VolumeName};
use serde::{Deserialize, Serialize};

/// A commit counts once more for each this many bytes, as large ones cost a lane more.
const BYTES_PER_UNIT: f64 = 8192.0;
/// Likewise for each this many nodes that it is sent to, beyond the first few.
const FOLLOWERS_PER_UNIT: f64 = 32.0;
const FOLLOWERS_FREE: usize = 8;

/// What one commit adds to its shard's load.
pub(crate) fn units(weight_bytes: usize, followers: usize) -> f64 {
    let extra_followers = followers.saturating_sub(FOLLOWERS_FREE);
    1.0 + weight_bytes as f64 / BYTES_PER_UNIT + extra_followers as f64 / FOLLOWERS_PER_UNIT
}

/// A lane's recent load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// Commits accepted.
    pub commits_per_s: f64,
    /// The same for each shard, with large or widely followed commits counted several times.
    pub shards: Vec<(Shard, f32)>,
    /// Whether transactions need credits. More is then wanted of it than these figures show.
    pub is_rationing: bool,
    /// How many volumes the lane holds.
    pub volumes: usize,
    /// The busiest of them, with their commits a second.
    pub hottest: Vec<(VolumeName, f64)>,
    /// Memory in durable commits that are not in segments yet.
    pub uncompacted_bytes: usize,
}
