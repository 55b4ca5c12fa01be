//! Brings blocks into memory, with as few requests as possible.

mod budget;
mod cache;
mod loader;
mod queue;
mod room;
mod shard_reader;
mod source;
mod span;
mod young;

pub use budget::{Budget, Priority, Requester};
pub use cache::{Memo, memo};
pub use loader::{Form, Loader, Packed};
pub use queue::{FetchQueue, Need, Turn};
pub use shard_reader::ShardReader;

use bytes::Bytes;
use fencepost_bucket::{Store, Urgency};
use fencepost_core::Result;

use crate::format::Extent;

/// As much of `extent` as its object has, from the bucket.
async fn get(store: &Store, extent: Extent, priority: Priority) -> Result<Bytes> {
    let store = store.at_most(match priority {
        Priority::Live => Urgency::Data,
        Priority::CatchUp => Urgency::Background,
    });
    let bytes = store.get_range(&extent.object.key(), extent.range()).await?;
    bytes.ok_or_else(|| extent.object.missing())
}
