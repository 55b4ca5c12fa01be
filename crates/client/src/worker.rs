//! One of several processes that share a consumer's volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fencepost_proto::{self as proto, FollowRequest};
use futures::future::{BoxFuture, FutureExt, OptionFuture};
use tokio::time::Instant;

use crate::{
    Client, Cursor, Error, ErrorKind, Event, Feed, Follow, HUNG_AFTER, Lease, Lsn, Result, Share,
    Trouble, VolumeName,
};

/// While a volume waits, the worker looks this often whether an operator has moved its cursor.
const LOOK_GAP: Duration = Duration::from_secs(5);
/// Thousands of volumes may expire at once. Retention takes longer than this to follow a cursor.
const COMPARE_GAP: Duration = Duration::from_secs(1);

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
    /// Volumes that cannot go on, and that the consumer starts later than the feed does.
    skipped: Saved,
    /// The volumes that it has lost inside a commit, each with the LSN before that commit.
    cut: BTreeMap<VolumeName, Lsn>,
    /// Those of them that the caller has yet to hear of.
    untold: Vec<Error>,
    /// An error `expired`, which the caller gets only if the consumer has missed something.
    expiry: Option<Error>,
    /// When the saved cursors were last compared with the feed's for that.
    compared_at: Option<Instant>,
    /// What has ended the feed at history that others have handled.
    overtaken: Option<Error>,
}

impl Client {
    /// Joins the workers of the consumer that `follow` names. All of them should follow the same.
    pub async fn work(&self, follow: Follow) -> Result<Worker> {
        let feed = self.first_feed(&follow, Share(0)).await?;
        let lease = self.join(&follow.0.consumer, HUNG_AFTER).await?;
        Ok(Worker::new(self, follow, feed, lease))
    }

    /// Starts a worker that has all volumes, and joins no others. So it never waits for the share
    /// of one that has died, and if two run, each gets every commit.
    pub async fn work_alone(&self, follow: Follow) -> Result<Worker> {
        let feed = self.first_feed(&follow, Share::ALL).await?;
        // Fails at once if the token may not save, and shows the consumer's lag from the start.
        feed.save().await?;
        let lease = self.lease(&follow.0.consumer, None, HUNG_AFTER).await?;
        Ok(Worker::new(self, follow, feed, lease))
    }

    async fn first_feed(&self, follow @ Follow(request): &Follow, share: Share) -> Result<Feed> {
        let has_cursor = request.cursors.iter().any(|cursor| cursor.after.is_some());
        let has_volumes = request.prefix.is_some() || !request.cursors.is_empty();
        if request.consumer.is_empty() || has_cursor || !has_volumes {
            let why = "a worker needs a consumer's name, and a prefix or volumes without cursors";
            return Err(ErrorKind::Invalid(why.into()).into());
        }
        self.follow(follow.clone().share(share)).await
    }

    /// The snapshots that a worker's feed would get now. None if it cannot start.
    async fn fixed_snapshots(&self, request: FollowRequest) -> Saved {
        if request.cursors.is_empty() {
            return Saved::new();
        }
        let Ok(feed) = self.follow(Follow(request).share(Share::ALL)).await else {
            return Saved::new();
        };
        let fixed =
            |volume: &VolumeName| Some((volume.clone(), feed.cursors.fixed_snapshot(volume)?));
        feed.cursors().filter_map(|(volume, _)| fixed(volume)).collect()
    }

    /// A consumer's cursors. Beside a damaged shard, only those of `wanted` that a feed can start from.
    async fn saved_cursors(&self, of: &FollowRequest, wanted: Vec<VolumeName>) -> Result<Saved> {
        let name = &of.consumer;
        match self.consumer(name).await {
            // A feed's start has only the cursors, and so has room for more volumes.
            Err(error) if matches!(error.kind(), ErrorKind::TooLarge(_)) => {
                let share = Some(Share::from_iter(wanted.iter().map(VolumeName::shard)).0);
                let request = FollowRequest { rows: None, share, ..of.clone() };
                let feed = self.follow(Follow(request)).await?;
                Ok(feed.cursors().map(|(volume, lsn)| (volume.clone(), lsn)).collect())
            }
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
    fn new(client: &Client, Follow(request): Follow, feed: Feed, lease: Lease) -> Self {
        let (look, skipped, cut, untold) = Default::default();
        let (client, expiry, compared_at, overtaken) = (client.clone(), None, None, None);
        Self {
            client,
            request,
            feed,
            lease,
            look,
            skipped,
            cut,
            untold,
            expiry,
            compared_at,
            overtaken,
        }
    }

    /// A worker that calls neither [`Worker::next`] nor [`Worker::ack`] for this long counts as hung,
    /// and the others get its volumes until it is back. The default is [`HUNG_AFTER`].
    #[must_use]
    pub fn hung_after(self, time: Duration) -> Self {
        self.lease.set_hung_after(time);
        self
    }

    /// The next commit, or part of one, as [`Feed::next`] gives it. Volumes are handed over only
    /// here, so [`Worker::ack`] what has been handled first.
    ///
    /// A volume may go inside a large commit, which [a trouble](Trouble::is_handover) reports: with
    /// [`Follow::interleave`], or if others have handled that commit and it has since expired.
    pub async fn next(&mut self) -> Result<Event> {
        let _waiting = self.lease.waiting();
        loop {
            if let Some(expiry) = self.expiry.clone() {
                let passed = self.pass_handled(expiry).await;
                self.expiry = None;
                passed?;
            }
            match self.next_in_share().await {
                Err(error) if has_expired(&error) => self.expiry = Some(error),
                outcome => return outcome,
            }
        }
    }

    /// While this worker stood still, others may have had its volumes, and retention has followed
    /// them. Then it starts those at their saved cursors. Otherwise the error stands.
    async fn pass_handled(&mut self, expiry: Error) -> Result<()> {
        let (before, stopped) = (self.skipped.len(), expiry.trouble());
        let own = self.feed.cursors().map(|(volume, lsn)| (volume.clone(), lsn));
        if stopped.is_none() || self.compared_at.is_none_or(|at| at.elapsed() > COMPARE_GAP) {
            // A volume that has joined by its prefix has no cursor yet.
            let own = Saved::from_iter(own.chain(stopped.map(|it| (it.volume.clone(), it.after))));
            let wanted = own.keys().cloned().collect();
            let mut saved = match self.client.saved_cursors(&self.request, wanted).await {
                Err(_) if stopped.is_some() => Saved::new(),
                saved => saved?,
            };
            saved.retain(|volume, saved| own.get(volume).is_some_and(|lsn| lsn < saved));
            self.skipped.extend(saved);
            self.compared_at = Some(Instant::now());
        }
        match stopped {
            None if self.skipped.len() > before => self.overtaken = Some(expiry),
            Some(Trouble { volume, after, .. }) if self.skipped.contains_key(volume) => {
                if self.feed.cursors.has_discarded_parts {
                    return Err(Trouble::handover(volume.clone(), *after).into());
                }
            }
            _ => return Err(expiry),
        }
        Ok(())
    }

    async fn next_in_share(&mut self) -> Result<Event> {
        loop {
            if self.may_hand_over() {
                self.take_up_share().await?;
            }
            self.tell_of_handover()?;
            if self.look.is_none() && self.feed.troubles().next().is_some() {
                self.look = Some(self.look_for_skips());
            }
            tokio::select! {
                biased;
                () = self.lease.changed(), if self.may_hand_over() => {}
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
        self.tell_of_handover()?;
        if self.expiry.is_some() {
            return Ok(None);
        }
        match self.feed.next().now_or_never() {
            // Only `next` can wait to see whether it matters.
            Some(Err(error)) if has_expired(&error) => {
                self.expiry = Some(error);
                Ok(None)
            }
            arrived => arrived.unwrap_or(Ok(None)),
        }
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

    /// Shows that the worker is not hung, though it has no commit to mark yet.
    pub fn note_progress(&self) {
        self.lease.note_progress();
    }

    /// The feed of its share, which tells its cursors and troubles.
    pub fn feed(&self) -> &Feed {
        &self.feed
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

    /// A feed that interleaves may always be inside some commit, so it cannot wait for all to end. It
    /// cuts none short twice, or a worker that often counts as hung would never finish a large one.
    fn may_hand_over(&self) -> bool {
        let interleaves = self.request.rows.as_ref().is_some_and(|rows| rows.interleave);
        let mut unfinished = self.feed.cursors.unfinished();
        self.overtaken.is_some()
            || unfinished.all(|(volume, after)| interleaves && self.cut.get(volume) != Some(&after))
    }

    fn tell_of_handover(&mut self) -> Result<()> {
        self.untold.pop().map_or(Ok(()), Err)
    }

    /// After a while, gives the LSNs at which the consumer starts the waiting volumes.
    fn look_for_skips(&self) -> BoxFuture<'static, Result<Saved>> {
        let waiting = Vec::from_iter(self.feed.troubles().map(|it| it.volume.clone()));
        let in_snapshots =
            waiting.iter().filter(|it| self.feed.cursors.fixed_snapshot(it).is_some());
        let cursors = in_snapshots.map(|it| proto::Cursor::new(it.as_str(), None)).collect();
        let request = FollowRequest { cursors, prefix: None, ..self.request.clone() };
        let (client, whole) = (self.client.clone(), self.request.clone());
        Box::pin(async move {
            tokio::time::sleep(LOOK_GAP).await;
            let mut saved = client.saved_cursors(&whole, waiting).await?;
            saved.extend(client.fixed_snapshots(request).await);
            Ok(saved)
        })
    }

    fn note_skips(&mut self, saved: Saved) {
        let place = |it: &Trouble| self.feed.cursors.fixed_snapshot(&it.volume).unwrap_or(it.after);
        let waiting = BTreeMap::from_iter(self.feed.troubles().map(|it| (&it.volume, place(it))));
        self.skipped = saved;
        self.skipped.retain(|volume, saved| waiting.get(volume).is_some_and(|lsn| lsn < saved));
    }

    async fn take_up_share(&mut self) -> Result<()> {
        let share = Some(self.lease.take_up()?.0);
        if share == self.feed.share() && self.skipped.is_empty() && self.overtaken.is_none() {
            return Ok(());
        }
        // The consumer says where any other volume starts.
        let unfinished =
            BTreeSet::from_iter(self.feed.cursors.unfinished().map(|it| it.0.as_str()));
        let mut resumed = self.feed.cursors.resumption();
        resumed.retain(|it| it.after() > 0 || unfinished.contains(&*it.volume));
        resumed.retain(|it| !self.skipped.contains_key(&*it.volume));
        let names = BTreeSet::from_iter(resumed.iter().map(|it| &*it.volume));
        // A volume that comes back starts from its saved cursor, which must have this worker's marks.
        self.lease.saved(|volume| !names.contains(volume.as_str())).await?;
        let mut request = FollowRequest { share, ..self.request.clone() };
        request.cursors.retain(|cursor| !names.contains(&*cursor.volume));
        // The node leaves out those that are no longer in the share.
        request.cursors.extend(resumed);
        let mut feed = self.client.follow(Follow(request)).await?;
        // A cursor at 0 moves nothing, but holds retention back in a volume that had none.
        let prefix = self.request.prefix.as_ref().filter(|_| feed.is_large());
        let unheld =
            feed.cursors().filter(|it| prefix.is_none_or(|p| !it.0.as_str().starts_with(p)));
        unheld.for_each(|(volume, _)| self.lease.ack(volume, Cursor::default()));
        // A program that follows no rows may know no troubles, and must not take this one for an outage.
        let lasting = self.overtaken.take().filter(|_| self.request.rows.is_none());
        for (volume, after) in feed.cursors.succeed(&self.feed.cursors) {
            self.cut.insert(volume.clone(), after);
            let handover = Trouble::handover(volume, after);
            self.untold.push(match lasting.clone() {
                Some(expiry) => expiry.with_trouble(handover),
                None => handover.into(),
            });
        }
        self.feed = feed;
        self.skipped.clear();
        Ok(())
    }
}

/// Whether the feed, or one of its volumes, has stopped at history that is gone.
fn has_expired(error: &Error) -> bool {
    matches!(error.kind(), ErrorKind::Expired { .. })
        && !error.trouble().is_some_and(Trouble::is_handover)
}
