//! A sequencer that may be deposed is asked for a fresh head.
//!
//! Process 0 is that sequencer, and process 1 is whoever comes after it. Time passes in ticks, as
//! a step of its own. A slot may carry the batch before its own.
//!
//! The asker may be a writer that wants a turn. Its node may have asked for the grant earlier, for
//! another writer, so the grant is a step of its own.

use fencepost_log::overlap::{Holds, Standing, is_stored, standing};

use crate::{Protocol, Rules, Steps};

const BATCHES: usize = 2;
const REACH: usize = 1;
const SLOTS: usize = BATCHES + 1 + REACH;
const LEASE_TICKS: u8 = 2;
const TIME: usize = 2;

/// What freshness rests on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A head is given only with a proof or a lease.
    NeedsProof,
    /// A slot proves only what was asked before its first send.
    ResendProvesNothing,
    /// A GET proves only what was asked before it was sent.
    GetInFlightProvesNothing,
    /// A GET is proof only if every started slot was acknowledged when it was sent.
    GetNeedsAllAcknowledged,
    /// A slot is proof only once its batch and all before it are known to be stored.
    SlotProvesInOrder,
    /// A lease dates from the first send, not from the answer.
    LeaseDatesFromFirstSend,
    /// A lease runs on a clock that counts suspension, as one of two machines' clocks does.
    ClockCountsSuspension,
    /// A successor waits the lease out before it acknowledges.
    SuccessorWaits,
    /// That wait starts after the fence counts, not when it is placed ahead.
    WaitStartsAtTheClaim,
    /// Nor does it start when the first fence of a run is reached: a later slot may still carry.
    WaitNeedsTheWholeRun,
    /// It also waits before it gives a shard away or hands the lane over.
    WaitsBeforePassingOn,
    /// A sequencer gives its lease up before it writes its own fence.
    GivesLeaseUp,
    /// An answer that arrives after that renews nothing.
    GivesLeaseUpForGood,
    /// A grant needs no lease, so a turn starts only with a head that its writer has asked for.
    TurnNeedsAFreshHead,
    /// Even a grant that was made under the lease may be older than the writer.
    LeasedGrantProvesNothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Request {
    slot: usize,
    /// A put's first batch.
    first: usize,
    after_question: bool,
    /// What is left of the lease that a good answer gives.
    lease: u8,
    /// The store has found the slot to be ours (a put) or missing (a GET).
    good: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Successor {
    #[default]
    Absent,
    Fenced,
    Claimed,
    Committed,
}

/// One epoch's slots, its sequencer, a successor and a question.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Freshness {
    slots: [Option<Holds>; SLOTS],
    puts: Vec<Request>,
    get: Option<Request>,
    acknowledged: usize,
    lease: u8,
    handed_over: bool,
    successor: Successor,
    wait: u8,
    waits_early: bool,
    /// Whether the successor had acknowledged a commit when the question was asked.
    question: Option<bool>,
    /// Whether a turn that is on its way to the asker's node was granted under the lease.
    grant: Option<bool>,
    proved: bool,
    answered: bool,
}

impl Freshness {
    fn request(&self, slot: usize) -> Request {
        let after_question = self.question.is_some();
        Request { slot, first: slot, after_question, lease: LEASE_TICKS, good: false }
    }

    fn is_fence(&self, slot: usize) -> bool {
        matches!(self.slots[slot], Some(Holds::Fence { .. }))
    }

    /// The first batch that no slot holds, and whether it is shut out.
    fn end(&self) -> (usize, bool) {
        let of = |batch| standing(batch, REACH as u64, |slot| *self.slots.get(slot as usize)?);
        let end = (0..).find(|batch| !matches!(of(*batch), Standing::HeldBy(_))).unwrap_or(0);
        (end as usize, of(end) == Standing::ShutOut)
    }

    fn learn(&mut self, request: Request, proves: bool, rules: Rules<Rule>) {
        self.proved |= proves && self.question.is_some();
        if !self.handed_over || rules.lack(Rule::GivesLeaseUpForGood) {
            let dated = rules.keep(Rule::LeaseDatesFromFirstSend);
            self.lease = self.lease.max(if dated { request.lease } else { LEASE_TICKS });
        }
    }

    fn put(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let slot = self.puts.len();
        if slot < BATCHES && !self.handed_over {
            for first in slot.saturating_sub(REACH)..=slot {
                let put = Request { first, ..self.request(slot) };
                steps.add(0, "starts a slot", |next| next.puts.push(put));
            }
        }
        let own = |slot| self.puts.get(slot as usize).filter(|p| p.good).map(|p| p.first as u64);
        for put in &self.puts[self.acknowledged..] {
            if !self.is_fence(put.slot) {
                steps.add(0, "has a slot land", |next| {
                    next.slots[put.slot] = Some(Holds::BatchesFrom(put.first as u64));
                    next.puts[put.slot].good = true;
                });
            }
            if rules.lack(Rule::ResendProvesNothing) && self.question.is_some() {
                steps.add(0, "resends a slot", |next| next.puts[put.slot].after_question = true);
            }
            let in_order = put.slot == self.acknowledged || rules.lack(Rule::SlotProvesInOrder);
            if in_order && is_stored(put.slot as u64, REACH as u64, own) {
                steps.add(0, "learns that a batch is stored", |next| {
                    next.acknowledged = put.slot + 1;
                    next.learn(*put, put.after_question, rules);
                });
            }
        }
    }

    fn get(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let settled = self.acknowledged == self.puts.len();
        if (settled || rules.lack(Rule::GetNeedsAllAcknowledged)) && !self.handed_over {
            let get = self.request(self.puts.len());
            steps.add(0, "sends a GET of the next slot", |next| next.get = Some(get));
        }
        let Some(get) = self.get else { return };
        // A slot of data may have been collected by the time that the GET arrives.
        if !self.is_fence(get.slot) {
            steps.add(0, "has its GET miss", |next| next.get = Some(Request { good: true, ..get }));
        }
        if get.good {
            let proves = get.after_question || rules.lack(Rule::GetInFlightProvesNothing);
            steps.add(0, "learns that its GET missed", |next| {
                next.get = None;
                next.learn(get, proves, rules);
            });
        }
    }

    fn succeed(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let (end, is_shut_out) = self.end();
        match self.successor {
            Successor::Absent | Successor::Fenced => {
                for place in (0..SLOTS).filter(|place| self.slots[*place].is_none()) {
                    steps.add(1, "places a fence", |next| {
                        next.slots[place] = Some(Holds::Fence { stands_alone: false });
                        if self.successor == Successor::Absent {
                            (next.successor, next.wait) = (Successor::Fenced, LEASE_TICKS);
                        }
                    });
                }
                if self.is_fence(end) && !self.waits_early && rules.lack(Rule::WaitNeedsTheWholeRun)
                {
                    steps.add(1, "reaches a fence and starts to wait", |next| {
                        (next.waits_early, next.wait) = (true, LEASE_TICKS);
                    });
                }
                if is_shut_out {
                    steps.add(1, "claims the lane", |next| {
                        next.successor = Successor::Claimed;
                        if self.handed_over {
                            next.wait = 0;
                        } else if rules.keep(Rule::WaitStartsAtTheClaim) && !self.waits_early {
                            next.wait = LEASE_TICKS;
                        }
                    });
                }
            }
            Successor::Claimed => {
                let commit = |next: &mut Self| next.successor = Successor::Committed;
                if self.wait == 0 || rules.lack(Rule::SuccessorWaits) {
                    steps.add(1, "acknowledges a commit", commit);
                }
                if self.wait == 0 || rules.lack(Rule::WaitsBeforePassingOn) {
                    steps.add(1, "passes the shard to a third node, which commits at once", commit);
                }
            }
            Successor::Committed => {}
        }
    }

    fn turn(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let Some(was_leased) = self.grant else {
            return steps.add(0, "grants a turn", |next| next.grant = Some(self.lease > 0));
        };
        let trusts_the_grant = rules.lack(Rule::TurnNeedsAFreshHead)
            || (was_leased && rules.lack(Rule::LeasedGrantProvesNothing));
        if self.question.is_some() && (trusts_the_grant || self.may_answer(rules)) {
            steps.add(0, "has its tip shown to the writer", |next| next.answered = true);
        }
    }

    fn may_answer(&self, rules: Rules<Rule>) -> bool {
        self.proved || self.lease > 0 || rules.lack(Rule::NeedsProof)
    }

    fn tick(&mut self, sequencer_notices: bool) {
        self.wait = self.wait.saturating_sub(1);
        if sequencer_notices {
            let leases = self.puts.iter_mut().chain(&mut self.get).map(|sent| &mut sent.lease);
            leases.chain([&mut self.lease]).for_each(|left| *left = left.saturating_sub(1));
        }
    }
}

impl Protocol for Freshness {
    type Rule = Rule;

    fn starts() -> Vec<Self> {
        vec![Self::default()]
    }

    fn steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        self.put(rules, steps);
        self.get(rules, steps);
        self.succeed(rules, steps);
        self.turn(rules, steps);
        steps.add(TIME, "ticks", |next| next.tick(true));
        if rules.lack(Rule::ClockCountsSuspension) {
            steps.add(TIME, "ticks while the sequencer is suspended", |next| next.tick(false));
        }
        if self.acknowledged == self.puts.len() && self.slots[self.acknowledged].is_none() {
            steps.add(0, "writes its own fence", |next| {
                next.slots[self.acknowledged] = Some(Holds::Fence { stands_alone: true });
                next.handed_over = true;
                next.lease *= u8::from(rules.lack(Rule::GivesLeaseUp));
            });
        }
        if self.question.is_none() {
            let is_behind = self.successor == Successor::Committed;
            steps.add(0, "is asked for a head", |next| next.question = Some(is_behind));
        } else if self.may_answer(rules) {
            steps.add(0, "answers", |next| next.answered = true);
        }
    }

    fn broken(&self) -> Option<&'static str> {
        let stale = self.answered && self.question == Some(true);
        stale.then_some("a head includes every commit acknowledged before the question")
    }

    fn is_goal(&self) -> bool {
        self.answered && self.acknowledged == 2 && self.successor == Successor::Committed
    }
}
