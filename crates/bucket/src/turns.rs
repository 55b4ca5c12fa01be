//! Slows work that takes locks down to the processor time that nothing else wants.
//!
//! Such work cannot run on an [idle thread](crate::spare), which may stand still with a lock in its
//! hand. So it runs at ordinary priority, and after each [`SLICE`] it waits for a *turn*. Before it
//! gives one, this module wakes an idle thread that does nothing, the *probe*. The system runs that
//! promptly only if a core is free. If it does not, all turns pause.
//!
//! So the work gets about a tenth of a core on a full machine. It never gets more than a given number of
//! cores, which keeps it within a cgroup's quota, of which the scheduling class knows nothing.

#![allow(clippy::disallowed_methods, reason = "this is where the real world comes in")]

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread, thread::Thread};

use tokio::sync::oneshot;

use crate::spare::enter_idle_class;

/// The work that one probe allows.
pub const SLICE: Duration = Duration::from_millis(1);
/// A probe that has not run after this long has found no free core.
const PROMPT: Duration = Duration::from_micros(500);
const PAUSE: Duration = Duration::from_millis(8);
/// No work counts as longer, so that one slow step holds up no other.
const WORK_MAX: Duration = Duration::from_millis(10);

/// The time of some work, and who waits to go on after it.
type Turn = (Duration, oneshot::Sender<()>);

/// The threads. They end when this is dropped.
pub(crate) struct Turns(Sender<Turn>);

impl Turns {
    pub fn start(cores: u32) -> io::Result<Self> {
        let (turns, queue) = channel();
        let counts = Arc::<Counts>::default();
        let (giver, probe) = (thread::Builder::new(), thread::Builder::new());
        let (weak, (to_giver, probes)) = (Arc::downgrade(&counts), channel());
        let giver = giver.name("turns".into()).spawn(move || {
            let Ok(thread) = probes.recv() else { return };
            let probe = Probe { thread, counts };
            give_turns(&queue, cores, || probe.is_prompt());
            let Probe { thread, counts } = probe;
            drop(counts);
            thread.unpark();
        })?;
        let probe = probe.name("idle-probe".into()).spawn(move || answer(&weak, giver.thread()))?;
        let _ = to_giver.send(probe.thread().clone());
        Ok(Self(turns))
    }

    /// Ends once work of this length may be followed by more.
    pub fn after(&self, work: Duration) -> oneshot::Receiver<()> {
        let (give, turn) = oneshot::channel();
        let _ = self.0.send((work.min(WORK_MAX), give));
        turn
    }
}

fn give_turns(queue: &Receiver<Turn>, cores: u32, has_free_core: impl Fn() -> bool) {
    let (mut owed, mut due) = (Duration::ZERO, Instant::now());
    for (work, give) in queue.iter().filter(|(_, give)| !give.is_closed()) {
        owed += work;
        while let Some(rest) = owed.checked_sub(SLICE) {
            owed = rest;
            // Work that has just run has used its own time, so that is not waited for again.
            due = (due + SLICE / cores).max(Instant::now() - work);
            thread::sleep(due.saturating_duration_since(Instant::now()));
            if !has_free_core() {
                thread::sleep(PAUSE);
            }
        }
        let _ = give.send(());
    }
}

/// The probe shares only these with the giver of turns, who so never waits for it.
#[derive(Default)]
struct Counts {
    asked: AtomicU64,
    answered: AtomicU64,
}

struct Probe {
    thread: Thread,
    counts: Arc<Counts>,
}

impl Probe {
    fn is_prompt(&self) -> bool {
        let (number, by) = (self.counts.asked.fetch_add(1, SeqCst) + 1, Instant::now() + PROMPT);
        self.thread.unpark();
        while let Some(left) = by.checked_duration_since(Instant::now()) {
            if self.counts.answered.load(SeqCst) == number {
                return true;
            }
            thread::park_timeout(left);
        }
        false
    }
}

fn answer(counts: &Weak<Counts>, giver: &Thread) {
    enter_idle_class();
    let note = |counts: Arc<Counts>| counts.answered.store(counts.asked.load(SeqCst), SeqCst);
    while counts.upgrade().map(note).is_some() {
        giver.unpark();
        thread::park();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long 20 slices take that are all asked for at once.
    fn time_of_20_slices(cores: u32, has_free_core: bool) -> Duration {
        let ((turns, queue), began) = (channel(), Instant::now());
        let given = [(); 40].map(|()| {
            let (give, turn) = oneshot::channel();
            turns.send((SLICE / 2, give)).unwrap();
            turn
        });
        drop(turns);
        give_turns(&queue, cores, || has_free_core);
        assert!(given.into_iter().all(|mut turn| turn.try_recv().is_ok()));
        began.elapsed()
    }

    #[test]
    fn work_gets_no_more_than_its_cores_although_others_are_free() {
        assert!(time_of_20_slices(2, true) >= 10 * SLICE);
    }

    #[test]
    fn work_goes_on_slowly_if_no_core_is_ever_free() {
        assert!(time_of_20_slices(64, false) >= 20 * PAUSE);
    }
}
