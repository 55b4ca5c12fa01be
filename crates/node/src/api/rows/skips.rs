//! Ends a worker's feed once a skip has moved a snapshot that could not be read.
//!
//! Such a skip moves no cursor, and a worker of release 0.5 looks for nothing else. It gets a later
//! snapshot when it reconnects. One that has done so before names no consumer, so any consumer's skip
//! counts. That cannot repeat, as it then asks for the head.

use std::task::{Context, Poll, ready};
use std::time::Duration;

use fencepost_consumers::{Consumers, Cursors};
use fencepost_core::{Error, Gap, Lsn, Result, VolumeName};
use futures::{FutureExt, TryStreamExt, future::BoxFuture};
use tokio::time::sleep;

use super::Caller;
use crate::api::streams::detached;

const LOOK_GAP: Duration = Duration::from_secs(5);

pub struct SkipWatch {
    consumer: Option<String>,
    /// The snapshots that cannot be read.
    waiting: Cursors,
    look: Option<BoxFuture<'static, Vec<Gap>>>,
}

impl SkipWatch {
    pub fn new(consumer: Option<&str>) -> Self {
        Self { consumer: consumer.map(Into::into), waiting: Cursors::new(), look: None }
    }

    pub fn add(&mut self, volume: VolumeName, snapshot: Lsn) {
        self.waiting.insert(volume, snapshot);
    }

    pub fn poll_skip(&mut self, caller: &Caller, cx: &mut Context<'_>) -> Poll<Error> {
        while !self.waiting.is_empty() {
            let next = || look(caller.clone(), self.consumer.clone(), self.waiting.clone()).boxed();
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

async fn look(caller: Caller, consumer: Option<String>, waiting: Cursors) -> Vec<Gap> {
    sleep(LOOK_GAP).await;
    let gaps = async move {
        let (consumers, mut gaps) = (&caller.node().consumers, Vec::new());
        let names = match consumer {
            Some(name) => vec![name],
            None => at_their_starts(consumers, &waiting).await?,
        };
        for name in names {
            gaps.extend(consumers.gaps(&name).await?);
        }
        Ok(gaps)
    };
    detached(gaps).await.unwrap_or_default()
}

/// The consumers that have a cursor at 0 in any of these volumes, as each has whose snapshot is due.
async fn at_their_starts(consumers: &Consumers, volumes: &Cursors) -> Result<Vec<String>> {
    if let Some(rest) = consumers.rest() {
        sleep(rest).await;
    }
    let (mut rolls, mut names) = (consumers.rolls(), Vec::new());
    while let Some(roll) = rolls.try_next().await? {
        for (name, packed) in roll {
            let saved = packed.unpack_in_turn().await.cursors;
            let is_due = volumes.keys().any(|it| saved.get(it) == Some(&Lsn::EMPTY));
            names.extend(is_due.then_some(name));
        }
    }
    Ok(names)
}
