//! Adds to a feed the rows that each of its commits changed.

mod backlog;
mod shared;

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::{pin::pin, task::Poll, time::Duration};

use async_stream::try_stream;
use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::rows::{Row, Rows};
use fencepost_core::{Commit, Cursor, Error, Lsn, Page, PageNo, Result, VolumeName};
use fencepost_rows::{Reader, Source, Tables, check_header};
use fencepost_service::{At, Feed, FeedItem};
use futures::stream::{BoxStream, Stream, StreamExt};
use tokio::time::{sleep, timeout};
use tokio::{runtime::Handle, sync::mpsc};

use super::streams::{detached_on, taken_by_client};
use super::{Caller, detached};
pub use shared::Decoders;

/// While rows take long to find, a feed shows this often that it is alive.
const HEARTBEAT_GAP: Duration = Duration::from_secs(2);
/// The volumes of one feed that are decoded at once, as each may wait for the bucket.
const VOLUMES_AHEAD: usize = 16;
/// No more of them are started once their commits take this much.
const AHEAD_BYTES_MAX: usize = 512 << 10;
/// How often a feed asks for room to decode a large commit.
const ROOM_GAP: Duration = Duration::from_millis(250);
/// What decoding a large commit counts as: the pages that a reader keeps of both states, and rows.
const LARGE_COMMIT_BYTES: usize = 48 << 20;

/// Some or all of a commit's rows. Feeds share it, and so its encodings too.
pub struct RowPart {
    pub rows: Rows,
    pub is_last: bool,
    /// Roughly the memory that the rows take.
    pub bytes: usize,
    pub json: OnceLock<String>,
    pub protobuf: OnceLock<Bytes>,
}

/// One step of a feed with rows.
pub enum Item {
    /// Anything but commits.
    Plain(FeedItem),
    Rows(VolumeName, Arc<Commit>, Arc<RowPart>),
}

/// One volume's wanted tables, as one caller reads them.
#[derive(Clone)]
struct Database {
    caller: Caller,
    volume: VolumeName,
    tables: Tables,
    /// The node's own threads.
    runtime: Handle,
}

impl RowPart {
    fn new((rows, is_last): (Rows, bool)) -> Arc<Self> {
        let statements =
            rows.schema.iter().flat_map(|change| change.before.iter().chain(&change.after));
        let bytes =
            statements.map(String::len).chain(rows.rows.iter().map(Row::weight_bytes)).sum();
        Arc::new(Self { rows, is_last, bytes, json: OnceLock::new(), protobuf: OnceLock::new() })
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
        read.map_or(Ok(()), |(head, first)| {
            check_header(&first[0], head.lsn).map_err(naming(volume))
        })
    }

    pub(super) fn with_rows(
        self,
        mut feed: Feed,
        tables: Tables,
    ) -> BoxStream<'static, Result<Item>> {
        let database = move |volume: &VolumeName| Database {
            caller: self.clone(),
            volume: volume.clone(),
            tables: tables.clone(),
            runtime: Handle::current(),
        };
        Box::pin(try_stream! {
            // What the feed has ready, each with the task that starts on its rows.
            let mut ready = VecDeque::new();
            let mut volumes = Vec::new();
            while let Some(item) = feed.next().await {
                let (mut next, mut bytes) = (Poll::Ready(Some(item)), 0);
                volumes.clear();
                while let Poll::Ready(Some(item)) = next {
                    let (mut goes_on, mut ahead) = (false, None);
                    if let Ok(FeedItem::Commits(volume, commits)) = &item && !volumes.contains(volume) {
                        if !volumes.is_empty() {
                            let (database, commits) = (database(volume), commits.clone());
                            ahead = Some(detached(async move { database.decoded(&commits).await.map(drop) }));
                        }
                        volumes.push(volume.clone());
                        bytes += commits.iter().map(|commit| commit.weight_bytes()).sum::<usize>();
                        goes_on = volumes.len() < VOLUMES_AHEAD && bytes < AHEAD_BYTES_MAX;
                    }
                    ready.push_back((item, ahead));
                    next = if goes_on { futures::poll!(feed.next()) } else { Poll::Pending };
                }
                while let Some((item, _ahead)) = ready.pop_front() {
                    let (volume, commits) = match item? {
                        FeedItem::Commits(volume, commits) => (volume, commits),
                        other => {
                            yield Item::Plain(other);
                            continue;
                        }
                    };
                    let mut parts = pin!(database(&volume).parts(commits));
                    loop {
                        match timeout(HEARTBEAT_GAP, parts.next()).await {
                            Ok(Some(part)) => yield part.map_err(naming(&volume))?,
                            Ok(None) => break,
                            Err(_) => yield Item::Plain(FeedItem::CatchingUp),
                        }
                    }
                }
                if next.is_ready() {
                    break;
                }
            }
        })
    }
}

impl Database {
    /// The rows of consecutive commits.
    fn parts(self, commits: Vec<Arc<Commit>>) -> impl Stream<Item = Result<Item>> {
        try_stream! {
            let mut rest = &commits[..];
            while !rest.is_empty() {
                'commits: for parts in self.decoded(rest).await? {
                    let commit = rest.split_off_first().expect("each is a commit's");
                    let item = |part| Item::Rows(self.volume.clone(), commit.clone(), part);
                    let mut sent = 0;
                    while let Some(part) = parts.get(sent) {
                        let is_last = part.is_last;
                        yield item(part);
                        if is_last {
                            continue 'commits;
                        }
                        sent += 1;
                    }
                    let (sender, mut parts) = mpsc::channel(1);
                    let backlog = &self.caller.node().decoders.backlog;
                    let decoding = backlog.run(self.clone().send_large(commit.clone(), sent, sender));
                    while let Some(part) = parts.recv().await {
                        yield item(part);
                    }
                    decoding.await?;
                }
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
        // All feeds of a volume get here at once, so they take turns and are not refused.
        let hold = loop {
            match self.caller.client().transfer(LARGE_COMMIT_BYTES) {
                Ok(hold) => break hold,
                Err(_) => sleep(ROOM_GAP).await,
            }
        };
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
        // Waiting for a task also keeps a long walk through pages in memory from holding its thread.
        detached_on(&self.runtime, read).await
    }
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
