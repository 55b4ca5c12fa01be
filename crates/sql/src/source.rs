//! The state of a volume that a connection reads.

use std::sync::Arc;

use fencepost_core::{Error, Have, Head, Page, PageNo, Result, VolumeName};
use fencepost_service::{At, Service, Transaction};
use tokio::time::Instant;

use crate::limits::RUN_TIME_MAX;

/// A volume, and the node that serves it.
#[derive(Clone)]
pub struct Remote {
    pub service: Arc<dyn Service>,
    pub volume: VolumeName,
}

/// One state. It is durable, unless it was read in a turn.
pub struct Source {
    pub head: Head,
    pub turn: Option<Turn>,
}

/// A turn on the whole volume. Dropping it lets the next writer run.
pub struct Turn {
    pub transaction: Box<dyn Transaction>,
    pub ends_at: Instant,
}

impl Remote {
    /// A state with every commit that was acknowledged before the call. A missing volume is empty.
    pub async fn snapshot(&self) -> Result<Source> {
        let head = match self.service.head(&self.volume, At::Head).await {
            Err(Error::NoSuchVolume { head, .. }) => Head { lsn: head, ..Head::default() },
            head => head?,
        };
        Ok(Source { head, turn: None })
    }

    pub async fn turn(&self) -> Result<Source> {
        let transaction = self.service.begin(&self.volume, Some(RUN_TIME_MAX), &[]).await?;
        let since = transaction.commits_since(Have::default());
        let head = since.commits.last().map_or(since.from, |commit| commit.head);
        Ok(Source {
            head,
            turn: Some(Turn { transaction, ends_at: Instant::now() + RUN_TIME_MAX }),
        })
    }

    pub async fn read(&self, source: &Source, pages: &[PageNo]) -> Result<Vec<Page>> {
        if let Some(turn) = &source.turn {
            return turn.transaction.read(pages).await;
        }
        let (volume, lsn) = (&self.volume, source.head.lsn);
        let (head, pages) = self.service.read(volume, At::Lsn(lsn), pages).await?;
        let diverged = || Error::Diverged { volume: volume.clone(), lsn };
        head.is_same(&source.head).then_some(pages).ok_or_else(diverged)
    }
}

/// Whether both states have the same pages. A missing volume has no checksum to go by.
pub fn are_same(one: &Head, other: &Head) -> bool {
    one.is_same(other) || (one.page_count == 0 && other.page_count == 0)
}
