//! Commits that belong to no attempt, and the uploads of those that are too large for a slot.

use std::{convert::Infallible, sync::Arc};

use fencepost_bucket::envelope::check_page_count;
use fencepost_core::{Changes, Error, Lsn, Proposal, Result, Shard, VolumeName, Write, Writes};
use fencepost_edge::{Call, Reply};
use fencepost_sequencer::{Answer, Question};
use futures::{StreamExt, stream, stream::BoxStream};
use tokio::time::{Instant, sleep, timeout_at};

use super::Transactions;
use crate::deadline::{in_time, out_of_time, unexpected};
use crate::lanes::UPLOAD_NOTICE_GAP;
use crate::transport::{Order, ToLane};

/// Checks a proposal, also against the stored format. A sequencer of release 0.6 could not even decode
/// a write past its limit.
pub(super) fn storable(proposal: Proposal) -> Result<Proposal> {
    check_page_count(proposal.end())?;
    proposal.checked()
}

impl Transactions {
    pub async fn commit(self: &Arc<Self>, proposal: Proposal, deadline: Instant) -> Result<Lsn> {
        // One that belongs to a turn, or that its writer has uploaded, has started already.
        let is_in_turn =
            proposal.base.tip.is_some() && self.replicas.get(&proposal.volume).is_some();
        if !is_in_turn && proposal.changes.bulk().is_none() {
            let admitted = self.routes.admit(&proposal.volume, &*self.env.host);
            timeout_at(deadline, admitted).await.map_err(|_| out_of_time())??;
        }
        // An upload serves one tenure. If that ends first, the writes are uploaded again.
        while self.must_upload(&proposal) {
            let uploaded = self.prepare(proposal.clone(), deadline).await?;
            if let Some(lsn) = self.try_to_settle(&uploaded, deadline).await? {
                return Ok(lsn);
            }
        }
        self.settle(&self.prepare(proposal, deadline).await?, deadline).await
    }

    pub(super) fn must_upload(&self, proposal: &Proposal) -> bool {
        proposal.changes.bulk().is_none()
            && !proposal.changes.inline().has_shifts()
            && proposal.changes.weight_bytes() > self.env.config.tuning.inline_bytes_max
    }

    pub async fn upload(
        &self,
        volume: &VolumeName,
        mut writes: BoxStream<'static, Result<Vec<Write>>>,
    ) -> Result<Changes> {
        let (mut first, mut bytes) = (Vec::new(), 0);
        while bytes <= self.env.config.tuning.inline_bytes_max {
            let Some(batch) = writes.next().await.transpose()? else {
                return Writes::pack(first.iter().map(Write::borrowed)).map(Changes::Inline);
            };
            bytes += batch.iter().map(|write| size_of::<Write>() + write.data.len()).sum::<usize>();
            first.extend(batch);
        }
        let tenure = match in_time(self.routes.ask(Question::Tenure(volume.shard()))).await? {
            Answer::Tenure(tenure) => tenure,
            other => return Err(unexpected(&other)),
        };
        let writes = stream::iter([Ok(first)]).chain(writes).boxed();
        let nonce = self.env.history.upload_nonce(volume);
        tokio::select! {
            biased;
            bulk = self.env.history.upload_as(volume, (tenure, nonce), writes) => {
                Ok(Changes::Bulk(Box::new(bulk?)))
            }
            never = self.keep_from_sweeps(volume.shard(), nonce) => match never {},
        }
    }

    async fn keep_from_sweeps(&self, shard: Shard, nonce: u64) -> Infallible {
        loop {
            sleep(UPLOAD_NOTICE_GAP).await;
            if let Some(link) = self.routes.link_now(shard) {
                link.send(ToLane::Order(Order::Spare(shard, nonce)));
            }
        }
    }

    /// Checks a proposal, and uploads its writes if they are too large for a slot.
    pub(super) async fn prepare(
        self: &Arc<Self>,
        proposal: Proposal,
        deadline: Instant,
    ) -> Result<Arc<Proposal>> {
        let mut proposal = storable(proposal)?;
        if self.must_upload(&proposal)
            && let Changes::Inline(writes) = &proposal.changes
        {
            let writes = stream::iter([Ok(writes.shared().collect())]).boxed();
            let (this, volume) = (self.clone(), proposal.volume.clone());
            // The caller may be on the loop.
            let upload =
                self.env.host.run(Box::pin(async move { this.upload(&volume, writes).await }));
            proposal.changes = timeout_at(deadline, upload).await.map_err(|_| out_of_time())??;
        }
        Ok(Arc::new(proposal))
    }

    /// Sends a proposal for a final answer.
    pub(super) async fn settle(
        self: &Arc<Self>,
        proposal: &Arc<Proposal>,
        deadline: Instant,
    ) -> Result<Lsn> {
        let outdated =
            "the volume's sequencer changed during the upload, or was out of reach; send it again";
        self.try_to_settle(proposal, deadline)
            .await?
            .ok_or_else(|| Error::Unavailable(outdated.into()))
    }

    /// `None` if its upload has outlived the tenure that it was made for.
    async fn try_to_settle(
        self: &Arc<Self>,
        proposal: &Arc<Proposal>,
        deadline: Instant,
    ) -> Result<Option<Lsn>> {
        let mut entry = self.driver.entry();
        let Reply::Saved(lsn) = entry.call(Call::Settle(proposal.clone()), deadline).await? else {
            return Ok(None);
        };
        self.discard_if_twin_won(proposal, lsn);
        Ok(Some(lsn))
    }

    /// Deletes a proposal's upload if the commit at `lsn` is an earlier copy with its own.
    pub(super) fn discard_if_twin_won(self: &Arc<Self>, proposal: &Arc<Proposal>, lsn: Lsn) {
        let Some(nonce) = proposal.changes.bulk().map(|bulk| bulk.nonce) else { return };
        let (this, proposal) = (self.clone(), proposal.clone());
        self.env.host.detach(async move {
            if let Ok(saved) =
                in_time(this.reads.commits(&proposal.volume, lsn.previous(), 1)).await
                && let [saved] = &saved[..]
                && saved.changes.bulk().is_none_or(|bulk| bulk.nonce != nonce)
            {
                this.driver.discard_upload(&proposal);
            }
        });
    }
}
