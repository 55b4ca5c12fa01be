//! A hash for each page of a volume, in memory that follows the pages which have one.

use std::{collections::BTreeMap, fmt, ops::Range};

use fencepost_core::PageNo;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// In place of a hash: the page takes no room on disk.
pub const UNWRITTEN: u64 = 0;

pub const GROUP_PAGES: PageNo = 64;
/// With its entry in the map.
const GROUP_BYTES: usize = size_of::<Group>() + 24;

type Group = [u64; GROUP_PAGES as usize];

#[derive(Default)]
pub struct Hashes(BTreeMap<u32, Box<Group>>);

impl Hashes {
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

    /// A page from each group that has a hash, ascending.
    pub fn groups(&self) -> impl Iterator<Item = PageNo> {
        self.0.keys().map(|number| number * GROUP_PAGES)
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

/// As a list from page 0 on, in which a page without a hash takes one byte.
impl Serialize for Hashes {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeSeq;

        let groups = self.0.last_key_value().map_or(0, |(number, _)| number + 1);
        let mut list = to.serialize_seq(Some((groups * GROUP_PAGES) as usize))?;
        for number in 0..groups {
            let group = self.0.get(&number).map_or(&[UNWRITTEN; _], |group| &**group);
            group.iter().try_for_each(|hash| list.serialize_element(hash))?;
        }
        list.end()
    }
}

impl<'de> Deserialize<'de> for Hashes {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_seq(Self::default())
    }
}

impl<'de> de::Visitor<'de> for Hashes {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a hash for each page")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(mut self, mut list: A) -> Result<Self, A::Error> {
        for page in 0..PageNo::MAX {
            match list.next_element()? {
                Some(UNWRITTEN) => {}
                Some(hash) => self.set(page, hash),
                None => break,
            }
        }
        Ok(self)
    }
}
