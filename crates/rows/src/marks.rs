//! Marks each page of the old tables that a commit wrote, and every page on the way to it.
//!
//! No page says whose it is, and SQLite writes a leaf without its parents. But a page of a tree
//! holds keys, and a search for one of them passes through that page. So a written page belongs to
//! the table in which the search for its first key meets it. If there is none, it was an index's or
//! free. Only overflow pages have no keys, and are left to [`overflow`](crate::overflow).
//!
//! A writer may have replaced `NOCASE` or `RTRIM`, and then a search can miss. So before a page counts
//! as no table's, it is also looked up in the inner pages of the tables that are sorted by those.

use std::cmp::Ordering;

use fencepost_core::{Error, PageNo, Result};
use fencepost_dbfile::btree::{Cell, Node};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::layout::Order;
use crate::overflow::{self, Parents};
use crate::pages::{Pages, READ_PAGES_MAX, Side};
use crate::record::{Fields, compare};
use crate::schema::{Schema, Table};
use crate::walk::{DEPTH_MAX, Next, Walk};

/// Pages of the old state under which something may have changed.
pub enum Marks {
    All,
    Some(FxHashSet<PageNo>, Sieve),
}

/// For each value of a page number's last bits, whether a marked page has it. A walk asks about every
/// child of an inner page, and this answers for most of them.
type Sieve = Box<[bool; SIEVE_SIZE]>;

const SIEVE_SIZE: usize = 1 << 10;

/// What earlier commits have shown. All of it is checked before use, so it may be out of date.
#[derive(Default)]
pub struct Hints {
    /// The root of the table in which a page was found.
    roots: FxHashMap<PageNo, PageNo>,
    /// The same for the last page that had no hint.
    last_root: PageNo,
    pub parents: Parents,
}

struct Marker<'a, 'p> {
    pages: &'a mut Pages<'p>,
    schema: &'a Schema,
    hints: &'a mut Hints,
    marked: FxHashSet<PageNo>,
    /// The pages through which the last search went.
    path: Vec<PageNo>,
    /// The parent of each page in the tables whose order is doubtful, once that has been needed.
    doubtful: Option<Parents>,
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
            Self::Some(marked, _) => self.may_have(page) && marked.contains(&page),
        }
    }

    #[inline]
    pub fn may_have(&self, page: PageNo) -> bool {
        match self {
            Self::All => true,
            Self::Some(_, sieve) => sieve[page as usize % SIEVE_SIZE],
        }
    }

    /// `schema` is that of the old state.
    pub async fn find(pages: &mut Pages<'_>, schema: &Schema, hints: &mut Hints) -> Result<Self> {
        let end = pages.count(Side::Old);
        // To compare everything reads little more than to place so many pages would.
        if schema.tables.is_empty() || pages.written.len() > READ_PAGES_MAX.max(end as usize / 2) {
            return Ok(Self::All);
        }
        let mut marked = FxHashSet::default();
        marked.reserve(2 * pages.written.len());
        marked.extend(pages.written.iter());
        let is_unknown = |page: &PageNo| {
            *page < end && !pages.old.outside.contains(page) && !schema.pages.contains(page)
        };
        let unknown: Vec<_> = pages.written.iter().filter(is_unknown).collect();
        let mut marker = Marker { pages, schema, hints, marked, path: Vec::new(), doubtful: None };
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
        let mut sieve = Box::new([false; SIEVE_SIZE]);
        marker.marked.iter().for_each(|page| sieve[*page as usize % SIEVE_SIZE] = true);
        Ok(Self::Some(marker.marked, sieve))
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
        // A search of another table would read one of its leaves for nothing.
        let guess = hint.unwrap_or(self.hints.last_root);
        let likely = tables.clone().find(|table| table.root == page || table.root == guess);
        let (mut whole, mut cold) = (None, Ok(()));
        for table in likely.into_iter().chain(tables) {
            self.pages.pace().await;
            let found = self.search(table, page, &node, &mut whole).await;
            // Memory has the way to a page that was written, but other tables' leaves may be cold.
            if self.pages.source.is_in_memory() && matches!(found, Err(Error::Unavailable(_))) {
                cold = found.map(drop);
            } else if found? {
                self.marked.extend(self.path.iter().chain([&page]));
                if hint != Some(table.root) {
                    self.hints.roots.insert(page, table.root);
                    self.hints.last_root = table.root;
                }
                return Ok(true);
            }
        }
        cold?;
        if node.has_rowids || !self.climb(page).await? {
            self.pages.old.outside.insert(page);
        }
        Ok(true)
    }

    /// Marks the way to a page of a table whose order is doubtful, and says whether it is one.
    async fn climb(&mut self, page: PageNo) -> Result<bool> {
        let parents = match &mut self.doubtful {
            Some(parents) => parents,
            unread => unread.insert(Box::pin(doubtful_parents(self.pages, self.schema)).await?),
        };
        let way = std::iter::successors(Some(page), |page| parents.get(page).copied());
        let is_found = parents.contains_key(&page);
        self.marked.extend(way.take(DEPTH_MAX + 1).filter(|_| is_found));
        Ok(is_found)
    }

    /// Whether a search of `table` for the first key in `node` comes to that page. If that key goes
    /// on in overflow pages, its record is kept in `whole` for the next table.
    async fn search(
        &mut self,
        table: &Table,
        page: PageNo,
        node: &Node,
        whole: &mut Option<Vec<u8>>,
    ) -> Result<bool> {
        self.path.clear();
        let (format, order) = (table.layout.format, &table.layout.order);
        // A table that cannot be searched is compared whole, and needs no marks.
        let fits = !matches!(order, Order::Unknown(_))
            && node.cells > 0
            && node.has_rowids == (*order == Order::Rowid);
        let Some(first) = node.cell(0).filter(|_| fits) else { return Ok(table.root == page) };
        let has_key = |record: &[u8]| node.has_rowids || Fields::has(record, order.fields());
        let key = match whole {
            _ if has_key(first.local) => first.local,
            Some(whole) => whole,
            unread => unread.insert(stale_record(self.pages, first).await?),
        };
        if !has_key(key) {
            return Ok(table.root == page);
        }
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
                        compare(&divider, key, sorting, format.encoding)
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

/// A cell's record, or nothing. The overflow pages that a free page points to have other uses by now.
async fn stale_record(pages: &mut Pages<'_>, cell: Cell<'_>) -> Result<Vec<u8>> {
    match pages.record(Side::Old, cell).await {
        Err(Error::MalformedDatabase(_)) => Ok(Vec::new()),
        record => record.map(Into::into),
    }
}

/// Reads the inner pages and the first leaf of each table whose order is doubtful.
async fn doubtful_parents(pages: &mut Pages<'_>, schema: &Schema) -> Result<Parents> {
    let mut parents = Parents::default();
    for table in schema.tables.values().filter(|table| table.layout.order.is_doubtful()) {
        let (mut walk, mut leaf_depth) = (Walk::new(Side::Old, Some(table.root), false), None);
        loop {
            match walk.peek(pages)? {
                Next::Page(page) => {
                    parents.extend((walk.depth() > 0).then(|| (page, walk.page())));
                    match leaf_depth.is_none_or(|depth| walk.depth() + 1 < depth) {
                        true => walk.descend(pages, page, |_| leaf_depth.is_some()).await?,
                        false => walk.advance(),
                    }
                }
                // The first is in a leaf, and all leaves are on one level.
                Next::Row => {
                    leaf_depth.get_or_insert(walk.depth());
                    walk.advance();
                }
                Next::End => break,
            }
        }
    }
    Ok(parents)
}
