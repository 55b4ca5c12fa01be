//! When a transaction comes to the gate, which keeps those apart that are likely to deadlock.

use fencepost_concurrency::{Need, Shape};

use super::{Concurrent, State};
use crate::Failure;

impl Concurrent {
    /// Must come before the `first` statement that tells its client anything.
    pub(super) fn enter_gate(&self, state: &mut State, first: Shape) -> Result<(), Failure> {
        state.footprint.is_reader =
            !self.volume.concurrency.with(|it| it.habits.begins_writers(first));
        state.is_before_gate = true;
        if state.is_writing { self.enter_gate_late(state) } else { Ok(()) }
    }

    /// Must come before it takes a lock or a place. One that has begun by reading may be a mere reader, so it
    /// comes to the gate only now.
    pub(super) fn enter_gate_late(&self, state: &mut State) -> Result<(), Failure> {
        let is_due = std::mem::take(&mut state.is_before_gate);
        let first = state.footprint.first().filter(|_| is_due);
        first.map_or(Ok(()), |first| self.ask(state, Need::Gate(first)))
    }
}
