//! How likely two programs are to deadlock, if their transactions run side by side.
//!
//! Each transaction leaves a [`Trace`] of what it has locked in which request. That is compared with the last
//! few traces, as if it had run beside each of them. So the estimate rests only on what programs lock, and not on
//! how long they have waited.
//!
//! One client's transactions often lock the same rows, as when it fills a cart and then pays, but they never
//! meet. So once there are enough samples of transactions that were open at once, only those count.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::recent::Recent;
use crate::{Claim, Claims, Item, Kind, Shape, TransactionNo};

/// A trace is compared with so many before it.
const TRACES_KEPT: usize = 64;
/// A trace with more claims than this counts as locking the whole volume from then on.
const CLAIMS_MAX: usize = 256;
/// Under a plain `BEGIN`, so many of one request's claims stand for them all. Otherwise one query that passes
/// over a few hundred rows would keep its program apart from all others.
const SAMPLED_CLAIMS: usize = 64;
/// At so many samples, or so many deadlocks among them, a tally is halved. So it follows a change of the programs.
const SAMPLES_MAX: f32 = 65_536.0;
const DEADLOCKS_MAX: f32 = 8.0;
/// So many samples of transactions that were open at once are enough.
const SAMPLES_ENOUGH: u32 = 256;
/// The deadlocks that each pair is presumed to have had. So a new program runs alone, and gets company as
/// its samples grow.
const PRESUMED: f32 = 0.05;
/// The chance of a deadlock that one transaction may bring. About a third of those come true, since the
/// estimate assumes the worst timing.
const CHANCE_MAX: f32 = 0.03;
/// The same if the loser would have begun with `BEGIN IMMEDIATE`, as such programs seldom try again.
const IMMEDIATE_CHANCE_MAX: f32 = 0.001;
const PAIRS_MAX: usize = 8192;

/// The transactions that begin with one statement, after one kind of `BEGIN`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Program(pub Shape, pub Kind);

/// Counts a transaction's requests.
type Step = u32;

/// What one transaction has asked for.
#[derive(Default)]
pub struct Trace {
    step: Step,
    claims: Vec<(Item, Claim, Step)>,
    /// When it took its place in the order of commits.
    placed: Option<Step>,
    /// Two places are in order only if they have one of these bits in common.
    pub orders: u64,
}

impl Trace {
    pub fn note(&mut self, wanted: &Claims, kind: Kind) {
        let most = if kind == Kind::Deferred { SAMPLED_CLAIMS } else { CLAIMS_MAX };
        let room = CLAIMS_MAX.saturating_sub(self.claims.len()).min(most);
        let step = self.step;
        self.claims.extend(wanted.iter().take(room).map(|(item, claim)| (item, claim, step)));
        if self.claims.len() == CLAIMS_MAX {
            self.claims.push((Item::Volume, Claim { read: 1, exclusive: 1, write: 0 }, step));
        }
    }

    /// Its client is answered.
    pub fn note_answer(&mut self, has_place: bool) {
        self.note_place(has_place);
        self.step += 1;
    }

    pub fn note_place(&mut self, has_place: bool) {
        self.placed = self.placed.or(has_place.then_some(self.step));
    }

    /// Whether some timing would deadlock the two. `by_item` has this one's claims.
    fn may_deadlock(&self, by_item: &FxHashMap<Item, Vec<(Claim, Step)>>, other: &Self) -> bool {
        let mut firsts = None::<[(Step, Step); 2]>;
        for (item, claim, step) in &other.claims {
            let own = by_item.get(item).into_iter().flatten();
            for (_, own_step) in own.filter(|it| it.0.clashes(*claim, *item)) {
                let clash = [(*own_step, *step), (*step, *own_step)];
                firsts = Some(firsts.map_or(clash, |it| [0, 1].map(|at| it[at].min(clash[at]))));
            }
        }
        let Some([(own_first, met_at), (other_first, _)]) = firsts else { return false };
        // If each first clashes with the other's first, the later one waits there, and holds nothing that
        // matters. Unless it has a place by then, behind which the other must commit.
        let places = self.placed.zip(other.placed).filter(|_| self.orders & other.orders != 0);
        met_at != other_first || places.is_some_and(|it| it.0 < own_first || it.1 < other_first)
    }
}

/// One volume's.
#[derive(Default)]
pub struct Risks {
    /// Each with the last transaction that had begun by its end.
    traces: VecDeque<(Program, Trace, TransactionNo)>,
    pairs: Recent<Pair, PAIRS_MAX>,
}

#[derive(Clone, Copy, Default)]
struct Pair {
    of_all: Tally,
    of_overlaps: Tally,
    overlaps: u32,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    samples: f32,
    deadlocks: f32,
}

impl Pair {
    fn has_enough_overlaps(&self) -> bool {
        self.overlaps >= SAMPLES_ENOUGH
    }
}

impl Tally {
    fn add(&mut self, may_deadlock: bool) {
        self.samples += 1.0;
        self.deadlocks += f32::from(may_deadlock);
        if self.samples >= SAMPLES_MAX || (may_deadlock && self.deadlocks >= DEADLOCKS_MAX) {
            *self = Self { samples: self.samples / 2.0, deadlocks: self.deadlocks / 2.0 };
        }
    }
}

impl Risks {
    /// The transaction will ask for no more. `last` is the last that has begun.
    pub fn note(&mut self, program: Program, trace: Trace, [own, last]: [TransactionNo; 2]) {
        let mut by_item = FxHashMap::<_, Vec<_>>::default();
        for (item, claim, step) in &trace.claims {
            by_item.entry(*item).or_default().push((*claim, *step));
        }
        for (earlier, its_trace, its_last) in &self.traces {
            let (pair, has_overlapped) =
                (self.pairs.entry(key(program, *earlier)), own <= *its_last);
            if has_overlapped || !pair.has_enough_overlaps() {
                let may_deadlock = trace.may_deadlock(&by_item, its_trace);
                pair.of_all.add(may_deadlock);
                if has_overlapped {
                    pair.of_overlaps.add(may_deadlock);
                    pair.overlaps = pair.overlaps.saturating_add(1);
                }
            }
        }
        self.traces.truncate(TRACES_KEPT - 1);
        self.traces.push_front((program, trace, last));
    }

    /// A transaction that seldom tries again has lost a real deadlock. That may have had more than two
    /// parties, which no pair of traces shows. So these two are kept apart for a while.
    pub fn note_deadlock(&mut self, one: Program, other: Program) {
        let pair = self.pairs.entry(key(one, other));
        for Tally { samples, deadlocks } in [&mut pair.of_all, &mut pair.of_overlaps] {
            *deadlocks = deadlocks.max(2.0 * IMMEDIATE_CHANCE_MAX * (*samples + 1.0));
        }
    }

    /// The chance that two transactions deadlock, as a share of what one may bring. With `is_seen_only`, nothing
    /// is presumed.
    pub fn between(&self, one: Program, other: Program, is_seen_only: bool) -> f32 {
        let pair = self.pairs.get(key(one, other)).copied().unwrap_or_default();
        let tally = if pair.has_enough_overlaps() { pair.of_overlaps } else { pair.of_all };
        let deadlocks = tally.deadlocks + if is_seen_only { 0.0 } else { PRESUMED };
        let loser = one.1.min(other.1);
        let most = if loser == Kind::Immediate { IMMEDIATE_CHANCE_MAX } else { CHANCE_MAX };
        deadlocks / (tally.samples + 1.0) / most
    }
}

fn key(one: Program, other: Program) -> u64 {
    FxBuildHasher.hash_one((one.min(other), one.max(other)))
}
