//! The volumes of one shard.
//!
//! A lane may carry a million, nearly all idle. Of one that *rests*, only the head is kept, which is
//! all that a new sequencer knows of it too. Nothing that recurs looks at those.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use fencepost_core::{Head, Lsn, VolumeName};
use rustc_hash::FxHashMap;

use crate::{sizes::Sizes, volume::Volume};

/// What a usual name takes on the heap.
const NAME_BYTES: usize = 64;
/// What a head takes in a B-tree, whose nodes are about two thirds full.
const HEAD_BYTES: usize = size_of::<(VolumeName, Head)>() * 3 / 2;

pub(crate) struct Volumes {
    /// Every volume that has followers, turns, or commits in memory.
    pub awake: FxHashMap<VolumeName, Volume>,
    /// Every volume, in order for listings. That of one which is awake is out of date.
    heads: BTreeMap<VolumeName, Head>,
    /// How many of those that rest are not deleted.
    resting: usize,
    /// As of the last sweep.
    pub sizes: Sizes,
}

impl Volumes {
    pub fn compacted_at(heads: impl Iterator<Item = (VolumeName, Head)>) -> Self {
        let heads = BTreeMap::from_iter(heads);
        let resting = heads.values().filter(|head| head.exists()).count();
        let mut sizes = Sizes::default();
        heads.iter().for_each(|(name, head)| sizes.note(name, head.page_count));
        Self { awake: FxHashMap::default(), heads, resting, sizes }
    }

    /// Wakes the volume, or makes it.
    pub fn open(&mut self, name: &VolumeName) -> &mut Volume {
        let woken = || {
            let head = *self.heads.entry(name.clone()).or_default();
            self.resting -= usize::from(head.exists());
            Volume::compacted_at(head)
        };
        self.awake.entry(name.clone()).or_insert_with(woken)
    }

    /// Wakes the volume, if there is one.
    pub fn get_mut(&mut self, name: &VolumeName) -> Option<&mut Volume> {
        if !self.awake.contains_key(name) && self.heads.contains_key(name) {
            return Some(self.open(name));
        }
        self.awake.get_mut(name)
    }

    /// Looks at the volume, if there is one, and leaves it as it is.
    pub fn peek<T>(&self, name: &VolumeName, look: impl FnOnce(&Volume) -> T) -> Option<T> {
        match self.awake.get(name) {
            Some(volume) => Some(look(volume)),
            None => Some(look(&Volume::compacted_at(*self.heads.get(name)?))),
        }
    }

    /// Their memory, without their commits.
    pub fn bytes(&self) -> usize {
        self.awake.capacity() * size_of::<(VolumeName, Volume)>()
            + self.heads.len() * (HEAD_BYTES + NAME_BYTES)
    }

    /// The heads of those that have a prefix and come after a name, in order.
    pub fn heads<'a>(
        &'a self,
        prefix: &'a str,
        after: &'a str,
    ) -> impl Iterator<Item = (&'a VolumeName, Head)> {
        let start = if after < prefix { Included(prefix) } else { Excluded(after) };
        let later = self.heads.range::<str, _>((start, Unbounded));
        let named = later.take_while(move |(name, _)| name.as_str().starts_with(prefix));
        named.map(|(name, head)| (name, self.awake.get(name).map_or(*head, Volume::head)))
    }

    /// Lets idle volumes rest, and shows `visit` the others. Gives how many exist.
    pub fn sweep(&mut self, mut visit: impl FnMut(&VolumeName, &mut Volume)) -> usize {
        let mut made = 0;
        self.awake.retain(|name, volume| {
            self.sizes.note(name, volume.tip().page_count);
            let is_idle = volume.is_idle();
            if !is_idle {
                made += usize::from(volume.head().exists());
                visit(name, volume);
            } else if volume.durable > Lsn::EMPTY {
                self.resting += usize::from(volume.tip().exists());
                self.heads.insert(name.clone(), volume.tip());
            } else {
                self.heads.remove(name);
            }
            !is_idle
        });
        if self.awake.capacity() > 4 * self.awake.len() {
            self.awake.shrink_to(2 * self.awake.len());
        }
        made + self.resting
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
        assert_eq!(Vec::from_iter(volumes.heads("", "")), [(&shop, head)]);
        assert_eq!((volumes.peek(&shop, Volume::head), volumes.awake.len()), (Some(head), 0));
        assert_eq!(volumes.get_mut(&shop).unwrap().head(), head);
    }

    #[test]
    fn heads_come_in_order_whether_their_volumes_rest_or_not() {
        let name = |text: &str| text.parse::<VolumeName>().unwrap();
        let at = |lsn| Head { lsn: Lsn(lsn), ..Head::default() };
        let resting = ["a", "b", "b1", "b3", "c"].map(|it| (name(it), at(1)));
        let mut volumes = Volumes::compacted_at(resting.into_iter());
        *volumes.open(&name("b2")) = Volume::compacted_at(at(2));
        *volumes.open(&name("b3")) = Volume::compacted_at(at(3));
        for _ in 0..2 {
            let listed = |prefix, after| {
                let heads = volumes.heads(prefix, after);
                Vec::from_iter(heads.map(|(name, head)| format!("{name}@{}", head.lsn))).join(" ")
            };
            assert_eq!(listed("b", ""), "b@1 b1@1 b2@2 b3@3");
            assert_eq!(listed("b", "b"), "b1@1 b2@2 b3@3");
            assert_eq!(listed("", "b2"), "b3@3 c@1");
            assert_eq!(listed("b", "b3") + &listed("a", "b") + &listed("d", ""), "");
            assert_eq!(volumes.sweep(|_, _| {}), 6);
        }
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
