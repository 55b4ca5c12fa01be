//! Takes a proposal to its sequencer, and sees it through takeovers to one of three outcomes.

use std::{mem, sync::Arc, time::Duration};

use fencepost_core::limits::REQUEST_TIME_MAX;
use fencepost_core::{
    Changes, Error, Head, Lsn, Proposal, Result, VolumeName, Write, check_writes,
};
use fencepost_sequencer::{Answer, Grant, Question};
use futures::{StreamExt, stream, stream::BoxStream};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Edge, table::Seat};
use crate::deadline::{in_time, out_of_time, unexpected};
use crate::transport::Path;

/// The pause after a refusal that does not settle an earlier copy.
const RESEND_GAP: Duration = Duration::from_millis(50);

/// What a sequencer made of a proposal, short of an error.
pub enum Sent {
    Saved(Lsn),
    /// See [`Answer::Stale`]. It may come with the peek that was asked for.
    Stale(Option<Box<Grant>>),
}

/// How a proposal is sent.
pub enum Sending<'a> {
    /// Other copies may exist, so only an LSN or a durable conflict will do.
    Final,
    /// It has never been sent, so a refusal at the tip is enough. That may bring a peek from this state.
    /// The function is called when a copy follows through the bucket, after a link has broken.
    First(Option<Seat>, Option<Head>, &'a mut (dyn FnMut() + Send)),
}

impl Edge {
    pub async fn commit(self: &Arc<Self>, proposal: Proposal, deadline: Instant) -> Result<Lsn> {
        match proposal.base.tip.zip(self.replicas.get(&proposal.volume)) {
            // It belongs to a turn, but goes past the turn's chain.
            Some((tip, replica)) => replica.waiting.lock().spoil(tip),
            // Its writer has uploaded it, so it has started already.
            None if proposal.changes.bulk().is_some() => {}
            None => {
                let admitted = self.routes.admit(&proposal.volume, &*self.env.host);
                timeout_at(deadline, admitted).await.map_err(|_| out_of_time())??;
            }
        }
        // An upload serves one tenure. If that ends first, the writes are uploaded again.
        while self.must_upload(&proposal) {
            let uploaded = self.prepare(proposal.clone(), deadline).await?;
            if let Sent::Saved(lsn) = self.try_to_settle(&uploaded, deadline).await? {
                return Ok(lsn);
            }
        }
        self.settle(&self.prepare(proposal, deadline).await?, deadline).await
    }

    pub(super) fn must_upload(&self, proposal: &Proposal) -> bool {
        proposal.changes.bulk().is_none()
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
                return check_writes(&first).map(|()| Changes::Inline(first));
            };
            bytes += batch.iter().map(|write| size_of::<Write>() + write.data.len()).sum::<usize>();
            first.extend(batch);
        }
        let tenure = match in_time(self.routes.ask(Question::Tenure(volume.shard()))).await? {
            Answer::Tenure(tenure) => tenure,
            other => return Err(unexpected(&other)),
        };
        let writes = stream::iter([Ok(first)]).chain(writes).boxed();
        Ok(Changes::Bulk(Box::new(self.env.history.upload(volume, tenure, writes).await?)))
    }

    /// Checks a proposal, and uploads its writes if they are too large for a slot.
    pub(super) async fn prepare(
        &self,
        proposal: Proposal,
        deadline: Instant,
    ) -> Result<Arc<Proposal>> {
        let mut proposal = proposal.checked()?;
        if self.must_upload(&proposal)
            && let Changes::Inline(writes) = &mut proposal.changes
        {
            let upload = Box::pin(
                self.upload(&proposal.volume, stream::iter([Ok(mem::take(writes))]).boxed()),
            );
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
        let outdated = "the volume's sequencer changed during the upload; send it again";
        match self.try_to_settle(proposal, deadline).await? {
            Sent::Saved(lsn) => Ok(lsn),
            Sent::Stale(_) => Err(Error::Unavailable(outdated.into())),
        }
    }

    /// [`Sent::Stale`] if its upload has outlived the tenure that it was made for.
    async fn try_to_settle(
        self: &Arc<Self>,
        proposal: &Arc<Proposal>,
        deadline: Instant,
    ) -> Result<Sent> {
        let outcome = self.send(proposal, Sending::Final, deadline).await;
        if outcome.as_ref().is_err_and(Error::is_conflict) {
            self.discard_upload(proposal);
        }
        outcome
    }

    /// Sends a proposal until it has an answer.
    pub(super) async fn send(
        self: &Arc<Self>,
        proposal: &Arc<Proposal>,
        sending: Sending<'_>,
        deadline: Instant,
    ) -> Result<Sent> {
        let (is_first, mut seat, peek, mut on_slow_resend) = match sending {
            Sending::Final => (false, None, None, None),
            Sending::First(seat, peek, notice) => (true, seat, peek, Some(notice)),
        };
        // Whether a copy is out whose answer we have not seen. It may be saved at any time.
        let mut in_doubt = false;
        let attempts = async {
            loop {
                let was_in_doubt = in_doubt;
                let answer = match self.routes.link(proposal.volume.shard()).await {
                    Err(trouble) => Some(Err(trouble)),
                    Ok(link) => {
                        let only_copy = is_first && !in_doubt;
                        let ask = |place| {
                            link.ask(Question::Commit {
                                proposal: proposal.clone(),
                                only_copy,
                                place,
                                peek,
                            })
                        };
                        let asked = match seat.take() {
                            Some(seat) => seat.pass_on(proposal, |place| ask(Some(place))),
                            None => ask(None),
                        };
                        if in_doubt
                            && link.path == Path::Inbox
                            && let Some(notice) = on_slow_resend.take()
                        {
                            notice();
                        }
                        in_doubt = true;
                        asked.answer().await
                    }
                };
                in_doubt = was_in_doubt || answer.is_none();
                match answer {
                    Some(Ok(Answer::Saved(lsn))) => {
                        self.discard_if_twin_won(proposal, lsn);
                        return Ok(Sent::Saved(lsn));
                    }
                    Some(Ok(Answer::Stale)) => return Ok(Sent::Stale(None)),
                    Some(Ok(Answer::Turn(peek))) => return Ok(Sent::Stale(Some(peek.into()))),
                    // Its writer would upload it again, and leave this upload behind.
                    Some(Err(Error::Overloaded(_)))
                        if !is_first && proposal.changes.bulk().is_some() =>
                    {
                        sleep(RESEND_GAP).await
                    }
                    Some(Err(error)) if !in_doubt || error.is_conflict() => {
                        return Err(error);
                    }
                    Some(Err(error)) if !error.is_transient() => {
                        return Err(Error::OutcomeUnknown { id: proposal.id.clone() });
                    }
                    Some(Err(_)) => sleep(RESEND_GAP).await,
                    None | Some(Ok(_)) => self.routes.pause().await,
                }
            }
        };
        match timeout_at(deadline, attempts).await {
            Ok(outcome) => outcome,
            Err(_) if in_doubt => Err(Error::OutcomeUnknown { id: proposal.id.clone() }),
            Err(_) => Err(out_of_time()),
        }
    }

    /// Deletes a proposal's upload if the commit at `lsn` is an earlier copy with its own.
    fn discard_if_twin_won(self: &Arc<Self>, proposal: &Arc<Proposal>, lsn: Lsn) {
        let Some(nonce) = proposal.changes.bulk().map(|bulk| bulk.nonce) else { return };
        let (edge, proposal) = (self.clone(), proposal.clone());
        self.env.host.detach(async move {
            if let Ok(saved) =
                in_time(edge.reads.commits(&proposal.volume, lsn.previous(), 1)).await
                && let [saved] = &saved[..]
                && saved.changes.bulk().is_none_or(|bulk| bulk.nonce != nonce)
            {
                edge.discard_upload(&proposal);
            }
        });
    }

    /// Deletes the upload of a proposal that no sequencer will ever accept.
    pub(super) fn discard_upload(&self, proposal: &Proposal) {
        if let Some(bulk) = proposal.changes.bulk().cloned() {
            let (history, volume) = (self.env.history.clone(), proposal.volume.clone());
            self.env.host.detach(async move {
                // Later transactions of its turn may still be reading it.
                sleep(REQUEST_TIME_MAX).await;
                history.discard(&volume, &bulk).await;
            });
        }
    }
}
