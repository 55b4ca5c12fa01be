//! Has transactions start only as fast as the node finishes them, by the rule of
//! [admission](super::admission).
//!
//! Every connection is a task. With thousands of them ready, each step of a sale would wait for all
//! of them, and run out of time with its work half done. So only a few start in a round, which ends
//! when every task that was ready has run. A node with time to spare ends it at once.

use std::{hash::BuildHasher, sync::Arc};

use fencepost_bucket::Host;
use fencepost_core::{Error, Result};
use futures::future::{FutureExt, OptionFuture};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::sync::{Notify, oneshot};
use tokio::{runtime::Handle, task, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use super::Budgets;
use super::admission::{Admission, Owner, Priority, REQUEST_PLACES, Verdict};
use super::connections::CONNECTION_BYTES;

/// The places in one round, for each of the node's threads.
const PLACES: usize = 16 * REQUEST_PLACES;
/// The most new requests that wait. A longer queue would mostly hold some that are refused at its
/// end, which costs more than a refusal on arrival.
const WAITING_MAX: usize = 4096;
/// Their connections take at most one part in this many of the room for connections, so that open
/// transactions and feeds still find some.
const CONNECTIONS_SHARE: usize = 4;

pub struct Starts {
    queue: Arc<Queue>,
    _rounds: AbortOnDropHandle<()>,
}

struct Queue {
    admission: Mutex<Admission<oneshot::Sender<Verdict>>>,
    /// The rule's times count from here.
    made_at: Instant,
    has_waiters: Notify,
}

impl Starts {
    pub fn new(host: Arc<dyn Host>, budgets: &Budgets) -> Arc<Self> {
        let room = budgets.all_connections() / CONNECTIONS_SHARE / CONNECTION_BYTES;
        let (admission, has_waiters) =
            (Admission::new(WAITING_MAX.min(room)).into(), Notify::new());
        let queue = Arc::new(Queue { admission, made_at: Instant::now(), has_waiters });
        let _rounds = AbortOnDropHandle::new(tokio::spawn(queue.clone().run_rounds(host)));
        Arc::new(Self { queue, _rounds })
    }

    /// Must come before any work on a request, unless that goes on with a transaction.
    pub async fn admit(&self, priority: Priority, volume: Option<&str>) -> Result<()> {
        OptionFuture::from(self.join(priority, volume)).await.unwrap_or(Ok(()))
    }

    /// The same, but `None` if the request may start at once.
    pub fn join(
        &self,
        priority: Priority,
        volume: Option<&str>,
    ) -> Option<impl Future<Output = Result<()>> + use<>> {
        let verdict = self.queue.join(priority, volume)?;
        Some(async {
            (verdict.await == Ok(Verdict::Start)).then_some(()).ok_or_else(Self::refusal)
        })
    }

    /// Whether a new request would be refused.
    pub fn is_full(&self, volume: Option<&str>) -> bool {
        self.queue.admission.lock().is_full(owner(volume))
    }

    pub fn refusal() -> Error {
        Error::Overloaded("this node is short of CPU; wait, then try again".into())
    }
}

impl Queue {
    /// `None` if the request may start at once.
    fn join(&self, priority: Priority, volume: Option<&str>) -> Option<oneshot::Receiver<Verdict>> {
        let mut admission = self.admission.lock();
        if admission.try_start(priority) {
            return None;
        }
        let (waiter, verdict) = oneshot::channel();
        match admission.push(self.made_at.elapsed(), priority, owner(volume), waiter) {
            Ok(()) => self.has_waiters.notify_one(),
            Err(waiter) => _ = waiter.send(Verdict::Refuse),
        }
        Some(verdict)
    }

    async fn run_rounds(self: Arc<Self>, host: Arc<dyn Host>) {
        let places = PLACES * Handle::current().metrics().num_workers();
        loop {
            // Commits pass the loop too. A node with time to spare does not wake it for this.
            if !self.admission.lock().is_empty() {
                let (passed, has_passed) = oneshot::channel();
                host.spawn_on_loop(Box::pin(task::yield_now().map(|()| _ = passed.send(()))));
                drop(has_passed.await);
            }
            while self.admission.lock().is_empty() {
                self.has_waiters.notified().await;
            }
            go_behind_ready_tasks().await;
            let verdicts = self.admission.lock().begin_round(self.made_at.elapsed(), places);
            // A client may have gone.
            verdicts.into_iter().for_each(|(waiter, verdict)| _ = waiter.send(verdict));
        }
    }
}

fn owner(volume: Option<&str>) -> Owner {
    volume.map(|name| FxBuildHasher.hash_one(name))
}

async fn go_behind_ready_tasks() {
    task::yield_now().await;
    // Tasks that overflow a thread's own queue wait in a shared one, which a yield would pass by. A
    // task joins that when a thread outside the runtime wakes it.
    if Handle::current().metrics().global_queue_depth() > 0 {
        drop(task::spawn_blocking(|| {}).await);
    }
}
