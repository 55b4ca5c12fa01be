//! A commit's writes as one checked buffer, which is the same in memory, on a link and in a slot.
//!
//! | bytes | field |
//! |---|---|
//! | 4 | the number of writes |
//! | 8 each | its page times 4,096 plus its offset; then where its data ends, from the start of all data |
//! | rest | the data, in order |
//!
//! Numbers are little-endian, and have 4 bytes. The top bit of the first in each pair is kept for
//! another kind of write, and is refused like any page past the limit.

use std::{fmt, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::limits::{PAGE_BYTES, PAGES_MAX};
use crate::{Checksum, ContentHasher, Error, PageNo, Result, Write};

const COUNT_BYTES: usize = 4;
const OFFSET_BITS: u32 = PAGE_BYTES.ilog2();

type Entry = [u8; 8];

/// Writes that lie inside their pages, ascend by page and offset, and do not overlap. Clones share
/// the buffer.
#[derive(Clone, PartialEq, Eq)]
pub struct Writes {
    content: Checksum,
    bytes: Bytes,
}

/// A [`Write`] whose bytes lie elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteRef<'a> {
    /// The page that changes.
    pub page: PageNo,
    /// Where in the page `data` goes.
    pub offset: u16,
    /// The new bytes.
    pub data: &'a [u8],
}

/// Consecutive writes of a [`Writes`].
#[derive(Clone, Default)]
pub struct WriteRun<'a> {
    entries: &'a [Entry],
    /// Where the first one's bytes start in `data`.
    start: usize,
    data: &'a [u8],
}

impl Writes {
    /// Checks writes that are in order, and copies them.
    pub fn pack<'a>(writes: impl Iterator<Item = WriteRef<'a>> + Clone) -> Result<Self> {
        let content = check_and_hash(writes.clone())?;
        let (count, data_bytes) =
            writes.clone().fold((0, 0), |(n, sum), write| (n + 1, sum + write.data.len()));
        let mut bytes = Vec::with_capacity(COUNT_BYTES + count * size_of::<Entry>() + data_bytes);
        // Each byte of a volume is written at most once, so every number fits.
        bytes.extend((count as u32).to_le_bytes());
        let mut end = 0;
        for write in writes.clone() {
            end += write.data.len() as u32;
            bytes.extend((write.page << OFFSET_BITS | u32::from(write.offset)).to_le_bytes());
            bytes.extend(end.to_le_bytes());
        }
        writes.for_each(|write| bytes.extend_from_slice(write.data));
        Ok(Self { content, bytes: bytes.into() })
    }

    /// Checks what [`Writes::as_bytes`] gave, and copies it: a slice would keep a whole frame alive.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let is_tiled = |all: &WriteRun| {
            let last_end = all.entries.last().map_or(0, end_of);
            all.entries.is_sorted_by_key(end_of) && last_end == all.data.len()
        };
        let malformed = || Error::Invalid("a commit's writes do not fit their table".into());
        let all = WriteRun::of(bytes).filter(is_tiled).ok_or_else(malformed)?;
        Ok(Self { content: check_and_hash(all)?, bytes: Bytes::copy_from_slice(bytes) })
    }

    /// The buffer.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// What [`ContentHasher`] gives for them.
    pub fn content(&self) -> Checksum {
        self.content
    }

    /// All of them.
    pub fn iter(&self) -> WriteRun<'_> {
        WriteRun::of(&self.bytes).expect("it was checked")
    }

    /// The same, each with a share of the buffer.
    pub fn shared(&self) -> impl ExactSizeIterator<Item = Write> + Clone + '_ {
        self.iter().map(|write| self.share(write))
    }

    /// One of its own writes, with a share of the buffer.
    pub fn share(&self, WriteRef { page, offset, data }: WriteRef) -> Write {
        Write { page, offset, data: self.bytes.slice_ref(data) }
    }
}

impl Default for Writes {
    fn default() -> Self {
        Self {
            content: ContentHasher::default().finish(),
            bytes: Bytes::from_static(&[0; COUNT_BYTES]),
        }
    }
}

impl From<Writes> for Bytes {
    fn from(writes: Writes) -> Self {
        writes.bytes
    }
}

impl fmt::Debug for Writes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.shared()).finish()
    }
}

impl Serialize for Writes {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.bytes)
    }
}

impl<'de> Deserialize<'de> for Writes {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::from_bytes(<&[u8]>::deserialize(from)?).map_err(de::Error::custom)
    }
}

impl WriteRef<'_> {
    /// Whether the page's earlier content no longer matters.
    pub fn is_whole(self) -> bool {
        self.data.len() == PAGE_BYTES
    }

    /// The bytes of the page that change.
    pub fn span(self) -> Range<usize> {
        usize::from(self.offset)..usize::from(self.offset) + self.data.len()
    }

    /// Changes `page`. The write must have been checked.
    pub fn apply(self, page: &mut [u8]) {
        page[self.span()].copy_from_slice(self.data);
    }
}

impl<'a> WriteRun<'a> {
    fn of(bytes: &'a [u8]) -> Option<Self> {
        let (count, rest) = bytes.split_first_chunk::<COUNT_BYTES>()?;
        let table_bytes = (u32::from_le_bytes(*count) as usize).checked_mul(size_of::<Entry>())?;
        let (table, data) = rest.split_at_checked(table_bytes)?;
        Some(Self { entries: table.as_chunks().0, start: 0, data })
    }

    /// The sum of their lengths.
    pub fn data_bytes(&self) -> usize {
        self.entries.last().map_or(0, |last| end_of(last) - self.start)
    }

    /// The page of each. It touches none of their bytes.
    pub fn pages(&self) -> impl DoubleEndedIterator<Item = PageNo> + use<'a> {
        self.entries.iter().map(page_of)
    }

    /// Those that fall on these pages.
    pub fn within(mut self, pages: Range<PageNo>) -> Self {
        self.take_first(self.entries.partition_point(|entry| page_of(entry) < pages.start));
        self.take_first(self.entries.partition_point(|entry| page_of(entry) < pages.end))
    }

    /// Each page with its writes.
    pub fn by_page(mut self) -> impl Iterator<Item = (PageNo, Self)> {
        std::iter::from_fn(move || {
            let page = self.pages().next()?;
            Some((page, self.take_first(self.pages().take_while(|next| *next == page).count())))
        })
    }

    fn take_first(&mut self, count: usize) -> Self {
        let (first, rest) = self.entries.split_at(count);
        let taken = Self { entries: first, ..*self };
        (self.entries, self.start) = (rest, first.last().map_or(self.start, end_of));
        taken
    }
}

impl<'a> Iterator for WriteRun<'a> {
    type Item = WriteRef<'a>;

    #[inline]
    fn next(&mut self) -> Option<WriteRef<'a>> {
        let entry = self.entries.split_off_first()?;
        let data = &self.data[self.start..end_of(entry)];
        self.start = end_of(entry);
        Some(WriteRef {
            page: page_of(entry),
            offset: (key_of(entry) % PAGE_BYTES as u32) as u16,
            data,
        })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.entries.len(), Some(self.entries.len()))
    }
}

impl ExactSizeIterator for WriteRun<'_> {}

fn key_of(entry: &Entry) -> u32 {
    u64::from_le_bytes(*entry) as u32
}

fn page_of(entry: &Entry) -> PageNo {
    key_of(entry) >> OFFSET_BITS
}

fn end_of(entry: &Entry) -> usize {
    (u64::from_le_bytes(*entry) >> 32) as usize
}

fn check_and_hash<'a>(writes: impl Iterator<Item = WriteRef<'a>>) -> Result<Checksum> {
    let (mut previous, mut hasher) = (None, ContentHasher::default());
    for write in writes {
        check_next(previous.replace(write), write)?;
        hasher.add_ref(write);
    }
    Ok(hasher.finish())
}

/// Checks that writes lie inside their pages, ascend by page and offset, and do not overlap.
pub fn check_writes(writes: &[Write]) -> Result<()> {
    let mut previous = None;
    writes
        .iter()
        .map(Write::borrowed)
        .try_for_each(|write| check_next(previous.replace(write), write))
}

fn check_next(previous: Option<WriteRef>, write: WriteRef) -> Result<()> {
    let page = write.page;
    if page >= PAGES_MAX {
        return Err(too_many_pages());
    }
    if write.data.is_empty() || write.span().end > PAGE_BYTES {
        return Err(Error::Invalid(format!(
            "a write to page {page} has {} bytes at offset {}; it needs at least one, all \
             within the page's {PAGE_BYTES}",
            write.data.len(),
            write.offset
        )));
    }
    if previous.is_some_and(|last| (last.page, last.span().end) > (page, write.span().start)) {
        return Err(Error::Invalid(format!(
            "the writes to page {page} overlap or are out of order; write each byte once"
        )));
    }
    Ok(())
}

pub(crate) fn too_many_pages() -> Error {
    Error::TooLarge(format!("a volume has at most {PAGES_MAX} pages, numbered from 0"))
}
