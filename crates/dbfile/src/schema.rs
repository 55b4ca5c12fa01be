//! Whether SQLite may keep the schema that it has parsed.
//!
//! SQLite keeps it for as long as the header's schema cookie is unchanged. But an import, a restore,
//! a lost tip or a bucket that is put back can bring the same cookie with another schema, and
//! writing by the old one would corrupt the database. So the schema table's own pages decide.

use std::collections::BTreeMap;

use fencepost_core::{Page, PageNo};

use crate::btree::{Cell, Node, pointer, varint};
use crate::header::{self, HEADER_BYTES};

/// The pages of the schema table in one state. Its root is the first page.
#[derive(Default)]
pub struct Schema {
    /// The first page is here without its header, which every commit changes.
    pages: BTreeMap<PageNo, Page>,
    /// Set if the pages are no table that can be walked.
    is_garbled: bool,
}

/// What a page is to the page that points to it.
#[derive(Clone, Copy)]
enum Link {
    Child,
    /// It continues a row that is too long for its leaf.
    Overflow,
}

impl Schema {
    /// Walks the table. `read` gives `None` for a page past the end.
    pub fn read<E>(mut read: impl FnMut(PageNo) -> Result<Option<Page>, E>) -> Result<Self, E> {
        let mut schema = Self::default();
        let Some(first) = read(0)? else { return Ok(schema) };
        let usable = header::usable_bytes(&first);
        let mut unread = vec![(0, Link::Child)];
        while let Some((page, link)) = unread.pop() {
            let start = if page == 0 { HEADER_BYTES } else { 0 };
            let data = read(page)?.filter(|_| !schema.pages.contains_key(&page));
            let found = data.zip(usable).and_then(|(data, usable)| {
                Some((links(page, &data, usable, link)?, data.slice(start..)))
            });
            let Some((links, content)) = found else {
                return Ok(Self { is_garbled: true, ..schema });
            };
            schema.pages.insert(page, content);
            unread.extend(links);
        }
        Ok(schema)
    }

    /// Whether what SQLite parsed from this schema holds for `next` too.
    pub fn survives(&self, next: &Self) -> bool {
        !self.is_garbled && !next.is_garbled && self.pages == next.pages
    }

    /// The pages that hold it.
    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.pages.keys().copied()
    }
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

/// The pages that `page` points to.
fn links(page: PageNo, data: &Page, usable: usize, link: Link) -> Option<Vec<(PageNo, Link)>> {
    if let Link::Overflow = link {
        return Some(pointer(data, 0).map(|next| (next, link)).into_iter().collect());
    }
    let node = Node::parse(page, data.clone(), usable).filter(|node| node.has_rowids)?;
    if !node.is_leaf {
        return (0..=node.cells).map(|index| Some((node.child(index)?, link))).collect();
    }
    let cells: Vec<_> = (0..node.cells).map(|index| node.cell(index)).collect::<Option<_>>()?;
    Some(cells.iter().filter_map(|cell| Some((cell.overflow?, Link::Overflow))).collect())
}

#[cfg(test)]
mod tests {
    use fencepost_core::PAGE_BYTES;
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
