//! One attempt at a transaction: first on the replica's state, and after a conflict in a turn.

use std::{num::NonZeroU64, sync::Arc, time::Duration};

use async_trait::async_trait;
use fencepost_core::limits::REQUEST_TIME_MAX;
use fencepost_core::{
    Base, Changes, Commit, CommitId, Error, Have, Page, PageNo, PageSet, Proposal, Resize, Result,
    VolumeName,
};
use fencepost_history::Priority;
use fencepost_sequencer::{Answer, Grant, Question};
use fencepost_service::{CommitsSince, Outcome, Transaction};
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout_at};

use super::Edge;
use super::commits::{Sending, Sent};
use super::peeks::Peeks;
use super::table::{LeaseRequest, Seat};
use super::turns::leave_queue;
use super::view::{View, state_is_gone};
use crate::deadline::{in_time, out_of_time, unexpected};
use crate::replicas::{After, Replica, foresight};

/// A client that is further behind starts afresh, as its turn would wait while it catches up.
const BEHIND_MAX: u64 = 4096;

struct Attempt {
    edge: Arc<Edge>,
    replica: Arc<Replica>,
    view: View,
    /// The view's provisional commits, once they have been needed whole.
    whole: OnceCell<Arc<Vec<Arc<Commit>>>>,
    seat: Option<Seat>,
    /// How many earlier attempts conflicted.
    losses: u32,
    peeks: Peeks,
    /// When it could start to run, after any wait.
    began: Instant,
    /// By when the call that began it must be answered.
    deadline: Instant,
    /// The number under which its place in the queue for a turn is kept.
    waiter: Option<NonZeroU64>,
}

impl Edge {
    pub async fn begin(
        self: &Arc<Self>,
        volume: &VolumeName,
        turn: Option<Duration>,
        first_pages: &[PageNo],
    ) -> Result<Box<dyn Transaction>> {
        let deadline = Instant::now() + REQUEST_TIME_MAX;
        let (link, (replica, head)) = in_time(async {
            Ok((
                self.routes.admit(volume, &*self.env.host).await?,
                self.reads.replica(volume).await?,
            ))
        })
        .await?;
        if replica.waiting.lock().is_crowded() {
            return Err(crowded());
        }
        // On a detour a turn costs more than the attempt that it would save.
        let is_doomed =
            replica.foresight.lock().expects_conflict(first_pages) && link.hears_directly();
        let attempt = Box::new(Attempt {
            edge: self.clone(),
            replica,
            view: View::at(head),
            whole: OnceCell::new(),
            seat: None,
            losses: 0,
            peeks: Peeks::default(),
            began: Instant::now(),
            deadline,
            waiter: None,
        });
        match turn {
            None if is_doomed => {
                let pages: PageSet = first_pages.iter().copied().collect();
                if let Some(after) = attempt.peeks.next_from(self, &attempt.replica, &pages)
                    && let peek = self.peek(&attempt.replica, pages.clone(), after)
                    && let Some(grant) =
                        timeout_at(deadline, peek).await.map_err(|_| out_of_time())??
                {
                    return Ok(attempt.after_peek(grant));
                }
                attempt.in_turn(pages.clone(), pages, foresight::HOLD, deadline).await
            }
            None => Ok(attempt),
            Some(hold) => attempt.in_turn(PageSet::all(), PageSet::all(), hold, deadline).await,
        }
    }
}

impl Attempt {
    /// The commits from a client's state to this attempt's durable one, if the window has them.
    fn durable_since(&self, Have { state, behind_max }: Have) -> Option<Vec<Arc<Commit>>> {
        let behind = self.view.durable.lsn.since(state.lsn);
        if behind == 0 || behind > behind_max.min(BEHIND_MAX) {
            return state.is_same(&self.view.durable).then(Vec::new);
        }
        let After::Commits(commits, _) = self.replica.after(state.lsn, behind as usize, usize::MAX)
        else {
            return None;
        };
        // Both ends are checked last, as the replica may have met another history meanwhile.
        let starts = self.replica.state_at(state.lsn)?.is_same(&state);
        (starts && commits.last()?.head.is_same(&self.view.durable)).then_some(commits)
    }

    async fn whole_commits(&self) -> Result<&Arc<Vec<Arc<Commit>>>> {
        let fetch = || Box::pin(in_time(self.edge.whole_commits(&self.replica, &self.view)));
        self.whole.get_or_try_init(fetch).await
    }

    /// Applies the provisional commits to the durable `images` of `pages`.
    async fn bring_to_tip(&self, pages: &[PageNo], mut images: Vec<Page>) -> Result<Vec<Page>> {
        let provisional = match self.view.covers(pages) {
            true => &self.view.provisional,
            false => self.whole_commits().await?,
        };
        if !provisional.is_empty() {
            let (history, volume) = (&self.edge.env.history, &self.replica.volume);
            let rolled =
                history.roll_forward(volume, pages, &mut images, provisional, Priority::Live);
            // A provisional commit may have been refused since, and its upload deleted.
            rolled.await.map_err(|error| match error {
                Error::Damaged { .. } => state_is_gone(error),
                other => other,
            })?;
        }
        Ok(images)
    }

    /// The next attempt, on the tip and with no turn.
    fn after_peek(mut self: Box<Self>, grant: Grant) -> Box<dyn Transaction> {
        self.view = self.peeks.take(grant, &self.replica, self.edge.env.host.random());
        (self.whole, self.began) = (OnceCell::new(), Instant::now());
        self
    }

    /// The next attempt, in a turn on `pages`.
    async fn in_turn(
        mut self: Box<Self>,
        pages: PageSet,
        writes: PageSet,
        hold: Duration,
        deadline: Instant,
    ) -> Result<Box<dyn Transaction>> {
        self.seat = None;
        self.peeks.stop();
        if writes.is_empty() && !self.replica.waiting.lock().has_room_for_reader() {
            return Err(crowded());
        }
        let request = LeaseRequest { pages, writes, hold, losses: self.losses };
        let is_first = !self.replica.waiting.lock().is_busy();
        let turn = self.edge.await_turn(&self.replica, request, self.waiter.take(), deadline);
        let (view, seat) = self
            .edge
            .pages
            .warm_if_queued(&self.replica, is_first, turn)
            .await
            .ok_or_else(crowded)??;
        (self.view, self.seat, self.losses) = (view, Some(seat), self.losses + 1);
        (self.whole, self.began) = (OnceCell::new(), Instant::now());
        Ok(self)
    }
}

fn crowded() -> Error {
    Error::Overloaded("too many writers wait for the same pages; nothing was committed".into())
}

#[async_trait]
impl Transaction for Attempt {
    fn base(&self) -> Base {
        self.view.base
    }

    fn page_count(&self) -> u32 {
        self.view.page_count
    }

    async fn commits_since(&self, have: Have) -> Result<CommitsSince> {
        let provisional = self.whole_commits().await?;
        let (from, mut commits) = match self.durable_since(have) {
            Some(commits) => (have.state, commits),
            None => (self.view.durable, Vec::new()),
        };
        commits.extend_from_slice(provisional);
        Ok(CommitsSince { from, commits, durable: self.view.durable.lsn })
    }

    async fn wait_for_turn(
        mut self: Box<Self>,
        hold: Duration,
        waiter: NonZeroU64,
    ) -> Result<Box<dyn Transaction>> {
        self.waiter = Some(waiter);
        let deadline = self.deadline;
        self.in_turn(PageSet::all(), PageSet::all(), hold, deadline).await
    }

    async fn read(&self, pages: &[PageNo]) -> Result<Vec<Page>> {
        in_time(async {
            let images = self.edge.pages.pages(&self.replica, self.view.durable.lsn, pages).await?;
            self.bring_to_tip(pages, images).await
        })
        .await
    }

    async fn read_cached(&self, pages: &[PageNo]) -> Result<Option<Vec<Page>>> {
        in_time(async {
            match self.edge.pages.pages_at_hand(&self.replica, self.view.durable, pages).await? {
                Some(images) => self.bring_to_tip(pages, images).await.map(Some),
                None => Ok(None),
            }
        })
        .await
    }

    async fn commit(
        mut self: Box<Self>,
        proposal: Proposal,
        retry: Option<Duration>,
    ) -> Result<Outcome> {
        // A client need not repeat the checksum.
        let base = Base { checksum: proposal.base.checksum, ..self.view.base };
        if proposal.base != base || proposal.volume != self.replica.volume {
            return Err(Error::Invalid(
                "the commit must have its attempt's volume, base and tip".into(),
            ));
        }
        let (deadline, seat) = (Instant::now() + REQUEST_TIME_MAX, self.seat.take());
        let ran_for = self.began.elapsed();
        let unuploaded =
            (retry.is_none() && self.edge.must_upload(&proposal)).then(|| proposal.clone());
        let proposal = self.edge.prepare(proposal, deadline).await?;
        let is_quick = retry.is_some() && ran_for < foresight::HOLD && !proposal.is_strict();
        let footprint = proposal.footprint();
        let peek = self.peeks.next_from(&self.edge, &self.replica, &footprint).filter(|_| is_quick);
        let turn = proposal.base.tip.filter(|_| seat.is_some());
        let writes =
            || if proposal.is_strict() { PageSet::all() } else { proposal.changes.pages() };
        // Others have committed while the link was down, so the copy will probably conflict. Asking
        // for the turn only then would cost another round trip through the bucket.
        let mut queue_early = || {
            let (pages, losses) = (footprint.clone(), self.losses);
            let request = retry.map(|hold| LeaseRequest { pages, writes: writes(), hold, losses });
            self.waiter = request.map(|request| self.edge.queue_early(&self.replica, request));
        };
        let sending = Sending::First(seat, peek, &mut queue_early);
        let outcome = self.edge.send(&proposal, sending, deadline).await;
        if let (Ok(Sent::Saved(_)), Some(waiter)) = (&outcome, self.waiter) {
            leave_queue(&self.replica, waiter);
        }
        if let Some(tip) = turn.filter(|_| !matches!(outcome, Ok(Sent::Saved(_)))) {
            self.replica.waiting.lock().spoil(tip);
        }
        let is_refused = match &outcome {
            // Unless this very copy is about to be settled.
            Ok(Sent::Stale(_)) => retry.is_some() || unuploaded.is_some(),
            other => matches!(
                other,
                Err(Error::Conflict { .. } | Error::Identical { .. } | Error::Overloaded(_))
            ),
        };
        if is_refused {
            self.edge.discard_upload(&proposal);
        }
        match (outcome, retry) {
            (Ok(Sent::Saved(lsn)), _) => Ok(Outcome::Done(lsn)),
            (Ok(Sent::Stale(Some(grant))), Some(_)) => {
                self.replica.foresight.lock().lost(ran_for);
                Ok(Outcome::Again(self.after_peek(*grant)))
            }
            // The upload may have outlived its tenure. A plain commit makes as many as it takes.
            (Ok(Sent::Stale(_)), None) if let Some(unuploaded) = unuploaded => {
                Box::pin(self.edge.commit(unuploaded, deadline)).await.map(Outcome::Done)
            }
            (Ok(Sent::Stale(_)), None) => {
                Box::pin(self.edge.settle(&proposal, deadline)).await.map(Outcome::Done)
            }
            (
                Ok(Sent::Stale(_)) | Err(Error::Conflict { .. } | Error::Identical { .. }),
                Some(hold),
            ) => {
                self.replica.foresight.lock().lost(ran_for);
                self.in_turn(footprint, writes(), hold, deadline).await.map(Outcome::Again)
            }
            (Err(error), _) => Err(error),
        }
    }

    async fn confirm(
        mut self: Box<Self>,
        reads: PageSet,
        retry: Option<Duration>,
    ) -> Result<Outcome> {
        let (deadline, volume) = (Instant::now() + REQUEST_TIME_MAX, self.replica.volume.clone());
        // A reader in a turn would wait for the tip to be durable.
        self.replica.foresight.lock().forget();
        let question = Question::Confirm(Arc::new(Proposal {
            volume: volume.clone(),
            id: CommitId::from_random(self.edge.env.host.random().into()),
            base: self.view.base,
            reads: Some(reads.clone()),
            changes: Changes::Inline(Vec::new()),
            resize: Resize::Fit,
            attributes: Default::default(),
        }));
        let (edge, seat) = (self.edge.clone(), self.seat.take());
        let ask = async {
            // The question must be on the link before the turn's next commit.
            let asked = edge.routes.link(volume.shard()).await?.ask(question.clone());
            drop(seat);
            match asked.answer().await {
                None | Some(Ok(Answer::NotHere)) => edge.routes.ask(question).await,
                Some(answer) => answer,
            }
        };
        match (timeout_at(deadline, ask).await.map_err(|_| out_of_time())??, retry) {
            (Answer::Saved(lsn), _) => Ok(Outcome::Done(lsn)),
            (Answer::Stale, Some(hold)) => {
                self.in_turn(reads, PageSet::default(), hold, deadline).await.map(Outcome::Again)
            }
            (Answer::Stale, None) => {
                let head = timeout_at(deadline, edge.reads.fresh_head(&volume))
                    .await
                    .map_err(|_| out_of_time())??;
                Err(Error::Conflict { head: head.lsn })
            }
            (other, _) => Err(unexpected(&other)),
        }
    }
}
