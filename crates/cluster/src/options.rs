//! What a cluster is made of.

use std::path::PathBuf;

use fencepost_devstore::Latency;

/// Where the cluster's objects are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreKind {
    /// In the stand-in's memory.
    Memory,
    /// In the stand-in's files, under the cluster's directory.
    Disk,
    /// In MinIO, behind the stand-in. The binary is `$FENCEPOST_MINIO`, or `minio` on the `PATH`.
    /// All nodes share one access key, so a fault cannot single one out.
    Minio,
}

/// How to start a cluster.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `fencepost` binary.
    pub binary: PathBuf,
    /// How many nodes.
    pub nodes: usize,
    /// Where the objects are kept.
    pub store: StoreKind,
    /// How many processes share the store's keys.
    pub store_processes: usize,
    /// The time that each store request takes.
    pub latency: Latency,
    /// Whether 1% of store requests take 200-800 ms more.
    pub tail: bool,
    /// With this, three more stores are started as log buckets, whose requests take this time.
    pub log_latency: Option<Latency>,
    /// Where objects, caches and logs go. Without it, a temporary directory, which is removed at
    /// the end unless the thread is panicking.
    pub dir: Option<PathBuf>,
    /// The first node's port; the others follow. Without it, free ports.
    pub first_port: Option<u16>,
    /// Whether peers reach each node through a proxy, which [`crate::Links`] steers.
    pub proxies: bool,
    /// More arguments for every `fencepost node`.
    pub node_args: Vec<String>,
    /// More environment variables for every node.
    pub node_env: Vec<(String, String)>,
    /// The cores that all nodes share. Without it, those of this process.
    pub node_cores: Option<crate::Cores>,
}

impl Options {
    /// Nodes with default settings, on a store in memory without latency.
    pub fn new(binary: impl Into<PathBuf>, nodes: usize) -> Self {
        Self {
            binary: binary.into(),
            nodes,
            store: StoreKind::Memory,
            store_processes: 1,
            latency: Latency::default(),
            tail: false,
            log_latency: None,
            dir: None,
            first_port: None,
            proxies: false,
            node_args: Vec::new(),
            node_env: Vec::new(),
            node_cores: None,
        }
    }
}
