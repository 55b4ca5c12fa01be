//! Starting a feed, and the steps in which it comes.

use std::sync::Arc;

use fencepost_consumers::Cursors;
use fencepost_core::{
    Changes, Commit, Cursor, Error, PageNo, PageSet, Patch, Result, VolumeName, Write, WriteRef,
    check_prefix,
};
use fencepost_service::{Allowance, CursorTable, FeedItem, Follow};
use futures::{StreamExt, future::Either, stream::BoxStream};
use parking_lot::Mutex;

use super::rows::{Merge, RowOptions, take_snapshots};
use super::woken::WorkersFeed;
use super::{CURSOR_BYTES, Caller, LOOKUP_BYTES, RowPart, delivery::Delivery};
use crate::bounds::Ticket;

/// What a feed counts as beside its cursors: its buffers, while its client keeps up.
const FEED_BYTES: usize = 24 << 10;

/// How much of each commit a feed carries.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Detail {
    #[default]
    Numbers,
    Changes,
    Pages,
}

/// What a feed carries of each commit.
pub struct Wanted {
    pub detail: Detail,
    /// If rows come too.
    pub rows: Option<RowOptions>,
}

/// One step of a feed.
pub enum Step {
    /// The first step: the cursors from which delivery starts, and the LSNs of a worker's snapshots.
    Started(Vec<(VolumeName, Cursor)>, Cursors),
    Part(Part),
    /// The volume's next commit has no readable rows. It waits, and the others go on.
    /// Without a name, all volumes of a damaged shard wait.
    Trouble(Option<VolumeName>, Error),
    Heartbeat,
    /// The last step.
    Failed(Error),
}

/// All or some of one commit. A commit's parts follow each other directly, unless they may interleave.
pub struct Part {
    pub volume: VolumeName,
    pub commit: Arc<Commit>,
    pub(super) content: Content,
    /// A commit's rows come before its pages. The last of them share a part with its first pages.
    pub rows: Option<Arc<RowPart>>,
    /// Whether another part of the commit follows.
    pub more: bool,
}

pub(super) enum Content {
    Numbers(Vec<PageNo>),
    /// Those of every page that the commit wrote.
    AllNumbers,
    Writes(Vec<Write>),
    /// The writes that the commit itself carries.
    Inline,
}

impl Part {
    /// Whether it is the commit as it stands, and so the same for every feed with its detail.
    pub fn is_whole_commit(&self) -> bool {
        matches!(self.content, Content::Inline | Content::AllNumbers) && !self.more
    }

    /// Empty if the detail is [`Detail::Numbers`].
    pub fn writes(&self) -> impl Iterator<Item = WriteRef<'_>> {
        self.loaded()
            .iter()
            .map(Write::borrowed)
            .chain(self.carried().into_iter().flat_map(Changes::inline).map(Patch::plain))
    }

    /// The same, each with a share of its bytes.
    pub fn shared_writes(&self) -> impl Iterator<Item = Write> {
        self.loaded()
            .iter()
            .cloned()
            .chain(self.carried().into_iter().flat_map(Changes::inline_shared))
    }

    pub fn write_count(&self) -> usize {
        self.loaded().len() + self.carried().map_or(0, |changes| changes.inline().len())
    }

    fn loaded(&self) -> &[Write] {
        if let Content::Writes(writes) = &self.content { writes } else { &[] }
    }

    /// The commit's own changes, if they are this part's writes.
    pub fn carried(&self) -> Option<&Changes> {
        matches!(self.content, Content::Inline).then_some(&self.commit.changes)
    }

    /// Empty unless the detail is [`Detail::Numbers`].
    pub fn numbers(&self) -> PageSet {
        match &self.content {
            Content::Numbers(pages) => pages.iter().copied().collect(),
            Content::AllNumbers => self.commit.changes.pages(),
            Content::Writes(_) | Content::Inline => PageSet::default(),
        }
    }
}

/// Counts a feed's volumes, beyond the `named` ones of its request.
struct VolumesTicket {
    named: usize,
    ticket: Mutex<Ticket>,
}

impl Allowance for VolumesTicket {
    fn cover(&self, volumes: usize) -> Result<()> {
        self.ticket.lock().resize(volumes.saturating_sub(self.named) * CURSOR_BYTES)
    }
}

impl std::fmt::Debug for VolumesTicket {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("VolumesTicket").finish_non_exhaustive()
    }
}

impl Caller {
    /// Batches of steps. The feed does work only while it is polled.
    pub async fn follow(
        &self,
        request: Follow,
        consumer: Option<&str>,
        wanted: Wanted,
    ) -> Result<BoxStream<'static, Vec<Step>>> {
        let worker = WorkersFeed::of(&request, consumer);
        let delivery = self.open_feed(request, consumer, wanted, None).await?;
        let failed = |error| vec![Step::Failed(error)];
        Ok(match worker {
            Some(worker) => self.while_allowed(worker.deliver(self.clone(), delivery), failed),
            None => self.while_allowed(delivery, failed),
        })
    }

    pub fn cursor_table(&self) -> Option<Arc<dyn CursorTable>> {
        self.service().cursor_table()
    }

    /// [`Caller::follow`] for a stream that ends by itself when this caller's streams must. With a
    /// `table` and its number there, it leaves its current volumes to that if it can.
    pub async fn open_feed(
        &self,
        mut request: Follow,
        consumer: Option<&str>,
        Wanted { detail, mut rows }: Wanted,
        table: Option<(Arc<dyn CursorTable>, u64)>,
    ) -> Result<Delivery> {
        if let Some(prefix) = &mut request.prefix {
            check_prefix(prefix)?;
            *prefix = self.grant().narrow_feed(prefix)?.into();
        }
        request.cursors.iter().try_for_each(|(volume, _)| self.grant().may_read(volume))?;
        let looks_up =
            request.prefix.is_some() || (consumer.is_some() && request.cursors.is_empty());
        let tables_bytes = rows.as_ref().map_or(0, |rows| rows.tables.weight_bytes());
        self.client().seat.admit_feed()?;
        let (named, mut ticket) = (request.cursors.len(), self.admit_stream(FEED_BYTES)?);
        ticket.grow(named * CURSOR_BYTES + tables_bytes)?;
        request.allowance =
            Some(Arc::new(VolumesTicket { named, ticket: ticket.empty_twin().into() }));
        let mut fixed_snapshots = Cursors::new();
        let start = async {
            let fixed = match &rows {
                Some(rows) => self.fixed_snapshots(consumer, &request, rows).await?,
                None => None,
            };
            let new_prefix = self.resume(consumer, &mut request).await?;
            // A worker reports an expired volume, as a feed of rows does.
            let ends_at_expiry = rows.is_none() && request.share.is_none();
            let begin = async |first: Option<&FeedItem>| {
                let Some((name, prefix)) = consumer.zip(new_prefix) else { return Ok(()) };
                let needed = match first {
                    Some(FeedItem::Started(cursors)) if ends_at_expiry => cursors.clone(),
                    _ => Vec::new(),
                };
                self.begin_prefix(name, &prefix, needed.into_iter().collect()).await
            };
            // A worker resumes with the cursors of its share alone, which may have none.
            if !(request.share.is_some() && consumer.is_none() && request.cursors.is_empty()) {
                check_cursors(&request)?;
            }
            let table =
                table.filter(|_| rows.as_ref().is_none_or(RowOptions::takes_rows_as_attached));
            let follow = |request| match table {
                Some((table, number)) => table.follow(number, request),
                None => self.service().follow(request),
            };
            let Some(mut options) = rows.take() else {
                let mut feed = follow(request).await?;
                let first = feed.next().await.transpose()?;
                begin(first.as_ref()).await?;
                return Ok((first, Either::Left(feed)));
            };
            let is_single =
                request.cursors.len() == 1 && request.prefix.is_none() && request.share.is_none();
            options.reports_troubles &= !is_single;
            if let Some(fixed) = fixed {
                options.snapshots.fix(&mut request, fixed);
            }
            let has_snapshot = options.snapshots.prepare(&mut request)?;
            let mut feed = follow(Follow { in_portions: true, ..request }).await?;
            let (mut first, mut snapshots) = (feed.next().await.transpose()?, Vec::new());
            if let Some(FeedItem::Started(cursors)) = &mut first {
                cursors.iter().for_each(|(volume, _)| self.service().want_rows(volume));
                if let ([(volume, cursor)], true) = (&cursors[..], is_single) {
                    self.check_database(volume, *cursor).await?;
                }
                snapshots = take_snapshots(cursors, has_snapshot);
                fixed_snapshots = options.snapshots.fixed_for(cursors);
            }
            begin(first.as_ref()).await?;
            let merge = Merge::new(self.clone(), consumer, feed, options, snapshots);
            Ok((first, Either::Right(Box::new(merge))))
        };
        let address = self.client().address;
        let name = consumer.map_or(address.to_string(), |name| format!("{name} at {address}"));
        let (first, feed) = self.answer(if looks_up { LOOKUP_BYTES } else { 0 }, start).await?;
        let watch = self.observer().watch(name);
        Ok(Delivery::new(self.clone(), detail, first, fixed_snapshots, feed, watch, ticket))
    }
}

pub(super) fn check_cursors(request: &Follow) -> Result<()> {
    let mut volumes: Vec<_> = request.cursors.iter().map(|(volume, _)| volume).collect();
    volumes.sort_unstable();
    if let Some(pair) = volumes.windows(2).find(|pair| pair[0] == pair[1]) {
        return Err(Error::Invalid(format!("{} has two cursors; give it one", pair[0])));
    }
    if volumes.is_empty() && request.prefix.is_none() {
        return Err(Error::Invalid("a feed needs at least one volume, or a prefix".into()));
    }
    Ok(())
}
