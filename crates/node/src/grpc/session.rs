//! A session: many calls at once on one task, answered in batches of whatever is ready.

use std::{collections::VecDeque, pin::pin, sync::Arc, time::Duration};

use fencepost_core::{Error, PAGE_BYTES, PageNo, Result, VolumeName};
use fencepost_proto::{self as proto, answer, call, finish, status_of};
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{self, FuturesUnordered, StreamExt};
use hyper::rt::Executor;
use prost::Message;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};
use tonic::Status;

use super::attempts::{Attempts, Open, SWEEP_GAP, closed};
use super::messages::{Messages, Taken};
use super::updates::{Previews, Updates};
use super::{Replies, calls};
use crate::api::{Attempt, Caller, DEADLINE, Ending, new_id, since};
use crate::bounds::{Budget, Hold, SMALL_BYTES_MAX, Ticket};
use crate::{connection_task::ConnectionTask, server::STREAM_WINDOW_BYTES};

/// With this many answers unsent, the client has stopped reading, and so does the session.
const UNSENT_MAX: usize = 4096;
/// The count of begun attempts goes with the next answers, unless it has risen by this much.
const BEGUN_UNTOLD_MAX: u64 = 8;
/// Starts past this many that wait for their pages do not count as reached. The client then holds
/// further ones back, so a cold node fetches at its own pace.
const FETCHING_MAX: usize = 256;
/// Unsent answers count against the node's buffers in steps of this size, to keep that cheap. The
/// session itself counts as one step.
const UNSENT_STEP_BYTES: usize = 64 << 10;
/// With the largest answer on top, a message stays under gRPC's usual 4 MiB.
const MESSAGE_BYTES: usize = 1 << 20;

type Work = BoxFuture<'static, Result<(answer::Kind, Option<Attempt>)>>;

struct Done {
    number: u64,
    result: Result<(answer::Kind, Option<Attempt>)>,
    ticket: Option<Ticket>,
}

struct Session {
    caller: Caller,
    /// For calls that run or whose answers are unsent.
    budget: Budget,
    attempts: Attempts,
    running: FuturesUnordered<BoxFuture<'static, Done>>,
    /// Each with its length.
    unsent: VecDeque<(proto::Answer, usize, Option<Ticket>)>,
    unsent_bytes: usize,
    /// Counts `unsent`, and with how many bytes.
    buffered: (Hold, usize),
    previews: Previews,
    previewed: mpsc::Receiver<(u64, proto::Update)>,
    begun: u64,
    begun_told: u64,
    /// Each start holds a clone while it waits for its pages.
    fetching: Arc<()>,
}

pub fn start(
    caller: Caller,
    calls: Messages,
    task: &ConnectionTask,
) -> Result<Replies<proto::Answers>> {
    let (sender, mut receiver) = mpsc::channel(1);
    let (previews, previewed) = mpsc::channel(1);
    let session = Session {
        previews,
        previewed,
        unsent_bytes: 0,
        buffered: (caller.client().buffer(0), 0),
        attempts: Attempts::new(caller.admit_stream(UNSENT_STEP_BYTES)?),
        budget: Budget::new(caller.client().budgets().session()),
        caller,
        running: FuturesUnordered::new(),
        unsent: VecDeque::new(),
        begun: 0,
        begun_told: 0,
        fetching: Arc::default(),
    };
    // Not part of the stream: calls must run to their end even if their answers are not read.
    task.execute(session.run(calls, sender));
    let batches = stream::poll_fn(move |cx| receiver.poll_recv(cx));
    Ok(batches.map(|batch| batch.map(|(answers, _hold)| answers)).boxed())
}

impl Session {
    /// Answers every call that it starts, unless the client has gone.
    async fn run(
        mut self,
        mut calls: Messages,
        sender: mpsc::Sender<Result<(proto::Answers, Option<Hold>), Status>>,
    ) {
        let (mut ended, mut gone) = (pin!(self.caller.ended()), pin!(sender.closed()));
        let (mut reading, mut failure) = (true, None);
        let mut next_sweep = pin!(sleep(SWEEP_GAP));
        while reading || !self.running.is_empty() || !self.unsent.is_empty() {
            tokio::select! {
                biased;
                Some(done) = self.running.next() => self.record(done),
                // A client that does not read is sent no more of them.
                Some(preview) = self.previewed.recv(), if self.unsent.is_empty() => self.queue_preview(preview),
                Ok(permit) = sender.reserve(), if self.has_news() => {
                    permit.send(Ok(self.batch()));
                }
                () = &mut next_sweep => {
                    self.attempts.sweep();
                    next_sweep.set(sleep(SWEEP_GAP));
                }
                error = &mut ended, if reading => (reading, failure) = (false, Some(status_of(error))),
                message = calls.next_calls(), if reading && self.unsent.len() < UNSENT_MAX => {
                    match message {
                        Ok(Some(taken)) => taken.into_iter().for_each(|call| self.take(call)),
                        end => (reading, failure) = (false, end.err()),
                    }
                }
                () = &mut gone => return,
            }
            self.count_unsent();
            if !reading {
                // Nobody can finish these now, and others may be waiting for their turns.
                self.attempts.abandon_all();
            }
        }
        if let Some(status) = failure {
            let _ = sender.send(Err(status)).await;
        }
    }

    fn count_unsent(&mut self) {
        // While the session does not read, calls pile up in the stream's window.
        let unread = if self.unsent.len() < UNSENT_MAX { 0 } else { STREAM_WINDOW_BYTES as usize };
        let bytes = self.unsent_bytes + self.unsent.len() * size_of::<proto::Answer>() + unread;
        let (bytes, (hold, counted)) = (bytes - bytes % UNSENT_STEP_BYTES, &mut self.buffered);
        if std::mem::replace(counted, bytes) != bytes {
            hold.set(bytes);
        }
    }

    fn has_news(&self) -> bool {
        !self.unsent.is_empty() || self.reached() >= self.begun_told + BEGUN_UNTOLD_MAX
    }

    fn reached(&self) -> u64 {
        let held_back = Arc::strong_count(&self.fetching).saturating_sub(FETCHING_MAX);
        self.begun_told.max(self.begun - held_back as u64)
    }

    fn take(&mut self, Taken { call, admitted }: Taken) {
        let number = call.number;
        self.begun += u64::from(matches!(call.kind, Some(call::Kind::Begin(_))));
        if let Some(call::Kind::Abandon(attempt)) = call.kind {
            self.attempts.abandon(attempt);
            return;
        }
        let ticket = self.budget.admit(call.encoded_len() + pages_wanted(&call) * PAGE_BYTES);
        // Even a refused finish ends its attempt.
        let work = self.work(call);
        match admitted.and_then(|hold| Ok((work?, Some(ticket?), hold))) {
            Ok((work, ticket, hold)) => {
                let done = move |result| {
                    drop(hold);
                    Done { number, result, ticket }
                };
                self.running.push(work.map(done).boxed());
            }
            Err(error) => self.record(Done { number, result: Err(error), ticket: None }),
        }
    }

    fn work(&mut self, call: proto::Call) -> Result<Work> {
        let caller = self.caller.clone();
        Ok(match call.kind {
            Some(call::Kind::Head(request)) => Box::pin(async move {
                Ok((answer::Kind::Head(calls::head(&caller, request).await?), None))
            }),
            Some(call::Kind::Read(request)) => Box::pin(async move {
                Ok((answer::Kind::Read(calls::read(&caller, request).await?), None))
            }),
            Some(call::Kind::Sync(request)) => Box::pin(async move {
                Ok((answer::Kind::Synced(calls::sync(&caller, request).await?), None))
            }),
            Some(call::Kind::Commit(request)) => Box::pin(async move {
                Ok((answer::Kind::Commit(calls::commit(&caller, request).await?), None))
            }),
            Some(call::Kind::Begin(request)) => {
                self.attempts.expect(call.number)?;
                let fetching = Arc::downgrade(&self.fetching);
                let mut updates = request.have.map(Updates::new).transpose()?;
                let previews = (request.waiter != 0).then(|| (self.previews.clone(), call.number));
                Box::pin(async move {
                    let began = Instant::now();
                    let (volume, pages): (VolumeName, _) =
                        (request.volume.parse()?, &request.pages);
                    let attempt = match (turn(request.turn_ms), request.waiter.try_into()) {
                        (Some(hold), Ok(waiter)) => {
                            let turn = caller.wait_for_turn(volume.clone(), hold, waiter, pages);
                            match updates.as_mut().zip(previews) {
                                Some((updates, to)) => {
                                    Box::pin(updates.preview_until(turn, (&caller, &volume), to))
                                        .await?
                                }
                                None => turn.await?,
                            }
                        }
                        (turn, _) => caller.begin(volume, turn, pages).await?,
                    };
                    let _fetching = fetching.upgrade();
                    since(began, offer(&caller, attempt, &request.pages, updates)).await
                })
            }
            Some(call::Kind::AttemptRead(request)) => {
                let open = self.attempts.get(request.attempt)?;
                Box::pin(async move {
                    let attempt = open.read().await;
                    let pages = caller
                        .read_in(attempt.as_ref().ok_or_else(closed)?, &request.pages)
                        .await?;
                    Ok((answer::Kind::Read(proto::ReadReply { state: None, pages }), None))
                })
            }
            Some(call::Kind::Finish(request)) => {
                let open = self.attempts.remove(request.attempt)?;
                self.attempts.expect(call.number)?;
                Box::pin(finish(caller, open, request))
            }
            Some(call::Kind::Abandon(_)) | None => {
                return Err(Error::Invalid("this node knows no such kind of call".into()));
            }
        })
    }

    fn queue_preview(&mut self, (number, update): (u64, proto::Update)) {
        self.queue(number, answer::Kind::Preview(update), None);
    }

    fn record(&mut self, Done { number, result, ticket }: Done) {
        // The attempt's update may start where its last preview ends.
        if let Ok(preview) = self.previewed.try_recv() {
            self.queue_preview(preview);
        }
        let result = result.inspect_err(|error| self.caller.count(error));
        let (kind, attempt) =
            result.unwrap_or_else(|error| (answer::Kind::Failure(error.into()), None));
        self.attempts.record(number, attempt);
        self.queue(number, kind, ticket);
    }

    fn queue(&mut self, number: u64, kind: answer::Kind, ticket: Option<Ticket>) {
        let answer = proto::Answer { number, kind: Some(kind) };
        let bytes = answer.encoded_len();
        self.unsent_bytes += bytes;
        self.unsent.push_back((answer, bytes, ticket));
    }

    /// A large one counts until the connection takes it.
    fn batch(&mut self) -> (proto::Answers, Option<Hold>) {
        let (mut answers, mut bytes) = (Vec::new(), 0);
        while bytes < MESSAGE_BYTES
            && let Some((answer, length, _ticket)) = self.unsent.pop_front()
        {
            bytes += length;
            answers.push(answer);
        }
        self.begun_told = self.reached();
        self.unsent_bytes -= bytes;
        if self.buffered.1 > 0 {
            self.buffered.0.moved(bytes);
        }
        let hold = (bytes > SMALL_BYTES_MAX).then(|| self.caller.client().buffer(bytes));
        (proto::Answers { answers, begun: self.begun_told }, hold)
    }
}

async fn finish(
    caller: Caller,
    open: Open,
    request: proto::Finish,
) -> Result<(answer::Kind, Option<Attempt>)> {
    let began = Instant::now();
    // It waits here for the attempt's reads, which count towards its own time.
    let attempt = open.write().await.take().ok_or_else(closed)?;
    let (retry, updates) =
        (turn(request.retry_ms), request.retry_have.map(Updates::new).transpose()?);
    let ending = match request.kind {
        Some(finish::Kind::Commit(commit)) => {
            let proposal = commit.into_proposal(new_id)?;
            let unknown = Error::OutcomeUnknown { id: proposal.id.clone() };
            let commit = caller.commit_in(attempt, proposal, retry);
            timeout_at(began + DEADLINE, commit).await.unwrap_or(Err(unknown))?
        }
        Some(finish::Kind::Confirm(reads)) => {
            since(began, caller.confirm(attempt, reads.into(), retry)).await?
        }
        None => return Err(Error::Invalid("a finish needs a commit or reads to confirm".into())),
    };
    match ending {
        Ending::Done(lsn) => Ok((answer::Kind::Commit(proto::CommitReply { lsn: lsn.0 }), None)),
        Ending::Again(attempt) => {
            since(began, offer(&caller, attempt, &request.retry_pages, updates)).await
        }
    }
}

async fn offer(
    caller: &Caller,
    attempt: Attempt,
    pages: &[PageNo],
    updates: Option<Updates>,
) -> Result<(answer::Kind, Option<Attempt>)> {
    let (update, cached) = match updates {
        Some(updates) => Some(updates.finish(&attempt, pages.len()).await?).unzip(),
        None => (None, None),
    };
    let cached = cached.unwrap_or_default();
    let lacks = |page: &PageNo| cached.binary_search(page).is_err();
    let lacking: Vec<_> = pages.iter().copied().filter(lacks).collect();
    let mut read = caller.read_in(&attempt, &lacking).await?.into_iter();
    let pages = pages.iter().map(|page| lacks(page).then(|| read.next()).flatten());
    let (base, pages) = (attempt.base(), pages.map(Option::unwrap_or_default).collect());
    let (tip, page_count) = (base.tip.map(Into::into), attempt.page_count());
    let checksum = proto::checksum_bytes(base.checksum);
    let offer = proto::Attempt { base: base.lsn.0, tip, page_count, pages, update, checksum };
    Ok((answer::Kind::Attempt(offer), Some(attempt)))
}

/// The pages in a call's answer. A call that asks for too many gets none.
fn pages_wanted(call: &proto::Call) -> usize {
    let pages = match &call.kind {
        Some(call::Kind::Read(read)) => &read.pages,
        Some(call::Kind::Sync(sync)) => &sync.pages,
        Some(call::Kind::Begin(begin)) => &begin.pages,
        Some(call::Kind::AttemptRead(read)) => &read.pages,
        Some(call::Kind::Finish(finish)) => &finish.retry_pages,
        _ => return 0,
    };
    pages.len().min(fencepost_core::limits::READ_PAGES_MAX)
}

fn turn(milliseconds: u32) -> Option<Duration> {
    (milliseconds > 0).then(|| Duration::from_millis(milliseconds.into()))
}
