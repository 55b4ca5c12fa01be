//! Derives the rows that a commit changed from the pages of an SQLite database.
//!
//! Nothing here does I/O: pages come from a [`Source`]. They may hold any bytes, and bad ones are an
//! error. A commit is read in three steps:
//!
//! 1. `schema` reads the tables before and after it, unless it left their pages alone, and
//!    `alteration` says how they were changed.
//! 2. `marks` finds where each written page was in those tables, and marks the way to it.
//! 3. `diff` walks each table's old and new tree side by side, in key order, and steps over every
//!    subtree that both have and that has no mark.
//!
//! So the work follows the size of the commit, not of the database. As rows are matched by key, one
//! that only moved to another page is no change.

mod alteration;
mod bitmap;
mod diff;
mod images;
mod layout;
mod marks;
mod overflow;
mod pages;
mod reader;
mod record;
mod schema;
mod spelling;
mod survey;
mod walk;

pub use pages::Source;
pub use reader::{Reader, Tables, into_parts, snapshot};
pub use schema::check_header;
