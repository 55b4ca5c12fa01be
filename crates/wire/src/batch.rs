//! The commits that a sequencer groups for one put.

use std::sync::OnceLock;

use bytes::Bytes;
use fencepost_core::VolumeCommit;

/// Commits of many volumes, in the order in which they were accepted. However many slots carry
/// them, they are encoded and compressed once.
#[derive(Debug)]
pub struct Batch {
    commits: Vec<VolumeCommit>,
    packed: OnceLock<Bytes>,
}

impl Batch {
    /// Groups commits, and leaves their encoding to the first put.
    pub fn new(commits: Vec<VolumeCommit>) -> Self {
        Self { commits, packed: OnceLock::new() }
    }

    /// Its commits.
    pub fn commits(&self) -> &[VolumeCommit] {
        &self.commits
    }

    /// Its encoding, which `pack` makes at the first call.
    pub fn packed(&self, pack: impl FnOnce(&[VolumeCommit]) -> Vec<u8>) -> Bytes {
        self.packed.get_or_init(|| pack(&self.commits).into()).clone()
    }
}
