//! A volume as an SQLite database file: what the extension and the node's own SQL have in common.
//!
//! Nothing here does I/O or calls SQLite.

pub mod btree;
pub mod catalog;
pub mod changed;
mod draft;
mod expression;
#[allow(unsafe_code, reason = "SQLite's interface is C")]
pub mod file;
pub mod functions;
pub mod header;
pub mod index;
mod literal;
pub mod rare;
pub mod records;
mod schema;
pub mod sketch;
mod stored;
mod table;
pub mod words;

pub use catalog::Catalog;
pub use draft::Draft;
pub use schema::{Schema, is_other_dialect, root_page};
pub use stored::Rewrite;
pub use table::{Decimals, Owner};

/// The nodes' SQLite, as `sqlite3_libversion_number` gives it. A release that changes it must have
/// [their indexes](catalog) rebuilt.
pub const SQLITE_VERSION: u32 = libsqlite3_sys::SQLITE_VERSION_NUMBER as u32;
