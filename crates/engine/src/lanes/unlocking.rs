//! Waits for the open SQL transactions of shards that are about to leave this sequencer.
//!
//! Their locks live only in its memory. If one were dropped, another writer could pass its holder, whose
//! commit would then fail. So the shards grant no more locks, and close once all are released.
//!
//! Writers that need a lock wait meanwhile. If a holder is slow, they are let through again until it has
//! finished, so that one till's pause does not stop every shop. The second try waits for all.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fencepost_core::Shard;
use fencepost_sequencer::Lock;
use tokio::time::{Instant, sleep};

use super::{Departure, compactor::Compactor, flush::Flush};

/// How long the first try waits.
const PROMPT_HOLD_MAX: Duration = Duration::from_millis(750);
/// A transaction over HTTP keeps its locks for 5 s. The rest is for its commit to arrive.
const HOLD_MAX: Duration = Duration::from_millis(5500);
/// The longest that both tries take.
pub const UNLOCK_TIME_MAX: Duration = HOLD_MAX.saturating_mul(2);
const LOOK_GAP: Duration = Duration::from_millis(5);

impl Compactor {
    /// Both tries. Afterwards the shards grant no locks.
    pub(super) async fn unlock(&mut self, shards: &[Shard]) -> Result<(), Departure> {
        if self.unlock_promptly(shards).await {
            return Ok(());
        }
        self.outwait_holders(shards, Instant::now()).await
    }

    /// The first try. Says whether no lock is left. It does not change the manifest.
    pub(super) async fn unlock_promptly(&self, shards: &[Shard]) -> bool {
        let deadline = Instant::now() + PROMPT_HOLD_MAX;
        self.set_closing(shards, true);
        while !self.locks(shards).is_empty() {
            if Instant::now() >= deadline {
                return false;
            }
            sleep(LOOK_GAP).await;
        }
        true
    }

    /// Follows a first try that has failed. The second does not begin before `earliest`.
    pub(super) async fn outwait_holders(
        &mut self,
        shards: &[Shard],
        earliest: Instant,
    ) -> Result<(), Departure> {
        self.lane.has_slow_holders.store(true, Relaxed);
        let slow = self.locks(shards);
        tracing::info!(lane = %self.lane.lane, locks = slow.len(), "waiting for open transactions");
        self.set_closing(shards, false);
        let have_finished = |held: &[Lock]| {
            Instant::now() >= earliest && !held.iter().any(|lock| slow.contains(lock))
        };
        self.compact_until(shards, HOLD_MAX - PROMPT_HOLD_MAX, have_finished).await?;

        self.set_closing(shards, true);
        // A reservation may still be serving transactions that had to wait for each other.
        let is_overdue = |lock: &Lock| matches!(lock, Lock::Turn(_)) && slow.contains(lock);
        self.compact_until(shards, HOLD_MAX, |held| held.iter().all(is_overdue)).await
    }

    pub(super) fn set_closing(&self, shards: &[Shard], is_closing: bool) {
        self.lane.with(|core| {
            shards.iter().for_each(|shard| core.sequencer.set_closing(*shard, is_closing));
        });
    }

    fn locks(&self, shards: &[Shard]) -> Vec<Lock> {
        self.lane.with(|core| core.sequencer.locks(shards))
    }

    /// Waits until the locks are as wanted. Without compaction, a busy lane would refuse commits by then.
    async fn compact_until(
        &mut self,
        shards: &[Shard],
        patience: Duration,
        is_done: impl Fn(&[Lock]) -> bool,
    ) -> Result<(), Departure> {
        let deadline = Instant::now() + patience;
        while Instant::now() < deadline && !is_done(&self.locks(shards)) {
            tokio::select! {
                biased;
                written = Flush::written(&mut self.flush) => self.save_flush(written).await?,
                () = sleep(LOOK_GAP) => self.tend().await?,
            }
        }
        Ok(())
    }
}
