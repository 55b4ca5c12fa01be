//! Whether this node reaches its store, which it tells the peers that wait for it.
//!
//! It reads only when it is asked, so a cluster whose calls are quick makes no request for this.

use std::{sync::Arc, time::Duration};

use fencepost_bucket::Store;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// There is no such object. It is among the segments, as those are what peers need this node for.
const PROBE_KEY: &str = "shards/absent";
/// A read that was answered counts for this long.
const PROBE_GAP: Duration = Duration::from_secs(1);
/// The store is lost after this long without an answer.
const PATIENCE: Duration = Duration::from_secs(1);
/// It is sound if it answers within this. So a store that is slow for all makes no node unfit.
const QUICK: Duration = Duration::from_millis(400);
/// Nodes notice the end of an outage within this time of each other.
const RECOVERY_SPREAD: Duration = Duration::from_secs(3);

pub struct Reach {
    store: Store,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// When the read that is under way began.
    asked_at: Option<Instant>,
    answered_at: Option<Instant>,
    /// When the last answer came that was not quick.
    regained_at: Option<Instant>,
}

impl Reach {
    pub fn new(store: Store) -> Arc<Self> {
        Arc::new(Self { store, state: Mutex::default() })
    }

    /// Whether the store has not answered for long. A store that asks for fewer requests answers.
    pub fn is_lost(self: &Arc<Self>) -> bool {
        self.probe();
        let asked_at = self.state.lock().asked_at;
        asked_at.is_some_and(|at| at.elapsed() > PATIENCE) && !self.store.is_throttled()
    }

    /// Whether the store works here, so that a peer which has lost it has a fault of its own.
    pub fn is_sound(self: &Arc<Self>) -> bool {
        let is_within = |at: Option<Instant>, time| at.is_some_and(|at| at.elapsed() < time);
        self.probe();
        let state = self.state.lock();
        is_within(state.answered_at, PROBE_GAP) && !is_within(state.regained_at, RECOVERY_SPREAD)
    }

    /// Reads until there is an answer, unless that is under way or the last answer still counts.
    fn probe(self: &Arc<Self>) {
        let (now, reach) = (Instant::now(), self.clone());
        {
            let mut state = self.state.lock();
            let is_due = state.answered_at.is_none_or(|at| now >= at + PROBE_GAP);
            if !is_due || state.asked_at.is_some() {
                return;
            }
            state.asked_at = Some(now);
        }
        self.store.host().detach(async move {
            while reach.store.get(PROBE_KEY).await.is_err() {
                sleep(PROBE_GAP).await;
            }
            let mut state = reach.state.lock();
            (state.asked_at, state.answered_at) = (None, Some(Instant::now()));
            if now.elapsed() > QUICK {
                state.regained_at = state.answered_at;
            }
        });
    }
}
