//! A VFS without named files: all that it opens is a connection's [`Disk`], or a report's [`Spill`].

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int};
use std::ptr::null;
use std::time::{SystemTime, UNIX_EPOCH};

use fencepost_core::Timestamp;
use fencepost_dbfile::file::{Handle, install, methods};
use libsqlite3_sys as sys;

use crate::{disk::Disk, spill::Spill};

pub const NAME: &CStr = c"fencepost-node";
/// The start of 1970, in SQLite's Julian milliseconds.
const JULIAN_EPOCH: i64 = 210_866_760_000_000;
static METHODS: sys::sqlite3_io_methods = methods::<Disk>();
static SPILL_METHODS: sys::sqlite3_io_methods = methods::<Spill>();

thread_local! {
    /// The disk of the connection that this thread is opening.
    pub static OPENING: Cell<Option<Disk>> = const { Cell::new(None) };
    /// When the state was committed that this thread's statement runs on.
    pub static COMMITTED_AT: Cell<Timestamp> = const { Cell::new(Timestamp(0)) };
    /// Set whenever a statement on this thread asks for the time.
    pub static HAS_READ_CLOCK: Cell<bool> = const { Cell::new(false) };
}

pub fn register() {
    unsafe {
        // Randomness stays the default's.
        let vfs = sys::sqlite3_vfs {
            iVersion: 2,
            szOsFile: size_of::<Handle<Disk>>() as c_int,
            zName: NAME.as_ptr(),
            xOpen: Some(open),
            xDelete: Some(delete),
            xAccess: Some(access),
            xFullPathname: Some(full_pathname),
            xDlOpen: None,
            xCurrentTimeInt64: Some(current_time),
            ..*sys::sqlite3_vfs_find(null())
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
    unsafe {
        (*file).pMethods = null();
        if let Some(disk) = OPENING.take() {
            install(file, &METHODS, disk);
        } else if let Some(spill) = name.is_null().then(Spill::open).flatten() {
            install(file, &SPILL_METHODS, spill);
        } else {
            return sys::SQLITE_CANTOPEN;
        }
        out_flags.as_mut().into_iter().for_each(|out| *out = flags);
    }
    sys::SQLITE_OK
}

/// The last commit may have come from a node whose clock is ahead, and SQL's times must not go back.
unsafe extern "C" fn current_time(_: *mut sys::sqlite3_vfs, time: *mut i64) -> c_int {
    let clock = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
    HAS_READ_CLOCK.set(true);
    unsafe { *time = JULIAN_EPOCH + (clock.max(COMMITTED_AT.get().0) / 1000) as i64 };
    sys::SQLITE_OK
}

extern "C" fn delete(_: *mut sys::sqlite3_vfs, _name: *const c_char, _sync: c_int) -> c_int {
    sys::SQLITE_OK
}

unsafe extern "C" fn access(
    _: *mut sys::sqlite3_vfs,
    _name: *const c_char,
    _flags: c_int,
    found: *mut c_int,
) -> c_int {
    unsafe { *found = 0 };
    sys::SQLITE_OK
}

unsafe extern "C" fn full_pathname(
    _: *mut sys::sqlite3_vfs,
    name: *const c_char,
    capacity: c_int,
    out: *mut c_char,
) -> c_int {
    unsafe { sys::sqlite3_snprintf(capacity, out, c"%s".as_ptr(), name) };
    sys::SQLITE_OK
}
