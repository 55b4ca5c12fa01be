//! Runs one link: delivers what arrives, pings, and notices silence.

use std::{pin::pin, sync::Arc, sync::atomic::Ordering::Relaxed, time::Duration};

use fencepost_core::Lane;
use fencepost_sequencer::{Borrowed, Reply};
use futures::future::{Fuse, pending};
use futures::{FutureExt, StreamExt};
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::hints::{Ending, Hints};
use super::{
    Link, Linker,
    dial::{DIAL_PATIENCE, Opened},
    pings::Pings,
    search::crowd,
    upkeep::Upkeep,
};
use crate::transport::{FromLane, PATIENCE_MIN, Path, Report};

const PING_GAP: Duration = Duration::from_millis(125);
/// Each ping through the bucket is a put.
const INBOX_PING_GAP: Duration = Duration::from_millis(400);
/// A link through the bucket may be silent for at least this long.
const INBOX_SILENCE_MIN: Duration = Duration::from_millis(1500);
/// How often a node on a detour tries the direct way.
const DIRECT_RETRY_GAP: Duration = Duration::from_secs(1);

impl Linker {
    /// Serves a link until it ends, and leaves hints for finding the next. Returns a better link
    /// if that is why it ended.
    pub(super) async fn serve(
        self: &Arc<Self>,
        lane: Lane,
        opened: Opened,
        hints: &mut Hints,
    ) -> Option<Opened> {
        let Opened { path, pipe, report } = opened;
        let (mut inbox, sequencer) = (pipe.inbox, report.sequencer.clone());
        let health = match path {
            Path::Local | Path::Direct => self.env.detector.health(&sequencer),
            Path::Tunnel => self.env.detector.of_detour(PATIENCE_MIN),
            Path::Inbox => self.env.detector.of_detour(INBOX_SILENCE_MIN),
        };
        health.heard();
        self.env.detector.note_epoch(lane, report.epoch);
        let serial = self.links_made.fetch_add(1, Relaxed);
        let link = Arc::new(Link::new(
            serial,
            lane,
            path,
            pipe.outbox,
            report.clone(),
            Pings::new(health),
        ));
        tracing::debug!(%lane, ?path, sequencer, "linked");
        self.env.check_for_twin(path, &sequencer);
        self.take_report(&link, report);
        let mut direct = pin!(self.direct_way(lane, path, &sequencer));
        let mut superseded =
            pin!(self.superseded(lane, link.report().epoch, crowd(link.report().members)));
        let mut pings = interval(if path == Path::Inbox { INBOX_PING_GAP } else { PING_GAP });
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut upkeep, mut better) = (Upkeep::new(self, hints.isolated), None);
        let mut borrowed = Borrowed::default();
        // A search for a new link runs while this one is in doubt.
        let mut doubt = pin!(Fuse::terminated());
        let ending = loop {
            tokio::select! {
                biased;
                _ = pings.tick() => {
                    let is_silent = path != Path::Local && link.pings.lock().is_silent();
                    if (is_silent && path != Path::Direct) || link.pings.lock().is_hopeless() {
                        break Ending::Silent;
                    }
                    if !self.routes.uses(lane) {
                        break Ending::Closed;
                    }
                    if is_silent && !link.doubted.swap(true, Relaxed) {
                        doubt.set(self.doubt(&link).fuse());
                    }
                    upkeep.tick(self, &link);
                }
                batch = inbox.next() => {
                    let Some(batch) = batch else { break Ending::Closed };
                    link.pings.lock().heard(batch.iter().any(is_answer));
                    if let Some(ending) = self.take_batch(&link, &mut borrowed, batch) {
                        break ending;
                    }
                    if !link.is_trusted() && !link.pings.lock().is_silent() {
                        doubt.set(Fuse::terminated());
                        link.doubted.store(false, Relaxed);
                        self.take_report(&link, link.report());
                    }
                }
                (found, learned) = &mut doubt => {
                    self.routes.remove(&link);
                    *hints = learned;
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
        *hints = Hints::after_link(&link.report(), path, ending);
        better
    }

    /// Searches as if the link had ended. It is kept meanwhile: if it is only full, a new one would
    /// have to carry everything again.
    async fn doubt(self: &Arc<Self>, link: &Link) -> (Option<Opened>, Hints) {
        tracing::debug!(lane = %link.lane, "the sequencer is silent");
        let mut hints = Hints::after_link(&link.report(), link.path, Ending::Silent);
        let found = self.search(link.lane, &mut hints).await;
        // A sequencer that only the bucket reaches takes its links for full, and may be deposed soon.
        if let Some(Opened { path, report, .. }) = &found
            && report.epoch == link.report().epoch
            && *path != Path::Inbox
        {
            // It lives, so the link has probably lost packets, and may yet send them again.
            let health = self.env.detector.health(&report.sequencer);
            if report.is_rationing {
                health.took(Duration::MAX);
            } else if *path == Path::Direct {
                // The silence was a false alarm.
                health.took(health.patience() / 2);
            }
            sleep(health.patience()).await;
        }
        (found, hints)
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
                // The shard has moved on, and the replica may be past what this link knew.
                FromLane::Reply(
                    Reply::Following(volume, ..)
                    | Reply::Relay(volume, _)
                    | Reply::Diverged(volume)
                    | Reply::Condemned(volume),
                ) if !self.routes.serves(link, volume.shard()) => {}
                FromLane::Reply(Reply::Following(volume, from, commits)) => {
                    self.followers.resume(&volume, from, commits);
                }
                FromLane::Reply(Reply::Diverged(volume)) => self.followers.start_afresh(&volume),
                FromLane::Reply(Reply::Condemned(volume)) => self.followers.doubt(&volume),
                // It names a commit that was never sent, so the two ends disagree.
                FromLane::Reply(Reply::Durable(_)) => return Some(Ending::Closed),
                FromLane::Reply(Reply::Relay(volume, relay)) => {
                    self.followers.clone().follow_through(&volume, relay);
                }
                FromLane::Reply(Reply::Fresh(heads)) => {
                    heads.iter().for_each(|(volume, head)| self.followers.expect(volume, *head));
                    link.proved();
                }
                FromLane::Reply(Reply::Terms(terms, age)) => link.terms.lock().set(terms, age),
                FromLane::Reply(Reply::Behind(volume)) => link.terms.lock().fall_behind(volume),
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
            let patience = DIAL_PATIENCE + self.env.detector.health(sequencer).slack();
            if let Ok(opened) = self.dial(lane, sequencer, None, patience).await {
                return opened;
            }
            sleep(DIRECT_RETRY_GAP).await;
        }
    }
}

fn is_answer(message: &FromLane) -> bool {
    matches!(message, FromLane::Reply(Reply::Answer(..) | Reply::Fresh(_)))
}
