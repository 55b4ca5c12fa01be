//! Proves that a database has no byte of a deleted row, from its content alone.
//!
//! Its history cannot prove that, as a `VACUUM` says nothing of the rows that are deleted after it.
//! journal/proof-of-erasure.md has the other ways that were weighed.

use std::hash::{BuildHasher, RandomState};
use std::{collections::HashSet, fs::File, io, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, Result};
use fencepost_core::{PAGE_BYTES, Page, PageNo};
use fencepost_dbfile::header::{self, HEADER_BYTES};
use fencepost_dbfile::samples::{Field, query_of_row};
use fencepost_dbfile::{Schema, btree::Node, rtree, traces, words::quoted};
use rusqlite::{Connection, ErrorCode};
use tempfile::NamedTempFile;

/// SQLite takes a deeper tree for damaged.
const DEPTH_MAX: usize = 20;

/// What a database has of its deleted rows.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Traces {
    #[default]
    None,
    /// Each row lies in its page as a `VACUUM` puts it, with other litter than this SQLite leaves.
    /// That is the work of another SQLite's `VACUUM`, or else only a table's last rows were deleted.
    AsAfterVacuum,
    Possible,
}

/// Examines the database in a temporary file, which stays as it is.
pub fn find(copy: &Path, schema: &Schema) -> Result<Traces> {
    let (file, mut database) = (File::open(copy)?, Connection::open(copy)?);
    let mut look = || {
        if traces::has_free_pages(&read(&file, 0)?) || are_in_tables(&*database.transaction()?)? {
            return Ok(Traces::Possible);
        }
        find_in_pages(&file, &database, schema)
    };
    look().or_else(|error: anyhow::Error| {
        // What this SQLite cannot run proves nothing, as with a collation of the shop's program.
        match error.downcast_ref().map(rusqlite::Error::sqlite_error_code) {
            Some(None | Some(ErrorCode::Unknown | ErrorCode::DatabaseCorrupt)) => {
                Ok(Traces::Possible)
            }
            _ => {
                Err(error
                    .context("cannot examine a copy in the temporary folder, which TMPDIR names"))
            }
        }
    })
}

/// Looks at the indexes and statistics that `VACUUM` copies as they are. It may write to them.
fn are_in_tables(database: &Connection) -> rusqlite::Result<bool> {
    let mut tables =
        database.prepare("SELECT name, sql FROM sqlite_schema WHERE type = 'table'")?;
    let tables = tables.query_map([], |row| Ok((row.get(0)?, row.get(1)?)))?;
    for (name, sql) in tables.collect::<Result<Vec<(String, String)>, _>>()? {
        let has_row = |query: &str| database.prepare(query)?.exists([]);
        let is_found = if let Some(query) = traces::query_of_segments(&name, &sql) {
            has_row(&query)?
        } else if let Some(clear) = rtree::clear_unused(&name, &sql) {
            database.execute(&clear, [])? > 0
        } else if name == "sqlite_stat4" {
            has_sample_of_lost_row(database)?
        } else {
            matches!(&*name, "sqlite_stat2" | "sqlite_stat3")
                && has_row(&format!("SELECT 1 FROM {name}"))?
        };
        if is_found {
            return Ok(true);
        }
    }
    Ok(false)
}

fn has_sample_of_lost_row(database: &Connection) -> rusqlite::Result<bool> {
    let mut samples = database.prepare(
        "SELECT tbl, idx, sample, ifnull((SELECT sql FROM sqlite_schema \
         WHERE type = 'index' AND name = idx), '') FROM sqlite_stat4",
    )?;
    let mut samples = samples.query([])?;
    while let Some(row) = samples.next()? {
        let (table, index, sample, sql): (String, String, Vec<u8>, String) = row.try_into()?;
        let mut fields = database.prepare(&format!("PRAGMA index_xinfo({})", quoted(&index)))?;
        let fields = fields.query_map([], |field| {
            Ok(Field::new(field.get(1)?, &field.get::<_, Option<String>>(2)?.unwrap_or_default()))
        })?;
        match query_of_row(&table, &sql, &fields.collect::<Result<Vec<_>, _>>()?, &sample) {
            Some(query) if database.prepare(&query)?.exists([])? => {}
            _ => return Ok(true),
        }
    }
    Ok(false)
}

/// Even `VACUUM` leaves litter, as it moves rows between pages. But it reads only live rows, so a page
/// is clean if a new `VACUUM` writes the very same one.
fn find_in_pages(file: &File, database: &Connection, schema: &Schema) -> Result<Traces> {
    let usable = header::usable_bytes(&read(file, 0)?).context("its pages have another size")?;
    let (own, fresh) = (Trees::new(file, usable)?, NamedTempFile::new()?);
    if own.has_lost_divider()? {
        return Ok(Traces::Possible);
    }
    let litter = traces::Litter::find(own.page_count, usable, |page| read(file, page))?;
    if litter.pages.is_empty() {
        return Ok(Traces::None);
    }
    database.execute("VACUUM INTO ?", [fresh.path().to_string_lossy()])?;
    let new = Trees::new(fresh.as_file(), usable)?;
    let mut is_same = own.page_count == new.page_count;
    for &page in &litter.pages {
        let start = if page == 0 { HEADER_BYTES } else { 0 };
        is_same = is_same && read(file, page)?[start..] == read(new.file, page)?[start..];
    }
    if is_same {
        return Ok(Traces::None);
    }
    let new_schema = Schema::read_table(|page| read(new.file, page).map(Some))?;
    let hasher = RandomState::new();
    let is_alike = own.layouts(schema, &hasher)? == new.layouts(&new_schema, &hasher)?;
    Ok(if is_alike { Traces::AsAfterVacuum } else { Traces::Possible })
}

/// The pages of a file's tables and indexes.
struct Trees<'a> {
    file: &'a File,
    usable: usize,
    page_count: u32,
}

impl<'a> Trees<'a> {
    fn new(file: &'a File, usable: usize) -> Result<Self> {
        let page_count = (file.metadata()?.len() / PAGE_BYTES as u64).try_into()?;
        Ok(Self { file, usable, page_count })
    }

    fn node(&self, page: Option<PageNo>) -> io::Result<Option<Node>> {
        let Some(page) = page.filter(|it| *it < self.page_count) else { return Ok(None) };
        Ok(Node::parse(page, read(self.file, page)?, self.usable))
    }

    /// A table's interior page divides its children by the last rowid of each, and keeps that when the
    /// row is deleted. It may be a customer's number.
    fn has_lost_divider(&self) -> io::Result<bool> {
        for page in 0..self.page_count {
            let Some(node) = self.node(Some(page))?.filter(has_dividers) else { continue };
            for index in 0..node.cells {
                if node.cell(index).map(|it| it.rowid) != self.last_rowid(node.child(index))? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn last_rowid(&self, mut page: Option<PageNo>) -> io::Result<Option<i64>> {
        for _ in 0..DEPTH_MAX {
            let Some(node) = self.node(page)? else { break };
            if node.is_leaf {
                return Ok(node
                    .cells
                    .checked_sub(1)
                    .and_then(|it| node.cell(it))
                    .map(|it| it.rowid));
            }
            page = node.child(node.cells);
        }
        Ok(None)
    }

    /// A hash of each page's rows and their places in it, whatever the page's number.
    ///
    /// This SQLite is patched to split pages in its own way. In a `VACUUM`, that shows only in tables'
    /// interior pages, and in a schema of several pages. So those are left out.
    fn layouts(&self, schema: &Schema, hasher: &RandomState) -> io::Result<Vec<u64>> {
        let (of_schema, mut layouts) = (HashSet::<_>::from_iter(schema.pages()), Vec::new());
        for page in (0..self.page_count).filter(|it| *it == 0 || !of_schema.contains(it)) {
            let Some(node) = self.node(Some(page))?.filter(|it| !has_dividers(it)) else {
                continue;
            };
            let rows =
                (0..node.cells).map(|it| node.cell(it).map(|it| (it.rowid, it.size, it.local)));
            layouts.push(hasher.hash_one((node.is_leaf, node.offsets(), Vec::from_iter(rows))));
        }
        layouts.sort_unstable();
        Ok(layouts)
    }
}

fn has_dividers(node: &Node) -> bool {
    node.has_rowids && !node.is_leaf
}

fn read(file: &File, page: PageNo) -> io::Result<Page> {
    let mut bytes = vec![0; PAGE_BYTES];
    file.read_exact_at(&mut bytes, u64::from(page) * PAGE_BYTES as u64)?;
    Ok(bytes.into())
}
