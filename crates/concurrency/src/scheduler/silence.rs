//! What becomes of a transaction whose client is silent.

use std::{cell::LazyCell, time::Duration};

use rustc_hash::FxHashSet;

use super::{Scheduler, Transaction};
use crate::TransactionNo;

/// One that has had no answer for this long has stalled: its client pauses, or it waits for one that does.
const STALL_TIME: Duration = Duration::from_millis(500);

impl Transaction {
    fn is_overdue(&self, now: Duration) -> bool {
        self.awaited_until.is_some_and(|until| now >= until)
    }
}

impl Scheduler {
    /// Its client has been answered. Others wait for it `until` then, however many requests it sends meanwhile.
    pub fn note_silent(&mut self, transaction: TransactionNo, until: Duration) {
        let own = self.get(transaction);
        own.awaited_until = Some(until);
        own.is_place_told |= own.place.is_some();
        own.trace.iter_mut().for_each(|trace| trace.note_answer(own.place.is_some()));
        if let Some(program) = own.stalled_since.take().and(own.program) {
            self.gate.note_stalled(transaction, program, false);
        }
    }

    /// Its client has sent its next request. Says whether it may go on, which it may not once it has been
    /// evicted from a place or from `BEGIN IMMEDIATE`.
    pub fn resume(&mut self, transaction: TransactionNo, now: Duration) -> bool {
        // No other call may come between two of its requests.
        if self.get(transaction).is_overdue(now) {
            self.evict(&[transaction]);
        }
        let own = self.get(transaction);
        own.awaited_until = None;
        !own.is_ousted
    }

    /// Takes the locks and the place of each silent transaction that keeps another waiting, and says
    /// how many those were. It must be called now and then while any waits.
    pub fn evict_silent(&mut self, now: Duration) -> usize {
        let mut overdue = Vec::new();
        for (number, own) in &mut self.transactions {
            overdue.extend(own.is_overdue(now).then_some(*number));
            let has_stalled = now >= *own.stalled_since.get_or_insert(now) + STALL_TIME;
            if let Some(program) = own.program.filter(|_| has_stalled) {
                self.gate.note_stalled(*number, program, true);
            }
        }
        self.evict(&overdue)
    }

    fn evict(&mut self, overdue: &[TransactionNo]) -> usize {
        // The gate promises nothing, so one that keeps others only from that goes on without it.
        overdue.iter().for_each(|it| _ = self.leave_gate(*it));
        let awaited_in_order = LazyCell::new(|| {
            let waiters = self.transactions.iter().filter(|it| it.1.waits_in_order());
            FxHashSet::from_iter(waiters.flat_map(|it| self.blockers(*it.0)))
        });
        let blocks = |it: &&TransactionNo| {
            self.keeps_from_locks(**it) || (self.has_place(**it) && awaited_in_order.contains(it))
        };
        let blockers = Vec::from_iter(overdue.iter().filter(blocks));
        blockers.iter().for_each(|it| _ = self.release(**it));
        self.grant_all();
        blockers.len()
    }
}
