//! The methods of an open database or journal.

use std::{
    ffi::{c_char, c_int, c_void},
    slice,
};

use fencepost_client::PAGE_BYTES;
use libsqlite3_sys as sys;

use super::{give, report, text};
use crate::{
    database::Database,
    fault::{Fault, Result},
    file::File,
    journal::Journal,
    pragma,
    statement::Kind,
};

/// What lies in the memory that SQLite sets aside for a file.
#[repr(C)]
pub struct Handle<F> {
    base: sys::sqlite3_file,
    file: *mut F,
}

pub trait Reporting: File {
    /// The code for SQLite.
    fn fail(&mut self, fault: Fault) -> c_int;
}

impl Reporting for Journal {
    fn fail(&mut self, fault: Fault) -> c_int {
        report("the journal's temporary file", &fault)
    }
}

impl Reporting for Database {
    fn fail(&mut self, mut fault: Fault) -> c_int {
        let code = if self.should_rerun(&fault) {
            // SQLite answers this code by rolling back and running the statement again.
            sys::SQLITE_SCHEMA
        } else {
            // A blob is saved as it is closed, and some drivers drop the code that closing returns.
            fault.is_routine &= !self.connection.is_running(Kind::Blob);
            report(self.name(), &fault)
        };
        self.last_error = Some(fault.message);
        code
    }
}

pub static JOURNAL: sys::sqlite3_io_methods = methods::<Journal>();

pub static DATABASE: sys::sqlite3_io_methods = sys::sqlite3_io_methods {
    xLock: Some(lock),
    xUnlock: Some(unlock),
    xFileControl: Some(control),
    ..methods::<Database>()
};

/// Version 1 has no shared memory, so SQLite declines WAL mode by itself.
const fn methods<F: Reporting>() -> sys::sqlite3_io_methods {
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

/// `methods` must be those for `F`.
pub unsafe fn install<F>(
    handle: *mut sys::sqlite3_file,
    methods: &'static sys::sqlite3_io_methods,
    file: F,
) {
    let base = sys::sqlite3_file { pMethods: methods };
    unsafe { handle.cast::<Handle<F>>().write(Handle { base, file: Box::into_raw(file.into()) }) }
}

/// The volume behind a handle, if it is one.
pub unsafe fn database<'a>(handle: *mut sys::sqlite3_file) -> Option<&'a mut Database> {
    unsafe { std::ptr::eq(handle.as_ref()?.pMethods, &DATABASE).then(|| file(handle)) }
}

unsafe fn file<'a, F>(handle: *mut sys::sqlite3_file) -> &'a mut F {
    unsafe { &mut *(*handle.cast::<Handle<F>>()).file }
}

unsafe fn call<F: Reporting>(
    handle: *mut sys::sqlite3_file,
    method: impl FnOnce(&mut F) -> Result<()>,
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

unsafe extern "C" fn lock(handle: *mut sys::sqlite3_file, level: c_int) -> c_int {
    let lock = match level {
        sys::SQLITE_LOCK_SHARED => Database::lock_to_read,
        sys::SQLITE_LOCK_RESERVED => Database::lock_to_write,
        _ => Database::lock_to_commit,
    };
    unsafe { call(handle, lock) }
}

unsafe extern "C" fn unlock(handle: *mut sys::sqlite3_file, level: c_int) -> c_int {
    let database = unsafe { file::<Database>(handle) };
    if level == sys::SQLITE_LOCK_SHARED {
        database.unlock_writing()
    } else {
        database.unlock()
    }
    sys::SQLITE_OK
}

unsafe extern "C" fn control(
    handle: *mut sys::sqlite3_file,
    operation: c_int,
    argument: *mut c_void,
) -> c_int {
    unsafe {
        match operation {
            sys::SQLITE_FCNTL_PDB => {
                let connection = &mut file::<Database>(handle).connection;
                connection.is_shared = !connection.db.is_null();
                (connection.db, connection.file) = (argument.cast(), handle);
                sys::SQLITE_OK
            }
            sys::SQLITE_FCNTL_BUSYHANDLER => {
                file::<Database>(handle).connection.busy_handler = argument.cast();
                sys::SQLITE_OK
            }
            // Unlike xSync it comes whatever `synchronous` says. Its argument names a super-journal.
            sys::SQLITE_FCNTL_SYNC => {
                call(handle, |db: &mut Database| db.sync(!argument.is_null()))
            }
            sys::SQLITE_FCNTL_COMMIT_PHASETWO => call(handle, Database::finish_commit),
            sys::SQLITE_FCNTL_PRAGMA => answer_pragma(handle, argument.cast()),
            sys::SQLITE_FCNTL_VFSNAME => {
                *argument.cast() = give("fencepost");
                sys::SQLITE_OK
            }
            _ => sys::SQLITE_NOTFOUND,
        }
    }
}

/// `words` has room for the answer, then the pragma's name and its value.
unsafe fn answer_pragma(handle: *mut sys::sqlite3_file, words: *mut *mut c_char) -> c_int {
    unsafe {
        let (Some(name), Some(value)) = (text(*words.add(1)), text(*words.add(2))) else {
            return sys::SQLITE_NOTFOUND;
        };
        if name.eq_ignore_ascii_case("busy_timeout") {
            file::<Database>(handle).connection.chose_timeout = true;
        }
        let (code, answer) = match pragma::intercept(&name, &value) {
            Ok(None) => return sys::SQLITE_NOTFOUND,
            Ok(Some(answer)) => (sys::SQLITE_OK, give(answer)),
            Err(fault) => (fault.code, give(&fault.message)),
        };
        *words = answer;
        code
    }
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
