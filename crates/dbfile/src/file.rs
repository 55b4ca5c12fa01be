//! A file that SQLite can open, and the C methods that lead to it.

use std::ffi::{c_int, c_void};
use std::slice;

use fencepost_core::PAGE_BYTES;
use libsqlite3_sys as sys;

/// What SQLite needs of a database file and of its journal alike.
pub trait File {
    /// Why a call failed.
    type Error;

    /// Fills `buffer` from `offset`, and returns how many bytes there were before the end.
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Self::Error>;

    /// Replaces the bytes at `offset`.
    fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), Self::Error>;

    /// Sets the size in bytes.
    fn truncate(&mut self, size: u64) -> Result<(), Self::Error>;

    /// The size in bytes.
    fn size(&mut self) -> Result<u64, Self::Error>;
}

/// A file that keeps or tells its errors, since SQLite takes only a number.
pub trait Reporting: File {
    /// The code for SQLite.
    fn fail(&mut self, error: Self::Error) -> c_int;
}

/// What lies in the memory that SQLite sets aside for a file.
#[repr(C)]
pub struct Handle<F> {
    base: sys::sqlite3_file,
    file: *mut F,
}

/// The methods of a file that needs no locks. Version 1 has no shared memory, so SQLite declines
/// WAL mode by itself.
pub const fn methods<F: Reporting>() -> sys::sqlite3_io_methods {
    sys::sqlite3_io_methods {
        iVersion: 1,
        xClose: Some(close::<F>),
        xRead: Some(read::<F>),
        xWrite: Some(write::<F>),
        xTruncate: Some(truncate::<F>),
        xSync: Some(nothing),
        xFileSize: Some(size::<F>),
        xLock: Some(nothing),
        xUnlock: Some(nothing),
        xCheckReservedLock: Some(is_reserved),
        xFileControl: Some(no_control),
        xSectorSize: Some(sector_size),
        xDeviceCharacteristics: Some(characteristics),
        xShmMap: None,
        xShmLock: None,
        xShmBarrier: None,
        xShmUnmap: None,
        xFetch: None,
        xUnfetch: None,
    }
}

/// Makes `handle` an open file.
///
/// # Safety
/// It must have room for a [`Handle`], and `methods` must be those for `F`.
pub unsafe fn install<F>(
    handle: *mut sys::sqlite3_file,
    methods: &'static sys::sqlite3_io_methods,
    file: F,
) {
    let base = sys::sqlite3_file { pMethods: methods };
    unsafe { handle.cast::<Handle<F>>().write(Handle { base, file: Box::into_raw(file.into()) }) }
}

/// The file behind a handle.
///
/// # Safety
/// An `F` must be installed there, and not be borrowed.
pub unsafe fn file<'a, F>(handle: *mut sys::sqlite3_file) -> &'a mut F {
    unsafe { &mut *(*handle.cast::<Handle<F>>()).file }
}

/// Calls a method of the [`file()`], and gives the code for SQLite.
///
/// # Safety
/// As for [`file()`].
pub unsafe fn call<F: Reporting>(
    handle: *mut sys::sqlite3_file,
    method: impl FnOnce(&mut F) -> Result<(), F::Error>,
) -> c_int {
    let file = unsafe { file(handle) };
    method(file).map_or_else(|fault| file.fail(fault), |()| sys::SQLITE_OK)
}

unsafe extern "C" fn close<F>(handle: *mut sys::sqlite3_file) -> c_int {
    drop(unsafe { Box::from_raw((*handle.cast::<Handle<F>>()).file) });
    sys::SQLITE_OK
}

unsafe extern "C" fn read<F: Reporting>(
    handle: *mut sys::sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let file = unsafe { file::<F>(handle) };
    let buffer = unsafe { slice::from_raw_parts_mut(buffer.cast(), length as usize) };
    match file.read(offset as u64, buffer) {
        Ok(done) if done == buffer.len() => sys::SQLITE_OK,
        Ok(done) => {
            buffer[done..].fill(0);
            sys::SQLITE_IOERR_SHORT_READ
        }
        Err(fault) => file.fail(fault),
    }
}

unsafe extern "C" fn write<F: Reporting>(
    handle: *mut sys::sqlite3_file,
    data: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    unsafe {
        let data = slice::from_raw_parts(data.cast(), length as usize);
        call(handle, |file: &mut F| file.write(offset as u64, data))
    }
}

unsafe extern "C" fn truncate<F: Reporting>(handle: *mut sys::sqlite3_file, size: i64) -> c_int {
    unsafe { call(handle, |file: &mut F| file.truncate(size as u64)) }
}

unsafe extern "C" fn size<F: Reporting>(handle: *mut sys::sqlite3_file, out: *mut i64) -> c_int {
    unsafe { call(handle, |file: &mut F| file.size().map(|size| *out = size as i64)) }
}

extern "C" fn nothing(_: *mut sys::sqlite3_file, _: c_int) -> c_int {
    sys::SQLITE_OK
}

extern "C" fn no_control(_: *mut sys::sqlite3_file, _: c_int, _: *mut c_void) -> c_int {
    sys::SQLITE_NOTFOUND
}

/// Asked only about a journal left over, which a volume never has.
unsafe extern "C" fn is_reserved(_: *mut sys::sqlite3_file, out: *mut c_int) -> c_int {
    unsafe { *out = 0 };
    sys::SQLITE_OK
}

extern "C" fn sector_size(_: *mut sys::sqlite3_file) -> c_int {
    PAGE_BYTES as c_int
}

extern "C" fn characteristics(_: *mut sys::sqlite3_file) -> c_int {
    sys::SQLITE_IOCAP_SAFE_APPEND
        | sys::SQLITE_IOCAP_SEQUENTIAL
        | sys::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}
