//! What one start of an attempt sends to the client's page cache.

use std::pin::pin;

use fencepost_core::{Have, Head, PageNo, Result, VolumeName};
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
            while let Some(commits) = caller.preview(volume, self.have, self.sent.lsn).await
                && commits.commits.last().is_some_and(|last| last.lsn() > self.sent.lsn)
                && let Ok(room) = previews.reserve().await
            {
                room.send((number, self.pack(commits)));
            }
        };
        let mut turn = pin!(turn);
        tokio::select! {
            biased;
            outcome = &mut turn => outcome,
            () = preview => turn.await,
        }
    }

    /// The update that goes with the attempt, and the pages that need not.
    pub fn finish(mut self, attempt: &Attempt) -> (proto::Update, Vec<PageNo>) {
        let commits = attempt.commits_since(self.have);
        if !commits.from.is_same(&self.have.state) {
            self.cached.clear();
        }
        (self.pack(commits), self.cached)
    }

    /// Leaves out what the client has been sent, unless that tip has been lost since.
    fn pack(&mut self, CommitsSince { from, commits, durable }: CommitsSince) -> proto::Update {
        let known = commits.iter().position(|commit| commit.head.is_same(&self.sent));
        let (from, rest) =
            known.map_or((from, &commits[..]), |last| (self.sent, &commits[last + 1..]));
        self.sent = rest.last().map_or(from, |last| last.head);
        proto::Update::pack(from, rest, durable)
    }
}
