//! Why a lane stops running on this node.

use fencepost_core::Error;

/// It is only logged. Whatever the reason, nodes settle their commits with the next sequencer.
#[derive(Debug, thiserror::Error)]
pub enum Departure {
    #[error("handed over")]
    HandedOver,
    #[error("it is not needed here")]
    Retired,
    #[error("the node is stopping")]
    Stopping,
    #[error("another node fenced it")]
    Fenced,
    #[error("another node claimed it")]
    Claimed,
    #[error("the object store does not answer; check this node's path to it")]
    Stalled,
    #[error("most nodes cannot reach this one; check the network")]
    Misplaced,
    #[error("a shard can be read again, and a takeover will bring it back")]
    Readable,
    #[error("its log buckets have changed, and a takeover will move it to them")]
    Relocated,
    #[error(transparent)]
    Failed(#[from] Error),
}
