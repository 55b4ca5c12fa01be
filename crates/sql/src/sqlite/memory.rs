//! SQLite's allocator, which bounds the memory of each connection and of all together.
//!
//! SQLite's own limit is for the whole process, so one greedy statement would fail everybody's.
//!
//! Requests that grow side by side could all run out of room, and none would finish. So the first
//! that finds no room takes the [`Overdraft`], with which only its own limits bind it.
//!
//! It also keeps the deadline where SQLite looks for no interruption, as in its parser.

use std::alloc::{self, Layout};
use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};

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
/// Whether a request has the [`Overdraft`], and how much of `NODE_BYTES` it has taken with that.
static IS_OVERDRAWN: AtomicBool = AtomicBool::new(false);
static OVERDRAWN_BYTES: AtomicUsize = AtomicUsize::new(0);

/// The account of the connection that this thread is running.
#[derive(Clone, Copy)]
struct Account {
    bytes: usize,
    bytes_at_start: usize,
    stack_start: usize,
    deadline: Option<Instant>,
    allocations: u32,
    has_overdraft: bool,
}

impl Account {
    /// Whether `bytes` more may be had, as the node `has_room` or else by the overdraft.
    fn draw(&mut self, bytes: usize, has_room: bool) -> bool {
        self.has_overdraft = self.has_overdraft || (!has_room && !IS_OVERDRAWN.swap(true, SeqCst));
        if self.has_overdraft {
            OVERDRAWN_BYTES.fetch_add(bytes, Relaxed);
        }
        has_room || self.has_overdraft
    }
}

/// One request's right to pass the node's limit. It is kept until that memory has been freed.
pub struct Overdraft(());

impl Drop for Overdraft {
    fn drop(&mut self) {
        OVERDRAWN_BYTES.store(0, Relaxed);
        IS_OVERDRAWN.store(false, SeqCst);
    }
}

thread_local! {
    static ACCOUNT: Cell<Option<Account>> = const { Cell::new(None) };
}

/// Runs `work` on a connection that has `bytes`, and keeps that count current.
pub fn metered<T>(bytes: &mut usize, work: impl FnOnce() -> T) -> (T, Option<Overdraft>) {
    ACCOUNT.set(Some(Account {
        bytes: *bytes,
        bytes_at_start: *bytes,
        stack_start: stack(),
        deadline: None,
        allocations: 0,
        has_overdraft: false,
    }));
    let result = work();
    let account = ACCOUNT.take().expect("metered work does not nest");
    *bytes = account.bytes;
    (result, account.has_overdraft.then(|| Overdraft(())))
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

    /// Says whether the node has room, or the [`metered`] work may do without.
    pub fn add(&mut self, bytes: usize) -> bool {
        let bytes = bytes * Self::MEMORY_PER_BYTE;
        let has_room = self.0.add(bytes);
        let Some(mut account) = ACCOUNT.get() else { return has_room };
        let may_have = account.draw(bytes, has_room);
        ACCOUNT.set(Some(account));
        may_have
    }
}

/// A large request may pass the limit by what it has itself. So when many grow at once, those that
/// have only begun fail first. A small one must leave as much of the last third free as it has, so
/// that a smaller one still fits, and the overdraft does not count against it.
fn has_room(node_bytes: usize, request_bytes: usize) -> bool {
    fits(node_bytes, request_bytes, OVERDRAWN_BYTES.load(Relaxed))
}

/// Whether a request that has the overdraft could keep `bytes` without it.
pub fn has_room_to_keep(bytes: usize) -> bool {
    fits(node_bytes(), bytes, 0)
}

fn fits(node_bytes: usize, request_bytes: usize, overdrawn_bytes: usize) -> bool {
    let limit = node_bytes_max();
    if request_bytes > SMALL_REQUEST_BYTES {
        return node_bytes <= limit + request_bytes.min(limit / 4);
    }
    node_bytes + request_bytes <= limit + limit / 2 + overdrawn_bytes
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
        let grown = account.bytes.saturating_sub(account.bytes_at_start);
        if account.bytes > connection_bytes_max()
            || (looks && account.deadline.is_some_and(|deadline| Instant::now() >= deadline))
            || account.stack_start.abs_diff(stack()) > STACK_DEPTH_MAX
            || !account.draw(bytes, has_room(node_bytes() + bytes, grown))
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
    if let Some(account) = ACCOUNT.get() {
        if account.has_overdraft {
            OVERDRAWN_BYTES.store(OVERDRAWN_BYTES.load(Relaxed).saturating_sub(bytes), Relaxed);
        }
        ACCOUNT.set(Some(Account { bytes: account.bytes.saturating_sub(bytes), ..account }));
    }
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
