//! The state of a volume that a connection reads.

use std::{sync::Arc, time::Duration};

use fencepost_core::{Error, Have, Head, Page, PageNo, Result, VolumeName};
use fencepost_service::{At, Service, Transaction};
use tokio::time::{Instant, sleep};

use crate::limits::RUN_TIME_MAX;

/// How often a request that keeps its turn looks whether the state under it has been saved.
const LOOK_GAP: Duration = Duration::from_millis(10);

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
    /// Whether its state has commits that are still on their way to the store.
    pub is_provisional: bool,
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
        let (ends_at, is_provisional) = (Instant::now() + RUN_TIME_MAX, since.durable < head.lsn);
        Ok(Source { head, turn: Some(Turn { transaction, ends_at, is_provisional }) })
    }

    /// Waits until the state of a turn that is still held has become the volume's head.
    pub async fn await_head(&self, state: Head) -> Result<()> {
        loop {
            match self.snapshot().await?.head {
                head if head.lsn < state.lsn => sleep(LOOK_GAP).await,
                head if are_same(&head, &state) => return Ok(()),
                head => return Err(Error::Conflict { head: head.lsn }),
            }
        }
    }

    /// Whether a state that was provisional has been saved by now.
    pub async fn has_saved(&self, state: Head) -> Result<bool> {
        match self.service.head(&self.volume, At::Lsn(state.lsn)).await {
            Ok(head) => Ok(head.is_same(&state)),
            Err(error @ (Error::Unavailable(_) | Error::Overloaded(_))) => Err(error),
            Err(_) => Ok(false),
        }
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
