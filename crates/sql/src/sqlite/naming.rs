//! The SQL function `fencepost_id`, by which a client gives its open transaction an id.

use std::cell::RefCell;
use std::ffi::{CStr, c_int, c_void};
use std::rc::Rc;

use fencepost_core::{CommitId, limits::ID_CHARS_MAX};
use libsqlite3_sys as sys;

use super::{
    noting,
    savepoints::{Savepoint, Undone},
};
use crate::{Failure, ids::Sending};

/// Shared with SQLite's callbacks, which run on the thread that has the connection.
#[derive(Default)]
pub struct Naming {
    /// What the running statement has passed to the function.
    pub asked: RefCell<Option<Result<Sending, Failure>>>,
    /// The id of the open transaction, or of one that has just committed. A rollback clears it.
    pub id: RefCell<Option<CommitId>>,
    /// The same two for `fencepost_note`.
    pub asked_note: RefCell<Option<Result<String, Failure>>>,
    pub note: RefCell<Option<Rc<str>>>,
    /// Those of the open transaction, outermost first.
    pub(super) savepoints: RefCell<Vec<Savepoint>>,
    pub(super) undone: RefCell<Option<Undone>>,
}

impl Naming {
    /// The transaction has ended.
    pub(super) fn drop_savepoints(&self) {
        self.savepoints.take();
        self.undone.take();
    }

    /// The id that a write would give back to the transaction.
    pub fn undone_id(&self) -> Option<CommitId> {
        let undone = self.undone.borrow();
        undone.as_ref().filter(|_| self.id.borrow().is_none()).map(|undone| undone.id.clone())
    }
}

/// `naming` must outlive `db`. Gives `SQLITE_OK` unless it fails.
pub unsafe fn install(db: *mut sys::sqlite3, naming: *const Naming) -> c_int {
    let naming = naming.cast_mut().cast();
    // A trigger or a view must not name other writers' transactions.
    let flags = sys::SQLITE_UTF8 | sys::SQLITE_DIRECTONLY;
    unsafe {
        sys::sqlite3_rollback_hook(db, Some(forget), naming);
        // They take any number of arguments, so that a wrong number too ends the whole request.
        let create = |name: &CStr, call| {
            sys::sqlite3_create_function_v2(
                db,
                name.as_ptr(),
                -1,
                flags,
                naming,
                call,
                None,
                None,
                None,
            )
        };
        create(c"fencepost_id", Some(call)) | create(c"fencepost_note", Some(noting::call))
    }
}

unsafe extern "C" fn forget(naming: *mut c_void) {
    let naming = unsafe { &*naming.cast::<Naming>() };
    naming.id.take();
    naming.note.take();
    naming.drop_savepoints();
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
                "takes an integer or text of 1 to {ID_CHARS_MAX} characters"
            ))
        });
        let id = id.map(|id| Sending { id, is_checked: false });
        if id.is_ok() {
            sys::sqlite3_result_value(context, *arguments);
        }
        let asked = match (naming.asked.take(), id) {
            (Some(Ok(first)), Ok(id)) if first.id != id.id => Err(Failure::named_twice()),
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
