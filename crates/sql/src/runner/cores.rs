//! Keeps long runs from crowding each other past their time limit.
//!
//! Threads share the cores evenly, so of too many runs none would finish. A run that gets too little of
//! a core must therefore hold a *claim*, of which there is one for each core. If none is free it stops,
//! and waits for one without a turn or a thread. Its time then starts afresh.
//!
//! Runs that are short, or that get enough, need no claim. So runaways that hold them all shut nobody out.

use std::{cell::RefCell, sync::LazyLock, time::Duration};

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::limits::RUN_TIME_MAX;
use crate::sqlite::memory;

/// A run's share of a core is taken over this much time in which it did not wait for pages.
const LOOK_GAP: Duration = Duration::from_millis(100);
/// The least share for a run that has had so much CPU time.
const SHARES_LEAST: [(Duration, f64); 2] =
    [(Duration::from_millis(20), 0.3), (Duration::from_millis(250), 0.75)];

/// Readers have their own, so that no writer waits for them.
static CLAIMS: LazyLock<[Semaphore; 2]> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    [cores; 2].map(Semaphore::new)
});

thread_local! {
    static RUN: RefCell<Option<Run>> = const { RefCell::new(None) };
}

pub type Claim = SemaphorePermit<'static>;

struct Run {
    claims: &'static Semaphore,
    claim: Option<Claim>,
    can_start_again: bool,
    first: Clocks,
    last: Clocks,
    /// Whether it has been short of a core while all claims were taken.
    has_met_crowd: bool,
    has_stopped: bool,
}

#[derive(Clone, Copy)]
struct Clocks {
    /// It stands still while the run waits for the node.
    ready: Instant,
    cpu: Duration,
}

pub async fn claim(writes: bool) -> Claim {
    CLAIMS[usize::from(writes)].acquire().await.expect("it is never closed")
}

/// Also says whether other runs are to blame, should `work` have run out of time.
pub fn watching<T>(
    writes: bool,
    claim: Option<Claim>,
    can_start_again: bool,
    work: impl FnOnce() -> T,
) -> (T, bool) {
    let first = Clocks { ready: Instant::now(), cpu: memory::thread_time() };
    RUN.set(Some(Run {
        claims: &CLAIMS[usize::from(writes)],
        claim,
        can_start_again,
        first,
        last: first,
        has_met_crowd: false,
        has_stopped: false,
    }));
    let (result, run) = (work(), RUN.take().expect("the work leaves it in place"));
    let has_had_its_time = memory::thread_time() - first.cpu >= RUN_TIME_MAX * 3 / 4;
    (result, run.has_stopped || (run.has_met_crowd && !has_had_its_time))
}

/// Must be called often while SQL runs. A run that is to stop is then past its deadline.
pub fn look() {
    if RUN.with_borrow_mut(|run| run.as_mut().is_some_and(Run::must_stop)) {
        memory::set_deadline(Instant::now());
    }
}

impl Run {
    fn must_stop(&mut self) -> bool {
        if self.is_starved() {
            self.claim = self.claim.take().or_else(|| self.claims.try_acquire().ok());
            self.has_met_crowd |= self.claims.available_permits() == 0;
            self.has_stopped |= self.can_start_again && self.claim.is_none();
        }
        self.has_stopped
    }

    fn is_starved(&mut self) -> bool {
        let ready = Instant::now() - memory::waited();
        let span = ready - self.last.ready;
        if span < LOOK_GAP {
            return false;
        }
        let cpu = memory::thread_time();
        let share = (cpu - self.last.cpu).div_duration_f64(span);
        self.last = Clocks { ready, cpu };
        SHARES_LEAST.iter().any(|(had, least)| cpu - self.first.cpu >= *had && share < *least)
    }
}
