//! A transaction as its client sees it: each attempt's pages, and the calls that end it.

use std::{num::NonZeroU64, sync::Arc, time::Duration};

use async_trait::async_trait;
use fencepost_core::limits::REQUEST_TIME_MAX;
use fencepost_core::{
    Base, BuiltOn, ChainRole, Chainer, Changes, Commit, CommitId, Error, Have, Head, Page, PageNo,
    PageSet, Proposal, Resize, Result, Tenure, Tip, VolumeName,
};
use fencepost_edge::{Call, Reply, Start, View};
use fencepost_history::Priority;
use fencepost_service::{CommitsSince, Outcome, Transaction};
use futures::{FutureExt, future::try_join};
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout, timeout_at};

use super::{Transactions, drive::Entry, excerpts::state_is_gone};
use crate::cache::roll_forward;
use crate::deadline::{in_time, out_of_time};
use crate::replicas::{After, Replica};

/// A client that is further behind starts afresh, as its turn would wait while it catches up.
const BEHIND_MAX: u64 = 4096;
/// A turn waits at most this long for the head that shows it to be current.
const HEAD_PATIENCE: Duration = Duration::from_millis(5);

struct Attempt {
    node: Arc<Transactions>,
    replica: Arc<Replica>,
    entry: Entry,
    view: View,
    /// The view's provisional commits, once they have been needed whole.
    whole: OnceCell<Arc<Vec<Arc<Commit>>>>,
    /// When it could start to run, after any wait.
    began: Instant,
    /// By when the call that began it must be answered.
    deadline: Instant,
    /// Whether its writer would rather hear of a conflict than wait for another's turn.
    is_optimistic: bool,
    /// What it has seen of a chained turn.
    built_on: BuiltOn,
}

impl Transactions {
    pub fn begin_optimistic(
        self: &Arc<Self>,
        volume: &VolumeName,
        tenure: Option<Tenure>,
    ) -> Option<Box<dyn Transaction>> {
        // On a silent link a commit would be left in doubt, where a request for a turn just fails.
        self.routes.link_now(volume.shard()).filter(|link| link.hears_directly())?;
        let (replica, head) = self.admitted(volume)?;
        let begun =
            self.enter(replica, head, Start::Durable, Instant::now() + REQUEST_TIME_MAX, None);
        let mut attempt = begun.now_or_never()?.ok()?;
        // As after a peek, the base names a tenure, and a turn that nobody holds.
        attempt.view.base.tip =
            tenure.map(|tenure| Tip { tenure, turn: self.env.host.random(), position: 0 });
        attempt.is_optimistic = true;
        Some(attempt)
    }

    pub async fn begin(
        self: &Arc<Self>,
        volume: &VolumeName,
        turn: Option<Duration>,
        first_pages: &[PageNo],
        chainer: Option<Chainer>,
    ) -> Result<Box<dyn Transaction>> {
        let deadline = Instant::now() + REQUEST_TIME_MAX;
        let (replica, head) = self.await_start(volume).await?;
        let start = match turn {
            Some(hold) => {
                let turn = self.enter(replica, head, Start::Turn(hold), deadline, None);
                return Box::pin(self.current_turn(volume, hold, deadline, turn)).await;
            }
            None if replica.predictor.lock().expects_conflict(first_pages) => {
                Start::Busy(first_pages.iter().copied().collect())
            }
            None => Start::Durable,
        };
        Ok(self.enter(replica, head, start, deadline, chainer).await?)
    }

    pub async fn begin_unchecked(
        self: &Arc<Self>,
        volume: &VolumeName,
        start: Start,
    ) -> Result<Box<dyn Transaction>> {
        let deadline = Instant::now() + REQUEST_TIME_MAX;
        let (replica, head) = match start {
            Start::ReservedTurn(_) => self.await_link(volume).await?,
            _ => self.await_start(volume).await?,
        };
        Ok(self.enter(replica, head, start, deadline, None).await?)
    }

    /// A lane that is away holds nothing back here, as its transactions may only read.
    pub async fn admit(&self, volume: &VolumeName) -> Result<()> {
        if !self.routes.is_linked(volume) || self.routes.admits(volume) {
            return Ok(());
        }
        Box::pin(in_time(self.routes.admit(volume, &*self.env.host))).await.map(drop)
    }

    /// As [`Self::await_start`], for a transaction that has been [admitted](Self::admit).
    async fn await_link(&self, volume: &VolumeName) -> Result<(Arc<Replica>, Head)> {
        let replica = self.replicas.get(volume).filter(|_| self.routes.is_linked(volume));
        if let Some(ready) = replica.and_then(|it| it.used().map(|head| (it, head))) {
            return Ok(ready);
        }
        Box::pin(in_time(async {
            self.routes.link(volume.shard()).await?;
            self.reads.replica(volume).await
        }))
        .await
    }

    /// Waits for `turn`, and for further ones until one has every commit acknowledged so far.
    ///
    /// A grant may have lapsed on its way, or come from a sequencer that has been replaced. The head
    /// is asked for first, so that it is usually here before the turn. Otherwise that turn is given
    /// up, as the wait would use its time and keep other writers out.
    async fn current_turn(
        self: &Arc<Self>,
        volume: &VolumeName,
        hold: Duration,
        deadline: Instant,
        turn: impl Future<Output = Result<Box<Attempt>>>,
    ) -> Result<Box<dyn Transaction>> {
        let head = timeout_at(deadline, self.reads.fresh_head(volume));
        let head = head.map(|head| head.map_err(|_| out_of_time())?).shared();
        let first = async {
            let attempt = turn.await?;
            let is_in_time = timeout(HEAD_PATIENCE.min(hold / 20), head.clone()).await.is_ok();
            Ok((attempt.replica.clone(), is_in_time.then_some(attempt)))
        };
        let (head, (replica, mut attempt)) = try_join(head.clone(), first).await?;
        loop {
            if let Some(current) = attempt.filter(|attempt| attempt.view.reaches(&head)) {
                return Ok(current);
            }
            attempt =
                Some(self.enter(replica.clone(), head, Start::Turn(hold), deadline, None).await?);
        }
    }

    /// The volume's replica, if a transaction may start on it at once.
    fn admitted(&self, volume: &VolumeName) -> Option<(Arc<Replica>, Head)> {
        let replica = self.replicas.get(volume)?;
        let head = replica.used()?;
        self.routes.admits(volume).then_some((replica, head))
    }

    async fn await_start(&self, volume: &VolumeName) -> Result<(Arc<Replica>, Head)> {
        if let Some(ready) = self.admitted(volume) {
            return Ok(ready);
        }
        Box::pin(in_time(async {
            self.routes.admit(volume, &*self.env.host).await?;
            self.reads.replica(volume).await
        }))
        .await
    }

    async fn enter(
        self: &Arc<Self>,
        replica: Arc<Replica>,
        head: Head,
        start: Start,
        deadline: Instant,
        chainer: Option<Chainer>,
    ) -> Result<Box<Attempt>> {
        let mut entry = self.driver.entry();
        let reply =
            entry.call(Call::Begin(replica.volume.clone(), head, start, chainer), deadline).await?;
        let (node, view, whole) = (self.clone(), view_of(reply), OnceCell::new());
        Ok(Box::new(Attempt {
            node,
            replica,
            entry,
            view,
            whole,
            began: Instant::now(),
            deadline,
            is_optimistic: false,
            built_on: BuiltOn::default(),
        }))
    }
}

fn view_of(reply: Reply) -> View {
    let Reply::Run(view) = reply else { unreachable!("it has sent no proposal") };
    view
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
        let fetch = || {
            Box::pin(in_time(self.node.whole_commits(
                &self.entry,
                &self.replica.volume,
                &self.view,
            )))
        };
        self.whole.get_or_try_init(fetch).await
    }

    /// Applies the provisional commits to the durable `images` of `pages`.
    async fn bring_to_tip(&self, pages: &[PageNo], mut images: Vec<Page>) -> Result<Vec<Page>> {
        let provisional = match self.view.covers(pages) {
            true => &self.view.provisional,
            false => self.whole_commits().await?,
        };
        if !provisional.is_empty() {
            let (history, volume) = (&self.node.env.history, &self.replica.volume);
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

    /// The transaction's next attempt.
    fn again(mut self: Box<Self>, view: View) -> Box<Self> {
        (self.view, self.whole, self.began) = (view, OnceCell::new(), Instant::now());
        self
    }
}

#[async_trait]
impl Transaction for Attempt {
    fn base(&self) -> Base {
        self.view.base
    }

    fn chain_role(&self) -> Option<ChainRole> {
        self.view.chain_role
    }

    fn build_on(&mut self, built_on: BuiltOn) {
        if self.view.chain_role.is_some() {
            self.view.base = built_on.base(self.view.base);
            self.built_on = built_on;
        }
    }

    fn held(&self) -> [&[Arc<Commit>]; 2] {
        [&self.view.provisional, self.whole.get().map_or(&[], |whole| whole)]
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

    fn read_now(&self, pages: &[PageNo]) -> Option<Vec<Page>> {
        let provisional =
            if self.view.covers(pages) { &self.view.provisional } else { self.whole.get()? };
        let images = self.replica.read_all(self.view.durable, pages)?;
        roll_forward(provisional, pages, images)
    }

    async fn read(&self, pages: &[PageNo]) -> Result<Vec<Page>> {
        if let Some(pages) = self.read_now(pages) {
            return Ok(pages);
        }
        Box::pin(in_time(async {
            let images = self.node.pages.pages(&self.replica, self.view.durable.lsn, pages).await?;
            self.bring_to_tip(pages, images).await
        }))
        .await
    }

    async fn read_cached(&self, pages: &[PageNo]) -> Result<Option<Vec<Page>>> {
        if let Some(pages) = self.read_now(pages) {
            return Ok(Some(pages));
        }
        Box::pin(in_time(async {
            match self.node.pages.pages_at_hand(&self.replica, self.view.durable, pages).await? {
                Some(images) => self.bring_to_tip(pages, images).await.map(Some),
                None => Ok(None),
            }
        }))
        .await
    }

    async fn wait_for_turn(
        mut self: Box<Self>,
        hold: Duration,
        waiter: NonZeroU64,
    ) -> Result<Box<dyn Transaction>> {
        let (node, volume, deadline) =
            (self.node.clone(), self.replica.volume.clone(), self.deadline);
        let turn = async move {
            let reply = self.entry.call(Call::AwaitTurn { hold, waiter }, deadline).await?;
            Ok(self.again(view_of(reply)))
        };
        node.current_turn(&volume, hold, deadline, turn).await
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
        let now = Instant::now();
        let (deadline, ran_for) = (now + REQUEST_TIME_MAX, now - self.began);
        let must_upload = self.node.must_upload(&proposal);
        let unuploaded = (must_upload && retry.is_none()).then(|| Box::new(proposal.clone()));
        let proposal = match must_upload {
            true => Box::pin(self.node.prepare(proposal, deadline)).await?,
            false => Arc::new(super::commits::storable(proposal)?),
        };
        let built_on = std::mem::take(&mut self.built_on);
        let commit = Call::Commit { proposal: proposal.clone(), retry, ran_for, built_on };
        match (self.entry.call(commit, deadline).await?, unuploaded) {
            (Reply::Run(view), _) => Ok(Outcome::Again(self.again(view))),
            (Reply::Saved(lsn), _) => {
                self.node.discard_if_twin_won(&proposal, lsn);
                Ok(Outcome::Done(lsn))
            }
            // The upload may have outlived its tenure. A plain commit makes as many as it takes.
            (Reply::Stale, Some(unuploaded)) => {
                self.node.driver.discard_upload(&proposal);
                Box::pin(self.node.commit(*unuploaded, deadline)).await.map(Outcome::Done)
            }
            // Its only copy is refused, so that is final.
            (Reply::Stale, None) if self.is_optimistic => {
                Err(Error::Conflict { head: self.view.durable.lsn })
            }
            (Reply::Stale, None) => {
                Box::pin(self.node.settle(&proposal, deadline)).await.map(Outcome::Done)
            }
        }
    }

    async fn confirm(
        mut self: Box<Self>,
        reads: PageSet,
        retry: Option<Duration>,
    ) -> Result<Outcome> {
        let deadline = Instant::now() + REQUEST_TIME_MAX;
        // A reader in a turn would wait for the tip to be durable.
        self.replica.predictor.lock().forget();
        let proposal = Arc::new(Proposal {
            volume: self.replica.volume.clone(),
            id: CommitId::from_random(self.node.env.host.random().into()),
            base: self.view.base,
            reads: Some(reads),
            changes: Changes::default(),
            resize: Resize::Fit,
            attributes: Default::default(),
        });
        let built_on = std::mem::take(&mut self.built_on);
        match self.entry.call(Call::Confirm { proposal, retry, built_on }, deadline).await? {
            Reply::Run(view) => Ok(Outcome::Again(self.again(view))),
            Reply::Saved(lsn) => Ok(Outcome::Done(lsn)),
            Reply::Stale => {
                let head =
                    timeout_at(deadline, self.node.reads.fresh_head(&self.replica.volume)).await;
                Err(Error::Conflict { head: head.map_err(|_| out_of_time())??.lsn })
            }
        }
    }
}
