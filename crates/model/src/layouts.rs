//! A chain of epochs, each of which its sequencer puts in the main bucket or on log buckets.
//!
//! The manifest's record is the product's own [`Layout`]. A set of log buckets acts as one place here,
//! which [`majority`](crate::majority) justifies. Process 0 starts as the sequencer and two others
//! contend, each by whichever setting it has last read. A third contends too, but dies before it
//! claims. An epoch's nonce is its process.

use fencepost_log::{Epoch, Layout, LogBucket, Position};

use crate::{Protocol, Rules, Steps};

const PROCESSES: usize = 4;
/// The process that only fences.
const NEVER_CLAIMS: usize = 3;
/// The main bucket, and two sets of log buckets.
const PLACES: usize = 3;

/// What the safety of a change of buckets rests on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// An epoch is read and fenced where the manifest says, whatever the setting is by then.
    ManifestNamesTheBuckets,
    /// A walk moves to a newer manifest only if that lays each of its epochs out as before.
    RebaseComparesTheLayout,
    /// An audit passes an epoch that the log does not lead to, if that has only fences.
    AuditPassesMereFences,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Slot {
    #[default]
    Missing,
    Commit,
    Fence(u8),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Manifest {
    epoch: Epoch,
    layout: Layout,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Idle,
    Walking,
    Writing,
    Stopped,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    phase: Phase,
    /// As it last read or wrote it.
    manifest: Manifest,
    next: Position,
    /// Where each epoch that it has passed ended, and its successor.
    ends: Vec<(Position, u64)>,
    /// The processes whose commits it has found.
    history: Vec<u64>,
}

/// Each epoch has one commit at most, and so two slots in each place.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Layouts {
    /// By the epoch's number and process.
    slots: [[[[Slot; 2]; PLACES]; PROCESSES]; PROCESSES],
    manifest: Manifest,
    processes: [Process; PROCESSES],
    /// The longest history that a sequencer has served.
    served: Vec<u64>,
    has_forked: bool,
    is_called_damaged: bool,
}

fn buckets(place: usize) -> Vec<LogBucket> {
    let bucket = LogBucket { location: place.to_string(), identity: Default::default() };
    Vec::from_iter((place > 0).then_some(bucket))
}

fn place_of(layout: &Layout, epoch: Epoch) -> usize {
    (0..PLACES).find(|place| layout.buckets(epoch) == buckets(*place)).expect("it is one of them")
}

impl Layouts {
    /// Creates a slot if it is absent, and gives what is there afterwards.
    fn create(&mut self, Position { epoch, slot }: Position, place: usize, content: Slot) -> Slot {
        let found =
            &mut self.slots[epoch.number as usize][epoch.nonce as usize][place][slot as usize];
        if *found == Slot::Missing {
            *found = content;
        }
        *found
    }

    fn serve(&mut self, history: Vec<u64>) {
        self.has_forked |= !history.starts_with(&self.served) && !self.served.starts_with(&history);
        if history.len() > self.served.len() {
            self.served = history;
        }
    }

    /// A read that finds nothing is followed by a fence, so the two are one step.
    fn walk(&mut self, me: usize, place: usize) {
        let Process { next: at, ref manifest, .. } = self.processes[me];
        let recorded = manifest.layout.end(at.epoch).filter(|end| end.slot == at.slot);
        let successor = match recorded {
            Some(end) => Some(end.successor),
            None => match self.create(at, place, Slot::Fence(me as u8)) {
                Slot::Fence(by) if place == 0 => Some(by.into()),
                // On log buckets, whoever's fences they are, the claim decides who follows.
                Slot::Fence(_) => Some(me as u64),
                _ => None,
            },
        };
        let this = &mut self.processes[me];
        match successor {
            Some(nonce) => {
                this.ends.push((at, nonce));
                this.next = at.epoch.next(nonce).slot(0);
            }
            None => {
                this.history.push(at.epoch.nonce);
                this.next = at.ahead(1);
            }
        }
    }

    fn claim(&mut self, me: usize, place: usize) {
        let this = &mut self.processes[me];
        for &(at, successor) in &this.ends {
            if this.manifest.layout.end(at.epoch).is_none() {
                this.manifest.layout.close(at, successor);
            }
        }
        this.manifest.layout.open(this.next.epoch, buckets(place));
        (this.manifest.epoch, this.phase) = (this.next.epoch, Phase::Writing);
        self.manifest = this.manifest.clone();
        self.has_forked |= !this.history.starts_with(&self.served);
        self.serve(self.processes[me].history.clone());
    }

    fn contend(&self, me: usize, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let this = &self.processes[me];
        if this.next.epoch.nonce != me as u64 {
            let named = place_of(&this.manifest.layout, this.next.epoch);
            for place in
                (0..PLACES).filter(|it| *it == named || rules.lack(Rule::ManifestNamesTheBuckets))
            {
                steps.add(me, "reads or fences a slot", |next| next.walk(me, place));
            }
        } else if me == NEVER_CLAIMS {
            // Its fences are all that it leaves.
        } else if this.manifest == self.manifest && !self.is_outranked(this) {
            for place in 0..PLACES {
                steps.add(me, "claims, on the buckets of some setting", |next| {
                    next.claim(me, place)
                });
            }
        } else {
            let agrees = |(at, _): &(Position, u64)| {
                this.manifest.layout.agrees(&self.manifest.layout, at.epoch)
            };
            let goes_on = !self.is_outranked(this)
                && (this.ends.iter().all(agrees) || rules.lack(Rule::RebaseComparesTheLayout));
            steps.add(me, "loses its claim to a newer manifest", |next| match goes_on {
                true => next.processes[me].manifest = self.manifest.clone(),
                false => {
                    next.processes[me] = Process { phase: Phase::Stopped, ..Process::default() }
                }
            });
        }
    }

    /// The epochs to which the stored manifest leads a reader.
    fn path(&self) -> Vec<Epoch> {
        let layout = &self.manifest.layout;
        let next = |epoch: &Epoch| {
            let in_main = self.slots.get(epoch.number as usize)?[epoch.nonce as usize][0];
            let fenced_by = in_main.into_iter().find_map(|slot| match slot {
                Slot::Fence(by) if place_of(layout, *epoch) == 0 => Some(by.into()),
                _ => None,
            });
            Some(epoch.next(layout.end(*epoch).map(|end| end.successor).or(fenced_by)?))
        };
        std::iter::successors(Some(Epoch::default()), next).collect()
    }

    /// Whether the main bucket has an epoch off that path. Nothing is ever lost here, so none is damage.
    fn has_stray(&self, rules: Rules<Rule>) -> bool {
        let counts = |slot: &Slot| match slot {
            Slot::Missing => false,
            Slot::Commit => true,
            Slot::Fence(_) => rules.lack(Rule::AuditPassesMereFences),
        };
        let path = self.path();
        (0..).zip(&self.slots).any(|(number, epochs)| {
            (0..).zip(epochs).any(|(nonce, [in_main, ..])| {
                in_main.iter().any(counts) && !path.contains(&Epoch { number, nonce })
            })
        })
    }

    fn is_outranked(&self, this: &Process) -> bool {
        self.manifest.epoch.number >= this.next.epoch.number
    }
}

impl Protocol for Layouts {
    type Rule = Rule;

    fn starts() -> Vec<Self> {
        let start = |place| {
            let mut start = Self::default();
            start.claim(0, place);
            start
        };
        (0..PLACES).map(start).collect()
    }

    fn steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        if self.has_stray(rules) {
            steps.add(PROCESSES, "audits the lane", |next| next.is_called_damaged = true);
        }
        for (me, this) in self.processes.iter().enumerate() {
            match this.phase {
                Phase::Idle => steps.add(me, "reads the manifest", |next| {
                    (next.processes[me].manifest, next.processes[me].phase) =
                        (self.manifest.clone(), Phase::Walking);
                }),
                Phase::Walking => self.contend(me, rules, steps),
                Phase::Writing => steps.add(me, "puts its commit", |next| {
                    let place = place_of(&this.manifest.layout, this.next.epoch);
                    if next.create(this.next, place, Slot::Commit) == Slot::Commit {
                        next.serve([&this.history[..], &[me as u64]].concat());
                    }
                }),
                Phase::Stopped => {}
            }
        }
    }

    fn broken(&self) -> Option<&'static str> {
        let fork = self.has_forked.then_some("an acknowledged commit survives, in one history");
        fork.or(self.is_called_damaged.then_some("a lane that has lost nothing passes its audit"))
    }

    /// Three sequencers have had a commit saved, each in another place.
    fn is_goal(&self) -> bool {
        let place = |it: &Process| place_of(&self.manifest.layout, it.next.epoch);
        self.served.len() == 3 && self.processes[..3].iter().map(place).eq([1, 0, 2])
    }
}
