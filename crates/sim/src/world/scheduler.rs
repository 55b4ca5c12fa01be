//! Runs every task on one thread, on Tokio's paused clock, in an order drawn from the seed.
//!
//! Tokio's own queue would always run tasks in the order of waking, which hides races. That order
//! is not even repeatable, since a `watch` channel wakes its receivers at random.

use std::cell::{Cell, RefCell};
use std::task::{Context, Poll, Wake, Waker};
use std::{future::poll_fn, sync::Arc, time::Duration};

use futures::future::{FutureExt, LocalBoxFuture, RemoteHandle};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{dice, trace};

/// More polls than this with no time passing is a busy loop.
const POLLS_AT_ONCE_MAX: u32 = 2_000_000;

type Task = (LocalBoxFuture<'static, ()>, Waker);

#[derive(Default)]
struct Ready {
    /// In order, so that a draw does not depend on the order of waking.
    tasks: Vec<usize>,
    runtime: Option<Waker>,
}

struct TaskWaker(usize, Arc<Mutex<Ready>>);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        let mut ready = self.1.lock();
        if let Err(place) = ready.tasks.binary_search(&self.0) {
            ready.tasks.insert(place, self.0);
        }
        if let Some(runtime) = ready.runtime.take() {
            runtime.wake();
        }
    }
}

thread_local! {
    static TASKS: RefCell<Vec<Option<Box<Task>>>> = RefCell::default();
    static READY: RefCell<Arc<Mutex<Ready>>> = RefCell::default();
    static BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// So many milliseconds.
pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// The virtual time since the simulation began.
pub fn now() -> Duration {
    BEGAN.get().map(|began| began.elapsed()).unwrap_or_default()
}

/// Runs a task until it ends or its handle is dropped.
pub fn spawn<T>(task: impl Future<Output = T> + 'static) -> RemoteHandle<T> {
    let (task, handle) = task.remote_handle();
    detach(task);
    handle
}

/// Runs a task to its end.
pub(super) fn detach(task: impl Future<Output = ()> + 'static) {
    TASKS.with_borrow_mut(|tasks| {
        let waker = Waker::from(Arc::new(TaskWaker(tasks.len(), READY.with_borrow(Arc::clone))));
        waker.wake_by_ref();
        tasks.push(Some(Box::new((task.boxed_local(), waker))));
    });
}

/// Runs a simulation until `main` ends. A panic in any task ends it too.
pub fn block_on<T: 'static>(seed: u64, main: impl Future<Output = T> + 'static) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().expect("timers need no I/O");
    let _inside = runtime.enter();
    let _tasks = DropsTasks;
    dice::seed(seed);
    BEGAN.set(Some(Instant::now()));
    let ready = Arc::<Mutex<Ready>>::default();
    READY.set(ready.clone());
    let mut main = spawn(main);
    let schedule = poll_fn(|runtime| {
        for _ in 0..POLLS_AT_ONCE_MAX {
            let Some(task) = draw(&ready, runtime) else { return main.poll_unpin(runtime) };
            run(task);
        }
        panic!("tasks keep waking each other while no time passes");
    });
    runtime.block_on(tokio::task::unconstrained(schedule))
}

fn draw(ready: &Mutex<Ready>, runtime: &Context<'_>) -> Option<usize> {
    let mut ready = ready.lock();
    if ready.tasks.is_empty() {
        ready.runtime = Some(runtime.waker().clone());
        return None;
    }
    let place = dice::within(0..ready.tasks.len());
    Some(ready.tasks.remove(place))
}

fn run(number: usize) {
    let Some(mut task) = TASKS.with_borrow_mut(|tasks| tasks[number].take()) else { return };
    if task.0.poll_unpin(&mut Context::from_waker(&task.1)) == Poll::Pending {
        TASKS.with_borrow_mut(|tasks| tasks[number] = Some(task));
    }
}

struct DropsTasks;

impl Drop for DropsTasks {
    fn drop(&mut self) {
        trace::close();
        // Dropping a task may start another.
        while !TASKS.take().is_empty() {}
    }
}
