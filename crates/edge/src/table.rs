//! Runs a node's waiting transactions in a turn that it holds, each on top of those before it.
//!
//! Each sees the tip and the commits sent before it started, without waiting for their LSNs. Those
//! that do not clash run side by side. A seat is filled in the very step in which it is left, since
//! one page is serial at the length of that step.
//!
//! A turn is a slice of time. Nobody is seated after its end, so a node with slow writers holds the
//! others up for few of their runs, however many wait.

use std::{num::NonZeroU64, sync::Arc, time::Duration};

use fencepost_core::{BuiltOn, ChainRole, Chainer, Head, PageSet, Proposal};

use crate::{AttemptId, View};

/// The longest that one transaction may keep others waiting.
const HOLD_MAX: Duration = Duration::from_secs(120);

/// What a transaction wants of a turn, going by its last attempt.
pub struct LeaseRequest {
    /// The pages that it reads or writes.
    pub pages: PageSet,
    pub writes: PageSet,
    pub hold: Duration,
    /// Its quickest run so far.
    pub run: Option<Duration>,
    /// How many turns it has had.
    pub losses: u32,
    /// Set if it can run in a chained turn.
    pub chainer: Option<Chainer>,
}

impl LeaseRequest {
    pub fn clashes(&self, other: &Self) -> bool {
        self.writes.overlaps(&other.pages) || other.writes.overlaps(&self.pages)
    }
}

/// Whose a place in the queue is, or a seat.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holder {
    Attempt(AttemptId),
    /// It is kept for whoever comes with this number.
    Kept(NonZeroU64),
}

pub struct Waiter {
    pub holder: Holder,
    pub request: LeaseRequest,
    pub joined_at: Duration,
}

/// How long a volume's last two seats on this node were kept.
#[derive(Clone, Copy, Default)]
pub struct Pace([Duration; 2]);

impl Pace {
    /// How long a waiter is expected to run. One slow seat says little, as any process can stall.
    pub fn of(self, waiter: &Waiter) -> Duration {
        waiter.request.run.unwrap_or(self.0[0].min(self.0[1]))
    }

    pub fn note(&mut self, kept_for: Duration) {
        self.0 = [self.0[1], kept_for];
    }
}

pub struct Table {
    /// Those who are to run in this turn, and have no seat yet.
    pub standing: Vec<Waiter>,
    /// Each with when it got its seat.
    seated: Vec<(Waiter, Duration)>,
    ends_at: Duration,
    /// The grant's tip, with those of `sent` that a runner has been shown.
    view: View,
    state: Head,
    sent: Vec<Arc<Proposal>>,
    /// Whether all who run are one client's, which chains their commits itself.
    is_chained: bool,
}

impl Table {
    pub fn new(
        view: View,
        tip: Head,
        standing: Vec<Waiter>,
        ends_at: Duration,
        is_chained: bool,
    ) -> Self {
        Self {
            standing,
            seated: Vec::new(),
            ends_at,
            view,
            state: tip,
            sent: Vec::new(),
            is_chained,
        }
    }

    pub fn is_vacant(&self) -> bool {
        self.seated.is_empty()
    }

    pub fn due_at(&self) -> Option<Duration> {
        self.seated.iter().map(overdue_at).min()
    }

    pub fn waiters(&mut self) -> impl Iterator<Item = &mut Waiter> {
        self.standing.iter_mut().chain(self.seated.iter_mut().map(|(waiter, _)| waiter))
    }

    /// Gives how long it had its seat.
    pub fn leave(&mut self, holder: Holder, now: Duration) -> Option<Duration> {
        self.standing.retain(|waiter| waiter.holder != holder);
        let seat = self.seated.iter().position(|(waiter, _)| waiter.holder == holder)?;
        Some(now - self.seated.remove(seat).1)
    }

    /// Takes their seats from those who have had their time. They may still commit.
    pub fn unseat_overdue(&mut self, now: Duration) {
        self.seated.retain(|seat| now < overdue_at(seat));
    }

    /// Seats the first who clashes with nobody who is running, or in a chained turn simply the first.
    pub fn seat_next(&mut self, now: Duration) -> Option<(Holder, View)> {
        let is_free = |next: &Waiter| {
            self.is_chained || !self.seated.iter().any(|(it, _)| it.request.clashes(&next.request))
        };
        let place = self.standing.iter().position(is_free).filter(|_| now < self.ends_at)?;
        let waiter = self.standing.remove(place);
        let holder = waiter.holder;
        let role = if self.seated.is_empty() { ChainRole::Opens } else { ChainRole::Joins };
        assert!(
            !self.is_chained || self.sent.is_empty(),
            "a chain starts when all have their seats"
        );
        self.seated.push((waiter, now));
        Some((holder, View { chain_role: self.is_chained.then_some(role), ..self.view() }))
    }

    /// Whether the commits that a client has built on are the first of this turn.
    pub fn has(&self, built_on: &BuiltOn) -> bool {
        let last = built_on.count.checked_sub(1).and_then(|place| self.sent.get(place as usize));
        self.is_chained && last.is_some_and(|last| Some(&last.id) == built_on.last.as_ref())
    }

    /// Gives a proposal its place among the turn's commits. Later runners build on it. In a chained turn
    /// it gets only the very place that its client has given it.
    pub fn chain(&mut self, proposal: &Arc<Proposal>, built_on: &BuiltOn) -> Option<u32> {
        let place = self.sent.len() as u32;
        let fits = !self.is_chained || (built_on.extends && built_on.count == place);
        fits.then(|| self.sent.push(proposal.clone())).map(|()| place)
    }

    /// The state after all that has been sent so far.
    fn view(&mut self) -> View {
        let tip = self.view.base.tip.as_mut().expect("a turn starts at a tip");
        for proposal in &self.sent[tip.position as usize..] {
            let commit = Proposal::clone(proposal).into_commit(&self.state, self.state.time);
            (self.state, tip.position) = (commit.head, tip.position + 1);
            Arc::make_mut(&mut self.view.provisional).push(Arc::new(commit));
            // A client that finds this checksum in the history takes all that it has seen for saved.
            self.view.base.checksum = None;
        }
        let seen = self.state.lsn.since(self.view.base.lsn);
        debug_assert_eq!(seen, self.sent.len() as u64, "a base names all that its attempt sees");
        self.view.page_count = self.state.page_count;
        self.view.clone()
    }
}

fn overdue_at((waiter, seated_at): &(Waiter, Duration)) -> Duration {
    *seated_at + waiter.request.hold.min(HOLD_MAX)
}
