//! Tasks that run on the [loop](crate::event_loop) while it has time, and otherwise on the pool.
//!
//! Such a task has a twin on each side, and each wake-up goes to one of them. Only the loop wakes the
//! twin on the loop, as the point is to wake no second thread. See `journal/sql-near-the-loop.md`.

#![allow(clippy::disallowed_methods, reason = "this is where the real world comes in")]

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};
use std::{cell::RefCell, future::poll_fn};

use futures::{future::BoxFuture, task::AtomicWaker};
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use crate::event_loop::{Runtimes, is_on_loop, rounds};

/// Once a round has taken this long, tasks that come on request leave the rest of it to the others.
const ROUND_MAX: Duration = Duration::from_millis(2);

/// When a task may run on the loop.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    busy_share_max: f64,
    /// After a longer run, its next one is on the pool.
    run_max: Duration,
    /// Whether it comes only while it [asks to](set_near_loop), and the round is short.
    is_on_request: bool,
}

impl Terms {
    pub const ON_REQUEST: Self =
        Self { busy_share_max: 0.8, run_max: ROUND_MAX, is_on_request: true };

    pub fn always(busy_share_max: f64) -> Self {
        Self { busy_share_max, run_max: Duration::from_micros(500), is_on_request: false }
    }
}

/// Wakes a task where it should run next.
struct Near {
    terms: Terms,
    runtimes: Runtimes,
    on_pool: AtomicWaker,
    on_loop: AtomicWaker,
    was_brief: AtomicBool,
    is_wanted: AtomicBool,
    has_twin: AtomicBool,
}

type Task = Mutex<Option<BoxFuture<'static, ()>>>;

thread_local! {
    static RUNNING: RefCell<Option<Arc<Near>>> = const { RefCell::new(None) };
}

/// `None` unless the running task is near the loop.
fn with_running<T>(call: impl FnOnce(&Near) -> T) -> Option<T> {
    RUNNING.with_borrow(|near| near.as_deref().map(call))
}

/// Says whether the running task's work suits the loop from now on. It matters only to a task of
/// [`Host::spawn_near_loop_on_request`](crate::Host::spawn_near_loop_on_request).
pub fn set_near_loop(is_wanted: bool) {
    with_running(|near| near.is_wanted.store(is_wanted, Relaxed));
}

/// Moves the running task to the pool if it is on the loop, and may not go on there. Says whether it did.
pub async fn yield_loop() -> bool {
    let mut has_yielded = false;
    poll_fn(|cx| {
        if !is_on_loop() || with_running(Near::may_stay).unwrap_or(true) {
            return Poll::Ready(has_yielded);
        }
        has_yielded = true;
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

/// Must come before bulk work in a task that may be near the loop. It stays on the pool until it
/// [asks](set_near_loop) again.
pub async fn leave_loop() {
    set_near_loop(false);
    yield_loop().await;
}

/// Runs `work` again on the pool, if it has [found](set_near_loop) on the loop that it does not suit that.
pub async fn again_if_unfit<T>(work: impl Fn() -> T) -> T {
    let result = work();
    if !is_on_loop() || with_running(|near| near.is_wanted.load(Relaxed)).unwrap_or(true) {
        return result;
    }
    drop(result);
    leave_loop().await;
    work()
}

/// Starts a task that comes to the loop on request, if the running one is near the loop.
pub fn spawn_near_loop_too(task: impl Future<Output = ()> + Send + 'static) {
    match with_running(|near| near.runtimes.clone()) {
        Some(runtimes) => spawn(Box::pin(task), Terms::ON_REQUEST, &runtimes),
        None => drop(tokio::spawn(task)),
    }
}

impl Wake for Near {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let is_near =
            self.has_twin.load(Relaxed) && self.was_brief.load(Relaxed) && self.may_stay();
        if is_near { self.on_loop.wake() } else { self.on_pool.wake() }
    }
}

impl Near {
    /// It is `false` on any other thread than the loop.
    fn may_stay(&self) -> bool {
        let Terms { busy_share_max, is_on_request, .. } = self.terms;
        // A loop that never sleeps has an old share, so the round under way counts too.
        rounds().is_some_and(|rounds| {
            self.is_wanted.load(Relaxed)
                && rounds.busy_share < busy_share_max
                && (!is_on_request || rounds.began.elapsed() < ROUND_MAX)
        })
    }

    fn run(self: &Arc<Self>, task: &mut Option<BoxFuture<'static, ()>>) -> Poll<()> {
        let (began, waker) = (Instant::now(), Waker::from(self.clone()));
        let outer = RUNNING.replace(Some(self.clone()));
        task.take_if(|task| task.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
        RUNNING.set(outer);
        self.was_brief.store(began.elapsed() < self.terms.run_max, Relaxed);
        if task.is_some() { Poll::Pending } else { Poll::Ready(()) }
    }

    fn spawn_twin(self: Arc<Self>, task: Arc<Task>) -> JoinHandle<()> {
        self.runtimes.event_loop.clone().spawn(poll_fn(move |cx| {
            self.on_loop.register(cx.waker());
            self.has_twin.store(true, Relaxed);
            // The loop never waits for the pool, which also sees to the task's end.
            let task = (!self.terms.is_on_request || self.may_stay()).then(|| task.try_lock());
            if task.flatten().is_none_or(|mut task| self.run(&mut task).is_ready()) {
                self.on_pool.wake();
            }
            Poll::Pending
        }))
    }
}

pub(crate) fn spawn(task: BoxFuture<'static, ()>, terms: Terms, runtimes: &Runtimes) {
    let (on_pool, on_loop, was_brief, is_wanted, has_twin) = Default::default();
    let (pool, runtimes) = (&runtimes.pool, runtimes.clone());
    let near = Near { terms, runtimes, on_pool, on_loop, was_brief, is_wanted, has_twin };
    let (near, task, mut twin) = (Arc::new(near), Arc::new(Task::new(Some(task))), None);
    pool.spawn(poll_fn(move |cx| {
        near.on_pool.register(cx.waker());
        near.is_wanted.fetch_or(!terms.is_on_request, Relaxed);
        if near.run(&mut task.lock()).is_ready() {
            twin.iter().for_each(JoinHandle::abort);
            return Poll::Ready(());
        }
        // A task that never asks costs the loop nothing.
        if twin.is_none() && near.is_wanted.load(Relaxed) {
            twin = Some(near.clone().spawn_twin(task.clone()));
        }
        Poll::Pending
    }));
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;
    use crate::event_loop::{is_on_loop, start};

    #[tokio::test(flavor = "multi_thread")]
    async fn a_task_near_the_loop_misses_no_wake_up_from_either_side() {
        let runtimes = start().unwrap();
        let ((sender, mut numbers), (done, mut sums)) = (unbounded_channel(), unbounded_channel());
        let add = async move {
            let mut sum = 0;
            while let Some((number, taken)) = numbers.recv().await {
                let _taken: tokio::sync::oneshot::Sender<()> = taken;
                sum += number;
            }
            done.send(sum).unwrap();
        };
        spawn(Box::pin(add), Terms::always(0.5), &runtimes);
        for (runtime, sender) in [(runtimes.pool, sender.clone()), (runtimes.event_loop, sender)] {
            runtime.spawn(async move {
                for number in 1..=2000_u64 {
                    let (taken, was_taken) = tokio::sync::oneshot::channel();
                    sender.send((number, taken)).unwrap();
                    was_taken.await.unwrap_err();
                }
            });
        }
        assert_eq!(sums.recv().await, Some(2000 * 2001));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_task_runs_on_the_loop_only_while_it_asks_to_and_the_round_is_short() {
        let (runtimes, (done, ended)) = (start().unwrap(), tokio::sync::oneshot::channel());
        let event_loop = runtimes.event_loop.clone();
        // On a busy machine, a round can seem long.
        let is_woken_on_loop = move || {
            let event_loop = event_loop.clone();
            async move {
                for _ in 0..200 {
                    let wake = async { tokio::time::sleep(Duration::from_millis(1)).await };
                    event_loop.spawn(wake).await.unwrap();
                    if is_on_loop() {
                        return true;
                    }
                }
                false
            }
        };
        let visit = async move {
            assert!(!is_woken_on_loop().await, "it has not asked yet");
            set_near_loop(true);
            assert!(is_woken_on_loop().await);
            std::thread::sleep(ROUND_MAX);
            assert!(yield_loop().await && !is_on_loop());
            assert!(is_woken_on_loop().await, "a long round sends it away only once");
            assert!(!crate::spawn_off_loop(async { is_on_loop() }).await.unwrap());
            assert!(is_woken_on_loop().await);
            leave_loop().await;
            assert!(!is_on_loop() && !is_woken_on_loop().await);
            done.send(()).unwrap();
        };
        spawn(Box::pin(visit), Terms::ON_REQUEST, &runtimes);
        ended.await.unwrap();
    }
}
