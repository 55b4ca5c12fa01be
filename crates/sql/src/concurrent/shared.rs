//! A volume's scheduler, and the waking of those who wait in it.

use std::env::var_os;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fencepost_concurrency::{Habits, Kind, Need, Scheduler, TransactionNo, Verdict};
use fencepost_core::Lsn;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::meters::METERS;

/// How often a volume looks for silent clients, while any transaction waits.
const EVICTION_GAP: Duration = Duration::from_millis(25);

/// One volume's. It takes no memory until its first concurrent transaction.
#[derive(Clone, Default)]
pub struct Concurrency(OnceLock<Arc<Mutex<Shared>>>);

pub struct Shared {
    pub scheduler: Scheduler,
    pub habits: Habits,
    waiters: FxHashMap<TransactionNo, Waiter>,
    /// Whether a task looks for silent clients.
    is_watched: bool,
    /// The transactions that are not batches.
    interactive: usize,
    /// The scheduler's times count from this.
    origin: Instant,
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
            let (habits, waiters, is_watched, interactive) = Default::default();
            Mutex::new(Shared {
                scheduler,
                habits,
                waiters,
                is_watched,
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

    pub(super) async fn verdict(&self, wait: oneshot::Receiver<Verdict>) -> Verdict {
        if !self.with(|it| std::mem::replace(&mut it.is_watched, true)) {
            tokio::spawn(self.clone().evict_while_any_waits());
        }
        wait.await.expect("a transaction does not end while it waits")
    }

    async fn evict_while_any_waits(self) {
        loop {
            sleep(EVICTION_GAP).await;
            let goes_on = self.with(|it| {
                it.is_watched = !it.waiters.is_empty();
                it.scheduler.evict_silent(it.origin.elapsed());
                it.is_watched
            });
            if !goes_on {
                return;
            }
        }
    }

    /// Those who need its locks or its place wait for its client `until` then.
    pub(super) fn note_silent(&self, transaction: TransactionNo, until: Instant) {
        self.with(|it| it.scheduler.note_silent(transaction, until - it.origin));
    }

    /// Its client has sent its next request. Says whether it may go on.
    pub(super) fn resume(&self, transaction: TransactionNo, answered_at: Instant) -> bool {
        let now = Instant::now();
        self.with(|it| {
            it.scheduler.note_round_trip(transaction, now - answered_at);
            it.scheduler.resume(transaction, now - it.origin)
        })
    }

    pub(super) fn end(&self, transaction: TransactionNo, kind: Kind, saved: Option<Lsn>) {
        self.with(|it| {
            it.scheduler.end(transaction, saved);
            it.waiters.remove(&transaction);
            it.interactive -= usize::from(kind != Kind::Batch);
        });
    }
}
