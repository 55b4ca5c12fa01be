//! Runs one link: delivers what arrives, pings, and notices silence.

use std::{pin::pin, sync::Arc, sync::atomic::Ordering::Relaxed, time::Duration};

use fencepost_core::Lane;
use fencepost_sequencer::{Borrowed, Reply};
use futures::future::{Fuse, pending};
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::clues::{Clues, Ending};
use super::{Link, Linker, dial::Opened, search::crowd};
use crate::transport::{FromLane, Path, Presence, Report, ToLane};

const PING_GAP: Duration = Duration::from_millis(125);
/// A link on which nothing is awaited is pinged once in this time for each node of the cluster, and
/// at least with each proof. Otherwise pings would be most of a large cluster's packets.
const IDLE_PING_GAP_PER_NODE: Duration = Duration::from_millis(8);
/// Each ping through the bucket is a put.
const INBOX_PING_GAP: Duration = Duration::from_millis(400);
/// In a cluster of up to this size, nodes share their reads of young segments (`peers.rs`), and must
/// agree on the members among whom the shards are dealt out.
const MEMBERS_TRACKED_MAX: usize = 64;
/// How often the sequencer is asked to prove that it still is one, for the sake of feeds.
const PROVE_GAP: Duration = Duration::from_millis(800);
/// While pings take this much longer than they can, starts ask for credits.
const SLOW_WAIT: Duration = Duration::from_millis(100);
/// How often a node on a detour tries the direct way.
const DIRECT_RETRY_GAP: Duration = Duration::from_secs(1);

impl Linker {
    /// Serves a link until it ends, and leaves clues for finding the next. Returns a better link
    /// if that is why it ended.
    pub(super) async fn serve(
        self: &Arc<Self>,
        lane: Lane,
        opened: Opened,
        clues: &mut Clues,
    ) -> Option<Opened> {
        let Opened { path, pipe, report } = opened;
        let (mut inbox, sequencer) = (pipe.inbox, report.sequencer.clone());
        let link = Arc::new(Link::new(lane, path, pipe.outbox, report.clone()));
        tracing::debug!(%lane, ?path, sequencer, "linked");
        self.env.check_for_twin(path, &sequencer);
        let tolerance = clues.tolerance_for(&report, path);
        self.take_report(&link, report);
        let mut direct = pin!(self.direct_way(lane, path, &sequencer));
        let mut superseded =
            pin!(self.superseded(lane, link.report().epoch, crowd(link.report().members)));
        let mut pings = interval(if path == Path::Inbox { INBOX_PING_GAP } else { PING_GAP });
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (began, mut prove_at, mut better) = (Instant::now(), Instant::now(), None);
        let mut borrowed = Borrowed::default();
        // A search for a new link runs while this one is in doubt.
        let mut doubt = pin!(Fuse::terminated());
        let ending = loop {
            tokio::select! {
                biased;
                _ = pings.tick() => {
                    let is_silent = path != Path::Local && link.pings.lock().is_silent(tolerance);
                    if (is_silent && path != Path::Direct) || link.pings.lock().is_hopeless() {
                        break Ending::Silent;
                    }
                    if !self.routes.uses(lane) {
                        break Ending::Closed;
                    }
                    if is_silent && !link.doubted.swap(true, Relaxed) {
                        doubt.set(self.doubt(&link, clues.clone(), began).fuse());
                    }
                    self.ping(&link, clues.isolated, &mut prove_at);
                }
                batch = inbox.next() => {
                    let Some(batch) = batch else { break Ending::Closed };
                    link.pings.lock().heard();
                    if let Some(ending) = self.take_batch(&link, &mut borrowed, batch) {
                        break ending;
                    }
                    if !link.is_trusted() && !link.pings.lock().is_silent(tolerance) {
                        doubt.set(Fuse::terminated());
                        link.doubted.store(false, Relaxed);
                        self.take_report(&link, link.report());
                    }
                }
                (found, learned) = &mut doubt => {
                    self.routes.remove(&link);
                    *clues = learned;
                    return found;
                }
                // Through the bucket, silence takes long to show.
                () = &mut superseded, if path == Path::Inbox => break Ending::Closed,
                opened = &mut direct => {
                    better = Some(opened);
                    break Ending::Closed;
                }
            }
        };
        self.routes.remove(&link);
        clues.link_ended(&self.env, &link.report(), path, ending, began.elapsed());
        better
    }

    /// Searches as if the link had ended. It is kept meanwhile: if it is only full, a new one would
    /// have to carry everything again.
    async fn doubt(
        self: &Arc<Self>,
        link: &Link,
        mut clues: Clues,
        began: Instant,
    ) -> (Option<Opened>, Clues) {
        tracing::debug!(lane = %link.lane, "the sequencer is silent");
        clues.link_ended(&self.env, &link.report(), link.path, Ending::Silent, began.elapsed());
        (self.search(link.lane, &mut clues).await, clues)
    }

    /// Whether a link can do without a ping now. Those who decide on a takeover never skip one.
    fn may_skip_ping(&self, link: &Link) -> bool {
        let report = link.report();
        let mut watchers = report.witnesses.iter().chain(&report.standby);
        // It is called once in each gap, so that it sees what has waited for as long.
        !link.is_kept_waiting()
            && link
                .pings
                .lock()
                .idle_for()
                .is_some_and(|idle| idle < IDLE_PING_GAP_PER_NODE * report.members as u32)
            && !watchers.any(|node| self.env.is_me(Some(node)))
    }

    fn ping(&self, link: &Link, isolated: bool, prove_at: &mut Instant) {
        if self.may_skip_ping(link) && Instant::now() < *prove_at {
            return;
        }
        // Each lane gives way to those before it, so that two never choose the same standby in turn.
        let duties = self.routes.standby_duties(&self.env.config.address, link.lane);
        let (sequences, lanes) = (self.env.may_sequence(), self.lanes.running().len() + duties);
        let wait = link.pings.lock().wait();
        // Through the bucket, a ping's time says nothing about load.
        link.is_slow.store(wait > SLOW_WAIT && link.path != Path::Inbox, Relaxed);
        link.pings.lock().sent();
        link.send(ToLane::Ping(Presence { sequences, lanes, isolated }));
        if Instant::now() >= *prove_at {
            *prove_at = Instant::now() + PROVE_GAP;
            link.ask_for_proof();
        }
        let members = link.report().members;
        let outdated =
            members <= MEMBERS_TRACKED_MAX && members != self.routes.members.lock().len();
        if link.lane == Lane::FIRST && (self.routes.members_wanted.swap(false, Relaxed) || outdated)
        {
            link.send(ToLane::Members);
        }
    }

    /// Returns the goodbye, if there is one.
    fn take_batch(
        self: &Arc<Self>,
        link: &Arc<Link>,
        borrowed: &mut Borrowed,
        batch: Vec<FromLane>,
    ) -> Option<Ending> {
        let size_bytes = |message: &FromLane| match message {
            FromLane::Reply(reply) => reply.size_bytes(),
            _ => 0,
        };
        link.received(batch.iter().map(size_bytes).sum());
        for message in batch {
            let message = match message {
                FromLane::Reply(reply) => FromLane::Reply(borrowed.complete(reply)),
                other => other,
            };
            match message {
                FromLane::Reply(Reply::Answer(number, answer)) => link.deliver(number, answer),
                FromLane::Reply(Reply::Commit(volume, commit)) => {
                    self.followers.push(&volume, commit)
                }
                FromLane::Reply(Reply::Following(volume, from, commits)) => {
                    self.followers.resume(&volume, from, commits);
                }
                // It names a commit that was never sent, so the two ends disagree.
                FromLane::Reply(Reply::Durable(_)) => return Some(Ending::Closed),
                FromLane::Reply(Reply::Relay(volume, relay)) => {
                    self.followers.clone().follow_through(&volume, relay);
                }
                FromLane::Reply(Reply::Fresh(heads)) => {
                    heads.iter().for_each(|(volume, head)| self.followers.expect(volume, *head));
                    link.proved();
                }
                FromLane::Reply(Reply::Rationing(is_on)) => link.is_rationed.store(is_on, Relaxed),
                FromLane::Reply(Reply::Pong) => link.pings.lock().answered(),
                FromLane::Report(report) => self.take_report(link, report),
                FromLane::Members(members) => *self.routes.members.lock() = members,
                FromLane::Opened(lanes) => self.link_ahead(lanes),
                FromLane::Made(names) => self.routes.new_volumes.lock().add(names),
                FromLane::Goodbye(successor) => return Some(Ending::Goodbye(successor)),
            }
        }
        None
    }

    fn take_report(self: &Arc<Self>, link: &Arc<Link>, report: Arc<Report>) {
        *link.report.lock() = report.clone();
        self.learn(link.lane, &report.claims);
        for shard in self.routes.update(link, &report.serving) {
            self.followers.follow_again(shard, link);
        }
        self.routes.wake();
        self.routes.urge_adoption(link);
    }

    async fn direct_way(&self, lane: Lane, path: Path, sequencer: &str) -> Opened {
        if matches!(path, Path::Local | Path::Direct) {
            return pending().await;
        }
        tracing::warn!(%lane, sequencer, ?path, "the sequencer cannot be reached directly; check the network");
        loop {
            sleep(DIRECT_RETRY_GAP).await;
            if let Ok(opened) = self.dial(lane, sequencer, None, DIRECT_RETRY_GAP * 2).await {
                return opened;
            }
        }
    }
}
