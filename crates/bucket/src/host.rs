//! Tasks, clocks and randomness. Timers are Tokio's, which the simulator can drive.

use std::{io, sync::Arc, time::Duration, time::SystemTime};

use fencepost_core::Timestamp;
use futures::future::{AbortHandle, BoxFuture, FutureExt, abortable};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

use crate::event_loop::{self, Runtimes};
use crate::near_loop::{self, Terms};

/// The process that a node runs in.
pub trait Host: Send + Sync {
    /// Runs a task to its end, on the pool. Any thread may call it.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Runs a task on the *loop*: the one thread that carries commits between clients, links and
    /// lanes. Tasks there wake each other without a system call, and run in the order in which they
    /// were woken, so all that one round has for a socket leaves in one write.
    ///
    /// Every commit waits while such a task runs, so it must leave bulk work to [`Host::spawn`]. That
    /// includes requests to the bucket, whose connections would stay on the loop.
    fn spawn_on_loop(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }

    /// Runs a task that the loop wakes often, and that has bulk work only at times. While its runs
    /// are brief, and the loop is busy for less than this share of its time, it runs there. That saves
    /// waking a second thread. Otherwise it runs on the pool.
    fn spawn_near_loop(&self, _busy_share_max: f64, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }

    /// The same for a task with work of many kinds, as a connection has. It runs on the pool, unless
    /// it has [said](crate::set_near_loop) that its present work is short.
    fn spawn_near_loop_on_request(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }

    /// Runs a task that must keep up however long the pool's queue is, as that queue would grow
    /// without it. Such tasks share a thread of their own.
    fn spawn_upkeep(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }

    /// Runs work that needs much CPU, at a priority that leaves commits alone.
    fn offload(&self, work: Box<dyn FnOnce() + Send>);

    /// The same at the usual priority, for work that a transaction waits for.
    fn offload_urgently(&self, work: Box<dyn FnOnce() + Send>) {
        self.offload(work);
    }

    /// A clock that never goes back and counts time spent suspended. Leases run on it.
    fn uptime(&self) -> Duration;

    /// The time of day. Nothing's safety rests on it.
    fn now(&self) -> Timestamp;

    /// An unpredictable number.
    fn random(&self) -> u64;
}

impl dyn Host {
    /// Runs a task to its end.
    pub fn detach(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn(task.boxed());
    }

    /// Runs a task until it ends or its handle is dropped.
    pub fn start(&self, task: impl Future<Output = ()> + Send + 'static) -> Task {
        let (task, handle) = abortable(task);
        self.detach(task.map(drop));
        Task(handle)
    }

    /// The same on the loop.
    pub fn start_on_loop(&self, task: impl Future<Output = ()> + Send + 'static) -> Task {
        let (task, handle) = abortable(task);
        self.spawn_on_loop(task.map(drop).boxed());
        Task(handle)
    }

    /// Awaits `work` on a task of its own. What it shares with others, such as a permit or a cache
    /// miss, then moves on even while the caller is not polled.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (done, result) = oneshot::channel();
        let _task = self.start(work.map(|value| drop(done.send(value))));
        unless_stopping(result).await
    }

    /// [`Host::offload`], with a result.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = oneshot::channel();
        self.offload(Box::new(move || drop(done.send(work()))));
        unless_stopping(result).await
    }

    /// [`Host::offload_urgently`], with a result.
    pub async fn compute_urgently<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (done, result) = oneshot::channel();
        self.offload_urgently(Box::new(move || drop(done.send(work()))));
        unless_stopping(result).await
    }

    /// A random time below `limit`.
    pub fn jitter(&self, limit: Duration) -> Duration {
        limit.mul_f64((self.random() >> 11) as f64 / (1u64 << 53) as f64)
    }
}

/// Work is dropped unfinished only when the process stops, and then its caller is about to be.
async fn unless_stopping<T>(result: oneshot::Receiver<T>) -> T {
    match result.await {
        Ok(value) => value,
        Err(_) => std::future::pending().await,
    }
}

/// Stops its task when dropped.
#[must_use]
pub struct Task(AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// The real machine.
pub struct SystemHost {
    background: Option<Runtime>,
    /// Only a node has these.
    urgent: Option<Runtime>,
    upkeep: Option<Runtime>,
    /// Without them, every task runs on its caller's runtime.
    runtimes: Option<Arc<Runtimes>>,
}

impl SystemHost {
    /// Offloaded work of each priority gets at most this many threads, so that its memory is bounded.
    const BACKGROUND_THREADS_MAX: usize = 8;

    /// The host of a process that needs no loop of its own.
    pub fn shared() -> Arc<dyn Host> {
        Self::on(None, None)
    }

    /// The host of a node. The current runtime is its pool, and its loop lasts as long as the process.
    pub fn with_loop() -> io::Result<Arc<dyn Host>> {
        let mut upkeep = Builder::new_multi_thread();
        let upkeep = upkeep.worker_threads(1).thread_name("upkeep").enable_time().build()?;
        Ok(Self::on(Some(event_loop::start()?), Some(upkeep)))
    }

    fn on(runtimes: Option<Arc<Runtimes>>, upkeep: Option<Runtime>) -> Arc<dyn Host> {
        let threads = |name, on_start: fn()| {
            let mut builder = Builder::new_current_thread();
            builder.max_blocking_threads(Self::BACKGROUND_THREADS_MAX);
            let runtime =
                crate::with_lasting_threads(builder.thread_name(name).on_thread_start(on_start));
            Some(runtime.expect("a runtime without drivers needs nothing of the system"))
        };
        let background = threads("background", || {
            // Only Linux gives each thread a priority of its own.
            #[cfg(target_os = "linux")]
            let _ = rustix::process::nice(10);
        });
        let urgent = runtimes.as_ref().and_then(|_| threads("urgent", || {}));
        Arc::new(Self { background, urgent, upkeep, runtimes })
    }
}

impl Drop for SystemHost {
    fn drop(&mut self) {
        let runtimes = [self.background.take(), self.urgent.take(), self.upkeep.take()];
        runtimes.into_iter().flatten().for_each(Runtime::shutdown_background);
    }
}

#[allow(clippy::disallowed_methods, reason = "this is where the real world comes in")]
impl Host for SystemHost {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        match &self.runtimes {
            Some(runtimes) => runtimes.pool.spawn(task),
            None => tokio::spawn(task),
        };
    }

    fn spawn_on_loop(&self, task: BoxFuture<'static, ()>) {
        match &self.runtimes {
            Some(runtimes) => runtimes.loops[0].handle.spawn(task),
            None => tokio::spawn(task),
        };
    }

    fn spawn_near_loop(&self, busy_share_max: f64, task: BoxFuture<'static, ()>) {
        match &self.runtimes {
            Some(runtimes) => {
                near_loop::spawn(task, Terms::Below(busy_share_max), runtimes.clone())
            }
            None => self.spawn(task),
        }
    }

    fn spawn_near_loop_on_request(&self, task: BoxFuture<'static, ()>) {
        match &self.runtimes {
            Some(runtimes) => near_loop::spawn(task, Terms::OnRequest, runtimes.clone()),
            None => self.spawn(task),
        }
    }

    fn spawn_upkeep(&self, task: BoxFuture<'static, ()>) {
        match &self.upkeep {
            Some(upkeep) => drop(upkeep.spawn(task)),
            None => self.spawn(task),
        }
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        if let Some(background) = &self.background {
            background.spawn_blocking(work);
        }
    }

    fn offload_urgently(&self, work: Box<dyn FnOnce() + Send>) {
        if let Some(threads) = self.urgent.as_ref().or(self.background.as_ref()) {
            threads.spawn_blocking(work);
        }
    }

    fn uptime(&self) -> Duration {
        #[cfg(target_os = "linux")]
        let clock = rustix::time::ClockId::Boottime;
        #[cfg(not(target_os = "linux"))]
        let clock = rustix::time::ClockId::Monotonic;
        let time = rustix::time::clock_gettime(clock);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    fn now(&self) -> Timestamp {
        Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
    }

    fn random(&self) -> u64 {
        rand::random()
    }
}

/// Lets this process and its children open as many sockets as the system allows.
pub fn raise_open_file_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // The lower limit is enough for light use.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// How many files and sockets this process may open, once it has [raised](raise_open_file_limit) its limit.
pub fn open_files_max() -> usize {
    let maximum = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum;
    maximum.and_then(|files| files.try_into().ok()).unwrap_or(usize::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn upkeep_goes_on_while_the_pool_is_busy() {
        let (host, (made_room, room)) =
            (SystemHost::with_loop().unwrap(), std::sync::mpsc::channel());
        let evict = async move {
            tokio::time::sleep(Duration::from_millis(1)).await;
            _ = made_room.send(());
        };
        let own = host.clone();
        let sale = host.run(async move {
            own.spawn_upkeep(evict.boxed());
            room.recv_timeout(Duration::from_secs(30))
        });
        assert_eq!(sale.await, Ok(()));
    }
}
