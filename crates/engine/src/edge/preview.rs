//! Shows a client that waits for a turn the latest tip that this node knows.
//!
//! On a busy volume a turn comes with dozens of commits that its client has not seen, and every other
//! writer waits while they are sent and decoded. With a preview, only the last few are.

use std::sync::Arc;

use fencepost_core::{Commit, Have, Head, Lsn, VolumeName};
use fencepost_service::CommitsSince;
use tokio::sync::watch;

use super::Edge;
use super::replica::{After, Replica};

/// Fewer commits cost less than a message of their own.
const COMMITS_MIN: u64 = 4;
/// A client that is further behind catches up by itself.
const DURABLE_COMMITS_MAX: usize = 512;

/// The head and the provisional commits of a volume's last grant.
#[derive(Default)]
pub struct LastGrant(watch::Sender<(Head, Vec<Arc<Commit>>)>);

impl LastGrant {
    pub fn set(&self, head: Head, queued: &[Arc<Commit>]) {
        self.0.send_replace((head, queued.to_vec()));
    }
}

impl Edge {
    pub async fn preview(
        &self,
        volume: &VolumeName,
        have: Have,
        seen: Lsn,
    ) -> Option<CommitsSince> {
        let replica = self.replicas.get(volume)?;
        let mut grants = replica.waiting.lock().last_grant.0.subscribe();
        loop {
            let (head, queued) = grants.borrow_and_update().clone();
            if queued.last().is_some_and(|tip| tip.lsn().since(seen) >= COMMITS_MIN) {
                return leading_to_tip(&replica, have.state, head, &queued);
            }
            grants.changed().await.ok()?;
        }
    }
}

/// The durable commits after `from`, and then those of a grant that go on from there.
fn leading_to_tip(
    replica: &Replica,
    from: Head,
    head: Head,
    queued: &[Arc<Commit>],
) -> Option<CommitsSince> {
    let After::Commits(mut commits, _) = replica.after(from.lsn, DURABLE_COMMITS_MAX, usize::MAX)
    else {
        return None;
    };
    if commits.first().is_some_and(|first| !first.follows(&from)) {
        return None;
    }
    let durable = commits.last().map_or(from, |last| last.head);
    let mut states = std::iter::once(head).chain(queued.iter().map(|commit| commit.head));
    if let Some(known) = states.position(|state| state.is_same(&durable)) {
        commits.extend_from_slice(&queued[known..]);
    }
    (!commits.is_empty()).then_some(CommitsSince { from, commits, durable: durable.lsn })
}
