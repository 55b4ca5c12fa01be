//! The rows of commits, as the node that ran their SQL has them for the feeds of all nodes.

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::{Checksum, Lsn, VolumeName};

/// Keeps the rows of the commits that a node's SQL has made. The engine only passes them on.
#[async_trait]
pub trait RowKeeper: Send + Sync {
    /// For each commit, named by the state after it, its rows or `None`. With `may_decode` it decodes a
    /// few that it has not kept.
    async fn rows(
        &self,
        volume: &VolumeName,
        commits: &[(Lsn, Checksum)],
        may_decode: bool,
    ) -> Vec<Option<Bytes>>;

    /// Drops all rows of a volume whose old states have been erased.
    fn forget(&self, volume: &VolumeName);
}
