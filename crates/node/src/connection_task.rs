//! One task for a connection and all of its streams.
//!
//! With a task each, they wake each other across threads, contend for the connection's lock, and
//! leave in many small writes. On one task, every stream that is ready adds to the same write.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};
use std::{future::poll_fn, pin::pin};

use futures::channel::mpsc;
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{FuturesUnordered, StreamExt};
use futures::task::AtomicWaker;

/// A request and its answer take a few rounds. After this many, other tasks get the thread.
const ROUNDS_MAX: usize = 8;

/// Adds work to a connection's task. The work is dropped when the connection ends.
#[derive(Clone)]
pub struct ConnectionTask(mpsc::UnboundedSender<BoxFuture<'static, bool>>);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for ConnectionTask {
    fn execute(&self, work: F) {
        let _ = self.0.unbounded_send(work.map(|()| false).boxed());
    }
}

impl ConnectionTask {
    /// Runs a connection, and the work that it adds, until the connection ends.
    pub async fn run<F: Future + Send + 'static>(connection: impl FnOnce(Self) -> F) {
        let (task, mut added) = mpsc::unbounded();
        let mut running =
            FuturesUnordered::from_iter([connection(Self(task)).map(|_| true).boxed()]);
        let work = poll_fn(|cx| {
            while let Poll::Ready(Some(work)) = added.poll_next_unpin(cx) {
                running.push(work);
            }
            while let Poll::Ready(ended) = running.poll_next_unpin(cx) {
                if ended != Some(false) {
                    return Poll::Ready(());
                }
            }
            Poll::Pending
        });
        without_self_wakes(work).await;
    }
}

const ASLEEP: u8 = 0;
const POLLING: u8 = 1;
const WOKEN: u8 = 2;

#[derive(Default)]
struct Alarm {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.swap(WOKEN, SeqCst) == ASLEEP {
            self.task.wake();
        }
    }
}

/// Polls again at once if `work` is woken while it runs. Tokio would rouse another thread for that.
async fn without_self_wakes(work: impl Future<Output = ()>) {
    let (mut work, alarm) = (pin!(work), Arc::new(Alarm::default()));
    let waker = Waker::from(alarm.clone());
    poll_fn(|cx| {
        alarm.task.register(cx.waker());
        for _ in 0..ROUNDS_MAX {
            alarm.state.swap(POLLING, SeqCst);
            let progress = work.as_mut().poll(&mut Context::from_waker(&waker));
            if progress.is_ready()
                || alarm.state.compare_exchange(POLLING, ASLEEP, SeqCst, SeqCst).is_ok()
            {
                return progress;
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
