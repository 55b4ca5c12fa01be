//! Which thread runs a request's SQL.
//!
//! Waking another thread, and being woken by it, costs as much as a sale's SQL. So a request that
//! can start again first runs *briefly*, on the thread that has read it. There it may not wait for a
//! page, nor take more than a few milliseconds. If it needs to, that run is dropped, and it starts
//! again *apart*, on a thread of a [`Pool`].

use std::time::Duration;

use fencepost_core::Error;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::Instant;

use crate::sqlite::memory;

/// Readers give way to the node's own threads, and to writers, for whom other writers wait.
const NICENESS: i32 = 5;

/// A runtime of which only the blocking threads are used.
pub struct Pool(Option<Runtime>);

/// Until when some requests run apart at once, as one of their kind was not brief.
#[derive(Default)]
pub struct Backoff(Mutex<Option<Instant>>);

impl Pool {
    pub fn new(name: &str, threads_max: usize, on_start: fn()) -> Self {
        let mut builder = Builder::new_current_thread();
        builder
            .max_blocking_threads(threads_max)
            .thread_name(name)
            .thread_stack_size(memory::STACK_BYTES)
            .on_thread_start(on_start);
        let threads = fencepost_bucket::with_lasting_threads(&mut builder);
        Self(Some(threads.expect("a runtime without drivers needs nothing of the system")))
    }

    /// `work` may block, also on calls into the caller's runtime. It goes on if the result is dropped.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (pool, caller) = (self.0.as_ref().expect("it is not dropped"), Handle::current());
        let run = pool.spawn_blocking(move || {
            let _entered = caller.enter();
            work()
        });
        run.await.map_err(|why| Error::Unavailable(why.to_string()))
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Backoff {
    pub fn has_ended(&self, now: Instant) -> bool {
        self.0.lock().is_none_or(|until| now >= until)
    }

    pub fn start(&self, span: Duration) {
        let until = &mut *self.0.lock();
        *until = (*until).max(Some(Instant::now() + span));
    }
}

/// Only on Linux is a priority a thread's own.
pub fn lower_priority() {
    if cfg!(target_os = "linux") {
        // A node that may not lower it runs its SQL all the same.
        let _ = rustix::process::nice(NICENESS);
    }
}
