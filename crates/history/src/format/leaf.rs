//! The index of one part. It is stored first, with each block's length, and the blocks follow.
//!
//! A leaf may list tens of thousands of small volumes, and a read wants one. Decoded, it would take
//! ten times the memory, and the leaves of a large cluster would push each other out of the cache.
//! So it stays as it is stored, with a *signpost* at every few runs. A search bisects the signposts,
//! and decodes the few runs behind one.

use std::borrow::Cow;

use bytes::Bytes;
use fencepost_core::{Error, Lsn, Result, VolumeName};
use serde::{Deserialize, Serialize};

use super::{Block, Extent, Point, Section, Shortcuts, take_if_any};

/// The most runs behind one signpost.
const SIGNPOST_RUNS: usize = 8;
/// A run of more blocks is kept decoded, as each read of a large volume would decode it again.
const SHORT_RUN_BLOCKS: usize = 8;

/// What the index says of one block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct About {
    pub first: Point,
    pub last: Point,
    /// The lowest LSN in it.
    pub earliest: Lsn,
    /// Roughly the memory that merging it takes.
    pub weight_bytes: u32,
    /// Whether it refers to uploaded patches, which the first merge copies in.
    pub refers_to_patches: bool,
}

/// A block, and where it is. That may be outside the part whose leaf lists it, and a block of the log
/// may be listed among the pages too.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub about: About,
    pub extent: Extent,
}

/// The blocks of one volume in one section of one part. No block holds two volumes.
#[derive(Debug, Serialize)]
pub struct Run<B> {
    pub section: Section,
    pub volume: VolumeName,
    pub blocks: Vec<B>,
}

/// Where a block is that its leaf gives the length 0.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Elsewhere {
    /// It is the volume's only block of the log in this part.
    InLog,
    At(Extent),
}

pub struct Leaf {
    plain: Bytes,
    /// Where its runs end in `plain`.
    runs_end: u32,
    signposts: Vec<Place>,
    /// Each by where it starts in `plain`. It has a signpost, and so has the run after it.
    long_runs: Vec<(u32, Vec<Entry>)>,
    /// The blocks that are in other parts, each by its number among those with the length 0.
    outside: Vec<(u32, Extent)>,
    pub shortcuts: Shortcuts,
    /// The last of the part's own blocks, or else the leaf.
    pub last: Extent,
}

/// A place between two runs, with all that it takes to decode from there on.
#[derive(Clone, Copy)]
struct Place {
    /// In the leaf's bytes.
    at: u32,
    /// In the part, where the next of its own blocks starts.
    next_offset: u32,
    /// How many blocks before it have the length 0.
    elsewhere: u32,
}

/// Where a block is, as far as its run says.
enum Location {
    Own {
        offset: u32,
        len: u32,
    },
    /// Its number among the blocks with the length 0.
    Elsewhere(u32),
}

/// The order of runs. Names compare as their bytes do.
type RunKey<'a> = (Section, &'a [u8]);

impl Place {
    fn key(self, plain: &[u8]) -> Option<RunKey<'_>> {
        postcard::from_bytes(&plain[self.at as usize..]).ok()
    }

    /// Moves past one run, shows `visit` its blocks, and gives their number.
    fn pass(&mut self, plain: &[u8], mut visit: impl FnMut(About, Location)) -> Option<usize> {
        let start = postcard::take_from_bytes(&plain[self.at as usize..]);
        let ((_, blocks), mut rest): ((RunKey, usize), _) = start.ok()?;
        for _ in 0..blocks {
            let (about, len): (About, u32);
            ((about, len), rest) = postcard::take_from_bytes(rest).ok()?;
            if len == 0 {
                visit(about, Location::Elsewhere(self.elsewhere));
                self.elsewhere += 1;
            } else {
                visit(about, Location::Own { offset: self.next_offset, len });
                self.next_offset = self.next_offset.checked_add(len)?;
            }
        }
        self.at = (plain.len() - rest.len()) as u32;
        Some(blocks)
    }
}

impl Leaf {
    /// A volume's blocks in one section.
    pub fn run(&self, section: Section, volume: &VolumeName) -> Result<Cow<'_, [Entry]>> {
        self.find((section, volume.as_str().as_bytes())).ok_or_else(|| self.malformed())
    }

    /// Decodes them all.
    pub fn runs(&self) -> Result<Vec<Run<Entry>>> {
        let decode = |place: &mut Place| {
            let (section, name) = place.key(&self.plain)?;
            let volume = str::from_utf8(name).ok()?.parse().ok()?;
            Some(Run { section, volume, blocks: self.entries(place)? })
        };
        let (mut runs, Some(mut place)) = (Vec::new(), self.signposts.first().copied()) else {
            return Ok(Vec::new());
        };
        while place.at < self.runs_end {
            runs.push(decode(&mut place).ok_or_else(|| self.malformed())?);
        }
        Ok(runs)
    }

    fn find(&self, wanted: RunKey) -> Option<Cow<'_, [Entry]>> {
        let passed = self.signposts.partition_point(|it| it.key(&self.plain) <= Some(wanted));
        let Some(&(mut place)) = self.signposts[..passed].last() else {
            return Some(Cow::default());
        };
        let end = self.signposts.get(passed).map_or(self.runs_end, |next| next.at);
        if let Ok(long) = self.long_runs.binary_search_by_key(&place.at, |(at, _)| *at) {
            let is_it = place.key(&self.plain)? == wanted;
            return Some(if is_it {
                Cow::Borrowed(&self.long_runs[long].1)
            } else {
                Cow::default()
            });
        }
        while place.at < end {
            if place.key(&self.plain)? == wanted {
                return self.entries(&mut place).map(Cow::Owned);
            }
            place.pass(&self.plain, |_, _| ())?;
        }
        Some(Cow::default())
    }

    /// Decodes the run at `place`, and moves past it.
    fn entries(&self, place: &mut Place) -> Option<Vec<Entry>> {
        let ((section, name), mut entries) = (place.key(&self.plain)?, Vec::new());
        let extent = |location| match location {
            Location::Own { offset, len } => Some(Extent { offset, len, ..self.last }),
            Location::Elsewhere(number) => {
                match self.outside.binary_search_by_key(&number, |(number, _)| *number) {
                    Ok(found) => Some(self.outside[found].1),
                    Err(_) if section == Section::Log => None,
                    Err(_) => Some(self.find((Section::Log, name))?.first()?.extent),
                }
            }
        };
        let blocks = place.pass(&self.plain, |about, location| {
            entries.extend(extent(location).map(|extent| Entry { about, extent }));
        })?;
        (entries.len() == blocks).then_some(entries)
    }

    fn malformed(&self) -> Error {
        self.last.object.damaged("a block does not decode")
    }
}

impl Block for Leaf {
    const KIND: u8 = b'I';

    fn decode(plain: &Bytes, at: Extent) -> Option<Self> {
        let (runs, rest): (usize, _) = postcard::take_from_bytes(plain).ok()?;
        let (start, next_offset) = (plain.len() - rest.len(), at.offset.checked_add(at.len)?);
        let mut place = Place { at: start as u32, next_offset, elsewhere: 0 };
        let (mut signposts, mut long, mut last) = (Vec::new(), Vec::new(), at);
        let mut since_signpost = SIGNPOST_RUNS;
        for _ in 0..runs {
            let before = place;
            let blocks = place.pass(plain, |_, location| {
                if let Location::Own { offset, len } = location {
                    last = Extent { offset, len, ..at };
                }
            })?;
            if since_signpost == SIGNPOST_RUNS || blocks > SHORT_RUN_BLOCKS {
                signposts.push(before);
                since_signpost = 0;
            }
            since_signpost += 1;
            if blocks > SHORT_RUN_BLOCKS {
                long.push(before);
                since_signpost = SIGNPOST_RUNS;
            }
        }
        let (shortcuts, rest) = take_if_any(&plain[place.at as usize..])?;
        let outside = outside(rest, place.elsewhere)?;
        let (plain, runs_end, long_runs) = (plain.clone(), place.at, Vec::new());
        let mut leaf = Self { plain, runs_end, signposts, long_runs, outside, shortcuts, last };
        for mut place in long {
            let run = (place.at, leaf.entries(&mut place)?);
            leaf.long_runs.push(run);
        }
        Some(leaf)
    }

    fn weight_bytes(&self) -> usize {
        let long_runs = self.long_runs.iter().map(|(_, entries)| size_of_val(&entries[..]));
        self.plain.len()
            + size_of_val(&self.signposts[..])
            + long_runs.sum::<usize>()
            + size_of_val(&self.outside[..])
            + self.shortcuts.weight_bytes()
    }
}

/// Reads the list that places each of `count` blocks with the length 0.
fn outside(bytes: &[u8], count: u32) -> Option<Vec<(u32, Extent)>> {
    let (listed, mut rest): (u32, _) = take_if_any(bytes)?;
    let mut outside = Vec::new();
    for number in 0..count {
        let place;
        (place, rest) = postcard::take_from_bytes(rest).ok()?;
        if let Elsewhere::At(extent) = place {
            outside.push((number, extent));
        }
    }
    (listed == count).then_some(outside)
}

#[cfg(test)]
mod tests {
    use fencepost_core::Tenure;

    use super::super::{ObjectId, Role};
    use super::*;

    fn name(number: usize) -> VolumeName {
        format!("shop-{number:05}").parse().unwrap()
    }

    /// Every second volume has blocks. Some runs are long, and some blocks lie elsewhere.
    fn leaf_and_its_extents(volumes: usize) -> (Leaf, Vec<Run<Extent>>) {
        let (shard, tenure) = (name(0).shard(), Tenure::default());
        let object = ObjectId { shard, tenure, nonce: 1, role: Role::Old };
        let at = Extent { object, offset: 0, len: 100 };
        let (mut stored, mut elsewhere, mut last) = (Vec::new(), Vec::new(), at);
        let mut expected = Vec::<Run<Extent>>::new();
        for section in [Section::Log, Section::Pages] {
            for number in 0..volumes {
                let (volume, mut blocks, mut extents) = (name(2 * number + 1), vec![], vec![]);
                for block in 0..if number % 23 < 2 { 12 } else { 1 + number % 2 } {
                    let place = match (section, (number + block) % 5) {
                        (_, 0) => Some(Elsewhere::At(Extent { len: number as u32, ..at })),
                        (Section::Pages, 1 | 2) => Some(Elsewhere::InLog),
                        _ => None,
                    };
                    extents.push(match place {
                        Some(Elsewhere::At(extent)) => extent,
                        Some(Elsewhere::InLog) => expected[number].blocks[0],
                        None => {
                            last = last.next(1 + number as u32 % 200);
                            last
                        }
                    });
                    let point = Point { place: block as u64, lsn: Lsn(1) };
                    let about = (point, point, Lsn(1), 500_u32, false);
                    blocks.push((about, if place.is_none() { last.len } else { 0 }));
                    elsewhere.extend(place);
                }
                stored.push(Run { section, volume: volume.clone(), blocks });
                expected.push(Run { section, volume, blocks: extents });
            }
        }
        let plain = postcard::to_stdvec(&(stored, Shortcuts::default(), elsewhere)).unwrap();
        let leaf = Leaf::decode(&plain.into(), at).unwrap();
        assert_eq!(leaf.last, last);
        (leaf, expected)
    }

    #[test]
    fn a_search_finds_what_was_written_and_nothing_between() {
        let extents = |entries: &[Entry]| Vec::from_iter(entries.iter().map(|it| it.extent));
        for volumes in [0, 1, 3, 8, 9, 200] {
            let (leaf, expected) = leaf_and_its_extents(volumes);
            let all = leaf.runs().unwrap();
            assert_eq!(all.len(), expected.len());
            for (Run { section, volume, blocks }, run) in expected.iter().zip(all) {
                assert_eq!(extents(&leaf.run(*section, volume).unwrap()), *blocks);
                assert_eq!((run.section, &run.volume), (*section, volume));
                assert_eq!(extents(&run.blocks), *blocks);
                assert!(leaf.run(Section::Cuts, volume).unwrap().is_empty());
            }
            for section in [Section::Log, Section::Pages] {
                assert!(
                    (0..=volumes).all(|it| leaf.run(section, &name(2 * it)).unwrap().is_empty())
                );
            }
        }
    }
}
