//! A subscription that outlives its connections.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fencepost_core::limits::CURSORS_MAX;
use fencepost_proto::{self as proto, FeedEvent, FollowRequest, RowDecoder};
use futures::future::BoxFuture;

use crate::feeds::{Step, Subscription};
use crate::route::{Nodes, Try};
use crate::{Client, Cursor, ErrorKind, Event, Lsn, Result, Trouble, VolumeName};
use crate::{cursors::Cursors, error::Fault, node::silence, retries::Tries};

/// How much of each commit a feed carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Detail {
    /// The numbers of the pages written.
    #[default]
    Numbers,
    /// The bytes that the commit wrote.
    Changes,
    /// Each written page's whole content as of the commit.
    Pages,
}

/// What to follow.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Follow(pub(crate) FollowRequest);

impl Follow {
    /// Nothing yet.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds a volume, from the commit after `after`. With `None` it starts from now, or from the
    /// [consumer](Follow::consumer)'s cursor.
    pub fn volume(mut self, name: &str, after: Option<Lsn>) -> Self {
        self.0.cursors.push(proto::Cursor::new(name, after.map(Into::into)));
        self
    }

    /// Adds a volume, from the commit after a cursor. If the history has another checksum there,
    /// the feed fails with [`ErrorKind::Diverged`] and delivers nothing of the volume.
    pub fn resume(mut self, name: &str, after: Cursor) -> Self {
        self.0.cursors.push(proto::Cursor::new(name, Some(after)));
        self
    }

    /// Adds every other volume whose name starts with `prefix`, from its first commit. Volumes that
    /// are made later join the feed.
    pub fn prefix(self, prefix: &str) -> Self {
        Self(FollowRequest { prefix: Some(prefix.into()), prefix_from_head: false, ..self.0 })
    }

    /// Like [`Follow::prefix`], but volumes that exist already start from now.
    pub fn prefix_from_now(self, prefix: &str) -> Self {
        Self(FollowRequest { prefix_from_head: true, ..self.prefix(prefix).0 })
    }

    /// Chooses how much of each commit to get.
    pub fn detail(mut self, detail: Detail) -> Self {
        self.0.set_detail(match detail {
            Detail::Numbers => proto::Detail::Numbers,
            Detail::Changes => proto::Detail::Changes,
            Detail::Pages => proto::Detail::Pages,
        });
        self
    }

    /// Also gets the [rows](Event::rows) that each commit changed. The volumes must be SQLite databases.
    pub fn rows(mut self) -> Self {
        self.0.rows.get_or_insert_default();
        self
    }

    /// Like [`Follow::rows`], but only those of the tables that are named so, in any letter case.
    pub fn table(mut self, name: &str) -> Self {
        self.0.rows.get_or_insert_default().tables.push(name.into());
        self
    }

    /// Like [`Follow::rows`], and each existing volume without a cursor past 0 starts with all its rows.
    /// They come as the inserts of one commit, with [`Origin::Snapshot`](crate::Origin::Snapshot) and
    /// the head's LSN. The volume's cursor stays 0 until that commit is whole.
    ///
    /// All [workers](Client::work) of a consumer get the heads that the first of them found.
    pub fn snapshot(mut self) -> Self {
        self.0.rows.get_or_insert_default().snapshot = true;
        self
    }

    /// Adds a volume that starts with a [snapshot](Follow::snapshot), whatever the others do.
    pub fn snapshot_of(self, name: &str) -> Self {
        self.snapshot_at(name, Lsn::EMPTY)
    }

    /// The same with the rows as of `lsn`, unless that is 0.
    pub fn snapshot_at(mut self, name: &str, lsn: Lsn) -> Self {
        let from_nothing = proto::Cursor::new(name, Some(Cursor::default()));
        self.0.cursors.push(proto::Cursor { snapshot: Some(lsn.0), ..from_nothing });
        self.rows()
    }

    /// Like [`Follow::rows`], and every row of an altered or renamed table comes again, unless it only
    /// gains columns that are NULL. This is for a consumer that cannot alter what it has written.
    pub fn restate(mut self) -> Self {
        self.0.rows.get_or_insert_default().restate = true;
        self
    }

    /// Like [`Follow::rows`], and other volumes' events may come between the parts of a large commit.
    /// So one volume's bulk delays no other.
    pub fn interleave(mut self) -> Self {
        self.0.rows.get_or_insert_default().interleave = true;
        self
    }

    /// Starts from the cursors that [`Feed::save`] last saved under this name. A volume without one
    /// starts at its first commit, never from now, so that nothing is missed between two runs.
    ///
    /// With no volume and no prefix, it follows the volumes that have saved cursors.
    pub fn consumer(self, name: &str) -> Self {
        Self(FollowRequest { consumer: name.into(), ..self.0 })
    }

    /// If the [consumer](Follow::consumer) does not exist yet, it starts from now. That is saved at
    /// once, so later runs go on from its cursors as usual.
    pub fn start_at_head(self) -> Self {
        Self(FollowRequest { start_at_head: true, ..self.0 })
    }

    /// Of all these volumes, follows only those in the share that a [`Lease`](crate::Lease) gave.
    pub fn share(self, share: crate::Share) -> Self {
        Self(FollowRequest { share: Some(share.0), ..self.0 })
    }
}

/// Each volume's commits in order, none skipped and none twice.
pub struct Feed {
    client: Client,
    request: FollowRequest,
    pub(crate) cursors: Cursors,
    state: State,
    rows: RowDecoder,
    /// Counts failures since the feed last heard a commit or a heartbeat.
    tries: Option<Tries>,
    /// [`Cursors::moves`] as of the latest save that has succeeded.
    saved_moves: Arc<AtomicU64>,
}

enum State {
    Open(Stream),
    /// Kept here, so that a caller who gives up waiting does not start it over.
    Opening(BoxFuture<'static, Result<(Stream, Tries), ErrorKind>>),
    Broken,
    Ended,
}

/// The feed at one node, whose first share has arrived.
struct Stream {
    node: usize,
    subscription: Subscription,
    started: Vec<proto::Cursor>,
    /// Whether events were dropped, which only another stream can bring.
    has_passed_over: bool,
}

impl Client {
    /// Starts a feed. When it returns, the cursors are fixed: no later commit is missed.
    pub async fn follow(&self, Follow(mut request): Follow) -> Result<Feed> {
        request.prefix_from_head &= request.consumer.is_empty();
        request.rows.iter_mut().for_each(|rows| rows.report_troubles = true);
        request.partial = true;
        let tries = tries_for(&self.nodes, &request);
        let mut stream =
            self.nodes.ask_within(tries, |this| Stream::open(this, request.clone())).await?;
        let mut cursors = Cursors::new(request.prefix.clone());
        cursors.start(std::mem::take(&mut stream.started), true)?;
        if request.rows.as_mut().is_some_and(|rows| std::mem::take(&mut rows.snapshot)) {
            cursors.await_snapshots(&request)?;
        }
        for named in &request.cursors {
            cursors.note_named(&named.volume);
            named.snapshot.inspect(|&lsn| cursors.await_snapshot(&named.volume, Lsn(lsn)));
        }
        let (state, rows) = (State::Open(stream), RowDecoder::default());
        Ok(Feed {
            client: self.clone(),
            request,
            cursors,
            state,
            rows,
            tries: None,
            saved_moves: Arc::default(),
        })
    }
}

impl Feed {
    /// The next commit, or part of a large one. `None` once every volume has been deleted, which
    /// never happens with a prefix.
    ///
    /// When its node fails, the feed goes on through another. If none serves it within the
    /// timeout, the error is returned, and the next call tries again from the same place. Dropping
    /// the future loses nothing. If the history is no longer the one delivered so far, the error is
    /// [`ErrorKind::Diverged`], or [`ErrorKind::NoSuchLsn`] while the history is shorter.
    ///
    /// In a feed of several volumes' rows, an error with a [`trouble`](crate::Error::trouble) stops only
    /// that volume. It comes once, and the next call goes on with the others. So does an error that
    /// [is partial](crate::Error::is_partial), which comes once for each connection.
    pub async fn next(&mut self) -> Result<Option<Event>> {
        loop {
            match &mut self.state {
                State::Open(stream)
                    if stream.has_passed_over && !self.cursors.is_inside_commit() =>
                {
                    self.reopen(None);
                }
                State::Open(stream) => {
                    let step = stream.subscription.next().await;
                    if let Some(event) = self.take(step)? {
                        return Ok(Some(event));
                    }
                }
                State::Opening(opening) => {
                    let opened = opening.await;
                    self.state = State::Broken;
                    let (mut stream, tries) = opened?;
                    self.tries = Some(tries);
                    match self.cursors.start(std::mem::take(&mut stream.started), false) {
                        Ok(()) => self.state = State::Open(stream),
                        Err(error) => self.reopen(Some((stream.node, error.into()))),
                    }
                }
                State::Broken => self.reopen(None),
                State::Ended => return Ok(None),
            }
        }
    }

    /// For each volume, the last commit that [`Feed::next`] has returned whole.
    pub fn cursors(&self) -> impl Iterator<Item = (&VolumeName, Lsn)> {
        self.cursors.iter().map(|(volume, cursor)| (volume, cursor.lsn))
    }

    /// The same with their checksums, to keep for [`Follow::resume`].
    pub fn checked_cursors(&self) -> impl Iterator<Item = (&VolumeName, Cursor)> {
        self.cursors.iter()
    }

    /// The volumes that wait. One leaves the list when it delivers again.
    pub fn troubles(&self) -> impl Iterator<Item = &Trouble> {
        self.cursors.troubles()
    }

    /// Whether a commit has come in part, in a volume that is not in trouble.
    pub fn is_inside_commit(&self) -> bool {
        self.cursors.is_inside_commit()
    }

    /// The volumes in which one has, each with the LSN before that commit.
    pub fn unfinished(&self) -> impl Iterator<Item = (&VolumeName, Lsn)> {
        self.cursors.unfinished()
    }

    /// Saves the cursors under the feed's consumer name. Call it once the commits returned so far
    /// have been handled. A feed of more than 100,000 volumes saves only those that have moved.
    pub fn save(&self) -> impl Future<Output = Result<()>> + Send + use<> {
        let (client, consumer) = (self.client.clone(), self.request.consumer.clone());
        let (moves, saved_moves) = (self.cursors.moves, self.saved_moves.clone());
        let own = |(volume, at): (&VolumeName, Cursor)| (volume.clone(), at);
        let cursors = match self.is_large() {
            true => self.cursors.moved_after(saved_moves.load(Relaxed)).map(own).collect(),
            false => self.cursors.iter().map(own).collect(),
        };
        let has_rows = self.request.rows.is_some();
        async move {
            if consumer.is_empty() {
                return Err(ErrorKind::Invalid("the feed has no consumer name".into()).into());
            }
            client.save_in_lots(&consumer, cursors, !has_rows).await?;
            saved_moves.fetch_max(moves, Relaxed);
            Ok(())
        }
    }

    /// Whether it has more cursors than one request saves. Its consumer's prefix then stands for those at 0.
    pub fn is_large(&self) -> bool {
        self.cursors.len() > CURSORS_MAX
    }

    pub(crate) fn share(&self) -> Option<u64> {
        self.request.share
    }

    /// Handles the open stream's next step, and gives its event if that is to be delivered.
    fn take(&mut self, step: Result<Option<Step>, Fault>) -> Result<Option<Event>> {
        let State::Open(stream) = &mut self.state else { unreachable!("only a stream has steps") };
        let fault = match step {
            Ok(Some(Step::Event(event))) => match FeedEvent::decode(&event) {
                Err(_) => Fault::misfit(),
                Ok(FeedEvent::Trouble(None, damage)) => return Err(crate::Error::partial(damage)),
                // A new stream does not know that a commit is open, and may begin with others.
                Ok(
                    FeedEvent::Trouble(Some(volume), _)
                    | FeedEvent::Part(proto::EventPart { volume, .. }),
                ) if self.cursors.is_inside_commit_of_another(volume.as_str())
                    && self.request.rows.as_ref().is_some_and(|rows| !rows.interleave) =>
                {
                    stream.has_passed_over = true;
                    return Ok(None);
                }
                Ok(FeedEvent::Trouble(Some(volume), cause)) => {
                    let trouble = self.cursors.note_trouble(volume, cause);
                    return trouble.map_or(Ok(None), |trouble| Err(trouble.into()));
                }
                Ok(FeedEvent::Part(part)) => {
                    match Event::of(part, &mut self.rows).and_then(|it| self.cursors.deliver(it)) {
                        Ok(event) => {
                            self.tries.take_if(|_| event.is_some());
                            return Ok(event);
                        }
                        Err(error) => error.into(),
                    }
                }
            },
            Ok(Some(Step::Heartbeat | Step::Started(_))) => {
                self.tries = None;
                return Ok(None);
            }
            Ok(None) if self.cursors.may_end() && self.request.share.is_none() => {
                self.state = State::Ended;
                return Ok(None);
            }
            Ok(None) => Fault::Lost("the node ended the feed".into()),
            Err(fault) => fault,
        };
        let failure = (stream.node, fault);
        self.reopen(Some(failure));
        Ok(None)
    }

    fn reopen(&mut self, mut failure: Option<(usize, Fault)>) {
        // "From now" was fixed by the first answer. A volume that it did not name is newer.
        let request = FollowRequest {
            cursors: self.cursors.resumption(),
            prefix: self.request.prefix.clone(),
            prefix_from_head: false,
            detail: self.request.detail,
            rows: self.request.rows.clone(),
            consumer: String::new(),
            start_at_head: false,
            share: self.request.share,
            partial: true,
            resumes: true,
            ..FollowRequest::default()
        };
        let nodes = self.client.nodes.clone();
        let earlier = self.tries.take().filter(|_| failure.is_some());
        let mut tries = earlier.unwrap_or_else(|| tries_for(&nodes, &request));
        self.state = State::Opening(Box::pin(async move {
            loop {
                if let Some((node, fault)) = failure {
                    nodes.failed(&mut tries, node, fault).await?;
                }
                let this = nodes.next_reachable(&tries).await;
                match Stream::open(this, request.clone()).await {
                    Ok(stream) => return Ok((stream, tries)),
                    Err(fault) => failure = Some((this.index, fault)),
                }
            }
        }));
    }
}

/// A feed goes where its first volume does.
fn tries_for(nodes: &Nodes, request: &FollowRequest) -> Tries {
    let first = request.cursors.first().and_then(|cursor| cursor.volume.parse().ok());
    first.map_or_else(|| nodes.tries(), |volume| nodes.tries_on(&volume))
}

impl Stream {
    async fn open(this: Try<'_>, request: FollowRequest) -> Result<Self, Fault> {
        let mut subscription = this.node.feeds().subscribe(request)?;
        let Ok(first) = tokio::time::timeout_at(this.by, subscription.next()).await else {
            subscription.suspect_stream();
            return Err(silence(&this.node.url));
        };
        let Some(Step::Started(started)) = first? else { return Err(Fault::misfit()) };
        Ok(Self { node: this.index, subscription, started, has_passed_over: false })
    }
}
