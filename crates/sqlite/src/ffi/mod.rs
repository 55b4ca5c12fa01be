//! Everything that touches C. SQLite holds the connection's mutex during each call, and passes
//! pointers that are valid for that call; every `unsafe` here rests on those two facts.
//!
//! A panic cannot unwind out of an `extern "C"` function: it aborts the process.

mod authorizer;
mod chained;
mod connection;
mod databases;
mod decimals;
mod effects;
mod functions;
mod leftover;
mod methods;
mod released;
mod routines;
mod savepoints;
mod schema;
pub mod signals;
mod vfs;

use std::{
    borrow::Cow,
    ffi::{CStr, CString, c_char, c_int},
    io::Write,
};

pub use connection::{Connection, Progress};
pub use decimals::{Probe, decimals};
pub use leftover::Leftover;
use libsqlite3_sys as sys;
use routines::api;
pub use schema::Mark;

use crate::fault::Fault;

/// Registers the VFS, and the SQL functions on this and every later connection.
///
/// # Safety
/// Only SQLite may call it, when it loads the extension.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn sqlite3_fencepostsqlite_init(
    db: *mut sys::sqlite3,
    _error: *mut *mut c_char,
    table: *const sys::sqlite3_api_routines,
) -> c_int {
    unsafe {
        if let Err(fault) = routines::load(table) {
            return report("loading", &fault);
        }
        let codes = [vfs::register(), functions::register_everywhere(db)];
        let failed = codes.into_iter().find(|code| *code != sys::SQLITE_OK);
        failed.unwrap_or(sys::SQLITE_OK_LOAD_PERMANENTLY)
    }
}

/// Says why a call failed, and returns its code.
///
/// SQLite has no way for a VFS to word an error, and few applications listen to its log. So what
/// a retry cannot cure also goes to standard error.
pub fn report(subject: &str, fault: &Fault) -> c_int {
    let line = format!("fencepost: {}: {}", subject.escape_debug(), fault.message);
    if !fault.is_routine {
        // A closed standard error is no reason to fail differently.
        let _ = writeln!(std::io::stderr(), "{line}");
    }
    if let (Some(api), Ok(line)) = (routines::loaded(), CString::new(line)) {
        unsafe { (api.sqlite3_log)(fault.code, c"%s".as_ptr(), line.as_ptr()) };
    }
    fault.code
}

unsafe fn text<'a>(pointer: *const c_char) -> Option<Cow<'a, str>> {
    (!pointer.is_null()).then(|| unsafe { CStr::from_ptr(pointer) }.to_string_lossy())
}

/// A copy for SQLite to free, or null if there is no memory.
unsafe fn give(text: &str) -> *mut c_char {
    unsafe {
        let copy = (api().sqlite3_malloc64)(text.len() as u64 + 1).cast::<u8>();
        if !copy.is_null() {
            copy.copy_from(text.as_ptr(), text.len());
            copy.add(text.len()).write(0);
        }
        copy.cast()
    }
}
