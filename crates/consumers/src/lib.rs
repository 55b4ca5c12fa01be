//! Named consumers' cursors and the retention setting, kept in the bucket.
//!
//! Each consumer is one object that any node changes by compare-and-swap. Nothing here deletes an
//! object: a delete can land late, and would then hit a consumer that was made again.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod cell;
mod consumers;
mod expiry;
mod heads;
mod retention;

pub use consumers::{CURSORS_MAX, Consumers, Cursors};
pub use expiry::{Oldest, check_expiry, expire};
pub use heads::heads;
pub use retention::{horizon, retention, set_retention};
