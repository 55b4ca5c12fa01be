//! A loadable SQLite extension that keeps a database on a Fencepost volume.
//!
//! SQLite runs in rollback-journal mode, and its locks become Fencepost's steps: a reader's lock
//! fixes a fresh head, a writer's lock is a turn on the whole volume, and the sync that ends a
//! transaction is one commit. [`database`] decides all of that; [`ffi`] only translates.

mod database;
mod descents;
mod driver;
mod fault;
#[allow(unsafe_code, reason = "SQLite's interface is C")]
mod ffi;
mod journal;
mod lens;
mod note;
mod options;
mod patience;
mod pragma;
mod process;
mod read_ahead;
mod remote;
mod sharing;
mod state;
mod statement;
mod tops;
mod turn;
