//! Logs damage only once the lane is known to have been this node's when the damage was seen.
//!
//! A sequencer may have been replaced without knowing it, as after a pause. Its successor merges and
//! deletes segments, and the old sequencer then misses them in a bucket that is whole. A false alarm
//! could lead an operator to put a sound bucket back. The lease would not do as a test, because on
//! a slow bucket it is never held.

use std::{sync::Arc, time::Duration};

use fencepost_core::{Error, Shard, VolumeName};
use tokio::time::sleep;

use super::Running;

const PROOF_LOOK_GAP: Duration = Duration::from_millis(10);

impl Running {
    /// Has `log` tell of an error in the lane's segments. If the error is damage and the lane turns
    /// out to have a successor, nothing is logged.
    pub(super) fn log_as_owner(
        self: &Arc<Self>,
        error: Error,
        log: impl FnOnce(Error) + Send + 'static,
    ) {
        if !matches!(error, Error::Damaged { .. }) {
            return log(error);
        }
        let (lane, seen_at) = (self.clone(), self.env.host.uptime());
        self.spawn(async move {
            lane.proven_after(seen_at).await;
            log(error);
        });
    }

    /// Logs the shards that have been condemned since `logged`, and adds them to it.
    pub(super) fn log_condemned(self: &Arc<Self>, logged: &mut Vec<Shard>) {
        let core = self.core.lock();
        let damaged = Vec::from_iter(core.sequencer.damaged_shards());
        for &shard in damaged.iter().filter(|shard| !logged.contains(shard)) {
            let damage = core.sequencer.damage(shard).expect("a condemned shard has its damage");
            self.log_as_owner(damage.clone(), move |damage| {
                tracing::error!(%shard, "a shard's volumes cannot be served: {damage}");
            });
        }
        *logged = damaged;
    }

    /// A node has had durable commits of a volume that the log lacks. They may be a successor's, if
    /// this machine's clock stood still, so only a proof from `after` that shows them to be lost.
    pub(super) async fn report_loss(self: Arc<Self>, volume: VolumeName, after: Duration) {
        self.proven_after(after).await;
        let reason = format!(
            "a node has had later commits of {volume} than the log has, so its newest slots were \
             removed, or the bucket was put back while that node ran"
        );
        let damage = Error::damaged(format!("lanes/{}/", self.lane), reason);
        self.with(|core| core.sequencer.condemn(volume.shard(), damage));
    }

    /// Waits until a request that was sent after this uptime shows the lane to be unfenced.
    async fn proven_after(&self, uptime: Duration) {
        while self.core.lock().sequencer.proven_at() <= Some(uptime) {
            sleep(PROOF_LOOK_GAP).await;
        }
    }
}
