//! Waits until all that a request saw and wrote is durable.

use std::sync::Arc;

use fencepost_core::{Error, Lsn, PageSet, Proposal};
use fencepost_service::Outcome;

use super::Attach;
use crate::Failure;
use crate::ids::Id;
use crate::session::Ending;
use crate::source::{Remote, Turn};
use crate::streams::Ticket;

/// The request's turn ends as the question is sent.
///
/// A turn is good for one tenure, which ends when the volume moves to another lane. A transaction
/// that `was_open` cannot run again, so it outlasts its turn if the volume has not changed since.
pub async fn settle(
    mut ending: Ending,
    remote: Remote,
    attach: Arc<Attach>,
    was_open: bool,
    ticket: Option<Ticket>,
) -> Result<Option<Lsn>, Failure> {
    if let Ending::Commit(turn, proposal) = &mut ending {
        attach(&*turn.transaction, turn.state, proposal);
    }
    match ending {
        Ending::Read(head) => Ok(Some(head.lsn)),
        Ending::Nothing => Ok(None),
        Ending::Await(state) => Ok(remote.await_head(state).await.map(|()| None)?),
        Ending::Confirm(turn) => {
            let state = turn.state;
            match turn.into_transaction().confirm(PageSet::all(), None).await {
                Err(Error::Conflict { head }) if was_open && head == state.lsn => {
                    Ok(remote.await_head(state).await.map(|()| Some(head))?)
                }
                outcome => Ok(Some(lsn_of(outcome?))),
            }
        }
        Ending::Commit(turn, proposal) if was_open => {
            commit_open(&remote, turn, *proposal, ticket).await.map(Some)
        }
        Ending::Commit(turn, proposal) => commit(&remote, turn, *proposal, ticket).await.map(Some),
    }
}

fn lsn_of(outcome: Outcome) -> Lsn {
    let Outcome::Done(lsn) = outcome else { unreachable!("no retry was asked for") };
    lsn
}

async fn commit(
    remote: &Remote,
    turn: Turn,
    proposal: Proposal,
    ticket: Option<Ticket>,
) -> Result<Lsn, Failure> {
    if let Some(ticket) = ticket.filter(|ticket| !ticket.covers(&turn)) {
        ticket.check(remote).await?;
    }
    Ok(lsn_of(turn.into_transaction().commit(proposal, None).await?))
}

/// Tries once more, and then once in each new tenure, while the volume stays as it was.
async fn commit_open(
    remote: &Remote,
    mut turn: Turn,
    proposal: Proposal,
    ticket: Option<Ticket>,
) -> Result<Lsn, Failure> {
    let (state, mut last_tenure) = (turn.state, None);
    loop {
        let (tenure, base) = (turn.tenure(), turn.transaction.base());
        match commit(remote, turn, Proposal { base, ..proposal.clone() }, ticket).await {
            Err(Failure { error: Error::Conflict { head }, .. })
                if head == state.lsn && tenure != last_tenure => {}
            outcome => return outcome,
        }
        let id = proposal.attributes.transaction().and_then(Id::parse);
        (last_tenure, turn) = (tenure, remote.turn_again(state, id.as_ref()).await?);
    }
}
