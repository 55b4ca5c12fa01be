//! Who waits for whom, and the ending of waits.
//!
//! One that waits for locks or for the front *watches* one transaction that blocks it, and is looked at again only when that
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
            (Some(Need::Front), _) => self.leaders(waiter).collect(),
            (Some(Need::Block(_)), Some(place)) => self.all_ahead(place).collect(),
            _ => Vec::new(),
        }
    }

    /// Those that must send their commits before it does, from the nearest.
    pub(super) fn leaders(&self, follower: TransactionNo) -> impl Iterator<Item = TransactionNo> {
        self.transactions[&follower].place.into_iter().flat_map(move |place| {
            let all = self.follows_all(follower).then(|| self.all_ahead(place));
            let in_tables = self.ids.ahead(place).flat_map(|ahead| {
                let unsent = ahead.filter_map(|it| self.order.unsent_at(it));
                up_to(unsent, |it| self.transactions[it].waits_in_order())
            });
            all.into_iter().flatten().chain(in_tables).chain(self.order.lost_ahead(place))
        })
    }

    /// One that has the whole volume draws where it likes, and can wait for nobody later.
    fn follows_all(&self, follower: TransactionNo) -> bool {
        self.transactions[&follower].place.is_some_and(|it| self.order.has_time(it))
            || self.locks.of(follower).is_some_and(|it| it.of(Item::Volume).exclusive != 0)
    }

    fn all_ahead(&self, place: Place) -> impl Iterator<Item = TransactionNo> {
        up_to(self.order.ahead(place).rev().map(|it| it.1), |it| match self.transactions[it].need {
            Some(Need::Block(_)) => true,
            Some(Need::Front) => self.follows_all(*it),
            _ => false,
        })
    }

    pub(super) fn wanted_by(&self, transaction: TransactionNo) -> Option<&Claims> {
        let Some(Need::Locks(wanted)) = &self.transactions[&transaction].need else { return None };
        Some(wanted)
    }

    /// Those whose locks it waits for, each with the item. It may change what one has read that has sent its
    /// commit, unless that is behind it in the order. So that one stays ahead even if it must be replayed.
    pub(super) fn holders(
        &self,
        waiter: TransactionNo,
    ) -> impl Iterator<Item = (TransactionNo, Item)> {
        let place = self.transactions[&waiter].place;
        self.wanted_by(waiter).into_iter().flat_map(move |wanted| {
            self.locks.blockers(waiter, wanted).filter(move |(holder, item)| {
                let other = &self.transactions[holder];
                let is_ahead = other.place.is_some_and(|it| place.is_none_or(|own| it < own));
                let written = || self.locks.of(*holder).map_or(0, |it| it.of(*item).write);
                let is_passed = || item.is_stored() && written() & wanted.of(*item).read == 0;
                !(other.is_sent && is_ahead && is_passed())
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
        let blocker = match (&own.need, own.place) {
            (Some(Need::Locks(_)), _) => {
                self.queued_before(waiter).chain(self.holders(waiter).map(|it| it.0)).next()
            }
            (Some(Need::Front), _) => self.leaders(waiter).next(),
            (Some(Need::Block(tree)), Some(place))
                if self.order.ahead(place).next().is_some() && !self.has_block(*tree, place) =>
            {
                return false;
            }
            (Some(Need::Block(_)), _) => None,
            (Some(Need::Gate(_)) | None, _) => return false,
        };
        if let Some(blocker) = blocker {
            self.get(blocker).watchers.push(waiter);
            return false;
        }
        if let Some(Need::Locks(wanted)) = self.end_wait(waiter) {
            let passed = self.locks.blockers(waiter, &wanted);
            let last = passed.filter_map(|it| self.transactions[&it.0].place).max();
            let own = self.get(waiter);
            own.follows = own.follows.max(last);
            self.locks.grant(waiter, &wanted);
        }
        true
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
        self.woken.extend(&self.block_queue);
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
