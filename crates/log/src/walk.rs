//! Reads a lane's log from the floor to its end.

use std::collections::{BTreeMap, BTreeSet};

use fencepost_bucket::Store;
use fencepost_core::{Error, Result, VolumeCommit};
use futures::future::try_join_all;

use crate::overlap::{REACH, Standing, holders, standing};
use crate::{Content, Fence, Manifest, Position, Slot};

/// Slots read at once past the last that was found: enough for a quiet lane.
const WIDTH: u64 = 48;
/// Slots that a skim reads at once. They span a busy lane's log between two compactions.
const SKIM_WIDTH: u64 = 104;
/// A skim reads one slot in this many. On a busy lane, most carry the batches in between.
pub(crate) const STRIDE: u64 = 4;
/// How far past a missing batch to look for a slot that carries it, or calls it durable.
const LOOKAHEAD: u64 = 16;

const _: () = assert!(LOOKAHEAD > REACH);

/// One step of the log.
pub(crate) enum Step {
    /// A batch, and the slot in which it was found.
    Batch(Position, Vec<VolumeCommit>),
    /// The fence that ended an epoch.
    Fence(Fence),
}

/// The batches and ending fences that follow on from a manifest's floor.
///
/// Collection can run under a walk, and a late fence can land in a collected slot. So nothing
/// here is believed until the floor is seen still to lie on the path.
pub(crate) struct Walk {
    pub manifest: Manifest,
    pub path: Vec<(Position, Step)>,
    /// The first batch not found yet.
    pub next: Position,
    /// What is known to be in that epoch's slots, by number, from `next` on.
    seen: BTreeMap<u64, Slot>,
}

impl Walk {
    pub fn new(manifest: Manifest) -> Self {
        Self { next: manifest.floor, manifest, path: Vec::new(), seen: BTreeMap::new() }
    }

    /// Reads every few slots of the current epoch, until it is past the last.
    pub async fn skim(&mut self, store: &Store) -> Result<()> {
        let (epoch, mut from) = (self.next.epoch, self.frontier());
        while self.next.epoch == epoch && self.frontier() >= from {
            let slots = (1..=SKIM_WIDTH).map(|count| epoch.slot(from).ahead(count * STRIDE - 1));
            self.read(store, slots.collect()).await?;
            from = from.saturating_add(SKIM_WIDTH * STRIDE);
        }
        Ok(())
    }

    /// Reads on to the first batch that no slot holds.
    ///
    /// A `successor` gives its nonce. It stops at the start of its own epoch, and skims a long log.
    /// Without one, every slot is read.
    /// A log that goes on is left once the next batch `is_far_enough`.
    pub async fn advance(
        &mut self,
        store: &Store,
        successor: Option<u64>,
        is_far_enough: impl Fn(Position) -> bool,
    ) -> Result<()> {
        let (lane, mut suspect) = (self.manifest.lane, None);
        while Some(self.next.epoch.nonce) != successor {
            let (epoch, limit) = (self.next.epoch, self.frontier().saturating_add(WIDTH));
            self.read(store, self.wanted(limit)).await?;
            if self.next.epoch != epoch {
                continue;
            }
            if self.next.ahead(LOOKAHEAD).slot > limit {
                if is_far_enough(self.next) {
                    break;
                }
                if successor.is_some() {
                    self.skim(store).await?;
                }
                continue;
            }
            if !self.is_next_called_durable() && epoch.number >= self.manifest.epoch.number {
                break;
            }
            // The slot may have landed after we looked, so it is damage only the second time.
            if suspect.replace(self.next) == Some(self.next)
                && self.rebase(Manifest::load(store, lane).await?)
            {
                let missing = holders(self.next.slot, REACH).find_map(|slot| self.unseen(slot));
                let missing = missing.filter(|_| !self.is_next_called_durable());
                return Err(Error::damaged(
                    missing.unwrap_or(self.next).key(lane),
                    "it is missing",
                ));
            }
        }
        Ok(())
    }

    /// The slot after the last one that has been seen or passed.
    pub fn frontier(&self) -> u64 {
        self.seen.keys().next_back().map_or(self.next.slot, |last| last.saturating_add(1))
    }

    /// The slots before `limit` that have not been seen, and may hold a batch that is still lacking.
    pub fn wanted(&self, limit: u64) -> Vec<Position> {
        let lacking = self.lacking(limit);
        let slots: BTreeSet<_> = lacking.flat_map(|batch| holders(batch, REACH)).collect();
        slots.range(..limit).filter_map(|slot| self.unseen(*slot)).collect()
    }

    /// Those of them that are such a batch's own. They are enough unless a put has not landed.
    pub fn likeliest(&self, limit: u64) -> Vec<Position> {
        self.lacking(limit).filter_map(|batch| self.unseen(batch)).collect()
    }

    fn lacking(&self, limit: u64) -> impl Iterator<Item = u64> {
        (self.next.slot..limit).filter(|batch| self.standing(*batch) == Standing::Open)
    }

    /// The position of a slot of the current epoch, unless its content is known.
    pub fn unseen(&self, slot: u64) -> Option<Position> {
        (!self.seen.contains_key(&slot)).then_some(self.next.epoch.slot(slot))
    }

    /// Whether a fence has been seen ahead in the current epoch.
    pub fn sees_a_fence(&self) -> bool {
        self.seen.values().any(|slot| matches!(slot.content, Content::Fence(_)))
    }

    /// Reads slots at once, and goes as far as they allow.
    async fn read(&mut self, store: &Store, slots: Vec<Position>) -> Result<()> {
        let lane = self.manifest.lane;
        let found = try_join_all(slots.into_iter().map(|at| Slot::load(store, lane, at))).await?;
        self.learn(found.into_iter().flatten())
    }

    /// Notes slots that are in the bucket, and goes as far as they allow.
    pub fn learn(&mut self, slots: impl IntoIterator<Item = Slot>) -> Result<()> {
        let is_ahead = |at: Position| at.epoch == self.next.epoch && at.slot >= self.next.slot;
        let ahead = slots.into_iter().filter(|slot| is_ahead(slot.position));
        self.seen.extend(ahead.map(|slot| (slot.position.slot, slot)));
        loop {
            let at = self.next;
            match (self.standing(at.slot), self.seen.get(&at.slot).map(|slot| &slot.content)) {
                (Standing::HeldBy(holder), _) => {
                    let holder = &self.seen[&holder];
                    let commits = holder.batch(self.manifest.lane, at.slot)?;
                    self.path.push((at, Step::Batch(holder.position, commits)));
                    self.seen.remove(&at.slot);
                    self.next = at.ahead(1);
                }
                // A fence in the place of a batch that was durable covers up a missing slot.
                (Standing::ShutOut, Some(&Content::Fence(fence)))
                    if !self.is_next_called_durable() =>
                {
                    self.path.push((at, Step::Fence(fence)));
                    self.seen.clear();
                    self.next = at.epoch.next(fence.successor).slot(0);
                }
                _ => return Ok(()),
            }
        }
    }

    /// Moves to a newer manifest, and says whether its floor lies on the path. If not, the walk
    /// starts again from there.
    pub fn rebase(&mut self, manifest: Manifest) -> bool {
        let mut positions = self.path.iter().map(|(position, _)| *position).chain([self.next]);
        let Some(covered) = positions.position(|position| position == manifest.floor) else {
            *self = Self::new(manifest);
            return false;
        };
        self.path.drain(..covered);
        self.manifest = manifest;
        true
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

    fn standing(&self, batch: u64) -> Standing {
        standing(batch, REACH, |slot| self.seen.get(&slot).map(Slot::holds))
    }

    fn is_next_called_durable(&self) -> bool {
        self.seen.values().any(|later| later.calls_durable(self.next.slot))
    }
}
