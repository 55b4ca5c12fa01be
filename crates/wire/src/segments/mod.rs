//! The list of a shard's segments, which manifests store and sequencers send to readers.
//!
//! The history crate writes and reads the objects that it names.

#![allow(missing_docs, reason = "docs/format.md describes each stored field")]

mod key;
mod layout;
mod object;
mod state;

pub use key::{Key, Point, Section};
pub use layout::{Layout, Piece, check_upload};
pub use object::{Extent, ObjectId, Role};
pub use state::{
    Change, Doubt, Edit, Index, Inputs, Merge, Segment, ShardHistory, Trim, stored_history,
};
