//! Writes a lane's durable commits into segments, while its compactor goes on with other things.

use std::{collections::BTreeSet, future::pending, sync::Arc};

use fencepost_core::{Lsn, Result, Shard, VolumeCommits, VolumeName};
use fencepost_history::Edit;
use futures::future::join_all;
use tokio::{sync::oneshot, time::Instant};
use tokio_util::sync::CancellationToken;

use super::{Running, jobs::Holding, pacers::Pacers};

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
    pub began: Instant,
    hurry: CancellationToken,
    written: oneshot::Receiver<Written>,
}

impl Flush {
    /// Starts to put a segment for each of `shards`, in the turns that `pacers` give.
    pub fn start(
        lane: &Arc<Running>,
        (slots, held): (u64, BTreeSet<Shard>),
        shards: Vec<(Holding, Vec<VolumeCommits>)>,
        pacers: Arc<Pacers>,
    ) -> Self {
        let (hurry, (report, written)) = (CancellationToken::new(), oneshot::channel());
        let (env, hurried, began) = (lane.env.clone(), hurry.clone(), Instant::now());
        lane.spawn(async move {
            let (history, hurried, pacer) = (&env.history, &hurried, &pacers.flushes);
            let put = |(held, runs): (Holding, Vec<VolumeCommits>)| async move {
                let commits = runs.iter().flat_map(|(_, run)| run);
                let turn = pacer.turn(commits.map(|commit| commit.weight_bytes()).sum());
                let pace = hurried.run_until_cancelled(turn).await.unwrap_or_default();
                let last = |(name, run): &VolumeCommits| Some((name.clone(), run.last()?.lsn()));
                let upto = runs.iter().filter_map(last).collect();
                let edit =
                    history.flush_paced(held.shard, held.tenure, &held.history, runs, pace).await?;
                Ok((held.shard, edit, upto))
            };
            let segments = join_all(Vec::from_iter(shards.into_iter().map(put))).await;
            drop(report.send(Written { slots, held, segments }));
        });
        Self { began, hurry, written }
    }

    /// Starts all the puts that are waiting for their turn, at full speed.
    pub fn hurry(&self) {
        self.hurry.cancel();
    }

    /// Waits for the flush's end, and leaves `None` in its place. It can be cancelled.
    pub async fn written(flush: &mut Option<Self>) -> Written {
        let Some(running) = flush else { return pending().await };
        let written = (&mut running.written).await;
        *flush = None;
        // Its task ends early only with the lane, and then so does the compactor's.
        match written {
            Ok(written) => written,
            Err(_) => pending().await,
        }
    }
}
