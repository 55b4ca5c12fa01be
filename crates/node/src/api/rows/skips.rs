//! Ends a worker's feed once a skip has moved a snapshot that could not be read.
//!
//! Such a skip moves no cursor, so a worker that looks only at cursors would go on waiting. It gets
//! a later snapshot when it reconnects.

use std::task::{Context, Poll, ready};
use std::time::Duration;

use fencepost_consumers::Cursors;
use fencepost_core::{Error, Gap, Lsn, VolumeName};
use futures::{FutureExt, future::BoxFuture};
use tokio::time::sleep;

use super::Caller;
use crate::api::streams::detached;

const LOOK_GAP: Duration = Duration::from_secs(5);

pub struct SkipWatch {
    consumer: String,
    /// The snapshots that cannot be read.
    waiting: Cursors,
    look: Option<BoxFuture<'static, Vec<Gap>>>,
}

impl SkipWatch {
    pub fn new(consumer: &str) -> Self {
        Self { consumer: consumer.into(), waiting: Cursors::new(), look: None }
    }

    pub fn add(&mut self, volume: VolumeName, snapshot: Lsn) {
        self.waiting.insert(volume, snapshot);
    }

    pub fn poll_skip(&mut self, caller: &Caller, cx: &mut Context<'_>) -> Poll<Error> {
        while !self.waiting.is_empty() {
            let next = || look(caller.clone(), self.consumer.clone()).boxed();
            let gaps = ready!(self.look.get_or_insert_with(next).poll_unpin(cx));
            self.look = None;
            let moves = |gap: &&Gap| self.waiting.get(&gap.volume).is_some_and(|at| *at < gap.last);
            if let Some(Gap { volume, .. }) = gaps.iter().find(moves) {
                let why = format!("a skip has moved the snapshot of {volume}; follow again");
                return Poll::Ready(Error::Unavailable(why));
            }
        }
        Poll::Pending
    }
}

async fn look(caller: Caller, consumer: String) -> Vec<Gap> {
    sleep(LOOK_GAP).await;
    detached(async move { caller.node().consumers.gaps(&consumer).await }).await.unwrap_or_default()
}
