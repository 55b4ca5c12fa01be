//! One start of one node, which can be paused and killed.

use std::task::{Poll, Waker, ready};
use std::{future::poll_fn, pin::pin, sync::Arc, time::Duration};

use fencepost_bucket::Host;
use fencepost_core::Timestamp;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::{Processor, dice, now, scheduler::detach, trace};

/// Where every wall clock would start if none were skewed: early in 2027.
pub(super) const CALENDAR_START_US: u64 = 1_800_000_000_000_000;

#[derive(Default)]
struct State {
    paused_at: Option<Duration>,
    time_paused: Duration,
    /// Whether its uptime leaves out the time spent paused.
    has_faulty_clock: bool,
    sleepers: Vec<Waker>,
    skew_us: i64,
}

/// A node's process. It is the [`Host`] of that node's engine.
#[derive(Clone)]
pub struct Process {
    /// Which node this is a start of.
    pub node: usize,
    /// What it runs on.
    pub processor: Processor,
    machine_uptime: Duration,
    /// No two machines' clocks run at quite the same rate.
    clock_rate: f64,
    state: Arc<Mutex<State>>,
    killed: CancellationToken,
}

impl Process {
    /// A running process with no tasks.
    pub fn new(node: usize) -> Self {
        Self::on(node, Processor::default())
    }

    /// The same, on a processor that outlives it.
    pub fn on(node: usize, processor: Processor) -> Self {
        let machine_uptime = dice::time(0..100_000_000);
        let clock_rate = dice::within(0.98..1.02);
        Self {
            node,
            processor,
            machine_uptime,
            clock_rate,
            state: Arc::default(),
            killed: CancellationToken::new(),
        }
    }

    /// Does work inside the process: not while it is paused or its processor is behind, and `None`
    /// if it is killed first.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let (mut work, mut killed) = (pin!(work), pin!(self.killed.cancelled()));
        let mut queued_in = None;
        poll_fn(|context| {
            if killed.as_mut().poll(context).is_ready() {
                return Poll::Ready(None);
            }
            if self.is_paused() {
                self.state.lock().sleepers.push(context.waker().clone());
                return Poll::Pending;
            }
            ready!(self.processor.poll_turn(&mut queued_in, context));
            let outer = trace::NODE.replace(Some(self.node));
            let poll = work.as_mut().poll(context);
            trace::NODE.set(outer);
            poll.map(Some)
        })
        .await
    }

    /// Stops every task where it stands. The clocks run on.
    pub fn pause(&self) {
        self.state.lock().paused_at.get_or_insert(now());
    }

    /// Pauses the process with its uptime, as some hypervisors do. That breaks the assumption of
    /// the lease, so what it calls fresh afterwards may be stale. Use it for a first pause only.
    pub fn pause_with_its_clock(&self) {
        self.state.lock().has_faulty_clock = true;
        self.pause();
    }

    /// Ends a pause.
    pub fn resume(&self) {
        let mut state = self.state.lock();
        if let Some(paused_at) = state.paused_at.take() {
            state.time_paused += now() - paused_at;
        }
        state.sleepers.drain(..).for_each(Waker::wake);
    }

    /// Whether the process is paused.
    pub fn is_paused(&self) -> bool {
        self.state.lock().paused_at.is_some()
    }

    /// Drops every task. What they have sent to the store may still land.
    pub fn kill(&self) {
        self.killed.cancel();
    }

    /// Whether the process has not been killed.
    pub fn is_alive(&self) -> bool {
        !self.killed.is_cancelled()
    }

    /// Waits until the process is killed.
    pub async fn killed(&self) {
        self.killed.cancelled().await;
    }

    /// A clock that stands still during a pause.
    pub fn running_time(&self) -> Duration {
        let state = self.state.lock();
        state.paused_at.unwrap_or_else(now) - state.time_paused
    }

    /// Sets the wall clock this far from the true time.
    pub fn skew_clock(&self, skew_us: i64) {
        self.state.lock().skew_us = skew_us;
    }

    /// What a wall clock without skew shows.
    pub fn true_time() -> Timestamp {
        Timestamp(CALENDAR_START_US + now().as_micros() as u64)
    }
}

impl Host for Process {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        let process = self.clone();
        detach(async move { _ = process.run(task).await });
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(Box::pin(async {
            tokio::time::sleep(dice::time(0..30)).await;
            work();
        }));
    }

    fn uptime(&self) -> Duration {
        let has_faulty_clock = self.state.lock().has_faulty_clock;
        let elapsed = if has_faulty_clock { self.running_time() } else { now() };
        self.machine_uptime + elapsed.mul_f64(self.clock_rate)
    }

    fn now(&self) -> Timestamp {
        Timestamp(Self::true_time().0.saturating_add_signed(self.state.lock().skew_us))
    }

    fn random(&self) -> u64 {
        dice::any()
    }
}
