//! One volume's transactions, and the one graph of who waits for whom.
//!
//! A transaction waits for one [`Need`] at a time: for those whose locks clash with it, for older ones that
//! wait for clashing locks, or for those ahead of it in the order. Only a new wait can close
//! a cycle, so that is when deadlocks are broken.

mod deadlocks;
mod holds;
mod pace;
mod silence;
mod waits;

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use fencepost_core::Lsn;
use rustc_hash::FxHashMap;

use crate::changes::Changes;
use crate::gate::Gate;
use crate::ids::Ids;
use crate::locks::{Locks, Table};
use crate::margins::Margins;
use crate::order::{Order, Place};
use crate::risks::{Program, Trace};
use crate::{Claims, Item, Refusal, Shape, Take, Tip, TransactionNo, Tree, Used};

/// A deadlock's victim is of the first kind that it has. Of those it is the youngest, unless that may have acted on a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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
    /// It is unlikely to deadlock with those who have passed the gate, given its first statement. It must ask for
    /// this before its first lock or place.
    Gate(Shape),
    /// It holds them until it ends. It has its holds only until its commit is sent.
    Locks(Claims),
    /// All that it must follow in the order have sent their commits.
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
            Self::Gate(_) => "gate",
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
    /// The locks that are waited for. The oldest transaction comes first, so one that must ask again keeps its place.
    queue: Table,
    /// Those that wait for blocks of ids.
    block_queue: BTreeSet<TransactionNo>,
    /// Those whose waits may have ended.
    woken: BTreeSet<TransactionNo>,
    verdicts: VecDeque<(TransactionNo, Verdict)>,
    locks: Locks,
    changes: Changes,
    order: Order,
    ids: Ids,
    margins: Margins,
    gate: Gate,
    grants_all: bool,
}

struct Transaction {
    kind: Kind,
    /// Set once it has come to the gate.
    program: Option<Program>,
    /// Kept until it sends its commit.
    trace: Option<Trace>,
    place: Option<Place>,
    /// Whether anything that it drew in that place has left the node.
    is_place_told: bool,
    /// Whether it has lost a place, or locks on which its client counts.
    is_ousted: bool,
    is_sent: bool,
    need: Option<Need>,
    /// Whether it may pass older ones in the queue, as one of them waits for it.
    passes_queue: bool,
    /// Those who wait for locks or for the front, and were last found to be blocked by it.
    watchers: Vec<TransactionNo>,
    /// The last place whose sent commit had a lock that clashes with one that it was granted.
    follows: Option<Place>,
    /// The least time that its client has taken from an answer to its next request.
    round_trip: Option<Duration>,
    is_committing: bool,
    /// Whether it has ever sent its commit, though that may be lost.
    has_sent: bool,
    /// While its client has not sent its next request: until when others wait for that.
    awaited_until: Option<Duration>,
    /// When it was first seen to have had no answer since its last one, or since it passed the gate.
    stalled_since: Option<Duration>,
}

impl Transaction {
    fn waits_in_order(&self) -> bool {
        matches!(self.need, Some(Need::Front | Need::Block(_)))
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
            program: None,
            trace: (kind != Kind::Batch).then(Trace::default),
            place: None,
            is_place_told: false,
            is_sent: false,
            is_ousted: false,
            need: None,
            passes_queue: false,
            watchers: Vec::new(),
            follows: None,
            round_trip: None,
            is_committing: false,
            has_sent: false,
            awaited_until: None,
            stalled_since: None,
        };
        self.transactions.insert(TransactionNo(self.last), transaction);
        TransactionNo(self.last)
    }

    /// Says whether the need is met at once. If not, [`poll`](Self::poll) will give its verdict.
    ///
    /// One that must wait for locks gives up a place of which nobody has been told, as holding that could
    /// deadlock. So it must then draw afresh whatever it has drawn since its last answer.
    pub fn ask(&mut self, asker: TransactionNo, mut need: Need) -> bool {
        match &mut need {
            Need::Gate(first) => return self.ask_gate(asker, *first),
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
                wanted.iter().for_each(|(item, claim)| self.queue.add(asker, item, claim));
                let own = self.get(asker);
                own.trace.iter_mut().for_each(|trace| trace.note(wanted, own.kind));
            }
            Need::Block(_) => _ = self.block_queue.insert(asker),
            Need::Front => self.close_gaps(asker),
        }
        let own = self.get(asker);
        assert!(own.need.replace(need).is_none(), "a transaction waits for one thing at a time");
        own.passes_queue = false;
        let is_held_up = self.holders(asker).next().is_some();
        if is_held_up && !self.transactions[&asker].is_place_told && self.leave_place(asker) {
            // Without its place it may have the locks at once, but its run must not go on with what it has drawn.
            self.woken.insert(asker);
            self.break_deadlocks(asker);
            self.grant_all();
            return false;
        }
        let is_granted = self.try_grant(asker) || {
            self.break_deadlocks(asker);
            self.take_grant(asker)
        };
        if !self.woken.is_empty() {
            self.grant_all();
        }
        is_granted
    }

    fn ask_gate(&mut self, asker: TransactionNo, first: Shape) -> bool {
        let is_empty_handed = self.locks.of(asker).is_none() && !self.has_place(asker);
        let own = self.get(asker);
        let program = *own.program.get_or_insert(Program(first, own.kind));
        if self.gate.is_inside(asker, program) {
            return true;
        }
        // Nobody may wait for one that is in the line.
        if self.grants_all || !is_empty_handed {
            self.gate.enter(asker, program);
            return true;
        }
        self.get(asker).need = Some(Need::Gate(first));
        self.gate.join_line(asker, program);
        self.grant_all();
        self.take_grant(asker)
    }

    /// Says whether it has just been granted its need, and then takes that verdict back.
    fn take_grant(&mut self, asker: TransactionNo) -> bool {
        let granted = self.verdicts.iter().position(|it| *it == (asker, Verdict::Granted));
        granted.and_then(|at| self.verdicts.remove(at)).is_some()
    }

    fn leave_gate(&mut self, transaction: TransactionNo) -> bool {
        self.get(transaction).program.is_some_and(|it| self.gate.leave(transaction, it))
    }

    /// It will ask for no more, so the gate learns from what it has asked for.
    fn close_trace(&mut self, transaction: TransactionNo) {
        let orders = |it| if self.order.has_time(it) { u64::MAX } else { self.ids.tables_of(it) };
        let orders = self.transactions[&transaction].place.map_or(0, orders);
        let own = self.get(transaction);
        // One that ends in the line has shown nothing.
        let program = own.program.filter(|_| !matches!(own.need, Some(Need::Gate(_))));
        if let Some((program, mut trace)) = program.zip(own.trace.take()) {
            trace.note_place(own.place.is_some());
            trace.orders = orders;
            self.gate.risks.note(program, trace, [transaction, TransactionNo(self.last)]);
        }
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
        self.try_to_pass(of, program, table);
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
        let (place, kind) = (self.take_place(transaction, program), self.get(transaction).kind);
        place.inspect(|place| self.ids.join(*place, program, kind));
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

    /// The same for one that can. It waits in the order only while a tip may have been lost, or if it would get
    /// too old a time otherwise. So its [standing](Self::standing_on) must be asked both before and after.
    pub fn stamp(&mut self, of: TransactionNo, program: Shape, clock: i64, snapshot: Lsn) -> i64 {
        let has_time = self.transactions[&of].place.is_some_and(|it| self.order.has_time(it));
        if has_time || self.order.has_doubts() || self.order.has_old(clock) {
            return self.draw_time(of, program, clock, snapshot);
        }
        self.order.time(None, clock, Lsn::EMPTY)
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

    /// Whether it may commit on `tip`. This must be asked of each tip before it does.
    pub fn standing_on(&mut self, transaction: TransactionNo, tip: Tip) -> Standing {
        self.order.note_tip(tip);
        self.close_gaps(transaction);
        // It may have changed what a lost commit had read, so that must be replayed first.
        if self.get(transaction).follows.is_some() && self.order.may_have_lost(tip) {
            self.take_place(transaction, !transaction.0);
        }
        let Some(place) = self.get(transaction).place else { return Standing::Next };
        self.order.doubt_ahead(place, tip);
        match self.leaders(transaction).next() {
            _ if self.order.is_overtaken(place) => Standing::Overtaken,
            Some(_) => Standing::Behind,
            None => Standing::Next,
        }
    }

    /// Its commit is on its way, and has `made` this tip.
    pub fn note_sent(&mut self, transaction: TransactionNo, made: Tip) {
        self.order.note_made(made.state);
        self.close_trace(transaction);
        // Those who pass its reads must be able to line up behind it.
        if !self.has_place(transaction) && self.get(transaction).kind != Kind::Batch {
            self.get(transaction).place = Some(self.order.join(transaction));
        }
        let own = self.get(transaction);
        (own.is_sent, own.has_sent, own.is_place_told) = (true, true, true);
        if let Some(place) = own.place {
            self.order.note_sent(place, made);
            self.ids.note_sent(place, made.state.lsn);
        }
        self.locks.release_some(transaction, |item, _| item.is_hold() || item.is_question());
        self.locks.share(transaction);
        self.leave_gate(transaction);
        self.wake_watchers(transaction);
        self.grant_all();
    }

    /// The commit that it sent will never be saved, and it is to be replayed in its old place.
    pub fn note_lost(&mut self, transaction: TransactionNo) {
        self.get(transaction).is_sent = false;
        if let Some(place) = self.get(transaction).place {
            self.order.note_lost(place);
        }
    }

    /// It is over, and gets no more verdicts. `saved` is its commit, if it is known to have one.
    pub fn end(&mut self, transaction: TransactionNo, saved: Option<Lsn>) {
        self.get(transaction).place.inspect(|place| self.ids.leave(*place, saved.is_some()));
        self.close_trace(transaction);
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

    /// How much it remembers of transactions. That is nothing once all have ended.
    pub fn entries(&self) -> usize {
        let own = self.transactions.len()
            + self.queue.entries()
            + self.gate.entries()
            + self.woken.len()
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
            self.ids.join(place, program, own.kind);
            own.place = Some(place);
            if own.is_slow() {
                self.ids.note_slow(place);
            }
        }
        own.place
    }

    /// Says whether it had one.
    fn leave_place(&mut self, transaction: TransactionNo) -> bool {
        let Some(place) = self.get(transaction).place.take() else { return false };
        self.order.leave(place);
        self.ids.leave(place, false);
        self.wake_watchers(transaction);
        true
    }

    /// Takes its wait, its place and its locks, and gives the locks.
    fn release(&mut self, transaction: TransactionNo) -> Claims {
        let had_place = self.leave_place(transaction);
        let own = self.get(transaction);
        own.is_ousted |= had_place || own.kind == Kind::Immediate;
        self.end_wait(transaction);
        self.leave_gate(transaction);
        self.wake_watchers(transaction);
        self.locks.release(transaction)
    }
}
