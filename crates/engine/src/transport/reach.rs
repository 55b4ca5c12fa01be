//! Whether this node reaches its store, which it tells the peers that wait for it.
//!
//! A read stands in for a ping, and the failure detector judges its delays like any peer's.
//! It reads only when it is asked, so a cluster whose calls are quick makes no request for this.
//! While the node's puts go unanswered, one must succeed too, as large commits are uploaded where they run.

use std::{sync::Arc, time::Duration};

use fencepost_bucket::{RequestCounts, Store};
use fencepost_core::{Lane, Result};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::detector::{Health, PING_PATIENCE};

/// There is no such object. It is among the segments, as those are what peers need this node for.
const PROBE_KEY: &str = "shards/absent";

pub struct Reach {
    store: Store,
    health: Arc<Health>,
    /// Its times are those of the failure detector's clock.
    probe: Mutex<Option<Probe>>,
    /// The store's counts when a put was last seen to have been answered.
    counts: Mutex<RequestCounts>,
}

#[derive(Clone, Copy)]
enum Probe {
    SentAt(Duration),
    AnsweredAt(Duration),
}

impl Reach {
    pub fn new(store: Store, health: Arc<Health>) -> Arc<Self> {
        Arc::new(Self { store, health, probe: Mutex::default(), counts: Mutex::default() })
    }

    /// Whether the store has not answered for long. A store that asks for fewer requests answers.
    pub fn is_lost(self: &Arc<Self>) -> bool {
        matches!(self.probe(), Probe::SentAt(at) if self.health.now() > at + self.health.patience())
            && !self.store.is_throttled()
    }

    /// Whether the store works here, so that a peer which has lost it has a fault of its own. So a
    /// store that is slow for all, or has just come back, makes no node unfit.
    pub fn is_sound(self: &Arc<Self>) -> bool {
        matches!(self.probe(), Probe::AnsweredAt(_)) && !self.health.was_slow()
    }

    /// Reads until there is an answer, unless that is under way or the last answer still counts.
    fn probe(self: &Arc<Self>) -> Probe {
        let (now, reach, mut probe) = (self.health.now(), self.clone(), self.probe.lock());
        probe.take_if(|it| matches!(*it, Probe::AnsweredAt(at) if now >= at + PING_PATIENCE));
        *probe.get_or_insert_with(|| {
            self.store.host().detach(async move {
                while reach.try_store().await.is_err() {
                    sleep(PING_PATIENCE).await;
                }
                reach.health.took(reach.health.now() - now);
                *reach.probe.lock() = Some(Probe::AnsweredAt(reach.health.now()));
            });
            Probe::SentAt(now)
        })
    }

    async fn try_store(&self) -> Result<()> {
        self.store.get(PROBE_KEY).await?;
        if self.are_puts_unanswered() { try_put(&self.store, Lane::FIRST).await } else { Ok(()) }
    }

    fn are_puts_unanswered(&self) -> bool {
        let (now, before) = (self.store.counts(), &mut *self.counts.lock());
        if now.puts_answered > before.puts_answered {
            *before = now;
        }
        now.puts > before.puts
    }
}

pub fn trial_key(lane: Lane) -> String {
    format!("probes/lane-{lane}")
}

/// Succeeds if a put is answered, whether or not its key was free.
pub async fn try_put(store: &Store, lane: Lane) -> Result<()> {
    store.create(&trial_key(lane), "A trial.\n".into()).await.map(drop)
}
