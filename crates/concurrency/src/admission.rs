//! When a node holds a volume's reservation, and which transactions may run under it.
//!
//! Other writers know nothing of locks and pinned ids, so their commits would fail open transactions.
//! The node therefore *reserves* the volume, and a transaction takes no lock and no place until it is
//! *admitted*. When another writer asks for the volume, the node admits no more, lets those finish
//! that it has admitted, and releases it. It then queues again, and admits all who have come meanwhile.
//! So neither side starves.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{Kind, TransactionNo};

/// What the node must tell the sequencer. The two alternate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    /// Queue for the reservation. [`Admission::note_granted`] follows.
    Reserve,
    /// End it, or the wait for it.
    Release,
}

/// One volume's, on one node. Times are counted from any fixed moment.
#[derive(Default)]
pub struct Admission {
    phase: Phase,
    members: FxHashMap<TransactionNo, Member>,
    now: Duration,
    errands: VecDeque<Errand>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Idle,
    Asking,
    Open,
    /// Another writer waits.
    Closing,
}

struct Member {
    kind: Kind,
    state: State,
    /// Whether it has ever been admitted, so that others may be waiting for its locks or its place.
    is_veteran: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Waiting,
    Running,
    /// It is between two requests, and is waited for until this time.
    Silent(Duration),
    /// Its commit is on its way, and nobody can get ahead of it unless that is lost.
    Sent,
    /// The reservation under which it ran has ended.
    Passed,
}

impl Admission {
    /// Says whether it may run now. It must ask again before each run, until it [leaves](Self::leave).
    pub fn enter(&mut self, transaction: TransactionNo, kind: Kind) -> bool {
        let new = Member { kind, state: State::Waiting, is_veteran: false };
        let member = self.members.entry(transaction).or_insert(new);
        let is_admitted =
            self.phase == Phase::Open || (self.phase == Phase::Closing && member.is_veteran);
        member.state = if is_admitted { State::Running } else { State::Waiting };
        member.is_veteran |= is_admitted;
        if self.phase == Phase::Idle {
            self.reserve();
        }
        is_admitted
    }

    /// Its client has been answered, and other writers wait for its next request `until` then.
    pub fn note_silent(&mut self, transaction: TransactionNo, until: Duration) {
        self.stop_running(transaction, State::Silent(until));
    }

    /// Its commit is on its way.
    pub fn note_sent(&mut self, transaction: TransactionNo) {
        self.stop_running(transaction, State::Sent);
    }

    /// It has ended, or takes ordinary turns from now on.
    pub fn leave(&mut self, transaction: TransactionNo) {
        if self.members.remove(&transaction).is_some() {
            self.release_if_done();
        }
    }

    /// The node has the reservation, and all earlier commits are saved. Says whether that is news, so
    /// that those who wait should enter again.
    pub fn note_granted(&mut self) -> bool {
        let is_news = self.phase == Phase::Asking;
        if is_news {
            self.phase = Phase::Open;
            for member in self.members.values_mut().filter(|it| it.state == State::Waiting) {
                (member.state, member.is_veteran) = (State::Running, true);
            }
        }
        is_news
    }

    /// Must come now and then after the grant.
    pub fn tick(&mut self, now: Duration, is_wanted: bool) {
        self.now = now;
        if is_wanted && self.phase == Phase::Open {
            self.phase = Phase::Closing;
        }
        self.release_if_done();
    }

    /// The reservation may have lapsed, so another writer may hold the volume. Nobody runs until the next.
    pub fn note_lost(&mut self) {
        if self.phase != Phase::Idle {
            self.release();
        }
    }

    /// The next errand. Any call that takes `&mut self` may bring some.
    pub fn poll(&mut self) -> Option<Errand> {
        self.errands.pop_front()
    }

    /// Whether a batch should enter too. As another writer it would have the reservation handed over
    /// for nothing. But batches alone must not keep one alive.
    pub fn takes_batches(&self) -> bool {
        self.members.values().any(|it| it.kind != Kind::Batch && self.counts(it))
    }

    /// Whether it waits to be admitted.
    pub fn is_waiting(&self, transaction: TransactionNo) -> bool {
        self.members.get(&transaction).is_some_and(|it| it.state == State::Waiting)
    }

    fn stop_running(&mut self, transaction: TransactionNo, state: State) {
        let member = self.members.get_mut(&transaction);
        if let Some(member) =
            member.filter(|it| matches!(it.state, State::Running | State::Silent(_)))
        {
            member.state = state;
            self.release_if_done();
        }
    }

    fn counts(&self, member: &Member) -> bool {
        match member.state {
            State::Waiting | State::Running | State::Sent => true,
            State::Silent(until) => self.now < until,
            State::Passed => false,
        }
    }

    fn reserve(&mut self) {
        self.phase = Phase::Asking;
        self.errands.push_back(Errand::Reserve);
    }

    fn release_if_done(&mut self) {
        // While nobody else wants it, a sent commit keeps it. The next grant would wait for that commit.
        let keeps = |it: &Member| match it.state {
            State::Waiting | State::Sent => self.phase != Phase::Closing,
            _ => self.counts(it),
        };
        if self.phase != Phase::Idle && !self.members.values().any(keeps) {
            self.release();
        }
    }

    fn release(&mut self) {
        self.phase = Phase::Idle;
        self.errands.push_back(Errand::Release);
        let mut is_awaited = false;
        for member in self.members.values_mut() {
            match member.state {
                State::Waiting => is_awaited = true,
                _ => member.state = State::Passed,
            }
        }
        if is_awaited {
            self.reserve();
        }
    }
}
