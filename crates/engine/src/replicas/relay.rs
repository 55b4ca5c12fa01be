//! Both ends of a relay: a follower that passes a busy volume's commits on to other followers.
//!
//! The sequencer names the relay, and the follower dials it. Three rules take the place of the order
//! that one link gave:
//!
//! 1. A relay sends only what is in its replica, which is durable, and the receiving replica checks
//!    that each commit continues its chain.
//! 2. A proof of freshness names the head of each relayed volume. A feed is current only once it has
//!    delivered that far, and a relay that does not bring it soon is given up.
//! 3. A read that is ahead of the replica pulls the commits between from the sequencer, and a grant
//!    brings the changes to its own pages. A turn waits for a relay only while that is late.

use std::sync::{Arc, Weak};
use std::{mem, pin::pin, time::Duration};

use bytes::Bytes;
use fencepost_bucket::Task;
use fencepost_core::{Commit, Lsn, Result, VolumeName};
use fencepost_sequencer::{Answer, Locate, Question, Request};
use fencepost_service::Connection;
use futures::future::{Fuse, FusedFuture, ready};
use futures::{FutureExt, SinkExt, Stream, StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout};

use super::replica::{After, Replica};
use super::{Replicas, alerts::Alerts};
use crate::transport::{Bounded, Opening, ToLane, connect, encode, take};

/// A relay sends a follower at most one frame in this time, as packets cost more than bytes.
const FRAME_GAP: Duration = Duration::from_millis(40);
/// What a relay sends before it waits for a receipt, so a thin link never has more waiting on it.
const WINDOW_BYTES: usize = 64 << 10;
/// A relay hangs up on a follower that it has sent nothing for this long, which then follows directly.
const IDLE_MAX: Duration = Duration::from_secs(30);
/// A relay may be found late this many times in a row while the lane rations. Its own link is
/// probably full, and more direct followers would only add to that.
const RATIONED_LOOKS: u32 = 30;
/// The wait for a frame that the relay has said it has, which a thin link may take long over.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// A follower that is catching up rests this many times as long as each frame was queued, which
/// leaves most of a thin link to its own clients' commits.
const REST_FACTOR: u32 = 3;
/// A relay that keeps sending has this many more looks to catch up in, if this node's own link is quick.
const CATCH_UP_LOOKS: u32 = 3;
/// Reads that are ahead of the replica share one pull, unless its answer takes this long.
const PULL_PATIENCE: Duration = Duration::from_millis(100);

/// From a relay to a follower.
#[derive(Serialize, Deserialize)]
struct Frame {
    commits: Vec<Arc<Commit>>,
    /// Whether the relay has later ones already.
    has_more: bool,
    /// Whether it sends no more until the follower has answered, with an empty frame.
    wants_receipt: bool,
}

impl Bounded for Frame {
    /// Its last commit may be as large as a proposal.
    const BYTES_MAX: usize = WINDOW_BYTES + ToLane::BYTES_MAX;
}

/// Where a replica's commits come from.
#[derive(Default)]
pub struct Source {
    /// Set while they come from a relay, and not from the sequencer.
    relayed: Option<Task>,
    /// An LSN that the volume is known to have reached.
    pub expected: Lsn,
    /// Whether the relay has not brought what was expected a while ago.
    is_late: bool,
    /// Whether the sequencer has yet to say that it sends them itself.
    is_unanswered: bool,
}

impl Source {
    pub fn sequencer(expected: Lsn) -> Self {
        Self { expected, ..Self::default() }
    }

    pub fn is_relayed(&self) -> bool {
        self.relayed.is_some()
    }

    /// Whether the replica is so far behind that a turn would have to wait for its commits.
    pub fn is_late(&self) -> bool {
        self.is_relayed() && self.is_late
    }

    pub fn is_unanswered(&self) -> bool {
        self.is_unanswered
    }

    /// Turns to the sequencer, whose answer starts the source anew.
    pub fn leave_relay(&mut self, volume: &VolumeName) {
        self.is_unanswered = true;
        if self.relayed.take().is_some() {
            tracing::debug!(%volume, "follows directly");
        }
    }
}

impl Replicas {
    /// Serves a follower until it hangs up, falls out of the window, or has had nothing for long.
    pub async fn relay(&self, volume: &VolumeName, mut cursor: Lsn, mut follower: Connection) {
        let Some(replica) = self.get(volume) else { return };
        let alerts = Arc::new(Alerts::default());
        replica.watch(&alerts, 0);
        let mut sent_bytes = 0;
        let mut send_frame = async || {
            let (commits, is_current) = loop {
                match replica.after(cursor, usize::MAX, WINDOW_BYTES - sent_bytes) {
                    After::Commits(commits, _) if commits.is_empty() => alerts.next().await,
                    After::Commits(commits, reaches_head) => break (commits, reaches_head),
                    After::Gap(_) => return None,
                };
            };
            let next_at = self.env.ticks.next(FRAME_GAP);
            cursor = commits.last()?.lsn();
            sent_bytes += commits.iter().map(|commit| commit.carried_bytes()).sum::<usize>();
            let wants_receipt = !is_current || sent_bytes > WINDOW_BYTES / 4 * 3;
            let frame = Frame { commits, has_more: !is_current, wants_receipt };
            follower.sink.send(encode(&frame)).await.ok()?;
            if wants_receipt {
                follower.stream.next().await?;
                sent_bytes = 0;
            }
            if is_current {
                sleep_until(next_at).await;
            }
            Some(())
        };
        while let Ok(Some(())) = timeout(IDLE_MAX, send_frame()).await {}
    }

    /// Takes the replica's commits from a relay from now on, and goes back to the sequencer if that fails.
    pub(super) fn start_relayed(self: Arc<Self>, replica: &Arc<Replica>, relay: String) {
        let (volume, weak, host) =
            (replica.volume.clone(), Arc::downgrade(replica), self.env.host.clone());
        tracing::debug!(%volume, relay, "took a relay");
        // The task ends itself through this lock, so it must find its own handle there.
        let mut source = replica.source.lock();
        source.relayed = Some(host.start_on_loop(async move {
            self.receive(&weak, &relay).await;
            if let Some(replica) = weak.upgrade() {
                tracing::debug!(%volume, relay, "left a relay");
                self.request(volume.shard(), Request::Complain(volume));
                self.follow_directly(&replica);
            }
        }));
    }

    /// Returns when the relay hangs up, is late or is silent. It does not keep an idle replica alive.
    async fn receive(&self, replica: &Weak<Replica>, relay: &str) -> Option<()> {
        let opening = |replica: Arc<Replica>| {
            Some(encode(&Opening::Commits(replica.volume.clone(), replica.head()?.lsn)))
        };
        let (network, address) = (self.env.network.clone(), relay.to_owned());
        let opening = opening(replica.upgrade()?)?;
        let dial = async move { connect(&*network, &address, opening).await };
        let connection = stream::once(self.env.host.run(dial));
        let mut frames = Box::pin(connection.filter_map(ready).flat_map(frames));
        let (mut due, mut relay_has_more, mut late_looks) = (Lsn::EMPTY, false, 0);
        // Whether the link to the sequencer has been slow since the relay was last on time.
        let mut was_slow = false;
        let mut has_sent = false;
        let (detector, mut suspected) = (&self.env.detector, pin!(Fuse::terminated()));
        let mut looks = interval(self.env.config.tuning.relay_patience);
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                frame = frames.next() => {
                    let (Frame { commits, has_more, .. }, replica) = (frame?, replica.upgrade()?);
                    commits.into_iter().for_each(|commit| self.push_to(&replica, commit));
                    (relay_has_more, has_sent) = (has_more, true);
                    suspected.set(Fuse::terminated());
                }
                () = &mut suspected => return None,
                _ = looks.tick() => {
                    let replica = replica.upgrade()?;
                    let is_late = replica.head()?.lsn < due;
                    // If the sequencer's own link is slow too, the relay is not to blame.
                    let link = self.routes.link_now(replica.volume.shard());
                    late_looks = if is_late { late_looks + 1 } else { 0 };
                    let is_rationed = link.as_ref().is_some_and(|link| link.is_rationed());
                    let excused = if is_rationed { RATIONED_LOOKS } else { 0 };
                    let is_slow = link.as_ref().is_none_or(|link| link.is_slow());
                    was_slow = is_late && (was_slow || is_slow);
                    let is_catching_up = mem::take(&mut has_sent) && relay_has_more;
                    let looks_max = excused + CATCH_UP_LOOKS * u32::from(is_catching_up);
                    // A backlog comes with rests, in which a thin link looks quick.
                    let has_slow_link = if relay_has_more { was_slow } else { is_slow };
                    if late_looks <= looks_max {
                        suspected.set(Fuse::terminated());
                    } else if !has_slow_link {
                        return None;
                    } else if let Some(round_trip) = link.and_then(|link| link.round_trip()) {
                        // That excuses only a relay that answers pings, however slowly.
                        detector.health(relay).took(round_trip);
                        if suspected.is_terminated() {
                            suspected.set(detector.suspect(relay).fuse());
                        }
                    }
                    // An excused relay stays late, so transactions must not wait for it.
                    let source = &mut *replica.source.lock();
                    (source.is_late, due) = (is_late && !is_rationed, source.expected);
                }
            }
        }
    }
}

/// A relay's frames. It sends the receipts that they want.
fn frames(mut relay: Connection) -> impl Stream<Item = Frame> {
    async_stream::stream! {
        let (mut is_behind, mut has_asked, mut quickest) = (false, true, Duration::MAX);
        loop {
            let (asked_at, patience) = (Instant::now(), if is_behind { SILENCE_MAX } else { IDLE_MAX });
            let frame = timeout(patience, relay.stream.next()).await.ok().flatten();
            let Some(frame) = frame.as_deref().and_then(take::<Frame>) else { return };
            let (took, was_behind) = (asked_at.elapsed(), is_behind);
            if mem::replace(&mut has_asked, frame.wants_receipt) {
                quickest = quickest.min(took);
            }
            is_behind = frame.has_more;
            yield frame;
            if was_behind && is_behind {
                sleep((took - quickest) * REST_FACTOR).await;
            }
            if has_asked && relay.sink.send(Bytes::new()).await.is_err() {
                return;
            }
        }
    }
}

impl Replicas {
    /// Brings a relayed replica up to `at`, which must be durable, if the sequencer's memory allows.
    pub async fn pull(&self, replica: &Arc<Replica>, at: Lsn) -> Result<()> {
        let _alone = timeout(PULL_PATIENCE, replica.opening.lock()).await;
        while let Some(after) = replica.head().map(|head| head.lsn).filter(|head| *head < at) {
            let volume = replica.volume.clone();
            let locate = Locate { volume, after, upto: at, pages: None, fresh: false };
            match self.routes.ask(Question::Pull(locate)).await? {
                Answer::Located(located) if located.compacted <= after => {
                    tracing::debug!(volume = %replica.volume, "pulled commits");
                    located.commits.into_iter().for_each(|c| self.push_to(replica, c));
                }
                _ => break,
            }
        }
        Ok(())
    }
}
