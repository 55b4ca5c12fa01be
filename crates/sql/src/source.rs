//! The state of a volume that a connection reads.

use std::{sync::Arc, time::Duration};

use fencepost_core::{
    Commit, Error, Have, Head, Lsn, Page, PageNo, PageSet, Result, Tenure, VolumeName,
};
use fencepost_service::{At, Service, Transaction};
use tokio::time::{Instant, sleep};

use crate::Failure;
use crate::ids::{Found, Id, Ids};
use crate::lease::Lease;
use crate::limits::{RUN_TIME_MAX, node_bytes_max};
use crate::sqlite::memory::Charge;

/// How often a request that keeps its turn looks whether the state under it has been saved.
const LOOK_GAP: Duration = Duration::from_millis(10);

/// A volume, and the node that serves it.
#[derive(Clone)]
pub struct Remote {
    pub service: Arc<dyn Service>,
    pub volume: VolumeName,
    pub ids: Ids,
    /// The state that the running request reads in the place of the head.
    pub past: Option<Lsn>,
    /// Whether its run is [admitted](crate::reservation), so that other writers wait for it.
    pub is_reserved: bool,
}

/// One state. It is durable, unless it was read in a turn.
pub struct Source {
    pub head: Head,
    pub turn: Option<Turn>,
}

/// A turn on the whole volume, or what stands in for one. Dropping it lets the next writer run.
pub struct Turn {
    pub transaction: Box<dyn Transaction>,
    /// The state at which it began.
    pub state: Head,
    pub ends_at: Instant,
    /// Its state's commits after this are still on their way to the store.
    pub durable: Lsn,
    /// Those commits, until a request has waited for them.
    pub unsaved: Vec<Arc<Commit>>,
    /// Whether its state is known to have every commit acknowledged before its request began.
    pub is_current: bool,
    pub lease: Lease,
    /// Counts the commits that its transaction keeps, even once they are saved.
    _kept: Charge,
}

impl Turn {
    /// For its last question, behind which many other turns may follow and keep the same commits.
    pub fn into_transaction(self) -> Box<dyn Transaction> {
        self.transaction
    }

    pub fn tenure(&self) -> Option<Tenure> {
        self.transaction.base().tip.map(|tip| tip.tenure)
    }
}

impl Source {
    pub async fn in_turn(transaction: Box<dyn Transaction>) -> Result<Self> {
        let since = transaction.commits_since(Have::default()).await?;
        let head = since.commits.last().map_or(since.from, |commit| commit.head);
        let (ends_at, durable) = (Instant::now() + RUN_TIME_MAX, since.durable);
        let mut unsaved = since.commits;
        unsaved.retain(|commit| commit.lsn() > durable);
        // They are others' commits, so they leave it room to run. Without room, its SQL is refused.
        let (bytes, mut _kept) = (unsaved.iter().map(|it| it.weight_bytes()), Charge::default());
        _kept.add(bytes.sum::<usize>().min(node_bytes_max() / 2));
        let (is_current, lease) = Default::default();
        let turn =
            Turn { transaction, state: head, ends_at, durable, unsaved, is_current, lease, _kept };
        Ok(Self { head, turn: Some(turn) })
    }

    /// Notes that its turn came from [`Remote::begin`].
    pub fn known_current(self) -> Self {
        Self { turn: self.turn.map(|turn| Turn { is_current: true, ..turn }), ..self }
    }
}

impl Remote {
    /// A state with every commit that was acknowledged before the call. A missing volume is empty.
    pub async fn snapshot(&self) -> Result<Source> {
        let head = match self.service.head(&self.volume, self.past.map_or(At::Head, At::Lsn)).await
        {
            Err(Error::NoSuchVolume { head, .. }) if self.past.is_none() => {
                Head { lsn: head, ..Head::default() }
            }
            head => head?,
        };
        Ok(Source { head, turn: None })
    }

    pub async fn turn(&self) -> Result<Source> {
        Ok(Source::in_turn(self.begin().await?).await?.known_current())
    }

    /// Waits for a turn on the whole volume, with every commit that was acknowledged before the call.
    pub async fn begin(&self) -> Result<Box<dyn Transaction>> {
        self.service.begin(&self.volume, Some(RUN_TIME_MAX), &[]).await
    }

    /// The same for a turn whose state is shown to nobody before it has been committed or confirmed.
    pub async fn begin_unchecked(&self) -> Result<Box<dyn Transaction>> {
        match self.is_reserved {
            true => self.service.begin_reserved(&self.volume, RUN_TIME_MAX).await,
            false => self.service.begin_unchecked(&self.volume, RUN_TIME_MAX).await,
        }
    }

    /// Another turn on `state`, for a transaction that has lost its own. It fails if the volume has moved on.
    ///
    /// The commits under the last turn may be lost, and others with the same bytes be saved in their
    /// place. One of those may be another sending of the transaction's `id`.
    pub async fn turn_again(&self, state: Head, id: Option<&Id>) -> Result<Turn, Failure> {
        if let Some(id) = id {
            self.await_head(state).await?;
            match self.ids.find_saved(self, state, id, u64::MAX).await? {
                Found::Nothing => {}
                Found::Durable(lsn) => return Err(Failure::already_saved(lsn)),
                _ => return Err(Failure::id_out_of_reach(&id.text)),
            }
        }
        let Source { head, turn } = Source::in_turn(self.begin_unchecked().await?).await?;
        turn.filter(|_| head.is_same(&state)).ok_or(Failure::lost(head.lsn))
    }

    /// The latest state that this node knows, which may be behind. It holds no turn.
    pub async fn latest(&self) -> Result<Box<dyn Transaction>> {
        self.service.begin(&self.volume, None, &[]).await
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

    /// Whether a state that was provisional is saved. With `false` it never will be.
    pub async fn has_saved(&self, state: Head) -> Result<bool> {
        let mut is_settled = false;
        loop {
            match self.service.head(&self.volume, At::Lsn(state.lsn)).await {
                Ok(head) => return Ok(head.is_same(&state)),
                Err(error @ (Error::Unavailable(_) | Error::Overloaded(_))) => return Err(error),
                Err(_) if is_settled => return Ok(false),
                Err(_) => {}
            }
            // If it is still on its way, it lies under the next turn.
            is_settled = match self.begin().await?.confirm(PageSet::all(), None).await {
                Err(Error::Conflict { .. }) => false,
                outcome => outcome.map(|_| true)?,
            };
        }
    }

    pub async fn read(&self, source: &Source, pages: &[PageNo]) -> Result<Vec<Page>> {
        match &source.turn {
            Some(turn) => turn.transaction.read(pages).await,
            None => self.read_at(source.head, pages).await,
        }
    }

    /// Pages of a durable state.
    pub async fn read_at(&self, state: Head, pages: &[PageNo]) -> Result<Vec<Page>> {
        let (volume, lsn) = (&self.volume, state.lsn);
        let (head, pages) = self.service.read(volume, At::Lsn(lsn), pages).await?;
        let diverged = || Error::Diverged { volume: volume.clone(), lsn };
        head.is_same(&state).then_some(pages).ok_or_else(diverged)
    }
}

/// Whether both states have the same pages. A missing volume has no checksum to go by.
pub fn are_same(one: &Head, other: &Head) -> bool {
    one.is_same(other) || (one.page_count == 0 && other.page_count == 0)
}
