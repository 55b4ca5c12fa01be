//! Undoes one commit.
//!
//! The undo is made and checked on one state, and committed only on that very state. It is first made
//! without the volume's write lock, which fetches the pages that it needs. If anything has been
//! committed by the time that it has the lock, it reads that and makes the undo again.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use fencepost_client::{Attempt, VolumeName, Write};
use fencepost_dbfile::Owner;
use fencepost_sql::hrana::Stmt;
use fencepost_sql_client::{Stream, error_code};

use super::change::{Changes, Commit, Past};
use super::history::{History, Place};
use super::schema::Schema;
use super::state::{Link, Sketch, State};
use super::{Cause, Left, apply::apply, entries, later::Later, numbers::Numbers, plan::Plan};
use super::{children::Children, proof, ties::Ties};
use crate::{Counts, shop::integer, step::literal};

/// The longest that writers wait for an undo.
const TURN: Duration = Duration::from_secs(5);

/// What became of one commit.
#[derive(Default)]
pub struct Undone {
    /// What this run has changed, unless an earlier one had done all that can be done.
    pub counts: Option<Counts>,
    pub left: Vec<Left>,
}

/// An undo that has been checked, and is not saved yet.
struct Checked {
    writes: Vec<Write>,
    page_count: u32,
    counts: Counts,
    left: Vec<Left>,
}

pub struct Undo<'a> {
    link: &'a Link,
    commit: &'a Commit,
    past: Past,
    ties: Ties,
    numbers: Numbers,
    later: Later<'a>,
    children: Children,
    /// What earlier undos have left besides rows.
    left_earlier: Vec<Left>,
}

impl<'a> Undo<'a> {
    pub fn new(link: &'a Link, commit: &'a Commit, past: Past, history: &History) -> Result<Self> {
        let (ties, numbers) = (Ties::new(&commit.changes, &past)?, Numbers::new(commit, &past)?);
        let parents = ties.references.iter().map(|it| &it.parent);
        let rows = commit.changes.places.keys().chain(parents).cloned();
        let later = Later::new(link, &past.after, history.spans_after(&commit.place), rows)?;
        let (children, left_earlier) = Default::default();
        let mut this = Self { link, commit, past, ties, numbers, later, children, left_earlier };
        if let Some(undo) = history.last_undo_of(&commit.place) {
            this.reach(&undo)?;
        }
        Ok(this)
    }

    /// Its commit to the stream's volume gets the `note`.
    pub fn run(mut self, volume: &VolumeName, stream: &mut Stream, note: &str) -> Result<Undone> {
        if self.later.last_undo.is_some() && self.is_all_back() {
            return Ok(Undone { counts: None, left: self.left_earlier });
        }
        self.check_virtual_tables()?;
        let mut tries = stream.tries();
        loop {
            let error = match self.attempt(volume, stream, note) {
                Ok(undone) => return Ok(undone),
                Err(error) => error,
            };
            let code = error_code(&error);
            let saved_nothing = ["conflict", "unavailable", "overloaded"].contains(&code);
            if !(saved_nothing && self.link.wait(tries.pause(code))) {
                return Err(error);
            }
        }
    }

    fn attempt(&mut self, volume: &VolumeName, stream: &mut Stream, note: &str) -> Result<Undone> {
        let (link, name) = (self.link, volume.as_str());
        let latest = || {
            anyhow::Ok(Place {
                volume: volume.clone(),
                lsn: link.wait(link.client.head(name))?.lsn,
            })
        };
        let place = latest()?;
        self.reach(&place)?;
        let mut head = State::open(link, &place)?;
        self.check_sqlite(&head.schema, stream)?;
        self.children.reach(link, &head)?;
        let mut checked = self.make(&head)?;
        if !checked.writes.is_empty() {
            // Few commits should remain to be read while writers wait.
            let made_on = *head.head();
            self.move_on(&mut head, &latest()?)?;
            let turn = link.wait(link.client.begin(name, &[], Some(TURN)))?;
            let began = Instant::now();
            if !turn.head().is_same(&made_on) {
                self.move_on(&mut head, &place.at(turn.head().lsn))?;
                ensure!(
                    turn.head().is_same(head.head()),
                    "the volume's history has been put back meanwhile"
                );
                checked = self.make(&head)?;
            }
            let is_late = began.elapsed() > TURN;
            self.save(turn, name, &checked, note).map_err(|error| match error_code(&error) {
                "conflict" if is_late => error.context(
                    "the undo takes longer than writers may wait; run the command nearer to the \
                     nodes, or while nobody writes",
                ),
                _ => error,
            })?;
        }
        let is_new = !checked.writes.is_empty() || self.later.last_undo.is_none();
        Ok(Undone { counts: is_new.then_some(checked.counts), left: checked.left })
    }

    fn move_on(&mut self, head: &mut State, place: &Place) -> Result<()> {
        if head.place != *place {
            self.reach(place)?;
            *head = head.move_to(place)?;
        }
        self.children.reach(self.link, head)
    }

    fn save(&self, turn: Attempt, volume: &str, checked: &Checked, note: &str) -> Result<()> {
        if checked.writes.is_empty() {
            return Ok(());
        }
        let commit = fencepost_client::Commit::new(volume, turn.head().lsn)?;
        let mut commit = commit.writes(checked.writes.iter().cloned()).note(note);
        if checked.page_count != turn.page_count() {
            commit = commit.page_count(checked.page_count);
        }
        Ok(self.link.wait(turn.commit(commit, None)).map(drop)?)
    }

    /// Reads the later commits up to `place`, which may include undos by other runs.
    fn reach(&mut self, place: &Place) -> Result<()> {
        let known = self.later.last_undo.clone();
        self.later.reach(place)?;
        if let Some(undo) = self.later.last_undo.as_ref().filter(|it| Some(*it) != known.as_ref()) {
            let undone = State::open(self.link, undo)?;
            self.numbers = Numbers::new(self.commit, &self.past)?;
            self.numbers.forget_those_in(&undone.db)?;
            let back = self
                .commit
                .changes
                .all
                .iter()
                .filter(|it| !self.later.of(&it.id).put_back.is_empty());
            self.left_earlier = self.unfired(&undone.schema, back.map(|it| &*it.table.name));
        }
        Ok(())
    }

    fn is_all_back(&self) -> bool {
        self.numbers.is_empty()
            && self.commit.changes.all.iter().all(|change| {
                change.changed().iter().all(|at| self.later.of(&change.id).put_back.contains(at))
            })
    }

    /// The other tables that triggers on these would have written, if those triggers are younger than
    /// the commit. The undo does not run them, and the commit has no rows of theirs.
    fn unfired<'b>(&self, now: &Schema, tables: impl Iterator<Item = &'b str>) -> Vec<Left> {
        let mut written = BTreeSet::new();
        for table in BTreeSet::from_iter(tables) {
            for trigger in now.triggers_on(table).filter(|it| !now.runs(it)) {
                if !self.past.after.schema.triggers_on(table).any(|old| old.is_like(trigger)) {
                    written.extend(trigger.writes.iter().cloned());
                }
            }
        }
        written.iter().map(|table| Left::all_of(table, Cause::NewTrigger)).collect()
    }

    fn make(&mut self, head: &State) -> Result<Checked> {
        let (commit, past, ties) = (self.commit, &self.past, &self.ties);
        entries::check_triggers(commit, &past.after.schema, &head.schema)?;
        let mut plan =
            Plan::new((&commit.changes, past, ties), (&self.later, &mut self.children), head)?;
        let (sketch, mut left) = loop {
            let sketch = head.sketch()?;
            sketch.db.execute_batch("BEGIN")?;
            let mut left = self.numbers.put_back(&sketch.db)?;
            let ignored = apply(&sketch.db, &head.schema, &plan, ties).context("the undo fails")?;
            if ignored.is_empty() {
                sketch.db.execute_batch("COMMIT")?;
                left.extend(plan.left());
                break (sketch, left);
            }
            ignored.into_iter().for_each(|at| plan.leave(at, Cause::Trigger));
        };
        let writes = sketch.writes()?;
        let done = changes_of(&sketch, &head.schema, &writes)?;
        let check = || {
            let counts = proof::check_rows(&plan, &done)?;
            proof::check_references((&commit.changes, &past.before, ties), (head, &sketch), &done)?;
            entries::check_only_takes_back((commit, past), head, &sketch.db, &done.touched)?;
            anyhow::Ok(counts)
        };
        let counts = check().context("the undo fails its check")?;
        left.extend(self.unfired(&head.schema, plan.due().map(|it| &*it.1.table.name)));
        left.extend(
            self.left_earlier.iter().filter(|it| !left.contains(it)).cloned().collect::<Vec<_>>(),
        );
        Ok(Checked { writes, page_count: sketch.page_count(), counts, left })
    }

    /// Tries the whole undo on the state that the commit made, if that changed a virtual table.
    fn check_virtual_tables(&self) -> Result<()> {
        let Self { commit, past, ties, .. } = self;
        if commit.virtual_tables().next().is_none() {
            return Ok(());
        }
        let (sketch, schema) = (past.after.sketch()?, &past.after.schema);
        sketch.db.execute_batch("BEGIN")?;
        apply(&sketch.db, schema, &Plan::whole(&commit.changes), ties).context("the undo fails")?;
        sketch.db.execute_batch("COMMIT")?;
        let done = changes_of(&sketch, schema, &sketch.writes()?)?;
        entries::check_is_back(commit, past, &sketch.db, &done.touched)
    }

    /// Fails if this program's SQLite might put other values into an index than its owner's does.
    fn check_sqlite(&self, schema: &Schema, stream: &mut Stream) -> Result<()> {
        let tables = self.commit.changes.tables();
        for (table, owner) in schema.owners.iter().filter(|it| tables.contains_key(&*it.0)) {
            let Owner::Nodes(_) = owner else {
                bail!("the table {table} has an index that only its own program can keep");
            };
            let same = format!("SELECT sqlite_version() = {}", literal(rusqlite::version()));
            ensure!(
                integer(self.link.wait(stream.query(&[Stmt::new(same, true)]))?.first()) == Some(1),
                "the table {table} has an index that only the nodes' SQLite may keep; use the \
                 command of their release"
            );
        }
        Ok(())
    }
}

fn changes_of(sketch: &Sketch, schema: &Schema, writes: &[Write]) -> Result<Changes> {
    let mut changes = Changes::default();
    if !writes.is_empty() {
        sketch.rows(writes)?.into_iter().try_for_each(|row| changes.add(schema, row))?;
    }
    changes.finish();
    Ok(changes)
}
