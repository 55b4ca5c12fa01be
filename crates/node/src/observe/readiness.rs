//! Whether a load balancer should send this node traffic.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};

use fencepost_bucket::{Identity, Store};
use fencepost_core::Result;
use fencepost_service::Service;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::survey::Survey;

/// However often readiness is asked for, the bucket is read at most once in this time.
const PROBE_AGE_MAX: Duration = Duration::from_secs(1);
/// An older probe keeps no node ready. This includes the 2 s of waiting for a newer one.
const READY_AGE_MAX: Duration = Duration::from_secs(4);
/// While a lane changes hands, no node has a link to it. They must not all fail a probe for that.
const LINK_WAIT_MAX: Duration = Duration::from_secs(2);
const LINK_LOOK_GAP: Duration = Duration::from_millis(20);
/// A request that waits for a job looks this often whether the node still has its bucket.
const BUCKET_LOOK_GAP: Duration = Duration::from_secs(2);
/// A node that has not been asked for this long is behind no balancer.
const ASKING_GAP_MAX: Duration = Duration::from_secs(60);

pub struct Readiness {
    service: Arc<dyn Service>,
    store: Store,
    probe: Survey<()>,
    asked_at: Mutex<Option<Instant>>,
    is_stopping: AtomicBool,
}

impl Readiness {
    pub fn new(service: Arc<dyn Service>, store: Store) -> Self {
        let (probed, (asked_at, is_stopping)) = (store.clone(), Default::default());
        let probe = Survey::new(move || probe(probed.clone()));
        Self { service, store, probe, asked_at, is_stopping }
    }

    /// Why this node should get no traffic, if so. A store that throttles is no reason, as another
    /// node would do no better. Nor is a trouble that leaves a lane running: every node may have it,
    /// and a load balancer would then stop that lane's volumes too.
    pub async fn objection(&self) -> Option<&'static str> {
        *self.asked_at.lock() = Some(Instant::now());
        if self.is_stopping.load(Relaxed) {
            return Some("this node is stopping\n");
        }
        if self.service.status().lanes.iter().all(|lane| lane.damage.is_some()) {
            return Some("the bucket is damaged; `fencepost status` and the log say how\n");
        }
        match tokio::join!(self.reads_bucket(READY_AGE_MAX), timeout(LINK_WAIT_MAX, self.linked()))
        {
            (false, _) => Some("this node cannot read its bucket\n"),
            (_, Err(_)) => Some("this node reaches no sequencer; its log may say why\n"),
            _ => None,
        }
    }

    /// Fails from now on, and waits for `notice` if anyone has been asking.
    pub async fn withdraw(&self, notice: Duration) {
        self.is_stopping.store(true, Relaxed);
        if self.asked_at.lock().is_some_and(|at| at.elapsed() < ASKING_GAP_MAX) {
            tracing::info!("stopping in {notice:?}: /readyz fails, so that traffic goes elsewhere");
            sleep(notice).await;
        }
    }

    /// Waits for a job, unless the node cannot read its bucket twice in a row. Clients take an answer
    /// at the deadline for work that goes on, and only an earlier one sends them to another node.
    pub async fn while_bucket_answers<T>(&self, job: impl Future<Output = T>) -> Option<T> {
        let fails = async || {
            sleep(BUCKET_LOOK_GAP).await;
            !self.reads_bucket(Duration::MAX).await
        };
        tokio::select! {
            biased;
            result = job => Some(result),
            () = async { while !(fails().await && fails().await) {} } => None,
        }
    }

    /// While a probe is late, the one before counts, up to `age_max`.
    async fn reads_bucket(&self, age_max: Duration) -> bool {
        self.store.is_throttled()
            || self.probe.get(PROBE_AGE_MAX).await.is_ok_and(|((), age)| age <= age_max)
    }

    async fn linked(&self) {
        while self.service.status().lanes.iter().all(|lane| lane.route == "none") {
            sleep(LINK_LOOK_GAP).await;
        }
    }
}

async fn probe(store: Store) -> Result<()> {
    let read = Identity::load(&store).await.map(drop);
    read.inspect_err(|error| tracing::warn!("this node is not ready: {error}"))
}
