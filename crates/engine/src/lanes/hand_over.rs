//! Passes a lane to another node. That one reads the log while commits go on, and is then given a fence.

use std::{future::pending, time::Duration};

use fencepost_core::Shard;
use fencepost_log::{Content, Fence, FenceKind, Slot};
use futures::future::join;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::{Departure, compactor::Compactor};
use crate::transport::{Call, call};

/// How long a node that is ready for a lane waits for its sequencer's fence.
pub(super) const FENCE_PATIENCE: Duration = Duration::from_secs(3);
/// One that has been ready for longer than this might give up before the fence is stored.
const READY_FOR: Duration = Duration::from_secs(1);
/// The manifest stays as it is for this long, so that a successor need not read it again.
const QUICK_READ: Duration = Duration::from_secs(2);
/// A successor has this long to read, as a full lane's log is slow to cross a thin link.
const READ_TIME_MAX: Duration = Duration::from_secs(30);

/// The lane has been offered to a node, which is reading its log.
pub(super) struct Offer(oneshot::Receiver<Ready>);

/// A node that has read it.
pub(super) struct Ready {
    successor: String,
    nonce: u64,
    since: Instant,
}

impl Offer {
    /// Waits for the offer's end, and leaves `None` in its place. It can be cancelled.
    pub async fn answer(offer: &mut Option<Self>) -> Option<Ready> {
        let Some(Self(answer)) = offer else { return pending().await };
        let ready = answer.await.ok();
        *offer = None;
        ready
    }
}

impl Compactor {
    /// Returns `Ok` if the successor is not ready soon. The lane then goes on here until it is.
    pub(super) async fn hand_over(&mut self, successor: String) -> Result<(), Departure> {
        if self.offer.is_none() {
            self.offer = Some(self.offer_to(successor));
        } else if !self.lane.env.is_stopping() {
            return Ok(());
        }
        let ready = timeout(QUICK_READ, Offer::answer(&mut self.offer)).await;
        self.leave_for(ready.ok().flatten()).await
    }

    fn offer_to(&self, successor: String) -> Offer {
        let (env, lane, (report, answer)) =
            (self.lane.env.clone(), self.lane.lane, oneshot::channel());
        self.lane.spawn(async move {
            let read = call::<Option<u64>>(&*env.network, &successor, Call::Receive(lane));
            if let Ok(Some(Some(nonce))) = timeout(READ_TIME_MAX, read).await {
                drop(report.send(Ready { successor, nonce, since: Instant::now() }));
            }
        });
        Offer(answer)
    }

    /// Ends the lane here, if there is a successor that still waits for it.
    pub(super) async fn leave_for(&mut self, ready: Option<Ready>) -> Result<(), Departure> {
        let Some(Ready { successor, nonce, .. }) =
            ready.filter(|it| it.since.elapsed() < READY_FOR)
        else {
            return Ok(());
        };
        self.await_unlocked(Shard::all().collect()).await;
        let slots = self.close(Shard::all(), Some(successor));
        let content = Content::Fence(Fence { successor: nonce, kind: FenceKind::HandOver });
        let fence = Slot { position: self.lane.epoch.slot(slots), content };
        let stored = fence.create(&self.lane.env.store, self.lane.lane);
        drop(join(stored, self.lane.drained(slots)).await);
        Err(Departure::HandedOver)
    }
}
