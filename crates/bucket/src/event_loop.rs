//! The thread of a node's [loop](crate::Host::spawn_on_loop).
//!
//! Tokio's scheduler for one thread makes its rounds: it asks the kernel which sockets are ready,
//! runs their tasks, then the tasks that those have woken, and sleeps. The busier it is, the more
//! messages share each round. It never pauses to gather more: see `journal/p99-and-wake-ups.md`.

#![allow(clippy::disallowed_methods, reason = "this is where the real world comes in")]

use std::cell::{Cell, OnceCell};
use std::time::{Duration, Instant};
use std::{io, thread};

use tokio::runtime::{Builder, Handle};
use tokio::task::JoinHandle;

/// The share of its time that the loop works is a running mean over about this long.
const MEMORY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub(crate) struct Rounds {
    /// When the present round began.
    pub began: Instant,
    /// When the round before had ended.
    idle_since: Instant,
    pub busy_share: f64,
}

/// A node's loop, and the pool of threads beside it.
#[derive(Clone)]
pub(crate) struct Runtimes {
    pub pool: Handle,
    pub event_loop: Handle,
}

thread_local! {
    /// `None` on every other thread.
    static ROUNDS: Cell<Option<Rounds>> = const { Cell::new(None) };
    /// Only the loop has it.
    static POOL: OnceCell<Handle> = const { OnceCell::new() };
}

/// `None` unless the calling thread is the loop.
pub(crate) fn rounds() -> Option<Rounds> {
    ROUNDS.get()
}

/// [`tokio::spawn`], for a task that must not run on the loop even if its caller does.
pub fn spawn_off_loop<T: Send + 'static>(
    task: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    POOL.with(|pool| pool.get().cloned()).unwrap_or_else(Handle::current).spawn(task)
}

/// Whether the calling thread is a node's loop.
pub fn is_on_loop() -> bool {
    ROUNDS.get().is_some()
}

/// Starts a loop, which lasts as long as the process. The current runtime is its pool.
pub(crate) fn start() -> io::Result<Runtimes> {
    let runtime = Builder::new_current_thread()
        .enable_all()
        .on_thread_unpark(begin_round)
        .on_thread_park(end_round)
        .build()?;
    let runtimes = Runtimes { pool: Handle::current(), event_loop: runtime.handle().clone() };
    let pool = runtimes.pool.clone();
    thread::Builder::new().name("loop".into()).spawn(move || {
        POOL.with(|it| _ = it.set(pool));
        let now = Instant::now();
        ROUNDS.set(Some(Rounds { began: now, idle_since: now, busy_share: 0.0 }));
        runtime.block_on(std::future::pending::<()>());
    })?;
    Ok(runtimes)
}

fn begin_round() {
    ROUNDS.set(ROUNDS.get().map(|rounds| Rounds { began: Instant::now(), ..rounds }));
}

fn end_round() {
    let Some(Rounds { began, idle_since, busy_share }) = ROUNDS.get() else { return };
    let now = Instant::now();
    let (worked, passed) = (now - began, now - idle_since);
    let busy_share = (MEMORY.mul_f64(busy_share) + worked).div_duration_f64(MEMORY + passed);
    ROUNDS.set(Some(Rounds { began, idle_since: now, busy_share }));
}
