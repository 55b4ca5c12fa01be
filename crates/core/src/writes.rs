//! A commit's writes as one checked buffer, which is the same in memory, on a link and in a slot.
//!
//! | bytes | field |
//! |---|---|
//! | 4 | the number of writes |
//! | 8 each | its page times 4,096 plus its offset; then where its data ends, from the start of all data |
//! | rest | the data, in order |
//!
//! Numbers are little-endian, and have 4 bytes. The top bit of the first in each pair marks a shift,
//! whose data starts with the number of bytes that it pushes along, in 2 bytes.
//!
//! In memory an [attachment](crate::attachment) may lie behind the data. It is no part of the writes.

use std::{fmt, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::limits::{PAGE_BYTES, PAGES_MAX};
use crate::{Checksum, ContentHasher, Error, PageNo, Result, Write};

const COUNT_BYTES: usize = 4;
const OFFSET_BITS: u32 = PAGE_BYTES.ilog2();

const SHIFT_BIT: u32 = 1 << 31;

type Entry = [u8; 8];
/// An entry as its differences from the one before, with the shift's bit as the key's lowest. As
/// varints they take about 3 bytes.
pub(crate) type ShortEntry = (u32, u16);

/// Writes that lie inside their pages, ascend by page and offset, and do not overlap. Clones share
/// the buffer.
#[derive(Clone, Eq)]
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

/// One of a commit's writes. It reads and changes only its own [span](Self::span) of the page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Patch<'a> {
    /// The page that changes.
    pub page: PageNo,
    /// Where in the page `bytes` go.
    pub offset: u16,
    /// The new bytes.
    pub bytes: &'a [u8],
    /// In a *shift*, so many bytes from `offset` on move behind the new ones. Otherwise 0.
    pub pushed: u16,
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
    pub fn pack<'a>(writes: impl Iterator<Item: Into<Patch<'a>>> + Clone) -> Result<Self> {
        let writes = writes.map(Into::into);
        let content = check_and_hash(writes.clone())?;
        let (count, data_bytes) =
            writes.clone().fold((0, 0), |(n, sum), write| (n + 1, sum + write.stored_bytes()));
        let mut bytes = Vec::with_capacity(COUNT_BYTES + count * size_of::<Entry>() + data_bytes);
        // Each byte of a volume is written at most once, so every number fits.
        bytes.extend((count as u32).to_le_bytes());
        let mut end = 0;
        for write in writes.clone() {
            end += write.stored_bytes() as u32;
            let kind = if write.is_shift() { SHIFT_BIT } else { 0 };
            bytes
                .extend((kind | write.page << OFFSET_BITS | u32::from(write.offset)).to_le_bytes());
            bytes.extend(end.to_le_bytes());
        }
        for write in writes {
            if write.is_shift() {
                bytes.extend(write.pushed.to_le_bytes());
            }
            bytes.extend_from_slice(write.bytes);
        }
        Ok(Self { content, bytes: bytes.into() })
    }

    /// Checks what [`Writes::as_bytes`] gave, and copies it: a slice would keep a whole frame alive.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        Ok(Self { content: Self::check(bytes)?, bytes: Bytes::copy_from_slice(bytes) })
    }

    /// Its table for a link, and all that lies behind the table.
    pub(crate) fn shortened(&self) -> (Vec<ShortEntry>, &[u8]) {
        let WriteRun { entries, data, .. } = self.iter();
        let shorten = |(entry, last): (&Entry, &Entry)| {
            let key = key_of(entry) - (key_of(last) & !SHIFT_BIT);
            (key.rotate_left(1), (end_of(entry) - end_of(last)) as u16)
        };
        (entries.iter().zip([&[0; 8]].into_iter().chain(entries)).map(shorten).collect(), data)
    }

    /// The inverse, which checks them.
    pub(crate) fn from_shortened(table: &[ShortEntry], rest: &[u8]) -> Result<Self> {
        let table_end = COUNT_BYTES + table.len() * size_of::<Entry>();
        let (mut bytes, mut key, mut end) = (Vec::with_capacity(table_end + rest.len()), 0, 0u32);
        bytes.extend((table.len() as u32).to_le_bytes());
        for &(step, length) in table {
            key = step.rotate_right(1).wrapping_add(key & !SHIFT_BIT);
            end = end.wrapping_add(length.into());
            bytes.extend([key, end].map(u32::to_le_bytes).as_flattened());
        }
        bytes.extend(rest);
        let content = Self::check(bytes.get(..table_end + end as usize).unwrap_or_default())?;
        Ok(Self { content, bytes: bytes.into() })
    }

    fn check(bytes: &[u8]) -> Result<Checksum> {
        check_and_hash(WriteRun::checked(bytes)?)
    }

    /// Checks such a buffer, which may have no shifts, and gives each write with a share of it.
    pub fn unpack(bytes: &Bytes) -> Result<Vec<Write>> {
        let all = WriteRun::checked(bytes)?;
        if all.has_shifts() {
            return Err(Error::Invalid("these writes may not have shifts".into()));
        }
        check_patches(all.clone())?;
        let share =
            |it: Patch| Write { page: it.page, offset: it.offset, data: bytes.slice_ref(it.bytes) };
        Ok(all.map(share).collect())
    }

    /// The buffer.
    pub fn as_bytes(&self) -> &[u8] {
        let all = self.iter();
        &self.bytes[..COUNT_BYTES + size_of_val(all.entries) + all.data_bytes()]
    }

    /// What lies behind the buffer. Mostly that is nothing.
    pub(crate) fn attachment(&self) -> &[u8] {
        &self.bytes[self.as_bytes().len()..]
    }

    /// The same writes with another attachment, or with none.
    pub(crate) fn with_attachment(&self, attachment: &[u8]) -> Self {
        let bytes = match attachment {
            [] => self.bytes.slice_ref(self.as_bytes()),
            _ => [self.as_bytes(), attachment].concat().into(),
        };
        Self { content: self.content, bytes }
    }

    /// What [`ContentHasher`] gives for them.
    pub fn content(&self) -> Checksum {
        self.content
    }

    /// All of them.
    pub fn iter(&self) -> WriteRun<'_> {
        WriteRun::of(&self.bytes).expect("it was checked")
    }

    /// The same, each with a share of the buffer. There must be no shifts.
    pub fn shared(&self) -> impl ExactSizeIterator<Item = Write> + Clone + '_ {
        self.iter().map(|write| self.share(write.plain()))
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

impl PartialEq for Writes {
    fn eq(&self, other: &Self) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl From<Writes> for Bytes {
    fn from(writes: Writes) -> Self {
        writes.with_attachment(&[]).bytes
    }
}

impl fmt::Debug for Writes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl Serialize for Writes {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self.as_bytes())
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

impl<'a> From<WriteRef<'a>> for Patch<'a> {
    fn from(WriteRef { page, offset, data }: WriteRef<'a>) -> Self {
        Self { page, offset, bytes: data, pushed: 0 }
    }
}

impl<'a> Patch<'a> {
    /// Set in the offset under which a shift's number of pushed bytes is hashed. No write has it.
    pub const HASHED_SHIFT_BIT: u16 = 1 << 15;

    /// Whether its result depends on the page before.
    pub fn is_shift(self) -> bool {
        self.pushed > 0
    }

    /// Whether the page's earlier content no longer matters.
    pub fn is_whole(self) -> bool {
        self.bytes.len() == PAGE_BYTES
    }

    /// The bytes of the page that change.
    pub fn span(self) -> Range<usize> {
        let Range { start, end } = self.new_bytes().span();
        start..end + usize::from(self.pushed)
    }

    /// Changes `page`. The patch must have been checked.
    pub fn apply(self, page: &mut [u8]) {
        if self.is_shift() {
            page[self.span()].copy_within(..usize::from(self.pushed), self.bytes.len());
        }
        self.new_bytes().apply(page);
    }

    /// The write of its new bytes, without what it pushes along.
    pub fn new_bytes(self) -> WriteRef<'a> {
        WriteRef { page: self.page, offset: self.offset, data: self.bytes }
    }

    /// The same for a patch that is known to be no shift.
    pub fn plain(self) -> WriteRef<'a> {
        assert!(!self.is_shift(), "a shift needs the page before it");
        self.new_bytes()
    }

    fn stored_bytes(self) -> usize {
        self.bytes.len() + usize::from(self.is_shift()) * size_of::<u16>()
    }
}

impl<'a> WriteRun<'a> {
    fn of(bytes: &'a [u8]) -> Option<Self> {
        let (count, rest) = bytes.split_first_chunk::<COUNT_BYTES>()?;
        let table_bytes = (u32::from_le_bytes(*count) as usize).checked_mul(size_of::<Entry>())?;
        let (table, data) = rest.split_at_checked(table_bytes)?;
        Some(Self { entries: table.as_chunks().0, start: 0, data })
    }

    /// The same, with a check that the table fits the data.
    fn checked(bytes: &'a [u8]) -> Result<Self> {
        let is_tiled = |all: &Self| {
            let follow = |start, entry| {
                (start + header_bytes(entry) <= end_of(entry)).then(|| end_of(entry))
            };
            all.entries.iter().try_fold(0, follow) == Some(all.data.len())
                && all.shifted_pages().count() == all.clone().filter(|it| it.is_shift()).count()
        };
        let malformed = || Error::Invalid("a commit's writes do not fit their table".into());
        Self::of(bytes).filter(is_tiled).ok_or_else(malformed)
    }

    /// The page of each shift.
    pub fn shifted_pages(&self) -> impl Iterator<Item = PageNo> + use<'a> {
        self.entries.iter().filter(|entry| header_bytes(entry) > 0).map(page_of)
    }

    /// Whether any of them is a shift.
    pub fn has_shifts(&self) -> bool {
        self.shifted_pages().next().is_some()
    }

    /// How many bytes of pages they change.
    pub fn span_bytes(&self) -> usize {
        self.clone().map(|patch| patch.span().len()).sum()
    }

    /// The size of their data.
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
    type Item = Patch<'a>;

    #[inline]
    fn next(&mut self) -> Option<Patch<'a>> {
        let entry = self.entries.split_off_first()?;
        let (header, bytes) = self.data[self.start..end_of(entry)].split_at(header_bytes(entry));
        self.start = end_of(entry);
        Some(Patch {
            page: page_of(entry),
            offset: (key_of(entry) % PAGE_BYTES as u32) as u16,
            bytes,
            pushed: header.try_into().map_or(0, u16::from_le_bytes),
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
    (key_of(entry) & !SHIFT_BIT) >> OFFSET_BITS
}

/// What its data has before the new bytes.
fn header_bytes(entry: &Entry) -> usize {
    usize::from(key_of(entry) & SHIFT_BIT != 0) * size_of::<u16>()
}

fn end_of(entry: &Entry) -> usize {
    (u64::from_le_bytes(*entry) >> 32) as usize
}

fn check_and_hash<'a>(writes: impl Iterator<Item = Patch<'a>>) -> Result<Checksum> {
    let (mut previous, mut hasher) = (None, ContentHasher::default());
    for write in writes {
        check_next(previous.replace(write), write)?;
        if write.is_shift() {
            let (offset, data) =
                (write.offset | Patch::HASHED_SHIFT_BIT, &write.pushed.to_le_bytes());
            hasher.add_ref(WriteRef { page: write.page, offset, data });
        }
        hasher.add_ref(write.new_bytes());
    }
    Ok(hasher.finish())
}

/// Checks that writes lie inside their pages, ascend by page and offset, and do not overlap.
pub fn check_writes(writes: &[Write]) -> Result<()> {
    check_patches(writes.iter().map(|write| write.borrowed().into()))
}

/// The same for patches.
pub fn check_patches<'a>(mut patches: impl Iterator<Item = Patch<'a>>) -> Result<()> {
    let mut previous = None;
    patches.try_for_each(|patch| check_next(previous.replace(patch), patch))
}

fn check_next(previous: Option<Patch>, write: Patch) -> Result<()> {
    let page = write.page;
    if page >= PAGES_MAX {
        return Err(too_many_pages());
    }
    if write.bytes.is_empty() || write.span().end > PAGE_BYTES {
        return Err(Error::Invalid(format!(
            "a write to page {page} has {} bytes at offset {}; it needs at least one, all \
             within the page's {PAGE_BYTES}",
            write.span().len(),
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
