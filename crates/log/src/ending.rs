//! What a successor does between finding the end of an epoch on log buckets, and recording it.

use std::{pin::pin, time::Duration};

use fencepost_bucket::{Store, envelope::Stored};
use fencepost_core::{Lane, Result};
use fencepost_wire::lease::LEASE_WAIT;
use futures::future::{join_all, try_join, try_join_all};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::majority::Finding;
use crate::overlap::{REACH, holders};
use crate::{Content, Fence, FenceKind, Position, Slot, SlotStore, Unleased};
use crate::{member::Member, sightings::Sightings};

/// How long a successor waits for the third bucket. A lost zone's lanes are due back in twice this time.
const HEARING_TIME: Duration = Duration::from_secs(1);
/// A slot that is on too few log buckets gets this long to reach a majority, before it is copied.
const MENDING_TIME: Duration = Duration::from_millis(200);

/// The end that a successor has found for an epoch on log buckets.
pub(crate) struct Ending {
    pub at: Position,
    pub fence: Fence,
    pub slots: SlotStore,
    pub seen: Sightings,
    /// They hold the batches that were kept, and may be on too few buckets.
    pub unsafe_slots: Vec<Slot>,
}

impl Ending {
    /// If this gives nothing, the manifest may record the end. Otherwise it gives slots by which the
    /// epoch goes on, each with its bucket.
    pub async fn secure(&self, main: &Store, lane: Lane) -> Result<Vec<(usize, Slot)>> {
        let saves = try_join_all(self.unsafe_slots.iter().map(|slot| self.save(main, lane, slot)));
        // A sequencer that has fenced itself has started no batch that the epoch lacks.
        if self.fence.kind == FenceKind::HandOver {
            return saves.await.map(|_| Vec::new());
        }
        let mut heard = pin!(self.hear_the_third(lane));
        let mut secured = pin!(try_join(saves, self.outlast_the_lease(main, lane)));
        tokio::select! {
            biased;
            more = &mut heard => if more.is_empty() { secured.await.map(|_| more) } else { Ok(more) },
            done = &mut secured => {
                done?;
                Ok(heard.await)
            }
        }
    }

    /// The bucket that is not known to have shut the batch at the end out, if there is one.
    fn third(&self) -> Option<(usize, &Member)> {
        let shut_out = self.seen.shutting_out(self.at.slot);
        self.slots.members().iter().enumerate().find(|(bucket, _)| !shut_out.contains(bucket))
    }

    /// A bucket that is being emptied in no order can lose a slot before its identity, and then denies an
    /// acknowledged batch. So this gives the third bucket's slots if one of them holds the batch at the
    /// end. A slot names its epoch, so it needs no look at the identity.
    async fn hear_the_third(&self, lane: Lane) -> Vec<(usize, Slot)> {
        let third = self.third().and_then(|(bucket, it)| Some((bucket, it.store().ok()?)));
        let Some((bucket, store)) = third else { return Vec::new() };
        let load = async |slot| {
            let load = Slot::load(store, lane, self.at.epoch.slot(slot));
            timeout(HEARING_TIME, load).await.ok()?.ok()?
        };
        let found = join_all(holders(self.at.slot, REACH).map(load)).await;
        let found = Vec::from_iter(found.into_iter().flatten());
        let is_held = Sightings::finding(&found, self.at.slot) == Finding::Held;
        found.into_iter().filter(|_| is_held).map(|slot| (bucket, slot)).collect()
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
        let outlast = async |buckets: Vec<usize>| {
            sleep(LEASE_WAIT).await;
            self.slots.confirm(lane, &buckets).await
        };
        let mut without_third = pin!(outlast(self.seen.shutting_out(self.at.slot)));
        let Some((_, third)) = self.third() else { return without_third.await };
        let (third, at, successor) = (third.clone(), self.at, self.fence.successor);
        let (fenced, is_fenced) = oneshot::channel();
        main.host().detach(async move {
            if let Ok(store) = third.known_store().await {
                _ = fenced.send(fence_run(&store, lane, at, successor).await);
            }
        });
        // One of the two may fail meanwhile. Once the third has shut the batch out too, any two will do.
        let with_third = async {
            is_fenced.await.ok().filter(|shuts_out| *shuts_out)?;
            outlast((0..self.slots.members().len()).collect()).await.ok()
        };
        tokio::select! {
            biased;
            confirmed = &mut without_third => confirmed,
            Some(()) = with_third => Ok(()),
        }
    }
}

/// Fences the free slots of an epoch's last run in one more bucket. Says whether that bucket is now
/// known to shut the batch at the end out.
pub(crate) async fn fence_run(store: &Store, lane: Lane, end: Position, successor: u64) -> bool {
    let content = Content::Fence(Fence { successor, kind: FenceKind::Run });
    let fence = |slot| Slot { position: end.epoch.slot(slot), content: content.clone() };
    let puts = holders(end.slot, REACH).map(|slot| fence(slot).contest(store, lane));
    let found = Vec::from_iter(join_all(puts).await.into_iter().flatten());
    Sightings::finding(&found, end.slot) == Finding::ShutOut
}
