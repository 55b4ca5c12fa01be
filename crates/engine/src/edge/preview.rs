//! Shows a client that waits for a turn the latest tip that this node knows.
//!
//! On a busy volume a turn comes with dozens of commits that its client has not seen, and every other
//! writer waits while they are sent and decoded. With a preview, only the last few are.

use std::sync::Arc;

use fencepost_core::{Commit, Have, Head, Lsn, VolumeName};
use fencepost_service::CommitsSince;

use super::Transactions;
use crate::replicas::{After, Replica};

/// Fewer commits cost less than a message of their own.
const COMMITS_MIN: u64 = 4;
/// A client that is further behind catches up by itself.
const DURABLE_COMMITS_MAX: usize = 512;

impl Transactions {
    pub async fn preview(
        &self,
        volume: &VolumeName,
        have: Have,
        seen: Lsn,
    ) -> Option<CommitsSince> {
        let replica = self.replicas.get(volume)?;
        let mut grants = replica.last_grant.subscribe();
        loop {
            let queued = grants.borrow_and_update().clone();
            if queued.last().is_some_and(|tip| tip.lsn().since(seen) >= COMMITS_MIN) {
                return leading_to_tip(&replica, have.state, &queued);
            }
            grants.changed().await.ok()?;
        }
    }
}

/// The durable commits after `from`, and then those of a grant that go on from there.
fn leading_to_tip(replica: &Replica, from: Head, queued: &[Arc<Commit>]) -> Option<CommitsSince> {
    let After::Commits(mut commits, _) = replica.after(from.lsn, DURABLE_COMMITS_MAX, usize::MAX)
    else {
        return None;
    };
    if commits.first().is_some_and(|first| !first.follows(&from)) {
        return None;
    }
    let durable = commits.last().map_or(from, |last| last.head);
    commits.extend_from_slice(going_on_from(durable, queued));
    (!commits.is_empty()).then_some(CommitsSince { from, commits, durable: durable.lsn })
}

/// A grant may be a deposed sequencer's. Its successor can have saved the same writes at a later
/// time, so an equal checksum does not show that the grant's other commits follow.
fn going_on_from(state: Head, queued: &[Arc<Commit>]) -> &[Arc<Commit>] {
    let later = &queued[queued.partition_point(|commit| commit.lsn() <= state.lsn)..];
    if later.first().is_some_and(|next| next.follows(&state)) { later } else { &[] }
}

#[cfg(test)]
mod tests {
    use fencepost_core::{Changes, CommitId, Proposal, Resize, Timestamp};

    use super::*;

    #[test]
    fn a_lost_tip_does_not_go_on_from_a_commit_that_was_saved_again() {
        let commit = |before: Head, time| {
            let proposal = Proposal {
                volume: "shop".parse().unwrap(),
                id: CommitId::from_random(0),
                base: before.lsn.into(),
                reads: None,
                changes: Changes::default(),
                resize: Resize::Fit,
                attributes: Default::default(),
            };
            Arc::new(proposal.into_commit(&before, Timestamp(time)))
        };
        let first = commit(Head::default(), 1);
        let queued = [first.clone(), commit(first.head, 2)];
        assert_eq!(going_on_from(Head::default(), &queued).len(), 2);
        assert_eq!(going_on_from(first.head, &queued).len(), 1);

        let again = commit(Head::default(), 9).head;
        assert!(again.is_same(&first.head));
        assert!(going_on_from(again, &queued).is_empty());
    }
}
