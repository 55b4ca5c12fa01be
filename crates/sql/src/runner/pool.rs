//! Threads that start as work needs them, and end when they have none, all but one.
//!
//! Tokio's pool keeps either all of its threads or none. With none, it panics when the system refuses
//! another. Here work then waits for a thread that exists.
//!
//! It does so too while the node has no memory to spare. Threads are too many to set memory aside for.
//! But a thread that has [stepped aside](step_aside) is replaced even then.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::{cell::RefCell, collections::VecDeque, io, sync::Arc, thread, time::Duration};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

use crate::sqlite::memory;

/// What the allocator keeps for a thread that has run SQL.
pub const THREAD_BYTES: usize = 2 << 20;
/// A pool may always have so many that have not stepped aside.
const THREADS_SURE: usize = 16;

static SPARE_THREADS: AtomicIsize = AtomicIsize::new(isize::MAX);

thread_local! {
    /// The pool whose work this thread is doing, until it steps aside.
    static COUNTED_BY: RefCell<Option<Arc<Shared>>> = const { RefCell::new(None) };
}

/// Tells how much more memory the node may take now. Below zero, threads end after their work.
pub fn set_spare_memory(bytes: i64) {
    SPARE_THREADS.store((bytes / THREAD_BYTES as i64) as isize, Relaxed);
}

/// Whether the node has the memory for another thread.
pub fn has_spare() -> bool {
    SPARE_THREADS.load(Relaxed) > 0
}

/// Has no other work wait for the end of what this thread is doing. The caller bounds how many do so.
pub fn step_aside() {
    if let Some(pool) = COUNTED_BY.take() {
        let mut state = pool.state.lock();
        state.aside += 1;
        if !state.waiting.is_empty() {
            pool.find_thread(&mut state);
        }
    }
}

pub struct Pool(Arc<Shared>);

struct Shared {
    name: &'static str,
    threads_max: usize,
    idle_max: Duration,
    spare: &'static AtomicIsize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<Box<dyn FnOnce() + Send>>,
    /// The last gets the next work, so that a trickle does not keep all of them alive.
    idle: Vec<Arc<Condvar>>,
    threads: usize,
    /// Those of them that have stepped aside.
    aside: usize,
    is_closed: bool,
}

impl Pool {
    pub fn new(name: &'static str, threads_max: usize, idle_max: Duration) -> Self {
        Self::within(&SPARE_THREADS, name, threads_max, idle_max)
    }

    fn within(
        spare: &'static AtomicIsize,
        name: &'static str,
        threads_max: usize,
        idle_max: Duration,
    ) -> Self {
        let state = State { threads: 1, ..State::default() }.into();
        let pool = Self(Arc::new(Shared { name, threads_max, idle_max, spare, state }));
        pool.0.add_thread(true).expect("a node that starts can have a thread");
        pool
    }

    /// The work goes on if the result is dropped.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let ((done, result), mut state) = (oneshot::channel(), self.0.state.lock());
        state.waiting.push_back(Box::new(|| drop(done.send(work()))));
        self.0.find_thread(&mut state);
        result
    }
}

impl Shared {
    /// Wakes or starts one for the work that waits, if it may.
    fn find_thread(self: &Arc<Self>, state: &mut MutexGuard<'_, State>) {
        if let Some(idle) = state.idle.pop() {
            idle.notify_one();
        } else if state.threads < self.threads_max
            && (state.threads < THREADS_SURE
                || self.take_spare()
                || state.threads - state.aside < THREADS_SURE)
        {
            state.threads += 1;
            if MutexGuard::unlocked(state, || self.add_thread(false)).is_err() {
                state.threads -= 1;
            }
        }
    }

    fn add_thread(self: &Arc<Self>, lasts: bool) -> io::Result<()> {
        let builder = thread::Builder::new().name(self.name.into());
        let shared = self.clone();
        builder.stack_size(memory::STACK_BYTES).spawn(move || shared.work(lasts)).map(drop)
    }

    fn take_spare(&self) -> bool {
        self.spare.fetch_update(Relaxed, Relaxed, |spare| (spare > 0).then(|| spare - 1)).is_ok()
    }

    fn must_give_back(&self) -> bool {
        self.spare.fetch_update(Relaxed, Relaxed, |spare| (spare < 0).then(|| spare + 1)).is_ok()
    }

    fn work(self: Arc<Self>, lasts: bool) {
        let (alarm, mut state) = (Arc::new(Condvar::new()), self.state.lock());
        while !state.is_closed {
            if let Some(work) = state.waiting.pop_front() {
                COUNTED_BY.set(Some(self.clone()));
                MutexGuard::unlocked(&mut state, || drop(catch_unwind(AssertUnwindSafe(work))));
                state.aside -= usize::from(COUNTED_BY.take().is_none());
                if !lasts && state.threads - state.aside > THREADS_SURE && self.must_give_back() {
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
        let pool = Pool::within(&SPARE, "test", 100, Duration::from_secs(3600));
        let gate = Arc::new(Mutex::new(()));
        let closed = gate.lock();
        let runs = [(); 60].map(|()| gate.clone()).map(|gate| pool.run(move || drop(gate.lock())));
        assert_eq!(pool.0.state.lock().threads, THREADS_SURE + 10);
        // A thread ends only after some work.
        while pool.0.state.lock().waiting.len() > runs.len() - (THREADS_SURE + 10) {
            thread::yield_now();
        }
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
    fn work_does_not_wait_for_threads_that_have_stepped_aside_though_memory_is_short() {
        static SPARE: AtomicIsize = AtomicIsize::new(0);
        let pool = Pool::within(&SPARE, "test", 100, Duration::from_secs(3600));
        let together = Arc::new(Barrier::new(3 * THREADS_SURE));
        let runs = vec![together; 3 * THREADS_SURE].into_iter().map(|all| {
            pool.run(move || {
                step_aside();
                all.wait();
            })
        });
        Vec::from_iter(runs).into_iter().for_each(|run| run.blocking_recv().unwrap());
    }

    #[test]
    fn the_threads_of_a_burst_end_and_one_stays() {
        let pool = Pool::new("test", 100, Duration::from_millis(1));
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
