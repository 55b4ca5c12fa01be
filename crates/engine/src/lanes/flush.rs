//! Writes a lane's durable commits into segments, while its keeper goes on with other things.

use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};

use fencepost_core::{Lsn, Result, Shard, VolumeCommits, VolumeName};
use fencepost_history::Edit;
use futures::future::join_all;
use tokio::{sync::oneshot, time::timeout};
use tokio_util::sync::CancellationToken;

use super::{Running, chores::Holding};

/// The last LSN of each volume that a flush wrote.
pub type Reached = Vec<(VolumeName, Lsn)>;

/// What the puts of a flush came to. No manifest lists them yet.
pub struct Written {
    /// They hold all that the log has below this slot.
    pub slots: u64,
    /// The shards that the lane had when the flush began.
    pub held: BTreeSet<Shard>,
    pub segments: Vec<Result<(Shard, Edit, Reached)>>,
}

/// A flush that is under way.
pub struct Flush {
    hurry: CancellationToken,
    written: oneshot::Receiver<Written>,
}

impl Flush {
    /// Starts to put a segment for each of `shards`. They start evenly over `spread`, by the clock, so
    /// a put that hangs holds up no other.
    pub fn start(
        lane: &Arc<Running>,
        (slots, held): (u64, BTreeSet<Shard>),
        shards: Vec<(Holding, Vec<VolumeCommits>)>,
        spread: Duration,
    ) -> Self {
        let (hurry, (report, written)) = (CancellationToken::new(), oneshot::channel());
        let (running, hurried, count) = (lane.clone(), hurry.clone(), shards.len() as u32);
        lane.spawn(async move {
            let (history, hurried) = (&running.env.history, &hurried);
            let is_full = || !spread.is_zero() && !hurried.is_cancelled() && running.is_congested();
            let put = |(held, runs): (Holding, Vec<VolumeCommits>), place: u32| async move {
                drop(timeout(spread * place / count, hurried.cancelled()).await);
                let last = |(name, run): &VolumeCommits| Some((name.clone(), run.last()?.lsn()));
                let upto = runs.iter().filter_map(last).collect();
                let edit = history
                    .flush_yielding(held.shard, held.tenure, &held.history, runs, is_full)
                    .await?;
                Ok((held.shard, edit, upto))
            };
            let segments = join_all(Vec::from_iter(
                shards.into_iter().zip(0..).map(|(shard, place)| put(shard, place)),
            ))
            .await;
            drop(report.send(Written { slots, held, segments }));
        });
        Self { hurry, written }
    }

    /// Starts all the puts that are waiting for their time.
    pub fn hurry(&self) {
        self.hurry.cancel();
    }

    /// Waits for the flush's end, and leaves `None` in its place. It can be cancelled.
    pub async fn written(flush: &mut Option<Self>) -> Written {
        let Some(running) = flush else { return pending().await };
        let written = (&mut running.written).await;
        *flush = None;
        // Its task ends early only with the lane, and then so does the keeper's.
        match written {
            Ok(written) => written,
            Err(_) => pending().await,
        }
    }
}
