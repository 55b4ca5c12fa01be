//! Seeded tills and another writer share a volume through an [`Admission`] and a plain sequencer.
//!
//! The tills share one lock, so that they wait for each other too. The model checks
//! that the other writer never commits under a till that keeps talking, that nobody waits for long,
//! and that the reservation is given up in the end.

use std::collections::VecDeque;
use std::time::Duration;

use fencepost_concurrency::{Admission, Errand, Kind, Scheduler, TransactionNo};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

/// The model's clock counts milliseconds.
const PUT_MS: u64 = 20;
const PATIENCE_MS: u64 = 500;
const STALL_MS: u64 = 700;
const TILLS: usize = 6;
const BUSY_MS: u64 = 20_000;
/// Each of the tills may stall once in the handover that is under way, and once in the next.
const WAIT_MAX_MS: u64 = 2 * TILLS as u64 * (PATIENCE_MS + 100);

#[derive(Clone, Copy, PartialEq)]
enum Party {
    Home,
    Other,
}

struct Sale {
    number: TransactionNo,
    kind: Kind,
    requests_left: u32,
    takes_lock: bool,
    ready_at: u64,
    asked_at: u64,
    /// How many commits the other writer had made when it was first admitted.
    saw: Option<u64>,
    /// Whether it has stalled, or has met a fault.
    is_at_risk: bool,
    is_sent: bool,
    /// Whether it sleeps until the next grant.
    is_kept_out: bool,
}

#[derive(Default)]
struct Model {
    now: u64,
    admission: Admission,
    /// It only numbers the sales.
    scheduler: Scheduler,
    lock: Option<TransactionNo>,
    sales: [Option<Sale>; TILLS],
    /// The sequencer's queue. The first in it holds the volume.
    queue: VecDeque<Party>,
    has_asked: bool,
    is_granted: bool,
    others_asked_at: u64,
    others_commits: u64,
    saved: u64,
    returns: u64,
}

impl Model {
    fn time(&self) -> Duration {
        Duration::from_millis(self.now)
    }

    fn run_errands(&mut self) {
        while let Some(errand) = self.admission.poll() {
            assert_ne!(self.has_asked, errand == Errand::Reserve, "errands alternate");
            (self.has_asked, self.is_granted) = (errand == Errand::Reserve, false);
            self.queue.retain(|it| *it != Party::Home);
            self.queue.extend(self.has_asked.then_some(Party::Home));
        }
    }

    fn step_sequencer(&mut self, dice: &mut SmallRng) {
        if !self.queue.contains(&Party::Other) && self.now < BUSY_MS && dice.random_ratio(1, 60) {
            self.queue.push_back(Party::Other);
            self.others_asked_at = self.now;
        }
        let others_wait = self.now - self.others_asked_at;
        assert!(!self.queue.contains(&Party::Other) || others_wait < WAIT_MAX_MS, "it starves");
        match self.queue.front() {
            Some(Party::Other) if dice.random_ratio(1, 10) => {
                self.queue.pop_front();
                self.others_commits += 1;
            }
            Some(Party::Home) if !self.is_granted && dice.random_ratio(1, 5) => {
                self.is_granted = true;
                assert!(self.admission.note_granted());
                self.sales.iter_mut().flatten().for_each(|it| it.is_kept_out = false);
            }
            // The sequencer fails.
            Some(Party::Home) if self.is_granted && dice.random_ratio(1, 3000) => {
                self.queue.pop_front();
            }
            _ => {}
        }
        if self.is_granted {
            let is_lost = self.queue.front() != Some(&Party::Home);
            self.sales.iter_mut().flatten().for_each(|it| it.is_at_risk |= is_lost);
            if is_lost {
                self.admission.note_lost();
            } else {
                self.admission.tick(self.time(), self.queue.len() > 1);
            }
            self.run_errands();
        }
    }

    fn begin(&mut self, dice: &mut SmallRng) -> Sale {
        let is_batch = self.admission.takes_batches() && dice.random_ratio(1, 4);
        let kind = if is_batch { Kind::Batch } else { Kind::Immediate };
        Sale {
            number: self.scheduler.begin(kind),
            kind,
            requests_left: if is_batch { 0 } else { dice.random_range(1..5) },
            takes_lock: dice.random(),
            ready_at: self.now,
            asked_at: self.now + 1,
            saw: None,
            is_at_risk: false,
            is_sent: false,
            is_kept_out: false,
        }
    }

    /// Gives it back unless it has ended. No client is evicted, so a wait for a lock ends only if
    /// its holder is admitted.
    fn step_sale(&mut self, mut sale: Sale, dice: &mut SmallRng) -> Option<Sale> {
        assert!(!sale.is_kept_out || self.now - sale.asked_at < WAIT_MAX_MS, "a sale starves");
        if self.now < sale.ready_at || sale.is_kept_out {
            return Some(sale);
        }
        if std::mem::take(&mut sale.is_sent) {
            if dice.random_ratio(49, 50) {
                self.saved += 1;
                self.scheduler.end(sale.number, None);
                self.admission.leave(sale.number);
                return None;
            }
            (sale.is_at_risk, sale.asked_at) = (true, self.now);
        }
        if !self.admission.enter(sale.number, sale.kind) {
            sale.is_kept_out = true;
            self.returns += u64::from(sale.saw.is_some());
            return Some(sale);
        }
        assert!(self.queue.front() == Some(&Party::Home), "it runs under another writer");
        let is_late = sale.saw.is_none() && sale.asked_at == self.now;
        assert!(!is_late || self.queue.len() <= 1, "it passes another writer");
        let saw = *sale.saw.get_or_insert(self.others_commits);
        assert!(sale.is_at_risk || saw == self.others_commits, "another writer has failed a sale");
        if sale.takes_lock {
            sale.takes_lock = *self.lock.get_or_insert(sale.number) != sale.number;
        } else if sale.requests_left == 0 {
            self.lock.take_if(|holder| *holder == sale.number);
            self.admission.note_sent(sale.number);
            (sale.is_sent, sale.ready_at) = (true, self.now + PUT_MS);
        } else {
            let stalls = !sale.is_at_risk && dice.random_ratio(1, 150);
            sale.ready_at = self.now + if stalls { STALL_MS } else { dice.random_range(1..15) };
            (sale.asked_at, sale.requests_left) = (sale.ready_at, sale.requests_left - 1);
            sale.is_at_risk |= stalls;
            let until = self.time() + Duration::from_millis(PATIENCE_MS);
            self.admission.note_silent(sale.number, until);
        }
        Some(sale)
    }

    fn step(&mut self, dice: &mut SmallRng) {
        self.now += 1;
        self.step_sequencer(dice);
        for till in 0..TILLS {
            self.sales[till] = match self.sales[till].take() {
                Some(sale) => self.step_sale(sale, dice),
                None => (self.now < BUSY_MS && dice.random_ratio(1, 5)).then(|| self.begin(dice)),
            };
            self.run_errands();
        }
    }
}

#[test]
fn another_writer_fails_no_sale_and_neither_side_starves() {
    let mut returns = 0;
    for seed in 0..20 {
        let (mut model, mut dice) = (Model::default(), SmallRng::seed_from_u64(seed));
        while model.now < BUSY_MS + WAIT_MAX_MS {
            model.step(&mut dice);
        }
        assert!(model.sales.iter().all(Option::is_none), "seed {seed}: a sale never ends");
        assert!(model.queue.is_empty() && !model.has_asked, "seed {seed}: it stays reserved");
        assert!(model.saved > 200 && model.others_commits > 40, "seed {seed}");
        returns += model.returns;
    }
    assert!(returns > 0, "no stalled sale came back after a handover");
}

#[test]
fn a_dead_client_keeps_nobody_out_and_batches_alone_keep_no_reservation() {
    let (mut admission, mut scheduler) = (Admission::default(), Scheduler::default());
    let [dead, batch] = [Kind::Immediate, Kind::Batch].map(|kind| scheduler.begin(kind));
    assert!(!admission.enter(dead, Kind::Immediate));
    admission.note_granted();
    admission.note_silent(dead, Duration::from_secs(1));
    assert!(admission.takes_batches() && admission.enter(batch, Kind::Batch));
    admission.tick(Duration::from_secs(1), false);
    assert!(!admission.takes_batches());
    assert_eq!([admission.poll(), admission.poll()], [Some(Errand::Reserve), None]);
    admission.leave(batch);
    assert_eq!([admission.poll(), admission.poll()], [Some(Errand::Release), None]);
}
