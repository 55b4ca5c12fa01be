//! Adds to a feed the rows that each of its commits changed.

mod attached;
mod attaching;
mod backlog;
mod kept;
mod merge;
mod packing;
mod shared;
mod skips;
mod snapshot;

use std::sync::{Arc, OnceLock, Weak};
use std::{pin::pin, time::Duration};

use async_stream::try_stream;
use async_trait::async_trait;
use fencepost_core::rows::{Origin, Row, Rows};
use fencepost_core::{
    Commit, Cursor, Error, Head, Lsn, PAGE_BYTES, Page, PageNo, Result, VolumeName,
};
use fencepost_proto::{RowDecoder, encode_rows};
use fencepost_rows::{Reader, Source, Tables, check_header};
use fencepost_service::{At, FeedItem};
use futures::future::OptionFuture;
use futures::stream::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::{runtime::Handle, time::sleep};

use super::Caller;
use super::streams::{now_or_on, taken_by_client};
use crate::bounds::Hold;
use attaching::Attacher;
pub use merge::Merge;
use shared::Parts;
pub use shared::{Decoders, is_old};
pub use snapshot::{Snapshots, take_snapshots};

/// How often a feed asks for room to decode a large commit.
const ROOM_GAP: Duration = Duration::from_millis(250);
/// What decoding a large commit counts as: the pages that a reader keeps of both states, and rows.
const LARGE_COMMIT_BYTES: usize = 48 << 20;
/// What it counts as at least, however small the volume is.
const LARGE_COMMIT_BYTES_MIN: usize = 2 << 20;
/// Rows take about so many times as much memory as their protobuf.
const DECODED_FACTOR: usize = 3;

/// Which rows a feed carries, and how.
#[derive(Default)]
pub struct RowOptions {
    pub tables: Tables,
    /// Whether a volume whose rows cannot be read is reported and waits. Otherwise it ends the feed.
    pub reports_troubles: bool,
    /// Whether other volumes' parts may come between those of one commit.
    pub interleaves: bool,
    pub snapshots: Snapshots,
    /// Whether the feed needs only [`RowPart::protobuf`], and never [`RowPart::rows`].
    pub sends_protobuf: bool,
}

impl RowOptions {
    /// Whether a commit's attached rows can be sent as they are, and as soon as they come.
    pub(super) fn takes_rows_as_attached(&self) -> bool {
        self.tables.are_all() && !self.snapshots.has_any()
    }
}

/// Some or all of a commit's rows. Feeds share it, and so its encodings too.
pub struct RowPart {
    /// This or `protobuf` is set from the start.
    rows: OnceLock<Rows>,
    pub is_last: bool,
    /// Roughly the memory that the rows take.
    pub bytes: usize,
    pub json: OnceLock<String>,
    protobuf: OnceLock<Box<[u8]>>,
}

/// One step of a feed with rows.
pub enum Item {
    /// Anything but commits.
    Plain(FeedItem),
    Rows(VolumeName, Arc<Commit>, Arc<RowPart>),
    /// The volume waits before its next commit.
    Trouble(VolumeName, Error),
}

/// One volume's wanted tables, as one caller reads them.
#[derive(Clone)]
struct Database {
    caller: Caller,
    volume: VolumeName,
    tables: Tables,
    /// The node's own threads.
    runtime: Handle,
    bulk: Arc<Bulk>,
}

/// The large commits and long runs of one feed.
struct Bulk {
    /// The bytes that it has for large commits.
    room: Semaphore,
    /// One volume at a time decodes its next run while the last is sent. More overlap by themselves.
    ahead: Semaphore,
    /// Of those that are being decoded. While the client reads one, the others wait for no client.
    holds: Mutex<Vec<Weak<Hold>>>,
}

impl Bulk {
    fn new(bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            room: Semaphore::new(bytes),
            ahead: Semaphore::new(1),
            holds: Mutex::default(),
        })
    }

    fn note_taken(&self, bytes: usize) {
        self.holds.lock().retain(|hold| hold.upgrade().inspect(|it| it.moved(bytes)).is_some());
    }
}

impl RowPart {
    fn new((rows, is_last): (Rows, bool)) -> Arc<Self> {
        let statements =
            rows.schema.iter().flat_map(|change| change.before.iter().chain(&change.after));
        let bytes =
            statements.map(String::len).chain(rows.rows.iter().map(Row::weight_bytes)).sum();
        let (rows, (json, protobuf)) = (rows.into(), Default::default());
        Arc::new(Self { rows, is_last, bytes, json, protobuf })
    }

    /// A part as another node has encoded it. Most feeds send it on like that.
    fn encoded(protobuf: Vec<u8>, is_last: bool) -> Arc<Self> {
        let (bytes, (rows, json)) = (DECODED_FACTOR * protobuf.len(), Default::default());
        Arc::new(Self { rows, is_last, bytes, json, protobuf: protobuf.into_boxed_slice().into() })
    }

    fn decode(&self) -> Result<()> {
        if self.rows.get().is_none() {
            let unreadable = || Error::Unavailable("another node's rows cannot be read".into());
            _ = self
                .rows
                .set(RowDecoder::default().decode(self.protobuf()).ok_or_else(unreadable)?);
        }
        Ok(())
    }

    pub fn rows(&self) -> &Rows {
        self.rows.get().expect("a feed that needs them has had them decoded")
    }

    pub fn protobuf(&self) -> &[u8] {
        self.protobuf.get_or_init(|| encode_rows(self.rows()).into())
    }
}

impl Caller {
    /// Lets the feed of a volume that is no database fail at its start, when it can still have a
    /// status code. What counts is the state after its first commit, if there is one yet.
    pub(super) async fn check_database(&self, volume: &VolumeName, cursor: Cursor) -> Result<()> {
        let read = async |lsn| self.service().read(volume, At::Lsn(lsn), &[0]).await;
        let read = match read(cursor.lsn.next()).await {
            Err(Error::NoSuchLsn { .. }) => read(cursor.lsn).await,
            read => read,
        };
        // An empty volume is an empty database. The feed itself meets any other failure.
        let checked = read.map_or(Ok(()), |(head, first)| check_header(&first[0], head.lsn));
        match checked {
            Err(_) if self.has_rows(volume, At::Head).await? => Ok(()),
            checked => checked.map_err(naming(volume)),
        }
    }

    /// Whether the volume is a database in that state, be it an empty or a deleted one.
    async fn has_rows(&self, volume: &VolumeName, at: At) -> Result<bool> {
        match self.service().read(volume, at, &[0]).await {
            Ok((head, first)) => Ok(check_header(&first[0], head.lsn).is_ok()),
            Err(Error::NoSuchVolume { .. } | Error::NoSuchPage { .. }) => Ok(true),
            Err(error) => Err(error),
        }
    }
}

impl Database {
    fn new(caller: &Caller, volume: &VolumeName, tables: &Tables, bulk: &Arc<Bulk>) -> Self {
        let (caller, volume, tables) = (caller.clone(), volume.clone(), tables.clone());
        Self { caller, volume, tables, runtime: Handle::current(), bulk: bulk.clone() }
    }

    /// The rows of consecutive commits.
    fn parts(&self, mut rest: &[Arc<Commit>]) -> impl Stream<Item = Result<Item>> {
        try_stream! {
            let (may_decode_ahead, mut ahead) = (self.bulk.ahead.try_acquire(), None);
            while !rest.is_empty() {
                let run: Vec<_> = match OptionFuture::from(ahead.take()).await {
                    Some(Ok(run)) => run,
                    None | Some(Err(_)) => self.run(rest).await?,
                };
                let later = &rest[run.len()..];
                if may_decode_ahead.is_ok() && later.first().is_some_and(|next| is_old(next)) {
                    let (this, later) = (self.clone(), later.to_vec());
                    let backlog = &self.caller.node().decoders.backlog;
                    ahead = Some(backlog.run(async move { this.decoded(&later).await }));
                }
                'commits: for parts in run {
                    let commit = rest.split_off_first().expect("each is a commit's");
                    let mut sent = 0;
                    while let Some(part) = parts.get(sent) {
                        let is_last = part.is_last;
                        yield Item::Rows(self.volume.clone(), commit.clone(), part);
                        if is_last {
                            continue 'commits;
                        }
                        sent += 1;
                    }
                    for await item in self.large(commit, sent) {
                        yield item?;
                    }
                }
            }
        }
    }

    /// The rows of the first of some consecutive commits, and maybe of more.
    async fn run(&self, commits: &[Arc<Commit>]) -> Result<Vec<Parts>> {
        let first = &commits[0];
        let origin = first.attributes.is_snapshot().then_some(Origin::Snapshot);
        let run = match origin {
            None => self.decoded(commits).await,
            // No other feed is likely to want the same snapshot.
            Some(_) => self.check_header(first.head).await.map(|()| vec![Parts::Many(Weak::new())]),
        };
        match run {
            Err(Error::NotADatabase(_)) if self.is_stray(first).await? => {
                Ok(vec![Parts::One(RowPart::new((Rows { origin, ..Rows::default() }, true)))])
            }
            run => run,
        }
    }

    async fn check_header(&self, state: Head) -> Result<()> {
        match state.page_count {
            0 => Ok(()),
            _ => check_header(&self.read(state.lsn, &[0]).await?[0], state.lsn),
        }
    }

    /// Whether a commit that leaves no database can pass without rows. It must have lost none, and
    /// the volume must since have been deleted or made a database.
    async fn is_stray(&self, commit: &Commit) -> Result<bool> {
        let has_rows = |at| self.caller.has_rows(&self.volume, at);
        let before = At::Lsn(commit.lsn().previous());
        Ok((commit.page_count_before == 0 || !has_rows(before).await?)
            && has_rows(At::Head).await?)
    }

    /// The parts of a commit that is too large to be shared, after those already `sent`.
    fn large(&self, commit: &Arc<Commit>, sent: usize) -> impl Stream<Item = Result<Item>> {
        try_stream! {
            // A commit that has begun cannot wait for others of its feed, which may wait for its end.
            let _room = match sent {
                0 => Some(self.bulk.room.acquire_many(large_bytes(commit) as u32).await),
                _ => None,
            };
            let (sender, mut parts) = mpsc::channel(1);
            let backlog = &self.caller.node().decoders.backlog;
            let decoding = backlog.run(self.clone().send_large(commit.clone(), sent, sender));
            while let Some(part) = parts.recv().await {
                yield Item::Rows(self.volume.clone(), commit.clone(), part);
            }
            decoding.await?;
        }
    }

    /// All feeds of a volume get here at once, so they take turns and are not refused.
    async fn room(&self, bytes: usize) -> Hold {
        loop {
            match self.caller.client().transfer(bytes) {
                Ok(hold) => return hold,
                Err(_) => sleep(ROOM_GAP).await,
            }
        }
    }

    /// Decodes a commit for one feed, as fast as that takes the parts after those already `sent`.
    async fn send_large(
        self,
        commit: Arc<Commit>,
        sent: usize,
        to: mpsc::Sender<Arc<RowPart>>,
    ) -> Result<()> {
        let hold = Arc::new(self.room(large_bytes(&commit)).await);
        self.bulk.holds.lock().push(Arc::downgrade(&hold));
        let mut reader = Reader::new(self.tables.clone());
        let parts = pin!(reader.rows(&self, &commit).enumerate());
        let mut parts = taken_by_client(parts, hold);
        while let Some((number, part)) = parts.next().await {
            let part = part?;
            if number >= sent && to.send(RowPart::new(part)).await.is_err() {
                break;
            }
        }
        Ok(())
    }
}

#[async_trait]
impl Source for Database {
    async fn read(&self, lsn: Lsn, pages: &[PageNo]) -> Result<Vec<Page>> {
        let (caller, volume, pages) = (self.caller.clone(), self.volume.clone(), pages.to_vec());
        let read = async move { Ok(caller.service().read(&volume, At::Lsn(lsn), &pages).await?.1) };
        now_or_on(&self.runtime, read).await
    }

    async fn run_sqlite(&self, work: Box<dyn FnOnce() + Send>) {
        self.caller.node().decoders.backlog.run_sqlite(work).await;
    }
}

/// What decoding a large commit counts as.
fn large_bytes(commit: &Commit) -> usize {
    let pages = commit.page_count_before as usize + commit.head.page_count as usize;
    (LARGE_COMMIT_BYTES_MIN + pages * PAGE_BYTES).min(LARGE_COMMIT_BYTES)
}

/// Adds the volume to an error about its rows, as a feed may have many.
fn naming(volume: &VolumeName) -> impl Fn(Error) -> Error {
    move |mut error| {
        if let Error::NotADatabase(why) | Error::MalformedDatabase(why) | Error::TooLarge(why) =
            &mut error
        {
            *why = format!("{volume}: {why}");
        }
        error
    }
}
