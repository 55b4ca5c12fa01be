//! A local folder as the target. A lock keeps a second sink out, and each step is a rename.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};

use super::checkpoint::{CHECKPOINT, Checkpoint, Move, NOT_EMPTY, PENDING, TAKEN};

pub struct Folder {
    path: PathBuf,
    /// Holds the lock.
    handle: File,
}

impl Folder {
    pub fn open(path: &Path) -> Result<(Self, Checkpoint)> {
        fs::create_dir_all(path)?;
        let handle = File::open(path)?;
        match handle.try_lock() {
            Err(TryLockError::WouldBlock) => bail!(TAKEN),
            locked => locked?,
        }
        let mut checkpoint = match fs::read(path.join(CHECKPOINT)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let mut names = fs::read_dir(path)?.flatten().map(|entry| entry.file_name());
                ensure!(names.all(|name| name == PENDING || name == "lost+found"), NOT_EMPTY);
                Checkpoint::default()
            }
            json => Checkpoint::parse(&json?)?,
        };
        let folder = Self { path: path.into(), handle };
        fs::create_dir_all(path.join(PENDING))?;
        folder.publish(checkpoint.take_moves())?;
        for stray in fs::read_dir(path.join(PENDING))? {
            fs::remove_file(stray?.path())?;
        }
        Ok((folder, checkpoint))
    }

    pub fn stage(&self, path: &str, bytes: &[u8]) -> Result<()> {
        let mut file = File::create(self.path.join(path))?;
        file.write_all(bytes)?;
        Ok(file.sync_all()?)
    }

    pub fn commit(&self, checkpoint: &mut Checkpoint) -> Result<()> {
        let draft = format!("{PENDING}/checkpoint");
        self.stage(&draft, &checkpoint.to_json())?;
        File::open(self.path.join(PENDING))?.sync_all()?;
        fs::rename(self.path.join(draft), self.path.join(CHECKPOINT))?;
        self.handle.sync_all()?;
        self.publish(checkpoint.take_moves())
    }

    /// Moves committed files into place, unless that was done before a crash.
    fn publish(&self, moves: Vec<Move>) -> Result<()> {
        for Move { from, to } in moves {
            let (from, to) = (self.path.join(from), self.path.join(to));
            if from.try_exists()? {
                let table = to.parent().expect("a file is in its table's folder");
                fs::create_dir_all(table)?;
                fs::rename(from, &to)?;
                File::open(table)?.sync_all()?;
            }
        }
        Ok(self.handle.sync_all()?)
    }
}
