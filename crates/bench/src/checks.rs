//! The outcome of auditing a run's volumes.

use std::sync::Arc;

use anyhow::Result;
use fencepost_check::Verdict;
use fencepost_client::Client;
use fencepost_core::VolumeName;
use futures::{Stream, StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

use crate::ledger::Ledger;
use crate::rig::Rig;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checks {
    pub verdict: Verdict,
    /// Volumes whose history could not be read, as the cluster did not answer.
    pub unchecked: usize,
}

impl Checks {
    /// Audits volumes that nobody uses any more. It gives up once the cluster stops answering.
    pub async fn audit(
        &mut self,
        rig: &Rig,
        ledgers: Vec<Arc<Ledger>>,
        at_once: usize,
    ) -> Result<()> {
        let (clients, count) = (rig.clients()?, ledgers.len());
        let audits = stream::iter(ledgers).enumerate().map(|(number, ledger)| {
            let [first, second] = Self::pair(&clients, number);
            let audit =
                async move { (ledger.audit(&first, &second, None).await, ledger.name.clone()) };
            AbortOnDropHandle::new(tokio::spawn(audit))
        });
        self.gather(audits.buffer_unordered(at_once.div_ceil(rig.options.part().count)), count)
            .await
    }

    /// The two nodes through which the volume of this number is audited.
    pub fn pair(clients: &[Client], number: usize) -> [Client; 2] {
        [0, 1].map(|step| clients[(number + step) % clients.len()].clone())
    }

    /// Adds up the audits of `count` volumes, as far as the first that could not be made.
    pub async fn gather(
        &mut self,
        mut audits: impl Stream<Item = Result<(Result<Verdict>, VolumeName), JoinError>> + Unpin,
        count: usize,
    ) -> Result<()> {
        let mut left = count;
        while let Some(audited) = audits.next().await {
            match audited? {
                (Ok(verdict), volume) => self.verdict.absorb(volume, verdict),
                (Err(error), volume) => {
                    eprintln!("cannot check {volume}: {error:#}");
                    break;
                }
            }
            left -= 1;
        }
        self.unchecked += left;
        Ok(())
    }
}
