//! One epoch whose slots overlap: its sequencer, two racing successors, the floor and collection.
//!
//! The decisions are the product's own, from [`fencepost_log::overlap`]. What follows the epoch's
//! end is left to [`fencing`](crate::fencing).
//!
//! The processes are freer than real ones, so that safety rests on no habit of theirs. The
//! sequencer, process 0, goes on after it meets a fence, and carries any batches within reach. Any
//! put that it has sent may land at any time, and again after a delete. A successor's fences may
//! land in any slot at any time. Process 1 reads one slot at a time, and may pause between any two.
//! To keep the model small, its rival, process 2, walks and claims in one step.

use fencepost_log::overlap::{Holds, Standing, holders, is_stored, standing};

use crate::{Protocol, Rules, Steps};

const BATCHES: u8 = 3;
/// The slots that can hold one batch, at the longest reach that is checked.
const RUN_MAX: usize = 3;
const COLLECTOR: usize = 3;

/// What the safety of overlapping slots rests on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A slot carries no batch that lies further back than the reach.
    CarriesWithinReach,
    /// A slot that is sent again has the same bytes.
    SlotNeverChanges,
    /// A batch is acknowledged only when stored slots hold it and every batch before it.
    AcknowledgesWithoutGap,
    /// A sequencer starts no slot after the one that it fences itself.
    OwnFenceIsLast,
    /// A successor's fence ends the epoch only when every slot within reach of it is taken.
    FenceNeedsItsRun,
    /// A fence counts for nothing if a later slot carries its batch.
    FenceYieldsToCarrier,
    /// Of the fences in a run, the first names the successor.
    FirstFenceNamesSuccessor,
    /// A walk takes from a slot only the batches that it has not passed yet.
    TakesEachBatchOnce,
    /// A claim stands only if the floor has not passed the end that its walk found.
    ClaimConfirmsTheWalk,
    /// A slot is deleted only when its own batch is under the floor.
    CollectsByOwnBatch,
    /// Every fence of the run that ended the epoch stays for ever.
    KeepsTheWholeRun,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Slot {
    BatchesFrom(u8),
    /// The process that wrote it. The sequencer's own names process 1.
    Fence(u8),
}

/// The first batch that is not part of the epoch, and the process that follows.
type End = (u8, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Walk {
    /// The next batch.
    at: u8,
    /// What has been read of the slots that can hold it.
    seen: [Option<Slot>; RUN_MAX],
}

/// The bucket and the three processes. A slot carries at most `REACH` earlier batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Overlap<const REACH: u8 = 1> {
    slots: Vec<Option<Slot>>,
    /// The first batch that segments do not cover.
    floor: u8,
    /// The end that the first claim was made on.
    claimed: Option<End>,
    /// Whether the floor has since left the epoch.
    passed: bool,
    /// For each slot that the sequencer has started: its first batch, and whether it is known stored.
    sent: Vec<(u8, bool)>,
    own_fence: Option<u8>,
    acknowledged: u8,
    /// Process 1's walk, until it claims or gives up.
    walk: Option<Walk>,
    wrong: Option<&'static str>,
}

impl<const REACH: u8> Overlap<REACH> {
    const SLOTS: u8 = BATCHES + 1 + REACH;

    /// Creates a slot if it is absent, and says whether it holds `content` afterwards.
    fn create(&mut self, slot: u8, content: Slot) -> bool {
        *self.slots[usize::from(slot)].get_or_insert(content) == content
    }

    /// `seen` are the slots from `batch` on.
    fn standing(batch: u8, seen: &[Option<Slot>], all_stand_alone: bool) -> Standing {
        standing(batch.into(), REACH.into(), |slot| {
            Some(match (*seen.get(slot as usize - usize::from(batch))?)? {
                Slot::BatchesFrom(first) => Holds::BatchesFrom(first.into()),
                Slot::Fence(by) => Holds::Fence { stands_alone: by == 0 || all_stand_alone },
            })
        })
    }

    fn sequence(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let next_slot = self.sent.len() as u8;
        if next_slot < BATCHES && (self.own_fence.is_none() || rules.lack(Rule::OwnFenceIsLast)) {
            let reach = REACH + u8::from(rules.lack(Rule::CarriesWithinReach));
            for first in next_slot.saturating_sub(reach)..=next_slot {
                steps.add(0, "starts a slot", |next| next.sent.push((first, false)));
            }
        }
        match self.own_fence {
            None => steps.add(0, "sends its own fence", |next| next.own_fence = Some(next_slot)),
            Some(at) => steps.add(0, "has its fence land", |n| _ = n.create(at, Slot::Fence(0))),
        }
        for (slot, &(first, is_known)) in (0..).zip(&self.sent) {
            let content = Slot::BatchesFrom(first);
            steps.add(0, "has a put land unanswered", |next| _ = next.create(slot, content));
            steps.add(0, "has a put answered", |next| {
                next.sent[usize::from(slot)].1 |= next.create(slot, content);
                next.acknowledge(rules);
            });
            if rules.lack(Rule::SlotNeverChanges) && first == slot && slot > 0 && !is_known {
                steps.add(0, "sends a slot again with one more batch", |next| {
                    next.sent[usize::from(slot)].0 -= 1;
                });
            }
        }
    }

    fn acknowledge(&mut self, rules: Rules<Rule>) {
        let reach = REACH + u8::from(rules.lack(Rule::CarriesWithinReach));
        let own = |slot| match self.sent.get(slot as usize)? {
            (_, false) => None,
            _ if rules.lack(Rule::AcknowledgesWithoutGap) => Some(0),
            (first, true) => Some(u64::from(*first)),
        };
        while is_stored(self.acknowledged.into(), reach.into(), own) {
            self.acknowledged += 1;
        }
        // Whether these are stored no longer matters, and forgetting it saves states.
        self.sent.iter_mut().take(self.acknowledged.into()).for_each(|slot| slot.1 = false);
    }

    fn read_manifest(&mut self) {
        self.walk = (!self.passed).then_some(Walk { at: self.floor, seen: [None; RUN_MAX] });
    }

    fn walk(&self, Walk { at, seen }: Walk, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let run = &seen[..=REACH.into()];
        let all_stand_alone = match run.iter().all(Option::is_some) {
            true => rules.lack(Rule::FenceYieldsToCarrier),
            false => rules.lack(Rule::FenceNeedsItsRun),
        };
        let confirms = rules.keep(Rule::ClaimConfirmsTheWalk);
        match Self::standing(at, run, all_stand_alone) {
            Standing::Open => {
                for ahead in (0..run.len()).filter(|ahead| run[*ahead].is_none()) {
                    let mut seen = seen;
                    seen[ahead] = self.slots[usize::from(at) + ahead];
                    steps.add(1, "reads a slot", |next| next.walk = Some(Walk { at, seen }));
                }
            }
            Standing::HeldBy(slot) => steps.add(1, "takes a batch", |next| {
                let holder = seen[slot as usize - usize::from(at)];
                if rules.lack(Rule::TakesEachBatchOnce) && holder != Some(Slot::BatchesFrom(at)) {
                    next.wrong = Some("a commit appears once");
                }
                next.walk = Some(Walk { at: at + 1, seen: [seen[1], seen[2], None] });
            }),
            Standing::ShutOut if (self.passed || self.floor > at) && confirms => {
                steps.add(1, "finds that the floor has passed its fence", Self::read_manifest);
            }
            Standing::ShutOut => steps.add(1, "claims", |next| {
                next.walk = None;
                next.claim(1, at, run, rules);
            }),
        }
    }

    fn rival(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let end = self.end();
        let run = &self.slots[end.into()..][..=REACH.into()];
        if !self.passed && Self::standing(end, run, false) == Standing::ShutOut {
            steps.add(2, "walks and claims", |next| next.claim(2, end, run, rules));
        }
    }

    /// The first batch above the floor that no slot in the bucket holds.
    fn end(&self) -> u8 {
        let standing = |batch: u8| Self::standing(batch, &self.slots[batch.into()..], false);
        let is_lacking = |batch: &u8| !matches!(standing(*batch), Standing::HeldBy(_));
        (self.floor..BATCHES).find(is_lacking).unwrap_or(BATCHES)
    }

    /// A process that finds its rival named fences the rival's epoch too, and claims after it.
    fn claim(&mut self, me: u8, end: u8, run: &[Option<Slot>], rules: Rules<Rule>) {
        let Some(Slot::Fence(by)) = run[0] else { unreachable!("a slot holds its own batch") };
        let presumes =
            run.contains(&Some(Slot::Fence(me))) && rules.lack(Rule::FirstFenceNamesSuccessor);
        let end = (end, if presumes { me } else { by.max(1) });
        if *self.claimed.get_or_insert(end) != end {
            self.wrong = Some("a volume has one history");
        }
    }

    fn collect(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        match self.claimed {
            None if self.floor < self.acknowledged => {
                steps.add(0, "flushes and raises the floor", |next| next.floor += 1);
            }
            None => {}
            Some(_) => steps.add(COLLECTOR, "sees the floor pass the epoch", |n| n.passed = true),
        }
        let kept = if rules.keep(Rule::KeepsTheWholeRun) { REACH } else { 0 };
        for (slot, content) in (0..).zip(&self.slots) {
            let is_garbage = match (content, self.claimed) {
                (Some(Slot::Fence(_)), Some((end, _))) if self.passed => {
                    !holders(end.into(), kept.into()).contains(&slot.into())
                }
                _ if self.passed => true,
                (Some(Slot::BatchesFrom(first)), _) if rules.lack(Rule::CollectsByOwnBatch) => {
                    *first < self.floor
                }
                _ => slot < self.floor,
            };
            if is_garbage {
                steps.add(COLLECTOR, "deletes a slot", |n| n.slots[usize::from(slot)] = None);
            }
        }
    }
}

impl<const REACH: u8> Protocol for Overlap<REACH> {
    type Rule = Rule;

    fn starts() -> Vec<Self> {
        let mut start = Self { slots: vec![None; Self::SLOTS.into()], ..Self::default() };
        start.read_manifest();
        vec![start]
    }

    fn steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        self.sequence(rules, steps);
        for by in 1..=2 {
            for slot in 0..Self::SLOTS {
                steps.add(by.into(), "has a fence land", |n| _ = n.create(slot, Slot::Fence(by)));
            }
        }
        if let Some(walk) = self.walk {
            self.walk(walk, rules, steps);
        }
        self.rival(rules, steps);
        self.collect(rules, steps);
    }

    fn broken(&self) -> Option<&'static str> {
        if self.claimed.is_some_and(|(end, _)| end < self.acknowledged) {
            Some("an acknowledged commit is in the successor's history")
        } else if !self.passed && self.end() < self.acknowledged {
            Some("an acknowledged commit is in the bucket")
        } else {
            self.wrong
        }
    }

    /// Every batch is acknowledged, the epoch is collected, and a late fence lies in it.
    fn is_goal(&self) -> bool {
        self.acknowledged == BATCHES
            && self.passed
            && self.slots[0] == Some(Slot::Fence(2))
            && self.slots[1].is_none()
            && self.walk.is_none()
    }
}
