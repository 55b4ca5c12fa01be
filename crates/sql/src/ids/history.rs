//! All that a search needs of a node.

use async_trait::async_trait;
use fencepost_core::{Attributes, Error, Head, Lsn, Result, VolumeName};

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
        self.has_saved(state).await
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
