//! How busy a lane is, as it tells the planner.

use std::time::Duration;

use fencepost_core::{Shard, VolumeName};
use serde::{Deserialize, Serialize};

use crate::encoding::Added;

/// How long the commits that a sequencer has made durable waited there, added up.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CommitWaits {
    /// How many commits these are.
    pub commits: u64,
    /// Until their slots started.
    pub for_slot: Duration,
    /// From then until they were durable.
    pub for_store: Duration,
}

impl CommitWaits {
    /// Adds those of other commits.
    pub fn absorb(&mut self, other: Self) {
        self.commits += other.commits;
        self.for_slot += other.for_slot;
        self.for_store += other.for_store;
    }
}

/// A lane's recent load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// Commits accepted.
    pub commits_per_s: f64,
    /// What each shard is offered.
    pub shards: Vec<(Shard, Demand)>,
    /// Whether the lane rations, as it does when its link or its processor is full.
    pub is_full: bool,
    /// What share of the round trips were late on its median direct link. So no few slow nodes count.
    pub late_trips_share: f64,
    /// How many volumes the lane holds.
    pub volumes: usize,
    /// The busiest of them, with their commits a second.
    pub hottest: Vec<(VolumeName, f64)>,
    /// Memory in durable commits that are not in segments yet.
    pub uncompacted_bytes: usize,
}

impl Load {
    /// How many times more commits it is offered than it accepts.
    pub fn shortfall(&self) -> f64 {
        let offered: f64 = self.shards.iter().map(|(_, demand)| f64::from(demand.commits)).sum();
        (offered / self.commits_per_s.max(1.0)).max(1.0)
    }
}

/// What a shard would cost its sequencer in a second, if nothing were refused.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Demand {
    /// Commits.
    pub commits: f32,
    /// Frames that arrive and leave. TCP acknowledges each, so it is a packet in both directions.
    pub packets: f32,
    /// Bytes that leave, for nodes and for the bucket, by their size in memory.
    pub bytes: f32,
}

/// Which nodes are at work on a volume, by their addresses.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    /// Those that run its SQL, in order.
    pub homes: Vec<String>,
    /// A few that have committed to it.
    pub writers: Vec<String>,
    /// Those that hold a turn on some of its pages.
    pub turn_holders: Vec<String>,
    /// How many nodes and commits wait for those.
    pub waiting: usize,
    /// Those nodes. Each asks once for all the transactions that wait on it.
    pub waiting_nodes: Added<Vec<String>>,
}
