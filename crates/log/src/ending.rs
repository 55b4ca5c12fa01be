//! What a successor does between finding the end of an epoch on log buckets, and recording it.

use std::time::Duration;

use fencepost_bucket::{Store, envelope::Stored};
use fencepost_core::{Lane, Result};
use fencepost_wire::lease::LEASE_WAIT;
use futures::future::{join_all, try_join, try_join_all};
use tokio::time::{sleep, timeout};

use crate::member::Member;
use crate::overlap::{REACH, holders};
use crate::{Content, Fence, FenceKind, Position, Slot, SlotStore, Unleased};

/// A slot that is on too few log buckets gets this long to reach a majority, before it is copied.
const MENDING_TIME: Duration = Duration::from_millis(200);

/// The end that a successor has found for an epoch on log buckets.
pub(crate) struct Ending {
    pub at: Position,
    pub fence: Fence,
    pub slots: SlotStore,
    /// The buckets that have shut the batch there out.
    pub shut_out: Vec<usize>,
    /// They hold the batches that were kept, and may be on too few buckets.
    pub unsafe_slots: Vec<Slot>,
}

impl Ending {
    /// Once this has succeeded, the manifest may record the end.
    pub async fn secure(&self, main: &Store, lane: Lane) -> Result<()> {
        let saves = self.unsafe_slots.iter().map(|slot| self.save(main, lane, slot));
        try_join(try_join_all(saves), self.outlast_the_lease(main, lane)).await.map(drop)
    }

    /// The slot's own put is often still on its way, and log buckets are the quicker place.
    async fn save(&self, main: &Store, lane: Lane, slot: &Slot) -> Result<()> {
        if timeout(MENDING_TIME, self.slots.create(slot, lane, Unleased)).await != Ok(Ok(true)) {
            main.create(&slot.position.copy_key(lane), slot.seal()).await?;
        }
        Ok(())
    }

    /// Within its lease, the old sequencer believes a bucket without a look at its identity. So the
    /// buckets that shut it out must keep their fences for that long.
    async fn outlast_the_lease(&self, main: &Store, lane: Lane) -> Result<()> {
        // A sequencer that has fenced itself has started no batch that the epoch lacks.
        if self.fence.kind == FenceKind::HandOver {
            return Ok(());
        }
        let (slots, at, successor) = (self.slots.clone(), self.at, self.fence.successor);
        let shut_out = self.shut_out.clone();
        main.host().detach(async move {
            let rest = slots.members().iter().enumerate().filter(|(it, _)| !shut_out.contains(it));
            let fence = async |(_, member): (_, &Member)| {
                if let Ok(store) = member.known_store().await {
                    fence_run(&store, lane, at, successor).await;
                }
            };
            join_all(rest.map(fence)).await;
        });
        sleep(LEASE_WAIT).await;
        self.slots.confirm(lane, &self.shut_out).await
    }
}

/// Fences the free slots of an epoch's last run in one more bucket. No answer depends on that while
/// clocks run, so a failure is ignored.
pub(crate) async fn fence_run(store: &Store, lane: Lane, end: Position, successor: u64) {
    let content = Content::Fence(Fence { successor, kind: FenceKind::Run });
    let fence = |slot| Slot { position: end.epoch.slot(slot), content: content.clone() };
    join_all(holders(end.slot, REACH).map(|slot| fence(slot).contest(store, lane))).await;
}
