//! Keeps a transaction's locks until the outcome of its commit is known, whatever becomes of its request.
//!
//! If they ended sooner, the next holder could be told of a row as it was before a commit that is then saved.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use fencepost_core::{Error, Lsn, PageSet};
use fencepost_service::Outcome;
use futures::future::{BoxFuture, FutureExt};
use tokio::runtime::Handle;
use tokio::time::{Duration, sleep};

use super::Concurrent;
use crate::Failure;
use crate::source::Remote;

/// Between two attempts to settle a commit whose outcome is unknown.
const SETTLE_GAP: Duration = Duration::from_millis(100);

type Saving = BoxFuture<'static, Result<Option<Lsn>, Failure>>;

/// It goes on as a task if it is dropped. A task from the start would delay each commit behind the node's other work.
struct Uncancellable(Option<Saving>, Handle);

impl Future for Uncancellable {
    type Output = Result<Option<Lsn>, Failure>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let outcome = ready!(self.0.as_mut().expect("it has not ended").poll_unpin(context));
        self.0 = None;
        Poll::Ready(outcome)
    }
}

impl Drop for Uncancellable {
    fn drop(&mut self) {
        self.0.take().map(|rest| self.1.spawn(rest));
    }
}

impl Concurrent {
    /// Takes the future that sends its commit, and gives one that no client can cancel.
    pub fn see_through(self: Arc<Self>, saving: Saving, remote: Remote) -> Saving {
        let whole = async move {
            let outcome = saving.await;
            match &outcome {
                Ok(saved) => self.state.lock().saved = *saved,
                Err(Failure { error: Error::OutcomeUnknown { .. }, .. }) if self.is_member() => {
                    tokio::spawn(async move {
                        let saved = settle(&remote).await;
                        self.state.lock().saved = saved;
                    });
                }
                Err(_) => {}
            }
            outcome
        };
        Uncancellable(Some(whole.boxed()), Handle::current()).boxed()
    }
}

/// A saved state that has the commit, if any ever will. That is the state of the next turn.
async fn settle(remote: &Remote) -> Option<Lsn> {
    loop {
        let confirm = async { remote.begin_unchecked().await?.confirm(PageSet::all(), None).await };
        match confirm.await {
            Ok(Outcome::Done(lsn)) => return Some(lsn),
            Ok(_)
            | Err(
                Error::Conflict { .. }
                | Error::OutcomeUnknown { .. }
                | Error::Unavailable(_)
                | Error::Overloaded(_),
            ) => sleep(SETTLE_GAP).await,
            Err(_) => return None,
        }
    }
}
