//! Texts that the nodes take for numbers, and that SQLite up to 3.50 leaves in a numeric column.
//!
//! They are a number and then a zero byte, as a C program binds by mistake. A node's next update of the
//! row makes a number of it, and changes no index for that. So even a plain index would miss the row.

use std::collections::{BTreeSet, HashSet};

use fencepost_core::{Page, PageNo};

use crate::btree::Node;
use crate::changed::{Side, cells, fields, record};
use crate::conversion::leading_number;
use crate::{Catalog, header, schema::utf8};

/// Takes one of a record's [`fields`].
pub(crate) fn is_stray((kind, bytes): (usize, &[u8]), encoding: u32) -> bool {
    let ends = |rest: &[u8]| rest.iter().find(|it| !matches!(it, b' ' | b'\t'..=b'\r')) == Some(&0);
    kind > 12
        && kind % 2 == 1
        && bytes.contains(&0)
        && leading_number(&utf8(bytes, encoding)).is_some_and(|(_, rest)| ends(rest))
}

pub(crate) fn flaw(table: &str) -> String {
    format!(
        "a numeric column of table {table:?} holds a text with a zero byte after a number, which \
         newer versions of SQLite take for that number; store it without that byte"
    )
}

/// The flaw of a draft that puts one into a numeric column. `written` has its pages, ascending.
pub fn in_draft<E>(
    catalog: &Catalog,
    written: &[PageNo],
    mut read: impl FnMut(Side, PageNo) -> Result<Option<Page>, E>,
) -> Result<Option<String>, E> {
    let Some(first) = read(Side::New, 0)? else { return Ok(None) };
    let Some(usable) = header::usable_bytes(&first) else { return Ok(None) };
    let encoding = header::number(&first, header::TEXT_ENCODING) & 3;
    let node = |page, data: Option<Page>| Node::parse(page, data?, usable);
    for &page in written {
        let Some(new) = node(page, read(Side::New, page)?) else { continue };
        let (mut places, mut rowid) = (BTreeSet::new(), 0);
        for cell in cells(&new) {
            let rest =
                |page| written.binary_search(&page).map_or(Ok(None), |_| read(Side::New, page));
            let long = cell.overflow.map(|_| record(cell, usable, rest)).transpose()?;
            let all = fields(long.as_deref().unwrap_or(cell.local)).enumerate();
            for (place, _) in all.filter(|(_, field)| is_stray(*field, encoding)) {
                if !node(page, read(Side::Old, page)?)
                    .is_some_and(|old| cells(&old).any(|it| it == cell))
                {
                    places.insert(place);
                    rowid = cell.rowid;
                }
            }
        }
        // A page does not tell its table, so it is looked for in each that has numbers there.
        for table in catalog.tables.iter().filter(|it| !places.is_disjoint(&it.numeric)) {
            let (mut unread, mut seen) = (vec![table.root], HashSet::new());
            while let Some(at) = unread.pop() {
                if at == page {
                    return Ok(Some(flaw(&table.name)));
                }
                let is_above = |it: &Node| !it.is_leaf && it.has_rowids == new.has_rowids;
                let Some(inner) =
                    node(at, read(Side::New, at)?).filter(|it| is_above(it) && seen.insert(at))
                else {
                    continue;
                };
                let before = cells(&inner).take_while(|cell| cell.rowid < rowid).count();
                let children = if inner.has_rowids { before..=before } else { 0..=inner.cells };
                unread.extend(children.filter_map(|at| inner.child(at)));
            }
        }
    }
    Ok(None)
}
