//! One volume under a row of sequencers, as the models of SQL's outcomes see it.
//!
//! It takes from [`commits`](crate::commits) that a commit made in a turn is accepted only by that
//! turn's sequencer, and only on its base. A deposed sequencer goes on answering, and saves nothing.

use fencepost_core::{CommitId, Lsn, Tenure};
use fencepost_outcome::inquiry::{Event, Step};
use fencepost_outcome::{PERMIT_COMMITS, Permit, Recalls};

use crate::{Protocol, Steps};

/// A commit here stands for so many, so that two use a permit up.
const STRIDE: u64 = PERMIT_COMMITS / 2;
const RIVALS_MAX: usize = 2;
/// The id of all other writers' commits.
pub(crate) const RIVAL: usize = 9;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Sequencer {
    /// The ids of the commits that it has inherited or accepted.
    pub log: Vec<usize>,
    pub durable: usize,
    recalls: Recalls,
}

/// The last is in charge.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Tenures(pub Vec<Sequencer>);

/// A sequencer, and the length of its log when it granted the turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Turn {
    pub at: usize,
    pub base: usize,
}

pub(crate) fn lsn(commits: usize) -> Lsn {
    Lsn(commits as u64 * STRIDE)
}

pub(crate) fn tenure(at: usize) -> Tenure {
    Tenure { moves: 0, epoch: at as u32 }
}

fn commit_id(id: usize) -> CommitId {
    CommitId::from_random(id as u128)
}

impl Tenures {
    pub fn new() -> Self {
        Self(vec![Sequencer::default()])
    }

    pub fn current(&self) -> usize {
        self.0.len() - 1
    }

    pub fn history(&self) -> &[usize] {
        let Sequencer { log, durable, .. } = &self.0[self.current()];
        &log[..*durable]
    }

    pub fn permit(&self, at: usize) -> Permit {
        Permit { tenure: tenure(at), after: lsn(self.0[at].durable) }
    }

    /// The turns that a node could be granted now.
    pub fn turns(&self) -> impl Iterator<Item = Turn> {
        self.0.iter().enumerate().map(|(at, sequencer)| Turn { at, base: sequencer.log.len() })
    }

    /// Says whether it is accepted.
    pub fn propose(&mut self, id: usize, turn: Turn, heeds_recalls: bool) -> bool {
        let Sequencer { log, recalls, .. } = &mut self.0[turn.at];
        let is_recalled = heeds_recalls && recalls.refuses(&commit_id(id));
        let is_clear = log.len() == turn.base && !log.contains(&id) && !is_recalled;
        log.extend(is_clear.then_some(id));
        is_clear
    }

    /// Carries out a step of an inquiry about `id`, on a link to sequencer `at`.
    pub fn carry_out(&mut self, step: Step, id: usize, at: usize) -> Event {
        match step {
            Step::AskPermit => Event::Permit(self.permit(at)),
            Step::Recall(permit) => {
                let Sequencer { log, durable, recalls } = &mut self.0[at];
                if permit.tenure == tenure(at) {
                    recalls.add(commit_id(id), permit.until(), lsn(log.len()));
                }
                Event::Recalled { tenure: tenure(at), durable: lsn(*durable), tip: lsn(log.len()) }
            }
            Step::Search { after, .. } => {
                let place = (after.0 / STRIDE) as usize;
                let event = if self.history()[place] == id { Event::Found } else { Event::Absent };
                event(lsn(place + 1))
            }
            Step::Ban | Step::ProveHead | Step::Pause => Event::Done,
            Step::End(_) => unreachable!("an inquiry that has ended takes no step"),
        }
    }

    /// Adds what sequencers and other writers can do, as steps of a process named [`RIVAL`].
    pub fn steps<P: Protocol>(
        &self,
        tenures_max: usize,
        steps: &mut Steps<P>,
        part: fn(&mut P) -> &mut Self,
    ) {
        let at = self.current();
        let Sequencer { log, durable, recalls } = &self.0[at];
        if *durable < log.len() {
            steps.add(RIVAL, "saves a commit", |next| part(next).0[at].durable += 1);
        }
        if log.iter().filter(|id| **id == RIVAL).count() < RIVALS_MAX {
            steps.add(RIVAL, "accepts other writers' commits", |next| {
                part(next).0[at].log.push(RIVAL)
            });
        }
        if !recalls.is_empty() && lsn(log.len()).0 >= PERMIT_COMMITS {
            steps.add(RIVAL, "recalls another id, and forgets old ones", |next| {
                part(next).0[at].recalls.add(commit_id(RIVAL), Lsn(u64::MAX), lsn(log.len()));
            });
        }
        for durable in (*durable..=log.len()).filter(|_| self.0.len() < tenures_max) {
            let heir =
                Sequencer { log: log[..durable].into(), durable, recalls: Recalls::default() };
            steps.add(RIVAL, "takes the lane over", |next| part(next).0.push(heir));
        }
    }
}
