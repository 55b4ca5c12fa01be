//! Records that have other fields than their table's statement.
//!
//! A record that is older than a column lacks it, and takes its default, which versions of SQLite may
//! read differently. A record keeps a column that `writable_schema` has cut from the statement, and
//! SQLite shows that value in the next column that is added, where a feed of rows gives the default.

use std::collections::{HashMap, HashSet};

use fencepost_core::{Page, PageNo};

use crate::btree::{Node, varint};
use crate::catalog::{Catalog, Table};
use crate::doubts::Doubts;
use crate::{header, strays};

/// All that the check needs of a page of a b-tree.
#[derive(Clone)]
pub struct Outline {
    fewest_fields: u16,
    most_fields: u16,
    doubts: Doubts,
    children: Box<[PageNo]>,
}

impl Outline {
    /// `None` for any other page. `usable` is [`usable_bytes`](header::usable_bytes).
    pub fn of(page: PageNo, bytes: Page, usable: usize) -> Option<Self> {
        let node = Node::parse(page, bytes, usable)?;
        let children = (0..=node.cells).filter(|_| !node.is_leaf).filter_map(|at| node.child(at));
        let mut this = Self {
            fewest_fields: u16::MAX,
            most_fields: 0,
            doubts: Doubts::default(),
            children: children.collect(),
        };
        for cell in (0..node.cells).filter_map(|at| node.cell(at)).filter(|cell| cell.size > 0) {
            let mut rest = cell.local;
            let header = usize::try_from(varint(&mut rest)?).ok()?;
            let length = header.checked_sub(cell.local.len() - rest.len())?;
            // Each field's type ends with a byte below 128. A very long list goes on in another page.
            let fields = rest.iter().take(length).filter(|byte| **byte < 0x80).count() as u16;
            this.most_fields = this.most_fields.max(fields);
            if length <= rest.len() {
                this.fewest_fields = this.fewest_fields.min(fields);
            }
        }
        Some(this)
    }

    /// The same, with what a file's values need too. `first` is its first page.
    pub fn with_values(page: PageNo, bytes: Page, first: &[u8]) -> Option<Self> {
        let (usable, encoding) =
            (header::usable_bytes(first)?, header::number(first, header::TEXT_ENCODING) & 3);
        let doubts = Doubts::of(&Node::parse(page, bytes.clone(), usable)?, encoding);
        Some(Self { doubts, ..Self::of(page, bytes, usable)? })
    }

    pub(crate) fn child_count(&self) -> usize {
        self.children.len()
    }
}

/// What is wrong with the records of the tables that are new or altered `after`, and the remedy.
///
/// It reads no table that has only gained ordinary columns, and stops at the first such record.
pub fn flaw<E>(
    before: &Catalog,
    after: &Catalog,
    mut outline: impl FnMut(PageNo) -> Result<Option<Outline>, E>,
) -> Result<Option<String>, E> {
    let by_name: HashMap<_, _> = before.tables.iter().map(|it| (&it.name, it)).collect();
    let by_root: HashMap<_, _> = before.tables.iter().map(|it| (it.root, it)).collect();
    let mut seen = HashSet::new();
    for table in &after.tables {
        let former = by_name.get(&table.name).or(by_root.get(&table.root));
        let mut unread =
            Vec::from_iter(former.is_none_or(|it| may_differ(it, table)).then_some(table.root));
        while let Some(page) = unread.pop() {
            let Some(page) = seen.insert(page).then(|| outline(page)).transpose()?.flatten() else {
                continue;
            };
            if let Some(flaw) = flaw_of(table, &page) {
                return Ok(Some(flaw));
            }
            unread.extend(page.children.iter().rev());
        }
    }
    Ok(None)
}

/// Those of a whole table. `seen` has the pages of other tables.
pub(crate) fn doubts<E>(
    root: PageNo,
    seen: &mut HashSet<PageNo>,
    mut outline: impl FnMut(PageNo) -> Result<Option<Outline>, E>,
) -> Result<Doubts, E> {
    let (mut unread, mut doubts) = (vec![root], Doubts::default());
    while let Some(page) = unread.pop() {
        if let Some(page) = seen.insert(page).then(|| outline(page)).transpose()?.flatten() {
            doubts = doubts.or(page.doubts);
            unread.extend(page.children);
        }
    }
    Ok(doubts)
}

fn may_differ(old: &Table, new: &Table) -> bool {
    let was_disputed = |field| old.disputed.iter().any(|(other, _)| other == field);
    new.fields < old.fields
        || new.disputed.iter().any(|(field, _)| !was_disputed(field) || new.indexes > old.indexes)
}

fn flaw_of(table: &Table, page: &Outline) -> Option<String> {
    let name = &table.name;
    if usize::from(page.most_fields) > table.fields {
        return Some(format!(
            "rows of table {name:?} still hold a column that was cut from its statement, and would \
             show it in the next one that is added; use DROP COLUMN, or rewrite the rows with an \
             UPDATE that sets a column to itself"
        ));
    }
    if page.doubts.has_stray(&table.numeric) {
        return Some(strays::flaw(name));
    }
    let lacked = table.disputed.iter().find(|(field, _)| *field >= page.fewest_fields.into());
    lacked.map(|(_, column)| {
        let rewrite = "or rewrite the rows with an UPDATE that sets the column to itself";
        format!("in table {name:?}, {}, {rewrite}", disputed(column))
    })
}

pub(crate) fn disputed(column: &str) -> String {
    format!(
        "versions of SQLite differ in how older rows take the default of column {column:?}; put a \
         text in quotes, and give a number a numeric type and at most 4 decimal places"
    )
}
