//! The rollback journal of a volume. It serves savepoints and rollbacks, and never recovery,
//! since a commit is atomic. So it is private to its connection, and is never synced.

use std::io::{Read, Seek, SeekFrom, Write};

use fencepost_dbfile::file::File;
use tempfile::SpooledTempFile;

use crate::{
    fault::{Fault, Result},
    process::{Bound, Process},
};

/// A longer journal moves to a temporary file.
const MEMORY_BYTES_MAX: usize = 8 << 20;

/// A forked child shares the file and its offset, and would use both when it rolls back.
pub struct Journal(Bound<SpooledTempFile>);

impl Journal {
    pub fn new() -> Result<Self> {
        Ok(Self(Process::current()?.bind(SpooledTempFile::new(MEMORY_BYTES_MAX))))
    }
}

impl File for Journal {
    type Error = Fault;

    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let length = self.size()?.saturating_sub(offset).min(buffer.len() as u64) as usize;
        self.0.get()?.seek(SeekFrom::Start(offset))?;
        self.0.get()?.read_exact(&mut buffer[..length])?;
        Ok(length)
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        self.0.get()?.seek(SeekFrom::Start(offset))?;
        Ok(self.0.get()?.write_all(data)?)
    }

    fn truncate(&mut self, size: u64) -> Result<()> {
        Ok(self.0.get()?.set_len(size)?)
    }

    fn size(&mut self) -> Result<u64> {
        Ok(self.0.get()?.seek(SeekFrom::End(0))?)
    }
}
