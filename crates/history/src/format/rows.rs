//! Blocks of writes, sorted by page and LSN. Uploads are made of the same blocks.

use bytes::Bytes;
use fencepost_core::{Lsn, PAGE_BYTES, PageNo, Patch, Result, Write, Writes};
use serde::{Deserialize, Serialize};

use super::frame::{self, Data};
use super::{About, Block, Extent, LogBlock, Point};

/// One write to one page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub page: PageNo,
    /// 0 in an upload, which is written before its commit has an LSN.
    pub lsn: Lsn,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    Bytes {
        offset: u16,
        data: Bytes,
    },
    /// Copies `len` bytes of the page further towards its end.
    Move {
        from: u16,
        to: u16,
        len: u16,
    },
    /// Whatever this block of an upload has for the page.
    Upload {
        block: Extent,
        whole: bool,
    },
}

impl Row {
    /// The row that stands for an upload's writes to `page`, which must be one of its pages.
    pub fn uploaded(layout: &super::Layout, page: PageNo, lsn: Lsn) -> Self {
        let (block, whole) = layout.block_of(page);
        Self { page, lsn, content: Content::Upload { block, whole } }
    }

    pub const OVERHEAD_BYTES: usize = 64;

    pub fn new(lsn: Lsn, Write { page, offset, data }: Write) -> Self {
        Self { page, lsn, content: Content::Bytes { offset, data } }
    }

    /// The rows of a write that first pushes so many bytes along.
    pub fn pushing(lsn: Lsn, write: Write, len: u16) -> impl Iterator<Item = Self> {
        let (page, from, to) = (write.page, write.offset, write.span().end as u16);
        let push =
            (len > 0).then_some(Self { page, lsn, content: Content::Move { from, to, len } });
        push.into_iter().chain([Self::new(lsn, write)])
    }

    /// The rows of one of `writes`.
    pub fn of(lsn: Lsn, writes: &Writes, patch: Patch) -> impl Iterator<Item = Self> + use<> {
        Self::pushing(lsn, writes.share(patch.new_bytes()), patch.pushed)
    }

    /// Changes `page`, unless its bytes are in an upload.
    pub fn apply(&self, page: &mut [u8]) {
        match self.content {
            Content::Bytes { offset, ref data } => {
                page[offset.into()..][..data.len()].copy_from_slice(data);
            }
            Content::Move { from, to, len } => {
                page.copy_within(usize::from(from)..usize::from(from + len), to.into());
            }
            Content::Upload { .. } => {}
        }
    }

    /// Its bytes, if it has any.
    pub fn to_write(&self) -> Option<Write> {
        let Content::Bytes { offset, data } = &self.content else { return None };
        Some(Write { page: self.page, offset: *offset, data: data.clone() })
    }

    /// The uploaded block that it refers to.
    pub fn upload(&self) -> Option<Extent> {
        let Content::Upload { block, .. } = self.content else { return None };
        Some(block)
    }

    pub fn is_whole(&self) -> bool {
        match &self.content {
            Content::Bytes { data, .. } => data.len() == PAGE_BYTES,
            Content::Move { .. } => false,
            Content::Upload { whole, .. } => *whole,
        }
    }

    pub fn refers_to_patches(&self) -> bool {
        matches!(self.content, Content::Upload { whole: false, .. })
    }

    pub fn point(&self) -> Point {
        Point { place: self.page.into(), lsn: self.lsn }
    }

    /// Its memory.
    pub fn weight_bytes(&self) -> usize {
        Self::OVERHEAD_BYTES + self.data().map_or(0, Bytes::len)
    }

    /// Its memory during a merge, which also holds the uploaded patches, compressed.
    pub fn merge_weight_bytes(&self) -> usize {
        self.weight_bytes() + if self.refers_to_patches() { PAGE_BYTES } else { 0 }
    }

    fn data(&self) -> Option<&Bytes> {
        let Content::Bytes { data, .. } = &self.content else { return None };
        Some(data)
    }
}

/// Rows of one volume. A read of any page at any LSN needs one such block from each segment.
#[derive(Default)]
pub struct RowBlock {
    /// If the block starts in the middle of a page's rows: the fold of those before it.
    pub carry: Vec<Row>,
    pub rows: Vec<Row>,
    /// That of the block of the log which stands for it, if one does.
    owner: Option<frame::Owner>,
}

/// Each field in a column of its own, which compresses better than rows do.
#[derive(Default, Serialize, Deserialize)]
struct Columns {
    carried: usize,
    /// Each page number and LSN is the difference from the row before.
    pages: Vec<u32>,
    lsns: Vec<i64>,
    shapes: Vec<Shape>,
}

#[derive(Serialize, Deserialize)]
enum Shape {
    Bytes { offset: u16, len: u16 },
    Upload { block: Box<Extent>, whole: bool },
    Move { from: u16, by: u16, len: u16 },
}

impl RowBlock {
    /// The page's own rows, without the carry.
    pub fn rows_of(&self, page: PageNo) -> &[Row] {
        let rest = &self.rows[self.rows.partition_point(|row| row.page < page)..];
        &rest[..rest.partition_point(|row| row.page <= page)]
    }

    /// The writes to `page` in this block of an upload, which was stored at `at`. They have no LSN.
    pub fn uploaded(&self, at: Extent, page: PageNo) -> Result<&[Row]> {
        let rows = self.rows_of(page);
        if rows.is_empty() || rows.iter().any(|row| row.upload().is_some()) {
            return Err(at.object.damaged(format!("it lacks page {page}")));
        }
        Ok(rows)
    }

    /// All that the segment wrote to `page` up to `at`, if the index points here for them.
    pub fn chain(&self, page: PageNo, at: Lsn) -> impl DoubleEndedIterator<Item = &Row> {
        let carry = self.carry.iter().filter(move |row| row.page == page);
        carry.chain(self.rows_of(page)).filter(move |row| row.lsn <= at)
    }

    /// `rows` must not be empty.
    pub fn seal(carry: &[Row], rows: &[Row]) -> (About, Bytes) {
        let all = || carry.iter().chain(rows);
        let mut columns = Columns { carried: carry.len(), ..Columns::default() };
        let (mut page, mut lsn) = (0, Lsn::EMPTY);
        for row in all() {
            columns.pages.push(row.page - page);
            columns.lsns.push(row.lsn.0.wrapping_sub(lsn.0) as i64);
            columns.shapes.push(match row.content {
                Content::Bytes { offset, ref data } => {
                    Shape::Bytes { offset, len: data.len() as u16 }
                }
                Content::Move { from, to, len } => Shape::Move { from, by: to - from, len },
                Content::Upload { block, whole } => Shape::Upload { block: block.into(), whole },
            });
            (page, lsn) = (row.page, row.lsn);
        }
        let about = About {
            first: rows[0].point(),
            last: rows[rows.len() - 1].point(),
            earliest: rows.iter().map(|row| row.lsn).fold(lsn, Lsn::min),
            weight_bytes: all().map(Row::merge_weight_bytes).sum::<usize>() as u32,
            refers_to_patches: rows.iter().any(Row::refers_to_patches),
        };
        (about, frame::seal::<Self>(&columns, all().filter_map(Row::data).map(|data| &data[..])))
    }
}

impl Block for RowBlock {
    const KIND: u8 = b'P';

    fn decode(plain: &Bytes, _: Extent) -> Option<Self> {
        let (Columns { carried, pages, lsns, shapes }, mut data) = Data::after(plain)?;
        let mut rows = Vec::with_capacity(shapes.len());
        let (mut page, mut lsn): (PageNo, _) = (0, Lsn::EMPTY);
        for ((page_step, lsn_step), shape) in pages.into_iter().zip(lsns).zip(shapes) {
            page = page.checked_add(page_step)?;
            lsn = Lsn(lsn.0.wrapping_add_signed(lsn_step));
            let content = match shape {
                Shape::Bytes { offset, len } => {
                    Content::Bytes { offset, data: data.take(offset, len)? }
                }
                Shape::Move { from, by, len } => {
                    let fits = |to: &u16| usize::from(*to) + usize::from(len) <= PAGE_BYTES;
                    Content::Move { from, to: from.checked_add(by).filter(fits)?, len }
                }
                Shape::Upload { block, whole } => Content::Upload { block: *block, whole },
            };
            rows.push(Row { page, lsn, content });
        }
        (carried < rows.len()).then(|| Self {
            carry: rows.drain(..carried).collect(),
            rows,
            owner: None,
        })
    }

    fn derive(kind: u8, plain: &Bytes) -> Option<Self> {
        let (rows, owner) = (kind == LogBlock::KIND).then(|| LogBlock::rows(plain))??;
        (!rows.is_empty()).then_some(Self { carry: Vec::new(), rows, owner })
    }

    fn owner(&self) -> Option<frame::Owner> {
        self.owner
    }

    fn weight_bytes(&self) -> usize {
        self.carry.iter().chain(&self.rows).map(Row::weight_bytes).sum()
    }
}
