//! The replica itself: an SQLite file whose pages change under SQLite's own lock and journal.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{rc::Rc, time::Duration};

use anyhow::{Context, Result, ensure};
use fencepost::{Cursor, PAGE_BYTES, PageNo, VolumeName};
use fencepost_dbfile::Schema;
use fencepost_dbfile::header::{self, CHANGE_COUNTER, HEADER_BYTES, SCHEMA_COOKIE, number};
use rusqlite::{Connection, ErrorCode, OpenFlags, TransactionBehavior};

use super::journal;
use super::position::{Position, PositionFile};
use super::staged::{Staged, offset, read_page};
use crate::commands::client::sqlite_file;

/// New readers are kept out while a write waits for the present ones, so it does not wait long.
const LOCK_PATIENCE: Duration = Duration::from_millis(250);
/// Each write raises the change counter by this. Another writer raises it by 1, and so is noticed.
const COUNTER_STEP: u32 = 1001;
/// SQLite keeps its locks here, and never stores or journals this page.
const LOCK_PAGE: PageNo = (1 << 30) / PAGE_BYTES as PageNo;

pub struct Replica {
    path: PathBuf,
    /// It only takes the lock, and undoes a write that was cut short.
    sqlite: Connection,
    /// Never closed before `sqlite`, as closing any handle of a file drops the process's locks on it.
    file: Rc<File>,
    folder: File,
    positions: PositionFile,
    /// `None` if the file's content is not known to be a state of the volume.
    position: Option<Position>,
    counter: u32,
}

impl Replica {
    pub fn open(path: &Path, volume: &VolumeName) -> Result<Self> {
        // SQLite follows a link, and keeps the journal beside its target.
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let folder = path.parent().context("that is not a file's name")?;
        let folder = File::open(folder)
            .with_context(|| format!("there is no folder {}", folder.display()))?;
        ensure!(
            beside(&path, "-replica").exists() || !path.metadata().is_ok_and(|old| old.len() > 0),
            "it exists, and is not a replica; remove it or choose another name"
        );
        let positions = PositionFile::open(&beside(&path, "-replica"), volume)?;
        let sqlite =
            Connection::open_with_flags(&path, OpenFlags::default() - OpenFlags::SQLITE_OPEN_URI)?;
        // The first read rolls a journal back.
        if sqlite.pragma_query_value(None, "schema_version", |row| row.get::<_, i64>(0))? == 0 {
            sqlite.execute_batch(&format!(
                "PRAGMA page_size={PAGE_BYTES}; PRAGMA schema_version=1"
            ))?;
        }
        sqlite.pragma_update(None, "journal_mode", "DELETE")?;
        sqlite.busy_timeout(LOCK_PATIENCE)?;
        let file = Rc::new(File::options().read(true).write(true).open(&path)?);
        let counter = number(&read_page(&file, 0)?, CHANGE_COUNTER);
        let position = positions.find(counter);
        Ok(Self { path, sqlite, file, folder, positions, position, counter })
    }

    /// The state that the file has.
    pub fn cursor(&self) -> Option<Cursor> {
        self.position.as_ref().and_then(Position::cursor)
    }

    /// Stops trusting the file's content. It stays readable until a whole copy replaces it.
    pub fn forget(&mut self) {
        self.position = None;
    }

    /// Starts to collect changes to the file's state.
    pub fn stage(&self) -> Result<Staged> {
        let spool = tempfile::tempfile_in(self.path.parent().expect("it has a folder"))?;
        let header = self.position.as_ref().map_or(&[][..], |position| &position.header);
        Ok(Staged::new(self.file.clone(), spool, header)?)
    }

    /// Brings the file to the staged state, in one transaction. False if a reader is in the way.
    pub fn apply(&mut self, staged: &mut Staged) -> Result<bool> {
        let (counter, page_count) =
            (self.counter.wrapping_add(COUNTER_STEP), staged.head().page_count);
        let old_count = (self.file.metadata()?.len() / PAGE_BYTES as u64) as u32;
        let first = self.first_page(staged, counter, old_count)?;
        let mut changed = vec![0];
        for page in staged.pages().filter(|page| ![0, LOCK_PAGE].contains(page)) {
            if page >= old_count || staged.read(page)? != read_page(&self.file, page)? {
                changed.push(page);
            }
        }
        let overwritten = changed.iter().copied().filter(|page| *page < old_count);
        let cut_off = (page_count..old_count).filter(|page| *page != LOCK_PAGE);
        let saved = Vec::from_iter(overwritten.chain(cut_off));
        let position = Position::new(counter, staged.head(), &staged.read(0)?[..HEADER_BYTES]);
        self.positions
            .write([position.clone()].into_iter().chain(self.position.clone()).collect())?;

        let lock = match self.sqlite.transaction_with_behavior(TransactionBehavior::Exclusive) {
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => {
                return Ok(false);
            }
            lock => lock?,
        };
        ensure!(
            number(&read_page(&self.file, 0)?, CHANGE_COUNTER) == self.counter
                && self.path.metadata().map(|named| named.ino()).ok()
                    == Some(self.file.metadata()?.ino()),
            "another program has changed or removed {}; start again to overwrite it, and open it \
             only for reading",
            self.path.display()
        );
        let journal = beside(&self.path, "-journal");
        journal::write(&journal, &self.file, old_count, &saved)?;
        self.folder.sync_all()?;
        self.file.write_all_at(&first, 0)?;
        for &page in &changed[1..] {
            self.file.write_all_at(&staged.read(page)?, offset(page))?;
        }
        self.file.set_len(offset(page_count))?;
        self.file.sync_data()?;
        fs::remove_file(journal)?;
        self.folder.sync_all()?;
        lock.rollback()?;

        (self.counter, self.position) = (counter, Some(position));
        *staged = self.stage()?;
        Ok(true)
    }

    /// The volume's first page, with counters that make readers drop what they have cached. The
    /// volume's own would not do: an import or a restore can bring the same ones with other content.
    fn first_page(&self, staged: &Staged, counter: u32, old_count: u32) -> Result<Vec<u8>> {
        let (mut first, old_first) = (staged.read(0)?, read_page(&self.file, 0)?);
        let (lsn, page_count) = (staged.head().lsn, staged.head().page_count);
        ensure!(
            header::is_sqlite(&first)
                && header::usable_bytes(&first).is_some()
                && sqlite_file::whole_size(&first, offset(page_count)) == offset(page_count),
            "at LSN {lsn} the volume is not an SQLite database with pages of {PAGE_BYTES} bytes"
        );
        let old = Schema::read(|page| {
            (page < old_count).then(|| read_page(&self.file, page).map(Into::into)).transpose()
        })?;
        let new = Schema::read(|page| {
            (page < page_count).then(|| staged.read(page).map(Into::into)).transpose()
        })?;
        let cookie = number(&old_first, SCHEMA_COOKIE).wrapping_add((!old.survives(&new)).into());
        first[SCHEMA_COOKIE..][..4].copy_from_slice(&cookie.to_be_bytes());
        sqlite_file::leave_wal_mode(&mut first);
        sqlite_file::stamp(&mut first, counter, page_count);
        Ok(first)
    }
}

fn beside(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}
