//! Notices a bucket that has stopped honouring conditions, and keeps lanes off this node meanwhile.
//!
//! On such a bucket a deposed sequencer overwrites its successor's fences, and both acknowledge.

use std::{sync::Arc, time::Duration};

use fencepost_bucket::{probe_conditions, prove_conditions};
use fencepost_core::{Error, Result};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Running;

/// A lane probes when it starts, and then this often if it has stored a slot since.
const PROBE_GAP: Duration = Duration::from_secs(3);

/// Why this node may run no lane, if so.
#[derive(Default)]
pub struct Fitness(Mutex<Option<Error>>);

impl Fitness {
    pub fn check(&self) -> Result<()> {
        self.0.lock().clone().map_or(Ok(()), Err)
    }

    /// Ends the lane once a probe fails. One that gets no answer holds nothing up.
    pub async fn watch(self: Arc<Self>, lane: Arc<Running>) {
        let (key, mut probed_at) = (format!("probes/lane-{}", lane.lane), None);
        let fault = loop {
            let pause = sleep(PROBE_GAP);
            let slots = Some(lane.core.lock().sequencer.slots_durable());
            if std::mem::replace(&mut probed_at, slots) != slots
                && let Ok(Err(fault)) =
                    timeout(PROBE_GAP, probe_conditions(&lane.env.store, &key)).await
            {
                break fault;
            }
            pause.await;
            if let Err(fault) = self.check() {
                return lane.end(fault.into());
            }
        };
        if self.0.lock().replace(fault.clone()).is_none() {
            tracing::error!(
                "this node runs no lane until the store passes its trial again: {fault}"
            );
            let store = lane.env.store.clone();
            lane.env.host.detach(async move {
                loop {
                    sleep(PROBE_GAP).await;
                    if prove_conditions(&store).await.is_ok() {
                        tracing::warn!("the store has passed its trial again");
                        return *self.0.lock() = None;
                    }
                }
            });
        }
        lane.end(fault.into());
    }
}
