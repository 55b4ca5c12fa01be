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
        match self.service.head(&self.volume, At::Lsn(state.lsn)).await {
            Err(error) if error.is_transient() => Err(error),
            head => Ok(head.is_ok_and(|head| head.is_same(&state))),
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
