//! The SQL function `fencepost_id`, by which a client gives its open transaction an id.

use std::cell::RefCell;
use std::ffi::{c_int, c_void};

use fencepost_core::{CommitId, limits::ID_CHARS_MAX};
use libsqlite3_sys as sys;

use crate::Failure;

/// Shared with SQLite's callbacks, which run on the thread that has the connection.
#[derive(Default)]
pub struct Naming {
    /// What the running statement has passed to the function.
    pub asked: RefCell<Option<Result<CommitId, Failure>>>,
    /// The id of the open transaction, or of one that has just committed. A rollback clears it.
    pub id: RefCell<Option<CommitId>>,
}

/// `naming` must outlive `db`. Gives SQLite's result code.
pub unsafe fn install(db: *mut sys::sqlite3, naming: *const Naming) -> c_int {
    let (name, naming) = (c"fencepost_id".as_ptr(), naming.cast_mut().cast());
    // A trigger or a view must not name other writers' transactions.
    let flags = sys::SQLITE_UTF8 | sys::SQLITE_DIRECTONLY;
    unsafe {
        sys::sqlite3_rollback_hook(db, Some(forget), naming);
        // It takes any number of arguments, so that a wrong number too ends the whole request.
        sys::sqlite3_create_function_v2(db, name, -1, flags, naming, Some(call), None, None, None)
    }
}

unsafe extern "C" fn forget(naming: *mut c_void) {
    unsafe { &*naming.cast::<Naming>() }.id.take();
}

unsafe extern "C" fn call(
    context: *mut sys::sqlite3_context,
    count: c_int,
    arguments: *mut *mut sys::sqlite3_value,
) {
    unsafe {
        let naming = &*sys::sqlite3_user_data(context).cast::<Naming>();
        let id = (count == 1).then(|| id_of(*arguments)).flatten().ok_or_else(|| {
            Failure::misnamed(&format!(
                "takes one integer, or text of 1 to {ID_CHARS_MAX} characters"
            ))
        });
        if id.is_ok() {
            sys::sqlite3_result_value(context, *arguments);
        }
        let asked = match (naming.asked.take(), id) {
            (Some(Ok(first)), Ok(id)) if first != id => Err(Failure::named_twice()),
            (Some(Err(failure)), _) => Err(failure),
            (_, id) => id,
        };
        naming.asked.replace(Some(asked));
    }
}

unsafe fn id_of(value: *mut sys::sqlite3_value) -> Option<CommitId> {
    unsafe {
        match sys::sqlite3_value_type(value) {
            sys::SQLITE_INTEGER => sys::sqlite3_value_int64(value).to_string().parse().ok(),
            sys::SQLITE_TEXT => {
                let text = Some(sys::sqlite3_value_text(value)).filter(|text| !text.is_null())?;
                let length = sys::sqlite3_value_bytes(value) as usize;
                str::from_utf8(std::slice::from_raw_parts(text, length)).ok()?.parse().ok()
            }
            _ => None,
        }
    }
}
