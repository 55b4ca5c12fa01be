//! Whether SQLite may keep the schema that it has parsed.
//!
//! SQLite keeps it for as long as the header's schema cookie is unchanged. But an import, a restore,
//! a lost tip or a bucket that is put back can bring the same cookie with another schema, and
//! writing by the old one would corrupt the database. So the schema table's own pages decide.
//!
//! FTS5 keeps each table's settings by a cookie of its own, with the same flaw. It drops them with the
//! schema, so the pages that hold them count as the schema's too.

use std::borrow::Cow;
use std::collections::BTreeMap;

use fencepost_core::{PAGE_BYTES, Page, PageNo};

use crate::btree::{Cell, Node, pointer, varint};
use crate::header::{self, HEADER_BYTES};

/// How the statement ends that makes an FTS5 table's settings, but for the quote after its name.
const SETTINGS_SQL: [&[u8]; 2] = [b"_config", b"(k PRIMARY KEY, v) WITHOUT ROWID"];

/// The pages of the schema table and of FTS5's settings in one state.
#[derive(Default)]
pub struct Schema {
    /// The first page is here without its header, which every commit changes.
    pages: BTreeMap<PageNo, Page>,
    /// Set if the pages are no table that can be walked.
    is_garbled: bool,
    /// What the header says of the pages' size, and of texts.
    usable: usize,
    pub(crate) encoding: u32,
}

/// A row of the schema table. A text that it lacks is empty.
pub(crate) struct Entry {
    pub kind: String,
    pub name: String,
    pub table: String,
    pub sql: String,
    pub root: Option<PageNo>,
}

/// A b-tree that is walked.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Tree {
    /// Its root is the first page.
    Schema,
    Settings,
}

struct Walk<R> {
    read: R,
    usable: usize,
    enters_settings: bool,
    pages: BTreeMap<PageNo, Page>,
}

/// Why a walk ended early.
enum Halt<E> {
    Garbled,
    Unread(E),
}

impl Schema {
    /// Walks the tables. `read` gives `None` for a page past the end.
    pub fn read<E>(read: impl FnMut(PageNo) -> Result<Option<Page>, E>) -> Result<Self, E> {
        Self::walk(read, true)
    }

    /// The same without FTS5's settings, which is enough for a [`Catalog`](crate::Catalog).
    pub fn read_table<E>(read: impl FnMut(PageNo) -> Result<Option<Page>, E>) -> Result<Self, E> {
        Self::walk(read, false)
    }

    pub(crate) fn is_garbled(&self) -> bool {
        self.is_garbled
    }

    fn walk<E>(
        mut read: impl FnMut(PageNo) -> Result<Option<Page>, E>,
        enters_settings: bool,
    ) -> Result<Self, E> {
        let Some(first) = read(0)? else { return Ok(Self::default()) };
        let Some(usable) = header::usable_bytes(&first) else {
            return Ok(Self { is_garbled: true, ..Self::default() });
        };
        let mut walk = Walk { read, usable, enters_settings, pages: BTreeMap::new() };
        let encoding = header::number(&first, header::TEXT_ENCODING) & 3;
        match walk.trees(|_| {}) {
            Err(Halt::Unread(error)) => Err(error),
            walked => Ok(Self { pages: walk.pages, is_garbled: walked.is_err(), usable, encoding }),
        }
    }

    /// The rows that can be read.
    pub(crate) fn entries(&self) -> Vec<Entry> {
        let read = |page| {
            let whole =
                |kept: &Page| [&vec![0; PAGE_BYTES - kept.len()], &kept[..]].concat().into();
            Ok::<_, ()>(self.pages.get(&page).map(whole))
        };
        let mut walk =
            Walk { read, usable: self.usable, enters_settings: false, pages: BTreeMap::new() };
        let mut entries = Vec::new();
        _ = walk.trees(|row| entries.extend(self.entry(row)));
        entries
    }

    fn entry(&self, row: Cell<'_>) -> Option<Entry> {
        let mut types = row.local;
        let mut values = row.local.get(usize::try_from(varint(&mut types)?).ok()?..)?;
        let mut next = || {
            let length = match usize::try_from(varint(&mut types)?).ok()? {
                long @ 12.. => (long - 12) / 2,
                short => [0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0][short],
            };
            values
                .split_off(..length)
                .map(|bytes| String::from_utf8_lossy(&utf8(bytes, self.encoding)).into())
        };
        let [kind, name, table, _, sql] = [next()?, next()?, next()?, next()?, next()?];
        Some(Entry { kind, name, table, sql, root: root_page(row) })
    }

    /// Whether what SQLite parsed from this schema holds for `next` too.
    pub fn survives(&self, next: &Self) -> bool {
        !self.is_garbled && !next.is_garbled && self.pages == next.pages
    }

    /// What its pages hold, in their order.
    pub fn bytes(&self) -> impl Iterator<Item = u8> {
        self.pages.values().flatten().copied()
    }

    /// The pages that hold it.
    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.pages.keys().copied()
    }
}

/// A stored text, by the header's number for its encoding.
pub(crate) fn utf8(text: &[u8], encoding: u32) -> Cow<'_, [u8]> {
    let unit = match encoding {
        2 => u16::from_le_bytes,
        3 => u16::from_be_bytes,
        _ => return text.into(),
    };
    let units = Vec::from_iter(text.as_chunks().0.iter().copied().map(unit));
    String::from_utf16_lossy(&units).into_bytes().into()
}

/// Whether SQLite's error tells of a statement in the schema that it does not take, and not of damage.
pub fn is_other_dialect(message: &str) -> bool {
    let damage = ["incomplete input", "no such table", "orphan", "rootpage", "already exists"];
    let cause =
        message.strip_prefix("malformed database schema").and_then(|it| it.split_once(") - "));
    cause.is_some_and(|(_, cause)| !damage.iter().any(|sign| cause.contains(sign)))
}

/// The root of the b-tree that a row of the schema table describes. A view or a trigger has none.
pub fn root_page(row: Cell<'_>) -> Option<PageNo> {
    let mut types = row.local;
    let mut at = usize::try_from(varint(&mut types)?).ok()?;
    // Its kind, its name and its table's name are texts.
    for _ in 0..3 {
        at = at.checked_add(usize::try_from(varint(&mut types)?.checked_sub(13)? / 2).ok()?)?;
    }
    let length = varint(&mut types).filter(|length| (1..=4).contains(length))? as usize;
    let bytes = row.local.get(at..)?.get(..length)?;
    bytes.iter().fold(0, |number, byte| number << 8 | u32::from(*byte)).checked_sub(1)
}

impl<E, R: FnMut(PageNo) -> Result<Option<Page>, E>> Walk<R> {
    /// `note` gets each row of the schema table, with all of its record.
    fn trees(&mut self, mut note: impl FnMut(Cell<'_>)) -> Result<(), Halt<E>> {
        let mut unread = vec![(0, Tree::Schema)];
        while let Some((page, tree)) = unread.pop() {
            let node = Node::parse(page, self.keep(page)?, self.usable);
            let node = node.filter(|node| node.has_rowids == (tree == Tree::Schema));
            let node = node.ok_or(Halt::Garbled)?;
            for index in (0..=node.cells).filter(|_| !node.is_leaf) {
                unread.push((node.child(index).ok_or(Halt::Garbled)?, tree));
            }
            for index in 0..node.cells {
                let cell = node.cell(index).ok_or(Halt::Garbled)?;
                let record = self.record(cell)?;
                if tree == Tree::Schema {
                    let row = Cell { local: &record, ..cell };
                    note(row);
                    let root = (self.enters_settings && makes_settings(&record))
                        .then(|| root_page(row))
                        .flatten();
                    unread.extend(root.map(|root| (root, Tree::Settings)));
                }
            }
        }
        Ok(())
    }

    /// As in SQLite, the cell's size ends its chain, whatever the last page points to.
    fn record<'a>(&mut self, cell: Cell<'a>) -> Result<Cow<'a, [u8]>, Halt<E>> {
        let (mut record, mut next) = (Cow::from(cell.local), cell.overflow);
        while record.len() < cell.size {
            let page = self.keep(next.ok_or(Halt::Garbled)?)?;
            let length = (cell.size - record.len()).min(self.usable - 4);
            record.to_mut().extend_from_slice(&page[4..][..length]);
            next = pointer(&page, 0);
        }
        Ok(record)
    }

    /// No sound database has a page twice.
    fn keep(&mut self, page: PageNo) -> Result<Page, Halt<E>> {
        let data = (self.read)(page).map_err(Halt::Unread)?.ok_or(Halt::Garbled)?;
        let content = data.slice(if page == 0 { HEADER_BYTES } else { 0 }..);
        if self.pages.insert(page, content).is_none() { Ok(data) } else { Err(Halt::Garbled) }
    }
}

/// A row of the schema table ends with its statement. In UTF-16 every other byte of that end is 0.
fn makes_settings(record: &[u8]) -> bool {
    let [name, columns] = SETTINGS_SQL.map(|text| text.iter().rev());
    let mut letters = record.iter().rev().filter(|byte| **byte != 0);
    letters.by_ref().take(columns.len()).eq(columns) && letters.skip(1).take(name.len()).eq(name)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// A database whose schema has rows of every length, and the pages that SQLite says hold it.
    fn database(rng: &mut StdRng, tables: usize) -> (Vec<u8>, Vec<PageNo>) {
        let file = tempfile::NamedTempFile::new().unwrap();
        let db = rusqlite::Connection::open(file.path()).unwrap();
        let create = |table| {
            let longest = [100, 4200, 20_000][table % 3];
            let column = "c".repeat(rng.random_range(1..longest));
            format!("CREATE TABLE t{table}({column}); INSERT INTO t{table} VALUES(zeroblob(5000));")
        };
        let script: String = (0..tables).map(create).collect();
        db.execute_batch(&format!("BEGIN; {script} COMMIT")).unwrap();
        let query = "SELECT pageno - 1 FROM dbstat WHERE name = 'sqlite_schema' ORDER BY 1";
        let mut query = db.prepare(query).unwrap();
        let pages = query.query_map([], |row| row.get(0)).unwrap().map(|page| page.unwrap());
        (std::fs::read(file.path()).unwrap(), pages.collect())
    }

    fn schema(file: &[u8]) -> Schema {
        let page = |page| file.chunks(PAGE_BYTES).nth(page as usize).map(Page::copy_from_slice);
        Schema::read(|number| Ok::<_, ()>(page(number))).unwrap()
    }

    #[test]
    fn the_walk_finds_the_pages_that_sqlite_names() {
        let mut rng = StdRng::seed_from_u64(1);
        for tables in [1, 3, 40, 1500] {
            let (file, pages) = database(&mut rng, tables);
            assert_eq!(schema(&file).pages().collect::<Vec<_>>(), pages);
        }
    }

    #[test]
    fn a_chain_ends_with_its_row_whatever_its_last_page_points_to() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let db = rusqlite::Connection::open(file.path()).unwrap();
        let column = "c".repeat(6000);
        let script = format!("CREATE TABLE t({column}); INSERT INTO t VALUES(zeroblob(99000))");
        db.execute_batch(&script).unwrap();
        let mut file = std::fs::read(file.path()).unwrap();
        assert_eq!(schema(&file).pages().collect::<Vec<_>>(), [0, 2]);
        file[2 * PAGE_BYTES + 3] = 4;
        assert_eq!(schema(&file).pages().collect::<Vec<_>>(), [0, 2]);
    }

    #[test]
    fn a_schema_ends_with_a_setting_of_fts5_but_not_with_a_row() {
        for (encoding, name_length) in [("UTF-8", 1), ("UTF-16le", 1), ("UTF-16be", 3000)] {
            let file = tempfile::NamedTempFile::new().unwrap();
            let db = rusqlite::Connection::open(file.path()).unwrap();
            let after = |sql: &str| {
                db.execute_batch(&sql.replace('@', &"t".repeat(name_length))).unwrap();
                schema(&std::fs::read(file.path()).unwrap())
            };
            let first = after(&format!(
                "PRAGMA encoding = '{encoding}'; CREATE TABLE shop_config(k PRIMARY KEY, v);
                CREATE VIRTUAL TABLE old USING fts5(a); ALTER TABLE old RENAME TO @"
            ));
            let rows = "INSERT INTO @ VALUES ('tea'); INSERT INTO shop_config VALUES (1, 2)";
            assert!(first.survives(&after(rows)));
            assert!(!first.survives(&after("INSERT INTO @(@, rank) VALUES ('rank', 'bm25(2)')")));
        }
    }

    #[test]
    fn rows_give_the_roots_that_sqlite_names() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let db = rusqlite::Connection::open(file.path()).unwrap();
        let script = "CREATE TABLE t(a); INSERT INTO t VALUES(zeroblob(2000000));
            CREATE VIEW v AS SELECT 1; CREATE INDEX by_length ON t(length(a))";
        db.execute_batch(script).unwrap();
        let mut query = db.prepare("SELECT nullif(rootpage, 0) - 1 FROM sqlite_schema").unwrap();
        let roots = query.query_map([], |row| row.get(0)).unwrap().map(|root| root.unwrap());
        let first = Page::copy_from_slice(&std::fs::read(file.path()).unwrap()[..PAGE_BYTES]);
        let node = Node::parse(0, first, PAGE_BYTES).unwrap();
        let found = Vec::from_iter((0..node.cells).map(|at| root_page(node.cell(at).unwrap())));
        assert_eq!(found, roots.collect::<Vec<_>>());
    }

    #[test]
    fn a_schema_survives_any_change_but_one_to_its_own_pages() {
        let mut rng = StdRng::seed_from_u64(2);
        let (mut file, pages) = database(&mut rng, 12);
        let before = schema(&file);
        for _ in 0..3000 {
            let page = rng.random_range(0..file.len() / PAGE_BYTES);
            // Pointers are mostly near the start.
            let within = if rng.random() { 20 } else { PAGE_BYTES - HEADER_BYTES };
            let start = if page == 0 { HEADER_BYTES } else { page * PAGE_BYTES };
            let (at, bits) = (start + rng.random_range(0..within), rng.random_range(1..=255));
            file[at] ^= bits;
            assert_eq!(before.survives(&schema(&file)), !pages.contains(&(page as PageNo)));
            file[at] ^= bits;
        }
    }
}
