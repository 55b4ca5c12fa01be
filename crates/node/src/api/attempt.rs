//! Transactions.

use std::task::{Context, Poll, ready};
use std::{num::NonZeroU64, pin::Pin, time::Duration};

use fencepost_core::{
    Base, BuiltOn, ChainRole, Chainer, CommitId, Error, Have, Lsn, Page, PageNo, PageSet, Proposal,
    Result, VolumeName,
};
use fencepost_service::{At, CommitsSince, Outcome, Transaction};
use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::{Caller, kept::Claim, read_bytes, settle};
use crate::bounds::{SMALL_BYTES_MAX, Ticket};
use crate::observe::Operation;

/// A reader needs a turn to finish on a busy volume, but may not keep its writers waiting.
const READER_TURN_MAX: Duration = Duration::from_millis(100);
/// How often to ask whether the commits that an attempt sees have been saved.
const SAVED_POLL: Duration = Duration::from_millis(5);

/// One attempt at a transaction.
pub struct Attempt {
    volume: VolumeName,
    transaction: Box<dyn Transaction>,
    /// Set if its client asked for a turn, and so may be unable to run it again.
    _turn: Option<TaskTrackerToken>,
    /// Counts the commits that it keeps.
    held: Mutex<Vec<Claim>>,
}

/// How an attempt ended.
pub enum Ending {
    Done(Lsn),
    Again(Attempt),
}

/// An attempt's commit, until it has its outcome. Whoever polls it keeps its deadline.
pub struct Committing {
    pub id: CommitId,
    volume: VolumeName,
    outcome: BoxFuture<'static, Result<Outcome>>,
    caller: Caller,
    began: Instant,
    _tickets: (Ticket, Option<Ticket>),
}

impl Future for Committing {
    type Output = Result<Ending>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<Ending>> {
        let outcome = ready!(self.outcome.poll_unpin(cx))?;
        let operation = match outcome {
            Outcome::Done(_) => Operation::Commit,
            Outcome::Again(_) => Operation::Retry,
        };
        self.caller.observer().succeeded(operation, self.began);
        Poll::Ready(self.caller.ending(self.volume.clone(), outcome))
    }
}

impl Attempt {
    pub fn base(&self) -> Base {
        self.transaction.base()
    }

    pub async fn commits_since(&self, have: Have) -> Result<CommitsSince> {
        self.transaction.commits_since(have).await
    }

    pub fn chain_role(&self) -> Option<ChainRole> {
        self.transaction.chain_role()
    }

    pub fn built_on(mut self, built_on: BuiltOn) -> Self {
        self.transaction.build_on(built_on);
        self
    }

    pub fn page_count(&self) -> u32 {
        self.transaction.page_count()
    }
}

impl Caller {
    pub async fn begin(
        &self,
        volume: VolumeName,
        turn: Option<Duration>,
        first_pages: &[PageNo],
    ) -> Result<Attempt> {
        self.begin_as(volume, turn, first_pages, None).await
    }

    /// The same for a client that may be able to run its transactions in a chained turn.
    pub async fn begin_as(
        &self,
        volume: VolumeName,
        turn: Option<Duration>,
        first_pages: &[PageNo],
        chainer: Option<Chainer>,
    ) -> Result<Attempt> {
        self.grant().may_read(&volume)?;
        read_bytes(first_pages)?;
        // A reader gets no short turn on them.
        let first_pages = if self.grant().may_write(&volume).is_ok() { first_pages } else { &[] };
        let token = turn.map(|_| self.admit_turn(&volume)).transpose()?;
        let begin = match chainer.filter(|_| turn.is_none()) {
            Some(chainer) => self.service().begin_chainable(&volume, first_pages, chainer),
            None => self.service().begin(&volume, turn, first_pages),
        };
        let transaction = self.answer(0, begin).await?;
        self.open(volume, transaction, token)
    }

    /// [`Caller::begin`] with a turn, for a client that asks again for as long as it has to wait.
    pub async fn wait_for_turn(
        &self,
        volume: VolumeName,
        hold: Duration,
        waiter: NonZeroU64,
        first_pages: &[PageNo],
    ) -> Result<Attempt> {
        let token = self.admit_turn(&volume).map(Some)?;
        read_bytes(first_pages)?;
        let wait = async {
            self.service().begin(&volume, None, &[]).await?.wait_for_turn(hold, waiter).await
        };
        let transaction = self.answer(0, wait).await?;
        self.open(volume, transaction, token)
    }

    fn open(
        &self,
        volume: VolumeName,
        transaction: Box<dyn Transaction>,
        _turn: Option<TaskTrackerToken>,
    ) -> Result<Attempt> {
        let attempt = Attempt { volume, transaction, _turn, held: Mutex::default() };
        self.count_held(&attempt).map(|()| attempt)
    }

    fn ending(&self, volume: VolumeName, outcome: Outcome) -> Result<Ending> {
        match outcome {
            Outcome::Done(lsn) => Ok(Ending::Done(lsn)),
            Outcome::Again(transaction) => self.open(volume, transaction, None).map(Ending::Again),
        }
    }

    fn count_held(&self, attempt: &Attempt) -> Result<()> {
        let Attempt { transaction, held, .. } = attempt;
        self.node().kept.cover(transaction.held(), &mut held.lock(), self.client())
    }

    fn admit_turn(&self, volume: &VolumeName) -> Result<TaskTrackerToken> {
        self.grant().may_write(volume)?;
        let turns = &self.node().turns;
        Some(turns.token()).filter(|_| !turns.is_closed()).ok_or_else(super::stopping)
    }

    /// Counts a commit that this caller's SQL has made, on this node or another.
    pub fn count_commit(&self, began: Instant) {
        self.observer().succeeded(Operation::Commit, began);
    }

    pub async fn read_in(&self, attempt: &Attempt, pages: &[PageNo]) -> Result<Vec<Page>> {
        if pages.is_empty() {
            return self.count_held(attempt).map(|()| Vec::new());
        }
        let read = self.observer().time(Operation::Read, attempt.transaction.read(pages));
        let pages = self.answer(read_bytes(pages)?, read).await?;
        self.count_held(attempt).map(|()| pages)
    }

    /// The same for a few pages, if they are in memory.
    pub fn read_now(&self, attempt: &Attempt, pages: &[PageNo]) -> Option<Vec<Page>> {
        if pages.is_empty() {
            return Some(Vec::new());
        }
        read_bytes(pages).ok().filter(|bytes| *bytes <= SMALL_BYTES_MAX)?;
        let began = Instant::now();
        let pages = attempt.transaction.read_now(pages)?;
        self.observer().succeeded(Operation::Read, began);
        Some(pages)
    }

    /// Waits until all that the attempt sees is in the bucket, and keeps its turn meanwhile. A lost
    /// commit shows only when another takes its LSN, so the caller must set a deadline.
    pub async fn await_saved(&self, attempt: &Attempt) -> Result<()> {
        let since = attempt.commits_since(Have::default()).await?;
        let tip = since.commits.last().map(|commit| commit.head);
        let Some(tip) = tip.filter(|tip| tip.lsn > since.durable) else { return Ok(()) };
        loop {
            match self.service().head(&attempt.volume, At::Lsn(tip.lsn)).await {
                Ok(state) if state.is_same(&tip) => return Ok(()),
                Ok(_) => {
                    let why = "the commits before this turn were lost; take another";
                    return Err(Error::Unavailable(why.into()));
                }
                Err(Error::NoSuchLsn { .. } | Error::NoSuchVolume { .. }) => {
                    sleep(SAVED_POLL).await
                }
                Err(error) => return Err(error),
            }
        }
    }

    pub async fn commit_in(
        &self,
        attempt: Attempt,
        proposal: Proposal,
        retry: Option<Duration>,
    ) -> Result<Ending> {
        let commit = self.send_in(attempt, proposal, retry, Instant::now())?;
        settle(commit.id.clone(), commit).await
    }

    /// The same without a timer, for a call that `began` then.
    pub fn send_in(
        &self,
        attempt: Attempt,
        mut proposal: Proposal,
        retry: Option<Duration>,
        began: Instant,
    ) -> Result<Committing> {
        let Attempt { volume, transaction, .. } = attempt;
        if proposal.volume != volume {
            return Err(Error::Invalid(format!("this attempt can commit only to {volume}")));
        }
        self.grant().endorse(&mut proposal)?;
        let _tickets = self.admit_proposal(&proposal)?;
        let (id, outcome) = (proposal.id.clone(), transaction.commit(proposal, retry));
        Ok(Committing { id, volume, outcome, caller: self.clone(), began, _tickets })
    }

    pub async fn confirm(
        &self,
        attempt: Attempt,
        reads: PageSet,
        mut retry: Option<Duration>,
    ) -> Result<Ending> {
        let Attempt { volume, transaction, .. } = attempt;
        if self.grant().may_write(&volume).is_err() {
            retry = retry.min(Some(READER_TURN_MAX));
        }
        let _ticket = self.admit_reads(Some(&reads))?;
        self.ending(volume, self.answer(0, transaction.confirm(reads, retry)).await?)
    }
}
