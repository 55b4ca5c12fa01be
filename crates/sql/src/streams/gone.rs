//! What to tell a request whose stream is gone, though nobody knows that it ended without a commit.
//!
//! An earlier sending with the same baton may have committed, or may still be on its way. All
//! requests with one baton commit under one id, so the sequencer can be told to refuse that id, and
//! the history then shows whether it was saved.

use std::sync::Arc;

use fencepost_core::{Commit, CommitId, Error, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use super::Number;
use crate::Failure;
use crate::source::Remote;

/// The numbers whose requests this node is running, each with a sign of its end.
#[derive(Clone, Default)]
pub struct Runs(Arc<Mutex<FxHashMap<Number, CancellationToken>>>);

/// It lasts for as long as its request could still send a commit.
pub struct Run(Runs, Number);

impl Runs {
    pub fn start(&self, number: Number) -> Arc<Run> {
        self.0.lock().insert(number, CancellationToken::new());
        Run(self.clone(), number).into()
    }

    /// Says `STREAM_EXPIRED`, which has clients run the transaction again, only if it was not saved.
    pub async fn verdict(
        &self,
        number: Number,
        is_open: bool,
        remote: &Remote,
        deadline: Instant,
    ) -> Failure {
        let (id, run) = (number.commit_id(), self.0.lock().get(&number).cloned());
        let settled = async {
            if let Some(run) = run {
                run.cancelled().await;
            } else if is_open {
                // An earlier sending may be running on a node that this one cannot reach, and could
                // outlast a refusal. If it has a turn, this comes after its commit.
                remote.begin().await?;
            }
            recall(number, &id, remote).await
        };
        match timeout_at(deadline, settled).await {
            Ok(Ok(None)) => Failure::expired(),
            Ok(Ok(Some(commit))) => Failure::baton_used(&commit),
            Ok(Err(_)) | Err(_) => Failure::unknown(id),
        }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let Self(Runs(runs), number) = self;
        runs.lock().remove(number).inspect(|end| end.cancel());
    }
}

async fn recall(number: Number, id: &CommitId, remote: &Remote) -> Result<Option<Arc<Commit>>> {
    let (volume, unknown) = (&remote.volume, || Error::OutcomeUnknown { id: id.clone() });
    let homes = remote.service.homes().ok_or_else(unknown)?;
    let mut permit = homes.permit(volume).await?;
    // A refusal holds for one tenure, while an open transaction may commit in the next.
    let upto = loop {
        if let Some(commit) = homes.recall(volume, id, permit).await? {
            return Ok(Some(commit));
        }
        let head = remote.snapshot().await?.head.lsn;
        let recalled_in = std::mem::replace(&mut permit, homes.permit(volume).await?).tenure;
        if permit.tenure == recalled_in {
            break head.max(permit.after);
        }
    };
    let mut searched = number.after();
    while searched < upto {
        for commit in remote.commits(searched, upto).await? {
            if commit.id == *id {
                return Ok(Some(commit));
            }
            searched = commit.lsn();
        }
    }
    Ok(None)
}
