//! Who waits for whom, and the ending of waits.
//!
//! One that waits for locks *watches* one transaction that blocks it, and is looked at again only when that
//! one changes. So a crowd on one row is a chain, and each grant costs the same however long that is.

use super::{Need, Scheduler, Verdict};
use crate::order::Place;
use crate::{Claims, Item, TransactionNo, Tree};

impl Scheduler {
    /// Those for whom a transaction waits. One that stands for others before it is listed without them, and
    /// one may come up several times.
    pub fn blockers(&self, waiter: TransactionNo) -> Vec<TransactionNo> {
        let own = &self.transactions[&waiter];
        match (&own.need, own.place) {
            (Some(Need::Gate(_)), _) => {
                own.program.into_iter().flat_map(|it| self.gate.blockers(it)).collect()
            }
            (Some(Need::Locks(_)), _) => {
                self.queued_before(waiter).chain(self.holders(waiter).map(|it| it.0)).collect()
            }
            (Some(Need::Front | Need::Block(_)), Some(place)) => {
                let ahead = self.order.ahead(place).rev().map(|it| it.1);
                up_to(ahead, |it| self.transactions[it].waits_in_order()).collect()
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn wanted_by(&self, transaction: TransactionNo) -> Option<&Claims> {
        let Some(Need::Locks(wanted)) = &self.transactions[&transaction].need else { return None };
        Some(wanted)
    }

    /// Those whose locks it waits for, each with the item. It may change what one has read that has sent its
    /// commit and is ahead in the order, as that stays ahead even if it must be replayed.
    pub(super) fn holders(
        &self,
        waiter: TransactionNo,
    ) -> impl Iterator<Item = (TransactionNo, Item)> {
        let place = self.transactions[&waiter].place;
        self.wanted_by(waiter).into_iter().flat_map(move |wanted| {
            self.locks.blockers(waiter, wanted).filter(move |(holder, item)| {
                let holder = &self.transactions[holder];
                let is_passed = holder.is_sent && holder.place.is_some() && holder.place < place;
                !is_passed || wanted.of(*item).read != 0
            })
        })
    }

    /// Older ones that wait for locks which clash, from the nearest. Without this, readers could starve a writer.
    fn queued_before(&self, waiter: TransactionNo) -> impl Iterator<Item = TransactionNo> {
        let wanted = self.wanted_by(waiter).filter(|_| !self.transactions[&waiter].passes_queue);
        wanted.into_iter().flat_map(|it| self.queue.clashing(it)).flat_map(move |(item, run)| {
            let is_chain = run[0].0.clashes(run[0].0, item);
            let older = run[..run.partition_point(|it| it.1 < waiter)].iter().rev().map(|it| it.1);
            up_to(older, move |it| is_chain && !self.transactions[it].passes_queue)
        })
    }

    /// Whether another waits for its locks, or behind it for the same ones.
    pub(super) fn keeps_from_locks(&self, transaction: TransactionNo) -> bool {
        let runs = |claims| self.queue.clashing(claims).map(|it| it.1);
        let mut for_held = self.locks.of(transaction).into_iter().flat_map(runs).flatten();
        let mut for_wanted = self.wanted_by(transaction).into_iter().flat_map(runs);
        for_held.any(|it| it.1 != transaction)
            || for_wanted.any(|run| run.last().is_some_and(|it| it.1 > transaction))
    }

    fn has_block(&self, tree: Tree, place: Place) -> bool {
        self.ids.has_block(tree, place, self.order.ahead(place).map(|it| it.0))
    }

    pub(super) fn try_grant(&mut self, waiter: TransactionNo) -> bool {
        let Some(own) = self.transactions.get(&waiter) else { return false };
        let is_at_front = || own.place.is_none_or(|it| self.order.ahead(it).next().is_none());
        let is_met = match &own.need {
            Some(Need::Locks(_)) => {
                let holders = self.holders(waiter).map(|it| it.0);
                let blocker = self.queued_before(waiter).chain(holders).next();
                blocker.inspect(|it| self.get(*it).watchers.push(waiter)).is_none()
            }
            Some(Need::Block(tree)) => {
                is_at_front() || own.place.is_some_and(|it| self.has_block(*tree, it))
            }
            Some(Need::Front) => is_at_front(),
            Some(Need::Gate(_)) | None => false,
        };
        if is_met && let Some(Need::Locks(wanted)) = self.end_wait(waiter) {
            self.locks.grant(waiter, &wanted);
        }
        is_met
    }

    /// Gives what it has waited for.
    pub(super) fn end_wait(&mut self, waiter: TransactionNo) -> Option<Need> {
        let need = self.get(waiter).need.take();
        if let Some(Need::Locks(wanted)) = &need {
            wanted.iter().for_each(|(item, claim)| self.queue.remove(waiter, item, claim));
            self.wake_watchers(waiter);
        }
        self.block_queue.remove(&waiter);
        need
    }

    /// Must come whenever it may have ceased to block some, and before [`grant_all`](Self::grant_all).
    pub(super) fn wake_watchers(&mut self, blocker: TransactionNo) {
        let watchers = std::mem::take(&mut self.get(blocker).watchers);
        self.woken.extend(watchers);
    }

    pub(super) fn grant_all(&mut self) {
        let front = self.order.front().filter(|it| self.transactions[it].waits_in_order());
        self.woken.extend(self.block_queue.iter().copied().chain(front));
        while let Some(waiter) = self.woken.pop_first() {
            if self.try_grant(waiter) {
                self.verdicts.push_back((waiter, Verdict::Granted));
            }
        }
        while let Some((waiter, program)) = self.gate.next() {
            self.gate.enter(waiter, program);
            let own = self.get(waiter);
            (own.need, own.stalled_since) = (None, None);
            self.verdicts.push_back((waiter, Verdict::Granted));
        }
    }
}

/// Ends after the first that `is_last`.
fn up_to<T>(all: impl Iterator<Item = T>, is_last: impl Fn(&T) -> bool) -> impl Iterator<Item = T> {
    let mut has_ended = false;
    all.take_while(move |it| !std::mem::replace(&mut has_ended, is_last(it)))
}
