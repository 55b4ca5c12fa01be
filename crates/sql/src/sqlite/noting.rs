//! The SQL function `fencepost_note`, by which a client says who makes a commit and why.

use std::ffi::c_int;

use fencepost_core::{Error, limits::NOTE_BYTES_MAX};
use libsqlite3_sys as sys;

use super::naming::Naming;
use crate::Failure;

pub unsafe extern "C" fn call(
    context: *mut sys::sqlite3_context,
    count: c_int,
    arguments: *mut *mut sys::sqlite3_value,
) {
    unsafe {
        let naming = &*sys::sqlite3_user_data(context).cast::<Naming>();
        let note = (count == 1).then(|| text_of(*arguments)).flatten().ok_or_else(|| {
            Failure::from(Error::Invalid(format!(
                "fencepost_note() takes one text of at most {NOTE_BYTES_MAX} bytes; nothing was saved"
            )))
        });
        if note.is_ok() {
            sys::sqlite3_result_value(context, *arguments);
        }
        naming
            .asked_note
            .replace(Some(naming.asked_note.take().filter(Result::is_err).unwrap_or(note)));
    }
}

/// NULL is the empty note.
unsafe fn text_of(value: *mut sys::sqlite3_value) -> Option<String> {
    unsafe {
        if sys::sqlite3_value_type(value) == sys::SQLITE_NULL {
            return Some(String::new());
        }
        let text = Some(sys::sqlite3_value_text(value)).filter(|text| !text.is_null())?;
        let bytes = std::slice::from_raw_parts(text, sys::sqlite3_value_bytes(value) as usize);
        str::from_utf8(bytes).ok().filter(|note| note.len() <= NOTE_BYTES_MAX).map(Into::into)
    }
}
