//! Runs the volumes of one feed side by side.
//!
//! Each portion of commits becomes a stream of its own, and the feed delivers from whichever has
//! something. The engine keeps a volume's next portion back until that stream is dropped, so a volume
//! that is slow, or in trouble, costs the others nothing.

use std::collections::BTreeSet;
use std::task::{Context, Poll, ready};
use std::{future::pending, pin::Pin, sync::Arc, time::Duration};

use async_stream::try_stream;
use fencepost_core::{Commit, Error, Lsn, Result, VolumeName};
use fencepost_service::{At, Brake, Deferrable, Feed, FeedItem, Portion};
use futures::stream::{BoxStream, FuturesUnordered, StreamFuture};
use futures::{FutureExt, Stream, StreamExt};
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, sleep};

use super::skips::SkipWatch;
use super::{Bulk, Caller, Database, Item, LARGE_COMMIT_BYTES, RowOptions, is_old, naming};
use crate::api::delivery::HEARTBEAT_GAP;

/// The volumes of one feed that catch up at once, as each mostly waits for the bucket. A volume that
/// is level needs no place among them. As many again are at their snapshots.
const CATCHING_UP_MAX: usize = 256;
/// The largest commits that a feed which interleaves has under way at once. Any other feed has room
/// for one, or for several smaller ones, as the rest could only wait and hold memory.
const INTERLEAVED_MAX: usize = 3;
/// How often a volume that is no database is checked for having been deleted.
const STRAY_GAP: Duration = Duration::from_secs(2);

/// One volume's next items.
type Items = BoxStream<'static, Result<Item>>;

/// What makes them.
struct Strand {
    database: Database,
    /// It needs one for a snapshot, or for old commits.
    places: Arc<Semaphore>,
    reports_troubles: bool,
}

pub struct Merge {
    caller: Caller,
    options: RowOptions,
    /// `None` once it has ended.
    feed: Option<Feed>,
    strands: FuturesUnordered<StreamFuture<Items>>,
    /// The strand that is inside a commit, unless the client takes those interleaved.
    speaking: Option<Items>,
    /// The volumes whose snapshots are still to come, each with its LSN and the portion that follows.
    snapshots: FxHashMap<VolumeName, (Lsn, Option<Portion>)>,
    /// Those of them that have no strand yet. A strand takes kilobytes, and a chain may have a million.
    unstarted: BTreeSet<VolumeName>,
    /// Those that have one, and have had no trouble.
    running: BTreeSet<VolumeName>,
    /// If those are a worker's.
    skips: Option<SkipWatch>,
    catching_up: Arc<Semaphore>,
    /// Sales' misses would queue behind the reads of any more.
    at_snapshots: Arc<Semaphore>,
    bulk: Arc<Bulk>,
    heartbeats: Interval,
}

impl Merge {
    /// `snapshots` are the states that come whole, before the commits that the feed has after them.
    pub fn new(
        caller: Caller,
        consumer: Option<&str>,
        feed: Feed,
        options: RowOptions,
        snapshots: Vec<(VolumeName, Lsn)>,
    ) -> Self {
        let mut heartbeats = interval_at(Instant::now() + HEARTBEAT_GAP, HEARTBEAT_GAP);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let large = if options.interleaves { INTERLEAVED_MAX } else { 1 };
        let mut merge = Self {
            caller,
            skips: consumer.filter(|_| options.snapshots.are_fixed).map(SkipWatch::new),
            options,
            feed: Some(feed),
            strands: FuturesUnordered::new(),
            speaking: None,
            snapshots: FxHashMap::default(),
            unstarted: BTreeSet::new(),
            running: BTreeSet::new(),
            catching_up: Semaphore::new(CATCHING_UP_MAX).into(),
            at_snapshots: Semaphore::new(CATCHING_UP_MAX).into(),
            bulk: Bulk::new(large * LARGE_COMMIT_BYTES),
            heartbeats,
        };
        merge.snapshots.extend(snapshots.iter().map(|(it, lsn)| (it.clone(), (*lsn, None))));
        let mut volumes = snapshots.into_iter().map(|(volume, _)| volume);
        volumes.by_ref().take(CATCHING_UP_MAX).for_each(|volume| merge.start_snapshot(volume));
        merge.unstarted = volumes.collect();
        merge
    }

    fn start_snapshot(&mut self, volume: VolumeName) {
        let strand = self.strand(&volume, &self.at_snapshots).snapshot(self.snapshots[&volume].0);
        self.strands.push(strand.boxed().into_future());
        self.running.insert(volume);
    }

    /// Call it when a volume's commit has ended or is in trouble, as that may be its snapshot.
    fn start_next_snapshot(&mut self, after: &VolumeName) {
        if self.running.remove(after)
            && self.running.len() < CATCHING_UP_MAX
            && let Some(volume) = self.unstarted.pop_first()
        {
            self.start_snapshot(volume);
        }
    }

    fn strand(&self, volume: &VolumeName, places: &Arc<Semaphore>) -> Strand {
        Strand {
            database: Database::new(&self.caller, volume, &self.options.tables, &self.bulk),
            places: places.clone(),
            reports_troubles: self.options.reports_troubles,
        }
    }

    fn start(&mut self, portion: Portion) {
        // The engine has room for only so many volumes that wait.
        if let Some(volume) = self.unstarted.take(&portion.volume) {
            self.start_snapshot(volume);
        }
        if let Some((_, next)) = self.snapshots.get_mut(&portion.volume) {
            return *next = Some(portion);
        }
        let strand = self
            .strand(&portion.volume, &self.catching_up)
            .rows(portion.commits, Some(portion.brake));
        self.strands.push(strand.boxed().into_future());
    }

    fn poll_strands(&mut self, cx: &mut Context<'_>) -> Poll<Result<Item>> {
        loop {
            let (item, strand) = match &mut self.speaking {
                Some(strand) => (ready!(strand.poll_next_unpin(cx)), self.speaking.take()),
                None => match ready!(self.strands.poll_next_unpin(cx)) {
                    Some((item, strand)) => (item, Some(strand)),
                    None => return Poll::Pending,
                },
            };
            let Some(item) = item else { continue };
            if let Ok(Item::Rows(.., part)) = &item {
                self.bulk.note_taken(part.bytes);
                if !self.options.sends_protobuf {
                    part.decode()?;
                }
            }
            match &item {
                Ok(Item::Rows(_, _, part)) if !part.is_last && !self.options.interleaves => {
                    self.speaking = strand;
                    return Poll::Ready(item);
                }
                Ok(Item::Rows(volume, _, part)) if part.is_last => {
                    self.start_next_snapshot(volume);
                    self.snapshots
                        .remove(volume)
                        .and_then(|it| it.1)
                        .into_iter()
                        .for_each(|p| self.start(p));
                }
                Ok(Item::Trouble(volume, _)) => {
                    self.start_next_snapshot(volume);
                    if let Some((skips, (lsn, _))) =
                        self.skips.as_mut().zip(self.snapshots.get(volume))
                    {
                        skips.add(volume.clone(), *lsn);
                    }
                }
                _ => {}
            }
            self.strands.extend(strand.map(StreamExt::into_future));
            return Poll::Ready(item);
        }
    }
}

impl Stream for Merge {
    type Item = Result<Item>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Item>>> {
        while let Some(Poll::Ready(item)) = self.feed.as_mut().map(|feed| feed.poll_next_unpin(cx))
        {
            match item {
                Some(Ok(FeedItem::Portion(portion))) => self.start(portion),
                Some(other) => return Poll::Ready(Some(other.map(Item::Plain))),
                None => self.feed = None,
            }
        }
        if let Self { skips: Some(skips), caller, .. } = &mut *self
            && let Poll::Ready(moved) = skips.poll_skip(caller, cx)
        {
            return Poll::Ready(Some(Err(moved)));
        }
        if let Poll::Ready(item) = self.poll_strands(cx) {
            return Poll::Ready(Some(item));
        }
        // The engine's feed has heartbeats of its own until it ends.
        match self.feed {
            Some(_) => Poll::Pending,
            None if self.strands.is_empty() && self.speaking.is_none() => Poll::Ready(None),
            None => {
                self.heartbeats.poll_tick(cx).map(|_| Some(Ok(Item::Plain(FeedItem::CatchingUp))))
            }
        }
    }
}

impl Strand {
    /// All rows at `lsn`, as one commit's.
    fn snapshot(self, lsn: Lsn) -> impl Stream<Item = Result<Item>> {
        let start = async move {
            let Database { caller, volume, .. } = &self.database;
            let place = self.places.acquire().await;
            let head = caller.service().head(volume, At::Lsn(lsn)).await;
            drop(place);
            if let Ok(head) = &head {
                let work = Deferrable::Decoding { volume, commits: 1, cold_pages: head.page_count };
                caller.service().await_spare_time(work).await;
            }
            self.rows(head.map(|head| vec![fencepost_rows::snapshot(head).into()]), None)
        };
        start.flatten_stream()
    }

    /// The rows of consecutive commits. In trouble it does not end, and so keeps the brake on.
    fn rows(
        self,
        commits: Result<Vec<Arc<Commit>>>,
        brake: Option<Arc<dyn Brake>>,
    ) -> impl Stream<Item = Result<Item>> {
        let (mut rest, mut failure) = commits.map_or_else(|e| (Vec::new(), Some(e)), |c| (c, None));
        try_stream! {
            let database = &self.database;
            loop {
                let mut done = 0;
                let is_behind = brake.is_none() || rest.first().is_some_and(|next| is_old(next));
                let place = if is_behind { Some(self.places.acquire().await) } else { None };
                for await item in database.parts(&rest) {
                    match item {
                        Ok(item) => {
                            done += usize::from(matches!(&item, Item::Rows(.., part) if part.is_last));
                            yield item;
                        }
                        Err(error) => failure = Some(error),
                    }
                }
                drop(place);
                let Some(error) = failure.take().map(naming(&database.volume)) else { break };
                let may_pass = matches!(error, Error::NotADatabase(_));
                if !(self.reports_troubles && error.is_trouble()) {
                    Err(error.clone())?;
                }
                yield Item::Trouble(database.volume.clone(), error);
                brake.iter().for_each(|brake| brake.lighten());
                if !may_pass {
                    drop(rest);
                    break pending().await;
                }
                rest.drain(..done);
                while !database.is_stray(&rest[0]).await.unwrap_or(false) {
                    sleep(STRAY_GAP).await;
                }
            }
        }
    }
}
