//! Backups of two copies of a cluster take one target from each other, and sweep it.
//!
//! Processes 0 and 1 back up the first copy, and process 2 the second. There is one object, which
//! each copy can drop once. Either both have inherited it, or the first has yet to write it.

use crate::{Protocol, Rules, Steps};

const GENERATIONS: usize = 3;
const COPY_OF: [usize; 3] = [0, 0, 1];

/// What keeps the newest generation whole.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A sweep deletes only what was there before its round read the source.
    ListsBeforeReading,
    /// A generation is stored only under the number after the one that its round began with.
    WinsItsNumber,
    /// A take-over stores a spare of each object that the generation before lacks.
    TakeOverStoresSpares,
    /// A sweep leaves the spares of generations after its own.
    LeavesLaterSpares,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Round {
    number: usize,
    takes_over: bool,
    /// Whether the generation before it needs the object.
    was_needed: bool,
    has_listed_it: bool,
    /// `None` until it has read the source.
    needs: Option<bool>,
    has_seen_it: bool,
    has_spare: bool,
    is_stored: bool,
}

/// One object in two copies of a cluster, and in their backup.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Backups {
    /// `None` until it is written.
    in_copy: [Option<bool>; 2],
    rounds: [Option<Round>; 3],
    newest: usize,
    feeder: usize,
    is_needed: bool,
    /// The object's own key, and then that of each generation's spare.
    stored: [bool; GENERATIONS + 1],
    /// A delete may take effect at any time, and more than once.
    is_delete_sent: [bool; GENERATIONS + 1],
}

impl Backups {
    fn copy(&self, me: usize, round: Round, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let Some(needs) = round.needs else {
            let needs = Some(self.in_copy[COPY_OF[me]] == Some(true));
            return steps.add(me, "reads the source", |next| {
                next.rounds[me] = Some(Round { needs, ..round });
            });
        };
        let needs_spare =
            round.takes_over && !round.was_needed && rules.keep(Rule::TakeOverStoresSpares);
        if needs && !round.has_seen_it {
            steps.add(me, "copies the object", |next| {
                next.stored[0] = true;
                next.rounds[me] = Some(Round { has_seen_it: true, ..round });
            });
        } else if needs && needs_spare && !round.has_spare {
            steps.add(me, "stores a spare", |next| {
                next.stored[round.number] = true;
                next.rounds[me] = Some(Round { has_spare: true, ..round });
            });
        } else if self.newest + 1 == round.number || rules.lack(Rule::WinsItsNumber) {
            steps.add(me, "stores its generation", |next| {
                (next.newest, next.feeder, next.is_needed) = (round.number, COPY_OF[me], needs);
                next.rounds[me] = (!needs).then_some(Round { is_stored: true, ..round });
            });
        }
    }

    fn sweep(&self, me: usize, round: Round, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        steps.add(me, "sends its deletes", |next| {
            next.rounds[me] = None;
            next.is_delete_sent[0] |=
                round.has_listed_it || (self.stored[0] && rules.lack(Rule::ListsBeforeReading));
            let last = if rules.keep(Rule::LeavesLaterSpares) { round.number } else { GENERATIONS };
            (1..=last).for_each(|spare| next.is_delete_sent[spare] |= self.stored[spare]);
        });
    }
}

impl Protocol for Backups {
    type Rule = Rule;

    fn starts() -> Vec<Self> {
        let start = |in_copy| Self { in_copy, ..Self::default() };
        vec![start([Some(true); 2]), start([None, Some(false)])]
    }

    fn steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        for (me, copy) in COPY_OF.into_iter().enumerate() {
            steps.add(me, "has its cluster write or drop the object", |next| {
                next.in_copy[copy] = Some(self.in_copy[copy].is_none());
            });
            match self.rounds[me] {
                Some(round) if round.is_stored => self.sweep(me, round, rules, steps),
                Some(round) => self.copy(me, round, rules, steps),
                None => {}
            }
            if self.newest < GENERATIONS && self.rounds[me].is_none_or(|it| it.needs.is_some()) {
                let round = Round {
                    number: self.newest + 1,
                    takes_over: self.feeder != copy,
                    was_needed: self.is_needed,
                    has_listed_it: self.stored[0],
                    has_seen_it: self.stored[0],
                    ..Round::default()
                };
                steps.add(me, "begins a round", |next| next.rounds[me] = Some(round));
            }
        }
        for key in (0..=GENERATIONS).filter(|key| self.is_delete_sent[*key]) {
            steps.add(0, "sees a delete land", |next| next.stored[key] = false);
        }
    }

    fn broken(&self) -> Option<&'static str> {
        (self.is_needed && !self.stored.contains(&true)).then_some("the newest generation is whole")
    }

    fn is_goal(&self) -> bool {
        self.is_needed && !self.stored[0] && self.is_delete_sent[1..].contains(&true)
    }
}
