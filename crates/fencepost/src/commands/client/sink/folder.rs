//! The sink's folder, in which files and cursors advance together.
//!
//! A file is first written to `.pending`, where no query looks. One rename of `checkpoint.json` then
//! commits the cursors with the list of those files, and only after that are they moved into place.
//! After a crash, the listed files are moved and all others deleted, as their rows will come again.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use fencepost::{Cursor, VolumeName};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};

const CHECKPOINT: &str = "checkpoint.json";
const PENDING: &str = ".pending";
/// What a table's name cannot bring into its folder's.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_').remove(b'-');
/// File systems take 255 bytes. A longer name is cut here, and ends in its hash.
const NAME_BYTES_MAX: usize = 200;

#[derive(Default, Serialize, Deserialize)]
struct Checkpoint {
    /// As `LSN-CHECKSUM`.
    cursors: BTreeMap<VolumeName, String>,
    /// Files are numbered from 1 across all tables, and this is the last.
    last_file: u64,
    /// The numbers of the files that it has committed, with their tables' folders.
    files: BTreeMap<u64, String>,
}

pub struct Folder {
    path: PathBuf,
    /// Locked, which keeps a second sink out.
    handle: File,
    is_new: bool,
    cursors: BTreeMap<VolumeName, Cursor>,
    next: Checkpoint,
}

impl Folder {
    pub fn open(path: &Path) -> Result<Self> {
        fs::create_dir_all(path)?;
        let handle = File::open(path)?;
        match handle.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another `fencepost sink` writes to it"),
            locked => locked?,
        }
        let found = match fs::read(path.join(CHECKPOINT)) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            text => Some(serde_json::from_slice(&text?).context("its checkpoint.json is damaged")?),
        };
        let (is_new, next): (_, Checkpoint) = (found.is_none(), found.unwrap_or_default());
        // Starting over among old files would repeat their rows.
        let is_ours =
            |entry: fs::DirEntry| entry.file_name() == PENDING || entry.file_name() == "lost+found";
        ensure!(
            !is_new || fs::read_dir(path)?.flatten().all(is_ours),
            "it has other files, and no {CHECKPOINT}; choose an empty folder"
        );
        let cursors = next.cursors.iter().map(|(volume, text)| Ok((volume.clone(), text.parse()?)));
        let cursors = cursors.collect::<Result<_>>()?;
        let mut folder = Self { path: path.into(), handle, is_new, cursors, next };
        fs::create_dir_all(path.join(PENDING))?;
        folder.publish()?;
        for stray in fs::read_dir(path.join(PENDING))? {
            fs::remove_file(stray?.path())?;
        }
        Ok(folder)
    }

    /// Whether it had no checkpoint when it was opened.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// The cursors that it had then.
    pub fn cursors(&self) -> &BTreeMap<VolumeName, Cursor> {
        &self.cursors
    }

    /// Writes a file of a table. It appears with the next commit.
    pub fn add(&mut self, table: &str, write: impl FnOnce(&File) -> Result<()>) -> Result<()> {
        self.next.last_file += 1;
        self.next.files.insert(self.next.last_file, folder_name(table));
        let file = File::create(self.pending(self.next.last_file))?;
        write(&file)?;
        Ok(file.sync_all()?)
    }

    /// Makes the added files appear, as the rows up to these cursors.
    pub fn commit(&mut self, cursors: &[(VolumeName, Cursor)]) -> Result<()> {
        self.next
            .cursors
            .extend(cursors.iter().map(|(volume, at)| (volume.clone(), at.to_string())));
        let draft = self.path.join(PENDING).join("checkpoint");
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec(&self.next)?)?;
        file.sync_all()?;
        File::open(self.path.join(PENDING))?.sync_all()?;
        fs::rename(draft, self.path.join(CHECKPOINT))?;
        self.handle.sync_all()?;
        self.publish()
    }

    /// Moves the committed files into place, unless that was done before a crash.
    fn publish(&mut self) -> Result<()> {
        for (number, table) in std::mem::take(&mut self.next.files) {
            let (from, table) = (self.pending(number), self.path.join(table));
            if from.try_exists()? {
                fs::create_dir_all(&table)?;
                fs::rename(from, table.join(format!("{number:012}.parquet")))?;
                File::open(table)?.sync_all()?;
            }
        }
        Ok(self.handle.sync_all()?)
    }

    fn pending(&self, number: u64) -> PathBuf {
        self.path.join(PENDING).join(number.to_string())
    }
}

fn folder_name(table: &str) -> String {
    let name = utf8_percent_encode(table, ESCAPED).to_string();
    if (1..=NAME_BYTES_MAX).contains(&name.len()) {
        return name;
    }
    let hash = fencepost_bucket::envelope::checksum(table.as_bytes());
    format!("{name:.NAME_BYTES_MAX$}~{hash:016x}")
}
