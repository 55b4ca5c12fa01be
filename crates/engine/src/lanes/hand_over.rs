//! Passes a lane to another node. That one reads the log while commits go on, and is then given a fence.

use std::{convert::Infallible, sync::Arc, time::Duration};

use fencepost_core::{Lane, Shard};
use fencepost_log::{Content, Fence, FenceKind, Slot, Unleased};
use futures::future::{join, select_all};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::{Departure, compactor::Compactor};
use crate::env::Env;
use crate::transport::{Call, call};

/// How long a node that is ready for a lane waits for its sequencer's fence, after the last offer.
pub(super) const FENCE_PATIENCE: Duration = Duration::from_secs(3);
/// One that has been ready for longer than this might give up before the fence is stored.
const READY_FOR: Duration = Duration::from_secs(1);
/// The manifest stays as it is for this long, so that a successor need not read it again.
const QUICK_READ: Duration = Duration::from_secs(2);
/// A successor has this long to read, as a full lane's log is slow to cross a thin link.
const READ_TIME_MAX: Duration = Duration::from_secs(30);
/// The pause before an offer is repeated to a node that may still wait for the last one's fence.
const OFFER_AGAIN: Duration = Duration::from_millis(50);

/// The nodes that have been offered the lane, and are reading its log.
#[derive(Default)]
pub(super) struct Offers(Vec<(String, oneshot::Receiver<Ready>)>);

/// A node that has read it.
pub(super) struct Ready {
    successor: String,
    nonce: u64,
    since: Instant,
    read_time: Duration,
}

impl Offers {
    /// Waits for the first node that is ready. `None` if no offer is left. It can be cancelled.
    pub async fn first_ready(&mut self) -> Option<Ready> {
        while !self.0.is_empty() {
            let (answer, index, _) = select_all(self.0.iter_mut().map(|(_, answer)| answer)).await;
            self.0.remove(index);
            if let Ok(ready) = answer
                && ready.since.elapsed() < READY_FOR
            {
                return Some(ready);
            }
        }
        None
    }
}

impl Compactor {
    /// Returns `Ok` if the successor is not ready soon. The lane then goes on here until it is.
    pub(super) async fn hand_over(&mut self, successor: String) -> Result<(), Departure> {
        // Only a node that stops cannot wait for the end of an earlier offer.
        if !self.offers.0.is_empty() && !self.lane.env.is_stopping() {
            return Ok(());
        }
        if self.offers.0.iter().all(|(node, _)| *node != successor) {
            self.offers.0.push((successor.clone(), self.offer_to(successor)));
        }
        match timeout(QUICK_READ, self.offers.first_ready()).await {
            Ok(Some(ready)) => self.leave_for(ready).await,
            Ok(None) | Err(_) => Ok(()),
        }
    }

    fn offer_to(&self, successor: String) -> oneshot::Receiver<Ready> {
        let (env, lane, (report, answer)) =
            (self.lane.env.clone(), self.lane.lane, oneshot::channel());
        self.lane.spawn(async move {
            let began = Instant::now();
            let read = call::<Option<u64>>(&*env.network, &successor, Call::Receive(lane));
            if let Ok(Some(Some(nonce))) = timeout(READ_TIME_MAX, read).await {
                drop(report.send(Ready {
                    successor,
                    nonce,
                    since: Instant::now(),
                    read_time: began.elapsed(),
                }));
            }
        });
        answer
    }

    /// Ends the lane here once its open transactions have. It returns `Ok` as [`Self::hand_over`] does.
    pub(super) async fn leave_for(&mut self, ready: Ready) -> Result<(), Departure> {
        let shards = Vec::from_iter(Shard::all());
        if self.unlock_promptly(&shards).await {
            return Err(self.fence_for(ready).await);
        }
        if ready.read_time < QUICK_READ / 2 {
            // The successor stops waiting meanwhile, and then reads the manifest as it has become.
            self.outwait_holders(&shards, ready.since + FENCE_PATIENCE).await?;
        } else {
            // SQL's writers could not wait for a second read.
            let waiting = keep_waiting(self.lane.env.clone(), self.lane.lane, &ready.successor);
            tokio::select! {
                biased;
                never = waiting => match never {},
                waited = self.outwait_holders(&shards, Instant::now()) => waited?,
            }
        }
        if let Ok(ready) = timeout(QUICK_READ, self.offer_again(ready.successor)).await {
            return Err(self.fence_for(ready).await);
        }
        self.set_closing(&shards, false);
        Ok(())
    }

    async fn offer_again(&mut self, successor: String) -> Ready {
        loop {
            self.offers.0.push((successor.clone(), self.offer_to(successor.clone())));
            match self.offers.first_ready().await {
                Some(ready) => return ready,
                None => sleep(OFFER_AGAIN).await,
            }
        }
    }

    async fn fence_for(&mut self, Ready { successor, nonce, .. }: Ready) -> Departure {
        let slots = self.close(&Vec::from_iter(Shard::all()), Some(successor)).await;
        let content = Content::Fence(Fence { successor: nonce, kind: FenceKind::HandOver });
        let fence = Slot { position: self.lane.epoch.slot(slots), content };
        let stored = self.lane.slots.create(&fence, self.lane.lane, Unleased);
        drop(join(stored, self.lane.drained(slots)).await);
        Departure::HandedOver
    }
}

/// Repeats an offer, so that a successor which is ready goes on following the log.
async fn keep_waiting(env: Arc<Env>, lane: Lane, successor: &str) -> Infallible {
    loop {
        let offer = call::<Option<u64>>(&*env.network, successor, Call::Receive(lane));
        drop(join(timeout(READY_FOR, offer), sleep(READY_FOR / 2)).await);
    }
}
