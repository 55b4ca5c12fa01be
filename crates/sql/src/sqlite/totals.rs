//! A stand-in for `total_changes()`. SQLite's own would count all streams that have used the connection.

use std::{cell::Cell, ffi::c_int};

use libsqlite3_sys as sys;

/// `shift` is added to SQLite's count, and must outlive `db`. Gives SQLite's result code.
pub unsafe fn install(db: *mut sys::sqlite3, shift: *const Cell<i64>) -> c_int {
    let (name, shift) = (c"total_changes".as_ptr(), shift.cast_mut().cast());
    let flags = sys::SQLITE_UTF8 | sys::SQLITE_INNOCUOUS;
    unsafe {
        sys::sqlite3_create_function_v2(db, name, 0, flags, shift, Some(call), None, None, None)
    }
}

unsafe extern "C" fn call(
    context: *mut sys::sqlite3_context,
    _: c_int,
    _: *mut *mut sys::sqlite3_value,
) {
    unsafe {
        let shift = &*sys::sqlite3_user_data(context).cast::<Cell<i64>>();
        let total = sys::sqlite3_total_changes64(sys::sqlite3_context_db_handle(context));
        sys::sqlite3_result_int64(context, total.wrapping_add(shift.get()));
    }
}
