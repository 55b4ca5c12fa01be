//! The commits that an erasure may need first, which only a node can make.

use anyhow::{Context, Result, bail, ensure};
use fencepost::At;
use fencepost_bucket::Store;
use fencepost_core::{Head, Lsn, VolumeName};
use fencepost_log::read_states;
use fencepost_sql::hrana::Stmt;
use fencepost_sql_client::{Stream, error_code, may_pass};

use super::patiently;
use crate::commands::connect::Connect;

/// The nodes that `--node` names. None is asked unless a commit is needed.
pub struct Cluster<'a> {
    pub store: &'a Store,
    pub connect: &'a Connect,
}

impl Cluster<'_> {
    /// Deletes a dry run's fork, as each `migrate` does. A run that is still alive starts again.
    pub async fn delete(&self, fork: &VolumeName, seen: Head) -> Result<()> {
        self.check_cluster(fork, seen).await?;
        self.connect.client()?.delete(fork.as_str()).await?;
        Ok(())
    }

    /// Runs `VACUUM`, and gives the state that it makes, as the bucket has it. `seen` is an earlier one.
    ///
    /// A shop that sells leaves new traces all the time, and they look like a customer's. Only a
    /// `VACUUM` that begins after the command has is sure to come after the customer's deletion.
    pub async fn vacuum(
        &self,
        volume: &VolumeName,
        seen: Head,
        is_late: impl Fn() -> bool,
    ) -> Result<Head> {
        self.check_cluster(volume, seen).await?;
        let wanted = [(volume.clone(), Some(self.commit_vacuum(volume).await?))].into();
        let states = patiently(is_late, async || read_states(self.store, &wanted).await).await?;
        let state = *states.get(volume).context("the bucket has lost the volume")?;
        // A copy of the cluster has the earlier state too.
        self.check_cluster(volume, state).await.map(|()| state)
    }

    /// One whose answer is lost is simply run again.
    async fn commit_vacuum(&self, volume: &VolumeName) -> Result<Lsn> {
        let mut stream = Stream::new(self.connect.nodes()?, volume.clone());
        let mut tries = stream.tries();
        loop {
            match stream.once([Stmt::new("VACUUM", false)]).await {
                Ok((_, Some(error))) => bail!(error.message),
                Ok((results, None)) => {
                    let lsn = results.first().and_then(|result| result.replication_index);
                    return lsn.map(Lsn).context("that is no node's answer; check --node");
                }
                Err(error) => {
                    let code = error_code(&error);
                    if !(may_pass(code) && tries.pause(code).await) {
                        return Err(error);
                    }
                }
            }
        }
    }

    async fn check_cluster(&self, volume: &VolumeName, state: Head) -> Result<()> {
        let client = self.connect.client()?;
        let theirs = client.snapshot(volume.as_str(), At::Lsn(state.lsn)).await?;
        ensure!(theirs.head().is_same(&state), "--node is not of the cluster that --store names");
        Ok(())
    }
}
