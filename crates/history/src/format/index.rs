//! The blocks that describe a segment: its index, its heads and its ledger.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use fencepost_core::{Fork, Head, Lsn, Timestamp, VolumeName};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{Block, Extent, Key, ObjectId, Point, Section, Shortcuts};

/// What a volume's name costs in memory, roughly.
const NAME_BYTES: usize = 64;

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
#[derive(Debug, Serialize, Deserialize)]
pub struct Run<B> {
    pub section: Section,
    pub volume: VolumeName,
    pub blocks: Vec<B>,
}

/// The index of one part. It is stored first, with each block's length, and the blocks follow.
pub struct Leaf {
    pub runs: Vec<Run<Entry>>,
    pub shortcuts: Shortcuts,
    /// The last of the part's own blocks, or else the leaf.
    pub last: Extent,
}

/// Where a block is that its leaf gives the length 0.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Elsewhere {
    /// It is the volume's only block of the log in this part.
    InLog,
    At(Extent),
}

impl Leaf {
    pub fn run(&self, section: Section, volume: &VolumeName) -> &[Entry] {
        let found = self.runs.binary_search_by_key(&(section, volume), |r| (r.section, &r.volume));
        found.map_or(&[], |index| &self.runs[index].blocks)
    }
}

impl Block for Leaf {
    const KIND: u8 = b'I';

    fn decode(plain: &Bytes, at: Extent) -> Option<Self> {
        let (stored, rest): (Vec<Run<(About, u32)>>, _) = postcard::take_from_bytes(plain).ok()?;
        let (shortcuts, rest) = take_if_any(rest)?;
        let mut elsewhere = take_if_any::<Vec<Elsewhere>>(rest)?.0.into_iter();
        let mut leaf = Self { runs: Vec::with_capacity(stored.len()), shortcuts, last: at };
        for Run { section, volume, blocks } in stored {
            let mut entries = Vec::with_capacity(blocks.len());
            for (about, len) in blocks {
                let extent = if len > 0 {
                    leaf.last = leaf.last.next(len);
                    leaf.last
                } else {
                    match elsewhere.next()? {
                        Elsewhere::InLog => leaf.run(Section::Log, &volume).first()?.extent,
                        Elsewhere::At(extent) => extent,
                    }
                };
                entries.push(Entry { about, extent });
            }
            leaf.runs.push(Run { section, volume, blocks: entries });
        }
        Some(leaf)
    }

    fn weight_bytes(&self) -> usize {
        let runs = self.runs.iter().map(|run| 2 * NAME_BYTES + size_of_val(&run.blocks[..]));
        runs.sum::<usize>() + self.shortcuts.weight_bytes()
    }
}

/// A field that is left out at a block's end if it has its default.
fn take_if_any<T: Default + DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    if bytes.is_empty() { Some(Default::default()) } else { postcard::take_from_bytes(bytes).ok() }
}

/// The leaves of a segment's parts, in order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Root {
    pub leaves: Vec<Extent>,
    /// The first key of each part but the first.
    pub bounds: Vec<Key>,
}

impl Block for Root {
    const KIND: u8 = b'R';

    fn decode(plain: &Bytes, _: Extent) -> Option<Self> {
        postcard::from_bytes(plain)
            .ok()
            .filter(|root: &Self| root.leaves.len() == root.bounds.len() + 1)
    }

    fn weight_bytes(&self) -> usize {
        self.leaves.len() * (size_of::<(Extent, Key)>() + NAME_BYTES)
    }
}

/// Volumes, each as of one commit.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Heads(pub BTreeMap<VolumeName, Head>);

impl Block for Heads {
    const KIND: u8 = b'H';

    fn decode(plain: &Bytes, _: Extent) -> Option<Self> {
        postcard::from_bytes(plain).ok()
    }

    fn weight_bytes(&self) -> usize {
        self.0.len() * (size_of::<Head>() + NAME_BYTES)
    }
}

/// What collection and retention need to know of a segment.
#[derive(Clone, Default, Serialize)]
pub struct Ledger {
    /// The uploaded parts that it refers to, and the parts of its inputs whose log it left in place.
    /// No other segment refers to them.
    pub uploads: BTreeSet<ObjectId>,
    /// The oldest state that is kept of each volume that retention has trimmed.
    pub oldest: Heads,
    /// The fork commits that any of its states rests on, also if they have expired.
    pub forks: Forks,
    /// The states before the oldest whose pages are kept for forks, ascending.
    pub pinned: BTreeMap<VolumeName, Vec<Head>>,
    /// For each volume that a longer period has held back, from its oldest state on, ascending.
    pub arrivals: BTreeMap<VolumeName, Vec<Arrival>>,
    /// For each volume that was erased, up to its oldest state, ascending.
    pub receipts: BTreeMap<VolumeName, Vec<super::ReceiptRun>>,
}

/// The bucket had a volume's commits up to an LSN by a time of its own clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Arrival {
    pub lsn: Lsn,
    pub by: Timestamp,
}

/// Fork commits, by their volumes and LSNs.
pub type Forks = BTreeMap<(VolumeName, Lsn), Fork>;

impl Ledger {
    /// The oldest state of a volume that can be read.
    pub fn oldest(&self, volume: &VolumeName) -> Head {
        self.oldest.0.get(volume).copied().unwrap_or_default()
    }

    pub fn pinned(&self, volume: &VolumeName) -> &[Head] {
        self.pinned.get(volume).map_or(&[], Vec::as_slice)
    }

    /// Whether the pages of a state can be read.
    pub fn keeps(&self, volume: &VolumeName, at: Lsn) -> bool {
        at >= self.oldest(volume).lsn || self.pinned(volume).iter().any(|state| state.lsn == at)
    }

    /// The states at which a volume's expired rows are folded: those pinned, and then the oldest.
    pub fn folds(&self, volume: &VolumeName) -> Vec<Lsn> {
        self.pinned(volume).iter().chain([&self.oldest(volume)]).map(|state| state.lsn).collect()
    }

    /// Whether a volume's expired cuts may still hide something: a pinned state's rows, or a parent.
    pub fn needs_cuts(&self, volume: &VolumeName) -> bool {
        let mut forks = self.forks.range((volume.clone(), Lsn::EMPTY)..);
        self.pinned.contains_key(volume) || forks.next().is_some_and(|((of, _), _)| of == volume)
    }

    pub fn is_empty(&self) -> bool {
        self.uploads.is_empty() && self.oldest.0.is_empty() && self.forks.is_empty()
    }
}

impl Block for Ledger {
    const KIND: u8 = b'U';

    fn decode(plain: &Bytes, _: Extent) -> Option<Self> {
        let ((uploads, oldest), rest) = postcard::take_from_bytes(plain).ok()?;
        let ((forks, pinned), rest) = take_if_any(rest)?;
        let (arrivals, rest) = take_if_any(rest)?;
        Some(Self { uploads, oldest, forks, pinned, arrivals, receipts: take_if_any(rest)?.0 })
    }

    fn weight_bytes(&self) -> usize {
        let states = self.forks.len() + self.pinned.values().map(Vec::len).sum::<usize>();
        self.uploads.len() * size_of::<ObjectId>()
            + self.oldest.weight_bytes()
            + states * (size_of::<Fork>() + NAME_BYTES)
    }
}
