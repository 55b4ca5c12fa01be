//! Makes a volume from a state of another: pins that state, and commits a reference to it.

use std::sync::Arc;

use fencepost_consumers::may_expire_before;
use fencepost_core::VolumeName;
use fencepost_core::limits::REQUEST_TIME_MAX;
use fencepost_core::rows::Origin;
use fencepost_core::{Attributes, Changes, Error, Fork, Head, Lsn, Proposal, Resize, Result};
use fencepost_history::Pin;
use fencepost_service::{At, ForkRequest};
use tokio::time::{Instant, sleep, timeout_at};

use crate::deadline::{in_time, out_of_time};
use crate::{edge::Transactions, env::Env, lanes::Lanes, reads::Reads};

enum Prepared {
    /// By an earlier sending.
    Saved(Lsn),
    Pinned(Box<Proposal>),
}

pub async fn fork(
    (env, reads, transactions): (&Env, &Arc<Reads>, &Arc<Transactions>),
    request: ForkRequest,
) -> Result<Lsn> {
    let deadline = Instant::now() + REQUEST_TIME_MAX;
    let proposal = match in_time(prepare(env, reads, request.clone())).await? {
        Prepared::Saved(lsn) => return Ok(lsn),
        Prepared::Pinned(proposal) => proposal,
    };
    match transactions.commit(*proposal, deadline).await {
        // Another sending may have been saved meanwhile, which found the parent at another head.
        Err(invalid @ Error::Invalid(_)) => {
            let settled = timeout_at(deadline, async {
                match reads.fresh_head(&request.volume).await? {
                    head if head.lsn > request.base => earlier_sending(reads, &request, head).await,
                    _ => Err(invalid),
                }
            });
            settled.await.map_err(|_| out_of_time())?
        }
        outcome => outcome,
    }
}

async fn prepare(env: &Env, reads: &Arc<Reads>, request: ForkRequest) -> Result<Prepared> {
    let head = reads.fresh_head(&request.volume).await?;
    if head.lsn > request.base {
        return earlier_sending(reads, &request, head).await.map(Prepared::Saved);
    }
    let ForkRequest { volume, base, id, parent, at, checksum, author } = request;
    if head.lsn < base {
        return Err(Error::NoSuchLsn { lsn: base, head: head.lsn });
    }
    if head.exists() {
        return Err(Error::Conflict { head: head.lsn });
    }
    let state = reads.head(&parent, at).await?;
    if checksum.is_some_and(|checksum| checksum != state.checksum) {
        return Err(Error::Diverged { volume: parent, lsn: state.lsn });
    }
    if !state.exists() {
        return Err(Error::Invalid(format!("{parent} did not exist then, so it has no pages")));
    }
    let note = format!("{}{}", note_start(&parent), state.lsn);
    let fork = Fork::from((parent, state));
    env.history.pin(&Pin::of(&volume, base.next(), &fork)).await?;
    let oldest = may_expire_before(&env.store, &fork.parent).await?;
    if state.lsn < oldest {
        // The pin stays, as another sending may have been in time.
        return Err(Error::Expired { oldest });
    }
    let mut attributes =
        Attributes::with_note(note).and_origin(Some(Origin::Import)).and_forked_at(&named(at));
    attributes.set_author(author.as_ref());
    let (changes, resize) = (Changes::Fork(fork.into()), Resize::To(state.page_count));
    let (base, reads) = (head.into(), None);
    Ok(Prepared::Pinned(Proposal { volume, id, base, reads, changes, resize, attributes }.into()))
}

/// A fork can only follow its base directly, so the commit there settles it.
async fn earlier_sending(reads: &Arc<Reads>, request: &ForkRequest, head: Head) -> Result<Lsn> {
    let next = match reads.commits(&request.volume, request.base, 1).await {
        // A request without an id has had no earlier sending.
        Err(Error::Expired { .. }) if request.id.is_stand_in() => Vec::new(),
        Err(expired @ Error::Expired { .. }) => {
            return erased_sending(reads, request).await?.ok_or(expired);
        }
        next => next?,
    };
    let Some(next) = next.first().filter(|next| next.id == request.id) else {
        return Err(Error::Conflict { head: head.lsn });
    };
    let is_same = |fork: &Fork| {
        let names_its_state = match (request.at, next.attributes.forked_at()) {
            (At::Lsn(lsn), _) => lsn == fork.state.lsn,
            (at, Some(first)) => named(at) == first,
            (At::Time(time), None) => fork.state.time <= time,
            (At::Head, None) => true,
        };
        let has_its_checksum = request.checksum.is_none_or(|sum| sum == fork.state.checksum);
        fork.parent == request.parent && names_its_state && has_its_checksum
    };
    match next.changes.fork().is_some_and(is_same) {
        true => Ok(next.lsn()),
        false => Err(reused_id()),
    }
}

/// The same by the receipt of that commit, which no longer has its parent's time and checksum.
async fn erased_sending(reads: &Arc<Reads>, request: &ForkRequest) -> Result<Option<Lsn>> {
    let next = reads.attributes(&request.volume, request.base, request.base.next()).await?;
    let Some((head, kept)) = next.first().filter(|(_, it)| it.are_receipt_of(&request.id)) else {
        return Ok(None);
    };
    let is_same = |lsn: &str| match request.at {
        At::Lsn(wanted) => lsn == wanted.to_string(),
        at => kept.forked_at().is_none_or(|first| named(at) == first),
    };
    let lsn = kept.note().strip_prefix(&note_start(&request.parent));
    lsn.is_some_and(is_same).then_some(Some(head.lsn)).ok_or_else(reused_id)
}

fn note_start(parent: &VolumeName) -> String {
    format!("fork of {parent} at LSN ")
}

fn reused_id() -> Error {
    Error::Invalid("that id names another commit".into())
}

/// A fork that has stored its pin may commit at any later time, through a node of any release. Only
/// another commit at its LSN rules that out, and so lets the pin go. A deletion leaves the name free.
pub async fn fence_abandoned(
    lanes: Arc<Lanes>,
    reads: Arc<Reads>,
    transactions: Arc<Transactions>,
) {
    loop {
        let pins = lanes.retention.pins.abandoned().await;
        // Their states have expired, so no new sending gets far. This lets the last ones finish.
        sleep(REQUEST_TIME_MAX).await;
        for pin in pins {
            if let Err(error) = fence(&reads, &transactions, &pin).await {
                tracing::warn!("{} stays for now, though it has no fork: {error}", pin.key());
            }
        }
    }
}

async fn fence(reads: &Reads, transactions: &Arc<Transactions>, pin: &Pin) -> Result<()> {
    let head = in_time(reads.fresh_head(&pin.child)).await?;
    if head.lsn.next() != pin.lsn || head.exists() {
        return Ok(());
    }
    let fence = Proposal { base: head.into(), ..Fork::fence(&pin.child, head.lsn) };
    match transactions.commit(fence, Instant::now() + REQUEST_TIME_MAX).await {
        Err(error) if error.is_conflict() => Ok(()),
        saved => {
            saved.map(|_| tracing::info!(volume = %pin.child, "fenced a fork that had failed"))
        }
    }
}

/// The head moves, and so does the state at a time in the future. So only this tells whether a later
/// sending asks for the same.
fn named(at: At) -> String {
    match at {
        At::Head => "head".into(),
        At::Lsn(_) => "lsn".into(),
        At::Time(time) => time.0.to_string(),
    }
}
