//! Runs one link: delivers what arrives, pings, and notices silence.

use std::{pin::pin, sync::Arc, sync::atomic::Ordering::Relaxed, time::Duration};

use fencepost_core::Lane;
use fencepost_sequencer::Reply;
use futures::FutureExt;
use futures::future::{Fuse, pending};
use tokio::time::{Instant, sleep, sleep_until};

use super::hints::{Ending, Hints};
use super::{
    Link, Linker,
    dial::{DIAL_PATIENCE, Opened},
    pings::Pings,
    state::State,
    upkeep::Upkeep,
};
use crate::transport::{FromLane, PATIENCE_MIN, Path, Pipe, Report, backoff::crowd};

const PING_GAP: Duration = Duration::from_millis(125);
/// Each ping through the bucket is a put.
const INBOX_PING_GAP: Duration = Duration::from_millis(400);
/// A link through the bucket may be silent for at least this long.
const INBOX_SILENCE_MIN: Duration = Duration::from_millis(1500);
/// How often a node on a detour tries the direct way.
const DIRECT_RETRY_GAP: Duration = Duration::from_secs(1);

impl Linker {
    /// Serves a link until it ends. Gives a better link if that is why it ended, and hints for
    /// finding the next.
    pub(super) async fn serve(
        self: Arc<Self>,
        lane: Lane,
        opened: Opened,
        isolated: bool,
    ) -> (Option<Opened>, Hints) {
        let Opened { path, pipe: Pipe { outbox, mut inbox }, report, mut batch } = opened;
        let sequencer = report.sequencer.clone();
        let health = match path {
            Path::Local | Path::Direct => self.env.detector.health(&sequencer),
            Path::Tunnel => self.env.detector.of_detour(PATIENCE_MIN),
            Path::Inbox => self.env.detector.of_detour(INBOX_SILENCE_MIN),
        };
        health.heard();
        let serial = self.links_made.fetch_add(1, Relaxed);
        let state =
            State::new(path, outbox, report.clone(), Pings::new(health), self.env.config.machine);
        let link = Arc::new(Link::new(serial, lane, path, state));
        tracing::debug!(%lane, ?path, sequencer, "linked");
        self.env.check_for_twin(path, &sequencer);
        #[cfg(feature = "next-release")]
        if report.versions.allow(crate::transport::Versions::SPOKEN.newest) {
            link.send(crate::transport::ToLane::Novelty);
        }
        self.take_report(&link, report);
        let mut direct = pin!(self.clone().direct_way(lane, path, sequencer));
        let mut superseded =
            pin!(self.superseded(lane, link.report().epoch, crowd(link.report().members)));
        let gap = if path == Path::Inbox { INBOX_PING_GAP } else { PING_GAP };
        let mut tick = pin!(sleep_until(Instant::now()));
        let (mut upkeep, mut better) = (Upkeep::new(&self, isolated), None);
        // A search for a new link runs while this one is in doubt.
        let mut doubt = pin!(Fuse::terminated());
        let ending = loop {
            if !batch.is_empty() {
                if let Some(ending) = self.take_batch(&link, &mut batch) {
                    break ending;
                }
                if !link.is_trusted() && !link.state.lock().pings.is_silent() {
                    doubt.set(Fuse::terminated());
                    link.doubted.store(false, Relaxed);
                    self.take_report(&link, link.report());
                }
            }
            tokio::select! {
                biased;
                () = &mut tick => {
                    tick.as_mut().reset(self.env.ticks.next(gap));
                    let is_silent = path != Path::Local && link.state.lock().pings.is_silent();
                    if (is_silent && path != Path::Direct) || link.state.lock().pings.is_hopeless() {
                        break Ending::Silent;
                    }
                    if !self.routes.uses(lane) {
                        break Ending::Closed;
                    }
                    if is_silent && !link.doubted.swap(true, Relaxed) {
                        doubt.set(self.doubt(&link).fuse());
                    }
                    upkeep.tick(&self, &link);
                }
                frames = inbox.next(&mut batch) => {
                    if frames.is_none() {
                        break Ending::Closed;
                    }
                }
                searched = &mut doubt => {
                    self.routes.remove(&link);
                    return searched;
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
        (better, Hints::after_link(&link.report(), path, ending))
    }

    /// Searches as if the link had ended. It is kept meanwhile: if it is only full, a new one would
    /// have to carry everything again.
    async fn doubt(self: &Arc<Self>, link: &Link) -> (Option<Opened>, Hints) {
        tracing::debug!(lane = %link.lane, "the sequencer is silent");
        let (this, lane) = (self.clone(), link.lane);
        let mut hints = Hints::after_link(&link.report(), link.path, Ending::Silent);
        let search = async move { (this.search(lane, &mut hints).await, hints) };
        let (found, hints) = self.env.host.run(search).await;
        // A sequencer that only the bucket reaches takes its links for full, and may be deposed soon.
        if let Some(Opened { path, report, .. }) = &found
            && report.epoch == link.report().epoch
            && *path != Path::Inbox
            // A tunnel that has overtaken the link shows that neither end is merely late.
            && (*path != Path::Tunnel || report.is_rationing)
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
    fn take_batch(self: &Arc<Self>, link: &Arc<Link>, batch: &mut Vec<FromLane>) -> Option<Ending> {
        link.state.lock().receive(batch, link.age());
        for message in batch.drain(..) {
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
                FromLane::Reply(Reply::Following(volume, from, head)) => {
                    self.followers.resume(&volume, from, head);
                }
                FromLane::Reply(Reply::Diverged(volume)) => self.followers.start_afresh(&volume),
                FromLane::Reply(Reply::Condemned(volume)) => self.followers.doubt(&volume),
                // It names a commit that was never sent, so the two ends disagree.
                FromLane::Reply(Reply::Durable(_) | Reply::Stamped { .. }) => {
                    return Some(Ending::Closed);
                }
                FromLane::Reply(Reply::Relay(volume, relay)) => {
                    self.followers.clone().follow_through(&volume, relay);
                }
                FromLane::Reply(Reply::Fresh(heads)) => {
                    heads.iter().for_each(|(volume, head)| self.followers.expect(volume, *head));
                    link.state.lock().proved();
                }
                FromLane::Reply(Reply::Terms(terms, age)) => {
                    link.state.lock().terms.set(terms, age)
                }
                FromLane::Reply(Reply::RowsWanted(volume)) => {
                    self.followers.note_rows_wanted(&volume)
                }
                FromLane::Reply(Reply::Pong) => link.state.lock().pings.answered(),
                FromLane::Report(report) => self.take_report(link, report),
                #[cfg(feature = "next-release")]
                FromLane::Novelty => tracing::info!("a novelty from {}", link.report().sequencer),
                FromLane::Members(members) => *self.routes.members.lock() = members,
                FromLane::Opened(lanes) => self.link_ahead(lanes),
                FromLane::Made(names) => self.routes.new_volumes.lock().add(names),
                FromLane::TellTime(round) => link.state.lock().tell_time(Some(round), link.age()),
                FromLane::Trimmed(shard) => self.followers.note_trimmed(shard),
                FromLane::Goodbye(successor) => return Some(Ending::Goodbye(successor)),
            }
        }
        None
    }

    fn take_report(self: &Arc<Self>, link: &Arc<Link>, report: Arc<Report>) {
        link.state.lock().report = report.clone();
        self.learn(link.lane, &report.claims);
        for shard in self.routes.update(link, &report.serving) {
            self.followers.follow_again(shard, link);
        }
        self.routes.wake();
        self.routes.urge_adoption(link);
    }

    async fn direct_way(self: Arc<Self>, lane: Lane, path: Path, sequencer: String) -> Opened {
        if matches!(path, Path::Local | Path::Direct) {
            return pending().await;
        }
        tracing::warn!(%lane, sequencer, ?path, "the sequencer cannot be reached directly; check the network");
        let this = self.clone();
        let dials = async move {
            loop {
                let patience = DIAL_PATIENCE + this.env.detector.health(&sequencer).slack();
                if let Ok(opened) = this.dial(lane, &sequencer, None, patience).await {
                    return opened;
                }
                sleep(DIRECT_RETRY_GAP).await;
            }
        };
        self.env.host.run(dials).await
    }
}
