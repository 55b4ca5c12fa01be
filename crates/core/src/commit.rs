//! A commit as history keeps it.

use std::{borrow::Cow, ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use xxhash_rust::xxh3::xxh3_128;

use crate::limits::PAGES_MAX;
use crate::rows::Origin;
use crate::writes::{ShortEntry, too_many_pages};
use crate::{
    Attributes, Checksum, CommitId, Fork, Lsn, PageNo, PageSet, Patch, Result, Tenure, Timestamp,
    VolumeName, Write, WriteRef, WriteRun, Writes,
};

/// A volume as of one LSN. The default is the empty state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The last commit included.
    pub lsn: Lsn,
    /// The volume's size.
    pub page_count: u32,
    /// A chain over the size and writes of every commit so far. Ids, attributes and times are left out.
    pub checksum: Checksum,
    /// When the commit was sequenced. It never goes backwards in a volume.
    pub time: Timestamp,
    /// Whether the commit deleted the volume.
    pub deleted: bool,
}

impl Head {
    /// Whether the volume has been made and not deleted since.
    pub fn exists(&self) -> bool {
        self.lsn != Lsn::EMPTY && !self.deleted
    }

    /// Whether both name one state. Their times may differ, as a writer can only guess its own.
    pub fn is_same(&self, other: &Self) -> bool {
        self.lsn == other.lsn && self.checksum == other.checksum
    }

    /// The state after one more commit, whose writes hash to `content`.
    pub fn next(&self, content: Checksum, page_count: u32, deleted: bool, time: Timestamp) -> Self {
        let mut link = [0; 37];
        link[..16].copy_from_slice(&self.checksum.0);
        link[16..32].copy_from_slice(&content.0);
        link[32..36].copy_from_slice(&page_count.to_le_bytes());
        link[36] = deleted.into();
        let checksum = Checksum(xxh3_128(&link).to_be_bytes());
        Self { lsn: self.lsn.next(), page_count, checksum, time: time.max(self.time), deleted }
    }
}

/// Hashes a commit's writes in order, to the same value whether they are inline or uploaded.
#[derive(Default)]
pub struct ContentHasher(u128);

impl ContentHasher {
    /// Adds the next write.
    pub fn add(&mut self, write: &Write) {
        self.add_ref(write.borrowed());
    }

    pub(crate) fn add_ref(&mut self, write: WriteRef) {
        let mut link = [0; 38];
        link[..16].copy_from_slice(&self.0.to_le_bytes());
        link[16..32].copy_from_slice(&xxh3_128(write.data).to_le_bytes());
        link[32..36].copy_from_slice(&write.page.to_le_bytes());
        link[36..].copy_from_slice(&write.offset.to_le_bytes());
        self.0 = xxh3_128(&link);
    }

    /// The hash of the writes so far.
    pub fn finish(&self) -> Checksum {
        Checksum(self.0.to_be_bytes())
    }
}

/// Writes that were uploaded to the bucket ahead of their commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulk {
    /// The only tenure that may accept the upload. Afterwards an unused one can be collected.
    pub tenure: Tenure,
    /// Tells the upload from others of that tenure.
    pub nonce: u64,
    /// The pages written.
    pub pages: PageSet,
    /// What [`ContentHasher`] gives for the writes.
    pub content: Checksum,
    /// Where in the upload each page lies, in a form that only the history crate reads.
    pub layout: Bytes,
}

/// The writes of one commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Changes {
    /// Carried in the commit.
    Inline(Writes),
    /// Kept in objects of their own.
    Bulk(Box<Bulk>),
    /// Every page of another volume's state.
    Fork(Box<Fork>),
}

/// [`Changes`] as they are stored and sent.
#[derive(Serialize, Deserialize)]
enum Encoded<'a> {
    /// The page, the offset and the bytes of each write, as formats 1 to 4 have them.
    #[serde(borrow)]
    Listed(Vec<(PageNo, u16, &'a [u8])>),
    Bulk(Cow<'a, Bulk>),
    Packed(Cow<'a, Writes>),
    Fork(Cow<'a, Fork>),
    /// Writes' table, and their data with an [attachment](crate::attachment). This is never stored.
    Attached(Vec<ShortEntry>, #[serde(serialize_with = "at_once")] &'a [u8]),
}

/// Serde would take a slice byte by byte.
fn at_once<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

impl Serialize for Changes {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Inline(writes) if writes.attachment().is_empty() => {
                Encoded::Packed(Cow::Borrowed(writes)).serialize(to)
            }
            Self::Inline(writes) => {
                let (table, rest) = writes.shortened();
                Encoded::Attached(table, rest).serialize(to)
            }
            Self::Bulk(bulk) => Encoded::Bulk(Cow::Borrowed(bulk)).serialize(to),
            Self::Fork(fork) => Encoded::Fork(Cow::Borrowed(fork)).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Changes {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match Encoded::deserialize(from)? {
            Encoded::Packed(writes) => Ok(Self::Inline(writes.into_owned())),
            Encoded::Attached(table, rest) => {
                Writes::from_shortened(&table, rest).map(Self::Inline).map_err(de::Error::custom)
            }
            Encoded::Bulk(bulk) => Ok(Self::Bulk(Box::new(bulk.into_owned()))),
            Encoded::Fork(fork) => Ok(Self::Fork(Box::new(fork.into_owned()))),
            Encoded::Listed(writes) => {
                let writes =
                    writes.iter().map(|&(page, offset, data)| WriteRef { page, offset, data });
                Writes::pack(writes).map(Self::Inline).map_err(de::Error::custom)
            }
        }
    }
}

impl Default for Changes {
    /// No write at all.
    fn default() -> Self {
        Self::Inline(Writes::default())
    }
}

impl Changes {
    /// Sorts and checks writes, and copies them into one buffer.
    pub fn of(mut writes: Vec<Write>) -> Result<Self> {
        writes.sort_by_key(|write| (write.page, write.offset));
        if writes.last().is_some_and(|last| last.page >= PAGES_MAX) {
            return Err(too_many_pages());
        }
        Writes::pack(writes.iter().map(Write::borrowed)).map(Self::Inline)
    }

    /// The writes that the commit itself carries. Whoever keeps pages must also heed
    /// [`Changes::uncarried`].
    pub fn inline(&self) -> WriteRun<'_> {
        match self {
            Self::Inline(writes) => writes.iter(),
            Self::Bulk(_) | Self::Fork(_) => WriteRun::default(),
        }
    }

    /// The same, each with a share of the commit's buffer. There must be no shifts.
    pub fn inline_shared(&self) -> impl Iterator<Item = Write> + '_ {
        let writes = match self {
            Self::Inline(writes) => Some(writes),
            Self::Bulk(_) | Self::Fork(_) => None,
        };
        writes.into_iter().flat_map(Writes::shared)
    }

    /// The pages that it writes without carrying their bytes, if it is of such a kind.
    pub fn uncarried(&self) -> Option<&PageSet> {
        match self {
            Self::Inline(_) => None,
            Self::Bulk(bulk) => Some(&bulk.pages),
            Self::Fork(fork) => Some(&fork.pages),
        }
    }

    /// The upload, for those who look after its objects. `None` does not mean that it is inline.
    pub fn bulk(&self) -> Option<&Bulk> {
        match self {
            Self::Inline(_) | Self::Fork(_) => None,
            Self::Bulk(bulk) => Some(bulk),
        }
    }

    /// The state that it takes its pages from, if it is a fork.
    pub fn fork(&self) -> Option<&Fork> {
        if let Self::Fork(fork) = self { Some(fork) } else { None }
    }

    /// The pages written.
    pub fn pages(&self) -> PageSet {
        match self {
            Self::Inline(writes) => writes.iter().pages().collect(),
            Self::Bulk(bulk) => bulk.pages.clone(),
            Self::Fork(fork) => fork.pages.clone(),
        }
    }

    /// One past the highest page written, or 0.
    pub fn end(&self) -> PageNo {
        match self {
            Self::Inline(writes) => writes.iter().pages().next_back().map_or(0, |last| last + 1),
            Self::Bulk(bulk) => bulk.pages.end(),
            Self::Fork(fork) => fork.pages.end(),
        }
    }

    /// Whether any of `pages` is written.
    pub fn overlaps(&self, pages: &PageSet) -> bool {
        match self {
            Self::Inline(writes) => writes.iter().pages().any(|page| pages.contains(page)),
            Self::Bulk(bulk) => bulk.pages.overlaps(pages),
            Self::Fork(fork) => fork.pages.overlaps(pages),
        }
    }

    /// The hash of the writes.
    pub fn content(&self) -> Checksum {
        match self {
            Self::Inline(writes) => writes.content(),
            Self::Bulk(bulk) => bulk.content,
            Self::Fork(fork) => fork.state.checksum,
        }
    }

    /// Roughly the memory that these changes take once each write is apart, as in a flush.
    pub fn weight_bytes(&self) -> usize {
        match self {
            Self::Inline(writes) => {
                writes.iter().len() * size_of::<Write>() + writes.iter().data_bytes()
            }
            Self::Bulk(bulk) => bulk.layout.len() + size_of_val(bulk.pages.runs()),
            Self::Fork(fork) => size_of::<Fork>() + fork.parent.as_str().len(),
        }
    }
}

/// One step of a volume's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The volume after this commit.
    pub head: Head,
    /// The volume's size before it.
    pub page_count_before: u32,
    /// The id that its writer or a node gave it.
    pub id: CommitId,
    /// [`Proposal::digest`](crate::Proposal::digest), which tells a retry from a reused id.
    #[serde(with = "fixed_width")]
    pub digest: u64,
    /// Its note, its origin and the like.
    pub attributes: Attributes,
    /// What it wrote.
    pub changes: Changes,
}

/// A commit with the volume that it belongs to.
pub type VolumeCommit = (VolumeName, Arc<Commit>);

/// Consecutive commits of one volume.
pub type VolumeCommits = (VolumeName, Vec<Arc<Commit>>);

impl Commit {
    /// Whether this is a well-formed next commit for a volume in the state `before`.
    pub fn follows(&self, before: &Head) -> bool {
        let Head { page_count, deleted, time, .. } = self.head;
        self.head == before.next(self.changes.content(), page_count, deleted, time)
            && self.page_count_before == before.page_count
    }

    /// Whether the state just before this commit has that checksum.
    pub fn follows_checksum(&self, checksum: Checksum) -> bool {
        let Head { page_count, deleted, time, .. } = self.head;
        let before = Head { checksum, ..Head::default() };
        before.next(self.changes.content(), page_count, deleted, time).checksum
            == self.head.checksum
    }

    /// This commit's LSN.
    pub fn lsn(&self) -> Lsn {
        self.head.lsn
    }

    /// The pages that it cut off. They are zeros if the volume grows over them again.
    pub fn cut(&self) -> Range<PageNo> {
        self.head.page_count..self.page_count_before
    }

    /// The pages that it grew the volume over.
    pub fn grown(&self) -> Range<PageNo> {
        self.page_count_before..self.head.page_count
    }

    /// Whether it wrote or cut off any of `pages`.
    pub fn alters(&self, pages: &PageSet) -> bool {
        pages.meets(self.cut()) || self.changes.overlaps(pages)
    }

    /// The origin that its note stood for in formats 1 and 2, which recorded none.
    pub fn origin_by_note(&self) -> Option<Origin> {
        let note = self.attributes.note();
        match note.strip_prefix(Origin::RESTORE_NOTE) {
            Some(lsn) => lsn.parse::<u64>().is_ok().then_some(Origin::Restore),
            None => (note == Origin::IMPORT_NOTE).then_some(Origin::Import),
        }
    }

    /// Whether it has the shape of an import, which is all that tells one with a note of its own in
    /// formats 1 and 2. A small first commit looks the same whoever made it.
    pub fn replaces_every_page(&self) -> bool {
        let kept = self.page_count_before.min(self.head.page_count) as usize;
        match &self.changes {
            Changes::Inline(writes) => {
                (1..=writes.iter().len()).contains(&kept) && writes.iter().all(Patch::is_whole)
            }
            Changes::Bulk(bulk) => bulk.pages.len() >= kept.max(1),
            Changes::Fork(_) => true,
        }
    }

    /// Roughly the memory that this commit takes.
    pub fn weight_bytes(&self) -> usize {
        size_of::<Self>() + 64 + self.attributes.as_bytes().len() + self.changes.weight_bytes()
    }
}

/// A hash gains nothing from a variable-length encoding.
mod fixed_width {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(value: &u64, to: S) -> Result<S::Ok, S::Error> {
        value.to_le_bytes().serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
        <[u8; 8]>::deserialize(from).map(u64::from_le_bytes)
    }
}
