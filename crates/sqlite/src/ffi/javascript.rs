//! Fails a call from JavaScript, for a driver that drops SQLite's code.
//!
//! better-sqlite3's `.get()` takes a row, and ignores the reset that commits. Nothing can fail the
//! first of those calls after the commit, so only its engine can keep the row from the program.

use std::{
    ffi::{CStr, c_int, c_void},
    mem::transmute_copy,
    ptr::null_mut,
};

use libsqlite3_sys as sys;

use super::callers::{is_in_reset, symbol};
use crate::fault::Fault;

/// An isolate, or a `Local` or `MaybeLocal`. V8 passes each as one pointer, null for none.
type Handle = *mut c_void;

/// Throws `fault` when the running call returns, if that is JavaScript's and resets a statement.
///
/// A driver reports the error of a step itself, and may finalize a statement while it collects
/// garbage or exits, when no script can run.
pub fn throw_at_reset(fault: &Fault) -> Option<()> {
    let (code, words) = match fault.code {
        sys::SQLITE_BUSY_SNAPSHOT => ("SQLITE_BUSY_SNAPSHOT", "database is locked"),
        sys::SQLITE_IOERR_COMMIT_ATOMIC => ("SQLITE_IOERR_COMMIT_ATOMIC", "disk I/O error"),
        sys::SQLITE_PERM => ("SQLITE_PERM", "access permission denied"),
        sys::SQLITE_FULL => ("SQLITE_FULL", "database or disk is full"),
        sys::SQLITE_ERROR => ("SQLITE_ERROR", "SQL logic error"),
        _ => ("SQLITE_IOERR", "disk I/O error"),
    };
    let script = format!("throw Object.assign(new Error('{words}'), {{ code: '{code}' }})");
    // Each name spells out the function's parameters, so a V8 with others has no such symbol.
    unsafe {
        let current: unsafe extern "C" fn() -> Handle = find(c"_ZN2v87Isolate13TryGetCurrentEv")?;
        let is_in_context: unsafe extern "C" fn(Handle) -> bool =
            find(c"_ZN2v87Isolate9InContextEv")?;
        let context: unsafe extern "C" fn(Handle) -> Handle =
            find(c"_ZN2v87Isolate17GetCurrentContextEv")?;
        let string: unsafe extern "C" fn(Handle, *const u8, c_int, c_int) -> Handle =
            find(c"_ZN2v86String11NewFromUtf8EPNS_7IsolateEPKcNS_13NewStringTypeEi")?;
        let compile: unsafe extern "C" fn(Handle, Handle, *mut c_void) -> Handle = find(
            c"_ZN2v86Script7CompileENS_5LocalINS_7ContextEEENS1_INS_6StringEEEPNS_12ScriptOriginE",
        )?;
        let run: unsafe extern "C" fn(Handle, Handle) -> Handle =
            find(c"_ZN2v86Script3RunENS_5LocalINS_7ContextEEE")?;

        let isolate = some(current()).filter(|isolate| is_in_context(*isolate) && is_in_reset())?;
        let context = some(context(isolate))?;
        let source = some(string(isolate, script.as_ptr(), 0, script.len() as c_int))?;
        run(some(compile(context, source, null_mut()))?, context);
    }
    Some(())
}

fn some(handle: Handle) -> Option<Handle> {
    (!handle.is_null()).then_some(handle)
}

unsafe fn find<F>(name: &CStr) -> Option<F> {
    some(symbol(name)).map(|at| unsafe { transmute_copy(&at) })
}
