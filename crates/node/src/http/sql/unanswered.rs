//! Requests of a held stream that reach this node, but neither their holder nor an answer.
//!
//! The holder cannot tell that such a request went missing, so a `COMMIT` with its baton would save
//! the rest of the transaction. So the transaction ends if the request's connection breaks, or if its
//! baton comes again while its body has yet to arrive.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use super::{Call, Searched, Sql, baton};

/// The batons of requests that have stalled or broken off.
#[derive(Default)]
pub struct Missing(Mutex<FxHashSet<String>>);

impl Missing {
    pub fn has(&self, baton: &str) -> bool {
        self.0.lock().contains(baton)
    }
}

/// A baton's place among the [`Missing`].
struct Mark(Arc<Sql>, String);

impl Mark {
    /// `None` unless the body has shown the baton of a held stream, which has no mark yet.
    fn of(sql: &Arc<Sql>, body: &Searched) -> Option<Self> {
        let baton = body.found().filter(|baton| baton::seems_held(baton))?;
        let is_new = sql.missing.0.lock().insert(baton.clone());
        is_new.then(|| Self(sql.clone(), baton))
    }
}

impl Drop for Mark {
    fn drop(&mut self) {
        self.0.missing.0.lock().remove(&self.1);
    }
}

/// Ends its request's stream, if it is dropped before there is an answer.
pub struct Unanswered {
    sql: Arc<Sql>,
    call: Option<Call>,
    body: Searched,
    mark: Mutex<Option<Mark>>,
}

impl Unanswered {
    pub fn new(sql: &Arc<Sql>, call: &Call, body: &Searched) -> Self {
        Self { sql: sql.clone(), call: Some(call.clone()), body: body.clone(), mark: None.into() }
    }

    /// The request counts as missing while `read` waits for more of its body, and once that has failed.
    pub async fn during<T, E>(&self, read: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let mut read = pin!(read);
        poll_fn(|cx| {
            let (polled, mut mark) = (read.as_mut().poll(cx), self.mark.lock());
            *mark = match polled {
                Poll::Ready(Ok(_)) => None,
                _ => mark.take().or_else(|| Mark::of(&self.sql, &self.body)),
            };
            polled
        })
        .await
    }

    pub fn answer<T>(mut self, answer: T) -> T {
        self.call = None;
        answer
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        if let Some(call) = self.call.take()
            && let Some(mark) =
                self.mark.get_mut().take().or_else(|| Mark::of(&self.sql, &self.body))
            && tokio::runtime::Handle::try_current().is_ok()
        {
            let body = self.body.clone();
            fencepost_bucket::spawn_off_loop(async move { mark.0.end_stream(call, body).await });
        }
    }
}
