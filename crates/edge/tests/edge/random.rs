//! Clients, links and a sequencer that do anything that they may, in any order.

use std::{collections::BTreeMap, num::NonZeroU64, time::Duration};

use fencepost_core::{BuiltOn, Chainer, CommitId, Error, Head, Lsn, Result};
use fencepost_edge::*;
use fencepost_wire::peers::Path;
use fencepost_wire::requests::{Answer, Question};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use crate::rig::*;

enum Client {
    Runs(View),
    /// With its deadline, and whether a copy of its commit may have been saved.
    Waits(Duration, bool),
}

struct Run {
    dice: SmallRng,
    edge: Edge,
    node: Node,
    now: Duration,
    chainer: Chainer,
    clients: BTreeMap<AttemptId, Client>,
    /// Without a question, a wait for a link.
    open: Vec<(QuestionId, Option<Question>)>,
}

/// Each client writes the page with its own number.
fn writer(question: &Question) -> Option<AttemptId> {
    let Question::Commit { proposal, .. } = question else { return None };
    Some(AttemptId(proposal.changes.inline().next()?.page.into()))
}

impl Run {
    fn take(&mut self, input: Input) {
        self.edge.handle(self.now, &self.node, input);
        while let Some(output) = self.edge.poll() {
            match output {
                Output::Reply(attempt, reply) => self.check_reply(attempt, reply),
                Output::Ask(id, question) => self.open.push((id, Some(question))),
                Output::AwaitLink(id, _) => self.open.push((id, None)),
                Output::Forget(id) => {
                    self.open
                        .iter()
                        .position(|open| open.0 == id)
                        .into_iter()
                        .for_each(|at| _ = self.lose(at));
                }
                _ => {}
            }
        }
    }

    fn check_reply(&mut self, attempt: AttemptId, reply: Result<Reply>) {
        let Some(Client::Waits(deadline, may_be_saved)) = self.clients.remove(&attempt) else {
            panic!("{attempt:?} has no call open")
        };
        assert!(self.now <= deadline);
        match reply {
            Ok(Reply::Run(view)) => drop(self.clients.insert(attempt, Client::Runs(view))),
            Ok(_) | Err(Error::OutcomeUnknown { .. } | Error::Conflict { .. }) => {}
            Err(refusal) => assert!(!may_be_saved, "{refusal}"),
        }
    }

    /// The question gets no answer.
    fn lose(&mut self, at: usize) -> QuestionId {
        let (id, question) = self.open.remove(at);
        let client = question.as_ref().and_then(writer).and_then(|it| self.clients.get_mut(&it));
        if let Some(Client::Waits(_, may_be_saved)) = client {
            *may_be_saved = true;
        }
        id
    }

    fn call(&mut self, attempt: AttemptId, call: Call) {
        let deadline = self.now + ms(self.dice.random_range(1..3000));
        self.clients.insert(attempt, Client::Waits(deadline, false));
        self.take(Input::Call { attempt, call, deadline });
    }

    fn go_on(&mut self, attempt: AttemptId) {
        let retry = RETRY.filter(|_| self.dice.random_bool(0.8));
        let last = self.clients.keys().next().map(|first| CommitId::from_random(first.0.into()));
        let count = self.dice.random_range(0..4_u32).saturating_sub(2);
        let built_on = BuiltOn { count, last, extends: self.dice.random() };
        let call = match (&self.clients[&attempt], self.dice.random_range(0..10)) {
            (_, 0) => {
                self.clients.remove(&attempt);
                return self.take(Input::Abandon(attempt));
            }
            (Client::Waits(..), _) => return,
            (_, 1 | 2) => Call::AwaitTurn {
                hold: ms(300),
                waiter: NonZeroU64::MIN.saturating_add(attempt.0 % 3),
            },
            (Client::Runs(view), 3) => Call::Confirm { proposal: sale(view, 0), retry, built_on },
            (Client::Runs(view), roll) => Call::Commit {
                proposal: sale(view, attempt.0 as u32),
                retry,
                ran_for: ms(roll * 8),
                built_on,
            },
        };
        self.call(attempt, call);
    }

    fn answer(&mut self, at: usize) {
        let (roll, trouble) = (self.dice.random_range(0..8), Error::Unavailable("away".into()));
        let answer = match (&self.open[at].1, roll) {
            (None, _) => {
                let outcome = if roll == 0 { Err(trouble) } else { Ok(()) };
                let (id, _) = self.open.remove(at);
                return self.take(Input::Linked(id, outcome));
            }
            (_, 0) => {
                let id = self.lose(at);
                return self.take(Input::Answered(id, None));
            }
            (_, 1) => Some(Err(trouble)),
            (_, 2) => Some(Ok(Answer::NotHere)),
            (Some(Question::Turn(..) | Question::Peek(..)), _) => granted(),
            (Some(Question::Commit { only_copy: false, .. }), 3..6) => {
                // It holds for every copy.
                let writer = self.open[at].1.as_ref().and_then(writer).unwrap();
                if let Some(Client::Waits(_, may_be_saved)) = self.clients.get_mut(&writer) {
                    *may_be_saved = false;
                }
                Some(Err(Error::Conflict { head: Lsn(1) }))
            }
            (Some(Question::Commit { peek: Some(_), .. }), 3) => granted(),
            (_, 3..6) => Some(Ok(Answer::Stale)),
            _ => Some(Ok(Answer::Saved(Lsn(1)))),
        };
        let (id, _) = self.open.remove(at);
        self.take(Input::Answered(id, answer));
    }

    fn pass(&mut self, time: Duration) {
        let end = self.now + time;
        while let Some(at) = self.edge.due_at().filter(|at| *at <= end) {
            self.now = self.now.max(at);
            self.take(Input::Tick);
        }
        self.now = end;
    }

    fn step(&mut self, number: u64) {
        let pick = self.dice.random_range(0..1000_usize);
        match self.dice.random_range(0..20) {
            0..3 => {
                let busy = Start::Busy([0].into_iter().collect());
                let start = [Start::Durable, Start::Durable, busy, Start::Turn(ms(200))];
                let start = start.into_iter().nth(pick % 4).unwrap();
                let chainer = Some(self.chainer).filter(|_| pick < 600);
                self.call(AttemptId(number), Call::Begin(shop(), Head::default(), start, chainer));
            }
            3..10 if let Some(&attempt) = self.clients.keys().cycle().nth(pick) => {
                self.go_on(attempt)
            }
            10..16 if !self.open.is_empty() => self.answer(pick % self.open.len()),
            16 => match pick % 8 {
                0 => self.node.link = None,
                1 => self.node.relink(Path::Inbox),
                2 => self.take(Input::ExcerptFellShort(shop())),
                3 => self.node.is_late = true,
                4 | 5 => self.node.is_late = false,
                _ => self.node.relink(Path::Direct),
            },
            _ => self.pass(ms(pick as u64 / 4)),
        }
    }
}

#[test]
fn every_call_gets_one_reply_in_time_no_doubt_ends_as_a_refusal_and_nothing_is_left() {
    for seed in 0..300 {
        let (edge, now, clients, open) = Default::default();
        let mut run = Run {
            dice: SmallRng::seed_from_u64(seed),
            edge,
            node: Node::new(),
            now,
            chainer: Chainer::default(),
            clients,
            open,
        };
        (1..1000).for_each(|number| run.step(number));
        run.pass(PATIENCE);
        for (attempt, client) in std::mem::take(&mut run.clients) {
            assert!(matches!(client, Client::Runs(_)), "seed {seed}: a call has had no reply");
            run.take(Input::Abandon(attempt));
        }
        run.pass(PATIENCE);
        assert!(run.edge.is_empty() && run.open.is_empty(), "seed {seed}");
    }
}
