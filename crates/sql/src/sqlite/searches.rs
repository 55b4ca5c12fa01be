//! Stand-ins for SQLite's functions whose time is the product of two arguments' lengths.
//!
//! SQLite cannot interrupt a function, and two values of a few MiB would keep one of these busy for
//! hours. So each stand-in checks that product and the deadline, and then calls the real function.

use std::ffi::{CStr, c_int};
use std::ptr::null_mut;

use libsqlite3_sys as sys;

use super::memory;

/// The products that take about a second, for comparing in bulk and for doing so by character.
const IN_BULK: u64 = 1 << 34;
const BY_CHARACTER: u64 = 1 << 28;
/// Brief work gets one part in this many of them.
const BRIEF_SHARE: u64 = 1024;

/// Each with its name, its arguments and its limit.
const SEARCHES: [(&CStr, c_int, u64); 6] = [
    (c"instr", 2, IN_BULK),
    (c"replace", 3, IN_BULK),
    (c"trim", 2, BY_CHARACTER),
    (c"ltrim", 2, BY_CHARACTER),
    (c"rtrim", 2, BY_CHARACTER),
    (c"unhex", 2, BY_CHARACTER),
];

unsafe extern "C" {
    /// Calls the built-in function that the running one hides. `sqlite-build` adds this to SQLite.
    fn fencepost_call_built_in(
        context: *mut sys::sqlite3_context,
        count: c_int,
        arguments: *mut *mut sys::sqlite3_value,
    );
}

/// Gives SQLite's result codes.
pub unsafe fn install(db: *mut sys::sqlite3) -> impl Iterator<Item = c_int> {
    let stand_ins = [call::<0>, call::<1>, call::<2>, call::<3>, call::<4>, call::<5>];
    let flags = sys::SQLITE_UTF8 | sys::SQLITE_DETERMINISTIC | sys::SQLITE_INNOCUOUS;
    SEARCHES.into_iter().zip(stand_ins).map(move |((name, count, _), call)| unsafe {
        let (name, call) = (name.as_ptr(), Some(call));
        sys::sqlite3_create_function_v2(db, name, count, flags, null_mut(), call, None, None, None)
    })
}

unsafe extern "C" fn call<const WHICH: usize>(
    context: *mut sys::sqlite3_context,
    count: c_int,
    arguments: *mut *mut sys::sqlite3_value,
) {
    unsafe {
        let values = std::slice::from_raw_parts(arguments, count as usize);
        let length = |value| match sys::sqlite3_value_type(value) {
            sys::SQLITE_TEXT | sys::SQLITE_BLOB => sys::sqlite3_value_bytes(value) as u64,
            _ => 0,
        };
        let (.., product_max) = SEARCHES[WHICH];
        let product = length(values[0]) * length(values[1]);
        if product > product_max {
            let message = c"searching so long a value for so long a value would take too long";
            return sys::sqlite3_result_error(context, message.as_ptr(), -1);
        }
        if memory::is_late() || (product > product_max / BRIEF_SHARE && !memory::may_take_long()) {
            return sys::sqlite3_result_error_code(context, sys::SQLITE_INTERRUPT);
        }
        fencepost_call_built_in(context, count, arguments);
    }
}
