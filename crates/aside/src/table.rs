//! Finds the rows of one table that commits have changed, as SQLite stores them.
//!
//! A feed of rows would not do: an index needs each row's rowid, and its values bit for bit.

use anyhow::{Context, Result, ensure};
use fencepost_client::{Page, PageNo};
use fencepost_dbfile::btree::{Node, pointer};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Stop;
use crate::layer::{Layer, Pages};

/// The table's changed pages that are compared in memory: 256 MiB.
const CHANGED_PAGES_MAX: usize = 1 << 16;
const TOO_MUCH: Stop = Stop::Overtaken("over 256 MiB of the table changed");
pub const MALFORMED: &str = "the database is malformed";

/// A rowid, which is 0 in a table that has none, and a record.
pub type Row = (i64, Vec<u8>);

/// An updated row is in both.
pub struct Changes {
    pub gone: Vec<Row>,
    pub new: Vec<Row>,
}

/// The table as of the last call of [`Table::changes`].
pub struct Table {
    root: PageNo,
    usable: usize,
    /// The pages of its b-tree.
    nodes: Pages,
    /// For each overflow page, the node that has its row's cell.
    holders: FxHashMap<PageNo, PageNo>,
    /// What those pages held that have been written since.
    before: FxHashMap<PageNo, Page>,
}

impl Table {
    pub fn new(layer: &Layer, root: PageNo, usable: usize) -> Result<Self> {
        let (nodes, holders, before) = Default::default();
        let mut table = Self { root, usable, nodes, holders, before };
        table.nodes = table.walk(layer)?;
        for &node in &table.nodes {
            let note = |page| _ = table.holders.insert(page, node);
            rows(node, usable, |page| Ok(layer.read(page)?), note, |_, _| {})?;
        }
        Ok(table)
    }

    /// Must be told before any page of the layer is written.
    pub fn will_write(&mut self, page: PageNo, old: &Page) -> Result<()> {
        if self.nodes.contains(&page) || self.holders.contains_key(&page) {
            self.before.entry(page).or_insert_with(|| old.clone());
        }
        ensure!(self.before.len() <= CHANGED_PAGES_MAX, TOO_MUCH);
        Ok(())
    }

    /// Compares the rows of the nodes that were written, or have left or joined the tree.
    pub fn changes(&mut self, layer: &Layer) -> Result<Changes> {
        let (before, nodes) = (std::mem::take(&mut self.before), self.walk(layer)?);
        let mut changed: Pages =
            before.keys().map(|page| *self.holders.get(page).unwrap_or(page)).collect();
        changed.extend(self.nodes.symmetric_difference(&nodes));
        ensure!(changed.len() <= CHANGED_PAGES_MAX, TOO_MUCH);
        let (mut gone, mut new) = (FxHashSet::default(), Vec::new());
        for &node in changed.intersection(&self.nodes) {
            let read =
                |page| Ok(before.get(&page).cloned().map_or_else(|| layer.read(page), Ok)?);
            let forget = |page| _ = self.holders.remove(&page);
            rows(node, self.usable, read, forget, |rowid, record| {
                _ = gone.insert((rowid, record.to_vec()))
            })?;
        }
        for &node in changed.intersection(&nodes) {
            let note = |page| _ = self.holders.insert(page, node);
            rows(
                node,
                self.usable,
                |page| Ok(layer.read(page)?),
                note,
                |rowid, record| {
                    let row = (rowid, record.to_vec());
                    new.extend((!gone.remove(&row)).then_some(row));
                },
            )?;
        }
        self.nodes = nodes;
        Ok(Changes { gone: gone.into_iter().collect(), new })
    }

    /// All leaves are on one level, so only one of them is read.
    fn walk(&self, layer: &Layer) -> Result<Pages> {
        let node = |page| Node::parse(page, layer.read(page)?, self.usable).context(MALFORMED);
        let mut nodes = Pages::with_capacity_and_hasher(self.nodes.len(), Default::default());
        let mut level = vec![self.root];
        loop {
            ensure!(level.iter().all(|page| nodes.insert(*page)), MALFORMED);
            if node(level[0])?.is_leaf {
                return Ok(nodes);
            }
            for page in std::mem::take(&mut level) {
                let node = node(page)?;
                for index in 0..=node.cells {
                    level.push(node.child(index).context(MALFORMED)?);
                }
            }
        }
    }
}

/// Gives each row that has its cell in this page, and each overflow page of those.
fn rows(
    page: PageNo,
    usable: usize,
    read: impl Fn(PageNo) -> Result<Page>,
    mut on_overflow: impl FnMut(PageNo),
    mut on_row: impl FnMut(i64, &[u8]),
) -> Result<()> {
    let node = Node::parse(page, read(page)?, usable).context(MALFORMED)?;
    let mut record = Vec::new();
    for index in (0..node.cells).filter(|_| node.is_leaf || !node.has_rowids) {
        let cell = node.cell(index).filter(|cell| cell.size < 1 << 31).context(MALFORMED)?;
        cell.local.clone_into(&mut record);
        let mut next = cell.overflow;
        while record.len() < cell.size {
            let page = next.context(MALFORMED)?;
            let data = read(page)?;
            on_overflow(page);
            record.extend(&data[4..usable.min(4 + cell.size - record.len())]);
            next = pointer(&data, 0);
        }
        on_row(cell.rowid, &record);
    }
    Ok(())
}
