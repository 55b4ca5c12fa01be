//! The body of `GET /v1/status`.

use std::{collections::BTreeMap, time::Duration};

use fencepost_bucket::Store;
use fencepost_core::{Error, VolumeName};
use fencepost_service::Status;
use serde::{Deserialize, Serialize};

/// The cluster as one node sees it, and that node's own traffic.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The node's release.
    pub version: String,
    /// How long it has served.
    pub uptime_s: u64,
    /// Members and lanes.
    #[serde(flatten)]
    pub cluster: Status,
    /// The cluster's largest volumes, from 256 MiB on.
    #[serde(default)]
    pub fullest_volumes: Vec<super::Fill>,
    /// The size that a volume may have now.
    #[serde(default)]
    pub volume_bytes_max: u64,
    /// Errors that it has sent to clients, by code.
    pub errors: BTreeMap<String, u64>,
    /// The feeds open on this node.
    pub subscribers: Lag,
    /// The store's named consumers, by their saved cursors.
    pub consumers: Lag,
    /// The last seconds, oldest first.
    pub samples: Vec<Sample>,
    /// Those of the lanes that it sequences.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub log_buckets: Vec<LogBucket>,
}

/// What a sequencer sees of a log bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogBucket {
    /// Its URL.
    pub location: String,
    /// For how long it has been of no use.
    pub away_s: u64,
    /// Why, if it is of none now.
    pub error: Option<String>,
}

impl LogBucket {
    pub(super) fn all(main: &Store) -> Vec<Self> {
        let watched = main.opened().into_iter().filter(|(_, log)| log.health().is_watched());
        let describe = |(location, log): (_, Store)| {
            let (time, error) = log.health().away().unzip();
            Self { location, away_s: time.unwrap_or_default().as_secs(), error }
        };
        watched.map(describe).collect()
    }
}

/// How far some readers are behind.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lag {
    /// How many there are.
    pub count: usize,
    /// Those furthest behind, worst first.
    pub furthest: Vec<Behind>,
    /// How many seconds ago the measurement began.
    #[serde(default)]
    pub age_s: u64,
    /// Why the rest could not be measured.
    pub error: Option<String>,
}

impl Lag {
    pub(super) fn dated(measured: Result<(Self, Duration), Error>) -> Self {
        match measured {
            Ok((lag, age)) => Self { age_s: age.as_secs(), ..lag },
            Err(error) => Self { error: Some(error.to_string()), ..Self::default() },
        }
    }
}

/// One subscriber or named consumer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Behind {
    /// A consumer's name, and for a subscriber its address.
    pub name: String,
    /// In how many volumes it has a cursor.
    pub volumes: usize,
    /// Commits after its cursors, in all of them.
    pub commits: u64,
    /// The age of the oldest of those.
    #[serde(default)]
    pub seconds: u64,
    /// The volume with the most of them.
    pub worst_volume: Option<VolumeName>,
    /// Whether a consumer has a cursor past its volume's head, as after a bucket is put back.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub diverged: bool,
}

/// One second. All but the first two fields count this node alone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    /// When it ended, in milliseconds since 1970.
    pub time_ms: u64,
    /// Commits in all lanes.
    pub cluster_commits_per_s: f64,
    /// Commits acknowledged.
    pub commits_per_s: f64,
    /// Their median time in the node, if there were any.
    pub commit_p50_ms: Option<f64>,
    /// Their 99th percentile.
    pub commit_p99_ms: Option<f64>,
    /// Errors that were not the client's doing.
    pub faults_per_s: f64,
    /// Gets sent to the object store.
    pub store_reads_per_s: f64,
    /// Puts, listings and deletes sent to it.
    pub store_writes_per_s: f64,
}
