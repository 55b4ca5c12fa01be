//! Finds out what became of a request that was passed to a sequencer, which then fell silent.
//!
//! Such a request may run only in the tenure that its sender knew. So once a later tenure grants a
//! turn, the request's commit is in the history or never will be. If it is not, the request runs
//! afresh. If it is, its results were lost with the sequencer, and a *replay* makes them again: the
//! request runs on the state before that commit, and counts only if it writes the very same bytes.

use std::{num::NonZeroU64, sync::Arc, time::Duration};

use async_trait::async_trait;
use fencepost_core::{
    Base, Commit, CommitId, Error, Have, Head, Lsn, Page, PageNo, PageSet, Proposal, Result, Tenure,
};
use fencepost_service::{At, CommitsSince, Outcome, Transaction};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Failure;
use crate::source::{Remote, Source};

/// The pause between two looks at a volume whose sequencer has not changed yet.
const LOOK_GAP: Duration = Duration::from_millis(100);

/// A commit that is saved, and the tenure in which it was made.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Saved {
    /// Its LSN.
    pub lsn: Lsn,
    /// That of the sequencer which granted its turn.
    pub tenure: Tenure,
}

/// The turns in which a request that is known to write may start.
#[derive(Clone, Default)]
pub enum Terms {
    /// Any.
    #[default]
    Any,
    /// Those of one tenure. In another it is [declined](Failure::is_declined).
    Within(Tenure),
    /// None, as it has made this commit already. It is replayed.
    Replay(Arc<Commit>),
}

impl Terms {
    pub(crate) async fn turn(&self, remote: &Remote) -> Result<Source, Failure> {
        let transaction = match self {
            Self::Replay(commit) => Box::new(Replay::of(commit, remote).await?),
            Self::Any | Self::Within(_) => remote.begin().await?,
        };
        match self {
            Self::Within(tenure) if tenure_of(&*transaction) != *tenure => Err(Failure::declined()),
            _ => Ok(Source::in_turn(transaction).await?),
        }
    }
}

/// A replay has the default, which is earlier than any sequencer's.
pub fn tenure_of(turn: &dyn Transaction) -> Tenure {
    turn.base().tip.map(|tip| tip.tenure).unwrap_or_default()
}

/// The commit with `id`, of a request that was sent after `earlier` and bound to its tenure. It
/// waits until there is one, or until there never will be.
pub async fn commit_of(remote: &Remote, id: &CommitId, earlier: Saved) -> Option<Arc<Commit>> {
    let mut searched = earlier.lsn;
    loop {
        let look = async {
            let (tenure, head) = {
                let turn = remote.begin().await?;
                (tenure_of(&*turn), turn.commits_since(Have::default()).await?.durable)
            };
            while searched < head {
                for commit in remote.commits(searched, head).await? {
                    if commit.id == *id {
                        return Ok(Some(Some(commit)));
                    }
                    searched = commit.lsn();
                }
            }
            Ok::<_, Error>((tenure > earlier.tenure).then_some(None))
        };
        match look.await {
            Ok(Some(verdict)) => return verdict,
            Ok(None) | Err(_) => sleep(LOOK_GAP).await,
        }
    }
}

/// Stands in for the turn in which a commit was made. It saves nothing.
struct Replay {
    remote: Remote,
    before: Head,
    commit: Arc<Commit>,
}

impl Replay {
    async fn of(commit: &Arc<Commit>, remote: &Remote) -> Result<Self> {
        let before = remote.service.head(&remote.volume, At::Lsn(commit.lsn().previous())).await?;
        Ok(Self { remote: remote.clone(), before, commit: commit.clone() })
    }

    fn differs(&self) -> Error {
        Error::OutcomeUnknown { id: self.commit.id.clone() }
    }
}

#[async_trait]
impl Transaction for Replay {
    fn base(&self) -> Base {
        self.before.into()
    }

    fn page_count(&self) -> u32 {
        self.before.page_count
    }

    async fn commits_since(&self, _: Have) -> Result<CommitsSince> {
        Ok(CommitsSince { from: self.before, commits: Vec::new(), durable: self.before.lsn })
    }

    async fn wait_for_turn(
        self: Box<Self>,
        _: Duration,
        _: NonZeroU64,
    ) -> Result<Box<dyn Transaction>> {
        Ok(self)
    }

    async fn read(&self, pages: &[PageNo]) -> Result<Vec<Page>> {
        self.remote.read_at(self.before, pages).await
    }

    async fn commit(self: Box<Self>, proposal: Proposal, _: Option<Duration>) -> Result<Outcome> {
        let again = proposal.checked()?.into_commit(&self.before, self.commit.head.time);
        let is_same = again.head.is_same(&self.commit.head);
        is_same.then(|| Outcome::Done(again.lsn())).ok_or_else(|| self.differs())
    }

    async fn confirm(self: Box<Self>, _: PageSet, _: Option<Duration>) -> Result<Outcome> {
        Err(self.differs())
    }
}
