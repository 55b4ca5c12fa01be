//! Which transactions are quick, and may take their places ahead of slow ones.

use std::time::Duration;

use super::{Kind, Scheduler, Transaction};
use crate::{Item, Shape, TransactionNo, Tree};

/// A client is slow if none of its requests has come sooner than this after its last answer.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(8);

impl Transaction {
    pub(super) fn is_slow(&self) -> bool {
        self.round_trip.is_some_and(|it| it >= SLOW_ROUND_TRIP)
    }

    /// Its blocks rest on a forecast alone, so its program must be one that tries again.
    fn is_quick(&self) -> bool {
        self.kind == Kind::Deferred && self.round_trip.is_some_and(|it| it < SLOW_ROUND_TRIP)
    }
}

impl Scheduler {
    /// Its client has sent its next request, so long after its last answer.
    pub fn note_round_trip(&mut self, transaction: TransactionNo, time: Duration) {
        let own = self.get(transaction);
        own.round_trip = Some(own.round_trip.map_or(time, |it| it.min(time)));
    }

    /// Gives it a place ahead of a slow one, if it is quick and has none yet. It is about to draw in `table`.
    pub(super) fn try_to_pass(&mut self, passer: TransactionNo, program: Shape, table: Tree) {
        let own = self.transactions.get_mut(&passer).expect("it has not ended");
        let is_alone =
            || self.locks.of(passer).is_some_and(|it| it.of(Item::Volume).exclusive != 0);
        if own.place.is_some() || own.is_ousted || !own.is_quick() || is_alone() {
            return;
        }
        let after = own.follows.unwrap_or_default();
        own.place = self.ids.pass(program, table, after, |slow| self.order.pass(passer, slow));
        own.place.inspect(|place| self.ids.join(*place, program, own.kind));
    }

    /// It has come to its commit, so nobody passes it any more, and it passes nobody.
    pub(super) fn close_gaps(&mut self, transaction: TransactionNo) {
        let own = self.get(transaction);
        own.round_trip = None;
        if let Some(place) = own.place {
            self.ids.close_gaps(place);
        }
    }
}
