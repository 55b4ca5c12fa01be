//! What one start of an attempt sends to the client's page cache.

use std::{pin::pin, sync::Arc};

use fencepost_core::{Commit, Have, Head, PageNo, Result, VolumeName};
use fencepost_proto as proto;
use fencepost_service::CommitsSince;
use tokio::sync::mpsc;

use crate::api::{Attempt, Caller};

/// Previews on their way to a session's answers, each with its call's number.
pub type Previews = mpsc::Sender<(u64, proto::Update)>;

pub struct Updates {
    have: Have,
    /// Those of the pages asked for that the client has, ascending.
    cached: Vec<PageNo>,
    /// Where the last update ended.
    sent: Head,
}

impl Updates {
    pub fn new(have: proto::Have) -> Result<Self> {
        let (have, mut cached) = (have.checked()?, have.pages);
        cached.sort_unstable();
        Ok(Self { have, cached, sent: have.state })
    }

    /// Sends previews until the turn comes.
    pub async fn preview_until<T>(
        &mut self,
        turn: impl Future<Output = T>,
        (caller, volume): (&Caller, &VolumeName),
        (previews, number): (Previews, u64),
    ) -> T {
        let preview = async {
            while let Some(since) = caller.preview(volume, self.have, self.sent.lsn).await
                && let (from, unsent) = self.unsent(&since)
                && let commits @ [.., last] = &unsent[..proto::fitting(unsent, 0)]
                && last.lsn() > self.sent.lsn
                && let Ok(room) = previews.reserve().await
            {
                self.sent = last.head;
                room.send((number, proto::Update::pack(from, commits, since.durable, 0)));
            }
        };
        let mut turn = pin!(turn);
        tokio::select! {
            biased;
            outcome = &mut turn => outcome,
            () = preview => turn.await,
        }
    }

    /// The update that goes with the attempt and its `pages`, and those of them that need not go.
    pub async fn finish(
        mut self,
        attempt: &Attempt,
        pages: usize,
    ) -> Result<(proto::Update, Vec<PageNo>)> {
        let since = attempt.commits_since(self.have).await?;
        if !since.from.is_same(&self.have.state) {
            self.cached.clear();
        }
        let (from, commits) = self.unsent(&since);
        Ok((proto::Update::pack(from, commits, since.durable, pages), self.cached))
    }

    /// Leaves out what the client has been sent, unless that tip has been lost since.
    fn unsent<'a>(&self, since: &'a CommitsSince) -> (Head, &'a [Arc<Commit>]) {
        match since.commits.iter().position(|commit| commit.head.is_same(&self.sent)) {
            Some(last) => (self.sent, &since.commits[last + 1..]),
            None => (since.from, &since.commits),
        }
    }
}
