//! Bounds the memory that SQLite takes in a node, for each piece of work and for all together.
//!
//! SQLite's own limit is for the whole process, so one greedy statement would fail everybody's.
//!
//! Requests that grow side by side could all run out of room, and none would finish. So the first
//! that finds no room takes the [`Overdraft`], with which only its own limits bind it.
//!
//! It also keeps the deadline where SQLite looks for no interruption, as in its parser, and ends
//! [brief](Pace::Brief) work that turns out not to be.

#[allow(unsafe_code, reason = "SQLite's interface is C")]
mod allocator;
#[allow(unsafe_code, reason = "SQLite's interface is C")]
mod mathematics;
mod slice;

use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};
use std::time::Duration;

pub use allocator::install;
use fencepost_core::PAGE_BYTES;
use slice::Slice;
pub use slice::{LOOP_TIME_MAX, thread_time};
use tokio::time::Instant;

/// What a request may still take once the node is past its limit, until it is half as far again.
const SMALL_REQUEST_BYTES: usize = 4 << 20;
/// The stack of a thread that runs SQL. Only the part that is touched takes memory.
pub const STACK_BYTES: usize = 64 << 20;
/// SQLite limits how deeply expressions, views and triggers nest, each by itself. It allocates at each
/// level, so this limits them together, and leaves room for later passes over the same tree.
const STACK_DEPTH_MAX: usize = STACK_BYTES / 16;
/// The clock is read at every this many allocations, and at each one that is larger than two pages.
const ALLOCATIONS_PER_LOOK: u32 = 64;
/// An account tells the node's count of this much growth or shrinkage at once. All threads write to
/// that count, and a sale allocates hundreds of times.
const UNPOSTED_BYTES_MAX: usize = 256 << 10;
/// Brief work gets no larger block. SQLite cannot be interrupted while it works on one value.
const BRIEF_BLOCK_BYTES_MAX: usize = 128 << 10;
/// How deep work may allocate on a thread with the usual stack of 2 MiB.
pub const SMALL_STACK_DEPTH_MAX: usize = 128 << 10;

static NODE_BYTES: AtomicUsize = AtomicUsize::new(0);
/// Whether a request has the [`Overdraft`], and how much of `NODE_BYTES` it has taken with that.
static IS_OVERDRAWN: AtomicBool = AtomicBool::new(false);
static OVERDRAWN_BYTES: AtomicUsize = AtomicUsize::new(0);

/// It is the process's, as SQLite's allocator is.
static NODE_BYTES_MAX: AtomicUsize = AtomicUsize::new(1 << 30);

/// Sets the memory for all connections and answers. The last third is kept for small requests.
pub fn set_memory(bytes: usize) {
    NODE_BYTES_MAX.store(bytes / 3 * 2, Relaxed);
}

/// With this much in all connections and answers, only small requests are served.
pub fn node_bytes_max() -> usize {
    NODE_BYTES_MAX.load(Relaxed)
}

/// What SQLite may allocate for one connection: cached and changed pages, sorts and temporary tables.
pub fn connection_bytes_max() -> usize {
    (node_bytes_max() / 2).min(256 << 20)
}

/// What one piece of work may take. Past it, SQLite finds itself out of memory.
#[derive(Clone, Copy)]
pub struct Allowance {
    /// What SQLite may hold at once.
    pub bytes: usize,
    /// How deep in the stack it may allocate. The thread needs several times as much.
    pub stack_bytes: usize,
    /// From then on it gets no memory.
    pub deadline: Option<Instant>,
    /// Whether it may take the [`Overdraft`] when the node is full.
    pub may_overdraw: bool,
}

impl Allowance {
    /// That of a client's connection, on a thread with [`STACK_BYTES`].
    pub fn of_connection() -> Self {
        let (bytes, stack_bytes) = (connection_bytes_max(), STACK_DEPTH_MAX);
        Self { bytes, stack_bytes, deadline: None, may_overdraw: true }
    }
}

/// What kind of thread runs some [`metered`] work.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// One that others wait for. The work gets a few milliseconds, short values and little stack.
    Brief,
    /// The same on a node's loop, where it gets less time.
    OnLoop,
    /// One of its own, with [`STACK_BYTES`].
    Apart,
}

/// Why SQLite was refused memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The work needs more memory or stack than its allowance.
    TooLarge,
    /// Its deadline has passed.
    Late,
    /// The node has no room now.
    NodeFull,
}

/// The account of the work that this thread is running.
struct Account {
    bytes: usize,
    bytes_at_start: usize,
    /// What it has yet to add to `NODE_BYTES`.
    unposted_bytes: isize,
    stack_start: usize,
    allowance: Allowance,
    /// Set if the work is brief.
    slice: Option<Slice>,
    /// Whether it has taken a step, or a block, that brief work is refused.
    is_long: bool,
    waited: Duration,
    allocations: u32,
    has_overdraft: bool,
    /// The first, if there has been any.
    refusal: Option<Refusal>,
}

impl Account {
    fn new(bytes: usize, allowance: Allowance) -> Self {
        Self {
            bytes,
            bytes_at_start: bytes,
            unposted_bytes: 0,
            stack_start: stack(),
            allowance,
            slice: None,
            is_long: false,
            waited: Duration::ZERO,
            allocations: 0,
            has_overdraft: false,
            refusal: None,
        }
    }

    /// Gives the account as the work has left it.
    fn run<T>(self, work: impl FnOnce() -> T) -> (T, Self) {
        let outer = ACCOUNT.replace(Some(self));
        let result = work();
        let mut this = ACCOUNT.replace(outer).expect("the work leaves its account in place");
        this.post();
        (result, this)
    }

    /// Counts `bytes` more, for a block that then has `block_bytes`.
    fn take(&mut self, bytes: usize, block_bytes: usize) -> Result<(), Refusal> {
        self.allocations = self.allocations.wrapping_add(1);
        let looks = self.allocations.is_multiple_of(ALLOCATIONS_PER_LOOK) || bytes > 2 * PAGE_BYTES;
        let total = self.bytes + bytes;
        if total > self.allowance.bytes
            || self.stack_start.abs_diff(stack()) > self.allowance.stack_bytes
            || (block_bytes > BRIEF_BLOCK_BYTES_MAX && !self.may_take_long())
        {
            return Err(Refusal::TooLarge);
        }
        if looks && self.is_late() {
            // The next allocation looks again.
            self.allocations = self.allocations.wrapping_sub(1);
            return Err(Refusal::Late);
        }
        let grown = total.saturating_sub(self.bytes_at_start);
        let of_node = NODE_BYTES.load(Relaxed).saturating_add_signed(self.unposted_bytes);
        if !self.draw(bytes, has_room(of_node + bytes, grown)) {
            return Err(Refusal::NodeFull);
        }
        self.bytes = total;
        self.count(bytes as isize);
        Ok(())
    }

    fn may_take_long(&mut self) -> bool {
        self.is_long = true;
        self.slice.is_none()
    }

    fn give_back(&mut self, bytes: usize) {
        if self.has_overdraft {
            OVERDRAWN_BYTES.store(OVERDRAWN_BYTES.load(Relaxed).saturating_sub(bytes), Relaxed);
        }
        self.bytes = self.bytes.saturating_sub(bytes);
        self.count(-(bytes as isize));
    }

    fn count(&mut self, bytes: isize) {
        self.unposted_bytes += bytes;
        if self.unposted_bytes.unsigned_abs() > UNPOSTED_BYTES_MAX {
            self.post();
        }
    }

    fn post(&mut self) {
        // A negative number wraps around, and so subtracts.
        NODE_BYTES.fetch_add(std::mem::take(&mut self.unposted_bytes) as usize, Relaxed);
    }

    fn is_late(&mut self) -> bool {
        let now = Instant::now();
        self.allowance.deadline.is_some_and(|deadline| now >= deadline)
            || self.slice.as_mut().is_some_and(|slice| slice.is_over(now))
    }

    /// Says whether it was.
    fn note_if_refused(&mut self, refusal: Option<Refusal>) -> bool {
        self.refusal = self.refusal.or(refusal);
        refusal.is_some()
    }

    fn overdraft(&self) -> Option<Overdraft> {
        self.has_overdraft.then(|| Overdraft(()))
    }

    /// Whether `bytes` more may be had, as the node `has_room` or else by the overdraft.
    fn draw(&mut self, bytes: usize, has_room: bool) -> bool {
        let needs_it = !has_room && self.allowance.may_overdraw;
        self.has_overdraft = self.has_overdraft || (needs_it && !IS_OVERDRAWN.swap(true, SeqCst));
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
    static ACCOUNT: RefCell<Option<Account>> = const { RefCell::new(None) };
}

/// `None` if this thread runs no work on an account.
fn with_account<T>(call: impl FnOnce(&mut Account) -> T) -> Option<T> {
    ACCOUNT.with_borrow_mut(|account| account.as_mut().map(call))
}

/// What [`metered`] work has come to, beside its result.
pub struct Metered {
    /// Set if it has passed the node's limit.
    pub overdraft: Option<Overdraft>,
    /// Why it was first refused memory or time, if it was. SQLite does not always report that as such.
    pub refusal: Option<Refusal>,
    /// Whether it could not have been [brief](Pace::Brief).
    pub was_long: bool,
    /// Whether it could not have run [on the loop](Pace::OnLoop).
    pub was_unfit_for_loop: bool,
    /// The time that it spent in [`wait`].
    pub waited: Duration,
}

/// Runs `work` on a connection that has `bytes`, and keeps that count current.
pub fn metered<T>(bytes: &mut usize, pace: Pace, work: impl FnOnce() -> T) -> (T, Metered) {
    let mut account = Account::new(*bytes, Allowance::of_connection());
    let mut apart = (pace == Pace::Apart).then(Slice::timed_from_now);
    if pace != Pace::Apart {
        account.slice = Some(Slice::new(Instant::now(), pace));
        account.allowance.stack_bytes = SMALL_STACK_DEPTH_MAX;
        account.allowance.may_overdraw = false;
    }
    let (result, account) = account.run(work);
    *bytes = account.bytes;
    let (overdraft, refusal) = (account.overdraft(), account.refusal);
    let was_long = account.is_long || apart.as_mut().is_some_and(|it| it.is_over(Instant::now()));
    let was_unfit_for_loop =
        was_long || apart.or(account.slice).is_some_and(|it| it.has_outlasted_loop());
    (result, Metered { overdraft, refusal, was_long, was_unfit_for_loop, waited: account.waited })
}

/// Runs `work` that keeps none of SQLite's memory, and says why it was refused some, if it was.
pub fn within<T>(allowance: Allowance, work: impl FnOnce() -> T) -> (T, Option<Refusal>) {
    let (result, account) = Account::new(0, allowance).run(work);
    drop(account.overdraft());
    (result, account.refusal)
}

/// Lets a step of metered work have what it asks for. It must be one whose needs are known.
pub fn unmetered<T>(step: impl FnOnce() -> T) -> T {
    let account = ACCOUNT.take();
    let result = step();
    ACCOUNT.set(account);
    result
}

/// From now on the [`metered`] work may hold only so much, and does without the [`Overdraft`].
pub fn restrict(bytes: usize) {
    with_account(|account| {
        account.allowance.bytes = account.allowance.bytes.min(bytes);
        account.allowance.may_overdraw = false;
    });
}

/// From then on, the [`metered`] work gets no more memory.
pub fn set_deadline(deadline: Instant) {
    with_account(|account| account.allowance.deadline = Some(deadline));
}

/// Whether the [`metered`] work has passed its deadline or, if it is brief, had its time.
pub fn is_late() -> bool {
    let look = |account: &mut Account| {
        let refusal = account.is_late().then_some(Refusal::Late);
        account.note_if_refused(refusal)
    };
    with_account(look) == Some(true)
}

/// The same, but only brief work is ever late.
extern "C" fn has_had_its_slice() -> std::ffi::c_int {
    (with_account(|account| account.slice.is_some()) == Some(true) && is_late()).into()
}

/// Must be asked before a step that is long and cannot be interrupted. Brief work may take none,
/// and then counts as refused.
pub fn may_take_long() -> bool {
    let ask = |account: &mut Account| {
        let refusal = (!account.may_take_long()).then_some(Refusal::Late);
        account.note_if_refused(refusal)
    };
    with_account(ask) != Some(true)
}

/// Takes a step that waits for another thread, if the work [`may_take_long`].
pub fn wait<T>(step: impl FnOnce() -> T) -> Option<T> {
    let (began, result) = (Instant::now(), may_take_long().then(step));
    with_account(|account| account.waited += began.elapsed());
    result
}

/// The time that the [`metered`] work has spent in [`wait`] so far.
pub fn waited() -> Duration {
    with_account(|account| account.waited).unwrap_or_default()
}

/// What all connections and answers take now.
pub fn node_bytes() -> usize {
    let unposted = with_account(|account| account.unposted_bytes).unwrap_or(0);
    NODE_BYTES.load(Relaxed).saturating_add_signed(unposted)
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

    /// Says whether the node has room, or the [`metered`] work may do without.
    pub fn draw(&mut self, bytes: usize) -> bool {
        let has_room = self.add(bytes);
        with_account(|account| account.draw(bytes, has_room)).unwrap_or(has_room)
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
        self.0.draw(bytes * Self::MEMORY_PER_BYTE)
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

fn take(bytes: usize, block_bytes: usize) -> bool {
    let take = |account: &mut Account| {
        let refusal = account.take(bytes, block_bytes).err();
        !account.note_if_refused(refusal)
    };
    with_account(take).unwrap_or_else(|| {
        NODE_BYTES.fetch_add(bytes, Relaxed);
        true
    })
}

fn give_back(bytes: usize) {
    if with_account(|account| account.give_back(bytes)).is_none() {
        NODE_BYTES.fetch_sub(bytes, Relaxed);
    }
}
