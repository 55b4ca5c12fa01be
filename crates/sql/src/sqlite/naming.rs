//! The SQL functions `fencepost_new_id`, which makes an id, and `fencepost_id`, by which a client
//! gives one to its open transaction.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_int, c_uint, c_void};
use std::{rc::Rc, sync::Arc};

use fencepost_core::{Lsn, limits::ID_CHARS_MAX};
use libsqlite3_sys as sys;

use super::{
    noting,
    observer::Hooks,
    savepoints::{Savepoint, Undone},
};
use crate::Failure;
use crate::ids::{Id, NONCE_CHARS_LEAST};

/// Marks a value that comes straight from `fencepost_new_id`.
const NEW_SUBTYPE: c_uint = b'n' as c_uint;

/// Shared with SQLite's callbacks, which run on the thread that has the connection.
#[derive(Default)]
pub struct Naming {
    /// A durable LSN, for new ids.
    pub base: Cell<Lsn>,
    /// What the running statement has passed to the function.
    pub asked: RefCell<Option<Result<Id, Failure>>>,
    /// The id of the open transaction, or of one that has just committed. A rollback clears it.
    pub id: RefCell<Option<Id>>,
    /// The same two for `fencepost_note`.
    pub asked_note: RefCell<Option<Result<String, Failure>>>,
    pub note: RefCell<Option<Rc<str>>>,
    /// Those of the open transaction, outermost first.
    pub(super) savepoints: RefCell<Vec<Savepoint>>,
    pub(super) undone: RefCell<Option<Undone>>,
    /// The connection's observer, which has a say in new ids. SQLite points to it.
    pub(super) hooks: RefCell<Option<Arc<Hooks>>>,
}

impl Naming {
    /// The transaction has ended.
    pub(super) fn drop_savepoints(&self) {
        self.savepoints.take();
        self.undone.take();
    }

    pub fn has_savepoints(&self) -> bool {
        !self.savepoints.borrow().is_empty()
    }

    /// The id that a write would give back to the transaction.
    pub fn undone_id(&self) -> Option<Id> {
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
        let create = |name: &CStr, count, more_flags, call| {
            sys::sqlite3_create_function_v2(
                db,
                name.as_ptr(),
                count,
                flags | more_flags,
                naming,
                call,
                None,
                None,
                None,
            )
        };
        // Two take any number of arguments, so that a wrong number too ends the whole request.
        create(c"fencepost_id", -1, sys::SQLITE_SUBTYPE, Some(call))
            | create(c"fencepost_note", -1, 0, Some(noting::call))
            | create(c"fencepost_new_id", 0, sys::SQLITE_RESULT_SUBTYPE, Some(make))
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
        let id = match count {
            1 if sys::sqlite3_value_subtype(*arguments) == NEW_SUBTYPE => Err(Failure::misnamed(
                "would get another id at each sending, so call fencepost_new_id() once beforehand, \
                 and keep its result",
            )),
            _ => (count == 1).then(|| id_of(*arguments)).flatten().ok_or_else(malformed),
        };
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

fn malformed() -> Failure {
    Failure::misnamed(&format!(
        "takes the result of an earlier `SELECT fencepost_new_id()`, or text of up to {ID_CHARS_MAX} \
         characters in the form LSN-NONCE: an LSN that the volume has reached, and at least \
         {NONCE_CHARS_LEAST} random characters such as a UUID, and no padded counter. Make it once \
         for each transaction, and keep it for every sending"
    ))
}

unsafe fn id_of(value: *mut sys::sqlite3_value) -> Option<Id> {
    unsafe {
        let is_text = sys::sqlite3_value_type(value) == sys::SQLITE_TEXT;
        let text =
            Some(sys::sqlite3_value_text(value)).filter(|text| is_text && !text.is_null())?;
        let length = sys::sqlite3_value_bytes(value) as usize;
        let text = str::from_utf8(std::slice::from_raw_parts(text, length)).ok()?;
        Id::parse(text).filter(|_| !Id::is_padded(text))
    }
}

unsafe extern "C" fn make(
    context: *mut sys::sqlite3_context,
    _: c_int,
    _: *mut *mut sys::sqlite3_value,
) {
    unsafe {
        let naming = &*sys::sqlite3_user_data(context).cast::<Naming>();
        // A replay must get the same LSN too.
        let mut drawn = [u128::from(naming.base.get().0), rand::random()].map(u128::to_le_bytes);
        naming.hooks.borrow().iter().for_each(|it| it.observer.random(drawn.as_flattened_mut()));
        let [base, nonce] = drawn.map(u128::from_le_bytes);
        let id = Id::spell(Lsn(base as u64), nonce);
        let length = id.len() as c_int;
        sys::sqlite3_result_text(context, id.as_ptr().cast(), length, sys::SQLITE_TRANSIENT());
        sys::sqlite3_result_subtype(context, NEW_SUBTYPE);
    }
}
