//! Builds an SQLite index on a volume while others write to it.
//!
//! SQLite builds the index on a local copy of a snapshot, and keeps it current there as the table's
//! changed rows are applied. Its pages go into the volume in slices, each in a short turn. They go
//! into *free* pages, whose content SQLite ignores, so every state on the way is a sound database
//! with the same rows, and a build that dies leaves nothing to clean up. One last commit writes
//! what has changed since, takes the pages off the free list, and adds the index to the schema.
//!
//! Nothing is reserved. A writer may allocate a page that holds a piece of the index, and that piece
//! then goes elsewhere. Safety rests on two checks, both on the very state that a commit builds on:
//! a slice writes only pages that are free there, and the last commit has seen every commit before it.
//!
//! | module | job |
//! |---|---|
//! | `build` | The order of the steps, the turns and the commits. |
//! | `mirror`, `table` | The volume as its feed tells it, and the table's rows that have changed. |
//! | `model`, `plain` | The copy on which SQLite keeps the index, and its table. |
//! | `rivals` | Which of several builds on one volume goes first. |
//! | `staging`, `free` | Which page of the volume holds which of the index, and the free list. |
//! | `layer`, `vfs` | Local pages, and SQLite on them. |

mod build;
mod free;
mod layer;
mod mirror;
mod model;
mod plain;
mod rivals;
mod staging;
mod table;
#[allow(unsafe_code, reason = "SQLite's interface is C")]
mod vfs;

use std::time::Duration;

use fencepost_client::{Client, Lsn};
pub use vfs::{Pages, open_pages};

/// An index to build.
pub struct Job {
    /// The database.
    pub volume: String,
    /// One `CREATE INDEX` statement.
    pub sql: String,
    /// Short statements that become part of the commit that adds the index.
    pub also: Vec<String>,
    /// Told of each commit that was sent: how long it took, and its LSN unless that is unknown.
    pub on_commit: Box<dyn FnMut(Duration, Option<Lsn>) + Send>,
}

/// The errors of a build that its caller can do something about. The index was not added.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    /// Only an ordinary transaction can build this index.
    #[error("the index cannot be built aside, as {0}")]
    Unfit(&'static str),
    /// A new build may succeed.
    #[error("{0} while the index was built")]
    Overtaken(&'static str),
}

/// Builds the index on a thread of its own, and returns the LSN at which it appears.
///
/// The temporary folder needs room for the database and for three times the index.
pub async fn build_index(client: &Client, job: Job) -> anyhow::Result<Lsn> {
    let (client, runtime) = (client.clone(), tokio::runtime::Handle::current());
    tokio::task::spawn_blocking(move || runtime.block_on(build::run(client, job))).await?
}
