//! A local folder as the target. Each step is a rename.
//!
//! A lock keeps a lone sink apart from all others. Workers take no turns by a lock, as one that froze
//! with it would stop the rest. They replace the checkpoint by the compare-and-swap in
//! [`Folder::replace`].

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use fencepost_bucket::Version;

use super::checkpoint::{CHECKPOINT, Move, NOT_EMPTY, PENDING, Role, TAKEN};

/// The file system's own, if the target is its root.
const LOST_AND_FOUND: &str = "lost+found";

pub struct Folder {
    path: PathBuf,
    /// Holds the lock.
    handle: File,
}

impl Folder {
    pub fn open(path: &Path, role: Role) -> Result<Self> {
        let has_begun = || path.join(CHECKPOINT).try_exists();
        ensure!(role != Role::Guest || has_begun()?, "no sink has written to it");
        fs::create_dir_all(path)?;
        let handle = File::open(path)?;
        let locked = match role {
            Role::Alone => handle.try_lock(),
            Role::Worker => handle.try_lock_shared(),
            Role::Guest => Ok(()),
        };
        match locked {
            Err(TryLockError::WouldBlock) => bail!(TAKEN),
            locked => locked?,
        }
        let mut names = fs::read_dir(path)?.flatten().map(|entry| entry.file_name());
        let is_empty = names.all(|name| name == PENDING || name == LOST_AND_FOUND);
        ensure!(is_empty || has_begun()?, NOT_EMPTY);
        fs::create_dir_all(path.join(PENDING))?;
        Ok(Self { path: path.into(), handle })
    }

    /// The checkpoint. Its text is its version.
    pub fn read(&self) -> Result<Option<(Bytes, Version)>> {
        let json = if_there(fs::read(self.path.join(CHECKPOINT)))?;
        Ok(json.map(|json| (json.clone().into(), version_of(&json))))
    }

    pub fn stage(&self, path: &str, bytes: &[u8]) -> Result<()> {
        let mut file = File::create(self.path.join(path))?;
        file.write_all(bytes)?;
        Ok(file.sync_all()?)
    }

    /// Replaces the checkpoint if it is still `last`, and gives the new version.
    ///
    /// A run places its bid, deletes all other bids, checks the checkpoint, and renames its bid over
    /// it. Of two runs, at least one sees the other's bid. It either deletes that, so that the other's
    /// rename fails, or comes after that rename, and finds the checkpoint changed.
    pub fn replace(&self, last: Option<&Version>, json: &[u8]) -> Result<Option<Version>> {
        let (bids, name) = (format!("{PENDING}/bid-"), rand::random::<u64>());
        let (draft, bid) = (format!("{PENDING}/draft-{name}"), format!("{bids}{name}"));
        // The slow part comes before the bid, which others would delete meanwhile.
        self.stage(&draft, json)?;
        File::open(self.path.join(PENDING))?.sync_all()?;
        self.rename(&draft, &bid)?;
        let mut rivals = self.pending()?;
        rivals.retain(|path| path.starts_with(&bids) && *path != bid);
        self.delete(&rivals)?;
        let is_current = self.read()?.map(|(_, version)| version).as_ref() == last;
        if is_current && self.rename(&bid, CHECKPOINT)? {
            return Ok(Some(version_of(json)));
        }
        self.delete(&[bid]).map(|()| None)
    }

    /// Moves committed files into place, unless another run has done that.
    pub fn publish(&self, moves: Vec<Move>) -> Result<()> {
        // After a loss of power, no file may be in place without its checkpoint.
        self.handle.sync_all()?;
        for Move { from, to } in moves {
            let table = self.path.join(Path::new(&to).parent().expect("it is in a table's folder"));
            if self.path.join(&from).try_exists()? {
                fs::create_dir_all(&table)?;
                let is_moved = self.rename(&from, &to)? || !self.path.join(&from).try_exists()?;
                ensure!(is_moved, "{} has vanished", table.display());
            }
            if_there(File::open(table))?.map(|table| table.sync_all()).transpose()?;
        }
        Ok(self.handle.sync_all()?)
    }

    pub fn pending(&self) -> Result<Vec<String>> {
        let path = |entry: fs::DirEntry| format!("{PENDING}/{}", entry.file_name().display());
        fs::read_dir(self.path.join(PENDING))?.map(|entry| Ok(path(entry?))).collect()
    }

    /// All that is in its folders, with the sizes.
    pub fn files(&self) -> Result<BTreeMap<String, usize>> {
        let mut files = BTreeMap::new();
        for folder in fs::read_dir(&self.path)? {
            let name = folder?.file_name();
            if name == PENDING || name == LOST_AND_FOUND || !self.path.join(&name).is_dir() {
                continue;
            }
            for file in fs::read_dir(self.path.join(&name))? {
                let file = file?;
                let path = format!("{}/{}", name.display(), file.file_name().display());
                files.insert(path, file.metadata()?.len() as usize);
            }
        }
        Ok(files)
    }

    pub fn get(&self, path: &str) -> Result<Option<Bytes>> {
        Ok(if_there(fs::read(self.path.join(path)))?.map(Bytes::from))
    }

    pub fn delete(&self, paths: &[String]) -> Result<()> {
        for path in paths.iter().map(|path| self.path.join(path)) {
            // A target that comes from a bucket may have the folder of a trial.
            if_there(if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) })?;
        }
        Ok(())
    }

    /// Tells whether the file was there.
    fn rename(&self, from: &str, to: &str) -> Result<bool> {
        Ok(if_there(fs::rename(self.path.join(from), self.path.join(to)))?.is_some())
    }
}

fn version_of(json: &[u8]) -> Version {
    String::from_utf8_lossy(json).into_owned()
}

fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_runs_replace_the_same_checkpoint() {
        let folder = tempfile::tempdir().unwrap();
        let count = || {
            let (folder, mut wins) = (Folder::open(folder.path(), Role::Worker).unwrap(), 0);
            while wins < 25 {
                let last = folder.read().unwrap().map(|(_, version)| version);
                let next = last.as_ref().map_or(1, |text| text.parse::<u32>().unwrap() + 1);
                let won = folder.replace(last.as_ref(), next.to_string().as_bytes()).unwrap();
                wins += u32::from(won.is_some());
            }
        };
        std::thread::scope(|scope| (0..6).for_each(|_| drop(scope.spawn(count))));
        assert_eq!(fs::read_to_string(folder.path().join(CHECKPOINT)).unwrap(), "150");
    }
}
