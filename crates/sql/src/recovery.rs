//! The terms on which a request runs that another node has passed on.
//!
//! It may commit only within its sender's [`Permit`]. So if this node falls silent, the sender can
//! have the permit's sequencer refuse it, and then find its commit in the history or know that there
//! never will be one. If there is one, its results were lost, and a *replay* makes them again: the
//! request runs on the state before that commit, and counts only if it writes the very same bytes.

mod replay;

use std::sync::Arc;

use fencepost_core::{Commit, Error, Result};
use fencepost_service::Permit;
use futures::FutureExt;

use crate::runner::Seat;
use crate::source::{Remote, Source, Turn};
use crate::words::{leave_open, only_select};
use crate::{Failure, Request};
use replay::Replay;

/// The turns in which a request may commit.
#[derive(Clone, Default)]
pub enum Terms {
    /// Any.
    #[default]
    Any,
    /// Those that the permit covers. In another it is [declined](Failure::is_declined).
    Within(Permit),
    /// None, so that it needs no recall. If it asks for one, it is declined.
    Reading,
    /// None, as it has made this commit already. See [`Request::replay`].
    Replay(Arc<Commit>),
}

/// Whether a token only reads. One that writes may be refused for now, as by a node without the store.
pub fn only_reads(may_write: &Result<()>) -> bool {
    matches!(may_write, Err(Error::Forbidden(_)))
}

impl Request {
    /// With `false`, it is known that no run of it saves anything.
    pub fn may_commit(&self) -> bool {
        self.may_write.is_ok() && self.baton.state().might_commit(self.intent)
    }

    /// The answer if it cannot run now. An earlier sending with the same baton may have been saved.
    pub fn put_off(&self, why: Error) -> Failure {
        let may_be_saved = self.baton.state().might_have_committed(self.intent);
        self.baton.commit_id().filter(|_| may_be_saved).map_or_else(|| why.into(), Failure::unknown)
    }

    /// Whether it seems to leave a new transaction open.
    pub fn opens_transaction(&self) -> bool {
        !self.baton.state().is_held_open() && leave_open(&self.requests)
    }

    /// Whether it will very likely need no turn.
    pub fn only_selects(&self) -> bool {
        !self.will_write && only_select(&self.requests)
    }

    /// Has it only make the results of its `commit` again.
    pub fn replay(&mut self, commit: Arc<Commit>) {
        (self.id, self.will_write) = (commit.id.clone(), true);
        self.terms = Terms::Replay(commit);
    }
}

impl Terms {
    /// `seat` queues for a real turn.
    pub(crate) async fn turn(
        &self,
        remote: &Remote,
        seat: impl FnOnce() -> Seat,
    ) -> Result<Source, Failure> {
        let transaction = match self {
            Self::Replay(commit) => Box::new(Box::pin(Replay::of(commit, remote)).await?),
            Self::Reading => return Err(Failure::declined()),
            Self::Any | Self::Within(_) => seat().await?,
        };
        let source = Source::in_turn(transaction).await?;
        source.turn.iter().try_for_each(|turn| self.check(turn))?;
        Ok(source)
    }

    /// Stands in for a turn, on the node's latest state. That may be behind, so nothing that a run
    /// on it comes to is true until the sequencer has accepted its commit.
    pub(crate) fn optimistic(&self, remote: &Remote) -> Option<Source> {
        let tenure = match self {
            Self::Any => None,
            Self::Within(permit) => Some(permit.tenure),
            Self::Reading | Self::Replay(_) => return None,
        };
        Source::in_turn(remote.service.begin_optimistic(&remote.volume, tenure)?)
            .now_or_never()?
            .ok()
    }

    /// Must come before each commit is sent.
    pub(crate) fn check(&self, turn: &Turn) -> Result<(), Failure> {
        let permit = match self {
            Self::Any | Self::Replay(_) => return Ok(()),
            Self::Reading => return Err(Failure::declined()),
            Self::Within(permit) => permit,
        };
        if permit.covers(turn.tenure(), turn.state.lsn) { Ok(()) } else { Err(Failure::declined()) }
    }
}
