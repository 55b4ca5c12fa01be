//! Waits for the open SQL transactions of shards that are about to leave this sequencer.
//!
//! Their locks live only in its memory. If one were dropped, another writer could pass its holder, whose
//! commit would then fail. So the shards grant no more locks, and close once all are released.
//!
//! Writers that need a lock wait meanwhile. If a holder is slow, they are let through again until it has
//! finished, so that one till's pause does not stop every shop. The second try waits for all.
//! Those who have queued behind a slow holder cannot wait for another, so their shard stays open a moment.

use std::collections::BTreeMap;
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
/// Whoever has waited for this long would run out of time, if it also had to wait for all of the second try.
const LONG_HOLD: Duration = Duration::from_secs(2);
/// How long a shard goes on granting locks after such a hold.
const CATCH_UP: Duration = Duration::from_millis(500);
/// Such a hold ends this soon in the second try, with its catching up.
const CATCHING_UP_MAX: Duration = HOLD_MAX.saturating_sub(LONG_HOLD);
/// The longest that both tries take.
pub const UNLOCK_TIME_MAX: Duration = HOLD_MAX.saturating_mul(2).saturating_add(CATCHING_UP_MAX);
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
        let mut holders = Holders::new(self.locks(shards));
        let locks = holders.held.len();
        tracing::info!(lane = %self.lane.lane, locks, "waiting for open transactions");
        self.set_closing(shards, false);
        let deadline = Instant::now() + HOLD_MAX - PROMPT_HOLD_MAX;
        while Instant::now() < deadline && (Instant::now() < earliest || holders.has_slow()) {
            self.work_a_moment().await?;
            holders.update(self.locks(shards), Instant::now());
        }

        let began = Instant::now();
        loop {
            // Only closed shards can be seen to be free for good.
            self.set_closing(shards, true);
            holders.update(self.locks(shards), began);
            if holders.are_overdue(began) {
                return Ok(());
            }
            self.set_closing(&holders.shards_catching_up(began), false);
            self.work_a_moment().await?;
        }
    }

    pub(super) fn set_closing(&self, shards: &[Shard], is_closing: bool) {
        self.lane.with(|core| {
            shards.iter().for_each(|shard| core.sequencer.set_closing(*shard, is_closing));
        });
    }

    fn locks(&self, shards: &[Shard]) -> Vec<(Shard, Lock)> {
        self.lane.with(|core| core.sequencer.locks(shards))
    }

    /// Without compaction, a busy lane would refuse commits before the wait ends. And nobody else serves
    /// the shards that have been given to this lane.
    async fn work_a_moment(&mut self) -> Result<(), Departure> {
        tokio::select! {
            biased;
            Some(order) = self.orders.recv() => self.obey_or_postpone(order),
            arrivals = self.transfers.arrivals() => self.adopt(arrivals).await?,
            written = Flush::written(&mut self.flush) => self.save_flush(written).await?,
            () = sleep(LOOK_GAP) => self.tend().await?,
        }
        Ok(())
    }
}

/// The locks that have been seen since the first try.
struct Holders {
    held: Vec<Holder>,
    /// When the last long hold ended in each shard.
    freed_at: BTreeMap<Shard, Instant>,
}

struct Holder {
    lock: (Shard, Lock),
    seen_at: Instant,
    /// Whether it has outlasted the first try.
    is_slow: bool,
}

impl Holders {
    fn new(slow: Vec<(Shard, Lock)>) -> Self {
        let seen_at = Instant::now();
        let held = slow.into_iter().map(|lock| Holder { lock, seen_at, is_slow: true }).collect();
        Self { held, freed_at: BTreeMap::new() }
    }

    /// The length of a hold is counted `until` then.
    fn update(&mut self, locks: Vec<(Shard, Lock)>, until: Instant) {
        let now = Instant::now();
        for ended in self.held.extract_if(.., |it| !locks.contains(&it.lock)) {
            if ended.is_slow || ended.seen_at + LONG_HOLD <= until {
                self.freed_at.insert(ended.lock.0, now);
            }
        }
        for lock in locks {
            if self.held.iter().all(|it| it.lock != lock) {
                self.held.push(Holder { lock, seen_at: now, is_slow: false });
            }
        }
    }

    fn has_slow(&self) -> bool {
        self.held.iter().any(|it| it.is_slow)
    }

    /// Whether none is worth waiting for any longer, in a second try that `began` then.
    fn are_overdue(&self, began: Instant) -> bool {
        self.held.iter().all(|it| {
            // A reservation may still be serving transactions that had to wait for each other.
            (it.is_slow && matches!(it.lock.1, Lock::Turn(_)))
                || it.seen_at.clamp(began, began + CATCHING_UP_MAX).elapsed() >= HOLD_MAX
        })
    }

    fn shards_catching_up(&self, began: Instant) -> Vec<Shard> {
        let is_recent = |at: &Instant| at.elapsed() < CATCH_UP && began.elapsed() < CATCHING_UP_MAX;
        self.freed_at.iter().filter(|(_, at)| is_recent(at)).map(|(shard, _)| *shard).collect()
    }
}
