//! Gives SQLite the cluster's time zone in the place of the machine's.

use std::ffi::c_char;
use std::ptr::null;

use crate::time_zone;

unsafe extern "C" {
    /// Has SQLite call `shift` for each local time. `sqlite-build` adds this to SQLite.
    fn fencepost_set_local_time(shift: extern "C" fn(unix_seconds: &mut i64) -> *const c_char);
}

pub fn install() {
    unsafe { fencepost_set_local_time(shift) }
}

/// Adds the zone's offset to a time, or gives the message of the statement's error.
extern "C" fn shift(unix_seconds: &mut i64) -> *const c_char {
    match time_zone::offset_at(*unix_seconds) {
        Ok(offset) => {
            *unix_seconds += i64::from(offset);
            null()
        }
        Err(refusal) => refusal.as_ptr(),
    }
}
