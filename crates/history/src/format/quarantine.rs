//! Blocks of commits that were set aside, because their shard is damaged.

use bytes::Bytes;
use fencepost_core::VolumeCommit;

use super::{Block, Extent};

/// Commits as their slots held them, in the same order.
pub struct QuarantineBlock(pub Vec<VolumeCommit>);

impl Block for QuarantineBlock {
    const KIND: u8 = b'Q';

    fn decode(plain: &Bytes, _: Extent) -> Option<Self> {
        postcard::from_bytes(plain).ok().map(Self)
    }

    fn weight_bytes(&self) -> usize {
        self.0.iter().map(|(_, commit)| commit.weight_bytes()).sum()
    }
}
