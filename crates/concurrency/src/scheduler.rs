//! One volume's transactions, and the one graph of who waits for whom.
//!
//! A transaction waits for one [`Need`] at a time: for those whose locks clash with it, for older ones that
//! wait for clashing locks, or for those ahead of it in the order. Only a new wait can close
//! a cycle, so that is when deadlocks are broken.

mod deadlocks;
mod holds;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use fencepost_core::Lsn;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::changes::Changes;
use crate::claims::Locks;
use crate::exposure::{self, LockOrder, Position};
use crate::ids::Ids;
use crate::margins::Margins;
use crate::order::{Order, Place};
use crate::rivals::Rivals;
use crate::{Claims, Exposure, Item, Refusal, Shape, Take, Tip, TransactionNo, Tree, Used};

/// A deadlock's victim is of the first kind that it has. Of those it is the youngest, unless that may have acted on a row.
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
    /// It holds them until it ends. It has the gate and its holds only until its commit is sent.
    Locks(Claims),
    /// All that are ahead of it in the order have sent their commits.
    Front,
    /// It can draw an id in this table. At the latest it can at the front.
    Block(Tree),
}

impl Need {
    /// All others that have locked anything have ended, but for those that wait for it. No more begin.
    pub fn volume() -> Self {
        let mut volume = Claims::default();
        volume.read(Item::Volume, 1, true);
        Self::Locks(volume)
    }

    /// One word for an operator.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Locks(wanted) if wanted.of(Item::Gate).read != 0 => "gate",
            Self::Locks(_) => "locks",
            Self::Front => "order",
            Self::Block(_) => "ids",
        }
    }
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
    /// Those that wait for locks, from the oldest. So one that must ask again keeps its place in the line.
    queue: Vec<TransactionNo>,
    /// Those that wait for blocks of ids.
    block_queue: Vec<TransactionNo>,
    verdicts: VecDeque<(TransactionNo, Verdict)>,
    locks: Locks,
    changes: Changes,
    order: Order,
    ids: Ids,
    margins: Margins,
    lock_order: LockOrder,
    rivals: Rivals,
    grants_all: bool,
}

struct Transaction {
    kind: Kind,
    /// Its first statement, if it has come to the gate.
    first: Option<Shape>,
    place: Option<Place>,
    /// Whether anything that it drew in that place has left the node.
    is_place_told: bool,
    /// Whether it has lost a place, or locks on which its client counts.
    is_ousted: bool,
    is_sent: bool,
    /// The last of its locks, in the order in which they are best taken.
    last_lock: Option<Position>,
    need: Option<Need>,
    /// Whether it may pass older ones in the queue, as one of them waits for it.
    passes_queue: bool,
    exposure: Exposure,
    is_committing: bool,
    /// Whether it has ever sent its commit, though that may be lost.
    has_sent: bool,
    /// While its client has not sent its next request: until when others wait for that.
    awaited_until: Option<Duration>,
    /// The same for those who wait only at the gate, if that is sooner.
    gate_until: Option<Duration>,
}

impl Transaction {
    fn is_overdue(&self, now: Duration) -> bool {
        self.awaited_until.is_some_and(|until| now >= until)
    }

    fn loses_gate(&self, now: Duration) -> bool {
        self.is_overdue(now) || self.gate_until.is_some_and(|it| it <= now)
    }
}

impl Scheduler {
    /// One that keeps nobody from any row. Far more replays then fail, but every answer must still be right.
    pub fn without_locks() -> Self {
        Self { grants_all: true, ..Self::default() }
    }

    /// It must be [ended](Self::end), whatever becomes of it.
    pub fn begin(&mut self, kind: Kind) -> TransactionNo {
        self.last += 1;
        let transaction = Transaction {
            kind,
            first: None,
            place: None,
            is_place_told: false,
            is_sent: false,
            last_lock: None,
            is_ousted: false,
            need: None,
            passes_queue: false,
            exposure: Exposure::None,
            is_committing: false,
            has_sent: false,
            awaited_until: None,
            gate_until: None,
        };
        self.transactions.insert(TransactionNo(self.last), transaction);
        TransactionNo(self.last)
    }

    /// What a writer asks for before its `first` statement. It gives up any other part of the gate.
    pub fn gate(&mut self, asker: TransactionNo, first: Shape, is_alone: bool) -> Need {
        let mut gate = Claims::default();
        gate.read(Item::Gate, 1, is_alone);
        gate.read(Item::Program(first), 1, false);
        self.rivals.of(first, self.last).for_each(|rival| gate.write(Item::Program(rival), 1));
        self.get(asker).first = Some(first);
        if !self.locks.has_gate(asker, &gate)
            && self.locks.release_some(asker, |item, _| item.is_of_gate())
        {
            self.grant_all();
        }
        Need::Locks(gate)
    }

    /// Those that begin with `first`, and still wait to take the gate alone, will share it.
    pub fn share_gate(&mut self, first: Shape) {
        for waiter in &self.queue {
            let own = self.transactions.get_mut(waiter).expect("it has not ended");
            if let Some(Need::Locks(wanted)) =
                own.need.as_mut().filter(|_| own.first == Some(first))
                && wanted.has(Item::Gate)
            {
                wanted.retain(|item, _| item != Item::Gate);
                wanted.read(Item::Gate, 1, false);
            }
        }
    }

    /// Says whether the need is met at once. If not, [`poll`](Self::poll) will give its verdict.
    ///
    /// One that must wait for locks gives up a place of which nobody has been told, as holding that could
    /// deadlock. So it must then draw afresh whatever it has drawn since its last answer.
    pub fn ask(&mut self, asker: TransactionNo, mut need: Need) -> bool {
        match &mut need {
            Need::Locks(wanted) => {
                wanted.add_intentions();
                // A commit that is sent again comes before those who have taken its holds since.
                let has_sent = self.transactions[&asker].has_sent;
                if self.grants_all || has_sent {
                    wanted.retain(|it, _| it == Item::Volume || !(self.grants_all || it.is_hold()));
                }
                wanted.read(Item::Volume, 1, false);
                let held = self.locks.of(asker);
                held.inspect(|held| wanted.drop_covered(held))
                    .inspect(|held| wanted.fit_beside(held));
                if wanted.is_empty() {
                    return true;
                }
                self.queue.insert(self.queue.partition_point(|it| *it < asker), asker);
            }
            Need::Block(_) => self.block_queue.push(asker),
            Need::Front => {}
        }
        let own = self.get(asker);
        assert!(own.need.replace(need).is_none(), "a transaction waits for one thing at a time");
        own.passes_queue = false;
        let is_held_up = self.holders(asker).next().is_some();
        let leaves_place =
            is_held_up && !self.transactions[&asker].is_place_told && self.leave_place(asker);
        let if_waiting = self.expose(asker);
        let is_granted = self.try_grant(asker) || {
            self.break_deadlocks(asker);
            let granted = self.verdicts.iter().position(|it| *it == (asker, Verdict::Granted));
            granted.filter(|_| !leaves_place).and_then(|at| self.verdicts.remove(at)).is_some()
        };
        if is_held_up || !is_granted {
            let own = self.get(asker);
            own.exposure = own.exposure.max(if_waiting);
        }
        if leaves_place {
            self.grant_all();
        }
        is_granted
    }

    /// Notes whether it asks for locks out of their order, and gives what a wait for them would be.
    fn expose(&mut self, asker: TransactionNo) -> Exposure {
        let company = self.transactions.len() as u64 - 1;
        let own = self.transactions.get_mut(&asker).expect("it has not ended");
        let Some(Need::Locks(wanted)) = &own.need else { return Exposure::None };
        let held =
            own.place.filter(|_| own.is_place_told).map(|_| exposure::LAST).or(own.last_lock);
        let span = self.lock_order.span(wanted);
        let first_hold = self.locks.of(asker).and_then(|it| self.lock_order.first_hold(wanted, it));
        if own.kind == Kind::Immediate && first_hold.is_some() && held > first_hold {
            own.exposure = Exposure::Held;
        }
        let Some((first, last)) = span else {
            let writes = wanted.iter().any(|(item, _)| item.is_stored());
            return if writes && held.is_some() { Exposure::Waited } else { Exposure::None };
        };
        own.last_lock = own.last_lock.max(Some(last));
        if held < Some(first) {
            return Exposure::None;
        }
        let is_risk = |item: Item| matches!(item, Item::Schema | Item::Tree(_) | Item::Row(..));
        if wanted.iter().any(|(item, it)| it.exclusive != 0 && is_risk(item)) {
            // At the gate it meets nobody. Without that, as many would be open as have just committed.
            let exposure = match company {
                0 => Exposure::Untried,
                _ if self.changes.are_among_last(wanted, company) => Exposure::Waited,
                _ => Exposure::Locked,
            };
            own.exposure = own.exposure.max(exposure);
        }
        Exposure::Waited
    }

    /// Notes its takes of rows' margins, unless one might not hold after those that it cannot see. Then it
    /// must wait for what this gives, and run again on a later state. Without a `snapshot` it is on the tip.
    pub fn take(
        &mut self,
        taker: TransactionNo,
        takes: &[(Item, Take)],
        snapshot: Option<Lsn>,
    ) -> Result<(), Need> {
        let (mut short, mut taken) = (Claims::default(), Claims::default());
        for (margin, Take { left, .. }) in takes.iter().copied() {
            let is_unseen =
                |it: &_| *it != taker && (snapshot.is_some() || !self.transactions[it].is_sent);
            let open = self
                .locks
                .holders(margin)
                .filter(is_unseen)
                .map(|it| self.margins.taken_by(it, margin));
            let saved = snapshot.map(|it| self.margins.taken_since(it, margin));
            if open.chain(saved).sum::<f64>() > left.max(0.0) {
                short.read(margin, 1, false);
            }
            taken.write(margin, 1);
        }
        if !short.is_empty() && !self.grants_all {
            return Err(Need::Locks(short));
        }
        self.locks.grant(taker, &taken);
        takes.iter().for_each(|(margin, take)| self.margins.note(taker, *margin, take.amount));
        Ok(())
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

    /// Must come before a statement's first new id in a table, and gives the least that it may be. `least` is
    /// SQLite's own choice on `snapshot`. Transactions of one `program` are expected to draw alike.
    pub fn draw_ids(
        &mut self,
        of: TransactionNo,
        program: Shape,
        table: Tree,
        (least, snapshot): (i64, Lsn),
    ) -> Result<i64, Refusal> {
        let place = self.take_place(of, program).ok_or(Refusal::NoRoom)?;
        self.ids.draw(table, place, self.order.ahead(place).map(|it| it.0), (least, snapshot))
    }

    /// The same where `least` rests on an id that it has named itself. That row may yet be deleted or rolled
    /// back, so no other id must rest on it.
    pub fn draw_ids_by_name(
        &mut self,
        of: TransactionNo,
        program: Shape,
        table: Tree,
        least: i64,
    ) -> Result<i64, Refusal> {
        if self.locks.of(of).is_none_or(|held| held.of(Item::Volume).exclusive == 0) {
            return Err(Refusal::NotAlone);
        }
        let is_behind = self.order.front().is_some_and(|front| front != of);
        self.draw_ids(of, program, table, (if is_behind { least } else { 0 }, Lsn::EMPTY))
    }

    /// Must come after that statement. It `is_all` if the transaction has run to its end.
    pub fn note_ids(
        &mut self,
        of: TransactionNo,
        table: Tree,
        used: Used,
        is_all: bool,
    ) -> Result<(), Refusal> {
        let Some(place) = self.get(of).place else { return Ok(()) };
        let outcome = self.ids.note_used(table, place, used, is_all);
        if !self.block_queue.is_empty() {
            self.grant_all();
        }
        outcome
    }

    /// Comes in its place if the statement was refused, with the number of its rows.
    pub fn want_ids(&mut self, of: TransactionNo, table: Tree, rows: i64) {
        self.get(of).place.inspect(|place| self.ids.note_wanted(table, *place, rows));
    }

    /// Whether a row that is given this id by name must count as drawn, as it could fail those who have drawn.
    pub fn is_in_the_way(&self, table: Tree, id: i64) -> bool {
        self.ids.is_in_the_way(table, id)
    }

    /// The time for a row that is written now, and committed later with the same. `snapshot` is
    /// any LSN that is saved.
    pub fn draw_time(
        &mut self,
        of: TransactionNo,
        program: Shape,
        clock: i64,
        snapshot: Lsn,
    ) -> i64 {
        let place = self.take_place(of, program);
        self.order.time(place, clock, snapshot)
    }

    /// It is too large to replay, and is about to go on in a turn. So it takes a place, for which all those
    /// behind it wait before they draw.
    pub fn outgrow(&mut self, transaction: TransactionNo) {
        // No transaction of this program has ever committed.
        let program = !transaction.0;
        self.take_place(transaction, program).inspect(|place| self.ids.join(*place, program));
    }

    /// Whether it has one.
    pub fn has_place(&self, transaction: TransactionNo) -> bool {
        self.transactions[&transaction].place.is_some()
    }

    /// The time for a row that is committed at once, by a writer that can neither wait nor start again.
    pub fn time_at_front(&mut self, of: TransactionNo, clock: i64) -> i64 {
        self.order.overtake_doubtful();
        self.order.time(self.transactions[&of].place, clock, Lsn::EMPTY)
    }

    /// The same for one that can. It takes a place only while a tip may have been lost, or if it would get
    /// too old a time without. So its [standing](Self::standing_on) must be asked both before and after.
    pub fn stamp(&mut self, of: TransactionNo, program: Shape, clock: i64, snapshot: Lsn) -> i64 {
        if self.has_place(of) || self.order.has_doubts() || self.order.has_old(clock) {
            return self.draw_time(of, program, clock, snapshot);
        }
        self.time_at_front(of, clock)
    }

    /// Gives it a place for the `times` that it has read without one, on `snapshot`, unless a later time has been
    /// given out since. Says whether so.
    pub fn adopt_times(
        &mut self,
        of: TransactionNo,
        program: Shape,
        times: RangeInclusive<i64>,
        snapshot: Lsn,
    ) -> bool {
        let may = self.order.is_latest(*times.start());
        if may {
            self.draw_time(of, program, *times.start(), snapshot);
            self.draw_time(of, program, *times.end(), snapshot);
        }
        may
    }

    /// For [`Habits::note_end`](crate::Habits::note_end).
    pub fn exposure(&self, transaction: TransactionNo) -> Exposure {
        self.transactions[&transaction].exposure
    }

    /// Whether it may commit on `tip`. This must be asked of each tip before it does.
    pub fn standing_on(&mut self, transaction: TransactionNo, tip: Tip) -> Standing {
        self.order.note_tip(tip);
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
        let own = self.get(transaction);
        (own.is_sent, own.has_sent, own.is_place_told) = (true, true, true);
        if let Some(place) = own.place {
            self.order.note_sent(place, made);
            self.ids.note_sent(place, made.state.lsn);
        }
        self.locks.release_some(transaction, |item, _| item.is_of_gate() || item.is_hold());
        self.locks.share(transaction);
        self.grant_all();
    }

    /// The commit that it sent will never be saved, and it is to be replayed in its old place.
    pub fn note_lost(&mut self, transaction: TransactionNo) {
        self.get(transaction).is_sent = false;
        if let Some(place) = self.get(transaction).place {
            self.order.note_lost(place);
        }
    }

    /// Its client has been answered. Others wait for it `until` then, however many requests it sends meanwhile.
    pub fn note_silent(&mut self, transaction: TransactionNo, until: Duration) {
        let own = self.get(transaction);
        own.awaited_until = Some(until);
        own.is_place_told |= own.place.is_some();
    }

    /// It keeps the gate only `until` then if its client stays silent, unless it has come near a deadlock.
    pub fn limit_gate(&mut self, transaction: TransactionNo, until: Duration) {
        let own = self.get(transaction);
        own.gate_until = (own.exposure == Exposure::None).then_some(until);
    }

    /// Its client has sent its next request. Says whether it may go on, which it may not once it has been
    /// evicted from a place or from `BEGIN IMMEDIATE`.
    pub fn resume(&mut self, transaction: TransactionNo, now: Duration) -> bool {
        // Those who wait may never look between two of its requests.
        if self.get(transaction).is_overdue(now) {
            self.evict_silent(now);
        }
        let own = self.get(transaction);
        (own.awaited_until, own.gate_until) = (None, None);
        !own.is_ousted
    }

    /// Takes the locks and the place of each silent transaction that keeps another waiting, and says
    /// how many those were. It must be called now and then while any waits.
    pub fn evict_silent(&mut self, now: Duration) -> usize {
        let is_silent = |it: &Transaction| it.is_overdue(now);
        if !self.transactions.values().any(|it| it.loses_gate(now)) {
            return 0;
        }
        // The gate promises nothing, so one that keeps others only from that goes on without it.
        for (number, _) in self.transactions.iter().filter(|(_, it)| it.loses_gate(now)) {
            self.locks.release_some(*number, |item, _| item.is_of_gate());
        }
        self.grant_all();
        let blockers = self.transactions.keys().flat_map(|waiter| self.blockers(*waiter));
        let silent: FxHashSet<_> =
            blockers.filter(|it| is_silent(&self.transactions[it])).collect();
        silent.iter().for_each(|it| _ = self.release(*it));
        self.grant_all();
        silent.len()
    }

    /// It is over, and gets no more verdicts. `saved` is its commit, if it is known to have one.
    pub fn end(&mut self, transaction: TransactionNo, saved: Option<Lsn>) {
        self.get(transaction).place.inspect(|place| self.ids.leave(*place, saved.is_some()));
        let held = self.release(transaction);
        saved.inspect(|saved| self.changes.note(&held, *saved));
        self.margins.end(transaction, saved);
        self.transactions.remove(&transaction);
        self.verdicts.retain(|it| it.0 != transaction);
        if self.transactions.is_empty() {
            (self.changes, self.margins) = Default::default();
            self.ids.rest();
            self.order.rest();
        }
        self.grant_all();
    }

    /// Those for whom a transaction waits. One may come up several times.
    pub fn blockers(&self, waiter: TransactionNo) -> Vec<TransactionNo> {
        let own = &self.transactions[&waiter];
        match (&own.need, own.place) {
            (Some(Need::Locks(_)), _) => {
                self.holders(waiter).map(|it| it.0).chain(self.queued_before(waiter)).collect()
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
            + self.margins.entries()
    }

    fn get(&mut self, transaction: TransactionNo) -> &mut Transaction {
        self.transactions.get_mut(&transaction).expect("it has not ended")
    }

    fn take_place(&mut self, transaction: TransactionNo, program: Shape) -> Option<Place> {
        let own = self.transactions.get_mut(&transaction).expect("it has not ended");
        if own.place.is_none() && !own.is_ousted {
            let place = self.order.join(transaction);
            self.ids.join(place, program);
            own.place = Some(place);
        }
        own.place
    }

    /// Says whether it had one.
    fn leave_place(&mut self, transaction: TransactionNo) -> bool {
        let Some(place) = self.get(transaction).place.take() else { return false };
        self.order.leave(place);
        self.ids.leave(place, false);
        true
    }

    fn wanted_by(&self, transaction: TransactionNo) -> Option<&Claims> {
        let Some(Need::Locks(wanted)) = &self.transactions[&transaction].need else { return None };
        Some(wanted)
    }

    /// Those whose locks it waits for, each with the item. It may change what one has read that has sent its
    /// commit and is ahead in the order, as that stays ahead even if it must be replayed.
    fn holders(&self, waiter: TransactionNo) -> impl Iterator<Item = (TransactionNo, Item)> {
        let place = self.transactions[&waiter].place;
        self.wanted_by(waiter).into_iter().flat_map(move |wanted| {
            self.locks.blockers(waiter, wanted).filter(move |(holder, item)| {
                let holder = &self.transactions[holder];
                let is_passed = holder.is_sent && holder.place.is_some() && holder.place < place;
                !is_passed || wanted.of(*item).read != 0
            })
        })
    }

    /// Older ones that wait for locks which clash. Without this, readers could starve a writer.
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
            Some(Need::Locks(_)) => {
                self.holders(waiter).map(|it| it.0).chain(self.queued_before(waiter)).next()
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
        let had_place = self.leave_place(transaction);
        let own = self.get(transaction);
        own.need = None;
        own.is_ousted |= had_place || own.kind == Kind::Immediate;
        self.queue.retain(|it| *it != transaction);
        self.block_queue.retain(|it| *it != transaction);
        self.locks.release(transaction)
    }
}
