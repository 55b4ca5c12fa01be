//! Lets a transaction choose the values that SQLite would make up, and hear what it reads and writes.
//!
//! A *tree* is a table or an index, by the number of its root page. The schema, `sqlite_sequence` and
//! a statement's temporary trees are not observed. A virtual table shows as its own tables.
//!
//! The accesses tell transactions when to wait for each other, and no answer's correctness may rest on
//! them. `sqlite-build/c/observer.c` makes the calls.

use std::ffi::c_int;
use std::ptr::null;
use std::slice;
use std::sync::Arc;

use fencepost_dbfile::changed::differing_fields;
use libsqlite3_sys as sys;

/// Columns from this one on share its bit.
const LAST_COLUMN: u32 = 62;

/// It is called on the thread that steps a statement, and must not use the connection.
pub trait Observer: Send + Sync {
    /// The time of a statement that asks for it. `clock` is the present, in Julian milliseconds.
    fn now(&self, clock: i64) -> i64;

    /// May overwrite the bytes that `random()`, `randomblob()` or `fencepost_new_id()` has drawn.
    fn random(&self, bytes: &mut [u8]);

    /// The rowid of a new row. SQLite would take `least`, and still does if this gives less.
    /// With `AUTOINCREMENT` it is used up even if no row gets it.
    fn new_rowid(&self, table: u32, least: i64, is_autoincrement: bool) -> i64;

    /// Notes one read or write, also of a statement that then fails.
    fn access(&self, access: Access);
}

/// One read or write in a tree.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Access {
    pub tree: u32,
    pub via: Via,
    pub what: What,
}

/// How a statement reaches a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
#[expect(dead_code, reason = "C makes them")]
pub enum Via {
    Itself,
    /// Or the action of a foreign key.
    Trigger,
    /// A virtual table uses its own tables while it is written.
    Module,
}

/// C's `struct Site`.
#[repr(C)]
struct Site {
    tree: u32,
    via: Via,
}

/// A `row` or a `key` is a rowid, or else the hash of an index's fields. Equal keys have the same hash.
/// Columns count in the order in which they are stored, so a primary key without a rowid comes first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum What {
    /// A column of a table's row. It `steers` if it is read for a `WHERE` or an `ON`.
    /// A value that an index supplies shows only as the search of that index, and as a visit.
    Read { row: u64, column: u32, steers: bool },
    /// A search for a rowid, a whole unique key or an index's first fields, by a query or by a constraint.
    /// One for a range within such fields counts as not `found`.
    Probed { key: u64, found: bool },
    /// A table's row that a query has come to, by its rowid or through an index. A constraint's search is none.
    /// It `is_by_key` if the search gave a whole unique key, of which no part is unique, in an index with no `WHERE`.
    /// Any other has tested more than who the row is.
    Visited { row: u64, is_by_key: bool },
    /// Any other search, or a pass over the tree.
    Scanned,
    /// An update of a row, with a bit for each column whose value it changed.
    Changed { row: u64, columns: u64 },
    /// A term of a `CHECK` that such an update has passed, with the columns that it names. If it compares
    /// sums, `left` has how far it was from failing, before and after. Otherwise those are NaN.
    Checked { row: u64, columns: u64, left: [f64; 2] },
    /// An insertion in a table with rowids. It also comes as the next.
    NewRow { rowid: i64 },
    /// An insertion or a deletion, once for each key by which a search could find it. With NULLs it may have none.
    AddedOrRemoved { key: Option<u64> },
    /// The deletion of all entries at once.
    Cleared,
}

unsafe extern "C" {
    /// `sqlite-build` adds this to SQLite.
    #[allow(improper_ctypes, reason = "C reads only the functions at its start")]
    fn fencepost_observe(db: *mut sys::sqlite3, hooks: *const Hooks);
}

/// It starts as C's `struct Observer`.
#[repr(C)]
pub(super) struct Hooks {
    now: extern "C" fn(&Self, i64) -> i64,
    random: unsafe extern "C" fn(&Self, *mut u8, i64),
    new_rowid: extern "C" fn(&Self, u32, i64, c_int) -> i64,
    read: extern "C" fn(&Self, Site, u64, u32, c_int),
    probe: extern "C" fn(&Self, Site, u64, c_int),
    visit: extern "C" fn(&Self, Site, u64, c_int),
    scan: extern "C" fn(&Self, Site),
    update: unsafe extern "C" fn(&Self, Site, u64, *const u8, c_int, *const u8, c_int),
    check: extern "C" fn(&Self, Site, u64, u64, f64, f64),
    new_row: extern "C" fn(&Self, Site, i64),
    add_or_remove: extern "C" fn(&Self, Site, Option<&u64>),
    clear: extern "C" fn(&Self, Site),
    pub observer: Arc<dyn Observer>,
}

impl Hooks {
    fn tell(&self, Site { tree, via }: Site, what: What) {
        self.observer.access(Access { tree, via, what });
    }
}

/// The result must live until the connection is closed, or this is called again.
pub(super) unsafe fn install(
    db: *mut sys::sqlite3,
    observer: Option<Arc<dyn Observer>>,
) -> Option<Arc<Hooks>> {
    let hooks = observer.map(|observer| {
        Arc::new(Hooks {
            now,
            random,
            new_rowid,
            read,
            probe,
            visit,
            scan,
            update,
            check,
            new_row,
            add_or_remove,
            clear,
            observer,
        })
    });
    unsafe { fencepost_observe(db, hooks.as_ref().map_or(null(), Arc::as_ptr)) };
    hooks
}

extern "C" fn now(hooks: &Hooks, clock: i64) -> i64 {
    hooks.observer.now(clock)
}

unsafe extern "C" fn random(hooks: &Hooks, bytes: *mut u8, count: i64) {
    hooks.observer.random(unsafe { slice::from_raw_parts_mut(bytes, count as usize) });
}

extern "C" fn new_rowid(hooks: &Hooks, table: u32, least: i64, is_autoincrement: c_int) -> i64 {
    hooks.observer.new_rowid(table, least, is_autoincrement != 0)
}

extern "C" fn read(hooks: &Hooks, site: Site, row: u64, column: u32, steers: c_int) {
    let what = What::Read { row, column: column.min(LAST_COLUMN), steers: steers != 0 };
    hooks.tell(site, what);
}

extern "C" fn probe(hooks: &Hooks, site: Site, key: u64, found: c_int) {
    hooks.tell(site, What::Probed { key, found: found != 0 });
}

extern "C" fn visit(hooks: &Hooks, site: Site, row: u64, is_by_key: c_int) {
    hooks.tell(site, What::Visited { row, is_by_key: is_by_key != 0 });
}

extern "C" fn scan(hooks: &Hooks, site: Site) {
    hooks.tell(site, What::Scanned);
}

unsafe extern "C" fn update(
    hooks: &Hooks,
    site: Site,
    row: u64,
    old: *const u8,
    old_bytes: c_int,
    new: *const u8,
    new_bytes: c_int,
) {
    let record = |bytes, count| unsafe { slice::from_raw_parts(bytes, count as usize) };
    let changed = differing_fields(record(old, old_bytes), record(new, new_bytes));
    let columns = changed.fold(0, |columns, column| columns | 1 << column.min(LAST_COLUMN));
    hooks.tell(site, What::Changed { row, columns });
}

extern "C" fn check(hooks: &Hooks, site: Site, row: u64, columns: u64, before: f64, after: f64) {
    hooks.tell(site, What::Checked { row, columns, left: [before, after] });
}

extern "C" fn new_row(hooks: &Hooks, site: Site, rowid: i64) {
    hooks.tell(site, What::NewRow { rowid });
}

extern "C" fn add_or_remove(hooks: &Hooks, site: Site, key: Option<&u64>) {
    hooks.tell(site, What::AddedOrRemoved { key: key.copied() });
}

extern "C" fn clear(hooks: &Hooks, site: Site) {
    hooks.tell(site, What::Cleared);
}

#[cfg(test)]
mod tests;
