//! Stand-ins for SQLite's functions whose time is the product of two arguments' lengths.
//!
//! SQLite cannot interrupt a function, and two values of a few MiB would keep one of these busy for
//! hours. So each stand-in checks that product and the deadline, and then has the real function do
//! the work on a connection that has no stand-ins.

use std::cell::RefCell;
use std::ffi::{CStr, c_int};
use std::ptr::{null, null_mut};

use libsqlite3_sys as sys;

use super::{guard::Guard, memory};

/// The products that take about a second, for comparing in bulk and for doing so by character.
const IN_BULK: u64 = 1 << 34;
const BY_CHARACTER: u64 = 1 << 28;
/// Brief work gets one part in this many of them.
const BRIEF_SHARE: u64 = 1024;

/// Each with its name, its arguments, its real call and its limit.
const SEARCHES: [(&CStr, c_int, &CStr, u64); 6] = [
    (c"instr", 2, c"SELECT instr(?, ?)", IN_BULK),
    (c"replace", 3, c"SELECT replace(?, ?, ?)", IN_BULK),
    (c"trim", 2, c"SELECT trim(?, ?)", BY_CHARACTER),
    (c"ltrim", 2, c"SELECT ltrim(?, ?)", BY_CHARACTER),
    (c"rtrim", 2, c"SELECT rtrim(?, ?)", BY_CHARACTER),
    (c"unhex", 2, c"SELECT unhex(?, ?)", BY_CHARACTER),
];

/// An empty database in memory, and the real calls that have been prepared on it.
#[derive(Default)]
pub struct Plain(RefCell<(*mut sys::sqlite3, [*mut sys::sqlite3_stmt; SEARCHES.len()])>);

/// `guard` must outlive `db`. Gives SQLite's result codes.
pub unsafe fn install(db: *mut sys::sqlite3, guard: *const Guard) -> impl Iterator<Item = c_int> {
    let stand_ins = [call::<0>, call::<1>, call::<2>, call::<3>, call::<4>, call::<5>];
    let flags = sys::SQLITE_UTF8 | sys::SQLITE_DETERMINISTIC | sys::SQLITE_INNOCUOUS;
    SEARCHES.into_iter().zip(stand_ins).map(move |((name, count, ..), call)| unsafe {
        let (name, guard) = (name.as_ptr(), guard.cast_mut().cast());
        sys::sqlite3_create_function_v2(db, name, count, flags, guard, Some(call), None, None, None)
    })
}

unsafe extern "C" fn call<const WHICH: usize>(
    context: *mut sys::sqlite3_context,
    count: c_int,
    arguments: *mut *mut sys::sqlite3_value,
) {
    unsafe {
        let guard = &*sys::sqlite3_user_data(context).cast::<Guard>();
        let arguments = std::slice::from_raw_parts(arguments, count as usize);
        let length = |value| match sys::sqlite3_value_type(value) {
            sys::SQLITE_TEXT | sys::SQLITE_BLOB => sys::sqlite3_value_bytes(value) as u64,
            _ => 0,
        };
        let (_, _, sql, product_max) = SEARCHES[WHICH];
        let product = length(arguments[0]) * length(arguments[1]);
        if product > product_max {
            let message = c"searching so long a value for so long a value would take too long";
            return sys::sqlite3_result_error(context, message.as_ptr(), -1);
        }
        if memory::is_late() || (product > product_max / BRIEF_SHARE && !memory::may_take_long()) {
            return sys::sqlite3_result_error_code(context, sys::SQLITE_INTERRUPT);
        }
        let (db, calls) = &mut *guard.plain.0.borrow_mut();
        if db.is_null() {
            let flags = sys::SQLITE_OPEN_READWRITE | sys::SQLITE_OPEN_NOMUTEX;
            sys::sqlite3_open_v2(c":memory:".as_ptr(), db, flags, null());
        }
        let real = &mut calls[WHICH];
        if real.is_null() && sys::sqlite3_prepare_v2(*db, sql.as_ptr(), -1, real, null_mut()) != 0 {
            return sys::sqlite3_result_error_nomem(context);
        }
        let bind = |(index, value): (_, &*mut _)| sys::sqlite3_bind_value(*real, index, *value);
        let unbound = (1..).zip(arguments).map(bind).find(|code| *code != sys::SQLITE_OK);
        match unbound.unwrap_or_else(|| sys::sqlite3_step(*real)) {
            sys::SQLITE_ROW => {
                sys::sqlite3_result_value(context, sys::sqlite3_column_value(*real, 0))
            }
            code => sys::sqlite3_result_error_code(context, code),
        }
        sys::sqlite3_reset(*real);
        sys::sqlite3_clear_bindings(*real);
    }
}

impl Drop for Plain {
    fn drop(&mut self) {
        let (db, calls) = *self.0.get_mut();
        // Both take null.
        unsafe {
            calls.into_iter().for_each(|call| _ = sys::sqlite3_finalize(call));
            sys::sqlite3_close(db);
        }
    }
}
