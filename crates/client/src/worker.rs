//! One of several processes that share a consumer's volumes.

use std::{collections::BTreeMap, time::Duration};

use fencepost_proto::{self as proto, FollowRequest};

use crate::{
    Client, Cursor, ErrorKind, Event, Feed, Follow, HUNG_AFTER, Lease, Result, VolumeName,
};

/// A feed of this worker's share of a consumer's volumes.
///
/// The share changes as workers come and go. A volume that joins it starts from the consumer's saved
/// cursor, so no commit is missed, but one that a dead worker had handled may come again.
pub struct Worker {
    client: Client,
    request: FollowRequest,
    feed: Feed,
    lease: Lease,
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
        Ok(Worker { client: self.clone(), request, feed, lease })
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
            tokio::select! {
                biased;
                () = self.lease.changed(), if !self.feed.is_inside_commit() => {}
                event = self.feed.next() => {
                    let ended = || ErrorKind::Unavailable("the node ended the feed".into());
                    return Ok(event?.ok_or_else(ended)?);
                }
            }
        }
    }

    /// Marks a commit, and those before it in its volume, as handled. The next heartbeat saves that.
    /// A part that is not its commit's last marks nothing.
    pub fn ack(&self, event: &Event) {
        if !event.more {
            self.lease.ack(&event.volume, event.head.into());
        }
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

    async fn take_up_share(&mut self) -> Result<()> {
        let share = Some(self.lease.take_up()?.0);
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
        let feed = self.client.follow(Follow(request)).await?;
        // A cursor at 0 moves nothing, but holds retention back in a volume that had none.
        feed.cursors().for_each(|(volume, _)| self.lease.ack(volume, Cursor::default()));
        self.feed = feed;
        Ok(())
    }
}
