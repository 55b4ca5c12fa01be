//! Undoes the commits that have a note, and keeps all that came later.
//!
//! Each commit is undone by one commit, the newest first. SQLite makes that in this process, on the
//! volume's pages and with the schema's triggers and foreign keys off. Before it is saved, the rows
//! that it has changed are read from those pages and compared with the plan. It is saved only if
//! nothing else has been committed since that state.
//!
//! An undo's note names the commit. So a later run finds it, reads what it has put back, and works
//! out again what is left.
//!
//! | module | job |
//! |---|---|
//! | `history` | Finds the commits, through restores and forks. |
//! | `state`, `schema`, `table` | SQLite on one state of a volume, and what is defined there. |
//! | `change`, `ties`, `numbers` | What one commit did, and which of its rows belong together. |
//! | `later`, `redefinition` | What later commits have done to those rows, and to their tables. |
//! | `plan`, `references`, `children` | Which changes go back, and which are left. |
//! | `apply` | The statements. |
//! | `proof`, `entries` | The checks of what they did, in ordinary and in virtual tables. |
//! | `undo` | The order of those steps, and the commit. |

mod apply;
mod change;
mod children;
mod entries;
mod history;
mod later;
mod numbers;
mod plan;
mod proof;
mod redefinition;
mod references;
mod scaling;
mod schema;
mod state;
mod table;
mod ties;
mod undo;

use std::{cell::RefCell, num::NonZeroUsize, sync::Arc};

use anyhow::{Context, Result, ensure};
use fencepost_client::{Client, Record, Timestamp, VolumeName};
use fencepost_sql_client::{Nodes, Stream};
use futures::{FutureExt, StreamExt, stream};

use self::change::{Commit, Past};
use self::history::{History, Place, Search};
use self::{state::Link, undo::Undo};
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
    /// How many commits this run has undone, as far as they can be.
    pub commits: usize,
    /// How many more had been undone before.
    pub earlier: usize,
    /// What this run has changed.
    pub counts: Counts,
    /// What is not as it was before those commits.
    pub left: Vec<Left>,
}

/// Something that an undo has not put back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Left {
    /// A table's name, or `PRAGMA` and that of a number in the database's header.
    pub table: Arc<str>,
    /// The row's key, if it is about one row.
    pub key: Option<Record>,
    /// None if it is about the whole row.
    pub columns: Vec<String>,
    /// Why.
    pub cause: Cause,
}

impl Left {
    fn all_of(table: &str, cause: Cause) -> Self {
        Self { table: table.into(), key: None, columns: Vec::new(), cause }
    }
}

/// Why something is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// A later commit has changed it.
    Changed,
    /// A later commit has deleted the row, or changed its key.
    Deleted,
    /// A later commit may have deleted the row, and given its id to a new one.
    Replaced,
    /// Another row's foreign key now refers to it.
    Referred,
    /// The row to which it referred is gone, or may be another by now.
    Parent,
    /// The commit may have changed its key, and it is left under the other key.
    Rekeyed,
    /// A trigger has ignored its change.
    Trigger,
    /// A trigger that is younger than the commit writes this table, and has not run for the undo.
    NewTrigger,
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
        let history = self.search(volume).await?;
        if self.settings.dry_run && !history.noted.is_empty() {
            // A fork's history includes its parent's.
            let on_fork = async |fork, start| {
                let history = self.search(&fork).await?;
                let note = |place: &Place| place.note_of_undo(&fork, &self.settings.note);
                let notes = Vec::from_iter(history.noted.iter().map(note));
                let outcome = self.undo_all([volume, &fork], history, done).await;
                let is_own = |note: &str| notes.iter().any(|own| own == note);
                rehearsal::refuse_rivals(self.client, &fork, start, is_own).await.and(outcome)
            };
            return rehearsal::on_fork(self.client, volume, stop, on_fork).await;
        }
        self.undo_all([volume, volume], history, done).await
    }

    async fn search(&self, volume: &VolumeName) -> Result<History> {
        let RevertSettings { note, since, .. } = &self.settings;
        let history = Search { client: self.client, note, since: *since }.run(volume).await?;
        if history.similar.is_some() {
            self.similar.replace(history.similar.clone());
        }
        Ok(history)
    }

    async fn undo_all(
        &self,
        [volume, target]: [&VolumeName; 2],
        history: History,
        done: &RefCell<Reverted>,
    ) -> Result<()> {
        let mut job = Job {
            volume: volume.clone(),
            target: target.clone(),
            stream: Stream::new(self.nodes.clone(), target.clone()),
            note: self.settings.note.clone(),
            tables: self.settings.tables.clone(),
            history,
        };
        let reverted = Arc::<parking_lot::Mutex<Reverted>>::default();
        let theirs = reverted.clone();
        let outcome = Link::run(self.client, move |link| job.run(link, &mut theirs.lock())).await;
        done.replace(std::mem::take(&mut reverted.lock()));
        outcome
    }
}

/// The work on one volume, which has a thread of its own.
struct Job {
    volume: VolumeName,
    /// The volume, or its fork in a dry run.
    target: VolumeName,
    stream: Stream,
    note: String,
    tables: Vec<String>,
    history: History,
}

impl Job {
    fn run(&mut self, link: &Link, done: &mut Reverted) -> Result<()> {
        let Self { volume, target, stream, note, tables, history } = self;
        // A commit that cannot be undone is refused before any other is.
        let (mut commits, mut newest) = (Vec::new(), None);
        for place in &history.noted {
            let read = Past::open(link, place)
                .and_then(|past| Ok((Commit::read(link, &past, (note, tables))?, past)));
            let (commit, past) = read.with_context(|| format!("LSN {}", place.name_in(volume)))?;
            commits.push(commit);
            newest.get_or_insert(past);
        }
        if let Some((time, why)) = &history.unsearched {
            ensure!(
                commits.iter().any(|it| it.is_migration),
                "the commits up to {time} {why}, and some may have had that note; to undo only later \
                 ones, give --since {time}"
            );
        }
        if !tables.is_empty() && !commits.is_empty() {
            commits.retain(|it| !it.changes.all.is_empty() || it.virtual_tables().next().is_some());
            ensure!(!commits.is_empty(), "it changed no row of the tables of --table");
        }
        for commit @ Commit { place, .. } in &commits {
            let past = newest.take().filter(|past| past.after.place == *place);
            let undone = past
                .map_or_else(|| Past::open(link, place), Ok)
                .and_then(|past| Undo::new(link, commit, past, history))
                .and_then(|undo| undo.run(target, stream, &place.note_of_undo(target, note)));
            let undone = undone.with_context(|| format!("LSN {}", place.name_in(volume)))?;
            done.counts += undone.counts.unwrap_or_default();
            *if undone.counts.is_some() { &mut done.commits } else { &mut done.earlier } += 1;
            done.left.extend(undone.left);
        }
        stream.note_done();
        Ok(())
    }
}
