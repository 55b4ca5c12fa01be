//! A hash for each page of a volume, in memory that follows the pages which have one.

use std::{collections::BTreeMap, ops::Range};

use fencepost_core::PageNo;

/// In place of a hash: the page takes no room on disk.
pub const UNWRITTEN: u64 = 0;

const GROUP_PAGES: PageNo = 64;
/// With its entry in the map.
const GROUP_BYTES: usize = size_of::<Group>() + 24;

type Group = [u64; GROUP_PAGES as usize];

#[derive(Default)]
pub struct Hashes(BTreeMap<u32, Box<Group>>);

impl Hashes {
    /// From page 0 on.
    pub fn of(listed: &[u64]) -> Self {
        let used = (0..).zip(listed.chunks(GROUP_PAGES as usize));
        let used = used.filter(|(_, some)| some.iter().any(|hash| *hash != UNWRITTEN));
        let group = |some: &[u64]| std::array::from_fn(|at| *some.get(at).unwrap_or(&UNWRITTEN));
        Self(used.map(|(number, some)| (number, Box::new(group(some)))).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn weight_bytes(&self) -> usize {
        self.0.len() * GROUP_BYTES
    }

    pub fn get(&self, page: PageNo) -> u64 {
        let group = self.0.get(&(page / GROUP_PAGES));
        group.map_or(UNWRITTEN, |group| group[(page % GROUP_PAGES) as usize])
    }

    pub fn set(&mut self, page: PageNo, hash: u64) {
        let group = self.0.entry(page / GROUP_PAGES).or_insert_with(|| Box::new([UNWRITTEN; _]));
        group[(page % GROUP_PAGES) as usize] = hash;
    }

    /// Those of `pages` that have been written.
    pub fn written(&self, pages: Range<PageNo>) -> Vec<PageNo> {
        if pages.is_empty() {
            return Vec::new();
        }
        let groups = self.0.range(pages.start / GROUP_PAGES..=pages.end / GROUP_PAGES);
        let all = groups.flat_map(|(number, group)| (number * GROUP_PAGES..).zip(group.iter()));
        let written = all.filter(|(page, hash)| **hash != UNWRITTEN && pages.contains(page));
        written.map(|(page, _)| page).collect()
    }
}
