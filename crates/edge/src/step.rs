//! What every part of the machine has at hand while it takes one input.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use fencepost_core::{Result, Shard};
use fencepost_wire::requests::Question;
use rustc_hash::FxHashMap;

use crate::{AttemptId, Link, Output, QuestionId, View, World, volumes::Queue};

/// The pause before asking again, so that a route that is wrong for a while is not a busy loop.
pub const ASK_AGAIN: Duration = Duration::from_millis(5);

/// Who waits for an answer or a timer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    Attempt(AttemptId),
    Turns(Queue),
}

/// What is waited for, and what has yet to be passed on.
#[derive(Default)]
pub struct Agenda {
    pub outputs: VecDeque<Output>,
    /// Seats for queued attempts, or why they get none.
    pub offers: VecDeque<(AttemptId, Result<View>)>,
    pub questions: FxHashMap<QuestionId, Owner>,
    /// Each owner has at most one.
    pub timers: BTreeSet<(Duration, Owner)>,
    questions_asked: u64,
}

pub struct Step<'a> {
    pub now: Duration,
    /// That of the attempt or the volume that is being changed.
    pub shard: Shard,
    pub world: &'a dyn World,
    pub agenda: &'a mut Agenda,
}

impl Step<'_> {
    pub fn link(&self) -> Option<Link> {
        self.world.link(self.shard)
    }

    pub fn output(&mut self, output: Output) {
        self.agenda.outputs.push_back(output);
    }

    pub fn ask(&mut self, owner: Owner, question: Question) -> QuestionId {
        let id = self.expect(owner);
        self.output(Output::Ask(id, question));
        id
    }

    pub fn await_link(&mut self, owner: Owner) -> QuestionId {
        let id = self.expect(owner);
        self.output(Output::AwaitLink(id, self.shard));
        id
    }

    /// Gives up on a question, unless it has been answered.
    pub fn forget(&mut self, id: QuestionId) {
        if self.agenda.questions.remove(&id).is_some() {
            self.output(Output::Forget(id));
        }
    }

    pub fn move_timer(&mut self, owner: Owner, from: Option<Duration>, to: Option<Duration>) {
        if from == to {
            return;
        }
        if let Some(from) = from {
            self.agenda.timers.remove(&(from, owner.clone()));
        }
        self.agenda.timers.extend(to.map(|to| (to, owner)));
    }

    fn expect(&mut self, owner: Owner) -> QuestionId {
        self.agenda.questions_asked += 1;
        let id = QuestionId(self.agenda.questions_asked);
        self.agenda.questions.insert(id, owner);
        id
    }
}
