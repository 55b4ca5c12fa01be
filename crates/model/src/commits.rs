//! Transactions on one contended page: retries by id, refusals, provisional bases and turns.
//!
//! Two clients each run one transaction, in two attempts at most. An attempt's number is its
//! commit's id. A send may be delayed for any time, and a resend may also arrive many times. The
//! sequencer is replaced once, which loses the commits that were not durable. The old one goes on
//! answering for ever, as it would if its clock had stopped within its lease.

use crate::{Protocol, Rules, Steps};

const ATTEMPTS: usize = 4;
const TURNS_MAX: u8 = 2;
const SEQUENCER: usize = ATTEMPTS;

/// What the safety of a transaction rests on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// The sequencer first looks for the id among the commits after the base.
    LooksUpIds,
    /// A commit found by its id is answered only once it is durable.
    FoundIdWaitsUntilDurable,
    /// A final conflict waits until the commit that caused it is durable.
    ConflictWaitsUntilDurable,
    /// A proposal from a later tenure is refused only on new proof that there is no such tenure.
    LaterTenureNeedsNewProof,
    /// So is one whose base is past the head.
    LaterBaseNeedsNewProof,
    /// After an unknown outcome a client sends the same bytes until it has an answer.
    ResendsUntilAnswered,
    /// Only a first send may be refused at once.
    ResendIsNeverRefusedAtOnce,
    /// The refusal of a first send is void once the proposal has been sent again.
    ResendVoidsRefusal,
    /// A first send is delivered at most once to each sequencer, whatever the route.
    FirstSendArrivesOnce,
    /// What was read at a tip keeps its tenure, so it enters no cache, and a mismatch conflicts.
    ProvisionalBaseNamesItsTenure,
    /// A result that rests on a tip reaches its caller only once that tip is durable.
    ResultWaitsForItsTip,
    /// A chained proposal is valid only while its turn lives and holds all that it was built on.
    ChainNeedsItsTurn,
    /// A final conflict for a chained proposal ends its turn.
    ConflictEndsTheTurn,
    /// A refused commit keeps its place in the turn, which refuses all that was built on it.
    PlaceIsNeverReused,
    /// A sequencer bars only a proposal on its own tip, as its successor knows of no bar.
    BarNeedsATip,
    /// A bar outlasts the turn that caused it, until a commit has made a conflict of it.
    BarLastsUntilTheNextCommit,
    /// A successor's refusal speaks for a send to its predecessor only if it has looked for the id.
    OverloadEndsNoDoubt,
}

type Id = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Tip {
    tenure: u8,
    turn: u8,
    position: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Proposal {
    lsn: usize,
    tip: Option<Tip>,
    /// The commit whose page the transaction read.
    saw: Option<Id>,
    /// How many commits were sent in its turn before it.
    place: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Told {
    Saved,
    NotCommitted,
    ReadOnlyResult,
    Nothing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Attempt {
    proposal: Option<Proposal>,
    first_in_flight: bool,
    refusal_in_flight: bool,
    resent: bool,
    /// The tenure that has accepted its first send. Its node may never hear of that.
    accepted_in: Option<u8>,
    asked_successor: bool,
    told: Option<Told>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Turn {
    number: u8,
    accepted: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Sequencer {
    tenure: u8,
    log: Vec<Id>,
    durable: usize,
    turn: Option<Turn>,
    /// The attempts that it refuses for having waited too long behind a turn.
    barred: [bool; ATTEMPTS],
}

enum Decision {
    Found { durable: bool },
    Accept,
    Conflict { durable: bool },
}

impl Sequencer {
    fn decide(&self, id: Id, proposal: Proposal, rules: Rules<Rule>) -> Decision {
        let found = self.log.iter().skip(proposal.lsn).position(|other| *other == id);
        if let Some(offset) = found.filter(|_| rules.keep(Rule::LooksUpIds)) {
            return Decision::Found { durable: proposal.lsn + offset < self.durable };
        }
        if self.barred[id] {
            return Decision::Conflict { durable: true };
        }
        let mut seen = proposal.lsn;
        if let Some(Tip { tenure, turn, position }) = proposal.tip {
            let foreign = tenure != self.tenure && rules.keep(Rule::ProvisionalBaseNamesItsTenure);
            let in_place =
                self.turn.is_some_and(|held| held.number == turn && held.accepted >= position);
            if foreign || (position > 0 && !in_place && rules.keep(Rule::ChainNeedsItsTurn)) {
                return Decision::Conflict { durable: true };
            }
            seen += position;
        }
        if seen == self.log.len() {
            Decision::Accept
        } else {
            Decision::Conflict { durable: seen < self.durable || seen > self.log.len() }
        }
    }

    fn turn_of(&mut self, proposal: Proposal) -> Option<&mut Turn> {
        let tip = proposal.tip.filter(|tip| tip.tenure == self.tenure)?;
        self.turn.as_mut().filter(|turn| turn.number == tip.turn)
    }

    fn end_turn_of(&mut self, proposal: Proposal) {
        if self.turn_of(proposal).is_some() {
            self.turn = None;
        }
    }
}

/// A sequencer, its deposed predecessor, and the clients' attempts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Commits {
    sequencer: Sequencer,
    deposed: Option<Sequencer>,
    turns: u8,
    attempts: [Attempt; ATTEMPTS],
}

impl Commits {
    fn begin(&self, id: Id, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let Sequencer { tenure, log, durable, .. } = &self.sequencer;
        let send = |next: &mut Self, proposal| {
            next.attempts[id].proposal = Some(proposal);
            next.attempts[id].first_in_flight = true;
        };
        let at = |lsn: usize, tip| Proposal { lsn, tip, saw: log[..lsn].last().copied(), place: 0 };
        steps.add(id, "runs at the head", |next| send(next, at(*durable, None)));
        if self.turns < TURNS_MAX {
            steps.add(id, "runs in a new turn", |next| {
                next.turns += 1;
                next.sequencer.turn = Some(Turn { number: next.turns, accepted: 0 });
                let tip = Tip { tenure: *tenure, turn: next.turns, position: 0 };
                send(next, at(log.len(), Some(tip)));
            });
        }
        for (other, attempt) in self.attempts.iter().enumerate() {
            let Some(before @ Proposal { tip: Some(tip), .. }) = attempt.proposal else { continue };
            let in_turn = |other: &&Attempt| {
                other.proposal.and_then(|p| p.tip).is_some_and(|t| t.turn == tip.turn)
            };
            let place = self.attempts.iter().filter(in_turn).count();
            if before.place + 1 == place && attempt.told.is_none() {
                let tip = Some(Tip { position: place, ..tip });
                steps.add(id, "runs on top of the turn's last commit", |next| {
                    send(next, Proposal { tip, saw: Some(other), place, ..before });
                });
            }
            let place = if rules.keep(Rule::PlaceIsNeverReused) { place } else { before.place };
            steps.add(id, "runs beside another", |next| send(next, Proposal { place, ..before }));
        }
    }

    fn tell(&mut self, id: Id, told: Told) {
        self.attempts[id].told.get_or_insert(told);
    }

    fn deliver(&mut self, id: Id, proposal: Proposal, first: bool, rules: Rules<Rule>) {
        match self.sequencer.decide(id, proposal, rules) {
            Decision::Accept => {
                self.sequencer.log.push(id);
                self.sequencer.barred = Default::default();
                if first && proposal.tip.is_none() {
                    self.attempts[id].accepted_in = Some(self.sequencer.tenure);
                }
                if let Some(turn) = self.sequencer.turn_of(proposal)
                    && first
                    && turn.accepted == proposal.place
                {
                    turn.accepted += 1;
                }
            }
            Decision::Found { durable } => {
                if durable || rules.lack(Rule::FoundIdWaitsUntilDurable) {
                    self.tell(id, Told::Saved);
                }
            }
            Decision::Conflict { .. } if first => self.attempts[id].refusal_in_flight = true,
            Decision::Conflict { durable } => {
                let hasty = rules.lack(Rule::ConflictWaitsUntilDurable);
                if durable || hasty {
                    self.tell(id, Told::NotCommitted);
                    if rules.keep(Rule::ConflictEndsTheTurn) {
                        self.sequencer.end_turn_of(proposal);
                    }
                }
            }
        }
    }

    fn carry(&self, id: Id, proposal: Proposal, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let this = self.attempts[id];
        if this.first_in_flight {
            let stays = rules.lack(Rule::FirstSendArrivesOnce);
            steps.add(id, "has its first send decided", |next| {
                next.attempts[id].first_in_flight = stays;
                next.deliver(id, proposal, true, rules);
            });
            steps.add(id, "has its first send refused as overload", |next| {
                next.attempts[id].first_in_flight = stays;
                next.attempts[id].refusal_in_flight |=
                    !this.asked_successor || rules.lack(Rule::OverloadEndsNoDoubt);
            });
        }
        if !this.resent {
            return;
        }
        steps.add(id, "has a resend decided", |next| next.deliver(id, proposal, false, rules));
        let is_blocked = (self.sequencer.turn)
            .is_some_and(|held| proposal.tip.is_none_or(|tip| tip.turn != held.number));
        if is_blocked
            && (proposal.tip.is_some() || rules.lack(Rule::BarNeedsATip))
            && matches!(self.sequencer.decide(id, proposal, rules), Decision::Accept)
        {
            steps.add(id, "has a resend barred behind a turn", |next| {
                next.sequencer.barred[id] = true;
                next.deliver(id, proposal, false, rules);
            });
        }
        let conflicts =
            |at: &Sequencer| matches!(at.decide(id, proposal, rules), Decision::Conflict { .. });
        if rules.lack(Rule::ResendIsNeverRefusedAtOnce) && conflicts(&self.sequencer) {
            steps.add(id, "has a resend refused at once", |next| next.tell(id, Told::NotCommitted));
        }
        let waits_for_proof = |old: &&Sequencer| match proposal.tip {
            Some(tip) => tip.tenure > old.tenure && rules.keep(Rule::LaterTenureNeedsNewProof),
            None => proposal.lsn > old.durable && rules.keep(Rule::LaterBaseNeedsNewProof),
        };
        let deposed = self.deposed.as_ref().filter(|old| !waits_for_proof(old));
        let deposed = deposed.map(|old| old.decide(id, proposal, rules));
        if matches!(deposed, Some(Decision::Conflict { durable: true })) {
            steps.add(id, "hears a deposed sequencer", |next| next.tell(id, Told::NotCommitted));
        }
    }

    fn wait(&self, id: Id, proposal: Proposal, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let this = self.attempts[id];
        steps.add(id, "times out and resends", |next| next.attempts[id].resent = true);
        if this.accepted_in.is_some_and(|tenure| tenure < self.sequencer.tenure) {
            steps.add(id, "has its node make another first send, to the successor", |next| {
                next.attempts[id] = Attempt {
                    accepted_in: None,
                    asked_successor: true,
                    first_in_flight: true,
                    ..this
                };
            });
        }
        if rules.lack(Rule::ResendsUntilAnswered) {
            steps.add(id, "times out and gives up", |next| next.tell(id, Told::Nothing));
        }
        if this.refusal_in_flight && (!this.resent || rules.lack(Rule::ResendVoidsRefusal)) {
            steps.add(id, "hears the refusal", |next| next.tell(id, Told::NotCommitted));
        }
        let Some(tip) = proposal.tip.filter(|tip| tip.position == 0) else { return };
        let durable = tip.tenure == self.sequencer.tenure && proposal.lsn <= self.sequencer.durable;
        let unsent = this.first_in_flight && !this.resent;
        if unsent && (durable || rules.lack(Rule::ResultWaitsForItsTip)) {
            steps.add(id, "writes nothing and returns what it read", |next| {
                next.attempts[id].first_in_flight = false;
                next.tell(id, Told::ReadOnlyResult);
            });
        }
    }
}

impl Protocol for Commits {
    type Rule = Rule;

    fn starts() -> Vec<Self> {
        vec![Self::default()]
    }

    fn steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        for (id, this) in self.attempts.iter().enumerate() {
            let Some(proposal) = this.proposal else {
                let ended = |told| matches!(told, Some(Told::NotCommitted | Told::Nothing));
                if id < 2 || ended(self.attempts[id - 2].told) {
                    self.begin(id, rules, steps);
                }
                continue;
            };
            self.carry(id, proposal, rules, steps);
            if this.told.is_none() {
                self.wait(id, proposal, rules, steps);
            }
        }
        steps.add(SEQUENCER, "lets the turn lapse", |next| {
            next.sequencer.turn = None;
            if rules.lack(Rule::BarLastsUntilTheNextCommit) {
                next.sequencer.barred = Default::default();
            }
        });
        if self.sequencer.durable < self.sequencer.log.len() {
            steps.add(SEQUENCER, "has a slot land", |next| next.sequencer.durable += 1);
        }
        if self.sequencer.tenure == 0 {
            steps.add(SEQUENCER, "is replaced", |next| {
                next.deposed = Some(Sequencer { turn: None, ..self.sequencer.clone() });
                next.sequencer.log.truncate(self.sequencer.durable);
                (next.sequencer.tenure, next.sequencer.turn) = (1, None);
                next.sequencer.barred = Default::default();
            });
        }
    }

    fn broken(&self) -> Option<&'static str> {
        let history = &self.sequencer.log[..self.sequencer.durable];
        let saw = |id: Id| self.attempts[id].proposal.and_then(|proposal| proposal.saw);
        for (place, &id) in history.iter().enumerate() {
            if history[..place].iter().any(|other| other % 2 == id % 2) {
                return Some("a transaction applies once");
            } else if saw(id) != history[..place].last().copied() {
                return Some("transactions are serializable");
            }
        }
        self.attempts.iter().enumerate().find_map(|(id, attempt)| match attempt.told? {
            Told::Saved if !history.contains(&id) => Some("an acknowledged commit is durable"),
            Told::NotCommitted if history.contains(&id) => Some("a refused commit never appears"),
            Told::ReadOnlyResult if saw(id).is_some_and(|read| !history.contains(&read)) => {
                Some("a result rests on durable commits")
            }
            _ => None,
        })
    }

    fn is_goal(&self) -> bool {
        let chained = |attempt: &Attempt| attempt.proposal?.tip.filter(|tip| tip.position > 0);
        self.sequencer.tenure == 1
            && self.attempts[2..]
                .iter()
                .any(|a| a.told == Some(Told::Saved) && chained(a).is_some())
    }
}
