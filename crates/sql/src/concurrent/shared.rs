//! A volume's scheduler, and the waking of those who wait in it.

use std::sync::OnceLock;
use std::time::Duration;

use fencepost_concurrency::{
    Habits, Kind, Need, SILENCE_MAX, Scheduler, Shape, TransactionNo, Verdict,
};
use fencepost_core::Lsn;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::limits::RUN_TIME_MAX;
use crate::meters::METERS;

/// How often one who waits looks for silent clients.
const EVICTION_GAP: Duration = Duration::from_millis(100);

/// One volume's. It takes no memory until a request opts in.
#[derive(Default)]
pub struct Concurrency(OnceLock<Box<Mutex<Shared>>>);

pub struct Shared {
    pub scheduler: Scheduler,
    pub habits: Habits,
    waiters: FxHashMap<TransactionNo, Waiter>,
    /// The transactions whose own URL has opted in.
    opted_in: usize,
    /// The scheduler's times count from this.
    origin: Instant,
}

struct Waiter {
    verdict: oneshot::Sender<Verdict>,
    need: &'static str,
    since: Instant,
}

impl Concurrency {
    /// While it is, every batch must keep the order too.
    pub fn is_in_use(&self) -> bool {
        self.transactions() > 0
    }

    /// How many have opted in, and have not ended.
    pub fn transactions(&self) -> usize {
        self.0.get().map_or(0, |shared| shared.lock().opted_in)
    }

    /// Afterwards it wakes those whose waits have ended.
    pub(super) fn with<T>(&self, work: impl FnOnce(&mut Shared) -> T) -> T {
        let new = || {
            let (scheduler, habits, waiters, opted_in) = Default::default();
            Mutex::new(Shared { scheduler, habits, waiters, opted_in, origin: Instant::now() })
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

    pub(super) fn begin(&self, kind: Kind, has_opted_in: bool) -> TransactionNo {
        self.with(|it| {
            it.opted_in += usize::from(has_opted_in);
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

    /// One that `began` too long ago counts as silent whenever it is between two requests.
    pub(super) fn note_silent(&self, transaction: TransactionNo, began: Instant) {
        let since = Instant::now().min(began + (RUN_TIME_MAX - SILENCE_MAX));
        self.with(|it| it.scheduler.set_silent(transaction, Some(since - it.origin)));
    }

    pub(super) fn end(
        &self,
        transaction: TransactionNo,
        has_opted_in: bool,
        first: Option<Shape>,
        saved: Option<Lsn>,
    ) {
        self.with(|it| {
            let exposure = it.scheduler.exposure(transaction);
            first.inspect(|first| it.habits.note_end(*first, exposure));
            it.scheduler.end(transaction, saved);
            it.waiters.remove(&transaction);
            it.opted_in -= usize::from(has_opted_in);
        });
    }
}
