//! What to tell a request whose stream is gone, though nobody knows that it ended without a commit.
//!
//! An earlier sending with the same baton may have committed, or may still be on its way. All
//! requests of one transaction commit under one id, so an [`Inquiry`] can cancel that id.

use std::sync::Arc;

use fencepost_core::{Commit, Error, Lsn, Result};
use fencepost_outcome::{BanWatch, Inquiry, Permit};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio_util::sync::CancellationToken;

use super::Number;
use crate::Failure;
use crate::source::{Remote, Turn};

/// The numbers whose requests this node is running, each with a sign of its end.
#[derive(Clone, Default)]
pub struct Runs(Arc<Mutex<FxHashMap<Number, CancellationToken>>>);

/// It lasts for as long as its request could still send a commit.
pub struct Run(Runs, Number);

/// A held stream's number, and when its commit must look for a ban.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub number: Number,
    watch: BanWatch,
}

impl Ticket {
    pub fn draw(after: Lsn, permit: Permit) -> Self {
        Self { number: Number::draw(after), watch: BanWatch::since(permit) }
    }

    pub fn next(self) -> Self {
        Self { number: self.number.next(), ..self }
    }

    /// Says whether a turn's sequencer would know of a recall.
    pub fn covers(&self, turn: &Turn) -> bool {
        !self.watch.must_look(turn.tenure(), turn.state.lsn)
    }

    /// Whether the sequencer is known to have changed, going by a `permit` that the node has had.
    pub fn is_behind(&self, permit: Permit) -> bool {
        self.watch.after_look_in(permit.tenure).is_some()
    }

    /// Looks for a ban now if the sequencer has changed, so that no turn has to wait for that.
    pub async fn renew(&mut self, remote: &Remote) -> Result<(), Failure> {
        let Some(homes) = remote.service.homes() else { return Ok(()) };
        let tenure = homes.permit(&remote.volume).await?.tenure;
        if let Some(watch) = self.watch.after_look_in(tenure) {
            self.check(remote).await?;
            self.watch = watch;
        }
        Ok(())
    }

    /// Must come between getting a turn that it does not cover, and committing in that.
    pub async fn check(self, remote: &Remote) -> Result<(), Failure> {
        match remote.service.homes() {
            Some(homes) if homes.is_banned(&self.number.commit_id()).await? => {
                Err(Failure::expired())
            }
            _ => Ok(()),
        }
    }
}

impl Runs {
    pub fn start(&self, number: Number) -> Arc<Run> {
        self.0.lock().insert(number, CancellationToken::new());
        Run(self.clone(), number).into()
    }

    /// The commit of a stream's transaction. With `None` there never will be one.
    pub async fn settle(
        &self,
        number: Number,
        is_open: bool,
        remote: &Remote,
    ) -> Result<Option<Arc<Commit>>> {
        let run = self.0.lock().get(&number).cloned();
        if let Some(run) = run {
            run.cancelled().await;
        } else if is_open {
            // An earlier sending may be running on a node that this one cannot reach. If it has a
            // turn, this comes after its commit.
            remote.begin().await?;
        }
        let commit = cancel(number, remote).await?;
        // The search began past the head, so it proves nothing. In release 0.3 all of a number was random.
        if commit.is_none() && remote.snapshot().await?.head.lsn < number.after() {
            return Err(Error::OutcomeUnknown { id: number.commit_id() });
        }
        Ok(commit)
    }
}

impl Run {
    pub fn number(&self) -> Number {
        self.1
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let Self(Runs(runs), number) = self;
        runs.lock().remove(number).inspect(|end| end.cancel());
    }
}

/// Stops a stream's transaction from committing, and gives its commit if that came first.
pub async fn cancel(number: Number, remote: &Remote) -> Result<Option<Arc<Commit>>> {
    let id = &number.commit_id();
    let (volume, unknown) = (&remote.volume, || Error::OutcomeUnknown { id: id.clone() });
    let homes = remote.service.homes().ok_or_else(unknown)?;
    homes.inquire(volume, id, Inquiry::cancel(number.after())).await
}
