//! SQLite's allocator, which bounds the memory of each connection and of all together.
//!
//! SQLite's own limit is for the whole process, so one greedy statement would fail everybody's.
//!
//! It also keeps the deadline where SQLite looks for no interruption, as in its parser.

use std::alloc::{self, Layout};
use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fencepost_core::PAGE_BYTES;
use libsqlite3_sys as sys;
use tokio::time::Instant;

use crate::limits::{connection_bytes_max, node_bytes_max};

/// What a request may still take once the node is past its limit, until it is half as far again.
const SMALL_REQUEST_BYTES: usize = 4 << 20;
/// The stack of a thread that runs SQL. Only the part that is touched takes memory.
pub const STACK_BYTES: usize = 64 << 20;
/// SQLite limits how deeply expressions, views and triggers nest, each by itself. It allocates at each
/// level, so this limits them together, and leaves room for later passes over the same tree.
const STACK_DEPTH_MAX: usize = STACK_BYTES / 16;
/// The clock is read at every this many allocations, and at each one that is larger than two pages.
const ALLOCATIONS_PER_LOOK: u32 = 64;
/// Each block starts with its size.
const PREFIX_BYTES: usize = 8;

static NODE_BYTES: AtomicUsize = AtomicUsize::new(0);

/// The account of the connection that this thread is running.
#[derive(Clone, Copy)]
struct Account {
    bytes: usize,
    bytes_at_start: usize,
    stack_start: usize,
    deadline: Option<Instant>,
    allocations: u32,
}

thread_local! {
    static ACCOUNT: Cell<Option<Account>> = const { Cell::new(None) };
}

/// Runs `work` on a connection that has `bytes`, and keeps that count current.
pub fn metered<T>(bytes: &mut usize, work: impl FnOnce() -> T) -> T {
    ACCOUNT.set(Some(Account {
        bytes: *bytes,
        bytes_at_start: *bytes,
        stack_start: stack(),
        deadline: None,
        allocations: 0,
    }));
    let result = work();
    *bytes = ACCOUNT.take().map_or(0, |account| account.bytes);
    result
}

/// From then on, the [`metered`] work gets no more memory.
pub(super) fn set_deadline(deadline: Instant) {
    ACCOUNT.set(ACCOUNT.get().map(|account| Account { deadline: Some(deadline), ..account }));
}

/// What all connections and answers take now.
pub fn node_bytes() -> usize {
    NODE_BYTES.load(Relaxed)
}

/// Memory outside SQLite that counts towards the node's limit until this is dropped.
#[derive(Default)]
pub struct Charge(usize);

impl Charge {
    /// Says whether the node has room.
    pub fn add(&mut self, bytes: usize) -> bool {
        self.0 += bytes;
        has_room(NODE_BYTES.fetch_add(bytes, Relaxed) + bytes, self.0)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        NODE_BYTES.fetch_sub(self.0, Relaxed);
    }
}

/// The size of an answer so far, and the memory that it takes on its way out.
#[derive(Default)]
pub struct AnswerCharge(Charge);

impl AnswerCharge {
    /// Its rows are held as values, which take up to twice their size as JSON if they are small.
    /// Beside them the JSON then collects, in a buffer that doubles when it is full.
    const MEMORY_PER_BYTE: usize = 4;

    /// Roughly as JSON.
    pub fn bytes(&self) -> usize {
        self.0.0 / Self::MEMORY_PER_BYTE
    }

    /// Says whether the node has room.
    pub fn add(&mut self, bytes: usize) -> bool {
        self.0.add(bytes * Self::MEMORY_PER_BYTE)
    }
}

/// A large request may pass the limit by what it has itself. So when many grow at once, those that
/// have only begun fail first, and the others finish.
fn has_room(node_bytes: usize, request_bytes: usize) -> bool {
    let (limit, is_small) = (node_bytes_max(), request_bytes <= SMALL_REQUEST_BYTES);
    node_bytes <= limit + if is_small { limit / 2 } else { request_bytes.min(limit / 4) }
}

fn stack() -> usize {
    let marker = 0u8;
    std::hint::black_box(&raw const marker).addr()
}

fn take(bytes: usize) -> bool {
    if let Some(mut account) = ACCOUNT.get() {
        account.bytes += bytes;
        account.allocations = account.allocations.wrapping_add(1);
        let looks =
            account.allocations.is_multiple_of(ALLOCATIONS_PER_LOOK) || bytes > 2 * PAGE_BYTES;
        if account.bytes > connection_bytes_max()
            || (looks && account.deadline.is_some_and(|deadline| Instant::now() >= deadline))
            || account.stack_start.abs_diff(stack()) > STACK_DEPTH_MAX
            || !has_room(node_bytes() + bytes, account.bytes.saturating_sub(account.bytes_at_start))
        {
            return false;
        }
        ACCOUNT.set(Some(account));
    }
    NODE_BYTES.fetch_add(bytes, Relaxed);
    true
}

fn give_back(bytes: usize) {
    NODE_BYTES.fetch_sub(bytes, Relaxed);
    let less = |account: Account| Account { bytes: account.bytes.saturating_sub(bytes), ..account };
    ACCOUNT.set(ACCOUNT.get().map(less));
}

pub(super) fn install() {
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
        ]
    };
    assert_eq!(codes, [sys::SQLITE_OK; 3], "SQLite was in use before the node started");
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
    if take(bytes) {
        unsafe { hand_out(alloc::alloc(layout(bytes)), bytes, bytes) }
    } else {
        null_mut()
    }
}

unsafe extern "C" fn reallocate(old: *mut c_void, bytes: c_int) -> *mut c_void {
    unsafe {
        let (old_bytes, bytes) = (size(old) as usize, bytes as usize);
        let growth = bytes.saturating_sub(old_bytes);
        if !take(growth) {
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
