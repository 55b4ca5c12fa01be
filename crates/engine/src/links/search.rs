//! Looks for a lane's sequencer among the nodes, while [`vacancy`](super::vacancy) asks the bucket.

use std::{mem, pin::pin, sync::Arc, time::Duration};

use fencepost_core::Lane;
use futures::{FutureExt, StreamExt, future::select_ok, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::dial::{DialError, Opened};
use super::{Clues, Linker};
use crate::config::Env;
use crate::transport::{Call, call};

/// How long a witness gets to answer, at first. A dial gets twice that. Both grow with each round.
pub(super) const ANSWER_PATIENCE: Duration = Duration::from_millis(160);
const ANSWER_PATIENCE_MAX: Duration = Duration::from_millis(1500);
/// The pause between rounds of dialling, as a share of the patience.
pub(super) const ROUND_GAP_SHARE: u32 = 8;
/// The pause is also that share of the time that the search has lasted, up to this.
const BACKOFF_MAX: Duration = Duration::from_secs(1);
const WITNESSES_ASKED: usize = 3;
/// The standby has this long, and up to as long again, before other nodes step in.
const STANDBY_LEAD: Duration = Duration::from_millis(900);
/// In a crowd they step in over a longer time. For those who can take the lane, at most this many
/// times as long.
const HEIRS_CROWD_MAX: f64 = 3.0;
/// So many nodes can search at full pace at once.
const SEARCHERS: f64 = 32.0;

/// One search. It asks nodes and the bucket side by side, and they share what they find.
pub(super) struct Search<'a> {
    pub linker: &'a Arc<Linker>,
    pub env: &'a Env,
    pub lane: Lane,
    pub clues: Mutex<Clues>,
    pub changed: Notify,
    /// When this node stops leaving the lane to the standby.
    pub steps_in_at: Instant,
    /// How many times more slowly than a lone node this one searches, or all together would swamp
    /// those whom they ask. It grows with the cluster, and is 1 for the successor.
    pub crowd: f64,
}

/// [`Search::crowd`], for a node that is not the successor.
pub(super) fn crowd(nodes: usize) -> f64 {
    (nodes as f64 / SEARCHERS).max(1.0)
}

impl Linker {
    /// Returns a link, or `None` once the lane has no shard left.
    pub(super) async fn search(self: &Arc<Self>, lane: Lane, clues: &mut Clues) -> Option<Opened> {
        let nodes = clues.members.max(self.routes.cluster_size());
        let is_next = self.env.is_me(clues.successor.as_ref());
        let crowd = if is_next { 1.0 } else { crowd(nodes) };
        let spread = if self.env.may_sequence() { crowd.min(HEIRS_CROWD_MAX) } else { crowd };
        let search = Search {
            linker: self,
            env: &self.env,
            lane,
            clues: Mutex::new(clues.clone()),
            changed: Notify::new(),
            steps_in_at: Instant::now()
                + STANDBY_LEAD
                + self.env.host.jitter(STANDBY_LEAD.mul_f64(spread)),
            crowd,
        };
        let found = tokio::select! {
            biased;
            opened = search.among_nodes() => Some(opened),
            opened = search.in_bucket() => opened,
        };
        *clues = search.clues.into_inner();
        found
    }
}

impl Search<'_> {
    /// Keeps dialling every node that may run the lane, each at its own pace.
    async fn among_nodes(&self) -> Opened {
        let own = |_: &Clues| Some(self.env.config.address.clone());
        let named = |clues: &Clues| clues.sequencer.clone().map(|(_, address)| address);
        tokio::select! {
            biased;
            opened = self.repeat(|patience| self.dial_one(own, patience)) => opened,
            opened = self.repeat(|patience| self.dial_one(named, patience)) => opened,
            opened = self.repeat(|patience| self.dial_one(|c| c.successor.clone(), patience)) => opened,
            opened = self.among_witnesses() => opened,
        }
    }

    async fn among_witnesses(&self) -> Opened {
        self.wait_for_crowd(ANSWER_PATIENCE / 2).await;
        self.repeat(|patience| self.ask_witnesses(patience)).await
    }

    /// Waits for a random share of `time` for each further crowd's worth of nodes.
    pub async fn wait_for_crowd(&self, time: Duration) {
        sleep(self.env.host.jitter(time.mul_f64(self.crowd - 1.0))).await;
    }

    /// Tries again after a pause, or as soon as there is a new clue.
    async fn repeat<F: Future<Output = Option<Opened>>>(
        &self,
        attempt: impl Fn(Duration) -> F,
    ) -> Opened {
        let (mut patience, began) = (ANSWER_PATIENCE, Instant::now());
        loop {
            let news = pin!(self.changed.notified());
            if let Some(opened) = attempt(patience).await {
                return opened;
            }
            // The longer nobody has been found, the less it matters to be quick.
            let backoff = (began.elapsed() / ROUND_GAP_SHARE).min(BACKOFF_MAX);
            let gap = patience.mul_f64(self.crowd) / ROUND_GAP_SHARE;
            drop(timeout(gap.max(backoff), news).await);
            patience = patience.mul_f64(1.15).min(ANSWER_PATIENCE_MAX);
        }
    }

    async fn dial_one(
        &self,
        pick: impl Fn(&Clues) -> Option<String>,
        patience: Duration,
    ) -> Option<Opened> {
        let (address, sequencer) = {
            let clues = self.clues.lock();
            (pick(&clues)?, clues.sequencer.clone())
        };
        match self.linker.dial(self.lane, &address, None, patience * 2).await {
            Ok(opened) => return Some(opened),
            Err(DialError::NotThere) => {
                if let Some((epoch, _)) = sequencer.filter(|(_, named)| *named == address) {
                    self.note(|clues| clues.abandoned.replace(epoch) != Some(epoch));
                }
            }
            Err(DialError::Unreachable) => {
                self.note(|clues| !mem::replace(&mut clues.unreached, true))
            }
        }
        None
    }

    /// Asks a few nodes whether they hear a sequencer, and goes through the first that does.
    async fn ask_witnesses(&self, patience: Duration) -> Option<Opened> {
        let Clues { sequencer, successor, witnesses, standby_for, unreached, .. } =
            self.clues.lock().clone();
        let sequencer = sequencer?.1;
        let successor = successor.filter(|node| !witnesses.contains(node));
        let mut asked: Vec<_> = witnesses.into_iter().chain(successor).collect();
        asked.retain(|node| *node != sequencer && *node != self.env.config.address);
        asked.truncate(WITNESSES_ASKED);
        let ask = |node: String| async move {
            let hears = call::<Option<String>>(self.env, &node, Call::Hears(self.lane));
            Some((timeout(patience, hears).await.ok()??, node))
        };
        let (count, mut deaf) = (asked.len(), 0);
        let mut answers: FuturesUnordered<_> = asked.into_iter().map(ask).collect();
        while let Some(answer) = answers.next().await {
            let Some((heard, witness)) = answer else { continue };
            self.note(|clues| mem::take(&mut clues.isolated));
            let Some(heard) = heard else {
                deaf += 1;
                continue;
            };
            let direct = self.linker.dial(self.lane, &heard, None, patience * 2);
            let relayed = sleep(patience / 4)
                .then(|()| self.linker.dial(self.lane, &heard, Some(&witness), patience * 2));
            return Some(select_ok([direct.boxed(), relayed.boxed()]).await.ok()?.0);
        }
        if deaf == 0 && (count > 0 || unreached) {
            // If other sequencers are heard, the witnesses may only be busy.
            if !self.linker.routes.hears_most() {
                self.note(|clues| !mem::replace(&mut clues.isolated, true));
            }
        } else if deaf * 2 > count && standby_for.is_some() {
            self.note(|clues| mem::replace(&mut clues.mandate, standby_for) != standby_for);
        }
        None
    }

    /// Changes the clues, and wakes the other half of the search if `change` says that it did.
    pub fn note(&self, change: impl FnOnce(&mut Clues) -> bool) {
        if change(&mut self.clues.lock()) {
            self.changed.notify_waiters();
        }
    }
}
