//! A walk through one tree in key order, whose caller decides which subtrees to enter.

use fencepost_core::{PAGE_BYTES, PageNo, Result};
use fencepost_dbfile::btree::{Cell, Node, pointer};

use crate::marks::Marks;
use crate::pages::{Pages, Side};

/// SQLite itself takes a deeper tree for a corrupt one.
pub const DEPTH_MAX: usize = 20;
/// Two pages are compared in blocks of this size, so that one bit for each fills a word.
const BLOCK_BYTES: usize = PAGE_BYTES / u64::BITS as usize;
/// What precedes a record of under 128 bytes in its cell, at most: a child or its length, and a rowid.
const SHORT_CELL_HEADER_BYTES: usize = 4 + 9;
/// Such a cell ends at most this many blocks after the one in which it starts.
const SHORT_CELL_BLOCKS: usize = (SHORT_CELL_HEADER_BYTES + 0x7F).div_ceil(BLOCK_BYTES);

/// So many cells are looked at together, without a branch.
const GROUP_CELLS: usize = 16;

/// What a walk has reached.
#[derive(Clone, Copy)]
pub enum Next {
    /// A subtree, which it has not entered.
    Page(PageNo),
    Row,
    End,
}

pub struct Walk {
    side: Side,
    has_rowids: bool,
    /// Until it is entered or passed.
    root: Option<PageNo>,
    path: Vec<Frame>,
    /// A tree has no page twice, so this stays within the volume's size.
    pages_met: usize,
}

struct Frame {
    page: PageNo,
    node: Node,
    /// Counts the children and rows that have been passed.
    step: usize,
    steps: usize,
    /// The page that this one was last compared with, and the blocks in which they differ.
    compared: Option<(PageNo, u64)>,
}

impl Frame {
    /// Whether it is an interior page in which rows lie between the children.
    fn alternates(&self) -> bool {
        !self.node.is_leaf && !self.node.has_rowids
    }

    /// The child or cell that is next.
    fn index(&self) -> usize {
        if self.alternates() { self.step / 2 } else { self.step }
    }

    fn is_at_row(&self) -> bool {
        self.node.is_leaf || (self.alternates() && self.step % 2 == 1)
    }
}

impl Walk {
    /// Without a root, the tree is empty.
    pub fn new(side: Side, root: Option<PageNo>, has_rowids: bool) -> Self {
        Self { side, has_rowids, root, path: Vec::new(), pages_met: 0 }
    }

    #[inline]
    pub fn peek(&mut self, pages: &Pages<'_>) -> Result<Next> {
        while self.path.pop_if(|frame| frame.step == frame.steps).is_some() {}
        match self.path.last() {
            None => Ok(self.root.map_or(Next::End, Next::Page)),
            Some(frame) if frame.is_at_row() => Ok(Next::Row),
            Some(frame) => match frame.node.child(frame.index()) {
                Some(child) => Ok(Next::Page(child)),
                None => Err(pages.garbled(self.side, frame.page)),
            },
        }
    }

    /// The row that [`Walk::peek`] has found.
    #[inline]
    pub fn cell(&self, pages: &Pages<'_>) -> Result<Cell<'_>> {
        let frame = self.path.last().expect("a row is in a page");
        frame.node.cell(frame.index()).ok_or_else(|| pages.garbled(self.side, frame.page))
    }

    /// The page that holds that row.
    pub fn page(&self) -> PageNo {
        self.path.last().map_or(0, |frame| frame.page)
    }

    /// How many pages it is inside of.
    pub fn depth(&self) -> usize {
        self.path.len()
    }

    /// Passes the row or the whole subtree that is next.
    #[inline]
    pub fn advance(&mut self) {
        match self.path.last_mut() {
            Some(frame) => frame.step += 1,
            None => self.root = None,
        }
    }

    /// Enters `page`, which is next. Its later siblings that are `likely` to be entered are read ahead.
    pub async fn descend(
        &mut self,
        pages: &mut Pages<'_>,
        page: PageNo,
        likely: impl Fn(&PageNo) -> bool,
    ) -> Result<()> {
        let siblings = self.path.last().into_iter().flat_map(|parent| {
            (parent.index() + 1..=parent.node.cells).filter_map(|index| parent.node.child(index))
        });
        let image = pages.get_ahead(self.side, page, siblings.filter(likely)).await?;
        self.meet(pages, 1)?;
        let node = Node::parse(page, image, pages.format(self.side).usable)
            .filter(|node| node.has_rowids == self.has_rowids && self.path.len() < DEPTH_MAX)
            .ok_or_else(|| pages.garbled(self.side, page))?;
        let steps = match (node.is_leaf, node.has_rowids) {
            (true, _) => node.cells,
            (false, true) => node.cells + 1,
            (false, false) => 2 * node.cells + 1,
        };
        self.advance();
        self.path.push(Frame { page, node, step: 0, steps, compared: None });
        Ok(())
    }

    /// Enters every page up to the next row, and says whether there is one.
    pub async fn reach_row(
        &mut self,
        pages: &mut Pages<'_>,
        mut note: impl FnMut(PageNo),
    ) -> Result<bool> {
        loop {
            match self.peek(pages)? {
                Next::Page(page) => {
                    self.descend(pages, page, |_| true).await.map(|()| note(page))?
                }
                next => return Ok(matches!(next, Next::Row)),
            }
        }
    }

    /// Counts pages of this tree, so that a walk through pages that point in circles ends.
    pub fn meet(&mut self, pages: &Pages<'_>, count: usize) -> Result<()> {
        self.pages_met += count;
        if self.pages_met > pages.count(self.side) as usize {
            return Err(pages.malformed(self.side, "a table uses a page twice"));
        }
        Ok(())
    }

    /// If both walks are at the start of a cell, passes the short cells that lie in the same bytes of
    /// both pages, up to one whose child is marked. It may stop sooner.
    ///
    /// Most cells of a page are such, and this spares parsing them.
    pub fn pass_same_cells(&mut self, other: &mut Self, marks: &Marks) {
        let (Some(ours), Some(theirs)) = (self.path.last_mut(), other.path.last_mut()) else {
            return;
        };
        let (node, steps_each) = (&ours.node, 1 + usize::from(ours.alternates()));
        if node.is_leaf != theirs.node.is_leaf || (ours.step | theirs.step) % steps_each != 0 {
            return;
        }
        let bytes = node.bytes();
        if ours.compared.is_none_or(|(page, _)| page != theirs.page) {
            ours.compared = Some((theirs.page, differing_blocks(bytes, theirs.node.bytes())));
        }
        let differing = ours.compared.map_or(u64::MAX, |(_, differing)| differing);
        // The blocks from which a short cell can reach one that differs.
        let near = (0..=SHORT_CELL_BLOCKS).fold(0, |near, blocks| near | differing >> blocks);
        let is_same = |start: usize, size: u8| {
            let first = start / BLOCK_BYTES;
            let last = || (start + SHORT_CELL_HEADER_BYTES + usize::from(size) - 1) / BLOCK_BYTES;
            size < 0x80
                && (near >> first & 1 == 0
                    || (differing >> first).trailing_zeros() as usize > last() - first)
        };
        let is_clean = |start| pointer(bytes, start).is_some_and(|child| !marks.has(child));
        let has_same =
            |start, size_at| bytes.get(size_at).is_some_and(|size: &u8| is_same(start, *size));
        let [a, b] = [&*ours, &*theirs]
            .map(|frame| frame.node.offsets().get(frame.index()..).unwrap_or_default());
        let is_short = |page: &Whole, at: usize| page[at % PAGE_BYTES] < 0x80;
        let is_unmarked = |page: &Whole, at: usize| {
            let child = page[at.min(PAGE_BYTES - 4)..].first_chunk().expect("four are left");
            let child = PageNo::from_be_bytes(*child);
            (child != 0) & !marks.may_have(child.wrapping_sub(1))
        };
        let far = match (node.is_leaf, node.has_rowids) {
            (true, _) => far_cells([a, b], bytes, near, is_short),
            (false, true) => far_cells([a, b], bytes, near, is_unmarked),
            (false, false) => far_cells([a, b], bytes, near, |page, at| {
                is_unmarked(page, at) & is_short(page, at + 4)
            }),
        };
        let starts = a[far..].iter().zip(&b[far..]).take(GROUP_CELLS).take_while(|(a, b)| a == b);
        let starts = starts.map(|(it, _)| usize::from(u16::from_be_bytes(*it)));
        let same = far
            + match (node.is_leaf, node.has_rowids) {
                (true, _) => starts.take_while(|&at| has_same(at, at)).count(),
                (false, true) => starts.take_while(|&at| is_clean(at) && is_same(at, 0)).count(),
                (false, false) => {
                    starts.take_while(|&at| is_clean(at) && has_same(at, at + 4)).count()
                }
            };
        ours.step += same * steps_each;
        theirs.step += same * steps_each;
    }
}

type Whole = [u8; PAGE_BYTES];

/// How many cells both lists of offsets start with, in whole groups, that all lie outside the span of
/// the `near` blocks and pass the test.
#[inline]
fn far_cells(
    offsets: [&[[u8; 2]]; 2],
    page: &[u8],
    near: u64,
    passes: impl Fn(&Whole, usize) -> bool,
) -> usize {
    let Ok(page) = page.try_into() else { return 0 };
    let [low, high] = [near.trailing_zeros(), u64::BITS - near.leading_zeros()]
        .map(|blocks| blocks as u16 * BLOCK_BYTES as u16);
    let [a, b] = offsets.map(|all| all.as_chunks::<GROUP_CELLS>().0);
    let groups = a.iter().zip(b).take_while(|(a, b)| {
        let starts = a.map(u16::from_be_bytes);
        let is_far = |at: u16| ((at < low) | (at >= high)) & (at < PAGE_BYTES as u16 - 4);
        a == b
            && starts.iter().fold(true, |all, at| all & is_far(*at))
            && starts.iter().fold(true, |all, at| all & passes(page, usize::from(*at)))
    });
    GROUP_CELLS * groups.count()
}

/// A bit for each block in which two pages differ.
fn differing_blocks(a: &[u8], b: &[u8]) -> u64 {
    if std::ptr::eq(a, b) {
        return 0;
    }
    let [(a, a_end), (b, b_end)] = [a, b].map(<[u8]>::as_chunks::<BLOCK_BYTES>);
    // With no early exit this is a few vector instructions, where `!=` would be a call.
    let differ = |(a, b): (&[u8; BLOCK_BYTES], &[u8; BLOCK_BYTES])| {
        a.iter().zip(b).fold(0, |all, (a, b)| all | (a ^ b)) != 0
    };
    let blocks = a.iter().zip(b).map(differ).chain((a_end != b_end).then_some(true));
    blocks.enumerate().map(|(block, differs)| u64::from(differs) << block).sum()
}
