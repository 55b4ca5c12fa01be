//! Who is calling, where SQLite has no call that tells.

use std::ffi::{c_int, c_void};

use super::api;

/// Unknown before SQLite 3.39, which does not show an extension that function.
pub fn is_in_serialize() -> Option<bool> {
    api().sqlite3_serialize.map(|function| is_on_stack(function as *const ()))
}

fn is_on_stack(function: *const ()) -> bool {
    type Wanted = Option<*const ()>;
    type Visit = unsafe extern "C" fn(*mut c_void, *mut c_void) -> c_int;
    unsafe extern "C" {
        fn _Unwind_Backtrace(visit: Visit, wanted: *mut c_void) -> c_int;
        fn _Unwind_GetRegionStart(frame: *mut c_void) -> *const ();
    }
    unsafe extern "C" fn visit(frame: *mut c_void, wanted: *mut c_void) -> c_int {
        let (start, wanted) =
            unsafe { (_Unwind_GetRegionStart(frame), &mut *wanted.cast::<Wanted>()) };
        // Anything but 0 ends the walk.
        wanted.take_if(|function| *function == start).is_some().into()
    }
    let mut wanted: Wanted = Some(function);
    unsafe { _Unwind_Backtrace(visit, (&raw mut wanted).cast()) };
    wanted.is_none()
}
