//! A consumer's standing in a few bytes for each cursor, where a map takes a hundred.

use std::{collections::BTreeSet, sync::Arc};

use fencepost_core::{Cursor, Lsn, Shard, Share, VolumeName};

use crate::{Cursors, Page, Standing, record::spilled::Spill};

/// With its entry in a census.
const BASE_BYTES: usize = 512;
const PREFIX_BYTES: usize = 64;

/// A [`Standing`] at rest.
#[derive(Debug, PartialEq)]
pub struct Packed {
    /// For each volume, how many bytes of the name before it are its own too, and the rest of its name.
    names: Arc<[u8]>,
    lsns: Box<[u8]>,
    /// The cursors of a large consumer that have not moved lately.
    spills: Vec<(Shard, Arc<Spill>)>,
    /// It has no cursors.
    rest: Standing,
}

/// The lists of names that are in use. Consumers of the same volumes share one.
pub type NameLists = BTreeSet<Arc<[u8]>>;

impl Packed {
    /// The standing that was packed.
    pub fn unpack(&self) -> Standing {
        self.unpack_in(Share::ALL)
    }

    /// The same with only the cursors in these shards.
    pub fn unpack_in(&self, shards: Share) -> Standing {
        self.unpack_part(shards, &Page::whole())
    }

    pub(crate) fn unpack_part(&self, shards: Share, page: &Page) -> Standing {
        let names: Vec<(usize, &str)> = postcard::from_bytes(&self.names).expect("we packed it");
        let lsns: Vec<Lsn> = postcard::from_bytes(&self.lsns).expect("we packed it");
        let mut name = String::new();
        let volumes = names.into_iter().zip(lsns).filter_map(|((shared, rest), lsn)| {
            name.replace_range(shared.., rest);
            page.has(&name).then(|| (name.parse().expect("it was a volume's name"), lsn))
        });
        let recent = volumes.filter(|(it, _)| shards == Share::ALL || shards.covers(it));
        let spills = self.spills.iter().filter(|(shard, _)| shards.has(*shard));
        let spilled = spills.flat_map(|(_, spill)| page.cut(&spill.cursors));
        let mut cursors = Cursors::from_iter(spilled.map(|(volume, at)| (volume.clone(), at.lsn)));
        cursors.append(&mut recent.collect());
        Standing { cursors, ..self.rest.clone() }
    }

    /// Each shard's spilled cursors, in name order.
    pub(crate) fn spilled(&self) -> impl Iterator<Item = &[(VolumeName, Cursor)]> {
        self.spills.iter().map(|(_, spill)| &spill.cursors[..])
    }

    pub(crate) fn over(self, spills: Vec<(Shard, Arc<Spill>)>) -> Self {
        Self { spills, ..self }
    }

    /// The same within a long list, in which other tasks must get their turn.
    pub async fn unpack_in_turn(&self, shards: Share) -> Standing {
        self.await_turn().await;
        self.unpack_in(shards)
    }

    pub(crate) async fn await_turn(&self) {
        if self.lsns.len() > BASE_BYTES || !self.spills.is_empty() {
            tokio::task::yield_now().await;
        }
    }

    /// Takes its names from `lists`, or adds them there and gives their bytes.
    pub(crate) fn share_names(&mut self, lists: &mut NameLists) -> usize {
        if let Some(known) = lists.get(&self.names) {
            self.names = known.clone();
        }
        if lists.insert(self.names.clone()) { self.names.len() } else { 0 }
    }

    /// Without its names.
    pub(crate) fn own_bytes(&self) -> usize {
        let prefixes = self.rest.prefixes.iter().map(|prefix| PREFIX_BYTES + prefix.len());
        let spills = self.spills.iter().map(|(_, spill)| spill.bytes());
        BASE_BYTES + self.lsns.len() + prefixes.chain(spills).sum::<usize>()
    }
}

impl From<Standing> for Packed {
    fn from(mut rest: Standing) -> Self {
        let (cursors, mut last) = (std::mem::take(&mut rest.cursors), "");
        let names = Vec::from_iter(cursors.keys().map(|volume| {
            let before = std::mem::replace(&mut last, volume.as_str());
            let shared = before.bytes().zip(last.bytes()).take_while(|(a, b)| a == b).count();
            (shared, &last[shared..])
        }));
        let names = postcard::to_stdvec(&names).expect("names are plain data");
        let lsns = postcard::to_stdvec(&Vec::from_iter(cursors.values())).expect("so are LSNs");
        Self { names: names.into(), lsns: lsns.into(), spills: Vec::new(), rest }
    }
}

impl From<Cursors> for Packed {
    fn from(cursors: Cursors) -> Self {
        Standing::from(cursors).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_share_their_starts_come_back_whole() {
        let long = "s".repeat(128);
        let names = ["a", "shop", "shop-1", "shop-10", "shop-2", &long, "t"];
        let lsns = [0, 1, 127, 128, 1 << 40, u64::MAX, 3].map(Lsn);
        let cursors = Cursors::from_iter(names.map(|it| it.parse().unwrap()).into_iter().zip(lsns));
        let standing = Standing { prefixes: ["shop-".into()].into(), ..cursors.into() };
        assert_eq!(Packed::from(standing.clone()).unpack(), standing);
    }
}
