//! Finds and breaks cycles in the wait-for graph.

use std::cmp::Reverse;

use rustc_hash::FxHashSet;

use super::{Kind, Scheduler, Verdict};
use crate::{Claims, Item, TransactionNo};

impl Scheduler {
    pub(super) fn break_deadlocks(&mut self, asker: TransactionNo) {
        // Waits in the order alone make no cycle.
        while !self.queue.is_empty()
            && (self.has_place(asker) || self.keeps_from_locks(asker))
            && let Some(cycle) = self.cycle_through(asker)
        {
            let edges = cycle.iter().copied().zip(cycle.iter().copied().cycle().skip(1));
            let only_queues = |(waiter, next): &(TransactionNo, TransactionNo)| {
                self.wanted_by(*waiter).is_some() && !self.holders(*waiter).any(|it| it.0 == *next)
            };
            if let Some((waiter, _)) = edges.clone().find(only_queues) {
                self.get(waiter).passes_queue = true;
                self.woken.insert(waiter);
            } else if !edges.clone().any(|(waiter, holder)| self.give_way(waiter, holder)) {
                let victim = self.victim_of(&cycle);
                self.release(victim);
                self.verdicts.push_back((victim, Verdict::Deadlock));
            }
            self.grant_all();
        }
    }

    /// One that only stands in the order between two others is no part of their deadlock.
    fn victim_of(&mut self, cycle: &[TransactionNo]) -> TransactionNo {
        let edges = cycle.iter().zip(cycle.iter().cycle().skip(1));
        let of_locks = edges.filter(|(waiter, _)| self.wanted_by(**waiter).is_some());
        let pairs = Vec::from_iter(of_locks.map(|(waiter, holder)| [*waiter, *holder]));
        // One that finds too little left has not been told that it may have it, as the others have.
        let is_short = |it: &TransactionNo| {
            let mut wanted = self.wanted_by(*it).into_iter().flat_map(|it| it.iter());
            wanted.any(|(item, _)| matches!(item, Item::Margin(..)))
        };
        // One that keeps a row from a reader, or changes what it holds, may have acted on it. If it
        // failed, the next reader would do so too.
        let guards_row = |it: &TransactionNo| {
            let waiters = pairs.iter().filter(|pair| pair[1] == *it);
            let mut wanted =
                waiters.flat_map(|pair| self.wanted_by(pair[0])).flat_map(Claims::iter);
            let held = |item| self.locks.of(*it).map_or(0, |held| held.of(item).exclusive);
            wanted.any(|(item, claim)| {
                (item.is_stored() || item.is_hold()) && claim.read & held(item) != 0
            })
        };
        let may_have_acted = |it: &_| {
            let (has_changed, holds) = self.stake_of(*it);
            (holds, has_changed, guards_row(it))
        };
        let cost =
            |it: &_| (self.transactions[it].kind, !is_short(it), may_have_acted(it), Reverse(*it));
        let victim = pairs.iter().flatten().copied().min_by_key(cost);
        let victim = victim.expect("a cycle has a wait for a lock");
        if self.transactions[&victim].kind == Kind::Immediate && !is_short(&victim) {
            for pair in pairs {
                if let [Some(one), Some(other)] = pair.map(|it| self.transactions[&it].program) {
                    self.gate.risks.note_deadlock(one, other);
                }
            }
        }
        victim
    }

    /// Each waits for the next, and the last for the first.
    fn cycle_through(&self, start: TransactionNo) -> Option<Vec<TransactionNo>> {
        let (mut path, mut seen) = (vec![(start, self.blockers(start))], FxHashSet::default());
        while let Some((_, untried)) = path.last_mut() {
            match untried.pop() {
                None => _ = path.pop(),
                Some(next) if next == start => return Some(path.iter().map(|it| it.0).collect()),
                Some(next) if seen.insert(next) => path.push((next, self.blockers(next))),
                Some(_) => {}
            }
        }
        None
    }
}
