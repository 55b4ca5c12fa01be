//! The rows that have come since the last checkpoint.

use std::{collections::BTreeMap, rc::Rc, sync::Arc};

use anyhow::Result;
use fencepost_client::{Event, Row, VolumeName};

use super::checkpoint::{Shape, Staged};
use super::table::{self, Change};
use super::target::Target;

/// With this much of rows in memory, they go to files without waiting for `--every`.
const HELD_BYTES_MAX: usize = 64 << 20;

#[derive(Default)]
pub struct Batch {
    /// Whole commits.
    whole: RowSet,
    /// Commits that have come only in part. No checkpoint can describe that, so they are kept apart,
    /// and hold no other volume up.
    unfinished: BTreeMap<VolumeName, RowSet>,
    held_bytes: usize,
}

/// Rows that appear with one checkpoint.
#[derive(Default)]
pub struct RowSet {
    /// Those that are still in memory.
    tables: BTreeMap<Arc<str>, Vec<Change>>,
    held_bytes: usize,
    pub files: Vec<Staged>,
    /// Those in files count too.
    pub rows: u64,
}

impl Batch {
    pub fn add(&mut self, event: Event) {
        if !event.more && !self.unfinished.contains_key(&event.volume) {
            return self.held_bytes += self.whole.add(event, 0);
        }
        let (volume, more) = (event.volume.clone(), event.more);
        let mut set = self.unfinished.remove(&volume).unwrap_or_default();
        self.held_bytes += set.add(event, set.rows);
        match more {
            true => drop(self.unfinished.insert(volume, set)),
            false => self.whole.append(set),
        }
    }

    /// Forgets the volume's unfinished commit, and gives its files.
    pub fn abandon(&mut self, volume: &VolumeName) -> Vec<Staged> {
        let set = self.unfinished.remove(volume).unwrap_or_default();
        self.held_bytes -= set.held_bytes;
        set.files
    }

    /// Whether a checkpoint should not wait. Two lots with files are never joined, as neither's
    /// files would have the columns that the other's have added.
    pub fn is_full(&self) -> bool {
        self.held_bytes > HELD_BYTES_MAX || !self.whole.files.is_empty()
    }

    /// Gives the whole commits, in files.
    pub async fn take_whole(&mut self, target: &mut Target) -> Result<RowSet> {
        let mut whole = std::mem::take(&mut self.whole);
        self.held_bytes -= whole.stage(target).await?;
        Ok(whole)
    }

    /// Moves the largest unfinished commits to files, until half of the memory is free.
    pub async fn make_room(&mut self, target: &mut Target) -> Result<()> {
        while self.held_bytes > HELD_BYTES_MAX / 2 {
            let largest = self.unfinished.values_mut().max_by_key(|set| set.held_bytes);
            let Some(set) = largest.filter(|set| set.held_bytes > 0) else { break };
            self.held_bytes -= set.stage(target).await?;
        }
        Ok(())
    }

    /// The files of the commits that are unfinished.
    pub fn into_leftovers(self) -> Vec<Staged> {
        self.unfinished.into_values().flat_map(|set| set.files).collect()
    }
}

impl RowSet {
    /// Gives the memory that this takes. `first` counts the commit's earlier rows.
    fn add(&mut self, mut event: Event, first: u64) -> usize {
        let (rows, commit) = (std::mem::take(&mut event.rows.rows), Rc::new(event));
        let mut bytes = if rows.is_empty() { 0 } else { size_of::<Event>() + commit.note.len() };
        for (seq, mut row) in (first..).zip(rows) {
            self.rows += 1;
            bytes += row.weight_bytes();
            let changes = self.tables.entry(row.table.clone()).or_default();
            if let Some(last) = changes.last() {
                share_columns(&mut row, &last.row);
            }
            changes.push(Change { commit: commit.clone(), seq, row });
        }
        self.held_bytes += bytes;
        bytes
    }

    fn append(&mut self, other: Self) {
        for (name, changes) in other.tables {
            self.tables.entry(name).or_default().extend(changes);
        }
        self.files.extend(other.files);
        self.held_bytes += other.held_bytes;
        self.rows += other.rows;
    }

    /// Moves the rows to files, and gives the memory that this frees.
    async fn stage(&mut self, target: &mut Target) -> Result<usize> {
        // Backwards, so that of a new table's spellings that in small letters names the folder.
        for (name, changes) in std::mem::take(&mut self.tables).into_iter().rev() {
            let shapes = || self.files.iter().rev().filter_map(|file| file.shape.as_ref());
            let staged = shapes().map(|it| &*it.table).find(|it| it.eq_ignore_ascii_case(&name));
            let table = target.checkpoint().spelling(&name).or(staged).unwrap_or(&name).to_owned();
            target.checkpoint().check_spelling(&name, &table)?;
            let before = match shapes().find(|shape| shape.table == table) {
                Some(last) => last.after.clone(),
                None => target.checkpoint().columns(&table),
            };
            let mut after = before.clone();
            let path = target.stage(table::encode(&changes, &mut after)?).await?;
            let shape = Some(Shape { table, before, after });
            self.files.push(Staged { path, shape });
        }
        Ok(std::mem::take(&mut self.held_bytes))
    }
}

/// Each commit brings its own copy of its tables' columns. With one copy for all rows, the encoder
/// finds a column's name in the processor's cache.
fn share_columns(row: &mut Row, last: &Row) {
    let known = [&last.key].into_iter().chain(&last.before).chain(&last.after);
    for record in [&mut row.key].into_iter().chain(&mut row.before).chain(&mut row.after) {
        if let Some(same) = known.clone().find(|known| known.columns == record.columns) {
            record.columns = same.columns.clone();
        }
    }
}
