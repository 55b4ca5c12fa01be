//! A node's share of its machine's cores, and what work costs.
//!
//! Code takes no virtual time, so the world charges for what a node sends, receives and answers. The
//! cores count as one that is so many times as fast. While it is behind, the node's tasks wait, and
//! then run together, as in a run queue. So its timers are late too.

use std::task::{Context, Poll, Waker};
use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;

use super::{dice, interfaces::PACKET_BYTES, ms, now, scheduler::detach};

/// Timers have steps of this size, so a processor may run this far ahead of the clock.
const TIMER_STEP: Duration = ms(1);

/// Time on one core. `journal/simulated-peak.md` derives these from a profile of real nodes.
pub struct Cost;

impl Cost {
    /// A client's call: its decoding, its answer and their share of a system call.
    pub const CALL: Duration = Duration::from_micros(35);
    /// One commit that goes to one subscriber.
    pub const EVENT: Duration = Duration::from_micros(4);
    /// What a client beside its node spends on one run of a transaction.
    pub const CLIENT: Duration = Duration::from_micros(110);
    /// Accepting a connection.
    pub const CONNECTION: Duration = Duration::from_micros(150);
    const MESSAGE: Duration = Duration::from_micros(10);
    const PACKET: Duration = Duration::from_micros(5);
    const BYTE: Duration = Duration::from_nanos(8);
    const HTTP: Duration = Duration::from_micros(80);

    /// Sending or receiving one frame, and acting on what it holds.
    pub fn message(bytes: usize) -> Duration {
        Self::MESSAGE
            + Self::PACKET * bytes.div_ceil(PACKET_BYTES) as u32
            + Self::BYTE * bytes as u32
    }

    /// The same for an HTTP request, to a peer or to the store.
    pub fn request(bytes: usize) -> Duration {
        Self::HTTP + Self::message(bytes)
    }
}

#[derive(Default)]
struct State {
    cores: Option<f64>,
    /// When the work that has been charged will be done.
    free_at: Duration,
    time_busy: Duration,
    /// How often the queue has been let run.
    round: u64,
    queue: Vec<Waker>,
    /// The longest that a task that wakes waits for a core, whatever has been charged.
    wait: Duration,
}

/// What a task waits for.
#[derive(Clone, Copy)]
pub(super) enum Queued {
    Round(u64),
    Time(Duration),
}

impl State {
    fn lag(&self) -> Duration {
        self.free_at.saturating_sub(now() + TIMER_STEP)
    }
}

/// It has no limit until it is given cores.
#[derive(Clone, Default)]
pub struct Processor(Arc<Mutex<State>>);

impl Processor {
    /// Limits it to so many cores.
    pub fn limit(&self, cores: f64) {
        self.0.lock().cores = Some(cores);
    }

    /// Charges for work that takes this long on one core.
    pub fn spend(&self, cost: Duration) {
        let mut state = self.0.lock();
        if let Some(cores) = state.cores {
            let time = Duration::from_nanos((cost.as_nanos() as f64 / cores) as u64);
            state.free_at = state.free_at.max(now()) + time;
            state.time_busy += time;
        }
    }

    /// Takes all cores away for a time, as a busy host does.
    pub fn withhold(&self, time: Duration) {
        let mut state = self.0.lock();
        state.free_at = state.free_at.max(now()) + time;
    }

    /// Makes each task that wakes wait up to this long, as behind other programs' work. The node is then
    /// never paused, and yet late with everything.
    pub fn keep_waiting(&self, wait: Duration) {
        self.0.lock().wait = wait;
    }

    /// For how long all its cores have worked.
    pub fn time_busy(&self) -> Duration {
        self.0.lock().time_busy
    }

    /// How long work that comes now has to wait.
    pub(super) fn lag(&self) -> Duration {
        self.0.lock().lag()
    }

    /// Whether a task may run. `queued_in` is the task's own note of what it waits for.
    pub(super) fn poll_turn(&self, queued_in: &mut Option<Queued>, task: &Context<'_>) -> Poll<()> {
        let mut state = self.0.lock();
        match *queued_in {
            Some(Queued::Round(round)) if round == state.round => return Poll::Pending,
            Some(Queued::Time(time)) if now() < time => return Poll::Pending,
            None if !state.wait.is_zero() => {
                let wait = dice::time(0..state.wait.as_millis() as u64 + 1);
                let waker = task.waker().clone();
                detach(tokio::time::sleep(wait).map(|()| waker.wake()));
                *queued_in = Some(Queued::Time(now() + wait));
                return Poll::Pending;
            }
            None if state.cores.is_some() && !state.lag().is_zero() => {}
            _ => {
                *queued_in = None;
                return Poll::Ready(());
            }
        }
        if state.queue.is_empty() {
            detach(self.clone().run_queue());
        }
        state.queue.push(task.waker().clone());
        *queued_in = Some(Queued::Round(state.round));
        Poll::Pending
    }

    async fn run_queue(self) {
        // The tasks of the last round may not all have run yet, so their cost is known only later.
        tokio::time::sleep(TIMER_STEP).await;
        tokio::time::sleep(self.lag()).await;
        let mut state = self.0.lock();
        state.round += 1;
        state.queue.drain(..).for_each(Waker::wake);
    }
}
