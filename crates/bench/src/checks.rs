//! The outcome of auditing a run's volumes.

use std::sync::Arc;

use anyhow::Result;
use fencepost_check::Verdict;
use fencepost_client::Client;
use futures::{Stream, StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

use crate::ledger::Ledger;
use crate::rig::Rig;

/// However many parts share the work, each audits this many volumes at once. An audit mostly waits
/// for the store.
pub const AT_ONCE_MIN: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checks {
    pub verdict: Verdict,
    /// Volumes whose history could not be read, or some of whose answers were lost with a part.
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
        let (clients, count, part) = (rig.clients()?, ledgers.len(), rig.options.part());
        let audits = stream::iter(ledgers).enumerate().map(|(number, ledger)| {
            let [first, second] = Self::pair(rig, &clients, number);
            let audit = async move { (ledger.audit(&first, &second, None).await, ledger) };
            AbortOnDropHandle::new(tokio::spawn(audit))
        });
        let at_once = at_once.div_ceil(part.count).max(AT_ONCE_MIN.min(at_once));
        self.gather(audits.buffer_unordered(at_once), count).await
    }

    /// The nodes that give the snapshot and the history of this part's volume of this number.
    /// Parts start at different nodes, and one that is beside a node takes its snapshots there.
    pub fn pair(rig: &Rig, clients: &[Client], number: usize) -> [Client; 2] {
        let (part, nodes) = (rig.options.part().index, clients.len());
        let steps = if rig.options.running.beside.is_empty() {
            [number, number + 1]
        } else {
            [0, 1 + number % (nodes - 1).max(1)]
        };
        steps.map(|step| clients[(part + step) % nodes].clone())
    }

    /// Adds up the audits of `count` volumes, as far as the first that could not be made.
    pub async fn gather(
        &mut self,
        mut audits: impl Stream<Item = Result<(Result<Verdict>, Arc<Ledger>), JoinError>> + Unpin,
        count: usize,
    ) -> Result<()> {
        let mut left = count;
        while let Some(audited) = audits.next().await {
            match audited? {
                (Ok(verdict), ledger) => {
                    self.verdict.absorb(&ledger.name, verdict);
                    self.unchecked += usize::from(!ledger.is_complete());
                }
                (Err(error), ledger) => {
                    eprintln!("cannot check {}: {error:#}", ledger.name);
                    break;
                }
            }
            left -= 1;
        }
        self.unchecked += left;
        Ok(())
    }
}
