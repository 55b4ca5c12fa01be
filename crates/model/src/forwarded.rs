//! A sale in SQL that is passed to homes, which may fall silent and commit at any later time.
//!
//! The sender steps the node's own [`Forwarding`] and [`Inquiry`]. It may give up on any answer, and
//! may crash. The till sends the sale again when it is told "not saved" or, if the sale has an id of
//! the till's, whenever it likes.

use fencepost_outcome::forwarding::{End, Event, Step};
use fencepost_outcome::{Forwarding, Inquiry, Permit, inquiry};

use crate::tenures::{RIVAL, Tenures, Turn, lsn, tenure};
use crate::{Protocol, Rules, Steps};

const RUNS_MAX: usize = 2;
const TENURES_MAX: usize = 2;
/// The processes before it are the runs.
const SENDER: usize = RUNS_MAX;

/// What the two promises rest on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A home's silence is not taken for a request that never arrived.
    SilenceIsRecalled,
    /// A sequencer refuses an id that was recalled in its tenure.
    RecalledIdIsRefused,
    /// An inquiry waits for the commits that were accepted before its recall.
    RecallWaitsForTheTip,
    /// A home commits only in its permit's tenure.
    PermitNamesItsTenure,
    /// A home commits only within its permit's LSNs.
    PermitRunsOut,
    /// A home commits a sale with an id only if no commit has that id.
    HomeLooksForTheClientsId,
    /// That includes the commits that are not yet durable.
    ThatLookCoversTheTip,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Run {
    /// One that the sender runs itself has no permit.
    Sent(Option<Permit>),
    Proposed(Turn),
    Accepted(Turn),
    Declined,
    FoundEarlier,
}

/// One sale, its runs, and its volume. A run's number is its commit's id.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Forwarded {
    tenures: Tenures,
    has_id: bool,
    sender: Forwarding,
    inquiry: Option<Inquiry>,
    /// The sequencer that the sender asks.
    link: usize,
    runs: Vec<Run>,
    /// The runs that the sender has taken for not saved.
    disowned: [bool; RUNS_MAX],
}

impl Forwarded {
    fn tell_sender(&mut self, event: Event) {
        self.sender.handle(event);
        self.inquiry = None;
        match self.sender.step() {
            Step::Pass { permit, .. } => self.runs.push(Run::Sent(Some(permit))),
            Step::End(End::RunHere) => self.runs.push(Run::Sent(None)),
            Step::Recall(permit) => self.inquiry = Some(Inquiry::recall(permit)),
            Step::Retry => self.disowned[self.runs.len() - 1] = true,
            _ => {}
        }
    }

    fn sender_steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let mut tell = |what, event| steps.add(SENDER, what, |next| next.tell_sender(event));
        let last = self.runs.len().saturating_sub(1);
        match (self.sender.step(), self.inquiry.map(|inquiry| inquiry.step())) {
            (Step::FindHome, _) if self.runs.len() < RUNS_MAX => {
                tell("passes it on", Event::Permit(Some(self.tenures.permit(self.link))));
                tell("passes it on with an old permit", Event::Permit(Some(Permit::default())));
                tell("runs it itself", Event::Permit(None));
            }
            (Step::Pass { .. }, _) => {
                let is_wary = rules.keep(Rule::SilenceIsRecalled);
                tell("hears nothing", if is_wary { Event::Silent } else { Event::NotRun });
                match self.runs[last] {
                    _ if self.tenures.history().contains(&last) => {
                        tell("is answered", Event::Answered)
                    }
                    Run::Accepted(turn) if turn.at < self.tenures.current() => {
                        tell("hears that the commit was lost", Event::Declined);
                    }
                    Run::Declined => tell("hears that it was declined", Event::Declined),
                    _ => {}
                }
            }
            (Step::Retry, _) => {
                tell("tries again", Event::Renamed { has_time: true });
                tell("says \"not saved\"", Event::Renamed { has_time: false });
            }
            (_, Some(inquiry::Step::End(verdict))) => {
                tell("ends its inquiry", Event::Inquired(Some(verdict)))
            }
            (_, Some(step)) => {
                tell("gives its inquiry up", Event::Inquired(None));
                steps.add(SENDER, "inquires", |next| {
                    let mut event = next.tenures.carry_out(step, last, self.link);
                    if let inquiry::Event::Recalled { durable, tip, .. } = &mut event
                        && rules.lack(Rule::RecallWaitsForTheTip)
                    {
                        *tip = *durable;
                    }
                    next.inquiry.as_mut().expect("it has a step").handle(event);
                });
            }
            _ => {}
        }
    }

    /// What a run that was sent with this permit does in a turn.
    fn run_in(&self, turn: Turn, permit: Option<Permit>, rules: Rules<Rule>) -> Run {
        let covers = |permit: Permit| {
            let tenure = if rules.keep(Rule::PermitNamesItsTenure) {
                tenure(turn.at)
            } else {
                permit.tenure
            };
            let state = if rules.keep(Rule::PermitRunsOut) { lsn(turn.base) } else { permit.after };
            permit.covers(Some(tenure), state)
        };
        let sequencer = &self.tenures.0[turn.at];
        let seen =
            if rules.keep(Rule::ThatLookCoversTheTip) { turn.base } else { sequencer.durable };
        let looks = self.has_id && rules.keep(Rule::HomeLooksForTheClientsId);
        if !permit.is_none_or(covers) {
            Run::Declined
        } else if looks && sequencer.log[..seen].iter().any(|id| *id != RIVAL) {
            Run::FoundEarlier
        } else {
            Run::Proposed(turn)
        }
    }
}

impl Protocol for Forwarded {
    type Rule = Rule;

    fn starts() -> Vec<Self> {
        let start = |has_id| Self {
            tenures: Tenures::new(),
            has_id,
            sender: Forwarding::to_home(true, false),
            inquiry: None,
            link: 0,
            runs: Vec::new(),
            disowned: [false; RUNS_MAX],
        };
        vec![start(false), start(true)]
    }

    fn steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        self.tenures.steps(TENURES_MAX, steps, |next| &mut next.tenures);
        self.sender_steps(rules, steps);
        steps.add(SENDER, "finds the new sequencer", |next| next.link = self.tenures.current());
        let may_resend = self.has_id || self.sender.step() == Step::End(End::Refuse);
        if may_resend && self.runs.len() < RUNS_MAX {
            steps.add(SENDER, "is replaced by a node that gets the sale again", |next| {
                (next.sender, next.inquiry, next.link) =
                    (Forwarding::to_home(true, false), None, 0);
            });
        }
        for (id, run) in self.runs.iter().enumerate() {
            match *run {
                Run::Sent(permit) => self.tenures.turns().for_each(|turn| {
                    steps.add(id, "runs in a turn", |next| {
                        next.runs[id] = self.run_in(turn, permit, rules)
                    });
                }),
                Run::Proposed(turn) => steps.add(id, "reaches its sequencer", |next| {
                    let is_accepted =
                        next.tenures.propose(id, turn, rules.keep(Rule::RecalledIdIsRefused));
                    next.runs[id] = if is_accepted { Run::Accepted(turn) } else { Run::Declined };
                }),
                Run::Accepted(_) | Run::Declined | Run::FoundEarlier => {}
            }
        }
    }

    fn broken(&self) -> Option<&'static str> {
        let history = self.tenures.history();
        let saved = || history.iter().enumerate().filter(|(_, id)| **id != RIVAL);
        if saved().count() > 1 {
            Some("a sale applies at most once")
        } else if saved().any(|(_, id)| self.disowned[*id]) {
            Some("\"not saved\" is never said of a run that is saved")
        } else if let Step::End(End::Replay(at)) = self.sender.step() {
            let is_there = saved().any(|(place, _)| lsn(place + 1) == at);
            (!is_there).then_some("a sale is saved where its till is told")
        } else {
            None
        }
    }

    fn is_goal(&self) -> bool {
        self.disowned[0] && self.link > 0 && matches!(self.sender.step(), Step::End(End::Replay(_)))
    }
}
