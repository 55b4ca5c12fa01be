//! A volume's scheduler, and the waking of those who wait in it.

use std::env::var_os;
use std::sync::OnceLock;
use std::time::Duration;

use fencepost_concurrency::{Habits, Kind, Need, Scheduler, Shape, TransactionNo, Verdict};
use fencepost_core::Lsn;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::meters::METERS;

/// How often one who waits looks for silent clients.
const EVICTION_GAP: Duration = Duration::from_millis(25);

/// One volume's. It takes no memory until its first concurrent transaction.
#[derive(Default)]
pub struct Concurrency(OnceLock<Box<Mutex<Shared>>>);

pub struct Shared {
    pub scheduler: Scheduler,
    pub habits: Habits,
    waiters: FxHashMap<TransactionNo, Waiter>,
    /// Those who wait for the gate in a lone `BEGIN IMMEDIATE`, and since when.
    pub early: FxHashMap<TransactionNo, Instant>,
    /// The transactions that are not batches.
    interactive: usize,
    /// The scheduler's times count from this.
    pub origin: Instant,
}

struct Waiter {
    verdict: oneshot::Sender<Verdict>,
    need: &'static str,
    since: Instant,
}

impl Concurrency {
    /// How many interactive ones have not ended.
    pub fn transactions(&self) -> usize {
        self.0.get().map_or(0, |shared| shared.lock().interactive)
    }

    /// Afterwards it wakes those whose waits have ended.
    pub(super) fn with<T>(&self, work: impl FnOnce(&mut Shared) -> T) -> T {
        let new = || {
            // Tests show with this that serializability rests on the replay alone. It gains nothing, so a release
            // build has no such switch. See `journal/concurrent-transactions.md`.
            let has_locks = !cfg!(debug_assertions) || var_os("FENCEPOST_TEST_NO_LOCKS").is_none();
            let scheduler =
                if has_locks { Scheduler::default() } else { Scheduler::without_locks() };
            let (habits, waiters, early, interactive) = Default::default();
            Mutex::new(Shared {
                scheduler,
                habits,
                waiters,
                early,
                interactive,
                origin: Instant::now(),
            })
        };
        let shared = &mut *self.0.get_or_init(|| new().into()).lock();
        let result = work(shared);
        while let Some((waiter, verdict)) = shared.scheduler.poll() {
            let waiter = shared.waiters.remove(&waiter).expect("only those who wait get a verdict");
            METERS.waited(waiter.need, waiter.since);
            // Its request may have been dropped, and then it is about to end.
            _ = waiter.verdict.send(verdict);
        }
        result
    }

    pub(super) fn begin(&self, kind: Kind) -> TransactionNo {
        self.with(|it| {
            it.interactive += usize::from(kind != Kind::Batch);
            it.scheduler.begin(kind)
        })
    }

    /// `None` if the need is met at once.
    pub(super) fn ask(
        &self,
        asker: TransactionNo,
        need: Need,
    ) -> Option<oneshot::Receiver<Verdict>> {
        let name = need.name();
        self.with(|it| {
            (!it.scheduler.ask(asker, need)).then(|| {
                let (verdict, wait) = oneshot::channel();
                it.waiters.insert(asker, Waiter { verdict, need: name, since: Instant::now() });
                wait
            })
        })
    }

    pub(super) async fn verdict(&self, mut wait: oneshot::Receiver<Verdict>) -> Verdict {
        loop {
            match timeout(EVICTION_GAP, &mut wait).await {
                Ok(verdict) => return verdict.expect("a transaction does not end while it waits"),
                Err(_) => _ = self.with(|it| it.scheduler.evict_silent(it.origin.elapsed())),
            }
        }
    }

    /// How many are ahead of it in the line at the gate, and the longest of their waits.
    pub(super) fn line_before(&self, later: TransactionNo) -> (usize, Duration) {
        self.with(|it| {
            let at_gate = || it.waiters.iter().filter(|(_, waiter)| waiter.need == "gate");
            // Those who wait early must not keep each other waiting at a gate that is open.
            let early = at_gate().take(1).flat_map(|_| &it.early);
            let line = at_gate().map(|(number, waiter)| (number, &waiter.since)).chain(early);
            let ahead = line.filter(|(number, _)| **number < later).map(|it| it.1.elapsed());
            ahead.fold((0, Duration::ZERO), |(count, longest), it| (count + 1, longest.max(it)))
        })
    }

    /// Those who need its locks or its place wait for its client `until` then.
    pub(super) fn note_silent(&self, transaction: TransactionNo, until: Instant) {
        self.with(|it| it.scheduler.note_silent(transaction, until - it.origin));
    }

    /// Its client has sent its next request. Says whether it may go on.
    pub(super) fn resume(&self, transaction: TransactionNo) -> bool {
        self.with(|it| it.scheduler.resume(transaction, it.origin.elapsed()))
    }

    pub(super) fn end(
        &self,
        transaction: TransactionNo,
        kind: Kind,
        first: Option<Shape>,
        saved: Option<Lsn>,
    ) {
        self.with(|it| {
            let exposure = it.scheduler.exposure(transaction);
            if let Some(first) = first {
                let was_gated = it.habits.takes_gate(first);
                it.habits.note_end(first, exposure);
                if was_gated && !it.habits.takes_gate(first) {
                    it.scheduler.share_gate(first);
                }
            }
            it.scheduler.end(transaction, saved);
            it.waiters.remove(&transaction);
            it.early.remove(&transaction);
            it.interactive -= usize::from(kind != Kind::Batch);
        });
    }
}
