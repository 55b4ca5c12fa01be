//! Threads that start as work needs them, and end when they have none, all but one.
//!
//! Tokio's pool keeps either all of its threads or none. With none, it panics when the system refuses
//! another. Here work then waits for a thread that exists.
//!
//! It does so too while the node has no memory to spare. Threads are too many to set memory aside for.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::{collections::VecDeque, io, sync::Arc, thread, time::Duration};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

use crate::sqlite::memory;

/// What the allocator keeps for a thread that has run SQL.
pub const THREAD_BYTES: usize = 2 << 20;
/// A pool may always have so many.
const THREADS_SURE: usize = 16;

static SPARE_THREADS: AtomicIsize = AtomicIsize::new(isize::MAX);

/// Tells how much more memory the node may take now. Below zero, threads end after their work.
pub fn set_spare_memory(bytes: i64) {
    SPARE_THREADS.store((bytes / THREAD_BYTES as i64) as isize, Relaxed);
}

pub struct Pool(Arc<Shared>);

struct Shared {
    name: &'static str,
    threads_max: usize,
    idle_max: Duration,
    on_start: fn(),
    spare: &'static AtomicIsize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<Box<dyn FnOnce() + Send>>,
    /// The last gets the next work, so that a trickle does not keep all of them alive.
    idle: Vec<Arc<Condvar>>,
    threads: usize,
    is_closed: bool,
}

impl Pool {
    pub fn new(name: &'static str, threads_max: usize, idle_max: Duration, on_start: fn()) -> Self {
        Self::within(&SPARE_THREADS, name, threads_max, idle_max, on_start)
    }

    fn within(
        spare: &'static AtomicIsize,
        name: &'static str,
        threads_max: usize,
        idle_max: Duration,
        on_start: fn(),
    ) -> Self {
        let state = State { threads: 1, ..State::default() }.into();
        let pool = Self(Arc::new(Shared { name, threads_max, idle_max, on_start, spare, state }));
        pool.add_thread(true).expect("a node that starts can have a thread");
        pool
    }

    /// The work goes on if the result is dropped.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let ((done, result), mut state) = (oneshot::channel(), self.0.state.lock());
        state.waiting.push_back(Box::new(|| drop(done.send(work()))));
        if let Some(idle) = state.idle.pop() {
            idle.notify_one();
        } else if state.threads < self.0.threads_max
            && (state.threads < THREADS_SURE || self.0.take_spare())
        {
            state.threads += 1;
            if MutexGuard::unlocked(&mut state, || self.add_thread(false)).is_err() {
                state.threads -= 1;
            }
        }
        result
    }

    fn add_thread(&self, lasts: bool) -> io::Result<()> {
        let builder = thread::Builder::new().name(self.0.name.into());
        let shared = self.0.clone();
        builder.stack_size(memory::STACK_BYTES).spawn(move || shared.work(lasts)).map(drop)
    }
}

impl Shared {
    fn take_spare(&self) -> bool {
        self.spare.fetch_update(Relaxed, Relaxed, |spare| (spare > 0).then(|| spare - 1)).is_ok()
    }

    fn must_give_back(&self) -> bool {
        self.spare.fetch_update(Relaxed, Relaxed, |spare| (spare < 0).then(|| spare + 1)).is_ok()
    }

    fn work(&self, lasts: bool) {
        (self.on_start)();
        let (alarm, mut state) = (Arc::new(Condvar::new()), self.state.lock());
        while !state.is_closed {
            if let Some(work) = state.waiting.pop_front() {
                MutexGuard::unlocked(&mut state, || drop(catch_unwind(AssertUnwindSafe(work))));
                if !lasts && state.threads > THREADS_SURE && self.must_give_back() {
                    break;
                }
                continue;
            }
            state.idle.push(alarm.clone());
            if alarm.wait_for(&mut state, self.idle_max).timed_out() {
                state.idle.retain(|other| !Arc::ptr_eq(other, &alarm));
                if !lasts && state.waiting.is_empty() {
                    break;
                }
            }
        }
        state.threads -= 1;
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        let state = &mut *self.0.state.lock();
        state.is_closed = true;
        state.idle.drain(..).for_each(|idle| _ = idle.notify_one());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn threads_start_only_in_spare_memory_and_end_when_it_is_short() {
        static SPARE: AtomicIsize = AtomicIsize::new(10);
        let pool = Pool::within(&SPARE, "test", 100, Duration::from_secs(3600), || {});
        let gate = Arc::new(Mutex::new(()));
        let closed = gate.lock();
        let runs = [(); 60].map(|()| gate.clone()).map(|gate| pool.run(move || drop(gate.lock())));
        assert_eq!(pool.0.state.lock().threads, THREADS_SURE + 10);
        SPARE.store(-100, Relaxed);
        drop(closed);
        runs.into_iter().for_each(|run| run.blocking_recv().unwrap());
        let busy = |state: &State| state.threads - state.idle.len();
        while busy(&pool.0.state.lock()) > 0 {
            thread::yield_now();
        }
        assert_eq!(pool.0.state.lock().threads, THREADS_SURE);
    }

    #[test]
    fn the_threads_of_a_burst_end_and_one_stays() {
        let pool = Pool::new("test", 100, Duration::from_millis(1), || {});
        let together = Arc::new(Barrier::new(20));
        let runs = vec![together; 20].into_iter().map(|all| pool.run(move || _ = all.wait()));
        Vec::from_iter(runs).into_iter().for_each(|run| run.blocking_recv().unwrap());
        // Each thread has a share.
        while Arc::strong_count(&pool.0) > 2 {
            thread::yield_now();
        }
        assert_eq!(pool.0.state.lock().threads, 1);
        assert_eq!(pool.run(|| 7).blocking_recv(), Ok(7));
    }
}
