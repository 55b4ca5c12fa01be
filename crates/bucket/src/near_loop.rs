//! Tasks that run on a [loop](crate::event_loop) while it has time, and otherwise on the pool.
//!
//! Such a task has a twin on the pool and on each loop that it has visited. Each wake-up goes to one
//! of them.
//!
//! The pool spreads work over all its threads, so that each sleeps after each request, and has cold
//! caches for the next. Tasks that come *on request* are packed instead. Each has a place on one loop.
//! Some move on when that is busy, and move back when an earlier one has time again.
//! See `journal/sql-near-the-loop.md`.

#![allow(clippy::disallowed_methods, reason = "this is where the real world comes in")]

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};
use std::{cell::RefCell, future::poll_fn};

use futures::{future::BoxFuture, task::AtomicWaker};
use parking_lot::Mutex;

use crate::event_loop::{Runtimes, is_on_loop, loop_number};

/// A task that is not on request runs on the pool next, if it has run for longer than this at once.
const BRIEF: Duration = Duration::from_micros(500);
/// The same for one that is. It also leaves the rest of so long a round of the loop to the others.
const ROUND_MAX: Duration = Duration::from_millis(3);
/// No commit waits for a side loop, so its rounds may be longer.
const SIDE_ROUND_MAX: Duration = Duration::from_millis(6);
/// Tasks move away from a loop that is busier than this, and to one that is less busy than that.
const MOVE_FROM_SHARE: f64 = 0.8;
const MOVE_TO_SHARE: f64 = 0.65;
/// Until enough have moved, the pool runs the tasks of a loop that is this busy.
const SPILL_SHARE: f64 = 0.95;
/// The time between two moves in a node, which lets the shares show their effect.
const MOVE_GAP: Duration = Duration::from_millis(4);

/// When a task may run on a loop.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Terms {
    /// When the loop itself wakes it, and is busy for less than this share of its time.
    Below(f64),
    /// While it [asks to](set_near_loop).
    OnRequest,
}

/// A task, which as its own waker chooses where it runs next.
struct Near {
    /// `None` once it has ended.
    task: Mutex<Option<BoxFuture<'static, ()>>>,
    terms: Terms,
    runtimes: Arc<Runtimes>,
    on_pool: AtomicWaker,
    /// One for each loop, with whether that twin has been started.
    on_loops: Box<[(AtomicWaker, AtomicBool)]>,
    /// The number of its loop.
    place: AtomicUsize,
    was_brief: AtomicBool,
    is_wanted: AtomicBool,
    has_ended: AtomicBool,
}

/// The twin on the pool, with which the task and its other twins end.
struct Owner(Arc<Near>);

thread_local! {
    static RUNNING: RefCell<Option<Arc<Near>>> = const { RefCell::new(None) };
}

/// `None` unless the running task is near the loop.
fn with_running<T>(call: impl FnOnce(&Near) -> T) -> Option<T> {
    RUNNING.with_borrow(|near| near.as_deref().map(call))
}

/// Says whether the running task's work suits a loop from now on. It matters only to a task of
/// [`Host::spawn_near_loop_on_request`](crate::Host::spawn_near_loop_on_request).
pub fn set_near_loop(is_wanted: bool) {
    with_running(|near| {
        near.is_wanted.store(is_wanted, Relaxed);
        if is_wanted && near.terms == Terms::OnRequest {
            near.consider_moving();
        }
    });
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
        Some(runtimes) => spawn(Box::pin(task), Terms::OnRequest, runtimes),
        None => drop(tokio::spawn(task)),
    }
}

impl Wake for Near {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let place = self.place.load(Relaxed);
        let may_cross = self.terms == Terms::OnRequest || loop_number() == Some(place);
        if !(may_cross && self.was_brief.load(Relaxed) && self.may_run_on(place)) {
            return self.on_pool.wake();
        }
        let (twin, is_started) = &self.on_loops[place];
        if is_started.swap(true, SeqCst) { twin.wake() } else { self.clone().start_twin(place) }
    }
}

impl Near {
    fn may_run_on(&self, place: usize) -> bool {
        let rounds = &self.runtimes.loops[place].rounds;
        match self.terms {
            _ if !self.is_wanted.load(Relaxed) => false,
            Terms::Below(share) => rounds.last_busy_share() < share,
            Terms::OnRequest => {
                let (share, round) = rounds.load(rounds.now());
                share < SPILL_SHARE && round < if place == 0 { ROUND_MAX } else { SIDE_ROUND_MAX }
            }
        }
    }

    fn may_stay(&self) -> bool {
        loop_number().is_some_and(|number| self.may_run_on(number))
    }

    fn consider_moving(&self) {
        let (loops, place) = (&self.runtimes.loops, self.place.load(Relaxed));
        let now = loops[0].rounds.now();
        if now < self.runtimes.next_move.load(Relaxed) {
            return;
        }
        let share = |at: usize| loops[at].rounds.load(loops[at].rounds.now()).0;
        let reach = if share(place) > MOVE_FROM_SHARE { loops.len() } else { place };
        if let Some(better) = (0..reach).find(|at| share(*at) < MOVE_TO_SHARE) {
            self.runtimes.next_move.store(now + MOVE_GAP.as_nanos() as u64, Relaxed);
            self.place.store(better, Relaxed);
        }
    }

    fn run(self: &Arc<Self>, task: &mut Option<BoxFuture<'static, ()>>) -> Poll<()> {
        let (began, waker) = (Instant::now(), Waker::from(self.clone()));
        let outer = RUNNING.replace(Some(self.clone()));
        task.take_if(|task| task.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
        RUNNING.set(outer);
        let brief = if self.terms == Terms::OnRequest { ROUND_MAX } else { BRIEF };
        self.was_brief.store(began.elapsed() < brief, Relaxed);
        if task.is_some() { Poll::Pending } else { Poll::Ready(()) }
    }

    fn start_twin(self: Arc<Self>, place: usize) {
        self.runtimes.loops[place].handle.clone().spawn(poll_fn(move |cx| {
            self.on_loops[place].0.register(cx.waker());
            if self.has_ended.load(SeqCst) {
                return Poll::Ready(());
            }
            // A loop never waits for another thread. The pool also sees to the task's end.
            let may_run = self.terms != Terms::OnRequest || self.may_run_on(place);
            let task = may_run.then(|| self.task.try_lock()).flatten();
            if task.is_none_or(|mut task| self.run(&mut task).is_ready()) {
                self.on_pool.wake();
            }
            Poll::Pending
        }));
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.has_ended.store(true, SeqCst);
        self.0.on_loops.iter().for_each(|(twin, _)| twin.wake());
        let _dropped_outside_the_lock = self.0.task.lock().take();
    }
}

pub(crate) fn spawn(task: BoxFuture<'static, ()>, terms: Terms, runtimes: Arc<Runtimes>) {
    let (on_pool, place, was_brief, is_wanted, has_ended) = Default::default();
    let on_loops = runtimes.loops.iter().map(|_| Default::default()).collect();
    let (pool, task) = (runtimes.pool.clone(), Mutex::new(Some(task)));
    let near =
        Near { task, terms, runtimes, on_pool, on_loops, place, was_brief, is_wanted, has_ended };
    let owner = Owner(Arc::new(near));
    pool.spawn(poll_fn(move |cx| {
        let Owner(near) = &owner;
        near.on_pool.register(cx.waker());
        near.is_wanted.fetch_or(terms != Terms::OnRequest, Relaxed);
        near.run(&mut near.task.lock())
    }));
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;
    use crate::event_loop::start;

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
        spawn(Box::pin(add), Terms::Below(0.5), runtimes.clone());
        for (runtime, sender) in
            [(&runtimes.pool, sender.clone()), (&runtimes.loops[0].handle, sender)]
        {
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
        let event_loop = runtimes.loops[0].handle.clone();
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
        spawn(Box::pin(visit), Terms::OnRequest, runtimes);
        ended.await.unwrap();
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn requests_go_to_a_side_loop_while_the_loop_is_busy_and_then_come_back() {
        let (runtimes, (done, ended)) = (start().unwrap(), tokio::sync::oneshot::channel());
        let (pool, event_loop) = (runtimes.pool.clone(), runtimes.loops[0].handle.clone());
        let comes_to = move |number| {
            let pool = pool.clone();
            async move {
                for _ in 0..5000 {
                    set_near_loop(true);
                    pool.spawn(tokio::time::sleep(Duration::from_millis(1))).await.unwrap();
                    if loop_number() == Some(number) {
                        return true;
                    }
                }
                false
            }
        };
        let visit = async move {
            assert!(comes_to(0).await);
            let (release, released) = std::sync::mpsc::channel::<()>();
            leave_loop().await;
            event_loop.spawn(async move { released.recv() });
            tokio::time::sleep(Duration::from_millis(200)).await;
            assert!(comes_to(1).await);
            drop(release);
            assert!(comes_to(0).await);
            done.send(()).unwrap();
        };
        spawn(Box::pin(visit), Terms::OnRequest, runtimes);
        ended.await.unwrap();
    }
}
