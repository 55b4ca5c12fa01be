//! Fencepost's vocabulary: volumes, LSNs, pages, commits and the conflict rule.
//!
//! Nothing here does I/O, reads a clock or draws a random number.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod attachment;
mod attributes;
mod author;
mod chained;
mod commit;
mod cursor;
mod error;
mod fork;
mod gap;
pub mod limits;
mod names;
mod numbers;
mod pages;
mod patches;
mod proposal;
mod receipt;
pub mod rows;
mod share;
mod shifts;
mod stretch;
mod update;
mod writes;

pub use attributes::Attributes;
pub use author::Author;
pub use chained::{BuiltOn, ChainRole, Chainer};
pub use commit::{Bulk, Changes, Commit, ContentHasher, Head, VolumeCommit, VolumeCommits};
pub use cursor::Cursor;
pub use error::{Error, Result};
pub use fork::Fork;
pub use gap::Gap;
pub use limits::PAGE_BYTES;
pub use names::{CommitId, VolumeName, check_prefix, check_tables};
pub use numbers::{Checksum, Lane, Lsn, Shard, Tenure, Timestamp};
pub use pages::{Page, PageNo, PageSet, Write, zero_page};
pub use patches::changed_bytes;
pub use proposal::{Base, Proposal, Resize, Tip};
pub use receipt::Receipt;
pub use share::Share;
pub use stretch::Stretch;
pub use update::{Change, Have, Update};
pub use writes::{Patch, WriteRef, WriteRun, Writes, check_patches, check_writes, too_many_pages};
