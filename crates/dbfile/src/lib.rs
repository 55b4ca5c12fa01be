//! A volume as an SQLite database file: what the extension and the node's own SQL have in common.
//!
//! Nothing here does I/O or calls SQLite.

pub mod btree;
mod draft;
#[allow(unsafe_code, reason = "SQLite's interface is C")]
pub mod file;
pub mod header;
pub mod index;
pub mod rounding;
mod schema;
pub mod words;

pub use draft::Draft;
pub use schema::{Schema, root_page};
