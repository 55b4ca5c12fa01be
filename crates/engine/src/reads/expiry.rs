//! Has the replicas forget what retention has dropped, so that no node serves it from memory.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use fencepost_core::{Error, Lsn, Result, VolumeName};
use fencepost_sequencer::Locate;
use futures::future::try_join_all;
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

    /// Once this succeeds, no replica in the volumes' shards has a state that had expired before the
    /// call, and the volumes' own such states are [refused](Self::refuse_erased).
    pub async fn forget_erased(&self, volumes: &[VolumeName]) -> Result<()> {
        let by_shard = BTreeMap::from_iter(volumes.iter().map(|it| (it.shard(), it)));
        let forget = async |one: &VolumeName| {
            let locate = Locate { fresh: true, ..between(one, Lsn::EMPTY, Lsn::EMPTY) };
            let oldest = in_time(self.forget_in_shard(locate)).await?;
            let named = volumes.iter().filter_map(|it| Some((it.clone(), *oldest.get(it)?)));
            self.erased.write().extend(named);
            Ok(())
        };
        try_join_all(by_shard.into_values().map(forget)).await.map(drop)
    }

    pub fn refuse_erased(&self, volume: &VolumeName, state: Lsn) -> Result<()> {
        let oldest = self.erased.read().get(volume).copied();
        let Some(oldest) = oldest.filter(|oldest| state < *oldest) else { return Ok(()) };
        // A head goes back only with the bucket, whose LSNs then name other states.
        if self.replicas.get(volume).and_then(|it| it.head()).is_some_and(|it| it.lsn < oldest) {
            self.erased.write().remove(volume);
            return Ok(());
        }
        Err(Error::Expired { oldest })
    }

    /// Gives the oldest state of each volume that has lost some.
    async fn forget_in_shard(&self, locate: Locate) -> Result<BTreeMap<VolumeName, Lsn>> {
        let (all, mut outcome) = (self.oldest_in_shard(locate).await?, Ok(()));
        for (volume, &oldest) in &all {
            let Some(replica) = self.replicas.get(volume) else { continue };
            // A replica without a state will start at the sequencer's head.
            let Some(head) = replica.head() else { continue };
            replica.forget_through(oldest.min(head.lsn));
            if head.lsn < oldest {
                outcome = Err(Error::Unavailable(format!("the replica of {volume} is behind")));
            }
        }
        outcome.map(|()| all)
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
