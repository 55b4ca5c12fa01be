//! One thread for all writers of a volume.
//!
//! Writers run strictly one after another, so the time between two of them limits a volume's rate as
//! much as their SQL does. Here a writer's commit is sent, the next gets its seat in the turn, and
//! its SQL starts, all without waking another thread. While all of them wait, the desk has no
//! thread, so any number of volumes can have queues.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

use futures::channel::{mpsc, oneshot};
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{FuturesUnordered, StreamExt};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout_at};

/// Work that its caller can take back, unless it is being polled.
struct Job {
    work: Mutex<Option<BoxFuture<'static, ()>>>,
    /// Tells the thread that it has been taken back.
    waker: AtomicWaker,
}

/// A future that is polled on a blocking thread each time that it is woken.
///
/// It is no task of Tokio's, inside which it could not block on a read.
struct Shift {
    /// `None` once it is done.
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    /// Not 0 while a thread polls it, or is about to.
    wakes: AtomicUsize,
    threads: Handle,
    runtime: Handle,
}

impl Wake for Shift {
    fn wake(self: Arc<Self>) {
        if self.wakes.fetch_add(1, SeqCst) == 0 {
            self.threads.clone().spawn_blocking(move || self.work());
        }
    }
}

impl Shift {
    fn work(self: Arc<Self>) {
        let (_entered, waker) = (self.runtime.enter(), Waker::from(self.clone()));
        loop {
            let (wakes, cx) = (self.wakes.load(SeqCst), &mut Context::from_waker(&waker));
            self.future.lock().take_if(|future| future.poll_unpin(cx).is_ready());
            if self.wakes.compare_exchange(wakes, 0, SeqCst, SeqCst).is_ok() {
                return;
            }
        }
    }
}

/// It has a [`Shift`] only while it has work.
#[derive(Default)]
pub struct Desk(Mutex<Option<mpsc::UnboundedSender<Arc<Job>>>>);

/// Why work has no result by its deadline.
#[derive(Debug, PartialEq, Eq)]
pub enum Late {
    /// It was waiting, and has been dropped.
    Withdrawn,
    /// It is running, and may yet finish.
    Running,
}

/// Drops waiting work with its caller, so that it keeps no place in the queue for a turn.
struct Claim(Arc<Job>);

impl Claim {
    fn withdraw(&self) -> bool {
        let is_taken = self.0.work.try_lock().map(|mut work| work.take()).is_some();
        self.0.waker.wake();
        is_taken
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.withdraw();
    }
}

impl Desk {
    /// Polls `work` on one of the blocking `threads`. It may block, and may call into the caller's
    /// runtime.
    pub async fn run<T: Send + 'static>(
        &self,
        threads: &Handle,
        deadline: Instant,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, Late> {
        let (done, mut result) = oneshot::channel();
        let work = Mutex::new(Some(work.map(|value| _ = done.send(value)).boxed()));
        let claim = Claim(Arc::new(Job { work, waker: AtomicWaker::new() }));
        self.add(threads, claim.0.clone());
        if let Ok(value) = timeout_at(deadline, &mut result).await {
            return value.map_err(|_| Late::Withdrawn);
        }
        if claim.withdraw() {
            return result.try_recv().ok().flatten().ok_or(Late::Withdrawn);
        }
        // The thread may be stuck, so later work gets another.
        *self.0.lock() = None;
        Err(Late::Running)
    }

    fn add(&self, threads: &Handle, job: Arc<Job>) {
        let jobs = &mut *self.0.lock();
        if jobs.as_ref().is_some_and(|jobs| jobs.unbounded_send(job.clone()).is_ok()) {
            return;
        }
        let ((sender, receiver), runtime) = (mpsc::unbounded(), Handle::current());
        sender.unbounded_send(job).expect("the receiver is at hand");
        *jobs = Some(sender);
        let future = Mutex::new(Some(serve(receiver).boxed()));
        Arc::new(Shift { future, wakes: 0.into(), threads: threads.clone(), runtime }).wake();
    }
}

async fn serve(mut jobs: mpsc::UnboundedReceiver<Arc<Job>>) {
    let mut waiting = FuturesUnordered::new();
    poll_fn(|cx| {
        loop {
            while let Poll::Ready(next) = jobs.poll_next_unpin(cx) {
                match next {
                    Some(job) => waiting.push(poll_fn(move |cx| advance(&job, cx))),
                    None if waiting.is_empty() => return Poll::Ready(()),
                    None => break,
                }
            }
            if std::task::ready!(waiting.poll_next_unpin(cx)).is_none() {
                jobs.close();
            }
        }
    })
    .await
}

fn advance(job: &Job, cx: &mut Context<'_>) -> Poll<()> {
    job.waker.register(cx.waker());
    job.work.lock().as_mut().map_or(Poll::Ready(()), |work| work.poll_unpin(cx))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn late_work_is_dropped_if_it_waits_and_passed_by_if_it_blocks() {
        let (desk, threads) = (Desk::default(), Handle::current());
        let after = |ms| Instant::now() + Duration::from_millis(ms);
        let (seat, seated) = oneshot::channel::<()>();
        assert_eq!(desk.run(&threads, after(10), seated).await, Err(Late::Withdrawn));
        assert!(seat.is_canceled());

        let ((release, released), (start, started)) =
            (std::sync::mpsc::channel(), std::sync::mpsc::channel());
        let block = async move { start.send(()).ok().and(released.recv().ok()) };
        let mut blocked = Box::pin(desk.run(&threads, after(50), block));
        assert!(futures::poll!(&mut blocked).is_pending());
        started.recv().unwrap();
        assert_eq!(blocked.await, Err(Late::Running));
        assert_eq!(desk.run(&threads, after(60_000), async { 7 }).await, Ok(7));
        release.send(()).unwrap();
    }

    #[test]
    fn work_that_waits_leaves_its_thread_to_other_desks() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.max_blocking_threads(1).enable_time().build().unwrap();
        runtime.block_on(async {
            let (desks, threads) = ([Desk::default(), Desk::default()], Handle::current());
            let (deadline, (seat, seated)) =
                (Instant::now() + Duration::from_secs(60), oneshot::channel());
            let waits = desks[0].run(&threads, deadline, seated);
            let seats = desks[1].run(&threads, deadline, async { seat.send(7) });
            assert_eq!(futures::join!(waits, seats), (Ok(Ok(7)), Ok(Ok(()))));
        });
    }
}
