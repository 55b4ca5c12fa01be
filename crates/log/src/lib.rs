//! A lane in the bucket: its slots and manifest, and how a node takes it.
//!
//! A lane's log is a chain of epochs. Each is one sequencer's run of numbered slots, which hold
//! batches of commits. Fences end it, by the rule in [`overlap`]. The manifest says where the log
//! starts, who appends to it, and which shards it carries.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod audit;
mod batch;
mod collect;
mod draining;
mod erasing;
mod forks;
mod giving;
mod layout;
pub mod majority;
mod manifest;
mod passing;
mod slot;
mod survey;
mod takeover;
mod verify;
mod walk;
mod watermark;

pub use batch::PackedBatch;
pub use collect::{collect_epoch, collect_lingering, list_traffic};
pub use draining::drain_lanes;
pub use erasing::{Holder, Remains, lasting_fork, read_states};
pub use fencepost_history::MIXED_TIMES;
pub use fencepost_wire::{Batch, Epoch, Position, overlap};
pub use giving::give_notice;
pub use layout::{End, Layout, LogBucket, LogIdentity};
pub use manifest::{Claim, Manifest, Revision, Save};
pub use passing::check_passers_by;
pub use slot::{Content, Fence, FenceKind, Slot};
pub use survey::{Depth, ShardState, read_histories, read_shards};
pub use takeover::{Taken, Takeover};
pub use verify::{Report, verify};
pub use watermark::Watermark;
