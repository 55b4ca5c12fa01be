//! A database's pages, read and written through SQLite's write-ahead log. The formats are those of
//! <https://sqlite.org/fileformat.html#the_write_ahead_log> and <https://sqlite.org/walformat.html>.
//!
//! This only appends a transaction, as any writer would, and under SQLite's write lock. SQLite does
//! the rest: locks, checkpoints, and recovery after a crash.

use std::collections::HashMap;
use std::io::{self, BufWriter, ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::{cell::Cell, cell::RefCell, fs::File, path::Path};

use fencepost::{PAGE_BYTES, PageNo};

use super::beside;
use super::staged::{offset, read_page};

const SUFFIXES: [&str; 3] = ["", "-wal", "-shm"];
const IS_BIG_ENDIAN: bool = cfg!(target_endian = "big");
const MAGIC: u32 = 0x377f_0682;
const VERSION: u32 = 3_007_000;
const LOG_HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: u64 = 24;

/// The index starts with two copies of its header, and the readers' marks.
const INDEX_HEADER_BYTES: usize = 48;
const INDEX_START_WORDS: usize = 34;
/// Each block of the index has a word for each frame's page, and then a hash table of those.
const BLOCK_WORDS: usize = 4096;
const BLOCK_SLOTS: usize = 8192;
const BLOCK_BYTES: usize = 4 * BLOCK_WORDS + 2 * BLOCK_SLOTS;
const HASH_FACTOR: usize = 383;

/// Where the index's header has its fields, in this machine's byte order.
const COMMITS: usize = 8;
const BYTE_ORDER: usize = 13;
const PAGE_SIZE: usize = 14;
const FRAMES: usize = 16;
const PAGE_COUNT: usize = 20;
const FRAME_CHECKSUM: usize = 24;
const SALT: std::ops::Range<usize> = 32..40;
const CHECKSUM: usize = 40;

/// Closing any handle of a file drops the process's locks on it, so this must outlive SQLite's use.
pub struct Wal {
    database: File,
    log: File,
    index: File,
    seen: RefCell<Seen>,
    /// The database file as of the last look or checkpoint. `cp` changes it, and leaves the index.
    stamp: Cell<Stamp>,
}

/// A file's length, and the seconds and nanoseconds of its last change.
type Stamp = (u64, i64, i64);

/// The log as of the last look under the write lock.
#[derive(Default)]
struct Seen {
    header: Vec<u8>,
    page_count: u32,
    /// Each frame's page, and each page's last frame.
    pages: Vec<PageNo>,
    frames: HashMap<PageNo, usize>,
}

impl Wal {
    /// SQLite must have the database open in WAL mode.
    pub fn open(path: &Path) -> io::Result<Self> {
        let [database, log, index] = SUFFIXES
            .map(|suffix| File::options().read(true).write(true).open(beside(path, suffix)));
        let (seen, stamp) = Default::default();
        Ok(Self { database: database?, log: log?, index: index?, seen, stamp })
    }

    /// Whether the files still have their names.
    pub fn is_at(&self, path: &Path) -> bool {
        SUFFIXES.iter().zip([&self.database, &self.log, &self.index]).all(|(suffix, file)| {
            let both = beside(path, suffix).metadata().ok().zip(file.metadata().ok());
            both.is_some_and(|(named, open)| named.ino() == open.ino())
        })
    }

    /// Catches up with checkpoints and other writers, and says whether any may have written since
    /// the last call. It needs the write lock.
    pub fn look(&self) -> io::Result<bool> {
        let (seen, mut header) = (&mut *self.seen.borrow_mut(), vec![0; INDEX_HEADER_BYTES]);
        self.index.read_exact_at(&mut header, 0)?;
        let stamp = self.stamp_now()?;
        let is_touched = self.stamp.replace(stamp) != stamp;
        if header == seen.header && !is_touched {
            return Ok(false);
        }
        let frames = word(&header, FRAMES) as usize;
        let is_only_emptied = frames == 0
            && !seen.header.is_empty()
            && word(&header, COMMITS) == word(&seen.header, COMMITS);
        let page_count = match frames {
            0 => (self.database.metadata()?.len() / PAGE_BYTES as u64) as u32,
            _ => word(&header, PAGE_COUNT),
        };
        *seen = Seen { header, page_count, ..Seen::default() };
        for frame in 0..frames {
            let mut number = [0; 4];
            self.log.read_exact_at(&mut number, frame_offset(frame))?;
            // SQLite counts pages from 1.
            seen.add(u32::from_be_bytes(number).wrapping_sub(1));
        }
        Ok(is_touched || !is_only_emptied)
    }

    /// Runs a checkpoint, so that the next look does not take its writes for another program's.
    pub fn checkpoint<T>(&self, run: impl FnOnce() -> T) -> io::Result<T> {
        let is_untouched = self.stamp.get() == self.stamp_now()?;
        let outcome = run();
        if is_untouched {
            self.stamp.set(self.stamp_now()?);
        }
        Ok(outcome)
    }

    fn stamp_now(&self) -> io::Result<Stamp> {
        self.database.metadata().map(|it| (it.len(), it.ctime(), it.ctime_nsec()))
    }

    pub fn page_count(&self) -> u32 {
        self.seen.borrow().page_count
    }

    pub fn log_bytes(&self) -> io::Result<u64> {
        Ok(self.log.metadata()?.len())
    }

    /// It needs no lock, but is right only if the next [`Wal::look`] finds no commit.
    pub fn read(&self, page: PageNo) -> io::Result<Vec<u8>> {
        let seen = self.seen.borrow();
        if let Some(start) = seen.frames.get(&page).copied().map(frame_offset) {
            let (mut data, mut salt) = (vec![0; PAGE_BYTES], [0; 8]);
            let read = self.log.read_exact_at(&mut data, start + FRAME_HEADER_BYTES);
            match read.and_then(|()| self.log.read_exact_at(&mut salt, start + 8)) {
                Ok(()) if salt == seen.header[SALT] => return Ok(data),
                Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(error),
                // The log has started anew, so all its pages are in the database.
                _ => {}
            }
        }
        read_page(&self.database, page)
    }

    /// Commits one page or more. It needs the write lock, and a [`Wal::look`] under it.
    pub fn append(
        &self,
        pages: &[PageNo],
        page_count: u32,
        content: impl Fn(PageNo) -> io::Result<Vec<u8>>,
    ) -> io::Result<()> {
        let mut header = self.seen.borrow().header.clone();
        let first = word(&header, FRAMES) as usize;
        if first == 0 {
            self.start_log(&mut header)?;
        }
        let mut sum = [FRAME_CHECKSUM, FRAME_CHECKSUM + 4].map(|at| word(&header, at));
        let mut log = BufWriter::with_capacity(1 << 20, &self.log);
        log.seek(SeekFrom::Start(frame_offset(first)))?;
        for (index, &page) in pages.iter().enumerate() {
            // A size marks the last frame of a commit.
            let size = if index + 1 == pages.len() { page_count } else { 0 };
            let (start, data) = ([page + 1, size].map(u32::to_be_bytes).concat(), content(page)?);
            let is_big_endian = header[BYTE_ORDER] != 0;
            sum = checksum(checksum(sum, &start, is_big_endian), &data, is_big_endian);
            for part in [&start, &header[SALT], &sum.map(u32::to_be_bytes).concat(), &data] {
                log.write_all(part)?;
            }
        }
        log.flush()?;
        self.log.sync_data()?;

        let seen = &mut *self.seen.borrow_mut();
        pages.iter().for_each(|page| seen.add(*page));
        self.write_blocks(&seen.pages, first)?;
        let commits = word(&header, COMMITS).wrapping_add(1);
        set_words(&mut header, COMMITS, &[commits]);
        set_words(&mut header, FRAMES, &[seen.pages.len() as u32, page_count, sum[0], sum[1]]);
        let own_sum = checksum([0; 2], &header[..CHECKSUM], IS_BIG_ENDIAN);
        set_words(&mut header, CHECKSUM, &own_sum);
        // Readers take the copies in the other order, and try again if they differ.
        self.index.write_all_at(&header, INDEX_HEADER_BYTES as u64)?;
        self.index.write_all_at(&header, 0)?;
        (seen.header, seen.page_count) = (header, page_count);
        Ok(())
    }

    /// A new salt makes any frames that are left in the file invalid.
    fn start_log(&self, header: &mut [u8]) -> io::Result<()> {
        let fields = [MAGIC | u32::from(IS_BIG_ENDIAN), VERSION, PAGE_BYTES as u32, 0];
        let salt = rand::random::<[u8; 8]>();
        let start = [fields.map(u32::to_be_bytes).as_flattened(), &salt].concat();
        let sum = checksum([0; 2], &start, IS_BIG_ENDIAN);
        header[BYTE_ORDER] = IS_BIG_ENDIAN.into();
        header[PAGE_SIZE..][..2].copy_from_slice(&(PAGE_BYTES as u16).to_ne_bytes());
        header[SALT].copy_from_slice(&salt);
        set_words(header, FRAME_CHECKSUM, &sum);
        self.log.write_all_at(&[start, sum.map(u32::to_be_bytes).concat()].concat(), 0)?;
        self.log.sync_data()
    }

    /// Makes the index's blocks anew, from the one that has the frame `first`. Earlier frames get the
    /// slots that they had, so readers notice nothing. What a crashed writer left there goes.
    fn write_blocks(&self, pages: &[PageNo], first: usize) -> io::Result<()> {
        let block_of = |frame| (frame + INDEX_START_WORDS) / BLOCK_WORDS;
        for block in block_of(first)..=block_of(pages.len() - 1) {
            let skipped = if block == 0 { INDEX_START_WORDS } else { 0 };
            let start = block * BLOCK_WORDS + skipped - INDEX_START_WORDS;
            let (mut words, mut slots) = (vec![0; BLOCK_WORDS - skipped], vec![0; BLOCK_SLOTS]);
            for (place, (word, page)) in (1u16..).zip(words.iter_mut().zip(&pages[start..])) {
                *word = page + 1;
                let mut tried = (*word as usize * HASH_FACTOR..).map(|slot| slot % BLOCK_SLOTS);
                let free = tried.find(|slot| slots[*slot] == 0).expect("half the slots stay free");
                slots[free] = place;
            }
            let slots = slots.into_iter().flat_map(u16::to_ne_bytes);
            let bytes = Vec::from_iter(words.into_iter().flat_map(u32::to_ne_bytes).chain(slots));
            self.index.write_all_at(&bytes, (block * BLOCK_BYTES + 4 * skipped) as u64)?;
        }
        Ok(())
    }
}

impl Seen {
    fn add(&mut self, page: PageNo) {
        self.frames.insert(page, self.pages.len());
        self.pages.push(page);
    }
}

/// Frames count from 0 here.
fn frame_offset(frame: usize) -> u64 {
    LOG_HEADER_BYTES + frame as u64 * (FRAME_HEADER_BYTES + offset(1))
}

fn word(header: &[u8], at: usize) -> u32 {
    u32::from_ne_bytes(std::array::from_fn(|byte| header[at + byte]))
}

fn set_words(header: &mut [u8], at: usize, words: &[u32]) {
    for (place, word) in header[at..].chunks_mut(4).zip(words) {
        place.copy_from_slice(&word.to_ne_bytes());
    }
}

fn checksum(start: [u32; 2], bytes: &[u8], is_big_endian: bool) -> [u32; 2] {
    let number = if is_big_endian { u32::from_be_bytes } else { u32::from_le_bytes };
    bytes.as_chunks().0.as_chunks().0.iter().fold(start, |[one, two], [first, second]| {
        let one = one.wrapping_add(number(*first)).wrapping_add(two);
        [one, two.wrapping_add(number(*second)).wrapping_add(one)]
    })
}
