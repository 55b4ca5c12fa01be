//! Has the replicas forget what retention has dropped, so that no node serves it from memory.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use fencepost_core::{Error, Lsn, Result, VolumeName};
use fencepost_sequencer::Locate;
use tokio::time::sleep;

use super::{Reads, between};
use crate::{deadline::in_time, links::Followers};

const LOOK_GAP: Duration = Duration::from_secs(1);

impl Reads {
    /// Follows each pass of retention that a lane announces.
    pub async fn forget_expired(self: Arc<Self>) {
        loop {
            sleep(LOOK_GAP).await;
            for shard in self.replicas.take_trimmed() {
                let Some(volume) = self.replicas.any_with_commits(shard) else { continue };
                let this = self.clone();
                self.env.host.detach(async move {
                    let forget = this.forget_in_shard(between(&volume, Lsn::EMPTY, Lsn::EMPTY));
                    if in_time(forget).await.is_err_and(|it| it.is_transient()) {
                        this.replicas.note_trimmed(shard);
                    }
                });
            }
        }
    }

    /// Once this succeeds, no replica in the volume's shard has a state that had expired before the call.
    pub async fn forget_erased(&self, volume: &VolumeName) -> Result<()> {
        self.forget_in_shard(Locate { fresh: true, ..between(volume, Lsn::EMPTY, Lsn::EMPTY) })
            .await
    }

    async fn forget_in_shard(&self, locate: Locate) -> Result<()> {
        let mut outcome = Ok(());
        for (volume, oldest) in self.oldest_in_shard(locate).await? {
            let Some(replica) = self.replicas.get(&volume) else { continue };
            // A replica without a state will start at the sequencer's head.
            let Some(head) = replica.head() else { continue };
            replica.forget_through(oldest.min(head.lsn));
            if head.lsn < oldest {
                outcome = Err(Error::Unavailable(format!("the replica of {volume} is behind")));
            }
        }
        outcome
    }

    async fn oldest_in_shard(&self, locate: Locate) -> Result<BTreeMap<VolumeName, Lsn>> {
        let mut listed = self.ask_where(locate.clone()).await?.history;
        loop {
            let oldest = self.env.history.oldest(&listed).await;
            let Err(Error::Damaged { .. }) = oldest else { return oldest };
            // A ledger that a later pass has replaced is gone too. It is damage only if still listed.
            let latest = self.ask_where(Locate { fresh: true, ..locate.clone() }).await?.history;
            if mem::replace(&mut listed, latest) == listed {
                return oldest;
            }
        }
    }
}
