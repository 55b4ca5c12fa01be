//! Seeded clients run random transactions against a scheduler and a plain model of a volume.
//!
//! The model replays each commit as a node does. It checks that a transaction which was not evicted
//! always passes that replay, also after a lost tip, that ids and times rise with the commits, that
//! every wait ends in good time, and that nothing is remembered afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fencepost_concurrency::{
    Claims, Exposure, Item, Kind, Need, Refusal, SILENCE_MAX, Scheduler, Standing, Tip,
    TransactionNo, Verdict,
};
use fencepost_core::{Checksum, Head, Lsn, Tenure};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

/// The model's clock counts milliseconds.
const PUT_MS: u64 = 20;
const STALL_MS: u64 = 12_000;
const STOCK: u32 = 1;

#[derive(Clone, Copy, Debug)]
enum Step {
    Gate,
    Read {
        row: u64,
        is_exclusive: bool,
    },
    Write {
        row: u64,
    },
    Insert {
        table: u32,
        rows: usize,
    },
    Time,
    Stall,
    RollBack,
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
}

struct Open {
    number: TransactionNo,
    steps: Vec<Step>,
    snapshot: Lsn,
    work: Work,
    ready_at: u64,
    waits_since: Option<u64>,
    may_be_evicted: bool,
    sent: Option<Tip>,
}

#[derive(Clone, Default)]
struct State {
    head: Head,
    /// The commit that last changed each row.
    rows: BTreeMap<u64, Lsn>,
    /// Each table's largest id, and its count of rows.
    tables: BTreeMap<u32, (i64, i64)>,
    time: i64,
}

#[derive(Debug, Default)]
struct Tally {
    commits: usize,
    deadlocks: usize,
    without_room: usize,
    evicted: usize,
    overtaken: usize,
    sent_again: usize,
    longest_wait_ms: u64,
    open_with_ids_max: usize,
}

struct World {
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
    fn run(seed: u64, script: fn(&mut SmallRng) -> Vec<Step>, loses_tips: bool, ms: u64) -> Tally {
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
        let kind = [Kind::Deferred, Kind::Immediate][self.dice.random_range(0..2)];
        let mut steps = (self.script)(&mut self.dice);
        steps.reverse();
        Open {
            number: self.scheduler.begin(kind),
            steps,
            snapshot: self.saved(),
            work: Work::default(),
            ready_at: self.now + self.dice.random_range(0..4),
            waits_since: None,
            may_be_evicted: false,
            sent: None,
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
        self.scheduler.set_silent(open.number, None);
        if self.scheduler.has_lost_place(open.number) {
            assert!(open.may_be_evicted, "it was evicted though its client was not silent");
            return self.fail(&open);
        }
        let Some(step) = open.steps.last().copied() else { return self.commit(open) };
        let mut pause = self.dice.random_range(1..4);
        match step {
            Step::Gate if !self.has(&mut open, Need::Locks(Claims::gate())) => return Some(open),
            Step::Read { row, is_exclusive } if !self.read(&mut open, row, is_exclusive) => {
                return Some(open);
            }
            Step::Gate | Step::Read { .. } => {}
            Step::Write { row } => _ = open.work.writes.insert(row),
            Step::Insert { table, rows } => match self.insert(&mut open, table, rows) {
                Ok(()) => {}
                Err(Refusal::NoBlock(table)) => {
                    self.has(&mut open, Need::Block(table));
                    return Some(open);
                }
                Err(Refusal::NoRoom) => {
                    self.tally.without_room += 1;
                    return self.fail(&open);
                }
            },
            Step::Time => {
                // The clock sometimes steps back.
                let clock = 10 * self.now as i64 - self.dice.random_range(0..30);
                let clock = clock.max(self.time_elsewhere);
                open.work.times.push(self.scheduler.draw_time(open.number, clock, open.snapshot));
            }
            Step::Stall => (pause, open.may_be_evicted) = (STALL_MS, true),
            Step::RollBack => return self.fail(&open),
            Step::Elsewhere => {
                self.time_elsewhere = 10 * self.now as i64;
                self.append(&Work { times: vec![self.time_elsewhere], ..Work::default() });
            }
        }
        open.steps.pop();
        open.ready_at = self.now + pause;
        self.scheduler.set_silent(open.number, Some(Duration::from_millis(self.now)));
        Some(open)
    }

    fn read(&mut self, open: &mut Open, row: u64, is_exclusive: bool) -> bool {
        let mut claims = Claims::default();
        claims.read(Item::Row(STOCK, row), 1, is_exclusive);
        if !self.has(open, Need::Locks(claims.clone())) {
            return false;
        }
        if self.scheduler.is_outdated(&claims, open.snapshot) {
            open.snapshot = self.saved();
        }
        for other in self.open().filter(|it| !it.may_be_evicted && it.work.told.contains_key(&row))
        {
            assert!(!is_exclusive && !other.work.exclusive.contains(&row), "two hold one lock");
        }
        let version = self.states[open.snapshot.0 as usize].0.rows.get(&row).copied();
        open.work.told.entry(row).or_insert(version.unwrap_or_default());
        open.work.exclusive.extend(is_exclusive.then_some(row));
        true
    }

    fn insert(&mut self, open: &mut Open, table: u32, rows: usize) -> Result<(), Refusal> {
        let shown = self.states[open.snapshot.0 as usize].0.tables.get(&table).map_or(0, |it| it.0);
        let own = open.work.ids.iter().filter(|it| it.0 == table).map(|it| it.1);
        let mut largest = own.fold(shown, i64::max);
        for row in 0..rows {
            let id = self.scheduler.draw_id(open.number, table, largest + 1)?;
            assert!(id == largest + 1 || (row == 0 && id > largest), "ids are not consecutive");
            open.work.ids.push((table, id));
            largest = id;
        }
        Ok(())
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
        let mut claims = Claims::default();
        open.work.writes.iter().for_each(|row| claims.write(Item::Row(STOCK, *row), 1));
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
        if !open.work.told.iter().all(is_same) {
            assert!(open.may_be_evicted, "what it was told has changed");
            return self.fail(&open);
        }
        let made = Tip { tenure, state: self.append(&open.work) };
        (open.sent, open.ready_at) = (Some(made), self.now + PUT_MS);
        self.scheduler.note_sent(open.number, made);
        Some(open)
    }

    /// Commits on the tip, and gives the new one.
    fn append(&mut self, work: &Work) -> Head {
        let mut state = self.states.last().expect("there is a first").0.clone();
        let (lsn, checksum) = (state.head.lsn.next(), Checksum(self.dice.random()));
        state.head = Head { lsn, checksum, ..state.head };
        state.rows.extend(work.writes.iter().map(|row| (*row, lsn)));
        for (table, id) in &work.ids {
            let (largest, rows) = state.tables.entry(*table).or_default();
            assert!(id > largest, "a poller of table {table} would miss the id {id}");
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

fn sale(dice: &mut SmallRng) -> Vec<Step> {
    let rows: Vec<u64> = (0..dice.random_range(1..=6)).map(|_| dice.random_range(0..50)).collect();
    let mut steps = vec![Step::Insert { table: 2, rows: 1 }, Step::Time];
    steps.push(Step::Insert { table: 3, rows: rows.len() });
    steps.extend(rows.iter().map(|row| Step::Write { row: *row }));
    steps
}

fn anything(dice: &mut SmallRng) -> Vec<Step> {
    let step = |dice: &mut SmallRng| match dice.random_range(0..1000) {
        0..250 => Step::Read { row: dice.random_range(0..20), is_exclusive: dice.random() },
        250..450 => Step::Write { row: dice.random_range(0..20) },
        450..800 => Step::Insert { table: dice.random_range(2..5), rows: dice.random_range(1..3) },
        800..803 => Step::Insert { table: dice.random_range(2..7), rows: 30 },
        803..805 => Step::Stall,
        805..830 => Step::RollBack,
        830..850 => Step::Gate,
        850..860 => Step::Elsewhere,
        _ => Step::Time,
    };
    (0..dice.random_range(1..8)).map(|_| step(dice)).collect()
}

#[test]
fn any_mix_keeps_every_rule_through_stalls_and_lost_tips() {
    let tallies: Vec<_> = (0..40).map(|seed| World::run(seed, anything, true, 4000)).collect();
    let sum = |of: fn(&Tally) -> usize| tallies.iter().map(of).sum::<usize>();
    let counts = [
        sum(|it| it.commits),
        sum(|it| it.deadlocks),
        sum(|it| it.evicted),
        sum(|it| it.overtaken),
        sum(|it| it.sent_again),
    ];
    assert!(counts.iter().all(|count| *count > 50), "some case is hardly tested: {counts:?}");
    // A few stalled clients may come one after another.
    let longest = tallies.iter().map(|it| it.longest_wait_ms).max().unwrap();
    assert!(longest < 5 * SILENCE_MAX.as_millis() as u64, "one waited for {longest} ms");
}

#[test]
fn sales_run_side_by_side_and_none_fails_though_tips_are_lost() {
    for seed in 0..10 {
        let tally = World::run(seed, sale, true, 6000);
        assert_eq!(
            tally.deadlocks + tally.without_room + tally.evicted + tally.overtaken,
            0,
            "{tally:?}"
        );
        assert!(tally.sent_again > 20 && tally.commits > 1100, "{tally:?}");
        assert!(tally.open_with_ids_max >= 10, "{tally:?}");
    }
}

#[test]
fn rollbacks_and_rare_large_sales_leave_few_gaps_and_seldom_fail() {
    let script = |dice: &mut SmallRng| {
        let mut steps = sale(dice);
        steps.extend(dice.random_ratio(1, 400).then_some(Step::Insert { table: 3, rows: 100 }));
        steps.extend(dice.random_ratio(1, 2).then_some(Step::RollBack));
        steps
    };
    let tallies: Vec<_> = (0..10).map(|seed| World::run(seed, script, false, 8000)).collect();
    assert!(tallies.iter().any(|it| it.without_room > 0));
    assert!(tallies.iter().all(|it| it.without_room * 400 < it.commits), "{tallies:?}");
}

#[test]
fn readers_that_never_pause_do_not_starve_a_writer() {
    let script = |dice: &mut SmallRng| match dice.random_ratio(1, 100) {
        true => vec![Step::Write { row: 0 }],
        false => vec![Step::Read { row: 0, is_exclusive: false }, Step::Write { row: 1 }],
    };
    let tally = World::run(0, script, false, 5000);
    assert!(tally.deadlocks == 0 && tally.longest_wait_ms < 10 * PUT_MS, "{tally:?}");
}

#[test]
fn the_gate_keeps_transfers_in_any_order_from_deadlocking() {
    fn transfer(dice: &mut SmallRng) -> Vec<Step> {
        let rows = [dice.random_range(0..6), dice.random_range(0..6)];
        let reads = rows.map(|row| Step::Read { row, is_exclusive: true });
        reads.into_iter().chain(rows.map(|row| Step::Write { row })).collect()
    }
    assert!(World::run(0, transfer, false, 3000).deadlocks > 0);
    let gated = |dice: &mut SmallRng| [vec![Step::Gate], transfer(dice)].concat();
    assert_eq!(World::run(0, gated, false, 3000).deadlocks, 0);
}

fn exclusive(row: u64) -> Need {
    let mut claims = Claims::default();
    claims.read(Item::Row(STOCK, row), 1, true);
    Need::Locks(claims)
}

#[test]
fn a_deadlock_fails_the_deferred_transaction_though_it_is_older() {
    let mut scheduler = Scheduler::default();
    let [deferred, immediate] = [Kind::Deferred, Kind::Immediate].map(|it| scheduler.begin(it));
    assert!(scheduler.ask(deferred, exclusive(1)) && scheduler.ask(immediate, exclusive(2)));
    assert!(!scheduler.ask(deferred, exclusive(2)) && scheduler.ask(immediate, exclusive(1)));
    assert_eq!((scheduler.poll(), scheduler.poll()), (Some((deferred, Verdict::Deadlock)), None));
}

#[test]
fn a_holder_passes_those_who_wait_for_it_and_nobody_fails() {
    let mut scheduler = Scheduler::default();
    let [holder, waiter] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
    let mut written = Claims::default();
    written.write(Item::Row(STOCK, 1), 1);
    assert!(scheduler.ask(holder, exclusive(1)) && !scheduler.ask(waiter, exclusive(1)));
    assert!(scheduler.ask(holder, Need::Locks(written)) && scheduler.poll().is_none());
    assert_eq!(scheduler.exposure(holder), Exposure::None);
}

#[test]
fn a_huge_read_takes_bounded_memory_and_still_keeps_writers_out() {
    let mut scheduler = Scheduler::default();
    let [reader, writer] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
    for statement in 0..20 {
        let mut claims = Claims::default();
        (0..5000).for_each(|row| claims.read(Item::Row(STOCK, statement * 5000 + row), 1, false));
        assert!(scheduler.ask(reader, Need::Locks(claims)));
    }
    assert!(scheduler.entries() < 5000);
    let mut written = Claims::default();
    written.write(Item::Row(STOCK, 99_999), 1);
    assert!(!scheduler.ask(writer, Need::Locks(written)));
}

#[test]
fn changes_are_forgotten_in_bounded_memory_and_an_old_snapshot_then_counts_as_outdated() {
    let mut scheduler = Scheduler::default();
    scheduler.begin(Kind::Deferred);
    for row in 1..50_000 {
        let (writer, mut claims) = (scheduler.begin(Kind::Batch), Claims::default());
        claims.write(Item::Row(STOCK, row), 1);
        assert!(scheduler.ask(writer, Need::Locks(claims)));
        scheduler.end(writer, Some(Lsn(row)));
    }
    let Need::Locks(first) = exclusive(1) else { unreachable!() };
    assert!(scheduler.entries() < 10_000);
    assert!(scheduler.is_outdated(&first, Lsn(0)) && !scheduler.is_outdated(&first, Lsn(49_000)));
}
