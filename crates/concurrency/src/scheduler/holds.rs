//! When a [hold](crate::Claims::hold) ends.
//!
//! It protects what a program does outside the database, so it lasts at least until its client asks to commit.
//! One on a row that its holder has changed lasts until the commit is sent, so that the next holder commits later.
//! The changed columns stay locked until that commit is saved.

use super::Scheduler;
use crate::{Claims, Item, TransactionNo};

impl Scheduler {
    /// Its client has asked to commit, and all that it writes is locked.
    pub fn note_committing(&mut self, holder: TransactionNo) {
        self.get(holder).is_committing = true;
        self.locks.release_some(holder, |item, claim| item.is_hold() && claim.write == 0);
        self.leave_gate(holder);
        self.wake_watchers(holder);
        self.grant_all();
    }

    /// Ends the wait of `waiter` for `holder`, if no client counts on what that has. Says whether so.
    pub(super) fn give_way(&mut self, waiter: TransactionNo, holder: TransactionNo) -> bool {
        let Some((wanted, held)) = self.wanted_by(waiter).zip(self.locks.of(holder)) else {
            return false;
        };
        let (clashes, is_committing) =
            (Vec::from_iter(wanted.clashes(held)), self.transactions[&holder].is_committing);
        let may = if clashes == [Item::Volume] && wanted.of(Item::Volume).exclusive != 0 {
            // It cannot finish first, so it stays open at the risk of its replay.
            is_committing || !held.holds_any()
        } else {
            // It asks again for what it only heeds, before it commits.
            clashes.iter().all(|it| it.is_hold() && (is_committing || held.of(*it).read == 0))
        };
        self.wake_watchers(holder);
        may && self.locks.release_some(holder, |item, _| clashes.contains(&item))
    }

    /// Whether it has changed a row that it holds, and whether it holds any.
    pub(super) fn stake_of(&self, holder: TransactionNo) -> (bool, bool) {
        let mut held = self.locks.of(holder).into_iter().flat_map(Claims::iter);
        let has_changed =
            held.any(|(item, it)| matches!(item, Item::Hold(..)) && it.read & it.write != 0);
        (has_changed, self.locks.of(holder).is_some_and(Claims::holds_any))
    }
}
