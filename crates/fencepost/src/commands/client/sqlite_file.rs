//! What must be true of an SQLite file before its bytes alone are the database.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs::File, io::ErrorKind, io::Read};

use anyhow::{Result, bail};
use fencepost::PAGE_BYTES;
use rustix::process::{Flock, FlockType, fcntl_getlk};

pub const MAGIC: &[u8] = b"SQLite format 3\0";
/// Two header bytes that are 2 in WAL mode, and 1 with a rollback journal.
const FORMAT_VERSIONS: std::ops::Range<usize> = 18..20;
/// The header's count of pages is true only if the two change counters agree.
const PAGE_COUNT: usize = 28;
const CHANGE_COUNTERS: [usize; 2] = [24, 92];
/// How much of a file's start the functions here need.
pub const HEADER_BYTES: usize = 100;
/// SQLite's readers share a lock on these bytes, and a writer locks them before it changes the file.
const SHARED_LOCK_START: u64 = (1 << 30) + 2;
const SHARED_LOCK_BYTES: u64 = 510;
/// So much of a journal is zeroed when its transaction ends.
const JOURNAL_HEADER_BYTES: u64 = 28;

/// Refuses a database that is not whole or would not work as a volume, and says what to import
/// instead. The file has `size` bytes, and no `path` if it came from a pipe.
pub fn check(path: Option<&Path>, start: &[u8], size: u64) -> Result<()> {
    let name = path.map_or("from the pipe".into(), Path::to_string_lossy);
    let journal = match start {
        [] => path.and_then(journal_in_use),
        _ => path.filter(|_| may_be_database(start)).and_then(live_journal),
    };
    let why = if let Some(journal) = journal {
        format!("has changes in {}, which the import would miss", journal.display())
    } else if !start.starts_with(MAGIC) {
        return Ok(());
    } else if let Some(whole) = Some(whole_size(start, size)).filter(|whole| size < *whole) {
        bail!("the SQLite database {name} is truncated: it has {size} bytes, and needs {whole}");
    } else if page_bytes(start) != PAGE_BYTES as u64 {
        format!("has pages of {} bytes, and a volume's have {PAGE_BYTES}", page_bytes(start))
    } else if path.is_none() && is_in_wal_mode(start) {
        "is in WAL mode, so its latest commits may be in a -wal file that the import cannot see"
            .into()
    } else if path.is_some_and(|path| may_have_wal_elsewhere(start, path)) {
        bail!(
            "the SQLite database {name} is in WAL mode, and is a hard link or is mounted by itself. \
             A -wal file is not beside this path, and may be beside another with the latest commits. \
             Mount the whole folder, or import a copy that `VACUUM INTO` has made by the path which \
             the database's program uses"
        );
    } else {
        return Ok(());
    };
    if path.is_none() {
        bail!("the SQLite database {name} {why}; give `fencepost import` the file's name");
    }
    let copy = format!("{name}.import");
    let sql = format!("PRAGMA page_size={PAGE_BYTES}; VACUUM INTO '{}'", copy.replace('\'', "''"));
    let (file, sql) = (shell_word(&name), shell_word(&sql));
    bail!("the SQLite database {name} {why}; import the copy that this makes: sqlite3 {file} {sql}")
}

/// The least size at which a database with this start and `size` bytes so far could be whole.
pub fn whole_size(start: &[u8], size: u64) -> u64 {
    if start.len() < HEADER_BYTES {
        return PAGE_BYTES as u64;
    }
    let number = |at: usize| u32::from_be_bytes(std::array::from_fn(|byte| start[at + byte]));
    let is_counted = number(CHANGE_COUNTERS[0]) == number(CHANGE_COUNTERS[1]);
    let counted = if is_counted { number(PAGE_COUNT).into() } else { 0 };
    size.div_ceil(page_bytes(start).max(1)).max(counted) * page_bytes(start)
}

/// A new database has zeros there until its first commit.
fn may_be_database(start: &[u8]) -> bool {
    start.starts_with(MAGIC) || start.iter().all(|byte| *byte == 0)
}

fn page_bytes(header: &[u8]) -> u64 {
    match u16::from_be_bytes([header[16], header[17]]) {
        1 => 1 << 16,
        bytes => bytes.into(),
    }
}

fn is_in_wal_mode(start: &[u8]) -> bool {
    start.starts_with(MAGIC) && start.get(FORMAT_VERSIONS) == Some(&[2, 2])
}

/// Turns the header of a database in WAL mode, which a volume cannot be in, into an ordinary one.
pub fn leave_wal_mode(start: &mut [u8]) {
    if is_in_wal_mode(start) {
        start[FORMAT_VERSIONS].fill(1);
    }
}

/// Sets a header's change counters. If its count of pages was not valid, it becomes `page_count`.
pub fn stamp(start: &mut [u8], counter: u32, page_count: u32) {
    let [first, second] = CHANGE_COUNTERS;
    if start[first..][..4] != start[second..][..4] {
        start[PAGE_COUNT..][..4].copy_from_slice(&page_count.to_be_bytes());
    }
    for at in CHANGE_COUNTERS {
        start[at..][..4].copy_from_slice(&counter.to_be_bytes());
    }
}

/// Whether the file may have pages of a transaction that is not committed. With the journal modes
/// `MEMORY` and `OFF`, only the lock tells. This takes none, so it never fails the file's program.
pub fn is_being_written(file: &File, start: &[u8]) -> bool {
    // An empty file has no state to import meanwhile, so the byte that reserves it counts too.
    let reserved = u64::from(start.is_empty());
    let (start_byte, length) = (SHARED_LOCK_START - reserved, SHARED_LOCK_BYTES + reserved);
    let reader = Flock { start: start_byte, length, ..FlockType::ReadLock.into() };
    // On a file system without locks, SQLite has none either.
    may_be_database(start) && fcntl_getlk(file, &reader).is_ok_and(|rival| rival.is_some())
}

/// Whether another program has the database open in WAL mode under another path, as through a hard
/// link or a mount of the one file. Such a program always has a `-wal`, and a reader's lock.
pub fn has_wal_elsewhere(file: &File, start: &[u8], path: &Path) -> bool {
    let (start_byte, length) = (SHARED_LOCK_START, SHARED_LOCK_BYTES);
    let writer = Flock { start: start_byte, length, ..FlockType::WriteLock.into() };
    is_in_wal_mode(start)
        && !beside(path, "-wal").exists()
        && fcntl_getlk(file, &writer).is_ok_and(|rival| rival.is_some())
}

/// A program that has died holds no lock, so only the file's other paths hint at its `-wal`.
fn may_have_wal_elsewhere(start: &[u8], path: &Path) -> bool {
    is_in_wal_mode(start)
        && !beside(path, "-wal").exists()
        && (path.metadata().is_ok_and(|file| file.nlink() > 1) || is_mounted(path))
}

#[cfg(target_os = "linux")]
fn is_mounted(path: &Path) -> bool {
    use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|file| file.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

#[cfg(not(target_os = "linux"))]
fn is_mounted(_: &Path) -> bool {
    false
}

/// A file beside `path` that SQLite would apply to the database when it opens it.
pub fn live_journal(path: &Path) -> Option<PathBuf> {
    // A spent journal is empty, or has had its start zeroed.
    ["-wal", "-journal"].map(|end| beside(path, end)).into_iter().find(|file| has_data(file, 1))
}

/// Its `-wal`, if that has commits which the file itself may lack.
pub fn live_wal(path: &Path) -> Option<PathBuf> {
    Some(beside(path, "-wal")).filter(|wal| has_data(wal, 1))
}

/// A live journal, or one that a program may still fill: an empty `-wal`, or a `-journal` that is begun.
pub fn journal_in_use(path: &Path) -> Option<PathBuf> {
    let [wal, journal] = ["-wal", "-journal"].map(|end| beside(path, end));
    let journal = Some(journal).filter(|journal| has_data(journal, JOURNAL_HEADER_BYTES));
    Some(wal).filter(|wal| wal.exists()).or(journal)
}

fn beside(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.canonicalize().unwrap_or_else(|_| path.into()).into_os_string();
    name.push(suffix);
    name.into()
}

/// Whether the file has anything but zeros in its first bytes, or may have and cannot be read.
fn has_data(path: &Path, bytes: u64) -> bool {
    let mut start = Vec::new();
    match File::open(path).and_then(|file| file.take(bytes).read_to_end(&mut start)) {
        Ok(_) => start.iter().any(|byte| *byte != 0),
        Err(error) => !matches!(
            error.kind(),
            ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::InvalidFilename
        ),
    }
}

fn shell_word(text: &str) -> String {
    if text.chars().all(|c| c.is_alphanumeric() || "./_-".contains(c)) {
        text.into()
    } else if !text.contains(['"', '$', '`', '\\', '!']) {
        format!("\"{text}\"")
    } else {
        format!("'{}'", text.replace('\'', r"'\''"))
    }
}
