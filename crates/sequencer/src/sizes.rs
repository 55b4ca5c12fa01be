//! A shard's large volumes in order of size, so that naming the fullest scans nothing.

use std::collections::BTreeSet;

use fencepost_core::VolumeName;
use rustc_hash::FxHashMap;

/// Smaller volumes are far from any limit: 256 MiB.
const LISTED_PAGES_MIN: u32 = 1 << 16;

#[derive(Default)]
pub(crate) struct Sizes {
    pages: FxHashMap<VolumeName, u32>,
    in_order: BTreeSet<(u32, VolumeName)>,
}

impl Sizes {
    pub fn note(&mut self, name: &VolumeName, page_count: u32) {
        let listed = (page_count >= LISTED_PAGES_MIN).then_some(page_count);
        if self.pages.get(name).copied() == listed {
            return;
        }
        if let Some((name, before)) = self.pages.remove_entry(name) {
            self.in_order.remove(&(before, name));
        }
        self.pages.extend(listed.map(|pages| (name.clone(), pages)));
        self.in_order.extend(listed.map(|pages| (pages, name.clone())));
    }

    /// The largest first.
    pub fn descending(&self) -> impl Iterator<Item = (VolumeName, u32)> {
        self.in_order.iter().rev().map(|(pages, name)| (name.clone(), *pages))
    }
}
