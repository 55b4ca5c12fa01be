//! The thread of a node's [loop](crate::Host::spawn_on_loop).
//!
//! Tokio's scheduler for one thread makes its rounds: it asks the kernel which sockets are ready,
//! runs their tasks, then the tasks that those have woken, and sleeps. The busier it is, the more
//! messages share each round. It never pauses to gather more: see `journal/p99-and-wake-ups.md`.
//!
//! A node also has *side loops*, which are threads of the same kind. They take only the
//! [short requests](crate::near_loop) for which the loop has no time.

#![allow(clippy::disallowed_methods, reason = "this is where the real world comes in")]

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinHandle;

/// The share of its time that a loop works is a running mean over about this long.
const MEMORY: Duration = Duration::from_millis(20);
/// A node has one side loop for so many threads of its pool.
const THREADS_PER_SIDE_LOOP: usize = 2;

/// A node's loops, and the pool of threads beside them.
pub(crate) struct Runtimes {
    pub pool: Handle,
    /// The first is the loop itself.
    pub loops: Vec<Loop>,
    /// When a task may next move to another, by the clock of the first.
    pub next_move: AtomicU64,
}

pub(crate) struct Loop {
    pub handle: Handle,
    pub rounds: Arc<Rounds>,
}

/// How busy a loop is. Other threads may see a mix of two rounds, which costs only speed.
pub(crate) struct Rounds {
    origin: Instant,
    /// When the last round began and the last one ended, in nanoseconds since the origin.
    began: AtomicU64,
    ended: AtomicU64,
    /// The bits of the share as it was at that end.
    busy_share: AtomicU64,
    /// The same without its waits for a core, and its thread's CPU time then.
    computing_share: AtomicU64,
    computed: AtomicU64,
}

thread_local! {
    /// On a loop, its place among the node's loops, and the pool.
    static LOOP: OnceCell<(usize, Handle)> = const { OnceCell::new() };
}

/// Which of a node's loops the calling thread is, if any. Side loops count from 1.
pub fn loop_number() -> Option<usize> {
    LOOP.try_with(|it| it.get().map(|(number, _)| *number)).ok().flatten()
}

/// Whether the calling thread is a node's loop, or one of its side loops.
pub fn is_on_loop() -> bool {
    loop_number().is_some()
}

/// [`tokio::spawn`], for a task that must not run on a loop even if its caller does.
pub fn spawn_off_loop<T: Send + 'static>(
    task: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    LOOP.with(|it| it.get().map_or_else(Handle::current, |(_, pool)| pool.clone())).spawn(task)
}

/// Starts a node's loops, which last as long as the process. The current runtime is its pool.
pub(crate) fn start() -> io::Result<Arc<Runtimes>> {
    let pool = Handle::current();
    let side_loops = pool.metrics().num_workers() / THREADS_PER_SIDE_LOOP;
    let loops = (0..=side_loops).map(|number| Loop::start(number, pool.clone()));
    Ok(Arc::new(Runtimes { loops: loops.collect::<io::Result<_>>()?, pool, next_move: 0.into() }))
}

impl Loop {
    fn start(number: usize, pool: Handle) -> io::Result<Self> {
        let rounds = Arc::new(Rounds::new());
        let (waking, sleeping) = (rounds.clone(), rounds.clone());
        let runtime = Builder::new_current_thread()
            .enable_all()
            .on_thread_unpark(move || waking.began.store(waking.now(), Relaxed))
            .on_thread_park(move || sleeping.end(sleeping.now(), thread_time()))
            .build()?;
        let handle = runtime.handle().clone();
        let name = if number == 0 { "loop" } else { "side-loop" };
        thread::Builder::new().name(name.into()).spawn(move || {
            LOOP.with(|it| _ = it.set((number, pool)));
            runtime.block_on(std::future::pending::<()>());
        })?;
        Ok(Self { handle, rounds })
    }
}

impl Rounds {
    fn new() -> Self {
        let (began, ended, busy_share, computing_share, computed) = Default::default();
        Self { origin: Instant::now(), began, ended, busy_share, computing_share, computed }
    }

    /// Its clock, in nanoseconds.
    pub fn now(&self) -> u64 {
        self.origin.elapsed().as_nanos() as u64
    }

    /// The share of its time that it worked, up to the end of its last round.
    pub fn last_busy_share(&self) -> f64 {
        f64::from_bits(self.busy_share.load(Relaxed))
    }

    /// The share of its time that it has computed up to `now`, and the length of the round under way.
    ///
    /// Its earlier waits for a core do not count. They show that the machine is full, and work that is
    /// then spread over more threads takes more CPU.
    pub fn load(&self, now: u64) -> (f64, Duration) {
        let round = self.round(now);
        (self.mean(&self.computing_share, round, now), round)
    }

    fn round(&self, now: u64) -> Duration {
        let (began, ended) = (self.began.load(Relaxed), self.ended.load(Relaxed));
        Duration::from_nanos(if began > ended { now.saturating_sub(began) } else { 0 })
    }

    /// What a `share` has become by `now`, if it has `worked` so long since the last round's end.
    fn mean(&self, share: &AtomicU64, worked: Duration, now: u64) -> f64 {
        let since = Duration::from_nanos(now.saturating_sub(self.ended.load(Relaxed)));
        let remembered = MEMORY.as_secs_f64() * f64::from_bits(share.load(Relaxed));
        (remembered + worked.as_secs_f64()) / (MEMORY + since).as_secs_f64()
    }

    fn end(&self, now: u64, thread_time: u64) {
        let computed = thread_time.saturating_sub(self.computed.swap(thread_time, Relaxed));
        for (share, worked) in [
            (&self.busy_share, self.round(now)),
            (&self.computing_share, Duration::from_nanos(computed)),
        ] {
            share.store(self.mean(share, worked, now).to_bits(), Relaxed);
        }
        self.ended.store(now, Relaxed);
    }
}

/// The CPU time that this thread has had, in nanoseconds.
fn thread_time() -> u64 {
    let time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it starts at 0");
    time.as_nanos() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_that_waits_for_a_core_is_busy_but_has_little_load() {
        const MS: u64 = 1_000_000;
        let rounds = Rounds::new();
        for round in 1..=100 {
            rounds.began.store((10 * round - 9) * MS, Relaxed);
            rounds.end(10 * round * MS, 3 * round * MS);
        }
        assert!((rounds.last_busy_share() - 0.9).abs() < 0.01);
        assert!((rounds.load(1000 * MS).0 - 0.3).abs() < 0.01);
        rounds.began.store(1001 * MS, Relaxed);
        assert!(rounds.load(1500 * MS).0 > 0.95, "one that is stuck in a round sheds its tasks");
    }
}
