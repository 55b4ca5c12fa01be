//! One volume's transactions, and the one graph of who waits for whom.
//!
//! A transaction waits for one [`Need`] at a time: for those whose locks clash with it, for those who
//! asked for clashing locks earlier, or for those ahead of it in the order. Only a new wait can close
//! a cycle, so that is when deadlocks are broken.

use std::collections::VecDeque;
use std::time::Duration;

use fencepost_core::Lsn;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::changes::Changes;
use crate::claims::Locks;
use crate::ids::Ids;
use crate::order::{Order, Place};
use crate::{Claims, Exposure, Item, Refusal, Tip, TransactionNo, Tree};

/// A transaction that keeps another waiting is evicted once its client has been silent for this long.
pub const SILENCE_MAX: Duration = Duration::from_millis(500);

/// A deadlock's victim is of the first kind that it has, and the youngest of those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// It came as one request, so it can run again unseen.
    Batch,
    /// Its program expects `SQLITE_BUSY` now and then.
    Deferred,
    /// It began with `BEGIN IMMEDIATE`, and its program seldom tries again.
    Immediate,
}

/// What a transaction must have before it goes on.
#[derive(Clone, Debug)]
pub enum Need {
    /// It holds them until it ends. It holds the gate only until its commit is sent.
    Locks(Claims),
    /// All that are ahead of it in the order have sent their commits.
    Front,
    /// It can draw an id in this table. At the latest it can at the front.
    Block(Tree),
}

/// How a wait ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It has what it needed.
    Granted,
    /// It has lost its locks and its place, and must end.
    Deadlock,
}

/// Whether a transaction may commit on a tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It may.
    Next,
    /// A commit ahead of it is unsent, lost or in doubt, so it must wait for [`Need::Front`].
    Behind,
    /// It never may. A writer from elsewhere has committed since it was told a time, perhaps with a
    /// later one, and a program that polls for later times would then miss its rows.
    Overtaken,
}

/// One volume's. Times are counted from any fixed moment.
#[derive(Default)]
pub struct Scheduler {
    last: u64,
    transactions: FxHashMap<TransactionNo, Transaction>,
    /// Those that wait for locks, as they asked.
    queue: Vec<TransactionNo>,
    /// Those that wait for blocks of ids.
    block_queue: Vec<TransactionNo>,
    verdicts: VecDeque<(TransactionNo, Verdict)>,
    locks: Locks,
    changes: Changes,
    order: Order,
    ids: Ids,
}

struct Transaction {
    kind: Kind,
    place: Option<Place>,
    has_lost_place: bool,
    need: Option<Need>,
    /// Whether it may pass those who asked earlier, as one of them waits for it.
    passes_queue: bool,
    exposure: Exposure,
    silent_since: Option<Duration>,
}

impl Scheduler {
    /// It must be [ended](Self::end), whatever becomes of it.
    pub fn begin(&mut self, kind: Kind) -> TransactionNo {
        self.last += 1;
        let transaction = Transaction {
            kind,
            place: None,
            has_lost_place: false,
            need: None,
            passes_queue: false,
            exposure: Exposure::None,
            silent_since: None,
        };
        self.transactions.insert(TransactionNo(self.last), transaction);
        TransactionNo(self.last)
    }

    /// Says whether the need is met at once. If not, [`poll`](Self::poll) will give its verdict.
    pub fn ask(&mut self, asker: TransactionNo, mut need: Need) -> bool {
        let held = self.locks.of(asker);
        let holds_rows = held.is_some_and(|it| it.iter().any(|(item, _)| item != Item::Gate));
        let is_holding = holds_rows || self.transactions[&asker].place.is_some();
        let (is_for_locks, mut is_exclusive) = (matches!(need, Need::Locks(_)), false);
        match &mut need {
            Need::Locks(wanted) => {
                held.inspect(|held| wanted.drop_covered(held))
                    .inspect(|held| wanted.fit_beside(held));
                let is_key = |item| matches!(item, Item::Key(..));
                is_exclusive = wanted.iter().any(|(item, it)| it.exclusive != 0 && !is_key(item));
                self.queue.push(asker);
            }
            Need::Block(_) => self.block_queue.push(asker),
            Need::Front => {}
        }
        let own = self.get(asker);
        assert!(own.need.replace(need).is_none(), "a transaction waits for one thing at a time");
        own.passes_queue = false;
        let is_granted = self.try_grant(asker) || {
            self.break_deadlocks(asker);
            let granted = self.verdicts.iter().position(|it| *it == (asker, Verdict::Granted));
            granted.and_then(|at| self.verdicts.remove(at)).is_some()
        };
        let exposure = match is_granted {
            false if is_holding && is_for_locks => Exposure::Waited,
            true if is_holding && is_exclusive => Exposure::Locked,
            _ => Exposure::None,
        };
        let own = self.get(asker);
        own.exposure = own.exposure.max(exposure);
        is_granted
    }

    /// It has found that it does not need the gate, for which it may have waited.
    pub fn leave_gate(&mut self, transaction: TransactionNo) {
        if self.locks.release_gate(transaction) {
            self.grant_all();
        }
    }

    /// The next wait that has ended. Any call that takes `&mut self` may end some.
    pub fn poll(&mut self) -> Option<(TransactionNo, Verdict)> {
        self.verdicts.pop_front()
    }

    /// Whether a commit after `snapshot` may have changed what `claims` read. Once they are granted,
    /// a transaction that is outdated must move to a later snapshot before it tells of them.
    pub fn is_outdated(&self, claims: &Claims, snapshot: Lsn) -> bool {
        self.changes.outdate(claims, snapshot)
    }

    /// The next id in a table. It is no less than `least`, which SQLite would choose.
    pub fn draw_id(&mut self, of: TransactionNo, table: Tree, least: i64) -> Result<i64, Refusal> {
        let place = self.take_place(of).ok_or(Refusal::NoRoom)?;
        self.ids.draw(table, place, self.order.ahead(place).map(|it| it.0), least)
    }

    /// The time for a row that is written now, and committed later with the same. `snapshot` is
    /// any LSN that is saved.
    pub fn draw_time(&mut self, of: TransactionNo, clock: i64, snapshot: Lsn) -> i64 {
        let place = self.take_place(of);
        self.order.time(place, clock, snapshot)
    }

    /// The time for a row that is committed at once, by a writer without a place.
    pub fn time_at_front(&mut self, clock: i64) -> i64 {
        self.order.time(None, clock, Lsn::EMPTY)
    }

    /// Whether it was evicted after it had drawn an id or a time. It must then not commit.
    pub fn has_lost_place(&self, transaction: TransactionNo) -> bool {
        self.transactions[&transaction].has_lost_place
    }

    /// For [`Habits::note_end`](crate::Habits::note_end).
    pub fn exposure(&self, transaction: TransactionNo) -> Exposure {
        self.transactions[&transaction].exposure
    }

    /// Whether it may commit on `tip`. This must be asked of each tip before it does.
    pub fn standing_on(&mut self, transaction: TransactionNo, tip: Tip) -> Standing {
        self.order.note_tip(tip.state);
        let Some(place) = self.get(transaction).place else { return Standing::Next };
        self.order.doubt_ahead(place, tip);
        match self.order.ahead(place).next() {
            _ if self.order.is_overtaken(place) => Standing::Overtaken,
            Some(_) => Standing::Behind,
            None => Standing::Next,
        }
    }

    /// Its commit is on its way, and has `made` this tip.
    pub fn note_sent(&mut self, transaction: TransactionNo, made: Tip) {
        self.order.note_made(made.state);
        if let Some(place) = self.get(transaction).place {
            self.order.note_sent(place, made);
            self.ids.close(place, true);
        }
        self.locks.release_gate(transaction);
        self.grant_all();
    }

    /// The commit that it sent will never be saved, and it is to be replayed in its old place.
    pub fn note_lost(&mut self, transaction: TransactionNo) {
        if let Some(place) = self.get(transaction).place {
            self.order.note_lost(place);
        }
    }

    /// Its client has been answered at this time, or with `None` has sent its next request.
    pub fn set_silent(&mut self, transaction: TransactionNo, since: Option<Duration>) {
        self.get(transaction).silent_since = since;
    }

    /// Takes the locks and the place of each silent transaction that keeps another waiting, and says
    /// how many those were. It must be called now and then while any waits.
    pub fn evict_silent(&mut self, now: Duration) -> usize {
        let is_silent =
            |it: &Transaction| it.silent_since.is_some_and(|it| now >= it + SILENCE_MAX);
        if !self.transactions.values().any(is_silent) {
            return 0;
        }
        let blockers = self.transactions.keys().flat_map(|waiter| self.blockers(*waiter));
        let silent: FxHashSet<_> =
            blockers.filter(|it| is_silent(&self.transactions[it])).collect();
        silent.iter().for_each(|it| _ = self.release(*it));
        self.grant_all();
        silent.len()
    }

    /// It is over, and gets no more verdicts. `saved` is its commit, if it is known to have one.
    pub fn end(&mut self, transaction: TransactionNo, saved: Option<Lsn>) {
        let held = self.release(transaction);
        saved.inspect(|saved| self.changes.note(&held, *saved));
        self.transactions.remove(&transaction);
        self.verdicts.retain(|it| it.0 != transaction);
        if self.transactions.is_empty() {
            self.changes = Changes::default();
            self.ids.rest();
            self.order.rest();
        }
        self.grant_all();
    }

    /// Those for whom a transaction waits. One may come up several times.
    pub fn blockers(&self, waiter: TransactionNo) -> Vec<TransactionNo> {
        let own = &self.transactions[&waiter];
        match (&own.need, own.place) {
            (Some(Need::Locks(wanted)), _) => {
                self.locks.blockers(waiter, wanted).chain(self.queued_before(waiter)).collect()
            }
            (Some(Need::Front | Need::Block(_)), Some(place)) => {
                // One that also waits for the front stands for all that are ahead of it.
                let mut is_covered = false;
                let ahead = self.order.ahead(place).rev().map(|it| it.1);
                let needs_front = |it: &_| {
                    matches!(self.transactions[it].need, Some(Need::Front | Need::Block(_)))
                };
                ahead
                    .take_while(|it| !std::mem::replace(&mut is_covered, needs_front(it)))
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    /// How much it remembers of transactions. That is nothing once all have ended.
    pub fn entries(&self) -> usize {
        let own = self.transactions.len()
            + self.queue.len()
            + self.block_queue.len()
            + self.verdicts.len();
        own + self.locks.entries()
            + self.changes.entries()
            + self.order.entries()
            + self.ids.entries()
    }

    fn get(&mut self, transaction: TransactionNo) -> &mut Transaction {
        self.transactions.get_mut(&transaction).expect("it has not ended")
    }

    fn take_place(&mut self, transaction: TransactionNo) -> Option<Place> {
        let own = self.transactions.get_mut(&transaction).expect("it has not ended");
        (!own.has_lost_place)
            .then(|| *own.place.get_or_insert_with(|| self.order.join(transaction)))
    }

    fn wanted_by(&self, transaction: TransactionNo) -> Option<&Claims> {
        let Some(Need::Locks(wanted)) = &self.transactions[&transaction].need else { return None };
        Some(wanted)
    }

    /// Those who asked earlier for locks that clash. Without this, readers could starve a writer.
    fn queued_before(&self, waiter: TransactionNo) -> impl Iterator<Item = TransactionNo> {
        let wanted = self.wanted_by(waiter).filter(|_| !self.transactions[&waiter].passes_queue);
        let earlier = self.queue.iter().copied().take_while(move |it| *it != waiter);
        earlier.filter(move |it| wanted.zip(self.wanted_by(*it)).is_some_and(|(a, b)| a.clash(b)))
    }

    fn has_block(&self, tree: Tree, place: Place) -> bool {
        self.ids.has_block(tree, place, self.order.ahead(place).map(|it| it.0))
    }

    fn try_grant(&mut self, waiter: TransactionNo) -> bool {
        let own = &self.transactions[&waiter];
        let blocker = match &own.need {
            Some(Need::Locks(wanted)) => {
                self.locks.blockers(waiter, wanted).chain(self.queued_before(waiter)).next()
            }
            Some(Need::Block(tree)) if own.place.is_some_and(|it| self.has_block(*tree, it)) => {
                None
            }
            Some(Need::Front | Need::Block(_)) => {
                own.place.and_then(|it| Some(self.order.ahead(it).next()?.1))
            }
            None => return false,
        };
        if blocker.is_some() {
            return false;
        }
        if let Some(Need::Locks(wanted)) = self.get(waiter).need.take() {
            self.locks.grant(waiter, &wanted);
        }
        self.queue.retain(|it| *it != waiter);
        self.block_queue.retain(|it| *it != waiter);
        true
    }

    /// One pass is enough, since a grant frees nothing: its locks block all that its need did.
    fn grant_all(&mut self) {
        let front = self.order.front().filter(|it| self.wanted_by(*it).is_none());
        let waiters = self.queue.iter().chain(&self.block_queue).copied().chain(front);
        for waiter in Vec::from_iter(waiters) {
            if self.try_grant(waiter) {
                self.verdicts.push_back((waiter, Verdict::Granted));
            }
        }
    }

    /// Takes its wait, its place and its locks, and gives the locks.
    fn release(&mut self, transaction: TransactionNo) -> Claims {
        let own = self.get(transaction);
        own.need = None;
        if let Some(place) = own.place.take() {
            own.has_lost_place = true;
            self.order.leave(place);
            self.ids.close(place, false);
        }
        self.queue.retain(|it| *it != transaction);
        self.block_queue.retain(|it| *it != transaction);
        self.locks.release(transaction)
    }

    fn break_deadlocks(&mut self, asker: TransactionNo) {
        // Waits in the order alone make no cycle.
        while !self.queue.is_empty()
            && let Some(cycle) = self.cycle_through(asker)
        {
            let mut edges = cycle.iter().copied().zip(cycle.iter().copied().cycle().skip(1));
            let only_queues = |(waiter, next): &(TransactionNo, TransactionNo)| {
                self.wanted_by(*waiter)
                    .is_some_and(|it| !self.locks.blockers(*waiter, it).any(|it| it == *next))
            };
            if let Some((waiter, _)) = edges.find(only_queues) {
                self.get(waiter).passes_queue = true;
            } else {
                let victim = self.victim_of(&cycle);
                self.release(victim);
                self.verdicts.push_back((victim, Verdict::Deadlock));
            }
            self.grant_all();
        }
    }

    /// One that only stands in the order between two others is no part of their deadlock.
    fn victim_of(&self, cycle: &[TransactionNo]) -> TransactionNo {
        let edges = cycle.iter().zip(cycle.iter().cycle().skip(1));
        let of_locks = edges.filter(|(waiter, _)| self.wanted_by(**waiter).is_some());
        let cost = |it: &TransactionNo| (self.transactions[it].kind, std::cmp::Reverse(*it));
        let involved = of_locks.flat_map(|(waiter, holder)| [*waiter, *holder]);
        involved.min_by_key(cost).expect("a cycle has a wait for a lock")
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
