//! `checkpoint.json`: how far a target has come, who may write to it, and which files hold the rows
//! of its last step. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fencepost_client::{Cursor, Lsn, Timestamp, VolumeName};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use serde::{Deserialize, Serialize};

use super::audit::Audit;
use super::columns::{Columns, START_ANEW};
use super::selection::Selection;

pub const CHECKPOINT: &str = "checkpoint.json";
/// The folder in which files wait for their checkpoint.
pub const PENDING: &str = ".pending";
/// The folder of the skipped commits. No table's folder has a dot.
const GAPS: &str = "fencepost.gaps";
pub const TAKEN: &str =
    "another `fencepost sink` writes to it; to share a target, start each with --worker";
/// Starting over among old files would repeat their rows.
pub const NOT_EMPTY: &str = "it has other files, and no checkpoint.json; choose an empty folder";
/// What a table's name cannot bring into its folder's.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_').remove(b'-');
/// File systems take 255 bytes. A longer name is cut here, and ends in its hash.
const NAME_BYTES_MAX: usize = 200;
/// A worker that has written no checkpoint for this long is forgotten, so that the files which it
/// left can be deleted. If it lives, it joins again.
const SILENCE_MAX: Duration = Duration::from_secs(3600);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    /// As `LSN-CHECKSUM`. `None` until a sink has settled where it starts.
    cursors: Option<BTreeMap<VolumeName, String>>,
    /// Files are numbered from 1 across all tables, and this is the last.
    last_file: u64,
    /// The numbers of the files that it commits, with their tables' folders.
    files: BTreeMap<u64, String>,
    /// Where those files wait. Earlier releases derived that from the number.
    #[serde(default)]
    staged: BTreeMap<u64, String>,
    /// By the table's name.
    #[serde(default)]
    columns: BTreeMap<String, Columns>,
    /// False if an earlier release began it, until an audit. A volume's rows must stay in the folder
    /// that has its older ones, and `columns` may not know of that.
    #[serde(default)]
    joins_spellings: bool,
    /// The tables that its sinks take. Releases before 0.5 did not record that.
    #[serde(default)]
    tables: Option<Selection>,
    /// The volumes that lack a snapshot of some of those, each with the tables that it does have.
    #[serde(default)]
    incomplete: BTreeMap<VolumeName, Selection>,
    #[serde(default)]
    claim: Option<Claim>,
    /// The runs that may commit files, by epoch.
    #[serde(default)]
    runs: BTreeMap<u64, Run>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Claim {
    /// That of the run which joined last. It counts from 1.
    epoch: u64,
    /// No two checkpoints are alike, so equal bytes mean that nobody has written in between.
    nonce: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    role: Role,
    /// When it last wrote a checkpoint, in microseconds since 1970.
    seen: u64,
}

/// Whom a run shares the target with.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It replaces all other sinks.
    Alone,
    /// It replaces one that is alone.
    Worker,
    /// An operator's command, which replaces nobody.
    Guest,
}

/// The tables that a sink is started with.
pub struct TableOptions {
    pub tables: Selection,
    /// Whether one that the target lacks starts with its rows, and not from now.
    pub backfills: bool,
}

/// What one checkpoint adds.
pub struct Step {
    /// For each volume, where the step begins and ends.
    pub cursors: Vec<(VolumeName, Lsn, Cursor)>,
    pub files: Vec<Staged>,
    pub purpose: Purpose,
}

pub enum Purpose {
    /// It says where a new target starts, and counts only if no other step has come before it.
    Start,
    /// It has commits' rows. In these volumes it leaves out the tables that they lack.
    Commits {
        incomplete: BTreeSet<VolumeName>,
    },
    /// It has the snapshots of the tables that its volumes lack.
    Backfill,
    Skip,
}

/// A file that waits for its checkpoint.
pub struct Staged {
    pub path: String,
    /// `None` for a file of gaps.
    pub shape: Option<Shape>,
}

/// A table's columns as they were known before a file was made, and as the file has them.
pub struct Shape {
    pub table: String,
    pub before: Columns,
    pub after: Columns,
}

/// Two paths of a file, within the target.
pub struct Move {
    pub from: String,
    pub to: String,
}

impl Checkpoint {
    pub fn parse(json: &[u8]) -> Result<Self> {
        serde_json::from_slice(json).context("its checkpoint.json is damaged")
    }

    /// Bytes that no other checkpoint has.
    pub fn seal(&mut self, nonce: u64) -> Vec<u8> {
        self.claim.iter_mut().for_each(|claim| claim.nonce = nonce);
        serde_json::to_vec(self).expect("its keys are text or numbers")
    }

    pub fn is_new(&self) -> bool {
        self.cursors.is_none()
    }

    pub fn cursors(&self) -> Result<BTreeMap<VolumeName, Cursor>> {
        let texts = self.cursors.iter().flatten();
        texts.map(|(volume, text)| Ok((volume.clone(), text.parse()?))).collect()
    }

    pub fn cursor(&self, volume: &VolumeName) -> Result<Cursor> {
        let text = self.cursors.as_ref().and_then(|cursors| cursors.get(volume));
        Ok(text.map(|text| text.parse()).transpose()?.unwrap_or_default())
    }

    pub fn lsn(&self, volume: &VolumeName) -> Result<Lsn> {
        Ok(self.cursor(volume)?.lsn)
    }

    pub fn takes(&self, tables: &Selection) -> bool {
        self.tables.as_ref() == Some(tables)
    }

    pub fn incomplete(&self) -> &BTreeMap<VolumeName, Selection> {
        &self.incomplete
    }

    /// Records which tables are taken from now on, and which volumes then lack some.
    pub fn select(
        &mut self,
        TableOptions { tables, backfills }: &TableOptions,
        role: Role,
    ) -> Result<()> {
        let before = match self.tables.replace(tables.clone()) {
            Some(before) => before,
            // Of an earlier release, only the files show what it took, and only if all were seen.
            None if self.unaudited().is_none() => {
                let written = self.columns.keys().map(|name| name.to_ascii_lowercase());
                Selection::Only(written.collect()).shared_with(tables)
            }
            None => tables.clone(),
        };
        // Or one that a supervisor restarts with its old options would leave a gap in a table.
        ensure!(
            tables.covers(&before) || role != Role::Worker || self.is_new(),
            "it takes tables that this worker would leave out; to drop one, run a sink once without \
             --worker"
        );
        for table in self.columns.keys().filter(|table| tables.has(table)) {
            ensure!(
                before.has(table),
                "the table {table} has files, but was left out for a time, so they lack changes; \
                 leave it out of --table, or {START_ANEW}"
            );
        }
        if *backfills && !before.covers(tables) {
            for (volume, _) in self.cursors()?.into_iter().filter(|(_, at)| at.lsn > Lsn::EMPTY) {
                self.incomplete.entry(volume).or_insert_with(|| before.clone());
            }
        }
        self.incomplete.retain(|_, has| {
            *has = has.shared_with(tables);
            has != tables
        });
        Ok(())
    }

    pub fn columns(&self, table: &str) -> Columns {
        self.columns.get(table).cloned().unwrap_or_default()
    }

    /// The name under which it has this table. To SQLite, the case of letters makes no difference.
    pub fn spelling(&self, table: &str) -> Option<&str> {
        self.columns.keys().map(String::as_str).find(|name| name.eq_ignore_ascii_case(table))
    }

    /// Fails unless the rows of the table `name` may go to the folder of `table`.
    pub fn check_spelling(&self, name: &str, table: &str) -> Result<()> {
        ensure!(
            name == table || self.joins_spellings || self.is_new(),
            "{table} is also spelt {name}, to which an earlier release may have given its own \
             folder; put back the files that were moved away, so that the next start can read \
             them, or {START_ANEW}"
        );
        Ok(())
    }

    /// Fails if a table has two folders, as a query over either would leave volumes out.
    pub fn check_spellings(&self) -> Result<()> {
        self.split_table().map_or(Ok(()), |[one, other]| self.check_spelling(&one, &other))
    }

    /// Two spellings of one table, to each of which an earlier release gave a folder.
    fn split_table(&self) -> Option<[String; 2]> {
        let mut seen = BTreeMap::new();
        self.columns.keys().find_map(|name| {
            Some([seen.insert(name.to_ascii_lowercase(), name)?.clone(), name.clone()])
        })
    }

    /// Leaves each table the one spelling whose folder has its files.
    fn join_spellings(&mut self, audit: &Audit) -> Result<()> {
        while let Some([one, other]) = self.split_table() {
            let has_files = |table| audit.folders().contains(&*folder_name(table));
            let (kept, emptied) =
                if has_files(&one) && !has_files(&other) { (&one, &other) } else { (&other, &one) };
            // First, so that nobody is told to move files that cannot be joined.
            let columns = self.columns.remove(emptied).unwrap_or_default();
            self.columns.entry(kept.clone()).or_default().absorb(columns)?;
            ensure!(
                !has_files(emptied),
                "an earlier release gave one table two folders, so a query over either leaves \
                 volumes out; move the files of {} to {}, and start the sink again",
                folder_name(emptied),
                folder_name(kept)
            );
        }
        self.joins_spellings = true;
        Ok(())
    }

    /// The number of its last file, if an earlier release wrote some that have had no audit.
    pub fn unaudited(&self) -> Option<u64> {
        let mut columns = self.columns.values().flat_map(|it| it.key.iter().chain(&it.row));
        let is_audited = self.joins_spellings && columns.all(|column| column.has_all_numbers);
        (!is_audited && !self.is_new()).then_some(self.last_file)
    }

    /// The same if release 0.4 has passed its files, which did not compare their columns' spellings.
    pub fn audited_in_part(&self) -> Option<u64> {
        (self.tables.is_none() && self.unaudited().is_none()).then_some(self.last_file)
    }

    /// Takes in an audit of all its files, unless some of them were in the wrong folder.
    pub fn clear(&mut self, audit: &Audit) -> Result<bool> {
        if audit.has_strays(&self.columns.keys().map(|table| folder_name(table)).collect()) {
            return Ok(false);
        }
        for folder in audit.folders() {
            let table = percent_decode_str(folder).decode_utf8_lossy();
            if folder_name(&table) == folder {
                self.columns.entry(table.into()).or_default();
            }
        }
        self.join_spellings(audit)?;
        for (table, columns) in &mut self.columns {
            audit.clear(&folder_name(table), columns)?;
        }
        Ok(true)
    }

    /// Adds a run, and gives its epoch.
    pub fn join(&mut self, role: Role, now: Timestamp) -> u64 {
        let is_recent = |run: &Run| Duration::from_micros(now.0.abs_diff(run.seen)) < SILENCE_MAX;
        self.runs.retain(|_, run| match (role, run.role) {
            (Role::Alone, _) | (Role::Worker, Role::Alone) => false,
            (Role::Worker, _) => is_recent(run),
            (Role::Guest, _) => true,
        });
        let epoch = self.claim.map_or(1, |claim| claim.epoch + 1);
        self.claim = Some(Claim { epoch, nonce: 0 });
        self.runs.insert(epoch, Run { role, seen: now.0 });
        epoch
    }

    pub fn has_run(&self, epoch: u64) -> bool {
        self.runs.contains_key(&epoch)
    }

    pub fn has_lone_run(&self) -> bool {
        self.runs.values().any(|run| run.role == Role::Alone)
    }

    /// Whether no later checkpoint can list this pending file.
    pub fn disowns(&self, path: &str) -> bool {
        let last = self.claim.map_or(0, |claim| claim.epoch);
        epoch_of(path).is_none_or(|epoch| epoch <= last && !self.has_run(epoch))
    }

    /// The checkpoint after a step of the run with this epoch. `None` if another run came first:
    /// with some of these commits, with other columns for a table, or to delete these files.
    pub fn after(&self, step: &Step, epoch: u64, now: Timestamp) -> Result<Option<Self>> {
        if !self.has_run(epoch) || (matches!(step.purpose, Purpose::Start) && !self.is_new()) {
            return Ok(None);
        }
        let mut next = self.clone();
        next.runs.entry(epoch).and_modify(|run| run.seen = now.0);
        next.joins_spellings |= self.is_new();
        let cursors = next.cursors.get_or_insert_default();
        for (volume, from, to) in &step.cursors {
            let is_incomplete = self.incomplete.contains_key(volume);
            let has_right_tables = match &step.purpose {
                Purpose::Commits { incomplete } => incomplete.contains(volume) == is_incomplete,
                Purpose::Backfill => next.incomplete.remove(volume).is_some(),
                Purpose::Start | Purpose::Skip => true,
            };
            if self.lsn(volume)? != *from || !has_right_tables {
                return Ok(None);
            }
            cursors.insert(volume.clone(), to.to_string());
        }
        for Staged { path, shape } in &step.files {
            if self.disowns(path) || shape.as_ref().is_some_and(|shape| !next.adopt(shape)) {
                return Ok(None);
            }
            next.last_file += 1;
            let folder = shape.as_ref().map_or(GAPS.into(), |shape| folder_name(&shape.table));
            next.files.insert(next.last_file, folder);
            next.staged.insert(next.last_file, path.clone());
        }
        Ok(Some(next))
    }

    /// A table's newest file must have all its columns, with the types that they have been given.
    fn adopt(&mut self, Shape { table, before, after }: &Shape) -> bool {
        if self.spelling(table).is_some_and(|name| name != table) {
            return false;
        }
        let known = self.columns.entry(table.clone()).or_default();
        if known == before {
            *known = after.clone();
        }
        known == after
    }

    /// Empties the list of files, and says how each gets into place.
    pub fn take_moves(&mut self) -> Vec<Move> {
        let files = std::mem::take(&mut self.files).into_iter();
        let run = self.claim.map(|claim| format!("{}-", claim.epoch)).unwrap_or_default();
        Vec::from_iter(files.map(|(number, folder)| Move {
            from: self.staged.remove(&number).unwrap_or(format!("{PENDING}/{run}{number}")),
            to: format!("{folder}/{number:012}.parquet"),
        }))
    }
}

/// Where a run keeps something until it is committed.
pub fn pending_path(epoch: u64, name: impl std::fmt::Display) -> String {
    format!("{PENDING}/{epoch}-{name}")
}

/// The number and the folder of a file that is in place.
pub fn parse_path(path: &str) -> Option<(u64, &str)> {
    let (folder, name) = path.split_once('/')?;
    Some((name.strip_suffix(".parquet")?.parse().ok()?, folder))
}

/// The epoch of the run that wrote a pending file.
fn epoch_of(path: &str) -> Option<u64> {
    path.strip_prefix(PENDING)?.strip_prefix('/')?.split_once('-')?.0.parse().ok()
}

fn folder_name(table: &str) -> String {
    let name = utf8_percent_encode(table, ESCAPED).to_string();
    if (1..=NAME_BYTES_MAX).contains(&name.len()) {
        return name;
    }
    let hash = fencepost_bucket::envelope::checksum(table.as_bytes());
    format!("{name:.NAME_BYTES_MAX$}~{hash:016x}")
}

#[cfg(test)]
mod tests {
    use super::super::columns::{Kind, Typed};
    use super::*;

    const NOW: Timestamp = Timestamp(0);

    fn step(epoch: u64, volume: &str, (from, to): (u64, u64), kind: Kind) -> Step {
        let after = Columns { key: Vec::new(), row: vec![Typed::new("x", kind)] };
        let shape = Some(Shape { table: "t".into(), before: Columns::default(), after });
        Step {
            cursors: vec![(volume.parse().unwrap(), Lsn(from), Lsn(to).into())],
            files: vec![Staged { path: pending_path(epoch, to), shape }],
            purpose: Purpose::Commits { incomplete: BTreeSet::new() },
        }
    }

    #[test]
    fn of_two_workers_with_the_same_commits_or_other_types_one_commits() {
        let mut start = Checkpoint::default();
        let (a, b) = (start.join(Role::Worker, NOW), start.join(Role::Worker, NOW));
        let first = start.after(&step(a, "shop", (0, 5), Kind::Text), a, NOW).unwrap().unwrap();
        let fits = |step| first.after(&step, b, NOW).unwrap().is_some();
        assert!(!fits(step(b, "shop", (0, 7), Kind::Text)));
        assert!(!fits(step(b, "shop", (6, 7), Kind::Text)));
        assert!(!fits(step(b, "other", (0, 7), Kind::Real)));
        let mut respelt = step(b, "other", (0, 7), Kind::Text);
        respelt.files[0].shape.as_mut().unwrap().table = "T".into();
        assert!(!fits(respelt));
        assert!(fits(step(b, "shop", (5, 7), Kind::Text)));
        assert!(fits(step(b, "other", (0, 7), Kind::Text)));
    }

    #[test]
    fn a_volume_gets_one_snapshot_of_an_added_table_and_then_all_its_rows() {
        let options = |tables: &[&str]| {
            let tables = Vec::from_iter(tables.iter().map(|name| name.to_string()));
            TableOptions { tables: Selection::named(&tables), backfills: true }
        };
        let mut start = Checkpoint::default();
        start.select(&options(&["t"]), Role::Worker).unwrap();
        let run = start.join(Role::Worker, NOW);
        let after = |from: &Checkpoint, lsns, purpose| {
            from.after(&Step { purpose, ..step(run, "shop", lsns, Kind::Text) }, run, NOW).unwrap()
        };
        let of_all = || Purpose::Commits { incomplete: BTreeSet::new() };
        let of_some = || Purpose::Commits { incomplete: ["shop".parse().unwrap()].into() };
        let mut added = after(&start, (0, 5), of_all()).unwrap();
        added.select(&options(&["T", "u"]), Role::Worker).unwrap();
        assert!(after(&added, (5, 7), of_all()).is_none());
        let moved = after(&added, (5, 7), of_some()).unwrap();
        assert!(after(&moved, (5, 5), Purpose::Backfill).is_none());
        let filled = after(&added, (5, 5), Purpose::Backfill).unwrap();
        assert!(after(&filled, (5, 5), Purpose::Backfill).is_none());
        assert!(after(&filled, (5, 7), of_some()).is_none());
        assert!(after(&filled, (5, 7), of_all()).is_some());
    }

    #[test]
    fn a_file_that_may_have_been_deleted_is_never_committed() {
        let (mut checkpoint, later) = (Checkpoint::default(), Timestamp(7200 * 1_000_000));
        let frozen = checkpoint.join(Role::Worker, NOW);
        let old = step(frozen, "shop", (0, 1), Kind::Text);
        checkpoint.join(Role::Worker, NOW);
        assert!(!checkpoint.disowns(&old.files[0].path));
        assert!(!checkpoint.disowns(&pending_path(9, 1)), "that run has joined since");
        let again = checkpoint.join(Role::Worker, later);
        assert!(checkpoint.disowns(&old.files[0].path));
        for epoch in [frozen, again] {
            assert!(checkpoint.after(&old, epoch, later).unwrap().is_none());
        }
    }

    #[test]
    fn files_of_earlier_releases_are_found() {
        let claimed = r#", "claim": {"epoch": 3, "nonce": 9}"#;
        for (claim, path) in [("", ".pending/7"), (claimed, ".pending/3-7")] {
            let json =
                format!(r#"{{"cursors": {{}}, "last_file": 7, "files": {{"7": "t"}}{claim}}}"#);
            let moves = Checkpoint::parse(json.as_bytes()).unwrap().take_moves();
            assert_eq!((&*moves[0].from, &*moves[0].to), (path, "t/000000000007.parquet"));
        }
    }
}
