//! Has the replicas forget what retention has dropped, so that no node serves it from memory.

use std::{sync::Arc, time::Duration};

use fencepost_core::{Lsn, Result, Shard, VolumeName};
use fencepost_sequencer::Locate;
use tokio::time::sleep;

use super::{Reads, Segments, between};
use crate::{deadline::in_time, links::Followers};

const LOOK_GAP: Duration = Duration::from_secs(1);

impl Reads {
    pub async fn forget_expired(self: Arc<Self>) {
        loop {
            sleep(LOOK_GAP).await;
            self.pauses.lock().tick(self.env.host.uptime());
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

    /// A node that has been paused may have missed a pass. So it asks before it serves a volume's past
    /// from memory, and gives the oldest state if it has learnt that.
    pub async fn forget_if_waking(&self, volume: &VolumeName) -> Result<Option<Lsn>> {
        let is_waking = self.pauses.lock().is_waking(self.env.host.uptime());
        if !is_waking || self.replicas.get(volume).is_none() {
            return Ok(None);
        }
        let read = |Segments { history, listed, volume, .. }| async move {
            Ok(history.oldest(&listed).await?.remove(&volume))
        };
        let locate = Locate { fresh: true, ..between(volume, Lsn::EMPTY, Lsn::EMPTY) };
        let oldest = Box::pin(self.locate(locate, read)).await?.0.flatten();
        Ok(oldest.inspect(|oldest| self.forget_before(volume, *oldest)))
    }

    async fn forget_in(&self, shard: Shard) -> Result<()> {
        let Some(volume) = self.replicas.any_with_commits(shard) else { return Ok(()) };
        let located = self.ask_where(between(&volume, Lsn::EMPTY, Lsn::EMPTY)).await?;
        for (volume, oldest) in self.env.history.oldest(&located.history).await? {
            self.forget_before(&volume, oldest);
        }
        Ok(())
    }

    fn forget_before(&self, volume: &VolumeName, oldest: Lsn) {
        if let Some(replica) = self.replicas.get(volume) {
            replica.head().inspect(|head| replica.forget_through(oldest.min(head.lsn)));
        }
    }
}
