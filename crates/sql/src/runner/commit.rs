//! A request that only commits a [concurrent](crate::concurrent) transaction.
//!
//! All later transactions of its volume wait for it, so it does nothing that it can do without. It has
//! no run on its snapshot, which would only find that it needs a turn. And it asks the sequencer for
//! nothing but that turn, unless there is a sign of a takeover. It waits on the volume's
//! [write queue](super::WriteQueue), so that the commits which are ready follow each other on one thread.

use std::{pin::pin, sync::Arc};

use fencepost_outcome::stream::Verb;
use futures::future::try_join;
use tokio::time::{Duration, Instant, timeout, timeout_at};

use super::{Reply, Request, Runner, runs::Runs, threads::Kind};
use crate::Failure;
use crate::concurrent::Concurrent;
use crate::session::Session;
use crate::source::Remote;
use crate::sqlite::memory::{self, Pace};
use crate::streams::Stream;
use crate::volumes::Volume;
use crate::words::only_commit;

/// After a takeover each commit must read the bucket for a ban. Those that have waited this long
/// for the ones ahead ask whether there has been one, so that they read side by side, and not in their turns.
const ASK_AFTER: Duration = Duration::from_millis(100);

pub struct Commit {
    pub request: Arc<Request>,
    pub remote: Remote,
    pub volume: Arc<Volume>,
    pub stream: Stream,
    pub concurrent: Arc<Concurrent>,
    pub deadline: Instant,
}

impl Runner {
    /// Whether the request is a [`Commit`] of the transaction that is `open`.
    pub(super) fn commits_at_once(
        &self,
        request: &Request,
        volume: &Volume,
        open: &Session,
    ) -> bool {
        only_commit(&request.requests)
            && request.may_write.is_ok()
            && request.baton.state().admits(Verb::Commit, true)
            && open.connection.is_writing()
            && open.transaction.concurrent.as_ref().is_some_and(|it| it.is_on_snapshot())
            // A large transaction is rolled back on a thread of its own.
            && self.threads.expects_brief(Kind::Concurrent, &volume.threads)
    }
}

impl Commit {
    pub async fn run(self, runner: Arc<Runner>, open: Box<Session>) -> Result<Reply, Failure> {
        self.volume.threads.choose_thread().await;
        self.give_back(open);
        self.concurrent.runs_again_after(&Failure::for_want_of_turn());
        self.volume.clone().write_queue.run(self.run_in_turn(runner)).await
    }

    /// Rolls back the run on the snapshot, and keeps its connection for another transaction.
    fn give_back(&self, mut open: Box<Session>) {
        let mut bytes = open.bytes;
        let undo = || open.start(None, self.deadline).ok().and_then(|()| open.undone());
        let (undone, metered) = memory::metered(&mut bytes, Pace::Brief, undo);
        if let Some(mut session) = undone.filter(|_| metered.refusal.is_none()) {
            session.bytes = bytes;
            self.volume.keep_session(session, false);
        }
    }

    async fn run_in_turn(mut self, runner: Arc<Runner>) -> Result<Reply, Failure> {
        timeout_at(self.deadline, self.await_front()).await.map_err(|_| Failure::late())??;
        let Self { request, remote, volume, stream, concurrent, deadline } = self;
        let (runner, request, stream) = (&runner, &request, &stream);
        let concurrent = Some(concurrent);
        Runs { runner, request, remote, volume, stream, concurrent, deadline }.run(None).await
    }

    async fn await_front(&mut self) -> Result<(), Failure> {
        let mut front = pin!(self.concurrent.await_next_run());
        let ticket = self.stream.ticket.as_mut().expect("its stream was held");
        if !ticket.is_behind(self.volume.permit())
            && let Ok(outcome) = timeout(ASK_AFTER, &mut front).await
        {
            return outcome;
        }
        try_join(front, ticket.renew(&self.remote)).await.map(drop)
    }
}
