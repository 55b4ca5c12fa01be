//! The object store and the host, as the rest of Fencepost sees them.
//!
//! [`Bucket`] and [`Host`] are the seams at which the simulator replaces the world. [`Store`] adds
//! the one policy for retries and late requests.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod backlog;
mod bucket;
mod clock;
mod connections;
mod content_md5;
mod dns;
mod elsewhere;
pub mod envelope;
mod event_loop;
mod format;
mod host;
mod identity;
mod lateness;
mod listing;
mod marks;
mod memory;
mod near_loop;
mod nesting;
mod pacer;
mod pacing;
mod repeats;
mod replace;
mod role;
mod s3;
mod s3_error;
mod s3_options;
mod schedule;
mod spread;
mod store;
mod stragglers;
mod thin_link;
mod threads;
mod transfers;
mod trial;
mod virtual_host;

pub use bucket::{Bucket, BucketError, Condition, Listed, Object, Version};
pub use connections::{CONNECTIONS_MAX, Urgency};
pub use elsewhere::{Health, Watching};
pub use event_loop::{is_on_loop, loop_number, spawn_off_loop};
pub use host::{Host, SystemHost, Task, open_files_max, raise_open_file_limit};
pub use identity::{FormerSecret, Identity, Rotation, any_data, check_format};
pub use marks::{Mark, RollCall, StoredMark};
pub use memory::MemoryBucket;
pub use near_loop::{again_if_unfit, leave_loop, set_near_loop, spawn_near_loop_too, yield_loop};
pub use nesting::refuse_nesting;
pub use pacer::Pacer;
pub use pacing::Pace;
pub use s3::S3Bucket;
pub use s3_options::S3Options;
pub use spread::{open_bucket, server_of};
pub use store::{Race, RequestCounts, RequestKind, Store};
pub use threads::with_lasting_threads;
pub use transfers::{Progress, TransferId};
pub use trial::{probe_conditions, probe_listing, probe_size, probe_versions, prove_conditions};
pub use virtual_host::VirtualHost;
