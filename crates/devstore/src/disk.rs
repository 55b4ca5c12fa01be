//! Objects in append-only files, written by one thread.
//!
//! The thread appends a batch of changes, syncs once, and only then shows them in the index. It
//! reclaims the oldest file first, by copying what is live in it forward. So when a delete's record
//! goes, the puts that it hid have gone already.
//!
//! Two kinds of note show that a file at either end is missing. They are deletes of keys that no
//! object can have, as they lack a slash.

use std::collections::{HashMap, VecDeque};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result, anyhow, bail};
use parking_lot::RwLock;
use tokio::sync::oneshot;

use crate::objects::{Change, Index, Object, Place, Refusal};
use crate::record::{self, Flaw, HEADER_BYTES};

/// A file is closed once it is this long.
const FILE_BYTES: u64 = 32 << 20;
/// Space is reclaimed while the files hold more than twice the live bytes, plus this.
const SLACK_BYTES: u64 = 2 * FILE_BYTES;
/// A batch copies forward this much more than it appended: enough to keep up, and quick.
const COPY_BYTES: u64 = 1 << 20;
const BATCH_JOBS_MAX: usize = 256;
/// Ends a file, once the next exists.
const CONTINUED: &str = "continued";
/// Is followed by the number of the oldest file that is needed. Each file begins with one.
const OLDEST: &str = "oldest ";

pub struct Job {
    pub change: Change,
    pub done: oneshot::Sender<Result<(), Refusal>>,
}

struct DataFile {
    number: u64,
    file: Arc<File>,
    length: u64,
    /// Of the puts that may still be live.
    keys: Vec<String>,
}

impl DataFile {
    fn write_head(&mut self, key: &str, object: Option<&Object>) -> io::Result<()> {
        let head = record::head(key, object);
        self.file.write_all_at(&head, self.length)?;
        self.length += head.len() as u64;
        Ok(())
    }
}

/// The numbers of files, as the last note of each kind gives them.
#[derive(Default)]
struct Needed {
    oldest: Option<u64>,
    next: Option<u64>,
}

pub struct Disk {
    dir: PathBuf,
    /// The directory, locked against a second store.
    handle: File,
    /// Oldest first, and never empty once open.
    files: VecDeque<DataFile>,
    index: Arc<RwLock<Index>>,
    unsynced: HashMap<String, Option<Object>>,
}

impl Disk {
    pub fn open(dir: &Path, index: Arc<RwLock<Index>>) -> Result<Self> {
        let cannot = || format!("cannot keep objects in {}", dir.display());
        fs::DirBuilder::new().recursive(true).mode(0o700).create(dir).with_context(cannot)?;
        let handle = File::open(dir).with_context(cannot)?;
        handle.try_lock().with_context(|| format!("another store is using {}", dir.display()))?;
        let mut numbers = Vec::<u64>::new();
        for entry in fs::read_dir(dir)? {
            let name = entry?.file_name();
            numbers
                .extend(|| -> Option<u64> { name.to_str()?.strip_suffix(".data")?.parse().ok() }());
        }
        numbers.sort_unstable();
        let mut disk = Self {
            dir: dir.into(),
            handle,
            files: Default::default(),
            index,
            unsynced: Default::default(),
        };
        if let Some(pair) = numbers.windows(2).find(|pair| pair[0] + 1 != pair[1]) {
            return Err(disk.missing(pair[0] + 1));
        }
        let is_opening =
            matches!(numbers[..], [.., _, last] if fs::metadata(disk.path(last))?.len() == 0);
        // A crash came while that file was begun, and may have torn the end of the one before.
        numbers.truncate(numbers.len() - usize::from(is_opening));
        let mut needed = Needed::default();
        for &number in &numbers {
            disk.replay(number, Some(&number) == numbers.last(), &mut needed)?;
        }
        if let Some(oldest) = needed.oldest.filter(|oldest| *oldest < numbers[0]) {
            return Err(disk.missing(oldest));
        }
        match needed.next.filter(|next| !numbers.contains(next)) {
            _ if is_opening => disk.start_next_file().with_context(cannot)?,
            Some(next) => return Err(disk.missing(next)),
            None if numbers.is_empty() => disk.add_file(0).with_context(cannot)?,
            None => {}
        }
        if needed.oldest.is_none() {
            disk.note_oldest(disk.files[0].number).with_context(cannot)?;
        }
        Ok(disk)
    }

    fn missing(&self, number: u64) -> anyhow::Error {
        anyhow!("{} is missing; restore it from a copy", self.path(number).display())
    }

    fn path(&self, number: u64) -> PathBuf {
        self.dir.join(format!("{number:010}.data"))
    }

    fn add_file(&mut self, number: u64) -> io::Result<()> {
        let mut options = File::options();
        let file = options
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(self.path(number))?
            .into();
        self.files.push_back(DataFile { number, file, length: 0, keys: Vec::new() });
        self.handle.sync_all()
    }

    fn newest(&mut self) -> &mut DataFile {
        self.files.back_mut().expect("there is always a file")
    }

    fn replay(&mut self, number: u64, is_last: bool, needed: &mut Needed) -> Result<()> {
        let path = self.path(number);
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        self.add_file(number)?;
        let index = self.index.clone();
        let data = self.newest();
        while data.length < bytes.len() as u64 {
            let at = data.length;
            let place = |body| Place::Disk { file: data.file.clone(), offset: at + body as u64 };
            match record::parse(&bytes[at as usize..], place) {
                Ok(record) => {
                    data.length += record.length as u64;
                    if record.key == CONTINUED {
                        needed.next = Some(number + 1);
                    } else if let Some(Ok(oldest)) = record.key.strip_prefix(OLDEST).map(str::parse)
                    {
                        needed.oldest = Some(oldest);
                    } else {
                        data.keys.push(record.key.clone());
                        index.write().set(record.key, record.object);
                    }
                }
                Err(Flaw::Torn) if is_last => {
                    data.file.set_len(at)?;
                    break;
                }
                Err(_) => {
                    bail!("{} is damaged at byte {at}; restore it from a copy", path.display())
                }
            }
        }
        // A killed process may have left writes that are readable but not yet on the disk.
        Ok(data.file.sync_data()?)
    }

    /// Works until the last sender has gone.
    pub fn run(mut self, jobs: &mpsc::Receiver<Job>) {
        let mut failure = None::<String>;
        loop {
            let mut batch = Vec::new();
            if failure.is_some() || !self.is_wasteful() {
                let Ok(job) = jobs.recv() else { return };
                batch.push(job);
            }
            batch.extend(jobs.try_iter().take(BATCH_JOBS_MAX));
            let (changes, waiting): (Vec<_>, Vec<_>) =
                batch.into_iter().map(|job| (job.change, job.done)).unzip();
            // After a failed write or sync the files' state is unknown, so no more are tried.
            let written = match &failure {
                None => self.write(changes).map_err(|error| error.to_string()),
                Some(cause) => Err(cause.clone()),
            };
            let outcomes = written.unwrap_or_else(|cause| {
                let refuse = |_| Err(Refusal::Disk(cause.clone()));
                failure = Some(cause.clone());
                waiting.iter().map(refuse).collect()
            });
            for (done, outcome) in waiting.into_iter().zip(outcomes) {
                let _ = done.send(outcome);
            }
        }
    }

    fn file_bytes(&self) -> u64 {
        self.files.iter().map(|data| data.length).sum()
    }

    fn is_wasteful(&self) -> bool {
        let index = self.index.read();
        let overhead = index.key_bytes + (index.objects.len() * HEADER_BYTES) as u64;
        self.file_bytes() > 2 * (index.stored_bytes + overhead) + SLACK_BYTES
    }

    fn write(&mut self, changes: Vec<Change>) -> io::Result<Vec<Result<(), Refusal>>> {
        let before = self.file_bytes();
        let outcomes = changes.into_iter().map(|change| self.stage(change));
        let outcomes = outcomes.collect::<io::Result<_>>()?;
        let emptied = self.is_wasteful() && self.copy_forward(self.file_bytes() - before)?;
        if emptied {
            self.note_oldest(self.files[0].number + 1)?;
        }
        self.newest().file.sync_data()?;
        {
            let mut index = self.index.write();
            self.unsynced.drain().for_each(|(key, object)| index.set(key, object));
        }
        if emptied && let Some(oldest) = self.files.pop_front() {
            fs::remove_file(self.path(oldest.number))?;
            self.handle.sync_all()?;
        }
        Ok(outcomes)
    }

    fn current(&self, key: &str) -> Option<Object> {
        let unsynced = self.unsynced.get(key).cloned();
        unsynced.unwrap_or_else(|| self.index.read().objects.get(key).cloned())
    }

    fn stage(&mut self, change: Change) -> io::Result<Result<(), Refusal>> {
        match change {
            Change::Put { key, object, condition } => {
                if let Err(refusal) = condition.check(self.current(&key).as_ref()) {
                    return Ok(Err(refusal));
                }
                self.append(key, Some(object))?;
            }
            Change::Delete(keys) => keys.into_iter().try_for_each(|key| self.append(key, None))?,
        }
        Ok(Ok(()))
    }

    fn start_next_file(&mut self) -> io::Result<()> {
        self.newest().file.sync_data()?;
        let number = self.newest().number + 1;
        self.add_file(number)?;
        let closed = self.files.len() - 2;
        self.files[closed].write_head(CONTINUED, None)?;
        self.files[closed].file.sync_data()?;
        self.note_oldest(self.files[0].number)
    }

    fn note_oldest(&mut self, number: u64) -> io::Result<()> {
        self.newest().write_head(&format!("{OLDEST}{number}"), None)
    }

    fn append(&mut self, key: String, mut object: Option<Object>) -> io::Result<()> {
        if self.newest().length >= FILE_BYTES {
            self.start_next_file()?;
        }
        let data = self.newest();
        data.write_head(&key, object.as_ref())?;
        if let Some(object) = &mut object {
            data.file.write_all_at(&object.read(0..object.size)?, data.length)?;
            object.place = Place::Disk { file: data.file.clone(), offset: data.length };
            data.length += object.size;
            data.keys.push(key.clone());
        }
        self.unsynced.insert(key, object);
        Ok(())
    }

    /// Moves some live objects out of the oldest file. True once it has none.
    fn copy_forward(&mut self, appended_bytes: u64) -> io::Result<bool> {
        if self.files.len() == 1 {
            self.start_next_file()?;
        }
        let mut copied = 0;
        while copied < appended_bytes + COPY_BYTES {
            let Some(key) = self.files[0].keys.pop() else { return Ok(true) };
            if let Some(object) = self.current(&key)
                && let Place::Disk { file, .. } = &object.place
                && Arc::ptr_eq(file, &self.files[0].file)
            {
                copied += object.size + HEADER_BYTES as u64;
                self.append(key, Some(object))?;
            }
        }
        Ok(false)
    }
}
