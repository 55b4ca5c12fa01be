//! The volumes of one shard.
//!
//! A lane may carry a million, nearly all idle. Of one that *rests*, only the head is kept, which is
//! all that a new sequencer knows of it too. Nothing that recurs looks at those.

use fencepost_core::{Head, Lsn, VolumeName};
use rustc_hash::FxHashMap;

use crate::volume::Volume;

/// What a usual name takes on the heap.
const NAME_BYTES: usize = 64;

pub(crate) struct Volumes {
    /// Every volume that has followers, turns, or commits in memory.
    pub awake: FxHashMap<VolumeName, Volume>,
    resting: FxHashMap<VolumeName, Head>,
    /// How many of those are deleted.
    deleted: usize,
}

impl Volumes {
    pub fn compacted_at(heads: impl Iterator<Item = (VolumeName, Head)>) -> Self {
        let resting = FxHashMap::from_iter(heads);
        let deleted = resting.values().filter(|head| head.deleted).count();
        Self { awake: FxHashMap::default(), resting, deleted }
    }

    /// Wakes the volume, or makes it.
    pub fn open(&mut self, name: &VolumeName) -> &mut Volume {
        let woken = || {
            let head = self.resting.remove(name).unwrap_or_default();
            self.deleted -= usize::from(head.deleted);
            Volume::compacted_at(head)
        };
        self.awake.entry(name.clone()).or_insert_with(woken)
    }

    /// Wakes the volume, if there is one.
    pub fn get_mut(&mut self, name: &VolumeName) -> Option<&mut Volume> {
        if self.resting.contains_key(name) {
            Some(self.open(name))
        } else {
            self.awake.get_mut(name)
        }
    }

    /// Looks at the volume, if there is one, and leaves it as it is.
    pub fn peek<T>(&self, name: &VolumeName, look: impl FnOnce(&Volume) -> T) -> Option<T> {
        match self.awake.get(name) {
            Some(volume) => Some(look(volume)),
            None => Some(look(&Volume::compacted_at(*self.resting.get(name)?))),
        }
    }

    /// Their memory, without their commits.
    pub fn bytes(&self) -> usize {
        self.awake.capacity() * size_of::<(VolumeName, Volume)>()
            + self.resting.capacity() * size_of::<(VolumeName, Head)>()
            + (self.awake.len() + self.resting.len()) * NAME_BYTES
    }

    pub fn heads(&self) -> impl Iterator<Item = (&VolumeName, Head)> {
        let awake = self.awake.iter().map(|(name, volume)| (name, volume.head()));
        awake.chain(self.resting.iter().map(|(name, head)| (name, *head)))
    }

    /// Lets idle volumes rest, and shows `visit` the others. Gives how many exist.
    pub fn sweep(&mut self, mut visit: impl FnMut(&VolumeName, &mut Volume)) -> usize {
        let mut made = 0;
        self.awake.retain(|name, volume| {
            let is_idle = volume.is_idle();
            if !is_idle {
                made += usize::from(volume.head().exists());
                visit(name, volume);
            } else if volume.durable > Lsn::EMPTY {
                self.deleted += usize::from(volume.tip().deleted);
                self.resting.insert(name.clone(), volume.tip());
            }
            !is_idle
        });
        if self.awake.capacity() > 4 * self.awake.len() {
            self.awake.shrink_to(2 * self.awake.len());
        }
        made + self.resting.len() - self.deleted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_volume_keeps_its_head_and_is_not_visited() {
        let [shop, absent] = ["shop", "absent"].map(|name| name.parse::<VolumeName>().unwrap());
        let head = Head { lsn: Lsn(7), ..Head::default() };
        let mut volumes = Volumes::compacted_at([(shop.clone(), head)].into_iter());
        volumes.open(&absent);
        volumes.open(&shop).accepted = 1;
        assert_eq!(volumes.sweep(|_, volume| volume.accepted = 0), 1);
        assert_eq!(volumes.awake.len(), 1);
        assert_eq!(volumes.sweep(|name, _| panic!("{name} was visited")), 1);
        assert_eq!(Vec::from_iter(volumes.heads()), [(&shop, head)]);
        assert_eq!((volumes.peek(&shop, Volume::head), volumes.awake.len()), (Some(head), 0));
        assert_eq!(volumes.get_mut(&shop).unwrap().head(), head);
    }

    #[test]
    fn a_deleted_volume_is_not_counted() {
        let [shop, gone] = ["shop", "gone"].map(|name| name.parse::<VolumeName>().unwrap());
        let head = |deleted| Head { lsn: Lsn(7), deleted, ..Head::default() };
        let heads = [(shop, head(false)), (gone.clone(), head(true))];
        let mut volumes = Volumes::compacted_at(heads.into_iter());
        assert_eq!(volumes.sweep(|_, _| {}), 1);
        volumes.open(&gone).accepted = 1;
        assert_eq!(volumes.sweep(|_, volume| volume.accepted = 0), 1);
        assert_eq!(volumes.sweep(|_, _| {}), 1);
    }
}
