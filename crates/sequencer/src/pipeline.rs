//! Groups commits into batches, keeps many puts in flight, and knows how fresh the sequencer is.
//!
//! Each batch has a slot of its own, with the same number. As a hedge, that slot also carries the
//! batches before it that are not durable yet, so a commit waits for the fastest of several puts.
//! [`fencepost_wire::overlap`] has the rule that makes this safe. Copies cost bandwidth, so small
//! commits get many and large ones few, unless keys hang. When a put or the probes are late and no
//! commit is waiting, a slot starts with an empty batch, to get past their key.

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use fencepost_core::VolumeCommit;
use fencepost_wire::overlap::{REACH, is_stored};
use fencepost_wire::{Batch, CommitWaits};

use crate::{Serial, group_commit::GroupCommit, plan::median};

/// An idle sequencer renews its lease this often.
const PROBE_GAP: Duration = Duration::from_millis(110);
/// A slot this full is sent without waiting for the gap.
const SLOT_FULL_BYTES: usize = 2 << 20;
/// With this many puts unacknowledged, the open slot waits.
const DEPTH_MAX: usize = 64;
/// A slot carries this much of earlier batches for each commit of its own, within these bounds. More
/// would make its own put slow, so only a late batch passes them. A quiet lane has half as many batches
/// in flight, and carries half as much.
const CARRIED_BYTES_PER_COMMIT: usize = 8 << 10;
const CARRIED_BYTES_MIN: usize = 48 << 10;
const CARRIED_BYTES_MAX: usize = 1 << 20;
/// But it has room for so many commits of its usual weight, up to a busy lane's. Otherwise those of
/// SQL, which are heavy, would have no hedge.
const CARRIED_COMMITS_MIN: usize = 3;
/// At most this many slots pass a batch by, as any may hang. The others in its reach carry it, or
/// wait until it is durable or late.
const PASSES_MAX: usize = REACH as usize - 2;
/// A put has hung if it has no answer when so many later slots have started.
const HUNG_AFTER_SLOTS: u64 = 3 * REACH;
/// What a full link is taken to move. A put is not late while the bytes in flight may explain its wait.
const FULL_LINK_BYTES_PER_S: f64 = 2e6;
/// The puts' share of that once the link is known to be full, when they compete with every reply.
const CONGESTED_BYTES_PER_S: f64 = 3e5;
/// On such a link slots carry nothing and pass batches by, at this gap. If they waited for a put that
/// has lost packets, the next would be large, and lose more.
const GAP_CONGESTED: Duration = Duration::from_millis(50);

/// A slot to create.
#[derive(Debug)]
pub struct Put {
    /// Its number in the epoch.
    pub slot: u64,
    /// How many batches are known to be durable.
    pub durable: u64,
    /// The batches that it carries, oldest first, and then its own.
    pub batches: Vec<Arc<Batch>>,
}

/// A read of the next slot. If that is missing, nobody had taken the lane when the read was sent.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    /// The slot to read.
    pub slot: u64,
    sent_at: Duration,
    sent_after: Serial,
}

/// A batch that is not durable yet, and its own slot.
struct Flying {
    sent_at: Duration,
    sent_after: Serial,
    batch: Arc<Batch>,
    weight_bytes: usize,
    /// How long its commits waited for the slot, added up.
    waited: Duration,
    /// The first batch that the slot holds.
    first: u64,
    stored: bool,
}

#[derive(Default)]
pub(crate) struct Pipeline {
    open: Vec<VolumeCommit>,
    open_bytes: usize,
    /// The sum of the times at which the open slot's commits came.
    open_arrivals: Duration,
    /// Since they were last taken.
    pub waits: CommitWaits,
    /// The slots from `durable` on that have been started.
    flying: VecDeque<Flying>,
    flying_bytes: usize,
    /// How many batches are known to be in slots of ours, with none missing.
    durable: u64,
    pub group_commit: GroupCommit,
    /// While the node's link is full, only late batches are carried.
    pub is_congested: bool,
    /// The same from the first sign of that. By the time it is certain, copies would fill a thin link for seconds.
    pub may_be_congested: bool,
    /// How long a small put may take. With `None`, none counts as late.
    pub late_after: Option<Duration>,
    /// A bit for each recent slot whose put has had no answer, with the newest lowest.
    unanswered: u128,
    next_put_at: Duration,
    next_probe_at: Duration,
    /// When the first probe was sent since one was answered or a slot was started.
    probing_since: Option<Duration>,
    /// When the latest request that showed us unfenced was first sent.
    proven_at: Option<Duration>,
    /// The last question that had come by then.
    pub proven_after: Serial,
}

impl Pipeline {
    /// Adds a commit to the open slot, and returns that slot's number.
    pub fn push(&mut self, now: Duration, commit: VolumeCommit) -> u64 {
        self.open_arrivals += now;
        self.open_bytes += commit.1.weight_bytes();
        self.open.push(commit);
        self.next_slot()
    }

    /// The first slot that has not been started.
    pub fn next_slot(&self) -> u64 {
        self.durable + self.flying.len() as u64
    }

    /// How many slots must be durable for every commit so far to be.
    pub fn slots_needed(&self) -> u64 {
        self.next_slot() + u64::from(!self.open.is_empty())
    }

    pub fn durable(&self) -> u64 {
        self.durable
    }

    pub fn queued_bytes(&self) -> usize {
        self.open_bytes + self.flying_bytes
    }

    pub fn proven_at(&self) -> Option<Duration> {
        self.proven_at
    }

    /// When there will be a put or a probe to start, if nothing else happens.
    pub fn due_at(&self) -> Option<Duration> {
        let probe_at = self.flying.is_empty().then_some(self.next_probe_at);
        self.put_due_at().into_iter().chain(probe_at).min()
    }

    fn put_due_at(&self) -> Option<Duration> {
        let flying = self.flying.len();
        match self.open_bytes {
            _ if flying >= DEPTH_MAX => None,
            _ if self.open.is_empty() => self.empty_put_due_at(),
            SLOT_FULL_BYTES.. => Some(Duration::ZERO),
            _ if flying > PASSES_MAX && self.fitting() < flying => {
                Some(self.next_put_at.max(self.late_at().unwrap_or_default()))
            }
            _ => Some(self.next_put_at),
        }
    }

    /// When to start a slot although no commit is waiting.
    fn empty_put_due_at(&self) -> Option<Duration> {
        let late_after = self.late_after?;
        match self.flying.back() {
            Some(last) => Some(self.late_at()?.max(last.sent_at + late_after / 2)),
            // One late probe is chance, but three are a key that hangs.
            None => Some(self.probing_since? + 2 * PROBE_GAP + late_after),
        }
    }

    /// When the oldest batch in flight is late, if the next slot can reach it.
    fn late_at(&self) -> Option<Duration> {
        let oldest = self.flying.front().filter(|_| self.flying.len() <= REACH as usize)?;
        let rate = if self.is_congested { CONGESTED_BYTES_PER_S } else { FULL_LINK_BYTES_PER_S };
        // Slots that have been stored explain no wait.
        let unstored = self.flying.iter().filter(|slot| !slot.stored).map(|slot| slot.weight_bytes);
        let crawl = Duration::from_secs_f64(unstored.sum::<usize>() as f64 / rate);
        Some(oldest.sent_at + self.late_after? + crawl)
    }

    pub fn poll_put(&mut self, now: Duration, sent_after: Serial) -> Option<Put> {
        if now < self.put_due_at()? {
            return None;
        }
        let is_late = self.late_at().is_some_and(|late_at| late_at <= now);
        let carried = if is_late { self.flying.len() } else { self.fitting() };
        assert!(
            carried as u64 <= REACH,
            "a slot carries no batch past the fences that shut it out"
        );
        let slot = self.next_slot();
        let waited =
            (now * self.open.len() as u32).saturating_sub(mem::take(&mut self.open_arrivals));
        let batch = Arc::new(Batch::new(mem::take(&mut self.open)));
        let (weight_bytes, first) = (mem::take(&mut self.open_bytes), slot - carried as u64);
        let flying =
            Flying { sent_at: now, sent_after, batch, weight_bytes, waited, first, stored: false };
        self.flying.push_back(flying);
        self.flying_bytes += weight_bytes;
        self.unanswered = self.unanswered << 1 | 1;
        let least_gap = if self.is_congested { GAP_CONGESTED } else { Duration::ZERO };
        self.next_put_at = now + self.group_commit.gap().max(least_gap);
        (self.next_probe_at, self.probing_since) = (now + PROBE_GAP, None);
        let held = self.flying.range((first - self.durable) as usize..);
        let batches = held.map(|flying| flying.batch.clone()).collect();
        Some(Put { slot, durable: self.durable, batches })
    }

    /// How many of the batches in flight the next slot has room for.
    fn fitting(&self) -> usize {
        let keys_hang = self.unanswered >> HUNG_AFTER_SLOTS != 0;
        let room = match keys_hang || self.flying.len() > PASSES_MAX {
            true => CARRIED_BYTES_MAX,
            false => (self.carried_bytes_per_commit() * self.open.len())
                .clamp(CARRIED_BYTES_MIN, CARRIED_BYTES_MAX),
        };
        let mut bytes = 0;
        let fits = |earlier: &&Flying| {
            bytes += earlier.weight_bytes;
            bytes <= room
        };
        if self.is_congested || self.may_be_congested {
            return 0;
        }
        self.flying.iter().rev().take(REACH as usize).take_while(fits).count()
    }

    fn carried_bytes_per_commit(&self) -> usize {
        let weights = self.open.iter().map(|(_, commit)| commit.weight_bytes() as f64);
        let least = CARRIED_COMMITS_MIN * median(weights).unwrap_or(0.0) as usize;
        let usual = CARRIED_BYTES_PER_COMMIT as f64 / self.group_commit.quietness();
        least.max(usual as usize).min(CARRIED_BYTES_PER_COMMIT)
    }

    /// A probe proves something only while every started batch is durable: otherwise the epoch
    /// could have ended at one of those.
    pub fn poll_probe(&mut self, now: Duration, sent_after: Serial) -> Option<Probe> {
        if !self.flying.is_empty() || now < self.next_probe_at {
            return None;
        }
        self.next_probe_at = now + PROBE_GAP;
        self.probing_since.get_or_insert(now);
        Some(Probe { slot: self.durable, sent_at: now, sent_after })
    }

    pub fn probe_found_nothing(&mut self, probe: Probe) {
        self.probing_since = None;
        self.proven_at = self.proven_at.max(Some(probe.sent_at));
        self.proven_after = self.proven_after.max(probe.sent_after);
    }

    pub fn slot_stored(&mut self, slot: u64) {
        assert!(slot < self.next_slot(), "only a slot that was started is stored");
        let later_slots = u32::try_from(self.next_slot() - 1 - slot).unwrap_or(u32::MAX);
        self.unanswered &= !1u128.unbounded_shl(later_slots);
        // A later slot may have made its batch durable already.
        if let Some(index) = slot.checked_sub(self.durable) {
            self.flying[index as usize].stored = true;
        }
    }

    /// The next batch, once it and all before it are known to be in slots of ours.
    pub fn pop_durable(&mut self, now: Duration) -> Option<Arc<Batch>> {
        let flying = |slot: u64| self.flying.get((slot - self.durable) as usize);
        let own = |slot| flying(slot).filter(|slot| slot.stored).map(|slot| slot.first);
        if !is_stored(self.durable, REACH, own) {
            return None;
        }
        // This goes by what the slots hold, and the rule above by their numbers.
        let holds_it = |slot: &Flying| slot.stored && slot.first <= self.durable;
        assert!(self.flying.iter().any(holds_it), "a batch is durable only in a stored slot");
        let popped = self.flying.pop_front()?;
        self.durable += 1;
        self.flying_bytes -= popped.weight_bytes;
        let commits = popped.batch.commits().len() as u32;
        self.waits.absorb(CommitWaits {
            commits: commits.into(),
            for_slot: popped.waited,
            for_store: now.saturating_sub(popped.sent_at) * commits,
        });
        // No successor had shut this batch out when it was first sent.
        self.proven_at = self.proven_at.max(Some(popped.sent_at));
        self.proven_after = self.proven_after.max(popped.sent_after);
        Some(popped.batch)
    }
}
