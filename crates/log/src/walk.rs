//! Reads a lane's log from the floor to its end.

use std::{mem, time::Duration};

use fencepost_bucket::Store;
use fencepost_core::{Error, Result, VolumeCommit};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep_until};

use crate::majority::{Finding, Verdict, for_reader, for_successor};
use crate::overlap::{REACH, holders};
use crate::{Fence, FenceKind, Manifest, Position, Slot, SlotStore};
use crate::{ending::Ending, sightings::Sightings};

/// Slots read at once past the last that was found: enough for a quiet lane.
const WIDTH: u64 = 48;
/// Slots that a skim reads at once. They span a busy lane's log between two compactions.
const SKIM_WIDTH: u64 = 104;
/// The same after those. The reads past the log's end are wasted, and that is seldom much further.
const LATER_SKIM_WIDTH: u64 = SKIM_WIDTH / 2;
/// A skim reads one slot in this many. On a busy lane, most carry the batches in between.
pub(crate) const STRIDE: u64 = 4;
/// How far past a missing batch to look for a slot that carries it, or calls it durable.
const LOOKAHEAD: u64 = 16;
/// While a majority's answers leave a batch in doubt, the last bucket gets this long for its own.
/// The time doubles with each try.
const LINGER_MIN: Duration = Duration::from_millis(20);
const LINGER_MAX: Duration = Duration::from_secs(4);

/// How the error ends for a batch on which only a successor can decide.
pub const UNDECIDED: &str = "is in one log bucket and another cannot be used, so nobody can tell \
                             whether it was saved; bring that bucket back, or start a node";

const _: () = assert!(LOOKAHEAD > REACH);

/// One step of the log.
pub(crate) enum Step {
    /// A batch, and the slot in which it was found.
    Batch(Position, Vec<VolumeCommit>),
    /// The fence that ended an epoch. On log buckets, it stands for the manifest's record.
    Fence(Fence),
}

/// The batches and ending fences that follow on from a manifest's floor.
///
/// Collection can run under a walk, and a late fence can land in a collected slot. So nothing
/// here is believed until the floor is seen still to lie on the path.
pub(crate) struct Walk {
    store: Store,
    /// A successor's nonce. It stops at the start of its own epoch, and skims a long log. A reader
    /// has none, and reads every slot.
    successor: Option<u64>,
    pub manifest: Manifest,
    pub path: Vec<(Position, Step)>,
    /// The first batch not found yet.
    pub next: Position,
    /// Where that epoch's slots lie, and what is known to be in them.
    pub slots: SlotStore,
    seen: Sightings,
    /// How long a read waits for the last bucket when no batch is in doubt.
    linger: Duration,
    pub ending: Option<Ending>,
}

impl Walk {
    pub fn new(store: &Store, manifest: Manifest, successor: Option<u64>) -> Self {
        let (next, slots) = (manifest.floor, manifest.slots(store, manifest.floor.epoch));
        let (store, seen) = (store.clone(), Sightings::new(slots.members().len()));
        let (path, linger, ending) = Default::default();
        let mut this = Self { store, successor, manifest, path, next, slots, seen, linger, ending };
        this.learn([]).expect("only a slot can be damaged");
        this
    }

    /// Reads every few slots of the current epoch, until it is past the last.
    pub async fn skim(&mut self) -> Result<()> {
        let (epoch, mut from, mut width) = (self.next.epoch, self.frontier(), SKIM_WIDTH);
        while self.next.epoch == epoch && self.frontier() >= from {
            let slots = (1..=width).map(|count| from.saturating_add(count * STRIDE - 1));
            self.read(vec![slots.collect(); self.slots.members().len()], Duration::ZERO).await?;
            (from, width) = (from.saturating_add(width * STRIDE), LATER_SKIM_WIDTH);
        }
        Ok(())
    }

    /// Reads on to the first batch that is not known to be part of the log. A log that goes on is left
    /// once the next batch `is_far_enough`.
    pub async fn advance(&mut self, is_far_enough: impl Fn(Position) -> bool) -> Result<()> {
        // The batch that is in doubt, and how long the last read of it waited for all buckets.
        let mut doubt = None;
        while Some(self.next.epoch.nonce) != self.successor {
            let (epoch, limit) = (self.next.epoch, self.frontier().saturating_add(WIDTH));
            let linger = doubt.filter(|(at, _)| *at == self.next).map(|(_, linger)| linger);
            let (began, from) = (Instant::now(), self.next);
            let read = self.read(self.wanted(limit), linger.unwrap_or(self.linger)).await?;
            let linger = linger.filter(|_| self.next == from);
            if self.next.epoch != epoch {
                continue;
            }
            if self.next.ahead(LOOKAHEAD).slot > limit {
                if is_far_enough(self.next) {
                    break;
                }
                if self.successor.is_some() {
                    self.skim().await?;
                }
                continue;
            }
            if self.is_next_called_durable() || epoch.number < self.manifest.epoch.number {
                // The slot may have landed after we looked, so it is damage only the second time.
                doubt = Some((self.next, LINGER_MAX));
                if !self.read_copies().await? && linger == Some(LINGER_MAX) {
                    self.fail_unless_collected().await?;
                }
                continue;
            }
            let verdict = for_reader(&self.seen.findings(self.next.slot, &read), false);
            // A lane without shards has only empty batches, and may have no node to decide on them.
            let is_moot = is_far_enough(self.next) || self.manifest.held().next().is_none();
            if self.successor.is_some() || verdict == Verdict::End || is_moot {
                break;
            }
            doubt = Some((self.next, self.wait_for_a_second_bucket(began, linger).await?));
        }
        Ok(())
    }

    /// A reader has found the next batch in one bucket, missed it in another, and not heard the third.
    /// Its put may yet land, or a successor may decide. Gives the time that the next read may linger.
    async fn wait_for_a_second_bucket(
        &mut self,
        began: Instant,
        lingered: Option<Duration>,
    ) -> Result<Duration> {
        let Some(lingered) = lingered else { return Ok(LINGER_MIN) };
        sleep_until(began + lingered).await;
        let (key, manifest) = (self.next.key(self.manifest.lane), self.reload().await?);
        if self.rebase(manifest) && lingered * 2 >= LINGER_MAX {
            return Err(Error::Unavailable(format!("{key} {UNDECIDED}")));
        }
        Ok((lingered * 2).min(LINGER_MAX / 2))
    }

    /// The next batch must exist, and is missing. Unless the floor has passed it, that is damage.
    async fn fail_unless_collected(&mut self) -> Result<()> {
        let manifest = self.reload().await?;
        if !self.rebase(manifest) {
            return Ok(());
        }
        let missing = holders(self.next.slot, REACH).find(|slot| !self.seen.has(0, *slot));
        let missing = missing.filter(|_| !self.is_next_called_durable() && self.slots.is_main());
        let missing = self.next.epoch.slot(missing.unwrap_or(self.next.slot));
        Err(Error::damaged(missing.key(self.manifest.lane), "it is missing"))
    }

    /// Looks in the main bucket for a successor's copy of the next batch. Says whether there was one.
    async fn read_copies(&mut self) -> Result<bool> {
        let (at, lane) = (self.next, self.manifest.lane);
        if self.manifest.layout.end(at.epoch).is_some() {
            let load = |slot| Slot::load_copy(&self.store, lane, at.epoch.slot(slot));
            let copies = try_join_all(holders(at.slot, REACH).map(load)).await?;
            // In an epoch that has ended, it does not matter which bucket has a batch.
            self.learn(copies.into_iter().flatten().map(|slot| (0, slot)))?;
        }
        Ok(self.next != at)
    }

    async fn reload(&self) -> Result<Manifest> {
        Manifest::load(&self.store, self.manifest.lane).await
    }

    /// The slot after the last one that has been seen or passed.
    pub fn frontier(&self) -> u64 {
        self.seen.frontier().max(self.next.slot)
    }

    /// For each bucket, the slots before `limit` that have not been seen there, and may hold a batch
    /// that is still lacking.
    fn wanted(&self, limit: u64) -> Vec<Vec<u64>> {
        let lacking = self.lacking(limit);
        (0..self.slots.members().len()).map(|it| self.seen.unseen(it, &lacking, limit)).collect()
    }

    /// Those of them that are such a batch's own. They are enough unless a put has not landed.
    pub fn likeliest(&self, limit: u64) -> Vec<Vec<u64>> {
        let lacking = self.lacking(limit);
        let unseen =
            |bucket| lacking.iter().copied().filter(|it| !self.has_seen(bucket, *it)).collect();
        (0..self.slots.members().len()).map(unseen).collect()
    }

    fn lacking(&self, limit: u64) -> Vec<u64> {
        (self.next.slot..limit).filter(|batch| self.verdict(*batch) == Verdict::Undecided).collect()
    }

    /// Whether the content of one of the current epoch's slots in a bucket is known.
    pub fn has_seen(&self, bucket: usize, slot: u64) -> bool {
        self.seen.has(bucket, slot)
    }

    /// Whether a fence has been seen ahead in the current epoch.
    pub fn sees_a_fence(&self) -> bool {
        self.seen.fences(self.next.slot).next().is_some()
    }

    /// Reads slots at once, and goes as far as they allow. Gives the buckets that answered.
    async fn read(&mut self, wanted: Vec<Vec<u64>>, linger: Duration) -> Result<Vec<usize>> {
        let (read, found) = self.fetch(wanted, linger).await?;
        self.learn(found).map(|()| read)
    }

    /// Reads each bucket's slots of the current epoch. Gives the buckets that answered, and their slots.
    pub async fn fetch(
        &self,
        wanted: Vec<Vec<u64>>,
        linger: Duration,
    ) -> Result<(Vec<usize>, Vec<(usize, Slot)>)> {
        let (lane, epoch, wanted) = (self.manifest.lane, self.next.epoch, &wanted);
        let load = |bucket: usize, store: Store| async move {
            try_join_all(wanted[bucket].iter().map(|it| Slot::load(&store, lane, epoch.slot(*it))))
                .await
        };
        let (mut read, mut found) = (Vec::new(), Vec::new());
        for (bucket, slots) in self.slots.ask_each(lane, linger, load).await? {
            read.push(bucket);
            found.extend(slots.into_iter().flatten().map(|slot| (bucket, slot)));
        }
        Ok((read, found))
    }

    /// Notes slots, each with the bucket that has it, and goes as far as they allow.
    pub fn learn(&mut self, slots: impl IntoIterator<Item = (usize, Slot)>) -> Result<()> {
        for (bucket, slot) in
            slots.into_iter().filter(|(_, it)| it.position.epoch == self.next.epoch)
        {
            self.seen.add(bucket, slot);
        }
        loop {
            let at = self.next;
            match self.verdict(at.slot) {
                Verdict::Keep => {
                    let holder =
                        self.seen.holder(at.slot).expect("only a batch that is held is kept");
                    let commits = holder.batch(self.manifest.lane, at.slot)?;
                    self.path.push((at, Step::Batch(holder.position, commits)));
                    self.next = at.ahead(1);
                }
                Verdict::End if let Some(fence) = self.ending_fence() => self.pass(fence),
                Verdict::End | Verdict::Undecided => {
                    self.seen.forget_before(at.slot);
                    return Ok(());
                }
            }
        }
    }

    /// What the slots seen so far say of a batch of the current epoch.
    fn verdict(&self, batch: u64) -> Verdict {
        let findings = self.seen.findings(batch, &[]);
        match self.manifest.layout.end(self.next.epoch) {
            Some(end) if batch >= end.slot => Verdict::End,
            Some(_) if findings.contains(&Finding::Held) => Verdict::Keep,
            Some(_) => Verdict::Undecided,
            None if self.successor.is_some() => for_successor(&findings),
            None => for_reader(&findings, self.seen.calls_durable(batch)),
        }
    }

    /// What leads on from an epoch that ends before the next batch.
    fn ending_fence(&self) -> Option<Fence> {
        if let Some(end) = self.manifest.layout.end(self.next.epoch) {
            return Some(Fence { successor: end.successor, kind: FenceKind::Run });
        }
        // A fence in the place of a batch that was durable covers up a missing slot.
        if self.is_next_called_durable() {
            return None;
        }
        let here = self.seen.fences(self.next.slot).filter(|(slot, _)| *slot == self.next.slot);
        let fence = here.map(|(_, fence)| fence).max_by_key(|it| it.kind == FenceKind::HandOver)?;
        match self.slots.is_main() {
            true => Some(fence),
            // Each log bucket may have another successor's fence. The claim decides among them.
            false => Some(Fence { successor: self.successor?, ..fence }),
        }
    }

    /// Goes on to the next epoch.
    fn pass(&mut self, fence: Fence) {
        let (at, floor) = (self.next, self.manifest.floor);
        self.path.push((at, Step::Fence(fence)));
        self.next = at.epoch.next(fence.successor).slot(0);
        let slots =
            mem::replace(&mut self.slots, self.manifest.slots(&self.store, self.next.epoch));
        let seen = mem::replace(&mut self.seen, Sightings::new(self.slots.members().len()));
        if !slots.is_main() && self.manifest.layout.end(at.epoch).is_none() {
            let first = if floor.epoch == at.epoch { floor.slot } else { 0 };
            let unsafe_slots = seen.unsafe_slots(first, at.slot);
            self.ending = Some(Ending { at, fence, slots, seen, unsafe_slots });
        }
    }

    /// Goes back into the epoch that it has just passed, as the third bucket has `more` of it. From now
    /// on, each read waits for that bucket.
    pub fn reopen(&mut self, ending: Ending, more: Vec<(usize, Slot)>) -> Result<()> {
        assert_eq!(
            self.path.pop().map(|(at, _)| at),
            Some(ending.at),
            "an ending is the last step"
        );
        (self.next, self.slots, self.seen) = (ending.at, ending.slots, ending.seen);
        self.linger = LINGER_MAX;
        self.learn(more)
    }

    /// Moves to a newer manifest, and says whether its floor lies on the path, and it lays the rest of
    /// the path out as before. If not, the walk starts again from there.
    pub fn rebase(&mut self, manifest: Manifest) -> bool {
        let positions = || self.path.iter().map(|(position, _)| *position).chain([self.next]);
        let agrees = |at: Position| self.manifest.layout.agrees(&manifest.layout, at.epoch);
        let covered = positions().position(|position| position == manifest.floor);
        let Some(covered) = covered.filter(|covered| positions().skip(*covered).all(agrees)) else {
            *self = Self::new(&self.store, manifest, self.successor);
            return false;
        };
        self.path.drain(..covered);
        self.manifest = manifest;
        true
    }

    /// Whether the path leads from the manifest's floor to the next batch, and leaves nothing out.
    pub fn is_unbroken(&self) -> bool {
        let end = self.path.iter().try_fold(self.manifest.floor, |expected, (at, step)| {
            (*at == expected).then(|| match step {
                Step::Batch(..) => at.ahead(1),
                Step::Fence(fence) => at.epoch.next(fence.successor).slot(0),
            })
        });
        end == Some(self.next)
    }

    /// The fences on the path, in order.
    pub fn fences(&self) -> impl DoubleEndedIterator<Item = (Position, Fence)> {
        self.path.iter().filter_map(|(position, step)| match step {
            Step::Fence(fence) => Some((*position, *fence)),
            Step::Batch(..) => None,
        })
    }

    /// The commits on the path, in order, each with the slot in which it was found.
    pub fn commits(&self) -> impl Iterator<Item = (Position, &VolumeCommit)> {
        let batches = self.path.iter().filter_map(|(_, step)| match step {
            Step::Batch(slot, commits) => Some(commits.iter().map(|commit| (*slot, commit))),
            Step::Fence(_) => None,
        });
        batches.flatten()
    }

    fn is_next_called_durable(&self) -> bool {
        self.seen.calls_durable(self.next.slot)
    }
}
