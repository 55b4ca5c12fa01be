//! Notices a bucket that has stopped honouring conditions, and keeps lanes off this node meanwhile.
//!
//! On such a bucket a deposed sequencer overwrites its successor's fences, and both acknowledge.
//! A node that can read the bucket or its log buckets but not write them would only stall a lane, so it
//! stops asking for one.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};

use fencepost_bucket::{RequestKind, Store, probe_conditions, prove_conditions};
use fencepost_core::{Error, Lane, Result};
use fencepost_log::{LogSetting, SlotStore};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Running;
use crate::transport::{trial_key, try_put};

/// A lane probes when it starts, and then this often if it has stored a slot since.
pub(super) const PROBE_GAP: Duration = Duration::from_secs(3);
/// A trial put and its read have this long, or the time of so many reads on a slow store.
const TRIAL_TIME: Duration = Duration::from_millis(1500);
const TRIAL_READS: u32 = 10;

#[derive(Default)]
pub struct Fitness {
    /// Why this node may run no lane, if so.
    fault: Mutex<Option<Error>>,
    /// It still takes a lane that no other node does.
    cannot_write: AtomicBool,
}

impl Fitness {
    pub fn check(&self) -> Result<()> {
        self.fault.lock().clone().map_or(Ok(()), Err)
    }

    /// Whether others should plan lanes for this node.
    pub fn wants_lanes(&self) -> bool {
        !self.cannot_write.load(Relaxed)
    }

    /// Says whether a put is soon answered. If not, the node wants no lanes until one is.
    pub async fn try_writing(self: &Arc<Self>, store: &Store, lane: Lane) -> bool {
        let can_write = writes_soon(store, lane).await;
        if !can_write && !self.cannot_write.swap(true, Relaxed) {
            tracing::warn!(
                "this node's puts fail or are slow, so it is given no lane; check its permissions and its path to the object store"
            );
            let (this, store) = (self.clone(), store.clone());
            store.host().clone().detach(async move {
                while this.cannot_write.load(Relaxed) {
                    sleep(PROBE_GAP).await;
                    this.cannot_write.store(!writes_soon(&store, lane).await, Relaxed);
                }
            });
        }
        can_write
    }

    /// Ends the lane once a probe fails. One that gets no answer holds nothing up.
    pub async fn watch(self: Arc<Self>, lane: Arc<Running>) {
        let (key, mut probed_at) = (trial_key(lane.lane), None);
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
        if self.fault.lock().replace(fault.clone()).is_none() {
            tracing::error!(
                "this node runs no lane until the store passes its trial again: {fault}"
            );
            let store = lane.env.store.clone();
            lane.env.host.detach(async move {
                loop {
                    sleep(PROBE_GAP).await;
                    if prove_conditions(&store).await.is_ok() {
                        tracing::warn!("the store has passed its trial again");
                        return *self.fault.lock() = None;
                    }
                }
            });
        }
        lane.end(fault.into());
    }
}

async fn writes_soon(store: &Store, lane: Lane) -> bool {
    let time = TRIAL_TIME.max(store.usual_time(RequestKind::Get) * TRIAL_READS);
    let (main, log) =
        futures::join!(timeout(time, try_put(store, lane)), writes_log(store, lane, time));
    matches!(main, Ok(Ok(()))) && log
}

/// Tries the log buckets on which the lane's next epoch would lie, if there are any.
async fn writes_log(store: &Store, lane: Lane, main_time: Duration) -> bool {
    let setting = timeout(main_time, LogSetting::load_for_lanes(store)).await;
    let buckets = setting.ok().and_then(Result::ok).unwrap_or_default().buckets;
    let slots = SlotStore::new(store, &buckets);
    // The identity is read before and after, so this trial has twice the requests.
    let time = 2 * TRIAL_TIME.max(slots.usual_time(RequestKind::Get) * TRIAL_READS);
    slots.is_main() || matches!(timeout(time, slots.try_puts(lane)).await, Ok(Ok(())))
}
