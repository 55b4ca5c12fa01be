//! One of several processes that share a consumer's volumes.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use fencepost_proto::{self as proto, FollowRequest, HeartbeatRequest};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

use crate::commit::random_id;
use crate::{Client, Cursor, ErrorKind, Event, Feed, Follow, Result, VolumeName};

/// The bucket takes one write a second for each consumer.
const HEARTBEAT_GAP: Duration = Duration::from_secs(1);

/// A feed of this worker's share of a consumer's volumes.
///
/// The share changes as workers come and go. A volume that joins it starts from the consumer's saved
/// cursor, so no commit is missed, but one that a dead worker had handled may come again.
pub struct Worker {
    request: FollowRequest,
    feed: Feed,
    is_inside_commit: bool,
    lease: Arc<Lease>,
    heartbeats: AbortOnDropHandle<()>,
}

/// What the worker has in common with the task that sends its heartbeats.
struct Lease {
    client: Client,
    consumer: String,
    worker: String,
    state: Mutex<State>,
    changed: Notify,
}

/// Shares are sets of shards, with a bit for each.
#[derive(Default)]
struct State {
    /// The share that the last heartbeat gave.
    granted: u64,
    /// The share that the feed follows, or is being opened for.
    following: u64,
    unsaved: BTreeMap<VolumeName, Cursor>,
    /// Why the heartbeats have stopped for good.
    refusal: Option<ErrorKind>,
}

impl Client {
    /// Joins the workers of the consumer that `follow` names. All of them should follow the same.
    pub async fn work(&self, Follow(request): Follow) -> Result<Worker> {
        let has_cursor = request.cursors.iter().any(|cursor| cursor.after.is_some());
        let has_volumes = request.prefix.is_some() || !request.cursors.is_empty();
        if request.consumer.is_empty() || has_cursor || !has_volumes {
            let why = "a worker needs a consumer's name, and a prefix or volumes without cursors";
            return Err(ErrorKind::Invalid(why.into()).into());
        }
        let feed = self.follow(Follow(FollowRequest { share: Some(0), ..request.clone() })).await?;
        let lease = Arc::new(Lease {
            client: self.clone(),
            consumer: request.consumer.clone(),
            worker: random_id().to_string(),
            state: Mutex::default(),
            changed: Notify::new(),
        });
        lease.heartbeat(false).await?;
        let heartbeats = AbortOnDropHandle::new(tokio::spawn(lease.clone().keep()));
        Ok(Worker { request, feed, is_inside_commit: false, lease, heartbeats })
    }
}

impl Worker {
    /// The next commit, or part of one, as [`Feed::next`] gives it. Volumes are handed over only
    /// here, so [`Worker::ack`] what has been handled first.
    pub async fn next(&mut self) -> Result<Event> {
        loop {
            if !self.is_inside_commit {
                self.take_up_share().await?;
            }
            tokio::select! {
                biased;
                () = self.lease.changed.notified() => {}
                event = self.feed.next() => {
                    let ended = || ErrorKind::Unavailable("the node ended the feed".into());
                    let event = event?.ok_or_else(ended)?;
                    self.is_inside_commit = event.more;
                    return Ok(event);
                }
            }
        }
    }

    /// Marks a commit, and those before it in its volume, as handled. The next heartbeat saves that.
    /// A part that is not its commit's last marks nothing.
    pub fn ack(&self, event: &Event) {
        if !event.more {
            self.lease.state.lock().advance(&event.volume, event.head.into());
        }
    }

    /// The volumes that this worker follows now.
    pub fn volumes(&self) -> impl Iterator<Item = &VolumeName> {
        self.feed.cursors().map(|(volume, _)| volume)
    }

    /// Saves what was handled, and frees the share. After a mere drop, the others wait for 10 s.
    pub async fn leave(self) -> Result<()> {
        drop(self.heartbeats);
        self.lease.heartbeat(true).await
    }

    async fn take_up_share(&mut self) -> Result<()> {
        let share = {
            let mut state = self.lease.state.lock();
            state.refusal.clone().map_or(Ok(()), Err)?;
            state.following = state.granted;
            Some(state.granted)
        };
        if share == self.feed.share() {
            return Ok(());
        }
        // The node leaves out those of these volumes that are no longer in the share.
        let delivered: BTreeMap<_, _> =
            self.feed.checked_cursors().map(|(volume, at)| (volume.as_str(), at)).collect();
        let mut request = FollowRequest { share, ..self.request.clone() };
        request.cursors.retain(|cursor| !delivered.contains_key(cursor.volume.as_str()));
        request
            .cursors
            .extend(delivered.iter().map(|(name, at)| proto::Cursor::new(name, Some(*at))));
        let feed = self.lease.client.follow(Follow(request)).await?;
        // A cursor at 0 moves nothing, but holds retention back in a volume that had none.
        let mut state = self.lease.state.lock();
        feed.cursors().for_each(|(volume, _)| state.advance(volume, Cursor::default()));
        self.feed = feed;
        Ok(())
    }
}

impl State {
    fn advance(&mut self, volume: &VolumeName, to: Cursor) {
        let cursor = self.unsaved.entry(volume.clone()).or_default();
        if to.lsn > cursor.lsn {
            *cursor = to;
        }
    }
}

impl Lease {
    async fn keep(self: Arc<Self>) {
        loop {
            tokio::time::sleep(HEARTBEAT_GAP).await;
            if let Err(error) = self.heartbeat(false).await
                && !error.kind().is_transient()
            {
                self.state.lock().refusal = Some(error.into_kind());
                return self.changed.notify_one();
            }
        }
    }

    async fn heartbeat(&self, leaves: bool) -> Result<()> {
        let (holds, cursors) = {
            let state = self.state.lock();
            // The worker may take up its grant while this heartbeat is on its way.
            (state.following | state.granted, state.unsaved.clone())
        };
        let request = &HeartbeatRequest {
            consumer: self.consumer.clone(),
            worker: self.worker.clone(),
            cursors: cursors
                .iter()
                .map(|(v, at)| proto::Cursor::new(v.as_str(), Some(*at)))
                .collect(),
            holds,
            leaves,
        };
        let reply = self.client.nodes.ask(|this| {
            this.node.call(this.by, async |mut rpc| rpc.heartbeat(request.clone()).await)
        });
        let share = reply.await?.share;
        let mut state = self.state.lock();
        state.unsaved.retain(|volume, cursor| cursors.get(volume) != Some(cursor));
        state.granted = share;
        self.changed.notify_one();
        Ok(())
    }
}
