//! One shard moves between two lanes through their manifests, while both lanes are taken over.
//!
//! A lane's log is reduced to what [`fencing`](crate::fencing) and [`overlap`](crate::overlap)
//! prove of it: an append lands only until its epoch is fenced. Each slot carries the one before.
//! A manifest write is sent, lands at any later time, and its writer may never learn which.

use crate::{Protocol, Rules, Steps};

const MOVES_MAX: u8 = 3;
const COMMITS_MAX: u8 = 2;

/// What the safety of a move rests on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// The old lane takes no commit for the shard once it has begun to give it.
    StopsAnswering,
    /// It waits for the shard's commits in flight before it gives.
    Drains,
    /// A successor skips what a slot above the floor carries from under it. That may belong to a
    /// shard that has left, and perhaps come back.
    SkipsCarriedBatches,
    /// The write that gives the shard lists all of its durable commits.
    Flushes,
    /// It does not resume when that write times out.
    NeverResumes,
    /// The new lane serves only once its own manifest says `Held`.
    HoldsBeforeServing,
    /// It takes an offer only if the offer's moves are above any entry that it has.
    TakesOnlyHigherMoves,
    /// A `Given` entry stays after the shard has been taken.
    KeepsGivenEntries,
    /// A successor's shards come from the manifest that its claim replaced.
    ClaimsWhatItRead,
    /// A sequencer that loses a manifest write stops.
    LoserStops,
}

/// Commits, each named by the order in which it was proposed.
type History = Vec<u8>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Entry {
    moves: u8,
    given: bool,
    history: History,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Manifest {
    counter: u8,
    entry: Option<Entry>,
    /// How many commits of the lane's log lie below the floor.
    floor: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Lane {
    manifest: Manifest,
    log: History,
    fenced: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Waiting,
    Fencing,
    Claiming,
    Running,
    Stopped,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Sequencer {
    phase: Phase,
    view: Manifest,
    /// The shard's history, while this sequencer has the shard in memory.
    shard: Option<History>,
    giving: bool,
    in_flight: Option<u8>,
    /// A manifest on its way to the store.
    sent: Option<Manifest>,
}

/// Sequencers 0 and 1 start with lanes 0 and 1. Sequencers 2 and 3 take those over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Moves {
    lanes: [Lane; 2],
    sequencers: [Sequencer; 4],
    /// Each `Given` entry ever written, with the lane that it names: a reader may be slow.
    offers: Vec<(usize, Entry)>,
    proposed: u8,
    acknowledged: History,
    forked: bool,
}

impl Manifest {
    fn held(&self) -> Option<&Entry> {
        self.entry.as_ref().filter(|entry| !entry.given)
    }
}

impl Lane {
    fn history(&self, manifest: &Manifest) -> Option<History> {
        Some([&manifest.held()?.history[..], &self.log[manifest.floor..]].concat())
    }
}

impl Moves {
    /// The lane at which routing ends: it starts at lane 0 and follows `Given` while moves rise.
    fn route(&self) -> Option<usize> {
        let [first, second] = self.lanes.each_ref().map(|lane| lane.manifest.entry.as_ref());
        let first = first?;
        let onward = first.given && second.is_some_and(|second| second.moves >= first.moves);
        Some(usize::from(onward))
    }

    fn history(&self) -> Option<History> {
        let lane = &self.lanes[self.route()?];
        lane.history(&lane.manifest).or_else(|| Some(lane.manifest.entry.clone()?.history))
    }

    fn take_over(&self, me: usize, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let lane = &self.lanes[me % 2];
        match self.sequencers[me].phase {
            Phase::Waiting => steps.add(me, "reads the manifest", |next| {
                next.sequencers[me].view = lane.manifest.clone();
                next.sequencers[me].phase = Phase::Fencing;
            }),
            Phase::Fencing => steps.add(me, "fences the lane", |next| {
                next.lanes[me % 2].fenced = true;
                next.sequencers[me].phase = Phase::Claiming;
            }),
            Phase::Claiming => steps.add(me, "claims the manifest", |next| {
                let this = &mut next.sequencers[me];
                let source =
                    if rules.keep(Rule::ClaimsWhatItRead) { &lane.manifest } else { &this.view };
                let mut source = source.clone();
                if rules.lack(Rule::SkipsCarriedBatches) && source.floor < lane.log.len() {
                    source.floor = source.floor.saturating_sub(1);
                }
                this.shard = lane.history(&source);
                next.lanes[me % 2].manifest.counter += 1;
                this.view = next.lanes[me % 2].manifest.clone();
                this.phase = Phase::Running;
            }),
            Phase::Running | Phase::Stopped => {}
        }
    }

    fn commit(&self, me: usize, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let this = &self.sequencers[me];
        let Some(history) = &this.shard else { return };
        let answers = !this.giving || rules.lack(Rule::StopsAnswering);
        match this.in_flight {
            None if answers && self.proposed < COMMITS_MAX => {
                steps.add(me, "starts a slot", |next| {
                    next.sequencers[me].in_flight = Some(self.proposed);
                    next.proposed += 1;
                });
            }
            Some(commit) if me >= 2 || !self.lanes[me].fenced => {
                steps.add(me, "lands and acknowledges the slot", |next| {
                    next.lanes[me % 2].log.push(commit);
                    next.forked |= *history != self.acknowledged;
                    next.acknowledged = [&history[..], &[commit]].concat();
                    next.sequencers[me].shard = Some(next.acknowledged.clone());
                    next.sequencers[me].in_flight = None;
                });
            }
            _ => {}
        }
    }

    fn give(&self, me: usize, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let this = &self.sequencers[me];
        let (Some(history), Some(held)) = (&this.shard, this.view.held()) else { return };
        if held.moves < MOVES_MAX {
            steps.add(me, "stops answering", |next| next.sequencers[me].giving = true);
        }
        if this.sent.is_some() {
            if rules.lack(Rule::NeverResumes) {
                steps.add(me, "times out and resumes", |next| next.sequencers[me].giving = false);
            }
            return;
        }
        // A fenced sequencer knows nothing of what its successor has logged.
        let floor = this.view.floor + history.len().saturating_sub(held.history.len());
        let send = |next: &mut Self, entry| {
            let counter = this.view.counter + 1;
            next.sequencers[me].sent = Some(Manifest { counter, entry: Some(entry), floor });
        };
        if this.giving && (this.in_flight.is_none() || rules.lack(Rule::Drains)) {
            let history = if rules.keep(Rule::Flushes) { history } else { &held.history }.clone();
            let given = Entry { moves: held.moves + 1, given: true, history };
            steps.add(me, "sends Given", |next| send(next, given));
        } else if *history != held.history {
            let flushed = Entry { history: history.clone(), ..*held };
            steps.add(me, "sends a flush", |next| send(next, flushed));
        }
    }

    fn take(&self, me: usize, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let this = &self.sequencers[me];
        if this.sent.is_some() || this.shard.is_some() {
            return;
        }
        for (_, offer) in self.offers.iter().filter(|(to, _)| *to == me % 2) {
            let is_news = this.view.entry.as_ref().is_none_or(|entry| entry.moves < offer.moves);
            if is_news || rules.lack(Rule::TakesOnlyHigherMoves) {
                steps.add(me, "sends Held", |next| {
                    let entry = Some(Entry { given: false, ..offer.clone() });
                    let counter = this.view.counter + 1;
                    next.sequencers[me].sent = Some(Manifest { counter, entry, ..this.view });
                    if rules.lack(Rule::HoldsBeforeServing) {
                        next.sequencers[me].shard = Some(offer.history.clone());
                    }
                });
            }
        }
        if rules.lack(Rule::KeepsGivenEntries) && me % 2 == 1 && self.route() == Some(0) {
            steps.add(me, "forgets its Given entry", |next| {
                let counter = this.view.counter + 1;
                next.sequencers[me].sent = Some(Manifest { counter, entry: None, ..this.view });
            });
        }
    }

    fn land(&mut self, me: usize, rules: Rules<Rule>) {
        let (this, lane) = (&mut self.sequencers[me], &mut self.lanes[me % 2]);
        let Some(mut sent) = this.sent.take() else { return };
        if sent.counter != lane.manifest.counter + 1 && rules.keep(Rule::LoserStops) {
            *this = Sequencer { phase: Phase::Stopped, ..Sequencer::default() };
            return;
        }
        sent.counter = lane.manifest.counter + 1;
        match &sent.entry {
            Some(entry) if entry.given => {
                self.offers.push((1 - me % 2, entry.clone()));
                (this.shard, this.giving, this.in_flight) = (None, false, None);
            }
            Some(entry) => drop(this.shard.get_or_insert(entry.history.clone())),
            None => {}
        }
        (lane.manifest, this.view) = (sent.clone(), sent);
    }
}

impl Protocol for Moves {
    type Rule = Rule;

    fn starts() -> Vec<Self> {
        let mut start = Self::default();
        start.lanes[0].manifest.entry = Some(Entry { moves: 0, given: false, history: vec![] });
        start.sequencers[0].view = start.lanes[0].manifest.clone();
        start.sequencers[0].shard = Some(vec![]);
        start.sequencers[0].phase = Phase::Running;
        start.sequencers[1].phase = Phase::Running;
        vec![start]
    }

    fn steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        for (me, this) in self.sequencers.iter().enumerate() {
            self.take_over(me, rules, steps);
            if this.phase == Phase::Running {
                self.commit(me, rules, steps);
                self.give(me, rules, steps);
                self.take(me, rules, steps);
                steps.add(me, "has its manifest write decided", |next| next.land(me, rules));
            }
        }
    }

    fn broken(&self) -> Option<&'static str> {
        let repeats = |history: &History| history.windows(2).any(|pair| pair[0] >= pair[1]);
        if self.forked || self.sequencers.iter().flat_map(|each| &each.shard).any(repeats) {
            Some("a volume has one history")
        } else if self.lanes.iter().all(|lane| lane.manifest.held().is_some()) {
            Some("one lane holds a shard")
        } else if self.history().is_none_or(|history| history != self.acknowledged) {
            Some("routing finds every acknowledged commit")
        } else {
            None
        }
    }

    fn is_goal(&self) -> bool {
        let held = self.lanes[1].manifest.held();
        self.lanes.iter().all(|lane| lane.fenced && !lane.log.is_empty())
            && held.is_some_and(|entry| entry.moves == MOVES_MAX)
    }
}
