//! Draws each arrival once, and keeps it for the thread of its writer's node.
//!
//! Each thread comes for its own, as waking it from another would cost more.

use std::collections::VecDeque;
use std::iter::Peekable;

use super::threads::Threads;
use crate::clock::{Micros, SECOND};
use crate::traffic::{Arrival, Arrivals};

/// Arrivals are drawn this far ahead, so a thread that has none may sleep for as long.
const AHEAD: Micros = SECOND / 20;

pub struct Schedule {
    arrivals: Peekable<Arrivals>,
    /// When the timed part begins.
    origin: Micros,
    threads: Threads,
    /// For each thread of writers, its arrivals with the times at which they are due.
    queues: Vec<VecDeque<(Micros, Arrival)>>,
}

impl Schedule {
    pub fn new(arrivals: Arrivals, origin: Micros, threads: &Threads) -> Self {
        let queues = vec![VecDeque::new(); threads.all_of_writers().len()];
        Self { arrivals: arrivals.peekable(), origin, threads: threads.clone(), queues }
    }

    /// Moves a thread's arrivals that are due before `limit` to `batch`. Gives when to come again.
    pub fn take(
        &mut self,
        thread: usize,
        limit: Micros,
        batch: &mut Vec<(Micros, Arrival)>,
    ) -> Micros {
        let (origin, horizon) = (self.origin as f64, limit + AHEAD);
        let due = |arrival: &Arrival| (origin + arrival.due_s * SECOND as f64) as Micros;
        while let Some(arrival) = self.arrivals.next_if(|arrival| due(arrival) < horizon) {
            self.queues[self.threads.number(arrival.node)].push_back((due(&arrival), arrival));
        }
        let queue = &mut self.queues[thread];
        batch.extend(std::iter::from_fn(|| queue.pop_front_if(|(due, _)| *due < limit)));
        queue.front().map_or(horizon, |(due, _)| *due)
    }
}
