//! Reads a lane's log from the floor to its end.

use fencepost_bucket::Store;
use fencepost_core::{Error, Result, VolumeCommit};
use futures::future::try_join_all;

use crate::{Content, Fence, Manifest, Position, Slot};

/// Slots read at once, at first: enough for a quiet lane.
const WIDTH_FIRST: u64 = 48;
/// Slots read at once when those were all there: a busy lane's slots between two compactions.
const WIDTH_MAX: u64 = 400;
/// How far past a missing slot to look for one that calls it durable.
const LOOKAHEAD: u64 = 16;

/// The slots that follow on from a manifest's floor.
///
/// Collection can run under a walk, and a late fence can land in a collected slot. So nothing
/// here is believed until the floor is seen still to lie on the path.
pub(crate) struct Walk {
    pub manifest: Manifest,
    pub path: Vec<Slot>,
    /// The first slot not seen yet.
    pub next: Position,
    /// How many slots the next read takes.
    width: u64,
}

impl Walk {
    pub fn new(manifest: Manifest) -> Self {
        // A lane that has written many slots is probably busy, and its writers are waiting.
        let width = if manifest.floor.slot > WIDTH_MAX { WIDTH_MAX } else { WIDTH_FIRST };
        Self { next: manifest.floor, manifest, path: Vec::new(), width }
    }

    /// Reads on to the first missing slot, or to the start of the epoch with the nonce `until`.
    pub async fn advance(&mut self, store: &Store, until: Option<u64>) -> Result<()> {
        let lane = self.manifest.lane;
        let mut suspect = None;
        while Some(self.next.epoch.nonce) != until {
            let (start, width) = (self.next, self.width);
            let reads = (0..width).map(|ahead| Slot::load(store, lane, start.ahead(ahead)));
            let mut slots = try_join_all(reads).await?.into_iter();
            while self.next.epoch == start.epoch
                && let Some(Some(slot)) = slots.next()
            {
                self.push(slot);
            }
            let read = self.next.slot.saturating_sub(start.slot);
            self.width = if read == width { WIDTH_MAX } else { WIDTH_FIRST };
            if self.next.epoch != start.epoch || (slots.len() as u64) < LOOKAHEAD {
                continue;
            }
            let called_durable = slots.flatten().any(|later| match later.content {
                Content::Commits { durable, .. } => durable > self.next.slot,
                Content::Fence(_) => false,
            });
            if !called_durable && self.next.epoch.number >= self.manifest.epoch.number {
                break;
            }
            // The slot may have landed after we looked, so it is damage only the second time.
            if suspect.replace(self.next) == Some(self.next)
                && self.rebase(Manifest::load(store, lane).await?)
            {
                return Err(Error::damaged(self.next.key(lane), "it is missing"));
            }
        }
        Ok(())
    }

    /// Adds the slot at [`Walk::next`].
    pub fn push(&mut self, slot: Slot) {
        assert_eq!(slot.position, self.next, "a walk skips no slot");
        self.next = match slot.content {
            Content::Commits { .. } => self.next.ahead(1),
            Content::Fence(fence) => self.next.epoch.next(fence.successor).slot(0),
        };
        self.path.push(slot);
    }

    /// Moves to a newer manifest, and says whether its floor lies on the path. If not, the walk
    /// starts again from there.
    pub fn rebase(&mut self, manifest: Manifest) -> bool {
        let mut positions = self.path.iter().map(|slot| slot.position).chain([self.next]);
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
        self.path.iter().filter_map(|slot| match slot.content {
            Content::Fence(fence) => Some((slot.position, fence)),
            Content::Commits { .. } => None,
        })
    }

    /// The commits on the path, in order, each with its slot.
    pub fn commits(&self) -> impl Iterator<Item = (Position, &VolumeCommit)> {
        self.path.iter().flat_map(|slot| {
            let commits = match &slot.content {
                Content::Commits { commits, .. } => &commits[..],
                Content::Fence(_) => &[],
            };
            commits.iter().map(|commit| (slot.position, commit))
        })
    }
}
