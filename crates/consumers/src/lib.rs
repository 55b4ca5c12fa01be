//! Named consumers' cursors, and the settings of retention and lanes, kept in the bucket.
//!
//! Each consumer is one object that any node changes by compare-and-swap. None is ever
//! deleted: a delete can land late, and would then hit a consumer that was made again. A large one
//! also names objects with most of its cursors, which are never changed.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod backlog;
mod cell;
mod census;
mod consumers;
mod copies;
mod expiry;
mod handover;
mod lanes;
mod lineage;
mod packed;
mod page;
mod partitions;
mod record;
mod retention;
mod room;
mod snapshots;
mod spills;
mod turn;
mod workers;

pub use backlog::Backlog;
pub use census::{FOLDER, Roll};
pub use consumers::Consumers;
pub use copies::has_fallen_behind;
pub use expiry::{Oldest, check_expiry, expire, may_expire_before, newly_expired};
pub use handover::Peers;
pub use lanes::LanePlan;
pub use lineage::{CopyId, Witness, mark_copied, mark_put_back};
pub use packed::Packed;
pub use page::Page;
pub use record::{CURSORS_MAX, CheckedCursors, Cursors, Standing};
pub use retention::{
    Erased, begin_erasing, end_erasing, horizon, retention, set_prefix_retention, set_retention,
};
pub use snapshots::FixedSnapshots;
pub use spills::{SPILLS, missing_spill, spill_keys};
pub use workers::{Heartbeat, LEASE};
