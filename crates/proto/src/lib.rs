//! Fencepost's gRPC contract, and the conversions between its messages and the core types.
//!
//! A conversion from a message checks it, as the message came from outside.

mod commit;
mod event;
mod failure;
mod feed_event;
pub mod frames;
mod row_codec;
mod rows;
mod update;

#[allow(missing_docs, clippy::large_enum_variant, reason = "generated")]
mod generated {
    tonic::include_proto!("fencepost.v1");
}

pub use commit::{base, owned_writes, writes};
pub use event::{checksum, checksum_bytes, page_runs, page_set, state};
pub use failure::{FAILURE_TRAILER, error_of, status_of};
pub use feed_event::{EventEncoder, EventPart, FeedEvent};
pub use generated::*;
pub use row_codec::{RowDecoder, encode_rows};
pub use update::fitting;

/// The contract as an encoded `FileDescriptorSet`.
pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));
