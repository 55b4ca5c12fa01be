//! The temporary files of a [report](crate::reports): its sorts, and its tables of groups.
//!
//! They have no names, so the system removes them when they are closed, also by a crash.

use std::cell::RefCell;
use std::os::unix::fs::FileExt;
use std::{ffi::c_int, fs, io, path::PathBuf, sync::OnceLock};

use fencepost_dbfile::file::{File, Reporting};

use crate::Failure;
use crate::limits::{SPILL_BYTES_MAX, spill_free_bytes_min};
use crate::reports::{self, check_time};

/// The disk's free space is looked at before a report's files grow by this much.
const STEP_BYTES: u64 = 16 << 20;

static FOLDER: OnceLock<PathBuf> = OnceLock::new();

thread_local! {
    /// A report has its thread to itself.
    static ACCOUNT: RefCell<Account> = RefCell::default();
}

#[derive(Default)]
struct Account {
    bytes: u64,
    /// So much is known to fit.
    granted_bytes: u64,
    failure: Option<Failure>,
}

pub struct Spill {
    file: fs::File,
    bytes: u64,
}

pub fn keep_in(folder: PathBuf) {
    FOLDER.get_or_init(|| folder);
}

/// Why a file of this thread has failed, if one has.
pub fn take_failure() -> Option<Failure> {
    ACCOUNT.with_borrow_mut(|account| account.failure.take())
}

fn note(failure: Failure) {
    ACCOUNT.with_borrow_mut(|account| _ = account.failure.get_or_insert(failure));
}

fn of_disk(error: io::Error) -> Failure {
    Failure::too_large(format!("this read needs temporary files, which failed with \"{error}\""))
}

impl Spill {
    /// `None` unless this thread runs a report, and the disk allows it.
    pub fn open() -> Option<Self> {
        let folder = FOLDER.get().filter(|_| reports::is_here())?;
        let file = tempfile::tempfile_in(folder).map_err(|error| note(of_disk(error))).ok()?;
        Some(Self { file, bytes: 0 })
    }

    fn note_size(&mut self, bytes: u64) -> Result<(), Failure> {
        let before = std::mem::replace(&mut self.bytes, bytes);
        let count = |account: &mut Account| {
            account.bytes = (account.bytes + bytes).saturating_sub(before);
            if account.bytes > account.granted_bytes {
                self.check_room(account.bytes)?;
                account.granted_bytes = account.bytes + STEP_BYTES;
            }
            account.granted_bytes = account.granted_bytes.min(account.bytes + STEP_BYTES);
            Ok(())
        };
        ACCOUNT.with_borrow_mut(count)
    }

    fn check_room(&self, all_bytes: u64) -> Result<(), Failure> {
        let disk = rustix::fs::fstatvfs(&self.file).map_err(|error| of_disk(error.into()))?;
        let [size, free] = [disk.f_blocks, disk.f_bavail].map(|blocks| blocks * disk.f_frsize);
        let what = if all_bytes > SPILL_BYTES_MAX {
            format!("this read needs more than {} GiB of temporary files", SPILL_BYTES_MAX >> 30)
        } else if free < spill_free_bytes_min(size) + STEP_BYTES {
            "this read needs temporary files, and the disk of the node's --cache-dir is full".into()
        } else {
            return Ok(());
        };
        Err(Failure::too_large(what))
    }
}

impl Drop for Spill {
    fn drop(&mut self) {
        drop(self.note_size(0));
    }
}

impl File for Spill {
    type Error = Failure;

    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Failure> {
        check_time()?;
        let length = self.bytes.saturating_sub(offset).min(buffer.len() as u64) as usize;
        self.file.read_exact_at(&mut buffer[..length], offset).map(|()| length).map_err(of_disk)
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), Failure> {
        check_time()?;
        self.note_size(self.bytes.max(offset + data.len() as u64))?;
        self.file.write_all_at(data, offset).map_err(of_disk)
    }

    fn truncate(&mut self, size: u64) -> Result<(), Failure> {
        self.note_size(size)?;
        self.file.set_len(size).map_err(of_disk)
    }

    fn size(&mut self) -> Result<u64, Failure> {
        Ok(self.bytes)
    }
}

impl Reporting for Spill {
    fn fail(&mut self, failure: Failure) -> c_int {
        note(failure);
        libsqlite3_sys::SQLITE_IOERR
    }
}
