//! Looks for a lane's sequencer among the nodes, while [`vacancy`](super::vacancy) asks the bucket.
//!
//! A node has at most one dial or question out to each peer. One that is late is kept, since a
//! second would only queue behind it.

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use fencepost_core::Lane;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::dial::{DIAL_PATIENCE, DialError, Opened};
use super::{Hints, Linker, inquiry::Inquiry};
use crate::env::Env;
use crate::transport::backoff::{crowd, pause};
use crate::transport::{Call, PATIENCE_MIN, call};
use crate::waiting::wait_for;

/// A quick peer's answer is overdue after this long, and so is a dial after a link fell silent. Any
/// other dial gets twice that.
pub(super) const ANSWER_TIME: Duration = Duration::from_millis(160);
/// A crowd's dials may take up to this many times as long.
const DIALS_CROWD_MAX: f64 = 4.0;
/// The least pause between two dials of a peer, and between two questions to it.
pub(super) const DIAL_GAP: Duration = Duration::from_millis(20);
const QUESTION_GAP: Duration = Duration::from_millis(40);
/// The heirs have this long, and up to as long again, before other nodes step in.
const HEIRS_LEAD: Duration = Duration::from_millis(900);
/// In a crowd they step in over a longer time. For those who can take the lane, at most this many
/// times as long.
const TAKERS_CROWD_MAX: f64 = 3.0;
/// A lost third of the cluster has most of so many nodes less than once in a hundred times.
const SAMPLE_NODES: usize = 49;

/// One search. It asks nodes and the bucket side by side, and they share what they find.
pub(super) struct Search<'a> {
    pub linker: &'a Arc<Linker>,
    pub env: &'a Env,
    pub lane: Lane,
    pub inquiry: Mutex<Inquiry>,
    pub changed: Notify,
    /// For how long this node leaves the lane to its heirs.
    pub lead: Duration,
    /// The [`crowd`] of all nodes, or 1 for a watcher.
    pub crowd: f64,
    is_watcher: bool,
}

impl Linker {
    /// Returns a link, or `None` once the lane has no shard left.
    pub(super) async fn search(self: &Arc<Self>, lane: Lane, hints: &mut Hints) -> Option<Opened> {
        let (me, nodes) = (&self.env.config.address, hints.members.max(self.routes.cluster_size()));
        let is_watcher = hints.watchers.contains(me);
        let crowd = if is_watcher { 1.0 } else { crowd(nodes) };
        let spread = if self.env.may_sequence() { crowd.min(TAKERS_CROWD_MAX) } else { crowd };
        let jitter = self.env.host.jitter(HEIRS_LEAD.mul_f64(spread));
        let (lot, began) = (self.env.host.random(), Instant::now());
        let search = Search {
            linker: self,
            env: &self.env,
            lane,
            inquiry: Mutex::new(Inquiry::new(
                hints.clone(),
                me.clone(),
                self.env.may_sequence(),
                self.sample(lot, nodes),
            )),
            changed: Notify::new(),
            lead: HEIRS_LEAD + jitter + self.env.detector.own_slack(),
            crowd,
            is_watcher,
        };
        let informed = |inquiry: &Inquiry| {
            inquiry
                .jury()
                .chain(inquiry.unasked_sample())
                .cloned()
                .chain(search.bystander(inquiry, lot))
                .collect()
        };
        let found = tokio::select! {
            biased;
            opened = search.with_each(Inquiry::likely_homes, |at| search.dial(at)) => Some(opened),
            opened = search.with_each(informed, |at| search.question(at, lot)) => Some(opened),
            opened = search.through_a_watcher() => Some(opened),
            opened = search.in_bucket() => opened,
        };
        if let Some(opened) = &found {
            let silence = match hints.epoch() {
                // It was this node that was silent, for as long as the others would bear.
                Some(own) if self.env.twins.was_fenced(lane, own) => Duration::MAX,
                _ => began.elapsed() + PATIENCE_MIN * hints.silent.is_some().into(),
            };
            self.env.detector.note_epoch(lane, opened.report.epoch, silence);
        }
        let isolated = search.is_isolated(&search.inquiry.lock());
        *hints = Hints { isolated, ..search.inquiry.into_inner().hints };
        found
    }

    /// Some other members. A list that lacks many of the cluster's `nodes` is no fair source.
    fn sample(&self, lot: u64, nodes: usize) -> Vec<String> {
        let members = &self.routes.members.lock().list;
        let addresses = members.iter().map(|member| &member.address);
        let mut others = Vec::from_iter(addresses.filter(|at| !self.env.is_me(Some(at))));
        others.sort_by_cached_key(|at| xxh3_64_with_seed(at.as_bytes(), lot));
        let size = if members.len() * 4 >= nodes * 3 { SAMPLE_NODES } else { 0 };
        others.into_iter().take(size).cloned().collect()
    }
}

impl Search<'_> {
    /// Changes what is known, and lets the other parts of the search look again.
    pub fn note(&self, change: impl FnOnce(&mut Inquiry)) {
        change(&mut self.inquiry.lock());
        self.changed.notify_waiters();
    }

    /// Waits until something holds.
    pub async fn until(&self, holds: impl Fn(&Inquiry) -> bool) {
        wait_for(&self.changed, || holds(&self.inquiry.lock()).then_some(())).await;
    }

    pub fn is_isolated(&self, inquiry: &Inquiry) -> bool {
        // If other sequencers are heard, the watchers may only be busy.
        inquiry.is_unanswered() && !self.linker.routes.hears_most()
    }

    /// Another lane's sequencer that this node hears. It has no vote, but it links to this lane too,
    /// and can name the successor if the watchers have failed with the sequencer.
    fn bystander(&self, inquiry: &Inquiry, lot: u64) -> Option<String> {
        let mut heard = self.linker.routes.sequencers_heard();
        heard.retain(|node| !inquiry.is_absent(node) && !inquiry.hints.watchers.contains(node));
        let drawn = (lot as usize).checked_rem(heard.len()).filter(|_| !self.is_watcher)?;
        Some(heard.swap_remove(drawn))
    }

    /// Keeps one attempt going for each of the nodes that `pick` names, until one finds a link.
    async fn with_each<F: Future<Output = Option<Opened>>>(
        &self,
        pick: impl Fn(&Inquiry) -> Vec<String>,
        attempt: impl Fn(String) -> F,
    ) -> Opened {
        let (mut busy, mut attempts) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let news = pin!(self.changed.notified());
            let picked = pick(&self.inquiry.lock());
            for node in picked.into_iter().filter(|node| busy.insert(node.clone())) {
                attempts.push(attempt(node.clone()).map(|found| (node, found)));
            }
            tokio::select! {
                biased;
                Some((node, found)) = attempts.next() => match found {
                    Some(opened) => return opened,
                    None => busy.remove(&node),
                },
                () = news => continue,
            };
        }
    }

    /// Dials a node. A dial from before the network came back would wait for TCP to try again.
    async fn dial(&self, node: String) -> Option<Opened> {
        let returns = self.inquiry.lock().returns;
        tokio::select! {
            biased;
            found = self.dial_once(node) => found,
            () = self.until(|known| known.returns != returns) => None,
        }
    }

    /// Dials a node, and pauses if the lane is not there.
    async fn dial_once(&self, node: String) -> Option<Opened> {
        let slack = self.env.detector.health(&node).slack();
        // The epoch that it runs, as far as this node knows.
        let its_epoch =
            |known: &Inquiry| known.hints.epoch().filter(|_| known.sequencer() == Some(&node));
        let (epoch, silent) = {
            let inquiry = self.inquiry.lock();
            (its_epoch(&inquiry), inquiry.hints.silent.filter(|_| inquiry.returns == 0))
        };
        let answer_times = if epoch.is_some() && epoch == silent { 1 } else { 2 };
        let time = ANSWER_TIME.mul_f64(self.crowd.min(DIALS_CROWD_MAX)) * answer_times + slack;
        let unreached = || self.note(|known| known.unreached |= its_epoch(known).is_some());
        let dial = self.linker.dial(self.lane, &node, None, DIAL_PATIENCE + slack);
        // A dial to an heir may become the one to the sequencer while it is out.
        let watch = async {
            loop {
                self.until(|known| its_epoch(known).is_some() && !known.unreached).await;
                sleep(time).await;
                unreached();
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = dial => outcome,
            never = watch => never,
        };
        match outcome {
            Ok(opened) => return Some(opened),
            Err(DialError::Unreachable) => unreached(),
            Err(DialError::NotThere) => {
                epoch.inspect(|epoch| self.note(|known| known.has_left(*epoch, &node)));
            }
        }
        let has_news = self.until(|known| its_epoch(known).is_some_and(|its| Some(its) != epoch));
        drop(timeout(self.pause(DIAL_GAP), has_news).await);
        None
    }

    /// Asks a watcher or a bystander what it knows. A node that is no watcher asks each watcher as
    /// seldom as makes one question to them in a gap.
    async fn question(&self, watcher: String, lot: u64) -> Option<Opened> {
        let jury = Vec::from_iter(self.inquiry.lock().jury().cloned());
        let share = if !self.is_watcher && jury.contains(&watcher) { jury.len() } else { 1 };
        let gap = QUESTION_GAP * share as u32;
        // A new draw for each question would make some gaps twice as long.
        let phase = xxh3_64_with_seed(watcher.as_bytes(), !lot) as f64 / u64::MAX as f64;
        let before = gap.mul_f64(self.crowd).saturating_sub(QUESTION_GAP).mul_f64(phase);
        sleep(before).await;
        let slack = self.env.detector.health(&watcher).slack();
        let ask = timeout(
            DIAL_PATIENCE + slack,
            call(&*self.env.network, &watcher, Call::Testify(self.lane)),
        );
        let record = |word| self.note(|inquiry| inquiry.record(&watcher, word));
        record(when_late(ANSWER_TIME + slack, || record(None), ask).await.ok().flatten());
        sleep(self.pause(gap).saturating_sub(before)).await;
        None
    }

    /// Takes a detour to a sequencer that a watcher hears and this node cannot reach.
    async fn through_a_watcher(&self) -> Opened {
        let way = || {
            let inquiry = self.inquiry.lock();
            let hearers: Vec<_> = inquiry.hearers().filter(|_| inquiry.unreached).collect();
            let hearer = hearers[(self.env.host.random() as usize).checked_rem(hearers.len())?];
            Some((inquiry.sequencer()?.clone(), hearer.clone()))
        };
        loop {
            let (sequencer, via) = wait_for(&self.changed, way).await;
            let patience = DIAL_PATIENCE + self.env.detector.health(&sequencer).slack();
            if let Ok(opened) = self.linker.dial(self.lane, &sequencer, Some(&via), patience).await
            {
                return opened;
            }
            sleep(self.pause(QUESTION_GAP)).await;
        }
    }

    fn pause(&self, gap: Duration) -> Duration {
        pause(gap, self.crowd, self.inquiry.lock().since.elapsed())
    }
}

/// Waits for `work`, and calls `is_late` if that takes longer than `time`.
async fn when_late<T>(time: Duration, is_late: impl FnOnce(), work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    if let Ok(outcome) = timeout(time, &mut work).await {
        return outcome;
    }
    is_late();
    work.await
}
