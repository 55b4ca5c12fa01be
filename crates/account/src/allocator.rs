//! SQLite's allocator, which asks the thread's account before each block.
//!
//! A sale takes and frees dozens of blocks of about a page, for its pages and its journals. The
//! global allocator would hand out those that have been free for longest, and so have left the CPU's
//! cache. So each thread keeps some, and hands out the last that it got back.

use std::alloc::{self, Layout};
use std::ffi::{c_int, c_void};
use std::{cell::RefCell, ptr::null_mut, sync::Once};

use fencepost_core::PAGE_BYTES;
use libsqlite3_sys as sys;

use crate::{give_back, take};

/// Each block starts with its size.
const PREFIX_BYTES: usize = 8;
/// Blocks from a page up to this size all get this size. It holds a page with SQLite's headers, or
/// a piece of a journal.
const PAGE_BLOCK_BYTES: usize = PAGE_BYTES + 512;
const SPARES_MAX: usize = 128;

/// Free blocks of [`PAGE_BLOCK_BYTES`].
struct Spares(Vec<*mut u8>);

thread_local! {
    static SPARES: RefCell<Spares> = const { RefCell::new(Spares(Vec::new())) };
}

impl Drop for Spares {
    fn drop(&mut self) {
        for block in self.0.drain(..) {
            unsafe { alloc::dealloc(block, layout(PAGE_BLOCK_BYTES)) };
        }
    }
}

/// `None` for blocks of another size, and on a thread that is ending.
fn with_spares<T>(bytes: usize, call: impl FnOnce(&mut Vec<*mut u8>) -> Option<T>) -> Option<T> {
    if bytes != PAGE_BLOCK_BYTES {
        return None;
    }
    SPARES.try_with(|spares| call(&mut spares.borrow_mut().0)).ok()?
}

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
    let spare = with_spares(bytes, Vec::pop);
    unsafe { hand_out(spare.unwrap_or_else(|| alloc::alloc(layout(bytes))), bytes, bytes) }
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
        let block = old.byte_sub(PREFIX_BYTES).cast();
        let keep = |spares: &mut Vec<_>| (spares.len() < SPARES_MAX).then(|| spares.push(block));
        if with_spares(bytes, keep).is_none() {
            alloc::dealloc(block, layout(bytes));
        }
    }
}

unsafe extern "C" fn size(block: *mut c_void) -> c_int {
    unsafe { block.byte_sub(PREFIX_BYTES).cast::<usize>().read() as c_int }
}

extern "C" fn round_up(bytes: c_int) -> c_int {
    if (PAGE_BYTES..PAGE_BLOCK_BYTES).contains(&(bytes as usize)) {
        return PAGE_BLOCK_BYTES as c_int;
    }
    (bytes + 7) & !7
}

extern "C" fn start(_: *mut c_void) -> c_int {
    sys::SQLITE_OK
}
