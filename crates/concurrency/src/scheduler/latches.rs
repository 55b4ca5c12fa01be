//! Keeps two clients from acting on one row at once, where the replay would need no exclusive lock.
//!
//! A [latch](Item::Latch) protects what a program does outside the database, so it ends when its holder's
//! commit is sent. It is *firm* once its holder has written what it latched. Any other ends as soon as its
//! holder asks to commit, and gives way rather than fail somebody in a deadlock. Its holder is then waiting for an
//! answer, and gets none until it has the latch back. So two clients never go on with one latch.

use fencepost_core::Lsn;

use super::{Need, Scheduler};
use crate::{Claims, Item, TransactionNo};

impl Scheduler {
    /// It has written what it latched.
    pub fn make_firm(&mut self, holder: TransactionNo) {
        self.get(holder).is_firm = true;
    }

    /// Its client has asked to commit.
    pub fn note_committing(&mut self, holder: TransactionNo) {
        if self.release_latches_if_harmless(holder) {
            self.grant_all();
        }
    }

    /// Other writers have committed up to `floor`, and may have changed any row.
    pub fn note_floor(&mut self, floor: Lsn) {
        if floor > self.known {
            self.known = floor;
            self.crowds.forget_rows();
        }
    }

    /// Says whether it had any.
    pub(super) fn release_latches_if_harmless(&mut self, holder: TransactionNo) -> bool {
        if self.transactions[&holder].is_firm {
            return false;
        }
        self.get(holder).lent = Claims::default();
        let latches = self.locks.release_some(holder, Item::is_latch);
        for (latch, held) in &latches {
            let waiters = self.queue.iter().map(|it| &self.transactions[it]);
            let count = |tree| waiters.filter(|it| it.wants_latch(|its| its == tree)).count();
            self.crowds.note_harmless(*latch, held.read, count);
        }
        for waiter in self.queue.iter().filter(|_| !latches.is_empty()) {
            let need = self.transactions.get_mut(waiter).and_then(|it| it.need.as_mut());
            let Some(Need::Locks(wanted)) = need else { continue };
            wanted.retain(|item, claim| !self.crowds.is_shared(item, claim.read));
        }
        !latches.is_empty()
    }

    /// Ends the wait of `waiter` for `holder`, if that is one that need not be. Says whether so.
    pub(super) fn give_way(&mut self, waiter: TransactionNo, holder: TransactionNo) -> bool {
        let clashes = self.wanted_by(waiter).zip(self.locks.of(holder));
        let clashes = Vec::from_iter(clashes.into_iter().flat_map(|(own, held)| own.clashes(held)));
        if clashes == [Item::Volume] && self.transactions[&waiter].wants_volume() {
            // It cannot finish first, so it stays open at its own risk.
            self.locks.release_some(holder, |item| item == Item::Volume);
            return true;
        }
        let may = !clashes.is_empty()
            && clashes.iter().all(|it| it.is_latch())
            && !self.transactions[&holder].is_firm;
        if may {
            for (latch, held) in self.locks.release_some(holder, |item| clashes.contains(&item)) {
                self.get(holder).lent.read(latch, held.read, true);
            }
        }
        may
    }
}
