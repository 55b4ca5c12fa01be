//! One page of a b-tree, by <https://sqlite.org/fileformat.html#b_tree_pages>.
//!
//! Pages may hold any bytes. Whatever does not fit the format is `None`.

use fencepost_core::{Page, PageNo};

use crate::header::HEADER_BYTES;

/// A page of a table or an index. A table `WITHOUT ROWID` is stored as an index is.
#[derive(Clone)]
pub struct Node {
    /// Without the bytes that are reserved at its end.
    bytes: Page,
    /// Where the cells' offsets are listed.
    offsets_at: usize,
    /// How many cells it has.
    pub cells: usize,
    /// Whether it has no children.
    pub is_leaf: bool,
    /// Whether its tree is ordered by rowid. Such a tree has rows in its leaves only.
    pub has_rowids: bool,
}

/// A row, or in an interior page with rowids, the highest rowid that a child may have.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cell<'a> {
    /// 0 in a tree without rowids.
    pub rowid: i64,
    /// The length of the whole record.
    pub size: usize,
    /// The start of the record, or all of it.
    pub local: &'a [u8],
    /// The first of the pages that hold the rest.
    pub overflow: Option<PageNo>,
}

impl Node {
    /// `usable` is [`usable_bytes`](crate::header::usable_bytes).
    pub fn parse(page: PageNo, mut bytes: Page, usable: usize) -> Option<Self> {
        let start = if page == 0 { HEADER_BYTES } else { 0 };
        let (is_leaf, has_rowids) = match bytes[start] {
            0x02 => (false, false),
            0x05 => (false, true),
            0x0A => (true, false),
            0x0D => (true, true),
            _ => return None,
        };
        bytes.truncate(usable);
        let (offsets_at, cells) = (start + if is_leaf { 8 } else { 12 }, short(&bytes, start + 3)?);
        (offsets_at + 2 * cells <= usable).then_some(Self {
            bytes,
            offsets_at,
            cells,
            is_leaf,
            has_rowids,
        })
    }

    /// The usable bytes of the page.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Where each cell starts, as two bytes each.
    pub fn offsets(&self) -> &[[u8; 2]] {
        self.bytes[self.offsets_at..][..2 * self.cells].as_chunks().0
    }

    fn offset(&self, index: usize) -> Option<usize> {
        let offset = short(&self.bytes, self.offsets_at + 2 * index)?;
        (offset >= self.offsets_at + 2 * self.cells).then_some(offset)
    }

    /// The child before cell `index` of an interior page. One more child follows the last cell.
    #[inline]
    pub fn child(&self, index: usize) -> Option<PageNo> {
        let at = if index == self.cells { self.offsets_at - 4 } else { self.offset(index)? };
        pointer(&self.bytes, at)
    }

    /// One of the cells, which are in the order of their keys.
    #[inline]
    pub fn cell(&self, index: usize) -> Option<Cell<'_>> {
        let mut rest = self.bytes.get(self.offset(index)? + if self.is_leaf { 0 } else { 4 }..)?;
        let has_record = self.is_leaf || !self.has_rowids;
        let size = if has_record { varint(&mut rest)?.try_into().ok()? } else { 0 };
        let rowid = if self.has_rowids { varint(&mut rest)? as i64 } else { 0 };
        let local = rest.get(..self.local_bytes(size))?;
        let overflow = if local.len() < size { Some(pointer(rest, local.len())?) } else { None };
        Some(Cell { rowid, size, local, overflow })
    }

    /// How much of a record stays in this page.
    fn local_bytes(&self, size: usize) -> usize {
        let usable = self.bytes.len();
        let most = if self.has_rowids { usable - 35 } else { (usable - 12) * 64 / 255 - 23 };
        if size <= most {
            return size;
        }
        let least = (usable - 12) * 32 / 255 - 23;
        let filling_pages = least + (size - least) % (usable - 4);
        if filling_pages <= most { filling_pages } else { least }
    }
}

/// The page that the four bytes at `at` point to. SQLite counts pages from 1, and 0 is no page.
#[inline]
pub fn pointer(bytes: &[u8], at: usize) -> Option<PageNo> {
    u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?).checked_sub(1)
}

/// Takes a number of one to nine bytes off the start of `bytes`.
#[inline]
pub fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *bytes.split_off_first()?;
        value = value << 7 | u64::from(byte & 0x7F);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | u64::from(*bytes.split_off_first()?))
}

#[inline]
fn short(bytes: &[u8], at: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(at..)?.first_chunk()?).into())
}
