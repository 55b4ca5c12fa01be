//! The commits that a sequencer groups for one put.

use std::sync::OnceLock;

use bytes::Bytes;
use fencepost_bucket::envelope::{pack, unpack};
use fencepost_core::{Result, VolumeCommit};
use serde::{Deserialize, Serialize};

/// Commits of many volumes, in the order in which they were accepted. However many slots carry
/// them, they are encoded and compressed once.
#[derive(Debug)]
pub struct Batch {
    commits: Vec<VolumeCommit>,
    packed: OnceLock<PackedBatch>,
}

/// A batch as slots hold it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedBatch(Bytes);

impl Batch {
    /// Groups commits, and leaves their encoding to the first put.
    pub fn new(commits: Vec<VolumeCommit>) -> Self {
        Self { commits, packed: OnceLock::new() }
    }

    /// Its commits.
    pub fn commits(&self) -> &[VolumeCommit] {
        &self.commits
    }

    /// Its encoding.
    pub fn packed(&self) -> PackedBatch {
        self.packed.get_or_init(|| PackedBatch(pack(&self.commits).into())).clone()
    }
}

impl PackedBatch {
    /// Its commits. Bad bytes are an error that names `key`, the slot that they came from.
    pub fn unpack(&self, key: &str) -> Result<Vec<VolumeCommit>> {
        unpack(key, &self.0)
    }
}
