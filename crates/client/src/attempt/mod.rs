//! One attempt at a transaction: the level under [`Client::transact`].

mod saved;

use std::{num::NonZeroU64, sync::Arc, time::Duration};

use fencepost_cache::{self as cache, Held};
use fencepost_core::limits::{READ_PAGES_MAX, REQUEST_TIME_MAX};
use fencepost_core::{BuiltOn, ChainRole, Proposal};
use fencepost_proto::{self as proto, AttemptRead, Begin, Finish, call, finish};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use tokio::time::Instant;

use crate::commit::size_bytes;
use crate::node::ANSWER_TIME_MAX;
use crate::preview::Previewed;
use crate::session::{Reply, Session, Ticket};
use crate::snapshot::{READS_IN_FLIGHT_MAX, check_pages};
use crate::view::{Coming, View, fill};
use crate::{
    Base, Client, Commit, Error, ErrorKind, Head, Lsn, PAGE_BYTES, Page, PageNo, PageSet, Result,
};
use crate::{VolumeName, deadline::Deadline, error::Fault, retries::Tries, settle::fits_a_message};

/// A waiter's cache may fill while other writers commit. However empty it is at first, it is worth
/// this many of their commits.
const WAITER_BEHIND_MIN: u64 = 256;
/// A turn in which a commit is only sent again. It ends sooner, unless that is a large upload.
const RESEND_TURN: Duration = Duration::from_secs(30);

/// A view of a volume to build one commit on. Dropping it gives up its turn.
///
/// It sees every commit that was acknowledged before its transaction began, and starts once all that it
/// sees is in the bucket. After [`Client::with_unsaved_commits`] it starts at once, and what it reads is
/// provisional until it is [`Outcome::Done`].
///
/// After [`ErrorKind::Unavailable`] or [`ErrorKind::Overloaded`] nothing is saved: begin again.
pub struct Attempt {
    place: Place,
    ticket: Ticket,
    base: Base,
    pages: Pages,
    coming: Coming,
    /// How long it waited for its turn, until a miss has counted that.
    queued: Duration,
    /// How long it waited for its state to be saved.
    saving_took: Duration,
}

/// The pages that an attempt has.
enum Pages {
    Cached(cache::View),
    /// Those that came with its start, and the volume's size.
    Sent(Vec<(PageNo, Page)>, u32),
}

/// What to ask for if an attempt conflicts.
#[derive(Clone, Debug)]
pub struct Retry {
    /// How long the next attempt may keep other writers waiting. Twice the time that this one waited
    /// for its state to be saved is added, as the next one's wait counts towards its turn.
    pub turn: Duration,
    /// Pages to send along with it. The first 512 are.
    pub pages: Vec<PageNo>,
}

/// How an attempt ended.
#[expect(clippy::large_enum_variant, reason = "callers match on it, and keep none for long")]
pub enum Outcome {
    /// Saved at this LSN; for a confirmation, the reads hold at this LSN.
    Done(Lsn),
    /// It conflicted and will never apply. Run the transaction again on this attempt.
    Again(Attempt),
}

/// Where an attempt lives. It ends with its session.
#[derive(Clone)]
struct Place {
    client: Client,
    node: usize,
    session: Arc<Session>,
    volume: VolumeName,
    uses_cache: bool,
    /// Its transaction's. Without one, each call has the client's timeout.
    deadline: Option<Deadline>,
}

impl Client {
    /// Starts an attempt, also on a volume that does not exist yet. The first 512 of `pages` come
    /// along with the answer.
    ///
    /// With `turn` it waits for a turn on the whole volume, and holds it for at most that long.
    pub async fn begin(
        &self,
        volume: &str,
        pages: &[PageNo],
        turn: Option<Duration>,
    ) -> Result<Attempt> {
        self.start_saved(&volume.parse()?, pages, turn, None, None).await
    }

    /// [`Client::begin`] with a turn, however long other writers take. The client's timeout counts
    /// only while nodes or the bucket fail. Drop the future to stop waiting.
    pub async fn wait_for_turn(
        &self,
        volume: &str,
        pages: &[PageNo],
        turn: Duration,
    ) -> Result<Attempt> {
        // Forked children draw the same numbers from the generator.
        let number = rand::random::<u64>() ^ (u64::from(std::process::id()) << 1);
        let (volume, waiter) = (volume.parse()?, Some(NonZeroU64::MIN | number));
        self.start_saved(&volume, pages, Some(turn), waiter, None).await
    }

    /// An attempt that goes without the cache must not reach the application, as it has no
    /// [`Attempt::head`].
    ///
    /// Its future's type is erased, or an application that spawns a transaction would come near the
    /// compiler's limit on recursion.
    pub(crate) fn begin_on<'a>(
        &'a self,
        volume: &'a VolumeName,
        pages: &'a [PageNo],
        turn: Option<Duration>,
        uses_cache: bool,
        deadline: Deadline,
    ) -> BoxFuture<'a, Result<Attempt>> {
        self.start(volume, pages, turn, None, uses_cache, deadline).boxed()
    }

    /// A `waiter` waits for as long as the node lets one call, and is then to ask again at once.
    async fn start(
        &self,
        volume: &VolumeName,
        pages: &[PageNo],
        turn: Option<Duration>,
        waiter: Option<NonZeroU64>,
        uses_cache: bool,
        deadline: Deadline,
    ) -> Result<Attempt> {
        let (pages, mut tries) = (along(pages), Tries::of_transaction(deadline, volume));
        self.nodes.retries.wait_out_outage(&tries).await?;
        let turn_ms = turn.map_or(0, milliseconds);
        let mut held = uses_cache.then(|| self.cache.held(volume, pages));
        if held.as_ref().is_some_and(|held| self.upkeep.starts_behind(volume, held)) {
            let began = Instant::now();
            match Box::pin(self.sync(volume, &[])).await {
                Err(error) if !matches!(error.kind(), ErrorKind::NoSuchVolume { .. }) => {
                    return Err(error);
                }
                _ => held = Some(self.cache.held(volume, pages)),
            }
            tries.deadline = deadline.extended(began.elapsed());
        }
        let deadline = tries.deadline;
        if let Some(held) = held.as_mut().filter(|_| waiter.is_some()) {
            held.have.behind_max = held.have.behind_max.max(WAITER_BEHIND_MIN);
        }
        let held = held.as_ref();
        let begun = self.nodes.ask_within(tries, |this| async move {
            let session = this.node.session(this.by).await?;
            let (name, have) = (volume.as_str().into(), held.map(have));
            let number = waiter.map_or(0, NonZeroU64::get);
            let chainable = !uses_cache && turn.is_none() && self.slow_runs.allow_chain(volume);
            let begin = Begin {
                volume: name,
                pages: pages.to_vec(),
                turn_ms,
                have,
                waiter: number,
                chainable,
                wide: true,
            };
            let asked = Instant::now();
            let by = if waiter.is_some() { asked + ANSWER_TIME_MAX } else { deadline.start_by() };
            let previewed = waiter.and(held).map(|held| Previewed::new(self, volume, held));
            let previewer = previewed.clone().map(Previewed::previewer);
            let stays = || self.nodes.retries.node_for(Some(volume)) == this.index;
            let reply = match turn {
                Some(_) => session.begin_in_turn(begin, previewer, by).await,
                None => session.begin(volume, begin, deadline, stays).await,
            };
            let reply = match reply {
                Err(Fault::Answered(ErrorKind::Overloaded(_)))
                    if waiter.is_some() && asked.elapsed() > REQUEST_TIME_MAX / 2 =>
                {
                    return Err(Fault::Shed);
                }
                reply => reply?,
            };
            let (client, volume) = (self.clone(), volume.clone());
            let place =
                Place { client, node: this.index, session, volume, uses_cache, deadline: None };
            let queued = turn.map_or(Duration::ZERO, |_| asked.elapsed());
            Ok(Attempt {
                queued,
                ..place.attempt(
                    reply,
                    pages,
                    held,
                    previewed.and_then(|previewed| previewed.take()),
                )?
            })
        });
        begun.await
    }
}

impl Attempt {
    pub(crate) fn set_deadline(&mut self, deadline: Deadline) {
        self.place.deadline = Some(deadline);
    }

    /// In a chained turn, waits for the attempts ahead, and moves on to the state that they leave.
    pub(crate) async fn follow_chain(&mut self) {
        let (Some((seat, _)), Pages::Sent(sent, _)) =
            (self.ticket.seat.as_deref_mut(), &mut self.pages)
        else {
            return;
        };
        Box::pin(seat.wait()).await;
        sent.iter_mut().for_each(|(number, page)| seat.show(*number, page));
        self.base = seat.built_on().base(self.base);
    }

    /// The state that this attempt sees.
    pub fn base(&self) -> Base {
        self.base
    }

    /// The same with the commits that its turn has made so far. Its time is only a guess.
    pub fn head(&self) -> Head {
        match &self.pages {
            Pages::Cached(view) => view.head(),
            Pages::Sent(..) => unreachable!("applications get only attempts that use the cache"),
        }
    }

    /// The volume's size as this attempt sees it.
    pub fn page_count(&self) -> u32 {
        match &self.pages {
            Pages::Cached(view) => view.head().page_count,
            Pages::Sent(_, page_count) => *page_count,
        }
    }

    /// The page, if that costs no request.
    pub fn cached(&self, page: PageNo) -> Option<Page> {
        match &self.pages {
            Pages::Cached(view) => view.page(page),
            Pages::Sent(sent, _) => {
                sent.iter().find(|(number, _)| *number == page).map(|(_, page)| page.clone())
            }
        }
    }

    /// Says that the application reads a tree of pages at random. If misses come to cost much, the
    /// client caches that tree between transactions.
    pub fn reads_tree(&self, root: PageNo, children: cache::Children) {
        self.place
            .client
            .upkeep
            .with(&self.place.volume, |volume| volume.trees.add(root, children));
    }

    /// Pages, in the order asked for. Those past the end are zeros.
    pub async fn read(&mut self, pages: &[PageNo]) -> Result<Vec<Page>> {
        let (place, number) = (&self.place, self.ticket.number());
        let Pages::Cached(view) = &mut self.pages else {
            if let Some(sent) = pages.iter().map(|page| self.cached(*page)).collect() {
                return Ok(sent);
            }
            let mut fetched = Box::pin(place.fetch(number, pages)).await?;
            if let Some((seat, _)) = self.ticket.seat.as_deref() {
                pages.iter().zip(&mut fetched).for_each(|(number, page)| seat.show(*number, page));
            }
            return Ok(fetched);
        };
        self.coming.receive(view, pages).await?;
        let queued = &mut self.queued;
        fill(view, pages, |missing| async move {
            let began = Instant::now();
            place.client.upkeep.with(&place.volume, |volume| volume.missed_at = Some(began));
            let fetched = place.fetch(number, &missing).await?;
            place.client.note_miss(&place.volume, began.elapsed(), std::mem::take(queued));
            Ok(fetched)
        })
        .await
    }

    /// As [`View::read_ahead`].
    pub fn read_ahead(&mut self, pages: &[PageNo]) {
        if let Pages::Cached(view) = &mut self.pages {
            self.coming.request(view, pages, |pages| {
                let (place, number) = (self.place.clone(), self.ticket.number());
                async move { place.fetch(number, &pages).await }
            });
        }
    }

    /// Commits on what this attempt saw: its volume and base replace those of `commit`.
    ///
    /// It settles an unknown outcome as [`Client::commit`] does. Without `retry`, a conflict is
    /// [`ErrorKind::Conflict`].
    pub async fn commit(self, commit: Commit, retry: Option<Retry>) -> Result<Outcome> {
        let (retry, waiting_retry) = self.plan(retry);
        let Self { place, ticket, base, mut pages, .. } = self;
        place.commit(ticket, base, &mut pages, commit, retry).await?.saved(waiting_retry).await
    }

    /// Commits only if nothing else has been since the attempt began, whatever it read, and gives
    /// the state that the commit made. It does so also if its turn has ended with its sequencer's
    /// tenure, as when the volume moves to another lane.
    pub async fn commit_alone(self, commit: Commit) -> Result<View> {
        let (Place { client, volume, .. }, state) = (self.place.clone(), self.head());
        let conflict = match self.commit_next(commit.clone()).await {
            Err(error) if *error.kind() == (ErrorKind::Conflict { head: state.lsn }) => error,
            outcome => return outcome,
        };
        // A commit that waited for the next writer's turn would be in doubt for all that time.
        let again = client.begin_on(&volume, &[], Some(RESEND_TURN), true, client.nodes.deadline());
        match Box::pin(again).await {
            Ok(again) if again.head().is_same(&state) => Box::pin(again.commit_next(commit)).await,
            _ => Err(conflict),
        }
    }

    async fn commit_next(self, mut commit: Commit) -> Result<View> {
        let Self { place, ticket, base, mut pages, .. } = self;
        let (client, volume, id) = (place.client.clone(), place.volume.clone(), commit.id.clone());
        commit.reads = None;
        match (place.commit(ticket, base, &mut pages, commit, None).await?, pages) {
            (Outcome::Done(lsn), Pages::Cached(view)) if lsn == view.head().lsn => {
                Ok(client.view_of(volume, view))
            }
            _ => Err(ErrorKind::OutcomeUnknown { id }.into()),
        }
    }

    /// Ends an attempt that writes nothing. It is done once `reads` are known to be durable, and to
    /// have been current at some moment since the attempt began.
    pub async fn confirm(self, reads: PageSet, retry: Option<Retry>) -> Result<Outcome> {
        let (retry, waiting_retry) = self.plan(retry);
        let Self { place, ticket, mut pages, .. } = self;
        let next = place.next(retry);
        let kind = finish::Kind::Confirm(proto::Reads::from(&reads));
        // A confirmation saves nothing, so it cannot be in doubt.
        let reply = place
            .finish(ticket, kind, None, &next, place.deadline().answer_by())
            .await
            .map_err(Fault::before_sending);
        let reply = reply.map_err(|fault| place.failed(fault))?;
        let outcome = place.outcome(reply, &next)?;
        if let (Outcome::Done(lsn), Pages::Cached(view)) = (&outcome, &mut pages) {
            view.done(*lsn, None);
        }
        outcome.saved(waiting_retry).await
    }
}

/// What to ask for after a conflict, and what the cache has of it.
type Next = Option<(Retry, Option<Held>)>;

impl Place {
    fn deadline(&self) -> Deadline {
        self.deadline.unwrap_or_else(|| self.client.nodes.deadline())
    }

    fn failed(&self, fault: Fault) -> Error {
        self.client.nodes.blame(self.node, Some(&self.volume), fault).into()
    }

    async fn fetch(&self, attempt: u64, pages: &[PageNo]) -> Result<Vec<Page>> {
        let batches: Vec<_> = pages.chunks(READ_PAGES_MAX).map(<[_]>::to_vec).collect();
        let reads = stream::iter(batches).map(|pages| async move {
            let count = pages.len();
            let read = call::Kind::AttemptRead(AttemptRead { attempt, pages });
            match self.session.call(read, self.deadline().answer_by()).await? {
                Reply::Read(reply) => check_pages(reply.pages, count),
                _ => Err(Fault::misfit()),
            }
        });
        let fetched = reads.buffered(READS_IN_FLIGHT_MAX).try_concat().await;
        fetched.map_err(|fault| self.failed(fault))
    }

    /// If the commit is saved right after what the attempt saw, `pages` moves on to it.
    async fn commit(
        self,
        ticket: Ticket,
        base: Base,
        pages: &mut Pages,
        mut commit: Commit,
        retry: Option<Retry>,
    ) -> Result<Outcome> {
        (commit.volume, commit.base) = (self.volume.clone(), base);
        let proposal = commit.proposal()?;
        let Pages::Cached(view) = pages else {
            // They would keep the node's whole message in memory until the commit is saved.
            *pages = Pages::Sent(Vec::new(), 0);
            return self.send(ticket, commit, proposal, retry).await;
        };
        let outcome = self.send(ticket, commit, proposal.clone(), retry).await?;
        if let Outcome::Done(lsn) = outcome {
            view.done(lsn, Some(proposal));
        }
        Ok(outcome)
    }

    async fn send(
        self,
        ticket: Ticket,
        commit: Commit,
        proposal: Proposal,
        retry: Option<Retry>,
    ) -> Result<Outcome> {
        let (next, mut deadline) = (self.next(retry), self.deadline());
        let outcome = if fits_a_message(&proposal) {
            let kind = finish::Kind::Commit(self.session.request(&proposal));
            let by = deadline.answer_to_upload_by(size_bytes(&proposal));
            let failure = match self.finish(ticket, kind, Some(&proposal), &next, by).await {
                Ok(reply @ (Reply::Commit(_) | Reply::Attempt(..))) => {
                    return self.outcome(reply, &next);
                }
                Err(fault) if !fault.leaves_doubt() => return Err(self.failed(fault)),
                in_doubt => self.failed(in_doubt.err().unwrap_or_else(Fault::misfit)),
            };
            if deadline.answer_by() <= Instant::now() {
                return Err(Error::unknown(proposal.id, failure.into_kind(), Some(commit)));
            }
            Box::pin(self.client.deliver(commit, true, deadline)).await
        } else {
            // The turn is kept while the commit uploads.
            let began = Instant::now();
            let outcome = Box::pin(self.client.deliver(commit, false, deadline)).await;
            deadline = deadline.extended(began.elapsed());
            drop(ticket);
            outcome
        };
        match (outcome, next) {
            (Err(error), Some((retry, _))) if error.is_conflict() => {
                let again = self.client.begin_on(
                    &self.volume,
                    &retry.pages,
                    Some(retry.turn),
                    self.uses_cache,
                    deadline,
                );
                Ok(Outcome::Again(Box::pin(again).await?))
            }
            (outcome, _) => outcome.map(Outcome::Done),
        }
    }

    fn next(&self, retry: Option<Retry>) -> Next {
        let mut retry = retry?;
        retry.pages.truncate(READ_PAGES_MAX);
        let held = self.uses_cache.then(|| self.client.cache.held(&self.volume, &retry.pages));
        Some((retry, held))
    }

    fn finish(
        &self,
        mut ticket: Ticket,
        kind: finish::Kind,
        proposal: Option<&Proposal>,
        next: &Next,
        by: Instant,
    ) -> impl Future<Output = Result<Reply, Fault>> {
        let mut seat = ticket.seat.take();
        let mut finish = Finish { attempt: ticket.spend(), kind: Some(kind), ..Finish::default() };
        if let Some((retry, held)) = next {
            (finish.retry_ms, finish.retry_pages) = (milliseconds(retry.turn), retry.pages.clone());
            finish.retry_have = held.as_ref().map(have);
        }
        finish.built_on = seat.as_deref().map(|(seat, page_count)| {
            let BuiltOn { count, last, extends } =
                proposal.map_or_else(|| seat.built_on(), |it| seat.commit(it, *page_count));
            proto::BuiltOn {
                count,
                last: last.map(|id| id.to_string()).unwrap_or_default(),
                extends,
            }
        });
        let answer = self.session.finish(&self.volume, finish, by);
        seat.iter_mut().for_each(|seat| seat.0.pass_on());
        // The chain stays for attempts of its turn that have yet to arrive.
        answer.inspect(|_| drop(seat))
    }

    fn outcome(self, reply: Reply, next: &Next) -> Result<Outcome> {
        let again = match (reply, next) {
            (Reply::Commit(reply), _) => {
                self.client.nodes.retries.saved(self.node, &self.volume);
                return Ok(Outcome::Done(Lsn(reply.lsn)));
            }
            (reply, Some((retry, held))) => self.attempt(reply, &retry.pages, held.as_ref(), None),
            (_, None) => Err(Fault::misfit()),
        };
        Ok(Outcome::Again(again.map_err(Fault::into_kind)?))
    }

    fn attempt(
        self,
        reply: Reply,
        asked: &[PageNo],
        held: Option<&Held>,
        previewed: Option<cache::View>,
    ) -> Result<Attempt, Fault> {
        let Reply::Attempt(mut ticket, attempt) = reply else { return Err(Fault::misfit()) };
        let (Client { cache, upkeep, .. }, volume) = (&self.client, &self.volume);
        let base = proto::base(attempt.base, attempt.tip, &attempt.checksum)?;
        let (coming, queued, saving_took) = Default::default();
        let Some(held) = held else {
            if let Some(tip) = base.tip.filter(|_| attempt.chained) {
                let role = if attempt.opens_chain { ChainRole::Opens } else { ChainRole::Joins };
                let seat = self.session.chains.seat(tip.turn, role);
                ticket.seat = Some(Box::new((seat, attempt.page_count)));
            }
            let sent = asked.iter().copied().zip(check_pages(attempt.pages, asked.len())?);
            let pages = Pages::Sent(sent.collect(), attempt.page_count);
            return Ok(Attempt { place: self, ticket, base, pages, coming, queued, saving_took });
        };
        let update = attempt.update.ok_or_else(Fault::misfit)?;
        let mut pages = cache.update_again(volume, held, previewed, update.try_into()?);
        upkeep.note_current(volume, held);
        // Those that the cache has come empty.
        for (page, content) in asked.iter().zip(attempt.pages) {
            if content.len() == PAGE_BYTES {
                pages.keep(*page, &content);
            }
        }
        let pages = Pages::Cached(pages);
        Ok(Attempt { place: self, ticket, base, pages, coming, queued, saving_took })
    }
}

fn have(held: &Held) -> proto::Have {
    proto::Have::new(held.have, held.pages.clone())
}

/// As many of the pages as one answer holds.
fn along(pages: &[PageNo]) -> &[PageNo] {
    &pages[..pages.len().min(READ_PAGES_MAX)]
}

/// At least 1, as 0 means no turn.
fn milliseconds(turn: Duration) -> u32 {
    turn.as_millis().try_into().unwrap_or(u32::MAX).max(1)
}
