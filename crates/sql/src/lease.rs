//! Answers an open transaction only while its node is sure to hold the volume.
//!
//! A turn or a reservation can end without its node's knowledge: its link is cut, or the sequencer is
//! replaced. Another writer may then have the volume, so the transaction's results no longer hold. The
//! sequencer therefore gives a short *lease*, within which it lets nobody else in, and nor does a successor.

use fencepost_core::Error;
use tokio::time::Instant;

use crate::Failure;
use crate::concurrent::Concurrent;
use crate::session::Session;
use crate::source::Remote;

/// Until when a turn or a reservation is known to be held.
#[derive(Clone, Copy, Default)]
pub struct Lease(Option<Instant>);

impl Lease {
    /// A lease on the turn or reservation `id` that reaches past the start of this call. With `None`,
    /// that is lost.
    pub async fn renewed(self, remote: &Remote, id: u64) -> Result<Option<Self>, Error> {
        let is_current = self.0.is_some_and(|until| Instant::now() < until);
        let Some(homes) = remote.service.homes().filter(|_| !is_current) else {
            return Ok(Some(self));
        };
        Ok(homes.lease(&remote.volume, id).await?.map(|until| Self(Some(until.into()))))
    }
}

/// Must come after a run, and before its results leave. `open` has the transaction that it has left open.
pub async fn confirm_locks(
    open: Option<&mut Session>,
    concurrent: Option<&Concurrent>,
) -> Result<(), Failure> {
    if let Some(concurrent) = concurrent.filter(|it| it.is_on_snapshot()) {
        return if concurrent.holds_its_locks().await? { Ok(()) } else { Err(Failure::blocked()) };
    }
    // If a transaction has ended in a turn, the sequencer has checked its reads.
    let Some(open) = open else { return Ok(()) };
    let Some(mut turn) = open.take_turn() else { return Ok(()) };
    let remote = Remote { is_reserved: false, ..open.connection.disk().remote.clone() };
    while let Some(tip) = turn.transaction.base().tip {
        if let Some(lease) = turn.lease.renewed(&remote, tip.turn).await? {
            turn.lease = lease;
            break;
        }
        // Its results still hold in another turn, if nobody has committed in between.
        let (state, ends_at) = (turn.state, turn.ends_at);
        drop(turn);
        let id = open.connection.naming().id.borrow().clone();
        turn = remote.turn_again(state, id.as_ref()).await?;
        turn.ends_at = ends_at;
    }
    open.put_turn(turn);
    Ok(())
}
