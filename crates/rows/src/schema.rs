//! The wanted tables of one state.

use std::{collections::BTreeMap, sync::Arc};

use fencepost_core::limits::ROW_BYTES_MAX;
use fencepost_core::rows::Value;
use fencepost_core::{Error, Lsn, Page, PageNo, Result};
use fencepost_dbfile::header::{self, HEADER_BYTES};
use fencepost_sqlite_build::Refusal;
use rustc_hash::FxHashSet;

use crate::layout::{Layout, Order, Unparsed};
use crate::pages::{Format, Pages, Side};
use crate::reader::Tables;
use crate::record::{Encoding, Fields};
use crate::spelling::as_latin_1;
use crate::walk::Walk;

#[derive(Clone)]
pub struct Table {
    pub name: Arc<str>,
    pub sql: Arc<str>,
    pub root: PageNo,
    pub layout: Arc<Layout>,
    /// Whether this commit added a column, and found records longer than the old statement.
    pub was_cut: bool,
}

/// A wanted table's row in the schema. Its texts need not be UTF-8.
struct Entry {
    name: Vec<u8>,
    root: PageNo,
    sql: Vec<u8>,
}

/// The default is that of an empty volume.
#[derive(Default)]
pub struct Schema {
    pub format: Format,
    pub tables: BTreeMap<Arc<str>, Table>,
    /// The roots of indexes, and of the tables that are not wanted.
    pub other_roots: Vec<PageNo>,
    /// The pages of the schema table.
    pub pages: FxHashSet<PageNo>,
    /// The first of them, after its header.
    root: Page,
    /// The length of all statements.
    pub bytes: usize,
}

/// Refuses a first page, as of `lsn`, from which no rows can be read.
pub fn check_header(first: &[u8], lsn: Lsn) -> Result<()> {
    format_of(first, lsn).map(drop)
}

fn format_of(first: &[u8], lsn: Lsn) -> Result<Format> {
    let refusal = |why: &str| Error::NotADatabase(format!("there are no rows at LSN {lsn}: {why}"));
    if !header::is_sqlite(first) {
        return Err(refusal("the volume is not an SQLite database; follow it without rows"));
    }
    let usable = header::usable_bytes(first).ok_or_else(|| refusal(&header::other_page_size()))?;
    let encoding = match header::number(first, header::TEXT_ENCODING) & 3 {
        2 => Encoding::Utf16Le,
        3 => Encoding::Utf16Be,
        _ => Encoding::Utf8,
    };
    let has_descending_keys = header::number(first, header::SCHEMA_FORMAT) >= 4;
    Ok(Format { usable, encoding, has_descending_keys })
}

impl Schema {
    /// Reads the schema of a state. It takes what it can from `old`, which is that of the old state.
    /// A statement that `parsed` has too, whatever its state, is not parsed again.
    pub async fn read(
        pages: &mut Pages<'_>,
        side: Side,
        wanted: &Tables,
        old: &Arc<Self>,
        parsed: &Self,
    ) -> Result<Arc<Self>> {
        if pages.count(side) == 0 {
            return Ok(Arc::default());
        }
        let first = pages.get(side, 0).await?;
        let (format, root) = (format_of(&first, pages.lsn(side))?, first.slice(HEADER_BYTES..));
        pages.formats[side as usize] = format;
        let is_intact = |page: &PageNo| {
            *page == 0 || (*page < pages.count(side) && !pages.written.contains(*page))
        };
        if format == old.format && root == old.root && old.pages.iter().all(is_intact) {
            return Ok(old.clone());
        }
        let mut schema = Self { format, root, ..Self::default() };
        Box::pin(schema.walk(pages, side, wanted, old, parsed)).await?;
        Ok(Arc::new(schema))
    }

    async fn walk(
        &mut self,
        pages: &mut Pages<'_>,
        side: Side,
        wanted: &Tables,
        old: &Self,
        parsed: &Self,
    ) -> Result<()> {
        let mut walk = Walk::new(side, Some(0), true);
        while walk.reach_row(pages, |page| _ = self.pages.insert(page)).await? {
            let cell = walk.cell(pages)?;
            self.bytes = self.bytes.saturating_add(cell.size);
            if self.bytes > ROW_BYTES_MAX {
                let why = format!("a feed of rows takes a schema of {ROW_BYTES_MAX} bytes at most");
                return Err(Error::TooLarge(why));
            }
            let record = pages.long_record(side, cell, |page| _ = self.pages.insert(page)).await?;
            let table = self.sort(&record, wanted).map_err(|why| pages.malformed(side, why))?;
            if let Some(entry) = table {
                let (name, root) = (Arc::<str>::from(as_latin_1(&entry.name)), entry.root);
                let sql = Arc::<str>::from(String::from_utf8_lossy(&entry.sql));
                let is_same = |table: &&Table| table.sql == sql && parsed.format == self.format;
                let layout = match parsed.tables.get(&name).filter(is_same) {
                    Some(table) => table.layout.clone(),
                    None => parse(pages, side, &name, entry).await?.into(),
                };
                let former = || old.tables.values().find(|table| table.root == root);
                let was_cut = match old.tables.get(&name).or_else(former) {
                    Some(former) if former.layout.fields < layout.fields => {
                        match has_long_records(pages, former).await {
                            // The commit may have nothing to do with those pages.
                            Err(Error::MalformedDatabase(_)) => false,
                            found => found?,
                        }
                    }
                    _ => false,
                };
                let table = Table { name: name.clone(), sql, root, layout, was_cut };
                if self.tables.insert(name.clone(), table).is_some() {
                    return Err(pages.malformed(side, format!("it has two tables named {name:?}")));
                }
            }
            walk.advance();
        }
        Ok(())
    }

    /// Takes one row of the schema table, and gives it back if it is a wanted table's.
    fn sort(&mut self, record: &[u8], wanted: &Tables) -> Result<Option<Entry>, String> {
        let values: Option<Vec<_>> = Fields::of(record).and_then(|fields| {
            fields.take(5).map(|field| Some(field?.value(self.format.encoding))).collect()
        });
        let (name, root, sql) = match values.as_deref() {
            Some([Value::Text(kind), _, _, Value::Integer(root @ 2..=0xFFFF_FFFF), _])
                if kind == "index" =>
            {
                self.other_roots.push((root - 1) as PageNo);
                return Ok(None);
            }
            Some([Value::Text(kind), ..]) if ["index", "view", "trigger"].contains(&&**kind) => {
                return Ok(None);
            }
            // A virtual table keeps its rows, if it has any, in ordinary tables.
            Some([_, _, _, Value::Integer(0) | Value::Null, _]) => return Ok(None),
            Some([_, name, _, Value::Integer(root @ 2..=0xFFFF_FFFF), sql])
                if let Some(name) = text(name) =>
            {
                (name, (root - 1) as PageNo, sql)
            }
            _ => return Err("a row of its schema is garbled".into()),
        };
        let shown = as_latin_1(name);
        if !wanted.contains(&shown) {
            self.other_roots.push(root);
            return Ok(None);
        }
        let sql = text(sql).ok_or_else(|| format!("table {shown:?} has no statement"))?;
        Ok(Some(Entry { name: name.into(), root, sql: sql.into() }))
    }
}

/// `writable_schema` can cut a column from a statement. Its values stay in the records, and SQLite
/// shows them in the next column that is added. Any row may be the only one that has such a value.
async fn has_long_records(pages: &mut Pages<'_>, old: &Table) -> Result<bool> {
    let mut walk = Walk::new(Side::Old, Some(old.root), old.layout.order == Order::Rowid);
    while walk.reach_row(pages, drop).await? {
        let fields = Fields::of(walk.cell(pages)?.local);
        if fields.is_some_and(|fields| fields.listed() > old.layout.fields) {
            return Ok(true);
        }
        walk.advance();
    }
    Ok(false)
}

fn text(value: &Value) -> Option<&[u8]> {
    match value {
        Value::Text(text) => Some(text.as_bytes()),
        Value::InvalidText(bytes) => Some(bytes),
        _ => None,
    }
}

async fn parse(pages: &Pages<'_>, side: Side, name: &str, entry: Entry) -> Result<Layout> {
    let format = pages.format(side);
    let parsed = pages.apart(move || Layout::parse(&entry.name, &entry.sql, format)).await?;
    parsed.map_err(|unparsed| match unparsed {
        Unparsed::Unreadable(error) => pages.malformed(
            side,
            format!("SQLite cannot read the statement of table {name:?} ({error})"),
        ),
        Unparsed::Refused(Refusal::TooLarge) => Error::TooLarge(format!(
            "at LSN {}, the statement of table {name:?} takes more memory to read than this node \
             gives one; name the other tables, or follow on from a later LSN",
            pages.lsn(side)
        )),
        Unparsed::Refused(Refusal::Late | Refusal::NodeFull) => Error::Overloaded(format!(
            "this node is too busy to read the statement of table {name:?}; try again"
        )),
    })
}
