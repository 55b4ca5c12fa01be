//! Divides memory among a node's lanes.
//!
//! They have some of their own, and may take half of the cache, whose pages then give way. Each lane
//! gets an equal part. What its table of volumes leaves of that is for commits.

use std::{convert::Infallible, sync::Arc, time::Duration};

use fencepost_sequencer::BacklogLimit;
use tokio::time::sleep;

use super::Running;
use crate::cache::Charge;

const OWN_BYTES: usize = 192 << 20;
/// Commits get one part in this many, however many volumes there are.
const COMMITS_SHARE: usize = 4;
const TICK: Duration = Duration::from_millis(100);

impl Running {
    pub(super) async fn keep_within_memory(self: &Arc<Self>) -> Infallible {
        let env = &self.env;
        let (_counted, mut of_cache) = (env.lanes_here.token(), Charge::new(env.cache.clone()));
        loop {
            let lanes = env.lanes_here.len();
            let part = (OWN_BYTES + env.config.cache_bytes / 2) / lanes;
            let (held_bytes, uncompacted_bytes) = self.with(|core| {
                let (volume_bytes, sequencer) =
                    (core.sequencer.volume_bytes(), &mut core.sequencer);
                let left = part.saturating_sub(volume_bytes);
                sequencer.backlog_limit = BacklogLimit::within(left.max(part / COMMITS_SHARE));
                (volume_bytes + sequencer.commit_bytes(), sequencer.uncompacted_bytes())
            });
            let taken_bytes = held_bytes.saturating_sub(OWN_BYTES / lanes);
            of_cache.set(taken_bytes, 0);
            // Young segments only borrow from the cache, so they give way to all of a backlog.
            let _room = env.history.set_aside((2 * uncompacted_bytes).saturating_sub(taken_bytes));
            sleep(TICK).await;
        }
    }

    pub(super) fn backlog_limit(&self) -> BacklogLimit {
        self.core.lock().sequencer.backlog_limit
    }
}
