//! The thread of a node's [loop](crate::Host::spawn_on_loop).
//!
//! Tokio's scheduler for one thread makes its rounds: it asks the kernel which sockets are ready,
//! runs their tasks, then the tasks that those have woken, and sleeps. The busier it is, the more
//! messages share each round. It never pauses to gather more: see `journal/p99-and-wake-ups.md`.

#![allow(clippy::disallowed_methods, reason = "this is where the real world comes in")]

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};
use std::{cell::Cell, future::poll_fn, io, thread};

use futures::{future::BoxFuture, task::AtomicWaker};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};

/// The share of its time that the loop works is a running mean over about this long.
const MEMORY: Duration = Duration::from_millis(20);
/// A task that has run for longer than this at once runs on the pool next.
const BRIEF: Duration = Duration::from_micros(500);

#[derive(Clone, Copy)]
struct Rounds {
    began: Instant,
    /// When the round before had ended.
    idle_since: Instant,
    busy_share: f64,
}

thread_local! {
    /// `None` on every other thread.
    static ROUNDS: Cell<Option<Rounds>> = const { Cell::new(None) };
}

/// Whether the calling thread is a node's loop.
pub fn is_on_loop() -> bool {
    ROUNDS.get().is_some()
}

/// Starts a loop, which lasts as long as the process.
pub(crate) fn start() -> io::Result<Handle> {
    let runtime = Builder::new_current_thread()
        .enable_all()
        .on_thread_unpark(begin_round)
        .on_thread_park(end_round)
        .build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name("loop".into()).spawn(move || {
        let now = Instant::now();
        ROUNDS.set(Some(Rounds { began: now, idle_since: now, busy_share: 0.0 }));
        runtime.block_on(std::future::pending::<()>());
    })?;
    Ok(handle)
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

/// Wakes a task that is [near the loop](crate::Host::spawn_near_loop) where it should run next.
#[derive(Default)]
struct Near {
    on_pool: AtomicWaker,
    on_loop: AtomicWaker,
    was_brief: AtomicBool,
    busy_share_max: f64,
}

impl Wake for Near {
    fn wake(self: Arc<Self>) {
        let has_time = ROUNDS.get().is_some_and(|rounds| rounds.busy_share < self.busy_share_max);
        let is_near = has_time && self.was_brief.load(Relaxed);
        if is_near { self.on_loop.wake() } else { self.on_pool.wake() }
    }
}

impl Near {
    fn run(self: &Arc<Self>, task: &mut Option<BoxFuture<'static, ()>>) -> Poll<()> {
        let (began, waker) = (Instant::now(), Waker::from(self.clone()));
        task.take_if(|task| task.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
        self.was_brief.store(began.elapsed() < BRIEF, Relaxed);
        if task.is_some() { Poll::Pending } else { Poll::Ready(()) }
    }
}

pub(crate) fn spawn_near(
    task: BoxFuture<'static, ()>,
    busy_share_max: f64,
    pool: &Handle,
    event_loop: &Handle,
) {
    let shared =
        (Arc::new(Mutex::new(Some(task))), Arc::new(Near { busy_share_max, ..Near::default() }));
    let (task, near) = shared.clone();
    let on_loop = event_loop.spawn(poll_fn(move |cx| {
        near.on_loop.register(cx.waker());
        // The loop never waits for the pool, which also sees to the task's end.
        if task.try_lock().is_none_or(|mut task| near.run(&mut task).is_ready()) {
            near.on_pool.wake();
        }
        Poll::<()>::Pending
    }));
    let (task, near) = shared;
    pool.spawn(poll_fn(move |cx| {
        near.on_pool.register(cx.waker());
        near.run(&mut task.lock()).map(|()| on_loop.abort())
    }));
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_task_near_the_loop_misses_no_wake_up_from_either_side() {
        let (pool, event_loop) = (Handle::current(), start().unwrap());
        let ((sender, mut numbers), (done, mut sums)) = (unbounded_channel(), unbounded_channel());
        let add = async move {
            let mut sum = 0;
            while let Some((number, taken)) = numbers.recv().await {
                let _taken: tokio::sync::oneshot::Sender<()> = taken;
                sum += number;
            }
            done.send(sum).unwrap();
        };
        spawn_near(Box::pin(add), 0.5, &pool, &event_loop);
        for (runtime, sender) in [(pool, sender.clone()), (event_loop, sender)] {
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
}
