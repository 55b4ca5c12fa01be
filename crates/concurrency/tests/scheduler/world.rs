//! Seeded clients run random transactions against a scheduler and a plain model of a volume.
//!
//! The model replays each commit as a node does. It checks that a transaction which was not evicted
//! always passes that replay, also after a lost tip, that ids and times rise with the commits, that
//! every wait ends in good time, and that nothing is remembered afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fencepost_concurrency::{
    Claims, Item, Kind, Need, Refusal, Scheduler, Shape, Standing, Take, Tip, TransactionNo, Used,
    Verdict,
};
use fencepost_core::{Checksum, Head, Lsn, Tenure};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

/// The model's clock counts milliseconds.
pub const PUT_MS: u64 = 20;
pub const PATIENCE_MS: u64 = 500;
const STALL_MS: u64 = 12_000;
pub const STOCK: u32 = 1;
const DELIVERY: i64 = 100;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// It names its program, which is 0 otherwise.
    Gate(Shape),
    Read {
        row: u64,
        is_exclusive: bool,
    },
    Write {
        row: u64,
    },
    /// The same in a request that has first drawn a time.
    TimedWrite {
        row: u64,
    },
    Insert {
        table: u32,
        rows: usize,
    },
    /// It lowers a count blindly, which a `CHECK` keeps from going below 0.
    Sell {
        amount: i64,
    },
    Deliver,
    Time,
    /// It writes a time that it is not told, and which its commit takes.
    Stamp,
    Stall,
    /// Its client is so many milliseconds further away from now on.
    Distant(u64),
    /// It names its program, and begins with a plain `BEGIN`.
    Plain(Shape),
    RollBack,
    /// It waits for all others that can finish before it.
    Migrate,
    /// Another node commits a row with the present time.
    Elsewhere,
}

/// What a transaction was told, and what it will commit.
#[derive(Clone, Default)]
struct Work {
    told: BTreeMap<u64, Lsn>,
    exclusive: BTreeSet<u64>,
    writes: BTreeSet<u64>,
    ids: Vec<(u32, i64)>,
    times: Vec<i64>,
    is_stamped: bool,
    sold: i64,
    delivered: i64,
}

struct Open {
    number: TransactionNo,
    program: Shape,
    steps: Vec<Step>,
    snapshot: Lsn,
    work: Work,
    ready_at: u64,
    /// A time that its running request has drawn.
    drawn: Option<i64>,
    distance_ms: u64,
    waits_since: Option<u64>,
    may_be_evicted: bool,
    sent: Option<Tip>,
    /// Whether it ever has, though that commit may be lost.
    has_sent: bool,
    holds: bool,
}

#[derive(Clone, Default)]
struct State {
    head: Head,
    /// The commit that last changed each row.
    rows: BTreeMap<u64, Lsn>,
    /// Each table's largest id, and its count of rows.
    tables: BTreeMap<u32, (i64, i64)>,
    time: i64,
    count: i64,
}

#[derive(Debug, Default)]
pub struct Tally {
    pub commits: usize,
    pub deadlocks: usize,
    pub waits_at_gate: usize,
    pub without_room: usize,
    pub sold_out: usize,
    pub gaps: i64,
    /// Insertions that got lower ids than an open transaction had.
    pub passed: usize,
    pub evicted: usize,
    pub overtaken: usize,
    pub sent_again: usize,
    pub longest_wait_ms: u64,
    pub open_with_ids_max: usize,
}

pub struct World {
    dice: SmallRng,
    script: fn(&mut SmallRng) -> Vec<Step>,
    loses_tips: bool,
    scheduler: Scheduler,
    clients: Vec<Option<Open>>,
    now: u64,
    epoch: u32,
    /// The last time that another node has written. Its clock is never ahead of this one's.
    time_elsewhere: i64,
    /// From the empty state. The last is the tip, and each has the time at which it is saved.
    states: Vec<(State, u64)>,
    tally: Tally,
}

impl World {
    pub fn run(
        seed: u64,
        script: fn(&mut SmallRng) -> Vec<Step>,
        loses_tips: bool,
        ms: u64,
    ) -> Tally {
        let mut world = Self {
            dice: SmallRng::seed_from_u64(seed),
            script,
            loses_tips,
            scheduler: Scheduler::default(),
            clients: (0..12).map(|_| None).collect(),
            now: 0,
            epoch: 0,
            time_elsewhere: 0,
            states: vec![Default::default()],
            tally: Tally::default(),
        };
        while world.now < ms || world.clients.iter().any(Option::is_some) {
            assert!(world.now < ms + 10 * STALL_MS, "seed {seed}: some transactions never end");
            world.tick(world.now < ms);
        }
        assert_eq!(world.scheduler.entries(), 0, "seed {seed}: it remembers ended transactions");
        world.tally
    }

    fn tick(&mut self, may_begin: bool) {
        self.now += 1;
        if self.loses_tips && self.dice.random_ratio(1, 300) {
            self.states.truncate(self.saved().0 as usize + 1);
            self.epoch += 1;
        }
        if self.now.is_multiple_of(50) {
            self.tally.evicted += self.scheduler.evict_silent(Duration::from_millis(self.now));
        }
        for client in 0..self.clients.len() {
            self.take_verdicts();
            self.clients[client] = match self.clients[client].take() {
                None => may_begin.then(|| self.begin()),
                Some(open) if open.waits_since.is_some() || open.ready_at > self.now => Some(open),
                Some(open) => self.advance(open),
            };
        }
        let with_ids =
            self.open().filter(|it| it.sent.is_none() && !it.work.ids.is_empty()).count();
        self.tally.open_with_ids_max = self.tally.open_with_ids_max.max(with_ids);
    }

    fn open(&self) -> impl Iterator<Item = &Open> {
        self.clients.iter().flatten()
    }

    fn saved(&self) -> Lsn {
        self.states.iter().rfind(|(_, at)| *at <= self.now).expect("the first is saved").0.head.lsn
    }

    fn begin(&mut self) -> Open {
        let mut steps = (self.script)(&mut self.dice);
        let is_immediate = match steps[0] {
            Step::Gate(_) => true,
            Step::Plain(_) => false,
            _ => self.dice.random(),
        };
        let kind = if is_immediate { Kind::Immediate } else { Kind::Deferred };
        steps.reverse();
        Open {
            number: self.scheduler.begin(kind),
            program: 0,
            steps,
            snapshot: self.saved(),
            work: Work::default(),
            ready_at: self.now + self.dice.random_range(0..4),
            drawn: None,
            distance_ms: 0,
            waits_since: None,
            may_be_evicted: false,
            sent: None,
            has_sent: false,
            holds: is_immediate,
        }
    }

    fn take_verdicts(&mut self) {
        while let Some((number, verdict)) = self.scheduler.poll() {
            let is_its = |it: &&mut Option<Open>| it.as_ref().is_some_and(|it| it.number == number);
            let client =
                self.clients.iter_mut().find(is_its).expect("a verdict is for one who waits");
            let since = client.as_mut().and_then(|it| it.waits_since.take()).expect("it waited");
            self.tally.longest_wait_ms = self.tally.longest_wait_ms.max(self.now - since);
            if verdict == Verdict::Deadlock {
                (*client, self.tally.deadlocks) = (None, self.tally.deadlocks + 1);
                self.scheduler.end(number, None);
            }
        }
    }

    fn has(&mut self, open: &mut Open, need: Need) -> bool {
        let is_granted = self.scheduler.ask(open.number, need);
        open.waits_since = (!is_granted).then_some(self.now);
        if is_granted {
            // It may have the locks of a deadlock's victim.
            self.take_verdicts();
        }
        is_granted
    }

    fn fail(&mut self, open: &Open) -> Option<Open> {
        self.scheduler.end(open.number, None);
        None
    }

    /// Takes one step, or waits for what that needs. `None` once the transaction is over.
    fn advance(&mut self, mut open: Open) -> Option<Open> {
        if !self.scheduler.resume(open.number, Duration::from_millis(self.now)) {
            assert!(open.may_be_evicted, "it was evicted though its client was not silent");
            return self.fail(&open);
        }
        let Some(step) = open.steps.last().copied() else { return self.commit(open) };
        let mut pause = self.dice.random_range(1..4);
        match step {
            Step::Gate(first) => {
                open.program = first;
                if !self.has(&mut open, Need::Gate(first)) {
                    self.tally.waits_at_gate += 1;
                    return Some(open);
                }
            }
            Step::Sell { amount } => {
                let sold = open.work.sold + amount;
                let left = self.states[open.snapshot.0 as usize].0.count - sold;
                if left < 0 {
                    self.tally.sold_out += 1;
                    return self.fail(&open);
                }
                let take =
                    (Item::Margin(STOCK, 0), Take { amount: sold as f64, left: left as f64 });
                if let Err(need) = self.scheduler.take(open.number, &[take], Some(open.snapshot)) {
                    self.has(&mut open, need);
                    open.snapshot = self.saved();
                    return Some(open);
                }
                open.work.sold = sold;
            }
            Step::Stamp => open.work.is_stamped = true,
            Step::Deliver => open.work.delivered += DELIVERY,
            Step::Read { row, is_exclusive } if !self.read(&mut open, row, is_exclusive) => {
                return Some(open);
            }
            Step::Read { .. } => {}
            Step::Write { row } | Step::TimedWrite { row } => {
                // Others go on while its request runs.
                if matches!(step, Step::TimedWrite { .. }) && open.drawn.is_none() {
                    open.drawn = Some(self.draw_time(&open));
                    return Some(open);
                }
                let time = open.drawn.take();
                let mut claims = Claims::default();
                claims.write(Item::Row(STOCK, row), 1);
                claims.heed(Item::Row(STOCK, row));
                if !self.has(&mut open, Need::Locks(claims)) {
                    return Some(open);
                }
                open.work.writes.insert(row);
                open.work.times.extend(time);
            }
            Step::Insert { table, rows } => match self.insert(&mut open, table, rows) {
                Ok(()) => {}
                Err(Refusal::NoBlock(table)) => {
                    self.scheduler.want_ids(open.number, table, rows as i64);
                    self.has(&mut open, Need::Block(table));
                    return Some(open);
                }
                Err(Refusal::NoRoom | Refusal::NotAlone) => {
                    self.tally.without_room += 1;
                    return self.fail(&open);
                }
            },
            Step::Time => {
                let time = self.draw_time(&open);
                open.work.times.push(time);
            }
            Step::Plain(first) => open.program = first,
            Step::Distant(ms) => open.distance_ms = ms,
            Step::Stall => (pause, open.may_be_evicted) = (STALL_MS, true),
            Step::Migrate if !self.has(&mut open, Need::volume()) => return Some(open),
            Step::Migrate => {}
            Step::RollBack => return self.fail(&open),
            Step::Elsewhere => {
                self.time_elsewhere = 10 * self.now as i64;
                self.append(&Work { times: vec![self.time_elsewhere], ..Work::default() });
            }
        }
        open.steps.pop();
        pause += open.distance_ms;
        // It has not come yet, but the scheduler does nothing with this meanwhile.
        if !matches!(step, Step::Plain(_)) {
            self.scheduler.note_round_trip(open.number, Duration::from_millis(pause));
        }
        open.ready_at = self.now + pause;
        self.scheduler.note_silent(open.number, Duration::from_millis(self.now + PATIENCE_MS));
        Some(open)
    }

    fn draw_time(&mut self, open: &Open) -> i64 {
        // The clock sometimes steps back.
        let clock = 10 * self.now as i64 - self.dice.random_range(0..30);
        let clock = clock.max(self.time_elsewhere);
        self.scheduler.draw_time(open.number, open.program, clock, open.snapshot)
    }

    fn read(&mut self, open: &mut Open, row: u64, is_exclusive: bool) -> bool {
        let mut claims = Claims::default();
        claims.read(Item::Row(STOCK, row), 1, is_exclusive);
        if open.holds {
            claims.hold(Item::Row(STOCK, row));
        }
        if !self.has(open, Need::Locks(claims.clone())) {
            return false;
        }
        if self.scheduler.is_outdated(&claims, open.snapshot) {
            open.snapshot = self.saved();
        }
        for other in self.open().filter(|it| !it.may_be_evicted && it.work.told.contains_key(&row))
        {
            let is_kept = other.work.exclusive.contains(&row) && !other.has_sent;
            assert!((!is_exclusive || other.sent.is_some()) && !is_kept, "two hold one lock");
            let is_held = other.holds && !other.steps.is_empty();
            assert!(!(is_held && open.holds), "two clients may act on one row");
        }
        let version = self.states[open.snapshot.0 as usize].0.rows.get(&row).copied();
        open.work.told.entry(row).or_insert(version.unwrap_or_default());
        open.work.exclusive.extend(is_exclusive.then_some(row));
        true
    }

    fn insert(&mut self, open: &mut Open, table: u32, rows: usize) -> Result<(), Refusal> {
        let shown = self.states[open.snapshot.0 as usize].0.tables.get(&table).map_or(0, |it| it.0);
        let own = open.work.ids.iter().filter(|it| it.0 == table).map(|it| it.1);
        let (earlier, least) = (own.clone().count(), own.fold(shown, i64::max) + 1);
        let start =
            self.scheduler.draw_ids(open.number, open.program, table, (least, open.snapshot))?;
        let is_higher = |id: &(u32, i64)| id.0 == table && id.1 > start;
        let has_passed = self.open().any(|it| it.work.ids.iter().any(is_higher));
        self.tally.passed += usize::from(has_passed);
        let ids = (start.max(least)..).take(rows);
        let used = Used { rows: (earlier + rows) as i64, last: ids.clone().last() };
        let has_room = self.scheduler.note_ids(open.number, table, used, false);
        open.work.ids.extend(ids.map(|id| (table, id)));
        has_room
    }

    fn commit(&mut self, mut open: Open) -> Option<Open> {
        let tenure = Some(Tenure { moves: 0, epoch: self.epoch });
        if let Some(sent) = open.sent.take() {
            let state = self.states.get(sent.state.lsn.0 as usize);
            if state.is_some_and(|(state, _)| state.head == sent.state) {
                self.scheduler.end(open.number, Some(sent.state.lsn));
                self.tally.commits += 1;
                return None;
            }
            self.scheduler.note_lost(open.number);
            self.tally.sent_again += 1;
        }
        self.scheduler.note_committing(open.number);
        let mut claims = Claims::default();
        for row in &open.work.writes {
            claims.write(Item::Row(STOCK, *row), 1);
            claims.heed(Item::Row(STOCK, *row));
        }
        let tip = self.states.last().expect("there is a first").0.clone();
        if !self.has(&mut open, Need::Front) || !self.has(&mut open, Need::Locks(claims)) {
            return Some(open);
        }
        match self.scheduler.standing_on(open.number, Tip { tenure, state: tip.head }) {
            Standing::Next => {}
            Standing::Behind => return Some(open),
            Standing::Overtaken => {
                self.tally.overtaken += 1;
                return self.fail(&open);
            }
        }
        let is_same =
            |(row, told): (&u64, &Lsn)| tip.rows.get(row).copied().unwrap_or_default() == *told;
        if !open.work.told.iter().all(is_same) || open.work.sold > tip.count {
            assert!(open.may_be_evicted, "what it was told has changed");
            return self.fail(&open);
        }
        let mut work = open.work.clone();
        if work.is_stamped && work.times.is_empty() {
            let (clock, saved) = (10 * self.now as i64, self.saved());
            work.times.push(self.scheduler.stamp(open.number, open.program, clock, saved));
            if self.scheduler.standing_on(open.number, Tip { tenure, state: tip.head })
                != Standing::Next
            {
                return Some(open);
            }
        }
        let made = Tip { tenure, state: self.append(&work) };
        (open.sent, open.has_sent, open.ready_at) = (Some(made), true, self.now + PUT_MS);
        self.scheduler.note_sent(open.number, made);
        Some(open)
    }

    /// Commits on the tip, and gives the new one.
    fn append(&mut self, work: &Work) -> Head {
        let mut state = self.states.last().expect("there is a first").0.clone();
        let (lsn, checksum) = (state.head.lsn.next(), Checksum(self.dice.random()));
        state.head = Head { lsn, checksum, ..state.head };
        state.rows.extend(work.writes.iter().map(|row| (*row, lsn)));
        state.count += work.delivered - work.sold;
        for (table, id) in &work.ids {
            let (largest, rows) = state.tables.entry(*table).or_default();
            assert!(id > largest, "a poller of table {table} would miss the id {id}");
            self.tally.gaps += id - *largest - 1;
            (*largest, *rows) = (*id, *rows + 1);
            assert!(*largest <= 4 * *rows, "table {table} has {rows} rows, and the id {id}");
        }
        for time in &work.times {
            assert!(*time >= state.time, "a poller would miss the time {time}");
            state.time = *time;
        }
        let head = state.head;
        self.states.push((state, self.now + PUT_MS));
        head
    }
}
