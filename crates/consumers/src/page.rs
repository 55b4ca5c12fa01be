//! A range of volumes' names, for a list of consumers that is too long for one answer.

use std::collections::BinaryHeap;

use fencepost_core::{Shard, Share, VolumeName};

use crate::{Packed, Standing};

/// The names after a given one. It ends earlier as it learns of more positions than it has room for.
pub struct Page {
    after: String,
    last: Option<VolumeName>,
    /// The room for saved cursors, and the same again for the volumes under consumers' prefixes.
    limit: Option<usize>,
    /// The volumes of the first cursors, each as often as it has one.
    firsts: BinaryHeap<VolumeName>,
}

impl Page {
    /// With a `limit` of 0, it has no end.
    pub fn new(after: &str, limit: usize) -> Self {
        let limit = (limit > 0).then_some(limit);
        Self { after: after.into(), last: None, limit, firsts: BinaryHeap::new() }
    }

    /// All names.
    pub fn whole() -> Self {
        Self::new("", 0)
    }

    /// Whether it has an end, or may get one.
    pub fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    /// The name after which the next page starts, if this is not the last.
    pub fn next(&self) -> Option<&VolumeName> {
        self.last.as_ref()
    }

    /// The part of a consumer that is on the page so far. A volume that the caller may not read is
    /// left out, and never ends the page.
    pub fn take(&mut self, consumer: &Packed, may_read: impl Fn(&VolumeName) -> bool) -> Standing {
        if let Some(limit) = self.limit {
            // Shards are about equally full, so this spares unpacking what later pages have.
            for spill in consumer.spilled() {
                let mut names = self.cut(spill).iter().map(|it| &it.0).filter(|it| may_read(it));
                names.nth(limit / Shard::COUNT).into_iter().for_each(|it| self.end_at(it));
            }
        }
        let mut standing = consumer.unpack_part(Share::ALL, self);
        standing.cursors.retain(|volume, _| may_read(volume));
        let Some(limit) = self.limit else { return standing };
        self.firsts.extend(standing.cursors.keys().take(limit.saturating_add(1)).cloned());
        if self.firsts.len() > limit {
            (limit..self.firsts.len()).for_each(|_| drop(self.firsts.pop()));
            self.firsts.peek().cloned().iter().for_each(|it| self.end_at(it));
            standing.cursors.retain(|volume, _| self.has(volume.as_str()));
        }
        standing
    }

    pub(crate) fn after(&self) -> &str {
        &self.after
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        name > self.after() && !self.ends_before(name)
    }

    pub(crate) fn ends_before(&self, name: &str) -> bool {
        self.last.as_ref().is_some_and(|last| last.as_str() < name)
    }

    /// Its part of a list that is in name order.
    pub(crate) fn cut<'a, T>(&self, all: &'a [(VolumeName, T)]) -> &'a [(VolumeName, T)] {
        let later = &all[all.partition_point(|(name, _)| name.as_str() <= self.after())..];
        &later[..later.partition_point(|(name, _)| !self.ends_before(name.as_str()))]
    }

    /// Ends it here if so many positions under prefixes fill it.
    pub(crate) fn fill(&mut self, positions: usize, volume: &VolumeName) {
        if self.limit.is_some_and(|limit| positions >= limit) {
            self.end_at(volume);
        }
    }

    fn end_at(&mut self, volume: &VolumeName) {
        if !self.ends_before(volume.as_str()) {
            self.last = Some(volume.clone());
        }
    }
}
