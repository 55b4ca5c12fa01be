//! Sends a commit until its outcome is known.

use std::time::Duration;

use fencepost_core::{Proposal, limits::REQUEST_BYTES_MAX};
use fencepost_proto::{self as proto, CommitPart, CommitRequest, call};
use futures::{Stream, StreamExt};
use tokio::{sync::mpsc, time::Instant};
use tokio_stream::wrappers::ReceiverStream;

use crate::commit::{WRITE_BYTES, size_bytes};
use crate::node::{fault_of, silence};
use crate::route::Try;
use crate::{Client, Commit, CommitId, Error, ErrorKind, Lsn, Result};
use crate::{deadline::Deadline, error::Fault, retries::Tries, session::Reply};

/// A larger commit is streamed. This leaves room for the other calls of its batch.
const MESSAGE_BYTES_MAX: usize = REQUEST_BYTES_MAX / 2;
/// The size of each part of a streamed commit.
pub const PART_BYTES: usize = 1 << 20;
/// How long a node may take over one part, or over storing the last ones and committing.
const PART_TIME_MAX: Duration = Duration::from_secs(30);

impl Client {
    /// Saves a commit of any size, and returns its LSN once it is in the bucket.
    ///
    /// After an unknown outcome it sends the commit again, through any node. Any error but
    /// [`ErrorKind::OutcomeUnknown`] means that this call saved nothing.
    pub async fn commit(&self, commit: Commit) -> Result<Lsn> {
        self.deliver(commit, false, self.nodes.deadline()).await
    }

    /// Finds the outcome of a commit from [`Error::unsettled`], at any later time.
    ///
    /// It ends in the commit's LSN, in [`ErrorKind::Conflict`] if it is not saved and never will
    /// be, or in [`ErrorKind::OutcomeUnknown`] again. If it had not arrived, this may save it.
    pub async fn settle(&self, commit: Commit) -> Result<Lsn> {
        self.deliver(commit, true, self.nodes.deadline()).await
    }

    pub(crate) async fn deliver(
        &self,
        commit: Commit,
        in_doubt: bool,
        deadline: Deadline,
    ) -> Result<Lsn> {
        let proposal = commit.proposal()?;
        let tries = Tries::new(deadline, Some(&commit.volume));
        let sent = self.until_known(tries, in_doubt, |this| send(this, &proposal, deadline)).await;
        sent.map_err(|failure| failure.into_error(commit.id.clone(), Some(commit)))
    }

    /// Repeats a call that commits at most once however often it arrives.
    pub(crate) async fn until_known<'a, F>(
        &'a self,
        mut tries: Tries,
        mut in_doubt: bool,
        send: impl Fn(Try<'a>) -> F,
    ) -> Result<Lsn, Unsaved>
    where
        F: Future<Output = Result<Lsn, Fault>>,
    {
        let is_up = self.nodes.retries.wait_out_outage(&tries).await;
        is_up.map_err(|last_failure| Unsaved { last_failure, in_doubt })?;
        loop {
            let this = self.nodes.next_reachable(&tries).await;
            let fault = match send(this).await {
                Ok(lsn) => {
                    self.nodes.retries.answered();
                    return Ok(lsn);
                }
                Err(fault) => fault,
            };
            if fault.leaves_doubt() {
                in_doubt = true;
                self.nodes.retries.answered();
            }
            let failed = self.nodes.failed(&mut tries, this.index, fault).await;
            failed.map_err(|last_failure| Unsaved { last_failure, in_doubt })?;
        }
    }
}

/// The end of a commit that got no LSN.
pub struct Unsaved {
    pub last_failure: ErrorKind,
    /// Whether any send had an unknown outcome.
    pub in_doubt: bool,
}

impl Unsaved {
    pub fn into_error(self, id: CommitId, commit: Option<Commit>) -> Error {
        // Only a conflict speaks for earlier sends too. Even `invalid` and `too_large` may rest on
        // this one send, or on this node's memory.
        if self.in_doubt && !self.last_failure.is_conflict() {
            Error::unknown(id, self.last_failure, commit)
        } else {
            self.last_failure.into()
        }
    }
}

pub fn fits_a_message(proposal: &Proposal) -> bool {
    size_bytes(proposal) <= MESSAGE_BYTES_MAX
}

async fn send(this: Try<'_>, proposal: &Proposal, deadline: Deadline) -> Result<Lsn, Fault> {
    if fits_a_message(proposal) {
        let session = this.node.session(this.by).await?;
        let by = deadline.answer_to_upload_by(size_bytes(proposal));
        return match session.call(call::Kind::Commit(session.request(proposal)), by).await? {
            Reply::Commit(reply) => Ok(Lsn(reply.lsn)),
            _ => Err(Fault::misfit()),
        };
    }
    let mut request = CommitRequest::listed(proposal);
    let mut writes = std::mem::take(&mut request.writes).into_iter();
    let parts = std::iter::from_fn(move || {
        let (mut part, mut bytes) = (Vec::new(), 0);
        while bytes < PART_BYTES
            && let Some(write) = writes.next()
        {
            bytes += WRITE_BYTES + write.data.len();
            part.push(write);
        }
        (!part.is_empty()).then_some(Ok(part))
    });
    Box::pin(send_streamed(this, request, futures::stream::iter(parts))).await
}

/// Sends one commit in parts. If they end in an error, nothing is committed.
pub async fn send_streamed(
    this: Try<'_>,
    commit: CommitRequest,
    parts: impl Stream<Item = Result<Vec<proto::Write>, ErrorKind>>,
) -> Result<Lsn, Fault> {
    let url = &this.node.url;
    let seat = this.node.seat();
    let mut rpc = seat.rpc();
    let (sender, receiver) = mpsc::channel(2);
    let mut ended = false;
    let upload = async {
        // Owned here, as a node may answer only once the stream is closed.
        let sender = sender;
        let send = async |part| {
            let sent = tokio::time::timeout(PART_TIME_MAX, sender.send(part)).await;
            // If the stream has broken, the call's own answer says why.
            sent.map(|sent| sent.is_ok()).map_err(|_| silence(url))
        };
        let mut parts = std::pin::pin!(parts);
        let mut open = send(CommitPart { commit: Some(commit), ..Default::default() }).await?;
        while open && let Some(writes) = parts.next().await {
            open = send(CommitPart { writes: writes?, ..Default::default() }).await?;
        }
        ended = open && send(CommitPart { end: true, ..Default::default() }).await?;
        drop(sender);
        tokio::time::sleep_until(Instant::now() + PART_TIME_MAX).await;
        Err(silence(url))
    };
    let outcome = tokio::select! {
        biased;
        reply = rpc.commit_stream(ReceiverStream::new(receiver)) => match reply {
            Ok(reply) => Ok(Lsn(reply.into_inner().lsn)),
            Err(status) => Err(fault_of(url, &status)),
        },
        failed = upload => failed,
    };
    outcome.map_err(|fault| if ended { fault } else { fault.before_sending() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn once_a_send_is_in_doubt_only_a_conflict_says_that_nothing_is_saved() {
        let code = |last_failure, in_doubt| {
            Unsaved { last_failure, in_doubt }.into_error(CommitId::from_random(1), None).code()
        };
        for refusal in [ErrorKind::Invalid("stalled".into()), ErrorKind::TooLarge("here".into())] {
            assert_eq!(code(refusal.clone(), false), refusal.code());
            assert_eq!(code(refusal, true), "outcome_unknown");
        }
        assert_eq!(code(ErrorKind::Conflict { head: Lsn(2) }, true), "conflict");
    }

    #[test]
    fn a_commit_of_very_many_small_writes_is_streamed() {
        let write = |page| crate::Write { page, offset: 0, data: [1].as_slice().into() };
        let writes = (0..=(MESSAGE_BYTES_MAX / WRITE_BYTES) as u32).map(write);
        let commit = Commit::new("shop", Lsn(0)).unwrap().writes(writes);
        assert!(!fits_a_message(&commit.proposal().unwrap()));
    }
}
