//! One task for the writers that queue for a volume's turn.
//!
//! They run strictly one after another, so the time between two of them limits a volume's rate as
//! much as their SQL does. On tasks of their own, each would wait for all else that the node has
//! ready. Here one's commit is sent, the next gets its seat, and its SQL starts, in one go.

use std::{future::poll_fn, task::Poll};

use fencepost_bucket::{set_near_loop, spawn_near_loop_too};
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::{BoxFuture, FutureExt, RemoteHandle};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;

type Job = BoxFuture<'static, ()>;

/// It has a task only while it has work.
#[derive(Default)]
pub struct WriteQueue(Mutex<Option<UnboundedSender<Job>>>);

impl WriteQueue {
    /// The work is dropped with the result.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        let work = async move {
            set_near_loop(true);
            work.await
        };
        let ((job, result), jobs) = (work.remote_handle(), &mut *self.0.lock());
        let mut job = job.boxed();
        while let Err(unsent) = jobs.get_or_insert_with(start).unbounded_send(job) {
            (job, *jobs) = (unsent.into_inner(), None);
        }
        result
    }
}

fn start() -> UnboundedSender<Job> {
    let (sender, jobs) = unbounded();
    spawn_near_loop_too(serve(jobs));
    sender
}

async fn serve(mut jobs: UnboundedReceiver<Job>) {
    let mut running = FuturesUnordered::from_iter(jobs.next().await);
    poll_fn(|cx| {
        loop {
            while let Poll::Ready(next) = jobs.poll_next_unpin(cx) {
                match next {
                    Some(job) => running.push(job),
                    None if running.is_empty() => return Poll::Ready(()),
                    None => break,
                }
            }
            if std::task::ready!(running.poll_next_unpin(cx)).is_none() {
                jobs.close();
            }
        }
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::{channel::oneshot, future::join_all};

    use super::*;

    #[tokio::test]
    async fn writers_that_wake_each_other_run_with_no_other_task_between() {
        let (queue, order) = (WriteQueue::default(), Arc::new(Mutex::new(String::new())));
        let (first_seat, mut seated) = oneshot::channel();
        let writers = [(); 3].map(|()| {
            let ((next_seat, next_seated), order) = (oneshot::channel(), order.clone());
            let seated = std::mem::replace(&mut seated, next_seated);
            queue.run(async move {
                seated.await.unwrap();
                order.lock().push('w');
                tokio::spawn(async move { order.lock().push('-') });
                next_seat.send(())
            })
        });
        first_seat.send(()).unwrap();
        join_all(writers).await;
        assert_eq!(queue.run(async { 7 }).await, 7, "it starts again once it has ended");
        assert_eq!(*order.lock(), "www---");
    }
}
