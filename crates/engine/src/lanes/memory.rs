//! Divides memory among a node's lanes.
//!
//! They have some of their own, and may take half of the cache, whose pages then give way. Each lane
//! gets an equal part. What its table of volumes leaves of that is for commits. Once the tables
//! have taken all that commits can spare, no new volume is made. Those that exist are always carried.

use std::{convert::Infallible, sync::Arc, time::Duration};

use fencepost_sequencer::BacklogLimit;
use tokio::time::sleep;

use super::Running;
use crate::cache::{Budget, Charge};
use crate::config::Config;

/// Commits get one part in this many, however many volumes there are.
const COMMITS_SHARE: usize = 4;
const TICK: Duration = Duration::from_millis(100);

fn all_bytes(config: &Config) -> usize {
    config.tuning.lanes_own_bytes + config.cache_bytes / 2
}

pub fn volume_tables(config: &Config) -> Arc<Budget> {
    Budget::new(all_bytes(config) - all_bytes(config) / COMMITS_SHARE)
}

impl Running {
    pub(super) async fn keep_within_memory(self: &Arc<Self>) -> Infallible {
        let env = &self.env;
        let (_counted, mut of_cache) = (env.lanes_here.token(), Charge::new(env.cache.clone()));
        let mut of_tables = Charge::new(env.volume_tables.clone());
        loop {
            let lanes = env.lanes_here.len();
            let part = all_bytes(&env.config) / lanes;
            let (held_bytes, uncompacted_bytes) = self.with(|core| {
                let (volume_bytes, sequencer) =
                    (core.sequencer.volume_bytes(), &mut core.sequencer);
                of_tables.set(volume_bytes, 0);
                sequencer.is_full_of_volumes = env.volume_tables.fill() > 1.0;
                let left = part.saturating_sub(volume_bytes);
                sequencer.backlog_limit = BacklogLimit::within(left.max(part / COMMITS_SHARE));
                (volume_bytes + sequencer.commit_bytes(), sequencer.uncompacted_bytes())
            });
            let taken_bytes = held_bytes.saturating_sub(env.config.tuning.lanes_own_bytes / lanes);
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
