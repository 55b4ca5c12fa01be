//! A lane in the bucket: its slots and manifest, and how a node takes it.
//!
//! A lane's log is a chain of epochs. Each is one sequencer's run of numbered slots, and ends at
//! its first slot that is a fence. The manifest says where the log starts, who appends to it, and
//! which shards it carries.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod collect;
mod manifest;
pub mod overlap;
mod slot;
mod takeover;
mod verify;
mod walk;

pub use collect::collect_epoch;
pub use manifest::{Claim, Manifest, Save};
pub use slot::{Content, Epoch, Fence, Position, Slot};
pub use takeover::{Taken, Takeover};
pub use verify::{Report, verify};
