//! The gate, at which transactions that are likely to deadlock take turns. It comes before any other lock.

use fencepost_concurrency::Shape;
use tokio::time::{Duration, Instant, sleep};

use super::{Concurrent, State};
use crate::Failure;
use crate::limits::RUN_TIME_MAX;

/// A pause that is longer frees the gate, unless its program is known to need that.
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// A line at the gate is long once somebody has been in it for this time.
const LONG_WAIT: Duration = Duration::from_secs(1);
/// A lone `BEGIN IMMEDIATE` is answered once fewer are ahead of it. Those keep the gate busy meanwhile.
const AHEAD_MAX: usize = 4;
/// How often it looks at such a line.
const LOOK_GAP: Duration = Duration::from_millis(25);

impl Concurrent {
    /// Must come before the `first` statement that tells its client anything.
    pub(super) fn enter_gate(&self, state: &mut State, first: Shape) -> Result<(), Failure> {
        let gate = self.volume.concurrency.with(|it| {
            state.footprint.is_reader = !it.habits.begins_writers(first);
            let is_alone = it.habits.takes_gate(first);
            state.is_writing.then(|| it.scheduler.gate(state.number, first, is_alone))
        });
        state.is_before_gate = gate.is_none();
        gate.map_or(Ok(()), |gate| self.ask(state, gate))
    }

    /// Must come before it takes a lock or a place. One that has begun by reading may be a mere reader, so it
    /// comes to the gate only now, and only if it must take that alone.
    pub(super) fn enter_gate_late(&self, state: &mut State) -> Result<(), Failure> {
        let is_due = std::mem::take(&mut state.is_before_gate);
        let Some(first) = state.footprint.first().filter(|_| is_due) else { return Ok(()) };
        let gate = self.volume.concurrency.with(|it| {
            it.habits.takes_gate(first).then(|| it.scheduler.gate(state.number, first, true))
        });
        gate.map_or(Ok(()), |gate| self.ask(state, gate))
    }

    /// Its client is about to be answered. If that pauses, as for a card terminal, only its rows need stay locked.
    pub(super) fn limit_gate(&self, state: &State) {
        let Some(first) = state.footprint.first() else { return };
        self.volume.concurrency.with(|it| {
            if !it.habits.is_risky(first) {
                it.scheduler.limit_gate(state.number, it.origin.elapsed() + PAUSE_MAX);
            }
        });
    }

    /// For a lone `BEGIN IMMEDIATE`. If the line is long, it does some of its next request's waiting, which could
    /// otherwise run out of time. It loses nothing by that, as the line goes by who began first.
    pub(super) async fn await_line(&self) {
        let (shared, until) = (&self.volume.concurrency, Instant::now() + RUN_TIME_MAX);
        let is_long = shared.line_before(self.member).1 >= LONG_WAIT;
        while is_long && shared.line_before(self.member).0 >= AHEAD_MAX && Instant::now() < until {
            shared.with(|it| _ = it.early.entry(self.member).or_insert_with(Instant::now));
            sleep(LOOK_GAP).await;
        }
        shared.with(|it| it.early.remove(&self.member));
    }
}
