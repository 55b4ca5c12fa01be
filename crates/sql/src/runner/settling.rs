//! Waits until all that a request saw and wrote is durable.

use fencepost_core::{CommitId, Error, Head, Lsn, PageSet, Proposal};
use fencepost_service::Outcome;

use crate::Failure;
use crate::session::Ending;
use crate::source::{Remote, Turn};

/// The request's turn ends as the question is sent.
///
/// A turn is good for one tenure, which ends when the volume moves to another lane. A transaction
/// that `was_open` cannot run again, so it outlasts its turn if the volume has not changed since.
pub async fn settle(
    ending: Ending,
    remote: Remote,
    was_open: bool,
) -> Result<Option<Lsn>, Failure> {
    let (state, outcome, again) = match ending {
        Ending::Read(head) => return Ok(Some(head.lsn)),
        Ending::Nothing => return Ok(None),
        Ending::Await(state) => return Ok(remote.await_head(state).await.map(|()| None)?),
        Ending::Confirm(Turn { transaction, state, .. }) => {
            (state, transaction.confirm(PageSet::all(), None).await, None)
        }
        Ending::Commit(Turn { transaction, state, .. }, proposal) => {
            let again = was_open.then(|| Proposal { base: state.into(), ..*proposal.clone() });
            (state, transaction.commit(*proposal, None).await, again)
        }
    };
    match outcome {
        Ok(Outcome::Done(lsn)) => Ok(Some(lsn)),
        Ok(Outcome::Again(_)) => unreachable!("no retry was asked for"),
        Err(Error::Conflict { head }) if was_open && head == state.lsn => match again {
            Some(proposal) => commit_again(&remote, state, proposal).await.map(Some),
            None => Ok(remote.await_head(state).await.map(|()| Some(head))?),
        },
        Err(error) => Err(error.into()),
    }
}

/// The commits under the turn may be lost, and others with the same bytes be saved in their place.
/// One of those may be another sending of this transaction.
async fn commit_again(remote: &Remote, state: Head, proposal: Proposal) -> Result<Lsn, Failure> {
    if let Some(id) = proposal.attributes.transaction() {
        let id: CommitId = id.parse()?;
        remote.await_head(state).await?;
        if let Some(lsn) = remote.ids.find_saved(remote, state, &id).await? {
            return Err(Failure::already_saved(lsn));
        }
    }
    Ok(remote.service.commit(proposal).await?)
}
