//! What a client's SQL may do, and for how long.
//!
//! Clients take turns on one connection, so besides files this also refuses whatever would outlast
//! a request there: temporary tables, and nearly all settings.

use std::cell::{Cell, RefCell};
use std::ffi::{c_char, c_int, c_void};

use libsqlite3_sys as sys;

use super::{drops::Drops, memory, naming::Naming, savepoints, text};
use crate::runner::cores;

/// Each takes one more reading of the clock.
const LOOKS_PER_LOOK_AT_CORES: u64 = 16;

/// Pragmas whose argument names what to look at, or a number that is kept in the database.
const HARMLESS: [&str; 14] = [
    "application_id",
    "foreign_key_check",
    "foreign_key_list",
    "incremental_vacuum",
    "index_info",
    "index_list",
    "index_xinfo",
    "integrity_check",
    "optimize",
    "quick_check",
    "table_info",
    "table_list",
    "table_xinfo",
    "user_version",
];
/// Settings that a stream keeps to itself. SQLite would change them when the pragma is only prepared.
const OF_A_STREAM: [&str; 2] = ["defer_foreign_keys", "foreign_keys"];
/// The integrity checks, as pragmas and as table functions.
const CHECKS: [&str; 4] =
    ["integrity_check", "quick_check", "pragma_integrity_check", "pragma_quick_check"];
/// Those that a program reads in order to see whether it must migrate, also after `pragma_`.
const OF_SCHEMA: [&str; 8] = [
    "application_id",
    "index_list",
    "sqlite_master",
    "sqlite_schema",
    "table_info",
    "table_list",
    "table_xinfo",
    "user_version",
];
/// Those that tell of the file's pages, also after `pragma_`.
const OF_PAGES: [&str; 3] = ["dbstat", "freelist_count", "page_count"];
/// Tuning that frameworks send to every database. The node does its own.
const IGNORED: [&str; 12] = [
    "analysis_limit",
    "automatic_index",
    "busy_timeout",
    "cache_size",
    "journal_mode",
    "journal_size_limit",
    "mmap_size",
    "page_size",
    "synchronous",
    "temp_store",
    "wal_autocheckpoint",
    "wal_checkpoint",
];

/// What the authorizer has learnt of the statement that is being prepared.
#[derive(Default)]
pub struct Traits {
    pub checks_integrity: bool,
    /// Whether it reads the schema or a number in the file's header, which no observer hears of.
    pub reads_schema: bool,
    /// Whether it reads or writes `sqlite_sequence`, which none hears of either.
    pub names_sequence: bool,
    /// Whether it looks at the file's pages, which any write may change.
    pub reads_pages: bool,
    /// Whether it calls `total_changes()`.
    pub counts_changes: bool,
    /// Whether it drops a table or an index.
    pub(super) drops: bool,
    /// The table on which it makes an index.
    pub(super) indexed: Option<String>,
    /// Whether it would change a setting of its stream. It was compiled to do nothing.
    pub(super) sets: bool,
    pub(super) savepoint: Option<savepoints::Change>,
}

/// Shared with SQLite's callbacks, which run on the thread that has the connection.
pub struct Guard {
    /// Set while the node runs SQL of its own.
    pub is_off: Cell<bool>,
    /// Set while a statement runs, as opposed to being prepared.
    pub is_stepping: Cell<bool>,
    /// A pragma does its work when it is prepared, so it must be prepared each time.
    pub saw_pragma: Cell<bool>,
    pub traits: RefCell<Traits>,
    pub refusal: Cell<Option<&'static str>>,
    /// How often SQLite has asked whether it is late.
    pub looks: Cell<u64>,
    pub drops: Drops,
    pub naming: Naming,
}

impl Guard {
    pub fn new() -> Self {
        let (is_off, is_stepping, saw_pragma, refusal, drops) = Default::default();
        Self {
            is_off,
            is_stepping,
            saw_pragma,
            traits: RefCell::default(),
            refusal,
            looks: Cell::new(0),
            drops,
            naming: Naming::default(),
        }
    }

    fn judge(&self, action: c_int, [first, second, database]: [Option<&str>; 3]) -> c_int {
        let is_among = |names: &[&str], name: Option<&str>| {
            name.is_some_and(|name| names.iter().any(|other| other.eq_ignore_ascii_case(name)))
        };
        self.drops.note(action, first);
        if matches!(action, sys::SQLITE_DROP_INDEX | sys::SQLITE_DROP_TABLE) {
            self.traits.borrow_mut().drops = true;
        }
        if action == sys::SQLITE_CREATE_INDEX {
            self.traits.borrow_mut().indexed = second.map(Into::into);
        }
        if matches!(action, sys::SQLITE_PRAGMA | sys::SQLITE_READ) {
            let traits = &mut *self.traits.borrow_mut();
            traits.checks_integrity |= is_among(&CHECKS, first);
            traits.reads_schema |=
                is_among(&OF_SCHEMA, first.map(|it| it.trim_start_matches("pragma_")));
            traits.reads_pages |=
                is_among(&OF_PAGES, first.map(|it| it.trim_start_matches("pragma_")));
        }
        if is_among(&["sqlite_sequence"], first) {
            self.traits.borrow_mut().names_sequence = true;
        }
        if action == sys::SQLITE_FUNCTION && is_among(&["total_changes"], second) {
            self.traits.borrow_mut().counts_changes = true;
        }
        let refusal = match action {
            // VACUUM attaches a nameless database in memory while it runs.
            sys::SQLITE_ATTACH if self.is_stepping.get() && first == Some("") => None,
            sys::SQLITE_ATTACH | sys::SQLITE_DETACH => {
                Some("SQL over HTTP reaches only its own volume, so no ATTACH or VACUUM INTO")
            }
            sys::SQLITE_CREATE_INDEX..=sys::SQLITE_CREATE_VIEW
            | sys::SQLITE_CREATE_VTABLE
            | sys::SQLITE_INSERT
            | sys::SQLITE_ANALYZE
                if database == Some("temp") =>
            {
                Some("SQL over HTTP has no temporary tables, views or triggers; use WITH")
            }
            sys::SQLITE_FUNCTION if is_among(&["load_extension", "fts3_tokenizer"], second) => {
                Some("SQL over HTTP cannot load extensions")
            }
            sys::SQLITE_PRAGMA => {
                self.saw_pragma.set(true);
                if second.is_some() && is_among(&IGNORED, first) {
                    return sys::SQLITE_IGNORE;
                }
                if second.is_some() && is_among(&OF_A_STREAM, first) {
                    self.traits.borrow_mut().sets = true;
                    return sys::SQLITE_IGNORE;
                }
                let stays = is_among(&["temp"], database)
                    && is_among(&["application_id", "user_version"], first);
                let is_allowed = second.is_none() || (is_among(&HARMLESS, first) && !stays);
                (!is_allowed).then_some("SQL over HTTP cannot change that setting")
            }
            sys::SQLITE_SAVEPOINT => {
                let [action, name] = [first, second].map(|word| word.unwrap_or_default().into());
                self.traits.borrow_mut().savepoint = Some(savepoints::Change { action, name });
                None
            }
            _ => None,
        };
        refusal
            .inspect(|why| self.refusal.set(Some(why)))
            .map_or(sys::SQLITE_OK, |_| sys::SQLITE_DENY)
    }
}

pub unsafe extern "C" fn authorize(
    guard: *mut c_void,
    action: c_int,
    first: *const c_char,
    second: *const c_char,
    database: *const c_char,
    _trigger: *const c_char,
) -> c_int {
    let guard = unsafe { &*guard.cast::<Guard>() };
    if guard.is_off.get() {
        return sys::SQLITE_OK;
    }
    let words = [first, second, database].map(|word| unsafe { text(word) });
    guard.judge(action, words.each_ref().map(Option::as_deref))
}

pub unsafe extern "C" fn is_late(guard: *mut c_void) -> c_int {
    let guard = unsafe { &*guard.cast::<Guard>() };
    guard.looks.set(guard.looks.get() + 1);
    if guard.looks.get().is_multiple_of(LOOKS_PER_LOOK_AT_CORES) {
        cores::look();
    }
    memory::is_late().into()
}
