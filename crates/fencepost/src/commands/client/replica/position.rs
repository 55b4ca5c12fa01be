//! The file beside a replica that says which state of which volume it has.
//!
//! Two files cannot change at once. So before each write of the replica, this one is given both the
//! old position and the new, and the sum of the replica's pages tells which is true.

use std::fs::{File, TryLockError};
use std::{io::Read, os::unix::fs::FileExt, path::Path};

use anyhow::{Result, bail, ensure};
use fencepost::{Cursor, Head, VolumeName};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Position {
    /// The sum of the hashes of the replica's pages in this state.
    #[serde(default)]
    pub sum: u64,
    /// Release 0.2 wrote the replica's change counter instead.
    #[serde(default, skip_serializing)]
    counter: Option<u32>,
    /// As `LSN-CHECKSUM`.
    cursor: String,
    /// The commit's time, for people.
    time: String,
    /// The volume's own database header, as the replica's has other counters.
    pub header: Vec<u8>,
}

impl Position {
    pub fn new(sum: u64, head: &Head, header: &[u8]) -> Self {
        let (cursor, time) = (Cursor::from(*head).to_string(), head.time.to_string());
        Self { sum, counter: None, cursor, time, header: header.into() }
    }

    /// Content that may be overwritten, and is not known to be a state of the volume.
    pub fn unknown(sum: u64) -> Self {
        Self { sum, ..Self::default() }
    }

    pub fn cursor(&self) -> Option<Cursor> {
        self.cursor.parse().ok()
    }
}

#[derive(Serialize, Deserialize)]
struct Content {
    volume: VolumeName,
    /// The newest first.
    positions: Vec<Position>,
}

/// Whoever has it open is the replica's only writer.
pub struct PositionFile {
    file: File,
    content: Content,
}

impl PositionFile {
    pub fn open(path: &Path, volume: &VolumeName) -> Result<Self> {
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another `fencepost replica` keeps it"),
            locked => locked?,
        }
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        // If a power cut tore it, the replica is whole all the same, and is taken for a changed one.
        let content = serde_json::from_slice::<Content>(&bytes).ok();
        // A volume of which it has no state, such as a mistyped one, has no claim to it.
        let counts = |it: &Content| {
            it.volume == *volume || it.positions.iter().any(|at| at.cursor().is_some())
        };
        let unknown = || Content { volume: volume.clone(), positions: Vec::new() };
        let content = content.filter(counts).unwrap_or_else(unknown);
        ensure!(
            content.volume == *volume,
            "it is a replica of {}; choose another name",
            content.volume
        );
        Ok(Self { file, content })
    }

    pub fn find(&self, sum: u64, counter: Option<u32>) -> Option<Position> {
        let fits = |old: &&Position| old.counter.map_or(old.sum == sum, |old| Some(old) == counter);
        self.content.positions.iter().find(fits).map(|found| Position { sum, ..found.clone() })
    }

    pub fn is_empty(&self) -> bool {
        self.content.positions.is_empty()
    }

    pub fn write(&mut self, positions: Vec<Position>) -> Result<()> {
        self.content.positions = positions;
        // Spaces cover the end of a longer text, so that one call changes the whole file.
        let width = self.file.metadata()?.len() as usize;
        let text = format!("{:width$}", serde_json::to_string(&self.content)?);
        self.file.write_all_at(text.as_bytes(), 0)?;
        Ok(self.file.sync_data()?)
    }
}
