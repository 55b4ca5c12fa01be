//! Marks each page of the old tables that a commit wrote, and every page on the way to it.
//!
//! No page says whose it is, and SQLite writes a leaf without its parents. But a page of a tree
//! holds keys, and a search for one of them passes through that page. So a written page belongs to
//! the table in which the search for its first key meets it. If there is none, it was an index's or
//! free. Only overflow pages have no keys, and are left to [`overflow`](crate::overflow).

use std::cmp::Ordering;

use fencepost_core::{Error, PageNo, Result};
use fencepost_dbfile::btree::Node;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::layout::Order;
use crate::overflow::{self, Parents};
use crate::pages::{Pages, READ_PAGES_MAX, Side};
use crate::record::{Fields, compare};
use crate::schema::{Schema, Table};
use crate::walk::DEPTH_MAX;

/// Pages of the old state under which something may have changed.
pub enum Marks {
    All,
    Some(FxHashSet<PageNo>),
}

/// What earlier commits have shown. All of it is checked before use, so it may be out of date.
#[derive(Default)]
pub struct Hints {
    /// The root of the table in which a page was found.
    roots: FxHashMap<PageNo, PageNo>,
    pub parents: Parents,
}

struct Marker<'a, 'p> {
    pages: &'a mut Pages<'p>,
    schema: &'a Schema,
    hints: &'a mut Hints,
    marked: FxHashSet<PageNo>,
    /// The pages through which the last search went.
    path: Vec<PageNo>,
}

impl Hints {
    pub fn weight_bytes(&self) -> usize {
        2 * size_of::<(PageNo, PageNo)>() * (self.roots.len() + self.parents.len())
    }
}

impl Marks {
    #[inline]
    pub fn has(&self, page: PageNo) -> bool {
        match self {
            Self::All => true,
            Self::Some(marked) => marked.contains(&page),
        }
    }

    /// `schema` is that of the old state.
    pub async fn find(pages: &mut Pages<'_>, schema: &Schema, hints: &mut Hints) -> Result<Self> {
        let end = pages.count(Side::Old);
        // To compare everything reads little more than to place so many pages would.
        if schema.tables.is_empty() || pages.written.len() > READ_PAGES_MAX.max(end as usize / 2) {
            return Ok(Self::All);
        }
        let marked = pages.written.iter().collect();
        let is_unknown = |page: &PageNo| {
            *page < end && !pages.old.outside.contains(page) && !schema.pages.contains(page)
        };
        let unknown: Vec<_> = pages.written.iter().filter(is_unknown).collect();
        let mut marker = Marker { pages, schema, hints, marked, path: Vec::new() };
        let mut keyless = FxHashSet::default();
        for chunk in unknown.chunks(READ_PAGES_MAX) {
            marker.pages.fetch(Side::Old, chunk.into()).await?;
            for &page in chunk {
                if !marker.place(page).await? {
                    keyless.insert(page);
                }
            }
        }
        if !keyless.is_empty() {
            let Marker { pages, hints, marked, .. } = &mut marker;
            let traced = overflow::trace(pages, keyless, &mut hints.parents, marked);
            // A page that has no place shows a damaged database. The comparison will say where.
            let Some(holders) = Box::pin(traced).await? else { return Ok(Self::All) };
            for holder in holders {
                marker.place(holder).await?;
            }
        }
        Ok(Self::Some(marker.marked))
    }
}

impl Marker<'_, '_> {
    /// Marks the way to a page, if it is in a table. Says whether it looks like a page of any tree.
    async fn place(&mut self, page: PageNo) -> Result<bool> {
        let image = self.pages.get(Side::Old, page).await?;
        let Some(node) = Node::parse(page, image, self.schema.format.usable) else {
            return Ok(self.schema.tables.values().any(|table| table.root == page));
        };
        let hint = self.hints.roots.get(&page).copied();
        let tables = self.schema.tables.values();
        let likely = tables.clone().find(|table| table.root == page || Some(table.root) == hint);
        for table in likely.into_iter().chain(tables) {
            if self.search(table, page, &node).await? {
                self.marked.extend(self.path.iter().chain([&page]));
                if hint != Some(table.root) {
                    self.hints.roots.insert(page, table.root);
                }
                return Ok(true);
            }
        }
        self.pages.old.outside.insert(page);
        Ok(true)
    }

    /// Whether a search of `table` for the first key in `node` comes to that page.
    async fn search(&mut self, table: &Table, page: PageNo, node: &Node) -> Result<bool> {
        self.path.clear();
        let (format, order) = (table.layout.format, &table.layout.order);
        // A table that cannot be searched is compared whole, and needs no marks.
        let fits = !matches!(order, Order::Unknown(_))
            && node.cells > 0
            && node.has_rowids == (*order == Order::Rowid);
        let Some(first) = node.cell(0).filter(|_| fits) else { return Ok(table.root == page) };
        let key = match self.pages.key(Side::Old, first, order.fields()).await {
            Ok(key) if node.has_rowids || Fields::has(&key, order.fields()) => key,
            // The overflow pages that a free page points to have been put to other uses.
            Ok(_) | Err(Error::MalformedDatabase(_)) => return Ok(table.root == page),
            Err(error) => return Err(error),
        };
        let mut at = table.root;
        while at != page {
            let garbled = move |pages: &Pages<'_>| pages.garbled(Side::Old, at);
            let parent = Node::parse(at, self.pages.get(Side::Old, at).await?, format.usable)
                .filter(|parent| {
                    parent.has_rowids == node.has_rowids && self.path.len() < DEPTH_MAX
                })
                .ok_or_else(|| garbled(self.pages))?;
            if parent.is_leaf {
                return Ok(false);
            }
            let (mut low, mut high) = (0, parent.cells);
            while low < high {
                let middle = low.midpoint(high);
                let cell = parent.cell(middle).ok_or_else(|| garbled(self.pages))?;
                let sorted = match order {
                    Order::Key(sorting) => {
                        let divider = self.pages.key(Side::Old, cell, sorting.len()).await?;
                        compare(&divider, &key, sorting, format.encoding)
                            .ok_or_else(|| garbled(self.pages))?
                    }
                    _ => cell.rowid.cmp(&first.rowid),
                };
                if sorted == Ordering::Less { low = middle + 1 } else { high = middle }
            }
            self.path.push(at);
            at = parent.child(low).ok_or_else(|| garbled(self.pages))?;
        }
        Ok(true)
    }
}
