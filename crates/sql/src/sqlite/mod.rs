//! Everything that touches C.
//!
//! It calls SQLite directly, because `rusqlite` panics when SQLite is out of memory or a name in the
//! schema is not UTF-8. A client can bring about both, and a panic stops the node.

mod codes;
mod connection;
pub mod copies;
mod drops;
mod guard;
mod intent;
mod lengths;
mod local_time;
mod naming;
mod noting;
pub mod observer;
mod savepoints;
mod scrub;
mod searches;
mod statement;
mod vfs;
mod watchdog;

use std::borrow::Cow;
use std::ffi::{CStr, c_char};
use std::sync::Once;

pub use connection::{Connection, out_of_memory};
pub use fencepost_sqlite_build as memory;
pub use intent::{Judge, judging};
pub use statement::Statement;
pub use watchdog::{Watchdog, stop_late_statements};

/// Must come before any other use of SQLite in the process.
pub fn initialize() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        memory::install();
        vfs::register();
        local_time::install();
    });
}

/// `pointer` is null, or a C string that outlives the result.
unsafe fn text<'a>(pointer: *const c_char) -> Option<Cow<'a, str>> {
    (!pointer.is_null()).then(|| unsafe { CStr::from_ptr(pointer) }.to_string_lossy())
}
