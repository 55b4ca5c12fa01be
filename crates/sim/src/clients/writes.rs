//! Commits, uploads and transactions, and the resends that settle them.

use std::time::Duration;

use bytes::Bytes;
use fencepost_check::{Answer, Attempt, Pages};
use fencepost_core::{
    Base, Changes, CommitId, Error, Have, Lsn, PAGE_BYTES, PageNo, Patch, Proposal, Resize, Result,
    VolumeName, Write, Writes,
};
use fencepost_service::{At, Outcome, Service, Transaction};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::{Clients, UPLOADED};
use crate::Node;
use crate::world::{dice, ms, trace};

/// Few pages, so that transactions meet.
pub(super) const PAGES: PageNo = 6;

/// A strict commit with a new id, which changes some bytes of page 0.
pub fn sale(volume: &VolumeName, base: Lsn) -> Proposal {
    Proposal { reads: None, ..plain_proposal(volume, base.into(), vec![patch(0)]) }
}

/// Half of the patches in a commit that is too small to upload are shifts, which show if they apply twice.
pub(super) fn proposal(volume: &VolumeName, base: Base, writes: Vec<Write>) -> Proposal {
    let (is_small, plain) = (writes.len() <= 2, plain_proposal(volume, base, writes));
    let patches = plain.changes.inline().map(|patch| {
        let is_shift = is_small && patch.span().end < PAGE_BYTES / 2 && patch.bytes[0] % 2 == 0;
        Patch { pushed: if is_shift { 120 } else { 0 }, ..patch }
    });
    Proposal { changes: Changes::Inline(Writes::pack(patches).unwrap()), ..plain }
}

fn plain_proposal(volume: &VolumeName, base: Base, writes: Vec<Write>) -> Proposal {
    Proposal {
        volume: volume.clone(),
        id: format!("{:012x}", dice::any() >> 16).parse::<CommitId>().expect("it is short"),
        base,
        reads: Some(some_pages().into_iter().collect()),
        changes: Changes::of(writes).unwrap(),
        resize: Resize::Fit,
        attributes: fencepost_core::Attributes::with_note(if dice::chance(0.2) {
            format!("note {}", dice::any())
        } else {
            String::new()
        }),
    }
}

fn patch(page: PageNo) -> Write {
    let data = Bytes::copy_from_slice(&dice::any().to_le_bytes()[..dice::within(4..9)]);
    Write { page, offset: dice::pick(&[0, 4, 100, PAGE_BYTES as u16 - 8]), data }
}

pub(super) fn any_write(page: PageNo) -> Write {
    if dice::chance(0.9) {
        return patch(page);
    }
    Write::whole(page, dice::any().to_le_bytes().repeat(PAGE_BYTES / 8).into())
}

fn many_writes() -> Vec<Write> {
    let pages = (0..dice::within(1..4 * PAGES)).filter(|_| dice::chance(0.8));
    let whole = |page| Write::whole(page, vec![dice::any() as u8; PAGE_BYTES].into());
    pages.map(|page| if dice::chance(0.8) { whole(page) } else { patch(page) }).collect()
}

/// Up to three pages, ascending, most often the first ones.
pub(super) fn some_pages() -> Vec<PageNo> {
    let draw = |_| dice::within(0..PAGES).min(dice::within(0..PAGES));
    let mut pages: Vec<_> = (0..dice::within(0..4)).map(draw).collect();
    pages.sort_unstable();
    pages.dedup();
    pages
}

fn is_final(answer: Option<&Result<Lsn>>) -> bool {
    answer.is_some_and(|answer| !answer.as_ref().is_err_and(Error::is_transient))
}

/// What the end of an attempt has told its client about its commit.
pub(super) fn told(outcome: Option<&Result<Outcome>>) -> Answer {
    match outcome {
        None => Answer::Unknown,
        Some(Ok(Outcome::Done(lsn))) => Answer::Saved(*lsn),
        Some(Ok(Outcome::Again(_))) => Answer::Again,
        Some(Err(error)) => Answer::of(&Err(error.clone())),
    }
}

impl Clients {
    pub(super) fn record_sending(
        &self,
        began: u64,
        proposal: &Proposal,
        seen: Pages,
        answer: Answer,
    ) {
        let Proposal { volume, id, .. } = proposal;
        trace::tell(format_args!("call {began}: {volume} {id} {answer:?}"));
        self.with(volume, |volume| {
            if let Answer::Saved(lsn) = answer {
                volume.acknowledged = volume.acknowledged.max(lsn);
            }
            let attempt = Attempt::of(proposal).having_read(seen);
            volume.record.commit(began..self.tick(), attempt, answer);
        });
    }

    /// Sends a proposal.
    pub async fn commit(&self, node: &Node, proposal: &Proposal) -> Option<Result<Lsn>> {
        let (demanding, answer) = (self.demanding.get(), self.send(node, proposal).await?);
        if !(demanding && self.retains.get() && matches!(answer, Err(Error::OutcomeUnknown { .. })))
        {
            return Some(answer);
        }
        // Once its base has expired, nobody can tell what became of a copy that is in doubt.
        let again = self.send(node, proposal).await?;
        if !matches!(again, Err(Error::Expired { .. })) {
            trace::violation(format_args!("a healthy cluster left {} in doubt", proposal.id));
        }
        Some(again)
    }

    async fn send(&self, node: &Node, proposal: &Proposal) -> Option<Result<Lsn>> {
        let (began, request) = (self.tick(), node.engine.commit(proposal.clone()));
        let about = (&proposal.volume, &proposal.id, proposal.base, proposal.resize);
        let what = if proposal.changes.bulk().is_some() { UPLOADED } else { "commit" };
        let answer = self.ask(node, (what, &about), request).await;
        let told = answer.as_ref().map_or(Answer::Unknown, Answer::of);
        self.record_sending(began, proposal, Pages::default(), told);
        answer
    }

    /// Commits a [`sale`] on a volume's head, and again after each conflict.
    pub async fn sell(&self, node: &Node, volume: &VolumeName) -> Option<Result<Lsn>> {
        let mut base = self.acknowledged(volume);
        loop {
            match self.commit(node, &sale(volume, base)).await? {
                Err(Error::Conflict { head: later } | Error::Expired { oldest: later })
                    if later > base =>
                {
                    base = later
                }
                other => return Some(other),
            }
        }
    }

    /// Sends a proposal a few more times, through any node. What is left open is settled later.
    async fn pursue(&self, proposal: Proposal, mut settled: bool) {
        while !settled && dice::chance(0.7) {
            sleep(dice::time(0..500)).await;
            trace::count("client: resend");
            let node = self.cluster.any_node().await.within(dice::time(300..12_000));
            settled = is_final(self.commit(&node, &proposal).await.as_ref());
        }
        self.sent.borrow_mut().push((proposal, settled));
    }

    /// Sends an earlier proposal again, however it ended.
    pub async fn repeat_any(&self, node: &Node) {
        let count = self.sent.borrow().len();
        if count > 0 {
            let proposal = self.sent.borrow()[dice::within(0..count)].0.clone();
            self.commit(node, &proposal).await;
        }
    }

    /// Demands a final answer for each proposal that has had none.
    pub async fn settle_all(&self) {
        for (proposal, _) in self.sent.take().into_iter().filter(|(_, settled)| !settled) {
            let answer = self.commit(&self.cluster.any_node().await, &proposal).await;
            if !is_final(answer.as_ref()) {
                trace::violation(format_args!("{} is never settled: {answer:?}", proposal.id));
            }
        }
    }

    /// A commit that reads and writes no page, so that many can be on their way at once.
    pub async fn write_nothing(&self, node: &Node) {
        let volumes = Vec::from_iter(self.volumes.borrow().keys().cloned());
        if !volumes.is_empty() {
            let volume = dice::pick(&volumes);
            let (changes, reads) = (Changes::default(), Some(Default::default()));
            let proposal = Proposal { changes, reads, ..sale(&volume, self.acknowledged(&volume)) };
            let settled = is_final(self.commit(node, &proposal).await.as_ref());
            self.pursue(proposal, settled).await;
        }
    }

    /// A commit outside a transaction: blind writes, a resize, a deletion or an upload.
    pub async fn write_plainly(
        &self,
        node: &Node,
        volume: &VolumeName,
        uploads: f64,
    ) -> Option<()> {
        let base = match dice::within(0..3) {
            0 => Lsn(self
                .acknowledged(volume)
                .0
                .saturating_sub(dice::time(0..50).as_millis() as u64)),
            1 => self.acknowledged(volume),
            _ => match self.head(node, volume, At::Head).await? {
                Ok(head) => head.lsn,
                Err(Error::NoSuchVolume { head, .. }) => head,
                Err(_) => return None,
            },
        };
        let writes = some_pages().into_iter().map(any_write).collect();
        let mut proposal = proposal(volume, base.into(), writes);
        if dice::chance(uploads) {
            proposal.changes = Changes::of(many_writes()).unwrap();
        }
        match dice::within(0..30) {
            0 => (proposal.changes, proposal.resize) = (Changes::default(), Resize::Delete),
            1..4 => proposal.resize = Resize::To(proposal.changes.end() + dice::within(0..3)),
            4..10 => proposal.reads = None,
            _ => {}
        }
        // An upload serves one tenure, so a resend starts from the writes again.
        let mut first = proposal.clone();
        if first.changes.inline().len() > 2 && dice::chance(0.5) {
            first.changes =
                self.upload(node, volume, &Vec::from_iter(first.changes.inline_shared())).await?;
        }
        let answer = self.commit(node, &first).await;
        self.pursue(proposal, is_final(answer.as_ref())).await;
        Some(())
    }

    async fn upload(&self, node: &Node, volume: &VolumeName, writes: &[Write]) -> Option<Changes> {
        let parts: Vec<_> =
            writes.chunks(dice::within(1..8)).map(|part| Ok(part.to_vec())).collect();
        let changes =
            node.wait(node.engine.upload(volume, stream::iter(parts).boxed())).await?.ok()?;
        trace::count(if changes.bulk().is_some() { "upload: bulk" } else { "upload: inline" });
        if changes.content() != Changes::of(writes.to_vec()).unwrap().content() {
            trace::violation(format_args!("an upload to {volume} came back with other writes"));
        }
        Some(changes)
    }

    /// A transaction on a few pages, which may write nothing.
    pub async fn transact_any(&self, node: &Node, volume: &VolumeName) -> Option<Lsn> {
        let (reads, writes) = (some_pages(), some_pages());
        let turn = dice::chance(0.2).then(|| dice::time(5..500));
        let retry = dice::chance(0.9).then(|| dice::time(5..500));
        let thinking = if dice::chance(0.1) { dice::time(1..800) } else { ms(0) };
        self.transact(node, volume, (&reads, &writes), (turn, retry), thinking).await
    }

    /// Starts a transaction. The audit judges what a turn shows, even if it is then abandoned.
    pub async fn begin(
        &self,
        node: &Node,
        volume: &VolumeName,
        turn: Option<Duration>,
        reads: &[PageNo],
    ) -> Option<Box<dyn Transaction>> {
        let (began, request) = (self.tick(), node.engine.begin(volume, turn, reads));
        let attempt = self.ask(node, ("begin", &(volume, turn)), request).await?.ok()?;
        if turn.is_some() {
            let shown = node.wait(attempt.commits_since(Have::default())).await?.ok()?;
            let mut states = Vec::from_iter(shown.commits.iter().map(|commit| commit.head));
            let provisional = states.split_off(shown.durable.since(shown.from.lsn) as usize);
            let durable = states.pop().unwrap_or(shown.from);
            self.with(volume, |it| it.record.turn(began..self.tick(), durable, provisional));
        }
        Some(attempt)
    }

    /// Reads some pages and changes some, as often as it is told to run again.
    pub async fn transact(
        &self,
        node: &Node,
        volume: &VolumeName,
        (reads, writes): (&[PageNo], &[PageNo]),
        (turn, retry): (Option<Duration>, Option<Duration>),
        thinking: Duration,
    ) -> Option<Lsn> {
        let mut held = self.cache.held(volume, reads);
        self.preview(node, volume, &held);
        let began = self.tick();
        let mut attempt = self.begin(node, volume, turn, reads).await?;
        for run in 0..20 {
            let mut cached = None;
            if dice::chance(self.caching.get()) {
                cached = Some(self.cached(node, volume, &held, &*attempt).await?);
            }
            // What it reads may depend on what it finds, and so lie outside its turn.
            let strays = run > 0 && dice::chance(self.straying.get());
            let further = if strays { some_pages() } else { Vec::new() };
            let further = further.into_iter().filter(|page| !reads.contains(page));
            let reads: Vec<_> = reads.iter().copied().chain(further).collect();
            let (base, reads) = (attempt.base(), &reads[..]);
            let about = (volume, base, reads);
            let pages = self.ask(node, ("read in a transaction", &about), attempt.read(reads));
            let pages = pages.await?.ok()?;
            cached.iter_mut().for_each(|cached| cached.compare(reads, &pages));
            let seen: Pages = reads.iter().copied().zip(pages).collect();
            if let Some(tip) = base.tip {
                trace::count(if tip.position > 0 { "turn: chained" } else { "turn: first" });
            }
            if !thinking.is_zero() {
                sleep(thinking).await;
            }
            held = self.cache.held(volume, reads);
            let (reads, mut proposed) = (reads.iter().copied().collect(), None);
            let outcome = if writes.is_empty() {
                let outcome = self.ask(node, ("confirm", &volume), attempt.confirm(reads, retry));
                let outcome = outcome.await?.ok()?;
                if let Outcome::Done(lsn) = outcome {
                    self.with(volume, |v| v.record.confirmed(began..self.tick(), seen, lsn));
                }
                outcome
            } else {
                let writes = writes.iter().copied().map(any_write).collect();
                let proposal = Proposal { reads: Some(reads), ..proposal(volume, base, writes) };
                proposed = Some(proposal.clone());
                self.propose(node, attempt, proposal, seen, retry).await?
            };
            match outcome {
                Outcome::Done(lsn) => {
                    if let Some(mut cached) = cached {
                        cached.0.done(lsn, proposed);
                    }
                    return Some(lsn);
                }
                // Its next commit would hide a refused copy that is wrongly still alive.
                Outcome::Again(_) if dice::chance(self.quitting.get()) => return None,
                Outcome::Again(next) => attempt = next,
            }
        }
        None
    }

    pub(super) async fn propose(
        &self,
        node: &Node,
        attempt: Box<dyn Transaction>,
        proposal: Proposal,
        seen: Pages,
        retry: Option<Duration>,
    ) -> Option<Outcome> {
        let (began, request) = (self.tick(), attempt.commit(proposal.clone(), retry));
        let about = (&proposal.volume, &proposal.id, proposal.base);
        let outcome = self.ask(node, ("transaction", &about), request).await;
        let answer = told(outcome.as_ref());
        self.record_sending(began, &proposal, seen, answer);
        if matches!(answer, Answer::Unknown | Answer::Saved(_)) {
            self.pursue(proposal, answer != Answer::Unknown).await;
        }
        outcome?.ok()
    }
}
