//! What a node offers to its HTTP and gRPC faces, and what it needs of the network.
//!
//! Every call that is not a stream answers within
//! [`REQUEST_TIME_MAX`](fencepost_core::limits::REQUEST_TIME_MAX), and may be dropped at any point.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod homes;
mod network;
mod pauses;
mod rows;
mod status;

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Context, Poll};
use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use fencepost_core::{
    Attributes, Author, Base, Bulk, Changes, Checksum, Commit, CommitId, Cursor, Have, Head, Lsn,
    Page, PageNo, PageSet, Proposal, Result, Tenure, Timestamp, VolumeName, Write,
};
use futures::stream::BoxStream;

pub use fencepost_outcome::Permit;
pub use fencepost_wire::{Activity, Versions, Zone, requests::Reserved};
pub use homes::{Home, Homes};
pub use network::{Connection, FRAME_BYTES_MAX, Network, OTHER_PROTOCOL, Peer};
pub use pauses::Pauses;
pub use rows::RowKeeper;
pub use status::{LaneStatus, Member, Status};

/// How long a node works on a request. The engine answers sooner, and the rest of 10 s is for
/// sending the answer.
pub const DEADLINE: Duration = Duration::from_secs(9);

/// Which state of a volume to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum At {
    /// At least every LSN acknowledged before the call. A deleted volume is `NoSuchVolume`.
    Head,
    /// Exactly this LSN.
    Lsn(Lsn),
    /// The last commit at or before this time.
    Time(Timestamp),
}

/// A request to make a volume from a state of another.
#[derive(Clone, Debug)]
pub struct ForkRequest {
    /// The new volume.
    pub volume: VolumeName,
    /// Its head: 0, or the LSN of its deletion.
    pub base: Lsn,
    /// Makes sending it again safe.
    pub id: CommitId,
    /// The volume to start from.
    pub parent: VolumeName,
    /// Its state.
    pub at: At,
    /// That state's checksum, if the client knows it.
    pub checksum: Option<Checksum>,
    /// The subject of the client's token.
    pub author: Option<Author>,
}

/// Work that takes much of a processor, and that can wait for sales.
#[derive(Clone, Copy)]
pub enum Deferrable<'a> {
    /// Finding the rows of old commits, for a feed that is behind.
    Decoding {
        /// Whose they are.
        volume: &'a VolumeName,
        /// How many.
        commits: usize,
        /// The volume's size if the decoder is new, and has yet to read its pages. Otherwise 0.
        cold_pages: u32,
    },
    /// A long batch of so many statements.
    Statements(usize),
}

/// Volumes, their commits and their feeds. Any node answers for any volume.
#[async_trait]
pub trait Service: Send + Sync {
    /// Up to `limit` volumes whose names start with `prefix` and sort after `after`, in order,
    /// with fresh heads. Deleted volumes are left out.
    async fn list(
        &self,
        prefix: &str,
        after: &str,
        limit: usize,
    ) -> Result<Vec<(VolumeName, Head)>>;

    /// The same without the volumes of damaged shards. If there are any, it gives one's damage too.
    /// Deleted volumes can be asked for as well.
    async fn list_partly(
        &self,
        prefix: &str,
        after: &str,
        limit: usize,
        _with_deleted: bool,
    ) -> Result<(Vec<(VolumeName, Head)>, Option<fencepost_core::Error>)> {
        Ok((self.list(prefix, after, limit).await?, None))
    }

    /// Fresh heads: LSN 0 for a volume that never existed, and its deletion for a deleted one.
    async fn heads(&self, volumes: BTreeSet<VolumeName>) -> Result<BTreeMap<VolumeName, Head>>;

    /// The volume's size and checksum at one state.
    async fn head(&self, volume: &VolumeName, at: At) -> Result<Head>;

    /// Pages of one state, in the order asked for.
    async fn read(
        &self,
        volume: &VolumeName,
        at: At,
        pages: &[PageNo],
    ) -> Result<(Head, Vec<Page>)>;

    /// Pages of a recent durable state, if memory has them all. Those past the end are zeros.
    fn read_now(&self, _volume: &VolumeName, _state: Head, _pages: &[PageNo]) -> Option<Vec<Page>> {
        None
    }

    /// Up to `limit` commits after `after`. At least one, unless `after` is a fresh head.
    async fn commits(
        &self,
        volume: &VolumeName,
        after: Lsn,
        limit: usize,
    ) -> Result<Vec<Arc<Commit>>>;

    /// The first commits from after `after` up to the later `upto`, without their writes.
    async fn attributes(
        &self,
        volume: &VolumeName,
        after: Lsn,
        upto: Lsn,
    ) -> Result<Vec<(Head, Attributes)>> {
        let commits = self.commits(volume, after, upto.since(after) as usize).await?;
        Ok(commits.iter().map(|commit| (commit.head, commit.attributes.clone())).collect())
    }

    /// The uploaded writes of a large commit that fall on `pages`, ascending. `lsn` is its LSN.
    async fn bulk_writes(
        &self,
        volume: &VolumeName,
        lsn: Lsn,
        bulk: &Bulk,
        pages: &PageSet,
    ) -> Result<Vec<Write>>;

    /// Commits, or finds that an earlier attempt did. Checks the proposal, and uploads inline
    /// writes that are too large for a slot.
    async fn commit(&self, proposal: Proposal) -> Result<Lsn>;

    /// Makes a volume from a state of another by one commit, or finds that an earlier attempt did.
    async fn fork(&self, request: ForkRequest) -> Result<Lsn>;

    /// Takes writes of any total size, ascending by page and offset, for one commit to come.
    /// They are deleted if that commit conflicts.
    async fn upload(
        &self,
        volume: &VolumeName,
        writes: BoxStream<'static, Result<Vec<Write>>>,
    ) -> Result<Changes>;

    /// Deletes an upload that was never proposed, in the background.
    fn discard(&self, volume: &VolumeName, upload: Bulk);

    /// Starts a transaction, also on a volume that does not exist yet.
    ///
    /// Without `turn` it sees this node's latest state, which may be behind. With it, the call
    /// waits for a turn on the whole volume, sees the tip, and keeps other writers waiting for at
    /// most that long. That tip has every commit that was acknowledged before the call.
    ///
    /// `first_pages` are what a writer will read first. If they are busy, it gets a short turn on
    /// them without asking.
    async fn begin(
        &self,
        volume: &VolumeName,
        turn: Option<Duration>,
        first_pages: &[PageNo],
    ) -> Result<Box<dyn Transaction>>;

    /// [`Service::begin`] without a turn, for a client that can run its transactions in a chained one.
    async fn begin_chainable(
        &self,
        volume: &VolumeName,
        first_pages: &[PageNo],
        _chainer: fencepost_core::Chainer,
    ) -> Result<Box<dyn Transaction>> {
        self.begin(volume, None, first_pages).await
    }

    /// Waits for a turn as [`Service::begin`] does, but may save the question that shows it to be
    /// current. Nobody may be told anything of its state before it has been committed or confirmed.
    async fn begin_unchecked(
        &self,
        volume: &VolumeName,
        turn: Duration,
    ) -> Result<Box<dyn Transaction>> {
        self.begin(volume, Some(turn), &[]).await
    }

    /// The same, but it does not wait for this node's own [reservation](Homes::reserve) to end. Nor
    /// does a full lane hold it back, so its transaction must have been [admitted](Self::admit).
    async fn begin_reserved(
        &self,
        volume: &VolumeName,
        turn: Duration,
    ) -> Result<Box<dyn Transaction>> {
        self.begin_unchecked(volume, turn).await
    }

    /// Waits, or refuses, while the volume's lane rations. It is for the start of a transaction that
    /// will ask for a [reserved turn](Self::begin_reserved) later, when others may be waiting for it.
    async fn admit(&self, _volume: &VolumeName) -> Result<()> {
        Ok(())
    }

    /// Starts a transaction on this node's latest state, for a writer that expects no rival and will
    /// take a turn if it meets one. Its commit waits for nobody's turn: it conflicts at once. With a
    /// `tenure`, it conflicts in any other. `None` if this node is not in close touch with the sequencer.
    fn begin_optimistic(
        &self,
        _volume: &VolumeName,
        _tenure: Option<Tenure>,
    ) -> Option<Box<dyn Transaction>> {
        None
    }

    /// For a client that waits for a turn: the commits from the state that it has to a recent tip,
    /// once this node knows one well past `seen`. `None` if it cannot tell them. It may never answer.
    async fn preview(&self, volume: &VolumeName, have: Have, seen: Lsn) -> Option<CommitsSince>;

    /// Follows volumes from their cursors. The first item is [`FeedItem::Started`].
    async fn follow(&self, request: Follow) -> Result<Feed>;

    /// An empty table for the feeds of one connection. With `None`, each feed delivers all by itself.
    fn cursor_table(&self) -> Option<Arc<dyn CursorTable>> {
        None
    }

    /// Asks the nodes that run a volume's SQL to [attach](fencepost_core::attachment) rows to its next
    /// commits. The request may be lost.
    fn want_rows(&self, _volume: &VolumeName) {}

    /// The volume's LSN when such a request last reached this node, and how long ago that was.
    fn rows_wanted_at(&self, _volume: &VolumeName) -> Option<(Lsn, Duration)> {
        None
    }

    /// Has `keeper` answer for this node in [`Service::find_rows`]. Call it once.
    fn serve_rows(&self, _keeper: std::sync::Weak<dyn RowKeeper>) {}

    /// For each commit, named by the state after it, the rows that a node which writes the volume has
    /// for it. With `may_decode` its home decodes a few that none has. They are unchecked.
    async fn find_rows(
        &self,
        _volume: &VolumeName,
        _commits: &[(Lsn, Checksum)],
        _may_decode: bool,
    ) -> Vec<Option<bytes::Bytes>> {
        Vec::new()
    }

    /// Waits until sales leave the node the time for this. Call it before the work holds anything
    /// that a sale may need.
    async fn await_spare_time(&self, _work: Deferrable<'_>) {}

    /// Fails if this node has confirmed the erasure of that state. Whatever keeps a state's content
    /// for a client, as an open transaction does, must ask before it passes any more of it on.
    fn refuse_erased(&self, _volume: &VolumeName, _state: Lsn) -> Result<()> {
        Ok(())
    }

    /// How many transactions wait on this node for the volume's turn.
    fn waiting(&self, volume: &VolumeName) -> usize;

    /// Where volumes' SQL runs. With `None`, all of it runs here.
    fn homes(&self) -> Option<&dyn Homes> {
        None
    }

    /// The cluster as this node sees it, without I/O.
    fn status(&self) -> Status;
}

/// One attempt at a transaction. Dropping it gives up its turn.
///
/// What it reads is provisional until [`commit`](Self::commit) or [`confirm`](Self::confirm) is done.
#[async_trait]
pub trait Transaction: Send + Sync {
    /// What a proposal made from this attempt must carry as its base.
    fn base(&self) -> Base;

    /// The volume's size as this attempt sees it.
    fn page_count(&self) -> u32;

    /// Set if it runs in a chained turn.
    fn chain_role(&self) -> Option<fencepost_core::ChainRole> {
        None
    }

    /// Notes what its client has shown it of that turn's chain, before it ends. Its base then has those
    /// commits. Outside such a turn it does nothing.
    fn build_on(&mut self, _built_on: fencepost_core::BuiltOn) {}

    /// The commits that it keeps on top of its durable state: those that it began with, and those that
    /// a read has fetched since. Other attempts may have the same.
    fn held(&self) -> [&[Arc<Commit>]; 2] {
        [&[], &[]]
    }

    /// The commits that lead to the state that this attempt sees: from the one that a client has,
    /// if that is a recent durable state, and otherwise from the last durable one.
    async fn commits_since(&self, have: Have) -> Result<CommitsSince>;

    /// Exchanges an attempt that has just begun for one in a turn on the whole volume. If the wait
    /// runs out of time, a prompt call with the same `waiter` goes on from its place in the queue.
    async fn wait_for_turn(
        self: Box<Self>,
        hold: Duration,
        waiter: std::num::NonZeroU64,
    ) -> Result<Box<dyn Transaction>>;

    /// Pages as this attempt sees them, in the order asked for. Those past the end are zeros.
    async fn read(&self, pages: &[PageNo]) -> Result<Vec<Page>>;

    /// The same, or `None` if that would wait for another node or the bucket to bring a page.
    async fn read_cached(&self, pages: &[PageNo]) -> Result<Option<Vec<Page>>> {
        self.read(pages).await.map(Some)
    }

    /// The same in one step, or `None` unless memory has all that it takes.
    fn read_now(&self, _pages: &[PageNo]) -> Option<Vec<Page>> {
        None
    }

    /// Sends a proposal for the first time. After an unknown outcome, use [`Service::commit`].
    ///
    /// On a conflict it waits for a turn of length `retry` on the proposal's pages; without
    /// `retry` the conflict is an error.
    async fn commit(
        self: Box<Self>,
        proposal: Proposal,
        retry: Option<Duration>,
    ) -> Result<Outcome>;

    /// Ends an attempt that writes nothing. It is done once `reads` are known to be durable and
    /// to have been current at some moment since the transaction began.
    async fn confirm(self: Box<Self>, reads: PageSet, retry: Option<Duration>) -> Result<Outcome>;
}

/// The commits from a durable state to the one that an attempt sees.
#[derive(Default)]
pub struct CommitsSince {
    /// The state before them.
    pub from: Head,
    /// In order.
    pub commits: Vec<Arc<Commit>>,
    /// The last durable LSN. The commits after it are provisional.
    pub durable: Lsn,
}

/// How an attempt ended.
pub enum Outcome {
    /// Saved at this LSN; for a confirmation, the reads hold at this LSN.
    Done(Lsn),
    /// It conflicted and will never apply. Run the transaction again on this attempt.
    Again(Box<dyn Transaction>),
}

/// What to follow.
#[derive(Clone, Debug, Default)]
pub struct Follow {
    /// Volumes with their cursors. `None` starts at a fresh head.
    pub cursors: Vec<(VolumeName, Option<Cursor>)>,
    /// Those of them that are waited for if they are yet to be made. Any other such name is refused.
    pub awaited: BTreeSet<VolumeName>,
    /// Also every other volume whose name starts with this, those made later included.
    pub prefix: Option<String>,
    /// Whether those other volumes start at their heads, if they exist already, and not at 0.
    pub prefix_from_head: bool,
    /// Whether a named consumer that does not exist yet starts at the heads. The faces see to that.
    pub start_at_head: bool,
    /// Of all these volumes, only those in a worker's share. Such a feed never ends.
    pub share: Option<fencepost_core::Share>,
    /// Whether commits come as [`FeedItem::Portion`], so that each volume goes at its own pace.
    pub in_portions: bool,
    /// Whether a feed with a prefix leaves damaged shards out, and gives [`FeedItem::Damage`].
    pub partial: bool,
    /// It is asked before the feed takes on more volumes. A refusal ends the feed.
    pub allowance: Option<Arc<dyn Allowance>>,
}

/// The memory that a feed may take.
pub trait Allowance: Send + Sync + std::fmt::Debug {
    /// Counts the feed as one of so many volumes, or refuses.
    fn cover(&self, volumes: usize) -> Result<()>;
}

/// The next commits of one volume, as in [`FeedItem::Commits`].
#[derive(Clone, Debug)]
pub struct Portion {
    /// Their volume.
    pub volume: VolumeName,
    /// Or [`Error::Expired`](fencepost_core::Error::Expired), which then does not end the feed.
    pub commits: Result<Vec<Arc<Commit>>>,
    /// The volume's next portion comes once this is dropped. Other volumes go on meanwhile.
    pub brake: Arc<dyn Brake>,
}

/// See [`Portion::brake`].
pub trait Brake: Send + Sync + std::fmt::Debug {
    /// Says that the volume will wait for long. Its commits then no longer count as the feed's.
    fn lighten(&self);
}

/// A feed does work only while it is polled. An error is its last item.
///
/// A feed without a prefix ends once each of its volumes has delivered a deletion as its head.
pub type Feed = BoxStream<'static, Result<FeedItem>>;

/// Keeps the cursors of a connection's feeds while they are current, so that a new commit is looked up
/// once for all of them, and wakes none.
#[async_trait]
pub trait CursorTable: Send + Sync {
    /// [`Service::follow`], for a feed without portions that has a number of its own. When it is polled
    /// and has nothing more of a volume, it may leave that volume's next commits to the table.
    async fn follow(self: Arc<Self>, feed: u64, request: Follow) -> Result<Feed>;

    /// Offers one volume's new commits to each feed that has left it to the table. `take` says how many
    /// of them it has delivered. The rest come through the feed itself.
    fn poll_offer(&self, cx: &mut Context<'_>, take: &mut dyn FnMut(Offer) -> usize) -> Poll<()>;
}

/// The next commits of one volume in one feed.
pub struct Offer<'a> {
    /// The feed's number.
    pub feed: u64,
    /// Their volume.
    pub volume: &'a VolumeName,
    /// In order. There may be none.
    pub commits: &'a [Arc<Commit>],
}

/// One step of a feed.
#[derive(Clone, Debug)]
pub enum FeedItem {
    /// The cursors from which delivery starts. One that has no commit to come has its checksum.
    Started(Vec<(VolumeName, Cursor)>),
    /// The next commits of one volume: at least one, and the first is its cursor plus one.
    Commits(VolumeName, Vec<Arc<Commit>>),
    /// In their place, with [`Follow::in_portions`].
    Portion(Portion),
    /// The feed has every commit that was acknowledged before its previous heartbeat, or its start.
    /// It moves no cursor.
    Heartbeat,
    /// A sign of life from a feed that has commits still to deliver. It moves no cursor.
    CatchingUp,
    /// With [`Follow::partial`], right after the start: the volumes of a damaged shard are left out.
    /// Such a feed has no [`FeedItem::Heartbeat`], and ends as unavailable once a shard is mended.
    Damage(fencepost_core::Error),
}
