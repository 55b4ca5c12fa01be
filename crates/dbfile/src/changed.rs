//! Finds the records of a b-tree that a draft has written or removed, without walking the rest.

use std::collections::{BTreeSet, HashSet};

use fencepost_core::{Page, PageNo};

use crate::btree::{Cell, Node, pointer, varint};

/// Pairs of a page and one that has pointed to it. A pair that no longer holds only costs time.
#[derive(Default)]
pub struct Parents(BTreeSet<(PageNo, PageNo)>);

impl Parents {
    /// Takes any page. One that is of no b-tree may be an overflow page.
    pub fn note(&mut self, page: PageNo, data: &Page, usable: usize) {
        let pair = |child| (child, page);
        let Some(node) = Node::parse(page, data.clone(), usable) else {
            return self.0.extend(pointer(data, 0).map(pair));
        };
        self.0.extend(children(&node).map(pair));
        self.0.extend(cells(&node).filter_map(|cell| cell.overflow).map(pair));
    }

    /// These pages, and all that lead to them.
    pub fn leading_to(&self, pages: impl Iterator<Item = PageNo>) -> HashSet<PageNo> {
        let (mut found, mut unseen) = (HashSet::new(), Vec::from_iter(pages));
        while let Some(page) = unseen.pop() {
            if found.insert(page) {
                unseen.extend(self.0.range((page, 0)..=(page, PageNo::MAX)).map(|pair| pair.1));
            }
        }
        found
    }
}

fn children(node: &Node) -> impl Iterator<Item = PageNo> {
    (0..=node.cells).filter(|_| !node.is_leaf).filter_map(|at| node.child(at))
}

/// The type of each field, by <https://sqlite.org/fileformat.html#record_format>.
pub(crate) fn kinds(record: &[u8]) -> impl Iterator<Item = usize> {
    let mut types = split(record).0;
    std::iter::from_fn(move || usize::try_from(varint(&mut types)?).ok())
}

/// The types and the values.
fn split(record: &[u8]) -> (&[u8], &[u8]) {
    let mut rest = record;
    let length = varint(&mut rest).and_then(|it| usize::try_from(it).ok()).unwrap_or_default();
    rest.split_at(length.saturating_sub(record.len() - rest.len()).min(rest.len()))
}

/// The type and the bytes of each field.
pub(crate) fn fields(record: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let mut values = split(record).1;
    kinds(record).map_while(move |kind| {
        let size = [0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0].get(kind).copied();
        Some((kind, values.split_off(..size.unwrap_or_else(|| (kind - 12) / 2))?))
    })
}

/// The places at which two records differ. A field that only one of them has counts too.
pub fn differing_fields(old: &[u8], new: &[u8]) -> impl Iterator<Item = u32> {
    let (mut old, mut new) = (fields(old), fields(new));
    let pairs = std::iter::repeat_with(move || (old.next(), new.next()));
    let pairs = (0..).zip(pairs.take_while(|pair| *pair != (None, None)));
    pairs.filter(|(_, (old, new))| old != new).map(|(place, _)| place)
}

/// The rows that some entries of an index may stand for.
#[derive(Default)]
pub struct Entries {
    rowids: HashSet<i64>,
    /// Without rowids a row's first field is somewhere in its entry.
    values: HashSet<(usize, Vec<u8>)>,
    /// All rows of these count too.
    pub pages: HashSet<PageNo>,
}

impl Entries {
    /// Takes an entry's record.
    pub fn note(&mut self, entry: &[u8]) {
        self.values.extend(fields(entry).map(|(kind, bytes)| (kind, bytes.to_vec())));
        self.rowids.extend(fields(entry).last().and_then(|field| match field {
            (1..=6, [first, rest @ ..]) => {
                Some(rest.iter().fold(i64::from(*first as i8), |sum, it| sum << 8 | i64::from(*it)))
            }
            (kind @ (8 | 9), _) => Some(i64::from(kind == 9)),
            _ => None,
        }));
    }

    fn may_name(&self, node: &Node, row: &Cell) -> bool {
        if node.has_rowids {
            return self.rowids.contains(&row.rowid);
        }
        fields(row.local).next().is_none_or(|(kind, it)| self.values.contains(&(kind, it.to_vec())))
    }
}

/// The state before a draft, or with it.
#[derive(Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Side {
    Old,
    New,
}

/// The first thing that `test` finds in a record that only one side has, or that is on a touched
/// page and among `entries`. `touched` has the draft's
/// pages and all that lead to them. Without it, each record of the new side is tested.
pub fn find<T, E>(
    root: PageNo,
    usable: usize,
    touched: Option<&HashSet<PageNo>>,
    entries: &Entries,
    mut read: impl FnMut(Side, PageNo) -> Result<Option<Page>, E>,
    mut test: impl FnMut(Side, &[u8]) -> Option<T>,
) -> Result<Option<T>, E> {
    let is_touched = |page| touched.is_none_or(|pages| pages.contains(&page));
    let (mut kept, mut sides) = (HashSet::new(), [Vec::new(), Vec::new()]);
    for side in [Side::New].into_iter().chain(touched.map(|_| Side::Old)) {
        let (mut unread, mut seen) = (vec![root], HashSet::new());
        while let Some(page) = unread.pop() {
            if side == Side::New && !is_touched(page) {
                kept.insert(page);
            } else if !kept.contains(&page) && seen.insert(page) {
                let node = read(side, page)?.and_then(|data| Node::parse(page, data, usable));
                unread.extend(node.iter().flat_map(children));
                let Some(node) = node.filter(|node| node.is_leaf || !node.has_rowids) else {
                    continue;
                };
                if touched.is_some() {
                    sides[side as usize].push(node.clone());
                    if !entries.pages.contains(&page) {
                        continue;
                    }
                }
                for cell in cells(&node) {
                    if let Some(found) = test(side, &record(cell, usable, |page| read(side, page))?)
                    {
                        return Ok(Some(found));
                    }
                }
            }
        }
    }
    let sorted = sides.each_ref().map(|nodes| BTreeSet::from_iter(nodes.iter().flat_map(cells)));
    for (side, other) in [(Side::New, Side::Old), (Side::Old, Side::New)] {
        // SQLite may overwrite the rest of a record and leave its start alone.
        let differs = |node: &Node, cell: &Cell| {
            (side == Side::New && entries.may_name(node, cell))
                || cell.overflow.is_some_and(is_touched)
                || !sorted[other as usize].contains(cell)
        };
        let changed = |node| cells(node).filter(move |cell| differs(node, cell));
        for cell in sides[side as usize].iter().flat_map(changed) {
            if let Some(found) = test(side, &record(cell, usable, |page| read(side, page))?) {
                return Ok(Some(found));
            }
        }
    }
    Ok(None)
}

pub(crate) fn cells(node: &Node) -> impl Iterator<Item = Cell<'_>> {
    (0..node.cells).filter_map(|at| node.cell(at))
}

pub(crate) fn record<E>(
    cell: Cell<'_>,
    usable: usize,
    mut read: impl FnMut(PageNo) -> Result<Option<Page>, E>,
) -> Result<Vec<u8>, E> {
    let (mut record, mut next, mut seen) = (cell.local.to_vec(), cell.overflow, HashSet::new());
    while let Some(page) = next.filter(|page| record.len() < cell.size && seen.insert(*page)) {
        let Some(data) = read(page)? else { break };
        record.extend_from_slice(&data[4..usable]);
        next = pointer(&data, 0);
    }
    Ok(record)
}
