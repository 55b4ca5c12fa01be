//! Runs a request again until it has an answer, and decides how each run differs from the last.

use std::sync::Arc;

use fencepost_core::Error;
use tokio::time::{Duration, Instant, timeout_at};

use super::attempt::{Attempt, Misses};
use super::cores::{self, Claim};
use super::{Reply, Request, Runner};
use crate::Failure;
use crate::concurrent::Concurrent;
use crate::ids::Id;
use crate::limits::RUN_TIME_MAX;
use crate::meters::METERS;
use crate::recovery::Terms;
use crate::reports::AsReport;
use crate::session::Session;
use crate::source::Remote;
use crate::streams::Stream;
use crate::volumes::Volume;
use crate::words::leave_open;

/// After this many prefetch runs, a request waits for pages in its turn. It may want others at each
/// run, as with `random()`, or more than the caches hold.
const PREFETCH_RUNS_MAX: usize = 3;

/// The part of a request's time that a wait for a core leaves for its commit.
const COMMIT_TIME: Duration = Duration::from_millis(500);

/// What all runs of one request share.
pub struct Runs<'a> {
    pub runner: &'a Arc<Runner>,
    pub request: &'a Arc<Request>,
    pub remote: Remote,
    pub volume: Arc<Volume>,
    pub stream: &'a Stream,
    pub concurrent: Option<Arc<Concurrent>>,
    pub deadline: Instant,
}

/// What the earlier runs have shown of the next.
struct Plan {
    writes: bool,
    prefetch_runs: usize,
    may_inherit: bool,
    may_be_brief: bool,
    may_skip_turn: bool,
    will_wait: bool,
    claim: Option<Claim>,
}

impl Runs<'_> {
    /// `open` is the connection with the stream's open transaction.
    pub async fn run(&self, mut open: Option<Box<Session>>) -> Result<Reply, Failure> {
        let (request, replayable) = (self.request, self.replayable());
        if request.as_report == AsReport::Now {
            let attempt = Attempt { may_inherit: false, ..self.attempt(None, Misses::Wait) };
            return Box::pin(self.runner.attempt(attempt, false)).await;
        }
        if open.is_some() && replayable.is_none() {
            // Its client has seen some results already, and must decide afresh if it is lost.
            return self.runner.attempt(self.attempt(open, Misses::Wait), request.will_write).await;
        }
        // An open transaction keeps the pages that it has read, and goes on apart.
        let is_batch = replayable.is_some() || !leave_open(&request.requests);
        let mut plan = Plan {
            writes: request.will_write,
            prefetch_runs: 0,
            may_inherit: true,
            may_be_brief: is_batch,
            // A held stream must know its commit's tenure, or look for a ban.
            may_skip_turn: self.stream.ticket.is_none()
                && request.will_write
                && replayable.is_none(),
            will_wait: false,
            claim: None,
        };
        loop {
            if let Some(concurrent) = replayable {
                if !concurrent.is_on_snapshot() {
                    request.may_write.clone()?;
                }
                self.in_time(concurrent.await_next_run()).await??;
            }
            // A concurrent transaction has fetched its pages on its snapshot.
            let may_prefetch = plan.prefetch_runs < PREFETCH_RUNS_MAX
                && replayable.is_none_or(Concurrent::is_batch);
            let misses = if may_prefetch { Misses::GiveWay } else { Misses::Wait };
            let attempt = Attempt {
                may_inherit: plan.may_inherit,
                is_batch,
                may_be_brief: plan.may_be_brief,
                may_be_optimistic: std::mem::take(&mut plan.may_skip_turn) && plan.may_be_brief,
                will_wait: std::mem::take(&mut plan.will_wait),
                claim: plan.claim.take(),
                ..self.attempt(open.take(), misses)
            };
            match self.runner.attempt(attempt, plan.writes).await {
                Ok(reply) => return Ok(reply),
                Err(failure) => {
                    self.stream.note_connection_gone();
                    self.recover(failure, &mut plan).await?;
                }
            }
        }
    }

    /// Makes ready for another run, or gives the failure with which the request ends.
    async fn recover(&self, failure: Failure, plan: &mut Plan) -> Result<(), Failure> {
        let runs_again = self.replayable().map(|it| it.runs_again_after(&failure));
        match () {
            () if runs_again == Some(true) && !failure.is_lost() => {}
            () if failure.is_long() => {
                METERS.count_rerun("long");
                plan.may_be_brief = false;
            }
            () if failure.is_wait() => {
                METERS.count_rerun("wait");
                // A brief run has not asked for a berth.
                plan.will_wait = !std::mem::take(&mut plan.may_be_brief);
            }
            () if failure.is_crowded() => {
                METERS.count_rerun("no_core");
                // With less than its whole time left, it would waste the core.
                let until = self.deadline - RUN_TIME_MAX - COMMIT_TIME;
                let claim = cores::claim(&self.request.volume, plan.writes, until).await;
                (plan.claim, plan.may_be_brief) = (Some(claim.ok_or(failure)?), false);
            }
            () if failure.is_worn() => plan.may_inherit = false,
            () if failure.is_cold() => {
                METERS.count_rerun("cold");
                let attempt = || self.attempt(None, Misses::Prefetch);
                let has_run = self.in_time(self.runner.warm(attempt)).await??;
                if let Some(id) = failure.searched_id() {
                    // Its real run will meet whatever is wrong.
                    drop(self.in_time(self.stream.aside(await_search(&self.remote, &id))).await?);
                }
                (plan.writes, plan.prefetch_runs) =
                    (true, plan.prefetch_runs + usize::from(has_run));
            }
            () if failure.is_for_want_of_turn() => METERS.count_rerun("no_turn"),
            () if failure.is_lost()
                && runs_again != Some(false)
                && Instant::now() < self.deadline =>
            {
                METERS.count_rerun(if plan.writes { "conflict" } else { "unforeseen_write" });
                // Its sender may have recalled it, and then every run would be refused.
                if plan.writes && matches!(self.request.terms, Terms::Within(_)) {
                    return Err(Failure::declined());
                }
                // Only writers conflict.
                plan.writes = true;
            }
            () => return Err(failure),
        }
        Ok(())
    }

    fn replayable(&self) -> Option<&Concurrent> {
        self.concurrent.as_deref().filter(|it| it.can_replay())
    }

    /// Boxed, as most requests never come to these waits.
    fn in_time<T>(
        &self,
        wait: impl Future<Output = T>,
    ) -> impl Future<Output = Result<T, Failure>> {
        let deadline = self.deadline;
        Box::pin(async move { timeout_at(deadline, wait).await.map_err(|_| Failure::late()) })
    }

    fn attempt(&self, open: Option<Box<Session>>, misses: Misses) -> Attempt {
        let is_reserved = self.concurrent.as_deref().is_some_and(Concurrent::is_member);
        Attempt {
            request: self.request.clone(),
            remote: Remote { is_reserved, ..self.remote.clone() },
            volume: self.volume.clone(),
            attach: self.runner.attach.clone(),
            streams: self.runner.streams.clone(),
            stream: self.stream.clone(),
            open,
            deadline: self.deadline,
            misses,
            may_inherit: true,
            is_batch: false,
            may_be_brief: false,
            may_be_optimistic: false,
            will_wait: false,
            claim: None,
            report: None,
            concurrent: self.concurrent.clone().filter(|_| misses != Misses::Prefetch),
        }
    }
}

/// Waits, with neither a turn nor a thread, until a turn can tell at once what became of an id.
async fn await_search(remote: &Remote, id: &Id) -> Result<(), Error> {
    remote.ids.find(remote, &*remote.latest().await?, id, u64::MAX).await.map(drop)
}
