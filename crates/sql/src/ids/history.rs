//! All that a search needs of a node.

use async_trait::async_trait;
use fencepost_core::{Attributes, Error, Head, Lsn, Result, VolumeName};
use fencepost_service::At;

use crate::source::Remote;

/// A volume's durable commits.
#[async_trait]
pub trait History: Clone + Send + Sync + 'static {
    fn volume(&self) -> &VolumeName;

    /// Whether the state is one of them, as far as can still be told.
    async fn has(&self, state: Head) -> Result<bool>;

    /// All from after `after` up to `upto`, without their writes.
    async fn run(&self, after: Lsn, upto: Lsn) -> Result<Vec<(Head, Attributes)>>;
}

#[async_trait]
impl History for Remote {
    fn volume(&self) -> &VolumeName {
        &self.volume
    }

    async fn has(&self, state: Head) -> Result<bool> {
        // The caller may hold the turn, so this must not wait for one.
        let is_same = match self.service.head(&self.volume, At::Lsn(state.lsn)).await {
            // An erased commit has left a receipt.
            Err(Error::Expired { .. }) => {
                let run = self.run(state.lsn.previous(), state.lsn).await;
                run.map(|run| run.iter().any(|(head, _)| head.is_same(&state)))
            }
            head => head.map(|head| head.is_same(&state)),
        };
        match is_same {
            Err(error) if error.is_transient() => Err(error),
            is_same => Ok(is_same.unwrap_or(false)),
        }
    }

    async fn run(&self, mut after: Lsn, upto: Lsn) -> Result<Vec<(Head, Attributes)>> {
        let mut run = Vec::new();
        while after < upto {
            let commits = self.service.attributes(&self.volume, after, upto).await?;
            let ends = || Error::Unavailable(format!("this node has no commit after LSN {after}"));
            after = commits.last().ok_or_else(ends)?.0.lsn;
            run.extend(commits);
        }
        Ok(run)
    }
}
