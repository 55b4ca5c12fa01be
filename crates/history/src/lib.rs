//! Compacted history: every commit and every page version of a shard, in few objects.
//!
//! A [`ShardHistory`] lists *segments*, oldest first, each covering a stretch of time. A segment
//! holds its commits twice: in the *log*, by volume and LSN, for feeds; and as *rows*, by volume,
//! page and LSN, for reads. [`History::flush`] adds a segment and [`History::merge`] joins
//! neighbours. Both only write new objects and return an [`Edit`], which takes effect when the
//! caller stores the edited value in a manifest.
//!
//! | module | job |
//! |---|---|
//! | `format` | The stored bytes. No I/O. |
//! | `fetch` | Brings blocks from the caches, another node or the bucket. |
//! | `read` | Finds commits, heads and pages. |
//! | `write` | Flushes, merges, retention, uploads, quarantine and sweeping. |
//! | `pins` | Keeps the states that forks rest on. |
//! | `receipts` | Keeps the ids of erased commits. |
//! | `copy` | Whole objects and the log's tail, for a backup. |
//! | `leftovers` | The commits of segments that no manifest lists, for a salvage. |

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod copy;
mod fetch;
mod format;
mod leftovers;
mod pins;
mod read;
mod receipts;
mod tuning;
mod unlisted;
mod verify;
mod write;

use std::sync::Arc;

use bytes::Bytes;
use fencepost_bucket::Store;

pub use copy::{Part, SealedTail, Tail};
pub use fencepost_wire::segments::{Edit, ShardHistory};
pub use fetch::{FetchQueue, Need, Priority, ShardReader, Turn};
#[doc(hidden)]
pub use format::decode_as_every_block;
pub use format::zstandard;
pub use leftovers::Leftover;
pub use pins::Pin;
pub use read::{Parents, Wanted, is_damage_of_a_parent, upload_stretches};
pub use tuning::Tuning;
pub use unlisted::{MIXED_TIMES, NOT_RECOVERED, Reach, doubt_after_sweep};
pub use verify::Verified;
pub use write::{Horizon, Period, Periods};

/// One node's access to compacted history, with its caches and budgets. Clones share them.
///
/// A missing object is [`Error::Damaged`](fencepost_core::Error::Damaged). A merge may have
/// replaced it, so the caller should try again if there is a newer [`ShardHistory`].
#[derive(Clone)]
pub struct History {
    loader: Arc<fetch::Loader>,
    scans: Arc<read::Scans>,
    queue: Arc<FetchQueue>,
    parents: Option<Arc<dyn Parents>>,
    inherited: Arc<read::Inherited>,
    layouts: Arc<read::Layouts>,
    tuning: Tuning,
}

impl History {
    /// Keeps at most `cache_bytes` of blocks in memory.
    pub fn new(
        store: Store,
        cache_bytes: usize,
        shard_reader: Option<Arc<dyn ShardReader>>,
    ) -> Self {
        Self {
            loader: Arc::new(fetch::Loader::new(store, cache_bytes, shard_reader)),
            scans: Arc::new(read::Scans::default()),
            queue: FetchQueue::new(cache_bytes),
            parents: None,
            inherited: Arc::new(fetch::memo(read::INHERITED_PAGES)),
            layouts: Arc::new(fetch::memo(read::LAYOUTS)),
            tuning: Tuning::default(),
        }
    }

    /// Writes with other sizes. Any tuning reads what any other wrote.
    pub fn with_tuning(self, tuning: Tuning) -> Self {
        Self { tuning, ..self }
    }

    /// Lets it read the pages of forks.
    pub fn with_parents(self, parents: Arc<dyn Parents>) -> Self {
        Self { parents: Some(parents), ..self }
    }

    /// Has its merges wait behind the fetches in `queue`.
    pub fn with_queue(self, queue: Arc<FetchQueue>) -> Self {
        Self { queue, ..self }
    }

    /// Where those who read much take turns.
    pub fn queue(&self) -> &Arc<FetchQueue> {
        &self.queue
    }

    /// Lets the copy of young segments use this much more memory, until the next call.
    pub fn lend(&self, bytes: usize) {
        self.loader.lend(bytes);
    }

    /// Takes some of that back at once, for pages that are entering the cache.
    pub fn reclaim(&self, bytes: usize) {
        self.lend(self.loader.source.young.lent_bytes().saturating_sub(bytes as u64) as usize);
    }

    /// Leaves this much of what was lent unused, until the result is dropped.
    pub fn set_aside(&self, bytes: usize) -> impl Sized + use<> {
        self.loader.source.young.set_aside(bytes as u64)
    }

    /// Answers a question that another node put to its [`ShardReader`].
    pub async fn answer(&self, question: Bytes) -> Bytes {
        self.loader.answer(&question).await
    }

    fn store(&self) -> &Store {
        &self.loader.source.store
    }

    fn budget(&self) -> &fetch::Budget {
        &self.loader.source.budget
    }
}
