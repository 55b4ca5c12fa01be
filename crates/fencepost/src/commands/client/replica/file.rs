//! The replica itself: an SQLite file in WAL mode, so that no reader holds a write up.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::{rc::Rc, time::Duration};

use anyhow::{Context, Result, ensure};
use fencepost::{Cursor, PAGE_BYTES, PageNo, VolumeName};
use fencepost_dbfile::header::{
    self, CHANGE_COUNTER, HEADER_BYTES, SCHEMA_COOKIE, SCHEMA_FORMAT, number,
};
use fencepost_dbfile::{Catalog, Schema};
use rusqlite::{Connection, ErrorCode, OpenFlags, Transaction, TransactionBehavior};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::position::{Position, PositionFile};
use super::staged::{Staged, offset};
use super::{RETRY_AFTER, beside, wal::Wal};
use crate::commands::{client::sqlite_file, output::remark};

const LOCK_PATIENCE: Duration = Duration::from_millis(250);
/// A longer log is worth a wait for the readers that still use it.
const LOG_BYTES_LONG: u64 = 16 << 20;
/// Past this nothing is written until they have left, as one forgotten transaction would fill the disk.
const LOG_BYTES_MAX: u64 = 1 << 30;
/// SQLite keeps its locks here, and never stores this page.
const LOCK_PAGE: PageNo = (1 << 30) / PAGE_BYTES as PageNo;
/// The header's two bytes that name the journal mode, and what they are in WAL mode.
const MODE: std::ops::Range<usize> = 18..20;
const WAL_MODE: u8 = 2;
/// SQLite opens no file with other payload fractions than these, or with a later schema format.
const FRACTIONS: (std::ops::Range<usize>, [u8; 3]) = (21..24, [64, 32, 32]);
const SCHEMA_FORMAT_MAX: u32 = 4;

pub struct Replica {
    path: PathBuf,
    /// It takes the lock, makes checkpoints and recovers. While it is open the file stays in WAL mode.
    sqlite: Connection,
    /// Dropped after `sqlite`.
    wal: Rc<Wal>,
    positions: PositionFile,
    position: Position,
}

pub enum Applied {
    Done,
    /// Another program is in the way, for this reason.
    Blocked(&'static str),
    /// Another program has committed, and left the content as it was. What is staged may rest on
    /// pages that it had changed meanwhile.
    Stale,
    /// Readers could not open the staged state, or might misread it, so they keep theirs.
    Unfit(String),
}

impl Replica {
    pub fn open(path: &Path, volume: &VolumeName) -> Result<Self> {
        // SQLite follows a link, and keeps the log beside its target.
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let folder = path.parent().context("that is not a file's name")?;
        let folder = File::open(folder)
            .with_context(|| format!("there is no folder {}", folder.display()))?;
        let is_new = !path.metadata().is_ok_and(|old| old.len() > 0);
        ensure!(
            is_new || beside(&path, "-replica").exists(),
            "it exists, and is not a replica; remove it or choose another name"
        );
        let positions = PositionFile::open(&beside(&path, "-replica"), volume)?;
        let sqlite =
            Connection::open_with_flags(&path, OpenFlags::default() - OpenFlags::SQLITE_OPEN_URI)?;
        let has_changed_mode = patiently(|| enter_wal_mode(&sqlite))?;
        let lock = patiently(|| lock(&sqlite))?;
        let wal = Rc::new(Wal::open(&path)?);
        folder.sync_all()?;
        wal.look()?;
        let sum = sum(&wal)?;
        // The change of mode has raised the counter by one.
        let counter = number(&wal.read(0)?, CHANGE_COUNTER).wrapping_sub(1);
        let is_untouched = has_changed_mode && wal.log_bytes()? == 0;
        let found = positions.find(sum, is_untouched.then_some(counter));
        if found.is_none() && !(wal.page_count() == 1 && (is_new || positions.is_empty())) {
            let copy = keep_copy(&path, &wal, sum).context("cannot save its local changes")?;
            folder.sync_all()?;
            remark(format_args!(
                "Warning: {} is not as this command left it, so another program may have written \
                 to it. The volume's content will replace it; what it holds now is kept in {}",
                path.display(),
                copy.display()
            ));
        }
        drop(lock);
        let position = found.unwrap_or_else(|| Position::unknown(sum));
        let mut replica = Self { path, sqlite, wal, positions, position };
        replica.positions.write(vec![replica.position.clone()])?;
        replica.checkpoint()?;
        Ok(replica)
    }

    /// The state that the file has, if it is one of the volume's.
    pub fn cursor(&self) -> Option<Cursor> {
        self.position.cursor()
    }

    /// Stops trusting the file's content. It stays readable until a whole copy replaces it.
    pub fn forget(&mut self) {
        self.position = Position::unknown(self.position.sum);
    }

    /// Starts to collect changes to the file's state.
    pub fn stage(&self) -> Result<Staged> {
        let spool = tempfile::tempfile_in(self.path.parent().expect("it has a folder"))?;
        Ok(Staged::new(self.wal.clone(), spool, &self.position.header)?)
    }

    /// Brings the file to the staged state, in one transaction.
    pub fn apply(&mut self, staged: &mut Staged, takes_any_index: bool) -> Result<Applied> {
        if self.wal.log_bytes()? > LOG_BYTES_MAX && !self.checkpoint()? {
            return Ok(Applied::Blocked("a reader's transaction has outlasted 1 GiB of changes"));
        }
        let Some(lock) = unless_busy(lock(&self.sqlite))? else {
            return Ok(Applied::Blocked("another program holds the write lock"));
        };
        let (wal, path) = (&*self.wal, self.path.display());
        ensure!(wal.is_at(&self.path), "another program has removed {path} or its log");
        if wal.look()? {
            ensure!(
                sum(wal)? == self.position.sum,
                "another program has written to {path}, which is only for reading; the next start \
                 keeps a copy of it, and then overwrites it"
            );
            return Ok(Applied::Stale);
        }
        let page_count = staged.head().page_count;
        if !is_database(&staged.read(0)?, page_count) {
            let why =
                format!("the volume is not an SQLite database with pages of {PAGE_BYTES} bytes");
            return Ok(Applied::Unfit(why));
        }
        let schema = Schema::read(|page| {
            (page < page_count).then(|| staged.read(page).map(Into::into)).transpose()
        })?;
        if !takes_any_index && let Some(index) = Catalog::of(&schema).of_nodes().next() {
            return Ok(Applied::Unfit(format!(
                "{index}, and readers of the file could miss rows. Drop it, or give --any-index if \
                 they all have SQLite {} or say NOT INDEXED",
                rusqlite::version()
            )));
        }
        let first = first_page(wal, staged, &schema)?;
        let content = |page| if page == 0 { Ok(first.clone()) } else { staged.read(page) };
        let (changed, sum) = changes(wal, self.position.sum, staged, content)?;
        let position = Position::new(sum, staged.head(), &staged.read(0)?[..HEADER_BYTES]);
        self.positions.write(vec![position.clone(), self.position.clone()])?;
        wal.append(&changed, page_count, content)?;
        lock.rollback()?;
        // SQLite takes the commit for its own, and would keep the first page that it has cached.
        self.sqlite.execute_batch("PRAGMA shrink_memory")?;

        self.position = position;
        *staged = self.stage()?;
        self.checkpoint()?;
        Ok(Applied::Done)
    }

    /// Moves the log into the file, as far as readers allow, and says whether that has emptied it.
    fn checkpoint(&self) -> Result<bool> {
        let is_long = self.wal.log_bytes()? > LOG_BYTES_LONG;
        self.sqlite.busy_timeout(if is_long { LOCK_PATIENCE } else { Duration::ZERO })?;
        // A read sets a mark at the log's end. Readers that may not write cannot, and would all stay
        // on an old one, which no checkpoint passes.
        unless_busy(self.sqlite.execute_batch("PRAGMA schema_version"))?;
        let is_busy = self.wal.checkpoint(|| {
            self.sqlite.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))
        })?;
        Ok(unless_busy(is_busy)? == Some(false))
    }
}

/// Says whether the file was in another mode.
fn enter_wal_mode(sqlite: &Connection) -> rusqlite::Result<bool> {
    // Readers that may not write to the folder need the log's files to stay.
    sqlite.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    sqlite.busy_timeout(LOCK_PATIENCE)?;
    // A schema that this SQLite cannot parse is then no error. The first read recovers from a crash.
    sqlite.execute_batch("PRAGMA writable_schema = ON")?;
    if sqlite.pragma_query_value(None, "page_count", |row| row.get::<_, i64>(0))? == 0 {
        sqlite.execute_batch(&format!("PRAGMA page_size={PAGE_BYTES}; PRAGMA schema_version=1"))?;
    }
    // Another program has rebuilt it. A log cannot change the size of a database's pages.
    if sqlite.pragma_query_value(None, "page_size", |row| row.get::<_, i64>(0))?
        != PAGE_BYTES as i64
    {
        sqlite.pragma_update(None, "journal_mode", "DELETE")?;
        sqlite.execute_batch(&format!("PRAGMA page_size={PAGE_BYTES}; VACUUM"))?;
    }
    let mode: String = sqlite.pragma_query_value(None, "journal_mode", |row| row.get(0))?;
    sqlite.pragma_update(None, "journal_mode", "WAL")?;
    Ok(mode != "wal")
}

fn lock(sqlite: &Connection) -> rusqlite::Result<Transaction<'_>> {
    sqlite.busy_timeout(LOCK_PATIENCE)?;
    Transaction::new_unchecked(sqlite, TransactionBehavior::Immediate)
}

fn unless_busy<T>(result: rusqlite::Result<T>) -> rusqlite::Result<Option<T>> {
    match result {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => Ok(None),
        other => other.map(Some),
    }
}

fn patiently<T>(mut step: impl FnMut() -> rusqlite::Result<T>) -> rusqlite::Result<T> {
    loop {
        if let Some(done) = unless_busy(step())? {
            return Ok(done);
        }
        remark("Warning: another program's transaction keeps the file locked; still trying");
        std::thread::sleep(RETRY_AFTER);
    }
}

/// The pages to write, and the file's sum after that.
fn changes(
    wal: &Wal,
    mut sum: u64,
    staged: &Staged,
    content: impl Fn(PageNo) -> std::io::Result<Vec<u8>>,
) -> Result<(Vec<PageNo>, u64)> {
    let (old_count, page_count) = (wal.page_count(), staged.head().page_count);
    let kept = staged.pages().filter(|page| *page < old_count);
    let resized = old_count.min(page_count)..old_count.max(page_count);
    let mut changed = Vec::new();
    for page in kept.chain(resized).filter(|page| *page != LOCK_PAGE) {
        let old = (page < old_count).then(|| wal.read(page)).transpose()?;
        let new = (page < page_count).then(|| content(page)).transpose()?;
        if old != new {
            changed.extend(new.is_some().then_some(page));
            let [old, new] = [old, new].map(|data| data.map_or(0, |data| hash(page, data)));
            sum = sum.wrapping_sub(old).wrapping_add(new);
        }
    }
    Ok((changed, sum))
}

/// Names the file's content. In WAL mode no counter shows that another program has written.
fn sum(wal: &Wal) -> Result<u64> {
    let mut pages = (0..wal.page_count()).filter(|page| *page != LOCK_PAGE);
    pages.try_fold(0u64, |sum, page| Ok(sum.wrapping_add(hash(page, wal.read(page)?))))
}

fn hash(page: PageNo, mut data: Vec<u8>) -> u64 {
    if page == 0 {
        // A change of journal mode writes these, with the counters and SQLite's version.
        for unimportant in [MODE, CHANGE_COUNTER..CHANGE_COUNTER + 4, 92..HEADER_BYTES] {
            data[unimportant].fill(0);
        }
    }
    xxh3_64_with_seed(&data, page.into())
}

/// Copies the file to a name that only this content gets.
fn keep_copy(path: &Path, wal: &Wal, sum: u64) -> Result<PathBuf> {
    let name = beside(path, &format!("-changed-{sum:016x}"));
    let file = File::create(&name)?;
    file.set_permissions(path.metadata()?.permissions())?;
    let mut copy = BufWriter::new(&file);
    for page in 0..wal.page_count() {
        copy.write_all(&if page == LOCK_PAGE { vec![0; PAGE_BYTES] } else { wal.read(page)? })?;
    }
    copy.flush()?;
    file.sync_all()?;
    Ok(name)
}

/// Whether SQLite opens a file of so many pages that starts like this.
fn is_database(first: &[u8], page_count: u32) -> bool {
    header::is_sqlite(first)
        && header::usable_bytes(first).is_some()
        && first[FRACTIONS.0] == FRACTIONS.1
        && number(first, SCHEMA_FORMAT) <= SCHEMA_FORMAT_MAX
        && sqlite_file::whole_size(first, offset(page_count)) == offset(page_count)
}

/// The volume's first page, with counters that make readers drop what they have cached. The
/// volume's own would not do: an import or a restore can bring the same ones with other content.
fn first_page(wal: &Wal, staged: &Staged, new: &Schema) -> Result<Vec<u8>> {
    let (mut first, old_first) = (staged.read(0)?, wal.read(0)?);
    let page_count = staged.head().page_count;
    let old = Schema::read(|page| {
        (page < wal.page_count()).then(|| wal.read(page).map(Into::into)).transpose()
    })?;
    let cookie = number(&old_first, SCHEMA_COOKIE).wrapping_add((!old.survives(new)).into());
    first[SCHEMA_COOKIE..][..4].copy_from_slice(&cookie.to_be_bytes());
    first[MODE].fill(WAL_MODE);
    sqlite_file::stamp(&mut first, number(&old_first, CHANGE_COUNTER).wrapping_add(1), page_count);
    Ok(first)
}
