//! Turns a feed's commits into parts of bounded size, at the detail asked for, in batches.

mod look_ahead;

use std::task::{Context, Poll, ready};
use std::{collections::VecDeque, iter, mem, pin::Pin, sync::Arc, time::Duration};

use fencepost_consumers::Cursors;
use fencepost_core::{
    Changes, Commit, Error, Lsn, PAGE_BYTES, PageNo, Patch, Result, VolumeName, Write,
};
use fencepost_history::upload_stretches;
use fencepost_service::{At, Feed, FeedItem, Service};
use futures::future::{BoxFuture, Either};
use futures::stream::MapOk;
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use tokio::time::{sleep, timeout};

use self::look_ahead::LookAhead;
use super::Caller;
use super::feed::{Content, Detail, Part, Step};
use super::rows::{Item, Merge, RowPart};
use super::shifts::ShiftedRun;
use super::streams::{chunks, detached, images};
use crate::bounds::{Hold, Ticket};
use crate::observe::Watch;

/// Page numbers in one part.
pub const NUMBERS_AT_ONCE: usize = 1 << 16;
/// Pages loaded for one part, and parts loaded ahead: a stalled feed holds 4 MiB of them at most.
const PAGES_AT_ONCE: usize = 64;
const PARTS_AHEAD: usize = 16;
/// Blocks of an upload in one part: as much as those pages, or twice that in tiny writes.
const BLOCKS_AT_ONCE: usize = 2;
/// Writes in one part, however small they are.
const WRITES_AT_ONCE: usize = 256;
/// Steps that are ready leave together, up to about this size. A batch never waits for more.
const BATCH_BYTES: usize = 64 << 10;
/// While pages or rows take long to find, a feed shows this often that it is alive.
pub const HEARTBEAT_GAP: Duration = Duration::from_secs(2);
/// Each needs a fresh head within this time. A client takes a few seconds more for silence.
const PROOF_TIME_MAX: Duration = Duration::from_secs(4);

/// A feed without rows, or one with them.
type Items = Either<MapOk<Feed, fn(FeedItem) -> Item>, Box<Merge>>;

type Plan = Box<dyn Iterator<Item = Planned> + Send>;

enum Planned {
    Ready(Step),
    /// A part with the numbers of the pages whose bytes it needs.
    Unloaded(Part, Vec<PageNo>),
    Shifted(VolumeName, ShiftedRun),
    /// It counts against the node's buffers, as it waits for the parts before it to be read.
    Loading {
        volume: VolumeName,
        parts: BoxFuture<'static, Result<Vec<Part>>>,
        bytes: usize,
        _hold: Hold,
    },
}

impl Planned {
    /// What it counts as while it loads.
    fn load_bytes(&self) -> usize {
        match self {
            Self::Ready(_) => 0,
            Self::Unloaded(_, pages) => pages.len().min(PAGES_AT_ONCE) * PAGE_BYTES,
            Self::Shifted(_, run) => run.weight_bytes(),
            Self::Loading { bytes, .. } => *bytes,
        }
    }
}

pub struct Delivery {
    caller: Caller,
    detail: Detail,
    /// `None` once it has ended.
    feed: Option<Items>,
    /// The next steps of the feed's last item.
    planned: VecDeque<Planned>,
    /// The rest of them, which are made only when needed, as they list every page of their commits.
    unplanned: Plan,
    /// The last item's commits. Those that are whole need no plan, up to the first that is not.
    commits: Option<(VolumeName, VecDeque<Arc<Commit>>)>,
    look_ahead: LookAhead,
    /// They leave with the next part.
    rows: Option<Arc<RowPart>>,
    /// They leave with the first step.
    fixed_snapshots: Cursors,
    /// While a part loads, the engine's feed is not read, and so gives no heartbeats.
    heartbeat: Option<BoxFuture<'static, Result<()>>>,
    pub watch: Arc<Watch>,
    _ticket: Ticket,
}

impl Stream for Delivery {
    type Item = Vec<Step>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Vec<Step>>> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let bytes_max = self.batch_bytes();
        while bytes < bytes_max {
            match self.poll_step(cx) {
                Poll::Ready(Some(step)) => {
                    bytes += weigh(&step);
                    batch.push(step);
                }
                idle if batch.is_empty() => return idle.map(|_| None),
                _ => break,
            }
        }
        Poll::Ready(Some(batch))
    }
}

impl Delivery {
    pub fn new(
        caller: Caller,
        detail: Detail,
        first: Option<FeedItem>,
        fixed_snapshots: Cursors,
        rest: Either<Feed, Box<Merge>>,
        watch: Watch,
        ticket: Ticket,
    ) -> Self {
        let rest = match rest {
            Either::Left(plain) => Either::Left(plain.map_ok(Item::Plain as fn(_) -> _)),
            Either::Right(with_rows) => Either::Right(with_rows),
        };
        let mut delivery = Self {
            caller,
            detail,
            feed: Some(rest),
            planned: VecDeque::new(),
            unplanned: Box::new(iter::empty()),
            commits: None,
            look_ahead: LookAhead::new(),
            rows: None,
            fixed_snapshots,
            heartbeat: None,
            watch: watch.into(),
            _ticket: ticket,
        };
        delivery.plan(first.map(Item::Plain).map(Ok));
        delivery
    }

    /// After this much, its steps leave.
    pub fn batch_bytes(&self) -> usize {
        self.caller.client().serving_bytes(BATCH_BYTES)
    }

    /// The next step by itself.
    pub fn poll_step(&mut self, cx: &mut Context<'_>) -> Poll<Option<Step>> {
        let mut step = ready!(self.poll_planned(cx));
        if let Some(Step::Part(part)) = &mut step {
            part.rows = self.rows.take();
            if let Err(error) = self.refuse_erased(part) {
                step = Some(self.fail(error));
            }
        }
        Poll::Ready(step.inspect(|step| self.note(step)))
    }

    /// A part may have been read long before a slow client takes it. That client then resumes, and is
    /// treated like any whose cursor has expired.
    fn refuse_erased(&self, Part { volume, commit, .. }: &Part) -> Result<()> {
        let (service, lsn) = (self.caller.service(), commit.lsn());
        // A commit's rows tell of the state before it.
        let state =
            if commit.attributes.is_snapshot() { lsn } else { Lsn(lsn.0.saturating_sub(1)) };
        service.refuse_erased(volume, state).map_err(|_| {
            Error::Unavailable(format!("LSN {lsn} of {volume} was erased before it could be sent"))
        })
    }

    /// Drops all that is left to deliver, and gives the last step.
    fn fail(&mut self, error: Error) -> Step {
        (self.feed, self.commits, self.planned) = (None, None, VecDeque::new());
        self.unplanned = Box::new(iter::empty());
        Step::Failed(error)
    }

    fn poll_planned(&mut self, cx: &mut Context<'_>) -> Poll<Option<Step>> {
        loop {
            if let Some((volume, commits)) = &mut self.commits
                && let Some(first) = commits.front()
                && let Some(part) = Part::whole(volume, first, self.detail)
            {
                commits.pop_front();
                return Poll::Ready(Some(Step::Part(part)));
            }
            if let Some((volume, rest)) = self.commits.take() {
                self.plan_commits(volume, rest.into());
            }
            let ahead = if self.detail == Detail::Numbers { 1 } else { PARTS_AHEAD };
            let lacking = ahead.saturating_sub(self.planned.len());
            self.planned.extend(self.unplanned.by_ref().take(lacking));
            let parts = match self.planned.pop_front() {
                Some(Planned::Ready(step)) => return Poll::Ready(Some(step)),
                Some(waiting) => {
                    self.planned.push_front(waiting);
                    let loaded = match self.poll_load(cx) {
                        Poll::Ready(parts) => Some(parts),
                        Poll::Pending => ready!(self.poll_heartbeat(cx)).err().map(Err),
                    };
                    self.heartbeat = None;
                    let Some(parts) = loaded else { return Poll::Ready(Some(Step::Heartbeat)) };
                    parts
                }
                None => {
                    let Some(feed) = &mut self.feed else { return Poll::Ready(None) };
                    let item = ready!(feed.poll_next_unpin(cx));
                    self.plan(item);
                    continue;
                }
            };
            match parts {
                Ok(parts) => parts
                    .into_iter()
                    .flat_map(split)
                    .rev()
                    .for_each(|part| self.planned.push_front(part)),
                Err(error) => return Poll::Ready(Some(self.fail(error))),
            }
        }
    }

    /// Takes the first planned part once it is loaded, and keeps those after it loading.
    fn poll_load(&mut self, cx: &mut Context<'_>) -> Poll<Result<Vec<Part>>> {
        let client = self.caller.client();
        let (bytes_max, mut ahead_bytes) = (self.look_ahead.bytes_max(client), 0);
        for (place, planned) in self.planned.iter_mut().take(PARTS_AHEAD).enumerate() {
            let bytes = planned.load_bytes();
            ahead_bytes += if place > 0 { bytes } else { 0 };
            if ahead_bytes > bytes_max {
                break;
            }
            let service = || self.caller.service().clone();
            let (volume, load) = match planned {
                Planned::Unloaded(part, pages) => {
                    let (part, pages) = (part.with(Content::Inline, part.more), mem::take(pages));
                    (
                        part.volume.clone(),
                        load(service(), self.detail, part, pages).map_ok(|it| vec![it]).boxed(),
                    )
                }
                // A run needs the pages that the one before it leaves.
                Planned::Shifted(volume, run) if place == 0 => {
                    let (caller, volume) = (self.caller.clone(), volume.clone());
                    (volume.clone(), mem::take(run).load(caller, volume).boxed())
                }
                Planned::Ready(_) | Planned::Shifted(..) | Planned::Loading { .. } => continue,
            };
            *planned = Planned::Loading {
                volume,
                bytes,
                _hold: client.buffer(bytes),
                parts: detached(load).boxed(),
            };
        }
        let Some(Planned::Loading { parts: first, .. }) = self.planned.front_mut() else {
            unreachable!("the first part is not ready, so it is loading")
        };
        first.poll_unpin(cx).map(|loaded| {
            let bytes = self.planned.pop_front().map_or(0, |part| part.load_bytes());
            self.look_ahead.note_delivered(bytes);
            loaded
        })
    }

    /// Ready when a heartbeat is due, or with an error if the load is not worth waiting for.
    fn poll_heartbeat(&mut self, cx: &mut Context<'_>) -> Poll<Result<()>> {
        let Some(Planned::Loading { volume, .. }) = self.planned.front() else {
            unreachable!("the first part is not ready, so it is loading")
        };
        let next = || vouch(self.caller.service().clone(), volume.clone()).boxed();
        self.heartbeat.get_or_insert_with(next).poll_unpin(cx)
    }

    fn plan(&mut self, item: Option<Result<Item>>) {
        let step = match item {
            Some(Ok(Item::Plain(FeedItem::Commits(volume, commits)))) => {
                return self.commits = Some((volume, commits.into()));
            }
            Some(Ok(Item::Rows(volume, commit, rows))) => {
                if self.rows.insert(rows).is_last {
                    return self.plan_commits(volume, vec![commit]);
                }
                let content = Content::Numbers(Vec::new());
                Step::Part(Part { volume, commit, content, rows: None, more: true })
            }
            Some(Ok(Item::Trouble(volume, error))) => Step::Trouble(Some(volume), error),
            Some(Ok(Item::Plain(FeedItem::Damage(error)))) => Step::Trouble(None, error),
            Some(Ok(Item::Plain(FeedItem::Portion(_)))) => unreachable!("portions become rows"),
            Some(Ok(Item::Plain(FeedItem::Started(cursors)))) => {
                Step::Started(cursors, mem::take(&mut self.fixed_snapshots))
            }
            Some(Ok(Item::Plain(FeedItem::Heartbeat | FeedItem::CatchingUp))) => Step::Heartbeat,
            Some(Err(error)) => {
                self.feed = None;
                Step::Failed(error)
            }
            None => return self.feed = None,
        };
        self.planned.push_back(Planned::Ready(step));
    }

    fn plan_commits(&mut self, volume: VolumeName, commits: Vec<Arc<Commit>>) {
        let needs_pages = self.detail == Detail::Changes
            && commits.iter().any(|commit| commit.changes.inline().has_shifts());
        let (detail, mut commits) = (self.detail, commits.into_iter().peekable());
        let next = move || {
            if needs_pages && let Some(run) = ShiftedRun::take(&mut commits) {
                return Some(Box::new(iter::once(Planned::Shifted(volume.clone(), run))) as Plan);
            }
            Some(plan_commit(volume.clone(), commits.next()?, detail))
        };
        self.unplanned = Box::new(iter::from_fn(next).flatten());
    }

    fn note(&self, step: &Step) {
        match step {
            Step::Started(cursors, _) => self.watch.started(cursors),
            Step::Part(part) if !part.more => self.watch.sent(&part.volume, part.commit.lsn(), 1),
            Step::Failed(error) => self.watch.failed(error.code()),
            Step::Part(_) | Step::Trouble(..) | Step::Heartbeat => {}
        }
    }
}

impl Part {
    /// A commit as one part, unless it is too large for that or has pages to load.
    pub fn whole(volume: &VolumeName, commit: &Arc<Commit>, detail: Detail) -> Option<Self> {
        let (changes, writes) = (&commit.changes, commit.changes.inline().len());
        let (content, fits) = match detail {
            Detail::Numbers => {
                (Content::AllNumbers, changes.uncarried().is_none() && writes <= NUMBERS_AT_ONCE)
            }
            _ => (Content::Inline, carries(changes, detail) && writes <= WRITES_AT_ONCE),
        };
        let (volume, commit) = (volume.clone(), commit.clone());
        fits.then_some(Self { volume, commit, content, rows: None, more: false })
    }

    fn with(&self, content: Content, more: bool) -> Self {
        Self { volume: self.volume.clone(), commit: self.commit.clone(), content, rows: None, more }
    }
}

/// Whether a commit's own writes are all that a feed with this detail needs.
fn carries(changes: &Changes, detail: Detail) -> bool {
    let suits = |write: Patch| {
        (detail == Detail::Changes && !write.is_shift())
            || (detail == Detail::Pages && write.is_whole())
    };
    changes.uncarried().is_none() && changes.inline().all(suits)
}

/// The steps of a large commit are made as they are taken.
fn plan_commit(volume: VolumeName, commit: Arc<Commit>, detail: Detail) -> Plan {
    if let Some(part) = Part::whole(&volume, &commit, detail) {
        return Box::new(iter::once(Planned::Ready(Step::Part(part))));
    }
    let whole = Part { volume, commit, content: Content::Inline, rows: None, more: false };
    let changes = &whole.commit.changes;
    if carries(changes, detail) {
        return Box::new(split(whole));
    }
    let mut chunks = match (detail, changes.bulk()) {
        (Detail::Changes, Some(bulk)) => {
            Either::Left(upload_stretches(&whole.volume, bulk, BLOCKS_AT_ONCE))
        }
        (Detail::Numbers, _) => Either::Right(chunks(changes.pages(), NUMBERS_AT_ONCE)),
        _ => Either::Right(chunks(changes.pages(), PAGES_AT_ONCE)),
    };
    let mut take = move || match &mut chunks {
        Either::Left(stretches) => stretches.next(),
        Either::Right(chunks) => chunks.next(),
    };
    // A commit without pages has a part too.
    let mut next = Some(take().unwrap_or_default());
    Box::new(iter::from_fn(move || {
        let pages = mem::replace(&mut next, take())?;
        Some(match detail {
            Detail::Numbers => {
                Planned::Ready(Step::Part(whole.with(Content::Numbers(pages), next.is_some())))
            }
            _ => Planned::Unloaded(whole.with(Content::Inline, next.is_some()), pages),
        })
    }))
}

/// Waits until a heartbeat is due, and sees to it that the volume can still be served.
async fn vouch(service: Arc<dyn Service>, volume: VolumeName) -> Result<()> {
    sleep(HEARTBEAT_GAP).await;
    let proof = async move {
        match timeout(PROOF_TIME_MAX, service.head(&volume, At::Head)).await {
            Ok(Err(error)) if error.is_transient() => Err(error),
            Ok(_) => Ok(()),
            Err(_) => Err(Error::Unavailable(format!(
                "this node gets no answer from the object store or other nodes about {volume}; \
                 follow on from another"
            ))),
        }
    };
    detached(proof).await
}

async fn load(
    service: Arc<dyn Service>,
    detail: Detail,
    part: Part,
    pages: Vec<PageNo>,
) -> Result<Part> {
    let (volume, lsn) = (&part.volume, part.commit.lsn());
    let writes = match part.commit.changes.bulk().filter(|_| detail == Detail::Changes) {
        Some(bulk) => service.bulk_writes(volume, lsn, bulk, &pages.into_iter().collect()).await?,
        None => images(service, volume.clone(), lsn, pages).await?,
    };
    Ok(Part { content: Content::Writes(writes), ..part })
}

/// A part that has its writes, as one step or several.
fn split(part: Part) -> impl DoubleEndedIterator<Item = Planned> {
    let mut pieces = Vec::new();
    if part.write_count() > WRITES_AT_ONCE {
        let piece = |writes: &[Write]| part.with(Content::Writes(writes.to_vec()), true);
        pieces.extend(Vec::from_iter(part.shared_writes()).chunks(WRITES_AT_ONCE).map(piece));
    }
    if let Some(last) = pieces.last_mut() {
        last.more = part.more;
    }
    let whole = pieces.is_empty().then_some(part);
    whole.into_iter().chain(pieces).map(|part| Planned::Ready(Step::Part(part)))
}

fn weigh(step: &Step) -> usize {
    let Step::Part(part) = step else { return 64 };
    let bytes: usize = part.writes().map(|write| 16 + write.data.len()).sum();
    let rows = part.rows.as_ref().map_or(0, |rows| rows.bytes);
    128 + rows + part.commit.attributes.note().len() + 16 * part.numbers().len() + bytes
}
