//! Commits, heads and pages, out of segments and uploads.

mod batch;
mod canvas;
mod chains;
mod changes;
mod commits;
mod forks;
mod index;
mod pages;
mod scans;
mod uploaded;

pub use batch::Wanted;
pub use forks::{INHERITED_PAGES, Inherited, Parents, is_damage_of_a_parent};
pub use scans::Scans;
pub use uploaded::{LAYOUTS, Layouts, Visit, upload_stretches};

use std::sync::Arc;

use fencepost_core::{Error, Head, Lsn, Result, VolumeName};

use crate::fetch::{Form, Requester};
use crate::format::{Extent, Ledger};
use crate::{History, Priority, ShardHistory};

/// Reads one volume on one account.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    history: &'a History,
    volume: &'a VolumeName,
    requester: Requester,
    /// Whether packed blocks leave the cache once they have been read.
    discards: bool,
}

impl History {
    pub(crate) fn reader<'a>(&'a self, volume: &'a VolumeName, priority: Priority) -> Reader<'a> {
        Reader {
            history: self,
            volume,
            requester: Requester::new(priority, volume),
            discards: false,
        }
    }

    /// What the last pass of retention has left.
    pub(crate) async fn trimmed(&self, shard: &ShardHistory) -> Result<Arc<Ledger>> {
        match shard.segments.first().filter(|segment| segment.trim.is_some()) {
            Some(trimmed) => self.ledger(trimmed).await,
            None => Ok(Arc::default()),
        }
    }
}

impl Reader<'_> {
    async fn load<B: Form>(self, extents: &[Extent]) -> Result<Vec<Arc<B>>> {
        let blocks = self.history.loader.load(extents, self.requester).await?;
        if self.discards && B::IS_PACKED {
            // The next read of the scan may begin in the last block.
            let passed = extents.iter().filter(|extent| Some(*extent) != extents.last());
            passed.for_each(|extent| self.history.loader.discard(extent));
        }
        Ok(blocks)
    }

    async fn compute<T: Send + 'static>(self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.history.budget().compute_for(self.requester, work).await
    }

    /// The oldest state that retention has left.
    pub async fn oldest(self, shard: &ShardHistory) -> Result<Head> {
        Ok(self.history.trimmed(shard).await?.oldest(self.volume))
    }

    /// Runs `read`, and refuses its answer if retention has passed `at`.
    async fn unless_expired<T>(
        self,
        shard: &ShardHistory,
        at: Lsn,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (oldest, answer) = futures::future::join(self.oldest(shard), read).await;
        let oldest = oldest?.lsn;
        if at < oldest { Err(Error::Expired { oldest }) } else { answer }
    }

    /// The same for a read of pages, which a pinned state still has.
    async fn unless_dropped<T>(
        self,
        shard: &ShardHistory,
        at: Lsn,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (trimmed, answer) = futures::future::join(self.history.trimmed(shard), read).await;
        match trimmed? {
            trimmed if trimmed.keeps(self.volume, at) => answer,
            trimmed => Err(Error::Expired { oldest: trimmed.oldest(self.volume).lsn }),
        }
    }
}
