//! Has the replicas forget what retention has dropped, so that no node serves it from memory.

use std::{sync::Arc, time::Duration};

use fencepost_core::{Lsn, Result, Shard};
use tokio::time::sleep;

use super::{Reads, between};
use crate::{deadline::in_time, links::Followers};

const LOOK_GAP: Duration = Duration::from_secs(1);

impl Reads {
    pub async fn forget_expired(self: Arc<Self>) {
        loop {
            sleep(LOOK_GAP).await;
            for shard in self.replicas.take_trimmed() {
                let this = self.clone();
                self.env.host.detach(async move {
                    // A ledger that is gone has been replaced by a later pass, which is announced too.
                    if in_time(this.forget_in(shard)).await.is_err_and(|it| it.is_transient()) {
                        this.replicas.note_trimmed(shard);
                    }
                });
            }
        }
    }

    async fn forget_in(&self, shard: Shard) -> Result<()> {
        let Some(volume) = self.replicas.any_with_commits(shard) else { return Ok(()) };
        let located = self.ask_where(between(&volume, Lsn::EMPTY, Lsn::EMPTY)).await?;
        for (volume, oldest) in self.env.history.oldest(&located.history).await? {
            if let Some(replica) = self.replicas.get(&volume) {
                replica.head().inspect(|head| replica.forget_through(oldest.min(head.lsn)));
            }
        }
        Ok(())
    }
}
