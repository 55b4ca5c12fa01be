//! Undoes the commits that have a note, and keeps all that came later.
//!
//! Each commit is undone by one transaction, the newest first. That transaction's id is made from
//! the commit, so the nodes save it once at most, whoever sends it and however often.
//!
//! | module | job |
//! |---|---|
//! | `search` | Finds the commits in a volume's log, and reads their rows. |
//! | `later` | What later commits have done to those rows. |
//! | `schema` | What the volume's triggers, keys and columns mean for an undo. |
//! | `change` | Groups the rows, and writes the SQL that compares them and changes them back. |
//! | `undo` | One commit's transaction. |

mod change;
mod later;
mod schema;
mod search;
mod undo;

use std::{cell::RefCell, num::NonZeroUsize, sync::Arc};

use anyhow::{Context, Result, ensure};
use fencepost_client::{Client, Lsn, Record, Timestamp, VolumeName};
use fencepost_sql_client::{Nodes, Stream, check_token};
use futures::{FutureExt, StreamExt, stream};

use self::{later::Later, search::Found};
use crate::{Counts, Listing, Volumes, rehearsal};

/// Which commits to undo, and where.
pub struct RevertSettings {
    /// The commits have exactly this note.
    pub note: String,
    /// If given, only commits after this time count.
    pub since: Option<Timestamp>,
    /// If there are any, only these tables' rows are changed back.
    pub tables: Vec<String>,
    /// The volumes to search.
    pub volumes: Volumes,
    /// How many volumes to work on at once.
    pub at_once: NonZeroUsize,
    /// Undoes the commits on a fork of each volume, and deletes that.
    pub dry_run: bool,
}

/// What became of one volume.
#[derive(Debug, Default)]
pub struct Reverted {
    /// The commits that this run has undone, the newest first.
    pub commits: Vec<Lsn>,
    /// How many more had been undone before.
    pub earlier: usize,
    /// What this run has changed.
    pub counts: Counts,
    /// What is not as it was before those commits.
    pub left: Vec<Left>,
}

/// A row, or some of its columns, that an undo has not put back.
#[derive(Debug)]
pub struct Left {
    /// The row's table.
    pub table: Arc<str>,
    /// The row's key.
    pub key: Record,
    /// None if it is about the whole row.
    pub columns: Vec<String>,
    /// Why.
    pub cause: Cause,
}

/// Why something is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// A later commit has changed it.
    Changed,
    /// A later commit has deleted the row.
    Deleted,
    /// Another row's foreign key now refers to it.
    Referred,
    /// A trigger has ignored its change, or it is in a full-text table and none has put it back.
    Trigger,
}

/// The volumes in which commits are to be undone.
pub struct Revert<'a> {
    client: &'a Client,
    nodes: Arc<Nodes>,
    settings: RevertSettings,
    listing: Listing,
    /// A note that was seen, and differs from the wanted one only in form.
    similar: RefCell<Option<String>>,
}

impl<'a> Revert<'a> {
    /// Lists the volumes, and changes none.
    pub async fn plan(
        client: &'a Client,
        nodes: Arc<Nodes>,
        settings: RevertSettings,
    ) -> Result<Self> {
        ensure!(!settings.note.is_empty(), "the note is empty, as that of every ordinary sale is");
        let listing = settings.volumes.list(client).await?;
        if let Some(prefix) = settings.volumes.prefix() {
            check_token(client, prefix).await?;
        }
        Ok(Self { client, nodes, settings, listing, similar: RefCell::default() })
    }

    /// The volumes that it works on.
    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// A note that the run has seen, and that the user may have meant.
    pub fn similar_note(&self) -> Option<String> {
        self.similar.borrow().clone()
    }

    /// Tells `on_end` what was done in each volume, and whether that is all. One that fails does not
    /// stop the others.
    ///
    /// After `stop` it starts no more volumes, deletes a dry run's forks, and fails.
    pub async fn run(
        &self,
        stop: impl Future<Output = ()>,
        mut on_end: impl FnMut(&VolumeName, Reverted, Result<()>),
    ) -> Result<()> {
        let stop = stop.shared();
        let revert = async |volume: VolumeName| {
            let done = RefCell::default();
            let outcome = self.revert(&volume, stop.clone(), &done).await;
            (volume, done.into_inner(), outcome)
        };
        let volumes = stream::iter(self.listing.volumes.iter().cloned()).take_until(stop.clone());
        let mut outcomes = volumes.map(revert).buffer_unordered(self.settings.at_once.get());
        while let Some((volume, done, outcome)) = outcomes.next().await {
            on_end(&volume, done, outcome);
        }
        ensure!(stop.peek().is_none(), "it was interrupted");
        Ok(())
    }

    async fn revert(
        &self,
        volume: &VolumeName,
        stop: impl Future<Output = ()>,
        done: &RefCell<Reverted>,
    ) -> Result<()> {
        let Found { due, earlier } = self.search(volume).await?;
        done.borrow_mut().earlier = earlier;
        // A commit that cannot be undone is refused before any other is.
        let mut commits = Vec::new();
        for head in due.into_iter().rev() {
            let commit = self.read(volume, head).await;
            commits.push(commit.with_context(|| format!("LSN {}", head.lsn))?);
        }
        // An empty undo would use the commit up.
        if !self.settings.tables.is_empty() && !commits.is_empty() {
            commits.retain(|commit| !commit.rows.is_empty());
            ensure!(commits.len() + earlier > 0, "it changed no row of the tables of --table");
        }
        let undo_all = async |target: VolumeName, fork_lsn: Option<Lsn>| {
            done.replace(Reverted { earlier, ..Reverted::default() });
            let mut stream = Stream::new(self.nodes.clone(), target.clone());
            for commit in &commits {
                // Every dry run uses the same name for its fork, and so needs ids of its own.
                let id = search::id_of_undo(fork_lsn.unwrap_or(commit.head.lsn), &commit.head);
                let note = search::note_of_undo(commit.head.lsn, &self.settings.note);
                let undone = async {
                    let mut later = Later::new(self.client, volume, commit);
                    later.catch_up().await?;
                    fork_lsn.inspect(|start| later.move_to(&target, *start));
                    undo::run(&mut stream, (commit, &mut later), (&id, &note)).await
                };
                let undone = undone.await;
                let undone = undone.with_context(|| format!("LSN {}", commit.head.lsn))?;
                let mut done = done.borrow_mut();
                match undone {
                    Some((counts, left)) => {
                        done.commits.push(commit.head.lsn);
                        done.counts += counts;
                        done.left.extend(left);
                    }
                    None => done.earlier += 1,
                }
            }
            stream.note_done();
            Ok(())
        };
        if self.settings.dry_run && !commits.is_empty() {
            let on_fork = async |fork, lsn| undo_all(fork, Some(lsn)).await;
            return rehearsal::on_fork(self.client, volume, stop, on_fork).await;
        }
        undo_all(volume.clone(), None).await
    }
}
