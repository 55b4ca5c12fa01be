//! An open transaction that a node must cancel, as it cannot reach the transaction's holder.
//!
//! Either the client's `COMMIT` is on its way to the holder already, and the client asks again. Or
//! one of its statements did not get there, and it will send `COMMIT` if its baton lets it. The node
//! steps its own [`Inquiry`], and may give that up. The holder keeps its own [`BanWatch`], and tries
//! one turn after another.

use fencepost_core::Lsn;
use fencepost_outcome::inquiry::Step;
use fencepost_outcome::stream::{Aim, Event};
use fencepost_outcome::{BanWatch, Inquiry, Permit, StreamState, Verdict};

use crate::tenures::{Tenures, Turn, lsn, tenure};
use crate::{Protocol, Rules, Steps};

const TENURES_MAX: usize = 2;
const ID: usize = 0;
const HOLDER: usize = 0;
const NODE: usize = 1;

/// What a cancellation rests on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// The id is banned in the bucket.
    BansTheId,
    /// It is recalled once more when the ban is stored, even if the sequencer is the same.
    RecallsAfterTheBan,
    /// That recall goes to a sequencer that was in charge after the ban.
    ProvesTheTenure,
    /// The holder looks for a ban in a tenure in which it has not looked.
    HolderLooksInANewTenure,
    /// It also looks once the sequencer may have forgotten a recall.
    HolderLooksOnceItsPermitRunsOut,
    /// A refusal that could not cancel the transaction leaves its client only a rollback.
    RefusalSpendsTheBaton,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Holder {
    AwaitsCommit,
    WantsTurn,
    /// It has heard of a tenure, and is about to look for a ban.
    Renews(BanWatch),
    MustLook(Turn),
    Proposed(Turn),
    Done,
}

/// One transaction and its volume.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cancelled {
    tenures: Tenures,
    is_banned: bool,
    holder: Holder,
    watch: BanWatch,
    lacks_a_statement: bool,
    inquiry: Inquiry,
    /// The sequencer that the node asks.
    link: usize,
}

impl Cancelled {
    fn node_steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let (step, current) = (self.inquiry.step(), self.tenures.current());
        let refused = Event::Refused { aim: Aim::Other, is_unknown: false };
        if self.holder == Holder::AwaitsCommit
            && (!StreamState::Open.step(refused).is_spent()
                || rules.lack(Rule::RefusalSpendsTheBaton))
        {
            steps.add(NODE, "refuses the statement, and its client commits", |next| {
                next.holder = Holder::WantsTurn
            });
        }
        if matches!(step, Step::End(_)) {
            return;
        }
        steps.add(NODE, "finds the next sequencer", |next| next.link = current.min(self.link + 1));
        let what = match step {
            Step::ProveHead if self.link < current && rules.keep(Rule::ProvesTheTenure) => return,
            Step::Recall(_) => "recalls",
            Step::Ban => "bans",
            _ => "inquires",
        };
        steps.add(NODE, what, |next| {
            next.inquiry.handle(next.tenures.carry_out(step, ID, self.link));
            next.is_banned |= step == Step::Ban && rules.keep(Rule::BansTheId);
            if self.is_banned && self.link == 0 && rules.lack(Rule::RecallsAfterTheBan) {
                next.tenures = self.tenures.clone();
            }
        });
    }

    fn holder_steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let mut go = |what, holder| steps.add(HOLDER, what, |next| next.holder = holder);
        match self.holder {
            Holder::WantsTurn => {
                for turn in self.tenures.turns() {
                    let renewed = self.watch.after_look_in(tenure(turn.at));
                    renewed.inspect(|watch| go("hears of a tenure", Holder::Renews(*watch)));
                    let rule = match renewed {
                        Some(_) => Rule::HolderLooksInANewTenure,
                        None => Rule::HolderLooksOnceItsPermitRunsOut,
                    };
                    let looks = rules.keep(rule)
                        && self.watch.must_look(Some(tenure(turn.at)), lsn(turn.base));
                    go(
                        "gets a turn",
                        if looks { Holder::MustLook(turn) } else { Holder::Proposed(turn) },
                    );
                }
            }
            Holder::Renews(_) | Holder::MustLook(_) if self.is_banned => {
                go("finds the ban", Holder::Done)
            }
            Holder::Renews(watch) => steps.add(HOLDER, "finds no ban", |next| {
                (next.holder, next.watch) = (Holder::WantsTurn, watch);
            }),
            Holder::MustLook(turn) => go("finds no ban", Holder::Proposed(turn)),
            Holder::Proposed(turn) => steps.add(HOLDER, "reaches its sequencer", |next| {
                let is_accepted = next.tenures.propose(ID, turn, true);
                next.holder = if is_accepted { Holder::Done } else { Holder::WantsTurn };
            }),
            Holder::Done if !self.tenures.0[self.tenures.current()].log.contains(&ID) => {
                go("tries again", Holder::WantsTurn);
            }
            Holder::AwaitsCommit | Holder::Done => {}
        }
    }
}

impl Protocol for Cancelled {
    type Rule = Rule;

    fn starts() -> Vec<Self> {
        let start = |holder| Self {
            tenures: Tenures::new(),
            is_banned: false,
            holder,
            watch: BanWatch::since(Permit::default()),
            lacks_a_statement: holder == Holder::AwaitsCommit,
            inquiry: Inquiry::cancel(Lsn::EMPTY),
            link: 0,
        };
        vec![start(Holder::WantsTurn), start(Holder::AwaitsCommit)]
    }

    fn steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        self.tenures.steps(TENURES_MAX, steps, |next| &mut next.tenures);
        self.node_steps(rules, steps);
        self.holder_steps(rules, steps);
    }

    fn broken(&self) -> Option<&'static str> {
        let saved_at =
            self.tenures.history().iter().position(|id| *id == ID).map(|place| lsn(place + 1));
        match self.inquiry.step() {
            Step::End(Verdict::NotSaved) if saved_at.is_some() => {
                Some("\"not saved\" is never said of a transaction that is saved")
            }
            Step::End(Verdict::Saved(at)) if saved_at != Some(at) => {
                Some("a transaction is saved where its client is told")
            }
            _ if self.lacks_a_statement && saved_at.is_some() => {
                Some("a transaction is saved whole or not at all")
            }
            _ => None,
        }
    }

    fn is_goal(&self) -> bool {
        self.link + 1 == TENURES_MAX && matches!(self.inquiry.step(), Step::End(Verdict::Saved(_)))
    }
}
