//! A session: many numbered calls at once, whatever carries them.
//!
//! Its transport gives [`Session::take`] each call that has arrived, lets [`Session::poll`] collect
//! those that have ended since, and sends what [`Session::drain`] gives as one batch.
//!
//! A sale is two calls. Its *begin* is answered inside `take` if the pages are in memory. Its *finish*
//! is on the link to its sequencer when `take` returns, and then waits in [`running`] for its LSN.
//! Neither has a task or a timer. All that can take longer is in [`work`].

mod attempts;
pub mod calls;
mod narrow;
mod running;
mod unsent;
mod updates;
mod work;

use std::task::{Context, Poll};
use std::{pin::Pin, sync::Arc, time::Duration};

use fencepost_bucket::is_on_loop;
use fencepost_core::limits::READ_PAGES_MAX;
use fencepost_core::{Error, PAGE_BYTES, Result};
use fencepost_proto::{self as proto, answer, call::Kind, finish};
use futures::future::{BoxFuture, FutureExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::api::{Attempt, Caller, DEADLINE, new_id};
use crate::bounds::{Budget, Hold, Priority, Ticket};
use attempts::{Attempts, SWEEP_GAP};
use running::Running;
use unsent::Unsent;
use updates::Previews;
use work::{Done, Waiting, Wanted, Work};

/// The count of begun attempts goes with the next answers, unless it has risen by this much.
const BEGUN_UNTOLD_MAX: u64 = 8;
/// The session looks for overdue calls at most this often.
const OVERDUE_GAP: Duration = Duration::from_millis(50);

/// One call, as its transport has read it.
pub struct Request {
    /// If it is refused, this need only say which kind it was, and which attempt it finishes.
    pub call: proto::Call,
    /// Its encoded length.
    pub bytes: usize,
    /// With a hold for a large call.
    pub admitted: Result<Option<Hold>>,
}

/// What a call keeps until it is answered.
struct Admitted {
    number: u64,
    began: Instant,
    ticket: Ticket,
    _hold: Option<Hold>,
}

pub struct Session {
    caller: Caller,
    chainer: fencepost_core::Chainer,
    /// For calls that run or whose answers are unsent.
    budget: Budget,
    attempts: Attempts,
    running: Running<Waiting>,
    unsent: Unsent,
    previews: Previews,
    previewed: mpsc::Receiver<(u64, proto::Update)>,
    /// Whether its client addresses pages past 2 GiB. See [`narrow`].
    is_wide: bool,
    begun: u64,
    begun_told: u64,
    /// Each start holds a clone until the node has admitted it. It does not count as reached before,
    /// so the client holds further ones back, and refuses them itself in an overload.
    unadmitted: Arc<()>,
    /// Set for the earliest time at which a call can be overdue.
    timer: Pin<Box<Sleep>>,
    sweep_at: Instant,
    /// Until the session is closed: why the node wants it to end.
    ended: Option<BoxFuture<'static, Error>>,
    failure: Option<Error>,
}

impl Session {
    pub fn new(caller: Caller) -> Result<Self> {
        let ((previews, previewed), now) = (mpsc::channel(1), Instant::now());
        Ok(Self {
            attempts: Attempts::new(caller.admit_stream(unsent::STEP_BYTES)?),
            budget: Budget::new(caller.client().budgets().session()),
            running: Running::new(),
            unsent: Unsent::new(caller.client().buffer(0)),
            previews,
            previewed,
            is_wide: false,
            begun: 0,
            begun_told: 0,
            unadmitted: Arc::default(),
            timer: Box::pin(sleep_until(now + DEADLINE)),
            sweep_at: now + SWEEP_GAP,
            ended: Some(caller.ended().boxed()),
            failure: None,
            chainer: Default::default(),
            caller,
        })
    }

    /// Whether the transport should read further calls.
    pub fn wants_calls(&self) -> bool {
        self.ended.is_some() && !self.unsent.is_full()
    }

    /// Starts a call, and answers it if it need not wait.
    pub fn take(
        &mut self,
        Request { call: proto::Call { number, kind }, bytes, admitted }: Request,
    ) {
        let mut finished = None;
        match &kind {
            Some(Kind::Abandon(attempt)) => return self.attempts.abandon(*attempt),
            Some(Kind::Begin(_)) => self.begun += 1,
            Some(Kind::Finish(finish)) => finished = Some(finish.attempt),
            _ => {}
        }
        let started = admitted.and_then(|_hold| {
            let ticket = self.budget.admit(bytes + pages_wanted(kind.as_ref()) * PAGE_BYTES)?;
            self.start(Admitted { number, began: Instant::now(), ticket, _hold }, kind)
        });
        if let Err(error) = started {
            // Even a refused finish ends its attempt.
            finished.inspect(|attempt| self.attempts.abandon(*attempt));
            self.fail(number, error, None);
        }
    }

    /// Answers the calls that have ended. The task is woken when another has.
    pub fn poll(&mut self, cx: &mut Context<'_>) {
        if self.running.take_woken(cx.waker()) {
            self.keep_up(&mut Context::from_waker(&self.running.upkeep.clone()));
        }
        while let Some((waiting, done)) = self.running.next_ended() {
            self.conclude(waiting.call, done);
        }
    }

    /// Whether [`Session::drain`] has something to say.
    pub fn has_news(&self) -> bool {
        !self.unsent.is_empty() || self.reached() >= self.begun_told + BEGUN_UNTOLD_MAX
    }

    /// Gives `send` the next answers, until they pass `bytes_max`. Returns how many begins the
    /// session has reached, which goes with them, and their encoded length.
    pub fn drain(&mut self, bytes_max: usize, send: impl FnMut(proto::Answer)) -> (u64, usize) {
        let bytes = self.unsent.drain(bytes_max, send);
        if self.previews.strong_count() > 1 {
            self.running.upkeep.wake_by_ref();
        }
        self.begun_told = self.reached();
        (self.begun_told, bytes)
    }

    /// No more calls will come. Those that have started are still answered.
    pub fn close(&mut self) {
        self.ended = None;
        // Nobody can finish these now, and others may be waiting for their turns.
        self.attempts.abandon_all();
    }

    /// Whether its client would lose nothing with it.
    pub fn is_idle(&self) -> bool {
        self.attempts.is_empty() && self.running.is_empty() && self.unsent.is_empty()
    }

    /// Whether it is closed, and has nothing left to answer.
    pub fn is_over(&self) -> bool {
        self.ended.is_none() && self.running.is_empty() && self.unsent.is_empty()
    }

    /// Why it has closed itself: its token has ended, or the node is stopping.
    pub fn failure(&self) -> Option<Error> {
        self.failure.clone()
    }

    fn start(&mut self, call: Admitted, kind: Option<Kind>) -> Result<()> {
        let work = match kind {
            Some(Kind::Begin(request)) => return self.begin(call, request),
            Some(Kind::Finish(request)) => {
                let open = self.attempts.finish(request.attempt, call.number)?;
                let retry = Wanted::new(request.retry_ms, request.retry_pages, request.retry_have)?;
                let built_on = work::built_on(request.built_on)?;
                let invalid =
                    || Error::Invalid("a finish needs a commit or reads to confirm".into());
                match request.kind.ok_or_else(invalid)? {
                    finish::Kind::Commit(commit) => {
                        let proposal = commit.into_proposal(new_id)?;
                        work::commit(&self.caller, open, (proposal, built_on), retry, call.began)?
                    }
                    finish::Kind::Confirm(reads) => {
                        let reads = if self.is_wide { reads.into() } else { narrow::widen(reads) };
                        work::confirm(self.caller.clone(), open, (reads, built_on), retry)
                    }
                }
            }
            Some(Kind::AttemptRead(request)) => {
                work::read(self.caller.clone(), self.attempts.get(request.attempt)?, request.pages)
            }
            other => work::without_attempt(self.caller.clone(), other)?,
        };
        self.run(call, work);
        Ok(())
    }

    fn begin(&mut self, call: Admitted, request: proto::Begin) -> Result<()> {
        self.attempts.expect(call.number)?;
        self.is_wide |= request.wide;
        let volume = request.volume.parse()?;
        let wanted = Wanted::new(request.turn_ms, request.pages, request.have)?;
        let waiter = request.waiter.try_into().ok();
        let waiter = waiter.map(|waiter| (waiter, (self.previews.clone(), call.number)));
        waiter.iter().for_each(|_| self.running.upkeep.wake_by_ref());
        // A session runs on the loop only while that has time to spare.
        let queued = (!is_on_loop()).then(|| self.caller.starts().join(Priority::InSession, None));
        let admitted = queued.flatten().map(|queued| {
            let unadmitted = self.unadmitted.clone();
            queued.inspect(move |_| drop(unadmitted))
        });
        let chainer = request.chainable.then_some(self.chainer);
        self.run(call, work::begin(self.caller.clone(), volume, wanted, chainer, waiter, admitted));
        Ok(())
    }

    /// Answers with an attempt and its first pages.
    fn offer(&mut self, call: Admitted, attempt: Attempt, wanted: Wanted) {
        if !self.is_wide
            && let Err(error) = narrow::check(attempt.page_count())
        {
            self.conclude(call, Err(error));
        } else if wanted.updates.is_none()
            && let Some(pages) = self.caller.read_now(&attempt, &wanted.pages)
        {
            self.conclude(call, Ok(work::offered(attempt, pages, None)));
        } else {
            let work = work::offer(self.caller.clone(), attempt, wanted);
            self.run(call, work);
        }
    }

    fn run(&mut self, call: Admitted, work: Work) {
        if let Some((waiting, done)) = self.running.start(Waiting { call, work }) {
            self.conclude(waiting.call, done);
        }
    }

    fn conclude(&mut self, call: Admitted, done: Result<Done>) {
        match done {
            Ok(Done::Answer(kind, attempt)) => {
                self.answer(call.number, kind, attempt, Some(call.ticket));
            }
            Ok(Done::Begun(attempt, retry)) => self.offer(call, attempt, retry),
            Err(error) => self.fail(call.number, error, Some(call.ticket)),
        }
    }

    fn fail(&mut self, number: u64, error: Error, ticket: Option<Ticket>) {
        self.caller.count(&error);
        self.answer(number, answer::Kind::Failure(error.into()), None, ticket);
    }

    fn answer(
        &mut self,
        number: u64,
        kind: answer::Kind,
        attempt: Option<Attempt>,
        ticket: Option<Ticket>,
    ) {
        // The attempt's update may start where its last preview ends.
        if let Ok((number, update)) = self.previewed.try_recv() {
            self.unsent.push(number, answer::Kind::Preview(update), None);
        }
        self.attempts.record(number, attempt);
        self.unsent.push(number, kind, ticket);
    }

    fn reached(&self) -> u64 {
        self.begun - (Arc::strong_count(&self.unadmitted) - 1) as u64
    }

    /// Looks at all that is not a call: previews, the caller's token and the clock.
    fn keep_up(&mut self, cx: &mut Context<'_>) {
        // A client that does not read is sent no more of them.
        if self.unsent.is_empty()
            && let Poll::Ready(Some((number, update))) = self.previewed.poll_recv(cx)
        {
            self.unsent.push(number, answer::Kind::Preview(update), None);
        }
        if let Some(Poll::Ready(error)) = self.ended.as_mut().map(|ended| ended.poll_unpin(cx)) {
            self.failure = Some(error);
            self.close();
        }
        while self.timer.poll_unpin(cx).is_ready() {
            let now = Instant::now();
            self.end_overdue_calls(now);
            if now >= self.sweep_at {
                self.sweep_at = now + SWEEP_GAP;
                self.attempts.sweep();
                self.running.shrink();
            }
            let oldest = self.running.iter().map(|(_, waiting)| waiting.call.began).min();
            let look_at = (oldest.unwrap_or(now) + DEADLINE).max(now + OVERDUE_GAP);
            self.timer.set(sleep_until(look_at.min(self.sweep_at)));
        }
    }

    fn end_overdue_calls(&mut self, now: Instant) {
        let overdue = self.running.iter().filter(|(_, it)| now >= it.call.began + DEADLINE);
        for key in Vec::from_iter(overdue.map(|(key, _)| key)) {
            let Waiting { call, work } = self.running.remove(key);
            self.conclude(call, Err(work.overdue()));
        }
    }
}

/// The pages in a call's answer. A call that asks for too many gets none.
fn pages_wanted(call: Option<&Kind>) -> usize {
    let pages = match call {
        Some(Kind::Read(read)) => &read.pages,
        Some(Kind::Sync(sync)) => &sync.pages,
        Some(Kind::Begin(begin)) => &begin.pages,
        Some(Kind::AttemptRead(read)) => &read.pages,
        Some(Kind::Finish(finish)) => &finish.retry_pages,
        _ => return 0,
    };
    pages.len().min(READ_PAGES_MAX)
}
