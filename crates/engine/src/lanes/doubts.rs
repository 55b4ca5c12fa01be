//! Keeps a shard closed until its history has been compared with its folder.

use std::time::Duration;

use fencepost_core::{Result, Shard, Tenure};
use fencepost_history::{Edit, Reach};
use fencepost_log::Manifest;
use fencepost_sequencer::Sequencer;
use tokio::time::sleep;

use super::compactor::Compactor;
use super::jobs::{Done, Holding};

const RETRY_GAP: Duration = Duration::from_secs(1);

/// Call it before any node can ask about these shards.
pub fn close_if_in_doubt(sequencer: &mut Sequencer, arrived: &[(Shard, Reach)], of: &Manifest) {
    let in_doubt = of.held().filter(|(.., history)| history.is_in_doubt()).map(|(shard, ..)| shard);
    for shard in in_doubt.filter(|shard| arrived.iter().any(|(new, _)| new == shard)) {
        sequencer.close(shard);
    }
}

impl Compactor {
    /// Takes in shards that have arrived, each with how far its volumes had come.
    pub(super) fn inherit(&mut self, arrived: Vec<(Shard, Reach)>) {
        for (shard, reach) in arrived {
            self.plan_sweeps(shard, reach.clone());
            let Some(Holding { tenure, history, .. }) =
                self.holding(shard).filter(|held| held.history.is_in_doubt())
            else {
                continue;
            };
            let env = self.lane.env.clone();
            self.jobs.start(async move {
                loop {
                    match env.history.settle(shard, &history, &reach).await {
                        Err(error) if error.is_transient() => {
                            tracing::warn!(%shard, "a shard waits until its folder can be read: {error}")
                        }
                        verdict => return Done::Settled(shard, tenure, verdict.map(Box::new)),
                    }
                    sleep(RETRY_GAP).await;
                }
            });
        }
    }

    /// Opens a shard that was in doubt. If it is damaged, the doubt stays for the next tenure.
    pub(super) fn settle(&mut self, shard: Shard, tenure: Tenure, verdict: Result<Box<Edit>>) {
        if self.holding(shard).is_none_or(|held| held.tenure != tenure) {
            return;
        }
        let damage = verdict.map(|edit| self.amend(shard, &edit)).err();
        self.lane.with(|core| {
            damage.into_iter().for_each(|damage| core.sequencer.condemn(shard, damage));
            core.sequencer.open(shard);
            self.lane.announce(core);
        });
    }
}
