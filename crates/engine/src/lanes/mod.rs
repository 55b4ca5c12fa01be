//! The lanes that this node runs, and how it comes by them.
//!
//! A lane that was taken is rebuilt by [`start`]. It is then [`running`], with [`drive`] for its
//! slots, [`watch`] for its health, and a [`compactor`] for its manifest, until its [`departure`].

mod alarms;
mod compactor;
mod departure;
mod doubts;
mod drive;
mod fitness;
mod flush;
mod hand_over;
mod jobs;
mod leftovers;
mod log_buckets;
mod memory;
mod moves;
mod pacers;
mod pins;
mod retention;
mod roots;
mod roster;
mod running;
mod scans;
mod segment_errors;
mod start;
mod steady_clock;
mod sweeps;
mod transfers;
mod unlocking;
mod watch;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use fencepost_core::{Lane, Result};
use fencepost_log::{Manifest, Takeover};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::env::Env;
use crate::transport::{FromLane, Hello, Pipe, ToLane};
use crate::waiting::wait_for;
pub use departure::Departure;
use fitness::Fitness;
use hand_over::FENCE_PATIENCE;
pub use memory::volume_tables;
use retention::Retention;
pub use roots::identity_damage;
pub use running::Running;
use start::Arrival;
pub use sweeps::UPLOAD_NOTICE_GAP;
pub use unlocking::UNLOCK_TIME_MAX;

enum Hold {
    Taking,
    /// The lane's own tasks keep it alive, so its commits are freed when it ends.
    Running(Weak<Running>),
}

pub struct Lanes {
    env: Arc<Env>,
    held: Mutex<BTreeMap<Lane, Hold>>,
    /// The lanes whose fences are awaited, each with its nonce, and until when.
    awaited: Mutex<BTreeMap<Lane, (u64, Instant)>>,
    changed: Notify,
    takeovers: AtomicU64,
    pub retention: Arc<Retention>,
    pub fitness: Arc<Fitness>,
}

impl Lanes {
    pub fn new(env: Arc<Env>) -> Arc<Self> {
        Arc::new(Self {
            retention: Arc::new(Retention::new(env.clone())),
            fitness: Arc::default(),
            env,
            held: Mutex::default(),
            awaited: Mutex::default(),
            changed: Notify::new(),
            takeovers: AtomicU64::new(0),
        })
    }

    pub fn takeovers(&self) -> u64 {
        self.takeovers.load(Relaxed)
    }

    /// The lanes that run here now.
    pub fn running(&self) -> Vec<Arc<Running>> {
        self.held.lock().values().filter_map(Hold::running).collect()
    }

    /// Whether a lane runs here or is being taken.
    pub fn has_any(&self) -> bool {
        self.held
            .lock()
            .values()
            .any(|hold| matches!(hold, Hold::Taking) || hold.running().is_some())
    }

    /// Waits until none does or is.
    pub async fn has_none(&self) {
        wait_for(&self.changed, || (!self.has_any()).then_some(())).await;
    }

    /// Whether this lane runs here or is being taken.
    pub fn has(&self, lane: Lane) -> bool {
        self.held
            .lock()
            .get(&lane)
            .is_some_and(|hold| matches!(hold, Hold::Taking) || hold.running().is_some())
    }

    /// The lane, if it runs here once any takeover under way has ended.
    pub async fn settled(&self, lane: Lane) -> Option<Arc<Running>> {
        wait_for(&self.changed, || match self.held.lock().get(&lane) {
            Some(Hold::Taking) => None,
            hold => Some(hold.and_then(Hold::running)),
        })
        .await
    }

    /// Gives a node's link to the lane, or tells the node that the lane is not here.
    pub async fn attach(&self, hello: Hello, pipe: Pipe<FromLane, ToLane>) {
        match self.settled(hello.lane).await {
            Some(running) => running.attach(hello, pipe),
            None => pipe.close_with(FromLane::Goodbye(None)).await,
        }
    }

    /// Takes a lane from the sequencer that `manifest` names, unless a rival does first, or the
    /// bucket holds more than the manifest leads to.
    pub async fn take(self: &Arc<Self>, manifest: Manifest) -> Result<()> {
        let (lane, env) = (manifest.lane, self.env.clone());
        self.seize(lane, async move { Takeover::audited(&env.store, &env.history, manifest).await })
            .await
    }

    /// The same for a lane that this node has seen running, so that its writers wait for no listing.
    pub async fn inherit(self: &Arc<Self>, manifest: Manifest) -> Result<()> {
        let (lane, store) = (manifest.lane, self.env.store.clone());
        self.seize(lane, async move { Takeover::begin(&store, manifest).await }).await
    }

    async fn seize(
        self: &Arc<Self>,
        lane: Lane,
        begin: impl Future<Output = Result<Takeover>> + Send + 'static,
    ) -> Result<()> {
        let outcome = self.attempt(lane, async move { Ok(Some((begin.await?, Vec::new()))) });
        self.settled(lane).await;
        outcome.await.unwrap_or(Ok(()))
    }

    /// Reads a lane's log while its sequencer still runs, and returns the nonce that its fence must
    /// name. The lane starts here when that fence appears. An offer that is repeated prolongs the wait.
    pub async fn receive(self: &Arc<Self>, lane: Lane) -> Option<u64> {
        if let Some((nonce, until)) = self.awaited.lock().get_mut(&lane) {
            return (!self.env.is_stopping()).then(|| {
                *until = Instant::now() + FENCE_PATIENCE;
                *nonce
            });
        }
        let (ready, nonce) = oneshot::channel();
        let (this, env) = (self.clone(), self.env.clone());
        drop(self.attempt(lane, async move {
            let read = async {
                let manifest = Manifest::load(&env.store, lane).await?;
                let mut takeover = Takeover::begin(&env.store, manifest.clone()).await?;
                let arrivals = Arrival::load_all(&env, manifest.held().collect());
                let (read, arrivals) = futures::join!(takeover.read_log(), arrivals);
                arrivals.iter().find_map(Arrival::unread).map_or(read, Err)?;
                Result::Ok((takeover, arrivals))
            };
            // The sequencer waits only a short time, so the trial must not delay the read.
            let (can_write, read) =
                futures::join!(this.fitness.try_writing(&env.store, lane), read);
            let Some((mut takeover, arrivals)) = can_write.then_some(read?) else {
                return Ok(None);
            };
            let fenced = ready.send(takeover.nonce()).is_ok()
                && this.await_fence(lane, &mut takeover).await?;
            Ok(fenced.then_some((takeover, arrivals)))
        }));
        nonce.await.ok()
    }

    /// Says whether it came in time.
    async fn await_fence(&self, lane: Lane, takeover: &mut Takeover) -> Result<bool> {
        let mut until = Instant::now() + FENCE_PATIENCE;
        self.awaited.lock().insert(lane, (takeover.nonce(), until));
        loop {
            let fenced = takeover.await_fence(until - Instant::now()).await;
            let mut awaited = self.awaited.lock();
            until = awaited[&lane].1;
            if !matches!(fenced, Ok(false)) || until <= Instant::now() {
                awaited.remove(&lane);
                return fenced;
            }
        }
    }

    /// Runs a takeover on a task of its own, unless the lane is here already or on its way.
    fn attempt(
        self: &Arc<Self>,
        lane: Lane,
        prepare: impl Future<Output = Result<Option<(Takeover, Vec<Arrival>)>>> + Send + 'static,
    ) -> oneshot::Receiver<Result<()>> {
        let (done, outcome) = oneshot::channel();
        let mut held = self.held.lock();
        let is_busy = |hold: &Hold| matches!(hold, Hold::Taking) || hold.running().is_some();
        let may_sequence = self.env.may_sequence() && self.fitness.check().is_ok();
        if !may_sequence || held.get(&lane).is_some_and(is_busy) {
            return outcome;
        }
        held.insert(lane, Hold::Taking);
        let this = self.clone();
        self.env.host.detach(async move {
            let started = async {
                let Some((takeover, early)) = prepare.await? else { return Ok(None) };
                let Some(taken) = takeover.finish(&this.env.config.address).await? else {
                    return Ok(None);
                };
                start::start(this.env.clone(), this.retention.clone(), taken, early).await.map(Some)
            };
            let started = started.await;
            match &started {
                Ok(Some(running)) => {
                    running.spawn(this.fitness.clone().watch(running.clone()));
                    this.takeovers.fetch_add(1, Relaxed);
                    this.held.lock().insert(lane, Hold::Running(Arc::downgrade(running)))
                }
                _ => this.held.lock().remove(&lane),
            };
            this.changed.notify_waiters();
            drop(done.send(started.map(drop)));
        });
        outcome
    }
}

impl Hold {
    fn running(&self) -> Option<Arc<Running>> {
        match self {
            Self::Running(running) => running.upgrade().filter(|running| !running.has_ended()),
            Self::Taking => None,
        }
    }
}
