//! Keeps this SQLite off the indexes that [belong to the nodes](fencepost_dbfile::catalog).
//!
//! Every search starts at the index's root, so that page is refused. And SQLite comes to a page of a
//! table only from the page that points to it, so its reads tell which pages no commit may change.

use std::collections::{BTreeSet, HashMap};

use fencepost_client::{Page, PageNo};
use fencepost_dbfile::btree::{Node, pointer};
use fencepost_dbfile::changed::{Parents, Side};
use fencepost_dbfile::records::{self, Outline};
use fencepost_dbfile::words::{starts_with, starts_with_any, tokens};
use fencepost_dbfile::{Catalog, Schema, catalog::Index, header, inserts_into, strays};
use libsqlite3_sys as sys;

use super::Database;
use crate::fault::{Fault, Result};
use crate::ffi::decimals;
use crate::statement::Kind;

const REMEDY: &str = "use SQL over HTTP, or drop the index in a transaction of its own, and index a \
                      plain column that holds the value";

#[derive(Default)]
pub struct Indexes {
    catalog: Catalog,
    /// The pages of their tables that SQLite may have come to in the state that it was last shown.
    pages: HashMap<PageNo, Owned>,
    /// Of the pages that SQLite may have cached, while some index has [rare values](super::rare).
    parents: Parents,
    /// Whether this transaction's `REINDEX` has read the table of such an index.
    pub has_reindexed: bool,
    /// The root of each full-text index, with the pages that this lock has read to insert into it.
    fed: BTreeSet<(PageNo, PageNo)>,
    /// Whether the program has set `writable_schema`.
    may_edit_schema: bool,
}

#[derive(Clone, Copy)]
struct Owned {
    table_root: PageNo,
    is_overflow: bool,
}

impl Indexes {
    /// SQLite is about to see another's commit, and to drop its cache. `schema` is given if it is new.
    pub fn observe(&mut self, schema: Option<&Schema>) {
        self.pages.clear();
        self.parents = Parents::default();
        let catalog = schema.map_or_else(|| std::mem::take(&mut self.catalog), catalog_of);
        self.accept(catalog);
    }

    fn accept(&mut self, catalog: Catalog) {
        let roots = Vec::from_iter(catalog.of_nodes().map(|index| index.table_root));
        self.pages.retain(|_, owned| roots.contains(&owned.table_root));
        let own = |table_root| (table_root, Owned { table_root, is_overflow: false });
        self.pages.extend(roots.into_iter().map(own));
        self.catalog = catalog;
    }

    pub fn fed_from(&self, index: PageNo) -> impl Iterator<Item = PageNo> {
        self.fed.range((index, 0)..=(index, PageNo::MAX)).map(|(_, page)| *page)
    }

    fn are_shared(&self) -> bool {
        self.pages.is_empty()
    }

    fn note_read(&mut self, page: PageNo, data: Page, usable: usize) {
        let Some(owned) = self.pages.get(&page).copied() else { return };
        let overflow = Owned { is_overflow: true, ..owned };
        if owned.is_overflow {
            self.pages.extend(pointer(&data, 0).map(|next| (next, overflow)));
        } else if let Some(node) = Node::parse(page, data, usable) {
            let children = (0..=node.cells).filter(|_| !node.is_leaf).flat_map(|at| node.child(at));
            self.pages.extend(children.map(|child| (child, owned)));
            let chains = (0..node.cells).filter_map(|at| node.cell(at)?.overflow);
            self.pages.extend(chains.map(|first| (first, overflow)));
        }
    }
}

impl Database {
    /// SQLite has taken a new lock. Under it, a search may follow a statement that has cached a root.
    pub(super) fn start_guarding(&mut self) {
        self.indexes.fed.clear();
        if !self.indexes.are_shared() || !self.indexes.catalog.watched.is_empty() {
            self.connection.announce_pages();
        }
    }

    /// SQLite is about to use a page, perhaps from its own cache.
    pub(super) fn check_search(&mut self, page: PageNo) -> Result<()> {
        self.indexes.has_reindexed |= self.claim.is_some()
            && self.indexes.catalog.watched.iter().any(|index| index.table_root == page)
            && self.connection.runs(reindexes);
        let Indexes { catalog, fed, .. } = &mut self.indexes;
        // An index with content of its own reads that to add a row, and takes no value from it.
        for index in catalog.watched.iter().filter(|it| it.is_full_text && self.claim.is_some()) {
            if (page == index.table_root || fed.contains(&(index.root, index.table_root)))
                && index.table.strip_suffix("_content") != Some(&index.name)
                && self.connection.runs(|sql| inserts_into(sql, &index.name))
            {
                fed.insert((index.root, page));
            }
        }
        let Some(index) = self.indexes.catalog.of_nodes().find(|index| index.root == page) else {
            return Ok(());
        };
        // Also after a `DROP`, which a `ROLLBACK TO` may have undone unheard.
        if !is_copying(self) && !self.connection.runs(only_walks) {
            return Err(refusal(index, "this SQLite may neither search it nor write to its table"));
        }
        // The next lock must not find the page in SQLite's cache.
        self.sqlite_is_stale = true;
        Ok(())
    }

    /// SQLite is reading a page into its cache.
    pub(super) fn check_read(&mut self, page: PageNo, data: &Page) -> Result<()> {
        let usable = self.shown.first.as_deref().and_then(header::usable_bytes);
        if let Some(usable) = usable.filter(|_| !self.indexes.catalog.watched.is_empty()) {
            self.indexes.parents.note(page, data, usable);
        }
        if self.indexes.are_shared() {
            return Ok(());
        }
        // A copy reads pages in the order of their numbers.
        self.sqlite_is_stale |= is_copying(self);
        if let Some(usable) = usable
            && self.draft.get(page).is_none()
        {
            self.indexes.note_read(page, data.clone(), usable);
        }
        self.check_search(page)
    }

    /// From now on a transaction may add a column, fill it and cut it, which no statement then shows.
    pub fn expect_schema_edits(&mut self) {
        self.indexes.may_edit_schema |= !self.is_opening;
    }

    /// Refuses a draft that another SQLite would misread. Gives the catalog of its schema, if that is new.
    pub(super) fn check_draft(&mut self, schema: &Schema) -> Result<Option<Catalog>> {
        let next = (!self.lens.keeps(schema)).then(|| catalog_of(schema));
        // The target of `VACUUM INTO` holds nothing before, so all that it gets is new.
        let (is_backup, is_vacuum) =
            (self.connection.is_idle(), self.connection.is_running(Kind::Vacuum));
        let Indexes { catalog, pages, .. } = &self.indexes;
        for index in next.as_ref().unwrap_or(catalog).of_nodes() {
            let is_same = |old: &Index| {
                if is_vacuum { old.name == index.name } else { old.root == index.root }
            };
            let is_written = !is_vacuum && self.draft.get(index.root).is_some();
            let is_of_table =
                |page| pages.get(&page).is_some_and(|it| it.table_root == index.table_root);
            let is_old = catalog.of_nodes().any(is_same);
            if is_backup || (is_vacuum && !is_old) {
                let what =
                    "a copy cannot bring it, and nothing was saved; `fencepost import` rebuilds it";
                return Err(Fault::refused(format!("{index}, so {what}")));
            } else if is_written || !is_old {
                return Err(Fault::refused(refusal(index, "this SQLite may not make it").message));
            } else if !is_vacuum && self.draft.pages().any(is_of_table) {
                return Err(refusal(index, "this SQLite may not write to its table"));
            }
        }
        let cookie = self.draft.get(0).map(|first| header::number(first, header::SCHEMA_COOKIE));
        // SQLite tells only the main database of `writable_schema`.
        let may_hide_a_cut = (self.indexes.may_edit_schema || !self.connection.is_main())
            && cookie != Some(self.lens.cookie(&self.shown))
            && self.draft.pages().any(|page| !schema.pages().any(|own| own == page));
        let before = std::mem::take(&mut self.indexes.catalog);
        let flaw = match is_backup || may_hide_a_cut {
            true => self.first_flaw(&Catalog::default(), next.as_ref().unwrap_or(&before)),
            false => next.as_ref().map_or(Ok(None), |next| self.first_flaw(&before, next)),
        };
        let flaw = match flaw {
            Ok(None) if !is_vacuum => self.first_stray(next.as_ref().unwrap_or(&before)),
            flaw => flaw,
        };
        let mut parents = std::mem::take(&mut self.indexes.parents);
        let values = self.check_values(&before, next.as_ref().unwrap_or(&before), &mut parents);
        (self.indexes.catalog, self.indexes.parents) = (before, parents);
        values?;
        flaw?.map_or(Ok(next), |flaw| Err(Fault::refused(format!("{flaw}; nothing was saved"))))
    }

    fn first_flaw(&mut self, before: &Catalog, after: &Catalog) -> Result<Option<String>> {
        let usable = self.page(0)?.as_deref().and_then(header::usable_bytes).unwrap_or_default();
        records::flaw(before, after, |page| {
            Ok(self.page(page)?.and_then(|data| Outline::of(page, data, usable)))
        })
    }

    fn first_stray(&mut self, catalog: &Catalog) -> Result<Option<String>> {
        strays::in_draft(catalog, &Vec::from_iter(self.draft.pages()), |side, page| match side {
            Side::Old => self.stored_page(page),
            Side::New => self.page(page),
        })
    }

    /// That draft is saved.
    pub(super) fn accept_catalog(&mut self, next: Option<Catalog>) {
        // VACUUM has moved the pages.
        if self.connection.is_running(Kind::Vacuum) {
            self.indexes.pages.clear();
        }
        let catalog = next.unwrap_or_else(|| std::mem::take(&mut self.indexes.catalog));
        self.indexes.accept(catalog);
        self.indexes.fed.clear();
    }
}

fn catalog_of(schema: &Schema) -> Catalog {
    Catalog::for_sqlite(schema, decimals())
}

/// A backup runs no statement.
fn is_copying(database: &Database) -> bool {
    let connection = &database.connection;
    connection.is_idle()
        || [Kind::Vacuum, Kind::Serialize].map(|it| connection.is_running(it)) != [false; 2]
}

/// Also the query with which FTS5, or FTS3 and FTS4, read all content again.
fn reindexes(sql: &str) -> bool {
    starts_with(sql, &["REINDEX"])
        || (["' AS T", "' AS x"].iter().any(|end| sql.ends_with(end)) && sql.contains(" FROM '"))
}

/// Whether the statement reads indexes without working out any entry.
fn only_walks(sql: &str) -> bool {
    let is_quick = || tokens(sql).any(|word| word.eq_ignore_ascii_case("quick_check"));
    starts_with_any(sql, &["ALTER", "ANALYZE", "DROP"])
        || (starts_with(sql, &["PRAGMA"]) && is_quick())
}

/// SQLite rolls the whole transaction back after this code. After a plain error it would keep the
/// entries that the statement has already put into other indexes.
fn refusal(index: &Index, what: &str) -> Fault {
    Fault::new(sys::SQLITE_IOERR_AUTH, format!("{index}, so {what}; {REMEDY}"))
}
