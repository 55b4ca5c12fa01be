//! The operations that both faces offer. Each checks its caller's grant and keeps the deadline.

mod attempt;
mod compare;
mod consumers;
mod delivery;
mod feed;
pub mod imports;
mod jobs;
mod kept;
mod restore;
mod rows;
mod shifts;
mod streams;
mod sync;
mod woken;

use std::{sync::Arc, time::Duration};

use fencepost_access::Pass;
use fencepost_bucket::envelope::check_page_count;
use fencepost_consumers::Consumers;
use fencepost_core::limits::READ_PAGES_MAX;
use fencepost_core::{
    Base, Changes, Commit, CommitId, Error, Head, Lsn, PAGE_BYTES, Page, PageNo, PageSet, Proposal,
    Resize, Result, VolumeName, Write, check_prefix,
};
use fencepost_service::{At, ForkRequest, Service};
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use tokio::time::{Instant, timeout_at};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

pub use attempt::{Attempt, Committing, Ending};
pub use compare::Diff;
pub use consumers::Consumer;
pub use delivery::Delivery;
pub use feed::{Detail, Part, Step, Wanted};
pub use fencepost_service::DEADLINE;
pub use restore::Restore;
pub use rows::{RowOptions, RowPart, Snapshots};
pub use streams::detached;

use crate::bounds::{Budget, Budgets, Client, SMALL_BYTES_MAX, Starts, Ticket, check_name_part};
use crate::observe::{Observer, Operation};

/// A commit whose body took most of that time gets this long, or a slow client could never commit.
const AFTER_SLOW_BODY: Duration = Duration::from_secs(3);
/// Volumes or commits in one answer. A larger limit is lowered to this.
const ENTRIES_MAX: usize = 1000;
/// The memory for long lists of reads. Each crosses the link to a sequencer, ahead of other commits.
const READ_SETS_BYTES_MAX: usize = 8 << 20;
/// A list of reads with more runs of pages than this is long.
const SHORT_READ_SET_RUNS: usize = 1024;
/// What each entry of a listing or a log counts as. All shards send theirs, and most are dropped.
const ENTRY_BYTES: usize = 2 << 10;
/// What a request counts as whose volumes are not known until they are looked up.
const LOOKUP_BYTES: usize = 1 << 20;
/// What a feed or a consumer counts as for each of its volumes.
const CURSOR_BYTES: usize = 400;
/// What an upload counts as, whatever its size.
const UPLOAD_BYTES: usize = 16 << 20;

/// What all requests to one node share.
pub struct Node {
    service: Arc<dyn Service>,
    consumers: Consumers,
    pub observer: Observer,
    starts: Arc<Starts>,
    budget: Budget,
    large_reads: Budget,
    read_sets: Budget,
    kept: Arc<kept::KeptCommits>,
    diffs: jobs::Jobs<(VolumeName, Lsn, Lsn), Diff>,
    restores: jobs::Jobs<Restore, Lsn>,
    decoders: Arc<rows::Decoders>,
    shifted_pages: shifts::ShiftedPages,
    pub stopping: CancellationToken,
    /// The attempts that have a turn or wait for one. A node that is about to stop admits no more.
    pub turns: TaskTracker,
}

impl Node {
    pub fn new(
        service: Arc<dyn Service>,
        observer: Observer,
        budgets: &Budgets,
        starts: Arc<Starts>,
        stopping: CancellationToken,
    ) -> Self {
        let decoders_bytes = budgets.decoders - budgets.shifted_pages();
        let decoders =
            rows::Decoders::new(service.clone(), observer.meters.clone(), decoders_bytes);
        Self {
            service,
            consumers: observer.consumers.clone(),
            observer,
            starts,
            budget: Budget::new(budgets.in_flight),
            large_reads: Budget::new(budgets.large_reads()),
            read_sets: Budget::new(READ_SETS_BYTES_MAX),
            kept: Arc::default(),
            diffs: Default::default(),
            restores: Default::default(),
            decoders,
            shifted_pages: shifts::ShiftedPages::new(budgets.shifted_pages()),
            stopping,
            turns: TaskTracker::new(),
        }
    }

    /// Attaches their rows to the commits of this node's SQL.
    pub fn attach(&self) -> Arc<fencepost_sql::Attach> {
        let decoders = self.decoders.clone();
        Arc::new(move |attempt, base, proposal| decoders.attach(attempt, base, proposal))
    }
}

/// A node, as far as one client may use it.
#[derive(Clone)]
pub struct Caller(Arc<Visit>);

/// Behind one pointer, as each call clones its caller.
struct Visit {
    node: Arc<Node>,
    grant: Pass,
    client: Arc<Client>,
}

/// One page of a listing.
pub struct Listing {
    pub volumes: Vec<(VolumeName, Head)>,
    /// The next request's `after`.
    pub next: Option<VolumeName>,
}

impl Caller {
    pub fn new(node: Arc<Node>, grant: Pass, client: Arc<Client>) -> Self {
        Self(Arc::new(Visit { node, grant, client }))
    }

    fn node(&self) -> &Arc<Node> {
        &self.0.node
    }

    fn service(&self) -> &Arc<dyn Service> {
        &self.node().service
    }

    pub fn grant(&self) -> &Pass {
        &self.0.grant
    }

    /// Counts a request that holds `bytes` of memory until the ticket is dropped.
    fn admit(&self, bytes: usize) -> Result<Ticket> {
        self.node().budget.admit(bytes)
    }

    /// The same for a feed or a session.
    pub fn admit_stream(&self, bytes: usize) -> Result<Ticket> {
        self.client().stream(bytes)
    }

    /// The same for the pages that a transaction has read.
    fn admit_reads(&self, reads: Option<&PageSet>) -> Result<Option<Ticket>> {
        let long = reads.map(PageSet::runs).filter(|runs| runs.len() > SHORT_READ_SET_RUNS);
        long.map(|runs| self.node().read_sets.admit(size_of_val(runs))).transpose()
    }

    fn admit_proposal(&self, proposal: &Proposal) -> Result<(Ticket, Option<Ticket>)> {
        Ok((
            self.admit(proposal.changes.weight_bytes())?,
            self.admit_reads(proposal.reads.as_ref())?,
        ))
    }

    pub fn starts(&self) -> &Starts {
        &self.node().starts
    }

    pub fn client(&self) -> &Arc<Client> {
        &self.0.client
    }

    fn observer(&self) -> &Observer {
        &self.node().observer
    }

    /// The status, if this caller may see it.
    pub fn observe(&self) -> Result<&Observer> {
        self.grant().may_observe().map(|()| self.observer())
    }

    /// The metrics, if this caller may see them.
    pub async fn metrics(&self) -> Result<String> {
        self.grant().may_scrape()?;
        Ok(self.observer().metrics().await)
    }

    /// Counts an error that is about to be sent to this caller.
    pub fn count(&self, error: &Error) {
        self.observer().failed(error.code());
    }

    /// With a `limit` of 0, as many as one answer holds.
    ///
    /// With `partial`, it leaves out the volumes of damaged shards, and gives one's damage too.
    pub async fn list(
        &self,
        prefix: &str,
        after: &str,
        limit: usize,
        partial: bool,
    ) -> Result<(Listing, Option<Error>)> {
        check_prefix(prefix).and(check_name_part("after", after))?;
        let (prefix, limit) = (self.grant().narrow(prefix)?, entries(limit));
        let (mut volumes, damage) = self
            .answer(
                limit * ENTRY_BYTES,
                self.service().list_partly(prefix, after, limit + 1, false),
            )
            .await?;
        if let Some(damage) = damage.clone().filter(|_| !partial) {
            return Err(damage);
        }
        volumes.retain(|(name, _)| self.grant().covers(name));
        let next = (volumes.len() > limit).then(|| volumes[limit - 1].0.clone());
        volumes.truncate(limit);
        Ok((Listing { volumes, next }, damage))
    }

    pub async fn head(&self, volume: &VolumeName, at: At) -> Result<Head> {
        self.grant().may_read(volume)?;
        self.answer(0, self.observer().time(Operation::Head, self.service().head(volume, at))).await
    }

    pub async fn read(
        &self,
        volume: &VolumeName,
        at: At,
        pages: &[PageNo],
    ) -> Result<(Head, Vec<Page>)> {
        self.grant().may_read(volume)?;
        let read = self.observer().time(Operation::Read, self.service().read(volume, at, pages));
        self.answer(read_bytes(pages)?, read).await
    }

    /// A snapshot's pages in order, in at least one batch. The first batch is read already, so
    /// that most failures come before the answer starts.
    pub async fn export(
        &self,
        volume: &VolumeName,
        at: At,
    ) -> Result<(Head, BoxStream<'static, Result<Vec<Page>>>)> {
        let start = async {
            let head = self.head(volume, at).await?;
            let hold = self.client().transfer(streams::scan_bytes(head.page_count))?;
            let all: PageSet = std::iter::once(0..head.page_count).collect();
            let mut rest = streams::scan(self.service(), volume, head.lsn, all);
            Ok((head, rest.try_next().await?.unwrap_or_default(), rest, hold))
        };
        let (head, first, rest, hold) = in_time(start).await?;
        let (service, volume) = (self.service().clone(), volume.clone());
        let pages = move |batch: Result<Vec<Write>>| {
            // It may have been read long before a slow client takes it.
            service.refuse_erased(&volume, head.lsn)?;
            Ok(batch?.into_iter().map(|write| write.data).collect())
        };
        let batches =
            streams::taken_by_client(stream::iter([Ok(first)]).chain(rest), hold).map(pages);
        Ok((head, self.while_allowed(batches, Err)))
    }

    /// With a `limit` of 0, as many as one answer holds.
    pub async fn log(
        &self,
        volume: &VolumeName,
        after: Lsn,
        limit: usize,
    ) -> Result<Vec<Arc<Commit>>> {
        self.grant().may_read(volume)?;
        let limit = entries(limit);
        let mut commits =
            self.answer(limit * ENTRY_BYTES, self.service().commits(volume, after, limit)).await?;
        let mut pages = 0;
        let fitting = commits.iter().take_while(|commit| {
            let fits = pages < delivery::NUMBERS_AT_ONCE;
            pages += commit
                .changes
                .uncarried()
                .map_or(commit.changes.inline().len(), |pages| pages.len());
            fits
        });
        commits.truncate(fitting.count());
        Ok(commits)
    }

    pub async fn commit(&self, mut proposal: Proposal) -> Result<Lsn> {
        self.grant().endorse(&mut proposal)?;
        let _tickets = self.admit_proposal(&proposal)?;
        let commit = settle(proposal.id.clone(), self.service().commit(proposal));
        self.observer().time(Operation::Commit, commit).await
    }

    pub async fn fork(&self, mut request: ForkRequest) -> Result<Lsn> {
        self.grant().may_read(&request.parent).and(self.grant().may_replace(&request.volume))?;
        request.author = self.grant().subject().cloned();
        let _ticket = self.admit(0)?;
        settle(request.id.clone(), self.service().fork(request)).await
    }

    /// Deletes a volume if its head is `base`. Without one, the base is a fresh head.
    pub async fn delete(
        &self,
        volume: VolumeName,
        id: Option<CommitId>,
        base: Option<Base>,
    ) -> Result<Lsn> {
        let id = id.unwrap_or_else(new_id);
        let deletion = |base| Proposal {
            volume: volume.clone(),
            id: id.clone(),
            base,
            reads: None,
            changes: Changes::default(),
            resize: Resize::Delete,
            attributes: Default::default(),
        };
        let delete = async {
            match base {
                Some(base) => self.commit(deletion(base)).await,
                None => self.commit(deletion(self.head(&volume, At::Head).await?.into())).await,
            }
        };
        settle(id.clone(), delete).await
    }

    /// Commits `writes` in place of the proposal's own. For `checked_with`, see [`imports`].
    pub async fn commit_stream(
        &self,
        proposal: Proposal,
        checked_with: u32,
        writes: BoxStream<'static, Result<Vec<Write>>>,
    ) -> Result<Lsn> {
        self.grant().may_commit(&proposal)?;
        check_page_count(proposal.end())?;
        let sketch = imports::sketch_for(&proposal, checked_with);
        let bytes = UPLOAD_BYTES + sketch.as_ref().map_or(0, |sketch| sketch.bytes_max());
        let (proposal, hold) = (proposal.checked()?, Arc::new(self.client().transfer(bytes)?));
        let writes = streams::sent_by_client(imports::checked(writes, sketch), hold.clone());
        let changes =
            self.service().upload(&proposal.volume, self.while_allowed(writes, Err)).await?;
        self.commit(Proposal { changes, ..proposal }).await
    }

    /// Resolves, with the reason, once this caller's streams must end.
    pub fn ended(&self) -> impl Future<Output = Error> + Send + use<> {
        // A child, so that streams do not all contend for one lock.
        let stopping = self.node().stopping.child_token();
        let withdrawn = self.grant().withdrawn();
        async move {
            tokio::select! {
                () = stopping.cancelled() => self::stopping(),
                error = withdrawn => error,
            }
        }
    }

    /// Cuts a stream short when the token ends or the node stops. `last` makes its last item.
    pub fn while_allowed<T: Send + 'static>(
        &self,
        items: impl futures::Stream<Item = T> + Send + 'static,
        last: fn(Error) -> T,
    ) -> BoxStream<'static, T> {
        let mut items = Box::pin(items).take_until(Box::pin(self.ended()));
        Box::pin(stream::poll_fn(move |cx| {
            items.poll_next_unpin(cx).map(|item| item.or_else(|| items.take_result().map(last)))
        }))
    }

    /// Admits and times a call that commits nothing.
    async fn answer<T>(&self, bytes: usize, call: impl Future<Output = Result<T>>) -> Result<T> {
        let _tickets = self.admit_read(bytes)?;
        in_time(call).await
    }

    fn admit_read(&self, bytes: usize) -> Result<(Option<Ticket>, Ticket)> {
        let large = || self.client().check_room().and(self.node().large_reads.admit(bytes));
        Ok(((bytes > SMALL_BYTES_MAX).then(large).transpose()?, self.admit(bytes)?))
    }
}

pub fn stopping() -> Error {
    Error::Unavailable("this node is stopping; use another".into())
}

/// The id for a commit that came without one.
pub fn new_id() -> CommitId {
    CommitId::stand_in(rand::random())
}

/// The state that a request names by an LSN, a time or neither.
pub fn at(lsn: Option<u64>, time: Option<fencepost_core::Timestamp>) -> Result<At> {
    match (lsn, time) {
        (None, None) => Ok(At::Head),
        (Some(lsn), None) => Ok(At::Lsn(Lsn(lsn))),
        (None, Some(time)) => Ok(At::Time(time)),
        (Some(_), Some(_)) => Err(Error::Invalid("give an LSN or a time, not both".into())),
    }
}

fn entries(limit: usize) -> usize {
    if limit == 0 { ENTRIES_MAX } else { limit.min(ENTRIES_MAX) }
}

fn read_bytes(pages: &[PageNo]) -> Result<usize> {
    if pages.len() > READ_PAGES_MAX {
        return Err(Error::TooLarge(format!("one read has at most {READ_PAGES_MAX} pages")));
    }
    Ok(pages.len() * PAGE_BYTES)
}

async fn in_time<T>(call: impl Future<Output = Result<T>>) -> Result<T> {
    since(Instant::now(), call).await
}

/// Keeps the deadline of a request that began earlier. `call` must commit nothing.
pub async fn since<T>(began: Instant, call: impl Future<Output = Result<T>>) -> Result<T> {
    timeout_at(began + DEADLINE, call).await.unwrap_or_else(|_| Err(too_late()))
}

/// The error of a call that has committed nothing by its deadline.
pub fn too_late() -> Error {
    Error::Unavailable("no answer in time from the object store or other nodes; try again".into())
}

/// A commit that runs out of time may already be on its way to the bucket.
async fn settle<T>(id: CommitId, commit: impl Future<Output = Result<T>>) -> Result<T> {
    settle_since(Instant::now(), id, commit).await
}

/// The same for a request that began to arrive earlier.
pub async fn settle_since<T>(
    began: Instant,
    id: CommitId,
    commit: impl Future<Output = Result<T>>,
) -> Result<T> {
    let deadline = (began + DEADLINE).max(Instant::now() + AFTER_SLOW_BODY);
    timeout_at(deadline, commit).await.unwrap_or(Err(Error::OutcomeUnknown { id }))
}
