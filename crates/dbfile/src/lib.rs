//! A volume as an SQLite database file: what the extension and the node's own SQL have in common.
//!
//! Nothing here does I/O or calls SQLite.

pub mod btree;
pub mod catalog;
pub mod changed;
mod column;
pub mod conversion;
mod doubts;
mod draft;
mod expression;
#[allow(unsafe_code, reason = "SQLite's interface is C")]
pub mod file;
mod fulltext;
pub mod functions;
pub mod header;
pub mod index;
mod json;
mod lineage;
mod literal;
pub mod rare;
pub mod records;
pub mod refill;
mod results;
pub mod rtree;
pub mod samples;
mod schema;
pub mod sketch;
mod stamps;
mod stored;
pub mod strays;
mod table;
pub mod traces;
mod uses;
pub mod words;

pub use catalog::{Catalog, Decimals};
pub use draft::Draft;
pub use fulltext::{for_merging, inserts_into, is_full_text};
pub use schema::{Schema, is_other_dialect, root_page};
pub use stored::Rewrite;
pub use table::Owner;

/// The nodes' SQLite, as `sqlite3_libversion_number` gives it. A release that changes it must have
/// [their indexes](catalog) rebuilt.
pub const SQLITE_VERSION: u32 = libsqlite3_sys::SQLITE_VERSION_NUMBER as u32;
