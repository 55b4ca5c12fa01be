//! A volume as an SQLite database file: what the extension and the node's own SQL have in common.
//!
//! Nothing here does I/O or calls SQLite.

pub mod btree;
pub mod catalog;
mod draft;
mod expression;
#[allow(unsafe_code, reason = "SQLite's interface is C")]
pub mod file;
pub mod functions;
pub mod header;
pub mod index;
mod literal;
pub mod records;
mod schema;
mod table;
pub mod words;

pub use catalog::Catalog;
pub use draft::Draft;
pub use schema::{Schema, is_other_dialect, root_page};
pub use table::Owner;
