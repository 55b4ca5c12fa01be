//! A commit's writes as one checked buffer, which is the same in memory, on a link and in a slot.
//!
//! | bytes | field |
//! |---|---|
//! | 4 | the number of writes |
//! | 8 each | its page times 4,096 plus its offset; then where its data ends, from the start of all data |
//! | 2 each | only in a *wide* buffer: its *region*, which is its page divided by 2^19 |
//! | rest | the data, in order |
//!
//! Numbers are little-endian, and the others have 4 bytes. The top bit of the first in each pair marks a shift,
//! whose data starts with the number of bytes that it pushes along, in 2 bytes.
//!
//! A pair has room for the pages of one region, which is 2 GiB. A buffer is wide if and only if a write
//! lies beyond the first, and the top bit of its number of writes then says so. Formats before 6 have none.
//!
//! In memory an [attachment](crate::attachment) may lie behind the data. It is no part of the writes.

use std::{fmt, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::limits::{FORMAT_PAGES_MAX, PAGE_BYTES, PAGES_MAX};
use crate::{Checksum, ContentHasher, Error, PageNo, Result, Write};

const COUNT_BYTES: usize = 4;
const OFFSET_BITS: u32 = PAGE_BYTES.ilog2();

/// The bits of a byte's address that lie within its region.
const REGION_BITS: u32 = 31;
const REGION_PAGE_BITS: u32 = REGION_BITS - OFFSET_BITS;

const SHIFT_BIT: u32 = 1 << REGION_BITS;
const WIDE_BIT: u32 = 1 << 31;

type Entry = [u8; 8];
type Region = [u8; 2];
/// An entry as its differences from the one before, with the shift's bit as the key's lowest. As
/// varints they take about 3 bytes.
pub(crate) type ShortEntry = (u64, u16);

/// Writes that lie inside their pages, ascend by page and offset, and do not overlap. Clones share
/// the buffer. They may lie past the limit of a volume, which a proposal checks.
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
    /// One for each entry, or none at all.
    regions: &'a [Region],
    /// Where the first one's bytes start in `data`.
    start: usize,
    data: &'a [u8],
}

impl Writes {
    /// Checks writes that are in order, and copies them.
    pub fn pack<'a>(writes: impl Iterator<Item: Into<Patch<'a>>> + Clone) -> Result<Self> {
        let writes = writes.map(Into::into);
        let content = check_and_hash(writes.clone())?;
        let data_bytes: usize = writes.clone().map(Patch::stored_bytes).sum();
        if u32::try_from(data_bytes).is_err() {
            return Err(Error::TooLarge("a commit in memory has less than 4 GiB of writes".into()));
        }
        let placed = writes.clone().scan(0, |end, write| {
            *end += write.stored_bytes() as u32;
            Some(Placed { address: write.address(), is_shift: write.is_shift(), end: *end })
        });
        let mut bytes = table(placed, data_bytes);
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
        let (all, mut last) = (self.iter(), 0);
        let shorten = |write: Patch| {
            let step = write.address() - std::mem::replace(&mut last, write.address());
            (step << 1 | u64::from(write.is_shift()), write.stored_bytes() as u16)
        };
        (all.clone().map(shorten).collect(), all.data)
    }

    /// The inverse, which checks them.
    pub(crate) fn from_shortened(entries: &[ShortEntry], rest: &[u8]) -> Result<Self> {
        let placed = entries.iter().scan(Placed::default(), |last, &(step, length)| {
            let (address, end) =
                (last.address.saturating_add(step >> 1), last.end.wrapping_add(length.into()));
            *last = Placed { address, is_shift: step & 1 != 0, end };
            Some(*last)
        });
        let data_bytes = placed.clone().last().map_or(0, |last| last.end as usize);
        let mut bytes = table(placed, rest.len());
        let table_end = bytes.len();
        bytes.extend(rest);
        let content = Self::check(bytes.get(..table_end + data_bytes).unwrap_or_default())?;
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
        &self.bytes
            [..COUNT_BYTES + size_of_val(all.entries) + size_of_val(all.regions) + all.data_bytes()]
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

    fn address(self) -> u64 {
        u64::from(self.page) << OFFSET_BITS | u64::from(self.offset)
    }

    fn stored_bytes(self) -> usize {
        self.bytes.len() + usize::from(self.is_shift()) * size_of::<u16>()
    }
}

impl<'a> WriteRun<'a> {
    fn of(bytes: &'a [u8]) -> Option<Self> {
        let (count, rest) = bytes.split_first_chunk::<COUNT_BYTES>()?;
        let word = u32::from_le_bytes(*count);
        let (count, is_wide) = ((word & !WIDE_BIT) as usize, word & WIDE_BIT != 0);
        let (table, rest) = rest.split_at_checked(count.checked_mul(size_of::<Entry>())?)?;
        let (regions, data) = match is_wide {
            true if count == 0 => return None,
            true => rest.split_at_checked(count * size_of::<Region>())?,
            false => (&[][..], rest),
        };
        let (entries, regions) = (table.as_chunks().0, regions.as_chunks().0);
        Some(Self { entries, regions, start: 0, data })
    }

    /// The same, with a check that the table fits the data.
    fn checked(bytes: &'a [u8]) -> Result<Self> {
        let is_tiled = |all: &Self| {
            let follow = |start, entry| {
                (start + header_bytes(entry) <= end_of(entry)).then(|| end_of(entry))
            };
            all.entries.iter().try_fold(0, follow) == Some(all.data.len())
                && all.regions.last() != Some(&[0; 2])
                && all.shifted_pages().count() == all.clone().filter(|it| it.is_shift()).count()
        };
        let malformed = || Error::Invalid("a commit's writes do not fit their table".into());
        Self::of(bytes).filter(is_tiled).ok_or_else(malformed)
    }

    /// The page of each shift.
    pub fn shifted_pages(&self) -> impl Iterator<Item = PageNo> + use<'a> {
        let pages = self.pages().zip(self.entries);
        pages.filter(|(_, entry)| header_bytes(entry) > 0).map(|(page, _)| page)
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
        let regions = self.regions;
        self.entries.iter().enumerate().map(move |(at, entry)| page_of(entry, regions.get(at)))
    }

    /// Those that fall on these pages.
    pub fn within(mut self, pages: Range<PageNo>) -> Self {
        self.take_first(self.count_before(pages.start));
        self.take_first(self.count_before(pages.end))
    }

    fn count_before(&self, page: PageNo) -> usize {
        let mut unknown = 0..self.entries.len();
        while !unknown.is_empty() {
            let at = unknown.start.midpoint(unknown.end);
            match page_of(&self.entries[at], self.regions.get(at)) < page {
                true => unknown.start = at + 1,
                false => unknown.end = at,
            }
        }
        unknown.start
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
        let regions = self.regions.split_off(..count).unwrap_or_default();
        let taken = Self { entries: first, regions, ..*self };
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
            page: page_of(entry, self.regions.split_off_first()),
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

fn page_of(entry: &Entry, region: Option<&Region>) -> PageNo {
    let region = region.map_or(0, |region| u16::from_le_bytes(*region));
    // A region that is too large must not wrap round to a sound page.
    let first = PageNo::from(region).saturating_mul(1 << REGION_PAGE_BITS);
    first | (key_of(entry) & !SHIFT_BIT) >> OFFSET_BITS
}

/// One write, as the table holds it.
#[derive(Clone, Copy, Default)]
struct Placed {
    /// Of its first byte in the volume.
    address: u64,
    is_shift: bool,
    /// Where its data ends.
    end: u32,
}

/// All of a buffer but its data, with room for that. `placed` must ascend.
fn table(placed: impl Iterator<Item = Placed> + Clone, data_bytes: usize) -> Vec<u8> {
    let (count, last) = placed.clone().fold((0, Placed::default()), |(n, _), it| (n + 1, it));
    let is_wide = last.address >> REGION_BITS > 0;
    let each_bytes = size_of::<Entry>() + usize::from(is_wide) * size_of::<Region>();
    let mut bytes = Vec::with_capacity(COUNT_BYTES + count * each_bytes + data_bytes);
    bytes.extend((count as u32 | if is_wide { WIDE_BIT } else { 0 }).to_le_bytes());
    for Placed { address, is_shift, end } in placed.clone() {
        let key = address as u32 & !SHIFT_BIT | if is_shift { SHIFT_BIT } else { 0 };
        bytes.extend([key, end].map(u32::to_le_bytes).as_flattened());
    }
    if is_wide {
        let region = |it: Placed| u16::try_from(it.address >> REGION_BITS).unwrap_or(u16::MAX);
        bytes.extend(placed.flat_map(|it| region(it).to_le_bytes()));
    }
    bytes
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
        check_next(previous.replace(write), write, FORMAT_PAGES_MAX)?;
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
    patches.try_for_each(|patch| check_next(previous.replace(patch), patch, PAGES_MAX))
}

fn check_next(previous: Option<Patch>, write: Patch, pages_max: PageNo) -> Result<()> {
    let page = write.page;
    if page >= pages_max {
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

/// The refusal of a page past the limit of a volume.
pub fn too_many_pages() -> Error {
    Error::TooLarge(format!("a volume has at most {PAGES_MAX} pages (32 GiB), numbered from 0"))
}
