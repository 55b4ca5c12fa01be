//! Keeps long runs from crowding each other past their time limit.
//!
//! Threads share the cores evenly, so of too many runs none would finish. A run that gets too little of
//! a core must therefore hold a *claim*, of which there is one for each core. If none is free it stops,
//! and waits for one without a turn or a thread. Its time then starts afresh.
//!
//! Runs that are short, or that get enough, need no claim. One that has waited in vain goes without,
//! unless many volumes wait. So a few whose runaways hold all claims shut nobody out.
//!
//! A run also stops once nobody waits for its answer.

use std::sync::{LazyLock, Weak};
use std::{cell::RefCell, time::Duration};

use fencepost_core::VolumeName;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use crate::limits::RUN_TIME_MAX;
use crate::sqlite::memory;

/// A run's share of a core is taken over this much time in which it did not wait for pages.
const LOOK_GAP: Duration = Duration::from_millis(100);
/// The least share for a run that has had so much CPU time.
const SHARES_LEAST: [(Duration, f64); 2] =
    [(Duration::from_millis(20), 0.3), (Duration::from_millis(250), 0.75)];

/// With more volumes than this waiting for each core, the node is overloaded.
const WAITING_PER_CORE_MAX: usize = 4;

static CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
/// Readers have their own, so that no writer waits for them.
static CLAIMS: LazyLock<[Semaphore; 2]> = LazyLock::new(|| [*CORES; 2].map(Semaphore::new));
/// How many runs of each volume wait.
static WAITING: LazyLock<Mutex<FxHashMap<VolumeName, usize>>> = LazyLock::new(Mutex::default);

thread_local! {
    static RUN: RefCell<Option<Run>> = const { RefCell::new(None) };
}

/// The right to run to the end, with or without a core of its own.
pub struct Claim {
    _core: Option<SemaphorePermit<'static>>,
}

struct Run {
    claims: &'static Semaphore,
    claim: Option<Claim>,
    can_start_again: bool,
    first: Clocks,
    last: Clocks,
    /// Whether it has been short of a core while all claims were taken.
    has_met_crowd: bool,
    has_stopped: bool,
    asker: Option<Weak<()>>,
}

#[derive(Clone, Copy)]
struct Clocks {
    /// It stands still while the run waits for the node.
    ready: Instant,
    cpu: Duration,
}

struct Waiting<'a>(&'a VolumeName);

impl<'a> Waiting<'a> {
    fn new(volume: &'a VolumeName) -> Self {
        *WAITING.lock().entry(volume.clone()).or_default() += 1;
        Self(volume)
    }

    fn is_among_few(&self) -> bool {
        WAITING.lock().len() <= WAITING_PER_CORE_MAX * *CORES
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut all = WAITING.lock();
        match all.get_mut(self.0) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = all.remove(self.0),
        }
    }
}

/// `None` if the run is to be refused.
pub async fn claim(volume: &VolumeName, writes: bool, until: Instant) -> Option<Claim> {
    let waiting = (Instant::now() < until).then(|| Waiting::new(volume))?;
    // The last of a crowd to give up would otherwise find itself among few.
    let was_among_few = waiting.is_among_few();
    match timeout_at(until, CLAIMS[usize::from(writes)].acquire()).await {
        Ok(core) => Some(Claim { _core: core.ok() }),
        Err(_) => (was_among_few && waiting.is_among_few()).then_some(Claim { _core: None }),
    }
}

/// Also says whether other runs are to blame, should `work` have run out of time. It stops when its
/// `asker` is dropped.
pub fn watching<T>(
    writes: bool,
    claim: Option<Claim>,
    can_start_again: bool,
    asker: Option<Weak<()>>,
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
        asker,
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
            self.claim = self
                .claim
                .take()
                .or_else(|| Some(Claim { _core: Some(self.claims.try_acquire().ok()?) }));
            self.has_met_crowd |= self.claims.available_permits() == 0;
            self.has_stopped |= self.can_start_again && self.claim.is_none();
        }
        self.has_stopped || self.asker.as_ref().is_some_and(|it| it.strong_count() == 0)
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

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn runs_that_wait_in_vain_are_refused_only_in_a_crowd_of_volumes() {
        let _runaways = CLAIMS[0].try_acquire_many(*CORES as u32).unwrap();
        let runs = 4 * WAITING_PER_CORE_MAX * *CORES;
        for (volumes, admitted) in [(2, runs), (runs, 0)] {
            let until = Instant::now() + Duration::from_secs(3);
            let wait = async |run: usize| {
                let volume = format!("shop-{}", run % volumes).parse().unwrap();
                claim(&volume, false, until + Duration::from_millis(run as u64)).await
            };
            assert_eq!(join_all((0..runs).map(wait)).await.iter().flatten().count(), admitted);
        }
    }
}
