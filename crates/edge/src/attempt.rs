//! One transaction, from attempt to attempt.
//!
//! A turn lasts a round trip, and on busy machines much longer. A page that a quarter of a hot
//! volume's transactions read would be held most of the time, and each slow holder would stall the
//! rest. A peek holds nothing, and leaves only a round trip in which to meet a rival. If one comes,
//! the refusal brings the next peek. So turns are left to transactions that are slow or keep losing,
//! and to pages that all want.

use std::{mem, num::NonZeroU64, time::Duration};

use fencepost_core::{BuiltOn, Chainer, Error, Head, PageSet, Proposal, Result, VolumeName};
use fencepost_wire::peers::Path;
use fencepost_wire::requests::{Answer, Excerpt, Grant, Question};

use crate::sending::{Purpose, Sending, Sent, Wait};
use crate::step::{Owner, Step};
use crate::table::{Holder, LeaseRequest};
use crate::{AttemptId, Call, Output, QuestionId, Reply, Start, View, out_of_time};
use crate::{turns::Turns, volumes::Queue, volumes::Volumes};

/// An attempt that runs for less than this is quick enough for a peek. A transaction that has not
/// run yet may keep others waiting for as long.
pub const QUICK_RUN: Duration = Duration::from_millis(50);
/// A transaction that has lost after this many peeks takes a turn.
const PEEKS_MAX: u32 = 6;
/// The transactions of one node that may peek at a volume at once. More would beat each other,
/// whereas one turn runs them all.
const PEEKERS_MAX: usize = 4;
/// After so many turns a transaction takes an ordinary one, in which it depends on no other's speed.
const CHAINED_TURNS_MAX: u32 = 3;
/// A turn that takes this long to come is held by another node.
const HELD_ELSEWHERE_AFTER: Duration = Duration::from_millis(250);

pub struct Attempt {
    id: AttemptId,
    queue: Queue,
    state: State,
    /// By when the call under way must be answered.
    deadline: Duration,
    /// The turn in which it has been given a seat, until it has sent its commit.
    seat: Option<u64>,
    /// The same, until that commit has its outcome.
    turn: Option<u64>,
    /// How many turns it has had.
    losses: u32,
    quickest_run: Option<Duration>,
    peeks: u32,
    /// Whether it counts among its volume's peekers.
    is_peeker: bool,
    /// The number under which a place in the queue is, or is to be, kept for it.
    waiter: Option<NonZeroU64>,
    chainer: Option<Chainer>,
    /// What its last run has seen of a chained turn.
    built_on: BuiltOn,
}

enum State {
    /// Its client reads, and owes the next call.
    Running,
    /// It waits to be shown the tip of these pages, before its first run.
    Peeking(QuestionId, PageSet),
    /// It waits for a seat. The first in the queue takes the turn to be held elsewhere from this time.
    Queued(Option<Duration>),
    Sending(Sending),
    Ended,
}

impl Attempt {
    pub fn new(id: AttemptId, queue: Queue) -> Self {
        let (deadline, seat, turn, losses, peeks, is_peeker, waiter) = Default::default();
        Self {
            id,
            queue,
            state: State::Running,
            deadline,
            seat,
            turn,
            losses,
            quickest_run: None,
            peeks,
            is_peeker,
            waiter,
            chainer: None,
            built_on: BuiltOn::default(),
        }
    }

    pub fn volume(&self) -> &VolumeName {
        &self.queue.volume
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.state, State::Ended)
    }

    pub fn due_at(&self) -> Option<Duration> {
        match self.state {
            State::Running | State::Ended => None,
            State::Queued(Some(at)) | State::Sending(Sending { wait: Wait::Until(at), .. }) => {
                Some(at.min(self.deadline))
            }
            State::Peeking(..) | State::Queued(None) | State::Sending(_) => Some(self.deadline),
        }
    }

    pub fn call(&mut self, call: Call, deadline: Duration, volumes: &mut Volumes, step: &mut Step) {
        assert!(matches!(self.state, State::Running), "a transaction has one call at a time");
        self.deadline = deadline;
        let (proposal, purpose) = match call {
            Call::Begin(_, head, start, chainer) => {
                self.chainer = chainer;
                return self.begin(head, start, volumes, step);
            }
            Call::AwaitTurn { hold, waiter } => {
                self.waiter = Some(waiter);
                return self.queue(
                    self.request(PageSet::all(), PageSet::all(), hold),
                    volumes,
                    step,
                );
            }
            Call::Commit { proposal, retry, ran_for, built_on } => {
                self.built_on = built_on;
                let is_quick = retry.is_some() && ran_for < QUICK_RUN && !proposal.is_strict();
                let peek = is_quick.then(|| self.peek_from(|| proposal.footprint(), volumes, step));
                self.turn = self.seat;
                self.quickest_run = Some(self.quickest_run.unwrap_or(ran_for).min(ran_for));
                (proposal, Purpose::First { peek: peek.flatten(), retry, ran_for })
            }
            Call::Confirm { proposal, retry, built_on } => {
                self.built_on = built_on;
                (proposal, Purpose::Confirm { retry })
            }
            Call::Settle(proposal) => {
                // It belongs to a turn, but goes past the turn's chain.
                if let Some(tip) = proposal.base.tip {
                    volumes.with(&self.queue, step, |turns, _| turns.spoil(tip.turn));
                }
                (proposal, Purpose::Settle)
            }
        };
        self.state = State::Sending(Sending::new(proposal, purpose, step.now));
        match purpose {
            _ if !self.is_chain_broken(volumes) => self.send(volumes, step),
            // Its caller would settle a stale one, and the sequencer knows a chain only by position.
            Purpose::First { retry: None, .. } => self.conclude(Err(broken_chain()), volumes, step),
            _ => self.conclude(Ok(Sent::Stale(None)), volumes, step),
        }
    }

    fn is_chain_broken(&self, volumes: &Volumes) -> bool {
        let turn = volumes.get(&self.queue).zip(self.seat);
        self.built_on.count > 0
            && !turn.is_some_and(|(turns, turn)| turns.has_chain(turn, &self.built_on))
    }

    pub fn answered(
        &mut self,
        answer: Option<Result<Answer>>,
        volumes: &mut Volumes,
        step: &mut Step,
    ) {
        match (&mut self.state, answer) {
            (State::Sending(sending), answer) => {
                if let Some(outcome) = sending.take(answer, step.now) {
                    self.conclude(outcome, volumes, step);
                }
            }
            (State::Peeking(..), Some(Ok(Answer::Turn(grant)))) => {
                self.run_on_peek(grant, volumes, step)
            }
            (State::Peeking(..), Some(Err(error))) => self.finish(Err(error), volumes, step),
            // The sequencer would have it queue, or the link has ended and the next may be a detour.
            (State::Peeking(_, pages), None | Some(Ok(_))) => {
                let pages = mem::take(pages);
                self.queue(self.request(pages.clone(), pages, QUICK_RUN), volumes, step);
            }
            (State::Running | State::Queued(_) | State::Ended, _) => {
                unreachable!("it has asked nothing")
            }
        }
    }

    pub fn linked(&mut self, outcome: Result<()>, volumes: &mut Volumes, step: &mut Step) {
        match outcome {
            Ok(()) => self.send(volumes, step),
            Err(trouble) => self.answered(Some(Err(trouble)), volumes, step),
        }
    }

    /// Takes a seat in a turn.
    pub fn offered(&mut self, offer: Result<View>, volumes: &mut Volumes, step: &mut Step) {
        assert!(matches!(self.state, State::Queued(_)), "only those in the queue get a seat");
        self.waiter = None;
        match offer {
            Ok(view) => {
                (self.seat, self.losses) = (view.base.tip.map(|tip| tip.turn), self.losses + 1);
                self.run(view, step);
            }
            Err(error) => self.finish(Err(error), volumes, step),
        }
    }

    pub fn tick(&mut self, volumes: &mut Volumes, step: &mut Step) {
        let is_over = step.now >= self.deadline;
        match &mut self.state {
            State::Sending(sending) if is_over => {
                let error = sending.give_up();
                self.conclude(Err(error), volumes, step);
            }
            State::Sending(_) => self.send(volumes, step),
            State::Queued(_) if is_over => {
                if let Some(waiter) = self.waiter {
                    volumes.with(&self.queue, step, |turns, step| {
                        turns.keep_place(self.id, waiter, step)
                    });
                }
                self.finish(Err(crowded()), volumes, step);
            }
            State::Queued(held_elsewhere_at) => {
                *held_elsewhere_at = None;
                step.output(Output::Queued {
                    volume: self.volume().clone(),
                    is_behind_others: true,
                });
            }
            State::Peeking(..) => self.finish(Err(out_of_time()), volumes, step),
            State::Running | State::Ended => unreachable!("it has no timer"),
        }
    }

    /// Gives up all that it holds or waits for.
    pub fn end(&mut self, volumes: &mut Volumes, step: &mut Step) {
        match mem::replace(&mut self.state, State::Ended) {
            State::Peeking(question, _)
            | State::Sending(Sending {
                wait: Wait::Answer(question) | Wait::Link(question), ..
            }) => step.forget(question),
            State::Queued(_) => self.leave(volumes, step),
            State::Running | State::Sending(_) | State::Ended => {}
        }
        self.leave_seat(volumes, step);
        self.stop_peeking(volumes, step);
    }

    fn begin(&mut self, head: Head, start: Start, volumes: &mut Volumes, step: &mut Step) {
        if volumes.get(&self.queue).is_some_and(Turns::is_crowded) {
            return self.finish(Err(crowded()), volumes, step);
        }
        match start {
            Start::Turn(hold) | Start::ReservedTurn(hold) => {
                self.queue(self.request(PageSet::all(), PageSet::all(), hold), volumes, step)
            }
            // On a detour a turn costs more than the attempt that it would save.
            Start::Busy(pages) if step.world.hears_directly(step.shard) => {
                match self.peek_from(|| pages.clone(), volumes, step) {
                    Some(after) => {
                        let peek = Question::Peek(
                            self.volume().clone(),
                            Excerpt { pages: pages.clone(), after },
                        );
                        self.state = State::Peeking(step.ask(Owner::Attempt(self.id), peek), pages);
                    }
                    None => {
                        self.queue(self.request(pages.clone(), pages, QUICK_RUN), volumes, step)
                    }
                }
            }
            Start::Busy(_) | Start::Durable => self.run(View::at(head), step),
        }
    }

    /// Sends the next copy of its proposal, once there is a link.
    fn send(&mut self, volumes: &mut Volumes, step: &mut Step) {
        let State::Sending(sending) = &mut self.state else { unreachable!("it has a proposal") };
        let owner = Owner::Attempt(self.id);
        let Some(link) = step.link().filter(|link| link.is_trusted) else {
            return sending.wait = Wait::Link(step.await_link(owner));
        };
        let place = self.seat.filter(|_| self.turn.is_some()).and_then(|turn| {
            volumes.with(&self.queue, step, |turns, _| {
                turns.chain(turn, &sending.proposal, &self.built_on)
            })
        });
        sending.wait = Wait::Answer(step.ask(owner, sending.question(link.sequencer, place)));

        // Others have committed while the link was down, so the copy will probably conflict. Asking
        // for the turn only then would cost another round trip through the bucket.
        if let Purpose::First { retry: Some(hold), .. } = sending.purpose
            && sending.is_in_doubt()
            && link.path == Path::Inbox
            && self.waiter.is_none()
        {
            let (proposal, waiter) =
                (sending.proposal.clone(), NonZeroU64::MIN | step.world.random());
            let request = self.request_to_write(&proposal, hold);
            volumes.with(&self.queue, step, |turns, step| turns.join_early(waiter, request, step));
            self.waiter = Some(waiter);
        }
        // Only now, as the question must be on the link before the turn's next commit or its release.
        self.leave_seat(volumes, step);
    }

    /// Acts on the outcome of its proposal.
    fn conclude(&mut self, outcome: Result<Sent>, volumes: &mut Volumes, step: &mut Step) {
        let State::Sending(sending) = &self.state else { unreachable!("it has a proposal") };
        let is_true = outcome.as_ref().err().is_none_or(|error| sending.may_fail_with(error));
        assert!(is_true, "a commit that may be saved is never called unsaved");
        let (proposal, purpose) = (sending.proposal.clone(), sending.purpose);
        if proposal.changes.bulk().is_some() && sending.is_refused_for_good(&outcome) {
            step.output(Output::DiscardUpload(proposal.clone()));
        }
        let is_saved = matches!(outcome, Ok(Sent::Saved(_)));
        if let Some(turn) = self.turn.take().filter(|_| !is_saved) {
            volumes.with(&self.queue, step, |turns, _| turns.spoil(turn));
        }
        if let Some(waiter) = self.waiter.filter(|_| is_saved) {
            volumes.with(&self.queue, step, |turns, step| turns.drop_place(waiter, step));
        }
        match (outcome, purpose) {
            (Ok(Sent::Saved(lsn)), _) => self.finish(Ok(Reply::Saved(lsn)), volumes, step),
            (Ok(Sent::Stale(Some(grant))), Purpose::First { retry: Some(_), ran_for, .. }) => {
                step.output(Output::Lost(self.volume().clone(), ran_for));
                self.run_on_peek(*grant, volumes, step);
            }
            (
                Ok(Sent::Stale(_)) | Err(Error::Conflict { .. } | Error::Identical { .. }),
                Purpose::First { retry: Some(hold), ran_for, .. },
            ) => {
                step.output(Output::Lost(self.volume().clone(), ran_for));
                self.queue(self.request_to_write(&proposal, hold), volumes, step);
            }
            (Ok(Sent::Stale(_)), Purpose::Confirm { retry: Some(hold) }) => {
                self.queue(
                    self.request(proposal.footprint(), PageSet::default(), hold),
                    volumes,
                    step,
                );
            }
            (Ok(Sent::Stale(_)), _) => self.finish(Ok(Reply::Stale), volumes, step),
            (Err(error), _) => self.finish(Err(error), volumes, step),
        }
    }

    /// The state to peek from, if its next attempt should run on a peek at `pages`.
    fn peek_from(
        &self,
        pages: impl FnOnce() -> PageSet,
        volumes: &Volumes,
        step: &Step,
    ) -> Option<Head> {
        let has_room = volumes.get(&self.queue).is_none_or(|turns| {
            turns.peekers - usize::from(self.is_peeker) < PEEKERS_MAX && turns.is_calm(&pages())
        });
        // On a detour a round trip is so long that a peek would lose again.
        let may = self.peeks < PEEKS_MAX && has_room && step.world.hears_directly(step.shard);
        may.then(|| step.world.replica(self.volume())).filter(|replica| !replica.is_late)?.head
    }

    fn run_on_peek(&mut self, grant: Grant, volumes: &mut Volumes, step: &mut Step) {
        tracing::debug!(volume = %self.volume(), "peeked");
        self.peeks += 1;
        if !mem::replace(&mut self.is_peeker, true) {
            volumes.with(&self.queue, step, |turns, _| turns.peekers += 1);
        }
        let view = View::of_grant(grant, step.world.random(), step);
        self.run(view, step);
    }

    /// It takes turns from now on.
    fn stop_peeking(&mut self, volumes: &mut Volumes, step: &mut Step) {
        self.peeks = PEEKS_MAX;
        if mem::take(&mut self.is_peeker) {
            volumes.with(&self.queue, step, |turns, _| turns.peekers -= 1);
        }
    }

    fn queue(&mut self, request: LeaseRequest, volumes: &mut Volumes, step: &mut Step) {
        self.leave_seat(volumes, step);
        self.stop_peeking(volumes, step);
        let turns = volumes.get(&self.queue);
        if request.writes.is_empty() && !turns.is_none_or(Turns::has_room_for_reader) {
            return self.finish(Err(crowded()), volumes, step);
        }
        let is_behind_others = turns.is_some_and(Turns::is_busy);
        step.output(Output::Queued { volume: self.volume().clone(), is_behind_others });
        self.state = State::Queued((!is_behind_others).then_some(step.now + HELD_ELSEWHERE_AFTER));
        volumes.with(&self.queue, step, |turns, step| {
            if !self.waiter.is_some_and(|waiter| turns.take_place(waiter, self.id, step)) {
                turns.join(Holder::Attempt(self.id), request, step);
            }
        });
    }

    fn request(&self, pages: PageSet, writes: PageSet, hold: Duration) -> LeaseRequest {
        let chainer = self.chainer.filter(|_| self.losses < CHAINED_TURNS_MAX);
        LeaseRequest { pages, writes, hold, run: self.quickest_run, losses: self.losses, chainer }
    }

    /// What it needs to run again after this proposal has lost.
    fn request_to_write(&self, lost: &Proposal, hold: Duration) -> LeaseRequest {
        let writes = if lost.is_strict() { PageSet::all() } else { lost.changes.pages() };
        self.request(lost.footprint(), writes, hold)
    }

    fn leave_seat(&mut self, volumes: &mut Volumes, step: &mut Step) {
        if self.seat.take().is_some() {
            self.leave(volumes, step);
        }
    }

    fn leave(&self, volumes: &mut Volumes, step: &mut Step) {
        volumes.with(&self.queue, step, |turns, step| turns.leave(Holder::Attempt(self.id), step));
    }

    fn run(&mut self, view: View, step: &mut Step) {
        self.state = State::Running;
        step.output(Output::Reply(self.id, Ok(Reply::Run(view))));
    }

    fn finish(&mut self, reply: Result<Reply>, volumes: &mut Volumes, step: &mut Step) {
        self.end(volumes, step);
        step.output(Output::Reply(self.id, reply));
    }
}

fn broken_chain() -> Error {
    Error::Unavailable(
        "the commits that it was built on are not those of its turn; begin again".into(),
    )
}

fn crowded() -> Error {
    let why = "too many writers wait for the same pages; nothing was committed. A client holds them \
               for its round trip, so one that is far from its node should send SQL over HTTP";
    Error::Overloaded(why.into())
}
