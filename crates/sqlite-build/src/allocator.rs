//! SQLite's allocator, which asks the thread's account before each block.

use std::alloc::{self, Layout};
use std::ffi::{c_int, c_void};
use std::{ptr::null_mut, sync::Once};

use libsqlite3_sys as sys;

use crate::{give_back, has_had_its_slice, take};

unsafe extern "C" {
    /// Has SQLite ask `is_over` every few steps, and stop if it is. `c/additions.c` has this.
    fn fencepost_set_slice(is_over: extern "C" fn() -> c_int);
}

/// Each block starts with its size.
const PREFIX_BYTES: usize = 8;

/// Must come before any other use of SQLite in the process. Without it, no account has any effect.
pub fn install() {
    static ONCE: Once = Once::new();
    ONCE.call_once(configure);
}

fn configure() {
    let methods = sys::sqlite3_mem_methods {
        xMalloc: Some(allocate),
        xFree: Some(free),
        xRealloc: Some(reallocate),
        xSize: Some(size),
        xRoundup: Some(round_up),
        xInit: Some(start),
        xShutdown: None,
        pAppData: null_mut(),
    };
    let codes = unsafe {
        fencepost_set_slice(has_had_its_slice);
        [
            sys::sqlite3_config(sys::SQLITE_CONFIG_MALLOC, &raw const methods),
            // SQLite's own count takes one lock for all threads.
            sys::sqlite3_config(sys::SQLITE_CONFIG_MEMSTATUS, 0),
            sys::sqlite3_config(sys::SQLITE_CONFIG_URI, 0),
            // These would give each connection 130 KiB of blocks in advance. With thousands of
            // connections, the thread's own free blocks are the ones in the CPU's cache.
            sys::sqlite3_config(sys::SQLITE_CONFIG_LOOKASIDE, 0, 0),
            sys::sqlite3_config(sys::SQLITE_CONFIG_PAGECACHE, null_mut::<c_void>(), 0, 0),
        ]
    };
    assert_eq!(codes, [sys::SQLITE_OK; 5], "SQLite was in use before the node started");
}

fn layout(bytes: usize) -> Layout {
    Layout::from_size_align(PREFIX_BYTES + bytes, PREFIX_BYTES)
        .expect("SQLite asks for under 2 GiB")
}

/// Hands SQLite a block of which `taken` bytes have just been counted.
unsafe fn hand_out(block: *mut u8, bytes: usize, taken: usize) -> *mut c_void {
    if block.is_null() {
        give_back(taken);
        return null_mut();
    }
    unsafe {
        block.cast::<usize>().write(bytes);
        block.add(PREFIX_BYTES).cast()
    }
}

unsafe extern "C" fn allocate(bytes: c_int) -> *mut c_void {
    let bytes = bytes as usize;
    if !take(bytes, bytes) {
        return null_mut();
    }
    unsafe { hand_out(alloc::alloc(layout(bytes)), bytes, bytes) }
}

unsafe extern "C" fn reallocate(old: *mut c_void, bytes: c_int) -> *mut c_void {
    unsafe {
        let (old_bytes, bytes) = (size(old) as usize, bytes as usize);
        let growth = bytes.saturating_sub(old_bytes);
        if !take(growth, bytes) {
            return null_mut();
        }
        let block = old.byte_sub(PREFIX_BYTES).cast();
        let block = alloc::realloc(block, layout(old_bytes), PREFIX_BYTES + bytes);
        if !block.is_null() {
            give_back(old_bytes.saturating_sub(bytes));
        }
        hand_out(block, bytes, growth)
    }
}

unsafe extern "C" fn free(old: *mut c_void) {
    unsafe {
        let bytes = size(old) as usize;
        give_back(bytes);
        alloc::dealloc(old.byte_sub(PREFIX_BYTES).cast(), layout(bytes));
    }
}

unsafe extern "C" fn size(block: *mut c_void) -> c_int {
    unsafe { block.byte_sub(PREFIX_BYTES).cast::<usize>().read() as c_int }
}

extern "C" fn round_up(bytes: c_int) -> c_int {
    (bytes + 7) & !7
}

extern "C" fn start(_: *mut c_void) -> c_int {
    sys::SQLITE_OK
}
