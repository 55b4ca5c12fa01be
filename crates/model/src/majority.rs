//! One epoch on three log buckets: its sequencer and lease, two rival successors, a reader,
//! collection, and buckets that come back empty.
//!
//! The decisions are the product's own, from [`fencepost_log::majority`] and
//! [`fencepost_log::overlap`]. A bucket shows all of a batch's slots at once, since
//! [`overlap`](crate::overlap) checks a walk that reads them one by one. What follows the epoch's end
//! is left to [`layouts`](crate::layouts).
//!
//! The processes are freer than real ones. The sequencer, process 0, goes on after it meets a fence.
//! Any put that it has sent may land in any bucket at any time, and again after a delete or a wipe.
//! So may a fence, in any slot. Process 1 is a successor or a reader, hears one bucket at a time, and
//! may pause anywhere. Process 2 is a successor that takes the lane in one step, from any two buckets.
//!
//! The only time in the model is the wait of process 1, which outlasts every lease from a request
//! that was sent before it began.

use fencepost_log::majority::{Finding, Verdict, for_reader, for_successor, is_safe, majority};
use fencepost_log::overlap::{Holds, holders, is_stored, standing};

use crate::{Protocol, Rules, Steps};

const BUCKETS: usize = 3;
const SLOTS_MAX: usize = 3;
const WORLD: usize = 3;

/// Two slots that overlap. Nothing is collected or wiped.
pub type Overlapping = Majority<2, 1, false, 0>;
/// One batch, and collection.
pub type Collected = Majority<1, 0, true, 0>;
/// One batch, leases, and up to two wipes.
pub type Wiped = Majority<1, 0, false, 2>;
/// One batch, which a tool deletes from one bucket before it gets to the identity.
pub type Emptied = Majority<1, 0, false, 0, true>;

/// What the safety of a log on several buckets rests on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A batch is acknowledged only once a majority holds it.
    AcknowledgesOnAMajority,
    /// A successor ends the epoch only at a batch that a majority has shut out.
    EndNeedsAMajority,
    /// It copies to the main bucket each batch that it keeps and cannot show to be on a majority.
    CopiesWhatIsOnOne,
    /// The first claim records the end, and nobody works it out from the fences again.
    ManifestRecordsTheEnd,
    /// A claim or a read stands only if the floor has not passed the end that its walk found.
    FloorConfirmsTheWalk,
    /// A reader keeps a batch only if it has reached a majority.
    ReaderKeepsOnAMajority,
    /// A reader stops only at a batch that a majority lacks.
    ReaderStopsOnAMajority,
    /// The fences that ended the epoch stay in every bucket.
    KeepsTheRunEverywhere,
    /// A probe proves something only if a majority lacks the slot.
    ProbeNeedsAMajority,
    /// A walk believes a bucket only if it has its identity after the answer.
    WalkChecksIdentities,
    /// So does a sequencer, for each answer that comes outside its lease.
    SequencerChecksOutsideItsLease,
    /// A successor sees the identities of the buckets that ended the epoch again before it claims.
    ConfirmsBeforeItClaims,
    /// It does so only once the old lease is out.
    WaitsBeforeItConfirms,
    /// A wiped bucket never shows its old identity again.
    IdentityNeverReturns,
    /// The sequencer's clock runs on while it is paused. This is an assumption, and matters only
    /// if a bucket is wiped in the same pause.
    ClockRunsThroughAWipe,
    /// Once it has found the end, a successor looks for that batch in the third bucket. That this
    /// answers in time is an assumption, and matters only while a bucket is half emptied.
    HearsTheThirdBucket,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Slot {
    #[default]
    Missing,
    Commits,
    Fence,
}

/// The lease that a request gives, or has given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Lease {
    #[default]
    Out,
    /// It was sent before process 1 began to wait.
    Ending,
    Fresh,
}

/// A bucket, and what the processes know of it. Buckets are kept sorted, as their order is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Bucket {
    slots: [Slot; SLOTS_MAX],
    is_wiped: bool,
    /// The slots that the sequencer counts as stored here.
    stored: [bool; SLOTS_MAX],
    /// Whether it counts this bucket for its probe.
    lacks_probed: bool,
    /// What process 1 has heard of its next batch.
    finding: Finding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Sent {
    first: u8,
    durable: u8,
    lease: Lease,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Idle,
    Walking,
    Waiting,
    Claiming,
    Done,
}

/// Process 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Walker {
    only_reads: bool,
    phase: Phase,
    /// The next batch, and whether a slot that it has read calls that durable.
    at: u8,
    is_called_durable: bool,
    /// For a reader: how many batches were acknowledged when it began.
    owed: u8,
}

/// The sequencer starts up to `BATCHES` slots, each carries up to `REACH` earlier batches, and up to
/// `WIPES` buckets are wiped. Leases matter only then. All later slots are fenced from the start.
/// If it `EMPTIES`, one bucket loses acknowledged slots and keeps its identity.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Majority<
    const BATCHES: u8,
    const REACH: u8,
    const COLLECTS: bool,
    const WIPES: u8,
    const EMPTIES: bool = false,
> {
    buckets: [Bucket; BUCKETS],
    /// The batches that have a copy in the main bucket.
    copied: [bool; SLOTS_MAX],
    floor: u8,
    /// The end that the manifest records.
    claimed: Option<u8>,
    /// Whether the floor has since left the epoch.
    passed: bool,
    sent: Vec<Sent>,
    acknowledged: u8,
    lease: Lease,
    /// The slot that is being probed.
    probe: Option<(u8, Lease)>,
    walker: Walker,
    /// How many batches the reader has put in a backup.
    backed_up: u8,
    wipes: u8,
    wrong: Option<&'static str>,
}

impl<const BATCHES: u8, const REACH: u8, const COLLECTS: bool, const WIPES: u8, const EMPTIES: bool>
    Majority<BATCHES, REACH, COLLECTS, WIPES, EMPTIES>
{
    const FRESH: Lease = if WIPES > 0 { Lease::Fresh } else { Lease::Out };

    fn finding(&self, bucket: &Bucket, batch: u8) -> Finding {
        let seen = |slot: u64| match bucket.slots[..BATCHES.into()].get(slot as usize) {
            Some(Slot::Missing) => None,
            Some(Slot::Commits) => Some(Holds::BatchesFrom(self.sent[slot as usize].first.into())),
            Some(Slot::Fence) | None => Some(Holds::Fence { stands_alone: false }),
        };
        Finding::of(standing(batch.into(), REACH.into(), seen), true)
    }

    fn is_held_anywhere(&self, batch: u8) -> bool {
        self.buckets.iter().any(|it| self.finding(it, batch) == Finding::Held)
    }

    /// Whether the third bucket always answers in time. In the other models it may or may not.
    fn hears_all(rules: Rules<Rule>) -> bool {
        EMPTIES && rules.keep(Rule::HearsTheThirdBucket)
    }

    fn calls_durable(&self, bucket: &Bucket, batch: u8) -> bool {
        let mut slots = self.sent.iter().zip(bucket.slots);
        slots.any(|(sent, slot)| slot == Slot::Commits && sent.durable > batch)
    }

    /// Creates a slot if it is absent, and says whether it holds `content` afterwards.
    fn create(&mut self, bucket: usize, slot: usize, content: Slot) -> bool {
        let found = &mut self.buckets[bucket].slots[slot];
        if *found == Slot::Missing {
            *found = content;
        }
        *found == content
    }

    fn sequence(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let next_slot = self.sent.len() as u8;
        if next_slot < BATCHES {
            for first in next_slot.saturating_sub(REACH)..=next_slot {
                let sent = Sent { first, durable: self.acknowledged, lease: Self::FRESH };
                steps.add(0, "starts a slot", |next| next.sent.push(sent));
            }
            if WIPES > 0 && self.acknowledged == next_slot && self.probe.is_none() {
                steps.add(0, "sends a probe", |next| next.probe = Some((next_slot, Lease::Fresh)));
            }
        }
        for (index, bucket) in self.buckets.iter().enumerate() {
            let is_believed = !bucket.is_wiped
                || self.lease != Lease::Out
                || rules.lack(Rule::SequencerChecksOutsideItsLease);
            for slot in 0..self.sent.len() {
                let put = |next: &mut Self| next.create(index, slot, Slot::Commits);
                steps.add(0, "has a put land unanswered", |next| _ = put(next));
                steps.add(0, "has a put answered", |next| {
                    next.buckets[index].stored[slot] |= put(next) && is_believed;
                    next.acknowledge(rules);
                });
            }
            if let Some((slot, lease)) = self.probe
                && bucket.slots[usize::from(slot)] == Slot::Missing
                && is_believed
            {
                steps.add(0, "has its probe answered", |next| {
                    next.buckets[index].lacks_probed = true;
                    if next.most(rules.keep(Rule::ProbeNeedsAMajority), |it| it.lacks_probed) {
                        (next.lease, next.probe) = (next.lease.max(lease), None);
                        next.buckets.iter_mut().for_each(|bucket| bucket.lacks_probed = false);
                    }
                });
            }
        }
    }

    /// Whether a majority fits, or without that rule any one bucket.
    fn most(&self, keeps_rule: bool, fits: impl Fn(&Bucket) -> bool) -> bool {
        let needed = if keeps_rule { majority(BUCKETS) } else { 1 };
        self.buckets.iter().filter(|bucket| fits(bucket)).count() >= needed
    }

    fn acknowledge(&mut self, rules: Rules<Rule>) {
        while self.most(rules.keep(Rule::AcknowledgesOnAMajority), |bucket| {
            is_stored(self.acknowledged.into(), REACH.into(), |slot| {
                let sent = self.sent.get(slot as usize)?;
                bucket.stored[slot as usize].then_some(sent.first.into())
            })
        }) {
            let sent = &mut self.sent[usize::from(self.acknowledged)];
            self.lease = self.lease.max(std::mem::take(&mut sent.lease));
            self.acknowledged += 1;
        }
        // Whether these are stored no longer matters, and forgetting it saves states.
        let done = usize::from(self.acknowledged);
        self.buckets.iter_mut().for_each(|bucket| bucket.stored[..done].fill(false));
    }

    fn age_leases(&mut self, from: Lease, to: Lease) {
        let sent = self.sent.iter_mut().map(|sent| &mut sent.lease);
        let leases = sent.chain(self.probe.iter_mut().map(|(_, lease)| lease));
        leases.chain([&mut self.lease]).filter(|it| **it == from).for_each(|it| *it = to);
    }

    fn move_walker(&mut self, phase: Phase, at: u8) {
        self.walker = Walker { phase, at, is_called_durable: false, ..self.walker };
        self.buckets.iter_mut().for_each(|bucket| bucket.finding = Finding::Unknown);
        if phase == Phase::Done {
            self.walker = Walker { phase, ..Walker::default() };
        }
    }

    fn walk(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let Walker { at, only_reads, .. } = self.walker;
        for (index, bucket) in self.buckets.iter().enumerate() {
            if !bucket.is_wiped || rules.lack(Rule::WalkChecksIdentities) {
                steps.add(1, "reads a bucket", |next| {
                    // A successor makes nothing of a slot that is missing.
                    let found = Some(self.finding(bucket, at));
                    let found = found.filter(|it| only_reads || *it != Finding::Lacking);
                    next.buckets[index].finding = bucket.finding.max(found.unwrap_or_default());
                    next.walker.is_called_durable |= self.calls_durable(bucket, at);
                });
            }
        }
        let findings = self.buckets.map(|bucket| bucket.finding);
        match only_reads {
            true => self.judge_as_reader(findings, rules, steps),
            false => self.judge_as_successor(findings, rules, steps),
        }
    }

    fn is_walk_confirmed(&self, rules: Rules<Rule>) -> bool {
        self.floor <= self.walker.at || rules.lack(Rule::FloorConfirmsTheWalk)
    }

    /// A reader that finds the end recorded starts again and believes the record, which is not modelled.
    fn judge_as_reader(
        &self,
        findings: [Finding; BUCKETS],
        rules: Rules<Rule>,
        steps: &mut Steps<Self>,
    ) {
        let Walker { at, is_called_durable, owed, .. } = self.walker;
        let is_said_by_one =
            |verdict| findings.iter().any(|it| for_reader(&[*it], false) == verdict);
        let verdict = match for_reader(&findings, is_called_durable) {
            _ if rules.lack(Rule::ReaderKeepsOnAMajority) && is_said_by_one(Verdict::Keep) => {
                Verdict::Keep
            }
            _ if rules.lack(Rule::ReaderStopsOnAMajority) && is_said_by_one(Verdict::End) => {
                Verdict::End
            }
            verdict => verdict,
        };
        let stands = self.claimed.is_none() && self.is_walk_confirmed(rules);
        match verdict {
            Verdict::Keep if stands => steps.add(1, "backs a batch up", |next| {
                next.move_walker(Phase::Walking, at + 1);
                next.backed_up = at + 1;
            }),
            Verdict::End if stands => steps.add(1, "takes this for the end", |next| {
                next.move_walker(Phase::Done, 0);
                if at < owed {
                    next.wrong = Some("a reader sees every acknowledged commit");
                }
            }),
            _ => {}
        }
    }

    fn judge_as_successor(
        &self,
        findings: [Finding; BUCKETS],
        rules: Rules<Rule>,
        steps: &mut Steps<Self>,
    ) {
        let Walker { at, is_called_durable, .. } = self.walker;
        let verdict = match for_successor(&findings) {
            Verdict::Undecided
                if rules.lack(Rule::EndNeedsAMajority) && findings.contains(&Finding::ShutOut) =>
            {
                Verdict::End
            }
            verdict => verdict,
        };
        match verdict {
            Verdict::Keep => steps.add(1, "keeps a batch", |next| {
                next.copied[usize::from(at)] |=
                    !is_safe(&findings, is_called_durable) && rules.keep(Rule::CopiesWhatIsOnOne);
                next.move_walker(Phase::Walking, at + 1);
            }),
            Verdict::End => steps.add(1, "finds the end, and begins to wait", |next| {
                (next.walker.phase, next.walker.is_called_durable) = (Phase::Waiting, false);
                next.age_leases(Lease::Fresh, Lease::Ending);
            }),
            Verdict::Undecided => {}
        }
    }

    /// Identities only go, so to see them all at one moment is no safer than one by one.
    fn confirm(&mut self, rules: Rules<Rule>) {
        let is_sound = |bucket: &Bucket| {
            bucket.finding == Finding::ShutOut
                && (!bucket.is_wiped || rules.lack(Rule::ConfirmsBeforeItClaims))
        };
        let is_confirmed = self.most(rules.keep(Rule::EndNeedsAMajority), is_sound);
        self.move_walker(if is_confirmed { Phase::Claiming } else { Phase::Done }, self.walker.at);
    }

    fn contend(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let runs_out = |next: &mut Self| {
            if rules.keep(Rule::ClockRunsThroughAWipe) {
                next.age_leases(Lease::Ending, Lease::Out);
            }
        };
        match self.walker.phase {
            Phase::Idle => steps.add(1, "reads the manifest", |next| {
                next.walker.owed = u8::from(self.walker.only_reads) * self.acknowledged;
                next.move_walker(Phase::Walking, self.floor);
            }),
            Phase::Walking => self.walk(rules, steps),
            Phase::Waiting => {
                let is_held = self.is_held_anywhere(self.walker.at);
                if is_held {
                    steps.add(1, "hears of the batch from the third bucket", |next| {
                        next.move_walker(Phase::Walking, self.walker.at);
                    });
                }
                if !is_held || !Self::hears_all(rules) {
                    steps.add(1, "ends its wait, and reads the identities", |next| {
                        if rules.keep(Rule::WaitsBeforeItConfirms) {
                            runs_out(next);
                        }
                        next.confirm(rules);
                    });
                }
            }
            Phase::Claiming if self.is_walk_confirmed(rules) => steps.add(1, "claims", |next| {
                runs_out(next);
                next.claim(self.walker.at, rules);
                next.move_walker(Phase::Done, 0);
            }),
            Phase::Claiming | Phase::Done => {}
        }
    }

    fn rival(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        for unheard in (0..BUCKETS).filter(|_| !self.passed) {
            let findings = |batch| {
                let mut heard = self.buckets.map(|it| {
                    if it.is_wiped { Finding::Unknown } else { self.finding(&it, batch) }
                });
                heard[unheard] = Finding::Unknown;
                heard
            };
            let is_kept = |batch: &u8| for_successor(&findings(*batch)) == Verdict::Keep;
            let end = (self.floor..).find(|batch| !is_kept(batch)).expect("later slots are fences");
            let is_overruled = Self::hears_all(rules) && self.is_held_anywhere(end);
            if for_successor(&findings(end)) == Verdict::End && !is_overruled {
                steps.add(2, "walks, waits and claims", |next| {
                    for batch in (self.floor..end).filter(|_| self.claimed.is_none()) {
                        next.copied[usize::from(batch)] |= !is_safe(&findings(batch), false);
                    }
                    next.age_leases(Lease::Fresh, Lease::Out);
                    next.age_leases(Lease::Ending, Lease::Out);
                    next.claim(end, rules);
                });
            }
        }
    }

    fn claim(&mut self, end: u8, rules: Rules<Rule>) {
        if *self.claimed.get_or_insert(end) != end && rules.lack(Rule::ManifestRecordsTheEnd) {
            self.wrong = Some("a volume has one history");
        }
    }

    fn collect(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        match self.claimed {
            None if self.floor < self.acknowledged => {
                steps.add(0, "flushes and raises the floor", |next| next.floor += 1);
            }
            None => {}
            Some(_) => steps.add(WORLD, "sees the floor pass the epoch", |next| {
                (next.passed, next.copied) = (true, Default::default());
            }),
        }
        for (index, bucket) in self.buckets.iter().enumerate() {
            for (slot, content) in (0..BATCHES).zip(bucket.slots) {
                let is_garbage = match (content, self.claimed) {
                    (Slot::Fence, Some(end)) if self.passed => {
                        let shuts_out = |it: &Bucket| self.finding(it, end) == Finding::ShutOut;
                        !holders(end.into(), REACH.into()).contains(&slot.into())
                            || (rules.lack(Rule::KeepsTheRunEverywhere)
                                && self.most(true, shuts_out))
                    }
                    _ => self.passed || slot < self.floor,
                };
                if is_garbage {
                    steps.add(WORLD, "deletes a slot", |next| {
                        next.buckets[index].slots[usize::from(slot)] = Slot::Missing;
                    });
                }
            }
        }
    }

    fn wipe(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        for (index, bucket) in self.buckets.iter().enumerate() {
            if self.wipes < WIPES {
                steps.add(WORLD, "wipes a bucket", |next| {
                    next.buckets[index] =
                        Bucket { slots: Default::default(), is_wiped: true, ..*bucket };
                    next.wipes += 1;
                });
            }
            if EMPTIES && self.wipes == 0 && self.acknowledged > 0 {
                steps.add(WORLD, "deletes a bucket's slot, and not its identity", |next| {
                    let slot = &mut next.buckets[index].slots[0];
                    if *slot == Slot::Commits {
                        (*slot, next.wipes) = (Slot::Missing, 1);
                    }
                });
            }
            if rules.lack(Rule::IdentityNeverReturns) {
                steps.add(WORLD, "has the put of an old identity land again", |next| {
                    next.buckets[index].is_wiped = false;
                });
            }
        }
    }

    /// Whether a batch is still there after one more bucket is lost, or at all once one has been.
    fn has_slack(&self, batch: u8) -> bool {
        let holding = self.buckets.iter().filter(|it| self.finding(it, batch) == Finding::Held);
        self.copied[usize::from(batch)] || holding.count() + usize::from(self.wipes) >= 2
    }
}

impl<const BATCHES: u8, const REACH: u8, const COLLECTS: bool, const WIPES: u8, const EMPTIES: bool>
    Protocol for Majority<BATCHES, REACH, COLLECTS, WIPES, EMPTIES>
{
    type Rule = Rule;

    fn starts() -> Vec<Self> {
        let start = |only_reads| Self {
            walker: Walker { only_reads, ..Walker::default() },
            ..Self::default()
        };
        // A reader may stop early at a half-emptied bucket. It decides nothing.
        [false, true].into_iter().filter(|reads| !(*reads && EMPTIES)).map(start).collect()
    }

    fn steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        self.sequence(rules, steps);
        for bucket in 0..BUCKETS {
            for slot in 0..BATCHES.into() {
                steps.add(WORLD, "has a fence land", |next| {
                    _ = next.create(bucket, slot, Slot::Fence)
                });
            }
        }
        self.contend(rules, steps);
        self.rival(rules, steps);
        if COLLECTS {
            self.collect(rules, steps);
        }
        self.wipe(rules, steps);
    }

    fn canonicalize(&mut self) {
        self.buckets.sort_unstable();
    }

    fn broken(&self) -> Option<&'static str> {
        let end = self.claimed.unwrap_or(self.acknowledged);
        if end < self.acknowledged {
            Some("an acknowledged commit is in the successor's history")
        } else if self.claimed.is_some_and(|end| end < self.backed_up) {
            Some("a backup has only commits that happened")
        } else if !self.passed && !(self.floor..end).all(|batch| self.has_slack(batch)) {
            Some("the history survives the loss of one bucket")
        } else if self.claimed.is_some() && self.lease == Lease::Fresh {
            Some("no lease begins after a successor has claimed the lane")
        } else {
            self.wrong
        }
    }

    /// A successor has copied a batch that was never acknowledged, and the world has done its worst.
    fn is_goal(&self) -> bool {
        self.claimed == Some(BATCHES)
            && self.acknowledged == BATCHES - 1
            && (self.copied[usize::from(BATCHES) - 1] || self.passed)
            && self.walker.phase == Phase::Done
            && (self.passed, self.wipes) == (COLLECTS, WIPES)
    }
}
