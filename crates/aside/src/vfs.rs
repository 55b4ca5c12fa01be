//! Opens local [`Pages`] as an SQLite database. The sorter's files are the default VFS's.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int};
use std::sync::{Arc, Once};
use std::{io, ptr::null};

use anyhow::Result;
use fencepost_client::{PAGE_BYTES, PageNo};
use fencepost_dbfile::file::{File, Handle, Reporting, install, methods};
use fencepost_dbfile::header;
use libsqlite3_sys as sys;
use rusqlite::{Connection, OpenFlags, config::DbConfig};

use crate::layer::Layer;

const NAME: &CStr = c"fencepost-aside";
static METHODS: sys::sqlite3_io_methods = methods::<Disk>();

thread_local! {
    /// The disk of the connection that this thread is opening.
    static OPENING: Cell<Option<Disk>> = const { Cell::new(None) };
}

/// The pages of a database that only one connection writes.
pub trait Pages {
    /// Fills `buffer` with a part of one page. A page past the end is zeros.
    fn read_at(&self, page: PageNo, offset: usize, buffer: &mut [u8]) -> io::Result<()>;
    /// Replaces a page.
    fn write(&self, page: PageNo, data: &[u8]) -> io::Result<()>;
    /// The database's size.
    fn page_count(&self) -> u32;

    /// Only `auto_vacuum` and `VACUUM` shrink a database.
    fn truncate(&self, _page_count: u32) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl Pages for Layer {
    fn read_at(&self, page: PageNo, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.read_at(page, offset, buffer)
    }

    fn write(&self, page: PageNo, data: &[u8]) -> io::Result<()> {
        self.write(page, data)
    }

    fn page_count(&self) -> u32 {
        self.page_count()
    }
}

/// The connection has no journal, so after an error the layer is of no more use.
pub fn connect(layer: &Arc<Layer>) -> Result<Connection> {
    layer.write(0, &header::translate(&layer.read(0)?, 0))?;
    open_pages(layer.clone(), "OFF")
}

/// A connection that runs no foreign keys, and only temporary triggers. The `journal_mode` is `OFF`
/// or `MEMORY`, and the first page must not ask for a write-ahead log.
pub fn open_pages(pages: Arc<dyn Pages>, journal_mode: &str) -> Result<Connection> {
    static REGISTERED: Once = Once::new();
    REGISTERED.call_once(register);
    OPENING.set(Some(Disk(pages)));
    let db = Connection::open_with_flags_and_vfs("/fencepost-aside", OpenFlags::default(), NAME)?;
    db.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    db.pragma_update(None, "journal_mode", journal_mode)?;
    db.execute_batch("PRAGMA foreign_keys = OFF; PRAGMA cache_size = -16384")?;
    Ok(db)
}

fn register() {
    // SAFETY: SQLite has a default VFS, and the copy of it lives for ever.
    unsafe {
        let default = *sys::sqlite3_vfs_find(null());
        let vfs = sys::sqlite3_vfs {
            szOsFile: default.szOsFile.max(size_of::<Handle<Disk>>() as c_int),
            zName: NAME.as_ptr(),
            xOpen: Some(open),
            xAccess: Some(access),
            ..default
        };
        sys::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0);
    }
}

unsafe extern "C" fn open(
    _: *mut sys::sqlite3_vfs,
    name: *const c_char,
    file: *mut sys::sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    // SAFETY: `file` has room for either VFS's handle.
    unsafe {
        let Some(disk) = OPENING.take() else {
            let default = sys::sqlite3_vfs_find(null());
            let open = (*default).xOpen.expect("every VFS opens files");
            return open(default, name, file, flags, out_flags);
        };
        install(file, &METHODS, disk);
        out_flags.as_mut().into_iter().for_each(|out| *out = flags);
    }
    sys::SQLITE_OK
}

/// No journal is ever left over.
unsafe extern "C" fn access(
    _: *mut sys::sqlite3_vfs,
    _name: *const c_char,
    _flags: c_int,
    found: *mut c_int,
) -> c_int {
    // SAFETY: SQLite gives a place for the answer.
    unsafe { *found = 0 };
    sys::SQLITE_OK
}

struct Disk(Arc<dyn Pages>);

impl File for Disk {
    type Error = io::Error;

    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let (page, within) = (offset / PAGE_BYTES as u64, offset as usize % PAGE_BYTES);
        self.0.read_at(page as PageNo, within, buffer).map(|()| buffer.len())
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.write((offset / PAGE_BYTES as u64) as PageNo, data)
    }

    fn truncate(&mut self, bytes: u64) -> io::Result<()> {
        self.0.truncate((bytes / PAGE_BYTES as u64) as u32)
    }

    fn size(&mut self) -> io::Result<u64> {
        Ok(u64::from(self.0.page_count()) * PAGE_BYTES as u64)
    }
}

impl Reporting for Disk {
    fn fail(&mut self, error: io::Error) -> c_int {
        if error.kind() == io::ErrorKind::StorageFull {
            sys::SQLITE_FULL
        } else {
            sys::SQLITE_IOERR
        }
    }
}
