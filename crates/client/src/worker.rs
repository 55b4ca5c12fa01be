//! One of several processes that share a consumer's volumes.

use std::{collections::BTreeMap, time::Duration};

use fencepost_proto::{self as proto, FollowRequest};
use futures::future::{BoxFuture, FutureExt, OptionFuture};

use crate::{
    Client, Cursor, ErrorKind, Event, Feed, Follow, HUNG_AFTER, Lease, Lsn, Result, VolumeName,
};

/// While a volume waits, the worker looks this often whether an operator has moved its cursor.
const LOOK_GAP: Duration = Duration::from_secs(5);

type Saved = BTreeMap<VolumeName, Lsn>;

/// A feed of this worker's share of a consumer's volumes.
///
/// The share changes as workers come and go. A volume that joins it starts from the consumer's saved
/// cursor, so no commit is missed, but one that a dead worker had handled may come again.
pub struct Worker {
    client: Client,
    request: FollowRequest,
    feed: Feed,
    lease: Lease,
    look: Option<BoxFuture<'static, Result<Saved>>>,
    /// Waiting volumes whose saved cursors are ahead of the feed's.
    skipped: Saved,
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
        let lease = self.join(&request.consumer, HUNG_AFTER).await?;
        Ok(Worker {
            client: self.clone(),
            request,
            feed,
            lease,
            look: None,
            skipped: BTreeMap::new(),
        })
    }

    /// A consumer's cursors. Beside a damaged shard, only those of `wanted` that a feed can start from.
    async fn saved_cursors(&self, name: &str, wanted: Vec<VolumeName>) -> Result<Saved> {
        match self.consumer(name).await {
            // That answer needs the heads of all volumes. A feed's start needs only its own.
            Err(error) if matches!(error.kind(), ErrorKind::Damaged { .. }) => {
                let mut saved = Saved::new();
                for volume in wanted {
                    let alone = Follow::new().volume(volume.as_str(), None).consumer(name);
                    if let Ok(feed) = self.follow(alone).await {
                        saved.extend(feed.cursors().map(|(volume, lsn)| (volume.clone(), lsn)));
                    }
                }
                Ok(saved)
            }
            found => {
                let positions = found?.into_iter().flat_map(|consumer| consumer.positions);
                Ok(positions.map(|at| (at.volume, at.after)).collect())
            }
        }
    }
}

impl Worker {
    /// A worker that calls neither [`Worker::next`] nor [`Worker::ack`] for this long counts as hung,
    /// and the others get its volumes until it is back. The default is [`HUNG_AFTER`].
    #[must_use]
    pub fn hung_after(self, time: Duration) -> Self {
        self.lease.set_hung_after(time);
        self
    }

    /// The next commit, or part of one, as [`Feed::next`] gives it. Volumes are handed over only
    /// here, so [`Worker::ack`] what has been handled first.
    pub async fn next(&mut self) -> Result<Event> {
        loop {
            let _waiting = self.lease.waiting();
            if !self.feed.is_inside_commit() {
                self.take_up_share().await?;
            }
            if self.look.is_none() && self.feed.troubles().next().is_some() {
                let (client, name) = (self.client.clone(), self.request.consumer.clone());
                let waiting = self.feed.troubles().map(|it| it.volume.clone()).collect();
                self.look = Some(Box::pin(async move {
                    tokio::time::sleep(LOOK_GAP).await;
                    client.saved_cursors(&name, waiting).await
                }));
            }
            tokio::select! {
                biased;
                () = self.lease.changed(), if !self.feed.is_inside_commit() => {}
                Some(found) = OptionFuture::from(self.look.as_mut()) => {
                    self.look = None;
                    self.note_skips(found?);
                }
                event = self.feed.next() => {
                    let ended = || ErrorKind::Unavailable("the node ended the feed".into());
                    return Ok(event?.ok_or_else(ended)?);
                }
            }
        }
    }

    /// The next event, if it has arrived. This hands no volume over, so it can fill a batch that is
    /// handled and acknowledged as a whole.
    pub fn try_next(&mut self) -> Result<Option<Event>> {
        self.feed.next().now_or_never().unwrap_or(Ok(None))
    }

    /// Marks a commit, and those before it in its volume, as handled. The next heartbeat saves that.
    /// A part that is not its commit's last marks nothing.
    pub fn ack(&self, event: &Event) {
        if !event.more {
            self.ack_up_to(&event.volume, event.head.into());
        }
    }

    /// The same by a commit's cursor, for a batch that does not keep its events.
    pub fn ack_up_to(&self, volume: &VolumeName, cursor: Cursor) {
        self.lease.ack(volume, cursor);
    }

    /// The volumes that this worker follows now.
    pub fn volumes(&self) -> impl Iterator<Item = &VolumeName> {
        self.feed.cursors().map(|(volume, _)| volume)
    }

    /// Saves what was handled, and frees the share. A drop does that in the background, and if the
    /// process ends first, the others wait for 10 s.
    pub async fn leave(self) -> Result<()> {
        self.lease.leave().await
    }

    fn note_skips(&mut self, saved: Saved) {
        let waiting = BTreeMap::from_iter(self.feed.troubles().map(|it| (&it.volume, it.after)));
        self.skipped = saved;
        self.skipped.retain(|volume, saved| waiting.get(volume).is_some_and(|lsn| lsn < saved));
    }

    async fn take_up_share(&mut self) -> Result<()> {
        let share = Some(self.lease.take_up()?.0);
        if share == self.feed.share() && self.skipped.is_empty() {
            return Ok(());
        }
        // The node leaves out those of these volumes that are no longer in the share.
        let skipped = self.skipped.iter().map(|(volume, lsn)| (volume, Cursor::from(*lsn)));
        let delivered = self.feed.checked_cursors().chain(skipped);
        let delivered: BTreeMap<_, _> = delivered.map(|(name, at)| (name.as_str(), at)).collect();
        // A volume that comes back starts from its saved cursor, which must have this worker's marks.
        self.lease.saved(|volume| !delivered.contains_key(volume.as_str())).await?;
        let mut request = FollowRequest { share, ..self.request.clone() };
        request.cursors.retain(|cursor| !delivered.contains_key(cursor.volume.as_str()));
        request
            .cursors
            .extend(delivered.iter().map(|(name, at)| proto::Cursor::new(name, Some(*at))));
        let feed = self.client.follow(Follow(request)).await?;
        // A cursor at 0 moves nothing, but holds retention back in a volume that had none.
        feed.cursors().for_each(|(volume, _)| self.lease.ack(volume, Cursor::default()));
        self.feed = feed;
        self.skipped.clear();
        Ok(())
    }
}
