//! One attempt at a transaction: the level under [`Client::transact`].

use std::{sync::Arc, time::Duration};

use fencepost_core::limits::READ_PAGES_MAX;
use fencepost_proto::{self as proto, AttemptRead, Begin, Finish, call, finish};
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

#[cfg(doc)]
use crate::ErrorKind;
use crate::session::{Reply, Session, Ticket};
use crate::{Base, Client, Commit, Error, Lsn, Page, PageNo, PageSet, Result};
use crate::{VolumeName, error::Fault, route::Tries, settle::fits_a_message};
use crate::{snapshot::READS_IN_FLIGHT_MAX, snapshot::check_pages};

/// A view of a volume to build one commit on. What it reads is provisional until it is
/// [`Outcome::Done`]. Dropping it gives up its turn.
///
/// After [`ErrorKind::Unavailable`] or [`ErrorKind::Overloaded`] nothing is saved: begin again.
pub struct Attempt {
    place: Place,
    ticket: Ticket,
    base: Base,
    page_count: u32,
    sent_along: FxHashMap<PageNo, Page>,
}

/// What to ask for if an attempt conflicts.
#[derive(Clone, Debug)]
pub struct Retry {
    /// How long the next attempt may keep other writers waiting.
    pub turn: Duration,
    /// Pages to send along with it. The first 512 are.
    pub pages: Vec<PageNo>,
}

/// How an attempt ended.
pub enum Outcome {
    /// Saved at this LSN; for a confirmation, the reads hold at this LSN.
    Done(Lsn),
    /// It conflicted and will never apply. Run the transaction again on this attempt.
    Again(Attempt),
}

/// Where an attempt lives. It ends with its session.
struct Place {
    client: Client,
    node: usize,
    session: Arc<Session>,
    volume: VolumeName,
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
        self.begin_on(&volume.parse()?, pages, turn).await
    }

    pub(crate) async fn begin_on(
        &self,
        volume: &VolumeName,
        pages: &[PageNo],
        turn: Option<Duration>,
    ) -> Result<Attempt> {
        let (pages, tries) = (along(pages), Tries::of_transaction(self.nodes.timeout).on(volume));
        let turn_ms = turn.map_or(0, milliseconds);
        let begun = self.nodes.ask_within(tries, |this| async move {
            let session = this.node.session(this.by).await?;
            let begin = Begin { volume: volume.as_str().into(), pages: pages.to_vec(), turn_ms };
            let reply = session.begin(volume, begin, this.by).await?;
            Place { client: self.clone(), node: this.index, session, volume: volume.clone() }
                .attempt(reply, pages)
        });
        begun.await
    }
}

impl Attempt {
    /// The state that this attempt sees.
    pub fn base(&self) -> Base {
        self.base
    }

    /// The volume's size as this attempt sees it.
    pub fn page_count(&self) -> u32 {
        self.page_count
    }

    /// Pages, in the order asked for. Those past the end are zeros.
    pub async fn read(&mut self, pages: &[PageNo]) -> Result<Vec<Page>> {
        let at_hand = |page: &PageNo| {
            let past_the_end = || (*page >= self.page_count).then(fencepost_core::zero_page);
            self.sent_along.get(page).cloned().or_else(past_the_end)
        };
        let found: Vec<_> = pages.iter().map(at_hand).collect();
        let missing = pages.iter().zip(&found).filter(|(_, found)| found.is_none());
        let missing: Vec<_> = missing.map(|(page, _)| *page).collect();
        let mut fetched = match missing.is_empty() {
            true => Vec::new().into_iter(),
            false => Box::pin(self.fetch(&missing)).await?.into_iter(),
        };
        Ok(found.into_iter().filter_map(|found| found.or_else(|| fetched.next())).collect())
    }

    async fn fetch(&self, pages: &[PageNo]) -> Result<Vec<Page>> {
        let batches: Vec<_> = pages.chunks(READ_PAGES_MAX).map(<[_]>::to_vec).collect();
        let reads = stream::iter(batches).map(|pages| async move {
            let count = pages.len();
            let read =
                call::Kind::AttemptRead(AttemptRead { attempt: self.ticket.number(), pages });
            match self.place.session.call(read, self.place.answer_by()).await? {
                Reply::Read(reply) => check_pages(reply.pages, count),
                _ => Err(Fault::misfit()),
            }
        });
        let fetched = reads.buffered(READS_IN_FLIGHT_MAX).try_concat().await;
        fetched.map_err(|fault| self.place.failed(fault))
    }

    /// Commits on what this attempt saw: its volume and base replace those of `commit`.
    ///
    /// It settles an unknown outcome as [`Client::commit`] does. Without `retry`, a conflict is
    /// [`ErrorKind::Conflict`].
    pub async fn commit(self, mut commit: Commit, retry: Option<Retry>) -> Result<Outcome> {
        (commit.volume, commit.base) = (self.place.volume.clone(), self.base);
        let (place, ticket) = self.end();
        let request = commit.request()?;
        let outcome = if fits_a_message(&request) {
            let reply = place.finish(ticket, finish::Kind::Commit(request), retry.as_ref()).await;
            match reply {
                Ok(reply @ (Reply::Commit(_) | Reply::Attempt(..))) => {
                    return place.outcome(reply, retry);
                }
                Err(fault) if !fault.leaves_doubt() => return Err(place.failed(fault)),
                in_doubt => drop(place.failed(in_doubt.err().unwrap_or_else(Fault::misfit))),
            }
            Box::pin(place.client.settle(commit)).await
        } else {
            // The turn is kept while the commit uploads.
            let outcome = Box::pin(place.client.commit(commit)).await;
            drop(ticket);
            outcome
        };
        match (outcome, retry) {
            (Err(error), Some(retry)) if error.is_conflict() => {
                let again = place.client.begin_on(&place.volume, &retry.pages, Some(retry.turn));
                Ok(Outcome::Again(Box::pin(again).await?))
            }
            (outcome, _) => outcome.map(Outcome::Done),
        }
    }

    /// Ends an attempt that writes nothing. It is done once `reads` are known to be durable, and to
    /// have been current at some moment since the attempt began.
    pub async fn confirm(self, reads: PageSet, retry: Option<Retry>) -> Result<Outcome> {
        let (place, ticket) = self.end();
        match place.finish(ticket, finish::Kind::Confirm((&reads).into()), retry.as_ref()).await {
            Ok(reply) => place.outcome(reply, retry),
            // A confirmation saves nothing, so it cannot be in doubt.
            Err(fault) => Err(place.failed(fault.before_sending())),
        }
    }

    /// Lets the pages go before the wait for the bucket: each pins the buffer that it arrived in.
    fn end(self) -> (Place, Ticket) {
        (self.place, self.ticket)
    }
}

impl Place {
    fn answer_by(&self) -> Instant {
        Tries::new(self.client.nodes.timeout).answer_by()
    }

    fn failed(&self, fault: Fault) -> Error {
        self.client.nodes.blame(self.node, self.volume.shard().index(), &fault);
        fault.into_kind().into()
    }

    async fn finish(
        &self,
        ticket: Ticket,
        kind: finish::Kind,
        retry: Option<&Retry>,
    ) -> Result<Reply, Fault> {
        let finish = Finish {
            attempt: ticket.spend(),
            kind: Some(kind),
            retry_ms: retry.map_or(0, |retry| milliseconds(retry.turn)),
            retry_pages: retry.map_or_else(Vec::new, |retry| along(&retry.pages).to_vec()),
        };
        self.session.call(call::Kind::Finish(finish), self.answer_by()).await
    }

    fn outcome(self, reply: Reply, retry: Option<Retry>) -> Result<Outcome> {
        if let Reply::Commit(reply) = reply {
            return Ok(Outcome::Done(Lsn(reply.lsn)));
        }
        let pages = retry.map(|retry| retry.pages).unwrap_or_default();
        Ok(Outcome::Again(self.attempt(reply, along(&pages)).map_err(Fault::into_kind)?))
    }

    fn attempt(self, reply: Reply, asked: &[PageNo]) -> Result<Attempt, Fault> {
        let Reply::Attempt(ticket, attempt) = reply else { return Err(Fault::misfit()) };
        let pages = check_pages(attempt.pages, asked.len())?;
        Ok(Attempt {
            place: self,
            ticket,
            base: proto::base(attempt.base, attempt.tip, &attempt.checksum)?,
            page_count: attempt.page_count,
            sent_along: asked.iter().copied().zip(pages).collect(),
        })
    }
}

/// As many of the pages as one answer holds.
fn along(pages: &[PageNo]) -> &[PageNo] {
    &pages[..pages.len().min(READ_PAGES_MAX)]
}

/// At least 1, as 0 means no turn.
fn milliseconds(turn: Duration) -> u32 {
    turn.as_millis().try_into().unwrap_or(u32::MAX).max(1)
}
