//! A program that goes on after errors, its driver, and the node's own [`StreamState`].
//!
//! The program sends lone writes, whole scripts, and sales of several requests. Any request may be
//! refused, and any write may fail and take its transaction with it. A careless program still sends
//! the rest of its sale. Its driver may send a `BEGIN` of its own before a write, as Python's do, if
//! it knows of no transaction. A refusal may make it forget one. No request is lost unseen, since no
//! node could tell that.

use fencepost_outcome::stream::{Aim, Event, Intent, StreamState, Verb};

use crate::{Protocol, Rules, Steps};

const PROGRAM: usize = 0;
const DRIVER: usize = 1;
const NODE: usize = 2;
const WRITE: Verb = Verb::Other;

/// What a stream's promises rest on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A statement whose error rolls a transaction back leaves its stream failed.
    ErrorFailsTheStream,
    /// A script that fails inside its own transaction is rolled back.
    FailedScriptIsRolledBack,
    /// That leaves its stream failed too.
    FailedScriptFailsTheStream,
    /// A failed stream shows its driver an open transaction.
    FailedStreamLooksOpen,
    /// So does the refusal of a request that has a `BEGIN` and work.
    RefusedBeginFailsTheStream,
    /// After that, a lone `BEGIN` does not end the failure.
    LoneBeginProvesNothing,
    /// A refusal that leaves the holder its transaction spends the baton.
    RefusalSpendsTheBaton,
    /// So does one that has banned the transaction's commit.
    BanSpendsTheBatonToo,
    /// Only a refused `ROLLBACK` lets a `BEGIN` follow a spent baton.
    OnlyARollbackGivesUp,
}

/// What the program means by a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Meaning {
    /// It is to be saved at once.
    Alone,
    /// It begins a sale. A failure leaves no sale, unless the request had work.
    Opening,
    /// It is more of the sale, or its driver's own `BEGIN`.
    Inside,
    /// It ends the sale.
    Closing,
}

/// What is waiting to be saved in the node's transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Draft {
    has_part_of_the_sale: bool,
    /// Its holder learns of this only when it has something to save.
    is_banned: bool,
}

/// What a refusal does to the holder's transaction.
#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Ends,
    Bans,
    Nothing,
}

/// One stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Streams {
    state: StreamState,
    draft: Option<Draft>,
    sent: Option<Request>,
    /// Whether the program is inside a sale, and whether a part of that is lost.
    is_selling: bool,
    has_lost_a_part: bool,
    /// What the driver was last told.
    seems_open: bool,
    was_refused: bool,
    has_given_up: bool,
    broken: Option<&'static str>,
    has_sold_after_giving_up: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Request {
    verbs: &'static [Verb],
    meaning: Meaning,
    /// The write that fails, and whether that takes its transaction with it.
    failing: Option<(usize, bool)>,
}

impl Streams {
    fn node_steps(request: Request, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        steps.add(NODE, "runs it", |next| next.run(rules, request));
        for (at, _) in request.verbs.iter().enumerate().filter(|(_, verb)| **verb == WRITE) {
            for (what, rolls_back) in [("fails its write", false), ("rolls back there", true)] {
                let failing = Some((at, rolls_back));
                steps.add(NODE, what, |next| next.run(rules, Request { failing, ..request }));
            }
        }
        for (what, effect) in [
            ("refuses it", Effect::Ends),
            ("refuses it, and bans its commit", Effect::Bans),
            ("refuses it, far from the holder", Effect::Nothing),
        ] {
            steps.add(NODE, what, |next| {
                next.arrive(request);
                next.refuse(rules, request, effect);
            });
        }
    }

    fn arrive(&mut self, request: Request) -> Intent {
        self.sent = None;
        let intent = Intent {
            starts_with_begin: request.verbs[0] == Verb::Begin,
            only_rolls_back: request.verbs == [Verb::Rollback],
            ..Intent::default()
        };
        self.state = self.state.step(Event::Arrived(intent));
        // Nobody will come back for what the holder has.
        self.draft = self.draft.filter(|_| self.state.is_held_open());
        if request.meaning == Meaning::Opening {
            (self.is_selling, self.has_lost_a_part) = (request.verbs.len() > 1, false);
        }
        intent
    }

    fn refuse(&mut self, rules: Rules<Rule>, request: Request, effect: Effect) {
        let aim = match request.verbs {
            [Verb::Begin, WRITE] if rules.keep(Rule::RefusedBeginFailsTheStream) => Aim::Begin,
            [Verb::Rollback] => Aim::RollBack,
            _ if rules.lack(Rule::OnlyARollbackGivesUp) => Aim::RollBack,
            _ => Aim::Other,
        };
        let (draft, spends) = match effect {
            Effect::Ends => (None, true),
            Effect::Bans => (
                self.draft.map(|draft| Draft { is_banned: true, ..draft }),
                rules.keep(Rule::BanSpendsTheBatonToo),
            ),
            Effect::Nothing => (self.draft, rules.keep(Rule::RefusalSpendsTheBaton)),
        };
        self.draft = draft;
        if spends || !self.state.is_held_open() {
            self.state = self.state.step(Event::Refused { aim, is_unknown: false });
        }
        self.was_refused = true;
        self.has_given_up |= matches!(self.state, StreamState::Spent { is_given_up: true, .. });
        self.has_lost_a_part |= self.is_selling && request.verbs != [Verb::Begin];
        self.is_selling &= request.meaning != Meaning::Closing;
    }

    fn run(&mut self, rules: Rules<Rule>, request: Request) {
        let intent = self.arrive(request);
        let is_gone = self.state.is_held_open() && self.draft.is_none();
        if !self.state.may_resume(intent) || (is_gone && !intent.only_rolls_back) {
            return self.refuse(rules, request, Effect::Ends);
        }
        let (before, mut is_ok, mut is_own) = (self.clone(), true, false);
        for (at, verb) in request.verbs.iter().copied().enumerate() {
            let is_admitted = self.state.admits(verb, verb == WRITE);
            let meets_ban = verb == Verb::Commit
                && self.draft.is_some_and(|it| it.is_banned && it.has_part_of_the_sale);
            if meets_ban || (!is_admitted && self.state != StreamState::Aborted) {
                *self = before;
                return self.refuse(rules, request, Effect::Ends);
            }
            is_own |= self.draft.is_none();
            let failure = request.failing.filter(|it| it.0 == at).map(|it| it.1);
            is_ok = is_admitted && self.execute(verb, request.meaning, failure);
            let is_open = self.draft.is_some();
            let is_ok_for_state = is_ok || rules.lack(Rule::ErrorFailsTheStream);
            self.state = self.state.step(Event::Ended { verb, is_ok: is_ok_for_state, is_open });
            if !is_ok {
                break;
            }
        }
        if !is_ok && is_own && self.draft.is_some() && rules.keep(Rule::FailedScriptIsRolledBack) {
            self.draft = None;
            let fails = rules.keep(Rule::FailedScriptFailsTheStream);
            self.state =
                if fails { self.state.step(Event::ScriptFailed) } else { StreamState::Idle };
            self.has_lost_a_part |= self.is_selling;
        }
        self.answer(rules, request, is_ok);
    }

    fn answer(&mut self, rules: Rules<Rule>, request: Request, is_ok: bool) {
        if rules.keep(Rule::LoneBeginProvesNothing) {
            self.state = self.state.step(Event::Answered);
        }
        assert_eq!(self.state.is_held_open(), self.draft.is_some(), "{self:?}");
        self.was_refused = false;
        self.seems_open = match rules.keep(Rule::FailedStreamLooksOpen) {
            true => !self.state.shows_autocommit(),
            false => self.draft.is_some(),
        };
        match request.meaning {
            Meaning::Alone if is_ok && self.draft.is_some() => {
                self.broken = Some("a write that succeeds outside a sale is saved");
            }
            Meaning::Opening => self.is_selling |= is_ok,
            Meaning::Closing => self.is_selling = false,
            Meaning::Alone | Meaning::Inside => {}
        }
    }

    /// Does what SQLite would, and says whether that succeeds. A `failure` may roll back.
    fn execute(&mut self, verb: Verb, meaning: Meaning, failure: Option<bool>) -> bool {
        let had_failed = !self.state.shows_autocommit();
        self.state = self.state.step(Event::Started(verb));
        match (verb, failure, self.draft) {
            (Verb::Begin, _, Some(_)) | (Verb::Commit, _, None) => return false,
            (Verb::Begin, _, None) => self.draft = Some(Draft::default()),
            (Verb::Rollback, _, draft) => {
                self.draft = None;
                return draft.is_some() || had_failed;
            }
            (Verb::Commit, _, Some(draft)) => {
                self.draft = None;
                self.save(draft.has_part_of_the_sale, meaning);
            }
            (_, Some(rolls_back), _) => {
                if rolls_back && self.draft.is_some() {
                    self.draft = None;
                    self.has_lost_a_part |= self.is_selling;
                }
                return false;
            }
            (_, None, None) => self.save(meaning != Meaning::Alone, meaning),
            (_, None, Some(_)) if meaning == Meaning::Alone => {}
            (_, None, Some(it)) => self.draft = Some(Draft { has_part_of_the_sale: true, ..it }),
        }
        true
    }

    fn save(&mut self, has_part_of_the_sale: bool, meaning: Meaning) {
        if has_part_of_the_sale && (self.has_lost_a_part || meaning != Meaning::Closing) {
            self.broken = Some("a sale is saved whole or not at all");
        } else if self.has_lost_a_part && meaning == Meaning::Closing {
            self.broken = Some("the COMMIT of a sale that has lost a part fails");
        }
        self.has_sold_after_giving_up |= has_part_of_the_sale && self.has_given_up;
    }
}

impl Protocol for Streams {
    type Rule = Rule;

    fn starts() -> Vec<Self> {
        vec![Self::default()]
    }

    fn steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        if let Some(request) = self.sent {
            return Self::node_steps(request, rules, steps);
        }
        let mut send = |who, what, verbs, meaning| {
            steps
                .add(who, what, |next| next.sent = Some(Request { verbs, meaning, failing: None }));
        };
        send(PROGRAM, "rolls back", &[Verb::Rollback], Meaning::Closing);
        if self.is_selling {
            send(PROGRAM, "sends more of its sale", &[WRITE], Meaning::Inside);
            send(PROGRAM, "commits", &[Verb::Commit], Meaning::Closing);
            if !self.seems_open || self.was_refused {
                send(DRIVER, "sends its own BEGIN", &[Verb::Begin], Meaning::Inside);
            }
        } else {
            send(PROGRAM, "sends a lone write", &[WRITE], Meaning::Alone);
            let whole = &[Verb::Begin, WRITE, Verb::Commit];
            send(PROGRAM, "sends a whole script", whole, Meaning::Alone);
            send(PROGRAM, "begins", &[Verb::Begin], Meaning::Opening);
            send(PROGRAM, "begins in a script", &[Verb::Begin, WRITE], Meaning::Opening);
        }
    }

    fn broken(&self) -> Option<&'static str> {
        self.broken
    }

    fn is_goal(&self) -> bool {
        self.has_sold_after_giving_up
    }
}
