//! What a session's call does when it cannot be answered at once.

use std::task::{Context, Poll, ready};
use std::{mem, num::NonZeroU64, pin::Pin, time::Duration};

use fencepost_core::{
    BuiltOn, ChainRole, Chainer, CommitId, Error, Page, PageNo, PageSet, Proposal, Result,
    VolumeName,
};
use fencepost_proto::{self as proto, answer, call};
use futures::future::{BoxFuture, FutureExt, OptionFuture};
use tokio::time::Instant;

use super::attempts::{Open, Shared, closed};
use super::updates::{Previews, Updates};
use super::{Admitted, calls};
use crate::api::{Attempt, Caller, Committing, Ending, too_late};

pub struct Waiting {
    pub(super) call: Admitted,
    pub work: Work,
}

pub enum Work {
    /// A commit that is on its way to the sequencer.
    Commit(Committing, Wanted),
    /// Anything else, with the id of what it may commit.
    Other(BoxFuture<'static, Result<Done>>, Option<CommitId>),
}

pub enum Done {
    /// With the attempt that it opens.
    Answer(answer::Kind, Option<Attempt>),
    /// An attempt has begun, the first or one after a conflict, and has yet to be offered.
    Begun(Attempt, Wanted),
}

/// What a client wants of an attempt that is about to begin, or to follow a conflict.
#[derive(Default)]
pub struct Wanted {
    pub turn: Option<Duration>,
    pub pages: Vec<PageNo>,
    pub updates: Option<Box<Updates>>,
}

impl Wanted {
    pub fn new(turn_ms: u32, pages: Vec<PageNo>, have: Option<proto::Have>) -> Result<Self> {
        let turn = (turn_ms > 0).then(|| Duration::from_millis(turn_ms.into()));
        Ok(Self { turn, pages, updates: have.map(Updates::new).transpose()?.map(Box::new) })
    }

    fn after(self, ending: Ending) -> Done {
        match ending {
            Ending::Done(lsn) => answered(answer::Kind::Commit(proto::CommitReply { lsn: lsn.0 })),
            Ending::Again(attempt) => Done::Begun(attempt, self),
        }
    }
}

impl Future for Waiting {
    type Output = Result<Done>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<Done>> {
        match &mut self.work {
            Work::Commit(commit, retry) => {
                let ending = ready!(commit.poll_unpin(cx))?;
                Poll::Ready(Ok(mem::take(retry).after(ending)))
            }
            Work::Other(work, _) => work.poll_unpin(cx),
        }
    }
}

impl Work {
    fn of(work: impl Future<Output = Result<Done>> + Send + 'static) -> Self {
        Self::Other(Box::pin(work), None)
    }

    /// Its answer once it has run out of time.
    pub fn overdue(self) -> Error {
        match self {
            Self::Commit(Committing { id, .. }, _) | Self::Other(_, Some(id)) => {
                Error::OutcomeUnknown { id }
            }
            Self::Other(_, None) => too_late(),
        }
    }
}

pub fn commit(
    caller: &Caller,
    open: Open,
    (proposal, built_on): (Proposal, BuiltOn),
    retry: Wanted,
    began: Instant,
) -> Result<Work> {
    if let Open::Alone(attempt) = open {
        let attempt = attempt.built_on(built_on);
        return Ok(Work::Commit(caller.send_in(attempt, proposal, retry.turn, began)?, retry));
    }
    let (caller, id) = (caller.clone(), proposal.id.clone());
    let after_reads = async move {
        let attempt = open.take().await?.built_on(built_on);
        let ending = caller.send_in(attempt, proposal, retry.turn, began)?.await?;
        Ok(retry.after(ending))
    };
    Ok(Work::Other(Box::pin(after_reads), Some(id)))
}

pub fn confirm(
    caller: Caller,
    open: Open,
    (reads, built_on): (PageSet, BuiltOn),
    retry: Wanted,
) -> Work {
    Work::of(async move {
        let ending =
            caller.confirm(open.take().await?.built_on(built_on), reads, retry.turn).await?;
        Ok(retry.after(ending))
    })
}

pub fn read(caller: Caller, attempt: Shared, pages: Vec<PageNo>) -> Work {
    Work::of(async move {
        let attempt = attempt.read().await;
        let pages = caller.read_in(attempt.as_ref().ok_or_else(closed)?, &pages).await?;
        Ok(answered(answer::Kind::Read(proto::ReadReply { state: None, pages })))
    })
}

/// A `waiter` asks again for as long as it must wait for its turn, and gets previews meanwhile.
pub fn begin(
    caller: Caller,
    volume: VolumeName,
    mut wanted: Wanted,
    chainer: Option<Chainer>,
    waiter: Option<(NonZeroU64, (Previews, u64))>,
    admitted: Option<impl Future<Output = Result<()>> + Send + 'static>,
) -> Work {
    Work::of(async move {
        OptionFuture::from(admitted).await.transpose()?;
        let attempt = match wanted.turn.zip(waiter) {
            None => caller.begin_as(volume, wanted.turn, &wanted.pages, chainer).await?,
            Some((hold, (waiter, to))) => {
                let turn =
                    Box::pin(caller.wait_for_turn(volume.clone(), hold, waiter, &wanted.pages));
                match &mut wanted.updates {
                    Some(updates) => {
                        Box::pin(updates.preview_until(turn, (&caller, &volume), to)).await?
                    }
                    None => turn.await?,
                }
            }
        };
        Ok(Done::Begun(attempt, wanted))
    })
}

/// Reads an attempt's first pages, and what the client's cache needs.
pub fn offer(caller: Caller, attempt: Attempt, Wanted { pages, updates, .. }: Wanted) -> Work {
    Work::of(async move {
        let (update, cached) = match updates {
            Some(updates) => Some(updates.finish(&attempt, pages.len()).await?).unzip(),
            None => (None, None),
        };
        let cached = cached.unwrap_or_default();
        let lacks = |page: &PageNo| cached.binary_search(page).is_err();
        let lacking: Vec<_> = pages.iter().copied().filter(lacks).collect();
        let mut read = caller.read_in(&attempt, &lacking).await?.into_iter();
        let pages = pages.iter().map(|page| lacks(page).then(|| read.next()).flatten());
        Ok(offered(attempt, pages.map(Option::unwrap_or_default).collect(), update))
    })
}

pub fn offered(attempt: Attempt, pages: Vec<Page>, update: Option<proto::Update>) -> Done {
    let (base, page_count) = (attempt.base(), attempt.page_count());
    let (tip, checksum) = (base.tip.map(Into::into), proto::checksum_bytes(base.checksum));
    let role = attempt.chain_role();
    let (chained, opens_chain) = (role.is_some(), role == Some(ChainRole::Opens));
    let offer = proto::Attempt {
        base: base.lsn.0,
        tip,
        page_count,
        pages,
        update,
        checksum,
        chained,
        opens_chain,
    };
    Done::Answer(answer::Kind::Attempt(offer), Some(attempt))
}

pub fn built_on(message: Option<proto::BuiltOn>) -> Result<BuiltOn> {
    let proto::BuiltOn { count, last, extends } = message.unwrap_or_default();
    Ok(BuiltOn { count, last: (count > 0).then(|| last.parse()).transpose()?, extends })
}

pub fn without_attempt(caller: Caller, kind: Option<call::Kind>) -> Result<Work> {
    Ok(match kind {
        Some(call::Kind::Head(request)) => Work::of(async move {
            Ok(answered(answer::Kind::Head(calls::head(&caller, request).await?)))
        }),
        Some(call::Kind::Read(request)) => Work::of(async move {
            Ok(answered(answer::Kind::Read(calls::read(&caller, request).await?)))
        }),
        Some(call::Kind::Sync(request)) => Work::of(async move {
            Ok(answered(answer::Kind::Synced(calls::sync(&caller, request).await?)))
        }),
        Some(call::Kind::Commit(request)) => {
            let proposal = calls::proposal(request)?;
            let id = proposal.id.clone();
            let commit = async move {
                Ok(Wanted::default().after(Ending::Done(caller.commit(proposal).await?)))
            };
            Work::Other(Box::pin(commit), Some(id))
        }
        _ => return Err(Error::Invalid("this node knows no such kind of call".into())),
    })
}

fn answered(kind: answer::Kind) -> Done {
    Done::Answer(kind, None)
}
