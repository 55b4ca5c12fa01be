//! Takes one turn for all of a node's waiting transactions on a volume, and chains them in it.
//!
//! Each sees the tip and the commits sent before it started, without waiting for their LSNs. So a
//! turn costs one round trip to the sequencer however many transactions it serves. Those that do
//! not clash run side by side. Those that come later wait until the slowest has left the turn.

use std::{mem, sync::Arc, time::Duration};

use fencepost_core::{Base, Commit, Error, Head, PageSet, Proposal, Result, Tip};
use fencepost_sequencer::{Answer, Grant, Question, Request};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Edge, out_of_time, replica::Replica, transaction::View};
use crate::{links::Link, transport::Path};

/// A transaction that has lost more often runs only in a turn that covers its pages.
const LOSSES_UNCOVERED_MAX: u32 = 1;
/// The transactions of one turn. Other nodes wait for all of them.
const RUNNERS_MAX: usize = 48;
/// With this many waiting on a volume, new transactions on it are refused.
const WAITERS_MAX: usize = 256;
/// The longest that one transaction may keep others waiting.
const HOLD_MAX: Duration = Duration::from_secs(120);
/// A turn that is not renewed for this long is over, so a frozen node holds nobody up for longer.
const LAPSE: Duration = Duration::from_millis(500);
const RENEW_GAP: Duration = Duration::from_millis(125);
/// Through the bucket a turn holds others up for two store round trips. So it lapses later, and the
/// node then leaves the pages to others for a while.
const INBOX_LAPSE: Duration = Duration::from_millis(1200);
const INBOX_REST: Duration = Duration::from_millis(350);
/// How often a node that waits for a turn checks that somebody still wants it.
const INTEREST_GAP: Duration = Duration::from_secs(1);

/// What a transaction wants of a turn, going by its last attempt.
pub struct Wish {
    /// The pages that it reads or writes.
    pub pages: PageSet,
    pub writes: PageSet,
    pub hold: Duration,
    pub losses: u32,
}

impl Wish {
    fn clashes(&self, other: &Self) -> bool {
        self.writes.overlaps(&other.pages) || other.writes.overlaps(&self.pages)
    }
}

/// A transaction's place in a turn. Dropping it lets its rivals run.
pub struct Seat {
    sent: Arc<Mutex<Vec<Arc<Proposal>>>>,
    _vacated: oneshot::Sender<()>,
}

impl Seat {
    /// Sends a proposal with its place among the turn's commits. Later runners build on it.
    pub fn pass_on<T>(self, proposal: &Arc<Proposal>, send: impl FnOnce(u32) -> T) -> T {
        let mut sent = self.sent.lock();
        sent.push(proposal.clone());
        send(sent.len() as u32 - 1)
    }
}

type Waiter = (Wish, oneshot::Sender<Result<(View, Seat)>>);

/// The transactions that wait for a turn on one volume.
#[derive(Default)]
pub struct Waiting {
    waiters: Vec<Waiter>,
    has_task: bool,
    spoiled_turn: Option<u64>,
}

impl Waiting {
    pub fn is_crowded(&mut self) -> bool {
        if self.waiters.len() >= WAITERS_MAX {
            self.forget_abandoned();
        }
        self.waiters.len() >= WAITERS_MAX
    }

    /// Notes that a turn's commits are not what this node chained, so that nobody builds on them.
    pub fn spoil(&mut self, tip: Tip) {
        self.spoiled_turn = Some(tip.turn);
    }

    fn forget_abandoned(&mut self) {
        self.waiters.retain(|(_, waiter)| !waiter.is_closed());
    }
}

/// A turn that is asked for or held. Dropping it gives it up.
struct Turn<'a> {
    replica: &'a Replica,
    link: Arc<Link>,
    id: u64,
    asked_at: Instant,
}

/// The tip of a grant, and the commits that this node has sent on top of it.
struct Chain {
    view: View,
    state: Head,
    sent: Arc<Mutex<Vec<Arc<Proposal>>>>,
}

impl Edge {
    pub(super) async fn await_turn(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        wish: Wish,
    ) -> Result<(View, Seat)> {
        let (waiter, seated) = oneshot::channel();
        {
            let mut waiting = replica.waiting.lock();
            waiting.waiters.push((wish, waiter));
            if !mem::replace(&mut waiting.has_task, true) {
                self.env.host.detach(self.clone().take_turns(replica.clone()));
            }
        }
        seated.await.unwrap_or_else(|_| Err(out_of_time()))
    }

    async fn take_turns(self: Arc<Self>, replica: Arc<Replica>) {
        loop {
            let pages = {
                let mut waiting = replica.waiting.lock();
                waiting.forget_abandoned();
                waiting.has_task = !waiting.waiters.is_empty();
                if !waiting.has_task {
                    return;
                }
                let first = waiting.waiters.iter().take(RUNNERS_MAX);
                first.flat_map(|(wish, _)| wish.pages.runs()).cloned().collect()
            };
            let outcome = tokio::select! {
                biased;
                outcome = self.ask_for_turn(&replica, &pages) => outcome,
                () = unwanted(&replica) => continue,
            };
            match outcome {
                Ok(Some((turn, grant))) => {
                    let path = turn.link.path;
                    turn.serve(grant, &pages).await;
                    if path == Path::Inbox {
                        sleep(INBOX_REST).await;
                    }
                }
                Ok(None) => self.routes.pause().await,
                Err(error) => fail_all(&replica, &error),
            }
        }
    }

    async fn ask_for_turn<'a>(
        &self,
        replica: &'a Replica,
        pages: &PageSet,
    ) -> Result<Option<(Turn<'a>, Grant)>> {
        let link = self.routes.link(replica.volume.shard()).await?;
        let lapse = if link.path == Path::Inbox { INBOX_LAPSE } else { LAPSE };
        let turn = Turn { replica, link, id: self.env.host.random(), asked_at: Instant::now() };
        let asked =
            turn.link.ask(Question::Turn(replica.volume.clone(), turn.id, pages.clone(), lapse));
        Ok(match asked.answer().await.transpose()? {
            Some(Answer::Turn(grant)) => Some((turn, grant)),
            _ => None,
        })
    }
}

impl Turn<'_> {
    /// Runs those who wait now. Later arrivals wait for the next turn, so that other nodes get theirs.
    async fn serve(self, grant: Grant, covered: &PageSet) {
        let may_run = |(wish, _): &mut Waiter| {
            wish.losses <= LOSSES_UNCOVERED_MAX || covered.union(&wish.pages) == *covered
        };
        let mut standing: Vec<_> =
            self.replica.waiting.lock().waiters.extract_if(.., may_run).take(RUNNERS_MAX).collect();
        self.replica.pin(Some(grant.head.lsn));
        let mut chain = Chain::new(grant, self.id);
        let (mut seated, mut vacancies) = (Vec::<Arc<Wish>>::new(), FuturesUnordered::new());
        let mut renew_at = self.asked_at + RENEW_GAP;
        loop {
            while self.is_sound()
                && let Some(next) = next_to_run(&standing, &seated)
            {
                let (wish, waiter) = standing.remove(next);
                let (wish, (vacated, vacancy)) = (Arc::new(wish), oneshot::channel());
                drop(waiter.send(Ok((
                    chain.view(),
                    Seat { sent: chain.sent.clone(), _vacated: vacated },
                ))));
                seated.push(wish.clone());
                vacancies
                    .push(async move { (timeout(wish.hold.min(HOLD_MAX), vacancy).await, wish).1 });
            }
            if Instant::now() >= renew_at {
                renew_at = Instant::now() + RENEW_GAP;
                self.link.request(Request::Renew(self.replica.volume.clone(), self.id));
            }
            match timeout_at(renew_at, vacancies.next()).await {
                Ok(Some(left)) => seated.retain(|wish| !Arc::ptr_eq(wish, &left)),
                Ok(None) => break,
                Err(_) => {}
            }
        }
        self.replica.waiting.lock().waiters.splice(..0, standing);
    }

    fn is_sound(&self) -> bool {
        self.link.is_open() && self.replica.waiting.lock().spoiled_turn != Some(self.id)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.link.request(Request::Release(self.replica.volume.clone(), self.id));
        self.replica.pin(None);
    }
}

impl Chain {
    fn new(Grant { tenure, head, queued }: Grant, turn: u64) -> Self {
        let state = queued.last().map_or(head, |commit| commit.head);
        let base = Base { lsn: state.lsn, tip: Some(Tip { tenure, turn, position: 0 }) };
        let view =
            View { base, durable: head.lsn, provisional: queued, page_count: state.page_count };
        Self { view, state, sent: Arc::default() }
    }

    /// The state after all that has been sent so far.
    fn view(&mut self) -> View {
        let tip = self.view.base.tip.as_mut().expect("a chain starts at a tip");
        for proposal in &self.sent.lock()[tip.position as usize..] {
            let commit: Commit =
                Proposal::clone(proposal).into_commit(&self.state, self.state.time);
            (self.state, tip.position) = (commit.head, tip.position + 1);
            self.view.provisional.push(Arc::new(commit));
        }
        View { page_count: self.state.page_count, ..self.view.clone() }
    }
}

/// The first who clashes with nobody who is running.
fn next_to_run(standing: &[Waiter], seated: &[Arc<Wish>]) -> Option<usize> {
    standing.iter().position(|(wish, _)| !seated.iter().any(|running| running.clashes(wish)))
}

/// Returns once nobody waits any more.
async fn unwanted(replica: &Replica) {
    loop {
        sleep(INTEREST_GAP).await;
        if replica.waiting.lock().waiters.iter().all(|(_, waiter)| waiter.is_closed()) {
            return;
        }
    }
}

fn fail_all(replica: &Replica, error: &Error) {
    let waiters = mem::take(&mut replica.waiting.lock().waiters);
    waiters.into_iter().for_each(|(_, waiter)| drop(waiter.send(Err(error.clone()))));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transactions_that_have_given_up_do_not_crowd_a_volume() {
        let mut waiting = Waiting::default();
        let join = |_| {
            let (pages, writes, (waiter, seat)) =
                (PageSet::all(), PageSet::all(), oneshot::channel());
            waiting.waiters.push((Wish { pages, writes, hold: HOLD_MAX, losses: 0 }, waiter));
            seat
        };
        let mut seats: Vec<_> = (0..WAITERS_MAX).map(join).collect();
        assert!(waiting.is_crowded());
        seats.pop();
        assert!(!waiting.is_crowded());
    }
}
