//! Keeps runs that wait for the bucket out of the way of those that do not.
//!
//! SQLite waits for a page on the thread that runs it. At its first wait, a run therefore trades its
//! place among the [`Threads`](super::threads::Threads) for a *berth*, which it keeps to its end, and
//! its pool no longer counts its thread.
//!
//! If no berth is free, a run that can start again does so, once it has waited for one without a
//! thread. Only a run that cannot, as in a turn, then waits in its place.

use std::{cell::RefCell, sync::Arc};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::pool;

thread_local! {
    static RUN: RefCell<Option<Run>> = const { RefCell::new(None) };
}

pub type Berth = OwnedSemaphorePermit;

/// Those of one kind of run.
#[derive(Clone)]
pub struct Berths {
    sure: Arc<Semaphore>,
    /// These are given only while the node has the memory for another thread.
    further: Arc<Semaphore>,
}

struct Run {
    berths: Berths,
    berth: Option<Berth>,
    /// Dropping it frees the run's place.
    place: Option<oneshot::Sender<()>>,
    can_start_again: bool,
}

/// Ends this thread's [`Run`] when it is dropped, as by a panic.
struct Ended;

impl Drop for Ended {
    fn drop(&mut self) {
        RUN.take();
    }
}

impl Berths {
    pub fn new(sure: usize, further: usize) -> Self {
        Self { sure: Semaphore::new(sure).into(), further: Semaphore::new(further).into() }
    }

    fn try_take(&self) -> Option<Berth> {
        let further = || self.further.clone().try_acquire_owned().ok();
        self.sure.clone().try_acquire_owned().ok().or_else(|| pool::has_spare().then(further)?)
    }

    pub async fn take(&self) -> Berth {
        let further =
            async { self.further.clone().acquire_owned().await.ok().filter(|_| pool::has_spare()) };
        tokio::select! {
            biased;
            berth = self.sure.clone().acquire_owned() => berth.expect("it is never closed"),
            Some(berth) = further => berth,
        }
    }

    /// Does a run's `work` on a pool's thread. `place` is dropped once the run has no use for it.
    pub fn serve<T>(
        self,
        berth: Option<Berth>,
        place: oneshot::Sender<()>,
        work: impl FnOnce() -> T,
    ) -> T {
        RUN.set(Some(Run { berths: self, berth, place: Some(place), can_start_again: false }));
        let _ended = Ended;
        work()
    }
}

/// Notes that this thread's run may be dropped for want of a berth.
pub fn allow_restart() {
    RUN.with_borrow_mut(|run| run.as_mut().map(|run| run.can_start_again = true));
}

/// Must come before each wait for the node. With `false` the run must not wait, but start again.
pub fn step_aside() -> bool {
    RUN.with_borrow_mut(|run| {
        let Some(run) = run else { return true };
        run.berth = run.berth.take().or_else(|| run.berths.try_take());
        if run.berth.is_some() && run.place.take().is_some() {
            pool::step_aside();
        }
        run.berth.is_some() || !run.can_start_again
    })
}
