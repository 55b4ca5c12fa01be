//! Runs a node's waiting transactions in a turn that it holds, each on top of those before it.
//!
//! Each sees the tip and the commits sent before it started, without waiting for their LSNs. Those
//! that do not clash run side by side. Whoever leaves a seat fills it or ends the turn at once:
//! one page is serial at the length of that step, so it must not wait for another task.

use std::{sync::Arc, time::Duration};

use fencepost_core::{Head, PageSet, Proposal, Result};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

use super::{turns::Turn, view::View};

/// The longest that one transaction may keep others waiting.
const HOLD_MAX: Duration = Duration::from_secs(120);

/// What a transaction wants of a turn, going by its last attempt.
pub struct LeaseRequest {
    /// The pages that it reads or writes.
    pub pages: PageSet,
    pub writes: PageSet,
    pub hold: Duration,
    pub losses: u32,
}

impl LeaseRequest {
    fn clashes(&self, other: &Self) -> bool {
        self.writes.overlaps(&other.pages) || other.writes.overlaps(&self.pages)
    }

    fn ends_at(&self, now: Instant) -> Instant {
        now + self.hold.min(HOLD_MAX)
    }
}

pub type Waiter = (LeaseRequest, oneshot::Sender<Result<(View, Seat)>>);

/// A transaction's place in a turn. Dropping it lets its rivals run.
pub struct Seat {
    table: Arc<Table>,
    number: usize,
}

impl Seat {
    /// Sends a proposal with its place among the turn's commits. Later runners build on it.
    pub fn pass_on<T>(self, proposal: &Arc<Proposal>, send: impl FnOnce(u32) -> T) -> T {
        let sent = &mut self.table.state.lock().chain.sent;
        sent.push(proposal.clone());
        send(sent.len() as u32 - 1)
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.table.clear(|runner| runner.number == self.number);
    }
}

struct Runner {
    number: usize,
    request: LeaseRequest,
    ends_at: Instant,
}

pub struct Table {
    state: Mutex<State>,
    ended: Notify,
}

struct State {
    /// `None` once it has been given up.
    turn: Option<Turn>,
    chain: Chain,
    standing: Vec<Waiter>,
    seated: Vec<Runner>,
}

impl Table {
    /// Gives the turn up when all have run, or can no longer. Returns those who did not.
    pub async fn serve(turn: Turn, view: View, tip: Head, standing: Vec<Waiter>) -> Vec<Waiter> {
        let chain = Chain { view, state: tip, sent: Vec::new() };
        let state = Mutex::new(State { turn: Some(turn), chain, standing, seated: Vec::new() });
        let table = Arc::new(Self { state, ended: Notify::new() });
        loop {
            let now = Instant::now();
            table.clear(|runner| runner.ends_at <= now);
            let look_at = {
                let State { turn, standing, seated, .. } = &mut *table.state.lock();
                let Some(turn) = turn else { return std::mem::take(standing) };
                let soonest = standing.iter().map(|(request, _)| request.ends_at(now));
                let ends = seated.iter().map(|runner| runner.ends_at).chain(soonest);
                ends.fold(turn.keep_alive(now), Instant::min)
            };
            drop(timeout_at(look_at, table.ended.notified()).await);
        }
    }

    /// Takes runners off their seats, and seats all who can run then.
    fn clear(self: &Arc<Self>, has_left: impl Fn(&Runner) -> bool) {
        let mut offers = Vec::new();
        {
            let State { turn, chain, standing, seated } = &mut *self.state.lock();
            seated.retain(|runner| !has_left(runner));
            while let Some(next) = next_to_run(standing, seated)
                && turn.as_ref().is_some_and(Turn::is_sound)
            {
                let ((request, waiter), number) = (standing.remove(next), standing.len());
                seated.push(Runner { number, ends_at: request.ends_at(Instant::now()), request });
                offers.push((waiter, chain.view(), number));
            }
            if seated.is_empty() && turn.take().is_some() {
                self.ended.notify_one();
            }
        }
        // Outside the lock, as a seat that nobody takes is dropped here.
        for (waiter, view, number) in offers {
            drop(waiter.send(Ok((view, Seat { table: self.clone(), number }))));
        }
    }
}

/// The first who clashes with nobody who is running.
fn next_to_run(standing: &[Waiter], seated: &[Runner]) -> Option<usize> {
    standing
        .iter()
        .position(|(request, _)| !seated.iter().any(|runner| runner.request.clashes(request)))
}

/// The tip of a grant, and the commits that this node has sent on top of it.
struct Chain {
    view: View,
    state: Head,
    sent: Vec<Arc<Proposal>>,
}

impl Chain {
    /// The state after all that has been sent so far.
    fn view(&mut self) -> View {
        let tip = self.view.base.tip.as_mut().expect("a chain starts at a tip");
        for proposal in &self.sent[tip.position as usize..] {
            let commit = Proposal::clone(proposal).into_commit(&self.state, self.state.time);
            (self.state, tip.position) = (commit.head, tip.position + 1);
            Arc::make_mut(&mut self.view.provisional).push(Arc::new(commit));
        }
        self.view.page_count = self.state.page_count;
        self.view.clone()
    }
}
