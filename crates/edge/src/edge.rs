//! The table of transactions, and which of them an input is for.

use std::time::Duration;

use fencepost_core::{Shard, VolumeName};
use rustc_hash::FxHashMap;

use crate::step::{Agenda, Owner, Step};
use crate::volumes::{Queue, Volumes};
use crate::{AttemptId, Call, Input, Output, Start, World, attempt::Attempt};

/// The transactions of one node.
#[derive(Default)]
pub struct Edge {
    attempts: FxHashMap<AttemptId, Box<Attempt>>,
    volumes: Volumes,
    agenda: Agenda,
}

/// An [`Edge`] while it takes one input.
struct Handling<'a> {
    attempts: &'a mut FxHashMap<AttemptId, Box<Attempt>>,
    volumes: &'a mut Volumes,
    step: Step<'a>,
}

impl Edge {
    /// Takes one input. `now` never goes back.
    pub fn handle(&mut self, now: Duration, world: &dyn World, input: Input) {
        let step = Step { now, shard: Shard::default(), world, agenda: &mut self.agenda };
        let mut handling =
            Handling { attempts: &mut self.attempts, volumes: &mut self.volumes, step };
        handling.take(input);
        handling.pass_on_offers();
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Output> {
        self.agenda.outputs.pop_front()
    }

    /// When [`Input::Tick`] is due, if nothing else happens.
    pub fn due_at(&self) -> Option<Duration> {
        self.agenda.timers.first().map(|(at, _)| *at)
    }

    /// How many of this node's transactions wait to run on the volume.
    pub fn waiting(&self, volume: &VolumeName) -> usize {
        let queues = [false, true].map(|is_reserved| Queue { volume: volume.clone(), is_reserved });
        queues.iter().filter_map(|queue| self.volumes.get(queue)).map(|it| it.waiting()).sum()
    }

    /// Whether it holds nothing and waits for nothing.
    pub fn is_empty(&self) -> bool {
        let Agenda { questions, timers, .. } = &self.agenda;
        self.attempts.is_empty()
            && self.volumes.is_empty()
            && questions.is_empty()
            && timers.is_empty()
    }
}

impl Handling<'_> {
    fn take(&mut self, input: Input) {
        match input {
            Input::Call { attempt: id, call, deadline } => {
                let starts_on = match &call {
                    Call::Begin(volume, ..) => Some(volume),
                    Call::Settle(proposal) => Some(&proposal.volume),
                    Call::AwaitTurn { .. } | Call::Commit { .. } | Call::Confirm { .. } => None,
                };
                let is_reserved = matches!(call, Call::Begin(_, _, Start::ReservedTurn(_), _));
                let earlier = starts_on.and_then(|volume| {
                    let queue = Queue { volume: volume.clone(), is_reserved };
                    self.attempts.insert(id, Attempt::new(id, queue).into())
                });
                assert!(earlier.is_none(), "a transaction starts once");
                self.with_attempt(id, |attempt, volumes, step| {
                    attempt.call(call, deadline, volumes, step)
                });
            }
            Input::Abandon(id) if self.attempts.contains_key(&id) => {
                self.with_attempt(id, Attempt::end)
            }
            Input::Abandon(_) => {}
            Input::ExcerptFellShort(volume) => {
                self.volumes.with(&Queue::ordinary(volume), &mut self.step, |turns, step| {
                    turns.want_whole_commits(step.now)
                });
            }
            Input::Answered(question, answer) => match self.step.agenda.questions.remove(&question)
            {
                Some(Owner::Attempt(id)) => {
                    self.with_attempt(id, |attempt, volumes, step| {
                        attempt.answered(answer, volumes, step)
                    });
                }
                Some(Owner::Turns(queue)) => {
                    self.volumes
                        .with(&queue, &mut self.step, |turns, step| turns.answered(answer, step));
                }
                None => {}
            },
            Input::Linked(question, outcome) => {
                match self.step.agenda.questions.remove(&question) {
                    Some(Owner::Attempt(id)) => {
                        self.with_attempt(id, |attempt, volumes, step| {
                            attempt.linked(outcome, volumes, step)
                        });
                    }
                    Some(Owner::Turns(queue)) => {
                        self.volumes.with(&queue, &mut self.step, |turns, step| {
                            turns.linked(outcome, step)
                        });
                    }
                    None => {}
                }
            }
            Input::Tick => self.tick(),
        }
    }

    fn tick(&mut self) {
        let now = self.step.now;
        while let Some((_, owner)) =
            self.step.agenda.timers.first().filter(|(at, _)| *at <= now).cloned()
        {
            match owner {
                Owner::Attempt(id) => self.with_attempt(id, Attempt::tick),
                Owner::Turns(queue) => {
                    self.volumes.with(&queue, &mut self.step, |turns, step| turns.tick(step))
                }
            }
            self.pass_on_offers();
        }
    }

    fn pass_on_offers(&mut self) {
        while let Some((id, offer)) = self.step.agenda.offers.pop_front() {
            self.with_attempt(id, |attempt, volumes, step| attempt.offered(offer, volumes, step));
        }
    }

    /// The one way to an attempt. It keeps the attempt's timer in step, and drops one that has ended.
    fn with_attempt(
        &mut self,
        id: AttemptId,
        change: impl FnOnce(&mut Attempt, &mut Volumes, &mut Step),
    ) {
        let attempt = self.attempts.get_mut(&id).expect("an attempt that ends leaves no trace");
        self.step.shard = attempt.volume().shard();
        let was_due_at = attempt.due_at();
        change(attempt, self.volumes, &mut self.step);
        self.step.move_timer(Owner::Attempt(id), was_due_at, attempt.due_at());
        if attempt.has_ended() {
            self.attempts.remove(&id);
        }
    }
}
